//! Reference checks: the shared score by which candidate policies are gated and ranked.

mod command;
mod inputs;
mod watchdog;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use pessimist_nn::Policy;
use pessimist_plant::{BUILTIN_NAME, Form, ReferenceSimulator, SIMULATOR_VERSION};
use pessimist_task::Task;

use crate::command::ExternalCommand;

const FLEET_NAME: &str = "fleet";
/// Changes with the meaning of the fleet check's scores.
const FLEET_VERSION: u32 = 2;
/// Version 0.1.0 had a check of this name, so its stored schedules may name it. They get the fleet check.
const REMOVED_LOG_NAME: &str = "log";
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

/// The check that a task's `[reference]` section selects.
pub struct ReferenceCheck {
    id: String,
    scorer: Scorer,
}

enum Scorer {
    Heating(ReferenceSimulator),
    Command(ExternalCommand),
    Fleet,
}

impl ReferenceCheck {
    pub fn from_task(task: &Task, task_directory: &Path) -> Result<Self> {
        match (task.reference.get_builtin(), &task.reference.command) {
            (Some(BUILTIN_NAME), None) => {
                let scorer = Scorer::Heating(ReferenceSimulator::new(Form::from_task(task)?));
                Ok(Self { id: format!("{BUILTIN_NAME}-{SIMULATOR_VERSION}"), scorer })
            }
            (Some(FLEET_NAME | REMOVED_LOG_NAME), None) => {
                Ok(Self { id: format!("{FLEET_NAME}-{FLEET_VERSION}"), scorer: Scorer::Fleet })
            }
            (None, Some(arguments)) => {
                let timeout =
                    task.reference.timeout_seconds.map_or(Ok(DEFAULT_TIMEOUT), Duration::try_from_secs_f64)?;
                Ok(Self::from_command(ExternalCommand::new(arguments, task_directory, timeout)?))
            }
            (Some(name), None) => {
                bail!("reference.builtin is {name:?}, but the built-in checks are {FLEET_NAME:?} and {BUILTIN_NAME:?}")
            }
            _ => bail!("[reference] takes either command or builtin, not both"),
        }
    }

    fn from_command(command: ExternalCommand) -> Self {
        Self { id: command.compute_id(), scorer: Scorer::Command(command) }
    }

    /// Returns an ID that changes with the check, and is the same on every machine that has the same check.
    pub fn get_id(&self) -> &str {
        &self.id
    }

    /// Returns the digests of a command's input files, by their paths in the task directory.
    pub fn list_file_digests(&self) -> BTreeMap<String, String> {
        match &self.scorer {
            Scorer::Command(command) => command.list_file_digests(),
            _ => BTreeMap::new(),
        }
    }

    /// Returns whether policies are scored from the sites' evaluators, and not by [`Self::score_policy`].
    pub fn is_fleet(&self) -> bool {
        matches!(self.scorer, Scorer::Fleet)
    }

    pub fn is_command(&self) -> bool {
        matches!(self.scorer, Scorer::Command(_))
    }

    /// Outdates a command whose score of one policy has changed although no watched file has.
    /// Fails once that has happened so often that the command must be noisy.
    pub fn record_unwatched_change(&self) -> Result<()> {
        match &self.scorer {
            Scorer::Command(command) => command.record_unwatched_change(),
            _ => Ok(()),
        }
    }

    /// Like [`Self::record_unwatched_change`], for a change that alters no comparison yet. It has a limit of its own.
    pub fn record_drift(&self) {
        if let Scorer::Command(command) = &self.scorer {
            command.record_drift();
        }
    }

    /// Returns whether [`Self::record_drift`] has reached its limit, so that scores under this ID can be outdated.
    pub fn is_drift_ignored(&self) -> bool {
        matches!(&self.scorer, Scorer::Command(command) if command.is_drift_ignored())
    }

    /// Returns whether a call has found the command's files changed. Its scores then belong to no single check.
    pub fn is_outdated(&self) -> bool {
        matches!(&self.scorer, Scorer::Command(command) if command.is_outdated.load(Ordering::Relaxed))
    }

    /// Returns the check that replaces this one, if it is outdated.
    pub fn reload_if_outdated(&self) -> Option<Self> {
        match &self.scorer {
            Scorer::Command(command) if self.is_outdated() => Some(Self::from_command(command.reload_inputs())),
            _ => None,
        }
    }

    /// Ends a running command and refuses later ones, so that a finished run does not delay the next.
    pub fn cancel_commands(&self) {
        if let Scorer::Command(command) = &self.scorer {
            command.is_cancelled.store(true, Ordering::Relaxed);
        }
    }

    /// Returns a finite score; higher is better. Commands run one at a time, each for at most `reference.timeout_seconds`.
    /// The error of a timeout is an `io::Error` of the kind `TimedOut`.
    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        let score = match &self.scorer {
            Scorer::Heating(simulator) => simulator.score_policy(policy)?,
            Scorer::Fleet => bail!("the fleet check cannot score a policy without the sites' evaluators"),
            Scorer::Command(command) => command.score_policy(policy)?,
        };
        ensure!(score.is_finite(), "the reference check returned {score}, which is not a finite score");
        Ok(score)
    }
}
