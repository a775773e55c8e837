//! Decides which periods to request, and stores the responses.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::Date;
use jiff::tz::Offset;
use jiff::{Timestamp, ToSpan};
use pessimist_files::inherit_owner;
use serde::Serialize;

use crate::command::CommandSource;
use crate::config::{SourceConfig, SourceKind};
use crate::opc_ua::OpcUaSource;
use crate::period::Period;
use crate::postgres::PostgresSource;
use crate::row_file::{LineCounter, RowFile};

/// Each stored period is requested again once in this many days, for rows that arrive later than `late_days`.
const REFRESH_INTERVAL_DAYS: i32 = 30;
/// Holds the output of a command that takes no period.
const WHOLE_HISTORY_FILE: &str = "history.csv";

pub(crate) trait Source {
    /// Writes the rows of `period` as CSV with a header.
    async fn write_rows(&mut self, period: Period, output: &mut impl Write) -> Result<()>;

    async fn has_rows(&mut self, period: Period) -> Result<bool>;

    fn is_empty_response(&self, response: &LineCounter) -> bool {
        response.count_rows() == 0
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
    /// They have more rows than the source returns, although that still has older rows.
    pub outdated_files: Vec<PathBuf>,
}

impl FetchSummary {
    pub fn list_warnings(&self, logs: &[PathBuf]) -> Vec<String> {
        let format_warning = |path: &PathBuf| {
            format!("{} holds the rows of an earlier [source]; add it to `logs`, or delete it", path.display())
        };
        let format_deletion = |path: &PathBuf| {
            let path = path.display();
            format!("{path} has more rows than the source returns, so it stays as it is; delete it to fetch it again")
        };
        let warnings = self.unused_directories.iter().filter(|path| !logs.contains(path)).map(format_warning);
        warnings.chain(self.outdated_files.iter().map(format_deletion)).collect()
    }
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
    let mut fetch = Fetch { config, directory: &directory, today, summary: FetchSummary::default(), last_hash: None };
    let has_files = |path: &PathBuf| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
    let completion_path = config.get_completion_path(data_directory);
    if !has_files(&directory) {
        fs::remove_file(&completion_path).ok();
    }
    let update_files = async {
        let password = config.read_password()?;
        match &config.kind {
            SourceKind::Postgres { url, query } => {
                fetch.update_periods(&mut PostgresSource::open_source(config, url, password, query).await?).await
            }
            SourceKind::OpcUa { .. } => {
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
                source.read_empty_output(Period { start, end: start + 1.day() }).await?;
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
}

impl Fetch<'_> {
    fn get_whole_period(&self) -> Period {
        // Local times without an offset can be a day ahead of UTC.
        Period { start: self.config.start, end: self.today + 2.days() }
    }

    /// Requests the newest periods first, since a run may not wait for the others.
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
        let mut remainder = self.get_whole_period();
        for (index, &period) in stored.iter().enumerate().rev() {
            self.fill_gap(source, Period { start: period.end.max(remainder.start), ..remainder }).await?;
            remainder.end = remainder.end.min(period.start);
            if period.end > late_start || (day_number - index as i32) % REFRESH_INTERVAL_DAYS == 0 {
                self.update_period(source, period).await?;
            }
        }
        self.fill_gap(source, remainder).await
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
        let file = self.request_rows(source, period).await?;
        let (name, is_empty) = (period.format_file_name(), source.is_empty_response(&file.counter));
        let stored = self.read_stored_rows(&name)?;
        // A source that has deleted old rows, or was restored from an old backup, must not delete the site's copy.
        if stored.count_rows() > if is_empty { 0 } else { file.counter.count_rows() } {
            // A retention period deletes the oldest rows first, and needs no attention.
            let earlier = Period { start: self.config.start, end: period.start };
            if !earlier.is_empty() && source.has_rows(earlier).await? {
                self.summary.outdated_files.push(self.directory.join(name));
            }
            return Ok(!is_empty);
        }
        if is_empty {
            return Ok(false);
        }
        let hash = file.counter.compute_hash();
        ensure!(
            self.last_hash.replace(hash) != Some(hash),
            "two periods gave the same rows; return a header, and then only the rows from the period's start until its end"
        );
        self.store_rows(file, &name, &stored).map(|()| true)
    }

    async fn replace_history(&mut self, source: &mut impl Source) -> Result<()> {
        let file = self.request_rows(source, self.get_whole_period()).await?;
        ensure!(file.counter.count_rows() > 0, "source.command printed no rows");
        self.store_rows(file, WHOLE_HISTORY_FILE, &self.read_stored_rows(WHOLE_HISTORY_FILE)?)
    }

    fn read_stored_rows(&self, name: &str) -> Result<LineCounter> {
        let path = self.directory.join(name);
        Ok(LineCounter::read_file(&path)
            .with_context(|| format!("cannot read {}", path.display()))?
            .unwrap_or_default())
    }

    /// Leaves an unchanged file as it is, so that the agent does not import it again.
    fn store_rows(&mut self, file: RowFile, name: &str, stored: &LineCounter) -> Result<()> {
        let (path, row_count) = (self.directory.join(name), file.counter.count_rows());
        if stored.compute_hash() == file.counter.compute_hash() {
            return Ok(());
        }
        self.summary.new_row_count += row_count.saturating_sub(stored.count_rows());
        file.store_file(self.directory, name).with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests;
