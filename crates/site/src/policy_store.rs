//! The policy files of a site: `latest/` follows the alliance, and `released/` is what the plant runs.
//!
//! They differ only while the plant's engineer holds releases. The agent and the engineer's commands share a lock, so
//! the commands need neither the agent nor the cluster.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pessimist_protocol::files::PUBLIC_MODE;
use pessimist_protocol::runtime::get_now_ms;
use serde::Serialize;

use crate::SiteConfig;
use crate::records::{PolicyRecord, read_record, write_record};
use crate::storage::{read_if_present, remove_durably, write_if_changed};

pub const POLICY_FILE: &str = "policy.onnx";
pub(crate) const TASK_FILE: &str = "task.toml";
const RECORD_FILE: &str = "release.json";

/// A site policy and the task that it belongs to.
pub(crate) struct PolicyFiles {
    pub(crate) onnx: Vec<u8>,
    pub(crate) task_text: Option<Vec<u8>>,
}

#[derive(Debug, Serialize)]
pub struct PolicyStatus {
    #[serde(skip)]
    pub share_costs: bool,
    pub is_held: bool,
    /// Whether `released/policy.onnx` exists.
    pub has_policy: bool,
    pub installed: Option<PolicyRecord>,
    /// The alliance's newest release that has reached the site.
    pub latest: Option<PolicyRecord>,
}

#[derive(Clone)]
pub struct PolicyStore {
    share_costs: bool,
    data_directory: PathBuf,
    latest_directory: PathBuf,
    released_directory: PathBuf,
    /// Releases are held while this file exists.
    hold_path: PathBuf,
}

impl PolicyStore {
    pub fn new(config: &SiteConfig) -> Self {
        Self {
            share_costs: config.share_costs,
            data_directory: config.data_directory.clone(),
            latest_directory: config.data_directory.join("latest"),
            released_directory: config.get_released_directory(),
            hold_path: config.data_directory.join("hold.json"),
        }
    }

    pub fn read_status(&self) -> Result<PolicyStatus> {
        Ok(PolicyStatus {
            share_costs: self.share_costs,
            is_held: self.hold_path.try_exists()?,
            has_policy: self.released_directory.join(POLICY_FILE).try_exists()?,
            installed: read_record(&self.released_directory.join(RECORD_FILE))?,
            latest: read_record(&self.latest_directory.join(RECORD_FILE))?,
        })
    }

    /// Keeps the installed policy until [`Self::approve_release`] or [`Self::resume_releases`].
    pub fn hold_releases(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        write_record(&self.hold_path, &serde_json::json!({ "held_at_ms": get_now_ms() }), PUBLIC_MODE)
    }

    /// Returns the plant to its own controller, and holds releases.
    pub fn withdraw_policy(&self) -> Result<()> {
        // The policy is removed even if a full disk prevents the hold.
        let hold_result = self.hold_releases();
        let _lock = self.lock_directory()?;
        self.remove_installed().and(hold_result)
    }

    /// Installs the latest release, which must be `expected_release` if that is given. A hold stays.
    pub fn approve_release(&self, expected_release: Option<u64>) -> Result<()> {
        let _lock = self.lock_directory()?;
        let latest = self.read_status()?.latest.context("no release has reached this site yet")?;
        let release = latest.release.release;
        if let Some(expected) = expected_release {
            ensure!(expected == release, "the latest release at this site is {release}, not {expected}");
        }
        let files = read_files(&self.latest_directory)?;
        ensure!(files.is_some(), "release {release} has no policy for this plant: {}", latest.reason);
        write_directory(&self.released_directory, &latest, files.as_ref())
    }

    /// Installs the latest release, and ends the hold.
    pub fn resume_releases(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        if let Some(latest) = self.read_status()?.latest {
            write_directory(&self.released_directory, &latest, read_files(&self.latest_directory)?.as_ref())?;
        }
        Ok(remove_durably(&self.hold_path)?)
    }

    /// Stores the result of a derivation, and installs it unless releases are held.
    pub(crate) fn store_latest(&self, record: &PolicyRecord, files: Option<&PolicyFiles>) -> Result<()> {
        let _lock = self.lock_directory()?;
        if !self.hold_path.try_exists()? {
            write_directory(&self.released_directory, record, files)?;
        } else if record.release.is_withdrawal || self.is_installed_version_rolled_back(record) {
            self.remove_installed()?;
        }
        write_directory(&self.latest_directory, record, files)
    }

    /// Like [`Self::store_latest`] without files, but keeps a policy that an earlier log gave for the same release.
    pub(crate) fn store_log_problem(&self, failure: &PolicyRecord) -> Result<()> {
        for directory in [&self.latest_directory, &self.released_directory] {
            if let Some(earlier) = read_valid_record(directory).filter(|earlier| earlier.release == failure.release)
                && let Some(files) = read_files(directory)?
            {
                let PolicyRecord { checked_at_ms, problem, .. } = failure.clone();
                return self.store_latest(&PolicyRecord { checked_at_ms, problem, ..earlier }, Some(&files));
            }
        }
        self.store_latest(failure, None)
    }

    fn is_installed_version_rolled_back(&self, PolicyRecord { release, .. }: &PolicyRecord) -> bool {
        let [installed, replaced] = [&self.released_directory, &self.latest_directory]
            .map(|directory| read_valid_record(directory).map(|record| record.release.version));
        release.restored_release.is_some() && installed == replaced && installed != Some(release.version)
    }

    fn remove_installed(&self) -> Result<()> {
        for path in [POLICY_FILE, RECORD_FILE].map(|name| self.released_directory.join(name)) {
            remove_durably(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    fn lock_directory(&self) -> Result<File> {
        let directory = File::open(&self.data_directory).with_context(|| {
            format!("cannot open data_directory {}; has the agent run here?", self.data_directory.display())
        })?;
        directory.lock()?;
        Ok(directory)
    }
}

/// A damaged record must not keep the agent from replacing it.
fn read_valid_record(directory: &Path) -> Option<PolicyRecord> {
    read_record(&directory.join(RECORD_FILE)).ok().flatten()
}

fn read_files(directory: &Path) -> Result<Option<PolicyFiles>> {
    let task_text = read_if_present(&directory.join(TASK_FILE))?;
    Ok(read_if_present(&directory.join(POLICY_FILE))?.map(|onnx| PolicyFiles { onnx, task_text }))
}

/// At no instant does `directory` hold a policy beside another task. The record is written last.
fn write_directory(directory: &Path, record: &PolicyRecord, files: Option<&PolicyFiles>) -> Result<()> {
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let (policy_path, task_path) = (directory.join(POLICY_FILE), directory.join(TASK_FILE));
    match files {
        None => remove_durably(&policy_path)?,
        Some(PolicyFiles { onnx, task_text }) => {
            if let Some(text) = task_text
                && read_if_present(&task_path)? != *task_text
            {
                remove_durably(&policy_path)?;
                write_if_changed(&task_path, text, PUBLIC_MODE)?;
            }
            write_if_changed(&policy_path, onnx, PUBLIC_MODE).inspect_err(|_| {
                // On a full disk a rollback must still end the policy that it replaces.
                if record.release.restored_release.is_some() {
                    remove_durably(&policy_path).ok();
                }
            })?;
        }
    }
    write_record(&directory.join(RECORD_FILE), record, PUBLIC_MODE)
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::Release;
    use tempfile::TempDir;

    use super::*;

    fn create_store() -> (PolicyStore, TempDir) {
        let directory = TempDir::new().unwrap();
        let config = SiteConfig { data_directory: directory.path().into(), ..SiteConfig::default() };
        (PolicyStore::new(&config), directory)
    }

    fn create_record(release: u64, version: u64) -> PolicyRecord {
        PolicyRecord { release: Release { release, version, ..Release::default() }, ..PolicyRecord::default() }
    }

    /// The policy file is the version's number.
    fn store_policy(store: &PolicyStore, record: &PolicyRecord) {
        let files = PolicyFiles { onnx: vec![record.release.version as u8], task_text: Some(b"task".into()) };
        store.store_latest(record, Some(&files)).unwrap();
    }

    fn read_installed_version(store: &PolicyStore) -> Option<u8> {
        read_files(&store.released_directory).unwrap().map(|files| files.onnx[0])
    }

    #[test]
    fn held_release_is_installed_only_when_approved() {
        let (store, _directory) = create_store();
        store_policy(&store, &create_record(1, 10));
        store.hold_releases().unwrap();
        store_policy(&store, &create_record(2, 20));
        assert!(store.approve_release(Some(1)).unwrap_err().to_string().contains("is 2, not 1"));
        assert_eq!(read_installed_version(&store), Some(10));
        store.approve_release(Some(2)).unwrap();
        store_policy(&store, &create_record(3, 30));
        assert_eq!(read_installed_version(&store), Some(20));
    }

    #[test]
    fn local_withdrawal_lasts_until_resumed() {
        let (store, _directory) = create_store();
        store_policy(&store, &create_record(1, 10));
        store.withdraw_policy().unwrap();
        store_policy(&store, &create_record(2, 20));
        assert_eq!(read_installed_version(&store), None);
        store.resume_releases().unwrap();
        assert_eq!(read_installed_version(&store), Some(20));
        store_policy(&store, &create_record(3, 30));
        assert_eq!(read_installed_version(&store), Some(30));
    }

    #[test]
    fn hold_does_not_keep_a_policy_that_the_alliance_took_back() {
        for (is_withdrawal, latest_version, expected) in [(true, 30, None), (false, 20, None), (false, 30, Some(20))] {
            let (store, _directory) = create_store();
            store_policy(&store, &create_record(2, 20));
            store.hold_releases().unwrap();
            store_policy(&store, &create_record(3, latest_version));
            let mut record = create_record(4, 10);
            record.release.is_withdrawal = is_withdrawal;
            record.release.restored_release = (!is_withdrawal).then_some(1);
            store_policy(&store, &record);
            assert_eq!(read_installed_version(&store), expected);
        }
    }

    #[test]
    fn unreadable_log_keeps_only_the_policy_of_the_same_release() {
        let (store, _directory) = create_store();
        store_policy(&store, &create_record(1, 10));
        store.store_log_problem(&create_record(1, 10)).unwrap();
        assert_eq!(read_installed_version(&store), Some(10));
        store.store_log_problem(&create_record(2, 20)).unwrap();
        assert_eq!(read_installed_version(&store), None);
    }
}
