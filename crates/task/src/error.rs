//! Why a log could not be imported.

use std::fmt::Display;
use std::path::Path;

use crate::ImportReport;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportErrorKind {
    InvalidSettings,
    UnreadableFile,
    MissingColumn,
    UnsharedColumn,
    InvalidValue,
    ConflictingRows,
    NoTransitions,
    TooLarge,
}

/// The message may quote the log, so it must stay at the site. [`Self::get_safe_summary`] may leave it.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct ImportError {
    pub kind: ImportErrorKind,
    message: String,
    /// A name from the task file, never from the log.
    task_column: Option<String>,
    /// Present when every file was read but no transition was left.
    pub report: Option<Box<ImportReport>>,
}

impl ImportError {
    pub(crate) fn new(kind: ImportErrorKind, message: impl Display) -> Self {
        Self { kind, message: message.to_string(), task_column: None, report: None }
    }

    pub(crate) fn from_unreadable_file(path: &Path, cause: impl Display) -> Self {
        Self::new(ImportErrorKind::UnreadableFile, format!("cannot read {}: {cause}", path.display()))
    }

    pub(crate) fn with_task_column(self, name: &str) -> Self {
        Self { task_column: Some(name.into()), ..self }
    }

    /// Returns the cause without anything that was read from the log or the site's settings.
    pub fn get_safe_summary(&self) -> String {
        let cause = match self.kind {
            ImportErrorKind::InvalidSettings => "the site's log format settings are invalid",
            ImportErrorKind::UnreadableFile => "a log file is missing, empty or unreadable",
            ImportErrorKind::MissingColumn => "the log lacks a column",
            ImportErrorKind::UnsharedColumn => "the task reads a column that the site does not share",
            ImportErrorKind::InvalidValue => "the log has an invalid or ambiguous value",
            ImportErrorKind::ConflictingRows => "the log has different rows with the same timestamp",
            ImportErrorKind::NoTransitions => "the log has no transitions",
            ImportErrorKind::TooLarge => "the log has too many rows for this machine",
        };
        let column = self.task_column.as_ref().map(|name| format!(" ({name})")).unwrap_or_default();
        format!("{cause}{column}; run `pessimist check-log` at the site for details")
    }
}

/// Quotes text from a log for a message: escaped, so that it cannot control the terminal, and of bounded length.
pub(crate) fn quote_cell(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 60;
    match text.char_indices().nth(MAX_CHARACTER_COUNT) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}
