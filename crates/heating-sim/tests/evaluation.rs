//! Held-out evaluation and the reference simulator.

use pessimist_heating_sim::{
    Fleet, FleetSettings, Form, PairedDifference, PolicyScorer, ReferenceSimulator, load_oracle,
};
use pessimist_nn::{Architecture, Mlp, Policy};

fn create_constant_policy(observation_count: usize, action: [f32; 3]) -> Policy {
    let architecture = Architecture::new(observation_count, &[1], 3);
    let parameters = vec![0.0; architecture.count_parameters()];
    let (network, zeros) = (Mlp::from_parameters(architecture, parameters).unwrap(), vec![0.0; observation_count]);
    Policy::new(network, zeros.clone(), zeros, action.into(), action.into()).unwrap()
}

#[test]
fn paired_difference_matches_a_worked_example() {
    let difference = PairedDifference::from_scores(&[11.0, 23.0], &[10.0, 20.0]);
    assert_eq!(difference, PairedDifference { mean: 2.0, standard_error: 1.0 });
}

/// The published results hold for these values. A change to them needs a new `SIMULATOR_VERSION` and new results.
#[test]
fn baselines_of_the_default_fleet_are_frozen() {
    let scorer = PolicyScorer::new(&Fleet::new(FleetSettings::default()).unwrap());
    let evaluation = scorer.evaluate_policy(&load_oracle()).unwrap();
    let actual = [
        evaluation.own_operators,
        evaluation.median_skilled_operator.unwrap(),
        evaluation.best_logging_policy,
        evaluation.ceiling,
    ];
    let expected = [-147.49, -123.71, -115.956, -104.285];
    assert!(actual.iter().zip(expected).all(|(actual, expected)| (actual - expected).abs() < 0.01), "{actual:?}");
    assert_eq!((evaluation.headroom_share, evaluation.plants_no_worse_share), (1.0, 1.0));
    let mean_plant_score = evaluation.plants.iter().map(|plant| plant.score).sum::<f64>() / 120.0;
    assert!((mean_plant_score - evaluation.score).abs() < 1e-9);
}

#[test]
fn cold_supply_fails_customers_and_hot_supply_wastes_fuel() {
    let scorer = PolicyScorer::new(&Fleet::new(FleetSettings { site_count: 4, ..FleetSettings::default() }).unwrap());
    let [cold, moderate, hot] = [-5.0, 18.0, 45.0]
        .map(|offset| scorer.evaluate_policy(&create_constant_policy(16, [offset, 0.25, 0.0])).unwrap());
    assert!(cold.score < hot.score && hot.score < moderate.score);
    assert!(cold.unmet_demand > 0.1 && moderate.unmet_demand < 0.01 && hot.unmet_demand < 0.01);
}

#[test]
fn setpoints_beyond_the_limits_of_the_plant_are_clamped() {
    let simulator = ReferenceSimulator::new(Form::Hard);
    let compute_score = |action| simulator.score_policy(&create_constant_policy(19, action)).unwrap();
    assert_eq!(compute_score([500.0, 9.0, -4.0]), compute_score([115.0, 1.5, -1.0]));
}

#[test]
fn policy_for_another_task_is_refused() {
    let error = ReferenceSimulator::new(Form::Hard).score_policy(&load_oracle()).unwrap_err();
    assert_eq!(error.to_string(), "the policy maps 16 observations to 3 actions, but this task has 19 and 3");
}

#[test]
fn fleet_whose_task_has_reordered_observations_is_not_evaluated() {
    let directory = tempfile::tempdir().unwrap();
    let (fleet_directory, settings) =
        (directory.path().join("fleet"), FleetSettings { site_count: 2, scale: 0.01, ..FleetSettings::default() });
    Fleet::new(settings).unwrap().write_directory(&fleet_directory).unwrap();
    assert!(PolicyScorer::load_directory(&fleet_directory).is_ok());

    let mut task = Form::Standard.create_task();
    task.observations.swap(0, 5);
    std::fs::write(fleet_directory.join("task.toml"), toml::to_string(&task).unwrap()).unwrap();
    let error = PolicyScorer::load_directory(&fleet_directory).err().expect("the order differs");
    assert!(error.to_string().contains("in that order"), "{error}");
}
