//! Simulated sensors, working and faulty, through import, the row reader and the monitor.
//! `journal/measurements/frozen-sensor-table.md` compares the results with earlier versions.

use std::f64::consts::TAU;
use std::ops::Range;

use jiff::Timestamp;
use pessimist_import::{PlantConfig, RowReader, import_log};
use pessimist_task::{Signals, Task};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{SensorMonitor, SensorProfile};

const STEPS_PER_DAY: usize = 288;
const LOG_STEP_COUNT: usize = 28 * STEPS_PER_DAY;
const LIVE_STEP_COUNT: usize = 14 * STEPS_PER_DAY;
const FAULT_STEP_COUNT: usize = 5 * STEPS_PER_DAY;
const SEEDS: Range<u64> = 0..2;
const FAULTS: [Option<Fault>; 5] =
    [None, Some(Fault::Frozen), Some(Fault::FrozenAt(0.0)), Some(Fault::FrozenAt(130.0)), Some(Fault::Stuck)];

/// The measured quantity. Its noise has a standard deviation of 0.03, except at a constant level of equipment.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Process {
    /// Follows the weather by about 1 K a day.
    Temperature,
    /// Follows it by a third of that.
    LowVarianceTemperature,
    /// Follows the weather, and responds to a dither.
    DitheredTemperature,
    /// Only noise around a constant.
    Regulated,
    /// Proportional to the heat demand above a threshold, and otherwise 0. The parameter shifts the demand.
    PeakBoiler(f64),
    /// The same, but the demand falls to 0 in the second week.
    PeakBoilerUntilSpring(f64),
    /// A peak boiler that reads exactly its minimum load whenever the demand is below that.
    MinimumLoad(f64),
    /// A temperature that is clamped at an upper limit.
    Saturated,
    /// Runs for this many hours a day, and otherwise reads 0.2. One reading is 0.
    Standby(usize),
    /// Follows the demand, but is switched off for this many days from the eighth.
    BaseBoiler(usize),
    /// A signed power that is 0 for 14 hours a day.
    TankPower,
    /// Is constant for this many hours a day, each time at another value.
    TankLevel(usize),
    /// Another loop's setpoint, which a plant operator changes about twice a day, and never in the second week.
    Readback,
}

#[derive(Clone, Copy, Debug)]
enum Updates {
    Periodic(usize),
    /// With this mean number of steps between them.
    Random(u32),
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Keeps its last reading.
    Frozen,
    FrozenAt(f64),
    /// Keeps its last value, plus noise.
    Stuck,
}

#[derive(Clone, Debug)]
struct Feed {
    process: Process,
    resolution: f64,
    updates: Updates,
    faults: Vec<(Fault, Range<usize>)>,
}

impl Feed {
    fn new(process: Process, resolution: f64, step_count: usize) -> Self {
        Self { process, resolution, updates: Updates::Periodic(step_count), faults: Vec::new() }
    }

    /// Adds `count` faults of `step_count` steps, six days apart.
    fn add_faults(&self, fault: Fault, count: usize, step_count: usize) -> Self {
        let starts = (0..count).map(|index| (2 + 6 * index) * STEPS_PER_DAY + 30);
        Self { faults: starts.map(|start| (fault, start..start + step_count)).collect(), ..self.clone() }
    }

    /// Returns each step's reading and the effect of its dither.
    fn generate_readings(&self, seed: u64, step_count: usize) -> Vec<(f64, f64)> {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut weather, mut demand, mut level, mut dither, mut value, mut reading) = (0.0, 0.0, 44.0, 0.0, 44.0, 0.0);
        let generate_reading = |step: usize| {
            let mut draw_normal = || (0..12).map(|_| rng.random_range(-0.5..0.5)).sum::<f64>();
            let (noise, hour) = (0.03 * draw_normal(), step % STEPS_PER_DAY / 12);
            weather = 0.99 * weather + 0.08 * draw_normal();
            demand += (0.7 * (TAU * step as f64 / STEPS_PER_DAY as f64).sin() + weather - demand) / 24.0;
            let is_second_week = step / (7 * STEPS_PER_DAY) == 1;
            let compute_power = |shift: f64| if demand + shift > 0.0 { (demand + shift + noise).max(0.0) } else { 0.0 };
            let previous_dither = dither;
            let true_value = match self.process {
                Process::Temperature => 44.0 + demand + noise,
                Process::LowVarianceTemperature => 44.0 + demand / 3.0 + noise,
                Process::DitheredTemperature => {
                    dither = if step.is_multiple_of(6) { [-0.3, 0.3][rng.random_range(0..2)] } else { dither };
                    44.0 + demand + noise + dither
                }
                Process::Regulated => 4.0 + noise,
                Process::PeakBoiler(shift) => compute_power(shift),
                Process::PeakBoilerUntilSpring(shift) => {
                    compute_power(shift - step.saturating_sub(6 * STEPS_PER_DAY) as f64 / 100.0)
                }
                Process::MinimumLoad(load) => {
                    if demand > 0.0 {
                        compute_power(0.0).max(load)
                    } else {
                        0.0
                    }
                }
                Process::Saturated => (44.0 + demand + noise).min(44.3),
                Process::Standby(_) if step == 1000 => 0.0,
                Process::Standby(hour_count) if hour < hour_count => 3.0 + noise,
                Process::Standby(_) => 0.2,
                Process::BaseBoiler(day_count) if (7..7 + day_count).contains(&(step / STEPS_PER_DAY)) => 0.0,
                Process::BaseBoiler(_) => 6.0 + demand + noise,
                Process::TankPower if hour < 10 => (3.0 + noise) * if hour < 5 { 1.0 } else { -1.0 },
                Process::TankPower => 0.0,
                Process::TankLevel(hour_count) if hour >= 24 - hour_count => value,
                Process::TankLevel(_) => 44.0 + 5.0 * demand + noise,
                Process::Readback => {
                    level = if !is_second_week && rng.random_ratio(1, 144) { 44.0 + 5.0 * demand } else { level };
                    level
                }
            };
            let fault = self.faults.iter().find(|(_, steps)| steps.contains(&step));
            value = if fault.is_some() { value } else { true_value };
            let is_updated = match self.updates {
                Updates::Periodic(step_count) => step.is_multiple_of(step_count),
                Updates::Random(step_count) => step == 0 || rng.random_ratio(1, step_count),
            };
            let round_value = |value: f64| (value / self.resolution).round() * self.resolution + 0.0;
            reading = match fault {
                Some((Fault::FrozenAt(value), _)) => *value,
                Some((Fault::Stuck, _)) if is_updated => round_value(value + noise),
                None if is_updated => round_value(value),
                _ => reading,
            };
            (reading, f64::abs(dither - previous_dither))
        };
        (0..step_count).map(generate_reading).collect()
    }
}

struct Case {
    name: &'static str,
    logged: Feed,
    live: Feed,
    /// The lower end of the input's range.
    min: f64,
    /// The site's `[signals]`.
    config: &'static str,
}

impl Case {
    fn create_task(&self) -> Task {
        let text = format!(
            r#"
            name = "test"
            step_seconds = 300
            discount = 0.9
            inputs = [{{ name = "sensor", min = {}, max = 130 }}]
            observations = [{{ name = "load", min = 0, max = 100 }}]
            actions = [{{ name = "setpoint", min = 60, max = 120 }}]
            constraints = [{{ name = "limit", expression = "sensor", max = 200 }}]
            "#,
            self.min
        );
        Task::parse_toml(&text).unwrap()
    }

    /// Returns the mean number of wrong decisions for each of [`FAULTS`].
    fn measure_errors(&self, seeds: Range<u64>) -> [usize; FAULTS.len()] {
        let (task, mut sums) = (self.create_task(), [0; FAULTS.len()]);
        for seed in seeds.clone() {
            let (profile, proposal) = import_profile(&task, &self.logged.generate_readings(2 * seed, LOG_STEP_COUNT));
            let start = 3 * STEPS_PER_DAY + (50 + 131 * seed as usize) % STEPS_PER_DAY;
            for (sum, fault) in sums.iter_mut().zip(FAULTS) {
                let steps = if fault.is_some() { start..start + FAULT_STEP_COUNT } else { 0..LIVE_STEP_COUNT };
                let faults = fault.map(|fault| (fault, steps.clone())).into_iter().collect();
                let readings = Feed { faults, ..self.live.clone() }.generate_readings(2 * seed + 1, steps.end);
                let declines = list_declines(&task, self.config, (profile.as_ref(), &proposal), &readings);
                *sum += declines[steps].iter().filter(|&&is_declined| is_declined != fault.is_some()).count();
            }
        }
        sums.map(|sum| sum.div_ceil(seeds.clone().count()))
    }
}

fn import_profile(task: &Task, readings: &[(f64, f64)]) -> (Option<SensorProfile>, Signals) {
    let format_line = |(step, (reading, _)): (usize, &(f64, f64))| {
        format!("{},{reading:.3},{},80,-{}\n", 1_700_000_000 + 300 * step, 50 + step % 7, 10 + step % 5)
    };
    let lines: String = readings.iter().enumerate().map(format_line).collect();
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("log.csv"), format!("timestamp,sensor,load,setpoint,reward\n{lines}"))
        .unwrap();
    let log = import_log(task, &[directory.path()], &PlantConfig::default()).unwrap().0;
    let values: Vec<f64> =
        log.constraints.iter().flat_map(|logged| &logged.values).map(|&value| value.into()).collect();
    (SensorProfile::from_values(&values, false, 12.0), log.signals)
}

/// Returns whether each step is declined. The service restarts from its stored state every 1,000 steps.
fn list_declines(
    task: &Task,
    config: &str,
    (profile, proposal): (Option<&SensorProfile>, &Signals),
    readings: &[(f64, f64)],
) -> Vec<bool> {
    let (mut reader, mut monitor) =
        (RowReader::new(task, &toml::from_str(config).unwrap()).unwrap(), SensorMonitor::default());
    reader.set_proposed_signals(proposal);
    let declared = &reader.list_declared_contracts().pop().unwrap();
    let is_declined = |(step, &(reading, dither_effect)): (usize, &(f64, f64))| {
        if step % 1000 == 999 {
            let stored = serde_json::to_string(&(reader.get_sensor_history(), &monitor)).unwrap();
            let history;
            (history, monitor) = serde_json::from_str(&stored).unwrap();
            reader.set_sensor_history(history);
        }
        let timestamp = Timestamp::from_second(1_800_000_000 + 300 * step as i64).unwrap();
        let values = [("sensor", reading), ("load", (50 + step % 7) as f64), ("setpoint", 80.0)];
        let row = reader.push_values(timestamp, "", &values);
        if let Some(profile) = profile {
            monitor.observe_value((profile, declared), row.constraints[0].into(), Some(dither_effect), 12.0);
        }
        row.problem.is_some() || monitor.describe_fault("limit").is_some()
    };
    readings.iter().enumerate().map(is_declined).collect()
}

fn list_cases() -> Vec<Case> {
    use Fault::*;
    use Process::*;
    let mut cases = Vec::new();
    let mut add_case = |name, logged: &Feed, live: &Feed, min| {
        cases.push(Case { name, logged: logged.clone(), live: live.clone(), min, config: "" })
    };
    let create_temperature = |resolution, step_count| Feed::new(Temperature, resolution, step_count);
    let create_fine = |process| Feed::new(process, 0.01, 1);
    let (fine, slow) = (create_fine(Temperature), create_temperature(0.001, 3));
    let random = Feed { updates: Updates::Random(3), ..slow.clone() };
    let (boiler, standby, tank) = (create_fine(PeakBoiler(0.0)), create_fine(Standby(10)), create_fine(TankPower));
    for (name, feed) in [
        ("fine", &fine),
        ("dithered", &create_fine(DitheredTemperature)),
        ("dithered, every 3 steps", &Feed::new(DitheredTemperature, 0.01, 3)),
        ("0.1 K", &create_temperature(0.1, 1)),
        ("0.5 K", &create_temperature(0.5, 1)),
        ("1 K", &create_temperature(1.0, 1)),
        ("every 2 steps", &create_temperature(0.001, 2)),
        ("every 3 steps", &slow),
        ("every 3 steps, 0.01 K", &create_temperature(0.01, 3)),
        ("every 3 steps, 0.1 K", &create_temperature(0.1, 3)),
        ("every 12 steps", &create_temperature(0.001, 12)),
        ("every 24 steps", &create_temperature(0.001, 24)),
        ("random updates", &random),
        ("regulated", &create_fine(Regulated)),
        ("regulated, 0.1 bar", &Feed::new(Regulated, 0.1, 1)),
        ("regulated, every 3 steps", &Feed::new(Regulated, 0.001, 3)),
        ("saturated", &create_fine(Saturated)),
        ("peak boiler", &boiler),
        ("peak boiler, every 3 steps", &Feed::new(PeakBoiler(0.0), 0.001, 3)),
        ("base boiler with rare stops", &create_fine(PeakBoiler(0.8))),
        ("low minimum load", &create_fine(MinimumLoad(0.1))),
        ("high minimum load", &create_fine(MinimumLoad(0.3))),
        ("standby", &standby),
        ("short standby", &create_fine(Standby(20))),
        ("standby, every 3 steps", &Feed::new(Standby(10), 0.001, 3)),
        ("tank level", &create_fine(TankLevel(4))),
        ("tank level, long idle periods", &create_fine(TankLevel(14))),
        ("readback", &create_fine(Readback)),
    ] {
        add_case(name, feed, feed, 0.0);
    }
    add_case("signed temperature", &fine, &fine, -10.0);
    add_case("signed tank power", &tank, &tank, -10.0);
    add_case("signed peak boiler", &boiler, &create_fine(PeakBoilerUntilSpring(0.0)), -10.0);
    add_case("live 0.1 K", &fine, &create_temperature(0.1, 1), 0.0);
    add_case("live 0.5 K", &fine, &create_temperature(0.5, 1), 0.0);
    add_case("live 1 K", &fine, &create_temperature(1.0, 1), 0.0);
    add_case("live every 3 steps", &fine, &slow, 0.0);
    add_case("live every 12 steps", &fine, &create_temperature(0.01, 12), 0.0);
    add_case(
        "live dithered, every 3 steps",
        &create_fine(DitheredTemperature),
        &Feed::new(DitheredTemperature, 0.01, 3),
        0.0,
    );
    add_case("logged every 3 steps", &slow, &fine, 0.0);
    add_case("logged every 3 steps, live 0.5 K", &slow, &create_temperature(0.5, 1), 0.0);
    add_case("logged every 3 steps, live every 12", &slow, &create_temperature(0.001, 12), 0.0);
    add_case("low-variance weeks", &fine, &create_fine(LowVarianceTemperature), 0.0);
    add_case("low-variance weeks, every 3 steps", &slow, &Feed::new(LowVarianceTemperature, 0.001, 3), 0.0);
    add_case(
        "low-variance weeks, every 12 steps",
        &create_temperature(0.001, 12),
        &Feed::new(LowVarianceTemperature, 0.001, 12),
        0.0,
    );
    add_case("logged every 3 steps, live 0.1 K", &slow, &create_temperature(0.1, 1), 0.0);
    add_case("logged every 12 steps", &create_temperature(0.001, 12), &fine, 0.0);
    add_case(
        "boiler off from spring in the log",
        &create_fine(PeakBoilerUntilSpring(3.0)),
        &create_fine(PeakBoilerUntilSpring(3.0)),
        0.0,
    );
    add_case("low-variance weeks, logged every 3 steps", &slow, &create_fine(LowVarianceTemperature), 0.0);
    add_case(
        "low-variance weeks, logged every 12 steps",
        &create_temperature(0.001, 12),
        &create_fine(LowVarianceTemperature),
        0.0,
    );
    add_case("boiler off for a week", &boiler, &create_fine(PeakBoilerUntilSpring(0.0)), 0.0);
    add_case(
        "boiler never off in the log",
        &create_fine(PeakBoiler(3.0)),
        &create_fine(PeakBoilerUntilSpring(3.0)),
        0.0,
    );
    add_case("boiler off once in the log", &create_fine(BaseBoiler(1)), &create_fine(BaseBoiler(4)), 0.0);
    add_case("standby, running all day", &standby, &create_fine(Standby(24)), 0.0);
    add_case("standby, off all day", &standby, &create_fine(Standby(0)), 0.0);
    add_case("past freeze", &fine.add_faults(Frozen, 1, 864), &fine, 0.0);
    add_case("past short freezes", &fine.add_faults(Frozen, 3, 40), &fine, 0.0);
    add_case("past freezes, every 3 steps", &slow.add_faults(Frozen, 3, 864), &slow, 0.0);
    add_case("past freeze, peak boiler", &boiler.add_faults(FrozenAt(0.5), 1, 864), &boiler, 0.0);
    add_case("past freeze, standby", &standby.add_faults(Frozen, 1, 864), &standby, 0.0);
    add_case("past outage", &fine.add_faults(FrozenAt(0.0), 1, 300), &fine, 0.0);
    add_case("past outages", &fine.add_faults(FrozenAt(0.0), 3, 300), &fine, 0.0);
    add_case("past outages, every 3 steps", &slow.add_faults(FrozenAt(44.0), 3, 300), &slow, 0.0);
    cases
}

/// `max_errors.txt` has the counts that were last measured. Lower them after a fix.
#[test]
fn no_kind_of_sensor_has_more_wrong_decisions_than_recorded() {
    let check_case = |case: &Case| {
        let line =
            include_str!("max_errors.txt").lines().find_map(|line| line.strip_prefix(case.name)?.strip_prefix(':'));
        let max_counts: [usize; FAULTS.len()] = serde_json::from_str(line.expect(case.name)).unwrap();
        let counts = case.measure_errors(SEEDS);
        let is_within_limits = counts.iter().zip(max_counts).all(|(&count, max)| count <= max + max / 10);
        assert!(is_within_limits, "{}: {counts:?} exceeds {max_counts:?}", case.name);
    };
    let cases = list_cases();
    std::thread::scope(|scope| {
        for chunk in cases.chunks(8) {
            scope.spawn(|| chunk.iter().for_each(check_case));
        }
    });
}

fn find_case(name: &str) -> Case {
    list_cases().into_iter().find(|case| case.name == name).unwrap()
}

fn measure_case(name: &str) -> [usize; FAULTS.len()] {
    find_case(name).measure_errors(SEEDS)
}

fn assert_never_declined(name: &str) {
    assert_eq!(measure_case(name)[0], 0, "a working sensor is declined");
}

/// See `journal/bugs/fixed/import/bug-slow-sensor-freeze-undetected.md`.
#[test]
fn a_coarse_constraint_that_freezes_is_detected() {
    assert!(measure_case("1 K")[1] < FAULT_STEP_COUNT, "the freeze is not detected");
}

/// See `journal/bugs/fixed/import/bug-resting-constraint-declined.md`.
#[test]
fn a_signed_input_may_be_idle_at_zero() {
    assert_never_declined("signed tank power");
    assert_never_declined("signed peak boiler");
}

/// See `journal/bugs/fixed/import/bug-resting-constraint-declined.md`.
#[test]
fn equipment_that_was_never_off_in_the_log_may_be_off_if_its_contract_says_so() {
    let case = find_case("boiler never off in the log");
    let counts = Case { config: "signals.columns.sensor.rests_at = [0]", ..find_case(case.name) }.measure_errors(SEEDS);
    assert_eq!((counts[0], counts[3]), (0, case.measure_errors(SEEDS)[3]));
}

#[test]
fn a_constraint_that_is_much_coarser_live_than_in_the_log_follows_its_declared_limit() {
    let config = "signals.columns.sensor.max_constant_seconds = 172800";
    let counts = Case { config, ..find_case("live 1 K") }.measure_errors(SEEDS);
    // The monitor learns from the first run that the feed is coarse.
    assert!(counts[0] < LIVE_STEP_COUNT / 100 && counts[1] <= 2 * STEPS_PER_DAY, "{counts:?}");
}

#[test]
fn a_signed_pressure_may_be_zero_every_weekend() {
    let generate_reading = |step: usize| {
        let is_weekend = step / STEPS_PER_DAY % 7 >= 5;
        (if is_weekend { 0.0 } else { 1.2 + 0.01 * (step % 11) as f64 }, 0.0)
    };
    let readings: Vec<_> = (0..13 * 7 * STEPS_PER_DAY).map(generate_reading).collect();
    let is_declined = |min: f64| {
        let text = format!(
            r#"
            name = "test"
            step_seconds = 300
            discount = 0.9
            observations = [
                {{ name = "sensor", min = {min}, max = 16, unit = "bar" }},
                {{ name = "load", min = 0, max = 100 }},
            ]
            actions = [{{ name = "setpoint", min = 60, max = 120 }}]
            "#
        );
        let task = Task::parse_toml(&text).unwrap();
        let proposal = import_profile(&task, &readings[..LOG_STEP_COUNT]).1;
        list_declines(&task, "", (None, &proposal), &readings).contains(&true)
    };
    assert!(!is_declined(0.0), "the control case with min = 0 fails");
    assert!(!is_declined(-1.0), "a working sensor is declined");
}
