//! The states at which the coordinator evaluates the sites' critics.

use pessimist_nn::Matrix;
use pessimist_task::{Log, Role};
use rand::RngExt;

use crate::constants::*;
use crate::mixture::Mixture;
use crate::model::validate_log;
use crate::random::{Generator, create_generator};
use crate::training::{clamp_columns, compute_actions};
use crate::{Error, GlobalModel, MergeState, Settings};

/// One round's evaluation states, with everything else that evaluating and merging the uploads need.
pub struct EvaluationStates {
    pub(crate) parent: GlobalModel,
    pub(crate) merge_state: MergeState,
    pub(crate) settings: Settings,
    pub(crate) round: u64,
    /// In the parent's coordinates, with NaN for an absent observation. It may have no rows.
    pub(crate) observations: Matrix,
    /// The policy's inputs at `observations`.
    pub(crate) inputs: Matrix,
    /// The parent policy's actions at `observations`.
    pub(crate) actions: Matrix,
}

impl EvaluationStates {
    /// Draws from the sites' state distributions in `merge_state`, which belongs to `parent`. The default state has
    /// none: an untrained parent then gets states from `reference_log`, and otherwise the merge keeps the policy.
    /// Equal arguments give equal states.
    pub fn new(
        parent: &GlobalModel,
        merge_state: &MergeState,
        reference_log: Option<&Log>,
        settings: &Settings,
        round: u64,
    ) -> Result<Self, Error> {
        settings.validate_fields()?;
        let (observation_count, state_count) = (parent.count_observations(), settings.probe_count);
        let merge_state = if merge_state.matches_model(parent) { merge_state.clone() } else { MergeState::default() };
        let generator = &mut create_generator(settings.seed, "states", round);
        let observations = if !merge_state.distribution.components.is_empty() {
            sample_states(&merge_state.distribution, state_count, parent, generator)
        } else if let Some(log) = reference_log.filter(|_| !parent.is_trained()) {
            validate_log(log, observation_count, parent.count_actions())?;
            let rows = (0..state_count).map(|_| generator.random_range(0..log.count_rows()));
            let values = rows.flat_map(|row| log.get_observation(row)).copied().collect();
            parent.header.normalizations.observation.normalize_matrix(&Matrix::from_vec(
                state_count,
                observation_count,
                values,
            ))
        } else {
            Matrix::create_zeros(0, observation_count)
        };
        let inputs = parent.encode_states(&observations);
        let actions = compute_actions(&parent.network, &inputs, &parent.get_action_ranges());
        Ok(Self {
            parent: parent.clone(),
            merge_state,
            settings: settings.clone(),
            round,
            observations,
            inputs,
            actions,
        })
    }

    /// Replaces the states by `observations`, in the raw units of a plant of the median size.
    pub fn with_observations(mut self, observations: &Matrix) -> Self {
        self.observations = self.parent.header.normalizations.observation.normalize_matrix(observations);
        self.inputs = self.parent.encode_states(&self.observations);
        self.actions = compute_actions(&self.parent.network, &self.inputs, &self.parent.get_action_ranges());
        self
    }

    pub(crate) fn count_states(&self) -> usize {
        self.observations.get_row_count()
    }
}

/// In some of the states the controlled observations are perturbed, so that the policy learns to return from there.
/// Without these, its feedback can diverge in a rare episode.
fn sample_states(distribution: &Mixture, state_count: usize, model: &GlobalModel, generator: &mut Generator) -> Matrix {
    let roles = model.get_roles().unwrap_or_default();
    let mut states = distribution.sample_states(state_count, generator);
    let others = distribution.sample_states((PERTURBED_STATE_FRACTION * state_count as f32) as usize, generator);
    for (state, other) in states.iterate_rows_mut().zip(others.iterate_rows()) {
        let factor = generator.random_range(0.0..MAX_PERTURBATION);
        let pairs = state.iter_mut().zip(other).zip(&roles).filter(|(_, role)| **role == Role::Controlled);
        pairs.for_each(|((value, other), _)| *value += factor * (other - *value));
    }
    clamp_columns(&mut states, &model.get_observation_ranges().unwrap_or_default());
    states
}
