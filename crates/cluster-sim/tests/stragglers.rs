//! The straggler policy's targets, in simulated time.

use pessimist_cluster_sim::stragglers::{Measurement, Scenario, measure_run, measure_run_within};
use pessimist_ledger::RoundTiming;

fn measure_scenario(scenario: Scenario) -> Measurement {
    let measurement = measure_run(scenario, 0, RoundTiming::default()).unwrap();
    assert!(
        measurement.refused_count == 0 && measurement.min_merged_share >= 1.0 / 3.0 && measurement.wasted_share < 0.01,
        "{measurement:?}"
    );
    measurement
}

#[test]
fn rounds_stay_within_the_bound_when_speeds_and_links_are_spread() {
    for scenario in [Scenario::Spread, Scenario::MostlySlow] {
        assert_eq!(measure_scenario(scenario).long_round_count, 0);
    }
}

#[test]
fn few_slow_sites_at_most_double_a_run_that_merges_each_of_them() {
    let max_seconds = 2.0 * measure_scenario(Scenario::Alike).run_seconds;
    let measurement = measure_run(Scenario::FewSlow, 0, RoundTiming::default()).unwrap();
    assert!(measurement.published_count == 40 && measurement.run_seconds <= max_seconds, "{measurement:?}");
    assert!(measurement.min_merged_share > 0.0 && measurement.wasted_share < 0.01, "{measurement:?}");
    assert_eq!(measurement.long_round_count, 0);
}

#[test]
fn six_slow_links_keep_the_median_round_of_wide_uploads_within_35_seconds() {
    let measurement = measure_scenario(Scenario::WideSlowLinks);
    assert!(measurement.median_round_seconds <= 35.0, "{measurement:?}");
}

#[test]
fn hung_site_delays_no_round_beyond_the_bound_or_the_cap() {
    let measurement = measure_scenario(Scenario::HungSite);
    assert_eq!(measurement.long_round_count, 0, "{measurement:?}");
    assert!(measurement.max_wait_seconds * 1000.0 <= RoundTiming::default().straggler_cap_ms as f64, "{measurement:?}");
}

fn assert_hang_costs_at_most_the_cap(scenario: Scenario) {
    let [measurement, expected] = [scenario, Scenario::Alike].map(measure_scenario);
    let max_seconds = expected.run_seconds + RoundTiming::default().straggler_cap_ms as f64 / 1000.0;
    assert!(
        measurement.run_seconds <= max_seconds,
        "the hung site cost more than the cap: {measurement:?}, {expected:?}"
    );
}

#[test]
fn site_that_hangs_in_its_first_cycle_costs_at_most_the_cap() {
    assert_hang_costs_at_most_the_cap(Scenario::HungFirstCycle);
}

#[test]
fn site_that_hangs_in_its_first_cycle_while_it_uses_cpu_costs_at_most_the_cap() {
    assert_hang_costs_at_most_the_cap(Scenario::BusyFirstCycle);
}

/// No pace both doubles the run at most and merges these sites in a third of the rounds. The finish-by time decides.
#[test]
fn slow_sites_cost_no_round_of_a_run_that_may_last_twice_as_long_as_without_them() {
    let max_seconds = 2.0 * measure_scenario(Scenario::Alike).run_seconds;
    let duration_ms = Some((1000.0 * max_seconds) as u64);
    let measurement = measure_run_within(Scenario::FewSlow, 0, RoundTiming::default(), duration_ms).unwrap();
    assert!(measurement.published_count == 40 && measurement.run_seconds <= max_seconds, "{measurement:?}");
    assert!(measurement.min_merged_share > 0.0, "{measurement:?}");
}

#[test]
fn finish_by_time_that_suffices_leaves_slow_sites_a_third_of_the_rounds() {
    let measurement = measure_run_within(Scenario::FewSlow, 0, RoundTiming::default(), Some(400_000)).unwrap();
    assert!(
        measurement.published_count == 40
            && measurement.min_merged_share >= 1.0 / 3.0
            && measurement.wasted_share < 0.01,
        "{measurement:?}"
    );
}

#[test]
fn equal_sites_are_merged_in_every_round_even_on_shared_cores() {
    for scenario in [Scenario::Alike, Scenario::Shared32, Scenario::Shared2] {
        assert_eq!(measure_scenario(scenario).min_merged_share, 1.0);
    }
}
