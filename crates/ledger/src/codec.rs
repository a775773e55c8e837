//! The binary format of stored records, commands and responses: one version byte, then postcard.
//!
//! Postcard is positional, so an enum may only gain variants at its end, and a new field needs a new format version.
//! Values are written in the newest format, and read in any.

use std::cell::Cell;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{StoreError, StoreResult};

/// The newest version of the records, commands and rules that this build implements.
///
/// Any change to the effect of an existing command needs a new version, and must depend on `LedgerState::version`,
/// because a replica that was killed before an upgrade applies the end of its log again.
pub const FORMAT_VERSION: u8 = 5;

thread_local! {
    /// The format of the value that is being encoded or decoded. Serde passes no context to a field.
    static CURRENT_FORMAT: Cell<Option<u8>> = const { Cell::new(None) };
}

fn run_in_format<T>(format: u8, function: impl FnOnce() -> T) -> T {
    CURRENT_FORMAT.set(Some(format));
    let result = function();
    CURRENT_FORMAT.set(None);
    result
}

/// For `skip_serializing_if`: omits a default value from JSON, but never from the positional format.
pub fn is_omitted<T: Default + PartialEq>(value: &T) -> bool {
    CURRENT_FORMAT.get().is_none() && *value == T::default()
}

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

/// Defines a module for `#[serde(default, with = ...)]` on a field that `$format` added. In earlier formats the field
/// takes no bytes and has its default.
macro_rules! define_field_codec {
    ($module:ident, $format:literal) => {
        pub mod $module {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
                value.serialize(serializer)
            }

            pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
                deserializer: D,
            ) -> Result<T, D::Error> {
                match super::CURRENT_FORMAT.get() {
                    Some(..$format) => Ok(T::default()),
                    _ => T::deserialize(deserializer),
                }
            }
        }
    };
}

define_field_codec!(since_format_2, 2);
define_field_codec!(since_format_3, 3);
define_field_codec!(since_format_4, 4);
define_field_codec!(since_format_5, 5);
