//! A site's context: what turns the shared weights into a policy for one plant.
//!
//! Where plants are unlike and the task has constraints, the shared network is *relative*:
//!
//! ```text
//! action = origin(observations) + action_unit * network(standardized disturbances and storage levels)
//! ```
//!
//! The *origin* comes from the site's own log. It is the setpoint at which the site's constraints bind plus the fleet's
//! margin, or else its operator's curve. The network reads no sensor that follows a setpoint, so it cannot recognize a
//! plant by one, and every site's critic speaks about the same states.

use pessimist_constraint::{FleetEffects, SiteEffects};
use pessimist_nn::{Architecture, Matrix, Mlp};
use pessimist_task::Log;
use serde::{Deserialize, Serialize};

use crate::SiteProfile;
use crate::constants::*;
use crate::normalization::{Normalization, Normalizations};
use crate::statistics::{are_bounded, compute_median, compute_quantile, round_scale};
use crate::training::create_architecture;

/// The fleet's margin is this quantile of the sites' slacks, so a quarter of the sites cannot remove it.
const MARGIN_QUANTILE: f32 = 0.3;
/// Margins are multiples of this fraction of the action's typical standard deviation.
const MARGIN_GRID: f32 = 0.25;

/// Everything about a site that [`crate::GlobalModel::get_site_policy`] needs.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteContext {
    pub(crate) profile: SiteProfile,
    /// Without it, a relative model gives its context-free policy.
    pub(crate) origin: Option<Origin>,
}

impl SiteContext {
    /// Returns the sizes and the absent sensors of `log`. [`crate::SiteLearner::get_shared_policy`] adds the origin.
    pub fn from_log(log: &Log) -> Self {
        Self::from_profile(SiteProfile::from_log(log))
    }

    pub fn from_profile(profile: SiteProfile) -> Self {
        Self { profile, origin: None }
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

/// How far an operator's curve stays from the limit at which an action runs, in raw units.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Slack {
    /// 1 above a lower limit, and -1 below an upper one.
    pub sign: f32,
    /// The least usual distance, or 0 if the limit needs no margin.
    pub least: f32,
    pub mean_limit: f32,
    /// The distance's change per standard deviation of each observation, which is 0 unless that is a disturbance.
    pub slopes: Vec<f32>,
}

impl Slack {
    pub fn count_values(observation_count: usize) -> usize {
        3 + observation_count
    }

    /// Writes zeros for `None`.
    pub fn to_values(slack: &Option<Self>, observation_count: usize) -> Vec<f32> {
        let write_values = |slack: &Self| [&[slack.sign, slack.least, slack.mean_limit], &slack.slopes[..]].concat();
        slack.as_ref().map_or(vec![0.0; Self::count_values(observation_count)], write_values)
    }

    /// Accepts any [`Self::count_values`] values.
    pub fn from_values(values: &[f32]) -> Option<Self> {
        let (&[sign, least, mean_limit], slopes) = values.split_first_chunk()?;
        (sign != 0.0 && are_bounded(values)).then(|| Self {
            sign: sign.signum(),
            least,
            mean_limit,
            slopes: slopes.to_vec(),
        })
    }
}

/// What a site reports about its constraints.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteConstraints {
    pub effects: SiteEffects,
    /// For each action, unless its origin is no limit.
    pub slacks: Vec<Option<Slack>>,
}

/// Returns the slacks of `action` on the side that most of `sites` run at.
fn list_slacks<'a>(sites: &[&'a SiteConstraints], action: usize) -> Vec<&'a Slack> {
    let slacks = sites.iter().filter_map(|site| site.slacks.get(action)?.as_ref());
    let sign = slacks.clone().map(|slack| slack.sign).sum::<f32>().signum();
    slacks.filter(|slack| slack.sign == sign).collect()
}

/// Returns whether the limits of an action differ between `sites` by more than its typical standard deviation in
/// `variations`. No absolute policy then suits all plants.
pub(crate) fn have_unlike_limits(sites: &[&SiteConstraints], variations: &[f32]) -> bool {
    variations.iter().enumerate().any(|(action, &variation)| {
        let slacks = list_slacks(sites, action);
        let [low, high] =
            [0.25, 0.75].map(|level| compute_quantile(slacks.iter().map(|slack| slack.mean_limit), level));
        high - low > variation
    })
}

/// The slack that the fleet's tightest operators keep on one action.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Margin {
    /// See [`Slack::sign`].
    pub sign: f32,
    /// The least distance, in raw units.
    pub size: f32,
    /// [`Slack::slopes`] in typical standard deviations of the action.
    pub slopes: Vec<f32>,
}

impl Margin {
    /// Values are rounded, since a quantile can be one site's, and each change costs every site a fit.
    fn merge_slacks(mut slacks: Vec<&Slack>, variation: f32) -> Option<Self> {
        slacks.sort_by(|left, right| left.least.total_cmp(&right.least));
        let (tightest, unit) = (&slacks[..slacks.len().div_ceil(2)], round_scale(variation));
        let round_value = |value: f32| (value / unit / MARGIN_GRID).round().clamp(-1e3, 1e3) * MARGIN_GRID;
        let merge_slopes = |column| round_value(compute_median(tightest.iter().map(|slack| slack.slopes[column])));
        Some(Self {
            sign: slacks.first().filter(|_| unit.is_normal())?.sign,
            size: unit
                * round_value(compute_quantile(slacks.iter().map(|slack| slack.least), MARGIN_QUANTILE)).max(0.0),
            slopes: (0..slacks[0].slopes.len()).map(merge_slopes).collect(),
        })
    }
}

/// What a version tells the sites about the fleet's constraints.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FleetConstraints {
    pub effects: FleetEffects,
    /// For each action, unless no site has a limit.
    margins: Vec<Option<Margin>>,
}

impl FleetConstraints {
    /// `variations` has each action's typical standard deviation.
    pub fn merge_sites(sites: &[&SiteConstraints], variations: &[f32]) -> Self {
        let merge_slacks = |(action, &variation)| Margin::merge_slacks(list_slacks(sites, action), variation);
        Self {
            effects: FleetEffects::merge_sites(&sites.iter().map(|site| &site.effects).collect::<Vec<_>>()),
            margins: variations.iter().enumerate().map(merge_slacks).collect(),
        }
    }

    pub fn get_margin(&self, action: usize) -> Option<&Margin> {
        self.margins.get(action)?.as_ref()
    }
}
