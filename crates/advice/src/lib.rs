//! A plant's decisions, trials and measured savings.
//!
//! [`Advisor`] turns a row into a [`Decision`] and does no I/O. [`LiveAdvisor`] adds the policy file and the state
//! files. [`SavingsEstimator`] compares a trial's randomized blocks in the plant's log.

mod advisor;
mod calibration;
mod covariates;
mod decision;
mod interval;
mod live;
mod night;
mod policy;
mod regression;
mod repetitions;
mod resumption;
mod rewind;
mod savings;
mod sensors;
mod setpoints;
mod settings;
mod state;
mod step;
mod supervisor;
mod trial;
mod warm_up;

pub use advisor::Advisor;
pub use calibration::supplement_calibration;
pub use decision::{Decision, Status};
pub use interval::{Interval, PercentEstimate};
pub use live::LiveAdvisor;
pub use night::{AdviceHistory, fit_site_model};
pub use policy::AdvicePolicy;
pub use resumption::record_resumption;
pub use savings::{
    MeasuredSavings, MonthlySavings, RECENT_DAY_COUNT, RecentPeriod, SavingsEstimator, TrialAssignments, TrialSource,
    ViolationChange, ViolationRates, is_violation_rise,
};
pub use state::{SupervisorState, read_live_problem, read_pause_reason};
pub use supervisor::FALLBACK_STEP_COUNT;
pub use trial::{OwnRows, Schedule, TrialConfig, TrialState};
