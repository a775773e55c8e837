//! A subset of the seeds that `pessimist-simulation faults` runs.

use pessimist_simulation::faults::simulate_faults;
use pessimist_simulation::{PlantedBug, Promise};
use rayon::prelude::*;

#[test]
fn promises_hold_under_faults_in_every_phase() {
    let results: Vec<_> = (0..300).into_par_iter().map(|seed| (seed, simulate_faults(seed, None))).collect();
    let mut events = Vec::new();
    for (seed, result) in results {
        events.extend(result.unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}")).counts.into_keys());
    }
    for expected in [
        "phase: before the quorum",
        "phase: after the quorum",
        "phase: during the merge",
        "phase: between rounds",
        "fault: wiped disk",
        "fault: rolled-back disk",
        "release: NotBetter",
        "release: Released",
        "release: Untrained",
        "round: BelowBest",
        "round: NoQuorum",
        "run: DeadlineReached",
        "upload: Stale",
        "upload: Superseded",
        "upload: WrongTask",
        "upload: merged 2 versions late",
    ] {
        assert!(events.iter().any(|event| event == expected), "no seed reached {expected:?}");
    }
}

#[test]
fn seed_replays_the_same_log() {
    let [first, second, other] = [7, 7, 9].map(|seed| simulate_faults(seed, None).unwrap());
    assert_eq!(first, second);
    assert_ne!(first.log_hash, other.log_hash);
}

#[test]
fn checkers_catch_a_planted_violation_of_each_promise() {
    for (bug, promise) in [
        (PlantedBug::EarlyAnnouncement, Promise::P1),
        (PlantedBug::FalseHolders, Promise::P1),
        (PlantedBug::UnmergedUpload, Promise::P2),
        (PlantedBug::EarlyAcknowledgement, Promise::P3),
        (PlantedBug::EarlySweep, Promise::P3),
        (PlantedBug::StaleRead, Promise::P4),
        (PlantedBug::WrongScore, Promise::P5),
        (PlantedBug::OutdatedFleetScores, Promise::P5),
        (PlantedBug::UntrainedRelease, Promise::Release),
        (PlantedBug::AbandonedMerge, Promise::Liveness),
    ] {
        let mut violations = (0..100).filter_map(|seed| simulate_faults(seed, Some(bug)).err());
        assert!(violations.any(|violation| violation.promise == promise), "{bug:?} was not caught as {promise:?}");
    }
}
