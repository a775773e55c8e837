//! The import settings for training: only the shared columns, a cost only in the reward, and no expression that could
//! reveal a row.

use std::collections::BTreeSet;

use anyhow::anyhow;
use pessimist_import::{ImportError, PlantConfig, RowReader, normalize_column_name, normalize_name};
use pessimist_site_store::{COST_COLUMNS_FILE, SiteConfig, list_cost_names, list_shared_columns, read_cost_columns};
use pessimist_task::Task;
use pessimist_task::disclosure::{compute_approval_id, find_disclosure_risk};

use crate::background::Problem;

/// The entry of `approved_tasks` that approves every task, for a site whose owner also writes the tasks.
pub const ANY_TASK: &str = "*";

/// Returns the settings with which the agent of `config` would import `task`, or its reason to refuse that task.
pub fn create_training_config(config: &SiteConfig, task: &Task) -> anyhow::Result<PlantConfig> {
    restrict_plant_config(config, task).map_err(|problem| match problem.cause.is::<ImportError>() {
        // The summary of an import error only refers to `check-log`, which calls this.
        true => problem.cause,
        false => problem.cause.context(problem.summary),
    })
}

pub(crate) fn is_approved(config: &SiteConfig, task: &Task) -> bool {
    let approval_id = compute_approval_id(task);
    config.approved_tasks.iter().any(|entry| *entry == approval_id || entry == ANY_TASK)
}

fn check_approval(config: &SiteConfig, task: &Task) -> Result<(), Problem> {
    let Some(risk) = find_disclosure_risk(task).filter(|_| !is_approved(config, task)) else {
        return Ok(());
    };
    Err(Problem::new(
        format!("the task could reveal single rows, so the site's engineer must approve it: {risk}"),
        anyhow!("to allow that, add {:?} to approved_tasks in site.toml", compute_approval_id(task)),
    ))
}

pub(crate) fn restrict_plant_config(config: &SiteConfig, task: &Task) -> Result<PlantConfig, Problem> {
    check_approval(config, task)?;
    let plant = PlantConfig { shared_columns: Some(list_shared_columns(config)), ..config.get_plant() };
    let record = read_cost_columns(config).map_err(Problem::from_storage_error)?;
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
                     {COST_COLUMNS_FILE}"
                ),
            ));
        }
    }
    Ok(plant)
}

#[cfg(test)]
mod tests {
    use pessimist_site_store::record_cost_columns;

    use super::*;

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
            let text = format!("shared_columns = ['outflow', 'inflow', 'price']\n{text}");
            SiteConfig { data_directory: directory.path().into(), ..toml::from_str(&text).unwrap() }
        };
        record_cost_columns(&create_config("Gas (flow)", "Gas (price)"), &task).unwrap();
        restrict_plant_config(&create_config("Gas (Flow)", "Gas (price)"), &task).unwrap();
        let problem = restrict_plant_config(&create_config("Gas (Price)", "Tariff"), &task).unwrap_err();
        assert!(problem.summary.contains("cost column (outflow)"), "{problem:?}");
    }

    #[test]
    fn invalid_format_is_reported_without_the_summary_for_the_cluster() {
        let text = "name = 'tank'
            step_seconds = 300
            discount = 0.9
            observations = [{ name = 'level', min = 0, max = 100 }]
            actions = [{ name = 'inflow', min = 0, max = 100 }]
            columns.reward = 'reward'";
        let (task, directory) = (Task::parse_toml(text).unwrap(), tempfile::tempdir().unwrap());
        let config = toml::from_str("shared_columns = ['level', 'inflow', 'reward']").unwrap();
        let mut config = SiteConfig { data_directory: directory.path().into(), ..config };
        record_cost_columns(&config, &task).unwrap();
        config.format = toml::from_str("time_zone = 'No/Zone'").unwrap();
        let message = format!("{:#}", create_training_config(&config, &task).unwrap_err());
        assert!(message.contains("No/Zone") && !message.contains("check-log"), "{message}");
    }
}
