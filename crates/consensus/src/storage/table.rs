//! A redb file with one table of byte strings, each with a checksum.
//!
//! redb verifies its page checksums only when it opens a file, so a bit flip in a running process would otherwise
//! reach the ledger as data.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use redb::{Durability, ReadableDatabase, ReadableTable};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::fault::{Fault, StorageResult};

/// The name carries the format version, so a build that does not know the format fails to open the table.
const ROWS: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("rows-v1");
const CACHE_BYTES: usize = 32 << 20;
/// Allocated past the end of each file, so that Raft keeps committing after something else has filled the disk.
const RESERVED_BYTES: u64 = 16 << 20;

pub type ReadTable = redb::ReadOnlyTable<&'static [u8], &'static [u8]>;
pub type WriteTable<'transaction> = redb::Table<'transaction, &'static [u8], &'static [u8]>;
pub type Row = (Vec<u8>, Vec<u8>);

pub struct Database {
    database: redb::Database,
    file: File,
    /// The file length at the last successful reservation.
    reserved_length: AtomicU64,
}

impl Database {
    /// Creates the table in the new or empty file at `path`.
    pub fn create_file(path: &Path) -> StorageResult<Self> {
        let database = Self::from_redb(redb::Builder::new().set_cache_size(CACHE_BYTES).create(path)?, path)?;
        database.run_transaction(Durability::None, |_| Ok(()))?;
        Ok(database)
    }

    /// Opens an existing file, and verifies every page.
    pub fn open_file(path: &Path) -> StorageResult<Self> {
        if !path.try_exists()? {
            return Err(Fault::Corrupt(format!("{} is missing", path.display())));
        }
        let database = redb::Builder::new().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).open(path)?;
        if database.begin_read()?.list_tables()?.next().is_none() {
            return Err(Fault::Corrupt(format!("{} has no table", path.display())));
        }
        Self::from_redb(database, path)
    }

    fn from_redb(database: redb::Database, path: &Path) -> StorageResult<Self> {
        let database = Self { database, file: File::options().write(true).open(path)?, reserved_length: 0.into() };
        database.reserve_space()?;
        Ok(database)
    }

    pub fn open_read_table(&self) -> StorageResult<ReadTable> {
        Ok(self.database.begin_read()?.open_table(ROWS)?)
    }

    /// Runs `function` in one transaction. A durable commit also makes all earlier commits durable.
    pub fn run_transaction<T>(
        &self,
        durability: Durability,
        function: impl FnOnce(&mut WriteTable) -> StorageResult<T>,
    ) -> StorageResult<T> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(durability)?;
        let result = function(&mut transaction.open_table(ROWS)?)?;
        transaction.commit()?;
        self.reserve_space()?;
        Ok(result)
    }

    fn reserve_space(&self) -> StorageResult<()> {
        let length = self.file.metadata()?.len();
        // A failure is no fault: the earlier reservation remains, and the next commit tries again.
        if length != self.reserved_length.load(Ordering::Relaxed)
            && allocate_blocks(&self.file, length + RESERVED_BYTES)
        {
            self.reserved_length.store(length, Ordering::Relaxed);
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn allocate_blocks(file: &File, byte_count: u64) -> bool {
    rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, byte_count).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn allocate_blocks(_file: &File, _byte_count: u64) -> bool {
    true
}

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}

fn verify_checksum(key: &[u8], stored: &[u8]) -> StorageResult<Vec<u8>> {
    match stored.split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(key, value) => Ok(value.to_vec()),
        _ => Err(Fault::Corrupt(format!("the row with key {key:02x?} fails its checksum"))),
    }
}

pub trait ReadRows: ReadableTable<&'static [u8], &'static [u8]> {
    fn get_row(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        self.get(key)?.map(|stored| verify_checksum(key, stored.value())).transpose()
    }

    fn get_record<T: DeserializeOwned>(&self, key: &[u8]) -> StorageResult<Option<T>> {
        self.get_row(key)?.map(|bytes| decode_record(&bytes)).transpose()
    }

    /// Returns the rows with `start <= key < end`.
    fn scan_rows(
        &self,
        start: &[u8],
        end: &[u8],
    ) -> StorageResult<impl DoubleEndedIterator<Item = StorageResult<Row>>> {
        Ok(self.range(start..end)?.map(|row| {
            let (key, stored) = row?;
            Ok((key.value().to_vec(), verify_checksum(key.value(), stored.value())?))
        }))
    }
}

impl<T: ReadableTable<&'static [u8], &'static [u8]>> ReadRows for T {}

pub fn put_row(table: &mut WriteTable, key: &[u8], value: &[u8]) -> StorageResult<()> {
    table.insert(key, [value, &compute_checksum(key, value)].concat().as_slice())?;
    Ok(())
}

pub fn delete_rows(table: &mut WriteTable, start: &[u8], end: &[u8]) -> StorageResult<()> {
    Ok(table.retain_in(start..end, |_, _| false)?)
}

pub fn encode_record(record: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(record).expect("records have sequences of known length")
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> StorageResult<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| Fault::Other(format!("cannot decode {}: {error}", std::any::type_name::<T>())))
}

/// Returns `prefix` followed by `index`, so that keys sort by index.
pub fn create_index_key(prefix: u8, index: u64) -> Vec<u8> {
    [&[prefix][..], &index.to_be_bytes()].concat()
}
