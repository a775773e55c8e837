//! Files that earlier learner versions wrote.

use pessimist_learn::{GlobalModel, MergeState, Settings};
use pessimist_nn::{Matrix, Policy};

use crate::fixture::{Fleet, create_settings, create_task, generate_logs};

const MODEL: &[u8] = include_bytes!("../version-1/model.safetensors");

#[test]
fn a_version_1_model_gives_the_policy_that_version_1_exported() {
    let model = GlobalModel::from_bytes(MODEL).unwrap();
    let expected = Policy::from_onnx(include_bytes!("../version-1/policy.onnx")).unwrap();
    let observations = Matrix::from_slice(2, 3, &[2.0, 45.0, 1080.0, -5.0, 48.0, 1400.0]);
    for model in [&model, &GlobalModel::from_bytes(&model.to_bytes()).unwrap()] {
        assert!(model.is_trained());
        assert_eq!(model.get_policy().compute_actions(&observations), expected.compute_actions(&observations));
        assert_eq!(model.get_task_hash(), expected.metadata["task_hash"]);
        assert_eq!(model.get_policy().metadata["coverage"], expected.metadata["coverage"]);
    }
    assert!(!GlobalModel::from_bytes(include_bytes!("../version-1/untrained-model.safetensors")).unwrap().is_trained());
}

#[test]
fn a_version_1_or_damaged_merge_state_is_reset() {
    for bytes in [&include_bytes!("../version-1/merge-state.bin")[..], &[], &[2, 255, 255]] {
        assert!(MergeState::from_bytes(bytes).is_err());
        assert_eq!(MergeState::decode_or_reset(bytes), MergeState::default());
    }
}

#[test]
fn a_version_2_to_4_merge_state_keeps_its_distribution_and_records() {
    let state =
        Fleet::new(&create_task(), &generate_logs(2, 1.0), create_settings()).run_rounds(1, |_, _| ()).merge_state;
    let bytes = state.to_bytes();
    // Version 5 appends the history, which begins with the count and the first name of its sites.
    let history_index = bytes.windows(8).rposition(|window| window == b"\x02\x06site-0").unwrap();
    // Versions 3 and 4 each append an empty collection and a flag.
    for (version, suffix) in [(4, &[][..]), (3, &[0; 2]), (2, &[0; 4])] {
        let body = bytes[1..history_index].strip_suffix(suffix).unwrap();
        assert_eq!(MergeState::decode_or_reset(&[&[version], body].concat()), state);
    }
}

#[test]
fn version_1_settings_keep_only_their_overrides() {
    let stored = r#"{"method": "ensemble", "seed": 7, "step_size": 0.2, "pessimism": 1.5, "ablations": ["momentum"]}"#;
    let settings = Settings::from_json(&Settings::migrate_version_1(stored).unwrap()).unwrap();
    assert_eq!(settings, Settings { seed: 7, pessimism: 1.5, ..Settings::default() });
}
