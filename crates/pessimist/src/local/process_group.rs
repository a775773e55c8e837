//! Starts the cluster's processes, restarts those that die, and keeps cluster.json current.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use pessimist_coordinator::NodeConfig;
use pessimist_files::{PRIVATE_MODE, PUBLIC_MODE, write_atomically};
use pessimist_types::SiteId;
use rustix::process::{Pid, Signal, kill_process_group, setpriority_process};
use serde_json::json;

use super::progress::Progress;
use crate::agent::REVOKED_EXIT_STATUS;

const CLUSTER_FORMAT_VERSION: u32 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long the processes get to exit before they are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// A process that exits by itself this many times in a row, each within `STARTUP_DURATION`, will not recover.
const MAX_STARTUP_FAILURE_COUNT: u32 = 10;
const STARTUP_DURATION: Duration = Duration::from_secs(5);
/// The nice value of the site processes. They share this machine with Raft and scoring, which they must not starve.
const SITE_NICE_VALUE: i32 = 15;

#[derive(Clone)]
pub enum ProcessKind {
    Replica { address: String, data_directory: PathBuf, runtime_record_path: PathBuf },
    Shard { node: NodeConfig },
    Sites { ids: Vec<SiteId> },
}

#[derive(Clone)]
pub struct ProcessSpec {
    pub kind: ProcessKind,
    pub arguments: Vec<OsString>,
    pub log_path: PathBuf,
}

impl ProcessSpec {
    fn is_site(&self) -> bool {
        matches!(self.kind, ProcessKind::Sites { .. })
    }

    fn spawn_child(&self, executable: &Path) -> Result<Child> {
        let log = File::options().create(true).append(true).mode(PRIVATE_MODE).open(&self.log_path)?;
        let mut command = Command::new(executable);
        command.args(&self.arguments);
        // A separate process group keeps Ctrl-C from the children, which must outlive the run's cancellation.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let is_site = self.is_site();
        let configure_child = move || {
            #[cfg(target_os = "linux")]
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            if is_site {
                // Fails only if this process already has a lower priority.
                let _ = setpriority_process(None, SITE_NICE_VALUE);
            }
            Ok(())
        };
        // SAFETY: the closure makes only system calls, which are safe between fork and exec.
        unsafe { command.pre_exec(configure_child) };
        command.spawn().with_context(|| format!("cannot start {}", executable.display()))
    }

    /// Returns the last error that the process printed, with the path of its log.
    fn describe_failure(&self) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let last_error = log.rsplit_once("error: ").map_or(log.lines().last().unwrap_or_default(), |(_, text)| text);
        format!("{} (see {})", last_error.trim(), self.log_path.display())
    }
}

struct Process<'a> {
    spec: &'a ProcessSpec,
    child: Child,
    started_at: Instant,
    startup_failure_count: u32,
}

/// Stops its processes when dropped. It must stay on the main thread, whose death signals the children.
pub struct ProcessGroup<'a> {
    executable: PathBuf,
    cluster_path: PathBuf,
    progress: &'a Progress,
    processes: Vec<Process<'a>>,
}

impl<'a> ProcessGroup<'a> {
    pub fn new(output_directory: &Path, progress: &'a Progress) -> Result<Self> {
        let cluster_path = output_directory.join("cluster.json");
        Ok(Self { executable: std::env::current_exe()?, cluster_path, progress, processes: Vec::new() })
    }

    pub fn start_processes(&mut self, specs: &'a [ProcessSpec]) -> Result<()> {
        for spec in specs {
            let child = spec.spawn_child(&self.executable)?;
            self.processes.push(Process { spec, child, started_at: Instant::now(), startup_failure_count: 0 });
        }
        Ok(())
    }

    /// Awaits `future`, and restarts the processes that die meanwhile.
    pub async fn keep_running_during<T>(&mut self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let mut future = std::pin::pin!(future);
        loop {
            match tokio::time::timeout(POLL_INTERVAL, &mut future).await {
                Ok(result) => return result,
                Err(_) => self.poll_processes()?,
            }
        }
    }

    fn poll_processes(&mut self) -> Result<()> {
        let mut has_changed = self.remove_refused_sites()?;
        for process in &mut self.processes {
            if let Some(status) = process.child.try_wait()? {
                let name = process.spec.log_path.file_stem().unwrap_or_default().display();
                process.count_exit(status);
                if process.startup_failure_count >= MAX_STARTUP_FAILURE_COUNT {
                    bail!("{name} cannot start: {}", process.spec.describe_failure());
                }
                self.progress.print_line(format!("{name} stopped ({status}); restarting it"));
                process.child = process.spec.spawn_child(&self.executable)?;
                process.started_at = Instant::now();
                has_changed = true;
            }
        }
        if has_changed { self.write_cluster_file() } else { Ok(()) }
    }

    /// A restart cannot help an agent that the cluster refuses. Tells whether there was one.
    fn remove_refused_sites(&mut self) -> Result<bool> {
        let is_refused = |process: &mut Process| {
            let status = process.child.try_wait().ok().flatten();
            process.spec.is_site() && status.is_some_and(|status| status.code() == Some(REVOKED_EXIT_STATUS))
        };
        let refused: Vec<Process> = self.processes.extract_if(.., is_refused).collect();
        for Process { spec, .. } in &refused {
            if !self.processes.iter().any(|process| process.spec.is_site()) {
                bail!("no site can train: {}", spec.describe_failure());
            }
            let name = spec.log_path.file_stem().unwrap_or_default().display();
            self.progress.print_line(format!("warning: the cluster refuses {name}; continuing without it"));
        }
        Ok(!refused.is_empty())
    }

    pub fn write_cluster_file(&self) -> Result<()> {
        let (mut replicas, mut sites) = (Vec::new(), BTreeMap::new());
        for process in &self.processes {
            let pid = process.child.id();
            match &process.spec.kind {
                ProcessKind::Replica { address, data_directory, .. } => {
                    let data_directory = serde_json::to_value(data_directory)?;
                    replicas.push(json!({"pid": pid, "address": address, "data_directory": data_directory}));
                }
                ProcessKind::Shard { .. } => {}
                ProcessKind::Sites { ids } => sites.extend(ids.iter().map(|id| (id, json!({"pid": pid, "id": id})))),
            }
        }
        let sites: Vec<_> = sites.into_values().collect();
        let cluster = json!({"format_version": CLUSTER_FORMAT_VERSION, "replicas": replicas, "sites": sites});
        Ok(write_atomically(&self.cluster_path, &serde_json::to_vec_pretty(&cluster)?, PUBLIC_MODE)?)
    }

    /// Sends SIGTERM to the selected processes, and SIGKILL to those that remain after `STOP_TIMEOUT`.
    fn stop_processes(&mut self, is_selected: impl Fn(&ProcessSpec) -> bool) {
        let mut children: Vec<Child> =
            self.processes.extract_if(.., |process| is_selected(process.spec)).map(|process| process.child).collect();
        let deadline = Instant::now() + STOP_TIMEOUT;
        for signal in [Signal::TERM, Signal::KILL] {
            children.retain_mut(is_running);
            for child in &children {
                // Fails only if the group has just exited.
                let _ = kill_process_group(Pid::from_child(child), signal);
            }
            while children.iter_mut().any(is_running) && (signal == Signal::KILL || Instant::now() < deadline) {
                std::thread::sleep(Duration::from_millis(5));
            }
        }
    }

    pub fn stop_sites(&mut self) {
        self.stop_processes(ProcessSpec::is_site);
    }
}

fn is_running(child: &mut Child) -> bool {
    matches!(child.try_wait(), Ok(None))
}

impl Process<'_> {
    /// Death by a signal is a fault from outside, and is not counted as a failure to start.
    fn count_exit(&mut self, status: ExitStatus) {
        let is_startup_failure =
            status.code().is_some_and(|code| code != 0) && self.started_at.elapsed() < STARTUP_DURATION;
        self.startup_failure_count = if is_startup_failure { self.startup_failure_count + 1 } else { 0 };
    }
}

impl Drop for ProcessGroup<'_> {
    fn drop(&mut self) {
        self.stop_processes(|_| true);
        for process in &self.processes {
            // The node may have failed before it wrote its record.
            match &process.spec.kind {
                ProcessKind::Replica { runtime_record_path, .. } => _ = fs::remove_file(runtime_record_path),
                ProcessKind::Shard { node } => _ = fs::remove_file(node.get_runtime_record_path()),
                ProcessKind::Sites { .. } => {}
            }
        }
    }
}
