//! Tells the agent in which mode the plant uses its policy. Each live process locks a file beside the policy, so the
//! report ends with the process, however that ends.

use std::fs::File;
use std::path::{Path, PathBuf};

use pessimist_types::PlantMode;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, fcntl_getlk};

/// With several processes, the first of these modes is the plant's.
pub(crate) const MODES: [PlantMode; 3] = [PlantMode::Control, PlantMode::Advice, PlantMode::Shadow];

/// A process may have only one, since closing the file ends all of its locks on it.
pub struct ModeLock {
    _file: File,
}

fn get_lock_path(policy_path: &Path, mode: PlantMode) -> PathBuf {
    policy_path.with_extension(format!("{}.lock", mode.as_str()))
}

impl ModeLock {
    /// Returns `None` unless `policy_path` is in an agent's `released/`. A failure must not keep the plant from advice.
    pub fn acquire_lock(policy_path: &Path, mode: PlantMode) -> Option<Self> {
        let directory = std::path::absolute(policy_path).ok()?.parent()?.canonicalize().ok()?;
        directory.ends_with("released").then_some(())?;
        let path = get_lock_path(policy_path, mode);
        let lock_file = || {
            let file = File::open(&path).or_else(|_| File::create(&path).and_then(|_| File::open(&path)))?;
            fcntl_lock(&file, FlockOperation::NonBlockingLockShared)?;
            std::io::Result::Ok(Self { _file: file })
        };
        lock_file()
            .inspect_err(|error| tracing::warn!("cannot lock {}, so the mode is not reported: {error}", path.display()))
            .ok()
    }
}

/// Returns the mode of the running live process. It acquires no lock, so a paused agent blocks no live process.
pub fn find_plant_mode(policy_path: &Path) -> Option<PlantMode> {
    let is_locked = |file: File| fcntl_getlk(file, &Flock::from(FlockType::WriteLock)).is_ok_and(|lock| lock.is_some());
    MODES.into_iter().find(|&mode| File::open(get_lock_path(policy_path, mode)).is_ok_and(is_locked))
}
