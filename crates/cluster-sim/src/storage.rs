//! A replica's real log and ledger, on disks that tear and lose the writes after the last fsync.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use pessimist_consensus::SimulatedStorage;
use pessimist_ledger::{MemoryStore, Order, ReadStore, Store};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use redb::{BackendError, StorageBackend};

use crate::checker::{Promise, Violation, verify};
use crate::world::PlantedBug;

/// A write is atomic only within a sector.
const SECTOR_BYTES: usize = 512;
const LOG_INDEX: usize = 0;

#[derive(Debug, Default)]
struct File {
    /// The page cache.
    bytes: Vec<u8>,
    durable_bytes: Vec<u8>,
    /// The offset and the data of each write since the last fsync.
    writes: Vec<(usize, Vec<u8>)>,
    sync_count: u64,
}

/// The log's and the ledger's file, which lose power together.
#[derive(Debug, Default)]
struct Machine {
    files: [File; 2],
    /// The power fails in place of the fsync after this many.
    remaining_sync_count: Option<u32>,
    is_off: bool,
    ignores_fsync: bool,
}

#[derive(Debug)]
struct Backend {
    machine: Arc<Mutex<Machine>>,
    index: usize,
}

impl Backend {
    fn use_file<T>(&self, operation: impl FnOnce(&mut File) -> Option<T>) -> Result<T, BackendError> {
        let mut machine = self.machine.lock().expect("no holder panics");
        if machine.is_off {
            return Err(BackendError::Io(io::Error::other("the power has failed")));
        }
        operation(&mut machine.files[self.index]).ok_or_else(|| BackendError::Io(io::ErrorKind::UnexpectedEof.into()))
    }
}

impl StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        self.use_file(|file| Some(file.bytes.len() as u64))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.use_file(|file| {
            file.bytes.get(offset as usize..)?.get(..out.len()).map(|bytes| out.copy_from_slice(bytes))
        })
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.use_file(|file| {
            file.bytes.resize(length as usize, 0);
            Some(())
        })
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.use_file(|file| {
            file.bytes.get_mut(offset as usize..)?.get_mut(..data.len())?.copy_from_slice(data);
            file.writes.push((offset as usize, data.into()));
            Some(())
        })
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut machine = self.machine.lock().expect("no holder panics");
        machine.is_off |= machine.remaining_sync_count == Some(0);
        machine.remaining_sync_count = machine.remaining_sync_count.map(|count| count.saturating_sub(1));
        machine.files[self.index].sync_count += 1;
        let ignores_fsync = machine.ignores_fsync;
        drop(machine);
        self.use_file(|file| {
            if !ignores_fsync {
                file.durable_bytes.resize(file.bytes.len(), 0);
                for (offset, data) in std::mem::take(&mut file.writes) {
                    file.durable_bytes[offset..][..data.len()].copy_from_slice(&data);
                }
            }
            Some(())
        })
    }
}

pub struct ReplicaStorage {
    /// Absent only during a power loss.
    storage: Option<SimulatedStorage>,
    machine: Arc<Mutex<Machine>>,
    random: ChaCha8Rng,
    /// The entries whose append has returned.
    acknowledged_count: usize,
    planted_bug: Option<PlantedBug>,
    /// Writes of which a power loss has kept no sector, and only some.
    pub lost_write_count: u64,
    pub torn_write_count: u64,
}

impl ReplicaStorage {
    pub fn new(seed: u64, planted_bug: Option<PlantedBug>) -> Self {
        let mut storage = Self {
            storage: None,
            machine: Arc::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            acknowledged_count: 0,
            planted_bug,
            lost_write_count: 0,
            torn_write_count: 0,
        };
        storage.open_files().expect("the disks have power");
        storage.lock_machine().ignores_fsync = planted_bug == Some(PlantedBug::IgnoredFsync);
        storage
    }

    fn lock_machine(&self) -> MutexGuard<'_, Machine> {
        self.machine.lock().expect("no holder panics")
    }

    fn open_files(&mut self) -> io::Result<()> {
        let [log, ledger] = [LOG_INDEX, 1].map(|index| Backend { machine: self.machine.clone(), index });
        self.storage = Some(SimulatedStorage::open_disks(log, ledger)?);
        Ok(())
    }

    /// Appends and applies what it lacks of `log`, and sometimes compacts.
    pub fn store_log(&mut self, log: &[Vec<u8>]) {
        if log.len() > self.acknowledged_count {
            self.try_storing(log, 0.02).expect("the disks have power");
        }
    }

    fn try_storing(&mut self, log: &[Vec<u8>], compaction_probability: f64) -> io::Result<()> {
        let storage = self.storage.as_mut().expect("the files are open");
        storage.append_commands(&log[storage.count_entries()..])?;
        self.acknowledged_count = log.len();
        storage.apply_log()?;
        if self.random.random_bool(compaction_probability) && !log.is_empty() {
            if self.planted_bug != Some(PlantedBug::EarlyCompaction) {
                storage.build_snapshot()?;
            }
            let count_syncs = || self.machine.lock().expect("no holder panics").files[LOG_INDEX].sync_count;
            let sync_count = count_syncs();
            storage.purge_log()?;
            // Otherwise the timing of the writer's thread would decide whether the flush shares the transaction.
            while count_syncs() == sync_count {
                std::thread::yield_now();
            }
            storage.flush_log()?;
        }
        Ok(())
    }

    /// Loses power while it stores `log`, and perhaps again while it reopens its files. Returns the ledger that it has
    /// recovered, with the number of entries in it.
    pub fn lose_power(&mut self, log: &[Vec<u8>]) -> Result<(MemoryStore, usize), Violation> {
        self.lock_machine().remaining_sync_count = Some(self.random.random_range(0..4));
        self.try_storing(log, 0.5).ok();
        self.restart_machine();
        while self.random.random_bool(0.3) {
            self.lock_machine().remaining_sync_count = Some(self.random.random_range(0..4));
            self.open_files().ok();
            self.restart_machine();
        }
        let recover_ledger = |this: &mut Self| {
            this.open_files()?;
            let storage = this.storage.as_ref().expect("the files are open");
            let rows = storage.apply_log()?.scan_range(&[], &[u8::MAX], Order::Ascending, usize::MAX);
            io::Result::Ok((rows.map_err(io::Error::other)?, storage.count_entries()))
        };
        let (rows, entry_count) = recover_ledger(self).map_err(|error| Violation {
            promise: Promise::Durability,
            detail: format!("after a power loss: {error}"),
        })?;
        let expected_count = self.acknowledged_count;
        verify!(Durability, entry_count >= expected_count, "{entry_count} of {expected_count} entries have survived");
        let mut store = MemoryStore::default();
        rows.iter().for_each(|(key, value)| store.put_value(key, value).expect("memory does not fail"));
        Ok((store, entry_count))
    }

    /// Each sector that was written since its file's last fsync reaches the disk or not, and so does the file's length.
    fn restart_machine(&mut self) {
        self.lock_machine().is_off = true;
        self.storage = None;
        let mut machine = self.machine.lock().expect("no holder panics");
        let survival_probability = [0.0, 0.5, 0.9, 0.99, 1.0][self.random.random_range(0..5)];
        for File { bytes, durable_bytes, writes, .. } in &mut machine.files {
            if self.random.random_bool(survival_probability) {
                durable_bytes.resize(bytes.len(), 0);
            }
            // redb flushes its cache in the order of a hash map.
            writes.sort_by_key(|(offset, _)| *offset);
            for (offset, data) in writes.drain(..) {
                let (sector_count, mut kept_count) = (data.len().div_ceil(SECTOR_BYTES), 0);
                for (offset, sector) in (offset..).step_by(SECTOR_BYTES).zip(data.chunks(SECTOR_BYTES)) {
                    if let Some(target) = durable_bytes.get_mut(offset..offset + sector.len())
                        && self.random.random_bool(survival_probability)
                    {
                        target.copy_from_slice(sector);
                        kept_count += 1;
                    }
                }
                self.lost_write_count += u64::from(kept_count == 0);
                self.torn_write_count += u64::from((1..sector_count).contains(&kept_count));
            }
            bytes.clone_from(durable_bytes);
        }
        (machine.is_off, machine.remaining_sync_count) = (false, None);
    }
}
