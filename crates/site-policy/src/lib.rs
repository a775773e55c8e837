//! Site policies and their estimated gain. Nothing here opens a socket or a file.
//!
//! A plant's *baseline* is a fit of its own controller, and an *offset* is an action minus the baseline's. A
//! [`SiteModel`] measures how the reward and the sensors respond to logged offsets. It bounds a released policy to the
//! offsets that the log supports, estimates the gain, and returns a [`SitePolicy`]. Its [`GainModel`] goes to the
//! coordinator, where a `pessimist_round::FleetCheck` scores candidates. `docs/site-policies.md` explains the method.

mod affine;
mod clearance;
mod gain_model;
mod jackknife;
mod model;
mod policy;
mod statistics;

pub use clearance::{find_effect_signs, opposes_effect_signs};
pub use gain_model::GainModel;
pub use model::{ActionSource, SiteModel, Variation, measure_variation};
pub use policy::{Assessment, GainEstimate, SitePolicy, Verdict, VerdictKind};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Network(#[from] pessimist_nn::Error),
}

/// Compares the observation and action counts of `subject` with the task's.
fn check_shape(subject: &str, actual: (usize, usize), expected: (usize, usize)) -> Result<(), Error> {
    let describe_mismatch = || format!("{subject} has {actual:?} observations and actions, expected {expected:?}");
    if actual == expected { Ok(()) } else { Err(Error::Invalid(describe_mismatch())) }
}
