//! Enrolment, renewal, suspension and revocation.

use pessimist_ledger::*;
use pessimist_types::{RejectionReason, SiteId};

use crate::harness::*;

fn create_certificate(key: &str) -> SiteCertificate {
    SiteCertificate { key_hash: hash_text(key), expires_at_ms: 9000 }
}

fn create_invitation(token: &str) -> Command {
    Command::InviteSite { site: get_site_id(0), token: EnrolmentToken { hash: hash_text(token), expires_at_ms: 1000 } }
}

fn create_enrolment(token: &str, key: &str, now_ms: u64) -> Command {
    Command::EnrolSite {
        site: get_site_id(0),
        token_hash: hash_text(token),
        certificate: create_certificate(key),
        now_ms,
    }
}

fn create_renewal(presented_key: &str, key: &str) -> Command {
    Command::RenewCertificate {
        site: get_site_id(0),
        presented_key_hash: hash_text(presented_key),
        certificate: create_certificate(key),
    }
}

fn enrol_site() -> Harness {
    let mut ledger = Harness::with_sites(0);
    ledger.apply_valid(create_invitation("token"));
    ledger.apply_valid(create_enrolment("token", "a", 1000));
    ledger
}

fn list_accepted_keys(ledger: &Harness) -> Vec<&'static str> {
    let site = ledger.store.get_site(&get_site_id(0)).unwrap().unwrap();
    ["a", "b", "c"].into_iter().filter(|key| site.accepts_key(hash_text(key))).collect()
}

#[test]
fn token_enrols_one_key_even_if_the_invitation_is_applied_again() {
    let mut ledger = enrol_site();
    ledger.apply_valid(create_invitation("token"));
    assert_eq!(ledger.apply_invalid(create_enrolment("token", "b", 0)), CommandError::TokenInvalid);
    ledger.apply_valid(create_enrolment("token", "a", 2000));
    assert_eq!((list_accepted_keys(&ledger), ledger.get_state().active_site_count), (vec!["a"], 1));
}

#[test]
fn expired_or_replaced_token_is_refused() {
    let mut ledger = Harness::with_sites(0);
    ledger.apply_valid(create_invitation("first"));
    assert_eq!(ledger.apply_invalid(create_enrolment("first", "a", 1001)), CommandError::TokenExpired);
    ledger.apply_valid(create_invitation("second"));
    assert_eq!(ledger.apply_invalid(create_enrolment("first", "a", 0)), CommandError::TokenInvalid);
    assert_eq!(ledger.get_state().active_site_count, 0);
}

#[test]
fn renewal_survives_a_lost_reply() {
    let mut ledger = enrol_site();
    ledger.apply_valid(create_renewal("a", "b"));
    ledger.apply_valid(create_renewal("a", "c"));
    assert_eq!(list_accepted_keys(&ledger), ["a", "c"]);
}

#[test]
fn revoked_site_returns_only_with_a_new_token_and_its_old_key_stays_invalid() {
    let mut ledger = enrol_site();
    ledger.set_site_status(0, SiteStatus::Revoked);
    ledger.apply_valid(Command::RegisterSites { sites: vec![get_site_id(0)] });
    for command in
        [Command::SetSiteStatus { site: get_site_id(0), status: SiteStatus::Active }, create_renewal("a", "b")]
    {
        assert_eq!(ledger.apply_invalid(command), CommandError::SiteRevoked(get_site_id(0)));
    }
    assert_eq!(ledger.apply_invalid(create_enrolment("token", "a", 0)), CommandError::TokenInvalid);

    ledger.apply_valid(create_invitation("new token"));
    ledger.apply_valid(create_enrolment("new token", "b", 0));
    assert_eq!(list_accepted_keys(&ledger), ["b"]);
}

#[test]
fn suspended_site_is_not_counted_as_active_until_it_is_resumed() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads([0]);
    ledger.set_site_status(0, SiteStatus::Suspended);
    assert_eq!(ledger.get_last_round().reported_count, 0);
    ledger.complete_round(1..4, 100.0);
    assert_eq!(ledger.get_last_round().active_site_count, 4);
    ledger.complete_round(0..4, 100.0);
    ledger.set_site_status(0, SiteStatus::Active);
    ledger.complete_round(1..4, 100.0);
    ledger.complete_round(0..3, 100.0);

    let suspended = Some(Err(RejectionReason::SiteSuspended));
    assert_eq!([1, 2, 4].map(|round| ledger.get_outcome(0, round)), [suspended, suspended, Some(Ok(4))]);
    let statistics = ledger.store.get_site(&get_site_id(0)).unwrap().unwrap().statistics;
    assert_eq!((statistics.merged_count, statistics.rejected_count), (1, 2));
}

#[test]
fn site_id_is_safe_in_paths_and_commands() {
    for text in ["plant-001", "Töölö 2", "a.b_c"] {
        assert_eq!(text.parse::<SiteId>().unwrap().as_str(), text);
    }
    for text in ["", "..", "a/b", "-rf", "a\nb", "<b>", "=1+1", "a ", &"x".repeat(65)] {
        assert!(serde_json::from_value::<SiteId>(text.into()).is_err(), "{text:?}");
    }
}

#[test]
fn round_keeps_the_names_of_its_missing_sites() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads([0, 1]);
    ledger.set_site_status(3, SiteStatus::Suspended);
    ledger.set_site_status(3, SiteStatus::Active);
    ledger.apply_valid(Command::RegisterSites { sites: vec![get_site_id(5)] });
    ledger.apply_valid(ledger.create_refusal(RefusalReason::NoQuorum));
    ledger.set_site_status(2, SiteStatus::Suspended);
    ledger.open_round();
    ledger.complete_round([3], 101.0);
    let get_missing_sites = |round| ledger.store.get_round(round).unwrap().unwrap().missing_sites.unwrap();
    assert_eq!(get_missing_sites(1), [2, 3, 4].map(get_site_id));
    assert_eq!(get_missing_sites(2), [4, 5].map(get_site_id));
}
