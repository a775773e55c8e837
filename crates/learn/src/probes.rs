//! The states on which the coordinator compares the sites' critics.

use pessimist_nn::Matrix;
use pessimist_task::{Log, Role};
use rand::RngExt;

use crate::mixture::Mixture;
use crate::model::check_log;
use crate::random::{Generator, create_generator};
use crate::step::{apply_limits, compute_actions};
use crate::{Error, GlobalModel, MergeState, Settings};

/// One round's probe states, with everything else that scoring and merging need. Equal arguments give equal probes.
pub struct Probes {
    pub(crate) parent: GlobalModel,
    pub(crate) state: MergeState,
    pub(crate) settings: Settings,
    pub(crate) round: u64,
    /// In the parent's coordinates. It has no rows in a first round without a reference log.
    pub(crate) observations: Matrix,
    /// The parent policy's actions at `observations`.
    pub(crate) actions: Matrix,
}

impl Probes {
    /// Draws from the sites' state summaries in `state`, which belongs to `parent`. Before the first merge there are
    /// none, and the probes come from `reference_log`.
    pub fn new(
        parent: &GlobalModel,
        state: &MergeState,
        reference_log: Option<&Log>,
        settings: &Settings,
        round: u64,
    ) -> Result<Self, Error> {
        settings.validate()?;
        let (width, coordinates) = (parent.count_observations(), &parent.header.coordinates);
        if state.states.components.iter().any(|component| component.mean.len() != width) {
            return Err(Error::Malformed(format!("the merge state is not for a task with {width} observations")));
        }
        let generator = &mut create_generator(settings.seed, "probes", round);
        let observations = if !state.states.components.is_empty() {
            let is_controlled = |&index: &usize| parent.header.roles[index] != Some(Role::Disturbance);
            let controlled: Vec<usize> = (0..width).filter(is_controlled).collect();
            let limits = parent.get_observation_limits(&coordinates.observation);
            sample_probes(&state.states, settings.probe_count, &controlled, &limits, settings, generator)
        } else if let Some(log) = reference_log {
            check_log(log, width, parent.count_actions())?;
            let rows = (0..settings.probe_count).map(|_| generator.random_range(0..log.count_rows()));
            let values = rows.flat_map(|row| log.get_observation(row)).copied().collect();
            coordinates.observation.normalize_matrix(&Matrix::from_vec(settings.probe_count, width, values))
        } else {
            Matrix::zeros(0, width)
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
    let others = mixture.sample_states((settings.x("wide", 0.45) * count as f32) as usize, generator);
    for (state, other) in states.rows_mut().zip(others.rows()) {
        let factor = generator.random_range(0.5..settings.x("wide_factor", 5.0));
        controlled.iter().for_each(|&index| state[index] += factor * (other[index] - state[index]));
    }
    apply_limits(&mut states, limits);
    states
}
