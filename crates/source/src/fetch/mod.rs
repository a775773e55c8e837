//! Decides which periods to request, and stores the responses.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::Date;
use jiff::tz::Offset;
use jiff::{Timestamp, ToSpan};
use pessimist_files::{PRIVATE_MODE, inherit_owner, read_if_present, remove_durably, write_if_changed};
use pessimist_import::TYPED_SOURCE_EXTENSION;
use serde::Serialize;

use crate::column_types::remove_ambiguous_points;
use crate::command::CommandSource;
use crate::config::{SourceConfig, SourceKind};
use crate::merge::{MergeRules, OUTDATED_EXTENSION, Outline, adopt_offsets, merge_rows};
use crate::opc_ua::OpcUaSource;
use crate::period::Period;
use crate::postgres::PostgresSource;
use crate::row_file::{LineCounter, RowFile};

/// Each stored period is requested again once in this many days, for rows that arrive later than `late_days`.
const REFRESH_INTERVAL_DAYS: i32 = 30;
/// Holds the output of a command that takes no period.
const WHOLE_HISTORY_FILE: &str = "history.csv";
/// While the file with this extension is beside a row directory, a fetch requests every stored period.
const REFRESH_EXTENSION: &str = "refresh";
/// The start of a text that must have its header and first row. Import allows as much before a header.
const OUTLINE_BYTES: u64 = 1 << 20;

pub(crate) trait Source {
    /// Writes the rows of `period` as CSV with a header.
    async fn write_rows(&mut self, period: Period, output: &mut impl Write) -> Result<()>;

    async fn has_rows(&mut self, period: Period) -> Result<bool>;

    fn is_empty_response(&self, response: &LineCounter) -> bool {
        response.count_rows() == 0
    }

    /// False if a response can be any text, such as an error page.
    fn has_only_tables(&self) -> bool {
        true
    }

    /// Whether the response has as many lines as one for a period without rows.
    fn resembles_empty_response(&self, response: &LineCounter) -> bool {
        self.is_empty_response(response)
    }
}

#[derive(Debug, Default, Serialize)]
pub struct FetchSummary {
    /// How many more rows are stored than before.
    pub new_row_count: u64,
    /// Includes the rows that were already stored.
    pub received_row_count: u64,
    pub request_count: u64,
    /// They hold the rows of earlier settings, which import does not read.
    pub unused_directories: Vec<PathBuf>,
    /// They have rows or values that the source no longer returns, although that still has older rows.
    pub outdated_files: Vec<PathBuf>,
}

impl FetchSummary {
    pub fn list_warnings(&self, logs: &[PathBuf]) -> Vec<String> {
        let format_warning = |path: &PathBuf| {
            format!("{} holds the rows of an earlier [source]; add it to `logs`, or delete it", path.display())
        };
        let format_deletion = |path: &PathBuf| {
            let path = path.display();
            format!("{path} keeps rows or values that the source no longer returns; to drop them, delete it")
        };
        let warnings = self.unused_directories.iter().filter(|path| !logs.contains(path)).map(format_warning);
        warnings.chain(self.outdated_files.iter().map(format_deletion)).collect()
    }
}

fn request_refresh(directory: &Path) -> Result<()> {
    Ok(write_if_changed(&directory.with_extension(REFRESH_EXTENSION), b"", PRIVATE_MODE).map(drop)?)
}

pub(crate) async fn apply_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Result<T> {
    let result = tokio::time::timeout(timeout, future).await;
    result.with_context(|| format!("no response within source.timeout_seconds = {}", timeout.as_secs_f64()))
}

pub(crate) fn run_to_completion<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    // A name lookup that hangs cannot be cancelled.
    runtime.shutdown_background();
    result
}

/// Updates the files in [`SourceConfig::get_row_directory`]. It blocks, also while another process fetches. After an
/// error, every stored file is complete.
pub fn fetch_history(config: &SourceConfig, data_directory: &Path) -> Result<FetchSummary> {
    fetch_history_until(config, data_directory, std::future::pending::<()>())
}

/// [`fetch_history`], which fails as soon as `cancellation` completes.
pub fn fetch_history_until(
    config: &SourceConfig,
    data_directory: &Path,
    cancellation: impl Future,
) -> Result<FetchSummary> {
    let directory = config.get_row_directory(data_directory);
    let parent_directory = directory.parent().expect("it is in data_directory");
    let lock_directory = || {
        fs::create_dir_all(&directory)?;
        File::open(&directory).and_then(|file| file.lock().map(|()| file))
    };
    let lock = lock_directory().with_context(|| format!("cannot open {}", directory.display()))?;
    let today = Offset::UTC.to_datetime(Timestamp::now()).date();
    let mut fetch = Fetch::new(config, &directory, today);
    let has_files = |path: &PathBuf| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
    let completion_path = config.get_completion_path(data_directory);
    if !has_files(&directory) {
        fs::remove_file(&completion_path).ok();
    }
    let update_files = async {
        let write_typed_file = |text_column_names: &[String]| {
            let path = directory.with_extension(TYPED_SOURCE_EXTENSION);
            let text = text_column_names.join("\n");
            // The stored numbers of a column whose type has changed may have another syntax.
            if let Some(stored) = read_if_present(&path)?.filter(|stored| stored != text.as_bytes()) {
                if config.format.has_decimal_comma() {
                    let stored = String::from_utf8_lossy(&stored);
                    let [old_names, new_names] = [&*stored, &text].map(|text| Vec::from_iter(text.lines()));
                    remove_ambiguous_points(&directory, [&old_names, &new_names])?;
                }
                request_refresh(&directory)?;
            }
            anyhow::Ok(write_if_changed(&path, text.as_bytes(), PRIVATE_MODE)?)
        };
        let password = config.read_password()?;
        match &config.kind {
            SourceKind::Postgres { url, query } => {
                let mut source = PostgresSource::open_source(config, url, password, query).await?;
                write_typed_file(&source.text_column_names)?;
                fetch.update_periods(&mut source).await
            }
            SourceKind::OpcUa { .. } => {
                write_typed_file(&[])?;
                let mut source = OpcUaSource::open_source(config, password, data_directory).await?;
                let result = fetch.update_periods(&mut source).await;
                source.close_session().await;
                result
            }
            SourceKind::Command { arguments } => {
                let mut source = CommandSource { config, arguments, password, empty_output: LineCounter::default() };
                if !source.takes_period() {
                    return fetch.replace_history(&mut source).await;
                }
                let start = today + 1.year();
                source.read_empty_output(Period { start, end: start + 1.day() }).await;
                fetch.update_periods(&mut source).await
            }
        }
    };
    let result = run_to_completion(async {
        tokio::select! { biased; _ = cancellation => bail!("the agent has stopped"), result = update_files => result? }
        if has_files(&directory) && !completion_path.exists() {
            File::create(&completion_path).with_context(|| format!("cannot create {}", completion_path.display()))?;
        }
        Ok(())
    });
    // The agent must be able to replace the files that root's `check-log` created.
    let owner_result = inherit_owner(data_directory);
    lock.unlock()?;
    result.context("cannot fetch from [source]")?;
    if let Some(question) = fetch.unit_question {
        bail!(question);
    }
    tracing::debug!(summary = ?fetch.summary, "the fetch has ended");
    owner_result.unwrap_or_else(|error| tracing::warn!("cannot set the owner of the fetched files: {error}"));
    let paths = fs::read_dir(parent_directory)?.flatten().map(|entry| entry.path());
    let unused_directories = paths.filter(|path| *path != directory && has_files(path)).collect();
    Ok(FetchSummary { unused_directories, ..fetch.summary })
}

struct Fetch<'a> {
    config: &'a SourceConfig,
    directory: &'a Path,
    today: Date,
    summary: FetchSummary,
    /// Of the last response with rows.
    last_hash: Option<blake3::Hash>,
    /// Some response had rows, or the header of its period's stored rows.
    has_seen_table: bool,
    /// The response for a stored period was a message without that header.
    has_seen_message: bool,
    /// Fails the fetch, but only after the other periods are stored.
    unit_question: Option<String>,
}

/// A missing file is empty.
fn read_outline(path: &Path) -> Result<Outline> {
    let mut text = Vec::new();
    match File::open(path).and_then(|file| file.take(OUTLINE_BYTES).read_to_end(&mut text)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        result => _ = result.with_context(|| format!("cannot read {}", path.display()))?,
    }
    Ok(Outline::from_text(&text))
}

impl<'a> Fetch<'a> {
    fn new(config: &'a SourceConfig, directory: &'a Path, today: Date) -> Self {
        let summary = FetchSummary::default();
        Self {
            config,
            directory,
            today,
            summary,
            last_hash: None,
            has_seen_table: false,
            has_seen_message: false,
            unit_question: None,
        }
    }

    fn get_whole_period(&self) -> Period {
        // Local times without an offset can be a day ahead of UTC.
        Period { start: self.config.start, end: self.today + 2.days() }
    }

    /// Requests the newest periods first, since a run may not wait for the others. The stored ones within `late_days`
    /// precede any later one, because a later file ends their repetition, also if the fetch then fails.
    async fn update_periods(&mut self, source: &mut impl Source) -> Result<()> {
        let mut stored = Vec::new();
        for entry in fs::read_dir(self.directory)? {
            stored.extend(Period::parse_file_name(&entry?.file_name().to_string_lossy()));
        }
        stored.sort();
        // It follows the rows and not the clock, because a historian that has stalled fills its gap later.
        let newest_start = stored.last().map_or(self.today, |period| period.start).min(self.today);
        let late_start = newest_start - i32::from(self.config.late_day_count).days();
        let day_number = (self.today - Date::ZERO).get_days();
        for &period in stored.iter().rev().filter(|period| period.end > late_start) {
            self.update_period(source, period).await?;
        }
        let mut remainder = self.get_whole_period();
        for (index, &period) in stored.iter().enumerate().rev() {
            self.fill_gap(source, Period { start: period.end.max(remainder.start), ..remainder }).await?;
            remainder.end = remainder.end.min(period.start);
            if period.end <= late_start && (day_number - index as i32) % REFRESH_INTERVAL_DAYS == 0 {
                self.update_period(source, period).await?;
            }
        }
        self.fill_gap(source, remainder).await?;
        let refresh_path = self.directory.with_extension(REFRESH_EXTENSION);
        if refresh_path.exists() {
            self.last_hash = None;
            for &period in stored.iter().rev().filter(|period| period.end <= late_start) {
                self.update_period(source, period).await?;
            }
        }
        // A source may print a message for a period without rows, but not for every period.
        ensure!(
            self.has_seen_table || !self.has_seen_message,
            "no response has rows or the stored rows' header; the source may be printing an error page"
        );
        remove_durably(&refresh_path)?;
        Ok(())
    }

    /// Stores the rows of a period without files. A gap of decades takes two requests if it has no rows.
    async fn fill_gap(&mut self, source: &mut impl Source, gap: Period) -> Result<()> {
        // Each has whether it is likely to be empty.
        let mut stack = vec![(gap, false)];
        while let Some((gap, is_likely_empty)) = stack.pop() {
            if gap.is_empty() {
                continue;
            }
            let [remainder, last_part] = gap.split_last_part(self.today);
            if !is_likely_empty || remainder.is_empty() {
                let has_rows = self.update_period(source, last_part).await?;
                stack.push((remainder, !has_rows && remainder.end < self.today));
                continue;
            }
            self.summary.request_count += 1;
            if source.has_rows(gap).await? {
                stack.extend(gap.split_in_half().map(|half| (half, true)));
            }
        }
        Ok(())
    }

    async fn request_rows(&mut self, source: &mut impl Source, period: Period) -> Result<RowFile> {
        let path = self.directory.with_extension("partial");
        let mut file =
            RowFile::create_file(path.clone()).with_context(|| format!("cannot create {}", path.display()))?;
        source.write_rows(period, &mut file).await?;
        self.summary.request_count += 1;
        self.summary.received_row_count += file.counter.count_rows();
        Ok(file)
    }

    /// Returns whether the source has rows in `period`.
    async fn update_period(&mut self, source: &mut impl Source, period: Period) -> Result<bool> {
        let (mut file, name) = (self.request_rows(source, period).await?, period.format_file_name());
        let (received, stored) = (read_outline(file.flush_file()?)?, read_outline(&self.directory.join(&name))?);
        let has_rows = (received.has_rows || source.has_only_tables()) && !source.is_empty_response(&file.counter);
        let is_table = has_rows || stored.has_rows && received.header == stored.header;
        ensure!(
            is_table || source.resembles_empty_response(&file.counter),
            "the response for {} until {} has {} lines, but no header with rows; it may be an error page",
            period.start,
            period.end,
            file.counter.count_rows() + 1
        );
        self.has_seen_table |= is_table;
        self.has_seen_message |= !is_table && stored.has_rows && !file.counter.is_blank();
        let mut has_kept_rows = stored.has_rows;
        if has_rows {
            let hash = file.counter.compute_hash();
            ensure!(
                self.last_hash.replace(hash) != Some(hash),
                "two periods gave the same rows; return a header, and then only the rows from the period's start until its end"
            );
            has_kept_rows = self.store_response(source, period, file, &name).await?;
        }
        // A retention period deletes the oldest rows first, and needs no attention.
        let earlier = Period { start: self.config.start, end: period.start };
        if has_kept_rows && !earlier.is_empty() && source.has_rows(earlier).await? {
            let list_path = self.directory.with_extension(OUTDATED_EXTENSION);
            let names = String::from_utf8(read_if_present(&list_path)?.unwrap_or_default())?;
            if !names.lines().any(|line| line == name) {
                write_if_changed(&list_path, format!("{names}{name}\n").as_bytes(), PRIVATE_MODE)?;
            }
            self.summary.outdated_files.push(self.directory.join(name));
        }
        Ok(has_rows)
    }

    async fn replace_history(&mut self, source: &mut impl Source) -> Result<()> {
        let mut file = self.request_rows(source, self.get_whole_period()).await?;
        ensure!(read_outline(file.flush_file()?)?.has_rows, "source.command printed no rows");
        self.store_response(source, self.get_whole_period(), file, WHOLE_HISTORY_FILE).await.map(drop)
    }

    /// Returns whether the stored file keeps rows or values which `file` lacks.
    async fn store_response(
        &mut self,
        source: &mut impl Source,
        period: Period,
        file: RowFile,
        name: &str,
    ) -> Result<bool> {
        let (may_be_cut, corrects_units) = (!source.has_only_tables(), self.config.corrects_units);
        let rules =
            MergeRules { may_be_cut, corrects_units, format: Some(&self.config.format), ..MergeRules::default() };
        let (has_kept_rows, unconfirmed_line) = self.store_rows(file, name, rules)?;
        let Some(line) = unconfirmed_line else { return Ok(has_kept_rows) };
        let mut file = self.request_rows(source, period).await?;
        if !read_outline(file.flush_file()?)?.has_rows {
            return Ok(has_kept_rows);
        }
        Ok(self.store_rows(file, name, MergeRules { confirmed_line: &line, ..rules })?.0)
    }

    /// The only function that changes a stored value. Returns whether that keeps rows or values which `file` lacks, and
    /// the line that a second response must confirm.
    ///
    /// It leaves an unchanged file as it is, so that the agent does not import it again.
    fn store_rows(&mut self, mut file: RowFile, name: &str, rules: MergeRules) -> Result<(bool, Option<Vec<u8>>)> {
        let path = self.directory.join(name);
        let [read_error, write_error] = ["read", "write"].map(|verb| format!("cannot {verb} {}", path.display()));
        let stored = LineCounter::read_file(&path, u64::MAX).context(read_error.clone())?;
        let (mut new_row_count, mut outcome) =
            (file.counter.count_rows().saturating_sub(stored.count_rows()), (false, None));
        if stored.compute_hash() == file.counter.compute_hash() {
            return Ok(outcome);
        }
        // A response that only appends rows needs neither text in memory.
        if LineCounter::read_file(file.flush_file()?, stored.count_bytes())?.compute_hash() != stored.compute_hash() {
            let (stored_text, received_text) = (fs::read(&path).context(read_error)?, fs::read(file.flush_file()?)?);
            let stored_text = adopt_offsets(&stored_text, &received_text);
            let merge = merge_rows(&stored_text, &received_text, rules);
            if merge.has_corrected_unit {
                request_refresh(self.directory)?;
            }
            if let Some(question) = merge.unit_question {
                self.unit_question.get_or_insert(format!("{question} ({})", path.display()));
            }
            let has_kept_rows = !merge.kept_rows.is_empty() && merge.earlier_text.is_none();
            (new_row_count, outcome) = (merge.new_row_count, (has_kept_rows, merge.unconfirmed_line.map(Vec::from)));
            if *merge.text == *stored_text {
                return Ok(outcome);
            }
            if let Some(text) = &merge.earlier_text {
                let earlier_path = path.with_extension(format!("{:.8}.csv", stored.compute_hash().to_hex()));
                write_if_changed(&earlier_path, text, PRIVATE_MODE).context(write_error.clone())?;
            }
            if *merge.text != *received_text {
                drop(file);
                file = RowFile::create_file(self.directory.with_extension("partial"))?;
                file.write_all(&merge.text)?;
            }
        }
        self.summary.new_row_count += new_row_count;
        file.store_file(self.directory, name).context(write_error).map(|()| outcome)
    }
}

#[cfg(test)]
mod tests;
