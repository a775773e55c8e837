//! What import would read in a cell or a legend. The merge of fetched rows must not change that unasked.

use crate::SUBSTITUTED_SUFFIX;
use crate::read::legend::find_legend_units;
use crate::read::number::{Readings, parse_boolean};
use crate::read::text::DELIMITERS;
use crate::read::unit_columns::find_json_unit;
use crate::units::{StatedUnit, find_quantity, is_known_unit, is_same_unit, is_unit_suffix};

/// Returns the number or the boolean in `cell`, and the known unit that it states. Either may be absent.
pub fn split_cell_unit(cell: &str) -> (Option<&str>, Option<&str>) {
    let cell = cell.strip_suffix(SUBSTITUTED_SUFFIX).unwrap_or(cell);
    let (reading, unit) = match Readings::parse_cell(cell).filter(|readings| is_unit_suffix(readings.suffix)) {
        Some(Readings { suffix, .. }) => {
            (Some(cell[..cell.len() - suffix.len()].trim()), StatedUnit::from_cell(suffix))
        }
        None => {
            let in_brackets = || StatedUnit::from_name(cell, None).filter(|_| cell.ends_with([']', ')']));
            let whole_cell = || StatedUnit::from_cell(cell).filter(|unit| is_known_unit(unit.symbol));
            (parse_boolean(cell).map(|_| cell), find_json_unit(cell).or_else(whole_cell).or_else(in_brackets))
        }
    };
    (reading, unit.map(|unit| unit.symbol).filter(|symbol| is_known_unit(symbol)))
}

/// Returns true for two different units of one quantity.
pub fn is_other_unit(first: &str, second: &str) -> bool {
    find_quantity(first).is_some_and(|quantity| find_quantity(second) == Some(quantity)) && !is_same_unit(first, second)
}

/// Returns for each of `names` the unit that `lines` above the table certainly give it.
pub fn list_legend_units(lines: &[String], names: &[String]) -> Vec<Option<String>> {
    let split_line = |line: &String| line.split(DELIMITERS.map(char::from)).map(String::from).collect();
    let units = find_legend_units(&Vec::from_iter(lines.iter().map(split_line)), names, 0, false).into_iter();
    units.map(|units| Some(units.into_iter().find(|unit| unit.is_certain)?.symbol)).collect()
}
