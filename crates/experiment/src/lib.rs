//! In-process nights, for comparing learning methods.
//!
//! A night here runs the cluster's learning code, reference checks and gate, without its sockets and disks. Unlike
//! the cluster it may read a generated fleet's ground truth, to stage a scenario and to score the result.

mod benchmark;
mod held_out;
mod night;
mod options;
mod result;
mod single_site;
mod tampering;

pub use options::Experiment;
