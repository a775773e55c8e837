//! The ledger's binary format: one version byte, then postcard, and the serde attributes for fields that were added.
//!
//! Postcard is positional, so formats 2 to 5 each changed the layout of some records. Format 6 has the layout of format
//! 5, preceded by a list of the [`AddedField`]s that differ from their defaults. A value without any is written in
//! format 5. So a value has one encoding, which no later field changes, and on which hashes can depend.

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The last format without a list of added fields.
const POSITIONAL_FORMAT: u8 = 5;
pub const NEWEST_FORMAT: u8 = 6;

/// The encoded added fields of one value, by tag and by the index among that tag's occurrences.
type AddedFields = BTreeMap<(u32, u32), Vec<u8>>;

#[derive(Default)]
struct Context {
    format: u8,
    added_fields: AddedFields,
    occurrence_counts: BTreeMap<u32, u32>,
}

thread_local! {
    /// Describes the value that is being encoded or decoded. Serde passes no context to a field.
    static CONTEXT: RefCell<Option<Context>> = const { RefCell::new(None) };
}

/// Runs `function` in a new context, and returns the added fields that this has afterwards.
fn run_in_context<T>(format: u8, added_fields: AddedFields, function: impl FnOnce() -> T) -> (T, AddedFields) {
    let outer = CONTEXT.replace(Some(Context { format, added_fields, ..Context::default() }));
    let result = function();
    (result, CONTEXT.replace(outer).unwrap_or_default().added_fields)
}

fn get_current_format() -> Option<u8> {
    CONTEXT.with_borrow(|context| context.as_ref().map(|context| context.format))
}

pub fn encode_value<T: Serialize>(value: &T) -> Vec<u8> {
    const CAUSE: &str = "ledger types have sequences of known length";
    let encode_body = || postcard::to_extend(value, vec![POSITIONAL_FORMAT]).expect(CAUSE);
    let (bytes, added_fields) = run_in_context(NEWEST_FORMAT, AddedFields::new(), encode_body);
    if added_fields.is_empty() {
        return bytes;
    }
    [&postcard::to_extend(&added_fields, vec![NEWEST_FORMAT]).expect(CAUSE), &bytes[1..]].concat()
}

/// Decodes the bytes that follow the version byte `format`, which is from 1 to [`NEWEST_FORMAT`].
pub fn decode_body<T: DeserializeOwned>(format: u8, body: &[u8]) -> Result<T, String> {
    let (value, unread_fields) = decode_fields(format, body)?;
    match unread_fields.first_key_value() {
        Some(((tag, _), _)) => Err(format!("this build lacks the field with tag {tag}; upgrade it")),
        None => Ok(value),
    }
}

/// Like [`decode_body`], for a `T` that has only the first fields of the encoded struct.
pub fn decode_leading_fields<T: DeserializeOwned>(format: u8, body: &[u8]) -> Result<T, String> {
    decode_fields(format, body).map(|(value, _)| value)
}

/// Also returns the added fields that `T` has not read.
fn decode_fields<T: DeserializeOwned>(format: u8, body: &[u8]) -> Result<(T, AddedFields), String> {
    let (added_fields, body) = match format {
        ..=POSITIONAL_FORMAT => (AddedFields::new(), body),
        _ => postcard::take_from_bytes(body).map_err(|error| error.to_string())?,
    };
    let (value, unread_fields) = run_in_context(format, added_fields, || postcard::from_bytes(body));
    Ok((value.map_err(|error| error.to_string())?, unread_fields))
}

/// For `#[serde(default, with = "AddedField::<TAG>")]` on a new field, at any depth of a record or command. No two
/// fields have the same `TAG`. JSON is not affected.
pub struct AddedField<const TAG: u32>;

impl<const TAG: u32> AddedField<TAG> {
    /// Returns the key of the next occurrence, or `None` outside the ledger's format.
    fn allocate_key() -> Option<(u32, u32)> {
        CONTEXT.with_borrow_mut(|context| {
            let count = context.as_mut()?.occurrence_counts.entry(TAG).or_default();
            Some((TAG, std::mem::replace(count, *count + 1)))
        })
    }

    pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        let Some(key) = Self::allocate_key() else { return value.serialize(serializer) };
        if *value != T::default() {
            let bytes = encode_value(value);
            CONTEXT.with_borrow_mut(|context| context.as_mut()?.added_fields.insert(key, bytes));
        }
        serializer.serialize_unit()
    }

    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: DeserializeOwned + Default,
        D: Deserializer<'de>,
    {
        let Some(key) = Self::allocate_key() else { return Deserialize::deserialize(deserializer) };
        match CONTEXT.with_borrow_mut(|context| context.as_mut()?.added_fields.remove(&key)).as_deref() {
            None => Ok(T::default()),
            Some([format @ POSITIONAL_FORMAT..=NEWEST_FORMAT, body @ ..]) => {
                decode_body(*format, body).map_err(de::Error::custom)
            }
            Some(_) => Err(de::Error::custom("an added field has no valid format version")),
        }
    }
}

/// For `skip_serializing_if`: omits a default value from JSON, but never from the positional format.
pub fn is_omitted<T: Default + PartialEq>(value: &T) -> bool {
    get_current_format().is_none() && *value == T::default()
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
                match super::get_current_format() {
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
