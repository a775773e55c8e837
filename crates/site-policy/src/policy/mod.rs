//! The policy that a plant runs: the shared policy, bounded by the constraint critic's limits and by a trust region
//! around the plant's baseline.

mod onnx;
mod verdict;

use std::collections::BTreeMap;

use pessimist_constraint::{ConstraintCritic, Side};
use pessimist_nn::{ActionSpace, Matrix, Policy};
use pessimist_task::CompoundConstraint;
use serde::{Deserialize, Serialize};

pub use self::verdict::{GainEstimate, Verdict, VerdictKind};
use crate::affine::AffineMap;
use crate::statistics::{add_scaled, compute_dot_product, multiply_by_table, standardize_rows};

/// The distance from its mean, in standard deviations, from which an observation is treated as non-finite, so that
/// nothing overflows.
const MAX_DEVIATIONS: f32 = 1e3;

/// The contents of a site's `policy.onnx`.
#[derive(Clone, Debug, PartialEq)]
pub struct SitePolicy {
    pub metadata: BTreeMap<String, String>,
    pub verdict: Verdict,
    pub(crate) shared: Policy,
    /// One policy with a single output for each action.
    pub(crate) baselines: Vec<Policy>,
    pub(crate) parameters: Parameters,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parameters {
    pub state_tests: StateTests,
    /// From standardized observations to the clusters' logits.
    pub clusters: AffineMap,
    /// The lowest and the highest offset, each row-major `[clusters, actions]`.
    pub offset_bounds: [Vec<f32>; 2],
    /// Row-major `[clusters, actions]`.
    pub gradients: Vec<f32>,
    /// The policy's estimated gain as a fraction of what the gradients alone predict.
    pub realized_fraction: f32,
    pub action_space: ActionSpace,
    pub limit_tests: LimitTests,
    /// Only `is_valid` depends on these constraints, since advice evaluates the task's constraints itself.
    #[serde(default)]
    pub compound_constraints: Vec<CompoundConstraint>,
    /// Whether a measured constraint reads more than one row's observations, so that `is_valid` is always 0.
    #[serde(default)]
    pub has_untestable_constraint: bool,
    pub is_disturbance: Vec<bool>,
    #[serde(default)]
    pub critic: ConstraintCritic,
    /// The actions and sides on which the critic's limit replaces `offset_bounds`. If there is one, all limits apply,
    /// since each may rely on the others.
    #[serde(default)]
    pub open_sides: Vec<(usize, Side)>,
}

/// Finds the states in which the plant's limits allow no action that the log supports. Each pair is a lower and an
/// upper bound per action.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LimitTests {
    pub baseline_bounds: [Vec<f32>; 2],
    /// From standardized observations to the value that each action is an offset from.
    pub bases: AffineMap,
    /// The bounds on the sum of the base and the action.
    pub absolute_bounds: [Vec<f32>; 2],
}

/// A state is familiar if `lower <= map(standardized state) <= upper`. Test `i` is about observation `i % count`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StateTests {
    pub means: Vec<f32>,
    /// 0 for an observation that the site lacks.
    pub scales: Vec<f32>,
    pub map: AffineMap,
    pub lower: Vec<f32>,
    pub upper: Vec<f32>,
}

/// What a site policy computes for a batch of states, whether or not it is adopted. Matrices are `[rows, actions]`.
#[derive(Clone, Debug)]
pub struct Assessment {
    /// The mean action of the plant's own controller. It is not rounded to the action's step.
    pub baseline: Matrix,
    /// The trust region within the critic's limits, before the plant's limits.
    pub lower: Matrix,
    pub upper: Matrix,
    /// The shared policy's action.
    pub shared: Matrix,
    /// `shared` within `lower`, `upper` and the plant's limits.
    pub action: Matrix,
    /// The steady-state change of the reward per step, per unit of the action.
    pub gradient: Matrix,
    /// For each row, whether `action` obeys absolute limits and is not forced far from the baseline by other limits.
    pub is_feasible: Vec<bool>,
    /// For each row, the index of an observation that is non-finite, out of range, or unusual given the others.
    pub unfamiliar_observations: Vec<Option<usize>>,
    /// Like `unfamiliar_observations`, among the disturbances only.
    pub unfamiliar_disturbances: Vec<Option<usize>>,
    realized_fraction: f32,
}

impl Assessment {
    pub(crate) fn is_supported(&self, row: usize) -> bool {
        self.is_feasible[row] && self.unfamiliar_observations[row].is_none()
    }

    /// Returns the expected gain of taking `action` in `row` instead of the baseline's, in reward units per step.
    pub fn estimate_gain(&self, row: usize, action: &[f32]) -> f32 {
        let offsets: Vec<f32> = action.iter().zip(self.baseline.get_row(row)).map(|(new, old)| new - old).collect();
        self.realized_fraction * compute_dot_product(self.gradient.get_row(row), &offsets)
    }
}

impl SitePolicy {
    pub fn get_observation_count(&self) -> usize {
        self.shared.get_observation_count()
    }

    pub fn get_action_count(&self) -> usize {
        self.shared.get_action_count()
    }

    /// Returns whether no action influences the observation, as the task declares or the log shows.
    pub fn is_disturbance(&self, observation_index: usize) -> bool {
        self.parameters.is_disturbance[observation_index]
    }

    /// Returns the familiar range of an observation, which is one point if the site lacks it.
    pub fn get_observation_range(&self, index: usize) -> [f32; 2] {
        let tests = &self.parameters.state_tests;
        [tests.lower[index], tests.upper[index]].map(|bound| tests.means[index] + bound * tests.scales[index])
    }

    /// Returns whether the action has one allowed value, as where the site lacks the actuator.
    pub fn is_action_fixed(&self, index: usize) -> bool {
        self.parameters.action_space.min[index] == self.parameters.action_space.max[index]
    }

    pub fn get_critic(&self) -> &ConstraintCritic {
        &self.parameters.critic
    }

    /// Returns whether the action may leave its logged offsets, as far as a limit of the critic.
    pub fn has_open_side(&self, action_index: usize) -> bool {
        self.parameters.open_sides.iter().any(|&(index, _)| index == action_index)
    }

    fn may_act_alone(&self) -> bool {
        self.verdict.is_adopted() && !self.parameters.has_untestable_constraint
    }

    /// Returns the ONNX outputs `action` and `is_valid`. An invalid row has the baseline's action.
    pub fn compute_actions(&self, observations: &Matrix) -> (Matrix, Vec<bool>) {
        let assessment = self.assess_states(observations);
        let is_row_valid = |row| {
            let mut constraints = self.parameters.compound_constraints.iter();
            self.may_act_alone()
                && assessment.is_supported(row)
                && constraints.all(|constraint| constraint.is_satisfied(observations.get_row(row)))
        };
        let is_valid: Vec<bool> = (0..observations.get_row_count()).map(is_row_valid).collect();
        let Assessment { baseline, mut action, .. } = assessment;
        for row in (0..is_valid.len()).filter(|&row| !is_valid[row]) {
            action.get_row_mut(row).copy_from_slice(baseline.get_row(row));
            self.parameters.action_space.limit_actions(action.get_row_mut(row));
        }
        (action, is_valid)
    }

    /// A non-finite or absent observation is replaced by its logged mean.
    pub fn assess_states(&self, observations: &Matrix) -> Assessment {
        let Parameters { state_tests: tests, clusters, offset_bounds, gradients, action_space, .. } = &self.parameters;
        let (row_count, count, action_count) = (observations.get_row_count(), tests.means.len(), self.baselines.len());
        assert_eq!(observations.get_column_count(), count, "observation count");
        let is_usable = |row, column: usize| {
            (observations[(row, column)] - tests.means[column]).abs() < MAX_DEVIATIONS * tests.scales[column]
        };
        let inputs = Matrix::from_fn(row_count, count, |row, column| {
            if is_usable(row, column) { observations[(row, column)] } else { tests.means[column] }
        });
        let mut states = inputs.clone();
        standardize_rows(&mut states, &tests.means, &tests.scales);

        let memberships = clusters.compute_memberships(&states);
        let interpolate_table = |table: &[f32]| multiply_by_table(&memberships, table, action_count);
        let baseline = compute_baseline(&self.baselines, &inputs);
        let limits = (!self.parameters.open_sides.is_empty()).then(|| self.get_critic().compute_limits(&inputs));
        let [lower, upper] = offset_bounds.each_ref().map(|table| {
            let mut bounds = interpolate_table(table);
            add_scaled(bounds.as_mut_slice(), 1.0, baseline.as_slice());
            let Some([min, max]) = &limits else { return bounds };
            Matrix::from_fn(row_count, action_count, |row, index| {
                bounds[(row, index)].min(max[(row, index)]).max(min[(row, index)])
            })
        });
        let shared = self.shared.compute_actions(&inputs);
        let bound_action = |row, action| shared[(row, action)].max(lower[(row, action)]).min(upper[(row, action)]);
        let mut action = Matrix::from_fn(row_count, action_count, bound_action);
        action.iterate_rows_mut().for_each(|row| action_space.limit_actions(row));

        let values = tests.map.transform_rows(&states);
        let find_unfamiliar = |row: usize, is_selected: &dyn Fn(usize) -> bool| {
            let unusable = (0..count).filter(|&column| tests.scales[column] > 0.0 && !is_usable(row, column));
            let has_failed = |&test: &usize| !(tests.lower[test]..=tests.upper[test]).contains(&values[(row, test)]);
            let failed = (0..tests.lower.len()).filter(has_failed).map(|test| test % count);
            unusable.chain(failed).find(|&column| is_selected(column))
        };
        let LimitTests { baseline_bounds, bases, absolute_bounds } = &self.parameters.limit_tests;
        let bases = bases.transform_rows(&states);
        let passes_limits = |row: usize, index: usize| {
            (baseline_bounds[0][index]..=baseline_bounds[1][index]).contains(&baseline[(row, index)])
                && (absolute_bounds[0][index]..=absolute_bounds[1][index])
                    .contains(&(bases[(row, index)] + action[(row, index)]))
        };
        Assessment {
            realized_fraction: self.parameters.realized_fraction,
            is_feasible: (0..row_count).map(|row| (0..action_count).all(|index| passes_limits(row, index))).collect(),
            baseline,
            lower,
            upper,
            shared,
            action,
            gradient: interpolate_table(gradients),
            unfamiliar_observations: (0..row_count).map(|row| find_unfamiliar(row, &|_| true)).collect(),
            unfamiliar_disturbances: (0..row_count)
                .map(|row| find_unfamiliar(row, &|column| self.is_disturbance(column)))
                .collect(),
        }
    }
}

pub(crate) fn compute_baseline(baselines: &[Policy], observations: &Matrix) -> Matrix {
    let columns: Vec<Matrix> = baselines.iter().map(|baseline| baseline.compute_actions(observations)).collect();
    Matrix::from_fn(observations.get_row_count(), columns.len(), |row, action| columns[action][(row, 0)])
}
