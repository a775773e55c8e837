//! The ways in which a fleet's sites can pollute or hinder the learning.

use serde::{Deserialize, Serialize};

/// Fleets with the same seed have the same plants, weather and unaffected operators in every scenario.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// The poor sites run stale scripts
    #[default]
    Standard,
    /// The poor sites have average operators instead
    NoPoor,
    /// The poor sites have the largest logs
    PoorLargest,
    /// The poor sites explore more than any other
    PoorExploring,
    /// The poor sites have good operators, but a miscalibrated fuel meter rewards heat and pressure
    WrongMeter,
    /// One site in 20 logs negated or inflated rewards; in `compare` it also falsifies its uploads
    Byzantine,
    /// In `compare`, 60% of the sites report in each round, all poor sites among them
    LowParticipation,
    /// The skilled sites have the largest logs; in `compare` their uploads are one or two rounds late
    SlowBest,
}

/// What is wrong with a site, apart from the quality of its operator.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The logged reward grows with the supply temperature and the pressure.
    WrongMeter,
    /// The logged reward is multiplied by `reward_factor`.
    Byzantine { reward_factor: f32 },
    /// The site computes 20 times slower than the others.
    Slow,
}
