//! The summary of a site model that is uploaded.

use std::sync::Arc;

use pessimist_nn::TensorMap;
use pessimist_task::Task;

use super::record::{Record, implement_record, validate_values};
use crate::Error;
use crate::model::CLUSTER_COUNT;

const FORMAT_VERSION: f32 = 1.0;

/// Per-cluster means from which a site's trust region and its gain under any policy can be computed. Each is over at
/// least 16 rows, and costs are fractions of the site's mean cost.
#[derive(Clone, Debug, PartialEq)]
pub struct Evaluator {
    /// An encoded [`SiteSummary`], which is a quarter of the size of a decoded one.
    values: Arc<[f32]>,
    shape: Shape,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Shape {
    pub sensor_count: usize,
    pub action_count: usize,
    profile_length: usize,
}

impl Shape {
    pub fn from_task(task: &Task) -> Self {
        Self {
            sensor_count: task.observations.len() + task.constraints.len(),
            action_count: task.actions.len(),
            profile_length: pessimist_learn::SiteProfile::count_values(task),
        }
    }
}

/// The contents of an [`Evaluator`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SiteSummary {
    /// False if the site vetoes every policy.
    pub is_usable: bool,
    /// [`pessimist_learn::SiteProfile::to_values`].
    pub profile: Vec<f32>,
    /// The observations, and then the constraints.
    pub sensors: Vec<SensorSummary>,
    pub actions: Vec<ActionSummary>,
    pub clusters: Vec<Cluster>,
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
    /// Whether its offsets change several times within the horizon.
    pub is_dithered: bool,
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

implement_record!(SiteSummary: is_usable, profile, sensors, actions, clusters);
implement_record!(SensorSummary: mean, scale, range, is_controlled, is_context, is_guarded);
implement_record!(ActionSummary: limits, task_range, curvature, is_dithered, is_usable);
implement_record!(Cluster: weight, sensors, actions);
implement_record!(ClusterSensor: mean, range, responses);
implement_record!(ClusterAction: baseline, support, offset_scale, gradient, gradient_error);

impl Evaluator {
    pub const TENSOR_NAME: &str = "evaluator";

    /// Returns the length of the tensor.
    pub fn count_values(task: &Task) -> usize {
        SiteSummary::create_empty(Shape::from_task(task)).to_evaluator().values.len()
    }

    pub fn insert_tensor(&self, tensors: &mut TensorMap) {
        tensors.insert_vector(Self::TENSOR_NAME, self.values.to_vec());
    }

    /// Reads the evaluator of an untrusted upload.
    pub fn from_tensors(tensors: &TensorMap, task: &Task) -> Result<Self, Error> {
        let values = tensors.get_tensor(Self::TENSOR_NAME)?.get_values();
        validate_values(Self::TENSOR_NAME, values, Self::count_values(task), FORMAT_VERSION)?;
        Ok(Self { values: values.into(), shape: Shape::from_task(task) })
    }

    pub(crate) fn decode_summary(&self) -> SiteSummary {
        SiteSummary::create_empty(self.shape).decode_values(&self.values)
    }
}

impl SiteSummary {
    pub fn create_empty(Shape { sensor_count, action_count, profile_length }: Shape) -> Self {
        let sensor = ClusterSensor { responses: vec![0.0; action_count], ..Default::default() };
        let cluster = Cluster {
            weight: 0.0,
            sensors: vec![sensor; sensor_count],
            actions: vec![Default::default(); action_count],
        };
        Self {
            is_usable: false,
            profile: vec![0.0; profile_length],
            sensors: vec![Default::default(); sensor_count],
            actions: vec![Default::default(); action_count],
            clusters: vec![cluster; CLUSTER_COUNT],
        }
    }

    pub fn to_evaluator(&self) -> Evaluator {
        let shape = Shape {
            sensor_count: self.sensors.len(),
            action_count: self.actions.len(),
            profile_length: self.profile.len(),
        };
        Evaluator { values: self.encode_values(FORMAT_VERSION).into(), shape }
    }

    /// Returns the mean of `get_value(cluster index)` over the site's rows.
    pub(crate) fn average_clusters(&self, get_value: impl Fn(usize) -> f32) -> f32 {
        let clusters = self.clusters.iter().enumerate().filter(|(_, cluster)| cluster.weight > 0.0);
        clusters.map(|(index, cluster)| cluster.weight * get_value(index)).sum()
    }
}
