//! Tests of the ledger through its public API.

mod candidates;
mod changes;
mod cost;
mod formats;
mod harness;
mod history;
mod leases;
mod planner;
mod properties;
mod races;
mod recovery;
mod releases;
mod request_pairs;
mod requests;
mod round_base;
mod runs;
mod savings;
mod schedule;
mod sites;
mod staging;
mod synchronization;
mod task_rules;
mod upgrade;
