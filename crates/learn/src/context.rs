//! A site's context: what turns the shared weights into a policy for one plant.
//!
//! Where plants are unlike and the task has constraints, the shared network is *relative*:
//!
//! ```text
//! action = origin(observations) + action_unit * network(standardized disturbances and storage levels)
//! ```
//!
//! The *origin* comes from the site's own log. It is the setpoint at which the site's constraints bind, or else its
//! operator's curve. The network reads no sensor that follows a setpoint, so it cannot recognize a
//! plant by one, and every site's critic speaks about the same states.

use pessimist_constraint::{FleetEffects, SiteEffects};
use pessimist_nn::{Architecture, Matrix, Mlp};
use pessimist_task::Log;
use serde::{Deserialize, Serialize};

use crate::normalization::{MAX_INPUT, Normalization, Normalizations};
use crate::statistics::{are_bounded, compute_quantile};
use crate::training::{SMALL_WIDTHS, create_architecture};
use crate::{GlobalModel, SiteProfile};

/// Everything about a site that [`crate::GlobalModel::get_site_policy`] needs.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteContext {
    pub(crate) profile: SiteProfile,
    /// Without an origin, a relative model gives its context-free policy.
    pub(crate) origin: Option<Origin>,
    /// The site's own measurements, which complete a version's effects.
    pub(crate) effects: SiteEffects,
}

impl SiteContext {
    /// Returns the sizes and the absent sensors of `log`. [`crate::SiteLearner::get_shared_policy`] adds the origin.
    pub fn from_log(log: &Log) -> Self {
        Self::from_profile(SiteProfile::from_log(log))
    }

    pub fn from_profile(profile: SiteProfile) -> Self {
        Self { profile, origin: None, effects: SiteEffects::default() }
    }

    /// Returns, for each of `models`, the fraction of the site's limits that only the other models' effects give it.
    pub fn measure_missing_limits(&self, models: &[&GlobalModel]) -> Vec<f32> {
        let versions: Vec<_> = models.iter().map(|model| &model.header.constraints.effects).collect();
        FleetEffects::measure_missing_limits(&versions, &self.effects)
    }
}

/// The actions from which a relative network counts at one site, and the observations that it reads there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The site's coordinates, in which the other fields work.
    pub coordinates: Normalizations,
    pub network: Mlp,
    /// Maps an observation to the relative network's input. A scale of 0 hides it.
    pub inputs: Normalization,
}

impl Origin {
    pub fn create_architecture(observation_count: usize, action_count: usize) -> Architecture {
        create_architecture(observation_count, &SMALL_WIDTHS, action_count)
    }

    pub fn is_visible(&self, observation: usize) -> bool {
        self.inputs.scale[observation] >= f32::MIN_POSITIVE
    }

    /// Returns the relative network's coordinates in terms of the site's.
    pub fn get_relative_coordinates(&self, action_units: &[f32]) -> Normalizations {
        let scale = action_units.iter().zip(&self.coordinates.action.scale).map(|(unit, scale)| unit / scale).collect();
        let action = Normalization { mean: vec![0.0; action_units.len()], scale };
        Normalizations { observation: self.inputs.replace_zero_scales(), action }
    }

    /// Returns the site's observations at the relative `states`, with NaN for the hidden ones.
    pub fn locate_states(&self, states: &Matrix, indices: &[usize]) -> Matrix {
        Matrix::from_fn(indices.len(), states.get_column_count(), |row, column| match self.is_visible(column) {
            true => self.inputs.denormalize_value(column, states[(indices[row], column)]).clamp(-MAX_INPUT, MAX_INPUT),
            false => f32::NAN,
        })
    }
}

/// The limit that is an action's origin at one site.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OriginLimit {
    /// 1 for a lower limit, -1 for an upper one, and 0 if the origin is the operator's curve.
    pub sign: f32,
    /// The mean action at which the limit settles, in raw units.
    pub mean: f32,
}

impl OriginLimit {
    pub const NONE: Self = Self { sign: 0.0, mean: 0.0 };

    /// Accepts any values.
    pub fn from_values(&[sign, mean]: &[f32; 2]) -> Self {
        if sign != 0.0 && are_bounded(&[mean]) { Self { sign: sign.signum(), mean } } else { Self::NONE }
    }
}

/// What a site reports about its constraints.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteConstraints {
    pub effects: SiteEffects,
    /// One for each action.
    pub limits: Vec<OriginLimit>,
}

/// Returns the limits of `action` on the side that most of `sites` run at.
fn list_limits(sites: &[&SiteConstraints], action: usize) -> Vec<OriginLimit> {
    let limits = sites.iter().filter_map(|site| site.limits.get(action)).copied();
    let sign = limits.clone().map(|limit| limit.sign).sum::<f32>().signum();
    limits.filter(|limit| limit.sign == sign).collect()
}

/// Returns whether the limits of an action differ between `sites` by more than its typical standard deviation in
/// `variations`. No absolute policy then suits all plants.
pub(crate) fn have_unlike_limits(sites: &[&SiteConstraints], variations: &[f32]) -> bool {
    variations.iter().enumerate().any(|(action, &variation)| {
        let limits = list_limits(sites, action);
        let [low, high] = [0.25, 0.75].map(|level| compute_quantile(limits.iter().map(|limit| limit.mean), level));
        high - low > variation
    })
}

/// What a version tells the sites about the fleet's constraints.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FleetConstraints {
    pub effects: FleetEffects,
    /// For each action, the [`OriginLimit::sign`] of most sites that have a limit.
    limit_signs: Vec<f32>,
}

impl FleetConstraints {
    pub fn merge_sites(sites: &[&SiteConstraints], action_count: usize) -> Self {
        let find_sign = |action| list_limits(sites, action).first().map_or(0.0, |limit| limit.sign);
        Self {
            effects: FleetEffects::merge_sites(&sites.iter().map(|site| &site.effects).collect::<Vec<_>>()),
            limit_signs: (0..action_count).map(find_sign).collect(),
        }
    }

    pub fn get_limit_sign(&self, action: usize) -> f32 {
        self.limit_signs.get(action).copied().unwrap_or(0.0)
    }
}
