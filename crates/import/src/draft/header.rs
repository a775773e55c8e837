//! Finds an export's header and the role of each column without a task, by the names that historians use.

use super::matching::split_words;
use crate::read::csv::MAX_DATED_LINE_COUNT;
use crate::read::layout::{TREND_TIME_SUFFIXES, TREND_VALUE_SUFFIXES, UNIT_COLUMN_NAMES, normalize_name};
use crate::read::legend::{
    find_file_unit, find_legend_units, rank_tag_label, read_numbered_tags, rename_value_column, strip_date_suffix,
};
use crate::read::neighbors::{Neighbors, add_renamed_copies};
use crate::read::number::is_number;
use crate::read::timestamp::{has_clock_time, resembles_timestamp};
use crate::read::unit_rows::find_unit_row_above;
use crate::rows::normalize_column_name;
use crate::units::is_unit_cell;

const TIME_NAMES: &str = "timestamp time datetime timestring timems tstamp ts date zeit zeitstempel uhrzeit datum tid \
                          tidspunkt dato aika timeutc timestamputc lastchanged";
const VALUE_NAMES: &str = "value varvalue floatvalue val wert værdi reading state";
const SERIES_NAMES: &str = "series episode loop";
const QUALITY_NAMES: &str =
    "quality dataquality opcquality validity qualitycode dataintegrity good isgood status questionable";

/// The last word in the name of a column whose sources the draft asks about. Import finds those of any other column.
const IDENTITY_WORDS: &str = "id name serial identification address device meter sensor entity tag point station host \
                              topic field location building site source channel zähler seriennummer måler";

/// The most years between a file's first row and the date in its name, which may be that of the export.
const MAX_EXPORT_YEAR_COUNT: u32 = 5;

/// A wide layout can name a tag's quality column by the tag and one of these.
const QUALITY_SUFFIXES: [&str; 2] = ["quality", "dataquality"];

/// These tell such a column from a sensor such as "air quality".
const QUALITY_PREFIXES: [&str; 5] = ["good", "bad", "uncertain", "ok", "192"];

/// The columns of one tag, or of all tags in a long layout.
pub(super) struct TagColumns {
    pub name: String,
    pub value: usize,
    pub timestamp: usize,
    pub quality: Option<usize>,
}

#[derive(Default)]
pub(super) struct ExportHeader {
    pub row_index: usize,
    pub names: Vec<String>,
    /// Empty without a row of units.
    pub units: Vec<String>,
    /// `None` in a trend export, whose time columns are named after their tags.
    pub timestamp: Option<usize>,
    pub date: Option<usize>,
    pub series: Option<usize>,
    pub tag: Option<usize>,
    pub unit: Option<usize>,
    /// A wide layout's column that may say which source a row is from.
    pub identity: Option<usize>,
    /// Each tag that a legend gives a column, with that column's name.
    pub legend_names: Vec<(String, String)>,
    /// The value for `format.quality_column`.
    pub quality_name: Option<String>,
    pub values: Vec<TagColumns>,
    /// The file has one tag, which its name gives.
    has_one_tag: bool,
}

fn is_quality_text(cell: &str) -> bool {
    let text = cell.trim_start_matches('{').to_lowercase();
    QUALITY_PREFIXES.iter().any(|prefix| text.starts_with(prefix))
}

fn is_unix_time(cell: &str) -> bool {
    is_number(cell) && cell.bytes().take_while(u8::is_ascii_digit).count() >= 9
}

/// Returns the tag in the name of a file with one tag. In `AI_2001_01`, digits that are not of the rows' year stay.
fn find_file_tag<'a>(stem: &'a str, data: &[String]) -> &'a str {
    let list_years = |text: &str| {
        let numbers =
            text.split(|character: char| !character.is_ascii_digit()).filter_map(|part| part.get(..4)?.parse().ok());
        Vec::from_iter(numbers.filter(|year: &u32| (1990..2100).contains(year)))
    };
    let tag = strip_date_suffix(stem);
    let row_year = data.iter().filter(|cell| has_clock_time(cell)).flat_map(|cell| list_years(cell)).next();
    let is_near = |row_year: u32| {
        list_years(&stem[tag.len()..]).iter().any(|year| year.abs_diff(row_year) <= MAX_EXPORT_YEAR_COUNT)
    };
    if row_year.is_none_or(is_near) { tag } else { stem }
}

fn is_identity_name(name: &str) -> bool {
    let word = split_words(name).into_iter().rfind(|word| !["number", "no", "nr"].contains(&word.as_str()));
    word.is_some_and(|word| IDENTITY_WORDS.split_whitespace().any(|known| known == word))
}

fn is_data_row(row: &[String]) -> bool {
    row.iter().any(|cell| is_number(cell) || has_clock_time(cell))
}

pub(super) fn get_cell(row: &[String], column: usize) -> &str {
    row.get(column).map_or("", String::as_str)
}

impl ExportHeader {
    /// `rows` are the first rows of a table, and `stem` is its file's name.
    pub fn from_rows(rows: &[Vec<String>], stem: &str) -> Option<Self> {
        let mut dated_indexes = (0..rows.len()).filter(|&index| rows[index].iter().any(|cell| has_clock_time(cell)));
        let end_index = dated_indexes.nth(MAX_DATED_LINE_COUNT).unwrap_or(rows.len());
        let candidates = (0..end_index).filter(|&index| !is_data_row(&rows[index]));
        let rank_row = |&index: &usize| {
            let is_time_name =
                |name: &String| TIME_NAMES.split_whitespace().any(|time| time == normalize_column_name(name));
            let name_count = rows[index].iter().filter(|name| !name.is_empty() && !is_unit_cell(name)).count();
            (name_count > 1 && rows[index].iter().any(is_time_name), name_count)
        };
        let row_index = candidates.rev().max_by_key(rank_row)?;
        let data_index = (row_index..rows.len()).find(|&index| is_data_row(&rows[index]))?;
        let is_unit_row = |&index: &usize| rows[index].iter().any(|cell| is_unit_cell(cell));
        let unit_index = (row_index + 1..data_index)
            .rfind(is_unit_row)
            .or_else(|| find_unit_row_above(&rows[..row_index], rows[row_index].len(), true));
        let (mut units, mut names) =
            (unit_index.map(|index| rows[index].clone()).unwrap_or_default(), rows[row_index].clone());
        units.resize(names.len(), String::new());
        let mut legend_names = Vec::new();
        for (cell, legend_units) in
            units.iter_mut().zip(find_legend_units(&rows[..row_index], &names, names.len(), false))
        {
            legend_units.into_iter().filter(|unit| unit.is_certain).take(1).for_each(|unit| *cell = unit.symbol);
        }
        for (name, tag) in names.iter_mut().zip(read_numbered_tags(&rows[..row_index], &rows[row_index])) {
            legend_names.extend(tag.map(|tag| (tag.clone(), std::mem::replace(name, tag))));
        }
        // Some exports omit the time at midnight.
        let data = rows[data_index..].iter().find(|row| row.iter().any(|cell| has_clock_time(cell)));
        let data = data.unwrap_or(&rows[data_index]);
        let has_tag_column = names.iter().any(|name| rank_tag_label(&normalize_column_name(name)).is_some());
        let value_column =
            (!has_tag_column).then(|| rename_value_column(&mut names, "value", find_file_tag(stem, data))).flatten();
        if let Some((column, unit)) = value_column.zip(find_file_unit(&rows[..row_index])) {
            units[column] = unit;
        }
        Self { row_index, names, units, legend_names, has_one_tag: value_column.is_some(), ..Self::default() }
            .assign_roles(data)
    }

    fn assign_roles(mut self, data: &[String]) -> Option<Self> {
        let names: Vec<_> = self.names.iter().map(|name| normalize_column_name(name)).collect();
        let columns = || 0..names.len();
        let list_named = |known: &'static str| {
            let names = &names;
            known.split_whitespace().flat_map(move |known| columns().filter(move |&column| names[column] == known))
        };
        let list_namesakes = |first: Option<usize>| -> Vec<usize> {
            let is_namesake = |&column: &usize| first.is_some_and(|first| self.names[column] == self.names[first]);
            add_renamed_copies(&self.names, columns().filter(is_namesake).collect())
        };
        self.series = list_named(SERIES_NAMES).next();
        let tag_column = columns().filter_map(|column| Some((rank_tag_label(&names[column])?, column))).min();
        let long_columns = tag_column.map(|(_, column)| column).zip(list_named(VALUE_NAMES).next());
        // Beside several values, a single "status" is as likely to be a tag, unless its cells are qualities.
        let is_quality = |&column: &usize| {
            long_columns.is_some()
                || self.has_one_tag
                || names[column] != "status"
                || list_named("status").count() > 1
                || is_quality_text(get_cell(data, column))
        };
        let qualities = list_namesakes(list_named(QUALITY_NAMES).find(is_quality));
        let key_columns: Vec<_> = list_named(TIME_NAMES).chain(qualities.iter().copied()).collect();
        let quality_neighbors = Neighbors::new(&self.names, &qualities, (&[], &key_columns), true);
        let find_own_quality = |tag: &str| {
            let tag = normalize_column_name(tag);
            let find_column =
                |suffix| Some((names.iter().position(|name| name.strip_prefix(&tag) == Some(suffix))?, suffix));
            let has_quality = |&(column, _): &(usize, &str)| is_quality_text(get_cell(data, column));
            QUALITY_SUFFIXES.into_iter().find_map(find_column).filter(|_| !tag.is_empty()).filter(has_quality)
        };
        let own_qualities: Vec<_> = self.names.iter().filter_map(|name| find_own_quality(name)).collect();
        self.quality_name = qualities.first().map(|&column| self.names[column].clone());
        self.quality_name = self.quality_name.or(own_qualities.first().map(|(_, suffix)| suffix.to_string()));
        let create_columns = |name: &str, value, timestamp| TagColumns {
            name: name.into(),
            value,
            timestamp,
            quality: quality_neighbors.find_column(value).or(find_own_quality(name).map(|(column, _)| column)),
        };

        let find_trend_columns = |value: usize| {
            let (tag, suffix) = self.names[value].rsplit_once([' ', '_']).filter(|(tag, _)| !tag.is_empty())?;
            let is_own_time =
                |&column: &usize| TREND_TIME_SUFFIXES.iter().any(|time| names[column] == normalize_name(tag) + time);
            let timestamp =
                TREND_VALUE_SUFFIXES.contains(&&*normalize_name(suffix)).then(|| columns().find(is_own_time))??;
            Some(create_columns(tag, value, timestamp))
        };
        let trend_columns: Vec<_> = columns().filter_map(find_trend_columns).collect();
        if !trend_columns.is_empty() {
            return Some(Self { values: trend_columns, ..self });
        }

        let has_time = |&column: &usize| has_clock_time(get_cell(data, column));
        let is_date =
            |&column: &usize| resembles_timestamp(get_cell(data, column)) && !is_number(get_cell(data, column));
        let list_dates = || list_named(TIME_NAMES).chain(columns().filter(is_date));
        let has_unix_time = |&column: &usize| is_unix_time(get_cell(data, column));
        let has_time_word = |&column: &usize| {
            split_words(&self.names[column]).iter().any(|word| TIME_NAMES.split_whitespace().any(|name| name == word))
        };
        // A column with another name, such as `created_at`, may be the time of the row's insertion.
        let timestamp = (list_named(TIME_NAMES).find(has_time))
            .or(list_named(TIME_NAMES).find(has_unix_time))
            .or(columns().find(has_time))
            .or(list_dates().next())
            .or(columns().filter(has_time_word).find(has_unix_time))?;
        self.timestamp = Some(timestamp);
        // Databases give a time of day the date of their epoch.
        let time = get_cell(data, timestamp);
        if time
            .find(':')
            .is_some_and(|index| index <= 2 || ["1899", "1900"].iter().any(|year| time[..index].contains(year)))
        {
            self.date = list_dates().find(|&column| column != timestamp);
        }
        if let Some((tag, value)) = long_columns {
            let unit = columns().find(|&column| UNIT_COLUMN_NAMES.contains(&names[column].as_str()));
            let is_unit = |&column: &usize| {
                column != tag && (is_unit_cell(get_cell(data, column)) && get_cell(data, column).len() > 1)
            };
            let unit = unit.or_else(|| columns().find(is_unit));
            return Some(Self { tag: Some(tag), unit, values: vec![create_columns("", value, timestamp)], ..self });
        }
        let is_identity = |&column: &usize| is_identity_name(&self.names[column]) && Some(column) != self.series;
        // A number may be a reading, such as that of a "heat meter".
        let is_label = |&column: &usize| {
            !is_number(get_cell(data, column)) || names[column].ends_with("id") || names[column].contains("serial")
        };
        let identities: Vec<_> = columns().filter(is_identity).filter(is_label).collect();
        self.identity = identities.first().copied();
        let timestamps = list_namesakes(self.timestamp);
        let keys: Vec<_> = list_named(TIME_NAMES)
            .chain(self.date)
            .chain(self.series)
            .chain(identities)
            .chain([&timestamps[..], &qualities].concat())
            .chain(own_qualities.iter().map(|&(column, _)| column))
            .collect();
        let timestamp_neighbors = Neighbors::new(&self.names, &timestamps, (&[], &keys), false);
        let values =
            columns().filter(|column| !keys.contains(column) && !self.names[*column].is_empty()).filter_map(|value| {
                Some(create_columns(&self.names[value], value, timestamp_neighbors.find_column(value)?))
            });
        Some(Self { values: values.collect(), ..self })
    }
}
