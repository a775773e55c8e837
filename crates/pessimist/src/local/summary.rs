//! OUT/summary.json, which describes the latest run from that run's start on.

use std::fs;
use std::path::Path;

use anyhow::Result;
use pessimist_files::{PRIVATE_MODE, write_atomically};
use pessimist_ledger::RunStatus;
use serde::Serialize;

use super::site_results::SiteResult;

pub const REPORT_FILE: &str = "report.html";
const SUMMARY_FILE: &str = "summary.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Default, Serialize)]
pub struct Summary<'a> {
    pub format_version: u32,
    pub final_version: Option<u64>,
    pub released_version: Option<u64>,
    pub status: Option<RunStatus>,
    pub error: Option<String>,
    pub wall_seconds: f64,
    pub round_seconds: Vec<f64>,
    pub rounds_refused: u32,
    pub upload_bytes_max: u64,
    pub sites: &'a [SiteResult],
}

impl Summary<'_> {
    pub fn new() -> Self {
        Self { format_version: FORMAT_VERSION, ..Self::default() }
    }

    /// Returns the contents of the file.
    pub fn write_file(&self, output_directory: &Path) -> Result<Vec<u8>> {
        let contents = serde_json::to_vec_pretty(self)?;
        write_atomically(&output_directory.join(SUMMARY_FILE), &contents, PRIVATE_MODE)?;
        Ok(contents)
    }
}

/// Replaces the previous run's summary, so that a run that fails early or is killed does not appear completed.
pub struct PendingSummary<'a> {
    output_directory: &'a Path,
    contents: Vec<u8>,
}

impl<'a> PendingSummary<'a> {
    pub fn write_file(output_directory: &'a Path) -> Result<Self> {
        let error = Some("the night has not finished".into());
        let summary = Summary { status: Some(RunStatus::Running), error, ..Summary::new() };
        Ok(Self { output_directory, contents: summary.write_file(output_directory)? })
    }

    /// Unless the run has written its own summary, records `error` and removes the previous run's report.
    pub fn record_failure(&self, error: &anyhow::Error) {
        if fs::read(self.output_directory.join(SUMMARY_FILE)).is_ok_and(|contents| contents == self.contents) {
            let summary =
                Summary { status: Some(RunStatus::Failed), error: Some(format!("{error:#}")), ..Summary::new() };
            // The caller reports `error`, which matters more than a failure to record it.
            summary.write_file(self.output_directory).ok();
            fs::remove_file(self.output_directory.join(REPORT_FILE)).ok();
        }
    }
}
