//! Backup and restore of a plant's PC, as one ZIP archive that is replaced atomically.
//!
//! The archive holds all of the data directory, so that it also covers the state files of other commands.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pessimist_files::{PRIVATE_MODE, copy_atomically, inherit_owner, read_if_present, remove_durably, sync_directory};
use pessimist_import::FETCH_DIRECTORY;
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_site_store::{HISTORY_FILE, PolicyStore, STATE_FILE, SiteConfig, StateStore, TASK_FILE};
use pessimist_source::has_lost_rows;
use pessimist_supervisor::{SupervisorState, TrialState};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;
use zip::write::SimpleFileOptions;
use zip::{ZipArchive, ZipWriter};

const ARCHIVE_FILE: &str = "site.zip";
const FORMAT_VERSION: u32 = 1;
const HEADER_ENTRY: &str = "backup.json";
const CONFIG_ENTRY: &str = "site.toml";
const CREDENTIALS_ENTRY: &str = "credentials";
const DATA_ENTRY: &str = "data";
/// Holds the other files that site.toml names, relative to its directory.
const FILES_ENTRY: &str = "files";
/// An entry's name is UTF-8, so any other byte of a path is stored as the private-use character at this offset.
const ESCAPE_OFFSET: u32 = 0x10_FE00;

#[derive(Debug, Serialize, Deserialize)]
pub struct BackupHeader {
    format_version: u32,
    pub site: String,
    pub created_at_ms: u64,
    /// The logs and other files that site.toml names outside its own directory.
    pub omitted_paths: Vec<PathBuf>,
}

pub fn is_site_backup(directory: &Path) -> bool {
    directory.join(ARCHIVE_FILE).is_file()
}

/// Writes the archive into `directory`. The agent and `control` may be running.
pub fn create_backup(config_path: &Path, directory: &Path) -> Result<BackupHeader> {
    let config_path = &std::path::absolute(config_path)?;
    let config = SiteConfig::load_file(config_path)?;
    let site = Credentials::load_directory(&config.credentials_directory)?.get_identity().name;
    for path in config.logs.iter().filter(|path| find_file_entry(path, config_path).is_some()) {
        ensure!(
            path.exists() || path.starts_with(&config.data_directory),
            "cannot read {}, which `logs` names",
            path.display()
        );
    }
    check_successor(&config, config_path, &site, directory)?;
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let mut writer = ArchiveWriter {
        archive: ZipWriter::new(tempfile::NamedTempFile::new_in(directory)?),
        directory: directory.canonicalize()?,
    };
    let mut header =
        BackupHeader { format_version: FORMAT_VERSION, site, created_at_ms: get_now_ms(), omitted_paths: Vec::new() };

    writer.add_files(config_path, Path::new(CONFIG_ENTRY))?;
    writer.add_files(&config.credentials_directory, Path::new(CREDENTIALS_ENTRY))?;
    writer.add_files(&config.data_directory, Path::new(DATA_ENTRY))?;
    for path in list_named_paths(&config, get_base_directory(config_path), Path::is_file) {
        match find_file_entry(&path, config_path) {
            Some(name) => writer.add_files(&path, &name)?,
            None => header.omitted_paths.push(path),
        }
    }
    writer.archive.start_file(HEADER_ENTRY, SimpleFileOptions::default())?;
    writer.archive.write_all(&serde_json::to_vec_pretty(&header)?)?;

    let file = writer.archive.finish()?;
    file.as_file().sync_all()?;
    file.persist(directory.join(ARCHIVE_FILE))?;
    sync_directory(directory)?;
    Ok(header)
}

/// Extracts the archive in `directory`, and replaces no file. An existing `config_path` decides the directories.
pub fn restore_backup(config_path: &Path, directory: &Path) -> Result<BackupHeader> {
    let (config_path, archive_path) = (&std::path::absolute(config_path)?, directory.join(ARCHIVE_FILE));
    let (mut archive, header) =
        open_verified_archive(&archive_path).with_context(|| format!("cannot read {}", archive_path.display()))?;
    let is_config_new = !config_path.try_exists()? && !config_path.is_symlink();
    if is_config_new {
        extract_file(&mut archive, CONFIG_ENTRY, config_path)?;
    }
    let target = check_restore_target(config_path, &header.site);
    if target.is_err() && is_config_new {
        fs::remove_file(config_path)?;
    }
    let (config, is_enrolled) = target?;
    // An enrolment on this PC has created an empty state, which must not replace the archive's.
    remove_durably(&config.data_directory.join(STATE_FILE))?;
    // The archive has no entry for an empty data directory.
    fs::create_dir_all(&config.data_directory)
        .with_context(|| format!("cannot create {}", config.data_directory.display()))?;

    let mut targets =
        vec![(DATA_ENTRY, config.data_directory.as_path()), (FILES_ENTRY, get_base_directory(config_path))];
    // The credentials come last, so that no agent starts from an interrupted restore.
    targets.extend((!is_enrolled).then_some((CREDENTIALS_ENTRY, config.credentials_directory.as_path())));
    for (prefix, target_directory) in targets {
        for index in 0..archive.len() {
            let name = archive.by_index(index)?.name()?.into_owned();
            let path = parse_entry_name(&name).context("an entry's name leaves the archive")?;
            match path.strip_prefix(prefix).map(|relative_path| target_directory.join(relative_path)) {
                Ok(target) if name.ends_with('/') => {
                    let mode = archive.by_index(index)?.unix_mode().map_or(0o700, |mode| mode & 0o777 | 0o700);
                    fs::DirBuilder::new().recursive(true).mode(mode).create(target)?;
                }
                Ok(target) => extract_file(&mut archive, &name, &target)?,
                Err(_) => {}
            }
        }
    }
    PolicyStore::new(&config).enforce_state(false)?;
    let named_paths = list_named_paths(&config, get_base_directory(config_path), Path::is_file).into_iter();
    let restored_paths = named_paths.filter(|path| path.exists() && path.starts_with(get_base_directory(config_path)));
    for path in restored_paths.chain([config.data_directory, config.credentials_directory, config_path.clone()]) {
        inherit_owner(&path)?;
    }
    Ok(header)
}

/// Returns `None` if `name` leaves the archive. `ZipFile::enclosed_name` would read `\` and `a:` as Windows does.
fn parse_entry_name(name: &str) -> Option<PathBuf> {
    Path::new(name).components().all(|component| matches!(component, Component::Normal(_))).then(|| {
        let decode_character = |character: char| match u8::try_from(u32::from(character).wrapping_sub(ESCAPE_OFFSET)) {
            Ok(byte) if !byte.is_ascii() => vec![byte],
            _ => character.to_string().into_bytes(),
        };
        OsString::from_vec(name.chars().flat_map(decode_character).collect()).into()
    })
}

fn format_entry_name(path: &Path) -> String {
    let escape_byte = |byte: &u8| char::from_u32(ESCAPE_OFFSET + u32::from(*byte)).expect("it is a character");
    let chunks = path.as_os_str().as_encoded_bytes().utf8_chunks();
    chunks.flat_map(|chunk| chunk.valid().chars().chain(chunk.invalid().iter().map(escape_byte))).collect()
}

/// Returns the config, and whether its credentials directory already holds credentials of `backup_site`.
fn check_restore_target(config_path: &Path, backup_site: &str) -> Result<(SiteConfig, bool)> {
    let config = SiteConfig::load_file(config_path)?;
    let state_path = config.data_directory.join(STATE_FILE);
    ensure!(
        list_files(&config.data_directory).all(|path| path == config_path || path == state_path),
        "data_directory {} is not empty; stop the agent and `control`, and move it away",
        config.data_directory.display()
    );
    // A later enrolment has invalidated the archive's key.
    let enrolled_site =
        Credentials::load_directory(&config.credentials_directory).ok().map(|own| own.get_identity().name);
    ensure!(
        enrolled_site.as_ref().is_none_or(|site| site == backup_site),
        "the backup is of site {backup_site}, but {} holds other credentials",
        config.credentials_directory.display()
    );
    Ok((config, enrolled_site.is_some()))
}

fn get_base_directory(config_path: &Path) -> &Path {
    config_path.parent().expect("an absolute path of a file has a parent")
}

/// Returns `None` unless `path` is inside `directory`.
fn find_relative_path<'a>(path: &'a Path, directory: &Path) -> Option<&'a Path> {
    path.strip_prefix(directory)
        .ok()
        .filter(|path| !path.components().any(|component| component == Component::ParentDir))
}

/// Returns the name of `path` in the archive, unless it is outside the directory of `config_path`.
fn find_file_entry(path: &Path, config_path: &Path) -> Option<PathBuf> {
    Some(Path::new(FILES_ENTRY).join(find_relative_path(path, get_base_directory(config_path))?))
}

/// Returns `logs`, and the task of `control` and the strings in `[control]` and `[source]` that `is_file` accepts, such as a
/// certificate. It omits paths inside another.
fn list_named_paths(config: &SiteConfig, base_directory: &Path, is_file: impl Fn(&Path) -> bool) -> Vec<PathBuf> {
    let mut paths = config.logs.clone();
    paths.extend(Some(base_directory.join(TASK_FILE)).filter(|path| is_file(path)));
    paths.extend(config.source.iter().flat_map(|source| source.list_named_paths()).filter(|path| is_file(path)));
    let mut values: Vec<&toml::Value> = config.control.values().collect();
    while let Some(value) = values.pop() {
        values.extend(value.as_table().into_iter().flat_map(|table| table.values()));
        paths.extend(value.as_str().map(|text| base_directory.join(text)).filter(|path| is_file(path)));
    }
    paths.sort();
    paths.dedup_by(|path, previous| find_relative_path(path, previous).is_some());
    paths.retain(|path| find_relative_path(path, &config.data_directory).is_none());
    paths
}

fn list_files(path: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = WalkDir::new(path).follow_links(true).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path)
}

/// Keeps a scheduled backup from replacing the only copy of something that the site has lost.
fn check_successor(config: &SiteConfig, config_path: &Path, site: &str, directory: &Path) -> Result<()> {
    let file = match File::open(directory.join(ARCHIVE_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot read the backup in {}", directory.display()))?,
    };
    // No restore can read a corrupt archive.
    let Ok(mut archive) = ZipArchive::new(file) else { return Ok(()) };
    let header =
        archive.by_name(HEADER_ENTRY).ok().and_then(|entry| serde_json::from_reader::<_, BackupHeader>(entry).ok());
    if let Some(BackupHeader { site: other_site, .. }) = header.filter(|header| header.site != site) {
        bail!(
            "{} holds the backup of the site {other_site}, not {site}; back up to another directory",
            directory.display()
        );
    }
    if let Some(loss) = find_loss(&mut archive, config, config_path)? {
        bail!("{} has {loss}; restore it, or back up to another directory", directory.display());
    }
    Ok(())
}

/// Describes something in `archive` that the site no longer has, and cannot recompute.
fn find_loss(archive: &mut ZipArchive<File>, config: &SiteConfig, config_path: &Path) -> Result<Option<String>> {
    let mut names = Vec::new();
    for index in 0..archive.len() {
        names.extend(
            archive
                .by_index(index)
                .ok()
                .filter(|entry| entry.is_file())
                .and_then(|entry| parse_entry_name(&entry.name().ok()?)),
        );
    }
    let mut read_saved = |name: &Path| {
        let mut contents = Vec::new();
        archive.by_name(&format_entry_name(name)).ok()?.read_to_end(&mut contents).ok().map(|_| contents)
    };
    let is_continued =
        |path: &Path, prefix: &[u8]| anyhow::Ok(read_if_present(path)?.unwrap_or_default().starts_with(prefix));

    if let Some(history) = read_saved(&Path::new(DATA_ENTRY).join(HISTORY_FILE)) {
        // Only manifests are fsynced, so a power loss may have dropped the records after the last one.
        let history = String::from_utf8_lossy(&history);
        let last_line_start = history.rfind("\n{\"manifest\":").map_or(0, |index| index + 1);
        let durable_length = last_line_start + history[last_line_start..].find('\n').unwrap_or(0);
        if !is_continued(&config.data_directory.join(HISTORY_FILE), &history.as_bytes()[..durable_length])? {
            return Ok(Some("a history that data_directory lacks".into()));
        }
    }
    if names.iter().any(|name| name.starts_with(DATA_ENTRY)) && StateStore::new(config).read_state().is_missing {
        return Ok(Some("an earlier data_directory, which was lost".into()));
    }
    let policy_path = config.get_policy_path();
    let (trial_path, supervisor_path) = (TrialState::get_path(&policy_path), SupervisorState::get_path(&policy_path));
    // The source may have deleted these rows. The directory of an earlier source counts while `logs` names it.
    let mut row_directories = config.logs.clone();
    row_directories.extend(config.source.as_ref().map(|source| source.get_row_directory(&config.data_directory)));
    for name in &names {
        let Ok(relative_path) = name.strip_prefix(DATA_ENTRY) else { continue };
        let path = config.data_directory.join(relative_path);
        let is_recorded = path.starts_with(config.get_recorded_directory())
            && path.extension().is_some_and(|extension| extension == "csv");
        if is_recorded {
            let saved = read_saved(name).unwrap_or_default();
            // The recorder replaces an incomplete last line.
            let complete_length = saved.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1);
            if !is_continued(&path, &saved[..complete_length])? {
                return Ok(Some(format!("rows that {} lacks", path.display())));
            }
        } else if relative_path.starts_with(FETCH_DIRECTORY)
            && path.extension().is_some_and(|extension| extension == "csv")
            && row_directories.iter().any(|directory| path.starts_with(directory))
        {
            if has_lost_rows(&path, &read_saved(name).unwrap_or_default(), &config.format)? {
                return Ok(Some(format!("fetched rows that {} lacks", path.display())));
            }
        } else if path == trial_path || path == supervisor_path {
            let saved = read_saved(name).unwrap_or_default();
            let (owner, is_continued) = match path == trial_path {
                true => ("trial", path.exists() && TrialState::continues_copy(&policy_path, &saved)),
                false => ("supervisor", SupervisorState::continues_copy(&policy_path, &saved)),
            };
            if !is_continued {
                let path = path.display();
                return Ok(Some(format!("the {owner}'s state, but {path} is missing, damaged or was started anew")));
            }
        }
    }
    for (entry, directory) in
        [(DATA_ENTRY, config.data_directory.as_path()), (FILES_ENTRY, get_base_directory(config_path))]
    {
        for path in names.iter().filter_map(|name| Some(directory.join(name.strip_prefix(entry).ok()?))) {
            if let Some(link) = path.ancestors().find(|path| path.is_symlink() && !path.exists()) {
                return Ok(Some(format!("the target of the link {}, which is now missing", link.display())));
            }
        }
    }
    // Exports come and go, but a path without any file was lost, or is a mount point without its disk.
    let find_entry = |path: &Path| find_file_entry(path, config_path);
    let is_saved_file = |path: &Path| find_entry(path).is_some_and(|entry| names.contains(&entry));
    let lost_path = list_named_paths(config, get_base_directory(config_path), is_saved_file).into_iter().find(|path| {
        find_entry(path).is_some_and(|entry| names.iter().any(|name| name.starts_with(&entry)))
            && list_files(path).next().is_none()
    });
    Ok(lost_path.map(|path| format!("a copy of {}, which is now missing or empty", path.display())))
}

struct ArchiveWriter {
    archive: ZipWriter<tempfile::NamedTempFile>,
    /// The archive's own directory, which is never added.
    directory: PathBuf,
}

impl ArchiveWriter {
    /// Adds the file or directory `source` under `name`, and follows symbolic links.
    fn add_files(&mut self, source: &Path, name: &Path) -> Result<()> {
        let resolved_source = source.canonicalize().with_context(|| format!("cannot read {}", source.display()))?;
        ensure!(!self.directory.starts_with(resolved_source), "the backup must be outside {}", source.display());
        for entry in WalkDir::new(source).follow_links(true) {
            let entry = match entry {
                // The import ignores a link without a target too.
                Err(error)
                    if error.io_error().is_some_and(|cause| cause.kind() == ErrorKind::NotFound)
                        && error.depth() > 0 =>
                {
                    continue;
                }
                result => result?,
            };
            let entry_name = format_entry_name(&name.join(entry.path().strip_prefix(source)?));
            // The import needs a directory in `logs` even if it is empty, and its mode may be all that protects the files.
            if entry.file_type().is_dir() && name.starts_with(FILES_ENTRY) {
                let options = SimpleFileOptions::default().unix_permissions(entry.metadata()?.permissions().mode());
                self.archive.add_directory_from_path(&entry_name, options)?;
            }
            if !entry.file_type().is_file() {
                continue;
            }
            let mut file = match File::open(entry.path()) {
                // A running process renamed its temporary file.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result.with_context(|| format!("cannot read {}", entry.path().display()))?,
            };
            let mode = file.metadata()?.permissions().mode();
            let options = SimpleFileOptions::default().unix_permissions(mode).large_file(true);
            self.archive.start_file_from_path(entry_name, options)?;
            io::copy(&mut file, &mut self.archive)?;
        }
        Ok(())
    }
}

fn open_verified_archive(path: &Path) -> Result<(ZipArchive<File>, BackupHeader)> {
    let mut archive = ZipArchive::new(File::open(path)?)?;
    for index in 0..archive.len() {
        // Reading an entry to its end verifies its checksum.
        io::copy(&mut archive.by_index(index)?, &mut io::sink())?;
    }
    let header: BackupHeader = serde_json::from_reader(archive.by_name(HEADER_ENTRY)?)?;
    let version = header.format_version;
    ensure!(version == FORMAT_VERSION, "its format_version is {version}, expected {FORMAT_VERSION}; upgrade pessimist");
    Ok((archive, header))
}

fn extract_file(archive: &mut ZipArchive<File>, name: &str, path: &Path) -> Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let directory = get_base_directory(path);
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let entry = archive.by_name(name)?;
    let mode = entry.unix_mode().map_or(PRIVATE_MODE, |mode| mode & 0o777);
    Ok(copy_atomically(path, entry, mode)?)
}
