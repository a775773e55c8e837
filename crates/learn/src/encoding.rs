//! The versioned binary formats of the data that only this crate reads.
//!
//! The encoding is positional, so any change to a serialized type needs a new version of its format.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;

/// A version byte, followed by the value in the postcard encoding.
pub struct Format {
    name: &'static str,
    version: u8,
}

pub const MERGE_STATE: Format = Format { name: "merge state", version: 5 };
/// Lacks `MergeState::history`.
pub const MERGE_STATE_VERSION_4: Format = Format { version: 4, ..MERGE_STATE };
/// Lacks `MergeState::constraints` and `MergeState::is_relative` too.
pub const MERGE_STATE_VERSION_3: Format = Format { version: 3, ..MERGE_STATE };
/// Lacks `MergeState::run` too.
pub const MERGE_STATE_VERSION_2: Format = Format { version: 2, ..MERGE_STATE };
pub const CRITIC_EVALUATION: Format = Format { name: "critic evaluation", version: 5 };
pub const LEARNER_STATE: Format = Format { name: "learner state", version: 5 };

impl Format {
    pub fn encode_value(&self, value: &impl Serialize) -> Vec<u8> {
        postcard::to_extend(value, vec![self.version]).expect("plain data serializes")
    }

    pub fn decode_value<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, Error> {
        let Self { name, version: expected } = self;
        match bytes.split_first() {
            Some((version, body)) if version == expected => {
                postcard::from_bytes(body).map_err(|error| Error::Malformed(format!("invalid {name}: {error}")))
            }
            Some((version, _)) => {
                Err(Error::Malformed(format!("{name} has format version {version}, expected {expected}")))
            }
            None => Err(Error::Malformed(format!("{name} is empty"))),
        }
    }
}
