//! Counts storage operations, which shows how costs grow without depending on a clock.

use std::cell::Cell;

use pessimist_ledger::*;

use crate::harness::*;

#[derive(Default)]
struct CountingStore {
    inner: MemoryStore,
    /// The number of entries read or written.
    entry_count: Cell<usize>,
}

impl ReadStore for CountingStore {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.entry_count.update(|count| count + 1);
        self.inner.get_value(key)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        self.inner
            .scan_range(start, end, order, limit)
            .inspect(|entries| self.entry_count.update(|count| count + entries.len()))
    }
}

impl Store for CountingStore {
    fn put_value(&mut self, key: &[u8], value: &[u8]) -> StoreResult<()> {
        self.entry_count.update(|count| count + 1);
        self.inner.put_value(key, value)
    }

    fn delete_key(&mut self, key: &[u8]) -> StoreResult<()> {
        self.entry_count.update(|count| count + 1);
        self.inner.delete_key(key)
    }
}

fn create_history(site_count: usize, round_count: usize) -> Harness<CountingStore> {
    let mut ledger = Harness::with_store(CountingStore::default(), site_count);
    ledger.start_run("task", u32::MAX);
    ledger.open_round();
    (0..round_count).for_each(|_| ledger.complete_round(0..site_count, 100.0));
    ledger.store.entry_count.take();
    ledger
}

#[test]
fn upload_costs_the_same_for_any_site_count() {
    let [small, large] = [10, 1000].map(|site_count| {
        let mut ledger = create_history(site_count, 1);
        ledger.record_uploads([0]);
        ledger.store.entry_count.get()
    });
    assert_eq!(small, large);
}

#[test]
fn round_costs_the_same_after_any_history() {
    let [short, long] = [1, 300].map(|round_count| {
        let mut ledger = create_history(10, round_count);
        ledger.complete_round(0..10, 100.0);
        ledger.store.entry_count.get()
    });
    assert_eq!(short, long);
}

#[test]
fn history_takes_under_170_bytes_per_upload() {
    let ledger = create_history(120, 100);
    let entries = ledger.store.scan_range(&[], &[u8::MAX], Order::Ascending, usize::MAX).unwrap();
    let bytes_per_upload = entries.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() / (120 * 100);
    println!("{bytes_per_upload} bytes per upload");
    assert!(bytes_per_upload < 170);
}
