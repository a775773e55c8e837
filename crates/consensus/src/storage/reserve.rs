//! A file that is deleted when the disk is full, for file systems on which allocating inside the Raft files reserves
//! nothing. See `journal/bugs/open/bug-full-copy-on-write-disk.md`.

use std::fs;
use std::io;

use pessimist_files::{PUBLIC_MODE, write_atomically};

use super::{DataDirectory, StorageResult};

const RESERVE_FILE: &str = "consensus.reserve";
const RESERVE_BYTES: usize = 32 << 20;
/// The file must not take back the space that its deletion freed.
const MIN_AVAILABLE_BYTES: u64 = 4 * RESERVE_BYTES as u64;
/// The `f_type` of btrfs, ZFS and bcachefs.
const COPY_ON_WRITE_TYPES: [u32; 3] = [0x9123_683e, 0x2fc1_2fc1, 0xca45_1a4e];

impl DataDirectory {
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
            // The blocks are free only after the file system's next commit, which a sync of the directory does not force.
            #[cfg(target_os = "linux")]
            rustix::fs::syncfs(&self.lock).map_err(io::Error::from)?;
        }
        Ok(())
    }
}
