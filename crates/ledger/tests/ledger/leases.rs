//! What a site's lease holds: its versions, its hold and the merges' judgements.

use std::collections::BTreeMap;

use pessimist_ledger::*;
use pessimist_types::{Judgement, Lease, Release, SiteHold};

use crate::harness::*;

/// The finding for site 0, and the merge's sign if it had three voters.
type Merge<'a> = (Option<&'a str>, Option<i8>);

fn create_lease(ledger: &Harness, stored_releases: &[Release]) -> Lease {
    let releases = ledger.store.list_releases(None, usize::MAX).unwrap();
    ledger.store.create_lease(&get_site_id(0), &releases, stored_releases).unwrap()
}

fn run_merges(ledger: &mut Harness, task_text: &str, merges: &[Merge]) {
    let earlier = create_lease(ledger, &[]).judgements;
    ledger.start_run(task_text, merges.len() as u32);
    for &(finding, sign) in merges {
        ledger.open_round();
        ledger.record_uploads([0]);
        ledger.seal_round();
        let mut submission =
            Submission { effect_signs: sign.map(|sign| vec![sign]), ..ledger.create_submission(100.0) };
        submission.used[0].diagnosis = finding.map(Into::into);
        submission.used[0].evidence.flagged = finding == Some("wrong_unit");
        ledger.apply_valid(Command::SubmitCandidate(submission));
        assert_eq!(create_lease(ledger, &[]).judgements, earlier, "the active run must not count");
    }
    ledger.finish_run(RunStatus::Completed);
}

#[test]
fn only_a_merge_of_three_voters_clears_a_site_and_any_flag_ends_that() {
    let (opposite, wrong_unit) = (Some(Judgement::OPPOSITE_EFFECT), Some("wrong_unit"));
    let mut ledger = Harness::with_sites(1);
    for (merges, expected) in [
        (&[(None, None)][..], (None, None)),
        (&[(None, Some(-1)), (None, None)], (None, Some(-1))),
        (&[(None, None)], (None, Some(-1))),
        (&[(opposite, Some(-1))], (opposite, None)),
        (&[(None, None)], (None, None)),
        (&[(wrong_unit, Some(1)), (None, Some(1))], (None, Some(1))),
        (&[(wrong_unit, None)], (wrong_unit, None)),
    ] {
        run_merges(&mut ledger, "task", merges);
        let [judgement] = &create_lease(&ledger, &[]).judgements[..] else { panic!("expected one judgement") };
        let sign = judgement.effect_signs.as_ref().map(|signs| signs[0]);
        assert_eq!((judgement.finding.as_deref(), sign), expected, "{merges:?}");
    }
}

#[test]
fn judgements_of_the_last_tasks_are_kept_in_the_order_of_their_runs() {
    let mut ledger = Harness::with_sites(1);
    for task_text in ["a", "b", "a"] {
        run_merges(&mut ledger, task_text, &[(None, Some(1))]);
    }
    let hashes = Vec::from_iter(create_lease(&ledger, &[]).judgements.iter().map(|judgement| judgement.task_hash));
    assert_eq!(hashes, ["b", "a"].map(|text| create_spec(text, 1).task_hash));
    (0..12).for_each(|index| run_merges(&mut ledger, &index.to_string(), &[(None, None)]));
    assert_eq!(create_lease(&ledger, &[]).judgements.len(), Judgement::MAX_COUNT);
}

#[test]
fn lease_names_an_old_stored_release_until_it_is_withdrawn() {
    let mut ledger = Harness::with_sites(1);
    (0..6).for_each(|index| ledger.complete_run(&[101.0 + f64::from(index)]));
    let first = ledger.store.list_releases(None, usize::MAX).unwrap().pop().unwrap();
    let is_named = |ledger: &Harness, stored: &[Release]| create_lease(ledger, stored).versions.contains(&first.hash);
    assert!(is_named(&ledger, &[first]) && !is_named(&ledger, &[]));
    ledger.apply_valid(Command::WithdrawRelease { release: 7, now_ms: ledger.now_ms });
    assert_eq!(create_lease(&ledger, &[first]).versions, []);
    ledger.apply_valid(Command::ReleaseVersion { release: 8, version: 3, now_ms: ledger.now_ms });
    assert_eq!(create_lease(&ledger, &[first]).versions, [ledger.store.get_release().unwrap().unwrap().hash]);
}

#[test]
fn delayed_hold_does_not_replace_a_later_one() {
    let mut ledger = Harness::with_sites(1);
    let withdrawal = SiteHold { sequence: 2, is_held: true, withdrawn_at_ms: Some(5) };
    for hold in
        [withdrawal, SiteHold { sequence: 1, ..SiteHold::default() }, SiteHold { sequence: 2, ..SiteHold::default() }]
    {
        ledger.apply_valid(Command::SiteLease(SiteLeaseCommand::SetHold { site: get_site_id(0), hold }));
        assert_eq!(create_lease(&ledger, &[]).hold, withdrawal);
    }
}

#[test]
fn only_the_last_round_of_three_sites_waits_for_the_third() {
    for (round_count, expected) in [(1, false), (2, true)] {
        let mut ledger = Harness::with_sites(3);
        ledger.start_run("task", round_count);
        ledger.open_round();
        let (opened_at_ms, mut planner) = (ledger.now_ms, Planner::default());
        let is_sealed = (0..8000).step_by(100).any(|elapsed_ms| {
            ledger.now_ms = opened_at_ms + elapsed_ms;
            (elapsed_ms == 1000).then(|| ledger.record_uploads(0..2));
            let progress =
                SiteProgress { round: 1, elapsed_ms, remaining_ms: Some(9000 - elapsed_ms), ..SiteProgress::default() };
            let activity = BTreeMap::from([(
                get_site_id(2),
                SiteActivity { seen_at_ms: ledger.now_ms, progress: Some(progress) },
            )]);
            let input = PlannerInput { now_ms: ledger.now_ms, activity: &activity };
            matches!(
                planner.plan_next_action(&ledger.store, &input).unwrap(),
                Action::Propose(Command::SealRound { .. })
            )
        });
        assert_eq!(is_sealed, expected, "round_count {round_count}");
    }
}

#[test]
fn last_round_waits_for_a_third_site_that_has_not_noticed_it_yet() {
    let mut ledger = Harness::with_sites(3);
    ledger.start_run("task", 2);
    ledger.open_round();
    ledger.complete_round(0..3, 101.0);
    ledger.record_uploads(0..2);
    let (opened_at_ms, mut planner) = (ledger.now_ms, Planner::default());
    let activity = BTreeMap::from([(get_site_id(2), SiteActivity { seen_at_ms: opened_at_ms, progress: None })]);
    let sealed_after_ms = (0..20_000).step_by(100).find(|elapsed_ms| {
        let input = PlannerInput { now_ms: opened_at_ms + elapsed_ms, activity: &activity };
        matches!(planner.plan_next_action(&ledger.store, &input).unwrap(), Action::Propose(Command::SealRound { .. }))
    });
    assert_eq!(sealed_after_ms, Some(RoundTiming::default().liveness_timeout_ms));
}
