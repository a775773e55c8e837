//! The straggler policy's targets, in simulated time.

use pessimist_ledger::RoundTiming;
use pessimist_simulation::stragglers::{Measurement, Scenario, measure_night};

fn measure_scenario(scenario: Scenario) -> Measurement {
    let night = measure_night(scenario, 0, RoundTiming::default()).unwrap();
    assert!(night.refused_count == 0 && night.min_merged_share >= 0.3 && night.wasted_share < 0.01, "{night:?}");
    night
}

#[test]
fn rounds_stay_within_the_bound_when_speeds_and_links_are_spread() {
    for scenario in [Scenario::Spread, Scenario::MostlySlow, Scenario::FewSlow] {
        assert_eq!(measure_scenario(scenario).long_round_count, 0);
    }
}

#[test]
fn six_slow_links_keep_the_median_round_of_wide_uploads_within_35_seconds() {
    let night = measure_scenario(Scenario::WideSlowLinks);
    assert!(night.median_round_seconds <= 35.0, "{night:?}");
}

#[test]
fn hung_site_delays_no_round_beyond_the_bound_or_the_cap() {
    let night = measure_scenario(Scenario::HungSite);
    assert_eq!(night.long_round_count, 0, "{night:?}");
    assert!(night.max_wait_seconds * 1000.0 <= RoundTiming::default().straggler_cap_ms as f64, "{night:?}");
}

#[test]
fn equal_sites_are_merged_in_every_round_even_on_shared_cores() {
    for scenario in [Scenario::Alike, Scenario::Shared32, Scenario::Shared2] {
        assert_eq!(measure_scenario(scenario).min_merged_share, 1.0);
    }
}
