//! The record of the administrators' changes.

use pessimist_ledger::*;

use crate::harness::*;

fn list_sentences(ledger: &Harness) -> Vec<String> {
    let changes = ledger.store.list_changes_after(None, 100).unwrap();
    changes.iter().map(|change| format!("{} {}", change.operator, change.description)).collect()
}

#[test]
fn revocation_of_an_administrator_removes_only_the_tokens_that_it_issued_last() {
    let mut ledger = Harness::with_sites(3);
    for (site, administrator) in [(0, "kept"), (0, "revoked"), (1, "revoked"), (1, "kept"), (2, "kept")] {
        let token = EnrolmentToken { hash: hash_text(&format!("{site} {administrator}")), expires_at_ms: u64::MAX };
        ledger.apply_valid(
            Command::InviteSite { site: get_site_id(site), token }.with_administrator(administrator.into(), 1),
        );
    }
    for identity in ["monitor kept", "operator revoked"] {
        ledger.apply_valid(Command::RevokeIdentity { identity: identity.into() });
    }
    let has_token = |site| ledger.store.get_site(&get_site_id(site)).unwrap().unwrap().token.is_some();
    assert_eq!([0, 1, 2].map(has_token), [false, true, true]);
}

#[test]
fn only_the_administrator_whose_request_had_an_effect_is_named() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[101.0, 102.0]);
    let site = get_site_id(0);
    for command in [
        Command::ReleaseVersion { release: 2, version: 1, now_ms: 0 },
        Command::RollBackRelease { release: 3, target: 1, now_ms: 0 },
        Command::WithdrawRelease { release: 4, now_ms: 0 },
        Command::SetReleaseHold { held: false },
        ledger.create_start(create_spec("task", 1)),
        Command::FinishRun { run: 2, status: RunStatus::Cancelled, detail: None, now_ms: 0 },
        Command::InviteSite {
            site: site.clone(),
            token: EnrolmentToken { hash: hash_text("token"), expires_at_ms: 0 },
        },
        Command::SetSiteStatus { site, status: SiteStatus::Suspended },
        Command::RevokeIdentity { identity: "monitor old".into() },
        Command::SetSchedule { schedule: None },
    ] {
        ledger.apply_valid(command.clone().with_administrator("first".into(), 1));
        ledger.apply_valid(command.with_administrator("second".into(), 2));
    }
    ledger.apply_invalid(Command::WithdrawRelease { release: 9, now_ms: 0 }.with_administrator("second".into(), 2));
    let expected = [
        "first released version 1",
        "first rolled back to release 1",
        "first withdrew version 2",
        "first resumed releases",
        "first started run 2",
        "first cancelled run 2",
        "first invited site site-0000",
        "first suspended site site-0000",
        "first revoked monitor old",
    ];
    assert_eq!(list_sentences(&ledger), expected);
}
