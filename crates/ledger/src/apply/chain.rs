//! Extends the chain of decisions with what a command has written. No handler needs to know about it.

use std::collections::BTreeMap;

use pessimist_types::Hash;

use super::{Ledger, Outcome};
use crate::tables::{
    CHAIN_HASHES, DECIDED_STATE, DECISION_RECORDS, GENERATIONS, REGISTRY, REPLACED_ROWS, SCHEDULE, SITES, STATE,
    UNRECORDED_ROWS, is_decision_key, list_decision_rows,
};
use crate::{
    ChainHead, DecisionRecord, Entry, Generation, LedgerState, Order, RECORD_PAGE_BYTES, ReadStore, RegistryEntry, Row,
    Site, SiteStatus, Store, StoreResult, TaskId, TaskView, encode_value,
};

/// A store that remembers the earlier value of each decision row that is written.
pub(super) struct RecordingStore<'a> {
    store: &'a mut dyn Store,
    earlier_values: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl ReadStore for RecordingStore<'_> {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.store.get_value(key)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        self.store.scan_range(start, end, order, limit)
    }
}

impl Store for RecordingStore<'_> {
    fn put_value(&mut self, key: &[u8], value: &[u8]) -> StoreResult<()> {
        self.remember_value(key)?;
        self.store.put_value(key, value)
    }

    fn delete_key(&mut self, key: &[u8]) -> StoreResult<()> {
        self.remember_value(key)?;
        self.store.delete_key(key)
    }
}

impl<'a> RecordingStore<'a> {
    pub(super) fn new(store: &'a mut dyn Store) -> Self {
        Self { store, earlier_values: BTreeMap::new() }
    }

    fn remember_value(&mut self, key: &[u8]) -> StoreResult<()> {
        if is_decision_key(key) && !self.earlier_values.contains_key(key) {
            self.earlier_values.insert(key.to_vec(), self.store.get_value(key)?);
        }
        Ok(())
    }

    /// During a recovery the chain has no final end to extend, so its first decision records these rows.
    pub(super) fn defer_rows(self) -> StoreResult<()> {
        for row in self.earlier_values {
            if UNRECORDED_ROWS.get_record(self.store, &row.0)?.is_none() {
                UNRECORDED_ROWS.put_record(self.store, &row.0, &row)?;
            }
        }
        Ok(())
    }

    /// Appends a decision if the command has made one, and updates `state.chain`.
    pub(super) fn append_decision(self, previous_state: &LedgerState, state: &mut LedgerState) -> StoreResult<()> {
        let Self { store, mut earlier_values } = self;
        if previous_state.restore.is_some() {
            earlier_values.extend(UNRECORDED_ROWS.take_all(store)?);
        }
        let (mut rows, mut replaced_rows) = (Vec::new(), Vec::new());
        for (key, earlier_value) in earlier_values {
            let value = store.get_value(&key)?;
            if value != earlier_value {
                replaced_rows.push((key.clone(), earlier_value));
                rows.push((key, value));
            }
        }
        let chain = &mut state.chain;
        if rows.is_empty() && chain.registry_index <= chain.index && chain.records.count > 0 {
            return Ok(());
        }
        chain.index += 1;
        let generation = GENERATIONS.list_before(store, None, 1)?.pop().unwrap_or_default();
        if std::mem::replace(&mut chain.generation, generation) != generation {
            // A recovery takes registry entries only from statements of the latest generation.
            chain.registry_index = chain.index;
        }
        if chain.records.count == 0 {
            for rows in list_checkpoint_pages(store)? {
                append_record(store, chain, rows, Vec::new())?;
            }
        } else if !rows.is_empty() {
            append_record(store, chain, rows, replaced_rows)?;
        }
        chain.hash = Hash::digest_bytes(&encode_value(chain));
        CHAIN_HASHES.put_record(store, &chain.index, &chain.hash)
    }
}

fn append_record(
    store: &mut dyn Store,
    chain: &mut ChainHead,
    rows: Vec<Row>,
    replaced_rows: Vec<Row>,
) -> StoreResult<()> {
    let record = DecisionRecord { parent: chain.records, generation: chain.generation, rows };
    let bytes = encode_value(&record);
    chain.records = record.compute_mark(&bytes);
    DECISION_RECORDS.put_record(store, &chain.records.count, &bytes)?;
    REPLACED_ROWS.put_record(store, &chain.records.count, &replaced_rows)
}

/// The chain begins with all decision rows, so that it also continues a backup from before ledger version 5.
///
/// The state refers to the other rows, and so comes last.
fn list_checkpoint_pages(store: &dyn Store) -> StoreResult<Vec<Vec<Row>>> {
    // A backup from before ledger version 5 can have a schedule that was cleared since, so the checkpoint deletes it
    // first.
    let mut rows = vec![(SCHEDULE.encode_key(&()), None)];
    rows.extend(list_decision_rows(store)?);
    rows.sort_by_key(|(key, _)| *key == DECIDED_STATE.encode_key(&()));
    let (mut pages, mut byte_count) = (Vec::<Vec<Row>>::new(), RECORD_PAGE_BYTES);
    for row in rows {
        if byte_count >= RECORD_PAGE_BYTES {
            pages.push(Vec::new());
            byte_count = 0;
        }
        byte_count += row.1.as_ref().map_or(0, Vec::len);
        pages.last_mut().expect("the first row adds a page").push(row);
    }
    Ok(pages)
}

impl Ledger<'_> {
    /// Writes the decided part of the state of each task that the command can have changed.
    pub(super) fn save_decided_states(&mut self, previous_state: &LedgerState) -> StoreResult<()> {
        let select_decided = |state: &LedgerState| state.with_local_fields(&LedgerState::default());
        if self.state != *previous_state {
            DECIDED_STATE.put_record(self.store, &(), &select_decided(&self.state))?;
        }
        for &task in self.visited_tasks.iter().filter(|&&task| task != TaskId::FIRST) {
            let view = &mut TaskView { store: &mut *self.store.store, task };
            if let Some(state) = STATE.get_record(view, &())? {
                DECIDED_STATE.put_record(view, &(), &select_decided(&state))?;
            }
        }
        Ok(())
    }

    pub(super) fn record_generation(&mut self, generation: Generation) -> Outcome<()> {
        if GENERATIONS.list_before(self.store, None, 1)?.pop().unwrap_or_default() < generation {
            GENERATIONS.put_record(self.store, &generation.epoch, &generation)?;
        }
        Ok(())
    }

    /// Updates the site registry if the status or the key of `site` has changed.
    pub(super) fn record_registry_entry(&mut self, site: &Site) -> Outcome<()> {
        if !self.has_version_5_rules() {
            return Ok(());
        }
        let position = match self.state.restore {
            Some(_) => (Generation { epoch: self.state.epoch, rotation: 0 }, 0),
            None => (self.state.chain.generation, self.state.chain.index + 1),
        };
        self.save_registry_entry(site, position)
    }

    /// Gives a ledger from before version 5 its site registry. `index` is that of the checkpoint, or 0 for an earlier
    /// backup.
    pub(super) fn create_registry(&mut self, index: u64) -> Outcome<()> {
        if self.state.chain == ChainHead::default() {
            for site in SITES.list_all(self.store)? {
                self.save_registry_entry(&site, (Generation::default(), index))?;
            }
        }
        Ok(())
    }

    fn save_registry_entry(&mut self, site: &Site, position: (Generation, u64)) -> Outcome<()> {
        let key = RegistryEntry::compute_key(&site.id);
        let entry = RegistryEntry {
            site: site.id.clone(),
            task: self.store.task,
            status: site.status,
            certificate: site.certificate,
            position,
            hold: None,
        };
        let (chain, earlier) = (&mut self.state.chain, REGISTRY.get_record(self.store, &key)?);
        let digest =
            earlier.iter().chain([&entry]).fold(chain.registry_digest, |digest, entry| entry.toggle_in_digest(digest));
        if digest != chain.registry_digest && site.status != SiteStatus::Invited {
            chain.enrolled_count += u32::from(entry.status.receives_releases());
            chain.enrolled_count -=
                u32::from(earlier.as_ref().is_some_and(|earlier| earlier.status.receives_releases()));
            (chain.registry_digest, chain.registry_index) = (digest, chain.index + 1);
            earlier.iter().try_for_each(|earlier| self.save_key_position(earlier))?;
            REGISTRY.put_record(self.store, &key, &entry)?;
        }
        Ok(())
    }
}
