//! Tests of the promises that need no processes, sockets or disks.
//!
//! [`faults`] and [`stragglers`] run the real ledger, planner and agent decisions on a simulated clock, network and
//! disks. A seed of the former can also run the real storage, and ends in a recovery. They assume one agreed log, and [`recovery`] model-checks the part of that assumption that is not plain Raft.

pub mod arrivals;
mod checker;
mod cluster;
mod disaster;
mod driver;
pub mod faults;
mod history;
pub mod recovery;
mod scheduler;
mod site;
mod storage;
pub mod stragglers;
mod world;

pub use checker::{Promise, Violation};
pub use world::PlantedBug;
