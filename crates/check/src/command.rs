//! A reference check that the task supplies as an external command.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pessimist_nn::Policy;
use rustix::process::{Pid, Signal, kill_process_group};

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
    pub is_cancelled: AtomicBool,
}

impl ExternalCommand {
    pub fn new(arguments: &[String], task_directory: &Path, timeout: Duration) -> Result<Self> {
        ensure!(!arguments.is_empty(), "reference.command must name a program");
        let task_directory = (task_directory.canonicalize())
            .with_context(|| format!("cannot open the task directory {}", task_directory.display()))?;
        Ok(Self { arguments: arguments.to_vec(), task_directory, timeout, is_cancelled: false.into() })
    }

    /// Hashes the arguments and the files that they name by a relative path, so that an edited script gets a new ID.
    pub fn compute_id(&self) -> Result<String> {
        let mut hasher = blake3::Hasher::new();
        for argument in &self.arguments {
            hasher.update(blake3::hash(argument.as_bytes()).as_bytes());
            let path = self.task_directory.join(argument);
            if Path::new(argument).is_relative() && path.is_file() {
                File::open(&path)
                    .and_then(|file| hasher.update_reader(file))
                    .with_context(|| format!("cannot read {}, which reference.command names", path.display()))?;
            }
        }
        Ok(format!("command-{}", &hasher.finalize().to_hex()[..16]))
    }

    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        // Files, unlike pipes, need no reader while the command runs, and a background child cannot keep them open.
        let scratch_directory = tempfile::tempdir().context("cannot create a directory for the reference command")?;
        let [policy_path, stdout_path, stderr_path] =
            ["policy.onnx", "stdout", "stderr"].map(|name| scratch_directory.path().join(name));
        fs::write(&policy_path, policy.to_onnx()).with_context(|| format!("cannot write {}", policy_path.display()))?;
        let description = format!("the reference command {:?}", self.arguments);
        let _guard = COMMAND_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        let is_cancelled = || self.is_cancelled.load(Ordering::Relaxed);
        ensure!(!is_cancelled(), "{description} was cancelled");
        let child = self
            .spawn_process(&policy_path, &stdout_path, &stderr_path)
            .with_context(|| format!("cannot start {description}"))?;
        let Some(status) = wait_with_timeout(child, self.timeout, is_cancelled)? else {
            ensure!(!is_cancelled(), "{description} was cancelled");
            bail!("{description} did not finish within reference.timeout_seconds = {}", self.timeout.as_secs_f64());
        };
        ensure!(status.success(), "{description} failed with {status}: {}", read_tail(&stderr_path)?);
        let output = read_tail(&stdout_path)?;
        let last_line = output.lines().next_back().unwrap_or_default().trim();
        last_line.parse().with_context(|| format!("{description} printed {last_line:?} on its last line, not a score"))
    }

    fn spawn_process(&self, policy_path: &Path, stdout_path: &Path, stderr_path: &Path) -> io::Result<Child> {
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
            .stderr(File::create(stderr_path)?)
            .process_group(0);
        // SAFETY: the closure makes one system call and does not allocate, so it is safe between fork and exec.
        #[cfg(target_os = "linux")]
        unsafe {
            // Outside our process group, the command would otherwise outlive a killed replica.
            command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
        }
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
