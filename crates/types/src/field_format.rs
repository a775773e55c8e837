//! Serde attributes for the fields that a version of the ledger's positional format added.

use std::cell::Cell;

thread_local! {
    /// The format of the value that is being encoded or decoded. Serde passes no context to a field.
    static CURRENT_FORMAT: Cell<Option<u8>> = const { Cell::new(None) };
}

/// Runs `function`, which encodes or decodes a value in version `format` of the positional format.
pub fn run_in_format<T>(format: u8, function: impl FnOnce() -> T) -> T {
    CURRENT_FORMAT.set(Some(format));
    let result = function();
    CURRENT_FORMAT.set(None);
    result
}

/// For `skip_serializing_if`: omits a default value from JSON, but never from the positional format.
pub fn is_omitted<T: Default + PartialEq>(value: &T) -> bool {
    CURRENT_FORMAT.get().is_none() && *value == T::default()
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
