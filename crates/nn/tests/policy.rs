//! Policy arithmetic, ONNX round trips and malformed files. `tests/test_onnx.py` compares with onnxruntime.

use pessimist_nn::{Activation, Architecture, Matrix, Mlp, Policy};
use rand::SeedableRng;
use rand::rngs::StdRng;

fn create_policy(architecture: Architecture) -> Policy {
    let network = Mlp::new(architecture, &mut StdRng::seed_from_u64(0)).unwrap();
    let mut policy =
        Policy::new(network, vec![1.0, 2.0, 3.0], vec![0.5, 0.0, 2.0], vec![-5.0, 0.0], vec![45.0, 1.0]).unwrap();
    policy.metadata.insert("task".into(), "name = \"Århus\"".into());
    policy.with_valid_range([vec![-7.0; 3], vec![7.0; 3]]).unwrap()
}

fn replace_bytes(mut bytes: Vec<u8>, from: &[u8], to: &[u8]) -> Vec<u8> {
    let start = bytes.windows(from.len()).position(|window| window == from).unwrap();
    bytes[start..][..from.len()].copy_from_slice(to);
    bytes
}

#[test]
fn actions_are_scaled_and_clamped() {
    let identity = Mlp::from_parameters(Architecture::new(1, &[], 1), vec![1.0, 0.0]).unwrap();
    let policy = Policy::new(identity, vec![10.0], vec![0.25], vec![0.0], vec![40.0]).unwrap();
    let actions = policy.compute_actions(&Matrix::from_slice(5, 1, &[10.0, 12.0, 100.0, -100.0, f32::NAN]));
    assert_eq!(actions.as_slice()[..4], [20.0, 30.0, 40.0, 0.0]);
    assert!(actions[(4, 0)].is_nan());
}

#[test]
fn only_a_finite_observation_within_the_range_is_valid() {
    let policy = create_policy(Architecture::new(3, &[], 2));
    let results = [7.0, 7.5, -7.5, f32::NAN].map(|value| policy.is_valid(&[0.0, value, 0.0]));
    assert_eq!(results, [true, false, false, false]);
}

#[test]
fn stepped_actions_are_rounded_within_their_limits() {
    let identity = Mlp::from_parameters(Architecture::new(1, &[], 2), vec![1.0, 1.0, 0.0, 0.0]).unwrap();
    let policy = Policy::new(identity, vec![5.0], vec![0.25], vec![1.0; 2], vec![9.0; 2]).unwrap();
    let policy = policy.with_action_steps(vec![3.0, 0.0]).unwrap();
    let actions = policy.compute_actions(&Matrix::from_slice(3, 1, &[2.0, 3.0, 100.0]));
    assert_eq!(actions.as_slice(), [1.0, 2.0, 4.0, 3.0, 7.0, 9.0]);
    assert_eq!(Policy::from_onnx(&policy.to_onnx()).unwrap(), policy);
}

#[test]
fn invalid_policies_are_refused() {
    let get_message = |weight, scale: &[f32], min| {
        let network = Mlp::from_parameters(Architecture::new(1, &[], 1), vec![weight, 0.0]).unwrap();
        Policy::new(network, vec![0.0], scale.to_vec(), vec![min], vec![1.0]).unwrap_err().to_string()
    };
    assert!(get_message(f32::NAN, &[1.0], 0.0).contains("parameters holds a non-finite value"));
    assert!(get_message(1.0, &[], 0.0).contains("observation_scale has 0 values, expected 1"));
    assert!(get_message(1.0, &[1.0], 2.0).contains("action_min 2 exceeds action_max 1"));
}

#[test]
fn invalid_networks_are_refused() {
    for architecture in
        [Architecture::new(1, &[0], 1), Architecture::new(usize::MAX, &[], 2), Architecture::new(1, &[1; 65], 1)]
    {
        assert!(Mlp::new(architecture, &mut StdRng::seed_from_u64(0)).is_err());
    }
    let network = create_policy(Architecture::new(3, &[4], 2)).get_network().clone();
    let mut value = serde_json::to_value(&network).unwrap();
    assert_eq!(serde_json::from_value::<Mlp>(value.clone()).unwrap(), network);
    value["architecture"]["output_width"] = 3.into();
    assert!(serde_json::from_value::<Mlp>(value).unwrap_err().to_string().contains("26 parameters, expected 31"));
}

#[test]
fn onnx_round_trip_is_exact() {
    for activation in [Activation::Identity, Activation::Relu, Activation::Tanh, Activation::Silu] {
        for widths in [&[][..], &[5, 7], &[2; 12]] {
            let architecture = Architecture::new(3, widths, 2);
            let policy =
                create_policy(architecture.with_hidden_activation(activation).with_output_activation(activation));
            assert_eq!(Policy::from_onnx(&policy.to_onnx()).unwrap(), policy);
        }
    }
}

#[test]
fn modified_onnx_files_are_refused() {
    let bytes = create_policy(Architecture::new(3, &[4], 2)).to_onnx();
    for (from, to, expected) in [
        (&b"Relu"[..], &b"Tanh"[..], "graph was modified"),
        (b"[4]", b"[9]", "26 parameters, expected 56"),
        (b"pessimist.architecture", b"pessimist.xxxxxxxxxxxx", "is missing"),
        (b"pessimist\x28\x03", b"pessimist\x28\x04", "model_version is 4"),
        (&45.0_f32.to_le_bytes(), &f32::NAN.to_le_bytes(), "action_max holds a non-finite value"),
    ] {
        let message = Policy::from_onnx(&replace_bytes(bytes.clone(), from, to)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} should contain {expected:?}");
    }
}

#[test]
fn truncated_onnx_files_are_refused() {
    let bytes = create_policy(Architecture::new(3, &[4], 2)).to_onnx();
    for length in 0..bytes.len() {
        assert!(Policy::from_onnx(&bytes[..length]).is_err(), "{length} of {} bytes", bytes.len());
    }
}

#[test]
fn corrupted_onnx_files_are_refused_or_usable() {
    let bytes = create_policy(Architecture::new(3, &[4], 2)).to_onnx();
    for index in 0..bytes.len() {
        for bit in 0..8 {
            let mut corrupted = bytes.clone();
            corrupted[index] ^= 1 << bit;
            if let Ok(policy) = Policy::from_onnx(&corrupted) {
                assert_eq!(policy.compute_actions(&Matrix::create_zeros(1, 3)).get_column_count(), 2);
            }
        }
    }
}

#[test]
fn new_action_limits_change_only_the_actions_beyond_them() {
    let identity = Mlp::from_parameters(Architecture::new(1, &[], 2), vec![1.0, 1.0, 0.0, 0.0]).unwrap();
    let policy = Policy::new(identity, vec![8.0], vec![0.125], vec![0.0; 2], vec![16.0; 2]).unwrap();
    let policy = policy.with_action_limits(vec![2.0, 3.0], vec![6.0, 3.0]).unwrap();
    let actions = policy.compute_actions(&Matrix::from_slice(3, 1, &[1.0, 5.0, 9.0]));
    assert_eq!(actions.as_slice(), [2.0, 3.0, 5.0, 3.0, 6.0, 3.0]);
}
