//! Which columns a task may read. A plant consents to the task that it joins with, and its site.toml to any more.

use anyhow::anyhow;
use pessimist_protocol::files::PUBLIC_MODE;
use pessimist_task::{PlantConfig, RowReader, Task, normalize_column_name};

use crate::SiteConfig;
use crate::background::Problem;
use crate::records::{SHARED_COLUMNS_FILE, SharedColumns, read_record, write_record};

/// Does nothing if an earlier task's columns are recorded.
pub(crate) fn record_first_columns(config: &SiteConfig, task: &Task) -> anyhow::Result<()> {
    let path = config.data_directory.join(SHARED_COLUMNS_FILE);
    if path.try_exists()? {
        return Ok(());
    }
    let tags = RowReader::new(task, &config.get_plant())?.list_tags_and_constants(&config.constants);
    let columns = tags.iter().map(|tag| &tag.column).chain([&task.columns.timestamp]).chain(&task.columns.series);
    let cost_columns = tags.iter().filter(|tag| tag.is_reward_only).flat_map(|tag| [&tag.column, &tag.tag]);
    let mut record =
        SharedColumns { columns: columns.cloned().collect(), cost_columns: cost_columns.cloned().collect() };
    record.cost_columns.dedup();
    write_record(&path, &record, PUBLIC_MODE)
}

/// Returns the import's settings for `task`, with the default of `shared_columns`.
pub(crate) fn restrict_plant_config(config: &SiteConfig, task: &Task) -> Result<PlantConfig, Problem> {
    let mut plant = config.get_plant();
    let record = read_record(&config.data_directory.join(SHARED_COLUMNS_FILE)).map_err(Problem::from_storage_error)?;
    let Some(SharedColumns { columns, cost_columns }) = record else { return Ok(plant) };
    plant.shared_columns.get_or_insert(columns);
    if config.share_costs {
        return Ok(plant);
    }
    // An upload holds the mean and range of each observation and action.
    let cost_names: Vec<_> = cost_columns.iter().map(|name| normalize_column_name(name)).collect();
    let reader = RowReader::new(task, &plant).map_err(|error| Problem::new(error.get_safe_summary(), error))?;
    let mut exposed_tags =
        reader.list_tags_and_constants(&config.constants).into_iter().filter(|tag| !tag.is_reward_only);
    match exposed_tags.find(|tag| cost_names.contains(&normalize_column_name(&tag.tag))) {
        Some(tag) => Err(Problem::new(
            format!(
                "the task uses a cost column ({}) outside its reward, and the site does not set share_costs",
                tag.column
            ),
            anyhow!(
                "to allow that, set share_costs = true or remove {:?} from cost_columns in {SHARED_COLUMNS_FILE}",
                tag.tag
            ),
        )),
        None => Ok(plant),
    }
}
