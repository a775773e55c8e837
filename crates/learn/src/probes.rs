//! The states on which the coordinator compares the sites' critics.

use pessimist_nn::Matrix;
use pessimist_task::{Log, Role};
use rand::RngExt;

use crate::mixture::Mixture;
use crate::model::check_log;
use crate::random::{Generator, create_generator};
use crate::site::complete_roles;
use crate::step::{apply_limits, compute_actions};
use crate::{Ablation, Error, GlobalModel, MergeState, Settings};

/// The share of probes whose controlled observations are moved away from the policy's distribution.
const WIDE_SHARE: f32 = 0.35;
/// They move by up to this multiple of the difference between two draws from one component.
const MAX_WIDE_FACTOR: f32 = 5.0;

/// One round's probe states, with everything else that scoring and merging need. Equal arguments give equal probes.
pub struct EvaluationStates {
    pub(crate) parent: GlobalModel,
    pub(crate) state: MergeState,
    pub(crate) settings: Settings,
    pub(crate) round: u64,
    /// In the parent's coordinates. It has no rows in a first round without a reference log.
    pub(crate) observations: Matrix,
    /// The parent policy's actions at `observations`.
    pub(crate) actions: Matrix,
}

impl EvaluationStates {
    /// Draws from the sites' state summaries in `state`, which belongs to `parent`. Before the first merge there are
    /// none, and the probes come from `reference_log`.
    pub fn new(
        parent: &GlobalModel,
        state: &MergeState,
        reference_log: Option<&Log>,
        settings: &Settings,
        round: u64,
    ) -> Result<Self, Error> {
        settings.validate_fields()?;
        let (width, coordinates) = (parent.count_observations(), &parent.header.coordinates);
        if state.states.components.iter().any(|component| component.mean.len() != width) {
            return Err(Error::Malformed(format!("the merge state is not for a task with {width} observations")));
        }
        let generator = &mut create_generator(settings.seed, "probes", round);
        let observations = if !state.states.components.is_empty() {
            let roles = parent
                .header
                .influences
                .as_ref()
                .map(|influences| complete_roles(&parent.header.list_roles(), influences));
            let controlled: Vec<usize> = (0..width)
                .filter(|&index| roles.as_ref().is_none_or(|roles| roles[index] == Role::Controlled))
                .collect();
            let limits = parent.get_observation_limits(&coordinates.observation, None);
            sample_probes(&state.states, settings.probe_count, &controlled, &limits, settings, generator)
        } else if let Some(log) = reference_log {
            check_log(log, width, parent.count_actions())?;
            let rows = (0..settings.probe_count).map(|_| generator.random_range(0..log.count_rows()));
            let values = rows.flat_map(|row| log.get_observation(row)).copied().collect();
            coordinates.observation.normalize_matrix(&Matrix::from_vec(settings.probe_count, width, values))
        } else {
            Matrix::create_zeros(0, width)
        };
        let actions = compute_actions(&parent.network, &observations, &parent.get_action_limits(&coordinates.action));
        Ok(Self {
            parent: parent.clone(),
            state: state.clone(),
            settings: settings.clone(),
            round,
            observations,
            actions,
        })
    }
}

/// Draws states from `mixture`, within `limits`. In some of them the `controlled` observations are far off, so that
/// the policy learns to return from there. Without these, its feedback can run away in a rare episode.
pub(crate) fn sample_probes(
    mixture: &Mixture,
    count: usize,
    controlled: &[usize],
    limits: &[[f32; 2]],
    settings: &Settings,
    generator: &mut Generator,
) -> Matrix {
    let mut states = mixture.sample_states(count, generator);
    let wide_share = if settings.is_ablated(Ablation::WideProbes) { 0.0 } else { WIDE_SHARE };
    let others = mixture.sample_states((wide_share * count as f32) as usize, generator);
    for (state, other) in states.iterate_rows_mut().zip(others.iterate_rows()) {
        let factor = generator.random_range(0.5..MAX_WIDE_FACTOR);
        controlled.iter().for_each(|&index| state[index] += factor * (other[index] - state[index]));
    }
    apply_limits(&mut states, limits);
    states
}
