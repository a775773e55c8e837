//! The rules for tasks.

use super::{Ledger, Outcome};
use crate::{Response, TaskCommand};

impl Ledger<'_> {
    pub(super) fn apply_task_command(&mut self, command: TaskCommand) -> Outcome<Response> {
        match command {}
    }
}
