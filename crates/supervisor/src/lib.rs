//! A plant's decisions, trials and measured savings.
//!
//! [`Advisor`] turns a row into a [`Decision`] and does no I/O. [`JournaledAdvisor`] adds the policy file and the step
//! journal. [`SavingsEstimator`] compares a trial's randomized blocks in the plant's log.

mod accounts;
mod advisor;
mod calibration;
mod config;
mod covariates;
mod decision;
mod interval;
mod journal;
mod journaled_advisor;
mod monitors;
mod policy;
mod ranges;
mod regression;
mod resumption;
mod savings;
mod sensors;
mod setpoints;
mod settings;
mod site_model;
mod standalone;
mod state;
mod supervisor;
mod trial;

pub use accounts::FALLBACK_STEP_COUNT;
pub use advisor::Advisor;
pub use calibration::supplement_calibration;
pub use config::SupervisorConfig;
pub use decision::{Decision, Status};
pub use interval::{Interval, PercentEstimate};
pub use journaled_advisor::{AdvisorOptions, JournaledAdvisor};
pub use monitors::read_live_problem;
pub use policy::AdvicePolicy;
pub use resumption::record_resumption;
pub use savings::{
    MeasuredSavings, MeasurementError, MonthlySavings, RECENT_DAY_COUNT, RecentPeriod, SavingsEstimator, SavingsSum,
    TrialAssignments, TrialSource, ViolationChange, ViolationRates, is_violation_rise,
};
pub use site_model::{AdviceHistory, fit_site_model};
pub use state::{LatestStep, SupervisorState, read_pause_reason};
pub use trial::{OwnRows, Schedule, TrialConfig, TrialState};
