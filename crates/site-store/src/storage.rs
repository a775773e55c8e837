//! The files of the data directory, other than the history.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use pessimist_files::{
    PRIVATE_MODE, PUBLIC_MODE, read_if_present, reload_path, remove_durably, sync_directory, sync_file,
    write_if_changed,
};
use pessimist_types::Hash;

use crate::policy_directory::TASK_FILE;

/// The agent's copy of the cluster's decisions.
pub const DECISIONS_FILE: &str = "decisions.bin";
const MAGIC: &[u8; 8] = b"PSMSITE1";
const HEADER_BYTES: usize = MAGIC.len() + size_of::<u64>() + size_of::<Hash>();

/// A file of numbered bytes with a checksum, so that a torn write reads as no file.
#[derive(Clone, Copy)]
pub enum Slot {
    /// The last upload, numbered by its round.
    Outbox,
    /// The learner's state, numbered by the first round of its run.
    Learner,
    /// The last downloaded model, numbered by its version. A restored cluster gets it back.
    LatestModel,
    ReleasedModel,
    /// The task of the released model, numbered like it.
    ReleasedTask,
    /// Only releases 0.2.0 and 0.3.0 write these: the cluster's signed list, and the lists of unfinished restores by epoch.
    Revocations,
    RestoreRevocations,
}

#[derive(Clone)]
pub struct Storage {
    directory: PathBuf,
}

impl Storage {
    /// Creates nothing, since a missing directory may return.
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned() }
    }

    pub fn open_directory(directory: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(directory.join("released"))
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let storage = Self::new(directory);
        // After a failed fsync, the page cache can hold an upload that the disk lacks.
        reload_path(&storage.get_path(Slot::Outbox)).unwrap_or_else(|error| tracing::warn!("{error}"));
        Ok(storage)
    }

    fn get_path(&self, slot: Slot) -> PathBuf {
        self.directory.join(match slot {
            Slot::Outbox => "outbox.bin",
            Slot::Learner => "learner.bin",
            Slot::LatestModel => "latest-model.bin",
            Slot::ReleasedModel => "released-model.bin",
            Slot::ReleasedTask => "released-task.bin",
            Slot::Revocations => "revocations.bin",
            Slot::RestoreRevocations => "restore-revocations.bin",
        })
    }

    pub fn read_slot(&self, slot: Slot) -> anyhow::Result<Option<(u64, Bytes)>> {
        let path = self.get_path(slot);
        let Some(file) = read_if_present(&path)?.map(Bytes::from) else { return Ok(None) };
        let number = file.split_at_checked(HEADER_BYTES).and_then(|(header, contents)| {
            let number = decode_number(header)?;
            (header == encode_header(number, contents)).then_some(number)
        });
        if number.is_none() {
            tracing::warn!("ignoring {}, which is incomplete or damaged", path.display());
        }
        Ok(number.map(|number| (number, file.slice(HEADER_BYTES..))))
    }

    /// Survives a power loss, except for the latest model, which each round waits for and can download again.
    pub fn write_slot(&self, slot: Slot, number: u64, contents: &[u8]) -> anyhow::Result<()> {
        let path = self.get_path(slot);
        let write_file = |path: &Path| -> io::Result<File> {
            let mut options = OpenOptions::new();
            let mut file = options.create(true).read(true).write(true).truncate(false).mode(PRIVATE_MODE).open(path)?;
            file.write_all(&encode_header(number, contents))?;
            file.write_all(contents)?;
            file.set_len((HEADER_BYTES + contents.len()) as u64)?;
            Ok(file)
        };
        let result = if matches!(slot, Slot::Outbox) {
            // The previous upload is never sent again, so overwriting it is safe, and needs no second fsync for a rename.
            let is_new = !path.exists();
            write_file(&path)
                .and_then(|file| sync_file(&file))
                .and_then(|()| if is_new { sync_directory(&self.directory) } else { Ok(()) })
        } else {
            let temporary_path = path.with_extension("tmp");
            write_file(&temporary_path)
                .and_then(|file| {
                    if matches!(slot, Slot::LatestModel) {
                        return fs::rename(&temporary_path, &path);
                    }
                    file.sync_data()?;
                    fs::rename(&temporary_path, &path)?;
                    sync_directory(&self.directory)
                })
                // A partial file would keep the last free bytes of a full disk.
                .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
        };
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove_slot(&self, slot: Slot) -> io::Result<()> {
        remove_durably(&self.get_path(slot))
    }

    /// Keeps the task of the latest run, for `pessimist check-log`.
    pub fn write_task(&self, task_text: &str) -> io::Result<()> {
        write_if_changed(&self.directory.join(TASK_FILE), task_text.as_bytes(), PUBLIC_MODE)
    }

    /// Returns the texts of the released task, the latest run's and the earlier ones, as far as they are stored.
    pub fn list_task_texts(&self) -> anyhow::Result<Vec<String>> {
        let released = self.read_slot(Slot::ReleasedTask)?.map(|(_, text)| text.into());
        let texts = released.into_iter().chain(read_if_present(&self.directory.join(TASK_FILE))?);
        let texts = texts.filter_map(|text| String::from_utf8(text).ok());
        Ok(texts.chain(crate::known_tasks::list_recorded_texts(&self.directory)).collect())
    }

    pub fn write_release(&self, version: u64, model: &[u8], task_text: &[u8]) -> anyhow::Result<()> {
        self.write_slot(Slot::ReleasedTask, version, task_text)?;
        self.write_slot(Slot::ReleasedModel, version, model)
    }

    /// Returns the model and the task text of `version`, or `None` if either must be downloaded again.
    pub fn read_release(&self, version: u64) -> anyhow::Result<Option<(Bytes, Bytes)>> {
        let select_version = |(stored_version, contents)| (stored_version == version).then_some(contents);
        let model = self.read_slot(Slot::ReleasedModel)?.and_then(select_version);
        let task_text = match self.read_slot(Slot::ReleasedTask)? {
            Some(slot) => select_version(slot),
            // Version 0.1 kept the task only beside the policy.
            None => read_if_present(&self.directory.join("released").join(TASK_FILE))?.map(Bytes::from),
        };
        Ok(model.zip(task_text))
    }
}

/// Returns the last upload of the agent that uses `data_directory`. The agent may be running.
pub fn read_outbox(data_directory: &Path) -> anyhow::Result<Option<Bytes>> {
    Ok(Storage::new(data_directory).read_slot(Slot::Outbox)?.map(|(_, upload)| upload))
}

fn decode_number(header: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*header.strip_prefix(MAGIC)?.first_chunk()?))
}

fn encode_header(number: u64, contents: &[u8]) -> Vec<u8> {
    let number = number.to_le_bytes();
    let checksum = Hash::digest_bytes(&[&number[..], &Hash::digest_bytes(contents).0].concat());
    [&MAGIC[..], &number, &checksum.0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_write_leaves_no_temporary_file() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open_directory(directory.path()).unwrap();
        let path = storage.get_path(Slot::LatestModel);
        fs::create_dir(&path).unwrap();
        storage.write_slot(Slot::LatestModel, 1, b"model").unwrap_err();
        assert!(!path.with_extension("tmp").exists());
    }

    #[test]
    fn torn_slot_reads_as_absent() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open_directory(directory.path()).unwrap();
        storage.write_slot(Slot::Outbox, 1, b"a longer first upload").unwrap();
        storage.write_slot(Slot::Outbox, 2, b"second").unwrap();
        assert_eq!(storage.read_slot(Slot::Outbox).unwrap(), Some((2, Bytes::from_static(b"second"))));

        let path = storage.get_path(Slot::Outbox);
        let intact = fs::read(&path).unwrap();
        for index in 0..intact.len() {
            let mut flipped = intact.clone();
            flipped[index] ^= 1;
            for damaged in [&flipped, &intact[..index]] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(storage.read_slot(Slot::Outbox).unwrap(), None, "byte {index}");
            }
        }
    }
}
