//! The summary of a site model that is uploaded.

use pessimist_nn::TensorMap;
use pessimist_task::Task;

use super::record::{Record, implement_record};
use crate::Error;
use crate::model::CLUSTER_COUNT;

const FORMAT_VERSION: f32 = 1.0;

/// Per-cluster means from which a site's trust region and its gain under any policy can be computed. Each is over at
/// least 16 rows, and costs are fractions of the site's mean cost.
#[derive(Clone, Debug, PartialEq)]
pub struct Evaluator {
    /// False if the site vetoes every policy.
    pub(crate) is_usable: bool,
    /// [`pessimist_learn::SiteProfile::to_values`].
    pub(crate) profile: Vec<f32>,
    /// The observations, and then the constraints.
    pub(crate) sensors: Vec<SensorSummary>,
    pub(crate) actions: Vec<ActionSummary>,
    pub(crate) clusters: Vec<Cluster>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct SensorSummary {
    pub mean: f32,
    /// The standard deviation.
    pub scale: f32,
    /// The range that a guarded sensor has been in.
    pub range: [f32; 2],
    pub is_controlled: bool,
    /// Whether the clusters are defined on it.
    pub is_context: bool,
    /// Whether the trust region keeps it within a range.
    pub is_guarded: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ActionSummary {
    pub limits: [f32; 2],
    /// The task's `max - min`.
    pub task_range: f32,
    /// The gain lost per squared unit of offset.
    pub curvature: f32,
    /// Whether the log shows the action's effect.
    pub is_usable: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Cluster {
    /// Its fraction of the rows.
    pub weight: f32,
    pub sensors: Vec<ClusterSensor>,
    pub actions: Vec<ClusterAction>,
}

/// A sensor in one cluster under the baseline.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ClusterSensor {
    pub mean: f32,
    pub range: [f32; 2],
    /// Its steady-state change per unit of each action.
    pub responses: Vec<f32>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ClusterAction {
    pub baseline: f32,
    /// The magnitudes of the lowest and the highest offset that were logged for long enough.
    pub support: [f32; 2],
    /// The standard deviation of the logged offsets.
    pub offset_scale: f32,
    /// The steady-state gain per unit of the action, and its standard error.
    pub gradient: f32,
    pub gradient_error: f32,
}

implement_record!(Evaluator: is_usable, profile, sensors, actions, clusters);
implement_record!(SensorSummary: mean, scale, range, is_controlled, is_context, is_guarded);
implement_record!(ActionSummary: limits, task_range, curvature, is_usable);
implement_record!(Cluster: weight, sensors, actions);
implement_record!(ClusterSensor: mean, range, responses);
implement_record!(ClusterAction: baseline, support, offset_scale, gradient, gradient_error);

impl Evaluator {
    pub const TENSOR_NAME: &str = "evaluator";

    pub(crate) fn create_empty(task: &Task) -> Self {
        let (sensor_count, action_count) = (task.observations.len() + task.constraints.len(), task.actions.len());
        let sensor = ClusterSensor { responses: vec![0.0; action_count], ..Default::default() };
        let cluster = Cluster {
            weight: 0.0,
            sensors: vec![sensor; sensor_count],
            actions: vec![Default::default(); action_count],
        };
        Self {
            is_usable: false,
            profile: vec![0.0; pessimist_learn::SiteProfile::count_values(task)],
            sensors: vec![Default::default(); sensor_count],
            actions: vec![Default::default(); action_count],
            clusters: vec![cluster; CLUSTER_COUNT],
        }
    }

    /// Returns the length of the tensor.
    pub fn count_values(task: &Task) -> usize {
        Self::create_empty(task).encode_values(FORMAT_VERSION).len()
    }

    pub fn insert_tensor(&self, tensors: &mut TensorMap) {
        tensors.insert_vector(Self::TENSOR_NAME, self.encode_values(FORMAT_VERSION));
    }

    /// Reads the evaluator of an untrusted upload.
    pub fn from_tensors(tensors: &TensorMap, task: &Task) -> Result<Self, Error> {
        Self::create_empty(task).decode_values(
            Self::TENSOR_NAME,
            tensors.get_tensor(Self::TENSOR_NAME)?,
            FORMAT_VERSION,
        )
    }

    /// Returns the mean of `get_value(cluster index)` over the site's rows.
    pub(crate) fn average_clusters(&self, get_value: impl Fn(usize) -> f32) -> f32 {
        let clusters = self.clusters.iter().enumerate().filter(|(_, cluster)| cluster.weight > 0.0);
        clusters.map(|(index, cluster)| cluster.weight * get_value(index)).sum()
    }
}
