//! A loss is measured against the baseline blocks, whatever the cost reference expects.

use pessimist_import::Row;
use pessimist_site_policy::VerdictKind::{Adopted, Vetoed};
use pessimist_supervisor::{Advisor, Decision, Status};

use crate::supervisor::{MEAN_DAILY_COST, establish_offset, set_policy};
use crate::support::*;

/// Returns an adopted policy whose cost reference includes `price`.
fn encode_policy_with_price(price: f64) -> Vec<u8> {
    let mut log = Plant::new("").import_log();
    log.rewards.iter_mut().for_each(|reward| *reward *= price as f32);
    let mut policy = fit_model(&TASK, &log).derive_site_policy(&create_constant_policy(&TASK, 40.0)).unwrap();
    policy.verdict.kind = Adopted;
    policy.to_onnx()
}

/// Returns the relative loss of 14 days in which advice costs `fraction` more.
fn measure_fortnight_loss(plant: &mut Plant, advisor: &mut Advisor, fraction: f64) -> f64 {
    (plant.advice_cost, plant.true_saving) = (6.0 * fraction, 0.0);
    plant.run_days(14, advisor);
    -plant.true_saving / (14.0 * plant.price * MEAN_DAILY_COST)
}

pub fn start_with_price(price: f64) -> (Plant, Advisor) {
    let mut plant = Plant::new("");
    plant.price = price;
    let mut advisor = plant.create_advisor(&encode_policy_with_price(price), None);
    plant.run_days(2, &mut advisor);
    (plant, advisor)
}

#[test]
fn baseline_blocks_run_without_a_trial() {
    let (mut plant, mut advisor) = start_with_price(1.0);
    let decisions = plant.run_days(30, &mut advisor);
    assert_eq!(count_interruptions(&decisions), 0);
    assert!((11 * 120..=13 * 120).contains(&count_status(&decisions, Status::Baseline)));
    let runs = decisions.chunk_by(|left, right| left.status == right.status);
    assert!(runs.map(<[_]>::len).max().unwrap() <= 10 * 120);
}

#[test]
fn advice_ends_if_no_baseline_block_can_be_measured() {
    let (mut plant, mut advisor) = start_with_price(1.0);
    let mut was_advised = true;
    let decisions = plant.run_steps(20 * STEPS_PER_DAY, |row| {
        let problem = (!was_advised && row.step_index % 2 == 0).then(|| "flow is missing".into());
        let decision = advisor.decide_row(&Row { problem, ..row.clone() });
        was_advised = decision.reason.is_none();
        decision
    });
    assert!(count_status(&decisions, Status::Ok) > 5 * STEPS_PER_DAY);
    // Each second row is usable, so the own controller needs more than a block for a measurement.
    let is_overdue = |reason: &&String| reason.contains("until its cost is measured");
    assert!(decisions.iter().flat_map(|decision| &decision.reason).filter(is_overdue).count() > 30);
}

#[test]
fn a_loss_stays_within_the_budget_while_an_unlogged_price_falls() {
    for daily_price_change in [0.0, -0.02] {
        let (mut plant, mut advisor) = establish_offset();
        // Advice now costs about 10% more than its offset saves.
        (plant.advice_cost, plant.true_saving) = (1.1, 0.0);
        for _ in 0..14 {
            plant.price += daily_price_change;
            plant.run_days(1, &mut advisor);
        }
        let loss = -plant.true_saving / (14.0 * MEAN_DAILY_COST);
        assert!(loss < 0.03, "the loss exceeds 3% with daily_price_change {daily_price_change}: {loss}");
    }
}

#[test]
fn a_loss_is_detected_after_the_plant_has_become_cheaper_than_its_log() {
    for price in [1.0, 0.95, 0.91, 0.85] {
        let (mut plant, mut advisor) = start_with_price(1.0);
        plant.price = price;
        let loss = measure_fortnight_loss(&mut plant, &mut advisor, 0.1);
        assert!(loss < 0.04, "the loss exceeds 4% with price {price}: {loss}");
    }
}

#[test]
fn a_loss_is_detected_whenever_the_reference_for_a_new_price_arrives() {
    for (price, delay_days) in [(1.4, 14), (1.4, 0), (0.7, 3), (0.7, 0)] {
        let (mut plant, mut advisor) = start_with_price(1.0);
        plant.price = price;
        plant.run_days(delay_days, &mut advisor);
        set_policy(&mut advisor, &encode_policy_with_price(price));
        // Only a baseline block tells a higher price from a loss, which may take a day.
        plant.run_days(2, &mut advisor);
        assert_eq!(count_interruptions(&plant.run_days(4, &mut advisor)), 0, "{price} {delay_days}");
        let loss = measure_fortnight_loss(&mut plant, &mut advisor, 0.1);
        assert!(loss < 0.04, "{price} {delay_days} {loss}");
    }
}

#[test]
fn a_measured_price_decrease_survives_references_that_alternate() {
    for (other_price, cycle_count) in [(0.7, 1), (0.98, 10)] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_site_policy(40.0, Vetoed, 1), None);
        plant.price = 0.7;
        plant.run_days(3, &mut advisor);
        let policies = [other_price, 1.0].map(encode_policy_with_price);
        for policy in policies.iter().cycle().take(2 * cycle_count) {
            set_policy(&mut advisor, policy);
            assert_eq!(count_interruptions(&plant.run_days(1, &mut advisor)), 0, "{other_price}");
        }
        let loss = measure_fortnight_loss(&mut plant, &mut advisor, 0.1);
        assert!(loss < 0.04, "{other_price} {loss}");
    }
}

#[test]
fn a_price_that_only_the_reference_has_hides_no_loss_and_causes_no_pause() {
    for (price, reference_price, fraction) in
        [(1.0, 1.1, 0.1), (1.0, 1.4, 0.1), (1.0, 1.3, 0.3), (0.5, 1.0, 0.1), (0.85, 1.0, 0.1)]
    {
        for delay_day_count in [0, 1] {
            let (mut plant, mut advisor) = start_with_price(price);
            plant.run_days(4, &mut advisor);
            set_policy(&mut advisor, &encode_policy_with_price(reference_price));
            assert_eq!(count_interruptions(&plant.run_days(delay_day_count, &mut advisor)), 0);
            let loss = measure_fortnight_loss(&mut plant, &mut advisor, fraction);
            assert!(loss < 0.04, "{price} {reference_price} {delay_day_count}: {loss}");
        }
    }
}

#[test]
fn a_loss_is_detected_while_the_first_reference_has_a_higher_price() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_policy_with_price(1.4), None);
    let loss = measure_fortnight_loss(&mut plant, &mut advisor, 0.1);
    assert!(loss < 0.04, "the loss exceeds 4%: {loss}");
}

#[test]
fn a_price_that_jumps_every_week_costs_little_advice() {
    let (mut plant, mut advisor) = establish_offset();
    let mut decisions = Vec::new();
    for price in [1.15, 0.9, 1.1, 0.85, 0.95, 1.2, 1.0, 0.8] {
        plant.price = price;
        decisions.extend(plant.run_days(7, &mut advisor));
        assert!(plant.summarize_last_days().0 < -6.0, "{price}: {:?}", plant.summarize_last_days());
    }
    assert!(count_interruptions(&decisions) < decisions.len() / 20, "{}", count_interruptions(&decisions));
}

#[test]
fn a_new_series_name_each_day_or_each_weekday_gets_no_new_loss_budget() {
    for (name_count, price) in [(1, 1.0), (100, 1.0), (100, 0.85), (7, 1.0), (2, 1.0)] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_policy_with_price(1.0), None);
        (plant.advice_cost, plant.price) = (0.6, price);
        plant.run_steps(28 * STEPS_PER_DAY, |row| {
            let series = (row.step_index / STEPS_PER_DAY as i64 % name_count).to_string();
            advisor.decide_row(&Row { series, ..row.clone() })
        });
        let loss = -plant.true_saving / (28.0 * price * MEAN_DAILY_COST);
        assert!(loss < 0.035, "name_count {name_count}, price {price}: {loss}");
    }
}

/// Runs under a tariff of 0.8 and 1.2 in turn. Returns the decisions and the relative loss.
fn run_under_tariff(plant: &mut Plant, advisor: &mut Advisor, day_count: usize) -> (Vec<Decision>, f64) {
    let earlier_saving = plant.true_saving;
    let run_half_day = |index: usize| {
        plant.price = [0.8, 1.2][index % 2];
        plant.run_steps(STEPS_PER_DAY / 2, |row| advisor.decide_row(row))
    };
    let decisions = (0..2 * day_count).flat_map(run_half_day).collect();
    (decisions, (earlier_saving - plant.true_saving) / (day_count as f64 * MEAN_DAILY_COST))
}

#[test]
fn an_unlogged_night_tariff_pauses_no_advice_and_hides_no_loss() {
    for delay_step_count in [0, 50, 100] {
        let (mut plant, mut advisor) = start_with_price(1.0);
        plant.run_steps(delay_step_count, |row| advisor.decide_row(row));
        let (decisions, _) = run_under_tariff(&mut plant, &mut advisor, 56);
        let count = count_interruptions(&decisions);
        assert!(count < decisions.len() / 20, "delay_step_count {delay_step_count}: {count} interruptions");
        plant.advice_cost = 0.6;
        let (_, loss) = run_under_tariff(&mut plant, &mut advisor, 14);
        assert!(loss < 0.035, "delay_step_count {delay_step_count}: the loss is {loss}");
    }
}

#[test]
fn a_loss_stays_within_the_budget_at_a_price_far_below_the_logs() {
    for price in [0.5, 0.25, 0.1] {
        let (mut plant, mut advisor) = start_with_price(1.0);
        plant.price = price;
        let loss = measure_fortnight_loss(&mut plant, &mut advisor, 0.1);
        assert!(loss < 0.05, "the loss exceeds 5% with price {price}: {loss}");
    }
}

#[test]
fn repeated_cost_spikes_exhaust_the_budget_unless_the_own_controller_has_them_too() {
    for (period, extra_cost, is_caused) in
        [(288, 180.0, true), (288, 600.0, true), (1000, 600.0, true), (288, 600.0, false)]
    {
        let (mut plant, mut advisor) = start_with_price(1.0);
        let (mut was_advised, mut loss) = (false, 0.0);
        let decisions = plant.run_steps(42 * STEPS_PER_DAY, |row| {
            let spike = f64::from(row.step_index % period == 100 && (was_advised || !is_caused)) * extra_cost;
            loss += spike / (42.0 * MEAN_DAILY_COST);
            let decision =
                advisor.decide_row(&Row { previous_reward: row.previous_reward - spike as f32, ..row.clone() });
            was_advised = decision.reason.is_none();
            decision
        });
        let advised_count = count_status(&decisions[28 * STEPS_PER_DAY..], Status::Ok);
        assert!(
            if is_caused { loss < 0.035 } else { advised_count > 5 * STEPS_PER_DAY },
            "{period} {extra_cost}: {loss} {advised_count}"
        );
    }
}

#[test]
fn one_wrong_reading_exhausts_no_budget() {
    for error in [-300.0, 1e4] {
        let (mut plant, mut advisor) = start_with_price(1.0);
        plant.run_until_advice(&mut advisor);
        plant.run_steps(1, |row| advisor.decide_row(&Row { previous_reward: error, ..row.clone() }));
        assert!(count_interruptions(&plant.run_days(5, &mut advisor)) < 3 * 12, "{error}");
        let loss = measure_fortnight_loss(&mut plant, &mut advisor, 0.1);
        assert!(loss < 0.03, "the loss exceeds 3% after the reward {error}: {loss}");
    }
}

/// See `journal/bugs/fixed/supervisor/bug-spike-or-wrong-reading.md` for why such a reading must pause advice.
#[test]
fn one_large_wrong_reading_pauses_once_and_hides_no_later_loss() {
    let (mut plant, mut advisor) = start_with_price(1.0);
    plant.run_until_advice(&mut advisor);
    plant.run_steps(1, |row| advisor.decide_row(&Row { previous_reward: -1e4, ..row.clone() }));
    plant.run_days(16, &mut advisor);
    assert_eq!(count_interruptions(&plant.run_days(14, &mut advisor)), 0);
    let loss = measure_fortnight_loss(&mut plant, &mut advisor, 0.1);
    assert!(loss < 0.03, "the loss exceeds 3%: {loss}");
}
