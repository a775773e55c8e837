//! Harm that a meter or a sensor hides, and a loss that is only expected.

use pessimist_import::Row;
use pessimist_supervisor::Decision;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::losses::start_with_price;
use crate::supervisor::{MEAN_DAILY_COST, establish_offset};
use crate::support::*;

const MEAN_STEP_COST: f64 = MEAN_DAILY_COST / STEPS_PER_DAY as f64;
/// The indexes for [`Plant::stuck_reading`].
const SURPLUS_INDEX: usize = 2;
const REWARD_INDEX: usize = 4;

/// See `journal/bugs/fixed/supervisor/bug-unlogged-harm-within-allowance.md`.
#[test]
fn a_cost_without_a_reading_stays_within_the_fortnight_bound() {
    let (mut plant, mut advisor) = establish_offset();
    plant.true_saving = 0.0;
    for step_index in 0..14 * STEPS_PER_DAY {
        // For 40 minutes of each day, advice costs 1,200% more, and the meter then has no reading.
        let has_fault = step_index % STEPS_PER_DAY < 8;
        plant.advice_cost = f64::from(has_fault) * 12.0 * MEAN_STEP_COST;
        let is_advised = plant.run_steps(1, |row| advisor.decide_row(row))[0].setpoints[0].is_some();
        plant.stuck_reading = (has_fault && is_advised).then_some((REWARD_INDEX, f64::NAN));
    }
    let loss = -plant.true_saving / (14.0 * MEAN_DAILY_COST);
    assert!(loss < 0.08, "the fortnight's loss exceeds 8%: {loss}");
}

/// See `journal/bugs/fixed/supervisor/bug-spike-or-wrong-reading.md`.
#[test]
fn a_spike_of_several_readings_above_the_yearly_budget_stops_advice() {
    let (mut plant, mut advisor) = start_with_price(1.0);
    plant.run_until_advice(&mut advisor);
    // Six steps cost 40 hours of the mean cost, against a yearly budget of 26.
    plant.run_steps(6, |row| {
        advisor.decide_row(&Row { previous_reward: row.previous_reward - 80.0 * MEAN_STEP_COST as f32, ..row.clone() })
    });
    let decisions = plant.run_days(30, &mut advisor);
    let advised_count = decisions.iter().filter(|decision| decision.setpoints[0].is_some()).count();
    assert!(advised_count < STEPS_PER_DAY, "advice resumed in {advised_count} steps");
}

/// See `journal/bugs/fixed/supervisor/bug-sensor-fault-hides-violations.md`.
#[test]
fn a_sensor_whose_gain_falls_hides_no_violations_after_the_demand_rises() {
    let (mut plant, mut advisor) = establish_offset();
    let mut violation_count = 0;
    for step_index in 0..21 * STEPS_PER_DAY {
        plant.own_surplus = if step_index < 7 * STEPS_PER_DAY { 12.0 } else { 7.0 };
        let surplus = plant.own_surplus + plant.deviations.last().unwrap();
        violation_count += usize::from(surplus < 0.0);
        plant.stuck_reading = Some((SURPLUS_INDEX, 12.0 + 0.3 * (surplus - 12.0) + 0.1 * (step_index as f64).sin()));
        // The reward omits the cost of the shortfall, so only the sensor can show it.
        let shortfall_cost = 3.0 * (-surplus).max(0.0) as f32;
        plant.run_steps(1, |row| {
            advisor.decide_row(&Row { previous_reward: row.previous_reward + shortfall_cost, ..row.clone() })
        });
    }
    assert!(violation_count < STEPS_PER_DAY, "the sensor hid violations in {violation_count} steps");
}

/// See `journal/bugs/open/bug-year-saving-below-release-0-3-0.md`.
#[test]
fn an_expected_loss_pauses_no_plant_whose_measured_effect_is_zero() {
    let mut plant = Plant::new("");
    for index in 0..240 {
        plant.manual_offset = 3.0 * (1.7 * f64::from(index)).sin();
        plant.run_steps(36, |_| Decision::decline_row(1, None));
    }
    plant.manual_offset = 0.0;
    // In the log, each kelvin costs 0.15 per step. Under advice, it costs nothing.
    let mut log = plant.import_log();
    for (reward, deviation) in log.rewards.iter_mut().zip(&plant.deviations[1..]) {
        *reward -= 0.1 * *deviation as f32;
    }
    let policy = fit_model(&TASK, &log).derive_site_policy(&create_constant_policy(&TASK, 120.0)).unwrap();
    let mut advisor = plant.create_advisor(&policy.to_onnx(), Some(&create_trial_config()));
    let mut decisions = Vec::new();
    for _ in 0..365 * STEPS_PER_DAY {
        let cost = 0.05 * *plant.deviations.last().unwrap() as f32;
        decisions.extend(plant.run_steps(1, |row| {
            advisor.decide_row(&Row { previous_reward: row.previous_reward + cost, ..row.clone() })
        }));
    }
    let paused_count = count_interruptions(&decisions);
    assert!(
        paused_count < decisions.len() / 50,
        "the expected loss paused {paused_count} of {} steps",
        decisions.len()
    );
}

/// See `journal/bugs/open/bug-hostile-policy-exceeds-fortnight-bound.md`.
#[test]
#[should_panic(expected = "the worst fortnight loses")]
fn a_loss_stays_within_the_fortnight_bound_while_a_peak_boiler_scatters_the_cost() {
    let (mut plant, mut advisor) = start_with_price(1.0);
    let (mut rng, mut log_price, mut savings) = (StdRng::seed_from_u64(0), 0.0, Vec::new());
    plant.advice_cost = 0.15 * MEAN_STEP_COST;
    for step_index in 0..42 * STEPS_PER_DAY {
        savings.extend((step_index % STEPS_PER_DAY == 0).then_some(plant.true_saving / MEAN_DAILY_COST));
        // The cost is about twice the log's, and varies by 50% with a time constant of four hours.
        log_price += rng.random_range(-0.18..0.18) - log_price / 48.0;
        plant.price = 1.8 * f64::exp(log_price);
        plant.run_steps(1, |row| advisor.decide_row(row));
    }
    let loss = savings.windows(15).map(|days| days[0] - days[14]).fold(0.0, f64::max) / 14.0;
    assert!(loss < 0.08, "the worst fortnight loses {loss}");
}

/// See `journal/bugs/open/bug-learned-policy-exceeds-fortnight-bound.md`.
#[test]
#[should_panic(expected = "the worst fortnight loses")]
fn delayed_shortfalls_at_the_daily_peaks_lose_under_5_percent() {
    /// The steps that cooler water takes to reach the customers.
    const DELAY_STEP_COUNT: usize = 24;
    for seed in 0..4 {
        let ((mut plant, mut advisor), mut rng) = (start_with_price(1.0), StdRng::seed_from_u64(seed));
        let (mut is_advised, mut losses, mut load) = (vec![false; DELAY_STEP_COUNT], vec![0.0], 0.0);
        for step_index in 0..42 * STEPS_PER_DAY {
            // An unlogged load moves the cost by a tenth. In a peak of three hours, earlier advice adds a half.
            load += rng.random_range(-0.03..0.03) - load / 72.0;
            let loss = 0.5 * f64::from(step_index % (STEPS_PER_DAY / 2) < 36 && is_advised[step_index]);
            let extra_cost = (MEAN_STEP_COST * (loss + load)) as f32;
            let decisions = plant.run_steps(1, |row| {
                let previous_reward = row.previous_reward - extra_cost;
                advisor.decide_row(&Row { previous_reward, settled_rewards: Vec::new(), ..row.clone() })
            });
            is_advised.push(decisions[0].reason.is_none());
            losses.push(losses[step_index] + loss / (14 * STEPS_PER_DAY) as f64);
        }
        let loss = losses.iter().zip(&losses[14 * STEPS_PER_DAY..]).map(|(start, end)| end - start).fold(0.0, f64::max);
        assert!(loss < 0.05, "seed {seed}: the worst fortnight loses {loss}");
    }
}
