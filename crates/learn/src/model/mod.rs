//! The contents of a version: what sites download.

mod version_1;

use pessimist_nn::{Architecture, Matrix, Mlp, Policy, TensorMap, round_to_half_precision};
use pessimist_task::{Coverage, Log, Role, Task, Variable};
use serde::{Deserialize, Serialize};

use crate::composition::add_networks;
use crate::context::FleetConstraints;
use crate::normalization::{Normalization, Normalizations, move_inputs, replace_inputs};
use crate::profile::SizeScaling;
use crate::quantization::quantize_network;
use crate::random::create_generator;
use crate::roles::complete_roles;
use crate::training::{create_architecture, create_network};
use crate::upload::Summary;
use crate::{Error, Settings, SiteContext, SiteProfile};

/// The version of the model file's format. Version 2 has no relative networks.
const FORMAT_VERSION: &str = "3";

/// The global policy and the fleet's statistics. Its size does not depend on the number of sites.
#[derive(Clone, Debug, PartialEq)]
pub struct GlobalModel {
    /// Maps the rows of [`Self::encode_states`] to normalized actions, or if [`Self::is_relative`], to their offsets.
    pub(crate) network: Mlp,
    /// An imitation of the sites' policies, if those depend on a size, an absent sensor or an origin. It is never relative.
    pub(crate) context_free_network: Option<Mlp>,
    pub(crate) header: Header,
}

/// What the next merge does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Phase {
    /// Fit the first policy to the logged actions.
    Initialization,
    /// Move the policy along the critics' action gradients.
    Improvement,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub task_hash: String,
    pub observations: Vec<Variable>,
    pub actions: Vec<Variable>,
    /// The parts of the action ranges that a previous task permitted. The network is not fitted beyond them, so they
    /// limit the policy until a merge widens them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inherited_ranges: Vec<[f32; 2]>,
    pub phase: Phase,
    /// Applies to a site of size 1, as `coverage` does.
    pub normalizations: Normalizations,
    pub size_scaling: SizeScaling,
    /// The partial R-squared of each action for each observation, row-major `[observations, actions]`.
    pub partial_r_squared: Option<Vec<f32>>,
    /// The range of the states that the fleet has logged.
    pub coverage: Option<Coverage>,
    /// The observations that are constant at a site and differ between sites.
    #[serde(default)]
    pub site_constants: Vec<usize>,
    /// The standard deviation of each logged action at a typical site, in raw units.
    pub action_variations: Option<Vec<f32>>,
    #[serde(default)]
    pub constraints: FleetConstraints,
    /// Whether the sites' limits on an action differ. It is `None` until a merge has compared them.
    #[serde(default)]
    pub has_unlike_limits: Option<bool>,
    /// The raw offset from a site's origin that an output of 1 stands for. It is empty unless the network is relative.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub action_units: Vec<f32>,
    /// The settings of the last merge, with which sites adapt the policy.
    #[serde(default)]
    pub settings: Settings,
}

impl GlobalModel {
    /// Returns version 0, whose policy is constant.
    pub fn create_initial(task: &Task, reference_log: Option<&Log>, settings: &Settings) -> Result<Self, Error> {
        settings.validate_fields()?;
        let mut normalizations = Normalizations::from_limits(task);
        if let Some(log) = reference_log {
            validate_log(log, task.observations.len(), task.actions.len())?;
            normalizations = Normalizations::measure_moments(log).replace_zero_scales();
        }
        let header = Header {
            task_hash: task.compute_hash(),
            observations: task.observations.clone(),
            actions: task.actions.clone(),
            inherited_ranges: Vec::new(),
            phase: Phase::Initialization,
            normalizations,
            size_scaling: SizeScaling::default(),
            partial_r_squared: None,
            coverage: None,
            site_constants: Vec::new(),
            action_variations: None,
            constraints: Default::default(),
            has_unlike_limits: None,
            action_units: Vec::new(),
            settings: settings.clone(),
        };
        let architecture = create_architecture(header.count_inputs(), &settings.policy_widths, task.actions.len());
        let network = create_network(architecture, &mut create_generator(settings.seed, "policy", 0));
        Ok(Self { network, context_free_network: None, header })
    }

    /// Returns the same policy as a model of `task`, within its action ranges. `task` must have the same actions, and
    /// has this model's observations at `indices`. The policy ignores the others until it is trained further.
    pub fn convert_to_task(&self, task: &Task, indices: &[usize]) -> Result<Self, Error> {
        let (task_hash, observations, actions) = (task.compute_hash(), task.observations.clone(), task.actions.clone());
        let mut header = Header { task_hash, observations, actions, ..self.header.clone() };
        let intersect_ranges = |(earlier, current): (Variable, &Variable)| {
            let [min, max] = [earlier.min.max(current.min), earlier.max.min(current.max)];
            if min < max && self.is_trained() { [min, max] } else { [current.min, current.max] }
        };
        let action_pairs = self.header.list_limited_actions().into_iter().zip(&task.actions);
        header.inherited_ranges = action_pairs.map(intersect_ranges).collect();
        let (source, count) = (&self.header.normalizations.observation, task.observations.len());
        let merge_values = |earlier: &[f32], mut values: Vec<f32>| {
            indices.iter().zip(earlier).for_each(|(&index, &value)| values[index] = value);
            values
        };
        let Normalization { mean, scale } = Normalization::from_limits(&task.observations);
        header.normalizations.observation =
            Normalization { mean: merge_values(&source.mean, mean), scale: merge_values(&source.scale, scale) };
        if let Some(coverage) = &mut header.coverage {
            let bounds = coverage.to_values();
            let (lows, highs) = bounds.split_at(indices.len());
            let (minima, maxima) = task.observations.iter().map(|variable| (variable.min, variable.max)).unzip();
            *coverage = Coverage::from_values(&[merge_values(lows, minima), merge_values(highs, maxima)].concat());
        }
        for index in header.size_scaling.observations.iter_mut().chain(&mut header.site_constants) {
            *index = indices[*index];
        }
        // The effects are indexed by the earlier task's constraints and observations.
        let have_same_indices = indices.iter().copied().eq(0..indices.len()) && !task.constraints.is_empty();
        if !have_same_indices {
            header.constraints = Default::default();
        }
        // For other observations, the first merge measures it again.
        header.partial_r_squared.take_if(|_| !indices.iter().copied().eq(0..count));
        let optional = header.list_optional_observations();
        let find_flag = |index: usize| Some(count + optional.iter().position(|&other| other == indices[index])?);
        let flags = self.header.list_optional_observations().into_iter().map(find_flag);
        let inputs: Vec<_> = indices.iter().copied().map(Some).chain(flags).collect();
        let convert_network = |network| move_inputs(network, header.count_inputs(), &inputs);
        let network = convert_network(&self.network);
        let context_free_network = self.context_free_network.as_ref().map(convert_network);
        let model = Self { network, context_free_network, header };
        model.validate_fields()?;
        Ok(if task.constraints.is_empty() { model.to_absolute() } else { model })
    }

    /// Returns whether the network gives offsets from each site's origin. See [`SiteContext`].
    pub fn is_relative(&self) -> bool {
        !self.header.action_units.is_empty()
    }

    /// Returns whether the policy is absolute, although under `task` and `settings` its plants would get a relative one.
    /// Earlier learner versions compared no limits, so their unlike plants count as having unlike limits.
    pub fn lacks_origins(&self, task: &Task, settings: &Settings) -> bool {
        self.is_trained()
            && !self.is_relative()
            && !task.constraints.is_empty()
            && !settings.method.has_local_policies()
            && self.header.has_unlike_limits.unwrap_or_else(|| self.has_unlike_plants())
    }

    /// Returns an untrained model with the same statistics of the fleet, so that the merge state still applies.
    pub fn reset_policy(&self) -> Self {
        let generator = &mut create_generator(self.header.settings.seed, "policy", 0);
        let network = create_network(self.network.get_architecture().clone(), generator);
        Self {
            context_free_network: self.context_free_network.as_ref().map(|_| network.clone()),
            network,
            header: Header { phase: Phase::Initialization, inherited_ranges: Vec::new(), ..self.header.clone() },
        }
    }

    /// Returns this model, with the context-free policy in place of a relative one.
    pub(crate) fn to_absolute(&self) -> Self {
        let mut model = self.clone();
        if self.is_relative() {
            (model.network, model.header.action_units) = (self.get_context_free_network().clone(), Vec::new());
        }
        model
    }

    fn get_context_free_network(&self) -> &Mlp {
        self.context_free_network.as_ref().unwrap_or(&self.network)
    }

    /// Returns whether the policy has been fitted to logs. An untrained policy is constant and must not be released.
    pub fn is_trained(&self) -> bool {
        self.header.phase == Phase::Improvement
    }

    /// Returns whether no fit has changed the output weights of version 0, so that the policy is still constant.
    pub fn is_constant(&self) -> bool {
        let network = if self.is_relative() { self.get_context_free_network() } else { &self.network };
        let layer = network.get_architecture().iterate_layers().last().expect("a network has a layer");
        network.get_parameters()[layer.get_weight_range()].iter().all(|&weight| weight == 0.0)
    }

    /// Returns `task` with this model's observations and actions.
    pub fn replace_columns(&self, task: &Task) -> Task {
        Task { observations: self.header.observations.clone(), actions: self.header.actions.clone(), ..task.clone() }
    }

    /// Returns [`Task::compute_hash`] of the task that the model is for.
    pub fn get_task_hash(&self) -> &str {
        &self.header.task_hash
    }

    /// Returns the shared policy without a context, in raw units. Its metadata holds `task_hash` and, after the first
    /// merge, `coverage`.
    pub fn get_policy(&self) -> Policy {
        self.create_shared_policy(self.get_context_free_network()).expect("a model is validated when it is created")
    }

    /// Returns the shared policy with a site's `context`, in raw units. It ignores absent observations.
    pub fn get_site_policy(&self, context: &SiteContext) -> Policy {
        let normalizations = self.get_site_normalizations(&context.profile);
        let policy = self.create_policy(self.get_site_network(context, &normalizations), &normalizations);
        // Only a false context can overflow the normalization.
        policy.unwrap_or_else(|_| self.get_policy())
    }

    /// Returns the site's policy as a network in the coordinates of `target`.
    pub(crate) fn get_site_network(&self, context: &SiteContext, target: &Normalizations) -> Mlp {
        let (count, profile) = (self.count_observations(), &context.profile);
        match &context.origin {
            _ if !self.is_relative() => {
                self.get_site_normalizations(profile).convert_policy(&self.remove_absent_inputs(profile), target)
            }
            None => self.to_absolute().get_site_network(context, target),
            Some(origin) => {
                let is_hidden = |input| input >= count || !origin.is_visible(input);
                let offsets = replace_inputs(&self.network, count, |input| is_hidden(input).then_some(0.0));
                let identity = Normalizations::create_identity(count, self.count_actions());
                let offsets =
                    origin.get_relative_coordinates(&self.header.action_units).convert_policy(&offsets, &identity);
                origin.coordinates.convert_policy(&add_networks(&origin.network, &offsets), target)
            }
        }
    }

    /// Inverts [`Self::get_site_network`] for a model that is not relative.
    pub(crate) fn convert_site_network(&self, network: &Mlp, profile: &SiteProfile, source: &Normalizations) -> Mlp {
        let network = source.convert_policy(network, &self.get_site_normalizations(profile));
        replace_inputs(&network, self.header.count_inputs(), |_| None)
    }

    /// Returns the map from a site's raw values to the model's absolute coordinates.
    pub(crate) fn get_site_normalizations(&self, profile: &SiteProfile) -> Normalizations {
        self.header.normalizations.scale_observations(|index| self.header.size_scaling.get_factor(profile, index))
    }

    fn remove_absent_inputs(&self, profile: &SiteProfile) -> Mlp {
        let (count, optional) = (self.count_observations(), self.header.list_optional_observations());
        replace_inputs(&self.network, count, |input| match input.checked_sub(count) {
            Some(flag) => Some(f32::from(profile.is_absent(optional[flag]))),
            None => profile.is_absent(input).then_some(0.0),
        })
    }

    /// Wraps `network`, which has the inputs and outputs of `self.network`.
    pub(crate) fn create_shared_policy(&self, network: &Mlp) -> Result<Policy, Error> {
        let count = self.count_observations();
        let is_zero = |input| input >= count || self.header.size_scaling.observations.contains(&input);
        let network = replace_inputs(network, count, |input| is_zero(input).then_some(0.0));
        self.create_policy(network, &self.header.normalizations)
    }

    pub(crate) fn create_policy(&self, mut network: Mlp, normalizations: &Normalizations) -> Result<Policy, Error> {
        let Header { observations, coverage, size_scaling, .. } = &self.header;
        let actions = &self.header.list_limited_actions();
        normalizations.action.convert_output_layer(&mut network, &Normalization::from_limits(actions));
        let mut policy = Policy::new(
            network,
            normalizations.observation.mean.clone(),
            normalizations.observation.scale.iter().map(|scale| scale.recip()).collect(),
            actions.iter().map(|action| action.min).collect(),
            actions.iter().map(|action| action.max).collect(),
        )?
        .with_action_steps(actions.iter().map(|action| action.step.unwrap_or(0.0)).collect())?;
        policy.metadata.insert("task_hash".into(), self.header.task_hash.clone());
        self.header.constraints.effects.write_metadata(&mut policy.metadata);
        if let Some(mut bounds) = coverage.as_ref().map(Coverage::to_values) {
            for &index in &size_scaling.observations {
                bounds[index] = observations[index].min;
                bounds[observations.len() + index] = observations[index].max;
            }
            policy.metadata.insert(Coverage::METADATA_KEY.into(), Coverage::from_values(&bounds).to_json());
            let (lows, highs) = bounds.split_at(observations.len());
            policy = policy.with_valid_range([lows.to_vec(), highs.to_vec()])?;
        }
        Ok(policy)
    }

    /// Returns the network's inputs for normalized `states`, in which an absent observation is NaN: the observations
    /// with 0 for NaN, then an absence flag for each optional one.
    pub(crate) fn encode_states(&self, states: &Matrix) -> Matrix {
        let (count, optional) = (self.count_observations(), self.header.list_optional_observations());
        Matrix::from_fn(states.get_row_count(), count + optional.len(), |row, input| match input.checked_sub(count) {
            Some(flag) => f32::from(states[(row, optional[flag])].is_nan()),
            None if states[(row, input)].is_nan() => 0.0,
            None => states[(row, input)],
        })
    }

    /// Returns whether the sites differ in size or in a site constant, and no origin makes them comparable.
    pub(crate) fn has_unlike_plants(&self) -> bool {
        let Header { size_scaling, site_constants, .. } = &self.header;
        !self.is_relative() && size_scaling.observations.len() + site_constants.len() > 0
    }

    /// Returns whether the plants are alike, and the task declares every role. With inferred roles, the guards that need
    /// this let a policy decline after its peak; see `journal/decisions/learner/quarter-with-shifted-setpoints.md`.
    pub(crate) fn has_alike_plants_and_declared_roles(&self) -> bool {
        !self.is_relative()
            && !self.has_unlike_plants()
            && self.header.observations.iter().all(|observation| observation.role.is_some())
    }

    /// Returns false if the network gives offsets of `action` from a limit that the site of `summary` lacks.
    pub(crate) fn has_fleet_origin(&self, summary: &Summary, action: usize) -> bool {
        let sign = summary.constraints.as_ref().map_or(0.0, |constraints| constraints.limits[action].sign);
        !self.is_relative() || sign == self.header.constraints.get_limit_sign(action)
    }

    /// Returns the site constants among the network's inputs.
    pub(crate) fn get_site_constants(&self) -> &[usize] {
        if self.is_relative() { &[] } else { &self.header.site_constants }
    }

    pub(crate) fn count_observations(&self) -> usize {
        self.header.observations.len()
    }

    pub(crate) fn count_actions(&self) -> usize {
        self.header.actions.len()
    }

    /// Returns the declared roles, completed by the fleet's measurements, or `None` before the first merge.
    pub fn get_roles(&self) -> Option<Vec<Role>> {
        Some(complete_roles(&self.header.observations, self.header.partial_r_squared.as_ref()?))
    }

    /// Returns the range of each output of the network. A relative one stays on the safe side of a limit.
    pub(crate) fn get_action_ranges(&self) -> Vec<[f32; 2]> {
        if !self.is_relative() {
            return self.get_absolute_action_ranges();
        }
        let get_range = |(action, (unit, variable)): (usize, (&f32, &Variable))| {
            let width = (variable.max - variable.min) / unit;
            let sign = self.header.constraints.get_limit_sign(action);
            [if sign > 0.0 { 0.0 } else { -width }, if sign < 0.0 { 0.0 } else { width }]
        };
        self.header.action_units.iter().zip(&self.header.actions).enumerate().map(get_range).collect()
    }

    /// Returns each action's normalized minimum and maximum.
    pub(crate) fn get_absolute_action_ranges(&self) -> Vec<[f32; 2]> {
        self.header.normalizations.action.normalize_limits(&self.header.list_limited_actions())
    }

    /// Moves the inherited action ranges towards the task's by `fraction` of the distance.
    pub(crate) fn widen_action_ranges(&mut self, fraction: f32) {
        let Header { inherited_ranges, actions, .. } = &mut self.header;
        if fraction >= 1.0 {
            inherited_ranges.clear();
        }
        for ([min, max], action) in inherited_ranges.iter_mut().zip(actions) {
            *min += fraction * (action.min - *min);
            *max += fraction * (action.max - *max);
        }
    }

    /// Returns the normalized range of each observation in the fleet's logs, or `None` before the first merge.
    pub(crate) fn get_observation_ranges(&self) -> Option<Vec<[f32; 2]>> {
        Some(self.header.normalizations.observation.normalize_coverage(self.header.coverage.as_ref()?))
    }

    /// Rounds the parameters, so that [`Self::to_bytes`] stores them in 16 bits and their patch is small.
    pub(crate) fn round_parameters(&mut self) {
        for network in [&mut self.network].into_iter().chain(&mut self.context_free_network) {
            // The mean of the baselines' local updates can be smaller than a step.
            if !self.header.settings.method.has_local_policies() {
                quantize_network(network);
            }
            let rounded = round_to_half_precision(network.get_parameters());
            let pairs = network.get_parameters_mut().iter_mut().zip(rounded);
            pairs.filter(|(_, rounded)| rounded.is_finite()).for_each(|(parameter, rounded)| *parameter = rounded);
        }
    }

    /// Writes a safetensors file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut tensors = TensorMap::default();
        let networks = [&self.network].into_iter().chain(&self.context_free_network);
        for (name, parameters) in
            ["policy", "size_independent_policy"].into_iter().zip(networks.map(Mlp::get_parameters))
        {
            match round_to_half_precision(parameters) == parameters {
                true => tensors.insert_half_precision_vector(name, parameters),
                false => tensors.insert_vector(name, parameters),
            }
        }
        let description = serde_json::to_string(&(self.network.get_architecture(), &self.header));
        tensors.metadata.insert("description".into(), description.expect("plain data serializes"));
        tensors.metadata.insert("format_version".into(), FORMAT_VERSION.into());
        tensors.to_bytes()
    }

    /// Reads a model of this or any earlier learner version, and ignores tensors that others have added.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        let tensors = TensorMap::from_bytes(bytes)?;
        let description = tensors.get_metadata("description")?;
        let description = match tensors.get_metadata("format_version")? {
            "2" | FORMAT_VERSION => serde_json::from_str(description),
            "1" => version_1::parse_description(description),
            version => {
                return Err(Error::Malformed(format!(
                    "model has format_version {version:?}, expected 1 to {FORMAT_VERSION}"
                )));
            }
        };
        let (architecture, header): (Architecture, Header) =
            description.map_err(|error| Error::Malformed(format!("invalid model description: {error}")))?;
        let read_network = |name| -> Result<Mlp, Error> {
            let parameters = tensors.get_network(name, &architecture)?.get_parameters().to_vec();
            Ok(Mlp::from_parameters(architecture.clone(), parameters)?)
        };
        let has_imitation = !header.size_scaling.observations.is_empty()
            || !header.action_units.is_empty()
            || tensors.get_tensors().contains_key("size_independent_policy");
        let context_free_network = has_imitation.then(|| read_network("size_independent_policy")).transpose()?;
        let model = Self { network: read_network("policy")?, context_free_network, header };
        model.validate_fields()?;
        Ok(model)
    }

    pub(crate) fn validate_fields(&self) -> Result<(), Error> {
        let Header {
            normalizations, size_scaling, partial_r_squared, coverage, site_constants, action_variations, ..
        } = &self.header;
        self.header.settings.validate_fields()?;
        let Normalizations { observation, action } = normalizations;
        let (observation_count, action_count) = (self.count_observations(), self.count_actions());
        let architecture = self.network.get_architecture();
        for (name, actual, expected) in [
            ("policy inputs", Some(architecture.input_width), self.header.count_inputs()),
            ("policy outputs", Some(architecture.output_width), action_count),
            ("observation means", Some(observation.mean.len()), observation_count),
            ("action variations", action_variations.as_ref().map(Vec::len), action_count),
            ("action units", self.is_relative().then_some(self.header.action_units.len()), action_count),
            ("action means", Some(action.mean.len()), action_count),
            ("partial_r_squared values", partial_r_squared.as_ref().map(Vec::len), observation_count * action_count),
        ] {
            if let Some(actual) = actual.filter(|&actual| actual != expected) {
                return Err(Error::Malformed(format!("the model has {actual} {name}, expected {expected}")));
            }
        }
        if let Some(coverage) = coverage {
            Coverage::from_json(&coverage.to_json(), observation_count).map_err(Error::Malformed)?;
        }
        if !self.header.action_units.iter().all(|&unit| unit.is_normal() && unit > 0.0) {
            return Err(Error::Malformed(format!("the model has invalid action_units {:?}", self.header.action_units)));
        }
        if !observation.is_valid() || !action.is_valid() {
            return Err(Error::Malformed(format!("the model has invalid {normalizations:?}")));
        }
        if size_scaling.observations.iter().chain(site_constants).any(|&index| index >= observation_count) {
            return Err(Error::Malformed(format!(
                "the model has {observation_count} observations, but {size_scaling:?} and site_constants {site_constants:?}"
            )));
        }
        [&self.network]
            .into_iter()
            .chain(&self.context_free_network)
            .try_for_each(|network| self.create_shared_policy(network).map(drop))
    }
}

impl Header {
    /// Returns the actions with their `inherited_ranges`. The minimum of a stepped action stays on its grid.
    fn list_limited_actions(&self) -> Vec<Variable> {
        let mut actions = self.actions.clone();
        for (action, &[min, max]) in actions.iter_mut().zip(&self.inherited_ranges) {
            action.min = action.step.map_or(min, |step| action.min + ((min - action.min) / step + 1e-3).floor() * step);
            action.max = max;
        }
        actions
    }

    fn list_optional_observations(&self) -> Vec<usize> {
        (0..self.observations.len()).filter(|&index| self.observations[index].optional).collect()
    }

    fn count_inputs(&self) -> usize {
        self.observations.len() + self.list_optional_observations().len()
    }
}

/// Refuses a log that is empty or belongs to another task.
pub(crate) fn validate_log(log: &Log, observation_count: usize, action_count: usize) -> Result<(), Error> {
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
