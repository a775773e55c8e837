//! Fleets in which every setpoint and every value of a column is logged somewhere, but not every combination.

use pessimist_nn::Matrix;
use pessimist_task::{Log, LogBuilder, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

use crate::fixture::{Fleet, create_settings};

const SERIES_CONSTANT_COUNT: usize = 4;

fn create_task(constant_count: usize) -> Task {
    let constants: String = (0..constant_count)
        .map(|index| format!(r#"{{ name = "constant_{index}", min = 0, max = 1, role = "disturbance" }},"#))
        .collect();
    let text = format!(
        r#"
        name = "boilers"
        step_seconds = 60
        discount = 0.5
        observations = [{{ name = "load", min = 0, max = 4, role = "disturbance" }}, {constants}]
        actions = [{{ name = "first", min = 0, max = 30 }}, {{ name = "second", min = 0, max = 30 }}]
        "#
    );
    Task::parse_toml(&text).unwrap()
}

/// The two setpoints together must cover 10 plus the load. Each unit of surplus costs 1, and each of deficit 20.
fn compute_cost(load: f32, [first, second]: [f32; 2]) -> f32 {
    let surplus = first + second - 10.0 - load;
    surplus.max(-20.0 * surplus)
}

/// Logs three series of an operator who adds half of the load to each of `levels`. No constant affects the cost.
fn generate_log(task: &Task, seed: u64, levels: [f32; 2]) -> Log {
    let (mut builder, mut rng) = (LogBuilder::new(task), ChaCha8Rng::seed_from_u64(seed));
    for series in 0..3 {
        builder.start_segment(&series.to_string(), 0);
        let mut observation: Vec<f32> = task.observations.iter().map(|_| rng.random()).collect();
        for _ in 0..1000 {
            observation[0] = rng.random_range(0.0..4.0);
            let action = levels.map(|level| level + 0.5 * observation[0] + rng.sample::<f32, _>(StandardNormal));
            builder.push_row(&observation, &action, -compute_cost(observation[0], action), false);
        }
    }
    builder.build_log()
}

/// Returns the mean cost of the policy of one run, at loads and constants that no site has logged.
fn measure_policy_cost(constant_count: usize, operators: &[[f32; 2]]) -> f32 {
    let task = create_task(constant_count);
    let logs: Vec<_> = (0..).zip(operators).map(|(seed, &levels)| generate_log(&task, seed, levels)).collect();
    let policy = Fleet::new(&task, &logs, create_settings()).run_rounds(12, |_, _| ()).model.get_policy();
    let mut rng = ChaCha8Rng::seed_from_u64(99);
    let values = (0..500 * (1 + constant_count))
        .map(|index| rng.random::<f32>() * if index % (1 + constant_count) == 0 { 4.0 } else { 1.0 });
    let states = Matrix::from_vec(500, 1 + constant_count, values.collect());
    let actions = policy.compute_actions(&states);
    (0..500).map(|row| compute_cost(states[(row, 0)], [actions[(row, 0)], actions[(row, 1)]])).sum::<f32>() / 500.0
}

/// See `journal/bugs/open/bug-unlogged-combinations.md`.
#[test]
#[should_panic(expected = "the policy loses to the operators")]
fn operators_who_lower_different_setpoints_do_not_lead_to_lowering_both() {
    let cost = measure_policy_cost(0, &[[4.0, 12.0], [12.0, 4.0]].repeat(4));
    assert!(cost < 6.0, "the policy loses to the operators, who cost 6: cost {cost}");
}

/// See `journal/bugs/open/bug-unlogged-combinations.md`.
#[test]
#[should_panic(expected = "the constants raise the cost")]
fn columns_that_are_constant_in_a_series_do_not_select_the_operator() {
    let operators = [[6.0; 2], [10.0; 2], [14.0; 2], [18.0; 2]].repeat(3);
    let [expected, cost] = [0, SERIES_CONSTANT_COUNT].map(|count| measure_policy_cost(count, &operators));
    assert!(expected < 2.0, "without the constants, the cost is {expected}, and the best operators' over 2");
    assert!(cost < 2.0, "the constants raise the cost from {expected} to {cost}");
}
