//! Fits a site's model to a log in which a policy may have acted.

use pessimist_safety::SiteModel;
use pessimist_task::{Log, Task};

use crate::calibration::{Calibration, METADATA_KEY};
use crate::trial::list_record_names;
use crate::{OwnRows, SupervisorState, TrialConfig, TrialState};

/// What tells the rows of the plant's own controller from a policy's.
#[derive(Clone, Copy)]
pub struct AdviceHistory<'a> {
    pub trial: Option<&'a TrialConfig>,
    pub trial_state: Option<&'a TrialState>,
    pub supervisor_state: &'a SupervisorState,
}

impl AdviceHistory<'_> {
    /// The site policies of the returned model carry the supervisor's calibration.
    pub fn fit_site_model(self, site_id: &str, task: &Task, log: &Log) -> Result<SiteModel, pessimist_safety::Error> {
        let reserved_rows = self.trial.map(|config| OwnRows::from_log(config, site_id, task, log));
        let is_own_row = |series: &str, time: i64| {
            let assignment = self.trial_state.and_then(|state| state.find_log_assignment(log, series, time));
            let is_reserved = || reserved_rows.as_ref().is_none_or(|rows| rows.contains_row(series, time));
            !list_record_names(log, series).any(|name| self.supervisor_state.is_advised(name, time))
                && assignment.map_or_else(is_reserved, |(is_policy, _)| !is_policy)
        };
        let mut model = SiteModel::from_trial_log(task, log, &is_own_row)?;
        let mut own_rows = Vec::new();
        for segment in &log.segments {
            let rows = segment.start_row..segment.end_row - 1;
            own_rows.extend(rows.filter(|&row| {
                !log.has_policy_action(row) && is_own_row(&log.series_names[segment.series_index], log.timestamps[row])
            }));
        }
        if !own_rows.is_empty() {
            let calibration = Calibration::from_log(task, log, &own_rows, &model);
            model.metadata.insert(METADATA_KEY.into(), calibration.to_json());
        }
        Ok(model)
    }
}

/// [`AdviceHistory::fit_site_model`] with the states that are stored beside `policy_path`.
pub fn fit_site_model(
    trial: Option<&TrialConfig>,
    policy_path: &std::path::Path,
    site_id: &str,
    task: &Task,
    log: &Log,
) -> Result<SiteModel, pessimist_safety::Error> {
    let load_states = || {
        let (trial_state, state) = (TrialState::load_file(policy_path)?, SupervisorState::load_file(policy_path)?);
        anyhow::Ok((state.complete_trial(trial_state), state))
    };
    let (trial_state, supervisor_state) =
        &load_states().map_err(|error| pessimist_safety::Error::Invalid(format!("{error:#}")))?;
    AdviceHistory { trial, trial_state: trial_state.as_ref(), supervisor_state }.fit_site_model(site_id, task, log)
}
