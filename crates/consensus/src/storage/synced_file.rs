//! Files that are changed in place, and what a failed fsync does to them.
//!
//! Linux reports a failed writeback once, and marks the unwritten pages clean. Reads then return bytes that the disk
//! lacks, and the next fsync succeeds without writing them.

use std::fs::File;
use std::io;

/// Makes the contents of `file` durable. After a failure, reads return what the disk holds.
pub fn sync_file(file: &File) -> io::Result<()> {
    file.sync_data().or_else(|error| evict_pages(file).and(Err(error)))
}

/// Makes reads return only durable bytes, even if an earlier process ignored a failed writeback or died before it.
pub fn reload_file(file: &File) -> io::Result<()> {
    // Dirty pages cannot be evicted.
    sync_file(file)?;
    evict_pages(file)
}

#[cfg(target_os = "linux")]
fn evict_pages(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

#[cfg(not(target_os = "linux"))]
fn evict_pages(_file: &File) -> io::Result<()> {
    Ok(())
}
