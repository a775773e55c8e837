//! Tests of the ledger through its public API.

mod cost;
mod formats;
mod harness;
mod planner;
mod properties;
mod races;
mod restore;
mod roster;
mod runs;
mod schedule;
