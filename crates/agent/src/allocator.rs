//! Lets the stages of a log's preprocessing reuse each other's memory. Otherwise glibc unmaps each large buffer, and
//! the page faults of the next one take over a tenth of a run.
//! See journal/decisions/learner/nightly-training-cost.md.

/// Keeps freed memory until a job on the log ends. Call this before starting threads.
pub(crate) fn retain_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (parameter, value) in [(libc::M_ARENA_MAX, 1), (libc::M_MMAP_MAX, 0), (libc::M_TRIM_THRESHOLD, -1)] {
        // SAFETY: `mallopt` only sets a parameter of the allocator.
        unsafe { libc::mallopt(parameter, value) };
    }
}

/// Returns all free pages to the system.
pub(crate) fn release_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` accesses no allocated memory.
    unsafe {
        libc::malloc_trim(0);
    }
}
