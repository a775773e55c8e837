//! Finds the row of units among the lines above a header.

use std::collections::HashSet;

use super::layout::{ColumnName, Layout, ValueColumn, is_unit_label, normalize_name};
use super::number::is_number;
use super::source::trim_cell;
use crate::settings::Settings;
use crate::units::{StatedUnit, find_conversion, find_quantity, is_same_unit, is_unit_cell, resembles_unit};

fn get_row_label(row: &[String]) -> String {
    normalize_name(row.first().map_or("", |cell| trim_cell(cell))).replace(['.', ':', '#'], "")
}

pub(super) fn has_unit_label(row: &[String]) -> bool {
    is_unit_label(&get_row_label(row))
}

pub(super) fn measure_row_width(row: &[String]) -> usize {
    row.iter().rposition(|cell| !trim_cell(cell).is_empty()).map_or(0, |column| column + 1)
}

/// Returns the index of the row of units among `rows`, which precede a header with `column_count` columns. Away from the
/// header, a row must show that its cells follow the columns, which `Unit,kW` in a legend or a list of settings does not.
pub(crate) fn find_unit_row_above(rows: &[Vec<String>], column_count: usize, is_sheet: bool) -> Option<usize> {
    let list_cells = |index: usize| rows[index].iter().map(|cell| trim_cell(cell));
    let list_units = |index| list_cells(index).filter(|cell| is_unit_cell(cell) || resembles_unit(cell));
    // A single letter such as `F` may be a data type.
    let count_long_units = |index| list_units(index).filter(|cell| cell.len() > 1).count();
    let measure_width = |index: usize| measure_row_width(&rows[index]);
    let get_label = |index: usize| get_row_label(&rows[index]);
    let is_labelled = |index: usize| has_unit_label(&rows[index]);
    let is_aligned = |index: usize| is_sheet || rows[index].len() == column_count;
    let follows_columns = |index: usize| {
        let width = measure_width(index);
        let precedes_wide_rows = (index + 1..rows.len()).all(|later_index| measure_width(later_index) > 2);
        let ends_key_list = index + 1 == rows.len() && width == 2 && (0..index).any(|other| measure_width(other) == 2);
        let has_empty_cell = list_cells(index).take(width).skip(1).any(str::is_empty);
        width + usize::from(width > 2) >= column_count
            || count_long_units(index) > 0 && (has_empty_cell || precedes_wide_rows && !ends_key_list)
    };
    let is_evident = |index| {
        let stated_count = list_cells(index).skip(1).filter(|cell| StatedUnit::from_cell(cell).is_some()).count();
        !list_cells(index).any(|cell| is_number(cell) && cell != "1")
            && 4 * list_units(index).count() >= 3 * stated_count
            && count_long_units(index) > usize::from(!get_label(index).is_empty())
    };
    let list_candidates = || (0..rows.len()).rev().filter(|&index| list_units(index).next().is_some());
    // An export that omits trailing empty fields still leaves the time column's cell empty.
    let is_indented =
        |index: usize| get_label(index).is_empty() && rows[index].len() < column_count && is_evident(index);
    let adjacent_index =
        list_candidates().next().filter(|&index| index + 1 == rows.len() && (is_aligned(index) || is_indented(index)));
    let distant_indexes: Vec<_> =
        list_candidates().filter(|&index| is_labelled(index) || is_aligned(index) && is_evident(index)).collect();
    // Several such rows are a legend.
    let [index] = distant_indexes[..] else { return adjacent_index };
    // Single letters may be data types, if the row has a title of its own, as in `Type,F,F`.
    let has_title = |index| {
        let title = list_cells(index).next().unwrap_or_default().trim_end_matches(':');
        title.len() > 1 && title.chars().all(|character| character.is_alphabetic() || character == ' ')
    };
    // So is a letter that is repeated in every column, below the units of several quantities.
    let quantities: HashSet<_> =
        list_units(index).filter_map(|cell| find_quantity(StatedUnit::from_cell(cell)?.symbol)).collect();
    let is_uniform = |index| list_cells(index).skip(1).collect::<HashSet<_>>().len() == 1;
    let has_data_types =
        |index| count_long_units(index) == 0 && (has_title(index) || is_uniform(index) && quantities.len() > 1);
    let is_preferred = adjacent_index.is_none_or(has_data_types)
        && (is_sheet || rows[index].len() <= column_count)
        && follows_columns(index);
    if is_preferred { Some(index) } else { adjacent_index }
}

/// A row such as `Unit,MW` whose shape does not show that it follows the columns, but whose units fit them, or whose
/// column another line names.
pub(super) struct ShortUnitRow {
    pub index: usize,
    /// If another line has a value, to which the unit may belong instead: the first field that it would convert.
    pub ambiguous_field_index: Option<usize>,
}

/// For `rows` in which [`find_unit_row_above`] finds none. Ignores a legend, which has several rows of units or names
/// other columns, and columns that are scaled or have a unit in their name. A declared `unit` overrides only an
/// ambiguous row.
pub(super) fn find_short_unit_row(rows: &[Vec<String>], layout: &Layout, settings: &Settings) -> Option<ShortUnitRow> {
    let labelled_indexes: Vec<_> = (0..rows.len()).filter(|&index| has_unit_label(&rows[index])).collect();
    let [index] = labelled_indexes[..] else { return None };
    let (row, width) = (&rows[index], measure_row_width(&rows[index]));
    let list_named_columns = |cell: &String| -> Vec<usize> {
        let is_named = |&column: &usize| {
            !cell.is_empty() && ColumnName::new(&layout.names[column]).rank_match(cell, &normalize_name(cell)).is_some()
        };
        (1..layout.names.len()).filter(is_named).collect()
    };
    let other_rows = rows[..index].iter().chain(&rows[index + 1..]);
    let named_columns: Vec<_> = other_rows.clone().filter_map(|row| row.get(1)).flat_map(list_named_columns).collect();
    let (mut has_unit, mut converted_field_index) = (false, None);
    for &ValueColumn { column, tag_index, .. } in layout.groups.iter().flat_map(|group| &group.values) {
        let Some(unit) = row.get(column).filter(|_| column > 0).and_then(|cell| StatedUnit::from_cell(cell)) else {
            continue;
        };
        let tag = &settings.tags[tag_index?];
        let Some(task_unit) = &settings.schema.fields[tag.field_index].unit else { continue };
        // A unit of another quantity belongs to another key, unless a line names the column. Decoding then refuses it.
        if find_conversion(unit.symbol, task_unit).is_err() && !named_columns.contains(&column) {
            return None;
        }
        // A single letter may be a data type.
        if unit.symbol.len() > 1
            && !tag.is_scaled
            && !StatedUnit::from_name(&layout.names[column], None).is_some_and(|unit| unit.is_certain)
        {
            has_unit = true;
            if tag.is_unit_undeclared && !is_same_unit(unit.symbol, task_unit) {
                converted_field_index.get_or_insert(tag.field_index);
            }
        }
    }
    if !has_unit || width > layout.names.len() || named_columns.iter().any(|&column| column != 1) {
        return None;
    }
    let is_ambiguous = named_columns.is_empty() && other_rows.clone().any(|row| measure_row_width(row) > 1);
    let ambiguous_field_index = if is_ambiguous { Some(converted_field_index?) } else { None };
    Some(ShortUnitRow { index, ambiguous_field_index })
}

/// Completes `units` from those of `layout`, unless the two rows contradict each other.
pub(super) fn fill_missing_units(units: &mut Vec<String>, layout: &Layout) {
    units.resize(units.len().max(layout.units.len()), String::new());
    let is_consistent = layout.list_value_columns().into_iter().all(|column| {
        let [unit, earlier_unit] = [&*units, &layout.units].map(|cells| StatedUnit::from_cell(cells.get(column)?));
        unit.zip(earlier_unit).is_none_or(|(unit, earlier_unit)| is_same_unit(unit.symbol, earlier_unit.symbol))
    });
    for (cell, earlier_cell) in units.iter_mut().zip(&layout.units).filter(|_| is_consistent) {
        if StatedUnit::from_cell(cell).is_none() {
            cell.clone_from(earlier_cell);
        }
    }
}
