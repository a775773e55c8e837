use pessimist_import::Row;
use pessimist_site_policy::VerdictKind::{Adopted, InsufficientEvidence, Vetoed};
use pessimist_supervisor::{AdvicePolicy, Advisor, FALLBACK_STEP_COUNT, Status};
use pessimist_task::Coverage;

use crate::support::*;

fn encode_shared_policy(supply: f32) -> Vec<u8> {
    let mut policy = create_constant_policy(&TASK, supply);
    let coverage = Coverage::from_values(&[0.0, 0.0, -40.0, 70.0, 1.5, 200.0, 40.0, 130.0]);
    policy.metadata.insert(Coverage::METADATA_KEY.into(), coverage.to_json());
    policy.to_onnx()
}

#[test]
fn ordinary_states_are_answered_unless_the_policy_is_vetoed() {
    for (verdict, expected) in
        [(Adopted, Status::Ok), (InsufficientEvidence, Status::Baseline), (Vetoed, Status::Baseline)]
    {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_site_policy(110.0, verdict, 1), None);
        let decisions = plant.run_steps(1000, |row| advisor.decide_row(row));
        let answered_count = count_status(&decisions, expected);
        assert!(answered_count == 1000 || count_interruptions(&decisions) == 0 && answered_count >= 600);
    }
}

#[test]
fn an_unfamiliar_combination_of_familiar_values_is_declined() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), None);
    let reasons = [(0.2, 20.0), (1.0, 100.0), (1.0, 20.0)].map(|(load, flow)| {
        let values = [("load", load), ("flow", flow), ("surplus", 12.0)];
        advisor.decide_row(&plant.reader.push_values(jiff::Timestamp::UNIX_EPOCH, "", &values)).reason
    });
    assert_eq!(reasons, [None, None, Some("flow is 20, which the plant has not logged in such conditions".into())]);
}

#[test]
fn setpoints_respect_limits_and_ramps_in_the_plants_units() {
    let mut plant =
        Plant::new("format.columns.supply.unit = 'degF'\nlimits.supply = { max = 211, ramp_per_hour = 24 }");
    let mut advisor = plant.create_advisor(&encode_shared_policy(100.0), None);
    let mut decide_after = |series: &str, supply: f64| {
        let values = [("load", 1.0), ("flow", 100.0), ("surplus", 12.0), ("supply", supply)];
        let decision =
            advisor.preview_rows(&[plant.reader.push_values(jiff::Timestamp::UNIX_EPOCH, series, &values)]).remove(0);
        let round_value = |value: f64| (100.0 * value).round() / 100.0;
        (decision.status, decision.current_setpoints[0].map(round_value), decision.setpoints[0].map(round_value))
    };
    assert_eq!(decide_after("a", 200.0), (Status::Limited, Some(200.0), Some(202.0)));
    assert_eq!(decide_after("b", 210.0), (Status::Limited, Some(210.0), Some(211.0)));
    assert_eq!(decide_after("c", 220.0), (Status::Declined, Some(220.0), None));
    assert_eq!(decide_after("d", f64::NAN), (Status::Declined, None, None));
}

#[test]
fn a_violated_constraint_returns_control_for_a_hold_off_period() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), None);
    plant.stuck_reading = Some((2, -1.0));
    let decision = plant.run_steps(1, |row| advisor.decide_row(row)).remove(0);
    assert_eq!(decision.reason.unwrap(), "fallback: comfort is -1, below its minimum of 0");
    plant.stuck_reading = None;
    let decisions = plant.run_steps(20, |row| advisor.decide_row(row));
    assert_eq!(decisions.iter().position(|decision| decision.status == Status::Ok), Some(FALLBACK_STEP_COUNT - 1));
}

#[test]
fn an_action_with_one_allowed_value_gets_it_unless_the_plant_lacks_the_actuator() {
    let mut plant = Plant::new("");
    for (is_absent, expected) in [(false, Some(40.0)), (true, None)] {
        let mut log = plant.import_log();
        log.actions.fill(40.0);
        log.is_action_absent[0] = is_absent;
        let mut policy = fit_model(&TASK, &log).derive_site_policy(&create_constant_policy(&TASK, 90.0)).unwrap();
        policy.verdict.kind = Adopted;
        let mut advisor = plant.create_advisor(&policy.to_onnx(), Some(&create_trial_config()));
        plant.is_following = false;
        // The own controller keeps the logged setpoint. Any other would be a plant operator's intervention.
        let decisions = plant.run_steps(3 * STEPS_PER_DAY, |row| {
            let previous_action = if is_absent { row.previous_action.clone() } else { vec![40.0] };
            advisor.decide_row(&pessimist_import::Row { previous_action, ..row.clone() })
        });
        assert_eq!(decisions.iter().find(|decision| decision.status == Status::Ok).unwrap().setpoints, [expected]);
    }
}

#[test]
fn a_violation_in_an_unusable_row_or_without_a_policy_starts_the_fallback() {
    let bytes = encode_site_policy(110.0, Adopted, 1);
    for has_policy in [true, false] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(if has_policy { &bytes } else { b"damaged" }, None);
        plant.stuck_reading = Some((2, -1.0));
        plant.run_steps(1, |row| advisor.decide_row(&Row { problem: Some("load is missing".into()), ..row.clone() }));
        plant.stuck_reading = None;
        advisor.set_policy(AdvicePolicy::from_onnx(&bytes, &TASK));
        let decisions = plant.run_steps(20, |row| advisor.decide_row(row));
        assert_eq!(count_status(&decisions, Status::Baseline), FALLBACK_STEP_COUNT - 1);
    }
}

#[test]
fn the_shared_policy_never_acts() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_shared_policy(90.0), None);
    assert_eq!(count_status(&plant.run_days(1, &mut advisor), Status::Baseline), STEPS_PER_DAY);
}

#[test]
fn an_invalid_trial_is_refused_with_its_cause() {
    let plant = Plant::new("");
    for (text, expected) in [
        ("amplitude.suply = 1", "trial.amplitude has \"suply\""),
        ("amplitude.supply = -1", "trial.amplitude.supply must be between"),
        ("amplitude.supply = nan", "trial.amplitude.supply must be between"),
        ("amplitude = {}\nblock_hours = 0", "trial.block_hours"),
        ("amplitude = {}\nhold_hours = 9", "trial.hold_hours"),
    ] {
        let error = Advisor::new(&TASK, &plant.reader, Some(&toml::from_str(text).unwrap())).err().unwrap();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
    let advisor = plant.create_advisor(&encode_shared_policy(90.0), Some(&create_trial_config()));
    assert_eq!(advisor.get_policy_error(), Some("[trial] needs the plant's site policy, not the shared policy"));
}
