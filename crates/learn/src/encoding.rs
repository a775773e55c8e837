//! The versioned binary formats of the data that only this crate reads.
//!
//! The encoding is positional, so any change to a serialized type needs a new version of its format.

use std::collections::BTreeMap;

use rayon::prelude::*;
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
pub const CRITIC_EVALUATION: Format = Format { name: "critic evaluation", version: 8 };
pub const LEARNER_STATE: Format = Format { name: "learner state", version: 7 };

/// The number of a map's entries that one thread encodes at a time.
const CHUNK_ENTRY_COUNT: usize = 512;

/// Encodes one field of a structure, whose encoding is that of its fields in order.
pub fn encode_field(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data serializes")
}

/// Returns the bytes of [`encode_field`] in chunks, which are encoded in parallel.
pub fn encode_map<Value: Serialize + Sync>(map: &BTreeMap<String, Value>) -> Vec<Vec<u8>> {
    let append_entry = |bytes, entry| postcard::to_extend(entry, bytes).expect("plain data serializes");
    let (entries, mut chunks) = (Vec::from_iter(map), vec![encode_field(&map.len())]);
    chunks.par_extend(entries.par_chunks(CHUNK_ENTRY_COUNT).map(|chunk| chunk.iter().fold(Vec::new(), append_entry)));
    chunks
}

impl Format {
    pub fn join_fields(&self, chunks: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
        Vec::from_iter(std::iter::once(vec![self.version]).chain(chunks)).concat()
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_of_a_map_have_the_bytes_of_the_whole() {
        for count in [0, 1, 3 * CHUNK_ENTRY_COUNT + 1] {
            let map = BTreeMap::from_iter((0..count).map(|index| (index.to_string(), vec![index; index % 3])));
            assert_eq!(MERGE_STATE.join_fields(encode_map(&map)), MERGE_STATE.encode_value(&map), "{count} entries");
        }
    }
}
