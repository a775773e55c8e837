//! Checks of the rollouts and their derivatives, on untrained models.

use pessimist_nn::{Architecture, Mlp};
use pessimist_task::{Log, LogBuilder, LoggedConstraint, Role, Segment, Task};

use super::dynamics::{Dataset, DynamicsModel, DynamicsNetworks};
use super::gradients::{Bootstrap, Targets, compute_targets, count_value_columns};
use super::rollout::{Environment, RolloutStep};
use super::sample::sample_log;
use super::saturation::apply_saturations;
use super::training_set::{RowOrder, TrainingSet};
use super::transitions::{Columns, Transitions};
use crate::Settings;
use crate::normalization::{Normalization, Normalizations};
use crate::random::{create_generator, sample_normal};
use crate::statistics::compute_root_mean_square;
use crate::training::{TrainingOptions, create_architecture, create_network};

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

fn build_transitions(log: &Log) -> Transitions {
    let identity =
        Normalizations { observation: Normalization::create_identity(2), action: Normalization::create_identity(1) };
    let mut transitions = Transitions::new(log, &identity, Columns::new(&[Role::Disturbance, Role::Controlled], log));
    transitions.compute_averages();
    transitions
}

/// Runs one rollout of the logged policy, with `bias_change` added to its actions, in a random model. Levels above
/// `max_level` are penalized.
fn run_rollout(log: &Log, bias_change: f32, max_level: f32) -> (Vec<RolloutStep>, Targets, Transitions) {
    let settings = Settings { rollout_count: 1, support_limit: 100.0, horizon_factor: 1.0, ..Settings::default() };
    let (transitions, generator) = (build_transitions(log), &mut create_generator(0, "model", 0));
    let model = DynamicsModel::new(&transitions, &[16], generator);
    let dataset = model.create_dataset(transitions);
    let mut residual = Mlp::new(model.get_networks().residual.get_architecture().clone(), generator).unwrap();
    residual.scale_output_layer(0.3);
    // The last bias is the logit of termination.
    *residual.get_parameters_mut().last_mut().unwrap() = -30.0;
    let policy =
        Mlp::from_parameters(Architecture::new(2, &[], 1), vec![POLICY[0], POLICY[1], POLICY[2] + bias_change])
            .unwrap();
    let environment = Environment {
        guarded_constraints: &[],
        dataset: &dataset,
        dynamics: DynamicsNetworks { residual, ..model.get_networks() },
        saturations: &[],
        behavior: &create_network(create_architecture(2, &[4], 2), generator),
        policy: Some(&policy),
        state_ranges: vec![[-9.0, 9.0]; 2],
        penalty_ranges: vec![[-9.0, max_level]; 2],
        penalty_weight: 30.0,
        noise_scale: 0.0,
        extrapolation_radius: f32::INFINITY,
        derivative_lambda: 1.0,
        task_discount: DISCOUNT,
        settings: &settings,
    };
    let steps = environment.run_rollouts(&mut environment.start_rollouts(generator), 20, &|| false, generator);
    assert!(steps.iter().all(|step| !step.dones[0]));
    let columns = environment.get_columns();
    let value_network = create_network(
        create_architecture(columns.count_state_columns(), &[4], count_value_columns(columns)),
        generator,
    );
    let targets = compute_targets(&environment, &steps, &value_network, Bootstrap::PredictedDerivative, f32::MAX);
    (steps, targets, dataset.transitions)
}

fn sum_discounted(values: impl DoubleEndedIterator<Item = f32>) -> f32 {
    values.rev().fold(0.0, |sum, value| value + DISCOUNT * sum)
}

#[test]
fn a_rollout_of_the_logged_policy_reproduces_the_log_in_any_model() {
    let log = generate_log(5000, 0.0, 9.0);
    let (steps, _, transitions) = run_rollout(&log, 0.0, 9.0);
    let start_row =
        transitions.inputs.iterate_rows().position(|input| input[..2] == steps[0].inputs.get_row(0)[..2]).unwrap();

    for (row, step) in (start_row..).zip(&steps) {
        assert!((step.inputs[(0, 1)] - log.get_observation(row)[1]).abs() < 1e-3, "level in row {row}");
        assert!((step.inputs[(0, 0)] - log.get_observation(row)[0]).abs() < 1e-4, "inflow in row {row}");
    }
}

#[test]
fn action_gradients_match_finite_differences_with_and_without_penalties() {
    let log = generate_log(5000, 0.5, 9.0);
    let values = log.observations.iter().skip(1).step_by(2).copied().collect();
    let constraints = vec![LoggedConstraint { name: "level".into(), min: f32::NEG_INFINITY, max: 0.5, values }];
    let constrained_log = Log { constraints, ..log.clone() };
    let gradients = [(&log, 9.0), (&log, 0.3), (&constrained_log, 9.0)].map(|(log, max_level)| {
        let compute_return =
            |change| sum_discounted(run_rollout(log, change, max_level).0.iter().map(|step| step.rewards[0]));
        let expected = (compute_return(0.002) - compute_return(-0.002)) / 0.004;
        let actual = sum_discounted(run_rollout(log, 0.0, max_level).1.action_gradients.as_slice().iter().copied());
        assert!(expected.abs() > 0.1 && (actual / expected - 1.0).abs() < 0.02, "{actual}, expected {expected}");
        actual
    });
    assert!(gradients[1].max(gradients[2]) < gradients[0] - 0.5, "{gradients:?}");
}

#[test]
fn a_rollout_keeps_the_limits_of_the_plant() {
    let mut log = generate_log(5000, 0.5, 9.0);
    log.action_limits[0].range.max = 0.25;
    let commands = run_rollout(&log, 0.5, 9.0).0.into_iter().map(|step| step.commands[(0, 0)]);
    assert_eq!(commands.fold(f32::MIN, f32::max), 0.25);
}

#[test]
fn validation_keeps_a_fit_of_real_residuals_and_discards_one_of_noise_and_a_diverged_one() {
    let (log, generator) = (generate_log(1000, 0.5, 0.5), &mut create_generator(0, "model", 0));
    let model = DynamicsModel::new(&build_transitions(&log), &[64, 64], generator);
    let [real, mut noise] = [(); 2].map(|()| model.create_dataset(build_transitions(&log)));
    noise.residuals.as_mut_slice().fill_with(|| sample_normal(generator));
    let order = RowOrder::new(&log, 1.0, i64::MAX, generator);
    let mut measure_output = |dataset: &Dataset, learning_rate| {
        let mut model = model.clone();
        let set = TrainingSet::new(&model, dataset, &order);
        model.train_network(model.network.clone(), &set, TrainingOptions::new(1000, learning_rate), generator);
        let outputs = model.get_networks().residual.predict_rows(&dataset.transitions.inputs);
        compute_root_mean_square(outputs.iterate_rows().map(|row| row[0]))
    };
    assert!(measure_output(&real, 8e-3) > 0.5);
    assert_eq!([measure_output(&noise, 8e-3), measure_output(&real, 1e30)], [0.0; 2]);
}

#[test]
fn a_full_tank_limits_the_effective_action() {
    let saturations = apply_saturations(&mut build_transitions(&generate_log(5000, 1.0, 0.5)), &[[-9.0, 9.0]; 2]);
    assert_eq!(saturations.len(), 1);
    for (level, command, expected) in [(0.4, 1.0, 0.2), (0.4, -1.0, -1.0), (-0.5, -1.0, 0.0)] {
        assert!((saturations[0].limit_action(&[0.0, level], command) - expected).abs() < 1e-3);
    }
}

#[test]
fn sampling_keeps_every_transition_of_a_small_log_and_bounds_a_large_one() {
    let (log, generator) = (generate_log(10_000, 1.0, 9.0), &mut create_generator(0, "sample", 0));
    assert_eq!(sample_log(&log, &log.segments, 1.0, 20_000, generator).count_transitions(), log.count_transitions());
    let sample = sample_log(&log, &log.segments, 1.0, 3000, generator);
    assert!((3000..4100).contains(&sample.count_rows()));
    assert!(sample.segments.is_sorted_by_key(|segment| segment.start_microseconds));
    assert_eq!(sample.observations.last(), log.observations.last(), "the newest row");
}

#[test]
fn small_max_row_count_cannot_reduce_a_sample_below_256_transitions() {
    let (log, generator) = (generate_log(3000, 1.0, 9.0), &mut create_generator(0, "sample", 0));
    let create_segment = |start_row| Segment { start_row, end_row: start_row + 3, ..log.segments[0] };
    let segments: Vec<_> = (0..3000).step_by(3).map(create_segment).collect();
    assert_eq!(sample_log(&log, &segments, 1.0, 100, generator).count_transitions(), 256);
}
