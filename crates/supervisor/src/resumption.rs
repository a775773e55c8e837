//! Tells the supervisor of a veto or withdrawal that began and ended while no advice was running.

use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::Timestamp;
use pessimist_files::{inherit_owner, read_versioned, write_versioned};
use serde::{Deserialize, Serialize};

use crate::SupervisorState;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Resumption {
    resumed_at_ms: u64,
}

fn get_resumption_path(policy_path: &Path) -> PathBuf {
    policy_path.with_extension("resumption.json")
}

/// Call it before a policy is written to `policy_path` while none there may act.
pub fn record_resumption(policy_path: &Path) -> anyhow::Result<()> {
    // Only a stored state has offsets that could outlast the interruption.
    if !SupervisorState::get_path(policy_path).try_exists()? {
        return Ok(());
    }
    let path = get_resumption_path(policy_path);
    write_versioned(
        &path,
        FORMAT_VERSION,
        &Resumption { resumed_at_ms: Timestamp::now().as_millisecond().max(0) as u64 },
    )?;
    // Root may run `policy resume`, and the service account must read the result.
    inherit_owner(&path).with_context(|| format!("cannot change the owner of {}", path.display()))
}

pub(crate) fn read_resumption_time(policy_path: &Path) -> anyhow::Result<Option<u64>> {
    let resumption: Option<Resumption> = read_versioned(&get_resumption_path(policy_path), 1..=FORMAT_VERSION)?;
    Ok(resumption.map(|resumption| resumption.resumed_at_ms))
}
