//! Versioned JSON files beside a policy file.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use pessimist_protocol::files::{PRIVATE_MODE, write_atomically};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Accepts the versions up to `max_version`, and returns `None` if `path` does not exist.
pub(crate) fn load_state<State: DeserializeOwned>(path: &Path, max_version: u32) -> anyhow::Result<Option<State>> {
    let read_state = || match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => decode_state(&result?, max_version).map(Some),
    };
    read_state().with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn save_state(path: &Path, format_version: u32, state: &impl Serialize) -> anyhow::Result<()> {
    Ok(write_atomically(path, encode_state(format_version, state).as_bytes(), PRIVATE_MODE)?)
}

pub(crate) fn decode_state<State: DeserializeOwned>(bytes: &[u8], max_version: u32) -> anyhow::Result<State> {
    #[derive(Deserialize)]
    struct Header {
        format_version: u32,
    }
    let Header { format_version } = serde_json::from_slice(bytes)?;
    ensure!(format_version <= max_version, "its format_version is {format_version}, above {max_version}");
    Ok(serde_json::from_slice(bytes)?)
}

pub(crate) fn encode_state(format_version: u32, state: &impl Serialize) -> String {
    #[derive(Serialize)]
    struct Versioned<State> {
        format_version: u32,
        #[serde(flatten)]
        state: State,
    }
    serde_json::to_string(&Versioned { format_version, state }).expect("plain data serializes")
}
