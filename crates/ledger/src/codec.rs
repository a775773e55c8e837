//! The binary format of stored records, commands and responses: one version byte, then postcard.
//!
//! Postcard is positional, so an enum may only gain variants at its end, and a new field needs a new format version.
//! Values are written in the newest format, and read in any.

use pessimist_types::field_format::run_in_format;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{StoreError, StoreResult};

/// The newest version of the records, commands and rules that this build implements.
///
/// Any change to the effect of an existing command needs a new version, and must depend on `LedgerState::version`,
/// because a replica that was killed before an upgrade applies the end of its log again.
pub const FORMAT_VERSION: u8 = 5;

pub fn encode_value<T: Serialize>(value: &T) -> Vec<u8> {
    run_in_format(FORMAT_VERSION, || postcard::to_extend(value, vec![FORMAT_VERSION]))
        .expect("ledger types have sequences of known length")
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> StoreResult<T> {
    match bytes {
        [format @ 1..=FORMAT_VERSION, body @ ..] => run_in_format(*format, || postcard::from_bytes(body))
            .map_err(|error| StoreError::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>()))),
        [] | [0, ..] => Err(StoreError::Corrupt("a record has no format version".into())),
        [found, ..] => Err(StoreError::NewerFormat { found: *found, supported: FORMAT_VERSION }),
    }
}
