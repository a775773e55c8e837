//! Matches the columns and the tags of a file to the task's fields, and resolves their units.

use std::sync::Arc;

use super::{FileReader, FileTag, TagMatch};
use crate::error::quote_cell;
use crate::read::RawRows;
use crate::read::layout::{
    ColumnName, Layout, ValueColumn, describe_names, have_conflicting_separators, normalize_name,
};
use crate::read::legend::{ForeignUnit, is_reworded};
use crate::read::tag_spellings::{is_certain_match, is_setpoint_of_tag};
use crate::read::text::has_invalid_bytes;
use crate::units::{Conversion, StatedUnit};
use crate::{ImportErrorKind, WarningKind};

impl FileReader<'_> {
    pub fn set_layout(&mut self, layout: &Arc<Layout>, rows: &mut RawRows) {
        if self.layout.as_ref().is_some_and(|current| Arc::ptr_eq(current, layout)) {
            return;
        }
        if self.layout.as_ref().is_some_and(|current| current.names != layout.names) {
            self.record_lacking_columns(rows);
        }
        self.layout = Some(layout.clone());
        for unit in &layout.remarked_units {
            rows.record_foreign_unit(ForeignUnit {
                statement: format!("{}: {}", self.label.name, unit.statement),
                ..*unit
            });
        }
        // The new header can state another unit.
        let earlier_tags: Vec<_> = self.file_tags.extract_if(|_, tag| tag.is_some()).collect();
        // A footer's unit has no later row.
        for (name, tag) in earlier_tags.iter().filter(|_| layout.groups[0].tag.is_some()) {
            let is_in_legend =
                |tag: &TagMatch| layout.legend_units.get(tag.tag_index).is_some_and(|units| !units.is_empty());
            if let Some(tag) = tag.filter(|tag| tag.conversion.is_some() && is_in_legend(tag)) {
                self.register_tag(tag.tag_index, (name, layout.find_value_unit()), layout, layout.line, rows);
            }
        }
        for &ValueColumn { column, tag_index, .. } in layout.groups.iter().flat_map(|group| &group.values) {
            if let Some(tag_index) = tag_index {
                let unit = layout.units.get(column).map_or("", String::as_str);
                self.conversions[tag_index] =
                    self.register_tag(tag_index, (&layout.names[column], unit), layout, layout.line, rows);
                if let Some(Some(legend_tag)) = layout.legend_tags.get(column) {
                    self.check_legend(tag_index, legend_tag, layout, rows);
                }
            }
        }
        // A tag that is not ASCII cannot match a name that was decoded wrongly.
        if let Some(name) = layout.names.iter().find(|name| has_invalid_bytes(name))
            && (self.settings.tags.iter().any(|tag| !tag.tag.is_ascii() && !self.is_present[tag.field_index])
                || layout.series.is_none() && self.settings.series_tags.iter().any(|tag| !tag.is_ascii()))
        {
            self.label.check_encoding(name, layout.line, &mut rows.report);
        }
        if let (Some(tag), None, "") = (self.settings.series_tags.last(), layout.series, &*self.default_series) {
            rows.report.add_warning(WarningKind::AbsentColumn, self.settings.task.columns.series.as_deref(), || {
                format!("{}: the column {tag:?} is missing, so all rows form one series", self.label.name)
            });
        }
    }

    /// A column's number must stand for the same `legend_tag` in every file.
    fn check_legend(&self, tag_index: usize, legend_tag: &str, layout: &Layout, rows: &mut RawRows) {
        let (tag, location) = (&self.settings.tags[tag_index], self.label.describe_line(layout.line));
        let (first_tag, first_location) =
            rows.legend_tags[tag_index].get_or_insert_with(|| (legend_tag.into(), location.clone()));
        let has_moved = || layout.legend_tags.contains(&Some(first_tag.clone()));
        // The name of a file with one tag may be reused, like the number of a column.
        let names = if layout.list_value_columns().len() > 1 { &layout.names[..] } else { &[] };
        if ColumnName::new(legend_tag).rank_match(first_tag, &normalize_name(first_tag)).is_none()
            && (has_moved() || !is_reworded([first_tag, legend_tag], names))
        {
            let name = &self.settings.schema.fields[tag.field_index].name;
            let [legend_tag, first_tag] = [legend_tag, first_tag].map(quote_cell);
            rows.report.add_error(ImportErrorKind::MissingColumn, Some(name), || {
                format!(
                    "{location}: the legend says that {:?} is {legend_tag}, but {first_tag} at {first_location}; give \
                     the legend's tag as format.columns.{name}",
                    tag.tag
                )
            });
        }
    }

    /// Notes that the file has a tag under `name`, and returns its conversion. `unit` is its cell in a row of units.
    fn register_tag(
        &mut self,
        tag_index: usize,
        (name, unit): (&str, &str),
        layout: &Layout,
        line: u64,
        rows: &mut RawRows,
    ) -> Option<Conversion> {
        let tag = &self.settings.tags[tag_index];
        (self.is_present[tag.field_index], rows.is_present[tag.field_index]) = (true, true);
        let decoder = self.create_decoder((tag_index, None));
        let legend_units = layout.legend_units.get(tag_index).map_or(&[][..], Vec::as_slice);
        let legend_unit = legend_units.iter().find(|unit| unit.is_certain).map(|unit| unit.symbol.as_str());
        let unit = legend_unit.filter(|_| StatedUnit::from_cell(unit).is_none()).unwrap_or(unit);
        let conversion = decoder.resolve_header_unit(name, unit, line, rows);
        if conversion.is_none() && layout.groups[0].values[0].unit.is_none() {
            for unit in legend_units {
                decoder.resolve_unit(Some(StatedUnit { symbol: &unit.symbol, is_certain: false }), line, rows);
            }
        }
        conversion
    }

    /// Call it after the last row. Reports each text that would change a value if it were a unit.
    pub fn report_uncertain_units(&mut self, rows: &mut RawRows) {
        for ((column, tag_index, symbol), line) in std::mem::take(&mut self.uncertain_units.lines) {
            let is_flag = symbol.len() == 1 && self.uncertain_units.flag_columns.contains(&column);
            let unit = (!is_flag).then_some(StatedUnit { symbol: &symbol, is_certain: false });
            self.create_decoder((tag_index, None)).resolve_unit(unit, line, rows);
        }
    }

    /// Notes the fields that the rows under the current header lack, and forgets that header's tags.
    pub fn record_lacking_columns(&mut self, rows: &mut RawRows) {
        let location = self.label.describe_line(self.layout.as_ref().map_or(0, |layout| layout.line));
        for (index, _) in self.settings.schema.get_logged_fields() {
            if !std::mem::take(&mut self.is_present[index]) && self.has_rows {
                rows.lacking_locations[index].push(location.clone());
            }
        }
        self.has_rows = false;
    }

    /// Notes the names that an absent optional column would match, if their brackets did not name a setpoint.
    pub fn record_setpoint_names(&self, rows: &mut RawRows) {
        let names = self.layout.iter().flat_map(|layout| &layout.names).chain(self.file_tags.keys());
        for tag in &self.settings.tags {
            if rows.is_present[tag.field_index] || !self.settings.schema.fields[tag.field_index].is_optional {
                continue;
            }
            let is_setpoint = |name: &&String| {
                ColumnName::new(name).rank_match(&tag.tag, &normalize_name(&tag.tag)).is_some()
                    && is_setpoint_of_tag(name, tag, self.settings)
            };
            rows.setpoint_names
                .extend(names.clone().filter(is_setpoint).min().map(|name| (tag.field_index, name.clone())));
        }
    }

    pub fn describe_columns(&self) -> String {
        let Some(layout) = &self.layout else { return String::new() };
        if layout.groups[0].tag.is_none() {
            return format!("The columns are {}", describe_names(&layout.names));
        }
        let other_tags = self.file_tags.iter().filter(|(_, tag)| tag.is_none());
        let mut tags: Vec<_> = other_tags.map(|(name, _)| name.clone()).collect();
        tags.sort();
        format!("Unused tags are {}", describe_names(&tags))
    }

    /// Returns the tag of a long layout's line, unless the task does not use it.
    pub(super) fn find_file_tag(
        &mut self,
        name: &str,
        layout: &Layout,
        line: u64,
        time: Option<i64>,
        rows: &mut RawRows,
    ) -> Option<FileTag> {
        let error_count = rows.report.errors.len();
        let known_match = self.file_tags.get(name).copied();
        let mut tag_match = known_match.unwrap_or_else(|| self.match_name(name, line, rows));
        let mut is_new = known_match.is_none();
        let tag = tag_match.as_mut().and_then(|TagMatch { tag_index, spelling_index, conversion }| {
            time.is_none_or(|time| rows.tag_spellings[*tag_index].record_reading(*spelling_index, time)).then(|| {
                is_new |= conversion.is_none();
                let register_tag =
                    || self.register_tag(*tag_index, (name, layout.find_value_unit()), layout, line, rows);
                (*tag_index, *conversion.get_or_insert_with(register_tag))
            })
        });
        // A stream reports each line's errors by itself, so it must find this tag's error again.
        if is_new && rows.report.errors.len() == error_count {
            self.file_tags.insert(name.into(), tag_match);
        }
        tag
    }

    fn match_name(&self, name: &str, line: u64, rows: &mut RawRows) -> Option<TagMatch> {
        let (column_name, tags) = (ColumnName::new(name), &self.settings.tags);
        if tags.iter().any(|tag| !tag.tag.is_ascii()) {
            self.label.check_encoding(name, line, &mut rows.report);
        }
        let rank_tag =
            |index: usize| Some((column_name.rank_match(&tags[index].tag, &normalize_name(&tags[index].tag))?, index));
        let (rank, tag_index) = (0..tags.len()).filter_map(rank_tag).min()?;
        if tags[tag_index].shared_name.as_ref().is_some_and(|shared| have_conflicting_separators(name, shared))
            || is_setpoint_of_tag(name, &tags[tag_index], self.settings)
        {
            return None;
        }
        let is_certain = is_certain_match(name, rank);
        Some(TagMatch {
            tag_index,
            spelling_index: rows.tag_spellings[tag_index].add_name(name, is_certain),
            conversion: None,
        })
    }
}
