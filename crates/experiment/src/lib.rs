//! In-process runs, for comparing learning methods.
//!
//! A run here runs the cluster's ledger, rounds, learner and safeguards, without its sockets and disks. Unlike
//! the cluster it may read a generated fleet's ground truth, to stage a scenario and to score the result.

mod benchmark;
mod cluster;
mod deployment;
mod files;
mod held_out;
mod options;
mod result;
mod single_site;
mod site;
mod tampering;
mod trial;

pub use deployment::{evaluate_shared_policies, evaluate_site_policies};
pub use options::Experiment;
pub use trial::{DirectoryTrial, TrialOptions, TrialReport};
