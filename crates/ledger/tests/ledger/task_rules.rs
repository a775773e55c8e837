//! What a candidate, a change of the task and a rejoin mean for the other records.

use pessimist_ledger::*;

use crate::harness::*;
use crate::request_pairs::store_revision;
use crate::synchronization::upgrade_ledger;

fn stage_releases(ledger: &mut Harness) {
    let (sites, added) = (vec![get_site_id(0)], vec!["pilot".into()]);
    ledger.apply_valid(Command::Staging(StagingCommand::TagSites { sites, added, removed: Vec::new() }));
    let policy = StagingPolicy { pilot_tag: "pilot".into(), promote_after_seconds: 1 };
    ledger.apply_valid(Command::Staging(StagingCommand::SetPolicy(Some(policy))));
}

#[test]
fn rollback_of_a_candidate_takes_back_its_version_under_every_release() {
    for candidate_versions in [&[1][..], &[1, 2], &[2, 1]] {
        let mut ledger = Harness::with_sites(1);
        [101.0, 102.0, 103.0].into_iter().for_each(|score| ledger.complete_run(&[score]));
        stage_releases(&mut ledger);
        for (release, &version) in (4..).zip(candidate_versions) {
            ledger.apply_valid(Command::ReleaseVersion { release, version, now_ms: 0 });
        }
        let release = ledger.get_state().last_release + 1;
        ledger.apply_valid(Command::Staging(StagingCommand::Reject { release, cause: None, now_ms: 0 }));
        let site = ledger.store.get_site(&get_site_id(0)).unwrap().unwrap();
        let (releases, stored) =
            (ledger.store.list_site_releases(&site).unwrap(), ledger.store.list_releases(None, 9).unwrap());
        let versions = ledger.store.create_lease(&site.id, &releases, &stored).unwrap().versions;
        for version in 1..=3 {
            let is_permitted = versions.contains(&ledger.store.get_version(version).unwrap().unwrap().hash);
            assert_eq!(is_permitted, !candidate_versions.contains(&version), "{version} of {candidate_versions:?}");
        }
    }
}

#[test]
fn task_keeps_its_name_while_the_pilots_have_its_candidate() {
    let mut ledger = Harness::with_sites(1);
    let [bundle, renamed] = ["heat", "boiler"].map(|name| store_revision(&mut ledger, name, "task"));
    ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle }));
    stage_releases(&mut ledger);
    ledger.complete_run(&[101.0]);
    let error = ledger.apply_invalid(Command::Task(TaskCommand::Activate { bundle: renamed }));
    assert!(error.to_string().contains("the plants use a policy of task"), "{error}");
}

#[test]
fn change_names_the_task_that_a_schedule_or_a_run_chooses() {
    let mut ledger = Harness::with_sites(1);
    let bundles = ["a", "b"].map(|text| store_revision(&mut ledger, "heat", text));
    let [scheduled, started] = bundles.map(|bundle| RunSpec { bundle: Some(bundle), ..create_spec("task", 1) });
    let (start_time, time_zone) = ("03:00".into(), "UTC".into());
    let schedule =
        Some(Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms: 0, spec: scheduled });
    for (command, bundle) in [Command::SetSchedule { schedule }, ledger.create_start(started)].into_iter().zip(bundles)
    {
        ledger.apply_valid(command.with_administrator("operator".into(), 0));
        let description = ledger.store.list_changes(None, 1).unwrap().remove(0).description;
        assert!(description.contains(&format!("task {bundle:.12}")), "{description}");
    }
}

#[test]
fn advice_in_a_failed_run_names_its_task() {
    let mut ledger = Harness::with_sites(1);
    ledger.apply_valid(Command::Task(TaskCommand::Create { name: "cold store".into() }));
    let mut second = ledger.select_task("cold store");
    second.start_run("task", 1);
    let detail = Some("run `pessimist tasks activate` or `pessimist recover`".into());
    second.apply_valid(Command::FinishRun { run: 1, status: RunStatus::Failed, detail, now_ms: 0 });
    let expected = "run `pessimist tasks activate --task 'cold store'` or `pessimist recover`";
    assert_eq!(second.get_last_run().detail.unwrap(), expected);
}

#[test]
fn node_that_rejoins_may_still_hold_its_blobs_until_it_is_removed() {
    let (mut ledger, blob) = (Harness::with_sites(1), create_blob("upload"));
    for (members, expected) in
        [([("replica-1", 11), ("replica-2", 12)], &[11, 12][..]), ([("replica-1", 21), ("replica-3", 3)], &[21])]
    {
        let create_node =
            |(name, id): (&str, _)| Node { id, name: name.into(), address: String::new(), role: NodeRole::Voter };
        ledger.apply_valid(Command::SetReplicas { replicas: members.map(create_node).into() });
        let holders = ledger.store.list_possible_holders(&blob).unwrap();
        assert_eq!(Vec::from_iter(holders.iter().map(|node| node.id)), expected);
    }
}

#[test]
fn run_compares_its_best_version_with_a_release_that_followed_its_last_merge() {
    for (score, expected) in [(102.0, ReleaseOutcome::Staged), (100.5, ReleaseOutcome::NotBetter)] {
        let mut ledger = Harness::with_sites(1);
        stage_releases(&mut ledger);
        ledger.complete_run(&[101.0]);
        ledger.start_run("task", 1);
        ledger.open_round();
        ledger.record_uploads([0]);
        ledger.seal_round();
        ledger.publish_version(score);
        ledger.apply_valid(Command::Staging(StagingCommand::Promote { release: 2, now_ms: 0 }));
        ledger.finish_run(RunStatus::Completed);
        assert_eq!(ledger.get_last_run().release_outcome, Some(expected));
    }
}

#[test]
fn release_of_an_earlier_version_keeps_the_task_of_a_later_one() {
    for first_version in [5, 6] {
        let mut ledger = Harness::with_version_1(1);
        upgrade_ledger(&mut ledger, first_version);
        let [wide, narrow] = ["wide", "narrow"].map(|text| store_revision(&mut ledger, "heat", text));
        ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle: wide }));
        ledger.complete_run(&[101.0]);
        ledger.apply_valid(ledger.create_start(RunSpec { bundle: Some(narrow), ..create_spec("task", 1) }));
        ledger.prepare_run();
        ledger.open_round();
        ledger.complete_round([0], 102.0);
        upgrade_ledger(&mut ledger, 6);
        for command in [
            Command::ReleaseVersion { release: 3, version: 1, now_ms: 0 },
            Command::RollBackRelease { release: 4, target: 2, now_ms: 0 },
        ] {
            ledger.apply_valid(command);
            assert_eq!(ledger.store.get_active_task().unwrap().unwrap().task_text, "narrow");
        }
    }
}

#[test]
fn activation_is_listed_again_after_a_run() {
    let mut ledger = Harness::with_sites(1);
    let bundle = store_revision(&mut ledger, "heat", "task");
    for expected_count in [1, 2] {
        for _ in 0..2 {
            ledger
                .apply_valid(Command::Task(TaskCommand::Activate { bundle }).with_administrator("operator".into(), 0));
        }
        assert_eq!(ledger.store.list_changes(None, 9).unwrap().len(), expected_count);
        ledger.complete_run(&[101.0]);
    }
}

fn complete_task_run(ledger: &mut Harness, bundle: Option<pessimist_types::Hash>, score: f64) {
    ledger.apply_valid(ledger.create_start(RunSpec { bundle, ..create_spec("task", 1) }));
    ledger.prepare_run();
    ledger.open_round();
    ledger.complete_round([0], score);
}

fn release_run(ledger: &mut Harness, run: u64) {
    let version = ledger.store.get_run(run).unwrap().unwrap().best.unwrap().version;
    ledger.apply_valid(Command::ReleaseVersion { release: ledger.get_state().last_release + 1, version, now_ms: 0 });
}

#[test]
fn released_choice_of_the_active_task_outranks_an_earlier_version() {
    for (is_chosen, is_released, expected) in [(true, true, "narrow"), (true, false, "wide"), (false, true, "wide")] {
        let mut ledger = Harness::with_sites(1);
        let [wide, narrow] = ["wide", "narrow"].map(|text| store_revision(&mut ledger, "heat", text));
        ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle: narrow }));
        ledger.apply_valid(Command::SetReleaseHold { held: true });
        complete_task_run(&mut ledger, Some(wide), 101.0);
        complete_task_run(&mut ledger, is_chosen.then_some(narrow), 102.0);
        if is_released {
            release_run(&mut ledger, 2);
        }
        release_run(&mut ledger, 1);
        assert_eq!(ledger.store.get_active_task().unwrap().unwrap().task_text, expected);
    }
}

#[test]
fn upgrade_keeps_the_task_that_a_manual_release_has_activated() {
    let mut ledger = Harness::with_version_1(1);
    upgrade_ledger(&mut ledger, 5);
    let [wide, narrow] = ["wide", "narrow"].map(|text| store_revision(&mut ledger, "heat", text));
    ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle: wide }));
    complete_task_run(&mut ledger, None, 101.0);
    ledger.apply_valid(Command::SetReleaseHold { held: true });
    complete_task_run(&mut ledger, Some(narrow), 102.0);
    release_run(&mut ledger, 2);
    upgrade_ledger(&mut ledger, 6);
    release_run(&mut ledger, 1);
    assert_eq!(ledger.store.get_active_task().unwrap().unwrap().task_text, "narrow");
}
