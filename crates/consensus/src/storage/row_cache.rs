//! Each thread's recent reads of one ledger state.
//!
//! Every request of a site reads the same few rows several times. In redb, each such read locks the same pages, which
//! took a tenth of a busy node's CPU time.

use std::cell::RefCell;
use std::collections::HashMap;

/// The number of rows at which a thread's cache is cleared.
const MAX_ROW_COUNT: usize = 256;
/// The size of the largest value that is cached.
const MAX_VALUE_BYTES: usize = 2048;

#[derive(Default)]
struct RowCache {
    transaction_number: u64,
    rows: HashMap<Vec<u8>, Option<Vec<u8>>>,
}

thread_local! {
    static CACHE: RefCell<RowCache> = RefCell::default();
}

/// Returns the value of `key` after `transaction_number`. `read_row` reads it if this thread has not yet.
pub fn get_cached_row<E>(
    transaction_number: u64,
    key: &[u8],
    read_row: impl FnOnce() -> Result<Option<Vec<u8>>, E>,
) -> Result<Option<Vec<u8>>, E> {
    CACHE.with_borrow_mut(|cache| {
        if cache.transaction_number != transaction_number || cache.rows.len() == MAX_ROW_COUNT {
            cache.transaction_number = transaction_number;
            cache.rows.clear();
        }
        if let Some(value) = cache.rows.get(key) {
            return Ok(value.clone());
        }
        let value = read_row()?;
        if value.as_ref().is_none_or(|value| value.len() <= MAX_VALUE_BYTES) {
            cache.rows.insert(key.to_vec(), value.clone());
        }
        Ok(value)
    })
}
