//! What an upload reveals about a single row.

use pessimist_learn::{GlobalModel, RoundPosition, Settings, SiteLearner};
use pessimist_nn::{Activation, Architecture, Matrix, Mlp};
use pessimist_task::{LogBuilder, Role, Task, Variable};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{create_settings, create_task};

/// Returns the predictions of the upload's tensors `behavior` and `policy` at each of `rows`, whose last value is the action.
fn predict_logged_actions(rows: &[Vec<f32>]) -> [Vec<f32>; 2] {
    let width = rows[0].len() - 1;
    let create_observation =
        |index| Variable { role: Some(Role::Disturbance), ..Variable::new(&format!("sensor_{index}"), -99.0, 99.0) };
    let task = Task { observations: (0..width).map(create_observation).collect(), ..create_task() };
    let mut builder = LogBuilder::new(&task);
    builder.start_segment("loop", 0);
    rows.iter().for_each(|row| builder.push_row(&row[..width], &row[width..], -row[0].abs(), false));
    let settings = Settings { policy_widths: vec![64, 64], ..create_settings() };
    let model = GlobalModel::create_initial(&task, None, &settings).unwrap();
    let mut learner = SiteLearner::new(&task, &builder.build_log(), &settings, "site").unwrap();
    let upload = learner.train_round(&model, RoundPosition { index_in_run: 0, round_count: 1 }, &|| false).unwrap();

    let read_values = |name| upload.get_tensor(name).unwrap().get_values().to_vec();
    let [observation, action] = ["observation_moments", "action_moments"].map(read_values);
    let inputs = Matrix::from_fn(rows.len(), width, |row, column| {
        (rows[row][column] - observation[column]) / observation[width + column]
    });
    [("behavior", 2), ("policy", 1)].map(|(name, output_count)| {
        let architecture = Architecture::new(width, &[64, 64], output_count).with_hidden_activation(Activation::Silu);
        let outputs = Mlp::from_parameters(architecture, read_values(name)).unwrap().predict_rows(&inputs);
        outputs.iterate_rows().map(|output| action[0] + action[1] * output[0]).collect()
    })
}

/// The actions are independent of the observations, so only a memorized row predicts its own.
fn generate_rows(row_count: usize, observation_count: usize) -> Vec<Vec<f32>> {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut generate_row = |_| {
        let action = rng.random_range(50.0..150.0);
        (0..observation_count).map(|_| rng.random_range(-1.0..1.0)).chain([action]).collect()
    };
    (0..row_count).map(&mut generate_row).collect()
}

#[test]
fn the_uploaded_networks_do_not_reveal_the_action_of_an_isolated_row() {
    for row_count in [289, 4000] {
        let mut rows = generate_rows(row_count, 1);
        let errors = [55.0, 75.0, 100.0, 125.0, 145.0].map(|action| {
            rows[100] = vec![8.0, action];
            predict_logged_actions(&rows).map(|predictions| (predictions[100] - action).abs())
        });
        // A guess is this accurate in one of ten cases.
        let count_hits = |network: usize| errors.iter().filter(|errors| errors[network] < 5.0).count();
        assert!(count_hits(0) < 3 && count_hits(1) < 3, "errors {errors:?} with {row_count} rows");
    }
}

#[test]
fn the_uploaded_networks_do_not_memorize_a_small_log_with_many_observations() {
    let rows = generate_rows(289, 16);
    for predictions in predict_logged_actions(&rows) {
        let sum_errors = |get_prediction: &dyn Fn(usize) -> f32| -> f32 {
            rows.iter().enumerate().map(|(index, row)| (get_prediction(index) - row[16]).powi(2)).sum()
        };
        let ratio = sum_errors(&|index| predictions[index]) / sum_errors(&|_| 100.0);
        assert!(ratio > 0.9, "the network has {ratio} of the squared error of the mean action");
    }
}
