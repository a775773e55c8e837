//! Model checks of restart recovery at sizes that take seconds. journal/decisions/cluster/recovery-model.md has the
//! larger ones.

use pessimist_cluster_sim::recovery::archive::{ArchiveFlaw, ArchiveModel};
use pessimist_cluster_sim::recovery::chain::{ChainFlaw, ChainModel};
use pessimist_cluster_sim::recovery::membership::{MembershipFlaw, MembershipModel, parse_node_set};
use pessimist_cluster_sim::recovery::{Flaw, RecoveryModel, check_model};

fn create_model(node_count: u8, campaign_limit: u8, log_limit: u8) -> RecoveryModel {
    let (has_crashes, has_reboots, checks_liveness) = (false, false, false);
    RecoveryModel {
        node_count,
        campaign_limit,
        log_limit,
        has_crashes,
        has_reboots,
        checks_liveness,
        recovery_limit: 3,
        flaw: None,
    }
}

fn assert_correct(model: RecoveryModel) {
    assert_eq!(check_model(model, 4).violation, None);
}

fn find_violated_property(model: RecoveryModel, flaw: Flaw) -> &'static str {
    check_model(RecoveryModel { flaw: Some(flaw), ..model }, 4)
        .violation
        .unwrap_or_else(|| panic!("{flaw:?} is harmless"))
        .0
}

#[test]
fn three_replicas_lose_no_committed_entry() {
    assert_correct(RecoveryModel { has_crashes: true, checks_liveness: true, ..create_model(3, 2, 2) });
    assert_correct(create_model(3, 3, 1));
}

#[test]
fn five_replicas_lose_no_committed_entry_under_one_leader() {
    assert_correct(create_model(5, 1, 2));
}

#[test]
fn each_rule_is_needed() {
    for (node_count, campaign_limit, log_limit, flaw) in [
        (3, 2, 2, Flaw::NoVoteFence),
        (3, 2, 1, Flaw::NoLogFence),
        (3, 2, 2, Flaw::OldBarrier),
        (3, 2, 2, Flaw::LeaderRestore),
        (3, 2, 1, Flaw::LeaderVouching),
        (3, 1, 1, Flaw::MajorityRollback),
        (5, 2, 1, Flaw::MajorityPoll),
        (5, 1, 1, Flaw::SinglePoll),
        (5, 1, 1, Flaw::EarlyFenceEnd),
    ] {
        find_violated_property(create_model(node_count, campaign_limit, log_limit), flaw);
    }
    for flaw in [Flaw::LateRecord, Flaw::RecordWithoutFence] {
        find_violated_property(RecoveryModel { has_crashes: true, ..create_model(3, 2, 1) }, flaw);
    }
}

#[test]
fn each_rule_for_liveness_is_needed() {
    let model = RecoveryModel { has_crashes: true, has_reboots: true, checks_liveness: true, ..create_model(3, 1, 1) };
    assert_correct(model);
    for flaw in [Flaw::NoRecord, Flaw::NoFenceRefresh] {
        let property = find_violated_property(model, flaw);
        assert!(property.ends_with("can elect a leader"), "{flaw:?} violates: {property}");
    }
}

#[test]
fn growth_and_replacement_lose_no_committed_entry_and_need_each_of_their_rules() {
    // `NoLearners` needs two elections, and 4 million states.
    let (growth, replacement) = ("a ab abc", "abc abd");
    for (sets, flaw) in [
        (growth, None),
        (replacement, None),
        (growth, Some(MembershipFlaw::SoleVoterRecovery)),
        (growth, Some(MembershipFlaw::SoleVoterRefresh)),
        (growth, Some(MembershipFlaw::UnfencedTimer)),
        (growth, Some(MembershipFlaw::OwnMembership)),
        (growth, Some(MembershipFlaw::PreviousVotersOnly)),
        (replacement, Some(MembershipFlaw::UncommittedRemoval)),
    ] {
        let voter_sets = sets.split(' ').map(|names| parse_node_set(names).unwrap()).collect();
        let violation = check_model(MembershipModel { voter_sets, election_limit: 1, flaw }, 4).violation;
        assert_eq!(violation.is_some(), flaw.is_some(), "{sets} with {flaw:?}: {violation:?}");
    }
}

#[test]
fn archive_keeps_one_history_and_needs_each_of_its_rules() {
    use ArchiveFlaw::{InactiveHead, MajoritySuspension, NoGate, NoWitness};
    // The other two flaws need a third branch.
    for flaw in [None, Some(NoGate), Some(MajoritySuspension), Some(NoWitness), Some(InactiveHead)] {
        let model = ArchiveModel {
            node_count: 3,
            log_limit: 2,
            branch_limit: 2,
            rollback_limit: 1,
            has_snapshots: false,
            flaw,
        };
        let verdict = check_model(model, 4);
        assert_eq!(verdict.violation.is_some(), flaw.is_some(), "{flaw:?}: {verdict:?}");
    }
}

fn create_chain_model(version_limit: u8, recovery_limit: u8) -> ChainModel {
    ChainModel {
        version_limit,
        recovery_limit,
        enrolled_count: 3,
        registry_change_limit: 0,
        has_lying_site: false,
        has_outdated_root: false,
        has_archive: false,
        has_outage_before_upgrade: false,
        flaw: None,
    }
}

#[test]
fn recovery_from_the_chain_is_correct_and_needs_each_of_its_rules() {
    let lying = ChainModel { has_lying_site: true, ..create_chain_model(1, 1) };
    let enrolling = ChainModel { enrolled_count: 2, registry_change_limit: 1, ..create_chain_model(1, 1) };
    let archived = ChainModel { has_archive: true, registry_change_limit: 1, ..create_chain_model(2, 1) };
    for (model, flaw) in [
        (create_chain_model(1, 1), ChainFlaw::NoMajority),
        (create_chain_model(1, 1), ChainFlaw::NoSkip),
        (create_chain_model(2, 1), ChainFlaw::NoReportedNumbers),
        (create_chain_model(2, 1), ChainFlaw::NoFence),
        (create_chain_model(1, 2), ChainFlaw::NoEpochRank),
        (lying, ChainFlaw::NoRotationRank),
        (enrolling, ChainFlaw::BackupRegistry),
        (archived, ChainFlaw::NoOutageWitnesses),
        (archived, ChainFlaw::SingleOutageWitness),
    ] {
        assert_eq!(check_model(model, 4).violation, None, "{flaw:?}");
        assert!(check_model(ChainModel { flaw: Some(flaw), ..model }, 4).violation.is_some(), "{flaw:?} is harmless");
    }
}

#[test]
fn archive_is_complete_only_if_each_later_cluster_has_demanded_witnesses() {
    let upgraded = ChainModel { has_archive: true, has_outage_before_upgrade: true, ..create_chain_model(1, 1) };
    let repeated = ChainModel { has_archive: true, ..create_chain_model(1, 2) };
    for (model, flaws) in [
        (upgraded, &[ChainFlaw::NoLedgerVersionCheck][..]),
        (repeated, &[ChainFlaw::NoNextEpochCheck, ChainFlaw::NoRecoveryWitnesses, ChainFlaw::EarlyCopy]),
    ] {
        assert_eq!(check_model(model, 4).violation, None, "{flaws:?}");
        for &flaw in flaws {
            assert!(
                check_model(ChainModel { flaw: Some(flaw), ..model }, 4).violation.is_some(),
                "{flaw:?} is harmless"
            );
        }
    }
}

/// docs/guarantees.md excludes this for a backup. An archive has both enrolments.
#[test]
fn recovery_from_a_backup_cannot_know_two_enrolments_that_no_reporting_site_has() {
    let model = ChainModel { enrolled_count: 1, registry_change_limit: 2, ..create_chain_model(1, 1) };
    assert!(check_model(model, 4).violation.is_some());
}
