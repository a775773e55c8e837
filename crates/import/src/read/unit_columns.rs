//! Finds the unused columns of text that state the units of value columns.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::LazyLock;

use arrow_array::StringArray;
use regex::Regex;

use super::layout::{Layout, MAX_EXTRA_COLUMN_COUNT, UNIT_COLUMN_NAMES, is_unit_label, normalize_name};
use super::source::{Batch, get_cell};
use crate::units::{StatedUnit, find_conversion, is_known_unit};

/// The most distinct cells that a column of units has in one batch.
const MAX_DISTINCT_COUNT: usize = 256;

/// The keys of a JSON object that describes its parent, and not another quantity.
const ATTRIBUTE_KEYS: [&str; 5] = ["attributes", "meta", "metadata", "properties", "new_state"];

/// Returns the outermost unit in a JSON object such as `{"unit_of_measurement": "°F"}`. An escaped degree sign is left out.
pub(crate) fn find_json_unit(cell: &str) -> Option<StatedUnit<'_>> {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        let keys = UNIT_COLUMN_NAMES.join("|");
        Regex::new(&format!(r#"(?i)"(?:{keys})(?:_?of_?measure(?:ment)?)?"\s*:\s*"(?:\\u00b0)?([^"]+)""#))
            .expect("it is valid")
    });
    // Returns the offsets of the objects and arrays that contain the byte at `start`.
    let list_containers = |start: usize| {
        let (mut offsets, mut is_quoted, mut bytes) = (Vec::new(), false, cell[..start].bytes().enumerate());
        while let Some((offset, byte)) = bytes.next() {
            match byte {
                b'\\' => _ = bytes.next(),
                b'"' => is_quoted ^= true,
                b'{' | b'[' if !is_quoted => offsets.push(offset),
                b'}' | b']' if !is_quoted => _ = offsets.pop(),
                _ => {}
            }
        }
        offsets
    };
    let is_attribute_object = |&offset: &usize| {
        let key = cell[..offset].rsplit('"').nth(1);
        cell[offset..].starts_with('{') && key.is_none_or(|key| ATTRIBUTE_KEYS.contains(&key.to_lowercase().as_str()))
    };
    let symbols =
        PATTERN.captures_iter(Some(cell).filter(|cell| cell.starts_with('{'))?).filter_map(|captures| captures.get(1));
    let rank_symbol = |symbol: regex::Match| {
        let offsets = list_containers(symbol.start());
        // Any other container on the path may describe another quantity.
        (!offsets.iter().all(is_attribute_object), offsets.len())
    };
    let symbol = symbols.min_by_key(|symbol| rank_symbol(*symbol))?;
    Some(StatedUnit { is_certain: !rank_symbol(symbol).0, ..StatedUnit::from_cell(symbol.as_str())? })
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct UnitCandidate {
    value_column: usize,
    pub column: usize,
    /// False if the column's position also fits another value.
    is_certain: bool,
    /// Whether the rows have no other value.
    is_alone: bool,
}

/// Returns the columns that `is_text` selects, if they are beside a value or have a unit's name, or the rows have only
/// one value. A column such as `flow_unit` belongs to the column that it names.
pub(super) fn list_unit_candidates(layout: &Layout, is_text: impl Fn(usize) -> bool) -> Vec<UnitCandidate> {
    let (used_columns, count) = (layout.list_used_columns(), layout.names.len());
    let is_free: Vec<_> = (0..count).map(|column| !used_columns.contains(&column) && is_text(column)).collect();
    let names: Vec<_> = layout.names.iter().map(|name| normalize_name(name)).collect();
    let values: Vec<_> = layout.groups.iter().flat_map(|group| &group.values).collect();
    let is_key = |column: usize| used_columns.contains(&column) && values.iter().all(|value| value.column != column);
    let find_owner = |column: usize| {
        let is_named = |&other: &usize| names[other].len() > 1 && names[column].starts_with(&names[other]);
        (0..count).filter(|&other| !is_free[other]).filter(is_named).max_by_key(|&other| names[other].len())
    };
    let mut candidates = Vec::new();
    for value in values.iter().filter(|value| value.unit.is_none()) {
        let value_column = value.column;
        let is_alone = value.tag_index.is_none() || values.len() == 1 && count <= MAX_EXTRA_COLUMN_COUNT;
        let end = (value_column + 1..count).find(|&column| !is_free[column]).unwrap_or(count);
        let previous_column = (0..value_column).rfind(|&column| !is_free[column]);
        let is_unit_name = |&column: &usize| {
            is_unit_label(&names[column]) || UNIT_COLUMN_NAMES.iter().any(|name| names[column].contains(name))
        };
        let columns =
            (value_column + 1..end).chain((previous_column.map_or(0, |column| column + 1)..value_column).rev());
        let mut columns: Vec<_> = columns.chain((0..count).filter(|column| is_unit_name(column) || is_alone)).collect();
        let mut seen_columns = HashSet::new();
        columns.retain(|&column| is_free[column] && seen_columns.insert(column));
        let create_candidate = |column: usize| {
            let is_certain = match find_owner(column) {
                Some(owner) if owner != value_column && !is_key(owner) => return None,
                _ if is_alone || (value_column..end).contains(&column) => true,
                owner => owner == Some(value_column) || column < value_column && previous_column.is_none_or(is_key),
            };
            Some(UnitCandidate { value_column, column, is_certain, is_alone })
        };
        candidates.extend(columns.into_iter().filter_map(create_candidate).take(MAX_EXTRA_COLUMN_COUNT));
    }
    candidates
}

/// A column of text, and the unit of each of its cells that states one.
pub(super) struct UnitColumn<'a> {
    pub column: usize,
    pub cells: &'a StringArray,
    pub units: HashMap<&'a str, StatedUnit<'a>>,
}

/// The uncertain units of one file. A column of `T` and `F` shows that it is a flag only at its first `T`.
#[derive(Default)]
pub(super) struct UncertainUnits {
    /// The first line of each column, tag index and symbol.
    pub lines: BTreeMap<(usize, usize, String), u64>,
    /// The columns with a letter that is no unit, or no unit of its row's tag.
    pub flag_columns: HashSet<usize>,
}

impl UncertainUnits {
    /// Returns the columns that state units for `value_column`. In a long layout, which has no `task_unit`, a
    /// description such as `Outdoor (°F)` states one too.
    pub fn find_unit_columns<'a>(
        &mut self,
        batch: &'a Batch,
        value_column: usize,
        (is_long, task_unit): (bool, Option<&str>),
    ) -> Vec<UnitColumn<'a>> {
        let mut columns = Vec::<(UnitCandidate, UnitColumn)>::new();
        for &candidate in batch.layout.unit_candidates.iter().filter(|other| other.value_column == value_column) {
            let UnitCandidate { column, is_certain, is_alone, .. } = candidate;
            let Some(cells) = batch.find_text(column) else { continue };
            let (mut distinct_cells, mut previous) = (HashSet::new(), "");
            for cell in (0..batch.lines.len()).map(|index| get_cell(cells, index)) {
                let has_room = distinct_cells.len() < MAX_DISTINCT_COUNT || cell.starts_with('{');
                if std::mem::replace(&mut previous, cell) != cell && has_room {
                    distinct_cells.insert(cell);
                }
            }
            let is_letter = |cell: &str| cell.len() == 1 && cell.contains(char::is_alphabetic);
            if distinct_cells.iter().any(|cell| is_letter(cell) && !is_known_unit(cell)) {
                self.flag_columns.insert(column);
            }
            // Beside `JK` and `AB`, `MW` may be a plant operator's initials.
            let is_mixed = !is_long
                && distinct_cells
                    .iter()
                    .filter_map(|cell| StatedUnit::from_cell(cell))
                    .any(|unit| !is_known_unit(unit.symbol));
            let find_unit = |cell: &'a str| {
                let is_known = |unit: &StatedUnit| unit.is_certain && is_known_unit(unit.symbol);
                let in_brackets =
                    || StatedUnit::from_name(cell, None).filter(|_| is_long && cell.ends_with([']', ')']));
                let json_unit = find_json_unit(cell);
                let StatedUnit { symbol, is_certain: is_own_unit } = match json_unit {
                    Some(unit) => Some(unit).filter(|unit| is_known_unit(unit.symbol)),
                    None => StatedUnit::from_cell(cell).filter(is_known).or_else(in_brackets).filter(is_known),
                }?;
                let is_flag = is_letter(symbol) && json_unit.is_none();
                // Among several values, a unit of another quantity belongs to another one.
                (is_alone || task_unit.is_some_and(|task_unit| find_conversion(symbol, task_unit).is_ok())).then_some((
                    cell,
                    StatedUnit { symbol, is_certain: is_certain && is_own_unit && !is_mixed && !is_flag },
                ))
            };
            let units: HashMap<_, _> = distinct_cells.into_iter().filter_map(find_unit).collect();
            columns.extend((!units.is_empty()).then_some((candidate, UnitColumn { column, cells, units })));
        }
        let count_certain = |is_before: bool| {
            let is_counted = |other: &UnitCandidate| other.is_certain && (other.column < value_column) == is_before;
            columns.iter().filter(|(other, _)| is_counted(other) && !other.is_alone).count()
        };
        match [true, false].map(count_certain) {
            [0, 0] => {}
            [0, _] | [_, 0] => columns.retain(|(candidate, _)| candidate.is_certain),
            // The units may precede their values, or follow them.
            _ => {
                columns.iter_mut().flat_map(|entry| entry.1.units.values_mut()).for_each(|unit| unit.is_certain = false)
            }
        }
        columns.into_iter().map(|(_, column)| column).collect()
    }
}
