//! A task with its reference files, as one immutable tar archive. Equal files give equal bytes on every machine.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use pessimist_import::import_reference_log;
use pessimist_task::{Log, Task, read_text_file};
use tar::{EntryType, Header};

use crate::private_files::{PrivatePaths, has_secret};

const TASK_FILE: &str = "task.toml";
/// Holds a reference log whose path leads out of the task directory.
const EXTERNAL_LOG_DIRECTORY: &str = ".reference-log";
/// These change without an edit of the task, and would give every proposal another hash.
const IGNORED_NAMES: [&str; 2] = [".git", "__pycache__"];
const TAR_BLOCK_BYTES: u64 = 512;

#[derive(Clone, Debug, PartialEq)]
enum Entry {
    Directory,
    File { content: Bytes, is_executable: bool },
}

#[derive(Clone, Debug)]
pub struct TaskBundle {
    task: Task,
    task_text: String,
    /// Everything but [`TASK_FILE`], by relative path. A directory sorts before its entries.
    entries: BTreeMap<PathBuf, Entry>,
}

impl TaskBundle {
    /// Every node holds the archive in memory, and each call of a command writes it to the disk.
    pub const MAX_BYTES: usize = 256 << 20;

    /// Returns a bundle without reference files.
    pub fn from_text(task_text: String) -> Result<Self> {
        let task = Task::parse_toml(&task_text).context("invalid task file")?;
        Ok(Self { task, task_text, entries: BTreeMap::new() })
    }

    /// Reads a task directory, a task file with the files beside it, or an archive whose name ends in `.tar`.
    pub fn from_path(path: &Path) -> Result<Self> {
        if path.is_file() && path.extension().is_some_and(|extension| extension == "tar") {
            let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            return Self::from_archive(&bytes.into()).with_context(|| format!("invalid {}", path.display()));
        }
        let task_path = if path.is_file() { std::path::absolute(path)? } else { path.join(TASK_FILE) };
        let text = read_text_file(&task_path).with_context(|| format!("cannot read {}", task_path.display()))?;
        let mut bundle = Self::from_text(text).with_context(|| format!("cannot load {}", task_path.display()))?;
        bundle.read_reference_files(task_path.parent().expect("a file has a directory"))?;
        Ok(bundle)
    }

    /// Adds the reference log and, for a command, every other file of `directory` but the private ones.
    fn read_reference_files(&mut self, directory: &Path) -> Result<()> {
        let mut reader = DirectoryReader::default();
        if let Some(command) = &self.task.reference.command {
            reader.private_paths = PrivatePaths::from_directory(directory, command)?;
            reader.read_entry(directory, Path::new(""))?;
        }
        if let Some((source, target)) = self.task.reference.log.as_ref().zip(self.find_log_path()) {
            // A log that the task names is shared on purpose, wherever it is.
            reader.private_paths = PrivatePaths::default();
            reader.read_entry(&directory.join(source), &target).context("cannot import the reference log")?;
        }
        self.entries = reader.entries;
        self.entries.retain(|path, _| path != Path::new(TASK_FILE) && !path.as_os_str().is_empty());
        Ok(())
    }

    /// Parses an untrusted archive. The bundle shares its memory.
    pub fn from_archive(bytes: &Bytes) -> Result<Self> {
        let mut entries = BTreeMap::new();
        for entry in tar::Archive::new(&bytes[..]).entries()? {
            let mut entry = entry.context("the task is not a tar archive")?;
            let name = entry.path()?.into_owned();
            let path = normalize_path(&name).with_context(|| format!("{} is outside the task", name.display()))?;
            let value = match entry.header().entry_type() {
                EntryType::Directory => Entry::Directory,
                EntryType::Regular => {
                    let size = std::io::copy(&mut entry.by_ref(), &mut std::io::sink())?;
                    ensure!(size == entry.size(), "the archive ends within {}", name.display());
                    let content = bytes.slice(entry.raw_file_position() as usize..).slice(..size as usize);
                    Entry::File { content, is_executable: entry.header().mode()? & 0o100 != 0 }
                }
                _ => bail!("{} is neither a file nor a directory", name.display()),
            };
            entries.insert(path, value);
        }
        entries.remove(Path::new(""));
        let Some(Entry::File { content, .. }) = entries.remove(Path::new(TASK_FILE)) else {
            bail!("the archive has no {TASK_FILE}")
        };
        let task_text = String::from_utf8(content.into()).with_context(|| format!("{TASK_FILE} is not UTF-8"))?;
        Ok(Self { entries, ..Self::from_text(task_text)? })
    }

    pub fn to_archive(&self) -> Bytes {
        let task_entry = Entry::File { content: self.task_text.clone().into(), is_executable: false };
        let mut builder = tar::Builder::new(Vec::new());
        let entries = self.entries.iter().map(|(path, entry)| (path.as_path(), entry));
        for (path, entry) in [(Path::new(TASK_FILE), &task_entry)].into_iter().chain(entries) {
            let (entry_type, is_executable, content) = match entry {
                Entry::Directory => (EntryType::Directory, true, &[][..]),
                Entry::File { content, is_executable } => (EntryType::Regular, *is_executable, &content[..]),
            };
            let mut header = Header::new_gnu();
            header.set_entry_type(entry_type);
            header.set_mode(if is_executable { 0o755 } else { 0o644 });
            header.set_size(content.len() as u64);
            header.set_uid(0);
            header.set_gid(0);
            header.set_mtime(0);
            builder.append_data(&mut header, path, content).expect("the paths are relative, and memory does not fail");
        }
        builder.into_inner().expect("memory does not fail").into()
    }

    /// Returns the same reference files under another task text, which cannot name another command.
    pub fn replace_text(&self, task_text: String) -> Result<Self> {
        let bundle = Self { entries: self.entries.clone(), ..Self::from_text(task_text)? };
        let command = &bundle.task.reference.command;
        ensure!(
            command.is_none() || *command == self.task.reference.command,
            "reference.command differs from that of the active task; upload its files with `pessimist tasks propose`"
        );
        Ok(bundle)
    }

    pub fn has_same_command(&self, other: &Self) -> bool {
        self.task.reference.command == other.task.reference.command && self.entries == other.entries
    }

    pub fn get_task(&self) -> &Task {
        &self.task
    }

    pub fn get_task_text(&self) -> &str {
        &self.task_text
    }

    /// Hashes everything but the task's text, so that a comment in it changes no check.
    pub(crate) fn hash_reference_files(&self, hasher: &mut blake3::Hasher) {
        for (path, entry) in &self.entries {
            if let Entry::File { content, .. } = entry {
                hasher.update(blake3::hash(path.as_os_str().as_encoded_bytes()).as_bytes());
                hasher.update(blake3::hash(content).as_bytes());
            }
        }
    }

    /// Writes a copy into `directory`, which must hold none of its files.
    pub fn write_files(&self, directory: &Path) -> Result<()> {
        let task_entry =
            (PathBuf::from(TASK_FILE), Entry::File { content: self.task_text.clone().into(), is_executable: false });
        for (path, entry) in [(&task_entry.0, &task_entry.1)].into_iter().chain(&self.entries) {
            let path = directory.join(path);
            let write_entry = || match entry {
                Entry::Directory => fs::create_dir_all(&path),
                Entry::File { content, is_executable } => {
                    fs::create_dir_all(path.parent().expect("it is in `directory`"))?;
                    let mode = if *is_executable { 0o777 } else { 0o666 };
                    OpenOptions::new().write(true).create_new(true).mode(mode).open(&path)?.write_all(content)
                }
            };
            write_entry().with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    /// Imports the reference log from a copy that [`Self::write_files`] has written.
    pub fn import_log(&self, directory: &Path) -> Result<Option<Log>> {
        let mut task = self.task.clone();
        task.reference.log = self.find_log_path();
        import_reference_log(&task, directory).context("cannot import the reference log")
    }

    /// Returns the reference log's path in the bundle.
    fn find_log_path(&self) -> Option<PathBuf> {
        let path = self.task.reference.log.as_ref()?;
        let get_external_path = || Path::new(EXTERNAL_LOG_DIRECTORY).join(path.file_name().unwrap_or_default());
        Some(normalize_path(path).unwrap_or_else(get_external_path))
    }
}

/// Returns `None` if `path` is absolute or has `..`.
fn normalize_path(path: &Path) -> Option<PathBuf> {
    let components = path.components().filter(|component| *component != Component::CurDir);
    components.map(|component| matches!(component, Component::Normal(_)).then_some(component)).collect()
}

#[derive(Default)]
struct DirectoryReader {
    private_paths: PrivatePaths,
    /// The resolved directories that are being read. A link to one of them would never end.
    ancestors: Vec<PathBuf>,
    entries: BTreeMap<PathBuf, Entry>,
    byte_count: u64,
}

impl DirectoryReader {
    /// Follows links, and skips sockets and devices.
    fn read_entry(&mut self, source: &Path, target: &Path) -> Result<()> {
        let describe_error = || format!("cannot read {}", source.display());
        if source.is_symlink() && !source.exists() {
            bail!("the link {} has no target", source.display());
        }
        let (metadata, resolved_path) =
            (source.metadata().with_context(describe_error)?, source.canonicalize().with_context(describe_error)?);
        if self.entries.contains_key(target)
            || self.ancestors.contains(&resolved_path)
            || self.private_paths.contains_path(&resolved_path)
        {
            return Ok(());
        }
        // An entry has a header and padding, and two more blocks if its path is long.
        self.byte_count += 4 * TAR_BLOCK_BYTES + if metadata.is_file() { metadata.len() } else { 0 };
        ensure!(
            self.byte_count <= TaskBundle::MAX_BYTES as u64,
            "with {}, the task's files exceed {} MiB; install large inputs on each node, and name them by absolute paths",
            source.display(),
            TaskBundle::MAX_BYTES >> 20
        );
        if metadata.is_file() {
            let content = Bytes::from(fs::read(source).with_context(describe_error)?);
            if has_secret(&content) {
                return Ok(());
            }
            let is_executable = metadata.permissions().mode() & 0o100 != 0;
            self.entries.insert(target.into(), Entry::File { content, is_executable });
        } else if metadata.is_dir() {
            self.entries.insert(target.into(), Entry::Directory);
            self.ancestors.push(resolved_path);
            for entry in fs::read_dir(source).with_context(describe_error)? {
                let name = entry.with_context(describe_error)?.file_name();
                // An editor's lock file is a link without a target.
                if !IGNORED_NAMES.iter().any(|ignored| name == *ignored) && !name.as_encoded_bytes().starts_with(b".#")
                {
                    self.read_entry(&source.join(&name), &target.join(&name))?;
                }
            }
            self.ancestors.pop();
        }
        Ok(())
    }
}
