//! What is measured in an episode.

/// The values of one step, or their means over steps or episodes. Each is 0 while a plant is shut down.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outcome {
    /// The negated avoidable cost, in a unit that does not depend on the plant's size.
    pub score: f64,
    /// The negated avoidable cost, in the unit of the task's reward.
    pub reward: f64,
    pub load: f64,
    pub unmet_demand: f64,
    /// This and the following fields are indicators, which [`super::Rates`] describes.
    pub running: f64,
    pub controlled: f64,
    pub comfort_violation: f64,
    pub constraint_violation: f64,
    pub limit_excess: f64,
}

impl Outcome {
    pub fn compute_mean(outcomes: &[Self]) -> Self {
        let mut mean = Self::default();
        outcomes.iter().for_each(|outcome| mean.add_weighted(outcome, (outcomes.len() as f64).recip()));
        mean
    }

    pub fn add_weighted(&mut self, other: &Self, weight: f64) {
        self.score += weight * other.score;
        self.reward += weight * other.reward;
        self.load += weight * other.load;
        self.unmet_demand += weight * other.unmet_demand;
        self.running += weight * other.running;
        self.controlled += weight * other.controlled;
        self.comfort_violation += weight * other.comfort_violation;
        self.constraint_violation += weight * other.constraint_violation;
        self.limit_excess += weight * other.limit_excess;
    }

    pub fn compute_cost_change_percent(&self, baseline: &Self) -> f64 {
        100.0 * (self.score / baseline.score - 1.0)
    }
}
