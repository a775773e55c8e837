//! Nightly starts across failovers and daylight-saving changes.

use pessimist_ledger::*;

use crate::harness::*;

fn parse_instant(text: &str) -> u64 {
    text.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64
}

fn create_schedule(start_time: &str, effective_from: &str) -> Schedule {
    Schedule {
        start_time: start_time.into(),
        finish_by_time: Some("06:00".into()),
        time_zone: "Europe/Helsinki".into(),
        effective_from_ms: parse_instant(effective_from),
        spec: create_spec("task", 40),
    }
}

fn create_ledger(schedule: Schedule) -> Harness {
    let mut ledger = Harness::with_sites(1);
    ledger.now_ms = schedule.effective_from_ms;
    ledger.apply_valid(Command::SetSchedule { schedule: Some(schedule) });
    ledger
}

fn plan_action(ledger: &Harness) -> Action {
    let input = PlannerInput { now_ms: ledger.now_ms, activity: &Default::default() };
    Planner::default().plan_next_action(&ledger.store, &input).unwrap()
}

/// Plans every ten minutes for three days with a new leader each time, and lists the starts.
fn list_starts(schedule: Schedule) -> Vec<u64> {
    let mut ledger = create_ledger(schedule);
    for _ in 0..3 * 24 * 6 {
        if let Action::Propose(start) = plan_action(&ledger) {
            ledger.apply_valid(start.clone());
            ledger.finish_run(RunStatus::Cancelled);
            ledger.apply_valid(start);
        }
        ledger.now_ms += 600_000;
    }
    ledger.store.list_runs(None, 10).unwrap().iter().rev().map(|run| run.started_at_ms).collect()
}

#[test]
fn run_starts_once_when_its_local_time_is_skipped() {
    let expected = ["2027-03-27T01:30Z", "2027-03-28T01:30Z", "2027-03-29T00:30Z"].map(parse_instant);
    assert_eq!(list_starts(create_schedule("03:30", "2027-03-26T12:00Z")), expected);
}

#[test]
fn run_starts_once_when_its_local_time_is_repeated() {
    let expected = ["2027-10-30T00:30Z", "2027-10-31T00:30Z", "2027-11-01T01:30Z"].map(parse_instant);
    assert_eq!(list_starts(create_schedule("03:30", "2027-10-29T12:00Z")), expected);
}

#[test]
fn missed_start_is_made_up_until_the_finish_by_time_and_then_recorded() {
    let mut ledger = create_ledger(create_schedule("22:00", "2027-01-07T21:00Z"));
    assert_eq!(plan_action(&ledger), Action::Wait { until_ms: Some(parse_instant("2027-01-08T20:00Z")) });
    ledger.now_ms = parse_instant("2027-01-09T04:00Z") - 1;
    assert!(matches!(plan_action(&ledger), Action::Propose(Command::StartRun { .. })));

    ledger.now_ms += 1;
    assert!(record_failure(&mut ledger).contains("the start at 2027-01-08T22:00 was missed"));
    assert_eq!(plan_action(&ledger), Action::Wait { until_ms: Some(parse_instant("2027-01-09T20:00Z")) });
}

fn record_failure(ledger: &mut Harness) -> String {
    let Action::Propose(command) = plan_action(ledger) else { panic!("expected a command") };
    ledger.apply_valid(command);
    ledger.get_last_run().describe_failure().unwrap()
}

fn start_due_run(ledger: &mut Harness) {
    let Action::Propose(start @ Command::StartRun { .. }) = plan_action(ledger) else { panic!("expected a start") };
    ledger.apply_valid(start);
    assert_eq!(ledger.get_last_run().started_at_ms, ledger.now_ms);
    ledger.finish_run(RunStatus::Cancelled);
    assert!(matches!(plan_action(ledger), Action::Wait { .. }));
}

#[test]
fn every_missed_start_is_recorded_before_the_due_one() {
    let mut ledger = create_ledger(create_schedule("22:00", "2027-01-07T20:00Z"));
    start_due_run(&mut ledger);
    ledger.now_ms = parse_instant("2027-01-11T21:00Z");
    for date in ["2027-01-08", "2027-01-09", "2027-01-10"] {
        assert!(record_failure(&mut ledger).contains(&format!("the start at {date}T22:00 was missed")));
    }
    start_due_run(&mut ledger);
}

#[test]
fn starts_before_an_epoch_that_is_a_unix_time_are_not_recorded_as_missed() {
    let mut ledger = create_ledger(create_schedule("22:00", "2027-01-07T20:00Z"));
    let now_ms = parse_instant("2027-01-20T12:00Z");
    ledger.now_ms = now_ms;
    ledger = ledger.start_recovery(now_ms / 1000);
    ledger.finish_recovery(true);
    ledger.now_ms = parse_instant("2027-01-21T21:00Z");
    assert!(record_failure(&mut ledger).contains("the start at 2027-01-20T22:00 was missed"));
    start_due_run(&mut ledger);
}

#[test]
fn starts_that_a_wrong_clock_recorded_as_missed_run_after_its_correction() {
    let mut ledger = create_ledger(create_schedule("22:00", "2027-01-07T12:00Z"));
    ledger.now_ms = parse_instant("2077-01-07T12:00Z");
    while let Action::Propose(command) = plan_action(&ledger) {
        ledger.apply_valid(command);
    }
    assert_eq!(ledger.get_last_run().run, 366);
    ledger.now_ms = parse_instant("2027-02-07T12:00Z");
    while let Action::Propose(command) = plan_action(&ledger) {
        ledger.apply_valid(command);
    }
    for instant in ["2027-01-07T20:00Z", "2027-01-08T20:00Z"] {
        ledger.now_ms = parse_instant(instant);
        start_due_run(&mut ledger);
    }
}

#[test]
fn same_local_time_in_a_later_zone_starts_on_the_same_date() {
    let schedule = create_schedule("22:00", "2027-01-07T20:00Z");
    let mut ledger = create_ledger(schedule.clone());
    start_due_run(&mut ledger);
    let schedule = Schedule { time_zone: "Europe/London".into(), effective_from_ms: ledger.now_ms + 1, ..schedule };
    ledger.apply_valid(Command::SetSchedule { schedule: Some(schedule) });
    ledger.now_ms = parse_instant("2027-01-07T22:00Z");
    start_due_run(&mut ledger);
}

#[test]
fn schedule_with_an_unknown_zone_records_one_failed_run_a_day() {
    let mut ledger =
        create_ledger(Schedule { time_zone: "localtime".into(), ..create_schedule("22:00", "2027-01-07T20:00Z") });
    assert!(record_failure(&mut ledger).contains("time_zone"));
    assert_eq!(plan_action(&ledger), Action::Wait { until_ms: None });
}

#[test]
fn skipped_hour_does_not_move_the_finish_to_the_next_day() {
    let schedule = Schedule { finish_by_time: Some("04:00".into()), ..create_schedule("03:00", "2027-03-27T12:00Z") };
    let start = schedule.find_next_start(schedule.effective_from_ms).unwrap();
    assert_eq!(start.finish_by_ms, Some(start.start_at_ms + 3_600_000));
}

#[test]
fn unconfirmed_clock_neither_starts_nor_ends_a_run() {
    let plan_unconfirmed = |ledger: &Harness| {
        let mut planner = Planner::default();
        planner.max_clock_lead_ms = u64::MAX;
        let input = PlannerInput { now_ms: ledger.now_ms, activity: &Default::default() };
        planner.plan_next_action(&ledger.store, &input).unwrap()
    };
    let mut ledger = create_ledger(create_schedule("22:00", "2027-01-07T20:00Z"));
    assert_eq!(plan_unconfirmed(&ledger), Action::Wait { until_ms: None });
    let Action::Propose(start) = plan_action(&ledger) else { panic!("expected a start") };
    ledger.apply_valid(start);
    ledger.now_ms = parse_instant("2028-01-07T20:00Z");
    assert_eq!(plan_unconfirmed(&ledger), Action::CreateInitialVersion { run: 1 });
}

#[test]
fn clock_that_may_be_ahead_starts_and_ends_a_run_that_much_later() {
    let plan_with_lead = |ledger: &Harness, now_ms| {
        let mut planner = Planner::default();
        planner.max_clock_lead_ms = 20_000;
        planner.plan_next_action(&ledger.store, &PlannerInput { now_ms, activity: &Default::default() }).unwrap()
    };
    let mut ledger = create_ledger(create_schedule("22:00", "2027-01-07T19:00Z"));
    let start_ms = parse_instant("2027-01-07T20:00Z") + 20_000;
    assert_eq!(plan_with_lead(&ledger, start_ms - 1), Action::Wait { until_ms: Some(start_ms) });
    let Action::Propose(start @ Command::StartRun { finish_by_ms: Some(finish_by_ms), .. }) =
        plan_with_lead(&ledger, start_ms)
    else {
        panic!("expected a start")
    };
    ledger.apply_valid(start);
    assert_eq!(plan_with_lead(&ledger, finish_by_ms + 19_999), Action::CreateInitialVersion { run: 1 });
    assert!(matches!(plan_with_lead(&ledger, finish_by_ms + 20_000), Action::Propose(Command::FinishRun { .. })));
}

#[test]
fn finish_by_time_ends_the_run_and_releases_its_best_version() {
    let mut ledger = create_ledger(create_schedule("22:00", "2027-01-07T20:00Z"));
    let Action::Propose(start) = plan_action(&ledger) else { panic!("expected a start") };
    ledger.apply_valid(start);
    ledger.prepare_run();
    ledger.open_round();
    ledger.complete_round([0], 101.0);

    let finish_by_ms = parse_instant("2027-01-08T04:00Z");
    ledger.now_ms = finish_by_ms - 1;
    assert_eq!(plan_action(&ledger), Action::Wait { until_ms: Some(finish_by_ms) });
    ledger.now_ms = finish_by_ms;
    let Action::Propose(finish) = plan_action(&ledger) else { panic!("expected the run to finish") };
    ledger.apply_valid(finish);
    let run = ledger.get_last_run();
    assert_eq!((run.status, run.released_version), (RunStatus::DeadlineReached, Some(1)));
}

#[test]
fn deposed_leader_cannot_start_a_run_after_the_schedule_is_removed() {
    let mut ledger = create_ledger(create_schedule("22:00", "2027-01-07T20:00Z"));
    let Action::Propose(start) = plan_action(&ledger) else { panic!("expected a start") };
    ledger.apply_valid(Command::SetSchedule { schedule: None });
    ledger.assert_outdated(start);
}

#[test]
fn invalid_schedule_names_the_field() {
    let valid = create_schedule("22:00", "2027-01-07T20:00Z");
    assert_eq!(valid.validate_fields(), Ok(()));
    for (schedule, field) in [
        (Schedule { start_time: "25:00".into(), ..valid.clone() }, "start_time"),
        (Schedule { finish_by_time: Some("6 am".into()), ..valid.clone() }, "finish_by_time"),
        (Schedule { time_zone: "Helsinki".into(), ..valid.clone() }, "time_zone"),
        (Schedule { spec: create_spec("task", 0), ..valid }, "round_count"),
    ] {
        assert!(schedule.validate_fields().unwrap_err().to_string().starts_with(field), "{field}");
    }
}

#[test]
fn recovery_repeats_no_run_whose_records_the_sites_return() {
    for has_run in [false, true] {
        let mut ledger = create_ledger(create_schedule("22:00", "2027-01-08T12:00Z"));
        let mut lost = ledger.clone();
        // Without `has_run`, the lost history has only a run of the afternoon.
        lost.now_ms = parse_instant(if has_run { "2027-01-08T20:00Z" } else { "2027-01-08T15:00Z" });
        if has_run {
            start_due_run(&mut lost);
        }
        lost.complete_run(&[101.0]);
        let now_ms = parse_instant("2027-01-09T01:00Z");
        ledger.now_ms = now_ms;
        ledger = ledger.start_recovery(1);
        ledger.return_records(&lost);
        ledger.finish_recovery(true);
        let action = plan_action(&ledger);
        assert_eq!(matches!(action, Action::Propose(Command::StartRun { .. })), !has_run, "{action:?}");
        if has_run {
            ledger.now_ms = parse_instant("2027-01-09T20:00Z");
            start_due_run(&mut ledger);
        }
    }
}
