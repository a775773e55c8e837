//! A field that is added to a stored record changes the encoding of no earlier value.

use pessimist_types::field_format::{AddedField, decode_body, decode_leading_fields, encode_value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Original {
    first: u64,
    last: String,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Extended {
    first: u64,
    #[serde(default, with = "AddedField::<1>")]
    children: Vec<Extended>,
    last: String,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct ExtendedTwice {
    #[serde(default, with = "AddedField::<2>")]
    is_set: bool,
    first: u64,
    #[serde(default, with = "AddedField::<1>")]
    children: Vec<ExtendedTwice>,
    last: String,
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    decode_body(bytes[0], &bytes[1..])
}

fn create_record(first: u64, children: Vec<Extended>) -> Extended {
    Extended { first, children, last: "text".into() }
}

#[test]
fn default_field_leaves_the_encoding_unchanged() {
    let bytes = encode_value(&Original { first: 7, last: "text".into() });
    assert_eq!(bytes, b"\x05\x07\x04text");
    assert_eq!(encode_value(&create_record(7, Vec::new())), bytes);
    assert_eq!(decode_value(&bytes), Ok(create_record(7, Vec::new())));
}

#[test]
fn repeated_and_nested_fields_survive_a_further_field() {
    let nested = create_record(2, vec![create_record(3, Vec::new()), create_record(4, vec![Extended::default()])]);
    let records = vec![create_record(1, Vec::new()), nested, create_record(5, Vec::new())];
    let bytes = encode_value(&records);
    assert_eq!(decode_value(&bytes), Ok(records));
    let extended: Vec<ExtendedTwice> = decode_value(&bytes).unwrap();
    assert_eq!(extended[1].children[1].children.len(), 1);
    assert_eq!(encode_value(&extended), bytes);
}

#[test]
fn leading_fields_are_decoded_whatever_follows_them() {
    let bytes = encode_value(&create_record(7, vec![Extended::default()]));
    assert_eq!(decode_leading_fields(bytes[0], &bytes[1..]), Ok(7u64));
}

#[test]
fn unknown_field_is_an_error() {
    let bytes = encode_value(&ExtendedTwice { is_set: true, ..ExtendedTwice::default() });
    assert!(decode_value::<Extended>(&bytes).unwrap_err().contains("tag 2"));
}
