//! Names a file's columns by what stands outside its header: a legend above it, or the name of a file with one tag.

use super::layout::{ColumnName, UNIT_COLUMN_NAMES, normalize_name};
use super::number::is_number;
use super::source::trim_cell;
use crate::units::{StatedUnit, is_known_unit, is_unit_cell, strip_unit};

/// What a line such as `Point_1:,HX1.OUTDOOR,°C` above the header says about the column `Point_1`.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct LegendEntry {
    pub tag: Option<String>,
    pub unit: Option<String>,
}

/// Returns an entry for each of `names`, or nothing if none of the `rows` above the header describes a column.
pub(crate) fn read_legend(rows: &[Vec<String>], names: &[String]) -> Vec<LegendEntry> {
    let columns: std::collections::HashMap<_, _> =
        names.iter().zip(0..).map(|(name, column)| (name.as_str(), column)).collect();
    let mut legend = vec![LegendEntry::default(); names.len()];
    for row in rows.iter().filter(|row| row.len() > 1) {
        let (key, cells) = (trim_cell(&row[0]), || row[1..].iter().map(|cell| trim_cell(cell)));
        let Some(&column) = columns.get(key.trim_end_matches(':')).filter(|_| !key.is_empty()) else { continue };
        // Only a numbered column stands for another tag. Any other may have a description, or a date.
        let is_numbered = key.trim_end_matches(':').ends_with(|character: char| character.is_ascii_digit());
        let is_tag = |cell: &&str| is_numbered && !cell.is_empty() && !is_unit_cell(cell) && !is_number(cell);
        let unit = cells().find(|cell| is_unit_cell(cell)).map(String::from);
        legend[column] = LegendEntry { tag: cells().next().filter(is_tag).map(String::from), unit };
    }
    if legend.iter().any(|entry| *entry != LegendEntry::default()) { legend } else { Vec::new() }
}

/// Returns the unit that the only line such as `Unit: °F` or `Units,kW` among `rows` gives a file with one tag.
pub(crate) fn find_file_unit(rows: &[Vec<String>]) -> Option<String> {
    let find_unit = |row: &Vec<String>| {
        let line = row.iter().map(|cell| trim_cell(cell)).filter(|cell| !cell.is_empty()).collect::<Vec<_>>().join(":");
        let (label, unit) = line.split_once([':', '='])?;
        let is_label = UNIT_COLUMN_NAMES.contains(&normalize_name(label.trim_start_matches('#')).as_str());
        let unit = StatedUnit::from_cell(unit.trim_matches([':', '=', ' ']))?.symbol;
        (is_label && is_known_unit(unit)).then(|| unit.to_string())
    };
    let mut units = rows.iter().filter_map(find_unit);
    units.next().filter(|_| units.next().is_none())
}

/// Returns the tag of a file with one tag: its name without a trailing date, as in `outdoor_2026-01`.
pub(crate) fn strip_date_suffix(stem: &str) -> &str {
    let is_date_start = |&(index, _): &(usize, &str)| {
        let rest = &stem[index + 1..];
        let is_date = rest.bytes().all(|byte| byte.is_ascii_digit() || b"_-. T".contains(&byte));
        is_date
            && (rest.starts_with("19") || rest.starts_with("20"))
            && rest.bytes().filter(u8::is_ascii_digit).count() >= 6
    };
    stem.match_indices(['_', '-', ' ', '.']).find(is_date_start).map_or(stem, |(index, _)| &stem[..index])
}

/// Renames the only column `value_name` to `tag`, and keeps its unit. Returns that column.
pub(crate) fn rename_value_column(names: &mut [String], value_name: &str, tag: &str) -> Option<usize> {
    let is_value =
        |column: &usize| ColumnName::new(&names[*column]).rank_match(value_name, &normalize_name(value_name)).is_some();
    let mut columns = (0..names.len()).filter(is_value);
    let column = columns.next().filter(|_| columns.next().is_none())?;
    let unit_suffix = strip_unit(&names[column]).map_or("", |base| &names[column][base.len()..]);
    names[column] = format!("{tag}{unit_suffix}");
    Some(column)
}
