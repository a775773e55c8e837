//! Gives a command its own mounts, in which everything is read-only but what it may write.
//!
//! Landlock does not restrict a change of a file's mode or times, nor before Linux 6.2 its truncation. It also cannot
//! exempt a directory from the right to delete beneath `/dev/shm`.

use std::ffi::{CStr, CString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::ptr::null;
use std::sync::LazyLock;

use rustix::process::{chdir, getegid, geteuid};

/// Mounts `source`, with the mounts beneath it, at `target`.
pub struct Mount {
    pub source: PathBuf,
    pub target: PathBuf,
    pub is_writable: bool,
}

impl Mount {
    pub fn from_path(path: PathBuf, is_writable: bool) -> Self {
        Self { source: path.clone(), target: path, is_writable }
    }
}

/// Whether an unprivileged process may have its own mounts. A container's default profile forbids that.
pub static HAS_MOUNT_NAMESPACES: LazyLock<bool> = LazyLock::new(|| {
    let mut command = Command::new("/bin/sh");
    let mounts = vec![Mount::from_path("/".into(), false), Mount::from_path("/dev".into(), true)];
    add_mounts(command.args(["-c", ":"]), mounts, Path::new("/")).is_ok()
        && command.status().is_ok_and(|status| status.success())
});

fn check_result(result: impl Into<i64>) -> io::Result<()> {
    if result.into() < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn set_read_only(path: &CStr, is_read_only: bool, flags: libc::c_int) -> io::Result<()> {
    let (attr_set, attr_clr) = if is_read_only { (libc::MOUNT_ATTR_RDONLY, 0) } else { (0, libc::MOUNT_ATTR_RDONLY) };
    let attributes = libc::mount_attr { attr_set, attr_clr, propagation: 0, userns_fd: 0 };
    let (pointer, size_bytes) = (&raw const attributes, size_of_val(&attributes));
    // SAFETY: `path` is terminated, and `pointer` refers to `size_bytes` bytes.
    check_result(unsafe {
        libc::syscall(libc::SYS_mount_setattr, libc::AT_FDCWD, path.as_ptr(), flags, pointer, size_bytes)
    })
}

fn write_text(path: &CStr, text: &str) -> rustix::io::Result<usize> {
    rustix::io::write(rustix::fs::open(path, rustix::fs::OFlags::WRONLY, rustix::fs::Mode::empty())?, text.as_bytes())
}

/// Makes the child of `command` apply `mounts` in order, and then enter `working_directory`.
pub fn add_mounts(command: &mut Command, mounts: Vec<Mount>, working_directory: &Path) -> io::Result<()> {
    let convert_path = |path: &Path| CString::new(path.as_os_str().as_bytes());
    let convert_mount =
        |mount: &Mount| Ok((convert_path(&mount.source)?, convert_path(&mount.target)?, mount.is_writable));
    let mounts = mounts.iter().map(convert_mount).collect::<io::Result<Vec<_>>>()?;
    let working_directory = convert_path(working_directory)?;
    let [user_map, group_map] = [geteuid().as_raw(), getegid().as_raw()].map(|id| format!("{id} {id} 1"));
    let enter_namespace = move || {
        // SAFETY: the child has one thread, and no descriptor is affected.
        check_result(unsafe { libc::unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNS) })?;
        // Root without capabilities cannot map its ID. It then sees another number, with the same rights to files.
        for (path, text) in [
            (c"/proc/self/uid_map", &*user_map),
            (c"/proc/self/setgroups", "deny"),
            (c"/proc/self/gid_map", &*group_map),
        ] {
            write_text(path, text).ok();
        }
        for (source, target, is_writable) in &mounts {
            if **target != *c"/" {
                let flags = libc::MS_BIND | libc::MS_REC;
                // SAFETY: both paths are terminated, and a bind mount ignores the other pointers.
                check_result(unsafe { libc::mount(source.as_ptr(), target.as_ptr(), null(), flags, null()) })?;
            }
            if !is_writable {
                set_read_only(target, true, libc::AT_RECURSIVE)?;
            } else if set_read_only(target, false, libc::AT_RECURSIVE).is_err() {
                // A mount that is read-only for the node stays so, and fails the whole recursive call.
                set_read_only(target, false, 0).ok();
            }
        }
        Ok(chdir(&*working_directory)?)
    };
    // SAFETY: the closure makes only system calls and does not allocate, so it is safe between fork and exec.
    unsafe { command.pre_exec(enter_namespace) };
    Ok(())
}
