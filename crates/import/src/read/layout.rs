//! Finds the task's columns among a file's column names.

use unicode_normalization::UnicodeNormalization;

use super::control_status::ControlColumns;
use super::legend::{
    ForeignUnit, LegendUnit, find_legend_units, list_remarked_units, rename_value_column, strip_date_suffix,
};
use super::neighbors::{Neighbors, add_renamed_copies};
use super::source::FileLabel;
use super::statistic_labels::is_reading_first;
use super::tag_spellings::is_setpoint_of_tag;
use super::text::has_invalid_bytes;
use super::unit_columns::{UnitCandidate, list_unit_candidates};
use crate::error::quote_cell;
use crate::format::Marker;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::units::{StatedUnit, is_known_unit, strip_unit};
use crate::{ImportError, ImportErrorKind, LogFormat, READING_COLUMN_PREFIX};

/// Normalized names of a column that holds each row's unit.
pub(crate) const UNIT_COLUMN_NAMES: [&str; 8] =
    ["unit", "units", "uom", "engunits", "engineeringunits", "unitsabbreviation", "einheit", "enhed"];

/// `EU` is short for engineering units, but also part of many words, so it counts only as a whole `name`.
pub(crate) fn is_unit_label(name: &str) -> bool {
    name == "eu" || UNIT_COLUMN_NAMES.contains(&name)
}

/// A trend export names a tag's two columns by the tag and one of each of these.
pub(crate) const TREND_TIME_SUFFIXES: [&str; 2] = ["time", "timestamp"];
pub(crate) const TREND_VALUE_SUFFIXES: [&str; 2] = ["valuey", "value"];

/// Bounds the columns that are read only to check the rows' sources, or to find their units.
pub(super) const MAX_EXTRA_COLUMN_COUNT: usize = 8;

/// Indexes of a file's columns.
#[derive(Clone, Default)]
pub(crate) struct Layout {
    pub names: Vec<String>,
    /// For each column, its cell in the row of units. Empty without such a row.
    pub units: Vec<String>,
    /// The line of the header or of the row of units, or 0 if the file has no lines.
    pub line: u64,
    pub series: Option<usize>,
    pub control: Option<ControlColumns>,
    /// For each column, the tag that a legend gives it. Empty without a legend.
    pub legend_tags: Vec<Option<String>>,
    /// For each of [`Settings::tags`], the units that lines outside the table state. Empty without such lines.
    pub legend_units: Vec<Vec<LegendUnit>>,
    /// The units that sentences outside the table state.
    pub remarked_units: Vec<ForeignUnit>,
    /// The unused columns that may say which source a row is from.
    pub label_columns: Vec<usize>,
    pub unit_candidates: Vec<UnitCandidate>,
    /// One group, unless the tags have their own time or quality columns.
    pub groups: Vec<ColumnGroup>,
}

/// Value columns with the columns that give their time and quality.
#[derive(Clone)]
pub(crate) struct ColumnGroup {
    pub timestamp: usize,
    pub date: Option<usize>,
    pub quality: Option<usize>,
    /// In a long layout, the column that names each row's tag.
    pub tag: Option<usize>,
    pub values: Vec<ValueColumn>,
    /// Only the rows that have these cells in these columns are read.
    pub selection: Vec<(usize, Marker)>,
}

#[derive(Clone, Copy)]
pub(crate) struct ValueColumn {
    pub column: usize,
    /// An index into [`Settings::tags`]. `None` in a long layout.
    pub tag_index: Option<usize>,
    /// The column that holds each row's unit.
    pub unit: Option<usize>,
}

/// Why a line is not a header for this task.
pub(crate) struct LayoutError {
    /// How many of the task's columns the line names.
    pub match_count: usize,
    /// Whether it names a value column, so that the file is certainly part of the log.
    has_values: bool,
    cause: String,
    names: Vec<String>,
    line: u64,
}

impl LayoutError {
    /// Returns the error of the line that is more likely the header. `earlier` wins a tie.
    pub fn select_closer(self, earlier: Option<Self>) -> Self {
        let get_rank = |error: &Self| (error.match_count, error.names.len());
        earlier.filter(|earlier| get_rank(earlier) >= get_rank(&self)).unwrap_or(self)
    }

    pub fn explain_error(self, label: &FileLabel) -> ImportError {
        let (location, names) = (label.describe_line(self.line), describe_names(&self.names));
        let message = format!("{location}: {}. The columns are {names}", self.cause);
        ImportError { is_skippable: !self.has_values, ..ImportError::new(ImportErrorKind::MissingColumn, message) }
    }
}

pub(crate) fn describe_missing_column(tag: &str, setting: &str) -> String {
    format!("the column {tag:?} is missing; if it has another name, give that as format.{setting}")
}

impl Layout {
    /// Like [`Self::from_header`], but a file whose name is a tag may have it in a column with the name `value`.
    pub fn from_file_header(
        names: Vec<String>,
        line: u64,
        stem: &str,
        settings: &Settings,
        format: &LogFormat,
    ) -> Result<Self, LayoutError> {
        Self::from_header(names, line, settings, format).or_else(|error| {
            let (mut names, value_name) = (error.names.clone(), format.value_column.as_deref().unwrap_or("value"));
            let is_tag = |stem: &&str| {
                settings
                    .tags
                    .iter()
                    .any(|tag| ColumnName::new(stem).rank_match(&tag.tag, &normalize_name(&tag.tag)).is_some())
            };
            let stem =
                [stem, strip_date_suffix(stem)].into_iter().find(is_tag).filter(|_| !format.series_from_file_name);
            match stem.and_then(|stem| rename_value_column(&mut names, value_name, stem)) {
                Some(_) => Self::from_header(names, line, settings, format).map_err(|_| error),
                None => Err(error),
            }
        })
    }

    /// Needs the timestamp and at least one value, since another file may hold the other columns.
    pub fn from_header(
        names: Vec<String>,
        line: u64,
        settings: &Settings,
        format: &LogFormat,
    ) -> Result<Self, LayoutError> {
        let mut header = Header::new(&names, settings);
        let mut values = Vec::new();
        for (tag_index, tag) in settings.tags.iter().enumerate() {
            let unit = header.find_suffixed_column(&tag.tag, &UNIT_COLUMN_NAMES);
            let field = &settings.schema.fields[tag.field_index];
            let reading_column = names
                .iter()
                .position(|name| name.strip_prefix(READING_COLUMN_PREFIX) == Some(&tag.tag))
                .filter(|_| settings.is_sensor(field) && field.slot != Slot::Reward);
            // Import never reads a withheld column, so it has not refused an export that repeats one.
            let find_column = || match field.is_withheld {
                true => header.find_columns(&tag.tag).first().copied(),
                false => header.find_unique_column(&tag.tag),
            };
            let column = reading_column.or_else(find_column).or_else(|| {
                header.find_suffixed_column(&tag.tag, &TREND_TIME_SUFFIXES)?;
                header.find_suffixed_column(&tag.tag, &TREND_VALUE_SUFFIXES)
            });
            let column = column.filter(|&column| !is_setpoint_of_tag(&names[column], tag, settings));
            let is_shared = |name: &String| {
                tag.shared_name.as_deref().is_some_and(|shared| name == shared || strip_unit(name) == Some(shared))
            };
            if let Some((column, shared_name)) = column.zip(tag.shared_name.as_ref())
                && !is_shared(&names[column])
                && (names.iter().any(is_shared) || have_conflicting_separators(&names[column], shared_name))
            {
                if !field.is_optional {
                    header.problems.push(format!(
                        "the task reads the column {:?}, but shared_columns has only the other column {shared_name:?}",
                        names[column]
                    ));
                }
                continue;
            }
            values.extend(column.map(|column| ValueColumn { column, tag_index: Some(tag_index), unit }));
        }
        let [tag_name, value_name] = [(&format.tag_column, "tag"), (&format.value_column, "value")]
            .map(|(name, default_name)| name.as_deref().unwrap_or(default_name));
        let mut tag_column = None;
        // A long layout may have more values in columns of their own, such as a thermostat's setpoint.
        let has_attributes = format.tag_column.is_some()
            && [tag_name, value_name].iter().all(|name| !header.find_columns(name).is_empty());
        if values.is_empty() || has_attributes {
            match (header.find_unique_column(tag_name), header.find_unique_column(value_name)) {
                (Some(tag), Some(column)) => {
                    tag_column = Some(tag);
                    let unit = header.find_suffixed_column("", &UNIT_COLUMN_NAMES);
                    values.retain(|value| value.column != column);
                    values.insert(0, ValueColumn { column, tag_index: None, unit });
                }
                (Some(_), None) => header.add_missing_column(value_name, "value_column"),
                (None, value) if value.is_some() || format.tag_column.is_some() => {
                    header.add_missing_column(tag_name, "tag_column");
                    header.problems.push("A file with one tag needs that tag as its name".into());
                }
                _ => {}
            }
        }
        let is_wide = tag_column.is_none() && header.problems.is_empty();

        let timestamps = settings.timestamp_tags.iter().rev().map(|tag| header.find_columns(tag));
        let timestamps = timestamps.into_iter().find(|columns| !columns.is_empty()).unwrap_or_default();
        // `control` writes the time first, under the tag that it had then.
        let timestamps = if std::ptr::eq(format, &settings.recorded_format) { vec![0] } else { timestamps };
        let dates = header.require_columns(format.date_column.as_deref(), "date_column");
        let get_tag = |value: &ValueColumn| value.tag_index.map(|index| &settings.tags[index].tag);
        let find_own_quality = |header: &Header, value: &ValueColumn| {
            header.find_suffixed_column(get_tag(value)?, &[&normalize_name(format.quality_column.as_deref()?)])
        };
        let has_own_quality = values.iter().any(|value| find_own_quality(&header, value).is_some());
        let quality_name =
            format.quality_column.as_deref().filter(|name| !has_own_quality || !header.find_columns(name).is_empty());
        let qualities = header.require_columns(quality_name, "quality_column");
        let [timestamps, dates, qualities] =
            [timestamps, dates, qualities].map(|columns| add_renamed_copies(&names, columns));
        let value_columns: Vec<_> = values.iter().map(|value| value.column).collect();
        let key_columns = [&timestamps[..], &dates, &qualities].concat();
        let [timestamp_neighbors, date_neighbors, quality_neighbors] =
            [(&timestamps, false), (&dates, false), (&qualities, true)].map(|(columns, usually_follows)| {
                Neighbors::new(&names, columns, (&value_columns, &key_columns), usually_follows)
            });
        let series = settings.series_tags.iter().rev().find_map(|tag| header.find_unique_column(tag));
        let mut groups = Vec::<ColumnGroup>::new();
        let mut lacks_timestamp = values.is_empty() && timestamps.is_empty();
        for value in &values {
            let own_timestamp = || header.find_suffixed_column(get_tag(value)?, &TREND_TIME_SUFFIXES);
            let Some(timestamp) = timestamp_neighbors.find_column(value.column).or_else(own_timestamp) else {
                lacks_timestamp = true;
                continue;
            };
            let date = date_neighbors.find_column(value.column);
            let quality = quality_neighbors.find_column(value.column).or_else(|| find_own_quality(&header, value));
            let value = ValueColumn { unit: value.unit.filter(|&unit| Some(unit) != series), ..*value };
            let own_selection = value.tag_index.iter().flat_map(|&index| &settings.tags[index].select);
            let find_cell =
                |(name, cell): (&String, &Marker)| Some((*header.find_columns(name).first()?, cell.clone()));
            let selection: Vec<_> = format.select.iter().chain(own_selection).filter_map(find_cell).collect();
            let tag = tag_column.filter(|_| value.tag_index.is_none());
            let is_same = |group: &&mut ColumnGroup| {
                (group.timestamp, group.quality, group.tag, &group.selection) == (timestamp, quality, tag, &selection)
            };
            match groups.iter_mut().find(is_same) {
                Some(group) => group.values.push(value),
                None => groups.push(ColumnGroup { timestamp, date, quality, tag, values: vec![value], selection }),
            }
        }
        if lacks_timestamp {
            let setting = format!("columns.{}", settings.task.columns.timestamp);
            header.problems.insert(0, describe_missing_column(settings.get_timestamp_tag(), &setting));
        }
        if header.problems.is_empty() && !groups.is_empty() {
            let control = ControlColumns::from_header(&names, &values, settings);
            return Ok(Self { names, line, series, control, groups, ..Self::default() });
        }
        let found_fields: Vec<_> =
            values.iter().filter_map(|value| Some(settings.tags[value.tag_index?].field_index)).collect();
        for (index, field) in settings.schema.get_logged_fields() {
            if is_wide && !found_fields.contains(&index) && !field.is_optional && field.slot != Slot::Terminal {
                header.add_missing_column(&settings.fields[index].tag, &format!("columns.{}", field.name));
            }
        }
        let (cause, match_count) = (header.problems.join(".\n  "), values.len() + timestamps.len().min(1));
        Err(LayoutError { match_count, has_values: !values.is_empty() && names.len() > 1, cause, names, line })
    }

    /// Returns true if a line may hold only some of a step's values.
    pub fn has_partial_rows(&self) -> bool {
        self.groups.len() > 1 || self.groups[0].tag.is_some()
    }

    /// Returns the unit that the header of a long layout states for its value column, or an empty string.
    pub fn find_value_unit(&self) -> &str {
        let column = self.groups[0].values[0].column;
        let cell = self.units.get(column).filter(|cell| StatedUnit::from_cell(cell).is_some());
        let name_unit = StatedUnit::from_name(&self.names[column], None)
            .filter(|unit| unit.is_certain && is_known_unit(unit.symbol));
        cell.map(String::as_str).or(name_unit.map(|unit| unit.symbol)).unwrap_or("")
    }

    /// Moves each value column whose name spans several to the one with its tag's `label`. `get_label` returns a
    /// column's cell in the row below the header. Fails if a tag needs that key.
    pub fn select_labelled_columns<'a>(
        &mut self,
        get_label: impl Fn(usize) -> &'a str,
        settings: &Settings,
    ) -> Result<(), String> {
        for value in self.groups.iter_mut().flat_map(|group| &mut group.values) {
            let is_unnamed =
                |&other: &usize| self.names.get(other).is_none_or(String::is_empty) && !get_label(other).is_empty();
            let columns = [value.column].into_iter().chain((value.column + 1..).take_while(is_unnamed));
            let (labels, name): (Vec<_>, _) = (columns.map(&get_label).collect(), self.names[value.column].clone());
            let Some(tag) = value.tag_index.map(|index| &settings.tags[index]).filter(|_| labels.len() > 1) else {
                continue;
            };
            match tag.label.as_ref().map(|label| labels.iter().position(|other| other.eq_ignore_ascii_case(label))) {
                None if is_reading_first(&labels) => {}
                Some(Some(offset)) => {
                    value.column += offset;
                    self.names.resize(self.names.len().max(value.column + labels.len() - offset), String::new());
                    self.names[value.column] = name;
                }
                _ => {
                    let column = &settings.schema.fields[tag.field_index].name;
                    return Err(format!(
                        "{name:?} spans several statistics, {labels:?}; give the one to read as format.columns.{column}.label"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Selects the unused columns that may state units, among those that `is_text` selects, and the first that may
    /// name sources among `label_columns`.
    pub fn select_extra_columns(&mut self, is_text: impl Fn(usize) -> bool, label_columns: Vec<usize>) {
        let used_columns = self.list_used_columns();
        let label_columns = label_columns.into_iter().filter(|column| !used_columns.contains(column));
        self.label_columns = label_columns.take(MAX_EXTRA_COLUMN_COUNT).collect();
        self.unit_candidates = list_unit_candidates(self, is_text);
    }

    /// Adds the units that `rows` state. They replace earlier ones if the rows precede a header, and otherwise may
    /// apply to the rows before or after them.
    pub fn add_legend_units(&mut self, rows: &[Vec<String>], precedes_header: bool, settings: &Settings) {
        let mut names: Vec<_> = self.names.iter().chain(settings.tags.iter().map(|tag| &tag.tag)).cloned().collect();
        // In `Tag,load`, the first word is no column of a long layout.
        self.groups[0].tag.into_iter().for_each(|column| names[column].clear());
        let has_one_tag = self.groups[0].tag.is_none() && self.list_value_columns().len() == 1 && self.names.len() <= 4;
        let units = find_legend_units(rows, &names, self.names.len(), has_one_tag);
        let remarked_units = rows.iter().flatten().flat_map(|cell| list_remarked_units("a legend", cell, settings));
        for unit in remarked_units {
            if self.remarked_units.iter().all(|earlier| earlier.tag_index != unit.tag_index) {
                self.remarked_units.push(unit);
            }
        }
        self.legend_units.resize(settings.tags.len(), Vec::new());
        for (tag_index, earlier_units) in self.legend_units.iter_mut().enumerate() {
            let mut values = self.groups.iter().flat_map(|group| &group.values);
            let column = values.find(|value| value.tag_index == Some(tag_index)).map(|value| value.column);
            let own_units = column.into_iter().chain([self.names.len() + tag_index]).flat_map(|index| &units[index]);
            let copy_unit =
                |unit: &LegendUnit| LegendUnit { is_certain: unit.is_certain && precedes_header, ..unit.clone() };
            let own_units: Vec<_> = own_units.map(copy_unit).collect();
            if !own_units.is_empty() && (precedes_header || earlier_units.is_empty()) {
                *earlier_units = own_units;
            }
        }
    }

    pub fn list_value_columns(&self) -> Vec<usize> {
        self.groups.iter().flat_map(|group| &group.values).map(|value| value.column).collect()
    }

    /// Returns every column that import reads, in ascending order.
    pub fn list_read_columns(&self) -> Vec<usize> {
        let mut columns = [self.list_used_columns(), self.label_columns.clone()].concat();
        columns.extend(self.unit_candidates.iter().map(|candidate| candidate.column));
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// Returns the columns without which a row is unusable, in ascending order.
    pub fn list_used_columns(&self) -> Vec<usize> {
        let mut columns = self.list_value_columns();
        for group in &self.groups {
            columns.extend([Some(group.timestamp), group.date, group.quality, group.tag, self.series].iter().flatten());
            columns.extend(group.values.iter().filter_map(|value| value.unit));
            columns.extend(group.selection.iter().map(|(column, _)| column));
        }
        columns.extend(self.control.iter().flat_map(ControlColumns::list_columns));
        columns.sort_unstable();
        columns.dedup();
        columns
    }
}

/// A column's name, or a tag in a long layout, in the forms that a configured tag can match.
pub(crate) struct ColumnName<'a> {
    exact: &'a str,
    normalized: String,
    normalized_without_unit: Option<String>,
}

impl<'a> ColumnName<'a> {
    pub fn new(exact: &'a str) -> Self {
        Self {
            exact,
            normalized: normalize_name(exact),
            normalized_without_unit: strip_unit(exact).map(normalize_name),
        }
    }

    /// Returns 0 for an exact match, 1 if letter case or word separators differ, and 2 if the name adds a unit. A
    /// separator between digits is part of a tag, since `TT-1-11` and `TT-11-1` are two sensors.
    pub fn rank_match(&self, tag: &str, normalized_tag: &str) -> Option<usize> {
        let without_unit = self.normalized_without_unit.as_deref();
        [self.exact == tag, self.normalized == normalized_tag, without_unit == Some(normalized_tag)]
            .into_iter()
            .position(|is_match| is_match)
            .filter(|&rank| {
                let name = strip_unit(self.exact).filter(|_| rank == 2).unwrap_or(self.exact);
                rank == 0 || list_numbers(name) == list_numbers(tag)
            })
    }
}

struct Header<'a> {
    names: Vec<ColumnName<'a>>,
    settings: &'a Settings,
    problems: Vec<String>,
}

impl<'a> Header<'a> {
    fn new(names: &'a [String], settings: &'a Settings) -> Self {
        Self { names: names.iter().map(|name| ColumnName::new(name)).collect(), settings, problems: Vec::new() }
    }

    /// Returns the best matches. A loose match never takes a column whose name is exactly another tag.
    fn find_columns(&self, tag: &str) -> Vec<usize> {
        let normalized_tag = normalize_name(tag);
        let rank_name = |name: &ColumnName| {
            let is_free = || self.settings.tags.iter().all(|other| other.tag != name.exact);
            name.rank_match(tag, &normalized_tag).filter(|&rank| rank == 0 || is_free())
        };
        let Some(best_rank) = self.names.iter().filter_map(rank_name).min() else { return Vec::new() };
        (0..self.names.len()).filter(|&column| rank_name(&self.names[column]) == Some(best_rank)).collect()
    }

    fn find_unique_column(&mut self, tag: &str) -> Option<usize> {
        let columns = self.find_columns(tag);
        if let [first, second, ..] = columns[..] {
            self.problems.push(format!(
                "columns {} and {} both match {tag:?}; rename one of them",
                first + 1,
                second + 1
            ));
        }
        columns.first().copied()
    }

    fn find_suffixed_column(&self, tag: &str, suffixes: &[&str]) -> Option<usize> {
        let tag = normalize_name(tag);
        let is_match = |name: &String| name.strip_prefix(&tag).is_some_and(|suffix| suffixes.contains(&suffix));
        self.names.iter().position(|name| name.normalized_without_unit.iter().chain([&name.normalized]).any(is_match))
    }

    fn require_columns(&mut self, tag: Option<&str>, setting: &str) -> Vec<usize> {
        let Some(tag) = tag else { return Vec::new() };
        let columns = self.find_columns(tag);
        if columns.is_empty() {
            self.add_missing_column(tag, setting);
        }
        columns
    }

    fn add_missing_column(&mut self, tag: &str, setting: &str) {
        self.problems.push(describe_missing_column(tag, setting));
    }
}

fn list_numbers(name: &str) -> Vec<String> {
    let name = String::from_iter(name.nfkc().filter(|character| *character != '\0'));
    name.split(|character: char| !character.is_ascii_digit()).filter(|part| !part.is_empty()).map(Into::into).collect()
}

fn is_separator(character: char) -> bool {
    character.is_whitespace() || "_-\0".contains(character)
}

/// Returns true if each name has a separator between two letters that the other joins, as `TTA_B` and `TT_AB` do.
pub(crate) fn have_conflicting_separators(first: &str, second: &str) -> bool {
    let list_separator_flags = |name: &str| {
        let mut flags = Vec::new();
        let mut follows_letter = false;
        for word in name.split(is_separator).filter(|word| !word.is_empty()) {
            let is_boundary = follows_letter && word.starts_with(char::is_alphabetic);
            flags.extend(word.nfkc().enumerate().map(|(index, _)| index == 0 && is_boundary));
            follows_letter = word.ends_with(char::is_alphabetic);
        }
        flags
    };
    let pairs: Vec<_> = list_separator_flags(first).into_iter().zip(list_separator_flags(second)).collect();
    pairs.contains(&(true, false)) && pairs.contains(&(false, true))
}

pub fn normalize_name(name: &str) -> String {
    name.nfkc().filter(|&character| !is_separator(character)).flat_map(char::to_lowercase).collect()
}

/// Lists a file's column names for an error message.
pub(crate) fn describe_names(names: &[String]) -> String {
    /// The most column names that a message lists.
    const MAX_NAME_COUNT: usize = 40;
    let quoted: Vec<_> = names.iter().take(MAX_NAME_COUNT).map(|name| quote_cell(name)).collect();
    let ellipsis = if names.len() > MAX_NAME_COUNT { ", ..." } else { "" };
    let is_mangled = names.iter().any(|name| has_invalid_bytes(name) || name.contains('\0'));
    let hint = if is_mangled { "; the text has another encoding, so set format.encoding" } else { "" };
    format!("{}{ellipsis}{hint}", quoted.join(", "))
}
