//! A file in memory-backed storage that lets a restarted process prove that its disk is current.
//!
//! It names the log's last transaction, and is updated before that transaction is acknowledged. It survives the process
//! but not the boot, and no copy of a disk includes it. Losing it is always safe: the node then recovers as after a
//! power loss. See `journal/decisions/cluster/runtime-record.md`.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use pessimist_ledger::NodeId;
use pessimist_protocol::runtime::get_system_time_ms;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::table::{decode_record, encode_record};
use crate::types::LogId;

const FORMAT_VERSION: u8 = 1;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const MOUNT_NAMESPACE_PATH: &str = "/proc/self/ns/mnt";
const TMPFS_MAGIC: u32 = 0x0102_1994;

/// What a node remembers across a restart of its process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuntimeState {
    pub node_id: NodeId,
    /// The log's last durable transaction. `None` for a log that only earlier releases have written.
    pub transaction_id: Option<u64>,
    /// Unused, like `retired_exclusion`. With both, a record of release 0.3.0 stays valid through an upgrade.
    retired_log_id: Option<LogId>,
    /// Whether the disk and `fence_log_id` cover everything that the node has acknowledged.
    pub is_recovered: bool,
    /// `rules::Fence::last_log_id`, until the node has caught up.
    pub fence_log_id: Option<LogId>,
    retired_exclusion: (u8, Vec<NodeId>, Vec<NodeId>),
    /// Increases with every recovery of `node_id`, on any machine. It is 0 before the first one of this boot.
    pub generation: u64,
    /// The highest generation heard of for each node. A higher one than `generation` for `node_id` means that a copy of
    /// the directory has run on another machine, which this machine's record cannot show.
    pub known_generations: BTreeMap<NodeId, u64>,
}

impl RuntimeState {
    pub fn mark_recovered(&mut self, fence_log_id: Option<LogId>) {
        (self.is_recovered, self.fence_log_id) = (true, fence_log_id);
        self.raise_generation();
    }

    pub fn raise_generation(&mut self) {
        // The clock orders two recoveries that have no running peer in common.
        self.generation = (self.get_known_generation() + 1).max(get_system_time_ms());
        self.known_generations.insert(self.node_id, self.generation);
    }

    pub fn merge_generations(&mut self, generations: impl IntoIterator<Item = (NodeId, u64)>) {
        for (id, generation) in generations {
            let known = self.known_generations.entry(id).or_default();
            *known = generation.max(*known);
        }
    }

    fn get_known_generation(&self) -> u64 {
        self.known_generations.get(&self.node_id).copied().unwrap_or(0)
    }

    pub fn is_superseded(&self) -> bool {
        self.has_later_generation(self.node_id, self.generation)
    }

    pub fn has_later_generation(&self, id: NodeId, generation: u64) -> bool {
        self.known_generations.get(&id).is_some_and(|&known| known > generation)
    }
}

/// A record is valid only in the file, and during the boot, in which it was written, so that a copy of it proves nothing.
#[derive(Clone, Serialize, Deserialize)]
struct Origin {
    boot_id: String,
    inode: u64,
    data_directory: String,
    /// Where `data_directory` resolves. A sandboxed service gets a new one at each start, so validity ignores it.
    mount_namespace: Option<PathBuf>,
}

impl Origin {
    fn is_same_file(&self, other: &Self) -> bool {
        (&self.boot_id, self.inode, &self.data_directory) == (&other.boot_id, other.inode, &other.data_directory)
    }

    /// A directory that this process cannot see may exist in another mount namespace.
    fn is_directory_deleted(&self) -> bool {
        self.mount_namespace == get_mount_namespace() && matches!(fs::exists(&self.data_directory), Ok(false))
    }
}

fn get_mount_namespace() -> Option<PathBuf> {
    fs::read_link(MOUNT_NAMESPACE_PATH).ok()
}

/// By default it has no file, and lasts as long as the process.
#[derive(Default)]
pub struct RuntimeRecord {
    state: Mutex<RuntimeState>,
    file: Option<(File, Origin)>,
}

/// Commands such as `restore` and the service must find the same record, so this depends only on the user.
pub fn get_runtime_directory() -> PathBuf {
    format!("/dev/shm/pessimist-{}", rustix::process::geteuid().as_raw()).into()
}

/// A node at a voter's address proves to the peers that the voter is gone, so it must also replace that voter's record.
pub fn get_runtime_record_path(runtime_directory: &Path, consensus_address: &str) -> PathBuf {
    runtime_directory.join(consensus_address.replace('/', "_"))
}

impl RuntimeRecord {
    pub fn open_file(path: &Path, data_directory: &Path) -> io::Result<Self> {
        prepare_directory(path.parent().expect("path is inside a directory"))?;
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let origin = Origin {
            boot_id: fs::read_to_string(BOOT_ID_PATH)?,
            inode: file.metadata()?.ino(),
            data_directory: data_directory.canonicalize()?.to_string_lossy().into(),
            mount_namespace: get_mount_namespace(),
        };
        let stored = read_record(path).filter(|(stored_origin, _)| stored_origin.is_same_file(&origin));
        let state = stored.map(|(_, state)| state).unwrap_or_default();
        write_record(&file, &origin, &state)?;
        Ok(Self { state: state.into(), file: Some((file, origin)) })
    }

    pub fn read_state<T>(&self, query: impl FnOnce(&RuntimeState) -> T) -> T {
        query(&self.state.lock().expect("no holder panics"))
    }

    pub fn update_state(&self, update: impl FnOnce(&mut RuntimeState)) {
        let mut state = self.state.lock().expect("no holder panics");
        let previous = state.clone();
        update(&mut state);
        if *state != previous
            && let Some((file, origin)) = &self.file
            && write_record(file, origin, &state).is_err()
        {
            // The outdated record would match an old disk.
            file.set_len(0).expect("truncating an open file on a tmpfs needs no resources");
        }
    }
}

fn write_record(file: &File, origin: &Origin, state: &RuntimeState) -> io::Result<()> {
    let body = ByteBuf::from(encode_record(&(origin, state)));
    file.write_all_at(&encode_record(&(FORMAT_VERSION, crc32fast::hash(&body), &body)), 0)
}

fn read_record(path: &Path) -> Option<(Origin, RuntimeState)> {
    let (version, checksum, body): (u8, u32, ByteBuf) = decode_record(&fs::read(path).ok()?).ok()?;
    (version == FORMAT_VERSION && checksum == crc32fast::hash(&body)).then(|| decode_record(&body).ok())?
}

/// Creates and checks `directory`, and deletes the records of data directories that no longer exist.
fn prepare_directory(directory: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(directory) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let metadata = fs::symlink_metadata(directory)?;
    if !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other("its directory must belong to this user, and be writable by no other"));
    }
    if u32::try_from(rustix::fs::statfs(directory)?.f_type) != Ok(TMPFS_MAGIC) {
        return Err(io::Error::other("its directory is not on a tmpfs"));
    }
    for path in fs::read_dir(directory)?.flatten().map(|entry| entry.path()) {
        if read_record(&path).is_some_and(|(origin, _)| origin.is_directory_deleted()) {
            // Another node may have deleted it first.
            fs::remove_file(path).ok();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tempfile::TempDir;

    use super::*;

    fn is_recovered(path: &Path, data_directory: &Path) -> bool {
        RuntimeRecord::open_file(path, data_directory).unwrap().read_state(|state| state.is_recovered)
    }

    #[test]
    fn record_is_valid_only_in_its_file_and_for_its_directory() {
        let (runtime, data) = (TempDir::new_in("/dev/shm").unwrap(), TempDir::new().unwrap());
        let [path, copy_path] = ["original", "copy"].map(|name| runtime.path().join(name));
        let mark_recovered =
            || RuntimeRecord::open_file(&path, data.path()).unwrap().update_state(|state| state.mark_recovered(None));
        mark_recovered();
        assert!(is_recovered(&path, data.path()));
        fs::copy(&path, &copy_path).unwrap();
        assert!(!is_recovered(&copy_path, data.path()));
        assert!(!is_recovered(&path, runtime.path()));

        mark_recovered();
        let mut bytes = fs::read(&path).unwrap();
        // The file can end with bytes of an earlier, longer record, which no checksum covers.
        let record_length = bytes.len() - postcard::take_from_bytes::<(u8, u32, ByteBuf)>(&bytes).unwrap().1.len();
        bytes[record_length - 1] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert!(!is_recovered(&path, data.path()));

        drop(data);
        RuntimeRecord::open_file(&copy_path, runtime.path()).unwrap();
        assert!(!path.exists(), "the record of a deleted data directory remains");
    }

    #[test]
    fn record_from_another_mount_namespace_is_valid_and_is_not_deleted() {
        let (runtime, data) = (TempDir::new_in("/dev/shm").unwrap(), TempDir::new().unwrap());
        let path = runtime.path().join("record");
        let write_foreign_record = || {
            let mut record = RuntimeRecord::open_file(&path, data.path()).unwrap();
            record.file.as_mut().unwrap().1.mount_namespace = Some("mnt:[1]".into());
            record.update_state(|state| state.mark_recovered(None));
        };
        write_foreign_record();
        assert!(is_recovered(&path, data.path()));

        write_foreign_record();
        drop(data);
        RuntimeRecord::open_file(&runtime.path().join("other"), runtime.path()).unwrap();
        assert!(path.exists(), "the record of a directory in another mount namespace was deleted");
    }

    #[test]
    fn directory_that_others_can_write_is_refused() {
        let runtime = TempDir::new_in("/dev/shm").unwrap();
        fs::set_permissions(runtime.path(), fs::Permissions::from_mode(0o777)).unwrap();
        let error = RuntimeRecord::open_file(&runtime.path().join("record"), runtime.path()).err().unwrap();
        assert!(error.to_string().contains("writable by no other"), "{error}");
    }
}
