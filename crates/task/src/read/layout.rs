//! Finds the task's columns among a file's column names.

use unicode_normalization::UnicodeNormalization;

use crate::error::quote_cell;
use crate::settings::Settings;

/// Indexes of a file's columns.
#[derive(Clone)]
pub(crate) struct Layout {
    pub names: Vec<String>,
    pub timestamp: usize,
    pub date: Option<usize>,
    pub series: Option<usize>,
    pub quality: Option<usize>,
    pub values: ValueColumns,
}

#[derive(Clone)]
pub(crate) enum ValueColumns {
    /// Pairs of a field index and its column.
    Wide(Vec<(usize, usize)>),
    Long {
        tag: usize,
        value: usize,
    },
}

pub(crate) enum LayoutError {
    /// The names are not a header for this task. `match_count` ranks candidate header lines for the error message.
    NotHeader {
        match_count: usize,
        missing_tag: String,
        /// The key under `[format]` that names the missing column.
        setting: String,
    },
    Ambiguous(String),
}

impl Layout {
    /// Needs the timestamp and at least one value, since another file may hold the other columns.
    pub fn from_header(names: &[String], settings: &Settings) -> Result<Self, LayoutError> {
        let format = &settings.format;
        let tags: Vec<_> = settings.fields.iter().map(|field| field.tag.as_str()).collect();
        let columns: Vec<_> = names.iter().map(|name| ColumnName::new(name)).collect();
        let find_tag = |tag: &str| find_column(&columns, tag, &tags).map_err(LayoutError::Ambiguous);
        let mut wide_columns = Vec::new();
        for (index, _) in settings.schema.get_logged_fields() {
            wide_columns.extend(find_tag(tags[index])?.map(|column| (index, column)));
        }
        let match_count = wide_columns.len() + usize::from(find_tag(&settings.timestamp_tag)?.is_some());
        let create_error = |tag: &str, setting: &str| LayoutError::NotHeader {
            match_count,
            missing_tag: tag.into(),
            setting: setting.into(),
        };
        let require_tag = |tag: &str, setting: &str| find_tag(tag)?.ok_or_else(|| create_error(tag, setting));

        let timestamp = require_tag(&settings.timestamp_tag, &format!("columns.{}", settings.task.columns.timestamp))?;
        let [tag_name, value_name] = [(&format.tag_column, "tag"), (&format.value_column, "value")]
            .map(|(name, default_name)| name.as_deref().unwrap_or(default_name));
        let values = match (find_tag(tag_name)?, find_tag(value_name)?) {
            _ if !wide_columns.is_empty() => ValueColumns::Wide(wide_columns),
            (Some(tag), Some(value)) => ValueColumns::Long { tag, value },
            (Some(_), None) => return Err(create_error(value_name, "value_column")),
            (None, value) if value.is_some() || format.tag_column.is_some() => {
                return Err(create_error(tag_name, "tag_column"));
            }
            _ => {
                let first_field = settings.schema.get_logged_fields().next();
                let (tag, name) = first_field.map_or(("", ""), |(index, field)| (tags[index], &field.name));
                return Err(create_error(tag, &format!("columns.{name}")));
            }
        };
        Ok(Self {
            names: names.to_vec(),
            timestamp,
            date: format.date_column.as_deref().map(|tag| require_tag(tag, "date_column")).transpose()?,
            series: settings.series_tag.as_deref().map(find_tag).transpose()?.flatten(),
            quality: format.quality_column.as_deref().map(|tag| require_tag(tag, "quality_column")).transpose()?,
            values,
        })
    }

    pub fn list_value_columns(&self) -> Vec<usize> {
        match &self.values {
            ValueColumns::Wide(columns) => columns.iter().map(|&(_, column)| column).collect(),
            ValueColumns::Long { value, .. } => vec![*value],
        }
    }

    /// Returns every column that import reads, in ascending order.
    pub fn list_used_columns(&self) -> Vec<usize> {
        let mut columns = self.list_value_columns();
        columns.extend([Some(self.timestamp), self.date, self.series, self.quality].into_iter().flatten());
        if let ValueColumns::Long { tag, .. } = self.values {
            columns.push(tag);
        }
        columns.sort_unstable();
        columns.dedup();
        columns
    }
}

/// A column's name in the forms that a tag can match.
struct ColumnName<'a> {
    exact: &'a str,
    normalized: String,
    normalized_without_unit: Option<String>,
}

impl<'a> ColumnName<'a> {
    fn new(exact: &'a str) -> Self {
        let normalized_without_unit = split_unit(exact).map(|(base, _)| normalize_name(base));
        Self { exact, normalized: normalize_name(exact), normalized_without_unit }
    }
}

/// Prefers an exact match. A looser match ignores letter case, word separators and then a unit in brackets, and never
/// takes a column whose name is exactly another of `all_tags`.
fn find_column(names: &[ColumnName], tag: &str, all_tags: &[&str]) -> Result<Option<usize>, String> {
    let normalized_tag = normalize_name(tag);
    let is_free = |name: &ColumnName| !all_tags.contains(&name.exact);
    let rules: [&dyn Fn(&ColumnName) -> bool; 3] =
        [&|name| name.exact == tag, &|name| name.normalized == normalized_tag && is_free(name), &|name| {
            name.normalized_without_unit.as_ref() == Some(&normalized_tag) && is_free(name)
        }];
    for is_match in rules {
        let mut columns = (0..names.len()).filter(|&column| is_match(&names[column]));
        match (columns.next(), columns.next()) {
            (Some(first), Some(second)) => {
                return Err(format!("columns {} and {} both match {tag:?}; rename one of them", first + 1, second + 1));
            }
            (Some(column), None) => return Ok(Some(column)),
            _ => {}
        }
    }
    Ok(None)
}

pub(crate) fn normalize_name(name: &str) -> String {
    let is_separator = |character: char| character.is_whitespace() || "_-".contains(character);
    name.nfkc().filter(|&character| !is_separator(character)).flat_map(char::to_lowercase).collect()
}

/// Splits `name [unit]` or `name (unit)`.
pub(crate) fn split_unit(name: &str) -> Option<(&str, &str)> {
    name.strip_suffix([']', ')'])?.rsplit_once(['[', '(']).map(|(base, unit)| (base, unit.trim()))
}

/// Lists a file's column names for an error message.
pub(crate) fn describe_names(names: &[String]) -> String {
    const MAX_NAME_COUNT: usize = 40;
    let quoted: Vec<_> = names.iter().take(MAX_NAME_COUNT).map(|name| quote_cell(name)).collect();
    let ellipsis = if names.len() > MAX_NAME_COUNT { ", ..." } else { "" };
    let is_mangled = names.iter().any(|name| name.contains(['\u{fffd}', '\0']));
    let hint = if is_mangled { "; the text is not UTF-8, so set format.encoding" } else { "" };
    format!("{}{ellipsis}{hint}", quoted.join(", "))
}
