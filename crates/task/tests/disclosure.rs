//! Which expressions need a site's approval, and which values are clipped.

use pessimist_task::disclosure::{DisclosureRisk, clip_selective_columns, compute_approval_id, find_disclosure_risk};
use pessimist_task::{LogBuilder, Task};

const TIME_MASK: &str = "(day_of_year == 319) * (abs(hour_of_day - 6.67) < 0.04)";

/// The task has the input `helper`, and the observations `level` and `derived`. `keys` are further top-level keys.
fn create_task(helper: &str, derived: &str, keys: &str) -> Task {
    let text = format!(
        "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9\n{keys}
        inputs = [{{ name = 'flow', min = 0, max = 1e3 }}, {{ name = 'helper', min = -1e9, max = 1e9, expression = '{helper}' }}]
        observations = [{{ name = 'level', min = 0, max = 1e3 }}, {{ name = 'derived', min = -1e9, max = 1e9, expression = '{derived}' }}]
        actions = [{{ name = 'inflow', min = 0, max = 1e3 }}]"
    );
    Task::parse_toml(&text).unwrap()
}

#[test]
fn templates_and_ordinary_expressions_need_no_approval() {
    let examples = ["buildings", "district-heating", "hopper", "pendulum"].map(|name| format!("../../examples/{name}"));
    for directory in examples.iter().map(String::as_str).chain(["../heating-sim/src/field"]) {
        assert_eq!(find_disclosure_risk(&Task::load_file(format!("{directory}/task.toml")).unwrap()), None);
    }
    for (helper, derived) in [
        ("flow", "max(0, 15 - mean(level, 288))"),
        ("flow * lag(level, 1)^2 / 3", "mean(helper, 10080)"),
        ("max(0, 15 - flow)", "helper - lag(helper, 24)"),
        ("(hour_of_day >= 6) * (hour_of_day < 22) * (day_of_week < 5)", "helper * level / (flow + 1)"),
        ("sin(day_of_year * pi / 183) * cos(hour_of_day * pi / 12)", "mean(helper, 12)"),
        ("(day_of_year < 120) + (day_of_year > 270)", "helper * (flow > 0)"),
    ] {
        assert_eq!(find_disclosure_risk(&create_task(helper, derived, "")), None, "{helper}, {derived}");
    }
}

#[test]
fn a_value_at_a_chosen_time_needs_approval_in_every_kind_of_expression() {
    let smooth_masks = [
        "exp(-1e4 * (day_of_year * 24 + hour_of_day - 7662.67)^2)",
        "1 / (1 + 1e6 * (day_of_year * 24 + hour_of_day - 7662.67)^2)",
        "(1 - (day_of_year * 24 + hour_of_day - 7662.67)^2 / 1e8)^1e12",
    ];
    for mask in [TIME_MASK].into_iter().chain(smooth_masks) {
        let value = "level + helper * lag(inflow, 1)";
        for (name, derived, keys) in [
            ("derived", value, String::new()),
            ("running", "level", format!("running = '{value}'")),
            ("reward", "level", format!("reward.expression = '{value}'")),
            ("bound", "level", format!("constraints = [{{ name = 'bound', min = 0, expression = '{value}' }}]")),
            ("metrics.fuel", "level", format!("metrics = [{{ name = 'fuel', unit = 't', expression = '{value}' }}]")),
        ] {
            let expected = Some(DisclosureRisk::SelectsTime(name.into()));
            assert_eq!(find_disclosure_risk(&create_task(mask, derived, &keys)), expected, "{mask}");
        }
    }
}

#[test]
fn a_copy_of_a_selected_value_to_many_rows_needs_approval() {
    let lags: Vec<_> = (1..=9).map(|step_count| format!("lag(helper, {step_count})")).collect();
    for derived in ["1000 * mean(helper, 1000)".into(), lags.join(" + ")] {
        let task = create_task("flow * (abs(lag(level, 1) - 512.3) < 0.01)", &derived, "");
        assert_eq!(find_disclosure_risk(&task), Some(DisclosureRisk::CopiesRow("derived".into())), "{derived}");
    }
}

#[test]
fn an_approval_covers_no_other_metric() {
    let ids = ["level", "inflow"].map(|expression| {
        let keys = format!("metrics = [{{ name = 'fuel', unit = 't', expression = '{expression}' }}]");
        compute_approval_id(&create_task("flow", "level", &keys))
    });
    assert_ne!(ids[0], ids[1]);
}

#[test]
fn only_a_selective_column_loses_the_values_of_a_few_rows() {
    let clip_column = |expression: &str, get_value: &dyn Fn(usize) -> f32| {
        let task = create_task("flow", expression, "");
        let mut builder = LogBuilder::new(&task);
        builder.start_segment("tank", 0);
        (0..300).for_each(|row| builder.push_row(&[get_value(row), get_value(row)], &[1.0], 0.0, false));
        let mut log = builder.build_log();
        clip_selective_columns(&task, &mut log);
        assert!((0..300).all(|row| log.get_observation(row)[0] == get_value(row)));
        (0..300).map(|row| log.get_observation(row)[1]).collect::<Vec<_>>()
    };
    let get_rare_value = |row| if row < 15 { 500.0 } else { 7.0 };
    assert_eq!(clip_column("7 + level * (flow > 999)", &get_rare_value), [7.0; 300]);
    assert_eq!(clip_column("7 + level * (flow - lag(flow, 1))", &get_rare_value), [7.0; 300]);
    assert_eq!(clip_column("level - lag(level, 1)", &get_rare_value)[0], 500.0);
    let get_sine = |row| (row as f32 / 45.0).sin();
    assert_eq!(clip_column("sin(level)", &get_sine), (0..300).map(get_sine).collect::<Vec<_>>());
}

#[test]
fn a_polynomial_that_rounds_is_selective() {
    for helper in [
        "flow * (lag(level, 1) / 1024 + 1.5 * 2^52 - 1.5 * 2^52)",
        "flow * (lag(level, 1) / 1e5 / 1e5 / 1e5 / 1e4 + 1 - 1)",
        "flow * (lag(level, 1) + ((2^24 + 1 - 2^24) * 1e16 + 1) - ((2^24 + 1 - 2^24) * 1e16 + 1))",
        "flow * (lag(level, 1) * 1e-163 * 1e-163 * 1e163 * 1e163)",
        "flow / 1e9 + lag(level, 1)^3 - lag(level, 1)^3",
    ] {
        let task = create_task(helper, "320 * mean(helper, 320)", "");
        assert_eq!(find_disclosure_risk(&task), Some(DisclosureRisk::CopiesRow("derived".into())), "{helper}");
    }
}

#[test]
fn a_column_is_selective_if_its_range_or_precision_distorts_it() {
    let find_risk = |input: &str, observation: &str| {
        let text = format!(
            "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9
            inputs = [{{ name = 'flow', min = 0, max = 1e3 }}, {{ name = 'helper', {input} }}]
            observations = [
                {{ name = 'level', min = -1e12, max = 1e12, expression = '{observation}' }},
                {{ name = 'copy', min = -1e12, max = 1e12, expression = 'mean(level, 320)' }},
            ]
            actions = [{{ name = 'inflow', min = 0, max = 1e3 }}]"
        );
        find_disclosure_risk(&Task::parse_toml(&text).unwrap())
    };
    for (input, observation) in [
        ("min = 0, max = 1, expression = '1e-19 - 1e-15 * (flow - 512.3)^2'", "helper * lag(inflow, 1)"),
        ("min = 0, max = 1e3", "flow + 1e10"),
        ("min = 0, max = 1e16, expression = '1.5 * 2^52'", "flow + helper - helper"),
        ("min = 0, max = 1, expression = '1e-18'", "flow * helper + 1 - 1"),
    ] {
        assert_eq!(find_risk(input, observation), Some(DisclosureRisk::CopiesRow("copy".into())), "{input}");
    }
    for (input, observation) in [
        ("min = 0, max = 1e9", "(helper - lag(helper, 1)) / step_hours"),
        ("min = 0, max = 1e7, expression = 'flow / 1000'", "helper + 273.15"),
        ("min = 0, max = 150", "4186 * flow * (helper - lag(helper, 1)) / 3600"),
        ("min = 0, max = 1e4, expression = '1.8 * flow + 32'", "-helper"),
    ] {
        assert_eq!(find_risk(input, observation), None, "{observation}");
    }
}

#[test]
fn the_day_at_two_offsets_selects_a_time() {
    for mask in ["(abs(288 * mean(helper, 288) - 91900) < 0.5)", "(lag(helper, 80) == 319) * (lag(helper, 81) == 318)"]
    {
        let task = create_task("day_of_year", &format!("level * {mask}"), "");
        assert_eq!(find_disclosure_risk(&task), Some(DisclosureRisk::SelectsTime("derived".into())), "{mask}");
    }
    assert_eq!(find_disclosure_risk(&create_task("flow * (day_of_year < 120)", "lag(helper, 1)", "")), None);
}

/// A task puts known rows at the highest ranks, so that the next one is a selected row with an amplified value.
#[test]
fn no_rank_lets_one_row_decide_a_columns_range() {
    let task = create_task("flow", "level * (flow > 999)", "");
    for cover_count in 0..80 {
        let find_maximum = |selected_value: f32| {
            let mut builder = LogBuilder::new(&task);
            builder.start_segment("tank", 0);
            for row in 0..1000 {
                let value = if row < cover_count { 1e8 } else { f32::from(row == cover_count) * selected_value };
                builder.push_row(&[row as f32, value], &[1.0], 0.0, false);
            }
            let mut log = builder.build_log();
            clip_selective_columns(&task, &mut log);
            log.get_observation(0)[1]
        };
        for selected_value in [1.0, 1e2, 1e4, 1e6] {
            assert!([0.0, 1e8].contains(&find_maximum(selected_value)), "{cover_count} {selected_value}");
        }
    }
}

fn clip_values(expressions: &[&str], values: &[f32]) -> Vec<f32> {
    let format_entry =
        |(index, text)| format!("{{ name = 'derived_{index}', min = -1e9, max = 1e9, expression = '{text}' }},");
    let entries = String::from_iter(expressions.iter().enumerate().map(format_entry));
    let text = format!(
        "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9
        observations = [{{ name = 'level', min = 0, max = 1e4 }}, {entries}]
        actions = [{{ name = 'inflow', min = 0, max = 1e3 }}]"
    );
    let task = Task::parse_toml(&text).unwrap();
    let mut builder = LogBuilder::new(&task);
    builder.start_segment("tank", 0);
    for (row, &value) in values.iter().enumerate() {
        builder.push_row(&[vec![row as f32], vec![value; expressions.len()]].concat(), &[1.0], 0.0, false);
    }
    let mut log = builder.build_log();
    clip_selective_columns(&task, &mut log);
    (0..values.len()).map(|row| log.get_observation(row)[1]).collect()
}

#[test]
fn column_without_a_stable_range_does_not_become_its_median() {
    for row_count in 280..300_i32 {
        let get_value = |distance: i32| {
            if distance == 0 { 0.5123 } else { distance.signum() as f32 * (0.25 * distance.abs() as f32).exp2() }
        };
        let values = Vec::from_iter((0..row_count).map(|row| get_value(row - (row_count - 1) / 2)));
        let values = clip_values(&["exp(level) + lag(inflow, 1)"], &values);
        assert!(values.iter().all(|value| *value == 0.0), "row_count is {row_count}");
    }
}

#[test]
fn mode_of_two_hours_stays_beside_any_number_of_products() {
    let values = Vec::from_iter((0..4000).map(|row| if (1000..1024).contains(&row) { row as f32 } else { 0.0 }));
    assert_eq!(clip_values(&["level * level"; 9], &values), values);
}
