//! What a round reports about each site and about the merge.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A finding about one site, from the most serious to the least. It is displayed and serialized in snake case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Diagnosis {
    /// The values of a column are far outside those of the other sites.
    WrongUnit,
    /// The uploaded networks cannot have been trained on a log like the other sites'.
    InconsistentUpload,
    /// An action's effect on the reward has the opposite sign to that at most sites, as with a miswired meter.
    ReversedEffect,
    /// The reward for equal states and actions changes gradually over the log.
    Drift,
    /// The reward for equal states and actions changes at one time in the log.
    StepChange,
    /// The actions vary too little to identify their effects. This is not a fault.
    LowVariation,
    /// The site's best actions differ from those of most sites. This is not a fault.
    UnusualPlant,
}

impl Diagnosis {
    /// Returns whether the site's log or upload needs a correction. It then has no weight in the merge, and its policy
    /// stops.
    pub fn is_fault(self) -> bool {
        !matches!(self, Self::LowVariation | Self::UnusualPlant)
    }
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The losses of one site's round. Each is a mean squared error as a fraction of its targets' variance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteMetrics {
    /// The dynamics model's error in the controlled observations' changes, on held-out rows.
    pub held_out_state_error: f32,
    /// The dynamics model's error in the reward, on held-out rows.
    pub held_out_reward_error: f32,
    /// The critic's training error in the action gradients.
    pub critic_loss: f32,
}

/// One site's part in a merge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteDiagnostics {
    /// The site's ID.
    pub site: String,
    /// The site's fraction of the total weight.
    pub weight: f32,
    /// The fraction of the site's supported action gradients whose sign is opposite to the ensemble's.
    pub disagreement: f32,
    /// Whether `diagnosis` is a fault.
    pub flagged: bool,
    /// The most serious finding about the site.
    pub diagnosis: Option<Diagnosis>,
    /// The losses that the site reported.
    pub metrics: SiteMetrics,
}

/// The figures of one policy update. All are 0 in a round without one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MergeMetrics {
    /// The root mean square change of the target actions, in standard deviations of the logged actions.
    pub step_length: f32,
    /// The policy's mean squared error on the target actions, in the same unit.
    pub policy_loss: f32,
    /// The fraction of the policy's actions that the fleet's logs support.
    pub supported_fraction: f32,
}
