//! Why a log could not be imported.

use std::fmt::Display;

use serde::Serialize;

use crate::ImportReport;
use crate::read::legend::ForeignUnit;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportErrorKind {
    InvalidSettings,
    UnreadableFile,
    MissingColumn,
    UnsharedColumn,
    InvalidValue,
    InvalidEncoding,
    UnexpectedUnit,
    AmbiguousTime,
    DamagedRows,
    ConflictingRows,
    NoTransitions,
    TooLarge,
}

/// The message may quote the log, so it must stay at the site. [`Self::get_safe_summary`] may leave it.
#[derive(Clone, Debug, PartialEq, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct ImportError {
    pub kind: ImportErrorKind,
    pub(crate) message: String,
    /// A name from the task file, never from the log.
    #[serde(rename = "column")]
    pub(crate) task_column: Option<String>,
    /// Whether it concerns one damaged or unrelated file, without which the rest of the log is still right.
    #[serde(skip)]
    pub(crate) is_skippable: bool,
    /// The units that such a file states as the legend of the others.
    #[serde(skip)]
    pub(crate) foreign_units: Vec<ForeignUnit>,
    /// Present if at least one file was read.
    #[serde(skip)]
    pub report: Option<Box<ImportReport>>,
}

impl ImportError {
    pub(crate) fn new(kind: ImportErrorKind, message: impl Display) -> Self {
        Self {
            kind,
            message: message.to_string(),
            task_column: None,
            is_skippable: false,
            foreign_units: Vec::new(),
            report: None,
        }
    }

    pub(crate) fn from_unreadable_file(name: impl Display, cause: impl Display) -> Self {
        Self {
            is_skippable: true,
            ..Self::new(ImportErrorKind::UnreadableFile, format!("cannot read {name}: {cause}"))
        }
    }

    pub(crate) fn from_size_limit(name: &str, cause: String) -> Self {
        Self::new(ImportErrorKind::TooLarge, format!("{name}: {cause}; export a shorter period"))
    }

    /// Returns the first of `errors`, which must not be empty, with the messages of all.
    pub(crate) fn combine_errors(mut errors: Vec<Self>) -> Self {
        /// The most errors that one message lists.
        const MAX_MESSAGE_COUNT: usize = 20;
        if errors.len() > 1 {
            let messages = errors.iter().take(MAX_MESSAGE_COUNT).map(|error| format!("\n- {error}"));
            errors[0].message = format!("{} problems:{}", errors.len(), messages.collect::<String>());
        }
        errors.swap_remove(0)
    }

    pub fn append_message(self, text: &str) -> Self {
        Self { message: self.message + text, ..self }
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
            ImportErrorKind::InvalidEncoding => "the log has another text encoding than the site declares",
            ImportErrorKind::UnexpectedUnit => "the log states a unit that the site does not declare",
            ImportErrorKind::AmbiguousTime => "the log's timestamps are ambiguous",
            ImportErrorKind::DamagedRows => "too many of the log's rows are unreadable",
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
    /// The length at which a quoted cell is truncated.
    const MAX_CHARACTER_COUNT: usize = 60;
    match text.char_indices().nth(MAX_CHARACTER_COUNT) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}
