//! Tasks. Their tables have the prefixes 60 to 69.

use serde::{Deserialize, Serialize};

use crate::{ChangeKind, Subject};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum TaskCommand {}

impl TaskCommand {
    /// See `Command::get_subject`.
    pub(crate) fn get_subject(&self) -> Option<Subject> {
        match *self {}
    }

    /// Returns the `kind` and the `description` of the operator's `Change`, if the command needs one.
    pub(crate) fn describe_change(&self) -> Option<(ChangeKind, String)> {
        match *self {}
    }
}
