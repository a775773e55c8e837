//! Uploads, saved state, settings and invalid input.

use pessimist_learn::{
    Contribution, CriticEvaluation, Error, GlobalModel, MergeInput, MergeState, Method, RoundPosition, Settings,
    SiteLearner, adapt_policy, evaluate_upload, merge_contributions,
};
use pessimist_nn::TensorMap;
use pessimist_task::LogBuilder;

use crate::fixture::{Fleet, change_tensor, compute_action, create_settings, create_task, generate_log};

const POSITION: RoundPosition = RoundPosition { index_in_run: 3, round_count: 8 };

/// Returns a one-site fleet that has merged three rounds.
fn start_fleet() -> Fleet {
    let mut fleet = Fleet::new(&create_task(), &[generate_log(0, 1000, 4.0, 1.0)], create_settings());
    fleet.run_rounds(3, |_, _| ());
    fleet
}

fn train_upload(fleet: &mut Fleet) -> TensorMap<'static> {
    fleet.learners[0].train_round(&fleet.model, POSITION, &|| false).unwrap()
}

#[test]
fn scoring_refuses_networks_that_overflow() {
    let mut fleet = start_fleet();
    let mut upload = train_upload(&mut fleet);
    change_tensor(&mut upload, "critic", |_| 1e30);
    assert!(matches!(evaluate_upload(&upload, "a", &fleet.create_states(3)), Err(Error::NonFinite(_))));
}

#[test]
fn scoring_refuses_a_first_policy_whose_actions_overflow() {
    let mut fleet = Fleet::new(&create_task(), &[generate_log(0, 1000, 4.0, 1.0)], create_settings());
    // The first round only collects the states at which the next one evaluates the policies.
    fleet.run_rounds(1, |_, _| ());
    assert!(!fleet.model.is_trained());
    let mut upload = train_upload(&mut fleet);
    evaluate_upload(&upload, "a", &fleet.create_states(1)).unwrap();
    change_tensor(&mut upload, "policy", |value| value * 1e30);
    let error = evaluate_upload(&upload, "a", &fleet.create_states(1)).err();
    assert!(matches!(&error, Some(Error::NonFinite(message)) if message.contains("output of")), "{error:?}");
}

#[test]
fn an_equal_plant_without_constraints_gets_the_global_policy() {
    let model = start_fleet().model;
    let policy = adapt_policy(&create_task(), &generate_log(0, 1000, 4.0, 1.0), "site-0", &model, &[]).unwrap();
    assert_eq!(policy, model.get_policy());
}

#[test]
fn a_restored_learner_gives_the_same_upload() {
    let mut fleet = start_fleet();
    let state = fleet.learners[0].save_state();
    let create_learner =
        |seed| SiteLearner::new(&create_task(), &generate_log(seed, 1000, 4.0, 1.0), &create_settings(), "site-0");
    let mut restored = create_learner(0).unwrap();
    restored.restore_state(&state).unwrap();
    assert_eq!(restored.train_round(&fleet.model, POSITION, &|| false).unwrap(), train_upload(&mut fleet));
    let mut other_rewards =
        SiteLearner::new(&create_task(), &generate_log(0, 1000, 4.0, -1.0), &create_settings(), "site-0").unwrap();
    assert!(other_rewards.restore_state(&state).is_err());
    assert!(create_learner(1).unwrap().restore_state(&state).is_err());
    assert!(restored.restore_state(&state[..state.len() / 2]).is_err());
}

#[test]
fn a_learner_restored_on_a_longer_log_gives_the_same_upload_unless_an_earlier_row_changed() {
    let (mut fleet, mut log) = (start_fleet(), generate_log(0, 1000, 4.0, 1.0));
    let state = fleet.learners[0].save_state();
    // The last row gets its own reward, and a successor.
    let last_row = log.count_rows() - 1;
    log.rewards[last_row] += 1.0;
    log.rewards.push(0.0);
    log.timestamps.push(2 * log.timestamps[last_row] - log.timestamps[last_row - 1]);
    log.observations.extend_from_within(last_row * log.observation_count..);
    log.actions.extend_from_within(last_row * log.action_count..);
    log.segments.last_mut().unwrap().end_row += 1;
    let mut learner = SiteLearner::new(&create_task(), &log, &create_settings(), "site-0").unwrap();
    learner.restore_state(&state).unwrap_err();
    let mut restored = learner.restore_on_earlier_rows(&log, &state).unwrap();
    assert_eq!(restored.train_round(&fleet.model, POSITION, &|| false).unwrap(), train_upload(&mut fleet));
    log.rewards[0] += 1.0;
    assert!(learner.restore_on_earlier_rows(&log, &state).is_err());
}

#[test]
fn a_repeated_merge_gives_the_same_bytes() {
    let mut fleet = start_fleet();
    let upload = train_upload(&mut fleet);
    let merge_upload = || {
        let states = fleet.create_states(3);
        let contributions =
            [Contribution { site: "a", staleness: 1, scores: &evaluate_upload(&upload, "a", &states).unwrap() }];
        let input = MergeInput {
            step_scale: 0.5,
            check: Some(&|_| None),
            ..MergeInput::new(&states, &contributions, POSITION)
        };
        assert_eq!(merge_contributions(MergeInput { contributions: &[], ..input }).err(), Some(Error::NoContributions));
        let candidate = merge_contributions(input).unwrap();
        (candidate.model.to_bytes(), candidate.merge_state.to_bytes())
    };
    assert_eq!(merge_upload(), merge_upload());
}

#[test]
fn truncated_bytes_and_other_versions_are_refused() {
    let fleet = start_fleet();
    let (model, mut state) = (fleet.model.to_bytes(), fleet.state.to_bytes());
    assert!(GlobalModel::from_bytes(&model[..model.len() - 4]).is_err());
    assert!(MergeState::from_bytes(&state[..state.len() - 4]).is_err());
    assert!(CriticEvaluation::from_bytes(&[]).is_err());
    state[0] = 9;
    assert!(MergeState::from_bytes(&state).unwrap_err().to_string().contains("format version 9"));
}

#[test]
fn an_empty_log_and_another_task_are_refused() {
    let (mut task, settings) = (create_task(), create_settings());
    let empty_log = LogBuilder::new(&task).build_log();
    assert!(matches!(SiteLearner::new(&task, &empty_log, &settings, "a"), Err(Error::InvalidLog(_))));
    task.discount = 0.5;
    let model = GlobalModel::create_initial(&task, None, &settings).unwrap();
    assert!(start_fleet().learners[0].train_round(&model, POSITION, &|| false).is_err());
}

#[test]
fn settings_parse_from_partial_json_and_name_an_invalid_value() {
    let settings = Settings::from_json(r#"{"method": "ensemble-min"}"#).unwrap();
    assert_eq!(settings, Settings { method: Method::EnsembleMin, ..Settings::default() });
    assert_eq!(Method::SingleSite.to_string().parse(), Ok(Method::SingleSite));
    assert!(Settings::from_json(r#"{"probes": 1}"#).is_err());
    let error = Settings::from_json(r#"{"probe_count": 0}"#).unwrap_err();
    assert!(error.to_string().contains("probe_count"));
}

#[test]
fn an_upload_has_16_bit_networks_and_no_policy_once_the_global_one_is_trained() {
    let settings = Settings { critic_widths: vec![128, 128], ..create_settings() };
    let mut fleet = Fleet::new(&create_task(), &[generate_log(0, 1000, 4.0, 1.0)], settings);
    assert!(train_upload(&mut fleet).get_tensor("policy").is_ok());
    fleet.run_rounds(2, |_, _| ());
    let upload = train_upload(&mut fleet);
    let (bytes, parameter_count) = (upload.to_bytes(), upload.get_tensor("critic").unwrap().get_values().len());
    assert!(upload.get_tensor("policy").is_err() && bytes.len() < 3 * parameter_count, "{} bytes", bytes.len());
    assert_eq!(TensorMap::from_bytes(&bytes).unwrap(), upload);
}

#[test]
fn an_upload_does_not_depend_on_the_unit_of_the_reward() {
    let [small, large] = [1.0, 1024.0].map(|reward_factor| {
        train_upload(&mut Fleet::new(&create_task(), &[generate_log(0, 1000, 4.0, reward_factor)], create_settings()))
    });
    assert_eq!(small, large);
}

#[test]
fn a_model_with_a_list_of_the_wrong_length_is_refused() {
    let bytes = start_fleet().model.to_bytes();
    for key in ["partial_r_squared", "low", "scale", "mean"] {
        let mut tensors = TensorMap::from_bytes(&bytes).unwrap();
        let description = tensors.metadata.get_mut("description").unwrap();
        *description = description.replace(&format!("\"{key}\":["), &format!("\"{key}\":[1,"));
        assert!(matches!(GlobalModel::from_bytes(&tensors.to_bytes()), Err(Error::Malformed(_))), "{key}");
    }
}

#[test]
fn a_policy_is_trained_from_the_second_round_and_survives_a_lost_merge_state() {
    let mut fleet = start_fleet();
    assert_eq!(fleet.models.iter().map(GlobalModel::is_trained).collect::<Vec<_>>(), [false, true, true]);
    fleet.state = MergeState::default();
    fleet.run_rounds(2, |_, _| ());
    let [before, kept, improved] =
        [2, 3, 4].map(|index| compute_action(&fleet.models[index].get_policy(), &[80.0, 84.0]));
    assert!((kept - before).abs() < 0.01 && improved < kept - 0.1, "actions {before}, {kept} and {improved}");
}
