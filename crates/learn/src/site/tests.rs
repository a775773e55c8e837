//! Checks of the rollouts and their derivatives, on untrained models.

use pessimist_nn::{Architecture, Mlp};
use pessimist_task::{Log, LogBuilder, Role, Task};

use super::dynamics::{Trend, create_residual_network, train_residual_network};
use super::rollout::{Simulator, Step};
use super::sample::sample_log;
use super::saturation::apply_saturations;
use super::targets::{Bootstrap, Targets, compute_targets, count_value_columns};
use super::transitions::{Columns, Transitions};
use crate::Settings;
use crate::estimate::create_behavior_architecture;
use crate::random::{create_generator, sample_normal};
use crate::scaling::{Coordinates, Scaling};
use crate::statistics::compute_root_mean_square;
use crate::training::{Fit, create_architecture, create_network};

const DISCOUNT: f32 = 0.9;
/// The logged policy's weights on the inflow and the level, and its bias.
const POLICY: [f32; 3] = [0.5, -0.4, 0.1];

/// Logs a tank with a random inflow, whose level stays within `max_level` of 0.
fn generate_log(row_count: usize, action_noise: f32, max_level: f32) -> Log {
    let text = r#"
        name = "tank"
        step_seconds = 1
        discount = 0.9
        observations = [{ name = "inflow", min = -9, max = 9 }, { name = "level", min = -9, max = 9 }]
        actions = [{ name = "pump", min = -9, max = 9 }]
    "#;
    let (mut builder, generator) =
        (LogBuilder::new(&Task::parse_toml(text).unwrap()), &mut create_generator(0, "log", 0));
    builder.start_segment("loop", 0);
    let mut level = 0.0_f32;
    for _ in 0..row_count {
        let inflow = sample_normal(generator);
        let pump = POLICY[0] * inflow + POLICY[1] * level + POLICY[2] + action_noise * sample_normal(generator);
        builder.push_row(&[inflow, level], &[pump], -(level - inflow).powi(2) - pump.abs(), false);
        level = (level + 0.5 * pump).clamp(-max_level, max_level);
    }
    builder.build_log()
}

fn build_transitions(log: &Log) -> (Transitions, Columns) {
    let coordinates = Coordinates { observation: Scaling::create_identity(2), action: Scaling::create_identity(1) };
    let columns = Columns::new(&[Role::Disturbance, Role::Controlled], 1, &Settings::default());
    (Transitions::new(log, &coordinates, &columns), columns)
}

/// Runs one rollout of the logged policy, with `bias_change` added to its actions, in a random model.
fn run_rollout(log: &Log, bias_change: f32) -> (Vec<Step>, Targets, Transitions) {
    let settings = Settings { rollout_count: 1, rollout_length: 20, support_limit: 100.0, ..Settings::default() };
    let ((transitions, columns), generator) = (build_transitions(log), &mut create_generator(0, "model", 0));
    let trend = Trend::fit_transitions(&transitions, &columns, &settings, generator);
    let architecture = create_residual_network(&transitions, &[16], generator).get_architecture().clone();
    let mut network = Mlp::new(architecture, generator).unwrap();
    network.scale_output_layer(0.3);
    // The last bias is the logit of termination.
    *network.get_parameters_mut().last_mut().unwrap() = -30.0;
    let policy = vec![POLICY[0], POLICY[1], POLICY[2] + bias_change];
    let simulator = Simulator {
        columns: &columns,
        transitions: &transitions,
        residuals: &trend.compute_residuals(&transitions, &columns),
        linear: &trend.linear,
        network: &network,
        behavior: &create_network(create_behavior_architecture(2, 1), generator),
        policy: &Mlp::from_parameters(Architecture::new(2, &[], 1), policy).unwrap(),
        action_limits: &[[-9.0, 9.0]],
        observation_limits: &[[-9.0, 9.0]; 2],
        saturations: &[],
        safe_ranges: &[[-9.0, 9.0]; 2],
        discount: DISCOUNT,
        noise_scale: 0.0,
        settings: &settings,
    };
    let steps = simulator.run_rollouts(&|| false, generator);
    assert!(steps.iter().all(|step| !step.restarts[0]));
    let value_architecture = create_architecture(columns.count_state_columns(), &[4], count_value_columns(&columns));
    let value_network = create_network(value_architecture, generator);
    let targets = compute_targets(&simulator, &steps, &value_network, Bootstrap::PredictedDerivative, f32::MAX);
    (steps, targets, transitions)
}

fn sum_discounted(values: impl DoubleEndedIterator<Item = f32>) -> f32 {
    values.rev().fold(0.0, |sum, value| value + DISCOUNT * sum)
}

#[test]
fn a_rollout_of_the_logged_policy_reproduces_the_log_in_any_model() {
    let log = generate_log(5000, 0.0, 9.0);
    let (steps, _, transitions) = run_rollout(&log, 0.0);
    let start_row =
        transitions.inputs.iterate_rows().position(|input| input[..2] == steps[0].inputs.get_row(0)[..2]).unwrap();
    // Only the recency input differs from the log.
    for (row, step) in (start_row..).zip(&steps) {
        assert!((step.inputs[(0, 1)] - log.get_observation(row)[1]).abs() < 0.02, "level in row {row}");
        assert!((step.inputs[(0, 0)] - log.get_observation(row)[0]).abs() < 1e-4, "inflow in row {row}");
    }
}

#[test]
fn slopes_match_finite_differences_of_the_return() {
    let log = generate_log(5000, 0.5, 9.0);
    let compute_return = |change| sum_discounted(run_rollout(&log, change).0.iter().map(|step| step.rewards[0]));
    let expected = (compute_return(0.01) - compute_return(-0.01)) / 0.02;
    let actual = sum_discounted(run_rollout(&log, 0.0).1.slopes.as_slice().iter().copied());
    assert!(expected.abs() > 0.1 && (actual / expected - 1.0).abs() < 0.01, "{actual}, expected {expected}");
}

#[test]
fn validation_keeps_a_fit_of_real_residuals_and_discards_one_of_noise() {
    let ((transitions, columns), generator) =
        (build_transitions(&generate_log(1000, 0.5, 0.5)), &mut create_generator(0, "model", 0));
    let real = Trend::fit_transitions(&transitions, &columns, &Settings::default(), generator);
    let [real, mut noise] = [(); 2].map(|()| real.compute_residuals(&transitions, &columns));
    noise.values.as_mut_slice().fill_with(|| sample_normal(generator));
    let mut measure_output = |residuals, validation_fold| {
        let mut network = create_residual_network(&transitions, &[64, 64], generator);
        train_residual_network(&mut network, &transitions, residuals, validation_fold, Fit::new(1000, 8e-3), generator);
        compute_root_mean_square(network.predict_rows(&residuals.features).iterate_rows().map(|row| row[0]))
    };
    assert!(measure_output(&real, Some(0)) > 0.5);
    assert!(measure_output(&noise, None) > 0.3);
    assert_eq!(measure_output(&noise, Some(0)), 0.0);
}

#[test]
fn a_full_tank_limits_the_effective_action() {
    let (mut transitions, columns) = build_transitions(&generate_log(5000, 1.0, 0.5));
    let saturations = apply_saturations(&mut transitions, &columns, &[[-9.0, 9.0]; 2]);
    assert_eq!(saturations.len(), 1);
    for (level, command, expected) in [(0.4, 1.0, 0.2), (0.4, -1.0, -1.0), (-0.5, -1.0, 0.0)] {
        assert!((saturations[0].limit_action(&[0.0, level], command) - expected).abs() < 1e-3);
    }
}

#[test]
fn sampling_keeps_every_transition_of_a_small_log_and_bounds_a_large_one() {
    let (log, generator) = (generate_log(10_000, 1.0, 9.0), &mut create_generator(0, "sample", 0));
    assert_eq!(sample_log(&log, 1.0, 20_000, generator).count_transitions(), log.count_transitions());
    let sample = sample_log(&log, 1.0, 3000, generator);
    assert!((3000..4100).contains(&sample.count_rows()));
    assert!(sample.segments.is_sorted_by_key(|segment| segment.start_microseconds));
}
