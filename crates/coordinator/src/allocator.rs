//! Makes small allocations cheap, and keeps the process's resident memory close to its live heap.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::block_cache::CachedMiMalloc;
use crate::ledger_reader::wait_for_change;
use crate::state::Coordinator;

/// The shortest time between two calls of `malloc_trim`.
const TRIM_INTERVAL: Duration = Duration::from_secs(1);
/// The size of the largest block that comes from mimalloc.
const MAX_SMALL_BYTES: usize = 32 << 10;

static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

/// The system's allocator, except that small blocks come from mimalloc after [`configure_allocator`].
///
/// Requests free their small blocks on other threads, which made glibc take a fifth of a busy node's CPU time. Other
/// commands stay with glibc, since mimalloc reserves 1 GiB of address space and an import may run under `ulimit -v`.
/// See journal/decisions/cluster/request-cost.md.
pub struct SplitAllocator;

fn uses_mimalloc(size_bytes: usize) -> bool {
    size_bytes <= MAX_SMALL_BYTES && IS_MIMALLOC_ENABLED.load(Ordering::Relaxed)
}

/// A small block can be from before `configure_allocator`.
fn is_from_mimalloc(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: The function accepts any address, and does not access it.
    uses_mimalloc(layout.size()) && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: Each block returns to the allocator that created it, since `IS_MIMALLOC_ENABLED` is never reset.
unsafe impl GlobalAlloc for SplitAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's contract is the same.
        unsafe { if uses_mimalloc(layout.size()) { CachedMiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's contract is the same.
        unsafe {
            if uses_mimalloc(layout.size()) { CachedMiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: The caller's contract is the same.
        unsafe {
            if is_from_mimalloc(block, layout) {
                CachedMiMalloc.dealloc(block, layout)
            } else {
                System.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller guarantees that `new_size` is valid for the alignment, and the two blocks are distinct.
        unsafe {
            match (is_from_mimalloc(block, layout), uses_mimalloc(new_size)) {
                (true, true) => CachedMiMalloc.realloc(block, layout, new_size),
                (false, false) => System.realloc(block, layout, new_size),
                _ => {
                    let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Enables mimalloc, and bounds the freed memory that glibc keeps.
///
/// Call this before starting threads: the ninth arena fixes the arena limit.
///
/// glibc raises its mmap threshold after each large free, and each thread's arena then keeps the models that passed
/// through it. With 20 MB uploads the leader grew past 1 GB in six rounds.
/// See journal/decisions/cluster/upload-path.md.
/// Each arena also keeps the scores: with 1,000 sites the leader grew to 2 GB. See journal/measurements/night-speed.md.
pub fn configure_allocator() {
    IS_MIMALLOC_ENABLED.store(true, Ordering::Relaxed);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_keeps_its_content_when_it_moves_between_the_allocators() {
        let mut layout = Layout::new::<[u64; 2]>();
        // SAFETY: `layout` is always that of `block`, which has at least 16 bytes.
        unsafe {
            let mut block = SplitAllocator.alloc_zeroed(layout);
            block.write(7);
            IS_MIMALLOC_ENABLED.store(true, Ordering::Relaxed);
            assert!(!is_from_mimalloc(block, layout));
            for size_bytes in [24, MAX_SMALL_BYTES, MAX_SMALL_BYTES + 1, 4 << 20, 16] {
                block = SplitAllocator.realloc(block, layout, size_bytes);
                layout = Layout::from_size_align(size_bytes, layout.align()).unwrap();
                assert_eq!(is_from_mimalloc(block, layout), size_bytes <= MAX_SMALL_BYTES);
                assert_eq!(block.cast::<[u8; 2]>().read(), [7, 0]);
            }
            SplitAllocator.dealloc(block, layout);
        }
    }
}
