//! Fits a site's behavior and dynamics models, in two stages: pretraining and fine-tuning.

use pessimist_nn::{Matrix, Mlp, Precision};
use pessimist_task::{Log, Role};

use super::Site;
use super::behavior::{fit_behavior_cloning_policy, fit_behavior_model};
use super::cross_fitting::cross_fit_network;
use super::drift::remove_reward_drift;
use super::dynamics::{Dataset, DynamicsModel};
use super::meter::measure_reward_change;
use super::pretraining::PretrainedNetworks;
use super::saturation::{Saturation, apply_saturations};
use super::training_set::{RowOrder, TrainingSet};
use super::transitions::{Columns, Transitions};
use crate::normalization::Normalizations;
use crate::random::Generator;
use crate::reward_history::RewardHistory;
use crate::training::{LEARNING_RATE, TrainingOptions, create_network, take_columns};
use crate::upload::{Architectures, RewardChange};

/// The learning rate of each pretraining stage of the dynamics model, as a fraction of [`LEARNING_RATE`].
const PRETRAINING_RATE_FACTORS: [f32; 2] = [1.0, 0.5];
/// The fine-tuning learning rate of the dynamics model, as a fraction of [`LEARNING_RATE`].
const FINE_TUNING_RATE_FACTOR: f32 = 0.3;
/// The step count of each pretraining and fine-tuning stage, as a multiple of `Settings::dynamics_step_count`.
const DYNAMICS_STEP_FACTOR: usize = 4;
/// The number of rows that a log needs for each step of `Settings::dynamics_step_count`. A shorter log gets fewer
/// steps.
const MIN_ROWS_PER_STEP: usize = 16;
/// The weight decay above which the reward's differences between days count as noise, and are removed from the targets.
const MIN_DRIFT_WEIGHT_DECAY: f32 = 0.3;

/// The models of a site's current sample, in its coordinates.
pub struct Models {
    pub behavior: Mlp,
    /// The cross-fitted counterpart of `behavior`, which reveals no single row.
    pub uploaded_behavior: Mlp,
    /// The output of `behavior` for each transition.
    pub behaviors: Matrix,
    /// The behavior cloning policy, which is cross-fitted like `uploaded_behavior`.
    pub cloned_policy: Option<Mlp>,
    pub saturations: Vec<Saturation>,
    pub dynamics: DynamicsModel,
    pub dataset: Dataset,
    pub reward_change: RewardChange,
    pub reward_history: RewardHistory,
}

/// Fits networks to one sample of a log.
struct Fitter<'a> {
    site: &'a Site,
    order: &'a RowOrder,
    generator: &'a mut Generator,
}

impl Fitter<'_> {
    /// Pretrains a new network, or fine-tunes `pretrained`.
    fn fit_behavior(&mut self, transitions: &Transitions, pretrained: Option<Mlp>) -> Mlp {
        let Columns { observation_count, action_count, .. } = transitions.columns;
        let step_count = action_count * TrainingOptions::from_row_count(transitions.count_rows()).step_count;
        let options = match pretrained {
            Some(_) => TrainingOptions::new(step_count / 2, LEARNING_RATE / 2.0),
            None => TrainingOptions::new(step_count / 2, LEARNING_RATE),
        };
        let architecture = Architectures::new(observation_count, action_count, &self.site.settings).behavior;
        let network = pretrained.unwrap_or_else(|| create_network(architecture, self.generator));
        fit_behavior_model(network, transitions, self.order, options, self.generator)
    }

    fn pretrain_dynamics(&mut self, model: &mut DynamicsModel, set: &TrainingSet) -> Mlp {
        for rate_factor in PRETRAINING_RATE_FACTORS {
            model.train_network(model.network.clone(), set, self.get_dynamics_options(rate_factor), self.generator);
        }
        model.network.clone()
    }

    /// A small log gets fewer steps, against overfitting.
    fn get_dynamics_options(&self, rate_factor: f32) -> TrainingOptions<'static> {
        let max_step_count = (self.order.rows.len() / MIN_ROWS_PER_STEP).max(100);
        let step_count = DYNAMICS_STEP_FACTOR * self.site.settings.dynamics_step_count.min(max_step_count);
        TrainingOptions {
            precision: Precision::Bf16Inputs,
            ..TrainingOptions::new(step_count, rate_factor * LEARNING_RATE)
        }
    }
}

/// Replaces the actions by the effective ones, and fills in the inputs that depend on them or on the behavior model.
pub fn complete_inputs(
    transitions: &mut Transitions,
    behaviors: &Matrix,
    site: &Site,
    normalizations: &Normalizations,
) -> Vec<Saturation> {
    let saturations =
        apply_saturations(transitions, &normalizations.observation.normalize_limits(&site.task.observations));
    transitions.compute_averages();
    transitions.set_behavior_means(behaviors);
    saturations
}

pub fn predict_behaviors(behavior: &Mlp, transitions: &Transitions) -> Matrix {
    behavior.predict_rows(&take_columns(&transitions.inputs, 0..transitions.columns.observation_count))
}

/// Fits new networks to `log`. They work in standardized coordinates, so they also suit a later sample of the log.
pub fn pretrain_networks(site: &Site, log: &Log, roles: &[Role]) -> PretrainedNetworks {
    let generator = &mut site.create_generator("pretraining", 0);
    let normalizations = Normalizations::measure_moments(log).replace_zero_scales();
    let mut transitions = Transitions::new(log, &normalizations, Columns::new(roles, log));
    let order = &RowOrder::new(log, site.task.step_seconds, i64::MAX, generator);
    let mut fitter = Fitter { site, order, generator };
    let behavior = fitter.fit_behavior(&transitions, None);
    let behaviors = predict_behaviors(&behavior, &transitions);
    complete_inputs(&mut transitions, &behaviors, site, &normalizations);
    let mut dynamics = DynamicsModel::new(&transitions, &site.settings.dynamics_widths, fitter.generator);
    let dataset = dynamics.create_dataset(transitions);
    let set = TrainingSet::new(&dynamics, &dataset, order);
    PretrainedNetworks { roles: roles.to_vec(), behavior, dynamics: fitter.pretrain_dynamics(&mut dynamics, &set) }
}

/// Fine-tunes `pretrained` on the site's current sample. Without it, both stages use that sample.
pub fn fit_models(
    site: &Site,
    normalizations: &Normalizations,
    roles: &[Role],
    pretrained: Option<&PretrainedNetworks>,
    should_clone_policy: bool,
) -> Models {
    let Site { task, log, settings, .. } = site;
    let generator = &mut site.create_generator("fine-tuning", 0);
    let mut transitions = Transitions::new(log, normalizations, Columns::new(roles, log));
    let first_new_step = site.pretraining_sample.as_ref().map_or(i64::MAX, |(_, end_step)| *end_step);
    let order = &RowOrder::new(log, task.step_seconds, first_new_step, generator);
    let mut fitter = Fitter { site, order, generator };

    let start =
        pretrained.map_or_else(|| fitter.fit_behavior(&transitions, None), |networks| networks.behavior.clone());
    let behavior = fitter.fit_behavior(&transitions, Some(start));
    let behaviors = predict_behaviors(&behavior, &transitions);
    let (inputs, observations) = (&transitions.inputs, 0..log.observation_count);
    let step_count = TrainingOptions::from_row_count(transitions.count_rows()).step_count;
    let generator = &mut site.create_generator("cross-fitting", 0);
    let uploaded_behavior =
        cross_fit_network(inputs, observations.clone(), step_count, generator, |rows, generator| {
            Fitter { site, order: &RowOrder::from_rows(rows, generator), generator }.fit_behavior(&transitions, None)
        });
    let cloned_policy = should_clone_policy.then(|| {
        let architecture = Architectures::new(log.observation_count, log.action_count, settings).policy;
        let action_ranges = normalizations.action.normalize_limits(&task.actions);
        cross_fit_network(inputs, observations, step_count, generator, |rows, generator| {
            fit_behavior_cloning_policy(&transitions, rows, architecture.clone(), &behaviors, &action_ranges, generator)
        })
    });
    let saturations = complete_inputs(&mut transitions, &behaviors, site, normalizations);

    let mut dynamics = DynamicsModel::new(&transitions, &settings.dynamics_widths, fitter.generator);
    let mut dataset = dynamics.create_dataset(transitions);
    let mut set = TrainingSet::new(&dynamics, &dataset, order);
    let mut start = pretrained.map(|networks| networks.dynamics.clone());
    let (reward_change, periods_since_step) = measure_reward_change(&set, site.transition_count, fitter.generator);
    let reward_history = RewardHistory {
        transition_count: site.transition_count,
        periods_since_step: periods_since_step.filter(|_| reward_change.is_significant()),
    };
    // With a time input the model extrapolates from the newest season, so only a log that has changed gets one.
    if reward_change.is_significant() {
        drop(set);
        dataset.transitions.compute_times();
        dynamics = DynamicsModel::new(&dataset.transitions, &settings.dynamics_widths, fitter.generator);
        dataset = dynamics.create_dataset(dataset.transitions);
        (set, start) = (TrainingSet::new(&dynamics, &dataset, order), None);
    }
    let start = start.unwrap_or_else(|| fitter.pretrain_dynamics(&mut dynamics, &set));
    let weight_decay = set.choose_weight_decay(&start);
    if weight_decay > MIN_DRIFT_WEIGHT_DECAY && !dataset.has_terminals {
        drop(set);
        remove_reward_drift(&mut dataset.transitions);
        dynamics = DynamicsModel::new(&dataset.transitions, &settings.dynamics_widths, fitter.generator);
        dataset = dynamics.create_dataset(dataset.transitions);
        set = TrainingSet::new(&dynamics, &dataset, order);
    }
    let options = TrainingOptions { weight_decay, ..fitter.get_dynamics_options(FINE_TUNING_RATE_FACTOR) };
    dynamics.train_network(start, &set, options, fitter.generator);
    Models {
        behavior,
        uploaded_behavior,
        behaviors,
        cloned_policy,
        saturations,
        dynamics,
        dataset,
        reward_change,
        reward_history,
    }
}
