//! Measures how a site's constraints, sensors and reward respond to its actions.
//!
//! An *event* is a change of an action that neither the observations nor a daily schedule explain. Events are the
//! instrument, so a controller or an operator that reacts to the constraint does not bias its gain.

use std::collections::BTreeMap;
use std::f64::consts::TAU;

use nalgebra::{DMatrix, DVector};
use pessimist_stats::{compute_mean, compute_quantile, compute_standard_deviation};
use pessimist_task::disclosure::{MIN_KNOWN_ROW_COUNT, clip_column, mark_selective_constraints};
use pessimist_task::{Log, Role, Task};
use serde::{Deserialize, Serialize};

use crate::calibration::Calibration;
use crate::curve::list_terms;
use crate::lag::Lag;
use crate::margin::{SoftSensor, list_measured_margins};
use crate::regression::{Design, select_rows};
use crate::sample::Sample;

/// The least size of an event, as a fraction of the action's range.
const MIN_EVENT_FRACTION: f32 = 0.004;
/// The size of an outlying change, as a multiple of the 90th percentile. If there are [`MIN_EVENT_COUNT`] outliers,
/// only they are events.
const OUTLIER_FACTOR: f32 = 4.0;
/// The relative tolerance within which a change must recur on the previous or the next day to count as scheduled.
const SCHEDULE_TOLERANCE: f32 = 0.3;
/// The number of events that the measurement of an action's effects needs.
const MIN_EVENT_COUNT: usize = 12;
/// The most events of one action that are used.
const MAX_EVENT_COUNT: usize = 4000;
/// The number of rows to which the disturbances' effects are fitted.
const REGRESSION_ROW_COUNT: usize = 12_000;
/// The ridge penalty of this module's regressions.
const RIDGE: f64 = 1e-4;
/// The least and the most steps for which a response is followed. Between them, the task's horizon applies. Short runs
/// of a log lower it.
const HORIZON_RANGE: [f64; 2] = [160.0, 256.0];
/// The number of horizons over which the reward is averaged, so that filling or emptying a storage counts for little.
const REWARD_HORIZON_COUNT: usize = 2;
/// The number of final time offsets after an event at which its persistence is measured.
const LATE_OFFSET_COUNT: usize = 3;
/// The fraction of an event that must remain at those time offsets for the response to count as lasting.
const MIN_PERSISTENCE: f64 = 0.3;
/// The number of steps over which a ramp limit may spread an event.
const RAMP_STEP_COUNT: usize = 4;
/// The longest dead time that is searched, in steps.
const MAX_DELAY: u16 = 64;
/// The number of periods within which errors are summed for a standard error, since the responses to nearby events
/// overlap.
const PERIOD_COUNT: usize = 32;
const DAY_MICROSECONDS: i64 = 86_400_000_000;

/// A quantity that may respond to the actions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outcome {
    /// In multiples of the site's mean absolute reward, and averaged over several horizons.
    Reward,
    /// The constraint's value, or its logarithm for a capacity.
    Constraint(usize),
    /// The observation, or its logarithm if the task's range has no negative values.
    Observation(usize),
    /// The source of the constraint's soft sensor, on the scale of [`Self::Constraint`].
    Source(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Effect {
    pub action_index: usize,
    pub outcome: Outcome,
    /// The lasting change of the outcome per unit of the action.
    pub gain: f32,
    pub standard_error: f32,
    /// The larger magnitude of the gains at the lower and the higher half of the action's values, with its sign.
    pub max_gain: f32,
    pub lag: Lag,
    /// The standard deviation of the logged action.
    pub action_scale: f32,
}

impl Effect {
    pub fn compute_statistic(&self) -> f32 {
        self.gain.abs() / self.standard_error.max(f32::MIN_POSITIVE)
    }
}

/// What a site uploads for the fleet's constraint critics. It holds no logged value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteEffects {
    pub(crate) effects: Vec<Effect>,
    /// By the index of each measured constraint with a soft sensor.
    pub(crate) calibrations: BTreeMap<usize, Calibration>,
}

impl SiteEffects {
    /// Returns whether these effects show that the site has the sensor of the constraint `index`.
    pub(crate) fn measures_constraint(&self, index: usize) -> bool {
        self.calibrations.contains_key(&index)
            || self.effects.iter().any(|effect| effect.outcome == Outcome::Constraint(index))
    }

    pub fn from_log(task: &Task, log: &Log) -> Self {
        if task.constraints.is_empty() || log.count_rows() < MIN_EVENT_COUNT {
            return Self::default();
        }
        let sample = &Sample::from_log(task, log);
        let (outcomes, series): (Vec<_>, Vec<_>) = list_outcomes(sample).into_iter().unzip();
        let actions = (0..log.action_count).map(|index| sample.copy_action(index));
        let mut actions = remove_disturbances(sample, actions.chain(series).collect());
        let series = actions.split_off(log.action_count);
        let innovations = compute_innovations(sample);
        let mut effects = Vec::new();
        for (action_index, sizes) in innovations.iter().enumerate() {
            let Some(events) = Events::new(sample, sizes, action_index, &actions) else { continue };
            for (&outcome, series) in outcomes.iter().zip(&series) {
                let effect = events.fit_response(series, outcome);
                effects.extend((effect.gain + effect.standard_error + effect.max_gain).is_finite().then_some(effect));
            }
        }
        let measure_calibration = |index: usize| {
            let responses = effects.iter().filter(|effect| effect.outcome == Outcome::Constraint(index));
            let clearest =
                responses.max_by(|left, right| left.compute_statistic().total_cmp(&right.compute_statistic()));
            let lag = clearest.map(|effect| effect.lag).filter(|lag| !lag.is_immediate());
            Some((index, SoftSensor::from_sample(sample, index)?.measure_calibration(sample, lag)?))
        };
        Self { calibrations: (0..task.constraints.len()).filter_map(measure_calibration).collect(), effects }
    }
}

pub fn is_logarithmic(task: &Task, observation_index: usize) -> bool {
    task.observations[observation_index].min >= 0.0
}

/// Returns the series of [`Outcome::Observation`].
pub fn read_sensor(sample: &Sample, index: usize) -> Vec<f32> {
    let mut values = sample.copy_observation(index);
    if is_logarithmic(sample.task, index) {
        let floor = 0.05 * compute_mean(values.iter().copied());
        values.iter_mut().for_each(|value| *value = value.max(floor).ln());
    }
    values
}

fn list_outcomes(sample: &Sample) -> Vec<(Outcome, Vec<f32>)> {
    let Sample { task, log } = sample;
    let reward_scale = compute_mean(log.rewards.iter().map(|reward| reward.abs())).max(f32::MIN_POSITIVE);
    let mut outcomes = vec![(Outcome::Reward, log.rewards.iter().map(|reward| reward / reward_scale).collect())];
    for index in 0..task.constraints.len() {
        outcomes.extend(
            SoftSensor::from_sample(sample, index).map(|sensor| (Outcome::Source(index), sensor.list_scaled_sources())),
        );
        let Some(margin) = list_measured_margins(sample, index).into_iter().flatten().next() else { continue };
        outcomes.push((
            Outcome::Constraint(index),
            margin.values.iter().map(|&value| margin.bound.scale_margin(value)).collect(),
        ));
    }
    // Otherwise one row could determine an uploaded effect. The limits still see every violation.
    let is_selective = mark_selective_constraints(task);
    for (outcome, values) in &mut outcomes {
        let (Outcome::Constraint(index) | Outcome::Source(index)) = *outcome else { continue };
        if values.iter().filter(|value| value.is_finite()).count() < MIN_KNOWN_ROW_COUNT {
            values.fill(0.0);
        } else if is_selective[index] {
            clip_column(values, 1, 0);
        }
    }
    for index in sample.list_varying_observations() {
        if task.observations[index].role != Some(Role::Disturbance) {
            outcomes.push((Outcome::Observation(index), read_sensor(sample, index)));
        }
    }
    outcomes
}

/// Subtracts what the declared disturbances, their history and the time of day explain, which only reduces noise.
/// An unknown value repeats the previous one.
fn remove_disturbances(sample: &Sample, mut series: Vec<Vec<f32>>) -> Vec<Vec<f32>> {
    for values in &mut series {
        let mut last_value = values.iter().copied().find(|value| value.is_finite()).unwrap_or(0.0);
        for value in values {
            last_value = if value.is_finite() { *value } else { last_value };
            *value = last_value;
        }
    }
    let mut disturbances = sample.list_varying_observations();
    disturbances.retain(|&index| sample.task.observations[index].role == Some(Role::Disturbance));
    let terms = list_terms(sample, &disturbances);
    let list_features = || {
        let curves = terms.iter().map(|term| term.compute_series(sample));
        let averages = disturbances.iter().flat_map(|&index| {
            let values = sample.copy_observation(index);
            [4, 16, 64, 256]
                .map(|time_constant| Lag { delay: 0, time_constant }.simulate_response(sample, &values, 0.0))
        });
        let harmonics = (0..8).map(|index| {
            let compute_value = |time: &i64| {
                let phase = time.rem_euclid(DAY_MICROSECONDS) as f64 / DAY_MICROSECONDS as f64;
                ((TAU * (f64::from(1 + index / 2) * phase + 0.25 * f64::from(index % 2))) as f32).sin()
            };
            sample.log.timestamps.iter().map(compute_value).collect()
        });
        curves.chain(averages).chain(harmonics)
    };
    let rows = sample.spread_rows(REGRESSION_ROW_COUNT, 0);
    subtract_fits(&rows, list_features, &mut series);
    series
}

/// Fits each of `series` to the features at `rows`, and subtracts the fit at all rows.
fn subtract_fits<I: Iterator<Item = Vec<f32>>>(rows: &[usize], list_features: impl Fn() -> I, series: &mut [Vec<f32>]) {
    let design = Design::from_columns(rows.len(), list_features().map(|feature| select_rows(&feature, rows)));
    let targets = DMatrix::from_fn(rows.len(), series.len(), |row, column| series[column][rows[row]].into());
    let coefficients = design.fit_targets(&targets, RIDGE);
    let fits: Vec<_> =
        coefficients.column_iter().map(|column| design.convert_coefficients(column.as_slice())).collect();
    for (values, (_, intercept)) in series.iter_mut().zip(&fits) {
        values.iter_mut().for_each(|value| *value -= *intercept as f32);
    }
    // The features are computed again, so that only one is in memory.
    for (index, feature) in list_features().enumerate() {
        for (values, (weights, _)) in series.iter_mut().zip(&fits) {
            let weight = weights[index] as f32;
            values.iter_mut().zip(&feature).for_each(|(value, feature)| *value -= weight * feature);
        }
    }
}

fn compute_differences(sample: &Sample, values: &[f32]) -> Vec<f32> {
    let mut differences = vec![0.0; values.len()];
    sample.list_runs().flat_map(|run| run.skip(1)).for_each(|row| differences[row] = values[row] - values[row - 1]);
    differences
}

/// Returns each action's changes, less what the observations' changes explain. It is 0 where the action is constant.
fn compute_innovations(sample: &Sample) -> Vec<Vec<f32>> {
    let changes: Vec<_> =
        (0..sample.log.action_count).map(|index| compute_differences(sample, &sample.copy_action(index))).collect();
    let (observations, mut innovations) = (sample.list_varying_observations(), changes.clone());
    let terms = list_terms(sample, &observations);
    let list_features = || terms.iter().map(|term| compute_differences(sample, &term.compute_series(sample)));
    subtract_fits(&sample.spread_rows(2 * REGRESSION_ROW_COUNT, 1), list_features, &mut innovations);
    for (innovation, change) in innovations.iter_mut().flatten().zip(changes.iter().flatten()) {
        *innovation = innovation.clamp(change.min(0.0), change.max(0.0));
    }
    innovations
}

/// One action's events, and its own course after them.
struct Events<'a> {
    action_index: usize,
    action_scale: f32,
    rows: Vec<usize>,
    /// The end of each event's run.
    end_rows: Vec<usize>,
    /// 1 for the events at the higher half of the action's values, and otherwise 0.
    is_high: DVector<f64>,
    sizes: DMatrix<f64>,
    /// What the instrument must not correlate with, apart from the outcome's own level.
    controls: Vec<Vec<f32>>,
    /// Responses are measured these numbers of steps after an event.
    offsets: Vec<usize>,
    action: &'a [f32],
    /// For each time constant, the action's response without a delay.
    responses: Vec<(u16, Vec<f32>)>,
}

impl<'a> Events<'a> {
    fn new(sample: &Sample, sizes: &[f32], action_index: usize, actions: &'a [Vec<f32>]) -> Option<Self> {
        let (action, timestamps) = (&actions[action_index], &sample.log.timestamps);
        let longest_run = sample.list_runs().map(|run| run.len()).max().unwrap_or(0);
        let horizon = (1.0 - sample.task.discount).recip().clamp(HORIZON_RANGE[0], HORIZON_RANGE[1]) as usize;
        let horizon = horizon.min(longest_run / 3).max(2 * RAMP_STEP_COUNT);
        let day_step_count = (DAY_MICROSECONDS as f64 * 1e-6 / sample.task.step_seconds).round() as usize;
        let is_scheduled = |row: usize| {
            [row.wrapping_sub(day_step_count), row + day_step_count].into_iter().any(|other| {
                timestamps.get(other).is_some_and(|time| time.abs_diff(timestamps[row]) < 2 * DAY_MICROSECONDS as u64)
                    && other != row
                    && (sizes[other] - sizes[row]).abs() < SCHEDULE_TOLERANCE * sizes[row].abs()
            })
        };
        // The rare large changes are the manual ones, and the others a fit's errors. A dither has no such outliers.
        let min_size = MIN_EVENT_FRACTION * sample.get_action_range(action_index);
        let outlier_size = OUTLIER_FACTOR * compute_quantile(sizes.iter().map(|size| size.abs()), 0.9);
        let outlier_count =
            (0..sizes.len()).filter(|&row| sizes[row].abs() > outlier_size.max(min_size) && !is_scheduled(row)).count();
        let min_size = if outlier_count >= MIN_EVENT_COUNT { outlier_size.max(min_size) } else { min_size };
        let max_delay = MAX_DELAY.min(horizon as u16 / 2);
        let rows =
            sample.list_runs().flat_map(|run| run.start + 1 + usize::from(max_delay)..run.end.saturating_sub(horizon));
        let mut rows: Vec<usize> = rows.filter(|&row| sizes[row].abs() > min_size && !is_scheduled(row)).collect();
        rows.sort_by(|&left, &right| sizes[right].abs().total_cmp(&sizes[left].abs()));
        rows.truncate(MAX_EVENT_COUNT);
        rows.sort_unstable();
        if rows.len() < MIN_EVENT_COUNT {
            return None;
        }
        // An operator may change several setpoints at once, and a ramp spreads a change over several steps.
        let others = actions.iter().enumerate().filter(|&(index, _)| index != action_index);
        let list_changes =
            |values: &[f32]| rows.iter().map(|&row| values[row + RAMP_STEP_COUNT] - values[row - 1]).collect();
        let mut controls: Vec<Vec<f32>> = others.map(|(_, values)| list_changes(values)).collect();
        let levels = select_rows(&sample.copy_action(action_index), &rows);
        let median_level = compute_quantile(levels.iter().copied(), 0.5);
        controls.push(rows.iter().map(|&row| action[row - 1]).collect());
        let simulate_response =
            |time_constant| (time_constant, Lag { delay: 0, time_constant }.simulate_response(sample, action, 0.0));
        Some(Self {
            sizes: DMatrix::from_iterator(rows.len(), 1, rows.iter().map(|&row| sizes[row].into())),
            action_index,
            action_scale: compute_standard_deviation(&sample.copy_action(action_index)),
            is_high: DVector::from_iterator(rows.len(), levels.iter().map(|&level| f64::from(level > median_level))),
            controls,
            end_rows: rows.iter().map(|&row| sample.log.find_segment(row).end_row).collect(),
            offsets: list_powers_of_two(horizon as u16 - 1).skip(1).map(usize::from).chain([horizon]).collect(),
            responses: list_powers_of_two(horizon as u16 / 2).map(simulate_response).collect(),
            rows,
            action,
        })
    }

    fn fit_response(&self, values: &[f32], outcome: Outcome) -> Effect {
        let is_averaged = outcome == Outcome::Reward;
        // A reward already includes the effect of its row's action.
        let levels = self.rows.iter().map(|&row| values[row - usize::from(is_averaged)]).collect();
        let design = Design::from_columns(self.rows.len(), self.controls.iter().cloned().chain([levels]));
        let instrument = design.compute_residuals(self.sizes.clone(), RIDGE).column(0).into_owned();
        let horizon = self.offsets[self.offsets.len() - 1];
        let create_effect = |inputs: &DMatrix<f64>, outputs: &DMatrix<f64>, weights: &DVector<f64>, lag: Lag| {
            let (gain, standard_error) = estimate_gain(&instrument, inputs, outputs, weights);
            let high_instrument = instrument.component_mul(&self.is_high);
            let halves = [&instrument - &high_instrument, high_instrument]
                .map(|half| estimate_gain(&half, inputs, outputs, weights));
            // A half counts only as far as it exceeds the whole by more than half of its error.
            let factor = halves.iter().map(|(half, error)| half / gain - 0.5 * error / gain.abs()).fold(1.0, f64::max);
            let [gain, standard_error, max_gain] = [gain, standard_error, factor * gain].map(|value| value as f32);
            Effect {
                action_index: self.action_index,
                outcome,
                gain,
                standard_error,
                max_gain,
                lag,
                action_scale: self.action_scale,
            }
        };
        if is_averaged {
            let [inputs, outputs] = [self.action, values].map(|values| {
                let compute_change = |event: usize, _| {
                    let (row, end_row) = (self.rows[event], self.end_rows[event]);
                    let later_values = values[row..end_row].iter().take(REWARD_HORIZON_COUNT * horizon);
                    f64::from(compute_mean(later_values.copied()) - values[row - 1])
                };
                DMatrix::from_fn(self.rows.len(), 1, compute_change)
            });
            let [inputs, outputs] = [inputs, outputs].map(|changes| design.compute_residuals(changes, RIDGE));
            return create_effect(&inputs, &outputs, &DVector::repeat(1, 1.0), Lag::default());
        }
        let list_changes = |values: &[f32], delay: u16| {
            DMatrix::from_fn(self.rows.len(), self.offsets.len(), |event, index| {
                let row = self.rows[event] - usize::from(delay);
                f64::from(values[row + self.offsets[index]] - values[row])
            })
        };
        let outputs = design.compute_residuals(list_changes(values, 0), RIDGE);
        let weights = outputs.row_variance_tr().map(|variance| (variance + f64::MIN_POSITIVE.sqrt()).recip());
        let output_responses = outputs.tr_mul(&instrument).component_mul(&weights);
        // A response may start in the other direction, so its end decides the sign, if the action's change lasts.
        let sum_late_changes =
            |changes: &DMatrix<f64>| changes.tr_mul(&instrument).iter().rev().take(LATE_OFFSET_COUNT).sum::<f64>();
        let late_actions = DMatrix::from_fn(self.rows.len(), self.offsets.len(), |event, index| {
            f64::from(self.action[self.rows[event] + self.offsets[index] - 1] - self.action[self.rows[event] - 1])
        });
        let is_lasting =
            sum_late_changes(&late_actions) > MIN_PERSISTENCE * LATE_OFFSET_COUNT as f64 * instrument.norm_squared();
        let late_response = f64::from(is_lasting) * sum_late_changes(&outputs);
        let mut best = (f64::MIN, Lag::default(), &self.responses[0].1);
        for (time_constant, response) in &self.responses {
            for delay in list_powers_of_two(MAX_DELAY.min(horizon as u16 / 2)) {
                let responses = list_changes(response, delay).tr_mul(&instrument);
                let explained =
                    responses.dot(&output_responses).powi(2) / responses.map(|value| value * value).dot(&weights);
                if explained > best.0 && responses.dot(&output_responses) * late_response >= 0.0 {
                    best = (explained, Lag { delay, time_constant: *time_constant }, response);
                }
            }
        }
        let inputs = design.compute_residuals(list_changes(best.2, best.1.delay), RIDGE);
        create_effect(&inputs, &outputs, &weights, best.1)
    }
}

/// Returns 0, and the powers of two up to `max`.
fn list_powers_of_two(max: u16) -> impl Iterator<Item = u16> {
    std::iter::successors(Some(0), |&value| Some((2 * value).max(1))).take_while(move |&value| value <= max)
}

/// Returns the instrumental-variable estimate of `outputs = gain * inputs` and its cluster-robust standard error.
/// The matrices have a row for each event, and `weights` has an entry for each column.
fn estimate_gain(
    instrument: &DVector<f64>,
    inputs: &DMatrix<f64>,
    outputs: &DMatrix<f64>,
    weights: &DVector<f64>,
) -> (f64, f64) {
    let direction = inputs.tr_mul(instrument).component_mul(weights);
    let [inputs, outputs] = [inputs, outputs].map(|values| (values * &direction).component_mul(instrument));
    let gain = outputs.sum() / inputs.sum();
    let errors = outputs - gain * &inputs;
    let periods = errors.as_slice().chunks(errors.len().div_ceil(PERIOD_COUNT));
    let variance: f64 = periods.map(|errors| errors.iter().sum::<f64>().powi(2)).sum();
    // The controls, the gain and the lag take about this many degrees of freedom.
    let correction = errors.len() as f64 / (errors.len() - MIN_EVENT_COUNT * 2 / 3) as f64;
    (gain, (correction * variance).sqrt() / inputs.sum().abs())
}
