//! A site's anchored policy under a relative model: the shared policy plus the site's own *deviation*.
//!
//! Each round's rollouts run that policy, and the deviation then follows their critic plus a pull toward 0. At its
//! fixed point, the critic's gradient is that of the anchored optimum with respect to the shared policy, so the merge
//! improves the anchor of all sites (Dinh et al., 2020).

use pessimist_nn::{Architecture, Matrix, Mlp};

use super::Site;
use super::critic::Critic;
use super::run::Run;
use crate::composition::add_networks;
use crate::evaluation::Estimate;
use crate::merge::update::GRADIENT_DAMPING;
use crate::schedule::FINAL_STEP_FACTOR;
use crate::statistics::compute_median;
use crate::training::{LEARNING_RATE, TrainingOptions, fit_ridge_regression, take_rows};
use crate::upload::Architectures;
use crate::{GlobalModel, RoundPosition};

/// The pull toward the shared policy, in typical gradients per standard deviation of the logged action.
const ANCHOR_WEIGHT: f32 = 0.2;
/// The fraction of the critic's dispersion that a step's damping includes.
const DISPERSION_DAMPING: f32 = 0.5;
/// The largest distance beyond the logged actions to which a deviation may lead, in their standard deviations.
const MAX_LOGGED_DISTANCE: f32 = 1.5;
/// The number of visited states to which a deviation is fitted.
const STATE_COUNT: usize = 2048;
/// The number of rounds in which a release's deviation is trained from 0, so that it does not depend on the rounds that
/// the site missed.
const RELEASE_ROUND_COUNT: usize = 6;

/// Returns a deviation of 0. A deviation is linear in the disturbances, since one log supports no more.
pub fn create_deviation(observation_count: usize, action_count: usize) -> Mlp {
    let architecture = Architecture::new(observation_count, &[], action_count);
    let parameters = vec![0.0; architecture.count_parameters()];
    Mlp::from_parameters(architecture, parameters).expect("the shapes match")
}

impl Run {
    /// Returns the next deviation from the `shared` policy. `critic` has evaluated their sum at the `visited` states.
    pub fn improve_deviation(
        &self,
        model: &GlobalModel,
        [shared, deviation]: [&Mlp; 2],
        critic: &Critic,
        visited: &Matrix,
        position: RoundPosition,
    ) -> Mlp {
        let Some(origin) = self.get_origin() else { return deviation.clone() };
        let (statistics, columns) = (&self.state.statistics, &self.dataset.transitions.columns);
        let rows: Vec<usize> = (0..STATE_COUNT).map(|index| index * visited.get_row_count() / STATE_COUNT).collect();
        let states = take_rows(visited, &rows, 0..columns.observation_count);
        let [outputs, behaviors, origins, anchors, mut targets] =
            [critic.get_network(), &self.state.behavior, &origin.network, shared, deviation]
                .map(|network| network.predict_rows(&states));
        let variations = model.header.action_variations.as_ref().unwrap_or(&statistics.action_variations);
        let step_size = position.get_decay(FINAL_STEP_FACTOR);
        for (action, identifiability) in statistics.measure_identifiabilities(variations).into_iter().enumerate() {
            let estimate_row =
                |row| Estimate::from_outputs(outputs.get_row(row), critic.get_scales(), behaviors.get_row(row), action);
            let estimates: Vec<Estimate> = (0..STATE_COUNT).map(estimate_row).collect();
            let scale = compute_median(estimates.iter().map(|estimate| estimate.standard_deviation));
            let typical_gradient = critic.get_typical_gradient(action);
            let (anchor_weight, limit_sign) = (ANCHOR_WEIGHT * typical_gradient, self.get_limit_sign(action));
            for (row, estimate) in estimates.iter().enumerate() {
                let Estimate { gradient, dispersion, offset: logged, standard_deviation, .. } = *estimate;
                let (anchor, target) = (anchors[(row, action)], &mut targets[(row, action)]);
                let damping = GRADIENT_DAMPING * (typical_gradient + gradient.abs()) + DISPERSION_DAMPING * dispersion;
                *target += step_size * (identifiability * scale * gradient - anchor_weight * *target)
                    / (damping + anchor_weight + 1e-20);
                // The logged actions are known to be safe, and so are the actions between them and the limit.
                let [low, high] = [-1.0, 1.0].map(|sign| match sign == -limit_sign {
                    true => origins[(row, action)],
                    false => logged + sign * MAX_LOGGED_DISTANCE * standard_deviation,
                });
                *target = target.max((low - anchor).min(0.0)).min((high - anchor).max(0.0));
            }
        }
        let get_input = |row, column| if columns.disturbances.contains(&column) { states[(row, column)] } else { 0.0 };
        fit_ridge_regression(&Matrix::from_fn(STATE_COUNT, columns.observation_count, get_input), &targets, |_| true)
    }

    /// Returns the site's anchored policy for a release, in its coordinates.
    pub fn train_anchored_policy(&self, site: &Site, model: &GlobalModel) -> Mlp {
        let Site { log, settings, .. } = site;
        let generator = &mut site.create_generator("anchoring", 0);
        let shared = model.get_site_network(&self.get_context(), &self.state.statistics.moments.replace_zero_scales());
        let architecture = Architectures::new(log.observation_count, log.action_count, settings).critic;
        let mut critic = Critic::new(&self.dataset.transitions.columns, architecture, generator);
        let mut deviation = create_deviation(log.observation_count, log.action_count);
        for index_in_run in 0..RELEASE_ROUND_COUNT {
            let position = RoundPosition { index_in_run, round_count: RELEASE_ROUND_COUNT };
            let policy = add_networks(&shared, &deviation);
            let environment = self.create_policy_environment(site, model, &policy, position);
            let options = TrainingOptions::new(settings.critic_step_count, LEARNING_RATE);
            let visited = critic.continue_training(&environment, options, generator).0.states;
            // A new critic ignores delayed effects.
            if index_in_run > 0 {
                deviation = self.improve_deviation(model, [&shared, &deviation], &critic, &visited, position);
            }
        }
        add_networks(&shared, &deviation)
    }
}
