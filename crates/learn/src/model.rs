//! The contents of a version: what sites download.

use pessimist_nn::{Architecture, Mlp, Policy, TensorMap};
use pessimist_task::{Coverage, Log, Role, Task, Variable};
use serde::{Deserialize, Serialize};

use crate::random::create_generator;
use crate::scaling::{Coordinates, Scaling};
use crate::training::{create_architecture, create_network};
use crate::{Error, Settings};

const FORMAT_VERSION: &str = "1";

/// The global policy and what the fleet has agreed on. Its size does not depend on the number of sites.
#[derive(Clone, Debug, PartialEq)]
pub struct GlobalModel {
    /// Works in `header.coordinates`.
    pub(crate) network: Mlp,
    pub(crate) header: Header,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub task_hash: String,
    pub observations: Vec<Variable>,
    pub actions: Vec<Variable>,
    pub coordinates: Coordinates,
    /// Whether `coordinates` come from data. Until then they come from the task's limits.
    pub is_calibrated: bool,
    /// Whether the policy has been initialized from the sites' behavior.
    pub is_started: bool,
    /// How much each action influences each observation, row-major `[observations, actions]`. The first merge sets it.
    pub influences: Option<Vec<f32>>,
    /// The range of the states that the fleet has logged.
    pub coverage: Option<Coverage>,
    /// Whether rollouts are penalized near the ends of `coverage` too, and not only beyond them.
    pub has_margin: bool,
}

impl Header {
    /// Returns the roles that the task declares.
    pub fn list_roles(&self) -> Vec<Option<Role>> {
        self.observations.iter().map(|observation| observation.role).collect()
    }
}

impl GlobalModel {
    /// Returns version 0, whose policy is constant.
    pub fn create_initial(task: &Task, reference_log: Option<&Log>, settings: &Settings) -> Result<Self, Error> {
        settings.validate_fields()?;
        let mut coordinates = Coordinates::from_limits(task);
        if let Some(log) = reference_log {
            check_log(log, task.observations.len(), task.actions.len())?;
            coordinates = coordinates.fit_log(log);
        }
        let architecture = create_architecture(task.observations.len(), &settings.policy_widths, task.actions.len());
        let header = Header {
            task_hash: task.compute_hash(),
            observations: task.observations.clone(),
            actions: task.actions.clone(),
            coordinates,
            is_calibrated: reference_log.is_some(),
            is_started: false,
            influences: None,
            coverage: None,
            has_margin: true,
        };
        Ok(Self { network: create_network(architecture, &mut create_generator(settings.seed, "policy", 0)), header })
    }

    /// Returns the policy in raw units. Its metadata holds `task_hash` and, after the first merge, `coverage`.
    pub fn get_policy(&self) -> Policy {
        self.create_policy(&self.network).expect("a model is validated when it is created")
    }

    /// Returns the policy in the raw units of the site that `profile` describes.
    pub fn get_site_policy(&self, _profile: &crate::SiteProfile) -> Policy {
        self.get_policy()
    }

    /// Returns whether the policy has been fitted to logs. An untrained policy is constant and must not be released.
    pub fn is_trained(&self) -> bool {
        self.header.is_started
    }

    /// Returns [`Task::compute_hash`] of the task that the model is for.
    pub fn get_task_hash(&self) -> &str {
        &self.header.task_hash
    }

    /// Wraps `network`, which works in this model's coordinates.
    pub(crate) fn create_policy(&self, network: &Mlp) -> Result<Policy, Error> {
        let Header { actions, coordinates, .. } = &self.header;
        let mut network = network.clone();
        coordinates.action.convert_output_layer(&mut network, &Scaling::from_limits(actions));
        let mut policy = Policy::new(
            network,
            coordinates.observation.mean.clone(),
            coordinates.observation.deviation.iter().map(|deviation| deviation.recip()).collect(),
            actions.iter().map(|action| action.min).collect(),
            actions.iter().map(|action| action.max).collect(),
        )?;
        policy.metadata.insert("task_hash".into(), self.header.task_hash.clone());
        if let Some(coverage) = &self.header.coverage {
            policy.metadata.insert(Coverage::METADATA_KEY.into(), coverage.to_json());
        }
        Ok(policy)
    }

    pub(crate) fn count_observations(&self) -> usize {
        self.header.observations.len()
    }

    pub(crate) fn count_actions(&self) -> usize {
        self.header.actions.len()
    }

    /// Returns each action's minimum and maximum, normalized by `scaling`.
    pub(crate) fn get_action_limits(&self, scaling: &Scaling) -> Vec<[f32; 2]> {
        scaling.normalize_limits(&self.header.actions)
    }

    /// Returns the range of each observation that both the task and the fleet's logs allow, normalized by `scaling`.
    /// The fleet's logs include those of `own_coverage`.
    pub(crate) fn get_observation_limits(&self, scaling: &Scaling, own_coverage: Option<&Coverage>) -> Vec<[f32; 2]> {
        let (count, coverage) = (
            self.count_observations(),
            Coverage::compute_union(self.header.coverage.iter().chain(own_coverage)).map(|union| union.to_values()),
        );
        let get_limits = |(index, &Variable { min, max, .. }): (usize, &Variable)| {
            let [low, high] = coverage.as_ref().map_or([min, max], |bounds| [bounds[index], bounds[count + index]]);
            [low, high.max(low)].map(|raw| scaling.normalize_value(index, raw.min(max).max(min)))
        };
        self.header.observations.iter().enumerate().map(get_limits).collect()
    }

    /// Writes a safetensors file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut tensors = TensorMap::default();
        tensors.insert_vector("policy", self.network.get_parameters());
        let description = serde_json::to_string(&(self.network.get_architecture(), &self.header));
        tensors.metadata.insert("description".into(), description.expect("plain data serializes"));
        tensors.metadata.insert("format_version".into(), FORMAT_VERSION.into());
        tensors.to_bytes()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        let tensors = TensorMap::from_bytes(bytes)?;
        let version = tensors.get_metadata("format_version")?;
        if version != FORMAT_VERSION {
            return Err(Error::Malformed(format!("model has format_version {version:?}, expected {FORMAT_VERSION}")));
        }
        let (architecture, header): (Architecture, Header) = serde_json::from_str(tensors.get_metadata("description")?)
            .map_err(|error| Error::Malformed(format!("invalid model description: {error}")))?;
        let parameters = tensors.get_network("policy", &architecture)?.get_parameters().to_vec();
        let model = Self { network: Mlp::from_parameters(architecture, parameters)?, header };
        model.validate_fields()?;
        Ok(model)
    }

    pub(crate) fn validate_fields(&self) -> Result<(), Error> {
        let (architecture, coordinates) = (self.network.get_architecture(), &self.header.coordinates);
        let is_consistent = [
            (&coordinates.observation, self.count_observations(), architecture.input_width),
            (&coordinates.action, self.count_actions(), architecture.output_width),
        ]
        .iter()
        .all(|&(scaling, count, width)| {
            scaling.is_valid() && [scaling.mean.len(), scaling.deviation.len(), width] == [count; 3]
        });
        if !is_consistent {
            return Err(Error::Malformed("the model's scaling does not match its policy".into()));
        }
        self.create_policy(&self.network).map(drop)
    }
}

/// Refuses a log that is empty or belongs to another task.
pub(crate) fn check_log(log: &Log, observation_count: usize, action_count: usize) -> Result<(), Error> {
    if (log.observation_count, log.action_count) != (observation_count, action_count) {
        return Err(Error::InvalidLog(format!(
            "{} observations and {} actions, expected {observation_count} and {action_count}",
            log.observation_count, log.action_count
        )));
    }
    if log.count_transitions() == 0 {
        return Err(Error::InvalidLog("it holds no transition".into()));
    }
    Ok(())
}
