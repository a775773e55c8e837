//! `sent-uploads.txt`: the round and the hash of each upload that this site has made.
//!
//! A receipt in the history only repeats the cluster's word, so an audit needs this list to tell the site's uploads from
//! those of a stolen key. A second copy beside the credentials covers a night in which `data_directory` is unmounted.

use std::collections::BTreeSet;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::Context;
use pessimist_files::{PRIVATE_MODE, read_if_present, sync_directory, sync_file};
use pessimist_types::Hash;

use crate::SiteConfig;

const SENT_UPLOADS_FILE: &str = "sent-uploads.txt";

fn append_line(directory: &Path, line: &str) -> io::Result<()> {
    let mut file =
        OpenOptions::new().create(true).append(true).mode(PRIVATE_MODE).open(directory.join(SENT_UPLOADS_FILE))?;
    let is_new = file.metadata()?.len() == 0;
    // The line feed comes first, so that the remainder of an interrupted append cannot damage this line.
    file.write_all(format!("\n{line}").as_bytes())?;
    sync_file(&file)?;
    if is_new { sync_directory(directory) } else { Ok(()) }
}

/// Call it before `upload` can leave the site.
pub fn record_sent_upload(config: &SiteConfig, round: u64, upload: &[u8]) -> anyhow::Result<()> {
    let line = format!("{round} {}", Hash::digest_bytes(upload));
    // The credentials may be read-only.
    if let Err(error) = append_line(&config.credentials_directory, &line) {
        tracing::debug!(%error, "cannot append to {SENT_UPLOADS_FILE} in credentials_directory");
    }
    append_line(&config.data_directory, &line).with_context(|| format!("cannot append to {SENT_UPLOADS_FILE}"))
}

/// Returns the entries of both copies. Releases up to 0.4.0 recorded none.
pub fn list_sent_uploads(config: &SiteConfig) -> anyhow::Result<BTreeSet<(u64, Hash)>> {
    let parse_line = |line: &str| {
        let (round, hash) = line.split_once(' ')?;
        round.parse().ok().zip(hash.parse().ok())
    };
    let mut uploads = BTreeSet::new();
    for path in [&config.data_directory, &config.credentials_directory].map(|path| path.join(SENT_UPLOADS_FILE)) {
        let bytes = read_if_present(&path).with_context(|| format!("cannot read {}", path.display()))?;
        uploads.extend(String::from_utf8_lossy(&bytes.unwrap_or_default()).lines().filter_map(parse_line));
    }
    Ok(uploads)
}
