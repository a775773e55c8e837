//! The files on which an external command's scores depend.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

/// A file that changes this often is a scratch file or a log. Watching it would discard every score.
const MAX_CHANGE_COUNT: u32 = 3;
/// The limit for one argument whose changes are not consecutive, and for each count in [`InputFiles`].
const MAX_TOTAL_CHANGE_COUNT: u32 = 10;

/// The inode, the size and the time of the last change, which a copy cannot preserve. `None` if there is no such file.
type FileStamp = Option<(u64, u64, i64, i64)>;

/// The files that the command's arguments name, and those beside them or in the task directory, such as its modules.
#[derive(Clone, Default)]
pub(crate) struct InputFiles {
    files: BTreeMap<PathBuf, InputFile>,
    /// The number of calls in which a file disappeared or a temporary one changed, or before which one appeared.
    temporary_change_count: u32,
    /// The number of calls during which a file appeared.
    creation_count: u32,
    /// The number of calls during which a neighbor changed. Only between calls is the command ruled out as the writer.
    overwrite_count: u32,
    /// The number of changes that only the scores have shown, and that altered a comparison with a candidate.
    unwatched_change_count: u32,
    /// The number of those that altered none.
    drift_count: u32,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum FileRole {
    Argument,
    #[default]
    Neighbor,
    /// It appeared during a call, or after many others did.
    Temporary,
}

#[derive(Clone, Default)]
struct InputFile {
    stamp: FileStamp,
    /// `None` if the file cannot be read. The command cannot depend on its content either.
    digest: Option<blake3::Hash>,
    role: FileRole,
    change_count: u32,
    consecutive_change_count: u32,
}

impl InputFile {
    /// Returns whether the content has changed.
    fn update_digest(&mut self, path: &Path) -> bool {
        let stamp = fs::metadata(path).ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
        if std::mem::replace(&mut self.stamp, stamp) == stamp {
            return false;
        }
        let digest = File::open(path).and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize())).ok();
        std::mem::replace(&mut self.digest, digest) != digest
    }

    fn is_watched(&self, is_temporary_watched: bool) -> bool {
        match self.role {
            FileRole::Argument => {
                self.consecutive_change_count < MAX_CHANGE_COUNT && self.change_count < MAX_TOTAL_CHANGE_COUNT
            }
            FileRole::Neighbor => self.change_count < MAX_CHANGE_COUNT,
            FileRole::Temporary => self.change_count < MAX_CHANGE_COUNT && is_temporary_watched,
        }
    }
}

impl InputFiles {
    /// Starts to watch the files that have appeared, and returns whether there are any.
    /// Those that no argument names get `role`.
    pub fn add_new_files(&mut self, arguments: &[String], task_directory: &Path, role: FileRole) -> bool {
        let file_count = self.files.len();
        let mut paths: Vec<_> = arguments.iter().map(|argument| task_directory.join(argument)).collect();
        paths.retain(|path| path.is_file());
        let parents = paths.iter().filter_map(|path| path.parent()).filter(|path| path.starts_with(task_directory));
        let entries = parents.chain([task_directory]).flat_map(fs::read_dir).flatten().flatten();
        for path in entries.map(|entry| entry.path()).filter(|path| path.is_file()).chain(paths.clone()) {
            self.files.entry(path).or_insert_with_key(|path| {
                let role = if paths.contains(path) { FileRole::Argument } else { role };
                let mut file = InputFile { role, ..InputFile::default() };
                file.update_digest(path);
                file
            });
        }
        self.files.len() > file_count
    }

    /// Hashes the contents and the paths within `task_directory`, so that the result does not depend on its location.
    pub fn update_hasher(&self, hasher: &mut blake3::Hasher, task_directory: &Path) {
        // A file that is no longer watched keeps its last digest, so that its last change also gives a new ID.
        for (path, file) in &self.files {
            let Some(digest) = file.digest else { continue };
            let path = path.strip_prefix(task_directory).unwrap_or(Path::new(""));
            hasher.update(blake3::hash(path.as_os_str().as_encoded_bytes()).as_bytes()).update(digest.as_bytes());
        }
        if self.unwatched_change_count + self.drift_count > 0 {
            hasher.update(&self.unwatched_change_count.to_le_bytes()).update(&self.drift_count.to_le_bytes());
        }
    }

    pub fn record_unwatched_change(&mut self) -> Result<()> {
        ensure!(
            self.unwatched_change_count < MAX_TOTAL_CHANGE_COUNT,
            "its scores have changed over {MAX_TOTAL_CHANGE_COUNT} times in this run; give it a fixed random seed"
        );
        self.unwatched_change_count += 1;
        Ok(())
    }

    /// Returns whether the drift has changed the hash.
    pub fn record_drift(&mut self) -> bool {
        let is_counted = !self.is_drift_ignored();
        self.drift_count += u32::from(is_counted);
        is_counted
    }

    pub fn is_drift_ignored(&self) -> bool {
        self.drift_count == MAX_TOTAL_CHANGE_COUNT
    }

    /// Returns the digest of each readable file, by its path in `task_directory`. Other files belong to the machine.
    pub fn list_digests(&self, task_directory: &Path) -> BTreeMap<String, String> {
        let create_entry = |(path, file): (&PathBuf, &InputFile)| {
            Some((path.strip_prefix(task_directory).ok()?.to_string_lossy().into(), file.digest?.to_string()))
        };
        self.files.iter().filter_map(create_entry).collect()
    }

    /// Runs `call`. Also returns whether a file changed or appeared before or during it.
    pub fn watch_call<T>(
        &mut self,
        arguments: &[String],
        task_directory: &Path,
        call: impl FnOnce() -> T,
    ) -> (T, bool) {
        let is_temporary_watched = self.temporary_change_count < MAX_TOTAL_CHANGE_COUNT;
        let new_role = if is_temporary_watched { FileRole::Neighbor } else { FileRole::Temporary };
        let mut has_temporary_change = self.add_new_files(arguments, task_directory, new_role);
        let (mut has_input_change, mut has_overwrite) = (false, false);
        let mut files: Vec<_> =
            self.files.iter_mut().filter(|(_, file)| file.is_watched(is_temporary_watched)).collect();
        // An edit can be reverted while the call runs.
        let earlier_changes: Vec<_> = files.iter_mut().map(|(path, file)| file.update_digest(path)).collect();
        let result = call();
        for ((path, file), had_changed) in files.into_iter().zip(earlier_changes) {
            let has_changed = file.update_digest(path) || had_changed;
            file.change_count += u32::from(has_changed);
            file.consecutive_change_count = if has_changed { file.consecutive_change_count + 1 } else { 0 };
            *match file.role {
                FileRole::Argument => &mut has_input_change,
                FileRole::Neighbor if file.digest.is_some() && had_changed => &mut has_input_change,
                FileRole::Neighbor if file.digest.is_some() => &mut has_overwrite,
                FileRole::Neighbor | FileRole::Temporary => &mut has_temporary_change,
            } |= has_changed;
        }
        // A new file is probably the command's output, but an administrator can also add an input during a call.
        let has_creation = self.add_new_files(arguments, task_directory, FileRole::Temporary);
        has_input_change |= has_creation && self.creation_count < MAX_TOTAL_CHANGE_COUNT;
        has_input_change |= has_temporary_change && is_temporary_watched;
        has_input_change |= has_overwrite && self.overwrite_count < MAX_TOTAL_CHANGE_COUNT;
        self.temporary_change_count += u32::from(has_temporary_change);
        self.overwrite_count += u32::from(has_overwrite);
        self.creation_count += u32::from(has_creation);
        (result, has_input_change)
    }
}
