//! The binary format of stored records, commands and responses: one version byte, then postcard.
//!
//! Postcard is positional, so an enum may only gain variants at its end, and a new field needs a new format version.
//! A value is written in the oldest format that can hold it. Until a cluster commits `Command::Upgrade`, no new field
//! leaves its default, so replicas of two builds write the same bytes and can exchange snapshots.

use std::cell::Cell;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{StoreError, StoreResult};

/// The newest version of the records, commands and rules that this build implements.
///
/// Any change to the effect of an existing command needs a new version, and must depend on `LedgerState::version`.
pub const FORMAT_VERSION: u8 = 4;

thread_local! {
    /// The format of the value that is being encoded or decoded. Serde passes no context to a field.
    static CURRENT_FORMAT: Cell<u8> = const { Cell::new(FORMAT_VERSION) };
}

pub fn encode_value<T: Serialize>(value: &T) -> Vec<u8> {
    let encode_in_format = |format| {
        CURRENT_FORMAT.set(format);
        postcard::to_extend(value, vec![format]).ok()
    };
    (1..=FORMAT_VERSION).find_map(encode_in_format).expect("ledger types have sequences of known length")
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> StoreResult<T> {
    match bytes {
        [format @ 1..=FORMAT_VERSION, body @ ..] => {
            CURRENT_FORMAT.set(*format);
            postcard::from_bytes(body)
                .map_err(|error| StoreError::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>())))
        }
        [] | [0, ..] => Err(StoreError::Corrupt("a record has no format version".into())),
        [found, ..] => Err(StoreError::NewerFormat { found: *found, supported: FORMAT_VERSION }),
    }
}

/// Defines a module for `#[serde(default, with = ...)]` on a field that `$format` added. In earlier formats the field
/// takes no bytes and has its default.
macro_rules! define_field_codec {
    ($module:ident, $format:literal) => {
        pub(crate) mod $module {
            use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

            use super::CURRENT_FORMAT;

            pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
                value: &T,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() || CURRENT_FORMAT.get() >= $format {
                    value.serialize(serializer)
                } else if *value == T::default() {
                    serializer.serialize_unit()
                } else {
                    Err(ser::Error::custom(concat!("the value needs format ", $format)))
                }
            }

            pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
                deserializer: D,
            ) -> Result<T, D::Error> {
                if deserializer.is_human_readable() || CURRENT_FORMAT.get() >= $format {
                    T::deserialize(deserializer)
                } else {
                    Ok(T::default())
                }
            }
        }
    };
}

define_field_codec!(since_format_2, 2);
define_field_codec!(since_format_3, 3);
define_field_codec!(since_format_4, 4);
