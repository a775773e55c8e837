//! Keeps the page cache of a file that is changed in place consistent with the disk.
//!
//! Linux reports a failed writeback once, and marks the unwritten pages clean. Reads then return bytes that the disk
//! lacks, and the next fsync succeeds without writing them. See `journal/decisions/cluster/failed-fsync.md`.

use std::fs::File;
use std::io;
use std::path::Path;

/// Makes the contents of `file`, which is open for reading and writing, durable.
///
/// After a failure, any write since the last success may be lost, and reads return what the disk holds.
pub fn sync_file(file: &File) -> io::Result<()> {
    // The next `reload_file` repeats a failed eviction, and the fsync's error names the cause.
    file.sync_data().inspect_err(|_| drop(evict_pages(file)))
}

/// Makes reads of `file` return what the disk holds, whatever an earlier process has left in the page cache.
pub fn reload_file(file: &File) -> io::Result<()> {
    // Dirty pages cannot be evicted. An error concerns the writes of an earlier process, which the eviction discards.
    file.sync_data().ok();
    evict_pages(file)
}

/// Like [`reload_file`]. Has no effect if there is no file at `path`.
pub fn reload_path(path: &Path) -> io::Result<()> {
    match File::options().read(true).write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => reload_file(&result?),
    }
}

#[cfg(target_os = "linux")]
fn evict_pages(file: &File) -> io::Result<()> {
    use std::os::unix::fs::FileExt;

    use fiemap::{Fiemap, FiemapExtentFlags};
    use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
    use rustix::io::Errno;

    fadvise(file, 0, None, Advice::DontNeed)?;
    // Until a remount, ext4 lists a block whose first write failed as awaiting allocation, and fails each read of it.
    // On the disk it is a hole. A file system without FIEMAP lists no extent.
    for extent in Fiemap::new(file).flatten().filter(|extent| extent.fe_flags.contains(FiemapExtentFlags::DELALLOC)) {
        let read_error = file.read_at(&mut [0], extent.fe_logical).err();
        if read_error.and_then(|error| Errno::from_io_error(&error)) == Some(Errno::IO) {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(file, flags, extent.fe_logical, extent.fe_length)?;
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn evict_pages(_file: &File) -> io::Result<()> {
    Ok(())
}
