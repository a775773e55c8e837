//! Writes the log to standard error without letting a stalled reader stop the process.
//!
//! A caller normally waits for its line, so that an exit or a kill loses none. A purely asynchronous writer would.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

/// After this wait, callers stop waiting until the queue has been written.
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
/// Further lines are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 10_000;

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

pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (completion, receiver) = sync_channel(0);
        if QUEUE.try_send((line.into(), completion)).is_ok()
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
