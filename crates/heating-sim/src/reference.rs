//! The built-in reference check: public plants and weather that belong to no fleet.

use anyhow::Result;
use pessimist_nn::Policy;

use crate::random::{Purpose, create_rng};
use crate::rollout::{ActionSource, Episode, compute_mean_score, sample_episodes};
use crate::{Form, Operator, Plant};

/// Change this with anything that changes a reference score, because scores are cached by check ID.
pub const SIMULATOR_VERSION: u32 = 1;
const PLANT_COUNT: usize = 32;
const EPISODES_PER_PLANT: usize = 8;

pub(crate) fn sample_reference_plants() -> Vec<Plant> {
    (0..PLANT_COUNT).map(|index| Plant::sample_parameters(&mut create_rng(0, Purpose::ReferencePlant, index))).collect()
}

pub struct ReferenceSimulator {
    form: Form,
    episodes: Vec<Episode>,
}

impl ReferenceSimulator {
    pub fn new(form: Form) -> Self {
        let episodes = sample_episodes(&sample_reference_plants(), EPISODES_PER_PLANT, 0, Purpose::ReferenceCheck);
        Self { form, episodes }
    }

    /// Returns the negated mean avoidable cost, or an error if `policy` does not fit the task.
    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        self.form.validate_policy(policy)?;
        Ok(compute_mean_score(ActionSource::Policy(policy, self.form), &self.episodes))
    }

    /// Follows [`crate::Fleet::change_costs`].
    pub fn change_costs(&mut self) {
        self.episodes.iter_mut().for_each(|episode| episode.plant.change_costs());
    }

    pub fn score_operator(&self, operator: &Operator) -> f64 {
        compute_mean_score(ActionSource::Operator(operator), &self.episodes)
    }
}
