//! Ends a command's process group when this process dies. The parent-death signal reaches only the direct child.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// The second `read` returns when the kernel closes this process's end of the pipe.
const SCRIPT: &str = r#"read group || exit; read _; kill -s KILL -- "-$group""#;

pub(crate) struct Watchdog(Child);

impl Watchdog {
    pub fn spawn_process() -> io::Result<Self> {
        let mut command = Command::new("/bin/sh");
        // In its own group, it gets no signal that a terminal sends to this process's.
        command.args(["-c", SCRIPT]).process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        command.spawn().map(Self)
    }

    /// Makes the child of `command` report its own process group, so that it never runs unwatched.
    pub fn watch_command(&self, command: &mut Command) -> io::Result<()> {
        let mut pipe = File::from(self.0.stdin.as_ref().expect("stdin is a pipe").as_fd().try_clone_to_owned()?);
        // SAFETY: the closure makes only system calls and does not allocate, so it is safe between fork and exec.
        unsafe { command.process_group(0).pre_exec(move || writeln!(pipe, "{}", std::process::id())) };
        Ok(())
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // The group has ended, and its ID may be reused, so the script must not reach its `kill`.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
