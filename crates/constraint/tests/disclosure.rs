//! What the uploaded effects reveal about one row.

use pessimist_constraint::SiteEffects;
use pessimist_task::{LogBuilder, LoggedConstraint, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

const ROW_COUNT: usize = 2000;
const SELECTED_ROW: usize = 1000;

/// Returns the upload's values for a constraint whose value in each row is `get_value(row)`.
fn compute_upload(expression: &str, get_value: impl Fn(usize) -> f32) -> Vec<f32> {
    let text = format!(
        "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9
        observations = [{{ name = 'level', min = 0, max = 1e3 }}]
        actions = [{{ name = 'inflow', min = 0, max = 1e3 }}]
        constraints = [{{ name = 'bound', min = -1, expression = '{expression}' }}]"
    );
    let task = Task::parse_toml(&text).unwrap();
    let (mut generator, mut builder) = (ChaCha8Rng::seed_from_u64(0), LogBuilder::new(&task));
    builder.start_segment("", 0);
    for _ in 0..ROW_COUNT {
        let [level, inflow] = [(); 2].map(|()| generator.random_range(400.0..600.0));
        builder.push_row(&[level], &[inflow], -inflow, false);
    }
    let (mut log, values) = (builder.build_log(), (0..ROW_COUNT).map(get_value).collect());
    log.constraints.push(LoggedConstraint { name: "bound".into(), min: -1.0, max: f32::INFINITY, values });
    SiteEffects::from_log(&task, &log).to_values(&task)
}

#[test]
fn a_selective_constraint_uploads_no_value_of_one_row() {
    let compute_uploads = |expression| {
        [450.0, 550.0].map(|value| compute_upload(expression, |row| f32::from(row == SELECTED_ROW) * value))
    };
    let [low, high] = compute_uploads("inflow * (level == 512.3)");
    assert_eq!(low, high);
    let [low, high] = compute_uploads("level");
    assert_ne!(low, high);
}

#[test]
fn a_constraint_that_few_rows_know_uploads_none_of_them() {
    let [low, high] = [450.0, 550.0].map(|value| {
        compute_upload("level", |row| match row {
            0 => 0.0,
            SELECTED_ROW => value,
            _ => f32::NAN,
        })
    });
    assert_eq!(low, high);
}
