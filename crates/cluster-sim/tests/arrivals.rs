//! A large fleet's share in each version, in simulated time.

use pessimist_cluster_sim::arrivals::{Coverage, Shape, measure_coverage};
use rayon::prelude::*;

/// The smallest fleet in which 5% exceed the 50 sites that any round may leave out, also after a third has stopped.
const SITE_COUNT: usize = 1530;
/// Slow sites may cost a shorter run 30 s, which is more than its own duration.
const LONG_ROUND_COUNT: u32 = 20;
const SHORT_ROUND_COUNT: u32 = 8;

fn measure_run(shape: Shape, round_count: u32, seed: u64) -> Coverage {
    let coverage = measure_coverage(shape, SITE_COUNT, round_count, seed).unwrap();
    assert_eq!(coverage.published_count, round_count, "{shape:?}, seed {seed}");
    coverage
}

#[test]
fn every_version_has_95_percent_of_the_live_sites() {
    let cases = [Shape::Fast, Shape::Saturated, Shape::SlowReplica, Shape::Stalls, Shape::Spread];
    cases.into_par_iter().flat_map(|shape| [(shape, 100), (shape, 101)]).for_each(|(shape, seed)| {
        let coverage = measure_run(shape, SHORT_ROUND_COUNT, seed);
        assert!(coverage.min_share >= 0.95 && coverage.unmerged_count == 0, "{shape:?}, seed {seed}: {coverage:?}");
    });
}

#[test]
fn dead_and_idle_sites_cost_a_run_at_most_two_liveness_timeouts() {
    let max_seconds = measure_run(Shape::Fast, SHORT_ROUND_COUNT, 102).run_seconds + 20.0;
    [Shape::LostSites, Shape::IdleSites].into_par_iter().for_each(|shape| {
        let coverage = measure_run(shape, SHORT_ROUND_COUNT, 102);
        assert!(coverage.min_share >= 0.95 && coverage.run_seconds <= max_seconds, "{shape:?}: {coverage:?}");
    });
}

#[test]
fn slow_sites_at_most_double_a_run_that_merges_each_of_them() {
    let shapes = [Shape::Fast, Shape::FewSlow, Shape::ManySlow];
    let runs: Vec<_> = shapes.into_par_iter().map(|shape| measure_run(shape, LONG_ROUND_COUNT, 103)).collect();
    for (coverage, min_share) in runs[1..].iter().zip([0.95, 0.88]) {
        assert!(coverage.run_seconds <= 2.0 * runs[0].run_seconds, "{runs:?}");
        assert!(coverage.min_share >= min_share && coverage.unmerged_count == 0, "{runs:?}");
    }
}

#[test]
fn each_site_on_a_slow_link_is_merged_although_rounds_are_shorter_than_its_heartbeats() {
    let fleets = [(12, Shape::OneSlowLink), (12, Shape::ThreeSlowLinks), (130, Shape::OneSlowLink)];
    fleets.into_par_iter().for_each(|(site_count, shape)| {
        let max_seconds = 2.0 * measure_coverage(Shape::ShortRounds, site_count, 50, 200).unwrap().run_seconds;
        (200..208).into_par_iter().for_each(|seed| {
            let coverage = measure_coverage(shape, site_count, 50, seed).unwrap();
            let is_expected = coverage.unmerged_count == 0 && coverage.run_seconds <= max_seconds;
            assert!(is_expected, "{site_count} sites, {shape:?}, seed {seed}: {coverage:?}");
        });
    });
}
