//! Finds the tag for each of a task's columns, by the words in their names and by their units.

use std::collections::BTreeSet;

use super::profile::{ExportProfile, TagProfile};
use crate::Task;
use crate::rows::normalize_column_name;
use crate::schema::{Field, Schema, Slot};
use crate::units::{find_conversion, find_quantity, is_known_unit, list_conversions, strip_unit};

/// Each concept with its English, German and Scandinavian words. One of four or more letters may be part of a compound.
const CONCEPTS: [(&str, &str); 15] = [
    ("outdoor", "outdoor outside ambient aussen außen udetemp utetemp ude ute oat"),
    ("supply", "supply vorlauf frem fram forward sup vl"),
    ("return", "return rücklauf ruecklauf rucklauf retur ret rl"),
    ("remote", "remote critical customer schlechtpunkt"),
    ("setpoint", "setpoint soll setpunkt børverdi börvärde sp set"),
    ("fuel", "fuel gas erdgas gaszähler gaszaehler brennstoff brændsel bränsle"),
    ("pump", "pump"),
    ("tank", "tank storage speicher"),
    ("level", "level füllstand fuellstand niveau"),
    ("meter", "meter zähler zaehler counter totaliz totalis energy energi"),
    ("temperature", "temp t tt te"),
    ("pressure", "press druck tryk tryck dp pdt pt"),
    ("flow", "flow durchfluss volumenstrom flöde ft"),
    ("power", "load power demand output leistung effekt"),
    ("heat", "heat wärme waerme varme värme"),
];
/// A tag with one of these is another signal than a column without it.
const EXCLUSIVE_CONCEPTS: [&str; 7] = ["setpoint", "outdoor", "return", "remote", "fuel", "temperature", "pressure"];

/// One of the task's columns, and what the export has for it.
pub(super) struct ColumnMatch<'a> {
    pub name: String,
    pub unit: Option<String>,
    /// The task's range. `None` if the task is drafted from the same export.
    pub range: Option<(f64, f64)>,
    pub is_optional: bool,
    pub is_setpoint: bool,
    pub is_reward: bool,
    /// The tag, or else those that could be it.
    pub tag: Result<&'a TagProfile, Vec<&'a TagProfile>>,
}

/// Splits a name at separators, at digits and in camel case, into words in lower case.
pub(crate) fn split_words(name: &str) -> Vec<String> {
    let (mut text, mut previous) = (String::new(), ' ');
    for character in name.chars() {
        if previous.is_lowercase() && character.is_uppercase() || previous.is_numeric() != character.is_numeric() {
            text.push(' ');
        }
        text.extend(character.to_lowercase());
        previous = character;
    }
    text.split(|character: char| !character.is_alphanumeric())
        .filter(|word| !word.is_empty())
        .map(String::from)
        .collect()
}

fn list_concepts(name: &str, unit: Option<&str>) -> BTreeSet<String> {
    let mut concepts = BTreeSet::new();
    for word in split_words(name).into_iter().chain(unit.and_then(find_quantity).map(String::from)) {
        let has_spelling = |spelling: &str| word == spelling || spelling.len() >= 4 && word.contains(spelling);
        let mut matches = CONCEPTS.iter().filter(|(_, spellings)| spellings.split(' ').any(has_spelling)).peekable();
        concepts.extend(matches.peek().is_none().then(|| word.clone()));
        concepts.extend(matches.map(|(concept, _)| concept.to_string()));
    }
    concepts
}

pub(super) fn is_setpoint_name(name: &str) -> bool {
    list_concepts(name, None).iter().any(|concept| ["setpoint", "action", "offset"].contains(&concept.as_str()))
}

/// Returns true for a name such as `supply (SP)`, which only its trailing brackets mark as a setpoint.
pub(crate) fn has_setpoint_qualifier(name: &str) -> bool {
    // `Set 1` numbers a set of data.
    let words = split_words(name);
    let is_set_number = |index: usize| {
        words[index] == "set" && words.get(index + 1).is_some_and(|next| next.starts_with(char::is_numeric))
    };
    let is_setpoint_word =
        |index: usize| !is_set_number(index) && list_concepts(&words[index], None).contains("setpoint");
    strip_unit(name).is_some_and(|base| !is_setpoint_name(base) && (0..words.len()).any(is_setpoint_word))
}

/// Returns true if `name` is that of a setpoint by its brackets, but `field` is none by its role or its name.
pub(crate) fn is_setpoint_of_sensor(name: &str, field: &Field, schema: &Schema) -> bool {
    let is_action = matches!(field.slot, Slot::Action(_)) || schema.base_slots.contains(&Some(field.slot));
    !is_action && has_setpoint_qualifier(name) && !is_setpoint_name(&field.name)
}

fn has_other_quantity(field: &Field, tag: &TagProfile) -> bool {
    let units = tag.unit.as_ref().zip(field.unit.as_ref());
    units.is_some_and(|(tag_unit, unit)| is_known_unit(tag_unit) && find_conversion(tag_unit, unit).is_err())
}

/// Returns the tags that have the field's name, or else those whose names mean the same.
fn list_namesakes<'a>(
    field: &Field,
    schema: &Schema,
    tags: &'a [TagProfile],
    tag_concepts: &[BTreeSet<String>],
) -> Vec<&'a TagProfile> {
    let has_field_name = |tag: &&TagProfile| {
        normalize_column_name(&tag.name) == normalize_column_name(&field.name)
            && !is_setpoint_of_sensor(&tag.name, field, schema)
    };
    let exact: Vec<_> = tags.iter().filter(has_field_name).collect();
    if !exact.is_empty() {
        return exact;
    }
    let (required, allowed) = (list_concepts(&field.name, None), list_concepts(&field.name, field.unit.as_deref()));
    let is_match = |(tag, concepts): &(&TagProfile, &BTreeSet<String>)| {
        // A heating plant's tags rarely say "heat", but they do name the equipment whose power is not heat.
        let has_concept =
            |concept: &String| concepts.contains(concept) || concept == "heat" && !concepts.contains("pump");
        required.iter().all(has_concept)
            && EXCLUSIVE_CONCEPTS.iter().all(|&concept| !concepts.contains(concept) || allowed.contains(concept))
            && !has_other_quantity(field, tag)
            && (!tag.is_meter || allowed.contains("meter"))
    };
    tags.iter().zip(tag_concepts).filter(is_match).map(|(tag, _)| tag).collect()
}

pub(super) fn match_columns<'a>(task: &Task, export: &'a ExportProfile) -> Result<Vec<ColumnMatch<'a>>, String> {
    let (schema, tags) = (Schema::new(task)?, &export.tags);
    let tag_concepts: Vec<_> = tags.iter().map(|tag| list_concepts(&tag.name, tag.unit.as_deref())).collect();
    let fields: Vec<_> = schema
        .get_logged_fields()
        .map(|(_, field)| (field, list_namesakes(field, &schema, tags, &tag_concepts)))
        .collect();
    let count_claims = |tag: &TagProfile| {
        fields.iter().filter(|(_, tags)| matches!(tags[..], [only] if std::ptr::eq(only, tag))).count()
    };
    let match_field = |(field, namesakes): &(&Field, Vec<&'a TagProfile>)| {
        let is_plausible = |tag: &&TagProfile| {
            let median = tag.values[tag.values.len() / 2];
            let conversions = field.unit.iter().flat_map(|unit| list_conversions(unit));
            let mut medians = conversions.map(|(_, conversion)| conversion.convert_value(median)).chain([median]);
            let is_in_range = medians.any(|median| (field.min..=field.max).contains(&median));
            count_claims(tag) == 0 && !has_other_quantity(field, tag) && (is_in_range || tag.unit.is_some())
        };
        let is_optional = field.is_optional || field.slot == Slot::Terminal;
        ColumnMatch {
            name: field.name.clone(),
            unit: field.unit.clone(),
            range: Some((field.min, field.max)),
            is_optional,
            is_setpoint: task
                .actions
                .iter()
                .any(|action| action.name == field.name || action.setpoint.as_ref() == Some(&field.name)),
            is_reward: field.slot == Slot::Reward,
            tag: match namesakes[..] {
                [tag]
                    if count_claims(tag) == 1
                        || normalize_column_name(&tag.name) == normalize_column_name(&field.name) =>
                {
                    Ok(tag)
                }
                [] => Err(tags.iter().filter(is_plausible).collect()),
                _ => Err(namesakes.clone()),
            },
        }
    };
    Ok(fields.iter().map(match_field).collect())
}
