//! Copies one site's answers to another site whose export has the same format.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use toml::{Table, Value};

use super::survey::Survey;
use crate::read::text::TextEncoding;
use crate::settings::UNANSWERED;
use crate::units::strip_unit;
use crate::{LogFormat, Task, Variable};

/// These describe no plant and state no consent.
const COPIED_KEYS: [&str; 3] = ["format", "credentials_directory", "data_directory"];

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

/// Returns the tables `constants` and `limits`, with a question for each value that `task` needs from a site like that
/// of `config`, unless a log gives it.
fn create_questions(task: &Task, config: &Table, format: &LogFormat) -> [(&'static str, Table); 2] {
    let has_constant = |name: &str| config.get("constants").is_some_and(|constants| constants.get(name).is_some());
    let is_needed = |variable: &&Variable| {
        let is_declared = variable.per_site && !format.has_tag(&variable.name);
        let has_default = variable.expression.is_some() && task.inputs.contains(variable);
        variable.estimate.is_none() && (is_declared || has_constant(&variable.name) && !has_default)
    };
    let constants = task.inputs.iter().chain(&task.observations).filter(is_needed);
    let limits = task.constraints.iter().filter(|constraint| constraint.per_site).map(|constraint| {
        let keys = [constraint.min.map(|_| "min"), constraint.max.map(|_| "max")].into_iter().flatten();
        (constraint.name.clone(), Value::Table(keys.map(|key| (key.into(), UNANSWERED.into())).collect()))
    });
    [
        ("constants", constants.map(|variable| (variable.name.clone(), UNANSWERED.into())).collect()),
        ("limits", limits.collect()),
    ]
}

/// Returns `config_text` for the site with `export`, whose tags may differ in the site's name. `log` is the export's
/// path in the config. Only the format is copied, and the values that each site must give are questions.
pub fn copy_site_config(task: &Task, config_text: &str, export: &Path, log: &str) -> Result<String, String> {
    let mut config = config_text.parse::<Table>().map_err(|error| error.to_string())?;
    let format = config.get("format").map_or(Ok(LogFormat::default()), |format| format.clone().try_into());
    let format = format.map_err(|error| error.to_string())?;
    let survey =
        Survey::from_files(&[export.into()], TextEncoding::from_label(format.encoding.as_deref().unwrap_or("utf-8"))?);
    let survey = survey.map_err(|error| error.to_string())?;
    let names = survey.tags.iter().map(|tag| &tag.name).chain(&survey.column_names);
    let columns = task.inputs.iter().chain(&task.observations).chain(&task.actions);
    let columns =
        columns.flat_map(|column| [&column.name].into_iter().chain(&column.setpoint)).chain([&task.columns.reward]);
    let tags = columns.filter(|name| format.has_tag(name)).filter_map(|name| format.list_tag_names(name).pop());
    let tags: BTreeSet<_> = tags.collect();
    // The draft leaves a header's unit out of a tag, unless only the unit tells two columns apart.
    let unused =
        names.map(String::as_str).map(|name| strip_unit(name).filter(|_| !tags.contains(name)).unwrap_or(name));
    let mut unused: BTreeSet<_> = unused.collect();
    let missing: Vec<_> = tags.iter().map(String::as_str).filter(|tag| !unused.remove(tag)).collect();
    let names = map_tags(&missing, &unused)?;
    let questions = create_questions(task, &config, &format);
    config.retain(|key, _| COPIED_KEYS.contains(&key));
    config.iter_mut().for_each(|(_, value)| rename_tags(value, &names));
    config.insert("logs".into(), vec![log].into());
    config.extend(
        questions.into_iter().filter(|(_, table)| !table.is_empty()).map(|(key, table)| (key.into(), table.into())),
    );
    Ok(config.to_string())
}
