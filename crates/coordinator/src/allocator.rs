//! Keeps the process's resident memory close to its live heap.

use std::sync::Arc;
use std::time::Duration;

use crate::state::{Coordinator, wait_for_change};

const TRIM_INTERVAL: Duration = Duration::from_secs(1);

/// Bounds the freed memory that glibc keeps. Call this before starting threads: the ninth arena fixes the arena limit.
///
/// glibc raises its mmap threshold after each large free, and each thread's arena then keeps the models that passed
/// through it. With 20 MB uploads the leader grew past 1 GB in six rounds.
/// See journal/decisions/cluster/upload-path.md.
/// Each arena also keeps the scores: with 1,000 sites the leader grew to 2 GB. See journal/measurements/night-speed.md.
pub fn configure_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes the allocator's lock and accesses no memory of ours.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_ARENA_MAX, 8);
    }
}

/// Returns free pages to the system while the ledger is changing. The next round's evaluations are allocated in other
/// arenas than the last round's, so the leader would keep the pages of both.
/// See journal/decisions/cluster/replica-memory.md.
pub async fn release_freed_memory(coordinator: Arc<Coordinator>) {
    let mut status = coordinator.consensus.watch_status();
    loop {
        wait_for_change(&mut status).await;
        tokio::time::sleep(TRIM_INTERVAL).await;
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        // SAFETY: `malloc_trim` takes the allocator's locks and accesses no memory of ours.
        tokio::task::spawn_blocking(|| unsafe { libc::malloc_trim(0) }).await.ok();
    }
}
