//! Uploads, saved state, settings and invalid input.

use pessimist_learn::{
    Contribution, CriticEvaluation, Error, GlobalModel, MergeInput, MergeState, Method, RoundPosition, Settings,
    SiteLearner, evaluate_upload, get_upload_layout, merge_contributions, validate_upload,
};
use pessimist_nn::TensorMap;
use pessimist_task::LogBuilder;

use crate::fixture::{Fleet, change_tensor, create_settings, create_task, generate_log};

const POSITION: RoundPosition = RoundPosition { index_in_run: 3, round_count: 8 };

/// Returns a one-site fleet that has merged three rounds.
fn start_fleet() -> Fleet {
    let mut fleet = Fleet::new(&create_task(), &[generate_log(0, 1000, 4.0, 1.0)], create_settings());
    fleet.run_night(3, |_, _| ());
    fleet
}

fn train_upload(fleet: &mut Fleet) -> TensorMap<'static> {
    fleet.learners[0].train_round(&fleet.model, POSITION, &|| false).unwrap()
}

#[test]
fn validation_accepts_an_upload_and_names_each_defect() {
    let (upload, layout) = (train_upload(&mut start_fleet()), get_upload_layout(&create_task(), &create_settings()));
    let bytes = upload.to_bytes();
    assert!(validate_upload(&bytes, &layout).is_ok() && bytes.len() <= layout.get_max_byte_count());
    assert!(matches!(validate_upload(&bytes[..bytes.len() - 1], &layout), Err(Error::Malformed(_))));
    let validate_changed = |change: &dyn Fn(&mut TensorMap)| {
        let mut upload = upload.clone();
        change(&mut upload);
        validate_upload(&upload.to_bytes(), &layout).unwrap_err()
    };
    let error = validate_changed(&|upload| change_tensor(upload, "critic_1", |_| f32::NAN));
    assert!(matches!(error, Error::NonFinite(message) if message.contains("critic_1")));
    for name in ["policy", "rows"] {
        let error = validate_changed(&|upload| upload.insert_vector(name, vec![0.0]));
        assert!(matches!(error, Error::Malformed(message) if message.contains(name)));
    }
}

#[test]
fn scoring_refuses_networks_that_overflow() {
    let mut fleet = start_fleet();
    let mut upload = train_upload(&mut fleet);
    change_tensor(&mut upload, "critic_0", |_| 1e30);
    assert!(matches!(evaluate_upload(&upload.to_bytes(), &fleet.create_probes(3)), Err(Error::NonFinite(_))));
}

#[test]
fn a_round_that_stops_at_once_gives_a_valid_upload() {
    let mut fleet = start_fleet();
    let bytes = fleet.learners[0].train_round(&fleet.model, POSITION, &|| true).unwrap().to_bytes();
    validate_upload(&bytes, &get_upload_layout(&create_task(), &create_settings())).unwrap();
    evaluate_upload(&bytes, &fleet.create_probes(3)).unwrap();
}

#[test]
fn finishing_a_round_early_does_not_change_the_next_upload() {
    let [mut early, mut late] = [start_fleet(), start_fleet()];
    assert_eq!(train_upload(&mut early), train_upload(&mut late));
    early.learners[0].finish_round(&|| false);
    assert_ne!(early.learners[0].save_state(), late.learners[0].save_state());
    assert_eq!(train_upload(&mut early), train_upload(&mut late));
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
    assert!(create_learner(1).unwrap().restore_state(&state).is_err());
    assert!(restored.restore_state(&state[..state.len() / 2]).is_err());
}

#[test]
fn a_repeated_merge_gives_the_same_bytes() {
    let mut fleet = start_fleet();
    let bytes = train_upload(&mut fleet).to_bytes();
    let merge_upload = || {
        let probes = fleet.create_probes(3);
        let contributions =
            [Contribution { site: "a", staleness: 1, scores: &evaluate_upload(&bytes, &probes).unwrap() }];
        let input = MergeInput {
            independent_parent_score: None,
            probes: &probes,
            contributions: &contributions,
            step_scale: 0.5,
            position: POSITION,
            check: Some(&|_| None),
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
