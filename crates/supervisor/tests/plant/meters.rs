//! The district-heating template at a plant whose fuel meter lacks a new reading in some steps. One step's fuel costs
//! more than an hour of the template's avoidable cost. See
//! `journal/bugs/fixed/supervisor/bug-irregular-meter-hides-loss.md`.

use std::f64::consts::TAU;

use pessimist_import::{PlantConfig, RowReader};
use pessimist_site_policy::{SitePolicy, VerdictKind};
use pessimist_supervisor::{AdvicePolicy, Advisor};
use pessimist_task::Task;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::Meter::*;
use crate::support::{STEPS_PER_DAY, create_constant_policy, fit_model, import_rows};

const TASK_TEXT: &str = include_str!("../../../../examples/district-heating/task.toml");
const CONFIG_TEXT: &str = "limits.network_flow.max = 900
[constants]
fuel_price = 40
electricity_price = 100
annual_heat_loss = 6000
usual_pipe_temperature = 66
usual_outdoor_temperature = 3
usual_efficiency = 0.9
fuel_slope = 0";
const COLUMNS: [&str; 8] = [
    "outdoor_temperature",
    "heat_load",
    "supply_temperature",
    "return_temperature",
    "flow",
    "fuel_meter",
    "pump_meter",
    "supply_setpoint",
];
/// `annual_heat_loss` as MWh of fuel per step.
const AVOIDABLE_FUEL: f64 = 6000.0 / 8760.0 / 12.0 / 0.9;
const LOG_STEP_COUNT: usize = 60 * STEPS_PER_DAY;
const ADVICE_STEP_COUNT: usize = 28 * STEPS_PER_DAY;

#[derive(Clone, Copy, Debug)]
enum Meter {
    /// Is read with this period in steps.
    Periodic(usize),
    /// Is read in the last step of each hour or in the next.
    Jittered,
    /// Is read up to a minute before or after each full hour, which is between two rows.
    Unaligned,
    /// Misses each hourly reading with this probability.
    Unreliable(f64),
    /// Is read with this period in steps, and is blank in 1% of the rows.
    Blank(usize),
    /// Is read hourly, and is blank in one row of each hour.
    OftenBlank,
    /// Is read with this period in steps. The boiler is idle for 5 of every 17 hours, in which a free source has the
    /// load.
    Intermittent(usize),
    /// Has this resolution in MWh.
    Coarse(f64),
    /// Is exact, but the pump meter is read daily.
    DailyPump,
    /// Repeats its reading for this many steps twice a day.
    Stalling(usize),
    /// Is read with this period in steps, and restarts from 0 every five days.
    Resetting(usize),
}

#[derive(Clone)]
struct MeteredPlant {
    meter: Meter,
    rng: Xoshiro256PlusPlus,
    step_index: usize,
    weather: [f64; 2],
    own_offset: f64,
    supply: f64,
    fuel: f64,
    fuel_origin: f64,
    reading: f64,
    /// The time of the next hourly reading, in steps.
    reading_time: f64,
    values: [f64; 8],
}

impl MeteredPlant {
    fn new(meter: Meter, seed: u64) -> Self {
        let mut plant = Self {
            meter,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            step_index: 0,
            weather: [0.0; 2],
            own_offset: 0.0,
            supply: 88.0,
            fuel: 52_000.0,
            fuel_origin: 0.0,
            reading: 52_000.0,
            reading_time: 12.0,
            values: [3.0, 0.0, 0.0, 0.0, 0.0, 52_000.0, 0.0, 0.0],
        };
        plant.advance_step(None, 0.0);
        plant
    }

    fn advance_step(&mut self, setpoint: Option<f64>, extra_fuel_fraction: f64) {
        let noise: [f64; 9] = std::array::from_fn(|_| self.rng.random_range(-1.0..1.0));
        if noise[0] > 0.96 {
            self.own_offset = 5.0 * noise[1];
        }
        let outdoor = self.values[0];
        let setpoint = setpoint.unwrap_or(92.0 - 0.8 * outdoor + self.own_offset);
        self.supply += 0.5 * (setpoint - self.supply);
        let load = (0.6 * (18.0 - outdoor)).max(0.8) + 6000.0 / 8760.0 * (self.supply / 2.0 + 14.0) / 58.0;
        let is_idle = matches!(self.meter, Intermittent(_)) && self.step_index / 12 % 17 < 5;
        let boiler_load = if is_idle { 0.0 } else { load };
        let step_fuel = (1.0 + extra_fuel_fraction) * boiler_load / (0.9 - 0.001 * (self.supply - 88.0)) / 12.0;
        (self.fuel, self.step_index) = (self.fuel + step_fuel, self.step_index + 1);
        self.weather[1] = 0.98 * self.weather[1] + 0.008 * noise[2];
        self.weather[0] = 0.998 * self.weather[0] + self.weather[1];
        let pump_step_count = match self.meter {
            DailyPump => self.step_index - self.step_index % STEPS_PER_DAY,
            _ => self.step_index,
        };
        self.reading = self.read_meter(step_fuel, noise[8]).unwrap_or(self.reading);
        let is_blank = match self.meter {
            Blank(_) => noise[8] > 0.98,
            OftenBlank => self.step_index % 12 == 5,
            _ => false,
        };
        self.values = [
            3.0 + 2.0 * (self.step_index as f64 * TAU / STEPS_PER_DAY as f64).sin() + self.weather[0] + 0.03 * noise[3],
            load + 0.03 * noise[4],
            self.supply + 0.15 * noise[5],
            44.0 + 0.05 * (88.0 - self.supply) + 0.15 * noise[6],
            860.0 * load / (self.supply - 44.0) + noise[7],
            if is_blank { f64::NAN } else { self.reading },
            900.0 + 0.005 / 12.0 * pump_step_count as f64,
            setpoint,
        ];
    }

    /// Returns the new reading, if there is one. `noise` is between -1 and 1.
    fn read_meter(&mut self, step_fuel: f64, noise: f64) -> Option<f64> {
        let (step_index, delay) = (self.step_index, self.step_index as f64 - self.reading_time);
        if delay >= 0.0 {
            self.reading_time = 12.0 * ((self.reading_time / 12.0).round() + 1.0) + 0.2 * noise;
        }
        match self.meter {
            Periodic(period) | Blank(period) | Intermittent(period) => {
                step_index.is_multiple_of(period).then_some(self.fuel)
            }
            OftenBlank => step_index.is_multiple_of(12).then_some(self.fuel),
            Jittered => (delay >= 0.0).then_some(self.fuel),
            Unaligned => (delay >= 0.0).then_some(self.fuel - delay * step_fuel),
            Unreliable(probability) => {
                (step_index.is_multiple_of(12) && noise.abs() > probability).then_some(self.fuel)
            }
            Coarse(resolution) => Some((self.fuel / resolution).floor() * resolution),
            DailyPump => Some(self.fuel),
            Stalling(step_count) => (step_index % 144 >= step_count).then_some(self.fuel),
            Resetting(period) => {
                if step_index.is_multiple_of(5 * STEPS_PER_DAY) {
                    self.fuel_origin = self.fuel;
                }
                step_index.is_multiple_of(period).then_some(self.fuel - self.fuel_origin)
            }
        }
    }
}

#[derive(Debug)]
struct Outcome {
    /// As a fraction of the avoidable cost.
    loss: f64,
    /// Without a trial, of the steps outside the baseline blocks.
    advised_fraction: f64,
}

fn parse_files() -> (Task, PlantConfig) {
    (Task::parse_toml(TASK_TEXT).unwrap(), toml::from_str(CONFIG_TEXT).unwrap())
}

/// Returns the plant at the end of its log, and an adopted policy that lowers the supply.
fn fit_policy(logged_meter: Meter, seed: u64) -> (MeteredPlant, SitePolicy) {
    let (task, config) = parse_files();
    let (mut plant, mut rows) = (MeteredPlant::new(logged_meter, seed), Vec::new());
    for _ in 0..LOG_STEP_COUNT {
        let mut row = plant.values;
        plant.advance_step(None, 0.0);
        row[7] = plant.values[7];
        rows.push(row);
    }
    let model = fit_model(&task, &import_rows(&task, &config, COLUMNS, &rows));
    let mut policy = model.derive_site_policy(&create_constant_policy(&task, 70.0)).unwrap();
    policy.verdict.kind = VerdictKind::Adopted;
    (plant, policy)
}

/// Returns the outcome for each of `extra_fuel_fractions`, by which the plant burns more while it follows advice.
fn run_advice<const N: usize>(
    meters: [Meter; 2],
    seed: u64,
    trial_text: Option<&str>,
    extra_fuel_fractions: [f64; N],
) -> [Outcome; N] {
    run_declared_advice(meters, seed, (trial_text, ""), extra_fuel_fractions)
}

fn run_declared_advice<const N: usize>(
    [logged_meter, live_meter]: [Meter; 2],
    seed: u64,
    (trial_text, signals_text): (Option<&str>, &str),
    extra_fuel_fractions: [f64; N],
) -> [Outcome; N] {
    let ((task, _), (plant, policy)) = (parse_files(), fit_policy(logged_meter, seed));
    let config = toml::from_str(&format!("{signals_text}\n{CONFIG_TEXT}")).unwrap();
    let (policy_bytes, trial) = (policy.to_onnx(), trial_text.map(|text| toml::from_str(text).unwrap()));
    extra_fuel_fractions.map(|extra_fuel_fraction| {
        let mut reader = RowReader::new(&task, &config).unwrap();
        let mut advisor = Advisor::new(&task, &reader, trial.as_ref()).unwrap();
        advisor.set_policy(AdvicePolicy::from_onnx(&policy_bytes, &task));
        let (mut plant, mut own_plant, mut advised_count) = (plant.clone(), plant.clone(), 0);
        let mut baseline_count = 0;
        for step_index in 0..ADVICE_STEP_COUNT {
            if step_index == STEPS_PER_DAY / 2 {
                plant.meter = live_meter;
            }
            let timestamp = jiff::Timestamp::from_second(300 * (LOG_STEP_COUNT + step_index) as i64).unwrap();
            let tags: Vec<_> = COLUMNS.into_iter().zip(plant.values).collect();
            let decision = advisor.decide_row(&reader.push_values(timestamp, "", &tags));
            let setpoint = decision.setpoints[0];
            baseline_count += usize::from(decision.reason.is_some_and(|reason| reason.contains("supervisor assigns")));
            plant.advance_step(setpoint, setpoint.map_or(0.0, |_| extra_fuel_fraction));
            own_plant.advance_step(None, 0.0);
            advised_count += usize::from(setpoint.is_some());
        }
        Outcome {
            loss: (plant.fuel - own_plant.fuel) / (AVOIDABLE_FUEL * ADVICE_STEP_COUNT as f64),
            advised_fraction: advised_count as f64 / (ADVICE_STEP_COUNT - baseline_count) as f64,
        }
    })
}

/// The budgets allow about 1.75%. Advice that burns 2% more fuel loses about 25% without them.
#[track_caller]
fn assert_loss_is_metered(meters: [Meter; 2], seed: u64) {
    let [harmful, saving] = run_advice(meters, seed, None, [0.02, 0.0]);
    assert!(harmful.loss < 0.03, "the loss exceeds 3% with {meters:?}: {harmful:?}");
    assert!(saving.advised_fraction > 0.9, "advice that saves was paused with {meters:?}: {saving:?}");
}

#[test]
fn a_meter_with_long_or_irregular_intervals_hides_no_loss() {
    for meter in [Jittered, Unaligned, Unreliable(0.1), Stalling(6)] {
        assert_loss_is_metered([meter; 2], 1);
    }
}

#[test]
fn a_meter_that_is_read_every_four_hours_pauses_no_harmless_advice() {
    assert_loss_is_metered([Periodic(48); 2], 1);
}

#[test]
fn a_coarse_meter_hides_no_loss() {
    for resolution in [2.0, 8.0] {
        assert_loss_is_metered([Coarse(resolution); 2], 3);
    }
    let [harmful, saving] = run_advice([Coarse(4.0); 2], 3, None, [0.02, 0.0]);
    assert!(harmful.loss < 0.03 && saving.advised_fraction > 0.7, "{harmful:?} {saving:?}");
}

#[test]
fn a_coarse_meter_pauses_no_advice_that_saves() {
    assert_loss_is_metered([Coarse(4.0); 2], 3);
}

#[test]
fn a_meter_whose_intervals_change_after_the_log_hides_no_loss() {
    for live_meter in [Jittered, Periodic(48)] {
        assert_loss_is_metered([Periodic(12), live_meter], 1);
    }
    assert_loss_is_metered([Periodic(1), Stalling(6)], 1);
}

#[test]
fn a_meter_that_becomes_unaligned_after_the_log_hides_no_loss() {
    assert_loss_is_metered([Periodic(12), Unaligned], 1);
}

/// Its contract makes such a meter frozen. The config's takes precedence over the one in the policy.
#[test]
fn a_meter_that_becomes_hourly_after_the_log_gets_advice_once_that_is_declared() {
    let [harmful] = run_advice([Periodic(1), Periodic(12)], 1, None, [0.02]);
    assert!(harmful.loss < 0.03, "{harmful:?}");
    let contract = "signals.columns.fuel_meter = { interval_seconds = 3600, max_constant_seconds = 14400 }";
    let [harmful, saving] = run_declared_advice([Periodic(1), Periodic(12)], 1, (None, contract), [0.02, 0.0]);
    assert!(harmful.loss < 0.03 && saving.advised_fraction > 0.9, "{harmful:?} {saving:?}");
}

#[test]
fn a_reset_a_blank_or_a_small_daily_meter_hides_no_loss() {
    for meter in [Resetting(12), Blank(12), DailyPump] {
        assert_loss_is_metered([meter; 2], 1);
    }
}

#[test]
fn the_idle_periods_of_a_boiler_delay_no_measurement() {
    for (period, expected_seconds) in [(1, 300.0), (12, 3600.0)] {
        let text = &fit_policy(Intermittent(period), 1).1.metadata["pessimist.calibration"];
        let contract = &serde_json::from_str::<serde_json::Value>(text).unwrap()["signals"]["columns"]["fuel_meter"];
        assert_eq!(contract["interval_seconds"], expected_seconds);
        assert!(contract["max_constant_seconds"].as_f64().unwrap() > 5.0 * 3600.0, "{contract}");
    }
}

#[test]
fn a_meter_that_stalls_beyond_its_timeout_books_no_gain() {
    let [harmful] = run_advice([Periodic(12), Stalling(72)], 1, None, [0.02]);
    // Half of the steps are unmetered.
    assert!(harmful.loss < 0.06, "{harmful:?}");
}

#[test]
fn a_trial_continues_after_an_hourly_meter_starts_to_jitter() {
    let trial_text = Some("amplitude.supply_setpoint = 1.5");
    let [harmful, saving] = run_advice([Periodic(12), Jittered], 1, trial_text, [0.02, 0.0]);
    assert!(harmful.loss < 0.03 && saving.advised_fraction > 0.7, "{harmful:?} {saving:?}");
}

#[test]
fn blanks_between_the_updates_of_a_meter_hide_no_loss_from_a_trial() {
    let trial_text = Some("amplitude.supply_setpoint = 1.5");
    let [harmful, saving] = run_advice([Periodic(12), OftenBlank], 1, trial_text, [0.02, 0.0]);
    assert!(harmful.loss < 0.03 && saving.advised_fraction > 0.7, "{harmful:?} {saving:?}");
}

#[test]
fn a_daily_meter_hides_no_loss() {
    assert_loss_is_metered([Periodic(STEPS_PER_DAY); 2], 1);
}

#[test]
fn a_meter_that_becomes_coarse_after_the_log_hides_no_loss() {
    for seed in 1..5 {
        let [harmful] = run_advice([Periodic(1), Coarse(2.0)], seed, None, [0.02]);
        assert!(harmful.loss < 0.03, "the loss exceeds 3% with seed {seed}: {harmful:?}");
    }
}

#[test]
fn a_rounded_meter_that_advances_in_every_step_hides_no_loss() {
    for seed in 201..209 {
        let [harmful] = run_advice([Coarse(0.1); 2], seed, None, [0.02]);
        assert!(harmful.loss < 0.04, "the loss exceeds 4% with seed {seed}: {harmful:?}");
    }
}

#[test]
fn a_boiler_whose_idle_periods_no_disturbance_explains_hides_no_loss() {
    for seed in 201..204 {
        let [harmful] = run_advice([Intermittent(1); 2], seed, None, [0.02]);
        assert!(harmful.loss < 0.04, "the loss exceeds 4% with seed {seed}: {harmful:?}");
    }
}
