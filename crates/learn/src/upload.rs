//! The tensors of an upload.

use std::collections::BTreeMap;

use pessimist_nn::{Architecture, Mlp, Policy, TensorMap};
use pessimist_task::{Coverage, Task};
use serde::{Deserialize, Serialize};

use crate::estimate::{create_behavior_architecture, create_critic_architecture};
use crate::mixture::Mixture;
use crate::scaling::{Coordinates, Scaling};
use crate::training::create_architecture;
use crate::{Error, GlobalModel, Settings};

const CRITIC_NAMES: [&str; 2] = ["critic_0", "critic_1"];
/// Room for the safetensors header and its metadata.
const MAX_HEADER_BYTE_COUNT: usize = 1 << 16;

/// The aggregate statistics in an upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The site's coordinates, in which its networks and mixtures work.
    pub coordinates: Coordinates,
    /// How much each action influences each observation, row-major `[observations, actions]`.
    pub influences: Vec<f32>,
    pub coverage: Coverage,
    pub logged_states: Mixture,
    /// The states that the evaluated policy visits in the site's rollouts.
    pub visited_states: Mixture,
    /// The discounted return of the logged behavior.
    pub logged_value: f32,
    /// The discounted return that the critics expect from the evaluated policy.
    pub policy_value: f32,
}

pub(crate) struct Upload<Parameters> {
    pub critics: [Mlp<Parameters>; 2],
    pub behavior: Mlp<Parameters>,
    pub policy: Mlp<Parameters>,
    /// The reward that one unit of the critics' outputs stands for.
    pub critic_scale: f32,
    pub summary: Summary,
}

impl Upload<Vec<f32>> {
    pub fn into_tensors(self) -> TensorMap<'static> {
        let Self { critics, behavior, policy, critic_scale, summary } = self;
        let Coordinates { observation, action } = summary.coordinates;
        let mut tensors = TensorMap::default();
        for (name, network) in CRITIC_NAMES.into_iter().zip(critics).chain([("behavior", behavior), ("policy", policy)])
        {
            tensors.insert_vector(name, network.get_parameters().to_vec());
        }
        let width = observation.mean.len();
        for (name, mixture) in [("logged_states", summary.logged_states), ("visited_states", summary.visited_states)] {
            tensors.insert_tensor(name, &Mixture::get_shape(width), mixture.to_values(width));
        }
        for (name, values) in [
            ("critic_scale", vec![critic_scale]),
            ("observation_mean", observation.mean),
            ("observation_deviation", observation.deviation),
            ("action_mean", action.mean),
            ("action_deviation", action.deviation),
            ("influences", summary.influences),
            ("coverage", summary.coverage.to_values()),
            ("logged_value", vec![summary.logged_value]),
            ("policy_value", vec![summary.policy_value]),
        ] {
            tensors.insert_vector(name, values);
        }
        tensors
    }
}

impl<'a> Upload<&'a [f32]> {
    /// Borrows the networks from `tensors`. Any finite values are accepted.
    pub fn from_tensors(tensors: &'a TensorMap, model: &GlobalModel, settings: &Settings) -> Result<Self, Error> {
        let (width, action_count) = (model.count_observations(), model.count_actions());
        let [critic, behavior, policy] = create_architectures(width, action_count, settings);
        let read_vector = |name: &str, length| tensors.get_values(name, &[length]).map(<[f32]>::to_vec);
        let read_scaling = |name: &str, fleet: &Scaling| -> Result<Scaling, Error> {
            let mut deviation = read_vector(&format!("{name}_deviation"), fleet.mean.len())?;
            let pairs = deviation.iter_mut().zip(&fleet.deviation);
            pairs.filter(|(site, _)| **site < f32::MIN_POSITIVE).for_each(|(site, fleet)| *site = *fleet);
            Ok(Scaling { mean: read_vector(&format!("{name}_mean"), fleet.mean.len())?, deviation })
        };
        let read_mixture = |name| {
            tensors.get_values(name, &Mixture::get_shape(width)).map(|values| Mixture::from_values(values, width))
        };
        let summary = Summary {
            coordinates: Coordinates {
                observation: read_scaling("observation", &model.header.coordinates.observation)?,
                action: read_scaling("action", &model.header.coordinates.action)?,
            },
            influences: read_vector("influences", width * action_count)?,
            coverage: Coverage::from_values(&read_vector("coverage", Coverage::count_values(width))?),
            logged_states: read_mixture("logged_states")?,
            visited_states: read_mixture("visited_states")?,
            logged_value: read_vector("logged_value", 1)?[0],
            policy_value: read_vector("policy_value", 1)?[0],
        };
        Ok(Self {
            critics: [tensors.get_network(CRITIC_NAMES[0], &critic)?, tensors.get_network(CRITIC_NAMES[1], &critic)?],
            behavior: tensors.get_network("behavior", &behavior)?,
            policy: tensors.get_network("policy", &policy)?,
            critic_scale: read_vector("critic_scale", 1)?[0],
            summary,
        })
    }

    /// Returns the local policy in the coordinates of `model`.
    pub fn convert_policy(&self, model: &GlobalModel) -> Result<Mlp, Error> {
        let policy =
            Mlp::from_parameters(self.policy.get_architecture().clone(), self.policy.get_parameters().to_vec())?;
        Ok(self.summary.coordinates.convert_policy(&policy, &model.header.coordinates))
    }
}

/// Returns the architectures of a critic, the behavior model and the local policy.
fn create_architectures(observation_count: usize, action_count: usize, settings: &Settings) -> [Architecture; 3] {
    [
        create_critic_architecture(observation_count, action_count, settings),
        create_behavior_architecture(observation_count, action_count),
        create_architecture(observation_count, &settings.policy_widths, action_count),
    ]
}

/// The name and shape of every `f32` tensor that an upload must hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UploadLayout {
    pub shapes: BTreeMap<String, Vec<usize>>,
}

impl UploadLayout {
    /// Returns the size above which an upload can be refused unread.
    pub fn get_max_byte_count(&self) -> usize {
        let value_count: usize = self.shapes.values().map(|shape| shape.iter().product::<usize>()).sum();
        MAX_HEADER_BYTE_COUNT + value_count * size_of::<f32>()
    }
}

pub fn get_upload_layout(task: &Task, settings: &Settings) -> UploadLayout {
    let (width, action_count) = (task.observations.len(), task.actions.len());
    let [critic, behavior, policy] =
        create_architectures(width, action_count, settings).map(|architecture| architecture.count_parameters());
    let vectors = [
        (CRITIC_NAMES[0], critic),
        (CRITIC_NAMES[1], critic),
        ("behavior", behavior),
        ("policy", policy),
        ("critic_scale", 1),
        ("observation_mean", width),
        ("observation_deviation", width),
        ("action_mean", action_count),
        ("action_deviation", action_count),
        ("influences", width * action_count),
        ("coverage", Coverage::count_values(width)),
        ("logged_value", 1),
        ("policy_value", 1),
    ];
    let vectors = vectors.map(|(name, length)| (name.into(), vec![length]));
    let mixtures = ["logged_states", "visited_states"].map(|name| (name.into(), Mixture::get_shape(width).to_vec()));
    UploadLayout { shapes: vectors.into_iter().chain(mixtures).collect() }
}

/// Checks that `bytes` hold exactly the tensors of `layout`, with finite values. Returns the file's metadata.
pub fn validate_upload(bytes: &[u8], layout: &UploadLayout) -> Result<BTreeMap<String, String>, Error> {
    let tensors = TensorMap::from_bytes(bytes)?;
    for (name, shape) in &layout.shapes {
        tensors.get_values(name, shape)?;
    }
    if let Some(name) = tensors.get_tensors().keys().find(|name| !layout.shapes.contains_key(*name)) {
        return Err(Error::Malformed(format!("tensor {name:?} is not part of the upload layout")));
    }
    match tensors.find_non_finite() {
        Some(name) => Err(Error::NonFinite(format!("tensor {name:?}"))),
        None => Ok(tensors.metadata),
    }
}

/// Returns the local policy of an upload that was trained from `model`.
pub fn read_local_policy(tensors: &TensorMap, model: &GlobalModel, settings: &Settings) -> Result<Policy, Error> {
    model.create_policy(&Upload::from_tensors(tensors, model, settings)?.convert_policy(model)?)
}
