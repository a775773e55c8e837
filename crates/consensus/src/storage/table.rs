//! A redb file with one table of byte strings, each with a checksum.
//!
//! The backend verifies the pages that it reads from the disk, and a row's checksum also covers redb's cache.

use std::fs::{File, Permissions};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use pessimist_files::{PRIVATE_MODE, reload_file};
use redb::{Durability, ReadableDatabase, ReadableTable};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::backend::VerifyingBackend;
use super::fault::{Fault, StorageResult};
use super::reserve::disable_copy_on_write;

/// The name carries the format version, so a build that does not know the format fails to open the table.
const ROWS: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("rows-v1");
const CACHE_BYTES: usize = 32 << 20;
/// The space that is allocated past the end of each file, so that Raft keeps committing on a disk that others have
/// filled.
const RESERVED_BYTES: u64 = 16 << 20;
/// Where the two commit slots of redb's header hold the file format's version.
const VERSION_OFFSETS: [usize; 2] = [64, 192];
/// The header values that count as a later file format. redb writes version 3, and a much higher value is corruption.
const LATER_VERSIONS: Range<u8> = 4..16;

pub type ReadTable = Arc<redb::ReadOnlyTable<&'static [u8], &'static [u8]>>;
pub type WriteTable<'transaction> = redb::Table<'transaction, &'static [u8], &'static [u8]>;
pub type Row = (Vec<u8>, Vec<u8>);

pub struct Database {
    /// The state after the last commit, which all readers share. redb syncs a growing file under a lock that a new read
    /// transaction needs, so a stalled disk would block every thread that began one.
    read_table: Mutex<Option<ReadTable>>,
    /// Held from the start of a write until `read_table` shows it.
    write_lock: Mutex<()>,
    database: redb::Database,
    /// Absent on a simulated disk.
    file: Option<File>,
    /// The file length at the last successful reservation.
    reserved_length: AtomicU64,
}

impl Database {
    /// Creates the table in the new or empty file at `path`.
    pub fn create_file(path: &Path) -> StorageResult<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(PRIVATE_MODE).open(path)?;
        disable_copy_on_write(&file);
        let database = Self::from_file(file, path)?;
        database.run_transaction(Durability::None, |_| Ok(()))?;
        Ok(database)
    }

    /// Opens an existing file, and verifies every page on the disk.
    pub fn open_file(path: &Path) -> StorageResult<Self> {
        if !path.try_exists()? {
            return Err(Fault::Corrupt(format!("{} is missing", path.display())));
        }
        let file = File::options().read(true).write(true).open(path)?;
        if file.metadata()?.len() == 0 {
            return Err(Fault::Corrupt(format!("{} is empty", path.display())));
        }
        // Earlier releases created the log with the umask's mode. Only the file's owner can change it.
        file.set_permissions(Permissions::from_mode(PRIVATE_MODE)).ok();
        reload_file(&file)?;
        // redb reads the pages in the order of its tree, which is far slower from a disk. It reports any error itself.
        std::io::copy(&mut &file, &mut std::io::sink()).ok();
        check_format_version(&file, path)?;
        let database = Self::from_file(file, path)?;
        if database.database.begin_read()?.list_tables()?.next().is_none() {
            return Err(Fault::Corrupt(format!("{} has no table", path.display())));
        }
        database.update_read_table()?;
        Ok(database)
    }

    /// Opens the table on a simulated disk, or creates it on an empty one.
    pub fn open_backend(backend: Box<dyn redb::StorageBackend>) -> StorageResult<Self> {
        let database = Self::from_parts(VerifyingBackend::from_backend(backend), None)?;
        database.run_transaction(Durability::None, |_| Ok(()))?;
        Ok(database)
    }

    fn from_file(file: File, path: &Path) -> StorageResult<Self> {
        Self::from_parts(VerifyingBackend::new(file)?, Some(File::options().write(true).open(path)?))
    }

    fn from_parts(backend: VerifyingBackend, file: Option<File>) -> StorageResult<Self> {
        let database = redb::Builder::new()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create_with_backend(backend)?;
        let database = Self {
            read_table: Mutex::default(),
            write_lock: Mutex::default(),
            database,
            file,
            reserved_length: 0.into(),
        };
        database.reserve_space()?;
        Ok(database)
    }

    pub fn open_read_table(&self) -> StorageResult<ReadTable> {
        let table = self.read_table.lock().expect("no holder panics").clone();
        table.ok_or_else(|| Fault::Other("the table does not exist yet".into()))
    }

    fn update_read_table(&self) -> StorageResult<()> {
        let table = Arc::new(self.database.begin_read()?.open_table(ROWS)?);
        let _previous_table = self.read_table.lock().expect("no holder panics").replace(table);
        Ok(())
    }

    /// Runs `function` in one transaction. A durable commit also makes all earlier commits durable.
    pub fn run_transaction<T>(
        &self,
        durability: Durability,
        function: impl FnOnce(&mut WriteTable) -> StorageResult<T>,
    ) -> StorageResult<T> {
        let _guard = self.write_lock.lock().unwrap_or_else(PoisonError::into_inner);
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(durability)?;
        let result = function(&mut transaction.open_table(ROWS)?)?;
        transaction.commit()?;
        self.update_read_table()?;
        self.reserve_space()?;
        Ok(result)
    }

    fn reserve_space(&self) -> StorageResult<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let length = file.metadata()?.len();
        // A failure is no fault: the earlier reservation remains, and the next commit tries again.
        if length != self.reserved_length.load(Ordering::Relaxed) && allocate_blocks(file, length + RESERVED_BYTES) {
            self.reserved_length.store(length, Ordering::Relaxed);
        }
        Ok(())
    }
}

/// redb interprets the version before it verifies a checksum, so it takes damage for an old format, and a new format
/// for damage. Only damage makes the two copies differ. Every replica can have a new format, so that must discard
/// nothing.
fn check_format_version(file: &File, path: &Path) -> StorageResult<()> {
    let mut header = [0; VERSION_OFFSETS[1] + 1];
    file.read_exact_at(&mut header, 0)?;
    match VERSION_OFFSETS.map(|offset| header[offset]) {
        [first, second] if first != second => {
            Err(Fault::Corrupt(format!("{} has the format versions {first} and {second}", path.display())))
        }
        [version, _] if header.starts_with(b"redb") && LATER_VERSIONS.contains(&version) => Err(Fault::Other(format!(
            "{} has format version {version}; install the build that wrote it",
            path.display()
        ))),
        _ => Ok(()),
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

/// Returns the stored form of a value.
pub fn append_checksum(key: &[u8], value: &[u8]) -> Vec<u8> {
    [value, &compute_checksum(key, value)].concat()
}

pub fn verify_checksum(key: &[u8], stored: &[u8]) -> StorageResult<Vec<u8>> {
    match stored.split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(key, value) => Ok(value.to_vec()),
        _ => Err(Fault::Corrupt(format!("the row with key {key:02x?} fails its checksum"))),
    }
}

pub trait ReadRows {
    fn get_table(&self) -> &impl ReadableTable<&'static [u8], &'static [u8]>;

    fn get_row(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        self.get_table().get(key)?.map(|stored| verify_checksum(key, stored.value())).transpose()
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
        Ok(self.get_table().range(start..end)?.map(|row| {
            let (key, stored) = row?;
            Ok((key.value().to_vec(), verify_checksum(key.value(), stored.value())?))
        }))
    }
}

impl ReadRows for ReadTable {
    fn get_table(&self) -> &impl ReadableTable<&'static [u8], &'static [u8]> {
        self.as_ref()
    }
}

impl ReadRows for WriteTable<'_> {
    fn get_table(&self) -> &impl ReadableTable<&'static [u8], &'static [u8]> {
        self
    }
}

pub fn put_row(table: &mut WriteTable, key: &[u8], value: &[u8]) -> StorageResult<()> {
    table.insert(key, append_checksum(key, value).as_slice())?;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the fault, if any, of opening a database after `change_bytes`.
    fn open_changed_file(change_bytes: impl FnOnce(&mut [u8])) -> Option<Fault> {
        let directory = tempfile::TempDir::new_in("/dev/shm").unwrap();
        let path = directory.path().join("table.redb");
        Database::create_file(&path).unwrap().run_transaction(Durability::Immediate, |_| Ok(())).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        change_bytes(&mut bytes);
        std::fs::write(&path, bytes).unwrap();
        Database::open_file(&path).err()
    }

    #[test]
    fn flipped_format_version_is_corruption() {
        for (offset, bit) in VERSION_OFFSETS.into_iter().flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
            let fault = open_changed_file(|bytes| bytes[offset] ^= 1 << bit);
            assert!(matches!(fault, Some(Fault::Corrupt(_))), "offset {offset}, bit {bit}: {fault:?}");
        }
    }

    #[test]
    fn later_format_version_is_no_corruption() {
        let fault = open_changed_file(|bytes| VERSION_OFFSETS.into_iter().for_each(|offset| bytes[offset] += 1));
        assert!(matches!(fault, Some(Fault::Other(_))), "{fault:?}");
    }

    #[test]
    fn reserve_is_never_released_when_rows_are_deleted_or_the_file_is_closed() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("table.redb");
        let put_rows = |table: &mut WriteTable| {
            (0..80).try_for_each(|index| put_row(table, &create_index_key(b'a', index), &[index as u8; 100_000]))
        };
        let assert_reserved = |min_length| {
            let metadata = path.metadata().unwrap();
            assert!(metadata.len() >= min_length, "the file shrank from {min_length} to {} bytes", metadata.len());
            assert!(std::os::unix::fs::MetadataExt::blocks(&metadata) * 512 >= metadata.len() + RESERVED_BYTES);
        };
        let mut database = Database::create_file(&path).unwrap();
        for _ in 0..3 {
            database.run_transaction(Durability::Immediate, put_rows).unwrap();
            let length = path.metadata().unwrap().len();
            let row = database.open_read_table().unwrap().get_row(&create_index_key(b'a', 79)).unwrap();
            assert_eq!(row.unwrap(), [79; 100_000]);
            for _ in 0..5 {
                database.run_transaction(Durability::Immediate, |table| delete_rows(table, b"a", b"b")).unwrap();
                assert_reserved(length);
            }
            drop(database);
            assert_reserved(length);
            database = Database::open_file(&path).unwrap();
        }
    }

    #[test]
    fn key_that_changes_on_the_disk_of_a_running_node_is_a_fault_and_no_missing_row() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("table.redb");
        let database = Database::create_file(&path).unwrap();
        let (key, row_count) = (b"a-hidden-key", 2 * CACHE_BYTES as u64 / 100_000);
        database
            .run_transaction(Durability::Immediate, |table| {
                put_row(table, key, b"value")?;
                (0..row_count).try_for_each(|index| put_row(table, &create_index_key(b'b', index), &[0; 100_000]))
            })
            .unwrap();
        let table = database.open_read_table().unwrap();
        // This evicts the page of `key` from the cache.
        for index in (0..3).flat_map(|_| 1..row_count) {
            table.get_row(&create_index_key(b'b', index)).unwrap().unwrap();
        }
        let (bytes, file) = (std::fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
        for (offset, _) in bytes.windows(key.len()).enumerate().filter(|(_, window)| window == key) {
            file.write_all_at(&[key[2] ^ 1], offset as u64 + 2).unwrap();
        }
        assert!(matches!(table.get_row(key), Err(Fault::Corrupt(_))), "{:?}", table.get_row(key));
    }
}
