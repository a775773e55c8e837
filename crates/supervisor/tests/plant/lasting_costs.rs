//! A cost that advice builds up over days is charged, and gets no measured saving.

use jiff::tz::TimeZone;
use pessimist_import::Row;
use pessimist_site_policy::VerdictKind;
use pessimist_supervisor::{MeasurementError, SavingsEstimator, TrialAssignments, TrialSource};
use rand::prelude::*;

use crate::supervisor::MEAN_DAILY_COST;
use crate::support::*;

/// All costs are fractions of the mean cost.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// What advice saves at once.
    saving: f64,
    /// What continuous advice adds with the time constant `lag_hours`.
    lasting_cost: f64,
    lag_hours: f64,
    /// The standard deviation of an unlogged load with a time constant of 16 hours.
    noise: f64,
    /// The unlogged price from the second day of advice on.
    price: f64,
    /// The standard deviation of the logarithm of a further factor of the price, which is drawn daily.
    daily_price_deviation: f64,
}

#[derive(Debug)]
struct Outcome {
    /// The true loss of all days, and of the worst 14.
    loss: f64,
    max_fortnight_loss: f64,
    paused_fraction: f64,
    /// The days in baseline blocks beyond the schedule.
    extra_baseline_days: f64,
    /// The measured saving in percent.
    measurement: Result<f64, MeasurementError>,
}

fn run_scenario(seed: u64, scenario: Scenario, day_count: usize) -> Outcome {
    let (directory, step_cost) = (tempfile::tempdir().unwrap(), MEAN_DAILY_COST / STEPS_PER_DAY as f64);
    let (mut rng, mut load, retention) = (StdRng::seed_from_u64(seed), 0.0, (-1.0_f64 / 192.0).exp());
    let mut draw_load = move || {
        load = retention * load + (3.0 * (1.0 - retention * retention)).sqrt() * rng.random_range(-1.0..1.0);
        scenario.noise * load
    };
    let mut plant = Plant::new("");
    let mut history = plant.import_log();
    history.rewards.iter_mut().for_each(|reward| *reward -= (step_cost * draw_load()) as f32);
    let mut policy = fit_model(&TASK, &history).derive_site_policy(&create_constant_policy(&TASK, 110.0)).unwrap();
    policy.verdict.kind = VerdictKind::Adopted;
    // The site's ID selects the baseline blocks.
    policy.metadata.insert("site_id".into(), seed.to_string());
    let policy_path = &directory.path().join("policy.onnx");
    std::fs::write(policy_path, policy.to_onnx()).unwrap();
    let mut advisor = open_advisor(&plant.reader, None, policy_path).unwrap();

    let (mut lagged_share, mut extra_costs, mut losses, mut paused_count) = (0.0, vec![0.0], vec![0.0], 0);
    let (mut price_rng, mut daily_factor, mut extra_baseline_count) = (StdRng::seed_from_u64(!seed), 1.0, 0);
    for step_index in 0..day_count * STEPS_PER_DAY {
        if step_index % STEPS_PER_DAY == 0 {
            let score: f64 = (0..3).map(|_| price_rng.random_range(-1.0..1.0)).sum();
            daily_factor = (scenario.daily_price_deviation * score).exp();
        }
        plant.price = daily_factor * if step_index < STEPS_PER_DAY { 1.0 } else { scenario.price };
        let previous_cost = (step_cost * extra_costs[step_index]) as f32;
        let decision = &plant.run_steps(1, |row| {
            let (previous_reward, settled_rewards) = (row.previous_reward - previous_cost, Vec::new());
            advisor.decide_row(&Row { previous_reward, settled_rewards, ..row.clone() })
        })[0];
        let share = f64::from(decision.reason.is_none());
        lagged_share += (share - lagged_share) / (12.0 * scenario.lag_hours);
        let loss = scenario.lasting_cost * lagged_share - scenario.saving * share;
        extra_costs.push(daily_factor * loss + draw_load());
        losses.push(losses[step_index] + loss / STEPS_PER_DAY as f64);
        paused_count += usize::from(decision.reason.as_deref() == Some("the loss budget is spent"));
        extra_baseline_count += usize::from(decision.reason.iter().any(|text| text.contains("until its cost is")));
    }

    let mut log = plant.import_log();
    log.rewards[..history.rewards.len() - 1].copy_from_slice(&history.rewards[..history.rewards.len() - 1]);
    for (reward, cost) in log.rewards[20 * STEPS_PER_DAY..].iter_mut().zip(&extra_costs[1..]) {
        *reward -= (step_cost * cost) as f32;
    }
    let source = TrialSource { config: None, policy_path, site_id: None, start: None };
    let assignments = TrialAssignments::load_files(source, &TASK, &log).unwrap().unwrap();
    let estimator = SavingsEstimator::fit_log(&log, &assignments, &TimeZone::UTC);
    let fortnights = losses.iter().zip(&losses[14 * STEPS_PER_DAY..]);
    Outcome {
        loss: losses[losses.len() - 1] / day_count as f64,
        max_fortnight_loss: fortnights.map(|(start, end)| (end - start) / 14.0).fold(0.0, f64::max),
        paused_fraction: paused_count as f64 / (day_count * STEPS_PER_DAY) as f64,
        extra_baseline_days: extra_baseline_count as f64 / STEPS_PER_DAY as f64,
        measurement: estimator.map(|estimator| estimator.measure_trial().unwrap().percent.mean),
    }
}

const FOULING: Scenario =
    Scenario { saving: 0.06, lasting_cost: 0.18, lag_hours: 48.0, noise: 0.02, price: 1.0, daily_price_deviation: 0.0 };

/// Without a pause, the plant loses 10%, and the difference between the blocks shows a saving of 3%.
#[test]
fn fouling_that_outweighs_the_saving_is_paused_and_gets_no_figure() {
    let outcomes: Vec<_> = (100..106).map(|seed| run_scenario(seed, FOULING, 70)).collect();
    let loss = outcomes.iter().map(|outcome| outcome.loss).sum::<f64>() / outcomes.len() as f64;
    assert!(loss < 0.05 && outcomes.iter().all(|outcome| outcome.measurement.is_err()), "{outcomes:?}");
}

#[test]
fn a_higher_price_or_stored_heat_is_no_lasting_cost() {
    let price_rise = Scenario { lasting_cost: 0.0, price: 1.2, ..FOULING };
    let stored_heat = Scenario { saving: 0.12, lasting_cost: 0.06, lag_hours: 6.0, ..FOULING };
    for (seed, scenario) in (100..104).zip([price_rise, stored_heat].into_iter().cycle()) {
        let outcome = run_scenario(seed, scenario, 70);
        let is_blamed = matches!(outcome.measurement, Err(MeasurementError::LastingCost(_)));
        assert!(outcome.loss < -0.045 && outcome.paused_fraction < 0.01 && !is_blamed, "{scenario:?}: {outcome:?}");
    }
}

#[test]
fn a_daily_price_starts_few_long_baseline_blocks() {
    let scenario = Scenario { saving: 0.33, lasting_cost: 0.0, daily_price_deviation: 0.25, ..FOULING };
    let days: Vec<_> = (4..10).map(|seed| run_scenario(seed, scenario, 60).extra_baseline_days).collect();
    assert!(days.iter().sum::<f64>() < 2.0 * days.len() as f64, "{days:?}");
}

#[test]
fn a_known_lasting_cost_below_the_saving_starts_few_long_baseline_blocks() {
    let outcome = run_scenario(1, Scenario { saving: 0.33, lasting_cost: 0.25, ..FOULING }, 90);
    assert!(outcome.extra_baseline_days < 10.0 && outcome.measurement.is_err(), "{outcome:?}");
}

/// See `journal/bugs/open/bug-noise-hides-lasting-cost.md`.
#[test]
#[should_panic(expected = "the worst fortnight loses")]
fn fouling_stays_within_the_fortnight_bound_under_an_unlogged_load() {
    for seed in 100..103 {
        let loss = run_scenario(seed, Scenario { noise: 0.05, ..FOULING }, 70).max_fortnight_loss;
        assert!(loss < 0.08, "seed {seed}: the worst fortnight loses {loss}");
    }
}
