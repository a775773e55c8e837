//! Trials on a simulated plant whose true saving is known. No state is stored, so all blocks are reconstructed.

use std::path::Path;
use std::sync::LazyLock;

use nalgebra::DVector;
use pessimist_import::import_columns;
use pessimist_nn::{Architecture, Mlp, Policy};
use pessimist_task::Task;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{OwnRows, PercentEstimate, Schedule, SupervisorState, TrialConfig};

const STEP_SECONDS: i64 = 1200;
const STEPS_PER_DAY: i64 = 72;
const STEPS_PER_HOLD: i64 = 6;

static TASK: LazyLock<Task> = LazyLock::new(|| {
    let text = r#"
        name = "test"
        step_seconds = 1200
        discount = 0.99
        observations = [
            { name = "load", min = -9, max = 9, role = "disturbance" },
            { name = "wind", min = -9, max = 9, role = "disturbance" },
            { name = "temperature", min = 0, max = 200, role = "controlled" },
        ]
        actions = [{ name = "supply", min = 0, max = 200 }]
        constraints = [{ name = "comfort", expression = "temperature", min = 76.5 }]
    "#;
    Task::parse_toml(text).unwrap()
});
static CONFIG: LazyLock<TrialConfig> =
    LazyLock::new(|| toml::from_str("amplitude.supply = 1\nblock_hours = 10").unwrap());

struct Trial {
    site_id: String,
    log: Log,
    /// For each step from 1 January 1970, when the trial starts.
    true_savings: Vec<f64>,
}

impl Trial {
    /// The log covers `days`. The policy lowers the supply by 3 K, which stores heat and saves 6%. Unlogged demand
    /// drifts, and an unlogged price rises by half on day 45.
    fn simulate_days(seed: u64, days: Range<i64>) -> Self {
        Self::simulate_thinning(seed, days.clone(), days.end)
    }

    /// From `thinning_day`, the own controller gets one block in 12 instead of 6.
    fn simulate_thinning(seed: u64, days: Range<i64>, thinning_day: i64) -> Self {
        Self::simulate_network(seed, days, thinning_day, 1.0)
    }

    /// The heat loss depends on an unlogged temperature, which covers `settling_fraction` of its distance to the logged
    /// one in each step.
    fn simulate_network(seed: u64, days: Range<i64>, thinning_day: i64, settling_fraction: f64) -> Self {
        let (site_id, mut rng) = (seed.to_string(), StdRng::seed_from_u64(seed));
        let schedule = Schedule::new(&CONFIG, &site_id, TASK.step_seconds);
        let (mut processes, mut temperature, mut network_temperature) = ([0.0; 3], 80.0, 80.0);
        let (mut timestamps, mut columns, mut true_savings) = (Vec::new(), <[Vec<f64>; 5]>::default(), Vec::new());
        for step in days.start.min(0) * STEPS_PER_DAY..days.end * STEPS_PER_DAY {
            processes = processes.map(|value| 0.98 * value + rng.random_range(-0.06..0.06));
            let [load, wind, demand] = processes;
            let policy_block_count = if step < thinning_day * STEPS_PER_DAY { 5 } else { 6 };
            let block_index = schedule.find_block_index(step * STEP_SECONDS * 1_000_000);
            let is_policy = step >= 0 && schedule.assign_block("", block_index, policy_block_count).0;
            let dither = schedule.draw_dither_level("", 0, step.div_euclid(STEPS_PER_HOLD));
            let supply = 80.0 + f64::from(is_policy) * (dither - 3.0) + rng.random_range(-0.3..0.3);
            let change = 0.3 * (supply - temperature);
            network_temperature = (1.0 - settling_fraction) * network_temperature + settling_fraction * temperature;
            let (price, extra_cost) =
                (if step < 45 * STEPS_PER_DAY { 1.0 } else { 1.5 }, 0.2 * (network_temperature - 80.0) + 2.0 * change);
            let reward = -price * (10.0 + 10.0 * load + wind + demand + extra_cost);
            true_savings.extend((step >= 0).then_some(-price * extra_cost));
            if step >= days.start * STEPS_PER_DAY {
                timestamps.push(step * STEP_SECONDS);
                let values = [load, wind, temperature, supply, reward];
                columns.iter_mut().zip(values).for_each(|(column, value)| column.push(value));
            }
            temperature += change;
        }
        let names = ["load", "wind", "temperature", "supply", "reward"];
        let columns: Vec<_> = names.into_iter().zip(columns.iter().map(Vec::as_slice)).collect();
        let (log, _) = import_columns(&TASK, &Default::default(), &timestamps, &[], &columns).unwrap();
        Self { site_id, log, true_savings }
    }

    fn load_assignments(&self) -> Option<TrialAssignments> {
        let policy_path = Path::new("absent/policy.onnx");
        let source = TrialSource { config: Some(&CONFIG), policy_path, site_id: Some(&self.site_id), start: None };
        TrialAssignments::load_files(source, &TASK, &self.log).unwrap()
    }

    /// Returns the measured and the true saving of each period.
    fn measure_days<const N: usize>(&self, periods: [Range<i64>; N]) -> [(MeasuredSavings, f64); N] {
        let assignments = self.load_assignments().unwrap();
        let estimator = SavingsEstimator::fit_log(&self.log, &assignments, &TimeZone::UTC).unwrap();
        periods.map(|days| {
            let [start, end] = [days.start, days.end].map(|day| Timestamp::from_second(86_400 * day).unwrap());
            let steps = (days.start * STEPS_PER_DAY) as usize..(days.end * STEPS_PER_DAY) as usize;
            (estimator.measure_period(start..end).unwrap(), self.true_savings[steps].iter().sum())
        })
    }
}

fn check_accuracy(label: &str, results: &[(MeasuredSavings, f64)]) {
    let covered = results.iter().filter(|(savings, truth)| (savings.total.lower..savings.total.upper).contains(truth));
    let coverage = covered.count() as f64 / results.len() as f64;
    let errors = DVector::from_vec(results.iter().map(|(savings, truth)| savings.total.mean / truth - 1.0).collect());
    let (bias, deviation) = (errors.mean(), errors.variance().sqrt());
    let is_unbiased = bias.abs() < 3.0 * deviation / (results.len() as f64).sqrt();
    assert!(
        coverage >= 0.9 && is_unbiased && deviation < 1.0,
        "{label}: coverage {coverage}, error {bias} ± {deviation}"
    );
}

#[test]
fn every_period_is_unbiased_and_its_interval_contains_the_truth() {
    let periods = [0..90, 0..31, 31..59, 59..90, 70..73];
    let trials: Vec<_> =
        (0..30).map(|seed| Trial::simulate_days(seed, -20..90).measure_days(periods.clone())).collect();
    for (index, days) in periods.iter().enumerate() {
        check_accuracy(&format!("days {days:?}"), &trials.iter().map(|trial| trial[index].clone()).collect::<Vec<_>>());
    }
    for [(whole, truth), months @ .., _] in &trials {
        let sum: f64 = months.iter().map(|(savings, _)| savings.total.mean).sum();
        assert!((sum - whole.total.mean).abs() < 1e-6, "{sum} {truth} {whole:?}");
    }

    assert!(trials.iter().filter(|[(whole, _), ..]| whole.total.lower > 0.0).count() >= 27);

    // The sums of three months, at one plant and in fleets of five.
    for plant_count in [1, 5] {
        let is_covered = |fleet: &&[[(MeasuredSavings, f64); 5]]| {
            let months = fleet.iter().flat_map(|trial| &trial[1..4]);
            let convert_month = |(savings, _): &(MeasuredSavings, f64)| {
                quantities::convert_month(MonthlySavings { month: String::new(), savings: savings.clone() })
            };
            let totals: Vec<_> = months.clone().map(convert_month).collect();
            let Interval { lower, upper, .. } =
                SavingsSum::from_totals(&totals.chunks(3).map(Vec::from_iter).collect::<Vec<_>>()).unwrap().saving;
            (lower..upper).contains(&months.map(|(_, truth)| truth).sum())
        };
        let covered_count = trials.chunks(plant_count).filter(is_covered).count();
        assert!(10 * covered_count * plant_count >= 9 * trials.len(), "plant_count {plant_count}: {covered_count}");
    }

    let create_estimate = |[(savings, _), ..]: &[(MeasuredSavings, f64); 5]| PercentEstimate {
        percent: savings.percent,
        standard_error_percent: savings.standard_error_percent,
        baseline_block_count: savings.baseline_block_count,
    };
    let pooled = PercentEstimate::pool_plants(&trials.iter().map(create_estimate).collect::<Vec<_>>()).unwrap().percent;
    assert!((pooled.mean - 6.0).abs() < 0.3 && (2.0..3.0).contains(&(pooled.upper - pooled.lower)), "{pooled}");
}

#[test]
fn one_month_of_rows_gives_that_months_saving() {
    let measure_month = |seed| Trial::simulate_days(seed, 59..90).measure_days([59..90, 0..90]);
    let results: Vec<_> = (0..30).map(measure_month).map(|[(_, truth), (savings, _)]| (savings, truth)).collect();
    check_accuracy("March", &results);
}

#[test]
fn thinned_trial_is_reconstructed_and_gives_each_month() {
    for first_day in [-20, 59] {
        let measure_march = |seed| Trial::simulate_thinning(seed, first_day..90, 30).measure_days([59..90, 0..90]);
        let (months, wholes): (Vec<_>, Vec<_>) =
            (0..30).map(measure_march).map(|[month, whole]| (month, whole)).unzip();
        check_accuracy(&format!("March, from day {first_day}"), &months);
        // A higher count would include a block of the policy.
        let max_count = if first_day < 0 { 24 } else { 7 };
        let counts: Vec<_> = wholes.iter().map(|(savings, _)| savings.baseline_block_count).collect();
        assert!(counts.iter().all(|&count| count <= max_count), "{counts:?}");
        assert!(counts.iter().sum::<usize>() >= (max_count - 3) * counts.len(), "{counts:?}");
    }
}

#[test]
fn dither_gives_the_start_of_a_long_trial_and_of_no_other() {
    let trial = Trial::simulate_days(0, -100..700);
    let assignments = trial.load_assignments().unwrap();
    let (_, first_block) = assignments.blocks.first_key_value().unwrap().0;
    assert!(first_block.abs() <= 2, "{first_block}");
    let own_rows = OwnRows::from_log(&CONFIG, &trial.site_id, &TASK, &trial.log);
    let own_block_count = (0..12).filter(|index| own_rows.contains_row("", index * 36_000_000_000)).count();
    assert_eq!(own_block_count, 1);
    assert!(Trial::simulate_days(0, -365..0).load_assignments().is_none());
}

#[test]
fn pause_or_another_block_length_gives_no_advised_baseline_block() {
    let directory = tempfile::tempdir().unwrap();
    let policy_path = &directory.path().join("policy.onnx");
    let other_config: TrialConfig = toml::from_str("amplitude.supply = 1\nblock_hours = 20\nhold_hours = 2").unwrap();
    for seed in 0..5 {
        let trial = Trial::simulate_days(seed, -20..90);
        let schedule = Schedule::new(&CONFIG, &trial.site_id, TASK.step_seconds);
        let duration = schedule.block_microseconds;
        // The policy also acted without a trial in these blocks.
        let pause = 100..115;
        let policy_blocks = (0..216).filter(|index| pause.contains(index) || schedule.assign_block("", *index, 5).0);
        let periods = policy_blocks.map(|index| index * duration..(index + 1) * duration + duration / 2);
        let mut state = SupervisorState::default();
        periods.for_each(|period| state.advised_periods.entry(String::new()).or_default().insert_range(period));
        state.save_file(policy_path).unwrap();
        let [assignments, other_assignments] = [&*CONFIG, &other_config].map(|config| {
            let source = TrialSource { config: Some(config), policy_path, site_id: Some(&trial.site_id), start: None };
            TrialAssignments::load_files(source, &TASK, &trial.log).unwrap()
        });
        assert!(other_assignments.is_none(), "seed {seed}");
        let list_baseline_blocks = |assignments: Option<TrialAssignments>| -> Vec<i64> {
            let blocks = assignments.unwrap().blocks.into_iter();
            blocks.filter(|(_, block)| !block.is_policy).map(|((_, index), _)| index).collect()
        };
        let mut expected = list_baseline_blocks(trial.load_assignments());
        expected.retain(|index| !pause.contains(index));
        assert_eq!(list_baseline_blocks(assignments), expected, "seed {seed}");
    }
}

#[test]
fn months_follow_the_plants_time_zone() {
    let trial = Trial::simulate_days(0, 10..59);
    let assignments = trial.load_assignments().unwrap();
    let estimator =
        SavingsEstimator::fit_log(&trial.log, &assignments, &TimeZone::fixed(jiff::tz::offset(-6))).unwrap();
    let months = estimator.measure_months(estimator.get_period());
    let days: Vec<_> = months.iter().map(|month| format!("{} {:.2}", month.month, month.savings.trial_days)).collect();
    assert_eq!(days, ["1970-01 21.25", "1970-02 27.74"]);
}

#[test]
fn violations_under_the_policy_do_not_count_against_the_own_controller() {
    let trial = Trial::simulate_days(0, -20..60);
    let [(savings, _), _] = trial.measure_days([0..60, 0..30]);
    let ViolationChange { baseline_percent, policy_percent } = savings.violations.unwrap();
    assert!(baseline_percent == 0.0 && policy_percent > 10.0, "{savings:?}");
    let rates = &ViolationRates::measure_constraints(&trial.log, trial.load_assignments().as_ref())[0];
    assert_eq!((rates.find_rise().unwrap().baseline_percent, rates.block_percent), (0.0, Some(0.0)));

    assert!((rates.policy_percent.unwrap() - policy_percent).abs() < 1e-9);

    let cases = [(0.03, 0.33), (0.0, 0.1), (0.6, 1.0), (5.0, 6.5)];
    assert_eq!(cases.map(|(baseline, recent)| is_violation_rise(baseline, recent)), [true, false, false, true]);
}

#[test]
fn rows_that_are_dated_in_the_future_hide_no_rise_of_violations() {
    let (step_count, future_seconds) = (60 * STEPS_PER_DAY, Timestamp::now().as_second() + 365 * 86_400);
    // The clock was ahead for a moment, is ahead since the violations began, and was always ahead.
    for future_steps in [100..103, step_count - 200..step_count, 0..step_count] {
        let get_seconds = |step| step * STEP_SECONDS + i64::from(future_steps.contains(&step)) * future_seconds;
        let timestamps: Vec<_> = (0..step_count).map(get_seconds).collect();
        let mut rng = StdRng::seed_from_u64(0);
        let noise: Vec<_> = timestamps.iter().map(|_| rng.random_range(1.0..2.0)).collect();
        let get_temperature = |(step, noise)| noise + if step >= step_count - 200 { 70.0 } else { 80.0 };
        let temperatures: Vec<_> = (0..).zip(&noise).map(get_temperature).collect();
        let mut columns = ["load", "wind", "supply", "reward"].map(|name| (name, &noise[..])).to_vec();
        columns.push(("temperature", &temperatures));
        let (log, _) = import_columns(&TASK, &Default::default(), &timestamps, &[], &columns).unwrap();
        let rates = ViolationRates::measure_constraints(&log, None).remove(0);
        let is_reported = |rise: pessimist_types::ViolationRise| rise.recent_percent > 15.0;
        assert!(rates.find_rise().is_some_and(is_reported), "{future_steps:?}: {rates:?}");
    }
}

/// Returns the savings of 30 days in which the plant is stopped at a temperature of 0. `get_temperature` takes the index
/// of a step, and returns `None` for an absent row.
fn measure_temperatures(get_temperature: impl Fn(i64) -> Option<f64>) -> (MeasuredSavings, ViolationRates) {
    let mut task = TASK.clone();
    task.running = Some("temperature > 0".into());
    let steps = (0..30 * STEPS_PER_DAY).filter_map(|step| Some((step * STEP_SECONDS, get_temperature(step)?)));
    let (timestamps, temperatures): (Vec<_>, Vec<_>) = steps.unzip();
    let mut rng = StdRng::seed_from_u64(0);
    let noise: Vec<_> = timestamps.iter().map(|_| rng.random_range(1.0..2.0)).collect();
    let mut columns = ["load", "wind", "supply", "reward"].map(|name| (name, &noise[..])).to_vec();
    columns.push(("temperature", &temperatures));
    let (log, _) = import_columns(&task, &Default::default(), &timestamps, &[], &columns).unwrap();
    let (policy_path, start) = (Path::new("absent/policy.onnx"), Some(Timestamp::UNIX_EPOCH));
    let source = TrialSource { config: Some(&CONFIG), policy_path, site_id: Some("0"), start };
    let assignments = TrialAssignments::load_files(source, &task, &log).unwrap().unwrap();
    let savings = SavingsEstimator::fit_log(&log, &assignments, &TimeZone::UTC).unwrap().measure_trial().unwrap();
    (savings, ViolationRates::measure_constraints(&log, Some(&assignments)).remove(0))
}

#[test]
fn violation_before_a_trip_or_a_gap_is_counted() {
    for next_temperature in [Some(0.0), Some(f64::NAN), None] {
        let (savings, rates) = measure_temperatures(|step| match step % 11 {
            9 => Some(70.0),
            10 => next_temperature,
            phase => Some(80.0 + phase as f64),
        });
        for percent in [savings.violations.unwrap().policy_percent, rates.policy_percent.unwrap()] {
            assert!((percent - 10.0).abs() < 0.5, "{next_temperature:?}: {percent}");
        }
    }
}

#[test]
fn a_single_constraint_has_the_savings_rate_in_the_baseline_blocks() {
    let (savings, rates) =
        measure_temperatures(|step| Some(if step * step % 1009 < step / 10 { 70.0 } else { 80.0 } + (step % 5) as f64));
    let expected = savings.violations.unwrap().baseline_percent;
    assert!(expected > 1.0 && (rates.block_percent.unwrap() - expected).abs() < 1e-9, "{expected}: {rates:?}");
}

#[test]
fn gap_within_a_block_is_missing_but_a_stop_is_not() {
    // Each day lacks 4 hours, and the transition before them.
    for (temperature, expected_days) in [(None, 30.0 * 13.0 / 72.0), (Some(0.0), 0.0)] {
        let (savings, _) = measure_temperatures(|step| match step % STEPS_PER_DAY {
            20..32 => temperature,
            phase => Some(80.0 + phase as f64),
        });
        assert!((savings.missing_days - expected_days).abs() < 0.01, "{temperature:?}: {savings:?}");
    }
}

fn find_objection(trial: &Trial) -> Option<MeasurementError> {
    SavingsEstimator::fit_log(&trial.log, &trial.load_assignments().unwrap(), &TimeZone::UTC).err()
}

/// See `journal/bugs/fixed/supervisor/bug-slow-network-biases-savings.md`.
#[test]
fn a_network_that_settles_slowly_usually_gets_no_figure_and_never_a_wrong_interval() {
    let mut withheld_count = 0;
    for seed in 0..40 {
        let trial = Trial::simulate_network(seed, -20..90, 90, 0.05);
        match SavingsEstimator::fit_log(&trial.log, &trial.load_assignments().unwrap(), &TimeZone::UTC) {
            Err(error) => withheld_count += usize::from(error == MeasurementError::UnsettledBaseline),
            Ok(estimator) => {
                let (total, truth) = (estimator.measure_trial().unwrap().total, trial.true_savings.iter().sum());
                assert!((total.lower..total.upper).contains(&truth), "seed {seed}: {total} excludes {truth}");
            }
        }
    }
    assert!(withheld_count >= 30, "{withheld_count}");
}

/// Returns what stands against 60 days whose rows `edit_row` has changed. It gets the step, whether that is in a block
/// of the policy, and the load, the wind, the temperature, the supply and the reward.
fn edit_trial(seed: u64, edit_row: impl Fn(i64, bool, &mut [f64; 5])) -> Option<MeasurementError> {
    let mut trial = Trial::simulate_days(seed, 0..60);
    let (schedule, log) = (Schedule::new(&CONFIG, &trial.site_id, TASK.step_seconds), &trial.log);
    let create_row = |row: usize| {
        let &[load, wind, temperature] = log.get_observation(row) else { unreachable!() };
        let mut values = [3.0 + load, wind, temperature, log.get_action(row)[0], log.rewards[row]].map(f64::from);
        edit_row(
            row as i64,
            schedule.assign_block("", schedule.find_block_index(log.timestamps[row]), 5).0,
            &mut values,
        );
        values
    };
    let rows: Vec<_> = (0..log.count_rows() - 1).map(create_row).collect();
    let values: [Vec<f64>; 5] = std::array::from_fn(|index| rows.iter().map(|row| row[index]).collect());
    let names = ["load", "wind", "temperature", "supply", "reward"];
    let columns: Vec<_> = names.into_iter().zip(values.iter().map(Vec::as_slice)).collect();
    let timestamps: Vec<_> = (0..rows.len() as i64).map(|step| step * STEP_SECONDS).collect();
    trial.log = import_columns(&TASK, &Default::default(), &timestamps, &[], &columns).unwrap().0;
    find_objection(&trial)
}

#[test]
fn unknown_steps_withhold_the_saving_only_if_they_depend_on_the_policy() {
    for seed in 0..5 {
        let remove_reward =
            |is_removed: bool, values: &mut [f64; 5]| values[4] = if is_removed { f64::NAN } else { values[4] };
        let is_outage = |step: i64| (1000..1300).contains(&step);
        assert_eq!(edit_trial(seed, |step, _, values| remove_reward(step % 24 < 3 || is_outage(step), values)), None);
        let error = edit_trial(seed, |step, is_policy, values| {
            remove_reward(is_policy && step % 24 == 0 || is_outage(step), values)
        });
        assert!(matches!(error, Some(MeasurementError::UnknownSteps(_))), "seed {seed}: {error:?}");
    }
}

#[test]
fn a_load_that_falls_under_the_policy_withholds_the_saving() {
    for seed in 0..5 {
        assert_eq!(edit_trial(seed, |_, is_policy, values| values[0] *= if is_policy { 0.98 } else { 1.0 }), None);
        let error = edit_trial(seed, |_, is_policy, values| values[0] *= if is_policy { 0.85 } else { 1.0 });
        assert!(matches!(&error, Some(MeasurementError::LowerDelivery(name, _)) if name == "load"), "{error:?}");
    }
}

#[test]
fn undersupply_vetoes_the_policy_of_a_site_without_the_constraints_sensor() {
    let network = Mlp::from_parameters(Architecture::new(3, &[], 1), vec![0.0, 0.0, 0.0, -0.23]).unwrap();
    let policy = Policy::new(network, vec![0.0; 3], vec![1.0; 3], vec![0.0], vec![200.0]).unwrap();
    for (load_factor, has_sensor, is_vetoed) in [(0.77, false, true), (0.98, false, false), (0.77, true, false)] {
        let Trial { site_id, mut log, .. } = Trial::simulate_days(0, -40..60);
        let schedule = Schedule::new(&CONFIG, &site_id, TASK.step_seconds);
        for (observation, &time) in log.observations.chunks_exact_mut(3).zip(&log.timestamps) {
            let is_policy = time >= 0 && schedule.assign_block("", schedule.find_block_index(time), 5).0;
            observation[0] = (3.0 + observation[0]) * if is_policy { load_factor } else { 1.0 };
        }
        log.constraints.truncate(has_sensor.into());
        let directory = tempfile::tempdir().unwrap();
        let policy_path = directory.path().join("policy.onnx");
        let model = crate::fit_site_model(Some(&CONFIG), &policy_path, &site_id, &TASK, &log).unwrap();
        let verdict = model.derive_site_policy(&policy).unwrap().verdict;
        let actual = [!verdict.allows_trial(), verdict.reason.starts_with("`load` is 2")];
        assert_eq!(actual, [is_vetoed; 2], "load_factor {load_factor}, has_sensor {has_sensor}: {verdict:?}");
    }
}

#[test]
fn rows_of_a_slow_or_fast_logger_stay_in_their_blocks() {
    let schedule = Schedule::new(&CONFIG, "0", TASK.step_seconds);
    let is_policy = |seconds: i64| schedule.assign_block("", schedule.find_block_index(seconds * 1_000_000), 5).0;
    for row_seconds in [STEP_SECONDS, STEP_SECONDS + 10, STEP_SECONDS - 10] {
        let timestamps: Vec<_> = (0..90 * STEPS_PER_DAY).map(|row| row * row_seconds).collect();
        let mut rng = StdRng::seed_from_u64(0);
        let mut create_column = |baseline: f64, policy: f64| -> Vec<_> {
            let values = timestamps.iter().map(|&seconds| if is_policy(seconds) { policy } else { baseline });
            values.map(|value| value + rng.random_range(-0.1..0.1)).collect()
        };
        let values = [(1.0, 1.0), (1.0, 1.0), (80.0, 80.0), (80.0, 77.0), (-10.0, -9.0)];
        let columns = values.map(|(baseline, policy)| create_column(baseline, policy));
        let names = ["load", "wind", "temperature", "supply", "reward"];
        let columns: Vec<_> = names.into_iter().zip(columns.iter().map(Vec::as_slice)).collect();
        let (log, _) = import_columns(&TASK, &Default::default(), &timestamps, &[], &columns).unwrap();
        let (policy_path, start) = (Path::new("absent/policy.onnx"), Some(Timestamp::UNIX_EPOCH));
        let source = TrialSource { config: Some(&CONFIG), policy_path, site_id: Some("0"), start };
        let assignments = TrialAssignments::load_files(source, &TASK, &log).unwrap().unwrap();
        let savings = SavingsEstimator::fit_log(&log, &assignments, &TimeZone::UTC).unwrap().measure_trial().unwrap();
        assert!((savings.percent.mean - 10.0).abs() < 1.0, "a row every {row_seconds} s: {savings:?}");
    }
}

/// Returns how many of 30 trials get no figure. The policy saves 0.6 per step, and fouls the plant by up to
/// `fouling_cost` with a time constant of two days.
fn count_withheld_trials(fouling_cost: f32) -> usize {
    let is_withheld = |seed: &u64| {
        let (mut trial, mut fouling) = (Trial::simulate_days(*seed, -20..70), 0.0);
        let schedule = Schedule::new(&CONFIG, &trial.site_id, TASK.step_seconds);
        for (reward, &time) in trial.log.rewards.iter_mut().zip(&trial.log.timestamps) {
            let is_policy = time >= 0 && schedule.assign_block("", schedule.find_block_index(time), 5).0;
            fouling += (f32::from(is_policy) - fouling) / (2 * STEPS_PER_DAY) as f32;
            *reward -= fouling_cost * fouling;
        }
        find_objection(&trial) == Some(MeasurementError::UnsettledBaseline)
    };
    (100..130).filter(is_withheld).count()
}

#[test]
fn a_saving_that_clearly_fades_within_its_blocks_gets_no_figure() {
    let counts = [0.0, 3.6].map(count_withheld_trials);
    assert!(counts[0] <= 1 && counts[1] >= 15, "{counts:?}");
}

/// See `journal/bugs/open/bug-noise-hides-lasting-cost.md`. These trials have no supervisor's state.
#[test]
#[should_panic(expected = "trials that lose get a figure")]
fn fouling_that_outweighs_the_saving_gets_no_figure() {
    let count = 30 - count_withheld_trials(1.8);
    assert!(count <= 3, "{count} of 30 trials that lose get a figure");
}
