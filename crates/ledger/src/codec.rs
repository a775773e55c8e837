//! The binary format of stored records, commands and responses, which `pessimist_types::field_format` implements.
//!
//! An enum may only gain variants at its end, and a new field must be an `AddedField`. Neither needs a new version.

pub use pessimist_types::field_format::encode_value;
use pessimist_types::field_format::{NEWEST_FORMAT, decode_body, decode_leading_fields};
use serde::de::DeserializeOwned;

use crate::{StoreError, StoreResult};

/// The newest version of the records, commands and rules that this build implements.
///
/// A replica that was killed before an upgrade applies the end of its log again, so an entry that a release can have
/// written must keep its effect. A new rule therefore depends on `LedgerState::version`, which needs a new version, or
/// on an added field or a new variant of its command, which does not.
pub const FORMAT_VERSION: u8 = 6;

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> StoreResult<T> {
    decode_with(bytes, decode_body)
}

/// Decodes the first fields of a record, which `T` must have in the same order.
pub(crate) fn decode_record_prefix<T: DeserializeOwned>(bytes: &[u8]) -> StoreResult<T> {
    decode_with(bytes, decode_leading_fields)
}

fn decode_with<T>(bytes: &[u8], decode_body: impl FnOnce(u8, &[u8]) -> Result<T, String>) -> StoreResult<T> {
    match bytes {
        [format @ 1..=NEWEST_FORMAT, body @ ..] => decode_body(*format, body)
            .map_err(|error| StoreError::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>()))),
        [] | [0, ..] => Err(StoreError::Corrupt("a record has no format version".into())),
        [found, ..] => Err(StoreError::NewerFormat { found: *found, supported: NEWEST_FORMAT }),
    }
}
