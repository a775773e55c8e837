use std::sync::LazyLock;

use jiff::tz::TimeZone;
use pessimist_import::Row;
use pessimist_site_policy::VerdictKind;
use pessimist_supervisor::{
    AdviceHistory, Advisor, Decision, Interval, MeasuredSavings, OwnRows, SavingsEstimator, Schedule, Status,
    TrialAssignments, TrialSource,
};
use pessimist_task::Log;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

fn run_trial(plant: &mut Plant, day_count: usize) -> (Advisor, Vec<Decision>) {
    let mut advisor = plant.start_trial();
    let decisions = plant.run_days(day_count, &mut advisor);
    (advisor, decisions)
}

fn measure_trial(plant: &Plant, advisor: &Advisor) -> MeasuredSavings {
    MeasuredSavings::from_log(&plant.import_log(), advisor.get_trial_state().unwrap()).unwrap()
}

/// Returns the largest deviation on the first day of a trial whose shared policy always asks for `supply`.
fn measure_first_day_deviation(supply: f32) -> f64 {
    let mut plant = Plant::new("");
    let policy = encode_site_policy(supply, VerdictKind::InsufficientEvidence, 2);
    let mut advisor = plant.create_advisor(&policy, Some(&create_trial_config()));
    plant.run_days(1, &mut advisor);
    plant.deviations.iter().map(|deviation| deviation.abs()).fold(0.0, f64::max)
}

#[test]
fn a_plant_without_variation_approaches_its_constraint_and_measures_the_saving() {
    let mut plant = Plant::new("");
    let (advisor, decisions) = run_trial(&mut plant, 30);
    let first_day = &plant.deviations[20 * STEPS_PER_DAY..][..STEPS_PER_DAY];
    assert!(first_day.iter().all(|deviation| deviation.abs() < 2.5));
    assert!(measure_first_day_deviation(110.0) < 1.2);
    assert!(plant.deviations.iter().all(|&deviation| deviation > -12.0));
    let (deviation, share) = plant.summarize_last_days();
    assert!(deviation < -9.0 && share > 0.7, "{deviation} {share}");
    let Interval { lower, upper, .. } = measure_trial(&plant, &advisor).total;
    let truth = plant.true_saving;
    assert!(0.8 * truth < lower && lower < truth && truth < upper, "{lower} {truth} {upper}");

    let schedule = Schedule::new(&create_trial_config(), "", TASK.step_seconds);
    let is_reserved =
        |decision: &&Decision| schedule.is_reserved_for_baseline("", decision.timestamp.unwrap().as_microsecond());
    let statuses: Vec<_> = decisions.iter().filter(is_reserved).map(|decision| decision.status).collect();
    assert!(statuses.len() > decisions.len() / 14 && !statuses.contains(&Status::Ok));
}

#[test]
#[should_panic(expected = "the first day's deviation is")]
fn the_first_day_stays_near_the_amplitude_under_the_minimum_policy() {
    let deviation = measure_first_day_deviation(40.0);
    assert!(deviation < 1.2, "the first day's deviation is {deviation}");
}

#[test]
fn a_saving_depends_neither_on_the_stored_step_nor_on_a_later_series_name() {
    let mut plant = Plant::new("");
    let (advisor, _) = run_trial(&mut plant, 30);
    let expected = measure_trial(&plant, &advisor);
    let log = Log { series_names: vec!["boiler".into()], ..plant.import_log() };
    let directory = tempfile::tempdir().unwrap();
    let policy_path = &directory.path().join("policy.onnx");
    let mut states = [(); 2].map(|()| serde_json::to_value(advisor.get_trial_state()).unwrap());
    states[0]["step_microseconds"] = 150_000_000.into();
    states[1]["series"]["boiler"] = serde_json::json!({ "blocks": { "1000": 3 }, "fallback_count": 0 });
    let results = states.map(|state| {
        serde_json::from_value::<pessimist_supervisor::TrialState>(state).unwrap().save_file(policy_path).unwrap();
        let source = TrialSource { config: None, policy_path, site_id: None, start: None };
        let assignments = TrialAssignments::load_files(source, &TASK, &log).unwrap()?;
        let savings = SavingsEstimator::fit_log(&log, &assignments, &TimeZone::UTC).ok()?.measure_trial()?;
        Some((savings.total.mean, savings.trial_days))
    });
    assert_eq!(results, [Some((expected.total.mean, expected.trial_days)); 2]);
}

/// The summed shortfall and the true saving of a 40-day trial whose constraint is far beyond the real limit.
static CLIFF_TRIAL: LazyLock<(f64, f64)> = LazyLock::new(|| {
    let mut plant = Plant::new("limits.comfort.min = -39");
    run_trial(&mut plant, 40);
    (plant.deviations.iter().map(|deviation| (-12.0 - deviation).max(0.0)).sum(), plant.true_saving)
});

#[test]
fn a_cliff_that_only_the_reward_shows_costs_little() {
    let (shortfall, saving) = *CLIFF_TRIAL;
    // The shortfall costs under 1% of the 40 days.
    assert!(shortfall < 230.0 && saving > 2000.0, "{shortfall} {saving}");
}

#[test]
#[should_panic(expected = "the shortfall is")]
fn a_cliff_that_only_the_reward_shows_causes_a_shortfall_under_30() {
    assert!(CLIFF_TRIAL.0 < 30.0, "the shortfall is {}", CLIFF_TRIAL.0);
}

#[test]
fn a_violation_and_a_frozen_sensor_each_return_control() {
    for (reading, step_count, expected) in [(-1.0, 1, "fallback: comfort is -1"), (12.05, 4, "comfort is frozen")] {
        let mut plant = Plant::new("");
        let (mut advisor, _) = run_trial(&mut plant, 8);
        plant.run_until_advice(&mut advisor);
        plant.stuck_reading = Some((2, reading));
        let decisions = plant.run_steps(200, |row| advisor.decide_row(row));
        assert!(decisions[step_count - 1].reason.as_ref().unwrap().starts_with(expected), "{:?}", &decisions[..4]);
        assert_eq!(count_status(&decisions[step_count..], Status::Ok), 0);
    }
}

#[test]
fn a_measured_loss_shrinks_the_policys_share() {
    let mut plant = Plant::new("");
    plant.advice_cost = 1.0;
    let (advisor, _) = run_trial(&mut plant, 20);
    assert!(plant.summarize_last_days().1 < 0.3);
    assert!(measure_trial(&plant, &advisor).percent.upper < 0.0);
}

#[test]
fn ignored_advice_does_not_drift_and_shows_no_saving() {
    let mut plant = Plant::new("");
    plant.is_following = false;
    let (advisor, decisions) = run_trial(&mut plant, 20);
    let changes = decisions.iter().filter_map(|decision| Some(decision.setpoints[0]? - decision.current_setpoints[0]?));
    assert!(changes.map(f64::abs).fold(0.0, f64::max) < 3.0);
    let Interval { lower, upper, .. } = measure_trial(&plant, &advisor).percent;
    assert!((-1.0..0.0).contains(&lower) && (0.0..1.0).contains(&upper), "{lower} {upper}");
}

/// Returns the mean advised offset in the first and in the last ten of 40 days, at a plant that ignores advice.
fn measure_ignored_offsets(task: &pessimist_task::Task) -> [f64; 2] {
    let (mut plant, mut rng) = (Plant::new(""), StdRng::seed_from_u64(3));
    let mut run_hours = |plant: &mut Plant, hour_count, decide_row: &mut dyn FnMut(&Row) -> Decision| {
        for _ in 0..hour_count {
            plant.manual_offset = rng.random_range(-4.0..4.0);
            plant.run_steps(12, &mut *decide_row);
        }
    };
    run_hours(&mut plant, 30 * 24, &mut |_| Decision::decline_row(1, None));
    plant.use_task(task);
    let mut advisor = Advisor::new(task, &plant.reader, Some(&create_trial_config())).unwrap();
    advisor.set_policy(fit_constant_policy(task, &plant.import_task_log(task), 40.0));
    plant.is_following = false;
    let mut offsets = Vec::new();
    run_hours(&mut plant, 40 * 24, &mut |row| {
        let decision = advisor.decide_row(row);
        offsets.extend(decision.setpoints[0].map(|supply| supply - 70.0 - 20.0 * f64::from(row.observation[0])));
        decision
    });
    let count = 10 * STEPS_PER_DAY;
    assert!(offsets.len() > 2 * count, "{}", offsets.len());
    [&offsets[..count], &offsets[offsets.len() - count..]].map(|offsets| offsets.iter().sum::<f64>() / count as f64)
}

#[test]
fn plant_operators_who_vary_their_setpoint_and_ignore_the_advice_widen_no_trust_region() {
    // The initial region reaches two amplitudes below the baseline, which follows the plant operators' latest
    // setpoints.
    let [_, offset] = measure_ignored_offsets(&pessimist_task::Task { constraints: Vec::new(), ..TASK.clone() });
    assert!(offset > -1.3, "{offset}");
    // A constraint's limit gives a wide region from the start, but ignored advice must not move beyond the margin of
    // 12.
    let [first_offset, offset] = measure_ignored_offsets(&TASK);
    assert!(offset > -12.0 && offset > first_offset - 1.3, "{first_offset} {offset}");
}

#[test]
fn the_log_alone_shows_where_the_trial_began() {
    let mut plant = Plant::new("");
    for day_count in [0, 10] {
        run_trial(&mut plant, day_count);
        let own_rows = OwnRows::from_log(&create_trial_config(), "", &TASK, &plant.import_log());
        let steps = (0..).zip(&plant.deviations[1..]).filter(|(step, _)| own_rows.contains_row("", step * 300_000_000));
        assert!(steps.clone().count() >= 15 * STEPS_PER_DAY);
        assert_eq!(steps.filter(|(_, deviation)| **deviation != 0.0).count(), 0);
    }
}

#[test]
fn a_margin_that_responds_over_many_hours_is_not_violated() {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    // The reward shows no shortfall, so only the constraint bounds the search.
    plant.own_surplus = 100.0;
    let (mut lags, mut violation_count) = ([0.0; 2], 0);
    for step in 0..40 * STEPS_PER_DAY {
        lags[0] += (plant.deviations.last().unwrap() - lags[0]) / 60.0;
        lags[1] += (lags[0] - lags[1]) / 60.0;
        let surplus = 12.0 + lags[1] + 1.5 * (step as f64 / 46.0).sin();
        violation_count += usize::from(surplus < 0.0);
        plant.stuck_reading = Some((2, surplus));
        plant.run_steps(1, |row| advisor.decide_row(row));
    }
    let deviation = plant.summarize_last_days().0;
    assert!(violation_count == 0 && deviation < -5.0, "{violation_count} {deviation}");
}

#[test]
fn rows_without_a_series_belong_to_the_logs_only_series() {
    let mut plant = Plant::new("");
    let (advisor, _) = run_trial(&mut plant, 20);
    let (trial_state, supervisor_state) = (advisor.get_trial_state(), advisor.get_supervisor_state());
    let [expected, named] = ["", "north"].map(|name| {
        let log = Log { series_names: vec![name.into()], ..plant.import_log() };
        let fit_metadata = |trial_state| {
            AdviceHistory { trial: None, trial_state, supervisor_state }
                .fit_site_model("", &TASK, &log)
                .unwrap()
                .metadata
        };
        let saving = MeasuredSavings::from_log(&log, trial_state.unwrap()).map(|savings| savings.total.lower);
        (saving, [trial_state, None].map(fit_metadata))
    });
    assert!(expected.0.is_some() && named == expected, "{:?} {:?}", named.0, expected.0);
}
