//! The files in tmpfs that hold a site's lease and its last command until the next boot.
//!
//! A file's name has the cluster and the site, so no other site reads it. Its directory's name has the path of
//! `data_directory`, so that a copy of the site grants nothing to the original, and an account, since an account cannot
//! write to the directory of another.

use std::fs::{self, DirBuilder, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pessimist_files::PUBLIC_MODE;
use pessimist_types::Hash;
use rustix::process::geteuid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::BootTime;
use crate::history::HistoryHeader;
use crate::lease::StoredLease;
use crate::records::{read_record, write_record};
use crate::site_state::LocalHold;

const TMPFS_DIRECTORY: &str = "/dev/shm";
const DIRECTORY_PREFIX: &str = "pessimist-lease-";
const LEASE_FILE: &str = "lease.json";
/// The plant's last command. It has its own file, so that the agent and the command need no common lock.
const HOLD_FILE: &str = "hold.json";
/// In `data_directory`. Holds [`EndedLeases`].
const ENDED_LEASES_FILE: &str = "ended-leases.json";
const ROOT_USER_ID: u32 = 0;

/// Orders the files that different accounts have written.
#[derive(Serialize, Deserialize)]
struct Timestamped<T> {
    written_at: BootTime,
    #[serde(flatten)]
    contents: T,
}

/// The directories of other accounts from which a lease could not be removed. A later lease in one of them applies.
#[derive(Serialize, Deserialize)]
struct EndedLeases {
    ended_at: BootTime,
    directories: Vec<PathBuf>,
}

#[derive(Clone)]
pub(crate) struct LeaseDirectory {
    data_directory: PathBuf,
    path_hash: Hash,
    /// Absent if neither the history nor the credentials name the site. It then has no lease, and stores nothing.
    identity: Option<HistoryHeader>,
}

impl LeaseDirectory {
    /// The name depends only on the path of `data_directory`, and not on the disk or the link's target that is there.
    pub fn new(data_directory: &Path, identity: Option<HistoryHeader>) -> Self {
        let absolute = std::path::absolute(data_directory).unwrap_or_default();
        let resolve_parent = || Some(absolute.parent()?.canonicalize().ok()?.join(absolute.file_name()?));
        let data_directory = resolve_parent().or_else(|| absolute.canonicalize().ok()).unwrap_or(absolute);
        Self { path_hash: Hash::digest_bytes(data_directory.as_os_str().as_encoded_bytes()), data_directory, identity }
    }

    pub(crate) fn get_directory_path(&self, user_id: u32) -> PathBuf {
        format!("{TMPFS_DIRECTORY}/{DIRECTORY_PREFIX}{:.32}-{user_id}", self.path_hash).into()
    }

    fn get_file_name(&self, suffix: &str) -> Option<String> {
        Some(format!("{:.32}-{suffix}", self.identity.as_ref()?.compute_hash()))
    }

    /// Returns the account whose directory this process writes, and the owner of `data_directory`. The owner can change
    /// with a mount, so only root writes to the directory of that account.
    fn list_user_ids(&self) -> [u32; 2] {
        let metadata = self.data_directory.ancestors().find_map(|path| path.metadata().ok());
        let owner = metadata.map_or(ROOT_USER_ID, |metadata| metadata.uid());
        [if geteuid().is_root() { owner } else { geteuid().as_raw() }, owner]
    }

    /// Every user can create a directory in `/dev/shm`, but only the site's account and root may grant a lease.
    fn check_owner(&self, path: &Path) -> Result<()> {
        let owner = fs::symlink_metadata(path)?.uid();
        let is_trusted = owner == ROOT_USER_ID || self.list_user_ids().contains(&owner);
        ensure!(is_trusted, "{} belongs to user {owner}, who does not own data_directory", path.display());
        Ok(())
    }

    fn read_newest_file<T: DeserializeOwned>(&self, suffix: &str, mut user_ids: Vec<u32>) -> Option<T> {
        let name = self.get_file_name(suffix)?;
        user_ids.dedup();
        let is_ended = |directory: &PathBuf, written_at: &BootTime| {
            let ended = read_record::<EndedLeases>(&self.data_directory.join(ENDED_LEASES_FILE)).ok().flatten();
            ended.is_some_and(|EndedLeases { ended_at, directories }| {
                directories.contains(directory)
                    && ended_at.measure_age().is_some()
                    && written_at.get_uptime_ms() < ended_at.get_uptime_ms()
            })
        };
        let directories = user_ids.into_iter().map(|user_id| self.get_directory_path(user_id));
        let files = directories.filter(|directory| self.check_owner(directory).is_ok()).filter_map(|directory| {
            let file = read_record::<Timestamped<T>>(&directory.join(&name)).ok()??;
            (suffix != LEASE_FILE || !is_ended(&directory, &file.written_at)).then_some(file)
        });
        files.max_by_key(|file| file.written_at.get_uptime_ms()).map(|file| file.contents)
    }

    fn create_directory(&self) -> Result<PathBuf> {
        let [user_id, _] = self.list_user_ids();
        let path = self.get_directory_path(user_id);
        match DirBuilder::new().mode(0o755).create(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return self.check_owner(&path).map(|()| path),
            result => result.with_context(|| format!("cannot create {}", path.display()))?,
        }
        // `control` may run as another user, whatever the agent's umask is.
        fs::set_permissions(&path, Permissions::from_mode(0o755))?;
        chown(&path, Some(user_id), None)?;
        Ok(path)
    }

    /// After a failure the earlier lease ends, since it may permit what `contents` forbids.
    fn write_file(&self, suffix: &str, contents: &impl Serialize) -> Result<()> {
        let name = self.get_file_name(suffix).context("neither data_directory nor the credentials name the site")?;
        let file = Timestamped { written_at: BootTime::read_now(), contents };
        let result = self.create_directory().and_then(|path| write_record(&path.join(name), &file, PUBLIC_MODE));
        result.inspect_err(|_| self.remove_lease())
    }

    /// Ignores errors. The removal fails only without a lease, or for a user who is not the site's.
    pub(crate) fn remove_lease(&self) {
        let Some(name) = self.get_file_name(LEASE_FILE) else { return };
        for user_id in self.list_user_ids() {
            fs::remove_file(self.get_directory_path(user_id).join(&name)).ok();
        }
    }

    /// Ends this site's leases for other paths and accounts, where no agent may be left to apply a withdrawal.
    pub(crate) fn remove_other_leases(&self) {
        let Some(name) = self.get_file_name(LEASE_FILE) else { return };
        let own_paths = self.list_user_ids().map(|user_id| self.get_directory_path(user_id));
        let mut directories = Vec::new();
        for entry in fs::read_dir(TMPFS_DIRECTORY).into_iter().flatten().flatten() {
            if own_paths.contains(&entry.path()) {
                // A live process of release 0.4.0 reads this name, which no agent updates.
                fs::remove_file(entry.path().join(LEASE_FILE)).ok();
            } else if entry.file_name().to_string_lossy().starts_with(DIRECTORY_PREFIX)
                && entry.file_type().is_ok_and(|file_type| file_type.is_dir())
            {
                let path = entry.path().join(&name);
                directories.extend((fs::remove_file(&path).is_err() && path.exists()).then(|| entry.path()));
            }
        }
        // The lease of an earlier owner would apply again if `data_directory` returned to that account.
        if !directories.is_empty() {
            let ended = EndedLeases { ended_at: BootTime::read_now(), directories };
            write_record(&self.data_directory.join(ENDED_LEASES_FILE), &ended, PUBLIC_MODE)
                .unwrap_or_else(|error| tracing::warn!("cannot end the lease of another account: {error:#}"));
        }
    }

    pub(crate) fn read_lease(&self) -> Option<StoredLease> {
        self.read_newest_file(LEASE_FILE, self.list_user_ids().into())
    }

    pub(crate) fn write_lease(&self, lease: &StoredLease) -> Result<()> {
        self.write_file(LEASE_FILE, lease).context("cannot store the lease, so no policy acts")
    }

    /// Root writes to its own directory while the disk is unmounted.
    pub(crate) fn read_hold(&self) -> Option<LocalHold> {
        let user_ids = [&self.list_user_ids()[..], &[ROOT_USER_ID]].concat();
        // The file of release 0.4.0 names no site, so it counts only as a restriction that nothing else has stored.
        let read_earlier_file = |&user_id: &u32| {
            let directory = self.get_directory_path(user_id);
            let hold: LocalHold = read_record(&directory.join(HOLD_FILE)).ok()??;
            (self.check_owner(&directory).is_ok() && !hold.is_confirmed && hold.hold.is_held).then_some(hold)
        };
        self.read_newest_file(HOLD_FILE, user_ids.clone()).or_else(|| user_ids.iter().find_map(read_earlier_file))
    }

    pub(crate) fn write_hold(&self, hold: &LocalHold) -> Result<()> {
        self.write_file(HOLD_FILE, hold)
    }

    /// Removes this site's files. Another site may use the same directory.
    pub(crate) fn remove_files(&self) -> Result<()> {
        for directory in self.list_user_ids().map(|user_id| self.get_directory_path(user_id)) {
            for name in [LEASE_FILE, HOLD_FILE].into_iter().filter_map(|suffix| self.get_file_name(suffix)) {
                match fs::remove_file(directory.join(name)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    result => result.with_context(|| format!("cannot clear {}", directory.display()))?,
                }
            }
            fs::remove_dir(directory).ok();
        }
        Ok(())
    }
}
