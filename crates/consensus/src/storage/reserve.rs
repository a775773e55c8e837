//! Raft's reserve on copy-on-write file systems, where even an overwrite needs a free block.
//!
//! btrfs can overwrite the Raft files in place. For ZFS, and for blocks that a snapshot shares, a file is deleted when
//! the disk is full. See `journal/bugs/fixed/cluster/bug-full-copy-on-write-disk.md`.

use std::fs::{self, File};
use std::io;

use pessimist_files::{PUBLIC_MODE, write_atomically};

use super::{DataDirectory, StorageResult};

const RESERVE_FILE: &str = "consensus.reserve";
/// The size of the reserve file, which is deleted when the disk is full.
const RESERVE_BYTES: usize = 32 << 20;
/// The free space that creating the reserve file requires, so that the file does not take back what its deletion freed.
const MIN_AVAILABLE_BYTES: u64 = 4 * RESERVE_BYTES as u64;
const BTRFS_TYPE: u32 = 0x9123_683e;
/// The `f_type` of btrfs, ZFS and bcachefs.
const COPY_ON_WRITE_TYPES: [u32; 3] = [BTRFS_TYPE, 0x2fc1_2fc1, 0xca45_1a4e];

/// btrfs accepts the flag only for an empty file. Other file systems refuse or ignore it.
pub fn disable_copy_on_write(_file: &File) {
    #[cfg(target_os = "linux")]
    if let Ok(flags) = rustix::fs::ioctl_getflags(_file) {
        rustix::fs::ioctl_setflags(_file, flags | rustix::fs::IFlags::NOCOW).ok();
    }
}

impl DataDirectory {
    /// Rewrites each Raft file that an earlier release or a copy has left without the flag. None may be open.
    #[cfg(target_os = "linux")]
    pub fn rewrite_copy_on_write_files(&self) -> io::Result<()> {
        let is_flag_set =
            |file: &File| rustix::fs::ioctl_getflags(file).is_ok_and(|flags| flags.contains(rustix::fs::IFlags::NOCOW));
        let directory = self.get_state_path();
        if u32::try_from(rustix::fs::statfs(&self.path)?.f_type) != Ok(BTRFS_TYPE) {
            return Ok(());
        }
        for path in [super::LOG_FILE, super::LEDGER_FILE].map(|name| directory.join(name)) {
            if !path.try_exists()? || is_flag_set(&File::open(&path)?) {
                continue;
            }
            pessimist_files::reload_path(&path)?;
            let mut copy = tempfile::Builder::new().prefix(super::TEMPORARY_PREFIX).tempfile_in(&directory)?;
            disable_copy_on_write(copy.as_file());
            // The wrapper keeps `io::copy` from asking the kernel to share the blocks.
            io::copy(&mut File::open(&path)?, &mut copy)?;
            copy.as_file().sync_data()?;
            copy.persist(path)?;
            pessimist_files::sync_directory(&directory)?;
        }
        Ok(())
    }

    /// Has no effect if the file exists, space is short, or the file system overwrites in place.
    pub fn create_reserve_file(&self) -> StorageResult<()> {
        let (path, statistics) =
            (self.path.join(RESERVE_FILE), rustix::fs::statfs(&self.path).map_err(io::Error::from)?);
        let is_needed = u32::try_from(statistics.f_type).is_ok_and(|kind| COPY_ON_WRITE_TYPES.contains(&kind));
        if is_needed && !path.try_exists()? && self.get_available_bytes()? >= MIN_AVAILABLE_BYTES {
            // Zeros would be compressed, and ZFS allocates nothing in advance.
            let mut bytes = vec![0; RESERVE_BYTES];
            rand::fill(&mut bytes[..]);
            write_atomically(&path, &bytes, PUBLIC_MODE)?;
        }
        Ok(())
    }

    pub fn delete_reserve_file(&self) -> StorageResult<()> {
        let path = self.path.join(RESERVE_FILE);
        if path.try_exists()? {
            fs::remove_file(path)?;
            tracing::warn!("the disk is full, so the Raft state continues in its reserve");
            // The blocks are free only after the file system's next commit, which a sync of the directory does not
            // force.
            #[cfg(target_os = "linux")]
            rustix::fs::syncfs(&self.lock).map_err(io::Error::from)?;
        }
        Ok(())
    }
}
