//! A reference check that the task supplies as an external command.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pessimist_nn::Policy;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Pid, Signal, kill_process_group};

use crate::sandbox::BundleCopy;
use crate::watchdog::Watchdog;
use crate::{Sandbox, TaskBundle};

/// How much of the end of each output stream is read.
const OUTPUT_TAIL_BYTES: u64 = 1024;
/// How much of the end of each output stream stays on the disk while the command runs.
const RETAINED_OUTPUT_BYTES: u64 = 1 << 20;
const SANDBOX_HINT: &str = " (a command can use only installed software, its task and sandbox.allowed_paths)";
const MOUNT_HINT: &str = " (each of sandbox.allowed_paths is a mount of its own; copy the file, or create it there)";
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A fork inherits the files that another thread is writing, and Linux refuses to execute a file that is open for writing.
static SPAWN_LOCK: Mutex<()> = Mutex::new(());

pub(crate) struct ExternalCommand {
    /// The program, then its arguments.
    pub arguments: Vec<String>,
    pub bundle: Arc<TaskBundle>,
    pub sandbox: Sandbox,
    pub timeout: Duration,
}

impl ExternalCommand {
    pub fn compute_id(&self) -> String {
        let mut hasher = blake3::Hasher::new_derive_key("pessimist reference command");
        hasher.update(&self.arguments.len().to_le_bytes());
        for argument in &self.arguments {
            hasher.update(blake3::hash(argument.as_bytes()).as_bytes());
        }
        self.bundle.hash_reference_files(&mut hasher);
        format!("command-{}", &hasher.finalize().to_hex()[..16])
    }

    /// Runs the command in a fresh copy of the bundle, so that no call depends on an earlier one.
    pub fn score_policy(&self, policy: &Policy, is_cancelled: impl Fn() -> bool) -> Result<f64> {
        let description = format!("the reference command {:?}", self.arguments);
        ensure!(!is_cancelled(), "{description} was cancelled");
        let (files, _watchdog, child) =
            self.spawn_process(policy).with_context(|| format!("cannot start {description}"))?;
        let Some(status) = wait_with_timeout(child, self.timeout, || {
            [&files.stdout, &files.stderr].into_iter().for_each(discard_old_output);
            is_cancelled()
        })?
        else {
            ensure!(!is_cancelled(), "{description} was cancelled");
            let seconds = self.timeout.as_secs_f64();
            let message = format!("{description} did not finish within reference.timeout_seconds = {seconds}");
            bail!(io::Error::new(io::ErrorKind::TimedOut, message));
        };
        let [stdout, stderr] = [&files.stdout, &files.stderr].map(read_tail);
        let (stdout, stderr) = (stdout?, stderr?);
        let hint = if ["Permission denied", "Read-only file system"].iter().any(|text| stderr.contains(text)) {
            SANDBOX_HINT
        } else if stderr.contains("Invalid cross-device link") {
            MOUNT_HINT
        } else {
            ""
        };
        ensure!(status.success(), "{description} failed with {status}: {stderr}{hint}");
        let last_line = stdout.lines().next_back().unwrap_or_default().trim();
        last_line.parse().with_context(|| format!("{description} printed {last_line:?} on its last line, not a score"))
    }

    fn spawn_process(&self, policy: &Policy) -> Result<(CallFiles, Watchdog, Child)> {
        let _guard = SPAWN_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        let copy = self.sandbox.copy_bundle(&self.bundle)?;
        let (call_directory, task_directory) = (copy.0.path(), copy.get_task_path());
        let policy_path = call_directory.join("policy.onnx");
        fs::write(&policy_path, policy.to_onnx()).with_context(|| format!("cannot write {}", policy_path.display()))?;
        // Files, unlike pipes, need no reader while the command runs, and a background child cannot keep them open.
        // They are read through these descriptors, since the command could replace a path with a link to a key.
        let create_output =
            |name| File::options().read(true).append(true).create_new(true).open(call_directory.join(name));
        let (stdout, stderr) = (create_output("stdout")?, create_output("stderr")?);
        let program = &self.arguments[0];
        // `current_dir` leaves it to the platform whether a relative program path is resolved before or after it.
        let mut command =
            Command::new(if program.contains('/') { task_directory.join(program) } else { program.into() });
        self.sandbox.confine_command(command.current_dir(&task_directory), call_directory)?;
        command
            .args(&self.arguments[1..])
            .arg(policy_path)
            .env("PESSIMIST_CHECK_SEED", "0")
            .env("TMPDIR", call_directory)
            // The node's credentials for the archive.
            .env_remove("AWS_SECRET_ACCESS_KEY")
            .env_remove("AWS_SESSION_TOKEN")
            .stdin(Stdio::null())
            .stdout(stdout.try_clone()?)
            .stderr(stderr.try_clone()?);
        let watchdog = Watchdog::spawn_process().context("cannot start /bin/sh")?;
        watchdog.watch_command(&mut command)?;
        let child = command.spawn().map_err(|error| {
            let hint = if error.kind() == io::ErrorKind::PermissionDenied { SANDBOX_HINT } else { "" };
            anyhow::anyhow!("{error}{hint}")
        })?;
        Ok((CallFiles { _copy: copy, stdout, stderr }, watchdog, child))
    }
}

struct CallFiles {
    _copy: BundleCopy,
    stdout: File,
    stderr: File,
}

/// Returns `None` after `timeout` or a cancellation. Either way, no process of the child's group survives.
fn wait_with_timeout(
    mut child: Child,
    timeout: Duration,
    is_cancelled: impl Fn() -> bool,
) -> io::Result<Option<ExitStatus>> {
    let process_group = Pid::from_child(&child);
    let (sender, receiver) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(move || sender.send(child.wait()));
        let start = Instant::now();
        let mut status = None;
        while status.is_none() && start.elapsed() < timeout && !is_cancelled() {
            status = receiver.recv_timeout(CANCELLATION_POLL_INTERVAL.min(timeout)).ok();
        }
        // This fails only if the group is already empty.
        let _ = kill_process_group(process_group, Signal::KILL);
        status.transpose()
    })
}

/// Frees the disk space of all but the end of `file`. A file system without holes keeps it until the call ends.
fn discard_old_output(file: &File) {
    let length = file.metadata().map_or(0, |metadata| metadata.len());
    fallocate(
        file,
        FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
        0,
        length.saturating_sub(RETAINED_OUTPUT_BYTES),
    )
    .ok();
}

fn read_tail(mut file: &File) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(OUTPUT_TAIL_BYTES)))?;
    file.take(OUTPUT_TAIL_BYTES).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim().to_owned())
}
