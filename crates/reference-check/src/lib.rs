//! Task bundles, and reference checks: the shared score by which candidate policies are gated and ranked.

mod bundle;
mod command;
mod mounts;
mod private_files;
mod programs;
mod sandbox;
mod scheduling_filter;
mod watchdog;

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use pessimist_heating_sim::{BUILTIN_NAME, Form, ReferenceSimulator, SIMULATOR_VERSION};
use pessimist_nn::Policy;

pub use crate::bundle::TaskBundle;
use crate::command::ExternalCommand;
pub use crate::sandbox::{BundleCopy, Sandbox};

const FLEET_NAME: &str = "fleet";
/// Changes with the meaning of the fleet check's scores.
const FLEET_VERSION: u32 = 3;
/// Version 0.1.0 had a check of this name, so its stored schedules may name it. They get the fleet check.
const REMOVED_LOG_NAME: &str = "log";
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

/// The check that a task's `[reference]` section selects.
pub struct ReferenceCheck {
    id: String,
    scorer: Arc<Scorer>,
    is_cancelled: AtomicBool,
}

/// Ends the running commands of its check when it is dropped, so that an abandoned step does not delay the next.
pub struct ScopedCheck(Arc<ReferenceCheck>);

enum Scorer {
    Heating(ReferenceSimulator),
    Command(ExternalCommand),
    Fleet,
}

impl ReferenceCheck {
    pub fn from_bundle(bundle: Arc<TaskBundle>, sandbox: Sandbox) -> Result<Self> {
        let task = bundle.get_task();
        let (id, scorer) = match (task.reference.get_builtin(), task.reference.command.clone()) {
            (Some(BUILTIN_NAME), None) => (
                format!("{BUILTIN_NAME}-{SIMULATOR_VERSION}"),
                Scorer::Heating(ReferenceSimulator::new(Form::from_task(task)?)),
            ),
            (Some(FLEET_NAME | REMOVED_LOG_NAME), None) => (format!("{FLEET_NAME}-{FLEET_VERSION}"), Scorer::Fleet),
            (None, Some(arguments)) => {
                ensure!(!arguments.is_empty(), "reference.command must name a program");
                let timeout =
                    task.reference.timeout_seconds.map_or(Ok(DEFAULT_TIMEOUT), Duration::try_from_secs_f64)?;
                let command = ExternalCommand { arguments, bundle, sandbox, timeout };
                (command.compute_id(), Scorer::Command(command))
            }
            (Some(name), None) => {
                bail!("reference.builtin is {name:?}, but the built-in checks are {FLEET_NAME:?} and {BUILTIN_NAME:?}")
            }
            _ => bail!("[reference] takes either command or builtin, not both"),
        };
        Ok(Self { id, scorer: scorer.into(), is_cancelled: false.into() })
    }

    pub fn create_scope(&self) -> ScopedCheck {
        ScopedCheck(Arc::new(Self { id: self.id.clone(), scorer: self.scorer.clone(), is_cancelled: false.into() }))
    }

    /// Returns an ID that changes with the check, and is the same on every machine that has the same check.
    pub fn get_id(&self) -> &str {
        &self.id
    }

    /// Returns whether policies are scored from the sites' evaluators, and not by [`Self::score_policy`].
    pub fn is_fleet(&self) -> bool {
        matches!(*self.scorer, Scorer::Fleet)
    }

    pub fn is_command(&self) -> bool {
        matches!(*self.scorer, Scorer::Command(_))
    }

    /// Returns a finite score; higher is better. A command runs for at most `reference.timeout_seconds`.
    /// The error of a timeout is an `io::Error` of the kind `TimedOut`.
    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        let score = match &*self.scorer {
            Scorer::Heating(simulator) => simulator.score_policy(policy)?,
            Scorer::Fleet => bail!("the fleet check cannot score a policy without the sites' evaluators"),
            Scorer::Command(command) => command.score_policy(policy, || self.is_cancelled.load(Ordering::Relaxed))?,
        };
        ensure!(score.is_finite(), "the reference check returned {score}, which is not a finite score");
        Ok(score)
    }
}

impl Deref for ScopedCheck {
    type Target = Arc<ReferenceCheck>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Drop for ScopedCheck {
    fn drop(&mut self) {
        self.0.is_cancelled.store(true, Ordering::Relaxed);
    }
}
