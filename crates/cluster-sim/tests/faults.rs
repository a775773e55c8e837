//! A subset of the seeds that `pessimist-cluster-sim faults` runs.

use pessimist_cluster_sim::faults::{simulate_faults, simulate_storage_faults};
use pessimist_cluster_sim::{PlantedBug, Promise};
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
        "recovery: by force",
        "recovery: with a majority",
        "recovery: without waiting",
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
fn promises_hold_on_real_storage_with_torn_and_lost_writes() {
    let simulate_seed =
        |seed| simulate_storage_faults(seed, None).unwrap_or_else(|error| panic!("seed {seed}: {error:?}"));
    let results: Vec<_> = [0, 0, 1, 2, 3, 4, 5].into_par_iter().map(simulate_seed).collect();
    assert_eq!(results[0], results[1]);
    for name in ["storage: lost write", "storage: torn write"] {
        assert!(results.iter().any(|coverage| coverage.counts.contains_key(name)), "no seed reached {name:?}");
    }
    for bug in [PlantedBug::IgnoredFsync, PlantedBug::EarlyCompaction] {
        let violation = simulate_storage_faults(0, Some(bug)).unwrap_err();
        assert_eq!(violation.promise, Promise::Durability, "{bug:?}: {violation:?}");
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
        (PlantedBug::UnreturnedChain, Promise::Recovery),
    ] {
        let mut violations = (0..100).filter_map(|seed| simulate_faults(seed, Some(bug)).err());
        assert!(violations.any(|violation| violation.promise == promise), "{bug:?} was not caught as {promise:?}");
    }
}
