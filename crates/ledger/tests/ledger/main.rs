//! Tests of the ledger through its public API.

mod candidates;
mod changes;
mod cost;
mod formats;
mod harness;
mod planner;
mod properties;
mod races;
mod releases;
mod requests;
mod restore;
mod runs;
mod schedule;
mod second_restore;
mod signing;
mod sites;
mod upgrade;
