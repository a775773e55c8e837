//! Which columns a task may read. A plant consents to the task that it joins with, and its site.toml to any more.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::anyhow;
use pessimist_files::{PUBLIC_MODE, read_if_present};
use pessimist_nn::TensorMap;
use pessimist_protocol::wire::decode_upload_header;
use pessimist_task::{PlantConfig, RowReader, Task, normalize_column_name, normalize_name};
use serde::{Deserialize, Serialize};

use crate::SiteConfig;
use crate::background::Problem;
use crate::policy_directory::TASK_FILE;
use crate::records::{SHARED_COLUMNS_FILE, SharedColumns, read_record, write_record};
use crate::storage::{Slot, Storage, remove_durably};

const OUTBOX_CONSENT_FILE: &str = "outbox-consent.json";
pub(crate) const LISTED_COLUMNS_FILE: &str = "listed-columns.json";

/// `shared_columns` at the agent's last start with that key.
#[derive(Serialize, Deserialize)]
struct ListedColumns {
    columns: Vec<String>,
}

/// The second file is a copy, which outlasts the loss of `data_directory`.
fn get_listed_columns_paths(config: &SiteConfig) -> [PathBuf; 2] {
    [&config.data_directory, &config.credentials_directory].map(|directory| directory.join(LISTED_COLUMNS_FILE))
}

/// Returns the names that both files list, since either may be outdated.
fn read_listed_columns(config: &SiteConfig) -> anyhow::Result<Option<Vec<String>>> {
    let [original, copy] = get_listed_columns_paths(config).map(|path| read_record::<ListedColumns>(&path));
    let Some(ListedColumns { mut columns }) = original? else { return Ok(copy?.map(|copy| copy.columns)) };
    // The dashboard's user may lack access to the copy.
    if let Ok(Some(copy)) = copy {
        columns.retain(|name| copy.columns.iter().any(|other| normalize_name(other) == normalize_name(name)));
    }
    Ok(Some(columns))
}

/// Returns the columns that a task may read, or `None` if the site has neither trained nor listed any.
///
/// A truncated site.toml can be valid without `shared_columns`, so the default lacks what the key's last value lacked.
pub fn list_shared_columns(config: &SiteConfig) -> anyhow::Result<Option<Vec<String>>> {
    if config.shared_columns.is_some() {
        return Ok(config.shared_columns.clone());
    }
    let first_record = read_record::<SharedColumns>(&config.data_directory.join(SHARED_COLUMNS_FILE))?;
    let first_columns = first_record.map(|record| record.columns);
    let Some(mut columns) = read_listed_columns(config)? else {
        return Ok(first_columns);
    };
    if let Some(first_columns) = first_columns {
        // An entry of `shared_columns` may be a column's name or its tag.
        let tags = first_columns.iter().flat_map(|name| config.format.list_tag_names(name));
        let names: BTreeSet<_> = tags.chain(first_columns.iter().cloned()).map(|name| normalize_name(&name)).collect();
        columns.retain(|name| names.contains(&normalize_name(name)));
    }
    Ok(Some(columns))
}

/// Stores `shared_columns` for a later start without that key. Such a start repairs a file that missed the last value.
pub(crate) fn record_listed_columns(config: &SiteConfig) -> anyhow::Result<()> {
    let columns =
        if config.shared_columns.is_some() { config.shared_columns.clone() } else { read_listed_columns(config)? };
    columns.map_or(Ok(()), |columns| write_listed_columns(config, columns))
}

/// Call it after a loss of `data_directory`. A read-only `credentials_directory` may have missed a narrower
/// `shared_columns`, so no column is shared by default.
pub(crate) fn reset_lost_listed_columns(config: &SiteConfig) -> anyhow::Result<()> {
    if config.shared_columns.is_some() || tempfile::tempfile_in(&config.credentials_directory).is_ok() {
        return Ok(());
    }
    tracing::warn!(
        "credentials_directory is not writable, so the last shared_columns may be lost; set it in site.toml"
    );
    write_listed_columns(config, Vec::new())
}

fn write_listed_columns(config: &SiteConfig, columns: Vec<String>) -> anyhow::Result<()> {
    let record = ListedColumns { columns };
    let [result, copy_result] = get_listed_columns_paths(config).map(|path| write_record(&path, &record, PUBLIC_MODE));
    // `credentials_directory` may be read-only.
    copy_result.unwrap_or_else(|error| tracing::debug!("{error:#}"));
    result
}

/// The settings under which the outbox was filled.
#[derive(Serialize, Deserialize)]
struct OutboxConsent {
    shared_columns: Option<Vec<String>>,
    share_costs: bool,
}

/// Call it after the outbox is written, so that an earlier upload never counts as made under a narrower consent.
pub(crate) fn record_outbox_consent(config: &SiteConfig) -> anyhow::Result<()> {
    let consent = OutboxConsent { shared_columns: list_shared_columns(config)?, share_costs: config.share_costs };
    write_record(&config.data_directory.join(OUTBOX_CONSENT_FILE), &consent, PUBLIC_MODE)
}

/// Whether `config` may share less than the outbox holds. Earlier builds left no record, so that is unknown.
pub(crate) fn is_consent_narrowed(config: &SiteConfig) -> bool {
    match (read_record::<OutboxConsent>(&config.data_directory.join(OUTBOX_CONSENT_FILE)), list_shared_columns(config))
    {
        (Ok(Some(earlier)), Ok(shared_columns)) => {
            let keeps_columns = match (&earlier.shared_columns, &shared_columns) {
                (Some(earlier_names), Some(names)) => earlier_names.iter().all(|name| names.contains(name)),
                (earlier_names, names) => earlier_names == names,
            };
            !keeps_columns || earlier.share_costs && !config.share_costs
        }
        _ => true,
    }
}

/// Does nothing if an earlier task's columns are recorded.
pub(crate) fn record_first_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<()> {
    if config.data_directory.join(SHARED_COLUMNS_FILE).try_exists()? {
        Ok(())
    } else {
        record_task_columns(config, task)
    }
}

/// Records consent to the columns of `task`, in place of any earlier record or value of `shared_columns`.
pub fn share_task_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<()> {
    record_task_columns(config, task)?;
    Ok(get_listed_columns_paths(config).iter().try_for_each(|path| remove_durably(path))?)
}

fn record_task_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<()> {
    // The site.toml may already be written for a later task.
    let reader =
        RowReader::new(task, &config.get_plant()).or_else(|_| RowReader::new(task, &PlantConfig::default()))?;
    let tags = reader.list_tags_including(|name| config.constants.contains_key(name));
    let columns = tags.iter().map(|tag| &tag.column).chain([&task.columns.timestamp]).chain(&task.columns.series);
    let cost_columns = tags.iter().filter(|tag| tag.is_reward_only).map(|tag| tag.column.clone());
    let mut record = SharedColumns {
        columns: columns.cloned().collect(),
        cost_columns: cost_columns.collect(),
        ..Default::default()
    };
    add_exposed_tags(&mut record, config, &reader);
    add_cost_defaults(&mut record, task, &reader);
    record.cost_columns = list_cost_names(config, &record);
    write_record(&config.data_directory.join(SHARED_COLUMNS_FILE), &record, PUBLIC_MODE)
}

/// Records the first task's columns, or adds the tags that the cost columns have gained since. A later site.toml no
/// longer maps a column that its task has dropped.
pub(crate) fn record_upload_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<()> {
    let path = config.data_directory.join(SHARED_COLUMNS_FILE);
    let Some(mut record) = read_record(&path)? else { return record_first_columns(config, task) };
    // The records of version 0.2 lack them.
    let reader = RowReader::new(task, &config.get_plant())?;
    add_cost_defaults(&mut record, task, &reader);
    // Without `share_costs`, the import has checked that these tags hold no cost.
    if !config.share_costs {
        add_exposed_tags(&mut record, config, &reader);
    }
    record.cost_columns = list_cost_names(config, &record);
    write_record(&path, &record, PUBLIC_MODE)
}

fn add_exposed_tags(record: &mut SharedColumns, config: &SiteConfig, reader: &RowReader) {
    for tag in reader.list_tags().into_iter().filter(|tag| !tag.is_reward_only) {
        record.exposed_tags.extend(config.format.list_tag_names(&tag.column));
    }
}

/// Adds the inputs with a default that only the reward uses, since the plant may enter its own values at any time.
fn add_cost_defaults(record: &mut SharedColumns, task: &Task, reader: &RowReader) {
    let has_default = |name: &str| task.inputs.iter().any(|input| input.name == name && input.expression.is_some());
    for tag in reader.list_tags_including(has_default) {
        if tag.is_reward_only && has_default(&tag.column) && !record.columns.contains(&tag.column) {
            record.cost_columns.push(tag.column);
        }
    }
}

/// Returns the recorded cost columns, and each tag that the site.toml gives them.
fn list_cost_names(config: &SiteConfig, record: &SharedColumns) -> Vec<String> {
    let tags = record.cost_columns.iter().flat_map(|name| config.format.list_tag_names(name));
    let names: BTreeSet<_> = tags.chain(record.cost_columns.iter().cloned()).collect();
    names.into_iter().collect()
}

/// Gives a directory with an upload but no record, as version 0.1 left it, the columns of that upload's task.
pub(crate) fn record_columns_of_last_upload(config: &SiteConfig) -> anyhow::Result<()> {
    if config.data_directory.join(SHARED_COLUMNS_FILE).try_exists()? {
        return Ok(());
    }
    let storage = Storage::new(&config.data_directory);
    if !storage.has_slot_file(Slot::Outbox) {
        return Ok(());
    }
    let task_hash = storage.read_slot(Slot::Outbox)?.and_then(|(_, upload)| {
        let header = decode_upload_header(&TensorMap::from_bytes(&upload).ok()?.metadata).ok()?;
        Some(header.task_hash.to_string())
    });
    for directory in [config.data_directory.clone(), config.get_released_directory()] {
        let text = read_if_present(&directory.join(TASK_FILE))?;
        if let Some(task) = text.and_then(|text| Task::parse_toml(str::from_utf8(&text).ok()?).ok())
            && task_hash == Some(task.compute_hash())
            && record_first_columns(config, &task).is_ok()
        {
            return Ok(());
        }
    }
    record_no_columns(config)
}

/// Unless columns are recorded, makes the site share only what `shared_columns` lists.
pub(crate) fn record_no_columns(config: &SiteConfig) -> anyhow::Result<()> {
    let path = config.data_directory.join(SHARED_COLUMNS_FILE);
    if path.try_exists()? { Ok(()) } else { write_record(&path, &SharedColumns::default(), PUBLIC_MODE) }
}

/// Returns the import's settings for `task`, with the default of `shared_columns`.
pub(crate) fn restrict_plant_config(config: &SiteConfig, task: &Task) -> Result<PlantConfig, Problem> {
    record_columns_of_last_upload(config).map_err(Problem::from_storage_error)?;
    let shared_columns = list_shared_columns(config).map_err(Problem::from_storage_error)?;
    let plant = PlantConfig { shared_columns, ..config.get_plant() };
    let record = read_record(&config.data_directory.join(SHARED_COLUMNS_FILE)).map_err(Problem::from_storage_error)?;
    let Some(record) = record else { return Ok(plant) };
    let cost_names = list_cost_names(config, &record);
    if config.share_costs {
        return Ok(plant);
    }
    let exposed_tags: BTreeSet<_> = record.exposed_tags.iter().map(|tag| normalize_name(tag)).collect();
    // An upload holds the mean and range of each observation and action.
    let reader = RowReader::new(task, &plant).map_err(|error| Problem::new(error.get_safe_summary(), error))?;
    let tags = reader.list_tags_including(|name| config.constants.contains_key(name));
    for column in tags.into_iter().filter(|tag| !tag.is_reward_only).map(|tag| tag.column) {
        let mut names = config.format.list_tag_names(&column);
        // A constant's value comes from no tag.
        let exposed_count = if config.constants.contains_key(&column) {
            0
        } else {
            names.extract_if(.., |name| exposed_tags.contains(&normalize_name(name))).count()
        };
        if exposed_count == 0 {
            names.push(column.clone());
        }
        // Consent is for a tag with its unit, whereas a cost's tag is a cost with any unit.
        let names: Vec<_> = names.iter().map(|name| normalize_column_name(name)).collect();
        let matches: Vec<_> = cost_names.iter().filter(|name| names.contains(&normalize_column_name(name))).collect();
        if !matches.is_empty() {
            return Err(Problem::new(
                format!(
                    "the task uses a cost column ({column}) outside its reward, and the site does not set share_costs"
                ),
                anyhow!(
                    "to allow that, set share_costs = true or remove {matches:?} from cost_columns in \
                     {SHARED_COLUMNS_FILE}"
                ),
            ));
        }
    }
    Ok(plant)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn import_does_not_create_a_missing_data_directory() {
        let directory = tempfile::tempdir().unwrap();
        let config = SiteConfig { data_directory: directory.path().join("data"), ..SiteConfig::default() };
        record_columns_of_last_upload(&config).unwrap();
        assert!(!config.data_directory.exists());
    }

    #[test]
    fn default_of_shared_columns_is_within_both_the_first_task_and_the_last_list() {
        let text = "name = 'tank'
            step_seconds = 300
            discount = 0.9
            observations = [{ name = 'outflow', min = 0, max = 100 }]
            actions = [{ name = 'inflow', min = 0, max = 100 }]
            reward.expression = '-inflow'";
        let (task, directory) = (Task::parse_toml(text).unwrap(), tempfile::tempdir().unwrap());
        let credentials = tempfile::tempdir().unwrap();
        let default_config = SiteConfig {
            credentials_directory: credentials.path().into(),
            data_directory: directory.path().into(),
            ..toml::from_str("format.columns.outflow = 'FT 1'").unwrap()
        };
        let record_list = |names: &[&str]| {
            let shared_columns = Some(names.iter().map(ToString::to_string).collect());
            record_listed_columns(&SiteConfig { shared_columns, ..default_config.clone() }).unwrap();
        };
        let is_task_allowed =
            || restrict_plant_config(&default_config, &task).is_ok_and(|plant| RowReader::new(&task, &plant).is_ok());
        record_list(&["inflow"]);
        assert!(!is_task_allowed());
        share_task_columns(&default_config, &task).unwrap();
        record_outbox_consent(&default_config).unwrap();
        assert!(is_task_allowed() && !is_consent_narrowed(&default_config));
        record_list(&["inflow"]);
        assert!(!is_task_allowed() && is_consent_narrowed(&default_config));
        record_list(&["Inflow", "FT 1", "level"]);
        assert!(is_task_allowed());
        assert_eq!(list_shared_columns(&default_config).unwrap().unwrap(), ["Inflow", "FT 1"]);
        // After the loss of `data_directory`, the first task's columns are those of the last upload.
        record_list(&["inflow"]);
        std::fs::remove_file(directory.path().join(LISTED_COLUMNS_FILE)).unwrap();
        assert!(!is_task_allowed());
    }

    #[test]
    fn outdated_file_of_listed_columns_adds_no_column_and_is_repaired() {
        for outdated_index in 0..2 {
            let [data, credentials] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let (data_directory, credentials_directory) = (data.path().into(), credentials.path().into());
            let config = SiteConfig { data_directory, credentials_directory, ..SiteConfig::default() };
            let paths = get_listed_columns_paths(&config);
            write_listed_columns(&config, vec!["inflow".into()]).unwrap();
            let outdated = ListedColumns { columns: vec!["inflow".into(), "level".into()] };
            write_record(&paths[outdated_index], &outdated, PUBLIC_MODE).unwrap();
            assert_eq!(list_shared_columns(&config).unwrap().unwrap(), ["inflow"]);
            record_listed_columns(&config).unwrap();
            std::fs::remove_file(&paths[1 - outdated_index]).unwrap();
            assert_eq!(list_shared_columns(&config).unwrap().unwrap(), ["inflow"]);
        }
    }

    #[test]
    fn consent_covers_another_case_of_a_tag_but_not_another_unit() {
        let text = "name = 'tank'
            step_seconds = 300
            discount = 0.9
            inputs = [{ name = 'price', min = 0, max = 9 }]
            observations = [{ name = 'outflow', min = 0, max = 100 }]
            actions = [{ name = 'inflow', min = 0, max = 100 }]
            reward.expression = '-price * inflow'";
        let (task, directory) = (Task::parse_toml(text).unwrap(), tempfile::tempdir().unwrap());
        let create_config = |sensor_tag: &str, price_tag: &str| {
            let text = format!("format.columns = {{ outflow = '{sensor_tag}', price = '{price_tag}' }}");
            SiteConfig { data_directory: directory.path().into(), ..toml::from_str(&text).unwrap() }
        };
        share_task_columns(&create_config("Gas (flow)", "Gas (price)"), &task).unwrap();
        restrict_plant_config(&create_config("Gas (Flow)", "Gas (price)"), &task).unwrap();
        let problem = restrict_plant_config(&create_config("Gas (Price)", "Tariff"), &task).unwrap_err();
        assert!(problem.summary.contains("cost column (outflow)"), "{problem:?}");
    }
}
