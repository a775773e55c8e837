//! Compares two spellings of a column's name as import matches them with a tag.

use crate::read::layout::{ColumnName, UNIT_COLUMN_NAMES, normalize_name};
use crate::units::{StatedUnit, is_known_unit, strip_unit};

/// Returns `name` without the known unit that it states, and that unit.
pub fn split_column_unit(name: &str) -> (&str, Option<&str>) {
    let unit = StatedUnit::from_name(name, None).map(|unit| unit.symbol).filter(|symbol| is_known_unit(symbol));
    strip_unit(name).zip(unit).map_or((name, None), |(base, unit)| (base, Some(unit)))
}

/// Returns true if the names differ at most in letter case and word separators.
pub fn is_same_column_name(first: &str, second: &str) -> bool {
    matches!(ColumnName::new(first).rank_match(second, &normalize_name(second)), Some(0 | 1))
}

/// Returns true for a name such as `unit` or `flow_uom`.
pub fn is_unit_column_name(name: &str) -> bool {
    let name = normalize_name(name);
    UNIT_COLUMN_NAMES.iter().any(|suffix| name.ends_with(suffix))
}
