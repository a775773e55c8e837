//! Uploads, the fleet check and a round's decision, with the fixtures of the crates that a round connects.

#![expect(dead_code, reason = "the tests of each fixture's own crate use the rest of it")]

#[path = "../../../ledger/tests/ledger/harness.rs"]
mod harness;
#[path = "../../../learn/tests/learn/fixture.rs"]
mod learner_fixture;
#[path = "../../../site-policy/tests/site_policy/fixture.rs"]
mod plant_fixture;

mod compared_versions;
mod false_evaluators;
mod fleet_check;
mod hung_check;
mod upload;
