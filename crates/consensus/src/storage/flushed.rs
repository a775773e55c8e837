//! Reads redb without visiting a page outside the ledger table that the key belongs to.
//!
//! A lookup of an absent key visits the next row's page. A list with an entry for each site fills a page of megabytes,
//! which redb's full cache never keeps. So each poll of a large fleet read such a list from the file again.

use std::collections::HashMap;
use std::ops::Bound;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::RwLock;
use pessimist_ledger::{Order, TaskId};
use redb::ReadableTable;

use super::fault::StorageResult;
use super::table::{ReadRows, ReadTable, Row, verify_checksum};

pub type RowIterator<'a> = Box<dyn Iterator<Item = StorageResult<Row>> + 'a>;
/// The first and the last key with one prefix, if there is any.
type KeyBounds = Option<Arc<[Vec<u8>; 2]>>;

/// redb's rows after one flush.
pub struct FlushedTable {
    table: ReadTable,
    bounds_by_prefix: RwLock<HashMap<Vec<u8>, KeyBounds>>,
}

/// Returns the bytes of `key` up to its ledger table's prefix. Any choice gives the same rows.
fn find_prefix(key: &[u8]) -> Option<&[u8]> {
    let suffix_length = TaskId::split_key(key.get(1..)?).1.len().checked_sub(1)?;
    Some(&key[..key.len() - suffix_length]).filter(|prefix| prefix.last() != Some(&u8::MAX))
}

/// Returns the smallest key after all keys that begin with `prefix`.
fn compute_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let mut end = prefix.to_vec();
    *end.last_mut().expect("a prefix has at least two bytes") += 1;
    end
}

impl FlushedTable {
    pub fn new(table: ReadTable) -> Self {
        Self { table, bounds_by_prefix: RwLock::default() }
    }

    fn get_bounds(&self, prefix: &[u8]) -> StorageResult<KeyBounds> {
        if let Some(bounds) = self.bounds_by_prefix.read().get(prefix) {
            return Ok(bounds.clone());
        }
        let end = compute_prefix_end(prefix);
        let mut rows = self.table.scan_rows(prefix, &end)?.map_ok(|(key, _)| key);
        let (first, last) = (rows.next().transpose()?, rows.next_back().transpose()?);
        let bounds = first.map(|first| Arc::new([first.clone(), last.unwrap_or(first)]));
        self.bounds_by_prefix.write().insert(prefix.to_vec(), bounds.clone());
        Ok(bounds)
    }

    pub fn get_row(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        if let Some(prefix) = find_prefix(key)
            && self.get_bounds(prefix)?.is_none_or(|bounds| key < &bounds[0][..] || key > &bounds[1][..])
        {
            return Ok(None);
        }
        self.table.get_row(key)
    }

    /// Returns the rows with `start <= key < end`.
    pub fn scan_rows<'a>(&'a self, start: &'a [u8], end: &'a [u8], order: Order) -> StorageResult<RowIterator<'a>> {
        let Some(prefix) = find_prefix(start).filter(|prefix| end <= &compute_prefix_end(prefix)[..]) else {
            return Ok(order_rows(self.table.scan_rows(start, end)?, order));
        };
        let bounds = self.get_bounds(prefix)?;
        let Some(bounds) = bounds.filter(|bounds| start < end && start <= &bounds[1][..] && &bounds[0][..] < end)
        else {
            return Ok(Box::new(std::iter::empty()));
        };
        let [first, last] = bounds.each_ref().map(Vec::as_slice);
        let end = if end > last { Bound::Included(last) } else { Bound::Excluded(end) };
        let rows = self.table.range((Bound::Included(start.max(first)), end))?.map(|row| {
            let (key, stored) = row?;
            Ok((key.value().to_vec(), verify_checksum(key.value(), stored.value())?))
        });
        // redb would visit the next page to find that the range has ended.
        let final_key = if order == Order::Ascending { last } else { first }.to_vec();
        let has_successor = move |row: &StorageResult<Row>| !row.as_ref().is_ok_and(|(key, _)| *key == final_key);
        Ok(Box::new(order_rows(rows, order).take_while_inclusive(has_successor)))
    }
}

fn order_rows<'a>(rows: impl DoubleEndedIterator<Item = StorageResult<Row>> + 'a, order: Order) -> RowIterator<'a> {
    if order == Order::Ascending { Box::new(rows) } else { Box::new(rows.rev()) }
}

#[cfg(test)]
mod tests {
    use redb::Durability;

    use super::*;
    use crate::storage::table::{Database, WriteTable, create_index_key, put_row};

    fn create_table(rows: &[Row]) -> (tempfile::TempDir, Database, FlushedTable) {
        let directory = tempfile::TempDir::new_in("/dev/shm").unwrap();
        let database = Database::create_file(&directory.path().join("table.redb")).unwrap();
        let put_rows = |table: &mut WriteTable| rows.iter().try_for_each(|(key, value)| put_row(table, key, value));
        database.run_transaction(Durability::Immediate, put_rows).unwrap();
        let table = FlushedTable::new(database.open_read_table().unwrap());
        (directory, database, table)
    }

    #[test]
    fn rows_are_those_of_redb_for_every_key_and_range() {
        let task_prefix = [&[2][..], &TaskId(7).qualify_key(&[4])].concat();
        let prefixes = [&[0][..], &[2, 3], &[2, 4], &[2, 5], &[2, 6], &[2, 128], &task_prefix, &[2, 255]];
        let suffixes = [&[][..], &[1], &[2], &[2, 0], &[255]];
        let keys = prefixes.iter().cartesian_product(suffixes).map(|(prefix, suffix)| [prefix, suffix].concat());
        let keys = keys.sorted().collect_vec();
        for step in [1, 2, 3, 7] {
            let rows = keys.iter().step_by(step).map(|key| (key.clone(), key.clone())).collect_vec();
            let (_directory, _database, table) = create_table(&rows);
            for (index, start) in keys.iter().enumerate() {
                assert_eq!(table.get_row(start).unwrap(), table.table.get_row(start).unwrap());
                for end in &keys[index..] {
                    let scan_rows = |order| table.scan_rows(start, end, order).unwrap().map(Result::unwrap);
                    let expected = rows.iter().filter(|(key, _)| (start..end).contains(&key)).cloned();
                    itertools::assert_equal(scan_rows(Order::Ascending), expected.clone());
                    itertools::assert_equal(scan_rows(Order::Descending), expected.rev());
                }
            }
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn repeated_reads_beside_large_rows_read_no_large_page() {
        let count_read_bytes = || {
            let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
            text.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
        };
        let large_value = vec![0; 900_000];
        let mut rows = vec![(vec![2, 12, 1], large_value.clone()), (vec![2, 72, 1], large_value.clone())];
        rows.extend((0..200).map(|index| (vec![2, 13, index], vec![0; 100])));
        // These fill the cache.
        rows.extend((0..20_000).map(|index| ([vec![2], create_index_key(90, index)].concat(), vec![0; 3000])));
        let (_directory, _database, table) = create_table(&rows);
        assert_eq!(table.scan_rows(&[2, 90], &[2, 91], Order::Ascending).unwrap().count(), 20_000);
        let measure_reads = |read_rows: &dyn Fn()| {
            read_rows();
            let start = count_read_bytes();
            (0..10).for_each(|_| read_rows());
            count_read_bytes() - start
        };
        let direct_bytes = measure_reads(&|| {
            assert_eq!(table.table.get_row(&[2, 71, 5]).unwrap(), None);
            assert_eq!(table.table.scan_rows(&[2, 13], &[2, 14]).unwrap().rev().count(), 200);
        });
        let bounded_bytes = measure_reads(&|| {
            assert_eq!(table.get_row(&[2, 71, 5]).unwrap(), None);
            assert_eq!(table.scan_rows(&[2, 13], &[2, 14], Order::Descending).unwrap().count(), 200);
        });
        assert!(direct_bytes > 10 * large_value.len(), "redb now caches large pages: {direct_bytes} bytes");
        assert!(bounded_bytes < large_value.len(), "{bounded_bytes} bytes, and {direct_bytes} without the bounds");
    }
}
