//! The summary of a site model that is uploaded, and the gain that it predicts for a supervised policy.

use std::collections::BTreeMap;

use pessimist_learn::{SiteContext, SiteProfile};
use pessimist_nn::{Matrix, Policy, TensorMap};
use pessimist_task::Task;

use crate::Error;
use crate::affine::CLUSTER_COUNT;
use crate::statistics::add_scaled;

/// The number of damped iterations toward the steady state of the policy and the sensors.
const ITERATION_COUNT: usize = 8;
/// The fraction of the distance to the policy's offsets that one iteration covers.
const ITERATION_STEP: f32 = 0.7;
/// The fraction of the gradient that is expected beyond the logged offsets, since returns diminish.
const EXTRAPOLATION_FRACTION: f32 = 0.25;

/// Means over each cluster of a site's operating conditions. Gains are fractions of the cost that the site can control.
///
/// `pessimist_learn::LEARNER_VERSION` is the version of this format.
#[derive(Clone, Debug, PartialEq)]
pub struct GainModel {
    /// One row of [`SiteProfile::to_values`].
    pub(crate) profile: Matrix,
    /// The whole context from the learner's tensors of the same upload. It is no tensor of the gain model.
    context: Option<SiteContext>,
    /// `[clusters, 1]`: the fraction of the rows.
    pub(crate) weights: Matrix,
    /// `[clusters, observations]`, under the baseline.
    pub(crate) states: Matrix,
    /// `[clusters * actions, observations]`: the steady-state change per unit of offset.
    pub(crate) responses: Matrix,
    /// `[clusters * actions, constraint bounds]`: the fraction of the margin that a unit of offset uses.
    pub(crate) margin_usages: Matrix,
    /// The baseline's actions. This field and the following ones are `[clusters, actions]`.
    pub(crate) baselines: Matrix,
    pub(crate) gradients: Matrix,
    /// The gain lost per squared unit of offset.
    pub(crate) curvatures: Matrix,
    /// The lowest and the highest offset that were logged for long enough, or 0 if they show no clear effect.
    pub(crate) logged_offsets: [Matrix; 2],
    /// The lowest and the highest offset that a supervisor is expected to allow.
    pub(crate) reachable_offsets: [Matrix; 2],
}

impl GainModel {
    /// Returns the gain model of a site that gains nothing under any policy.
    pub fn create_zeros(task: &Task) -> Self {
        let table = Matrix::create_zeros(CLUSTER_COUNT, task.actions.len());
        Self {
            profile: Matrix::create_zeros(1, SiteProfile::count_values(task)),
            context: None,
            weights: Matrix::create_zeros(CLUSTER_COUNT, 1),
            states: Matrix::create_zeros(CLUSTER_COUNT, task.observations.len()),
            responses: Matrix::create_zeros(CLUSTER_COUNT * task.actions.len(), task.observations.len()),
            margin_usages: Matrix::create_zeros(
                CLUSTER_COUNT * task.actions.len(),
                (2 * task.constraints.len()).max(1),
            ),
            baselines: table.clone(),
            gradients: table.clone(),
            curvatures: table.clone(),
            logged_offsets: [table.clone(), table.clone()],
            reachable_offsets: [table.clone(), table],
        }
    }

    pub fn with_context(self, context: SiteContext) -> Self {
        Self { context: Some(context), ..self }
    }

    pub fn get_context(&self) -> SiteContext {
        self.context
            .clone()
            .unwrap_or_else(|| SiteContext::from_profile(SiteProfile::from_values(self.profile.as_slice())))
    }

    fn list_tensors(&mut self) -> [(&'static str, &mut Matrix); 12] {
        let ([min_logged, max_logged], [min_reachable, max_reachable]) =
            (&mut self.logged_offsets, &mut self.reachable_offsets);
        [
            ("evaluator.profile", &mut self.profile),
            ("evaluator.weight", &mut self.weights),
            ("evaluator.state", &mut self.states),
            ("evaluator.response", &mut self.responses),
            ("evaluator.margin_usage", &mut self.margin_usages),
            ("evaluator.baseline", &mut self.baselines),
            ("evaluator.gradient", &mut self.gradients),
            ("evaluator.curvature", &mut self.curvatures),
            ("evaluator.min_logged_offset", min_logged),
            ("evaluator.max_logged_offset", max_logged),
            ("evaluator.min_reachable_offset", min_reachable),
            ("evaluator.max_reachable_offset", max_reachable),
        ]
    }

    pub fn list_shapes(task: &Task) -> BTreeMap<String, Vec<usize>> {
        Self::create_zeros(task).list_tensors().map(|(name, matrix)| (name.into(), get_shape(matrix).into())).into()
    }

    pub fn insert_tensors(&self, tensors: &mut TensorMap) {
        for (name, matrix) in self.clone().list_tensors() {
            // A non-finite value would get the whole upload rejected.
            let values: Vec<f32> =
                matrix.as_slice().iter().map(|&value| if value.is_finite() { value } else { 0.0 }).collect();
            tensors.insert_tensor(name, &get_shape(matrix), values);
        }
    }

    /// Reads the gain model of an untrusted upload.
    pub fn from_tensors(tensors: &TensorMap, task: &Task) -> Result<Self, Error> {
        let mut gain_model = Self::create_zeros(task);
        for (name, matrix) in gain_model.list_tensors() {
            let values = tensors.get_values(name, &get_shape(matrix))?;
            matrix.as_mut_slice().copy_from_slice(values);
        }
        Ok(gain_model)
    }

    /// Returns, for each action, the gain of raising it across its logged offsets. They are 0 if no effect is clear.
    pub fn list_mean_effects(&self) -> Vec<f32> {
        self.sum_gradients(&self.logged_offsets)
    }

    /// Returns values with the signs of the actions' mean effects. Unclear ones count too, since votes add up.
    pub fn list_effect_votes(&self) -> Vec<f32> {
        self.sum_gradients(&self.reachable_offsets)
    }

    /// Returns, for each action, the gain of raising it from `min` to `max` in all clusters.
    fn sum_gradients(&self, [min, max]: &[Matrix; 2]) -> Vec<f32> {
        let sum_clusters = |action: usize| {
            let cells = (0..CLUSTER_COUNT).map(|cluster| (cluster, action));
            cells.map(|cell| self.weights[(cell.0, 0)] * self.gradients[cell] * (max[cell] - min[cell])).sum()
        };
        (0..self.baselines.get_column_count()).map(sum_clusters).collect()
    }

    /// Returns `[clusters, actions]`: the offsets at which the sensors and `compute_offsets(states)` are in a steady
    /// state.
    pub(crate) fn find_steady_offsets(&self, compute_offsets: impl Fn(&Matrix) -> Matrix) -> Matrix {
        let action_count = self.baselines.get_column_count();
        let mut offsets = Matrix::create_zeros(CLUSTER_COUNT, action_count);
        for _ in 0..ITERATION_COUNT {
            let mut states = self.states.clone();
            for (index, &offset) in offsets.as_slice().iter().enumerate() {
                add_scaled(states.get_row_mut(index / action_count), offset, self.responses.get_row(index));
            }
            for (offset, target) in offsets.as_mut_slice().iter_mut().zip(compute_offsets(&states).as_slice()) {
                *offset += ITERATION_STEP * (target - *offset);
            }
        }
        offsets
    }

    /// Returns whether the site's log shows the effect of any action.
    pub fn has_evidence(&self) -> bool {
        self.gradients.as_slice().iter().any(|&gradient| gradient != 0.0)
    }

    /// Returns each action's gradient, averaged over the clusters.
    pub fn list_mean_gradients(&self) -> Vec<f32> {
        let sum_clusters = |action: usize| {
            (0..CLUSTER_COUNT).map(|cluster| self.weights[(cluster, 0)] * self.gradients[(cluster, action)]).sum()
        };
        (0..self.baselines.get_column_count()).map(sum_clusters).collect()
    }

    /// Returns, for each cluster and action, the gain from the part of the policy's offset that [`Self::estimate_gain`]
    /// clips, with one of `gradients` for each action. It is empty if the task has constraints, since those bound the offsets.
    pub fn estimate_excess_gains(&self, policy: &Policy, gradients: &[f32]) -> Vec<f32> {
        // Each constraint has two columns, and a task without constraints has one.
        if self.margin_usages.get_column_count() > 1 {
            return Vec::new();
        }
        let [min, max] = &self.reachable_offsets;
        let offsets = self.find_steady_offsets(|states| {
            let actions = policy.compute_actions(states);
            Matrix::from_fn(CLUSTER_COUNT, gradients.len(), |cluster, action| {
                let cell = (cluster, action);
                let offset = actions[cell] - self.baselines[cell];
                // Without any reach, the site lacks the action or is at its limit.
                if [min, max][usize::from(offset > 0.0)][cell] == 0.0 { 0.0 } else { offset }
            })
        });
        let estimate_gain = |cell: (usize, usize)| {
            let excess = offsets[cell] - offsets[cell].max(min[cell]).min(max[cell]);
            EXTRAPOLATION_FRACTION * self.weights[(cell.0, 0)] * gradients[cell.1] * excess
        };
        let cells = (0..CLUSTER_COUNT).flat_map(|cluster| (0..gradients.len()).map(move |action| (cluster, action)));
        cells.map(estimate_gain).collect()
    }

    /// Returns a value between 0 and 1, whatever an untrusted gain model holds. A supervisor stops a policy that loses.
    pub fn estimate_gain(&self, policy: &Policy) -> f32 {
        let action_count = self.baselines.get_column_count();
        let clip_offset = |offset: f32, [min, max]: &[Matrix; 2], cell| offset.max(min[cell]).min(max[cell]);
        let offsets = self.find_steady_offsets(|states| {
            let actions = policy.compute_actions(states);
            let find_offset = |cell| clip_offset(actions[cell] - self.baselines[cell], &self.reachable_offsets, cell);
            Matrix::from_fn(CLUSTER_COUNT, action_count, |cluster, action| find_offset((cluster, action)))
        });
        let find_usage = |cluster: usize| {
            let sum_usages = |bound| {
                let get_usage =
                    |action| self.margin_usages[(cluster * action_count + action, bound)] * offsets[(cluster, action)];
                (0..action_count).map(get_usage).sum()
            };
            (0..self.margin_usages.get_column_count()).map(sum_usages).fold(1.0, f32::max)
        };
        let gains = Matrix::from_fn(CLUSTER_COUNT, action_count, |cluster, action| {
            let cell = (cluster, action);
            let (gradient, curvature) = (self.gradients[cell], self.curvatures[cell]);
            // The curvature is known only where offsets were logged.
            let logged = clip_offset(offsets[cell], &self.logged_offsets, cell);
            let extrapolated = EXTRAPOLATION_FRACTION * (offsets[cell] - logged);
            // Beyond a constraint, the supervisor shrinks the offsets, and also returns control more often.
            self.weights[(cluster, 0)] / find_usage(cluster).powi(2)
                * ((gradient - curvature * logged) * logged + (gradient - 2.0 * curvature * logged) * extrapolated)
        });
        let gain: f32 = gains.as_slice().iter().sum();
        if gain > 0.0 { gain.min(1.0) } else { 0.0 }
    }
}

fn get_shape(matrix: &Matrix) -> [usize; 2] {
    [matrix.get_row_count(), matrix.get_column_count()]
}
