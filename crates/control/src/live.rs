//! The live step that `control` and `advise --live` share: complete the row, decide, and record the candidate's use.

use std::path::Path;

use jiff::Timestamp;
use pessimist_import::{Row, RowReader};
use pessimist_site_store::{LeaseCheck, SiteConfig, UsageRecorder};
use pessimist_supervisor::{AdvisorOptions, Decision, JournaledAdvisor};
use pessimist_task::Task;
use pessimist_types::PlantMode;

use crate::recorder::Violation;

pub(crate) const NOT_RUNNING_REASON: &str = "the plant is not running";

/// What a front end knows about the step that a row ends.
pub(crate) enum PreviousStep<'a> {
    /// The row of a feed reports that step's setpoints and reward, even if the step had no row.
    Reported,
    Polled {
        /// False if the polls at the two ends of the step were not one step apart.
        is_reward_measurable: bool,
        /// The violation that a poll found during the step.
        violation: Option<&'a Violation>,
    },
}

/// The first row of a step, with what only the front end knows about it.
pub(crate) struct LiveStep<'a> {
    pub row: Row,
    /// Why the row must get no advice. It takes precedence over the row's own problem.
    pub fault: Option<String>,
    pub previous_step: PreviousStep<'a>,
    pub timing: StepTiming,
}

#[derive(Clone, Copy)]
pub(crate) enum StepTiming {
    /// The row arrives at this time, and the plant may apply its advice.
    Enabled(Timestamp),
    /// The row arrives at this time while the plant takes no advice. The decision is a preview.
    Disabled(Timestamp),
    /// The rows are the clock, as in a simulation.
    Simulated,
}

/// A site's advisor under its lease and its trial.
pub(crate) struct LiveAdvisor {
    pub advisor: JournaledAdvisor,
    usage: UsageRecorder,
    pub mode: PlantMode,
}

impl LiveAdvisor {
    /// In shadow mode no trial runs.
    pub fn open_files(
        site: &SiteConfig,
        task: &Task,
        reader: &RowReader,
        policy_path: &Path,
        mode: PlantMode,
    ) -> anyhow::Result<Self> {
        let is_shadow = mode == PlantMode::Shadow;
        let trial = site.select_trial(task).filter(|_| !is_shadow);
        let options = AdvisorOptions { trial, supervisor: site.supervisor.clone(), is_shadow };
        let lease = LeaseCheck::new(site, policy_path);
        let advisor = JournaledAdvisor::open_files(task, reader, &options, policy_path)?;
        Ok(Self {
            advisor: advisor.with_lease_check(move || lease.find_problem()),
            usage: UsageRecorder::new(policy_path, mode),
            mode,
        })
    }

    /// `reader` has produced the step's row. [`Self::record_usage`] must follow.
    pub fn decide_step(&mut self, reader: &RowReader, step: LiveStep) -> Decision {
        let row = self.complete_row(reader, step.row, step.fault, step.previous_step);
        match step.timing {
            StepTiming::Enabled(now) => self.advisor.decide_row_at(&row, now),
            StepTiming::Disabled(now) => self.advisor.preview_row_at(&row, now),
            StepTiming::Simulated => self.advisor.decide_row(&row),
        }
    }

    /// Records whether the latest decision gave the plant setpoints, and for how many seconds those of the step before
    /// were in force in control mode.
    pub fn record_usage(&mut self, has_setpoints: bool, control_seconds: f64) {
        self.usage.record_step(self.advisor.get_advisor(), has_setpoints, control_seconds);
    }

    /// The only function that edits a row between its reader and the advisor.
    pub fn complete_row(
        &self,
        reader: &RowReader,
        mut row: Row,
        fault: Option<String>,
        previous_step: PreviousStep,
    ) -> Row {
        match previous_step {
            PreviousStep::Reported => fill_previous_step(&mut row),
            PreviousStep::Polled { is_reward_measurable, violation } => {
                if !is_reward_measurable {
                    row.previous_reward = f32::NAN;
                }
                if let Some(violation) = violation {
                    restore_violation(&mut row, violation);
                }
            }
        }
        let unconfirmed_key = (self.mode == PlantMode::Control).then(|| reader.find_unconfirmed_key()).flatten();
        let format_request =
            |key| format!("{key} is only proposed; confirm it with check-log --write-signals, and restart");
        Row { problem: fault.or(row.problem).or(unconfirmed_key.map(format_request)), ..row }
    }
}

/// Sets the previous step's unknown setpoints and reward to those that `row` arrived with.
fn fill_previous_step(row: &mut Row) {
    for index in 0..row.action.len() {
        if row.action[index].is_finite() && row.previous_action[index].is_nan() {
            (row.previous_action[index], row.previous_action_bases[index]) =
                (row.action[index], row.action_bases[index]);
        }
    }
    if row.previous_reward.is_nan() {
        row.previous_reward = row.reward;
    }
}

/// The plant's own controller or a trip may have ended `violation` before `row`, and the policy would repeat it.
fn restore_violation(row: &mut Row, violation: &Violation) {
    if row.violation.is_some() && row.is_running || row.constraints.len() != violation.constraints.len() {
        return;
    }
    row.violation = Some(violation.description.clone());
    row.constraints = violation.constraints.iter().map(|value| value.unwrap_or(f32::NAN)).collect();
    // The plant was running during the violation. The row still gets no advice.
    if !std::mem::replace(&mut row.is_running, true) {
        row.problem.get_or_insert(NOT_RUNNING_REASON.into());
        row.previous_reward = f32::NAN;
    }
}
