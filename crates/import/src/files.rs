//! Lists the files of a log.

use std::path::{Path, PathBuf};

use crate::{ImportError, ImportErrorKind};

const LOG_EXTENSIONS: [&str; 11] = ["parquet", "pq", "csv", "tsv", "txt", "xlsx", "xlsm", "gz", "zip", "tar", "tgz"];

pub(crate) struct LogFiles {
    pub paths: Vec<PathBuf>,
    /// One message for each directory entry that is not read.
    pub skipped: Vec<String>,
}

/// Returns a log's file name without extensions such as `.csv`, `.csv.gz` or `.csv.1`, or `None` for another file.
pub fn strip_log_extensions(file_name: &str) -> Option<&str> {
    let (stem, extension) = file_name.rsplit_once('.')?;
    // Log rotation appends a number or a date.
    match extension.trim_end_matches(|character: char| character.is_ascii_digit() || character == '-') {
        "" => strip_log_extensions(stem),
        extension if LOG_EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known)) => {
            Some(strip_log_extensions(stem).unwrap_or(stem))
        }
        _ => None,
    }
}

/// File managers, spreadsheets and copy programs give their metadata, lock and partial files these prefixes.
fn is_hidden(file_name: &str) -> bool {
    file_name.starts_with('.') || file_name.starts_with("~$")
}

pub(crate) fn check_file_name(file_name: &str) -> Result<(), String> {
    match strip_log_extensions(file_name) {
        _ if is_hidden(file_name) => Err("it is hidden or temporary".into()),
        None => Err(format!("its name does not end in {}", LOG_EXTENSIONS.join(", "))),
        Some(_) => Ok(()),
    }
}

/// Replaces each directory in `paths` by the log files under it, sorted by name. Symbolic links are followed.
pub fn list_log_files(paths: &[impl AsRef<Path>]) -> Result<Vec<PathBuf>, ImportError> {
    Ok(LogFiles::from_paths(paths)?.paths)
}

impl LogFiles {
    pub fn from_paths(paths: &[impl AsRef<Path>]) -> Result<Self, ImportError> {
        if paths.is_empty() {
            return Err(ImportError::new(
                ImportErrorKind::InvalidSettings,
                "no log file is given; name one, or add `logs` or [source] to the config",
            ));
        }
        let mut files = Self { paths: Vec::new(), skipped: Vec::new() };
        for path in paths.iter().map(AsRef::as_ref) {
            if path.is_dir() { files.add_directory(path) } else { files.paths.push(path.into()) }
        }
        // A path that the site names itself must exist: it may be misspelled, or on a share that is not mounted.
        for path in paths.iter().map(AsRef::as_ref) {
            path.metadata().map_err(|cause| ImportError::from_unreadable_file(path.display(), cause))?;
        }
        if files.paths.is_empty() {
            return Err(ImportError::new(
                ImportErrorKind::UnreadableFile,
                crate::report::join_messages(&files.skipped),
            ));
        }
        Ok(files)
    }

    fn add_directory(&mut self, directory: &Path) {
        let previous_count = self.paths.len();
        let mut entries =
            walkdir::WalkDir::new(directory).min_depth(1).follow_links(true).sort_by_file_name().into_iter();
        while let Some(entry) = entries.next() {
            let entry = match entry {
                Ok(entry) => entry,
                Err(error) => {
                    let cause = error.io_error().map_or("it links to a directory above it".into(), ToString::to_string);
                    self.skip_path(error.path().unwrap_or(directory), &cause);
                    continue;
                }
            };
            let (file_name, file_type) = (entry.file_name().to_string_lossy(), entry.file_type());
            match check_file_name(&file_name) {
                _ if file_type.is_dir() && !is_hidden(&file_name) => continue,
                Err(cause) => self.skip_path(entry.path(), &cause),
                Ok(()) if file_type.is_file() => self.paths.push(entry.path().into()),
                Ok(()) => self.skip_path(entry.path(), "it is not a regular file"),
            }
            if file_type.is_dir() {
                entries.skip_current_dir();
            }
        }
        if self.paths.len() == previous_count {
            self.skip_path(directory, "the directory has no log file");
        }
    }

    fn skip_path(&mut self, path: &Path, cause: &str) {
        self.skipped.push(ImportError::from_unreadable_file(path.display(), cause).to_string());
    }
}

/// Has a directory for each `[source]` of a site, with a file `START_END.csv` for each period.
pub const FETCH_DIRECTORY: &str = "fetched";

/// A file with this extension beside a source's directory says that Pessimist has printed its rows from typed values.
/// They are UTF-8 CSV with decimal points, whatever the syntax of the site's exports. Each line of that file names a
/// column of text, whose numbers the source has formatted itself.
pub const TYPED_SOURCE_EXTENSION: &str = "typed";
/// Follows a fetched value that was entered by hand or is at a limit. It is a valid setpoint, but no measurement.
pub const SUBSTITUTED_SUFFIX: &str = " (substituted)";

/// Returns `None` unless the file at `path` is from a typed source.
pub(crate) fn read_text_column_names(path: &str) -> Option<Vec<String>> {
    let directory = Path::new(path).parent()?;
    directory.parent().filter(|path| path.ends_with(FETCH_DIRECTORY))?;
    let text = std::fs::read_to_string(directory.with_extension(TYPED_SOURCE_EXTENSION)).ok()?;
    Some(text.lines().map(crate::normalize_name).collect())
}

/// Returns the directory of the file at `path`, if that holds a period of a `[source]`.
pub(crate) fn find_fetch_directory(path: &str) -> Option<&Path> {
    let path = Path::new(path);
    let (start, end) = path.file_name()?.to_str()?.strip_suffix(".csv")?.split_once('_')?;
    let is_period = [start, end].iter().all(|date| date.parse::<jiff::civil::Date>().is_ok());
    path.parent()
        .filter(|directory| is_period && directory.parent().is_some_and(|path| path.ends_with(FETCH_DIRECTORY)))
}
