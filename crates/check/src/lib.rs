//! Reference checks: the shared score by which candidate policies are gated and ranked.

mod command;
mod log_model;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pessimist_nn::Policy;
use pessimist_plant::{BUILTIN_NAME, Form, ReferenceSimulator, SIMULATOR_VERSION};
use pessimist_task::{Task, import_reference_log};

use crate::command::ExternalCommand;
use crate::log_model::LogModel;

/// The value of `reference.builtin` that selects the check learned from `reference.log`.
const LOG_BUILTIN_NAME: &str = "log";
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

/// The check that a task's `[reference]` section selects.
pub struct ReferenceCheck {
    id: String,
    scorer: Scorer,
}

enum Scorer {
    Heating(ReferenceSimulator),
    Command(ExternalCommand),
    Log(Box<LogModel>),
}

impl ReferenceCheck {
    pub fn from_task(task: &Task, task_directory: &Path) -> Result<Self> {
        match (task.reference.builtin.as_deref(), &task.reference.command) {
            (Some(BUILTIN_NAME), None) => {
                let scorer = Scorer::Heating(ReferenceSimulator::new(Form::from_task(task)?));
                Ok(Self { id: format!("{BUILTIN_NAME}-{SIMULATOR_VERSION}"), scorer })
            }
            (Some(LOG_BUILTIN_NAME), None) => {
                let log = import_reference_log(task, task_directory)?
                    .context("reference.builtin = \"log\" needs reference.log")?;
                let model = Box::new(LogModel::from_log(task, &log)?);
                Ok(Self { id: model.compute_id(), scorer: Scorer::Log(model) })
            }
            (None, Some(arguments)) => {
                let timeout =
                    task.reference.timeout_seconds.map_or(Ok(DEFAULT_TIMEOUT), Duration::try_from_secs_f64)?;
                let command = ExternalCommand::new(arguments, task_directory, timeout)?;
                Ok(Self { id: command.compute_id()?, scorer: Scorer::Command(command) })
            }
            (Some(name), None) => {
                bail!(
                    "reference.builtin is {name:?}, but the built-in checks are {BUILTIN_NAME:?} and {LOG_BUILTIN_NAME:?}"
                )
            }
            _ => bail!("the task needs exactly one of reference.command and reference.builtin"),
        }
    }

    /// Returns an ID that changes with the check, and is the same on every machine that has the same check.
    pub fn get_id(&self) -> &str {
        &self.id
    }

    /// Returns false for the check that is learned from a log.
    pub fn is_independent(&self) -> bool {
        !matches!(self.scorer, Scorer::Log(_))
    }

    /// Returns a finite score; higher is better. Blocks for at most `reference.timeout_seconds` on a command.
    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        let score = match &self.scorer {
            Scorer::Heating(simulator) => simulator.score_policy(policy)?,
            Scorer::Log(model) => model.score_policy(policy)?,
            Scorer::Command(command) => command.score_policy(policy)?,
        };
        ensure!(score.is_finite(), "the reference check returned {score}, which is not a finite score");
        Ok(score)
    }
}
