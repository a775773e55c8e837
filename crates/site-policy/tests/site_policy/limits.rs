//! The constraints and the equipment's limits in a policy file that runs by itself.

use pessimist_import::import_columns;
use pessimist_site_policy::{SiteModel, SitePolicy, VerdictKind};
use pessimist_task::{LoggedConstraint, SafeRange, Task};

use crate::fixture::*;

/// Returns whether the policy is valid at each flow, under a constraint with `max = 0`. The log has flows of 0 to 30.
fn list_valid_flows(expression: &str, flows: [f32; 4]) -> [bool; 4] {
    let text = format!(
        r#"
        name = "test"
        step_seconds = 300
        discount = 0.96
        inputs = [{{ name = "pump", min = 0, max = 1000 }}, {{ name = "center", min = 0, max = 50, expression = "40" }}]
        observations = [
            {{ name = "outdoor", min = -40, max = 40, role = "disturbance" }},
            {{ name = "delivered", min = 0, max = 150, role = "controlled" }},
            {{ name = "flow", min = -10, max = 100, role = "controlled", expression = "50 - pump / 10" }},
            {{ name = "design", min = 0, max = 150, role = "disturbance" }},
            {{ name = "tank", min = 0, max = 1, role = "controlled", optional = true }},
        ]
        actions = [{{ name = "supply", min = 40, max = 140 }}]
        constraints = [{{ name = "band", expression = "{expression}", max = 0 }}]
        "#
    );
    let (task, log) = (Task::parse_toml(&text).unwrap(), Plant::default().simulate_log());
    let copy_row = |row: usize| {
        let state = log.get_observation(row);
        [state[0], state[1], 500.0 - 10.0 * state[2], state[3], log.actions[row], log.rewards[row]]
    };
    let values: [Vec<f64>; 6] =
        std::array::from_fn(|index| (0..ROW_COUNT).map(|row| copy_row(row)[index].into()).collect());
    let names = ["outdoor", "delivered", "pump", "design", "supply", "reward"];
    let columns: Vec<_> = names.into_iter().zip(values.iter().map(Vec::as_slice)).collect();
    let timestamps: Vec<_> = (0..ROW_COUNT as i64).map(|row| 300 * row).collect();
    let config = toml::from_str("constants.center = 15").unwrap();
    let log = import_columns(&task, &config, &timestamps, &[], &columns).unwrap().0;
    let mut policy = derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -2.0);
    policy.verdict.kind = VerdictKind::Adopted;
    let policy = SitePolicy::from_onnx(&policy.to_onnx()).unwrap();
    flows.map(|flow| compute_action(&policy, create_state(15.0 - flow, 0.0)).is_some())
}

#[test]
fn a_violated_constraint_on_one_observation_is_invalid_in_any_form() {
    for expression in ["abs(flow - 15) - 8", "(flow - center)^2 - 64", "abs(pump - 350) - 80"] {
        assert_eq!(list_valid_flows(expression, [6.99, 7.1, 22.9, 23.01]), [false, true, true, false], "{expression}");
    }
    assert_eq!(list_valid_flows("2 - abs(flow - 22)", [5.0, 19.9, 20.01, 23.9]), [true, true, false, false]);
}

#[test]
fn a_constraint_on_several_observations_restricts_no_single_one() {
    assert_eq!(list_valid_flows("abs(flow - 15) - abs(outdoor) - 9", [5.0, 15.0, 20.0, 25.0]), [true; 4]);
}

#[test]
fn a_usual_reading_on_a_constraints_bound_is_valid() {
    let logged = Plant::default().simulate_log();
    // Each period gives the observation another mean and scale, and so other rounding errors.
    for (period, sign) in (60..66).zip([1.0, -1.0].into_iter().cycle()) {
        let (bound, violation) = (2.0, 2.0 - sign);
        let mut log = logged.clone();
        let values: Vec<f32> = (0..ROW_COUNT).map(|row| if row % period == 0 { violation } else { bound }).collect();
        values.iter().enumerate().for_each(|(row, &value)| log.observations[5 * row + 3] = value);
        let (task, mut log) = add_constraint(log, |_| 0.0, 0.0);
        let (min, max) = if sign > 0.0 { (bound, f32::INFINITY) } else { (f32::NEG_INFINITY, bound) };
        log.constraints[0] = LoggedConstraint { name: "comfort".into(), min, max, values };
        log.safe_ranges.push(SafeRange { constraint_index: 0, observation_index: 3, min, max });
        let mut policy = derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -2.0);
        policy.verdict.kind = VerdictKind::Adopted;
        let is_valid = |value: f32| {
            let mut state = create_state(0.0, 0.0);
            state[3] = value;
            compute_action(&policy, state).is_some()
        };
        assert_eq!([bound, bound - 0.001 * sign].map(is_valid), [true, false], "period {period}");
    }
}

#[test]
fn a_switch_that_was_never_on_stays_off() {
    let (mut task, mut log) = (TASK.clone(), Plant::default().simulate_log());
    task.actions[0].step = Some(100.0);
    log.action_limits[0].step = Some(100.0);
    log.actions.fill(40.0);
    assert!(derive_policy(&SiteModel::from_log(&task, &log).unwrap(), 60.0).is_action_fixed(0));
}

/// See `journal/bugs/fixed/learner/bug-policy-file-ignores-compound-constraint.md`.
#[test]
fn a_violated_constraint_on_several_observations_is_invalid() {
    // The sum is 80 in each of these states.
    let is_valid = list_valid_flows("delivered + outdoor - 79.5", [5.0, 15.0, 20.0, 25.0]);
    assert_eq!(is_valid, [false; 4], "the file is valid during a violation");
    // At these flows, `outdoor` is 10, 0, -5 and -10, `delivered` 70 to 90, and the input `pump` 450 to 250.
    for (expression, expected) in [
        ("flow * delivered - 1700", [true, true, true, false]),
        ("max(-outdoor^2, -50) + sqrt(pump / (center - 5)) + log(exp(flow / 10))", [true, false, true, true]),
        ("(outdoor >= 0) * (flow > 5) + (delivered == 90)", [true, false, true, false]),
        ("flow / outdoor - 1", [true, false, true, true]),
        ("log10(delivered) + tank + outdoor", [true; 4]),
        ("log10(delivered) + outdoor - 99", [true; 4]),
        ("log10(delivered) - 1.9", [true, false, false, false]),
    ] {
        assert_eq!(list_valid_flows(expression, [5.0, 15.0, 20.0, 25.0]), expected, "{expression}");
    }
}

#[test]
fn a_violated_constraint_on_the_time_or_on_earlier_rows_is_invalid() {
    // No flow satisfies these at any time or after any logged rows.
    for expression in ["flow + 1", "hour_of_day + flow + 1", "mean(flow, 300) + flow + 1"] {
        let is_valid = list_valid_flows(expression, [5.0, 15.0, 20.0, 25.0]);
        assert_eq!(is_valid, [false; 4], "the file is valid although {expression} is positive");
    }
}

#[test]
fn a_file_that_cannot_test_a_measured_constraint_is_invalid() {
    for expression in ["abs(flow - 15) - hour_of_day", "mean(flow, 300) - 16", "log10(delivered) * flow - 99"] {
        assert_eq!(list_valid_flows(expression, [5.0, 15.0, 20.0, 25.0]), [false; 4], "{expression}");
    }
}
