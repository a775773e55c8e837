//! When rounds are sealed or refused. Sites 0 to 3 make the quorum after 10 s, and the tests vary site 4.

use std::collections::BTreeMap;

use pessimist_ledger::*;

use crate::harness::*;

const QUORUM_MS: u64 = 10_000;

/// Returns the time from the opening of the round to the planner's first command, and that command.
/// `describe_site` gives site 4's activity at each time since the opening.
fn run_until_command(
    ledger: &mut Harness,
    describe_site: impl Fn(u64) -> Option<(u64, SiteProgress)>,
) -> (u64, Command) {
    let opened_at_ms = ledger.now_ms;
    let mut planner = Planner::default();
    for time_ms in (0..).step_by(100) {
        ledger.now_ms = opened_at_ms + time_ms;
        if time_ms == QUORUM_MS {
            ledger.record_uploads(0..4);
        }
        let activity = BTreeMap::from_iter(describe_site(time_ms).map(|(seen_ms, progress)| {
            (get_site_id(4), SiteActivity { seen_at_ms: opened_at_ms + seen_ms, progress: Some(progress) })
        }));
        let input = PlannerInput { now_ms: ledger.now_ms, activity: &activity };
        if let Action::Propose(command) = planner.plan_next_action(&ledger.store, &input).unwrap() {
            return (time_ms, command);
        }
    }
    unreachable!("the range is unbounded")
}

/// Returns when round 4, whose base is version 3, is sealed.
fn measure_seal_time(describe_site: impl Fn(u64) -> Option<(u64, SiteProgress)>) -> u64 {
    let mut ledger = Harness::with_open_round(5);
    (0..3).for_each(|_| ledger.complete_round(0..4, 100.0));
    let (time_ms, command) = run_until_command(&mut ledger, describe_site);
    assert!(matches!(command, Command::SealRound { .. }), "{command:?}");
    time_ms
}

/// Describes a site that began `round` `earlier_ms` before the opening, and expects to arrive at `arrival_ms`.
fn describe_work(round: u64, earlier_ms: u64, arrival_ms: u64) -> impl Fn(u64) -> Option<(u64, SiteProgress)> {
    move |time_ms| {
        let remaining_ms = Some(arrival_ms.saturating_sub(time_ms));
        Some((
            time_ms,
            SiteProgress {
                round,
                base_version: round - 1,
                elapsed_ms: earlier_ms + time_ms,
                remaining_ms,
                upload_count: None,
            },
        ))
    }
}

#[test]
fn round_seals_at_once_when_all_sites_have_reported() {
    assert_eq!(run_until_command(&mut Harness::with_open_round(4), |_| None).0, QUORUM_MS);
}

#[test]
fn unknown_site_gets_the_minimum_grace_and_an_unreachable_one_gets_none() {
    assert_eq!(measure_seal_time(|_| None), QUORUM_MS + 200);
    assert_eq!(measure_seal_time(|_| describe_work(4, 0, 11_000)(0)), QUORUM_MS);
}

#[test]
fn grace_is_spent_only_on_a_site_that_can_arrive_within_it() {
    assert_eq!(measure_seal_time(describe_work(4, 0, 11_900)), 12_000);
    assert_eq!(measure_seal_time(describe_work(4, 0, 12_100)), QUORUM_MS);
}

#[test]
fn wait_for_a_slow_site_is_spread_over_its_remaining_rounds() {
    assert_eq!(measure_seal_time(describe_work(4, 0, 75_000)), 30_000);
    assert_eq!(measure_seal_time(describe_work(3, 20_000, 45_000)), 30_000);

    // Half a round is reserved only until the site has completed a cycle.
    let mut ledger = Harness::with_open_round(5);
    ledger.complete_round(0..5, 100.0);
    assert_eq!(run_until_command(&mut ledger, describe_work(2, 0, 75_000)).0, 25_000);
}

#[test]
fn site_that_lags_its_share_of_the_rounds_is_merged_a_round_earlier() {
    for (upload_count, expected_ms) in [(2, 25_000), (1, 37_500)] {
        let mut ledger = Harness::with_sites(5);
        ledger.start_run("task", 10);
        ledger.open_round();
        (0..2).for_each(|_| ledger.complete_round(0..5, 100.0));
        let describe_site = |time_ms| {
            let (seen_ms, progress) = describe_work(3, 0, 75_000)(time_ms)?;
            Some((seen_ms, SiteProgress { upload_count: Some(upload_count), ..progress }))
        };
        assert_eq!(run_until_command(&mut ledger, describe_site).0, expected_ms);
    }
}

#[test]
fn site_about_to_go_stale_is_awaited_up_to_the_cap() {
    let cap_ms = QUORUM_MS + TIMING.straggler_cap_ms;
    assert_eq!(measure_seal_time(describe_work(2, 20_000, 50_000)), cap_ms);
    assert_eq!(measure_seal_time(describe_work(2, 0, cap_ms + 100)), QUORUM_MS);
    assert_eq!(measure_seal_time(describe_work(1, 20_000, 50_000)), QUORUM_MS);
}

#[test]
fn large_fleet_waits_for_its_slowest_site_only_until_a_run_has_merged_it_once() {
    // Each completed round merges the sites from this index on.
    for (first_sites, expected_ms) in [(&[1][..], 0), (&[1, 1], 20_000), (&[0, 1], 0)] {
        let mut ledger = Harness::with_sites(200);
        ledger.start_run("task", 4);
        ledger.open_round();
        first_sites.iter().for_each(|first_site| ledger.complete_round(*first_site..200, 100.0));
        ledger.record_uploads(1..200);
        let round = ledger.get_last_round().round;
        let (opened_at_ms, mut planner) = (ledger.now_ms, Planner::default());
        let is_sealed = |&time_ms: &u64| {
            let progress = describe_work(round, 0, 50_000)(time_ms).map(|(_, progress)| progress);
            let activity = SiteActivity { seen_at_ms: opened_at_ms + time_ms, progress };
            let input =
                PlannerInput { now_ms: activity.seen_at_ms, activity: &BTreeMap::from([(get_site_id(0), activity)]) };
            matches!(planner.plan_next_action(&ledger.store, &input).unwrap(), Action::Propose(_))
        };
        assert_eq!((0..).step_by(1000).find(is_sealed), Some(expected_ms), "{first_sites:?}");
    }
}

#[test]
fn stale_cycle_holds_a_large_fleets_round_open_only_if_its_sites_merge_is_due() {
    // After 26 s, the cycle is longer than the 30 s that the run can spare for the next one.
    for (run_round_count, expected_ms) in [(8, 26_000), (20, 0)] {
        let mut ledger = Harness::with_sites(200);
        ledger.start_run("task", run_round_count);
        ledger.open_round();
        (0..4).for_each(|_| ledger.complete_round(1..200, 100.0));
        ledger.record_uploads(1..200);
        let (opened_at_ms, mut planner) = (ledger.now_ms, Planner::default());
        let is_sealed = |&time_ms: &u64| {
            let progress = describe_work(1, 5_000, 15_000)(time_ms).map(|(_, progress)| progress);
            let activity = SiteActivity { seen_at_ms: opened_at_ms + time_ms, progress };
            let input =
                PlannerInput { now_ms: activity.seen_at_ms, activity: &BTreeMap::from([(get_site_id(0), activity)]) };
            matches!(planner.plan_next_action(&ledger.store, &input).unwrap(), Action::Propose(_))
        };
        assert_eq!((0..).step_by(1000).find(is_sealed), Some(expected_ms), "{run_round_count} rounds");
    }
}

#[test]
fn round_without_a_quorum_is_refused_at_the_timeout_or_once_too_few_sites_are_active() {
    let mut ledger = Harness::with_open_round(10);
    let mut small_ledger = ledger.clone();
    (5..10).for_each(|site| small_ledger.set_site_status(site, SiteStatus::Suspended));
    for (ledger, expected_ms) in [(&mut ledger, TIMING.quorum_timeout_ms), (&mut small_ledger, 0)] {
        let (time_ms, command) = run_until_command(ledger, |_| None);
        ledger.apply_valid(command);
        assert_eq!((time_ms, ledger.get_last_round().reason), (expected_ms, Some(RefusalReason::NoQuorum)));
    }
}

#[test]
fn clock_skew_between_leaders_does_not_change_the_timing() {
    for skew_ms in [-3_600_000, 3_600_000] {
        let mut ledger = Harness::with_open_round(5);
        ledger.now_ms = ledger.now_ms.strict_add_signed(skew_ms);
        assert_eq!(run_until_command(&mut ledger, describe_work(1, 0, 11_000)).0, 12_000);
    }
}

#[test]
fn late_site_skips_the_round_that_merges_its_upload() {
    let mut ledger = Harness::with_open_round(5);
    ledger.complete_round(0..3, 100.0);
    let [on_time, late] = [0, 4].map(|site| ledger.record_upload(site, 1).receipt);
    assert_eq!([&on_time, &late].map(|receipt| should_train(&ledger.get_last_round(), Some(receipt))), [true, false]);
    ledger.complete_round(0..3, 100.0);
    assert!(should_train(&ledger.get_last_round(), Some(&late)));
}

#[test]
fn minimum_grace_waits_for_an_outlier_but_not_for_a_site_that_never_sends_a_heartbeat() {
    for (has_heartbeat, expected_ms) in [(true, [60_000, 60_000]), (false, [TIMING.liveness_timeout_ms, 0])] {
        let (mut ledger, mut planner) = (Harness::with_sites(200), Planner::default());
        let spec = RunSpec { timing: RoundTiming { min_grace_ms: 60_000, ..TIMING }, ..create_spec("task", 30) };
        ledger.apply_valid(ledger.create_start(spec));
        ledger.prepare_run();
        let mut opened_at_ms = ledger.now_ms;
        for expected_ms in expected_ms {
            ledger.open_round();
            ledger.record_uploads(1..200);
            let round = ledger.get_last_round().round;
            let is_sealed = |&time_ms: &u64| {
                let progress = describe_work(round, 0, 8000)(time_ms.min(8000)).map(|(_, progress)| progress);
                let now_ms = opened_at_ms + time_ms;
                let activity = has_heartbeat.then_some((get_site_id(0), SiteActivity { seen_at_ms: now_ms, progress }));
                let input = PlannerInput { now_ms, activity: &BTreeMap::from_iter(activity) };
                matches!(planner.plan_next_action(&ledger.store, &input).unwrap(), Action::Propose(_))
            };
            assert_eq!((0..).step_by(1000).find(is_sealed), Some(expected_ms), "{has_heartbeat} in round {round}");
            opened_at_ms += expected_ms;
            ledger.seal_round();
            ledger.publish_version(100.0);
        }
    }
}

#[test]
fn run_without_an_active_site_fails_at_the_quorum_timeout() {
    let (mut ledger, mut planner) = (Harness::with_sites(0), Planner::default());
    ledger.start_run("task", 1);
    let mut plan_action =
        |now_ms| planner.plan_next_action(&ledger.store, &PlannerInput { now_ms, activity: &BTreeMap::new() });
    let timeout_at_ms = ledger.now_ms + TIMING.quorum_timeout_ms;
    assert_eq!(plan_action(ledger.now_ms), Ok(Action::Wait { until_ms: Some(timeout_at_ms) }));
    assert!(matches!(
        plan_action(timeout_at_ms),
        Ok(Action::Propose(Command::FinishRun { status: RunStatus::Failed, .. }))
    ));
}

#[test]
fn scheduled_start_interrupts_a_step_of_an_experiment_only() {
    let mut ledger = Harness::with_open_round(1);
    let (start_time, time_zone, spec) = ("09:00".into(), "UTC".into(), create_spec("task", 1));
    let schedule = Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms: ledger.now_ms, spec };
    let start_at_ms = schedule.find_next_start(ledger.now_ms).unwrap().start_at_ms;
    ledger.apply_valid(Command::SetSchedule { schedule: Some(schedule) });
    let trigger = RunTrigger::Experiment { request_id: "request".into(), name: "wide".into() };
    let runs = [ledger.get_last_run(), Run { trigger, ..ledger.get_last_run() }];
    let find_time = |run| Planner::default().find_interruption_time(&ledger.store, &run, ledger.now_ms).unwrap();
    assert_eq!(runs.map(find_time), [None, Some(start_at_ms)]);
}

/// Returns whether site 4, whose cycle takes 60 s, ends one in time for a merge during 30 rounds of 200 ms.
/// A first cycle has no estimate, and continues although its work is stale.
fn is_slow_site_awaited(duration_ms: Option<u64>, mut is_first_cycle: bool) -> bool {
    let mut ledger = Harness::with_sites(5);
    let mut spec = create_spec("task", 30);
    spec.timing.straggler_cap_ms = 600_000;
    let mut start = ledger.create_start(spec);
    if let Command::StartRun { finish_by_ms, now_ms, .. } = &mut start {
        *finish_by_ms = duration_ms.map(|duration_ms| *now_ms + duration_ms);
    }
    ledger.apply_valid(start);
    ledger.prepare_run();
    let (mut planner, mut work_round, mut work_start_ms) = (Planner::default(), 1, ledger.now_ms);
    for round in 1..=30 {
        ledger.open_round();
        if round > work_round + MAX_STALENESS && !is_first_cycle {
            (work_round, work_start_ms) = (round, ledger.now_ms);
        }
        for time_ms in (0..).step_by(100) {
            ledger.now_ms += 100;
            if time_ms == 200 {
                ledger.record_uploads(0..4);
            }
            if ledger.now_ms - work_start_ms >= 60_000 && round > work_round + MAX_STALENESS {
                (work_round, work_start_ms, is_first_cycle) = (round, ledger.now_ms, false);
            }
            let elapsed_ms = ledger.now_ms - work_start_ms;
            if elapsed_ms >= 60_000 {
                return true;
            }
            let progress = describe_work(work_round, 0, 60_000)(elapsed_ms).map(|(_, progress)| SiteProgress {
                remaining_ms: progress.remaining_ms.filter(|_| !is_first_cycle),
                ..progress
            });
            let activity = BTreeMap::from([(get_site_id(4), SiteActivity { seen_at_ms: ledger.now_ms, progress })]);
            let input = PlannerInput { now_ms: ledger.now_ms, activity: &activity };
            if let Action::Propose(_) = planner.plan_next_action(&ledger.store, &input).unwrap() {
                break;
            }
        }
        ledger.seal_round();
        // The planner counts a wait when it sees the seal.
        let input = PlannerInput { now_ms: ledger.now_ms, activity: &BTreeMap::new() };
        planner.plan_next_action(&ledger.store, &input).unwrap();
        ledger.publish_version(100.0);
    }
    false
}

#[test]
fn slow_site_within_the_straggler_cap_is_merged_without_a_finish_by_time() {
    for is_first_cycle in [false, true] {
        assert!(is_slow_site_awaited(Some(7_200_000), is_first_cycle));
        assert!(is_slow_site_awaited(None, is_first_cycle), "no round waits for the slow site");
    }
}
