//! The service's JSON files, each with a format version.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, ensure};
use pessimist_protocol::files::{PRIVATE_MODE, write_atomically};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    #[serde(flatten)]
    contents: T,
}

pub fn read_optional_file(path: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

pub fn load_state<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let Some(bytes) = read_optional_file(path)? else { return Ok(None) };
    let Versioned { format_version, contents } =
        serde_json::from_slice(&bytes).with_context(|| format!("invalid {}", path.display()))?;
    ensure!(format_version == FORMAT_VERSION, "{} has the unknown format_version {format_version}", path.display());
    Ok(Some(contents))
}

pub fn save_state(path: &Path, contents: &impl Serialize) -> anyhow::Result<()> {
    let bytes = serde_json::to_vec(&Versioned { format_version: FORMAT_VERSION, contents })?;
    write_atomically(path, &bytes, PRIVATE_MODE).with_context(|| format!("cannot write {}", path.display()))
}
