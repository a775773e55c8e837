//! A plant's decisions, trials and measured savings.
//!
//! [`Advisor`] turns a row into a [`Decision`] and does no I/O. [`LiveAdvisor`] adds the policy file and the trial's
//! state file. [`measure_savings`] compares a trial's randomised blocks in the plant's log.

mod advisor;
mod covariates;
mod decision;
mod interval;
mod live;
mod policy;
mod regression;
mod savings;
mod trial;

pub use advisor::{Advisor, HOLD_OFF_STEP_COUNT};
pub use decision::{Decision, Status};
pub use interval::{Interval, PercentEstimate};
pub use live::LiveAdvisor;
pub use policy::AdvicePolicy;
pub use savings::{MeasuredSavings, measure_savings};
pub use trial::{OwnRows, Schedule, TrialConfig, TrialState, fit_trial_model};
