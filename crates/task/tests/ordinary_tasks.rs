//! Ordinary expressions that resemble one which reveals a row.

use pessimist_task::Task;
use pessimist_task::disclosure::{DisclosureRisk, find_disclosure_risk};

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
    ] {
        assert_eq!(find_mean_risk(range, derived), None, "{derived}");
    }
}

/// See `journal/bugs/open/bug-offset-conversion-needs-approval.md`.
#[test]
#[should_panic(expected = "the task needs approval")]
fn mean_of_a_unit_conversion_with_an_offset_needs_no_approval() {
    let risk = find_mean_risk([0.0, 4e6], "min = -1, max = 25, expression = 'reading / 100000 - 1'");
    assert!(risk.is_none(), "the task needs approval");
}

#[test]
fn clamping_that_can_bend_a_small_reading_needs_approval() {
    for (range, derived) in [
        ([0.0, 1e3], "min = 0.005, max = 1e7, expression = 'reading / 100000'"),
        ([-1e3, 1e3], "min = 0, max = 1e7, expression = 'reading / 100000'"),
        ([0.0, 1e3], "min = -1e12, max = 500, expression = 'reading'"),
        ([0.0, 1e3], "min = 0, max = 1000000500, expression = 'reading + 1e9'"),
    ] {
        assert_eq!(find_mean_risk(range, derived), Some(DisclosureRisk::CopiesRow("average".into())), "{derived}");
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

/// This reward is 0 in every row but the last one of day 89.
#[test]
fn seasonal_price_that_cancels_except_at_midnight_needs_approval() {
    assert_eq!(find_reward_risk("price * level / 12"), Some(DisclosureRisk::SelectsTime("reward".into())));
}

/// See `journal/bugs/open/bug-ordinary-task-needs-approval.md`.
#[test]
#[should_panic(expected = "the task needs approval")]
fn seasonal_price_at_two_steps_needs_no_approval() {
    assert!(find_reward_risk("price * lag(inflow, 1) / 12").is_none(), "the task needs approval");
}

/// See `journal/bugs/open/bug-clamping-residual-selects-a-row.md`.
#[test]
#[should_panic(expected = "the mask is accepted")]
fn difference_from_a_clamped_clock_needs_approval() {
    let text = "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9
        inputs = [{ name = 'clamped', min = 0, max = 92399.5, expression = 'CLOCK' }]
        observations = [{ name = 'masked', min = -1e9, max = 1e9, expression = '(CLOCK - clamped) * lag(inflow, 1)' }]
        actions = [{ name = 'inflow', min = 0, max = 1e3 }]";
    let task = Task::parse_toml(&text.replace("CLOCK", "288 * day_of_year + 12 * hour_of_day")).unwrap();
    assert!(find_disclosure_risk(&task).is_some(), "the mask is accepted");
}
