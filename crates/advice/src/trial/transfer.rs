//! Carries what a trial has measured into the next site policy, which has no barrier and must hold in every season.

use std::collections::BTreeMap;

use pessimist_nn::Matrix;
use pessimist_safety::SiteModel;
use pessimist_task::{Log, Task};

use super::{OwnRows, TrialConfig, TrialState};
use crate::MeasuredSavings;

const MAX_ROW_COUNT: usize = 20_000;

/// The fraction of a logged margin that the offsets may use.
const MARGIN_FRACTION: f64 = 0.85;

/// Fits the model of a site that has a `[trial]`. If the trial measured a saving, site policies keep its offsets.
pub fn fit_trial_model(
    config: &TrialConfig,
    state: Option<&TrialState>,
    site_id: &str,
    task: &Task,
    log: &Log,
) -> Result<SiteModel, pessimist_safety::Error> {
    let own_rows = OwnRows::from_log(config, site_id, task, log);
    let is_own_row = |series: &str, time| {
        state
            .and_then(|state| state.find_assignment(series, time))
            .map_or_else(|| own_rows.contains_row(series, time), |(is_policy, _)| !is_policy)
    };
    let mut model = SiteModel::from_trial_log(task, log, &is_own_row)?;
    let has_saving = |state: &&TrialState| {
        let savings = MeasuredSavings::from_log(log, state);
        savings.is_some_and(|savings| savings.percent.lower > 0.0)
    };
    if let Some(state) = state.filter(|state| state.task_hash == task.compute_hash()).filter(has_saving) {
        let [observations, offsets] = list_offsets(state, task, log, is_own_row);
        model.set_trial_offsets(&observations, &offsets);
    }
    Ok(model)
}

/// Returns states of the plant's own operation, and the trial's deviations as far as the margins logged there allow.
fn list_offsets(state: &TrialState, task: &Task, log: &Log, is_own_row: impl Fn(&str, i64) -> bool) -> [Matrix; 2] {
    let find_constraint = |name: &String| log.constraints.iter().find(|logged| &logged.name == name);
    let constraints: Vec<_> = task.constraints.iter().map(|constraint| find_constraint(&constraint.name)).collect();
    let list_margins = |row: usize| -> Vec<f32> {
        let pairs = constraints.iter().map(|logged| {
            logged.map_or([f32::NAN; 2], |logged| [logged.values[row] - logged.min, logged.max - logged.values[row]])
        });
        pairs.flatten().collect()
    };
    let block_step_count = (state.schedule.block_microseconds / state.step_microseconds) as usize;
    let visited_ranges: BTreeMap<_, _> =
        state.series.iter().map(|(name, series)| (name, series.list_visited_ranges(&state.observations))).collect();
    let (mut observations, mut offsets) = (Vec::new(), Vec::new());
    for row in (0..log.count_rows()).step_by(log.count_rows().div_ceil(MAX_ROW_COUNT) | 1) {
        let segment = log.find_segment(row);
        let name = &log.series_names[segment.series_index];
        let Some(series) = state.series.get(name) else { continue };
        let later_rows = row + 1..segment.end_row.min(row + series.search.count_delay_steps(block_step_count));
        let get_time =
            |row: usize| segment.start_microseconds + (row - segment.start_row) as i64 * state.step_microseconds;
        let is_own =
            !later_rows.is_empty() && [row, later_rows.end].into_iter().all(|row| is_own_row(name, get_time(row)));
        if !is_own {
            continue;
        }
        let observation = log.get_observation(row);
        let is_visited = visited_ranges[name].iter().all(|(index, range)| range.contains(&observation[*index]));
        let mut deviations = series.search.extrapolate_deviations(&state.observations, observation, is_visited);
        let append_cliffs =
            |row| list_margins(row).into_iter().chain(series.cliffs.list_margins(log.get_observation(row))).collect();
        let margins: Vec<Vec<f32>> = later_rows.step_by(3).map(append_cliffs).collect();
        // Delayed actions get the margin first, as in the trial.
        for is_immediate in [false, true] {
            for (index, response) in series.search.margin_responses.iter().enumerate().take(margins[0].len()) {
                let lookahead = if is_immediate { 1 } else { margins.len() };
                let margin =
                    margins[..lookahead].iter().map(|margins| f64::from(margins[index])).fold(f64::NAN, f64::min);
                let get_effect = |action: usize| (-response.steady_sensitivities[action] * deviations[action]).max(0.0);
                let (actions, others): (Vec<_>, Vec<_>) = (0..deviations.len())
                    .filter(|&action| get_effect(action) > 0.0)
                    .partition(|&action| response.is_immediate(action) == is_immediate);
                let sum_effects = |actions: &[usize]| actions.iter().map(|&action| get_effect(action)).sum::<f64>();
                let available = MARGIN_FRACTION * margin - f64::from(is_immediate) * sum_effects(&others);
                let factor = (available.max(0.0) / sum_effects(&actions)).min(1.0);
                actions.into_iter().for_each(|action| deviations[action] *= factor);
            }
        }
        observations.extend(log.get_observation(row));
        offsets.extend(deviations.into_iter().map(|deviation| deviation as f32));
    }
    let row_count = offsets.len() / log.action_count;
    [
        Matrix::from_vec(row_count, log.observation_count, observations),
        Matrix::from_vec(row_count, log.action_count, offsets),
    ]
}
