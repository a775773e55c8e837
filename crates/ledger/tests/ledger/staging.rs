//! Staged releases. Site 0 is the pilot.

use pessimist_ledger::*;
use proptest::prelude::*;

use crate::harness::*;

fn tag_site(ledger: &mut Harness, site: usize, is_pilot: bool) {
    let tags = vec!["pilot".to_owned()];
    let (added, removed) = if is_pilot { (tags, Vec::new()) } else { (Vec::new(), tags) };
    ledger.apply_valid(Command::Staging(StagingCommand::TagSites { sites: vec![get_site_id(site)], added, removed }));
}

fn create_staged_ledger() -> Harness {
    let mut ledger = Harness::with_sites(2);
    // The pilot alone is the quorum. A suspended site still gets releases.
    ledger.set_site_status(1, SiteStatus::Suspended);
    tag_site(&mut ledger, 0, true);
    let policy = StagingPolicy { pilot_tag: "pilot".into(), promote_after_seconds: 60 };
    ledger.apply_valid(Command::Staging(StagingCommand::SetPolicy(Some(policy))));
    ledger
}

fn create_promotion(ledger: &Harness) -> Command {
    let LedgerState { last_release, revocation_count, .. } = ledger.get_state();
    Command::Staging(StagingCommand::PromoteOnEvidence { release: last_release + 1, revocation_count, now_ms: 0 })
}

fn create_rejection(ledger: &Harness) -> Command {
    Command::Staging(StagingCommand::Reject { release: ledger.get_state().last_release + 1, cause: None, now_ms: 0 })
}

#[test]
fn automatic_promotion_is_refused_after_a_hold_other_pilots_or_another_candidate() {
    let changes: [fn(&mut Harness); 3] = [
        |ledger| drop(ledger.apply_valid(Command::SetReleaseHold { held: true })),
        |ledger| tag_site(ledger, 1, true),
        |ledger| drop(ledger.apply_valid(Command::ReleaseVersion { release: 2, version: 1, now_ms: 0 })),
    ];
    for apply_change in changes {
        let mut ledger = create_staged_ledger();
        ledger.complete_run(&[101.0, 102.0]);
        let promotion = create_promotion(&ledger);
        apply_change(&mut ledger);
        ledger.assert_outdated(promotion);
        assert_eq!(ledger.get_released_version(), None);
    }
}

#[test]
fn rejection_restores_what_the_fleet_has_and_no_rollback_returns_to_a_candidate() {
    let mut ledger = create_staged_ledger();
    for (score, is_promoted, expected) in
        [(101.0, false, None), (102.0, true, Some(2)), (103.0, false, Some(2)), (104.0, true, Some(4))]
    {
        ledger.apply_valid(Command::SetReleaseHold { held: false });
        ledger.complete_run(&[score]);
        assert_eq!(ledger.get_last_run().release_outcome, Some(ReleaseOutcome::Staged));
        let command = if is_promoted { create_promotion(&ledger) } else { create_rejection(&ledger) };
        assert_eq!(ledger.apply_valid(command.clone()), ledger.apply_valid(command));
        assert_eq!((ledger.get_released_version(), ledger.get_state().release_held), (expected, !is_promoted));
    }
    let targets = ledger.store.list_rollback_targets(10).unwrap();
    assert_eq!(
        Vec::from_iter(targets.iter().map(|target| (target.release, target.is_withdrawal))),
        [(4, false), (2, true)]
    );
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
}

proptest! {
    #![proptest_config(crate::properties::create_config(256))]

    #[test]
    fn lease_names_an_unpromoted_version_only_as_the_candidate_of_a_pilot(operations in prop::collection::vec(0..9_u8, 1..30)) {
        let (mut ledger, mut is_pilot) = (create_staged_ledger(), [true, false]);
        for (index, operation) in operations.into_iter().enumerate() {
            let (release, now_ms) = (ledger.get_state().last_release + 1, 0);
            let target = ledger.store.list_rollback_targets(1).unwrap().pop().unwrap_or_default().release;
            let command = match operation {
                0 => create_promotion(&ledger),
                1 => create_rejection(&ledger),
                2 => Command::RollBackRelease { release, target, now_ms },
                3 => Command::WithdrawRelease { release, now_ms },
                4 => Command::ReleaseVersion { release, version: 1 + index as u64 % 3, now_ms },
                5 => {
                    is_pilot[index % 2] ^= true;
                    tag_site(&mut ledger, index % 2, is_pilot[index % 2]);
                    Command::SetReleaseHold { held: false }
                }
                _ => {
                    ledger.complete_run(&[101.0 + index as f64]);
                    Command::SetReleaseHold { held: false }
                }
            };
            ledger.apply_command(command).ok();

            let all_releases = ledger.store.list_releases(None, usize::MAX).unwrap();
            for (site, is_pilot) in is_pilot.into_iter().enumerate() {
                let site = ledger.store.get_site(&get_site_id(site)).unwrap().unwrap();
                let releases = ledger.store.list_site_releases(&site).unwrap();
                let candidate = ledger.store.get_candidate().unwrap().filter(|_| is_pilot);
                // A copy of a pilot's directory can hold any release.
                let versions = ledger.store.create_lease(&site.id, &releases, &all_releases).unwrap().versions;
                let current = candidate.or(ledger.store.get_release().unwrap());
                prop_assert_eq!(releases.first().copied().filter(|release| !release.is_withdrawal), current);
                prop_assert!(current.map_or(versions.is_empty(), |current| versions.contains(&current.hash)));
                for hash in versions.into_iter().filter(|&hash| candidate.is_none_or(|candidate| candidate.hash != hash)) {
                    prop_assert!(all_releases.iter().any(|release| release.hash == hash && !release.is_staged && !release.is_withdrawal));
                }
            }
        }
    }
}

#[test]
fn each_task_has_its_own_staging_and_all_share_the_webhook() {
    let mut ledger = create_staged_ledger();
    ledger.apply_valid(Command::Webhook(WebhookCommand::SetUrl {
        url: Some(WebhookUrl("https://secret".into())),
        now_ms: 0,
    }));
    ledger.apply_valid(Command::Webhook(WebhookCommand::RecordDelivery { number: 1, failure: None }));
    ledger.apply_valid(Command::Task(TaskCommand::Create { name: "second".into() }));
    let mut second = ledger.select_task("second");
    assert_eq!(second.store.get_staging_policy().unwrap(), None);
    second.start_run("task", 1);
    second.finish_run(RunStatus::Failed);
    let notification = ledger.store.get_next_notification().unwrap().unwrap();
    assert_eq!((notification.event, notification.task.as_deref()), (NotificationEvent::RunFailed, Some("second")));
    let records = ledger.store.list_decision_records(0).unwrap().concat();
    assert!(!String::from_utf8_lossy(&records).contains("secret"));
}
