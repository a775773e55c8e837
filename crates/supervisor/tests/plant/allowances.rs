//! Violations, unknown steps and stops under advice each use a fixed allowance.

use pessimist_import::Row;
use pessimist_supervisor::{AdvicePolicy, Advisor, Decision, Status};
use rand::prelude::*;

use crate::monitoring::start_active_trial;
use crate::support::*;

fn create_advisor(plant: &Plant, config_text: &str) -> Advisor {
    let mut advisor = Advisor::with_config(&TASK, &plant.reader, None, &toml::from_str(config_text).unwrap()).unwrap();
    advisor.set_policy(AdvicePolicy::from_onnx(&encode_adopted_policy(), &TASK));
    advisor
}

fn remove_constraint(row: &Row) -> Row {
    Row { is_constraint_missing: vec![true], ..replace_constraint(row, f32::NAN) }
}

/// Returns the decisions and the number of faulty rows. `is_faulty` takes the step and the consecutive advised steps.
fn run_with_faults(
    config_text: &str,
    day_count: usize,
    create_fault: impl Fn(&Row) -> Row,
    mut is_faulty: impl FnMut(usize, usize) -> bool,
) -> (Vec<Decision>, usize) {
    let mut plant = Plant::new("");
    let (mut advisor, mut advised_step_count, mut fault_count) = (create_advisor(&plant, config_text), 0, 0);
    let decisions = plant.run_steps(day_count * STEPS_PER_DAY, |row| {
        let has_fault = is_faulty(row.step_index as usize, advised_step_count);
        let decision = advisor.decide_row(&if has_fault { create_fault(row) } else { row.clone() });
        advised_step_count = if decision.reason.is_none() { advised_step_count + 1 } else { 0 };
        fault_count += usize::from(has_fault);
        decision
    });
    (decisions, fault_count)
}

fn count_reasons(decisions: &[Decision], text: &str) -> usize {
    decisions.iter().flat_map(|decision| &decision.reason).filter(|reason| reason.contains(text)).count()
}

#[test]
fn a_constraint_that_is_unreadable_only_under_advice_stays_within_an_allowance() {
    type CreateFault = fn(&Row) -> Row;
    let faults: [(CreateFault, _); 2] =
        [(|row| replace_constraint(row, f32::NAN), "violation budget"), (remove_constraint, "unreadable_percent")];
    for (create_fault, expected) in faults {
        for delay_step_count in [1, 6, 30] {
            let (decisions, count) = run_with_faults("", 30, create_fault, |_, advised| advised >= delay_step_count);
            assert!(count <= 11 * 12 && count_reasons(&decisions, expected) > 0, "{delay_step_count}: {count}");
        }
    }
}

#[test]
fn a_failed_sensor_uses_no_violation_budget_and_at_most_an_hour_of_its_own() {
    for (reading, step_count) in [(f64::NAN, 1), (f64::NAN, 200), (9999.0, 3)] {
        let (mut plant, mut advisor) = start_active_trial();
        plant.stuck_reading = Some((2, reading));
        plant.run_steps(step_count, |row| advisor.decide_row(row));
        let [violation_hours, unreadable_hours, ..] = read_allowances(&advisor);
        assert!(violation_hours == 0.0 && (0.08..=1.0).contains(&unreadable_hours), "{reading}: {unreadable_hours}");
    }
}

#[test]
fn gaps_at_the_declared_rate_pause_no_advice() {
    let mut rng = StdRng::seed_from_u64(1);
    let schedules: [(&str, &mut dyn FnMut(usize) -> bool); 3] = [
        ("", &mut |step| step % STEPS_PER_DAY == 0),
        ("unreadable_percent = 1", &mut |step| [24, 39, 168].contains(&(step % STEPS_PER_DAY))),
        ("unreadable_percent = 5", &mut |_| rng.random_bool(0.05)),
    ];
    for (config_text, is_missing) in schedules {
        let (decisions, _) = run_with_faults(config_text, 60, remove_constraint, |step, _| is_missing(step));
        assert_eq!(count_reasons(&decisions, "is spent"), 0, "{config_text}");
    }
}

#[test]
fn gaps_and_stops_at_the_logged_rate_pause_no_advice() {
    let mut task = TASK.clone();
    task.running = Some("flow > 0".into());
    for is_logged in [true, false] {
        for (column_index, reading) in [(1, 0.0), (2, f64::NAN)] {
            let mut plant = Plant::new("");
            plant.use_task(&task);
            let run_days = |plant: &mut Plant,
                            day_count: usize,
                            has_faults: bool,
                            decide_row: &mut dyn FnMut(&Row) -> Decision| {
                let run_hour = |hour: usize| {
                    plant.stuck_reading = (has_faults && hour.is_multiple_of(5)).then_some((column_index, reading));
                    let mut decisions = plant.run_steps(1, &mut *decide_row);
                    plant.stuck_reading = None;
                    decisions.extend(plant.run_steps(11, &mut *decide_row));
                    decisions
                };
                (0..24 * day_count).flat_map(run_hour).collect::<Vec<_>>()
            };
            run_days(&mut plant, 100, is_logged, &mut |_| Decision::decline_row(1, None));
            let model = fit_model(&task, &plant.import_task_log(&task));
            let mut policy = model.derive_site_policy(&create_constant_policy(&task, 110.0)).unwrap();
            policy.verdict.kind = pessimist_site_policy::VerdictKind::Adopted;
            let mut advisor = Advisor::new(&task, &plant.reader, None).unwrap();
            advisor.set_policy(AdvicePolicy::from_onnx(&policy.to_onnx(), &task));
            let decisions = run_days(&mut plant, 40, true, &mut |row| advisor.decide_row(row));
            assert_eq!(count_reasons(&decisions, "is spent") == 0, is_logged, "column {column_index}");
        }
    }
}

#[test]
fn a_feed_without_rewards_gets_a_day_of_advice() {
    let remove_reward = |row: &Row| Row { previous_reward: f32::NAN, settled_rewards: Vec::new(), ..row.clone() };
    let (decisions, _) = run_with_faults("", 28, remove_reward, |_, _| true);
    assert!(count_status(&decisions, Status::Ok).abs_diff(STEPS_PER_DAY) <= 2);
    assert!(decisions.last().unwrap().reason.as_ref().unwrap().contains("unknown_reward_percent"));

    let (decisions, _) = run_with_faults("", 28, remove_reward, |step, _| step % 25 == 0);
    assert_eq!(count_interruptions(&decisions), 0);
    let (decisions, count) = run_with_faults("", 28, remove_reward, |step, advised| advised > 0 && step % 24 < 6);
    assert!(count < STEPS_PER_DAY + decisions.len() / 20, "{count}");
}

#[test]
fn stops_that_advice_causes_stay_within_an_allowance() {
    let stop_plant = |row: &Row| Row { is_running: false, ..replace_constraint(row, -5.0) };
    let (decisions, count) = run_with_faults("", 28, stop_plant, |_, advised| advised == 24);
    assert!((10..=15).contains(&count) && count_reasons(&decisions, "stops_per_day") > 0, "{count}");
    let (decisions, _) = run_with_faults("stops_per_day = 2", 28, stop_plant, |step, _| step % 144 < 30);
    assert_eq!(count_reasons(&decisions, "is spent"), 0);
}

#[test]
fn a_stop_is_charged_once_from_any_row_of_its_step() {
    for is_running_at_next_step in [true, false] {
        let (mut plant, mut advisor) = start_active_trial();
        plant.run_steps(1, |row| {
            let decision = advisor.decide_row(row);
            (0..3).for_each(|_| drop(advisor.decide_row(&Row { is_running: false, ..row.clone() })));
            decision
        });
        plant.run_steps(1, |row| advisor.decide_row(&Row { is_running: is_running_at_next_step, ..row.clone() }));
        assert!((0.99..=1.0).contains(&read_allowances(&advisor)[3]), "{:?}", read_allowances(&advisor));
    }
}

#[test]
fn advice_continues_at_a_plant_that_declares_its_own_violations() {
    for (period, violating_step_count) in [(STEPS_PER_DAY, 6), (7 * STEPS_PER_DAY, 36)] {
        let violate = |row: &Row| replace_constraint(row, -1.0 - 0.01 * (row.step_index % 17) as f32);
        let (decisions, _) =
            run_with_faults("violation_percent = 2.1", 90, violate, |step, _| step % period < violating_step_count);
        assert!(count_status(&decisions, Status::Ok) > 3 * decisions.len() / 4, "{period}");
    }
}

#[test]
fn a_trial_continues_at_a_plant_that_declares_its_own_violations() {
    for (period, violating_step_count) in [(STEPS_PER_DAY, 6), (7 * STEPS_PER_DAY, 36)] {
        let (mut plant, config) = (Plant::new(""), toml::from_str("violation_percent = 2.1").unwrap());
        let mut advisor = Advisor::with_config(&TASK, &plant.reader, Some(&create_trial_config()), &config).unwrap();
        advisor.set_policy(AdvicePolicy::from_onnx(&encode_minimum_policy(), &TASK));
        let decisions = plant.run_steps(90 * STEPS_PER_DAY, |row| match row.step_index as usize % period {
            phase if phase < violating_step_count => {
                advisor.decide_row(&replace_constraint(row, -1.0 - 0.01 * (row.step_index % 17) as f32))
            }
            _ => advisor.decide_row(row),
        });
        let advised_count = decisions.iter().filter(|decision| decision.reason.is_none()).count();
        assert!(advised_count > 3 * decisions.len() / 4, "period {period}: {advised_count} of {}", decisions.len());
    }
}

#[test]
fn only_a_declared_loop_has_a_violation_budget_of_its_own() {
    for (config_text, expected) in [("", Status::Baseline), ("loops = ['south']", Status::Ok)] {
        let mut plant = Plant::new("");
        let mut advisor = create_advisor(&plant, config_text);
        plant.run_steps(15 * 15 * 12, |row| match row.step_index % 15 {
            0 => advisor.decide_row(&replace_constraint(row, -1.0)),
            _ => advisor.decide_row(row),
        });
        let decisions =
            plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(&Row { series: "south".into(), ..row.clone() }));
        assert!(
            count_status(&decisions, expected) >= 120
                && (count_status(&decisions, Status::Ok) > 0) == (expected == Status::Ok)
        );
    }
}

#[test]
fn an_invalid_config_is_refused_with_its_key() {
    let reader = Plant::new("").reader;
    for text in ["settling_hours = 0", "violation_percent = nan", "stops_per_day = -1", "max_delay_seconds = inf"] {
        let error = Advisor::with_config(&TASK, &reader, None, &toml::from_str(text).unwrap()).err().unwrap();
        assert!(error.to_string().starts_with(&format!("supervisor.{}", text.split(' ').next().unwrap())), "{error}");
    }
}
