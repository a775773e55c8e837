//! Decisions, trials and savings on a plant whose true costs are known.

mod allowances;
mod barriers;
mod decisions;
mod faults;
mod feeds;
mod files;
mod handover;
mod hidden_harm;
mod invariants;
mod journal;
mod lasting_costs;
mod losses;
mod margins;
mod meters;
mod monitoring;
mod periods;
mod resting_sensors;
mod shadow_visits;
mod standalone;
mod supervisor;
mod support;
mod trials;
