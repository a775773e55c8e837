//! Each thread's recent reads of one ledger state.
//!
//! Every request of a site reads the same few rows several times. In redb, each such read locks the same pages, which
//! took a tenth of a busy node's CPU time.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::{Arc, Weak};

use super::table::ReadTable;

/// The number of rows at which a thread's cache is cleared.
const MAX_ROW_COUNT: usize = 256;
/// The size of the largest value that is cached.
const MAX_VALUE_BYTES: usize = 2048;

#[derive(Default)]
struct RowCache {
    /// Reserves the table's address without keeping its transaction open.
    table: Weak<<ReadTable as std::ops::Deref>::Target>,
    rows: HashMap<Vec<u8>, Option<Vec<u8>>>,
}

thread_local! {
    static CACHE: RefCell<RowCache> = RefCell::default();
}

/// Returns the value of `key` in `table`, which never changes. `read_row` reads it if this thread has not yet.
pub fn get_cached_row<E>(
    table: &ReadTable,
    key: &[u8],
    read_row: impl FnOnce() -> Result<Option<Vec<u8>>, E>,
) -> Result<Option<Vec<u8>>, E> {
    CACHE.with_borrow_mut(|cache| {
        if cache.table.as_ptr() != Arc::as_ptr(table) || cache.rows.len() == MAX_ROW_COUNT {
            cache.table = Arc::downgrade(table);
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
