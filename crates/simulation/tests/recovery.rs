//! Model checks of restart recovery at sizes that take seconds. docs/guarantees.md has the larger ones.

use pessimist_simulation::recovery::{Flaw, RecoveryModel};

fn find_violation(node_count: u8, campaign_limit: u8, log_limit: u8, flaw: Option<Flaw>) -> Option<String> {
    let verdict =
        RecoveryModel { node_count, campaign_limit, log_limit, has_exclusions: false, recovery_limit: 3, flaw }
            .check_safety(4);
    verdict.violation.map(|violation| format!("{violation:?}"))
}

#[test]
fn three_replicas_lose_no_committed_entry() {
    assert_eq!(find_violation(3, 2, 2, None), None);
    assert_eq!(find_violation(3, 3, 1, None), None);
}

#[test]
fn five_replicas_lose_no_committed_entry_under_one_leader() {
    assert_eq!(find_violation(5, 1, 2, None), None);
}

#[test]
fn exclusion_loses_no_committed_entry_and_needs_each_of_its_rules() {
    for (log_limit, flaw) in [
        (1, None),
        (1, Some(Flaw::OneSidedExclusion)),
        (1, Some(Flaw::UncoveredExclusion)),
        (1, Some(Flaw::EarlyReadmission)),
        (1, Some(Flaw::ForgottenExclusion)),
        (2, Some(Flaw::KeptExclusion)),
    ] {
        let model = RecoveryModel {
            node_count: 3,
            campaign_limit: 1,
            log_limit,
            has_exclusions: true,
            recovery_limit: 3,
            flaw,
        };
        assert_eq!(model.check_safety(4).violation.is_some(), flaw.is_some(), "{flaw:?}");
    }
}

#[test]
fn each_rule_is_needed() {
    for (node_count, campaign_limit, log_limit, flaw) in [
        (3, 2, 2, Flaw::NoVoteFence),
        (3, 2, 1, Flaw::NoLogFence),
        (3, 2, 2, Flaw::OldBarrier),
        (3, 2, 2, Flaw::LeaderRestore),
        (3, 1, 1, Flaw::MajorityRollback),
        (5, 2, 1, Flaw::MajorityPoll),
        (5, 1, 1, Flaw::SinglePoll),
        (5, 1, 1, Flaw::EarlyFenceEnd),
    ] {
        assert!(find_violation(node_count, campaign_limit, log_limit, Some(flaw)).is_some(), "{flaw:?} is harmless");
    }
}
