//! Which columns a task may read: those that site.toml lists, and a cost only in the reward.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use anyhow::Context;
use pessimist_files::{PUBLIC_MODE, write_atomically};
use pessimist_import::{PlantConfig, RowReader, normalize_column_name};
use pessimist_task::{Task, read_text_file};
use serde::{Deserialize, Serialize};

use crate::SiteConfig;
use crate::records::{COST_COLUMNS_FILE, CostColumns, read_record, write_record};
use crate::upgrade::{import_cost_columns, import_shared_columns, remove_earlier_columns};

const OUTBOX_CONSENT_FILE: &str = "outbox-consent.json";

/// Returns the columns that a task may read. Without `shared_columns` that is none, unless the upgrade of an earlier
/// directory has yet to write that key.
pub fn list_shared_columns(config: &SiteConfig) -> Vec<String> {
    config.shared_columns.clone().or_else(|| import_shared_columns(config)).unwrap_or_default()
}

/// The site.toml may already be written for a later task, so the task's own names are the fallback.
fn create_reader(config: &SiteConfig, task: &Task) -> anyhow::Result<RowReader> {
    let required = task.inputs.iter().chain(&task.observations).filter(|variable| variable.per_site);
    let constants = required.map(|variable| (variable.name.clone(), variable.max.into())).collect();
    let default_plant = PlantConfig { constants, ..PlantConfig::default() };
    let with_limits = PlantConfig { limits: config.limits.clone(), ..default_plant.clone() };
    let create_fallback = || [default_plant, with_limits].iter().find_map(|plant| RowReader::new(task, plant).ok());
    Ok(RowReader::new(task, &config.get_plant()).or_else(|error| create_fallback().ok_or(error))?)
}

/// Returns the value of `shared_columns` that allows exactly the columns of `task`.
pub fn list_task_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<Vec<String>> {
    let tags = create_reader(config, task)?.list_tags_including(|name| config.constants.contains_key(name));
    let keys = [&task.columns.timestamp].into_iter().chain(&task.columns.series).cloned();
    Ok(keys.chain(tags.into_iter().map(|tag| tag.column)).collect())
}

/// Adds `shared_columns` to the config at `path`, which must lack it. The rest of the text stays as it is.
pub fn write_shared_columns(path: &Path, columns: &[String]) -> anyhow::Result<()> {
    let line = format!("shared_columns = {}", toml::Value::from(columns.to_vec()));
    let write_config = || {
        let (path, text) = (path.canonicalize()?, read_text_file(path)?);
        let metadata = path.metadata()?;
        let newline = if text.contains("\r\n") { "\r\n" } else { "\n" };
        // A key after the first table would belong to that table.
        let text = ["# No task can train on other columns than these.", &line, &text].join(newline);
        toml::from_str::<SiteConfig>(&text)?;
        write_atomically(&path, text.as_bytes(), metadata.mode() & 0o777)?;
        if rustix::process::geteuid().is_root() {
            chown(&path, Some(metadata.uid()), Some(metadata.gid()))?;
        }
        anyhow::Ok(())
    };
    write_config().with_context(|| format!("cannot add this line to the start of {}: {line}", path.display()))
}

/// Writes the default that an earlier release inferred for `shared_columns` to the config at `path`.
pub fn upgrade_shared_columns(path: &Path, config: &mut SiteConfig) -> anyhow::Result<()> {
    let imported = config.shared_columns.is_none().then(|| import_shared_columns(config)).flatten();
    import_cost_columns(config)?;
    if let Some(columns) = imported {
        write_shared_columns(path, &columns)?;
        tracing::info!(?columns, "added shared_columns to {}", path.display());
        config.shared_columns = Some(columns);
    }
    if config.shared_columns.is_some() {
        remove_earlier_columns(config);
    }
    Ok(())
}

/// The settings under which the outbox was filled.
#[derive(Serialize, Deserialize)]
struct OutboxConsent {
    shared_columns: Vec<String>,
    share_costs: bool,
}

/// Call it after the outbox is written, so that an earlier upload never counts as made under a narrower consent.
pub fn record_outbox_consent(config: &SiteConfig) -> anyhow::Result<()> {
    let consent = OutboxConsent { shared_columns: list_shared_columns(config), share_costs: config.share_costs };
    write_record(&config.data_directory.join(OUTBOX_CONSENT_FILE), &consent, PUBLIC_MODE)
}

/// Whether `config` may share less than the outbox holds. Earlier builds left no record, so that is unknown.
pub fn is_consent_narrowed(config: &SiteConfig) -> bool {
    let Ok(Some(earlier)) = read_record::<OutboxConsent>(&config.data_directory.join(OUTBOX_CONSENT_FILE)) else {
        return true;
    };
    let names = list_shared_columns(config);
    !earlier.shared_columns.iter().all(|name| names.contains(name)) || earlier.share_costs && !config.share_costs
}

pub fn read_cost_columns(config: &SiteConfig) -> anyhow::Result<Option<CostColumns>> {
    read_record(&config.data_directory.join(COST_COLUMNS_FILE))
}

pub(crate) fn write_cost_columns(config: &SiteConfig, record: &CostColumns) -> anyhow::Result<()> {
    write_record(&config.data_directory.join(COST_COLUMNS_FILE), record, PUBLIC_MODE)
}

/// Records the cost columns of `task`, in place of any earlier record.
pub fn record_cost_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<()> {
    update_cost_columns(config, task, || Ok(CostColumns::default()))
}

/// Adds the roles of the columns of a task that the site has enrolled with or checked. The site may share a column from
/// then on, so its role must be known before any run.
pub fn record_checked_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<()> {
    // The upgrade of an earlier directory creates its record.
    if config.shared_columns.is_none() {
        return Ok(());
    }
    let provisional = CostColumns { is_provisional: true, ..CostColumns::default() };
    update_cost_columns(config, task, || Ok(read_cost_columns(config)?.unwrap_or(provisional)))
}

/// Adds the roles of the columns of a task that the site trains on.
pub fn record_upload_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<()> {
    let read_earlier = || Ok(CostColumns { is_provisional: false, ..read_cost_columns(config)?.unwrap_or_default() });
    update_cost_columns(config, task, read_earlier)
}

fn update_cost_columns(
    config: &SiteConfig,
    task: &Task,
    read_earlier: impl FnOnce() -> anyhow::Result<CostColumns>,
) -> anyhow::Result<()> {
    // An agent checks a proposed task while it prepares a run.
    static UPDATE_LOCK: Mutex<()> = Mutex::new(());
    let reader = create_reader(config, task)?;
    let _guard = UPDATE_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let mut record = read_earlier()?;
    add_exposed_tags(&mut record, config, &reader);
    add_cost_columns(&mut record, config, task, &reader);
    // A later site.toml no longer maps a column that its task has dropped, so the record keeps the tags.
    record.cost_columns = list_cost_names(config, &record);
    write_cost_columns(config, &record)
}

/// A known cost stays one, also if `share_costs` lets a task observe it for a time.
fn add_exposed_tags(record: &mut CostColumns, config: &SiteConfig, reader: &RowReader) {
    let costs: BTreeSet<_> = list_cost_names(config, record).iter().map(|name| normalize_column_name(name)).collect();
    for tag in reader.list_tags().into_iter().filter(|tag| !tag.is_reward_only) {
        let names = config.format.list_tag_names(&tag.column);
        if !names.iter().chain([&tag.column]).any(|name| costs.contains(&normalize_column_name(name))) {
            record.exposed_tags.extend(names);
        }
    }
}

/// Adds the new columns that only the reward uses. An input with a default counts, since the plant may enter its own
/// values at any time.
fn add_cost_columns(record: &mut CostColumns, config: &SiteConfig, task: &Task, reader: &RowReader) {
    let has_default = |name: &str| task.inputs.iter().any(|input| input.name == name && input.expression.is_some());
    for tag in reader.list_tags_including(|name| config.constants.contains_key(name) || has_default(name)) {
        let is_new = record.classified_columns.insert(tag.column.clone());
        if is_new && tag.is_reward_only && !record.exposed_tags.contains(&tag.column) {
            record.cost_columns.push(tag.column);
        }
    }
}

/// Returns the recorded cost columns, and each tag that the site.toml gives them.
pub fn list_cost_names(config: &SiteConfig, record: &CostColumns) -> Vec<String> {
    let tags = record.cost_columns.iter().flat_map(|name| config.format.list_tag_names(name));
    let names: BTreeSet<_> = tags.chain(record.cost_columns.iter().cloned()).collect();
    names.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upgrade_writes_the_first_tasks_columns_that_every_earlier_list_has() {
        let root = tempfile::tempdir().unwrap();
        let text = "credentials_directory = 'credentials'\r\ndata_directory = 'data'\r\n[format.columns]\r\noutflow = 'FT 1'\r\n";
        ["data", "credentials"].iter().for_each(|name| std::fs::create_dir(root.path().join(name)).unwrap());
        let files = [
            ("data/shared-columns.json", r#"{"columns": ["inflow", "outflow", "level"], "cost_columns": ["price"]}"#),
            ("data/listed-columns.json", r#"{"columns": ["Inflow", "FT 1", "level", "depth"]}"#),
            ("credentials/listed-columns.json", r#"{"columns": ["Inflow", "FT 1", "depth"]}"#),
        ];
        for (name, contents) in files.iter().chain([&("site.toml", text)]) {
            std::fs::write(root.path().join(name), contents).unwrap();
        }
        let path = root.path().join("site.toml");
        let load_config = || SiteConfig::load_partial(&path).unwrap();
        assert_eq!(list_shared_columns(&load_config()), ["Inflow", "FT 1"]);
        upgrade_shared_columns(&path, &mut load_config()).unwrap();
        assert_eq!(load_config().shared_columns.unwrap(), ["Inflow", "FT 1"]);
        assert!(std::fs::read_to_string(&path).unwrap().ends_with(&format!("]\r\n{text}")));
        assert_eq!(read_cost_columns(&load_config()).unwrap().unwrap().cost_columns, ["price"]);
        // A truncated config shares nothing.
        std::fs::write(&path, text).unwrap();
        upgrade_shared_columns(&path, &mut load_config()).unwrap();
        assert_eq!(list_shared_columns(&load_config()), [""; 0]);
    }
}
