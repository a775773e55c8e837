//! Writes the log to standard error without letting a stalled reader stop the process.
//!
//! A caller normally waits for its line, so that an exit or a kill loses none. A purely asynchronous writer would.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

/// After this wait, callers stop waiting until the queue has been written.
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
/// Further lines are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 10_000;

/// Receives the lines of hosted sites, instead of standard error.
pub static SITE_LOG_DIRECTORY: OnceLock<PathBuf> = OnceLock::new();
static IS_STALLED: AtomicBool = AtomicBool::new(false);
/// Takes a line, and a sender that is dropped once the line is written.
static QUEUE: LazyLock<SyncSender<(Vec<u8>, SyncSender<()>)>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel::<(Vec<u8>, _)>(MAX_QUEUED_LINE_COUNT);
    std::thread::spawn(move || {
        while let Ok(first_entry) = receiver.recv() {
            for (line, _completion) in [first_entry].into_iter().chain(receiver.try_iter()) {
                io::stderr().write_all(&line).ok();
            }
            IS_STALLED.store(false, Ordering::Relaxed);
        }
    });
    sender
});

/// `line` is a JSON object, or text.
fn add_site_label(line: &[u8], label: &str) -> Vec<u8> {
    match line.strip_prefix(b"{") {
        Some(fields) => [format!("{{\"site\":{},", serde_json::json!(label)).as_bytes(), fields].concat(),
        None => [format!("[{label}] ").as_bytes(), line].concat(),
    }
}

pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let label = pessimist_agent::get_hosted_site_label();
        if let Some((directory, label)) = SITE_LOG_DIRECTORY.get().zip(label.as_ref()) {
            let path = directory.join(format!("{label}.log"));
            let mut file = File::options().create(true).append(true).mode(pessimist_files::PRIVATE_MODE).open(path)?;
            return file.write_all(line).map(|()| line.len());
        }
        let (completion, receiver) = sync_channel(0);
        if QUEUE.try_send((label.map_or_else(|| line.into(), |label| add_site_label(line, &label)), completion)).is_ok()
            && !IS_STALLED.load(Ordering::Relaxed)
            && receiver.recv_timeout(WRITE_TIMEOUT) == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
        {
            IS_STALLED.store(true, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
