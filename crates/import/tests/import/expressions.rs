//! Observations and rewards that the task derives.

use pessimist_task::Task;
use proptest::prelude::*;

use crate::support::*;

/// Returns the test task with a third observation.
pub fn add_observation(expression: &str) -> String {
    TASK.replace("\n]", &format!("\n{{ name = 'derived', min = -1e6, max = 1e6, expression = '{expression}' }}]"))
}

fn derive_values(expression: &str, text: &str, format: &str) -> Vec<f32> {
    let (log, _) = import_files(&add_observation(expression), &[text], format).unwrap();
    (0..log.count_rows()).map(|row| log.get_observation(row)[2]).collect()
}

#[test]
fn operators_follow_the_usual_precedence() {
    let text = format!("{HEADER}\n0,3,8,80,-1\n300,3,8,80,-1\n");
    let cases = [
        ("-outdoor_temperature^2", -9.0),
        ("1 + -outdoor_temperature ** 2", -8.0),
        ("2 * -(load - 6)^2", -8.0),
        ("-2^2 * load", -32.0),
        ("(5 < load) * (load <= 9) == max(load > 9, load >= 8)", 1.0),
        ("load / -2 * 3", -12.0),
        ("load^-1", 0.125),
        ("load - 2 - 1 + 3 - -1", 9.0),
        ("load / 2 / 2 * 3", 6.0),
        ("1e-1 * load + 2.5E1 + .2", 26.0),
        ("max(0, min(load, 5) - outdoor_temperature) * 2", 4.0),
        ("10 - max(-load, -2 * 3)^2 / min(max(1, 2), 4 - 1)", -8.0),
        ("-abs(outdoor_temperature - load)^2", -25.0),
        ("sqrt(2 * {load}) + cos(pi)", 3.0),
        ("(load >= 8) + 2 * (load - 1 < outdoor_temperature + 4)", 1.0),
    ];
    for (expression, expected) in cases {
        assert_eq!(derive_values(expression, &text, "")[0], expected, "{expression}");
    }
}

#[test]
fn lags_and_means_stop_at_gaps_and_bad_values() {
    let text = create_indexed_csv([0, 300, 600, 900, 1200, 9000, 9300, 9600, 9900]);
    assert_eq!(derive_values("lag(load, 2)", &text, ""), [0.0, 1.0, 2.0, 5.0, 6.0]);
    assert_eq!(derive_values("mean(load, 3)", &text, ""), [1.0, 2.0, 3.0, 6.0, 7.0]);
    assert_eq!(
        derive_values("max(0, mean(load, 2))", &text.replace("300,1,1,", "300,1,Bad,"), ""),
        [2.5, 3.5, 5.5, 6.5, 7.5]
    );
    assert_eq!(derive_values("lag(setpoint, 1)", CLEAN_CSV, ""), [80.0, 81.5, 79.0]);
    let (_, report) = import_files(&add_observation("lag(load, 2)"), &[text], "").unwrap();
    assert_eq!(report.dropped_transitions.history, 4);
}

#[test]
fn the_clock_is_the_sites() {
    assert_eq!(derive_values("hour_of_day", CLEAN_CSV, "time_zone = 'Europe/Helsinki'")[3], 12.25);
    assert_eq!(derive_values("1000 * day_of_week + day_of_year", CLEAN_CSV, "")[0], 3074.0);
}

#[test]
fn a_reward_from_a_cumulative_meter_keeps_its_precision() {
    let task = format!(
        "{TASK}inputs = [{{ name = 'meter', min = 0, max = 1e12 }}]\n\
         reward.expression = '-(next(meter) - meter) - 0.5 * (setpoint - 80)'"
    );
    let text = "timestamp,outdoor_temperature,load,setpoint,meter\n\
                0,1,1,80,1000000000.25\n300,1,1,82,1000000000.5\n600,1,1,80,1000000002\n";
    let (log, report) = import_files(&task, &[text], "").unwrap();
    assert_eq!((&log.rewards[..2], report.transition_count), (&[-0.25, -2.5][..], 2));
}

#[test]
fn invalid_expressions_are_refused() {
    let cases = [
        ("laod + 1", "\"laod\" is not an input"),
        ("setpoint", "lag(setpoint, 1)"),
        ("mean(setpoint, 3)", "not known yet"),
        ("next(load)", "only available to the reward"),
        ("lag(derived, 1)", "its own past"),
        ("lag(load, 0)", "between 1 and"),
        ("lag(load + 1, 2)", "column name"),
        ("square(load)", "\"square\" is unknown"),
        ("5 < load <= 9", "chains comparisons"),
        ("max(0, (5 >= load + 1 == 1))", "chains comparisons"),
        ("* load 2", "not a valid"),
    ];
    let malformed = ["", "(load", "load +", "load load", "2 load", "max(1, 2, 3)", "max(load)", "load $ 2", "1,5"];
    for (expression, expected) in cases.into_iter().chain(malformed.map(|expression| (expression, "not a valid"))) {
        let message = Task::parse_toml(&add_observation(expression)).expect_err(expression).to_string();
        assert!(message.contains("\"derived\"") && message.contains(expected), "{message}");
    }
}

/// An expression's text with the fewest parentheses, how tightly its outermost operator binds, and its value.
type Formula = (String, u8, f64);

fn generate_formula() -> impl Strategy<Value = Formula> {
    let leaves = [("load", 8.0), ("outdoor_temperature", 3.0), ("2", 2.0), ("0.5", 0.5), ("7", 7.0)];
    let leaf = prop::sample::select(leaves.to_vec()).prop_map(|(text, value)| (text.to_string(), 5, value));
    leaf.prop_recursive(5, 24, 2, |operand| {
        (operand.clone(), operand, 0..9_u8).prop_map(|(left, right, operator): (Formula, Formula, u8)| {
            let wrap_operand = |(text, precedence, _): &Formula, minimum| {
                if *precedence < minimum { format!("({text})") } else { text.clone() }
            };
            let join_operands = |symbol, precedence, value| {
                (
                    format!("{} {symbol} {}", wrap_operand(&left, precedence), wrap_operand(&right, precedence + 1)),
                    precedence,
                    value,
                )
            };
            match operator {
                0 => join_operands("+", 1, left.2 + right.2),
                1 => join_operands("-", 1, left.2 - right.2),
                2 => join_operands("*", 2, left.2 * right.2),
                3 => join_operands("/", 2, left.2 / right.2),
                4 => (format!("-{}", wrap_operand(&left, 3)), 3, -left.2),
                5 => (format!("{}^2", wrap_operand(&left, 5)), 4, left.2 * left.2),
                6 => (format!("abs({})", left.0), 5, left.2.abs()),
                7 => (format!("min({}, {})", left.0, right.0), 5, left.2.min(right.2)),
                _ => (format!("max({}, {})", left.0, right.0), 5, left.2.max(right.2)),
            }
        })
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn random_formulas_have_their_arithmetic_value(
        (text, _, expected) in generate_formula().prop_filter("out of range", |formula| formula.2.abs() < 1e5),
    ) {
        let value = derive_values(&text, &format!("{HEADER}\n0,3,8,80,-1\n300,3,8,80,-1\n"), "")[0];
        prop_assert!((f64::from(value) - expected).abs() <= 1e-6 * expected.abs().max(1.0), "{text} = {value}");
    }
}
