//! Tests of the ledger through its public API.

mod candidates;
mod cost;
mod formats;
mod harness;
mod planner;
mod properties;
mod races;
mod releases;
mod restore;
mod roster;
mod runs;
mod schedule;
mod upgrade;
