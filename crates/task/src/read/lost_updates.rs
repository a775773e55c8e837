//! Finds the held values that a skipped row may have updated.

use std::collections::HashMap;

use super::layout::{ColumnGroup, ColumnName, normalize_name};
use super::time_spelling::has_non_time_word;
use super::timestamp::resembles_timestamp;
use crate::settings::Settings;

/// A value of the field from until `microseconds` is unknown afterwards.
#[derive(Clone)]
pub(crate) struct LostUpdate<Series = usize> {
    /// `None` stands for every series.
    pub series: Option<Series>,
    pub field_index: usize,
    pub microseconds: i64,
}

pub(crate) struct DamagedRow {
    pub line: u64,
    pub cells: Vec<String>,
    /// This many leading cells are complete and in their columns.
    pub intact_count: usize,
}

impl DamagedRow {
    /// DOS ends a file with 0x1A.
    pub fn has_binary_damage(&self) -> bool {
        let is_binary = |character: char| character.is_control() && !['\t', '\x1a'].contains(&character);
        self.cells.iter().any(|cell| cell.contains(is_binary))
    }

    pub fn find_intact_cell(&self, column: usize) -> Option<&str> {
        self.cells[..self.intact_count].get(column).map(String::as_str)
    }

    /// Returns true for a title, a total or a footer, which lacks a time like a truncated row.
    pub(super) fn is_annotation(&self, group: &ColumnGroup) -> bool {
        if self.has_binary_damage() {
            return false;
        }
        let is_time_prefix = |cell: &str| cell.starts_with(char::is_numeric) && resembles_timestamp(cell);
        let is_phrase = |cell: &str| cell.contains(' ') && cell.contains(char::is_alphabetic);
        let is_title = |cell: &str| group.tag != Some(0) && is_phrase(cell) || !cell.contains(char::is_alphanumeric);
        let is_short = self.intact_count + 1 == self.cells.len();
        match self.cells.get(group.date.unwrap_or(group.timestamp)) {
            None => is_short && matches!(&self.cells[..], [cell] if is_title(cell)),
            Some(cell) if is_short => !is_time_prefix(cell) || has_non_time_word(cell),
            Some(_) if self.intact_count == 0 => !self.cells.iter().any(|cell| resembles_timestamp(cell)),
            Some(cell) => cell.starts_with(char::is_alphabetic) && has_non_time_word(cell),
        }
    }

    /// Returns the held fields of which the row may have a value. `is_file_tag` recognizes a long layout's names.
    pub(super) fn list_held_fields(
        &self,
        group: &ColumnGroup,
        settings: &Settings,
        is_file_tag: impl Fn(&str) -> bool,
    ) -> Vec<usize> {
        let may_name_tag = |column: usize, tag: &str| {
            let normalized_tag = normalize_name(tag);
            let is_match = |cell: &String| ColumnName::new(cell).rank_match(tag, &normalized_tag).is_some();
            match self.cells.get(column) {
                None => true,
                Some(cell) if column < self.intact_count => is_match(cell),
                Some(cell) if self.intact_count + 1 == self.cells.len() => {
                    let name = normalize_name(cell.split(['(', '[']).next().unwrap_or_default());
                    self.has_binary_damage()
                        || normalized_tag.starts_with(&if name.is_empty() { normalize_name(cell) } else { name })
                }
                // An unknown name may be a cut one that the next row was appended to.
                Some(cell) => {
                    let may_be_cut = self.has_binary_damage() || self.cells.iter().any(|cell| is_file_tag(cell));
                    may_be_cut && !is_file_tag(cell) || self.cells.iter().any(is_match)
                }
            }
        };
        let may_have_value = |tag_index: usize| match group.tag {
            Some(column) => may_name_tag(column, &settings.tags[tag_index].tag),
            None => (group.values.iter())
                .any(|value| value.tag_index == Some(tag_index) && self.find_intact_cell(value.column) != Some("")),
        };
        let tags = settings.tags.iter().enumerate();
        tags.filter(|&(index, tag)| tag.hold_microseconds > 0 && may_have_value(index))
            .map(|(_, tag)| tag.field_index)
            .collect()
    }
}

/// Dates the lost updates of one file, by their own time or else by that of the adjacent lines.
#[derive(Default)]
pub(super) struct LostUpdateTracker {
    pub updates: Vec<LostUpdate<String>>,
    /// By a group's time and quality column.
    cursors: HashMap<(usize, Option<usize>), GroupCursor>,
}

#[derive(Default)]
struct GroupCursor {
    previous_time: Option<i64>,
    /// Those since the line with `previous_time`.
    undated_updates: Vec<LostUpdate<String>>,
}

/// The update is in the row at `time` or follows it. A value that was read at `time` stays valid for that row.
fn list_adjacent_updates(update: &LostUpdate<String>, time: i64, settings: &Settings) -> [LostUpdate<String>; 2] {
    let tolerance = settings.tolerance_microseconds;
    [time - tolerance - 1, time + tolerance].map(|microseconds| LostUpdate { microseconds, ..update.clone() })
}

impl LostUpdateTracker {
    /// Must be called in line order with [`Self::record_update`].
    pub fn record_time(&mut self, group: &ColumnGroup, time: i64, settings: &Settings) {
        let cursor = self.cursors.entry((group.timestamp, group.quality)).or_default();
        let is_earlier = cursor.previous_time.replace(time).is_none_or(|previous_time| time < previous_time);
        for update in cursor.undated_updates.drain(..).filter(|_| is_earlier) {
            self.updates.extend(list_adjacent_updates(&update, time, settings));
        }
    }

    pub fn record_update(
        &mut self,
        group: &ColumnGroup,
        (series, field_index): (Option<&str>, usize),
        time: Option<i64>,
        settings: &Settings,
    ) {
        let microseconds = time.unwrap_or(0) - settings.tolerance_microseconds - 1;
        let update = LostUpdate { series: series.map(String::from), field_index, microseconds };
        if time.is_some() {
            return self.updates.push(update);
        }
        let cursor = self.cursors.entry((group.timestamp, group.quality)).or_default();
        self.updates
            .extend(cursor.previous_time.into_iter().flat_map(|time| list_adjacent_updates(&update, time, settings)));
        cursor.undated_updates.push(update);
    }
}
