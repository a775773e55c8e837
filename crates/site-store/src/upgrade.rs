//! Reads the files of releases 0.1.0 to 0.3.0 that `state.json` and `shared_columns` have replaced.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use pessimist_files::{PUBLIC_MODE, remove_durably};
use pessimist_import::normalize_name;
use pessimist_nn::TensorMap;
use pessimist_task::Task;
use pessimist_types::{Hash, Judgement, Release};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::SiteConfig;
use crate::policy_directory::{PolicyDirectory, TASK_FILE};
use crate::records::{CostColumns, read_record, write_record};
use crate::sharing::{list_task_columns, read_cost_columns, record_cost_columns, write_cost_columns};
use crate::site_state::{LocalHold, SiteState};
use crate::storage::{DECISIONS_FILE, Slot, Storage};

const DIRECTORY_ID_FILE: &str = "data-directory-id.txt";
const HOLD_FILES: [&str; 3] = ["hold.json", "hold-copy.json", "withdrawal-copy.json"];
const RELEASE_STATE_FILE: &str = "release-state.json";
const FINDINGS_FILE: &str = "task-findings.json";
const EFFECTS_FILE: &str = "uploaded-effects.json";
const FIRST_COLUMNS_FILE: &str = "shared-columns.json";
const LISTED_COLUMNS_FILE: &str = "listed-columns.json";

/// The union of the earlier files' fields. Each file has only some.
#[derive(Default, Deserialize)]
#[serde(default)]
struct EarlierFile {
    withdrawn_at_ms: Option<u64>,
    current: Option<Release>,
    undone_releases: Vec<[u64; 2]>,
    columns: Vec<String>,
    entries: Vec<EarlierEntry>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct EarlierEntry {
    task_hash: Hash,
    finding: Option<String>,
    effects: Vec<f32>,
}

/// Many files had a copy beside the credentials.
fn list_paths(config: &SiteConfig, name: &str) -> Vec<PathBuf> {
    let directories = [&config.data_directory, &config.credentials_directory].into_iter();
    let paths = directories.filter(|directory| !directory.as_os_str().is_empty()).map(|directory| directory.join(name));
    paths.filter(|path| path.exists()).collect()
}

/// A damaged file reads as an empty one, which still holds releases and shares no column.
fn read_files<T: Default + DeserializeOwned>(config: &SiteConfig, name: &str) -> impl Iterator<Item = T> + use<T> {
    list_paths(config, name).into_iter().map(|path| read_record(&path).ok().flatten().unwrap_or_default())
}

fn remove_files(config: &SiteConfig, names: &[&str]) {
    for path in names.iter().flat_map(|name| list_paths(config, name)) {
        // `credentials_directory` may be read-only.
        remove_durably(&path).unwrap_or_else(|error| tracing::debug!("cannot remove {}: {error}", path.display()));
    }
}

/// Whether `data_directory` is as an agent before 0.4.0 left it, and not a later one that has lost its state file.
pub(crate) fn has_earlier_format(config: &SiteConfig) -> bool {
    let paths = [DIRECTORY_ID_FILE, HOLD_FILES[0], FIRST_COLUMNS_FILE].map(|name| config.data_directory.join(name));
    // Every release writes a record, but those without a directory ID gave it no verdict.
    let record = || PolicyDirectory(config.get_released_directory()).read_valid_record();
    let has_decisions = config.data_directory.join(DECISIONS_FILE).metadata().is_ok_and(|file| file.len() > 0);
    !has_decisions
        && (paths.iter().any(|path| path.exists()) || record().is_some_and(|record| record.verdict.is_none()))
}

/// Returns the strictest state that the earlier files show. Without any, that is the state of a new site.
pub(crate) fn import_earlier_state(config: &SiteConfig) -> SiteState {
    let holds: Vec<EarlierFile> = HOLD_FILES.iter().flat_map(|name| read_files(config, name)).collect();
    let withdrawn_at_ms = holds.iter().filter_map(|hold| hold.withdrawn_at_ms).max();
    let directories = [config.data_directory.join("latest"), config.get_released_directory()].map(PolicyDirectory);
    let list_permitted_versions = |EarlierFile { current, undone_releases, .. }| {
        let stored = directories.iter().filter_map(|directory| Some(directory.read_valid_record()?.release));
        let is_undone = |number: u64| undone_releases.iter().any(|&[first, last]| (first..=last).contains(&number));
        let releases = stored.filter(|release| !is_undone(release.release)).chain([current?]);
        Some(releases.filter(|release| !release.is_withdrawal).map(|release| release.hash).collect())
    };
    let mut state = SiteState {
        hold: LocalHold::default().create_successor(!holds.is_empty(), withdrawn_at_ms),
        permitted_versions: read_files(config, RELEASE_STATE_FILE).find_map(list_permitted_versions),
        judgements: if has_earlier_format(config) { import_judgements(config, &directories) } else { Vec::new() },
        ..SiteState::default()
    };
    let stored_releases = directories.iter().filter_map(|directory| Some(directory.read_valid_record()?.release));
    state.undone_releases = stored_releases.filter(|release| state.is_version_refused(release.hash)).collect();
    state
}

/// Returns judgements of round 0, which the next merge replaces. Until then a policy that could act keeps a clearance,
/// for effects with the signs of the last upload.
fn import_judgements(config: &SiteConfig, [latest, released]: &[PolicyDirectory; 2]) -> Vec<Judgement> {
    let read_entries = |name| read_files(config, name).flat_map(|file: EarlierFile| file.entries);
    let create_judgement =
        |EarlierEntry { task_hash, finding, .. }| Judgement { task_hash, finding, ..Judgement::default() };
    let mut judgements: Vec<_> = read_entries(FINDINGS_FILE).map(create_judgement).collect();
    let effects = read_entries(EFFECTS_FILE).last().map(|entry| entry.effects).unwrap_or_default();
    let signs: Vec<_> = effects.iter().map(|effect| i8::from(*effect > 0.0) - i8::from(*effect < 0.0)).collect();
    for directory in [released, latest] {
        let Some((record, task_hash)) = directory.read_valid_record().zip(directory.read_task_hash()) else { continue };
        if judgements.iter().all(|judgement| judgement.task_hash != task_hash) {
            judgements.push(Judgement { task_hash, ..Judgement::default() });
        }
        // Only the reason shows that the release's own signs opposed the log.
        let is_cleared = record.checked_at_ms.is_some() && !record.reason.contains("opposite way");
        for judgement in judgements.iter_mut().filter(|judgement| judgement.task_hash == task_hash) {
            judgement.finding = record.diagnosis.clone().or(judgement.finding.take());
            judgement.effect_signs = is_cleared.then(|| signs.clone());
        }
    }
    judgements
}

pub(crate) fn remove_earlier_state(config: &SiteConfig) {
    remove_files(config, &HOLD_FILES);
    let copies = ["release-state-copy.json", "data-directory-alias.txt", "replaced-uploads.bin"];
    remove_files(
        config,
        &[&[DIRECTORY_ID_FILE, RELEASE_STATE_FILE, FINDINGS_FILE, EFFECTS_FILE][..], &copies].concat(),
    );
}

/// Release 0.1.0 recorded no columns, but its directory has the task of its last upload.
fn find_uploaded_task(config: &SiteConfig) -> Option<Task> {
    let (_, upload) = Storage::new(&config.data_directory).read_slot(Slot::Outbox).ok()??;
    let hash = TensorMap::from_bytes(&upload).ok()?.metadata.remove("task_hash")?;
    let paths = [&config.data_directory, &config.get_released_directory()].map(|directory| directory.join(TASK_FILE));
    paths.iter().filter_map(|path| Task::load_file(path).ok()).find(|task| task.compute_hash() == hash)
}

/// Returns the earlier default of `shared_columns`: the columns of the first task that the site trained on, without
/// those that the key last omitted.
pub(crate) fn import_shared_columns(config: &SiteConfig) -> Option<Vec<String>> {
    let first_columns = match read_files::<EarlierFile>(config, FIRST_COLUMNS_FILE).next() {
        Some(file) => file.columns,
        None if read_cost_columns(config).ok()?.is_some() => return None,
        None => list_task_columns(config, &find_uploaded_task(config)?).ok()?,
    };
    let narrow_columns = |columns: Vec<String>, mut listed: EarlierFile| {
        // An entry may be a column's name or its tag.
        let tags = columns.iter().flat_map(|name| config.format.list_tag_names(name));
        let names: BTreeSet<_> = tags.chain(columns.iter().cloned()).map(|name| normalize_name(&name)).collect();
        listed.columns.retain(|name| names.contains(&normalize_name(name)));
        listed.columns
    };
    Some(read_files(config, LISTED_COLUMNS_FILE).fold(first_columns, narrow_columns))
}

/// Moves the record of the cost columns to its own file.
pub(crate) fn import_cost_columns(config: &SiteConfig) -> Result<()> {
    if read_cost_columns(config)?.is_some() {
        return Ok(());
    }
    let path = config.data_directory.join(FIRST_COLUMNS_FILE);
    if let Some(record) = read_record::<CostColumns>(&path)?.filter(|record| !record.cost_columns.is_empty()) {
        return write_cost_columns(config, &record);
    }
    let Some(task) = find_uploaded_task(config) else { return Ok(()) };
    // The next run replaces the task file, perhaps before site.toml is writable.
    if !path.exists() {
        write_record(&path, &serde_json::json!({ "columns": list_task_columns(config, &task)? }), PUBLIC_MODE)?;
    }
    record_cost_columns(config, &task)
}

/// Call it once site.toml has `shared_columns`.
pub(crate) fn remove_earlier_columns(config: &SiteConfig) {
    remove_files(config, &[FIRST_COLUMNS_FILE, LISTED_COLUMNS_FILE]);
}
