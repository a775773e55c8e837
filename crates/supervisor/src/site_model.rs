//! Fits a site's model to a log in which a policy may have acted.

use pessimist_site_policy::{ActionSource, SiteModel};
use pessimist_task::{Log, Task};

use crate::calibration::{Calibration, METADATA_KEY};
use crate::standalone::{LOG_END_KEY, StandalonePeriods};
use crate::{OwnRows, SavingsEstimator, SupervisorState, TrialAssignments, TrialConfig, TrialSource, TrialState};

/// What tells the rows of the plant's own controller from a policy's.
#[derive(Clone, Copy)]
pub struct AdviceHistory<'a> {
    pub trial: Option<&'a TrialConfig>,
    pub trial_state: Option<&'a TrialState>,
    pub supervisor_state: &'a SupervisorState,
}

impl AdviceHistory<'_> {
    /// The site policies of the returned model carry the supervisor's calibration.
    pub fn fit_site_model(
        self,
        site_id: &str,
        task: &Task,
        log: &Log,
    ) -> Result<SiteModel, pessimist_site_policy::Error> {
        fit_own_rows(task, log, &self.create_row_test(site_id, task, log), &StandalonePeriods::default())
    }

    /// Returns whether the records leave a row, given by its series and time, to the own controller.
    fn create_row_test(self, site_id: &str, task: &Task, log: &Log) -> impl Fn(&str, i64) -> bool {
        let reserved_rows = self.trial.map(|config| OwnRows::from_log(config, site_id, task, log));
        let trial = self.trial_state.map(|state| (state, state.match_names(log)));
        let advised_names = self.supervisor_state.match_names(log);
        move |series: &str, time: i64| {
            let assignment = trial.as_ref().and_then(|(state, names)| state.find_log_assignment(names, series, time));
            let is_reserved = || reserved_rows.as_ref().is_none_or(|rows| rows.contains_row(series, time));
            !advised_names.list_names(series).any(|name| self.supervisor_state.is_advised(name, time))
                && assignment.map_or_else(is_reserved, |(is_policy, _)| !is_policy)
        }
    }
}

fn fit_own_rows(
    task: &Task,
    log: &Log,
    is_unrecorded: &dyn Fn(&str, i64) -> bool,
    standalone: &StandalonePeriods,
) -> Result<SiteModel, pessimist_site_policy::Error> {
    let find_source = |series: &str, time: i64| match is_unrecorded(series, time) {
        false => ActionSource::Supervisor,
        true if standalone.contains_row(series, time) => ActionSource::PolicyFile,
        true => ActionSource::OwnController,
    };
    let is_own_row = |series: &str, time: i64| find_source(series, time) == ActionSource::OwnController;
    let mut model = SiteModel::from_trial_log(task, log, &find_source)?;
    let mut own_rows = Vec::with_capacity(log.count_rows());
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
    model.metadata.extend(log.timestamps.iter().max().map(|time| (LOG_END_KEY.into(), time.to_string())));
    Ok(model)
}

/// [`AdviceHistory::fit_site_model`] with the states that are stored beside `policy_path`, and without the rows in
/// which the file there has acted by itself. It vetoes all policies if the trial has undersupplied the site.
pub fn fit_site_model(
    trial: Option<&TrialConfig>,
    policy_path: &std::path::Path,
    site_id: &str,
    task: &Task,
    log: &Log,
) -> Result<SiteModel, pessimist_site_policy::Error> {
    let load_states = || {
        let (trial_state, state) = (TrialState::load_file(policy_path)?, SupervisorState::load_file(policy_path)?);
        anyhow::Ok((state.complete_trial(trial_state), state))
    };
    let convert_error = |error: anyhow::Error| pessimist_site_policy::Error::Invalid(format!("{error:#}"));
    let (trial_state, supervisor_state) = &load_states().map_err(convert_error)?;
    let is_unrecorded = AdviceHistory { trial, trial_state: trial_state.as_ref(), supervisor_state }
        .create_row_test(site_id, task, log);
    let standalone = StandalonePeriods::update_file(policy_path, task, log, &is_unrecorded).map_err(convert_error)?;
    let mut model = fit_own_rows(task, log, &is_unrecorded, &standalone)?;
    // A reward may pay for undersupply, which without the constraints' sensors only the trial's random blocks show.
    if log.constraints.len() < task.constraints.len().max(1) {
        let source = TrialSource { config: trial, policy_path, site_id: Some(site_id), start: None };
        let assignments = TrialAssignments::load_files(source, task, log).map_err(convert_error)?;
        if let Some(error) = assignments.and_then(|blocks| SavingsEstimator::find_undersupply(log, &blocks)) {
            model.veto_policies(error.to_string());
        }
    }
    Ok(model)
}
