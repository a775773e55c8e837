//! Finds an export's header and the role of each column without a task, by the names that historians use.

use crate::read::csv::MAX_HEADER_LINE;
use crate::read::layout::{
    TREND_TIME_SUFFIXES, TREND_VALUE_SUFFIXES, UNIT_COLUMN_NAMES, normalize_name, select_neighbor,
};
use crate::read::number::is_number;
use crate::read::timestamp::{has_clock_time, resembles_timestamp};
use crate::rows::normalize_column_name;
use crate::units::is_unit_cell;

const TIME_NAMES: &str = "timestamp time datetime timestring timems tstamp ts date zeit zeitstempel uhrzeit datum tid \
                          tidspunkt dato aika timeutc timestamputc lastchanged";
const TAG_NAMES: &str = "tag tagname varname tagpath pipoint point pointname name path variable item signal entityid";
const VALUE_NAMES: &str = "value varvalue floatvalue val wert værdi reading state";
const SERIES_NAMES: &str = "series episode loop";
const QUALITY_NAMES: &str = "quality validity qualitycode dataintegrity good isgood status questionable";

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
    pub values: Vec<TagColumns>,
}

fn is_data_row(row: &[String]) -> bool {
    row.iter().any(|cell| is_number(cell) || has_clock_time(cell) && !cell.contains("UTC+"))
}

pub(super) fn get_cell(row: &[String], column: usize) -> &str {
    row.get(column).map_or("", String::as_str)
}

impl ExportHeader {
    /// `rows` are the first rows of a table.
    pub fn from_rows(rows: &[Vec<String>]) -> Option<Self> {
        let candidates = (0..rows.len().min(MAX_HEADER_LINE as usize)).filter(|&index| !is_data_row(&rows[index]));
        let rank_row = |&index: &usize| {
            let is_time_name =
                |name: &String| TIME_NAMES.split_whitespace().any(|time| time == normalize_column_name(name));
            let name_count = rows[index].iter().filter(|name| !name.is_empty() && !is_unit_cell(name)).count();
            (name_count > 1 && rows[index].iter().any(is_time_name), name_count)
        };
        let row_index = candidates.rev().max_by_key(rank_row)?;
        let data_index = (row_index..rows.len()).find(|&index| is_data_row(&rows[index]))?;
        let is_unit_row = |&index: &usize| index != row_index && rows[index].iter().any(|cell| is_unit_cell(cell));
        let unit_index = (row_index.saturating_sub(1)..data_index).rfind(is_unit_row);
        let units = unit_index.map(|index| rows[index].clone()).unwrap_or_default();
        Self { row_index, names: rows[row_index].clone(), units, ..Self::default() }.assign_roles(&rows[data_index])
    }

    fn assign_roles(mut self, data: &[String]) -> Option<Self> {
        let names: Vec<_> = self.names.iter().map(|name| normalize_column_name(name)).collect();
        let columns = || 0..names.len();
        let list_named = |known: &'static str| {
            let names = &names;
            known.split_whitespace().flat_map(move |known| columns().filter(move |&column| names[column] == known))
        };
        let list_namesakes = |first: Option<usize>| -> Vec<usize> {
            columns().filter(|&column| first.is_some_and(|first| self.names[column] == self.names[first])).collect()
        };
        self.series = list_named(SERIES_NAMES).next();
        let long_columns = list_named(TAG_NAMES).next().zip(list_named(VALUE_NAMES).next());
        // In a wide layout, a single "status" is as likely to be a tag.
        let is_quality =
            |&column: &usize| long_columns.is_some() || names[column] != "status" || list_named("status").count() > 1;
        let qualities = list_namesakes(list_named(QUALITY_NAMES).find(is_quality));
        let create_columns = |name: &str, value, timestamp| TagColumns {
            name: name.into(),
            value,
            timestamp,
            quality: select_neighbor(&self.names, &qualities, value),
        };

        let find_trend_columns = |value: usize| {
            let (tag, suffix) = self.names[value].rsplit_once([' ', '_'])?;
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
        let timestamp = list_named(TIME_NAMES).chain(columns()).find(has_time).or(list_named(TIME_NAMES).next())?;
        self.timestamp = Some(timestamp);
        if get_cell(data, timestamp).find(':').is_some_and(|index| index <= 2) {
            let is_date = |&column: &usize| {
                column != timestamp && resembles_timestamp(get_cell(data, column)) && !is_number(get_cell(data, column))
            };
            self.date = list_named(TIME_NAMES).find(|&column| column != timestamp).or(columns().find(is_date));
        }
        if let Some((tag, value)) = long_columns {
            let unit = columns().find(|&column| UNIT_COLUMN_NAMES.contains(&names[column].as_str()));
            return Some(Self { tag: Some(tag), unit, values: vec![create_columns("", value, timestamp)], ..self });
        }
        let timestamps = list_namesakes(self.timestamp);
        let keys: Vec<_> = list_named(TIME_NAMES)
            .chain(self.date)
            .chain(self.series)
            .chain([&timestamps[..], &qualities].concat())
            .collect();
        let values =
            columns().filter(|column| !keys.contains(column) && !self.names[*column].is_empty()).filter_map(|value| {
                Some(create_columns(&self.names[value], value, select_neighbor(&self.names, &timestamps, value)?))
            });
        Some(Self { values: values.collect(), ..self })
    }
}
