//! The straggler policy's targets, in simulated time.

use pessimist_ledger::RoundTiming;
use pessimist_simulation::stragglers::{Measurement, Scenario, measure_night};

fn measure_scenario(scenario: Scenario) -> Measurement {
    let night = measure_night(scenario, 0, RoundTiming::default()).unwrap();
    assert!(night.refused_count == 0 && night.min_merged_share >= 1.0 / 3.0 && night.wasted_share < 0.01, "{night:?}");
    night
}

#[test]
fn rounds_stay_within_the_bound_when_speeds_and_links_are_spread() {
    for scenario in [Scenario::Spread, Scenario::MostlySlow] {
        assert_eq!(measure_scenario(scenario).long_round_count, 0);
    }
}

/// A site cannot estimate its first cycle, so one round may have to wait for most of it.
#[test]
fn few_slow_sites_lengthen_at_most_one_round() {
    assert!(measure_scenario(Scenario::FewSlow).long_round_count <= 1);
}

#[test]
fn hung_site_delays_at_most_three_rounds_and_none_beyond_the_cap() {
    let night = measure_scenario(Scenario::HungSite);
    assert!(night.long_round_count <= 3, "{night:?}");
    assert!(night.max_wait_seconds * 1000.0 <= RoundTiming::default().straggler_cap_ms as f64, "{night:?}");
}

#[test]
fn equal_sites_are_merged_in_every_round_even_on_shared_cores() {
    for scenario in [Scenario::Alike, Scenario::Shared32, Scenario::Shared2] {
        assert_eq!(measure_scenario(scenario).min_merged_share, 1.0);
    }
}
