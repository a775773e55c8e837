//! The learner's tensors in an upload. `pessimist_round::UploadFile` describes the whole file.

use std::collections::BTreeMap;

use pessimist_constraint::SiteEffects;
use pessimist_nn::{Architecture, Mlp, Tensor, TensorMap};
use pessimist_task::{Coverage, Task};
use serde::{Deserialize, Serialize};

use crate::context::{Origin, OriginLimit, SiteConstraints};
use crate::mixture::Mixture;
use crate::normalization::{Normalization, Normalizations};
use crate::reward_history::RewardHistory;
use crate::training::{MEDIUM_WIDTHS, SMALL_WIDTHS, create_architecture};
use crate::{Error, Settings, SiteMetrics, SiteProfile};

/// The variation at which an action's identifiability is 0.5, as a fraction of the typical site's variation.
pub(crate) const MIN_RELATIVE_VARIATION: f32 = 0.3;
/// The identifiability of an action that a site never varies.
pub(crate) const MIN_IDENTIFIABILITY: f32 = 1e-3;
/// The smallest relative change of the reward's gain that the dynamics model follows. A diagnosis needs twice as much.
pub(crate) const MIN_REWARD_CHANGE: f32 = 0.12;
const POLICY_NAME: &str = "policy";
/// The only tensor of [`list_learner_shapes`] that an upload may lack.
pub const OPTIONAL_TENSOR_NAME: &str = POLICY_NAME;
/// Only a task with constraints has this tensor, [`EFFECTS_NAME`] and the others of [`list_origin_shapes`].
const ORIGIN_NAME: &str = "origin";
const EFFECTS_NAME: &str = "constraint_effects";
/// The largest hidden width of a behavior cloning policy. The leader holds every site's in memory.
const MAX_CLONING_WIDTH: usize = 64;

/// The statistics of a site's log, which stay the same during a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogStatistics {
    pub profile: SiteProfile,
    /// With zero scales replaced, these define the site's coordinates, in which its networks and mixtures work.
    pub moments: Normalizations,
    pub coverage: Coverage,
    /// Row-major, `[observations, actions]`.
    pub partial_r_squared: Vec<f32>,
    /// Each action's typical standard deviation under the behavior model, in raw units.
    pub action_variations: Vec<f32>,
    pub reward_change: RewardChange,
}

/// Returns how well an action's standard deviation `variation` identifies its effect, from 0 to 1.
pub(crate) fn compute_identifiability(variation: f32, typical_variation: f32) -> f32 {
    (1.0 + ((MIN_RELATIVE_VARIATION * typical_variation).max(f32::MIN_POSITIVE) / variation).powi(4))
        .recip()
        .max(MIN_IDENTIFIABILITY)
}

impl LogStatistics {
    /// Returns how well the log identifies each action's effect, from 0 to 1.
    pub fn measure_identifiabilities(&self, typical_variations: &[f32]) -> Vec<f32> {
        let pairs = self.action_variations.iter().zip(typical_variations);
        pairs.map(|(&variation, &typical)| compute_identifiability(variation, typical)).collect()
    }

    /// Returns the value of `observation` if the site has it and it never changes.
    pub fn get_constant(&self, observation: usize) -> Option<f32> {
        let Normalization { mean, scale } = &self.moments.observation;
        (scale[observation] == 0.0 && !self.profile.is_absent(observation)).then(|| mean[observation])
    }
}

/// How the reward for equal states and actions changes over a log, as a fraction of itself. At most one is not 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RewardChange {
    pub drift: f32,
    pub step: f32,
}

impl RewardChange {
    pub fn get_size(self) -> f32 {
        (self.drift + self.step).abs()
    }

    pub fn is_significant(self) -> bool {
        self.get_size() > MIN_REWARD_CHANGE
    }
}

/// The part of an upload that is not a network.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub statistics: LogStatistics,
    pub logged_states: Mixture,
    /// The states that the evaluated policy visits in the site's rollouts.
    pub visited_states: Mixture,
    /// The mean return of the rollouts, in the site's reward scale. Only [`crate::Method::Fedora`] reads it.
    pub policy_value: f32,
    pub metrics: SiteMetrics,
    /// `None` if the task has no constraints.
    pub constraints: Option<SiteConstraints>,
    /// `None` from an agent of release 0.4.0.
    pub reward_history: Option<RewardHistory>,
}

/// The result of a round at one site. The critic may be large, so the coordinator leaves it in its tensor.
pub(crate) struct Upload<Critic = Mlp> {
    /// The critic of the evaluated policy.
    pub critic: Critic,
    /// The critic of the logged actions, which does not depend on the policy.
    pub behavior_critic: Mlp,
    /// For each action of `critic`, then of `behavior_critic`, the gradient that an output of 1 stands for.
    pub critic_scales: Vec<f32>,
    pub behavior: Mlp,
    /// The behavior cloning policy until the global policy is trained, or a baseline's local policy.
    pub policy: Option<Mlp>,
    /// `None` if the task has no constraints.
    pub origin: Option<Origin>,
    pub summary: Summary,
}

/// The architectures of an upload's networks. Each maps the observations to one or more values per action.
pub(crate) struct Architectures {
    pub critic: Architecture,
    pub behavior_critic: Architecture,
    /// The outputs are each action's mean, then the logarithm of each standard deviation.
    pub behavior: Architecture,
    pub policy: Architecture,
}

impl Architectures {
    pub fn new(observation_count: usize, action_count: usize, settings: &Settings) -> Self {
        let max_width = if settings.method.has_local_policies() { usize::MAX } else { MAX_CLONING_WIDTH };
        let policy_widths: Vec<usize> = settings.policy_widths.iter().map(|&width| width.min(max_width)).collect();
        Self {
            critic: create_architecture(observation_count, &settings.critic_widths, 3 * action_count),
            behavior_critic: create_architecture(observation_count, &SMALL_WIDTHS, 3 * action_count),
            behavior: create_architecture(observation_count, &MEDIUM_WIDTHS, 2 * action_count),
            policy: create_architecture(observation_count, &policy_widths, action_count),
        }
    }
}

/// The bound on the magnitude of the logarithm of a behavior model's standard deviation.
pub(crate) const MAX_LOG_DEVIATION: f32 = 6.0;

/// Returns the standard deviation of `action` in an `output` row of the behavior model.
#[inline]
pub(crate) fn read_standard_deviation(output: &[f32], action: usize) -> f32 {
    output[output.len() / 2 + action].clamp(-MAX_LOG_DEVIATION, MAX_LOG_DEVIATION).exp()
}

/// Returns the length of each part of the tensor `statistics`, in the order of [`Upload::to_tensors`].
fn list_statistics_lengths(observation_count: usize, action_count: usize) -> [usize; 4] {
    [observation_count, observation_count * action_count, action_count, 6]
}

impl Upload {
    pub fn to_tensors(&self, task: &Task) -> TensorMap<'static> {
        let Summary { statistics, logged_states, visited_states, policy_value, metrics, constraints, reward_history } =
            &self.summary;
        let Normalizations { observation, action } = &statistics.moments;
        let mut tensors = TensorMap::default();
        reward_history.iter().for_each(|reward_history| reward_history.write_metadata(&mut tensors));
        let networks =
            [("critic", &self.critic), ("behavior_critic", &self.behavior_critic), ("behavior", &self.behavior)];
        for (name, network) in networks.into_iter().chain(self.policy.iter().map(|policy| (POLICY_NAME, policy))) {
            tensors.insert_half_precision_vector(name, network.get_parameters());
        }
        let observation_count = observation.mean.len();
        for (name, mixture) in [("logged_states", logged_states), ("visited_states", visited_states)] {
            tensors.insert_tensor(name, &Mixture::get_shape(observation_count), mixture.to_values(observation_count));
        }
        let scalars = [
            *policy_value,
            metrics.held_out_state_error,
            metrics.held_out_reward_error,
            metrics.critic_loss,
            statistics.reward_change.drift,
            statistics.reward_change.step,
        ];
        let parts = [
            &statistics.profile.to_values(),
            &statistics.partial_r_squared,
            &statistics.action_variations,
            &scalars[..],
        ];
        tensors.insert_vector("statistics", parts.concat());
        tensors.insert_vector("critic_scale", self.critic_scales.clone());
        tensors.insert_vector("observation_moments", [&observation.mean[..], &observation.scale].concat());
        tensors.insert_vector("action_moments", [&action.mean[..], &action.scale].concat());
        tensors.insert_vector("coverage", statistics.coverage.to_values());
        if let Some((Origin { network, inputs, .. }, constraints)) = self.origin.as_ref().zip(constraints.as_ref()) {
            tensors.insert_vector(ORIGIN_NAME, network.get_parameters().to_vec());
            tensors.insert_vector("origin_inputs", [&inputs.mean[..], &inputs.scale].concat());
            let limits = constraints.limits.iter().flat_map(|limit| [limit.sign, limit.mean]);
            tensors.insert_vector("origin_limits", limits.collect::<Vec<_>>());
            tensors.insert_vector(EFFECTS_NAME, constraints.effects.to_values(task));
        }
        tensors
    }
}

impl<'a> Upload<&'a Tensor<'a>> {
    /// Accepts any finite values.
    pub fn from_tensors(
        tensors: &'a TensorMap,
        observation_count: usize,
        action_count: usize,
        settings: &Settings,
    ) -> Result<Self, Error> {
        let mut shapes = list_common_shapes(observation_count, action_count, settings);
        shapes.extend(list_origin_shapes(observation_count, action_count));
        let has_origin = tensors.get_tensors().contains_key(ORIGIN_NAME);
        let read_constraints = || -> Result<_, Error> {
            let effects = SiteEffects::from_values(tensors.get_tensor(EFFECTS_NAME)?.get_values());
            let limits = tensors.get_values("origin_limits", &shapes["origin_limits"])?.as_chunks().0;
            Ok(SiteConstraints { effects, limits: limits.iter().map(OriginLimit::from_values).collect() })
        };
        let architectures = Architectures::new(observation_count, action_count, settings);
        let read_values = |name: &str| tensors.get_values(name, &shapes[name]);
        let read_network = |name, architecture| Mlp::from_parameters(architecture, read_values(name)?.to_vec());
        let read_mixture = |name| read_values(name).map(|values| Mixture::from_values(values, observation_count));
        let read_moments = |name| -> Result<Normalization, Error> {
            let (mean, scale) = read_values(name)?.split_at(shapes[name][0] / 2);
            Ok(Normalization { mean: mean.to_vec(), scale: scale.to_vec() })
        };
        let mut values = read_values("statistics")?.iter().copied();
        let [profile, partial_r_squared, action_variations, scalars]: [Vec<f32>; 4] =
            list_statistics_lengths(observation_count, action_count)
                .map(|length| values.by_ref().take(length).collect());
        let summary = Summary {
            statistics: LogStatistics {
                profile: SiteProfile::from_values(&profile),
                moments: Normalizations {
                    observation: read_moments("observation_moments")?,
                    action: read_moments("action_moments")?,
                },
                coverage: Coverage::from_values(read_values("coverage")?),
                partial_r_squared,
                action_variations,
                reward_change: RewardChange { drift: scalars[4], step: scalars[5] },
            },
            logged_states: read_mixture("logged_states")?,
            visited_states: read_mixture("visited_states")?,
            policy_value: scalars[0],
            metrics: SiteMetrics {
                held_out_state_error: scalars[1],
                held_out_reward_error: scalars[2],
                critic_loss: scalars[3],
            },
            constraints: has_origin.then(read_constraints).transpose()?,
            reward_history: RewardHistory::from_metadata(tensors),
        };
        let read_origin = || -> Result<_, Error> {
            Ok(Origin {
                coordinates: summary.statistics.moments.replace_zero_scales(),
                network: read_network(ORIGIN_NAME, Origin::create_architecture(observation_count, action_count))?,
                inputs: read_moments("origin_inputs")?,
            })
        };
        let has_policy = tensors.get_tensors().contains_key(POLICY_NAME);
        Ok(Self {
            critic: tensors.get_shaped_tensor("critic", &shapes["critic"])?,
            behavior_critic: read_network("behavior_critic", architectures.behavior_critic)?,
            critic_scales: read_values("critic_scale")?.to_vec(),
            behavior: read_network("behavior", architectures.behavior)?,
            policy: has_policy.then(|| read_network(POLICY_NAME, architectures.policy)).transpose()?,
            origin: has_origin.then(read_origin).transpose()?,
            summary,
        })
    }
}

/// The shape of each tensor, by name.
type Shapes = BTreeMap<String, Vec<usize>>;

/// Returns the shapes of the tensors that [`crate::SiteLearner::train_round`] writes.
pub fn list_learner_shapes(task: &Task, settings: &Settings) -> Shapes {
    let (observation_count, action_count) = (task.observations.len(), task.actions.len());
    let mut shapes = list_common_shapes(observation_count, action_count, settings);
    if !task.constraints.is_empty() {
        shapes.extend(list_origin_shapes(observation_count, action_count));
        shapes.insert(EFFECTS_NAME.into(), vec![SiteEffects::count_values(task)]);
    }
    shapes
}

/// Returns the shapes that do not depend on whether the task has constraints.
fn list_common_shapes(observation_count: usize, action_count: usize, settings: &Settings) -> Shapes {
    let architectures = Architectures::new(observation_count, action_count, settings);
    let vectors = [
        ("critic", architectures.critic.count_parameters()),
        ("behavior_critic", architectures.behavior_critic.count_parameters()),
        ("behavior", architectures.behavior.count_parameters()),
        (POLICY_NAME, architectures.policy.count_parameters()),
        ("critic_scale", 2 * action_count),
        ("observation_moments", 2 * observation_count),
        ("action_moments", 2 * action_count),
        ("coverage", Coverage::count_values(observation_count)),
        ("statistics", list_statistics_lengths(observation_count, action_count).iter().sum()),
    ];
    let vectors = vectors.map(|(name, length)| (name.into(), vec![length]));
    let mixtures =
        ["logged_states", "visited_states"].map(|name| (name.into(), Mixture::get_shape(observation_count).to_vec()));
    vectors.into_iter().chain(mixtures).collect()
}

fn list_origin_shapes(observation_count: usize, action_count: usize) -> Shapes {
    let parameter_count = Origin::create_architecture(observation_count, action_count).count_parameters();
    [(ORIGIN_NAME, parameter_count), ("origin_inputs", 2 * observation_count), ("origin_limits", 2 * action_count)]
        .map(|(name, length)| (name.into(), vec![length]))
        .into()
}
