//! Round trips and damaged input. `tests/test_onnx.py` runs the graph in other runtimes.

use pessimist_nn::TensorMap;
use pessimist_safety::{Evaluator, FleetPrior, SitePolicy};

use crate::fixture::*;

#[test]
fn tensors_round_trip() {
    let (evaluators, mut tensors) = (list_evaluators(), TensorMap::default());
    assert_eq!(FleetPrior::from_tensors(&tensors, &TASK).unwrap(), FleetPrior::default());
    for prior in [FleetPrior::default(), FleetPrior::from_evaluators(&evaluators)] {
        prior.insert_tensor(&mut tensors);
        assert_eq!(FleetPrior::from_tensors(&tensors, &TASK).unwrap(), prior);
    }
    evaluators[0].insert_tensor(&mut tensors);
    assert_eq!(Evaluator::from_tensors(&tensors, &TASK).unwrap(), evaluators[0]);
}

#[test]
fn invalid_evaluators_are_refused() {
    let count = Evaluator::count_values(&TASK);
    for (values, expected) in [
        (vec![], "has 0 values"),
        (vec![2.0; count], "format version 2,"),
        ([vec![1.0; count - 1], vec![f32::NAN]].concat(), "holds NaN"),
    ] {
        let mut tensors = TensorMap::default();
        tensors.insert_vector(Evaluator::TENSOR_NAME, values);
        let message = Evaluator::from_tensors(&tensors, &TASK).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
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
