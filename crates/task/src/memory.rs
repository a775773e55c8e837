//! A trial allocation before work whose allocations abort on failure.

use std::collections::TryReserveError;

/// Fails unless `byte_count` bytes can be allocated. It touches none of them.
pub fn check_available_memory(byte_count: usize) -> Result<(), TryReserveError> {
    let mut buffer = Vec::<u8>::new();
    buffer.try_reserve_exact(byte_count)?;
    // The compiler may remove an unused allocation.
    std::hint::black_box(buffer);
    Ok(())
}
