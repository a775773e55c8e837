//! The constraint critic, which learns the setpoints at which a site's constraints bind.
//!
//! A *margin* is a constraint's distance from one of its bounds. The model of each margin is
//!
//! ```text
//! margin = gain * (lagged action - demand)
//! ```
//!
//! The *demand* is the lagged action at which the margin would be 0. It does not depend on the action, so once the gain
//! and the lag are known, every logged row shows it, even at a site that never varied the setpoint.
//!
//! 1. [`SiteEffects`] measures gains and lags from the responses to a site's own setpoint changes.
//! 2. [`FleetEffects`] merges them along a pessimistic bound: a larger gain turns a margin into a smaller change.
//! 3. [`ConstraintCritic`] fits a *limit* on the action that covers the demand in all but a few of the site's rows.
//! 4. [`SafetyFilter`] tightens the limits while a live plant's demand exceeds what the log showed.
//!
//! `docs/constraints.md` explains the method.

mod calibration;
mod critic;
mod curve;
mod effects;
mod feedback;
mod filter;
mod fleet;
mod graph;
mod lag;
mod limit;
mod margin;
mod regression;
mod sample;
mod upload;

pub use critic::ConstraintCritic;
pub use effects::SiteEffects;
pub use filter::{ActionLimit, SafetyFilter};
pub use fleet::FleetEffects;
pub use graph::apply_formula;
pub use limit::Side;
pub use sample::sample_log;
