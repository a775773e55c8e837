//! Ordinary expressions that resemble one which reveals a row.

use pessimist_task::Task;
use pessimist_task::disclosure::{DisclosureRisk, find_disclosure_risk};
use pessimist_task::schema::{OUT_OF_RANGE, Schema};

/// `derived` has the range and the expression of a column whose mean is an observation.
fn find_mean_risk([min, max]: [f64; 2], derived: &str) -> Option<DisclosureRisk> {
    let text = format!(
        "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9
        inputs = [{{ name = 'reading', min = {min:e}, max = {max:e} }}, {{ name = 'derived', {derived} }}]
        observations = [{{ name = 'average', min = -1e13, max = 1e13, expression = 'mean(derived, 12)' }}]
        actions = [{{ name = 'inflow', min = 0, max = 1e3 }}]"
    );
    find_disclosure_risk(&Task::parse_toml(&text).unwrap())
}

#[test]
fn mean_of_a_unit_conversion_needs_no_approval() {
    for (range, derived) in [
        ([0.0, 4e6], "min = 0, max = 25, expression = 'reading / 100000'"),
        ([0.0, 1e9], "min = 0, max = 50, expression = 'reading * 1e-6'"),
        ([-1e9, 1e9], "min = -50, max = 50, expression = '-reading / 1e6'"),
        ([0.0, 4e6], "min = -1, max = 25, expression = 'reading / 100000 - 1'"),
        ([0.0, 4e6], "min = 1, max = 25, expression = 'reading / 100000'"),
        ([-1e9, 1e9], "min = -5, max = 50, expression = '(reading + lag(reading, 1)) / 1e6'"),
    ] {
        assert_eq!(find_mean_risk(range, derived), None, "{derived}");
    }
}

#[test]
fn clamping_that_can_bend_a_tiny_value_needs_approval() {
    let risk = find_mean_risk([0.0, 1e3], "min = 0, max = 1, expression = '(reading - 500) * 1e-12'");
    assert_eq!(risk, Some(DisclosureRisk::CopiesRow("average".into())));
}

#[test]
fn derived_value_within_the_tolerance_of_a_wide_range_is_not_clamped() {
    let text = "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9
        inputs = [{ name = 'reading', min = 0, max = 1e7 }, { name = 'derived', min = 0, max = 1e7, expression = 'reading' }]
        observations = [{ name = 'level', min = 0, max = 1e7, expression = 'reading' }]
        actions = [{ name = 'inflow', min = 0, max = 1e3 }]";
    let fields = Schema::new(&Task::parse_toml(text).unwrap()).unwrap().fields;
    for field in &fields[1..3] {
        assert_eq!([-1e-12, -50.0, -500.0].map(|value| field.check_range(value)), [0.0, -50.0, OUT_OF_RANGE]);
    }
}

fn find_reward_risk(cost: &str) -> Option<DisclosureRisk> {
    let text = format!(
        "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9
        inputs = [
            {{ name = 'level', min = 0, max = 1e3 }},
            {{ name = 'price', min = 0, max = 100, expression = '40 + 10 * (day_of_year < 90)' }},
            {{ name = 'step_cost', min = 0, max = 1e5, expression = '{cost}' }},
        ]
        observations = [{{ name = 'outdoor', min = 0, max = 1e3 }}]
        actions = [{{ name = 'inflow', min = 0, max = 1e3 }}]
        reward.expression = 'price * next(level) / 12 - next(step_cost)'"
    );
    find_disclosure_risk(&Task::parse_toml(&text).unwrap())
}

#[test]
fn seasonal_price_at_two_steps_needs_no_approval() {
    assert_eq!(find_reward_risk("price * lag(inflow, 1) / 12"), None);
}

#[test]
fn seasonal_price_with_the_hour_or_at_distant_steps_needs_approval() {
    for cost in ["price * level * hour_of_day", "lag(price, 100) * level"] {
        assert!(matches!(find_reward_risk(cost), Some(DisclosureRisk::SelectsTime(_))), "{cost}");
    }
}
