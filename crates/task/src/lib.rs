//! A [`Task`] defines the learning problem that all sites share, and a [`Log`] holds one site's transitions.
//!
//! `pessimist-import` reads log files into these types. It is a separate crate, so that the learner compiles
//! without Arrow and Parquet.

mod action_limits;
mod coverage;
pub mod disclosure;
pub mod expression;
pub mod formula;
mod log;
mod memory;
mod polynomial;
pub mod schema;
mod selective_columns;
mod signals;
mod task;

pub use action_limits::{ActionLimits, Bounds};
pub use coverage::Coverage;
pub use formula::{CompoundConstraint, ConstraintFormulas};
pub use log::{Log, LogBuilder, LoggedConstraint, OmittedStep, SafeRange, Segment, has_stepwise_rewards};
pub use memory::check_available_memory;
pub use signals::{SignalContract, SignalKind, Signals};
pub use task::{
    Columns, Constraint, Metric, RatioEstimate, Reference, Reward, Role, SoftSensor, Task, TaskError, Variable,
    read_text_file,
};
