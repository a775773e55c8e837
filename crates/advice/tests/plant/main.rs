//! Decisions, trials and savings on a plant whose true costs are known.

mod barriers;
mod decisions;
mod faults;
mod feeds;
mod files;
mod margins;
mod meters;
mod monitoring;
mod supervisor;
mod support;
mod trials;
