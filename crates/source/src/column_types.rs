//! Keeps the value of stored numbers when a column of a typed source changes between text and a numeric type.
//!
//! Import applies the present types to all files. With `decimal_mark = ","`, `1.500` is 1500 as text, and otherwise 1.5.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use csv::StringRecord;
use pessimist_files::{PRIVATE_MODE, write_if_changed};

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns `-1.500` as `-1500e-3`, or `None` unless `cell` is a number with a decimal point.
fn remove_decimal_point(cell: &str) -> Option<String> {
    let (mantissa, exponent) = cell.split_once(['e', 'E']).unwrap_or((cell, "0"));
    let (integer, fraction) = mantissa.split_once('.')?;
    let exponent = exponent.parse::<i64>().ok()?.checked_sub(fraction.len() as i64)?;
    (is_digits(integer.trim_start_matches(['+', '-'])) && is_digits(fraction))
        .then(|| format!("{integer}{fraction}e{exponent}"))
}

/// Returns `-1.500` as `-1500`, or `None` unless `cell` is an integer with points between its thousands.
fn remove_grouping(cell: &str) -> Option<String> {
    let (first, groups) = cell.trim().trim_start_matches(['+', '-']).split_once('.')?;
    let has_groups = groups.split('.').all(|group| group.len() == 3 && is_digits(group));
    (has_groups && first.len() <= 3 && is_digits(first) && !first.starts_with('0')).then(|| cell.replace('.', ""))
}

/// Returns `None` if no cell changes.
fn rewrite_table(text: &[u8], [old_names, new_names]: [&[&str]; 2]) -> Result<Option<Vec<u8>>> {
    let reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(text);
    let records: Vec<StringRecord> = reader.into_records().collect::<Result<_, _>>()?;
    let Some((header, rows)) = records.split_first() else { return Ok(None) };
    let types = Vec::from_iter(header.iter().map(|name| [old_names, new_names].map(|names| names.contains(&name))));
    // Like import, it reads points as grouping only if no text of the file rules that out.
    let has_decimal_points = rows.iter().flat_map(|row| row.iter().zip(&types)).any(|(cell, [was_text, _])| {
        *was_text && remove_decimal_point(cell.trim()).is_some() && remove_grouping(cell).is_none()
    });
    let mut writer = csv::WriterBuilder::new().flexible(true).from_writer(Vec::new());
    writer.write_record(header)?;
    let mut is_changed = false;
    for row in rows {
        writer.write_record(row.iter().enumerate().map(|(column, cell)| {
            let new_cell = match types.get(column) {
                Some([false, true]) => remove_decimal_point(cell),
                Some([true, false]) if !has_decimal_points => remove_grouping(cell),
                _ => None,
            };
            is_changed |= new_cell.is_some();
            new_cell.unwrap_or_else(|| cell.into())
        }))?;
    }
    Ok(Some(writer.into_inner()?).filter(|_| is_changed))
}

/// Rewrites the numbers of each column that only one of `text_column_names` (the earlier and the present ones) has.
/// They then have the same value under both types, so an interruption does no harm.
pub(crate) fn remove_ambiguous_points(directory: &Path, text_column_names: [&[&str]; 2]) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let rewrite_file = || match rewrite_table(&fs::read(&path)?, text_column_names)? {
            Some(text) => anyhow::Ok(write_if_changed(&path, &text, PRIVATE_MODE)?),
            None => Ok(()),
        };
        if path.extension().is_some_and(|extension| extension == "csv") {
            rewrite_file().with_context(|| format!("cannot apply a column's new type to {}", path.display()))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_points_whose_meaning_depends_on_the_type_are_removed() {
        for (cells, was_text, expected) in [
            ("-90.601\n0.5\n1.5e-05\n7\nNaN", false, Some("-90601e-3\n05e-1\n15e-6\n7\nNaN")),
            ("-1.000\n1.234.567\n\"1.234,5\"\n7", true, Some("-1000\n1234567\n\"1.234,5\"\n7")),
            ("-1.000\n2.5", true, None),
        ] {
            let format_table = |cells: &str| format!("a,b\n{},1.500\n", cells.replace('\n', ",1.500\n")).into_bytes();
            let names: [&[&str]; 2] = if was_text { [&["a"], &[]] } else { [&[], &["a"]] };
            assert_eq!(rewrite_table(&format_table(cells), names).unwrap(), expected.map(format_table));
            assert_eq!(rewrite_table(&format_table(expected.unwrap_or(cells)), names).unwrap(), None);
        }
    }
}
