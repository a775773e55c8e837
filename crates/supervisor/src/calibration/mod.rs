//! How the plant behaves under its own controller. Each run fits it to the log and stores it in the site policy's
//! metadata, and the supervisor compares live rows with it. It never leaves the plant.

mod constraints;
mod rates;
mod reference;
mod supplement;

use anyhow::Context;
pub(crate) use constraints::ConstraintProfile;
use pessimist_constraint::ConstraintCritic;
use pessimist_files::{decode_versioned, encode_versioned};
use pessimist_nn::Matrix;
use pessimist_site_policy::SiteModel;
use pessimist_stats::{compute_correlation, compute_quantile};
use pessimist_task::{Log, Signals, Task};
pub(crate) use reference::{CostReference, Residual};
use serde::{Deserialize, Serialize};
pub use supplement::supplement_calibration;
pub(crate) use supplement::{get_supplement_path, load_supplement};

use crate::sensors::SensorProfile;
use crate::settings::count_steps_per_hour;
use crate::trial::{ObservationScale, partition_observations};

pub(crate) const METADATA_KEY: &str = "pessimist.calibration";
const FORMAT_VERSION: u32 = 1;
/// Starts the last key of a calibration, whose indexes and bounds are used unchecked. Releases up to 0.4.0 wrote none.
const CHECKSUM_PREFIX: &str = ",\"checksum\":\"";
/// The most rows, evenly spaced, that a fit uses.
const SAMPLE_ROW_COUNT: usize = 20_000;
/// The number of newest rows from which the sensors' profiles are fitted.
const RECENT_ROW_COUNT: usize = 100_000;
/// The number of intervals into which the trust region's knots divide the logged operating conditions.
const CONDITION_COUNT: f64 = 6.0;
/// A disturbance counts as a price if its correlation with every controlled observation is below this value.
const MAX_PRICE_CORRELATION: f64 = 0.5;
/// The fraction of the own controller's offsets on each side that lie outside their usual range.
const USUAL_TAIL: f64 = 0.05;
/// The fraction of an observation's values on each side that lie outside its central range.
const CENTRAL_TAIL: f64 = 0.1;
/// The fraction of the values on each side that are ignored as outliers when their extremes are computed.
const EXTREME_TAIL: f64 = 0.005;
/// Offsets that span less than this fraction of the action's range do not show its effects.
const MIN_VARIATION_FRACTION: f64 = 0.015;

/// The default describes nothing, and stands in for a policy file without a calibration.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Calibration {
    pub reference: Option<CostReference>,
    pub axis: Option<ConditionAxis>,
    /// A copy of the policy's constraint critic, whose release brings the fleet's effects.
    #[serde(skip)]
    pub critic: ConstraintCritic,
    /// Whether the policy's cautious action relies on the critic's limits.
    #[serde(skip)]
    pub uses_limits: bool,
    /// One for each of the task's constraints.
    pub constraints: Vec<ConstraintProfile>,
    /// The observations and then the constraints.
    pub sensors: Vec<Option<SensorProfile>>,
    /// One for each action.
    pub own_offsets: Vec<OffsetRange>,
    /// For each action, whether the log has it.
    #[serde(default)]
    pub is_action_logged: Vec<bool>,
    /// [`Log::absent_columns`].
    #[serde(default)]
    pub absent_columns: Vec<String>,
    /// [`Log::signals`].
    #[serde(default)]
    pub signals: Signals,
    /// The index and the central range of each disturbance that, like a price, may change the reward but not the plant.
    pub prices: Vec<(usize, [f32; 2])>,
    #[serde(default)]
    pub own_rates: rates::OwnRates,
}

/// The disturbance that best tells the operating conditions apart.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ConditionAxis {
    observation_index: usize,
    origin: f64,
    knot_spacing: f64,
}

/// Bounds of the own controller's setpoints minus the baseline, which is their fit. Each pair contains 0.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OffsetRange {
    pub usual: [f64; 2],
    pub extremes: [f64; 2],
    /// The extremes of the logged setpoints themselves.
    #[serde(default)]
    pub setpoint_extremes: Option<[f64; 2]>,
}

impl ConditionAxis {
    pub fn find_position(&self, observation: &[f32]) -> f64 {
        ((f64::from(observation[self.observation_index]) - self.origin) / self.knot_spacing).clamp(-100.0, 100.0)
    }
}

impl Calibration {
    /// `own_rows` are the transitions of the plant's own controller, in ascending order. There must be at least one.
    pub fn from_log(task: &Task, log: &Log, own_rows: &[usize], model: &SiteModel) -> Self {
        let steps_per_hour = count_steps_per_hour(task.step_seconds);
        let rows = subsample_rows(own_rows);
        let copy_column =
            |index: usize| rows.iter().map(|&row| f64::from(log.get_observation(row)[index])).collect::<Vec<_>>();
        let columns: Vec<_> = (0..log.observation_count).map(copy_column).collect();
        let describe_observation = |index: usize| {
            let [min, max] = find_central_range(&columns[index], EXTREME_TAIL).map(|bound| bound as f32);
            let name = task.observations[index].name.clone();
            ObservationScale { name, is_disturbance: model.is_disturbance(index), min, max }
        };
        let scales: Vec<_> = (0..log.observation_count).map(describe_observation).collect();
        let (disturbances, controlled) = partition_observations(&scales);
        // A few recent rows with both a new price and, say, a fuller tank must not relate the two.
        let clip_column = |column: &Vec<f64>| {
            let [min, max] = find_central_range(column, CENTRAL_TAIL);
            column.iter().map(|value| value.max(min).min(max)).collect::<Vec<_>>()
        };
        let clipped: Vec<_> = columns.iter().map(clip_column).collect();
        let list_correlations = |index: usize| {
            controlled
                .iter()
                .map(|&other| compute_correlation(&clipped[index], &clipped[other]).abs())
                .collect::<Vec<_>>()
        };
        let influences = disturbances.iter().map(|&index| (index, list_correlations(index).iter().sum::<f64>()));
        let axis = influences.max_by(|left, right| left.1.total_cmp(&right.1)).map(|(index, _)| ConditionAxis {
            observation_index: index,
            origin: scales[index].min.into(),
            knot_spacing: f64::from(scales[index].max - scales[index].min) / CONDITION_COUNT,
        });
        let is_price = |&index: &usize| {
            scales[index].is_disturbance
                && axis.is_none_or(|axis| axis.observation_index != index)
                && list_correlations(index).iter().all(|&value| value < MAX_PRICE_CORRELATION)
        };
        let describe_price =
            |index: usize| (index, find_central_range(&columns[index], CENTRAL_TAIL).map(|bound| bound as f32));
        let recent_rows: Vec<_> = get_recent_rows(log).collect();
        let is_varied = |(index, range): (usize, &OffsetRange)| {
            let min_spread = MIN_VARIATION_FRACTION * f64::from(task.actions[index].max - task.actions[index].min);
            log.is_action_absent[index] || range.extremes[1] - range.extremes[0] > min_spread
        };
        let has_variation =
            describe_own_offsets(log, &subsample_rows(&recent_rows), model).iter().enumerate().all(is_varied);
        Self {
            critic: ConstraintCritic::default(),
            uses_limits: false,
            reference: CostReference::from_log(log, own_rows, &scales, steps_per_hour),
            axis,
            constraints: constraints::describe_constraints(
                task,
                log,
                &rows,
                &scales,
                has_variation.then_some(&disturbances),
                steps_per_hour,
            ),
            sensors: describe_sensors(task, log, &disturbances, steps_per_hour),
            own_offsets: describe_own_offsets(log, &rows, model),
            is_action_logged: log.is_action_absent.iter().map(|is_absent| !is_absent).collect(),
            absent_columns: log.absent_columns.clone(),
            signals: log.signals.clone(),
            prices: (0..scales.len()).filter(is_price).map(describe_price).collect(),
            own_rates: rates::OwnRates::from_log(log, own_rows, task.step_seconds, steps_per_hour),
        }
    }

    pub fn from_json(text: &str) -> anyhow::Result<Self> {
        let is_intact = text.rsplit_once(CHECKSUM_PREFIX).is_none_or(|(contents, _)| append_checksum(contents) == text);
        anyhow::ensure!(is_intact, "its calibration is damaged");
        decode_versioned(text.as_bytes(), 1..=FORMAT_VERSION).context("cannot read its calibration")
    }

    pub fn to_json(&self) -> String {
        append_checksum(encode_versioned(FORMAT_VERSION, self).strip_suffix('}').expect("it is an object"))
    }
}

/// `contents` is a JSON object without its closing brace.
fn append_checksum(contents: &str) -> String {
    format!("{contents}{CHECKSUM_PREFIX}{:.16}\"}}", pessimist_types::Hash::digest_bytes(contents.as_bytes()))
}

fn get_recent_rows(log: &Log) -> std::ops::Range<usize> {
    log.count_rows().saturating_sub(RECENT_ROW_COUNT)..log.count_rows()
}

/// An odd stride avoids aliasing with the time of day.
fn subsample_rows(rows: &[usize]) -> Vec<usize> {
    rows.iter().copied().step_by(rows.len().div_ceil(SAMPLE_ROW_COUNT) | 1).collect()
}

fn find_central_range(values: &[f64], tail: f64) -> [f64; 2] {
    [tail, 1.0 - tail].map(|level| compute_quantile(values.iter().copied(), level))
}

/// A controlled observation without a constraint only informs the proposal, so it has no profile.
fn describe_sensors(task: &Task, log: &Log, disturbances: &[usize], steps_per_hour: f64) -> Vec<Option<SensorProfile>> {
    let rows = get_recent_rows(log);
    let observations = (0..log.observation_count).map(|index| {
        let values = rows.clone().map(|row| log.get_observation(row)[index].into());
        SensorProfile::from_values(
            &disturbances.contains(&index).then(|| values.collect::<Vec<_>>())?,
            true,
            steps_per_hour,
        )
    });
    let constraints = task.constraints.iter().map(|constraint| {
        let logged = log.constraints.iter().find(|logged| logged.name == constraint.name)?;
        let values: Vec<_> = logged.values[rows.clone()].iter().map(|&value| value.into()).collect();
        SensorProfile::from_values(&values, false, steps_per_hour)
    });
    observations.chain(constraints).collect()
}

fn describe_own_offsets(log: &Log, rows: &[usize], model: &SiteModel) -> Vec<OffsetRange> {
    let observations =
        Matrix::from_fn(rows.len(), log.observation_count, |index, column| log.get_observation(rows[index])[column]);
    let baseline = model.compute_baseline(&observations);
    let describe_action = |action: usize| {
        let compute_offset = |(index, &row)| f64::from(log.get_action(row)[action] - baseline[(index, action)]);
        let offsets: Vec<_> = rows.iter().enumerate().map(compute_offset).collect();
        let [usual, extremes] = [USUAL_TAIL, EXTREME_TAIL].map(|tail| {
            let [min, max] = find_central_range(&offsets, tail);
            [min.min(0.0), max.max(0.0)]
        });
        let setpoints: Vec<_> = rows.iter().map(|&row| f64::from(log.get_action(row)[action])).collect();
        OffsetRange { usual, extremes, setpoint_extremes: Some(find_central_range(&setpoints, EXTREME_TAIL)) }
    };
    (0..log.action_count).map(describe_action).collect()
}
