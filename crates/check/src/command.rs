//! A reference check that the task supplies as an external command.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pessimist_nn::Policy;
use rustix::process::{Pid, Signal, kill_process_group};

use crate::inputs::{FileRole, InputFiles};
use crate::watchdog::Watchdog;

/// How much of the end of each output stream is read.
const OUTPUT_TAIL_BYTES: u64 = 1024;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Calls share the task directory, where a simulator may keep a scratch file. The lock is global because a cancelled
/// run's call can outlast the start of the next run.
static COMMAND_LOCK: Mutex<()> = Mutex::new(());

pub(crate) struct ExternalCommand {
    /// The program, then its arguments.
    arguments: Vec<String>,
    task_directory: PathBuf,
    timeout: Duration,
    inputs: Mutex<InputFiles>,
    pub is_cancelled: AtomicBool,
    /// Whether an input file has changed since the ID was computed.
    pub is_outdated: AtomicBool,
}

impl ExternalCommand {
    pub fn new(arguments: &[String], task_directory: &Path, timeout: Duration) -> Result<Self> {
        ensure!(!arguments.is_empty(), "reference.command must name a program");
        let task_directory = (task_directory.canonicalize())
            .with_context(|| format!("cannot open the task directory {}", task_directory.display()))?;
        let mut inputs = InputFiles::default();
        inputs.add_new_files(arguments, &task_directory, FileRole::Neighbor);
        Ok(Self::from_inputs(arguments.to_vec(), task_directory, timeout, inputs))
    }

    /// Returns the same command for the files as the last call found them.
    pub fn reload_inputs(&self) -> Self {
        Self::from_inputs(self.arguments.clone(), self.task_directory.clone(), self.timeout, self.lock_inputs().clone())
    }

    fn from_inputs(arguments: Vec<String>, task_directory: PathBuf, timeout: Duration, inputs: InputFiles) -> Self {
        let (inputs, is_cancelled, is_outdated) = (inputs.into(), false.into(), false.into());
        Self { arguments, task_directory, timeout, inputs, is_cancelled, is_outdated }
    }

    fn lock_inputs(&self) -> MutexGuard<'_, InputFiles> {
        self.inputs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Hashes the arguments and the input files, so that an edited script gets a new ID.
    pub fn compute_id(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        for argument in &self.arguments {
            hasher.update(blake3::hash(argument.as_bytes()).as_bytes());
        }
        self.lock_inputs().update_hasher(&mut hasher, &self.task_directory);
        format!("command-{}", &hasher.finalize().to_hex()[..16])
    }

    pub fn list_file_digests(&self) -> BTreeMap<String, String> {
        self.lock_inputs().list_digests(&self.task_directory)
    }

    pub fn record_unwatched_change(&self) -> Result<()> {
        self.lock_inputs().record_unwatched_change()?;
        self.is_outdated.store(true, Ordering::Relaxed);
        Ok(())
    }

    pub fn record_drift(&self) {
        self.is_outdated.fetch_or(self.lock_inputs().record_drift(), Ordering::Relaxed);
    }

    pub fn is_drift_ignored(&self) -> bool {
        self.lock_inputs().is_drift_ignored()
    }

    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        let _guard = COMMAND_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        // A copy, so that `compute_id` does not wait for the call.
        let mut inputs = self.lock_inputs().clone();
        let (score, has_changed) =
            inputs.watch_call(&self.arguments, &self.task_directory, || self.run_command(policy));
        *self.lock_inputs() = inputs;
        self.is_outdated.fetch_or(has_changed, Ordering::Relaxed);
        score
    }

    fn run_command(&self, policy: &Policy) -> Result<f64> {
        // Files, unlike pipes, need no reader while the command runs, and a background child cannot keep them open.
        let scratch_directory = tempfile::tempdir().context("cannot create a directory for the reference command")?;
        let [policy_path, stdout_path, stderr_path] =
            ["policy.onnx", "stdout", "stderr"].map(|name| scratch_directory.path().join(name));
        fs::write(&policy_path, policy.to_onnx()).with_context(|| format!("cannot write {}", policy_path.display()))?;
        let description = format!("the reference command {:?}", self.arguments);
        let is_cancelled = || self.is_cancelled.load(Ordering::Relaxed);
        ensure!(!is_cancelled(), "{description} was cancelled");
        let watchdog = Watchdog::spawn_process().context("cannot start /bin/sh for the reference command")?;
        let child = self
            .spawn_process(&watchdog, &policy_path, &stdout_path, &stderr_path)
            .with_context(|| format!("cannot start {description}"))?;
        let Some(status) = wait_with_timeout(child, self.timeout, is_cancelled)? else {
            ensure!(!is_cancelled(), "{description} was cancelled");
            let seconds = self.timeout.as_secs_f64();
            let message = format!("{description} did not finish within reference.timeout_seconds = {seconds}");
            bail!(io::Error::new(io::ErrorKind::TimedOut, message));
        };
        ensure!(status.success(), "{description} failed with {status}: {}", read_tail(&stderr_path)?);
        let output = read_tail(&stdout_path)?;
        let last_line = output.lines().next_back().unwrap_or_default().trim();
        last_line.parse().with_context(|| format!("{description} printed {last_line:?} on its last line, not a score"))
    }

    fn spawn_process(
        &self,
        watchdog: &Watchdog,
        policy_path: &Path,
        stdout_path: &Path,
        stderr_path: &Path,
    ) -> io::Result<Child> {
        let program = &self.arguments[0];
        // `current_dir` leaves it to the platform whether a relative program path is resolved before or after it.
        let mut command =
            Command::new(if program.contains('/') { self.task_directory.join(program) } else { program.into() });
        command
            .args(&self.arguments[1..])
            .arg(policy_path)
            .current_dir(&self.task_directory)
            .env("PESSIMIST_CHECK_SEED", "0")
            .stdin(Stdio::null())
            .stdout(File::create(stdout_path)?)
            .stderr(File::create(stderr_path)?);
        watchdog.watch_command(&mut command)?;
        command.spawn()
    }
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

fn read_tail(path: &Path) -> io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(OUTPUT_TAIL_BYTES)))?;
    file.take(OUTPUT_TAIL_BYTES).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim().to_owned())
}
