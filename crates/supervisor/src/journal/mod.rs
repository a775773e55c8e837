//! The step journal, a file of JSON Lines beside the policy. Its first line is the opening state, and each further line
//! is a [`Record`]. A long journal is replaced by one that opens with its sum, so restarts stay fast.

mod upgrade;

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use pessimist_files::{PRIVATE_MODE, decode_versioned, encode_versioned, inherit_owner, write_atomically};
use serde::Deserialize;

use crate::SupervisorState;
use crate::state::Record;

/// Version 1 is a single state, without records.
const FORMAT_VERSION: u32 = 2;
/// The number of records after which the journal is compacted: two weeks of five-minute steps, and about 1 MB.
const MAX_RECORD_COUNT: usize = 4096;

/// The inode, size and change time of a file, or why they are unknown.
pub(crate) type FileVersion = Result<(u64, u64, i64, i64), ErrorKind>;

pub(crate) fn read_file_version(path: &Path) -> FileVersion {
    describe_metadata(fs::metadata(path))
}

fn describe_metadata(metadata: std::io::Result<fs::Metadata>) -> FileVersion {
    metadata.map(|file| (file.ino(), file.size(), file.ctime(), file.ctime_nsec())).map_err(|error| error.kind())
}

pub(crate) struct Contents {
    pub state: SupervisorState,
    /// The number of records, or `None` if no record may follow: after an incomplete line, or in the previous format.
    record_count: Option<usize>,
    /// The whole file, if it has the previous format.
    previous_format: Option<Vec<u8>>,
}

pub(crate) fn decode_journal(bytes: &[u8]) -> anyhow::Result<Contents> {
    #[derive(Deserialize)]
    struct Header {
        format_version: u32,
    }
    let mut values = serde_json::Deserializer::from_slice(bytes).into_iter::<Header>();
    let header = values.next().context("it is empty")??;
    let (opening, records) = bytes.split_at(values.byte_offset());
    if header.format_version < FORMAT_VERSION {
        return Ok(Contents {
            state: upgrade::import_state(opening)?,
            record_count: None,
            previous_format: Some(bytes.into()),
        });
    }
    let mut state: SupervisorState = decode_versioned(opening, 1..=FORMAT_VERSION).or_else(|error| {
        decode_versioned(&upgrade::replace_invalid_losses(opening)?, 1..=FORMAT_VERSION)
            .or(Err(anyhow::Error::from(error)))
    })?;
    let (mut record_count, mut is_complete) = (0, !records.is_empty());
    for line in records.split_inclusive(|&byte| byte == b'\n').filter(|line| line != b"\n") {
        // A crash can leave a part of a line, or zeros. Such a record was never synced, so it gave no setpoints.
        if line.contains(&0) || !line.ends_with(b"\n") {
            is_complete = false;
            continue;
        }
        let Record { series, step, events } = serde_json::from_slice(line)?;
        events.iter().for_each(|event| state.apply_event(&series, step, event));
        record_count += 1;
    }
    Ok(Contents { state, record_count: is_complete.then_some(record_count), previous_format: None })
}

/// Returns `None` if `path` does not exist.
pub(crate) fn read_journal(path: &Path) -> anyhow::Result<Option<Contents>> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.map_err(Into::into).and_then(|bytes| decode_journal(&bytes)),
    };
    (contents.map(Some).with_context(|| format!("cannot read {}", path.display())))
        .context("the supervisor's state is unusable; restore it from a backup, or delete it to start anew")
}

pub(crate) fn write_opening(path: &Path, state: &SupervisorState) -> std::io::Result<()> {
    write_atomically(path, (encode_versioned(FORMAT_VERSION, state) + "\n").as_bytes(), PRIVATE_MODE)?;
    // Root may try advice, and the service account must still read and lock each file beside the policy.
    inherit_owner(path)
}

pub(crate) fn create_lock_file(lock_path: &Path) -> std::io::Result<File> {
    let file = File::create(lock_path)?;
    inherit_owner(lock_path).map(|()| file)
}

/// One process's access to the journal. All reads and writes need the lock.
pub(crate) struct Journal {
    path: PathBuf,
    lock_file: File,
    /// The file's version when this process last read or wrote it.
    version: FileVersion,
    /// The open file and its number of records. It is `None` if the file lacks something that the process's state has.
    appender: Option<(File, usize)>,
    /// The file in the previous format, which is kept when the journal replaces it.
    previous_format: Option<Vec<u8>>,
}

fn open_lock_file(path: &Path) -> anyhow::Result<File> {
    let lock_path = path.with_extension("lock");
    create_lock_file(&lock_path).with_context(|| format!("cannot lock {}", lock_path.display()))
}

impl Journal {
    pub fn open_directory(policy_path: &Path) -> anyhow::Result<Self> {
        let path = SupervisorState::get_path(policy_path);
        let directory = path.parent().unwrap_or(Path::new(""));
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let lock_file = open_lock_file(&path)?;
        Ok(Self { path, lock_file, version: Err(ErrorKind::Other), appender: None, previous_format: None })
    }

    /// Waits until no other process decides a row with the same policy.
    pub fn acquire_lock(&mut self) -> anyhow::Result<()> {
        // The lock file may have been replaced together with the journal.
        if self.has_changed() {
            self.lock_file = open_lock_file(&self.path)?;
        }
        self.lock_file.lock().with_context(|| format!("cannot lock {}", self.path.display()))
    }

    pub fn release_lock(&self) {
        // Unlocking fails only for a descriptor that holds no lock.
        self.lock_file.unlock().ok();
    }

    /// Returns whether another process has appended to the file, or the path leads to another file.
    pub fn has_changed(&self) -> bool {
        read_file_version(&self.path) != self.version
    }

    /// Returns the stored state, together with what only `state` has.
    pub fn merge_state(&mut self, state: &SupervisorState) -> anyhow::Result<SupervisorState> {
        let (version, contents) = (read_file_version(&self.path), read_journal(&self.path)?);
        (self.version, self.appender) = (version, None);
        let Some(Contents { state: stored, record_count, previous_format }) = contents else {
            return Ok(state.clone());
        };
        let mut merged = stored.clone();
        merged.merge_from(state.clone());
        self.appender = self.open_file().ok().zip(record_count.filter(|_| merged == stored));
        self.previous_format = previous_format;
        Ok(merged)
    }

    fn open_file(&self) -> std::io::Result<File> {
        File::options().append(true).open(&self.path)
    }

    /// Appends `record`, which has led to `state`. With `is_synced`, it survives a power loss.
    pub fn append_record(&mut self, state: &SupervisorState, record: &Record, is_synced: bool) -> anyhow::Result<()> {
        let Some((mut file, count)) = self.appender.take().filter(|(_, count)| *count < MAX_RECORD_COUNT) else {
            return self.repair_file(state);
        };
        let result = file.write_all((serde_json::to_string(record)? + "\n").as_bytes());
        let result = result.and_then(|()| if is_synced { file.sync_data() } else { Ok(()) });
        self.version = describe_metadata(file.metadata());
        result.with_context(|| format!("cannot write {}", self.path.display()))?;
        self.appender = Some((file, count + 1));
        Ok(())
    }

    /// Replaces the file with one that opens with `state`, unless it sums to that already.
    pub fn repair_file(&mut self, state: &SupervisorState) -> anyhow::Result<()> {
        if self.appender.is_some() {
            return Ok(());
        }
        if let Some(bytes) = &self.previous_format {
            write_atomically(&self.path.with_extension("v1.json"), bytes, PRIVATE_MODE)?;
        }
        write_opening(&self.path, state)?;
        (self.version, self.previous_format) = (read_file_version(&self.path), None);
        self.appender = Some((self.open_file().with_context(|| format!("cannot open {}", self.path.display()))?, 0));
        Ok(())
    }

    /// Call it when the state has changed without a record.
    pub fn mark_incomplete(&mut self) {
        self.appender = None;
    }
}
