//! Listing and deleting blobs. The caller decides, from the ledger, what is no longer needed.
//!
//! A node may have counted a file as a copy for a ledger entry that is not committed yet. No clock can bound that
//! interval, so deletion relies on ledger facts alone:
//! - An upload is deleted once it is resolved, or once the ledger can no longer accept one of its round as pending.
//! - A version blob is marked first, and deleted only if nothing has counted it as a copy since.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;
use std::{fs, io};

use pessimist_types::Hash;

use super::{BlobKey, BlobStore, RoundKey};

/// The uploads of one round on this node.
#[derive(Clone, Copy, Debug)]
pub struct RoundUsage {
    pub size_bytes: u64,
    /// The time since a file was last added.
    pub age: Duration,
}

impl BlobStore {
    /// Returns the rounds that have a directory of uploads, by task and then newest first.
    pub fn list_upload_rounds(&self) -> io::Result<Vec<RoundKey>> {
        let mut rounds: Vec<RoundKey> = parse_file_names(&self.0.uploads_directory)?;
        rounds.sort_unstable_by(|left, right| right.cmp(left));
        Ok(rounds)
    }

    pub fn measure_round_usage(&self, round: RoundKey) -> io::Result<RoundUsage> {
        let directory = self.0.uploads_directory.join(round.to_string());
        let sizes = fs::read_dir(&directory)?.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()));
        let age = fs::metadata(&directory)?.modified()?.elapsed().unwrap_or_default();
        Ok(RoundUsage { size_bytes: sizes.sum(), age })
    }

    pub fn remove_round(&self, round: RoundKey) -> io::Result<()> {
        self.0.segments.remove_round(round);
        fs::remove_dir_all(self.0.uploads_directory.join(round.to_string()))
    }

    /// Deletes an upload, if this node has it. A segment is deleted with the last of its uploads.
    pub fn remove_upload(&self, round: RoundKey, hash: Hash) -> io::Result<()> {
        let (key, segments) = (BlobKey { hash, round: Some(round) }, &self.0.segments);
        segments.list_locations(key).iter().try_for_each(|location| segments.remove_location(key, location))?;
        remove_if_present(&self.get_path(key))
    }

    pub fn list_version_blobs(&self) -> io::Result<Vec<Hash>> {
        parse_file_names(&self.0.versions_directory)
    }

    /// Makes `hashes` the set of version blobs that `remove_marked_blob` may delete.
    pub fn mark_version_blobs(&self, hashes: &[Hash]) {
        *self.0.marked_hashes.lock() = hashes.iter().copied().collect();
    }

    /// Deletes a version blob, unless it was written or confirmed after it was marked.
    pub fn remove_marked_blob(&self, hash: Hash) -> io::Result<()> {
        let mut marked_hashes = self.0.marked_hashes.lock();
        if marked_hashes.remove(&hash) {
            fs::remove_file(self.get_path(BlobKey::for_version(hash)))?;
        }
        Ok(())
    }
}

pub(super) fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Parses the names in `directory`, and skips files that this store did not create.
fn parse_file_names<T: FromStr>(directory: &Path) -> io::Result<Vec<T>> {
    Ok(fs::read_dir(directory)?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect())
}
