//! Tests of the public API.

mod absent_sites;
mod changed_fleets;
mod contexts;
mod false_statistics;
mod faults;
mod fixture;
mod formats;
mod learning;
mod pretraining;
mod privacy;
mod sampling;
mod storage;
mod unlike_plants;
mod unlogged_combinations;
mod upgrade;
