//! Decisions, trials and savings on a plant whose true costs are known.

mod decisions;
mod faults;
mod files;
mod support;
mod trials;
