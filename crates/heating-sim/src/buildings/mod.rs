//! Unlike buildings in one city, each with a radiator circuit whose supply temperature is the action.
//!
//! A lower supply saves heat by ending overheating, airing and pipe loss. Thermostatic valves hide the first part of
//! a reduction, and the walls delay the rest by a day, so a log shows little of where the rooms become cold.

mod design;
mod episodes;
mod fleet;
mod operator;
mod oracle;
mod simulation;
mod weather;

pub(crate) use episodes::BuildingEpisodes;
pub use fleet::{BuildingFleet, BuildingSite};
pub(crate) use simulation::OBSERVATION_COUNT;

/// The task of a generated fleet, and the template of `pessimist init`.
pub const TASK_TEXT: &str = include_str!("../../../../examples/buildings/task.toml");

pub(crate) fn create_task() -> pessimist_task::Task {
    pessimist_task::Task::parse_toml(TASK_TEXT).expect("the buildings task is valid")
}
