//! Real write errors, on an ext4 volume whose sparse image is on a tmpfs that fills. The tests need root.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use pessimist_files::{AppendFile, reload_path, sync_file, write_atomically};
use tempfile::TempDir;

const PAGE_BYTES: usize = 4096;

struct ThinVolume(TempDir);

impl ThinVolume {
    fn try_create() -> Option<Self> {
        if !rustix::process::geteuid().is_root() || !Path::new("/dev/loop-control").exists() {
            eprintln!("skipped: the test needs root and loop devices");
            return None;
        }
        let volume = Self(TempDir::new().unwrap());
        // The journal and the static metadata stay allocated in the pool, since fstrim releases only free blocks.
        volume.run_script(
            "mkdir pool volume; mount -t tmpfs -o size=40M pool pool; truncate --size 32M pool/image
             mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 pool/image
             fallocate --length 32M pool/image; mount -o loop pool/image volume; fstrim volume",
        );
        Some(volume)
    }

    fn run_script(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(self.0.path()).status().unwrap();
        assert!(status.success(), "{script}");
    }

    fn get_path(&self) -> PathBuf {
        self.0.path().join("volume/file")
    }

    fn open_file(&self) -> File {
        File::options().read(true).write(true).create(true).truncate(false).open(self.get_path()).unwrap()
    }

    fn run_with_full_pool(&self, function: impl FnOnce()) {
        let filler_path = self.0.path().join("pool/filler");
        io::copy(&mut io::repeat(0), &mut File::create(&filler_path).unwrap()).unwrap_err();
        function();
        fs::remove_file(filler_path).unwrap();
    }

    /// Returns the file's contents, after checking that a remount does not change them.
    fn read_durable_contents(&self) -> Vec<u8> {
        let contents = fs::read(self.get_path()).unwrap();
        self.run_script("umount volume; mount -o loop pool/image volume");
        assert!(fs::read(self.get_path()).unwrap() == contents, "the page cache differed from the disk");
        contents
    }
}

impl Drop for ThinVolume {
    fn drop(&mut self) {
        Command::new("umount").args(["--lazy", "volume", "pool"]).current_dir(self.0.path()).status().ok();
    }
}

/// One test, because a shell that another thread starts would inherit the open files and keep their volume busy.
#[test]
fn no_write_is_visible_that_the_disk_lacks() {
    check_overwrite(|file, _| drop(sync_file(file).unwrap_err()));
    // An earlier process saw the error, and left the pages in the cache.
    check_overwrite(|file, path| {
        file.sync_data().unwrap_err();
        reload_path(path).unwrap();
    });
    // An earlier process died before its fsync.
    check_overwrite(|_, path| reload_path(path).unwrap());
    check_append();
    check_atomic_write();
}

fn check_overwrite(fail_writeback: fn(&File, &Path)) {
    let Some(volume) = ThinVolume::try_create() else { return };
    let file = volume.open_file();
    file.set_len(100 * PAGE_BYTES as u64).unwrap();
    file.write_all_at(&[1; PAGE_BYTES], 0).unwrap();
    sync_file(&file).unwrap();
    volume.run_with_full_pool(|| {
        file.write_all_at(&[2; 3 * PAGE_BYTES], 50 * PAGE_BYTES as u64).unwrap();
        fail_writeback(&file, &volume.get_path());
    });
    drop(file);
    assert!(volume.read_durable_contents() == [vec![1; PAGE_BYTES], vec![0; 99 * PAGE_BYTES]].concat());
}

fn check_append() {
    let Some(volume) = ThinVolume::try_create() else { return };
    let records = [1, 2, 3].map(|value| vec![value; 2 * PAGE_BYTES + 100]);
    let mut file = AppendFile::new(volume.open_file(), 0);
    file.append_durably(&records[0]).unwrap();
    volume.run_with_full_pool(|| {
        file.append_bytes(&records[1]).unwrap();
        file.append_durably(&records[2]).unwrap_err();
        file.append_durably(&records[2]).unwrap_err();
    });
    file.append_durably(&records[2]).unwrap();
    drop(file);
    assert!(volume.read_durable_contents() == records.concat());
}

fn check_atomic_write() {
    let Some(volume) = ThinVolume::try_create() else { return };
    write_atomically(&volume.get_path(), b"old", 0o600).unwrap();
    volume.run_with_full_pool(|| drop(write_atomically(&volume.get_path(), &[1; PAGE_BYTES], 0o600).unwrap_err()));
    assert_eq!(volume.read_durable_contents(), b"old");
}
