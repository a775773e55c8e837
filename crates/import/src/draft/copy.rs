//! Copies one site's answers to another site whose export has the same format.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use toml::Value;

use super::survey::Survey;
use crate::read::text::TextEncoding;
use crate::{LogFormat, Task};

/// These describe one plant's equipment, or state its consent.
const UNCOPIED_KEYS: [&str; 5] = ["control", "source", "trial", "equipment_changed", "signals"];

fn rename_tags(value: &mut Value, names: &BTreeMap<&str, String>) {
    match value {
        Value::String(tag) => *tag = names.get(tag.as_str()).unwrap_or(tag).clone(),
        Value::Array(values) => values.iter_mut().for_each(|value| rename_tags(value, names)),
        Value::Table(table) => table.iter_mut().for_each(|(_, value)| rename_tags(value, names)),
        _ => {}
    }
}

fn split_identifiers(tag: &str) -> impl Iterator<Item = &str> {
    tag.split_inclusive(|character: char| !character.is_alphanumeric())
}

/// Returns the parts in which two tags differ, without the words that both start and end with.
fn find_difference(tags: [&str; 2]) -> [&str; 2] {
    let words = split_identifiers(tags[0]).zip(split_identifiers(tags[1]));
    let prefix_length: usize = words.take_while(|(first, second)| first == second).map(|pair| pair.0.len()).sum();
    let [first, second] = tags.map(|tag| &tag[prefix_length..]);
    let is_suffix = |suffix: &&str| !suffix.starts_with(char::is_alphanumeric) && second.ends_with(suffix);
    let suffix = first.char_indices().map(|(index, _)| &first[index..]).find(is_suffix).unwrap_or_default();
    [first, second].map(|tag| &tag[..tag.len() - suffix.len()])
}

/// Returns the export's name for each of the `missing` tags, if exactly one replacement of a site's name gives them.
fn map_tags<'a>(missing: &[&'a str], unused: &BTreeSet<&str>) -> Result<BTreeMap<&'a str, String>, String> {
    let apply_difference = |candidate: &&str| {
        let [old, new] = find_difference([missing[0], candidate]);
        let names: BTreeMap<_, _> = missing.iter().map(|&tag| (tag, tag.replacen(old, new, 1))).collect();
        names.values().all(|name| unused.contains(name.as_str())).then_some(names)
    };
    // One tag alone could be replaced by any other.
    let mut mappings: BTreeSet<_> = unused.iter().filter(|_| missing.len() > 1).filter_map(apply_difference).collect();
    match mappings.len() {
        _ if missing.is_empty() => Ok(BTreeMap::new()),
        0 => Err(format!("it lacks the tags {missing:?}")),
        1 => Ok(mappings.pop_first().unwrap_or_default()),
        _ => Err(format!("it has several counterparts of the tags {missing:?}")),
    }
}

/// Returns `config_text` for the site with `export`, whose tags may differ in the site's name. `log` is the export's
/// path in the config. The constants that a log gives are removed.
pub fn copy_site_config(task: &Task, config_text: &str, export: &Path, log: &str) -> Result<String, String> {
    let mut config = config_text.parse::<toml::Table>().map_err(|error| error.to_string())?;
    let format = config.get("format").map_or(Ok(LogFormat::default()), |format| format.clone().try_into());
    let format = format.map_err(|error| error.to_string())?;
    let survey =
        Survey::from_files(&[export.into()], TextEncoding::from_label(format.encoding.as_deref().unwrap_or("utf-8"))?);
    let survey = survey.map_err(|error| error.to_string())?;
    let names = survey.tags.iter().map(|tag| &tag.name).chain(&survey.column_names);
    let mut unused: BTreeSet<_> = names.map(String::as_str).collect();
    let columns = task.inputs.iter().chain(&task.observations).chain(&task.actions);
    let columns =
        columns.flat_map(|column| [&column.name].into_iter().chain(&column.setpoint)).chain([&task.columns.reward]);
    let tags = columns.filter(|name| format.has_tag(name)).filter_map(|name| format.list_tag_names(name).pop());
    let tags: BTreeSet<_> = tags.collect();
    let missing: Vec<_> = tags.iter().map(String::as_str).filter(|tag| !unused.remove(tag)).collect();
    let names = map_tags(&missing, &unused)?;
    config.retain(|key, _| !UNCOPIED_KEYS.contains(&key));
    config.iter_mut().for_each(|(_, value)| rename_tags(value, &names));
    config.insert("logs".into(), vec![log].into());
    if let Some(constants) = config.get_mut("constants").and_then(Value::as_table_mut) {
        let estimated = task.inputs.iter().filter(|input| input.estimate.is_some()).map(|input| &input.name);
        let sensors = task.constraints.iter().flat_map(|constraint| &constraint.soft_sensor);
        estimated.chain(sensors.map(|sensor| &sensor.constant)).for_each(|name| drop(constants.remove(name)));
    }
    Ok(config.to_string())
}
