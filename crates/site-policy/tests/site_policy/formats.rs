//! Round trips and damaged input. `tests/test_onnx.py` runs the graph in other runtimes.

use pessimist_nn::{OnnxFile, TensorMap};
use pessimist_site_policy::{GainModel, SitePolicy, VerdictKind};

use crate::fixture::*;

#[test]
fn gain_model_round_trips_and_a_wrong_shape_is_refused() {
    let (gain_model, mut tensors) = (MODELS[0].get_gain_model(), TensorMap::default());
    gain_model.insert_tensors(&mut tensors);
    assert_eq!(&GainModel::from_tensors(&tensors, &TASK).unwrap(), gain_model);
    tensors.insert_vector("evaluator.gradient", vec![0.0]);
    let message = GainModel::from_tensors(&tensors, &TASK).unwrap_err().to_string();
    assert!(message.contains("evaluator.gradient"), "{message}");
}

#[test]
fn onnx_round_trips_and_damage_is_refused_or_harmless() {
    let mut policy = derive_policy(&MODELS[0], -2.0);
    policy.metadata.insert("site".into(), "a".into());
    let bytes = policy.to_onnx();
    assert_eq!(SitePolicy::from_onnx(&bytes).unwrap(), policy);
    assert!(SitePolicy::is_site_policy(&bytes) && !SitePolicy::is_site_policy(&create_policy(0.0).to_onnx()));
    for index in (0..bytes.len()).step_by(13) {
        assert!(SitePolicy::from_onnx(&bytes[..index]).is_err());
        let mut damaged = bytes.clone();
        damaged[index] ^= 1 << (index % 8);
        if let Ok(policy) = SitePolicy::from_onnx(&damaged) {
            assert_eq!(compute_action(&policy, [f32::NAN; 5]), None);
        }
    }
}

#[test]
fn version_1_file_is_adopted_only_on_its_estimate() {
    const KEY: &str = "pessimist.site_policy";
    let stored_reason = "the lower bound of the estimated gain is positive";
    for (is_adopted, reason, expected) in [
        (true, stored_reason, VerdictKind::Adopted),
        (true, "the plant's trial measured a saving with these offsets", VerdictKind::InsufficientEvidence),
        (false, "the estimated gain is too small or too uncertain", VerdictKind::InsufficientEvidence),
        (false, "neither the reward nor a sensor responds to the logged supply", VerdictKind::Vetoed),
    ] {
        let bytes = include_bytes!("../version-1/policy.onnx");
        let (mut file, mut policy) =
            (OnnxFile::decode_model(bytes, KEY, 1).unwrap(), SitePolicy::from_onnx(bytes).unwrap());
        file.header = file.header.replace(stored_reason, reason);
        if !is_adopted {
            policy.verdict.kind = VerdictKind::Vetoed;
            file.graph = OnnxFile::decode_model(&policy.to_onnx(), KEY, i64::MAX).unwrap().graph;
            file.header = file.header.replace(r#""is_adopted":true"#, r#""is_adopted":false"#);
        }
        assert_eq!(SitePolicy::from_onnx(&file.encode_model(KEY)).unwrap().verdict.kind, expected, "{reason}");
    }
}
