//! A directory with a policy, its task and its record, which always describes that policy, also after a kill.
//!
//! Two files cannot be replaced in one step. So the new record is first stored as pending, with the hash of its policy,
//! and it is in effect from the instant at which the policy has that hash.

use std::path::PathBuf;

use anyhow::{Context, Result};
use pessimist_files::{PRIVATE_MODE, PUBLIC_MODE, inherit_owner, read_if_present, remove_durably, write_if_changed};
use pessimist_task::Task;
use pessimist_types::Hash;
use serde::{Deserialize, Serialize};

use crate::records::{PolicyRecord, read_record, write_record};

pub const POLICY_FILE: &str = "policy.onnx";
/// The shared policy of the latest derived release with the site's context. It has no safeguards, so no plant runs it.
pub const SHARED_POLICY_FILE: &str = "shared.onnx";
pub const TASK_FILE: &str = "task.toml";
pub(crate) const RECORD_FILE: &str = "release.json";
const PENDING_RECORD_FILE: &str = "pending-release.json";

/// A site policy and the task that it belongs to.
pub struct PolicyFiles {
    pub onnx: Vec<u8>,
    pub task_text: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
struct PendingRecord {
    policy_hash: Hash,
    record: PolicyRecord,
}

pub fn compute_task_hash(text: &[u8]) -> Option<Hash> {
    Task::parse_toml(str::from_utf8(text).ok()?).ok()?.compute_hash().parse().ok()
}

/// The caller of a method that writes must exclude other writers.
#[derive(Clone)]
pub struct PolicyDirectory(pub PathBuf);

impl PolicyDirectory {
    pub fn has_policy(&self) -> Result<bool> {
        Ok(self.0.join(POLICY_FILE).try_exists()?)
    }

    pub(crate) fn read_task_hash(&self) -> Option<Hash> {
        compute_task_hash(&read_if_present(&self.0.join(TASK_FILE)).ok()??)
    }

    pub(crate) fn read_record(&self) -> Result<Option<PolicyRecord>> {
        self.read_pending_record()?.map_or_else(|| read_record(&self.0.join(RECORD_FILE)), |record| Ok(Some(record)))
    }

    /// A damaged record must not keep the agent from replacing it.
    pub(crate) fn read_valid_record(&self) -> Option<PolicyRecord> {
        self.read_record().ok().flatten()
    }

    /// Returns the pending record if it is in effect.
    fn read_pending_record(&self) -> Result<Option<PolicyRecord>> {
        let Ok(Some(PendingRecord { policy_hash, record })) = read_record(&self.0.join(PENDING_RECORD_FILE)) else {
            return Ok(None);
        };
        let onnx = read_if_present(&self.0.join(POLICY_FILE))?;
        Ok(onnx.filter(|onnx| Hash::digest_bytes(onnx) == policy_hash).map(|_| record))
    }

    pub fn read_files(&self) -> Result<Option<PolicyFiles>> {
        let task_text = read_if_present(&self.0.join(TASK_FILE))?;
        Ok(read_if_present(&self.0.join(POLICY_FILE))?.map(|onnx| PolicyFiles { onnx, task_text }))
    }

    /// At no instant does the directory hold a policy beside another task. Without `files`, the policy is removed
    /// before anything is written, so that a full disk cannot keep it.
    pub(crate) fn write_policy(&self, record: &PolicyRecord, files: Option<&PolicyFiles>) -> Result<()> {
        self.create_directory()?;
        let Some(PolicyFiles { onnx, task_text }) = files else {
            [POLICY_FILE, SHARED_POLICY_FILE].into_iter().try_for_each(|name| self.remove_file(name))?;
            return self.commit_record(record);
        };
        if let Some(interrupted) = self.read_pending_record()? {
            self.commit_record(&interrupted)?;
        }
        let (policy_path, task_path) = (self.0.join(POLICY_FILE), self.0.join(TASK_FILE));
        let stored_text = read_if_present(&task_path)?;
        if let Some(text) = task_text.as_ref().filter(|_| stored_text != *task_text) {
            // A policy fits every text with its task's hash.
            if stored_text
                .as_deref()
                .and_then(compute_task_hash)
                .is_none_or(|hash| Some(hash) != compute_task_hash(text))
            {
                self.remove_file(POLICY_FILE)?;
            }
            write_if_changed(&task_path, text, PUBLIC_MODE)?;
        }
        let pending = PendingRecord { policy_hash: Hash::digest_bytes(onnx), record: record.clone() };
        write_record(&self.0.join(PENDING_RECORD_FILE), &pending, PRIVATE_MODE)?;
        write_if_changed(&policy_path, onnx, PRIVATE_MODE)?;
        self.commit_record(record)
    }

    pub fn write_shared_policy(&self, onnx: &[u8]) -> Result<()> {
        self.create_directory()?;
        let path = self.0.join(SHARED_POLICY_FILE);
        write_if_changed(&path, onnx, PRIVATE_MODE).with_context(|| format!("cannot write {}", path.display()))
    }

    fn create_directory(&self) -> Result<()> {
        if self.0.is_dir() {
            return Ok(());
        }
        let result = std::fs::create_dir(&self.0).and_then(|()| inherit_owner(&self.0));
        result.with_context(|| format!("cannot create {}", self.0.display()))
    }

    fn commit_record(&self, record: &PolicyRecord) -> Result<()> {
        write_record(&self.0.join(RECORD_FILE), record, PRIVATE_MODE)?;
        // Root may run `policy approve`, and the service account must read the result.
        for path in [POLICY_FILE, TASK_FILE, RECORD_FILE].map(|name| self.0.join(name)) {
            if path.try_exists()? {
                inherit_owner(&path).with_context(|| format!("cannot change the owner of {}", path.display()))?;
            }
        }
        self.remove_file(PENDING_RECORD_FILE)
    }

    /// Removes the policy and its record. The states of the trial and the supervisor stay.
    pub fn remove_policy(&self) -> Result<()> {
        [POLICY_FILE, SHARED_POLICY_FILE, PENDING_RECORD_FILE, RECORD_FILE]
            .into_iter()
            .try_for_each(|name| self.remove_file(name))
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        let path = self.0.join(name);
        remove_durably(&path).with_context(|| format!("cannot remove {}", path.display()))
    }
}
