//! Safetensors round trips and malformed files.

use pessimist_nn::{Architecture, TensorMap, are_all_finite};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};

fn create_map() -> TensorMap<'static> {
    let mut map = TensorMap::default();
    map.metadata.extend((0..8).map(|index| (format!("key{index}"), "\"Århus\"\n".to_owned())));
    map.insert_tensor("matrix", &[2, 3], vec![1.0, -2.0, 0.0, 1e-40, f32::MAX, 6.0]);
    map.insert_tensor("scalar", &[], vec![7.0]);
    map.insert_vector("empty", vec![]);
    map.insert_vector("network", vec![2.0, 1.0]);
    map
}

fn build_file(header: &Value, data_length: usize) -> Vec<u8> {
    let header = header.to_string();
    [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &vec![0; data_length]].concat()
}

fn describe_tensor(dtype: &str, shape: &[u64], offsets: [u64; 2]) -> Value {
    json!({"dtype": dtype, "shape": shape, "data_offsets": offsets})
}

#[test]
fn round_trip_is_exact_and_deterministic() {
    let bytes = create_map().to_bytes();
    let parsed = TensorMap::from_bytes(&bytes).unwrap().into_owned();
    assert_eq!(parsed, create_map());
    assert_eq!(parsed.to_bytes(), bytes);
    let reference = safetensors::SafeTensors::deserialize(&bytes).unwrap();
    assert_eq!(reference.tensor("scalar").unwrap().data(), 7.0_f32.to_le_bytes());
}

#[test]
fn aligned_tensors_are_borrowed_and_others_are_copied() {
    for padding in 0..4 {
        let buffer = [vec![0; padding], create_map().to_bytes()].concat();
        let bytes = &buffer[padding..];
        let parsed = TensorMap::from_bytes(bytes).unwrap();
        assert_eq!(parsed, create_map());
        let network = parsed.get_network("network", &Architecture::new(1, &[], 1)).unwrap();
        let is_borrowed = bytes.as_ptr_range().contains(&network.get_parameters().as_ptr().cast());
        assert_eq!(is_borrowed, bytes.as_ptr().cast::<f32>().is_aligned());
    }
}

#[test]
fn lookups_name_the_mismatch() {
    let map = create_map();
    assert!(map.get_values("matrix", &[3, 2]).unwrap_err().to_string().contains("[2, 3], expected [3, 2]"));
    assert!(map.get_values("other", &[1]).unwrap_err().to_string().contains("\"other\" is missing"));
    assert!(map.get_metadata("site").unwrap_err().to_string().contains("\"site\" is missing"));
    assert!(map.get_network("network", &Architecture::new(2, &[], 1)).is_err());
}

#[test]
fn non_finite_values_are_found_at_every_index() {
    let mut values = vec![f32::MIN; 150];
    assert!(are_all_finite(&values));
    for index in 0..values.len() {
        for value in [f32::NAN, -f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
            values[index] = value;
            assert!(!are_all_finite(&values), "{value} at {index}");
        }
        values[index] = f32::MAX;
    }
    let mut map = create_map();
    assert_eq!(map.find_non_finite(), None);
    map.insert_vector("bad", vec![0.0, f32::NAN]);
    assert_eq!(map.find_non_finite(), Some("bad"));
}

#[test]
fn malformed_files_are_refused_with_a_short_reason() {
    let valid = describe_tensor("F32", &[2], [0, 8]);
    // Eight valid sizes whose total, added to the header's length, overflows.
    let size = (1 << 61) - 4;
    let huge = (0..8)
        .map(|index| (index.to_string(), describe_tensor("F32", &[size / 4], [index * size, (index + 1) * size])));
    for (bytes, expected) in [
        (vec![], "shorter than 8"),
        (u64::MAX.to_le_bytes().to_vec(), "exceeds the limit"),
        (100_u64.to_le_bytes().to_vec(), "exceeds the file"),
        (build_file(&json!({"a": valid}), 7), "7 data bytes, expected 8"),
        (build_file(&json!({"a": valid}), 9), "9 data bytes, expected 8"),
        (build_file(&Value::Object(huge.collect()), 0), "0 data bytes"),
        (build_file(&json!({"a": valid, "b": valid}), 8), "offset"),
        (build_file(&json!({"a": describe_tensor("F32", &[2], [8, 0])}), 8), "offset"),
        (build_file(&json!({"a": describe_tensor("F32", &[3], [0, 8])}), 8), "shape"),
        (build_file(&json!({"a": describe_tensor("F32", &[1 << 32, 1 << 32], [0, 0])}), 0), "overflow"),
        (build_file(&json!({"a": describe_tensor("F64", &[1], [0, 8])}), 8), "F64, expected F32"),
        (build_file(&json!({"a".repeat(100_000): describe_tensor("U8", &[8], [0, 8])}), 8), "aaaa"),
        (build_file(&json!({"__metadata__": {"round": 1}}), 0), "expected a string"),
        (build_file(&json!([]), 0), "header"),
    ] {
        let message = TensorMap::from_bytes(&bytes).unwrap_err().to_string();
        assert!(message.contains(expected) && message.len() < 400, "{message:?} should contain {expected:?}");
    }
    let bytes = create_map().to_bytes();
    assert!((0..bytes.len()).all(|length| TensorMap::from_bytes(&bytes[..length]).is_err()));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]

    #[test]
    fn corrupted_files_are_refused_or_consistent(index: prop::sample::Index, value in prop_oneof![any::<u8>(), b'0'..=b'9']) {
        let mut bytes = create_map().to_bytes();
        *index.get_mut(&mut bytes) = value;
        if let Ok(map) = TensorMap::from_bytes(&bytes) {
            for tensor in map.get_tensors().values() {
                prop_assert_eq!(tensor.get_values().len(), tensor.get_shape().iter().product::<usize>());
            }
        }
    }
}

#[test]
fn a_half_precision_vector_is_rounded_and_takes_two_bytes_per_value() {
    let mut tensors = TensorMap::default();
    tensors.insert_half_precision_vector("a", &[1.0001, -0.5, 2049.0]);
    tensors.insert_vector("b", vec![1.0001]);
    let bytes = tensors.to_bytes();
    assert_eq!(bytes.len() - 8 - u64::from_le_bytes(bytes[..8].try_into().unwrap()) as usize, 3 * 2 + 4);
    assert_eq!(TensorMap::from_bytes(&bytes).unwrap(), tensors);
    assert_eq!(tensors.get_values("a", &[3]).unwrap(), [1.0, -0.5, 2048.0]);
    tensors.insert_half_precision_vector("a", &[1e5]);
    assert_eq!(tensors.find_non_finite(), Some("a"));
}
