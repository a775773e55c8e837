//! The rows that have been read so far, where each came from, and the checks that span files.

use std::collections::{BTreeMap, HashMap, TryReserveError};

use unicode_normalization::UnicodeNormalization;

use super::ambiguity::{FilePeriod, UnitUsage};
use super::layout::describe_missing_column;
use super::lost_updates::LostUpdate;
use super::source::{FileLabel, SkipCause};
use super::sources::LabelColumn;
use super::swapped_dates::SwapEvidence;
use super::tag_spellings::TagSpellings;
use super::year_order::YearEvidence;
use crate::files::find_fetch_directory;
use crate::report::join_messages;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;
use crate::{ImportErrorKind, ImportReport, WarningKind};

/// The series index of a row that sorting removes.
pub(crate) const SKIPPED_SERIES: u32 = u32::MAX;
/// The most damaged rows that the report lists.
const MAX_LISTED_ROW_COUNT: usize = 100;
/// Any log may have this many unreadable rows, as from interrupted writes.
const MAX_DAMAGED_ROW_COUNT: usize = 100;
/// A long log may have this fraction of unreadable rows. More come from a wrong setting.
const MAX_DAMAGED_FRACTION: f64 = 0.05;

/// Table rows that come from consecutive lines of one file.
struct Origin {
    start_row: u32,
    file_index: u32,
    start_line: u64,
}

/// Maps a table row, before sorting, to its file and line.
#[derive(Default)]
pub(crate) struct Origins {
    /// Each file's label, and whether Pessimist recorded it.
    files: Vec<(FileLabel, bool)>,
    /// For each file, the index of the first file of its export.
    export_indexes: Vec<u32>,
    runs: Vec<Origin>,
}

impl Origins {
    pub(super) fn push_file(&mut self, label: FileLabel, is_recorded: bool) {
        let directory = find_fetch_directory(&label.name);
        let continues_export =
            directory.is_some() && directory == self.files.last().and_then(|file| find_fetch_directory(&file.0.name));
        let previous_index = self.export_indexes.last().copied().filter(|_| continues_export);
        self.export_indexes.push(previous_index.unwrap_or(self.files.len() as u32));
        self.files.push((label, is_recorded));
    }

    /// Records that `row`, the table's newest, comes from the newest file.
    pub(super) fn push_row(&mut self, row: u32, line: u64) {
        let file_index = self.files.len() as u32 - 1;
        let continues_run =
            |run: &Origin| run.file_index == file_index && run.start_line + u64::from(row - run.start_row) == line;
        if !self.runs.last().is_some_and(continues_run) {
            self.runs.push(Origin { start_row: row, file_index, start_line: line });
        }
    }

    fn find_run(&self, row: u32) -> &Origin {
        &self.runs[self.runs.partition_point(|run| run.start_row <= row) - 1]
    }

    pub fn describe_row(&self, row: u32) -> String {
        let run = self.find_run(row);
        self.files[run.file_index as usize].0.describe_line(run.start_line + u64::from(row - run.start_row))
    }

    pub fn get_file_index(&self, row: u32) -> u32 {
        self.find_run(row).file_index
    }

    /// The files of one `[source]` are one export, since their borders say nothing about lost rows. Any other file is its own.
    pub fn get_export_index(&self, row: u32) -> u32 {
        self.export_indexes[self.get_file_index(row) as usize]
    }

    pub(super) fn get_file_name(&self, file_index: u32) -> &str {
        &self.files[file_index as usize].0.name
    }

    pub fn is_recorded(&self, row: u32) -> bool {
        self.files[self.find_run(row).file_index as usize].1
    }

    pub(super) fn is_newest_file_recorded(&self) -> bool {
        self.files.last().is_some_and(|file| file.1)
    }

    pub fn describe_files(&self) -> String {
        match &self.files[..] {
            [(label, _)] => label.name.clone(),
            files => format!("the log of {} files", files.len()),
        }
    }
}

pub(crate) struct RawRows {
    pub table: Table,
    /// For each table row, an index into `series_names`, or [`SKIPPED_SERIES`].
    pub series_indexes: Vec<u32>,
    pub series_names: Vec<String>,
    series_by_name: HashMap<String, u32>,
    /// The file-named series that live and recorded rows continue.
    pub live_series_index: Option<usize>,
    pub origins: Origins,
    /// The series index and timestamp of each row in which `control` recorded that the policy acted.
    pub policy_times: Vec<(usize, i64)>,
    pub lost_updates: Vec<LostUpdate>,
    /// Whether a readable file has a header but no row. It may stand for any period without a change.
    pub has_empty_file: bool,
    /// The corrupt files of which no row can be decoded.
    pub undecodable_files: Vec<String>,
    /// The columns that may name a row's source, by their names.
    pub label_columns: BTreeMap<String, LabelColumn>,
    /// For each of [`Settings::tags`] that has its own column in a long layout, the tags of the rows that fill it.
    pub(super) attribute_tags: Vec<TagSpellings>,
    /// For each of [`Settings::tags`], the tag that a legend gives its column, and where.
    pub(super) legend_tags: Vec<Option<(String, String)>>,
    /// The merged evidence of the sheets that show no swap by themselves.
    pub(super) swap_evidence: SwapEvidence,
    pub(super) year_evidence: YearEvidence,
    /// For each field, whether any file has its column or tag.
    pub(super) is_present: Vec<bool>,
    /// For each field, the files or headers that lack it.
    pub lacking_locations: Vec<Vec<String>>,
    /// One for each of [`Settings::tags`].
    pub(super) unit_usages: Vec<UnitUsage>,
    /// The rows whose timestamps have a UTC offset, and those whose timestamps have none.
    pub zoned_period: Option<FilePeriod>,
    pub local_period: Option<FilePeriod>,
    /// The first file whose dates were read with a trailing two-digit year, without `timestamp_format`.
    pub two_digit_year_file: Option<String>,
    /// By field index, a name that was not read as that optional field because it names a setpoint.
    pub(super) setpoint_names: HashMap<usize, String>,
    /// One for each of [`Settings::tags`].
    pub(super) tag_spellings: Vec<TagSpellings>,
    /// Damaged rows that are not merely truncated.
    unreadable_row_count: usize,
    /// Ends the reading, since the next file's buffers might not fit.
    pub(super) is_memory_full: bool,
    pub report: ImportReport,
}

impl RawRows {
    /// Values that state no unit are then questioned.
    pub(super) fn record_foreign_unit(&mut self, unit: super::legend::ForeignUnit) {
        self.unit_usages[unit.tag_index].undeclared_unit.get_or_insert((unit.statement, unit.conversion));
    }

    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            table: Table::new(&settings.schema),
            series_indexes: Vec::new(),
            series_names: Vec::new(),
            series_by_name: HashMap::new(),
            live_series_index: None,
            origins: Origins::default(),
            policy_times: Vec::new(),
            lost_updates: Vec::new(),
            has_empty_file: false,
            undecodable_files: Vec::new(),
            label_columns: BTreeMap::new(),
            attribute_tags: vec![TagSpellings::default(); settings.tags.len()],
            legend_tags: vec![None; settings.tags.len()],
            swap_evidence: SwapEvidence::default(),
            year_evidence: YearEvidence::default(),
            is_present: vec![false; settings.fields.len()],
            lacking_locations: vec![Vec::new(); settings.fields.len()],
            unit_usages: vec![UnitUsage::default(); settings.tags.len()],
            zoned_period: None,
            local_period: None,
            two_digit_year_file: None,
            setpoint_names: HashMap::new(),
            tag_spellings: vec![TagSpellings::default(); settings.tags.len()],
            unreadable_row_count: 0,
            is_memory_full: false,
            report: ImportReport::default(),
        }
    }

    pub fn from_columns(settings: &Settings, seconds: &[i64], series: &[&str], columns: &[(&str, &[f64])]) -> Self {
        let mut rows = Self::new(settings);
        rows.origins.push_file(FileLabel { name: "the log".into(), position_noun: "row" }, false);
        rows.origins.push_row(0, 1);
        rows.report.row_count = seconds.len();
        rows.table.set_row_count(seconds.len());
        for (row, seconds) in seconds.iter().enumerate() {
            rows.table.timestamps[row] = seconds * 1_000_000;
            let series_index = rows.intern_series(if series.is_empty() { "" } else { series[row] });
            rows.series_indexes.push(series_index);
        }
        for &(tag, values) in columns {
            assert_eq!(values.len(), seconds.len(), "the column {tag:?} needs one value for each timestamp");
            for (field, settings) in settings.find_tag_fields(tag) {
                for (row, &value) in values.iter().enumerate() {
                    rows.table.set_value(row, field.slot, settings.decode_number(field, value));
                }
            }
        }
        rows
    }

    /// Spellings that look the same, such as one with a no-break space, are one series.
    pub(super) fn intern_series(&mut self, spelling: &str) -> u32 {
        if let Some(&index) = self.series_by_name.get(spelling) {
            return index;
        }
        let name: String = spelling.trim_end_matches('\0').nfkc().collect();
        let index = *self.series_by_name.entry(name.clone()).or_insert_with(|| {
            self.series_names.push(name);
            self.series_names.len() as u32 - 1
        });
        self.series_by_name.insert(spelling.into(), index);
        index
    }

    /// A series without rows has no held value, so its updates are left out.
    pub(super) fn add_lost_updates(&mut self, updates: impl IntoIterator<Item = LostUpdate<String>>) {
        let resolve_series = |LostUpdate { series, field_index, microseconds }: LostUpdate<String>| {
            let series = match series {
                Some(name) => Some(*self.series_by_name.get(&name)? as usize),
                None => None,
            };
            Some(LostUpdate { series, field_index, microseconds })
        };
        self.lost_updates.extend(updates.into_iter().filter_map(resolve_series));
    }

    pub fn skip_former_equipment(&mut self, change_microseconds: i64) {
        for (series_index, &timestamp) in self.series_indexes.iter_mut().zip(&self.table.timestamps) {
            if timestamp < change_microseconds && std::mem::replace(series_index, SKIPPED_SERIES) != SKIPPED_SERIES {
                self.report.skipped_rows.before_equipment_change += 1;
            }
        }
    }

    /// Returns the series index and the timestamp of `row`.
    pub(super) fn get_row_key(&self, row: u32) -> (u32, i64) {
        (self.series_indexes[row as usize], self.table.timestamps[row as usize])
    }

    pub(super) fn reserve_rows(&mut self, row_count: usize, value_count: usize) -> Result<(), TryReserveError> {
        self.table.reserve_rows(row_count, value_count)?;
        self.series_indexes.try_reserve(row_count)?;
        self.label_columns.values_mut().try_for_each(|column| column.labels.try_reserve(row_count))?;
        self.origins.runs.try_reserve(row_count)
    }

    pub(super) fn truncate_rows(&mut self, row_count: usize) {
        self.table.set_row_count(row_count);
        self.series_indexes.truncate(row_count);
        self.label_columns.values_mut().for_each(|column| column.labels.truncate(row_count));
        self.origins.runs.retain(|run| (run.start_row as usize) < row_count);
    }

    pub(super) fn skip_row(&mut self, label: &FileLabel, line: u64, cause: &SkipCause) {
        let describe_row = |cause: &str| format!("{}: the row is skipped, because {cause}", label.describe_line(line));
        self.report.skipped_rows.not_data += 1;
        let damage = match cause {
            SkipCause::Header => return,
            SkipCause::NotData(cause) => {
                return self.report.add_warning(WarningKind::SkippedRow, None, || describe_row(cause));
            }
            SkipCause::Truncated => "it has fewer fields than the header",
            SkipCause::Damaged(cause) => {
                self.unreadable_row_count += 1;
                cause
            }
        };
        self.report.damaged_row_count += 1;
        if self.report.damaged_rows.len() < MAX_LISTED_ROW_COUNT {
            self.report.damaged_rows.push(describe_row(damage));
        }
    }

    pub(super) fn check_columns(&mut self, settings: &Settings, is_required: &[bool], hint: &str) {
        let files = self.origins.describe_files();
        let (mut causes, mut first_name) = (Vec::new(), None);
        for (index, field) in settings.schema.get_logged_fields().filter(|&(index, _)| !self.is_present[index]) {
            let tag = &settings.fields[index].tag;
            self.lacking_locations[index].clear();
            if field.slot == Slot::Terminal {
                let format_message = || format!("{files}: the column {tag:?} is missing, so no row is terminal");
                self.report.add_warning(WarningKind::AbsentColumn, Some(&field.name), format_message);
            } else if let Some(name) = self.setpoint_names.get(&index) {
                self.report.add_warning(WarningKind::AbsentColumn, Some(&field.name), || {
                    format!(
                        "{files}: the optional column {0} is absent, because {name:?} names a setpoint; to read it as \
                         {0}, give that whole name as format.columns.{0}",
                        field.name
                    )
                });
            } else if is_required[index] && !field.is_optional {
                first_name.get_or_insert(field.name.as_str());
                causes.push(describe_missing_column(tag, &format!("columns.{}", field.name)));
            }
        }
        if first_name.is_some() {
            let format_message = || format!("{files}: {}. {hint}", causes.join(".\n  "));
            self.report.add_error(ImportErrorKind::MissingColumn, first_name, format_message);
        }
    }

    pub(super) fn summarize_problems(&mut self) {
        let report = &mut self.report;
        if !report.skipped_files.is_empty() {
            let message = format!(
                "files or parts skipped ({}):\n  {}",
                report.skipped_files.len(),
                join_messages(&report.skipped_files)
            );
            report.add_warning(WarningKind::SkippedFile, None, || message);
        }
        let row_count = report.row_count - report.skipped_rows.other_tag;
        let max_count = MAX_DAMAGED_ROW_COUNT.max((MAX_DAMAGED_FRACTION * row_count as f64) as usize);
        let counts = format!("{} of {row_count} rows are damaged", report.damaged_row_count);
        let rows = join_messages(&report.damaged_rows);
        if self.unreadable_row_count > max_count.min(row_count.saturating_sub(1) / 2) {
            report.add_error(ImportErrorKind::DamagedRows, None, || {
                format!(
                    "{counts}, too many to skip. Set format.timestamp_format for timestamps in an unknown format, quote \
                     values that contain the delimiter, and repeat the header where the columns change:\n  {rows}"
                )
            });
        } else if report.damaged_row_count > 0 {
            report.add_warning(WarningKind::DamagedRows, None, || format!("{counts}:\n  {rows}"));
        }
    }
}
