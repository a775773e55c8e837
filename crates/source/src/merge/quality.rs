//! A quality flag is no reading. It stays with the numbers that it describes, so that no merge makes a bad one good.

use pessimist_import::{LogFormat, is_same_column_name, normalize_name, split_column_unit};

use super::columns::{Column, decode_cell};

pub(super) struct QualityColumn {
    pub index: usize,
    /// The columns that it may describe.
    pub described_columns: Vec<usize>,
    /// Import pairs a repeated `format.quality_column` with its neighbors, which only the task tells from other columns.
    pub is_repeated: bool,
}

/// Returns each column that has the name of `format.quality_column`, alone or after another column's name.
pub(super) fn list_quality_columns(columns: &[Column], format: Option<&LogFormat>) -> Vec<QualityColumn> {
    let Some(quality_name) = format.and_then(LogFormat::get_quality_column) else { return Vec::new() };
    let get_name = |column: &Column| column.header_cells.first().map(|name| decode_cell(name)).unwrap_or_default();
    let names = Vec::from_iter(columns.iter().map(get_name));
    let tags = Vec::from_iter(names.iter().map(|name| normalize_name(split_column_unit(name).0)));
    let suffix = normalize_name(quality_name);
    let find_own_column = |index: usize| {
        let tag = tags[index].strip_suffix(&suffix).filter(|tag| !tag.is_empty())?;
        let described_columns = vec![tags.iter().position(|other| other == tag)?];
        Some(QualityColumn { index, described_columns, is_repeated: false })
    };
    let mut quality_columns = Vec::from_iter((0..names.len()).filter_map(find_own_column));
    let has_own_quality = |index: &usize| quality_columns.iter().any(|column| column.described_columns == [*index]);
    let described_columns = Vec::from_iter((0..names.len()).filter(|index| !has_own_quality(index)));
    let indexes = Vec::from_iter((0..names.len()).filter(|&index| is_same_column_name(&names[index], quality_name)));
    quality_columns.extend(indexes.iter().map(|&index| QualityColumn {
        index,
        described_columns: described_columns.clone(),
        is_repeated: indexes.len() > 1,
    }));
    quality_columns
}
