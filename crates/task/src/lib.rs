//! Task files, log import and transitions.
//!
//! A [`Task`] defines the learning problem that all sites share. A [`Log`] holds one site's transitions.

mod log;
mod task;

pub use log::{Log, LogBuilder, Segment};
pub use task::{Columns, Reference, Role, Task, TaskError, Variable};
