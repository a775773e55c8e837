//! JSON objects with a `format_version` key.

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::atomic::{PRIVATE_MODE, describe_read_error, read_if_present, write_atomically};

/// Serializes as the keys of `contents`, after `format_version`.
#[derive(Serialize)]
pub struct Versioned<T> {
    pub format_version: u32,
    #[serde(flatten)]
    pub contents: T,
}

/// Returns `None` if there is no file at `path`.
pub fn read_versioned<T: DeserializeOwned>(path: &Path, versions: RangeInclusive<u32>) -> io::Result<Option<T>> {
    let decode_bytes = |bytes: Vec<u8>| decode_versioned(&bytes, versions);
    read_if_present(path)?.map(decode_bytes).transpose().map_err(|error| describe_read_error(path, error))
}

/// Replaces `path` atomically, with a file that only its owner can read.
pub fn write_versioned(path: &Path, format_version: u32, contents: &impl Serialize) -> io::Result<()> {
    write_atomically(path, encode_versioned(format_version, contents).as_bytes(), PRIVATE_MODE)
}

/// Checks the version before the contents, so that a newer file is not reported as damaged. An absent version is 0.
pub fn decode_versioned<T: DeserializeOwned>(bytes: &[u8], versions: RangeInclusive<u32>) -> io::Result<T> {
    let mut object: Map<String, Value> = serde_json::from_slice(bytes)?;
    let version: u32 = object.remove("format_version").map_or(Ok(0), serde_json::from_value)?;
    if !versions.contains(&version) {
        let (min, max) = versions.into_inner();
        let remedy = if version > max { "; upgrade pessimist" } else { "" };
        let message = format!("its format_version is {version}, expected {min} to {max}{remedy}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(serde_json::from_value(object.into())?)
}

pub fn encode_versioned(format_version: u32, contents: &impl Serialize) -> String {
    serde_json::to_string(&Versioned { format_version, contents }).expect("a struct or a map serializes")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type Counts = BTreeMap<i64, f32>;

    #[test]
    fn written_contents_are_read_back_without_the_version() {
        let directory = tempfile::tempdir().unwrap();
        let (path, counts) = (directory.path().join("counts.json"), Counts::from([(-3, 0.1), (7, 2.0)]));
        assert_eq!(read_versioned::<Counts>(&path, 1..=2).unwrap(), None);
        write_versioned(&path, 1, &counts).unwrap();
        assert_eq!(read_versioned(&path, 1..=2).unwrap(), Some(counts));
    }

    #[test]
    fn version_outside_the_range_is_named_before_the_contents_are_parsed() {
        let get_message = |text: &str| decode_versioned::<Counts>(text.as_bytes(), 1..=2).unwrap_err().to_string();
        assert_eq!(
            get_message(r#"{"format_version": 3, "new": []}"#),
            "its format_version is 3, expected 1 to 2; upgrade pessimist"
        );
        assert_eq!(get_message("{}"), "its format_version is 0, expected 1 to 2");
        assert_eq!(decode_versioned::<Counts>(b"{}", 0..=2).unwrap(), Counts::new());
    }
}
