//! The binary format of stored records, commands and responses: one version byte, then postcard.
//!
//! Postcard is positional. Within one format version, an enum may only gain variants at its end, and a struct may not
//! change. Any other change needs a new format version and a decoder for the old one.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{StoreError, StoreResult};

/// The format version that this build writes.
pub const FORMAT_VERSION: u8 = 1;

pub fn encode_value<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("ledger types have sequences of known length")
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> StoreResult<T> {
    match bytes {
        [FORMAT_VERSION, body @ ..] => postcard::from_bytes(body)
            .map_err(|error| StoreError::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>()))),
        [] | [0, ..] => Err(StoreError::Corrupt("a record has no format version".into())),
        [found, ..] => Err(StoreError::NewerFormat { found: *found, supported: FORMAT_VERSION }),
    }
}
