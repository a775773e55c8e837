//! A site policy of release 0.2.0 has no calibration. While it is held, a file beside it has that of a newer policy.

use std::path::{Path, PathBuf};

use pessimist_files::{read_versioned, write_versioned};
use pessimist_site_policy::SitePolicy;
use serde::{Deserialize, Serialize};

use super::{Calibration, FORMAT_VERSION, METADATA_KEY};

#[derive(Serialize, Deserialize)]
struct Supplement {
    task_hash: String,
    /// The calibration's JSON text, as in a policy's metadata.
    calibration: String,
}

pub(crate) fn get_supplement_path(policy_path: &Path) -> PathBuf {
    policy_path.with_extension("calibration.json")
}

/// Returns the calibration beside `policy_path`, if there is one for `task_hash`.
pub(crate) fn load_supplement(policy_path: &Path, task_hash: &str) -> anyhow::Result<Option<Calibration>> {
    let supplement: Option<Supplement> = read_versioned(&get_supplement_path(policy_path), 1..=FORMAT_VERSION)?;
    let supplement = supplement.filter(|supplement| supplement.task_hash == task_hash);
    supplement.map(|supplement| Calibration::from_json(&supplement.calibration)).transpose()
}

/// Stores the calibration of `newer_onnx` beside `policy_path`, if that policy has none and is for the same task.
pub fn supplement_calibration(policy_path: &Path, newer_onnx: &[u8]) -> anyhow::Result<()> {
    let held = SitePolicy::from_onnx(&std::fs::read(policy_path)?)?.metadata;
    let mut newer = SitePolicy::from_onnx(newer_onnx)?.metadata;
    if !held.contains_key(METADATA_KEY)
        && let Some(task_hash) = newer.remove("task_hash").filter(|hash| Some(hash) == held.get("task_hash"))
        && let Some(calibration) = newer.remove(METADATA_KEY)
    {
        write_versioned(&get_supplement_path(policy_path), FORMAT_VERSION, &Supplement { task_hash, calibration })?;
    }
    Ok(())
}
