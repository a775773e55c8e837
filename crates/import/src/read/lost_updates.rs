//! Finds the held values that a skipped row may have updated.

use std::collections::HashMap;

use super::layout::{ColumnGroup, ColumnName, normalize_name};
use super::time_spelling::has_non_time_word;
use super::timestamp::{has_clock_time, resembles_timestamp};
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
    /// The number of leading cells that are complete and in their columns.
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

    /// Returns the text of a line with only a number or a date, which may be a row count, a heading or a truncated time.
    pub(super) fn find_bare_cell(&self, group: &ColumnGroup) -> Option<&str> {
        let [cell] = &self.cells[..] else { return None };
        let is_time_first = group.date.unwrap_or(group.timestamp) == 0;
        (is_time_first && !self.has_binary_damage() && !has_clock_time(cell)).then_some(cell)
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
    updates: Vec<LostUpdate<String>>,
    /// The cursor of each group, by its time and quality columns.
    cursors: HashMap<(usize, Option<usize>), GroupCursor>,
}

#[derive(Default)]
struct GroupCursor {
    previous_time: Option<i64>,
    /// The lost updates since the line with `previous_time`.
    undated_updates: Vec<LostUpdate<String>>,
    /// The text of `previous_time`.
    previous_text: String,
    /// The bare cells since that line, each with the updates that it has lost if it is a truncated row.
    bare_cells: Vec<(String, Vec<LostUpdate<String>>)>,
}

/// Returns true if `cell` can be the start of a time between the adjacent rows, which are given as text and time. A
/// whole date that only one of them has is a day's heading or footer.
fn is_truncated_time(cell: &str, neighbors: &[(&str, i64)], mut parse_time: impl FnMut(&str) -> Option<i64>) -> bool {
    let (first_time, last_time) = (neighbors[0].1, neighbors[neighbors.len() - 1].1);
    let (mut is_between, mut equal_date_count) = (false, 0);
    for &(text, time) in neighbors {
        let suffix = text.get(cell.len()..).unwrap_or_default();
        let Some(completed_time) = parse_time(&format!("{cell}{suffix}")) else { continue };
        is_between |= (first_time.min(last_time)..=first_time.max(last_time)).contains(&completed_time);
        equal_date_count += usize::from(completed_time == time && suffix.starts_with([' ', 'T']));
    }
    is_between && equal_date_count != 1
}

/// The update is in the row at `time` or follows it. A value that was read at `time` stays valid for that row.
fn list_adjacent_updates(update: &LostUpdate<String>, time: i64, settings: &Settings) -> [LostUpdate<String>; 2] {
    let tolerance = settings.tolerance_microseconds;
    [time - tolerance - 1, time + tolerance].map(|microseconds| LostUpdate { microseconds, ..update.clone() })
}

impl LostUpdateTracker {
    /// Must be called in line order with [`Self::record_updates`]. `text` is the time as the line states it.
    pub fn record_time(
        &mut self,
        group: &ColumnGroup,
        (text, time): (&str, i64),
        mut parse_time: impl FnMut(&str) -> Option<i64>,
        settings: &Settings,
    ) {
        let cursor = self.cursors.entry((group.timestamp, group.quality)).or_default();
        for (cell, updates) in std::mem::take(&mut cursor.bare_cells) {
            let previous = cursor.previous_time.map(|time| (cursor.previous_text.as_str(), time));
            let neighbors: Vec<_> = previous.into_iter().chain([(text, time)]).collect();
            if is_truncated_time(&cell, &neighbors, &mut parse_time) {
                cursor.add_undated_updates(updates, &mut self.updates, settings);
            }
        }
        text.clone_into(&mut cursor.previous_text);
        let is_earlier = cursor.previous_time.replace(time).is_none_or(|previous_time| time < previous_time);
        for update in cursor.undated_updates.drain(..).filter(|_| is_earlier) {
            self.updates.extend(list_adjacent_updates(&update, time, settings));
        }
    }

    /// Records that `row` may have updated the held fields `field_indexes`.
    pub fn record_updates(
        &mut self,
        group: &ColumnGroup,
        row: &DamagedRow,
        (series, field_indexes): (Option<&str>, Vec<usize>),
        time: Option<i64>,
        settings: &Settings,
    ) {
        let microseconds = time.unwrap_or(0) - settings.tolerance_microseconds - 1;
        let create_update = |field_index| LostUpdate { series: series.map(String::from), field_index, microseconds };
        let updates: Vec<_> = field_indexes.into_iter().map(create_update).collect();
        let cursor = self.cursors.entry((group.timestamp, group.quality)).or_default();
        match row.find_bare_cell(group) {
            _ if time.is_some() => self.updates.extend(updates),
            Some(cell) => cursor.bare_cells.push((cell.into(), updates)),
            None => cursor.add_undated_updates(updates, &mut self.updates, settings),
        }
    }

    /// Removes the updates so far, for a stream. The second list repeats those without a time of their own.
    pub fn take_updates(&mut self) -> [Vec<LostUpdate<String>>; 2] {
        let undated_updates = self.cursors.values_mut().flat_map(|cursor| cursor.undated_updates.drain(..)).collect();
        [std::mem::take(&mut self.updates), undated_updates]
    }

    /// A bare cell after the last row has no later time to contradict it, so it counts as a truncated row.
    pub fn collect_updates(mut self, settings: &Settings) -> Vec<LostUpdate<String>> {
        for mut cursor in self.cursors.into_values() {
            for (_, updates) in std::mem::take(&mut cursor.bare_cells) {
                cursor.add_undated_updates(updates, &mut self.updates, settings);
            }
        }
        self.updates
    }
}

impl GroupCursor {
    fn add_undated_updates(
        &mut self,
        updates: Vec<LostUpdate<String>>,
        dated_updates: &mut Vec<LostUpdate<String>>,
        settings: &Settings,
    ) {
        if let Some(time) = self.previous_time {
            dated_updates.extend(updates.iter().flat_map(|update| list_adjacent_updates(update, time, settings)));
        }
        self.undated_updates.extend(updates);
    }
}
