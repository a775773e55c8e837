//! Changes of a site during a recovery.

use super::*;

#[derive(Debug, Clone, Copy)]
enum SiteChange {
    Status(SiteStatus),
    Enrolment,
}

const CHANGES: [SiteChange; 4] = [
    SiteChange::Status(SiteStatus::Active),
    SiteChange::Status(SiteStatus::Suspended),
    SiteChange::Status(SiteStatus::Revoked),
    SiteChange::Enrolment,
];

fn list_sequences(max_length: usize) -> Vec<Vec<SiteChange>> {
    let Some(shorter_length) = max_length.checked_sub(1) else { return vec![Vec::new()] };
    let extend_sequence = |sequence: Vec<_>| CHANGES.map(|change| [&sequence[..], &[change]].concat());
    [Vec::new()].into_iter().chain(list_sequences(shorter_length).into_iter().flat_map(extend_sequence)).collect()
}

/// Changes site 0, and returns the changes that `ledger` has acknowledged.
fn apply_changes(ledger: &mut Harness, changes: &[SiteChange], key_prefix: &str) -> Vec<SiteChange> {
    let mut key_count = 0;
    let apply_change = |change: &SiteChange| match *change {
        SiteChange::Status(status) => {
            ledger.apply_command(Command::SetSiteStatus { site: get_site_id(0), status }).is_ok()
        }
        SiteChange::Enrolment => {
            key_count += 1;
            ledger.enrol_site(0, &format!("{key_prefix} key {key_count}"));
            true
        }
    };
    changes.iter().copied().filter(apply_change).collect()
}

#[test]
fn change_during_a_recovery_has_the_effect_that_it_would_have_after_the_lost_history() {
    let (initial, get_access) = (create_backup(), |site: Site| (site.status, site.certificate));
    for earlier_changes in list_sequences(1) {
        let mut backup = initial.clone();
        apply_changes(&mut backup, &earlier_changes, "restored");
        for lost_changes in list_sequences(2) {
            let mut lost = backup.clone();
            apply_changes(&mut lost, &lost_changes, "lost");
            let copies = poll_sites(&lost, 1..3);
            for (changes, early_count) in list_sequences(2).iter().flat_map(|changes| [(changes, 0), (changes, 1)]) {
                let (mut ledger, mut expected) = (backup.start_recovery(1), lost.clone());
                ledger.return_copies(&copies[..early_count], true);
                let acknowledged = apply_changes(&mut ledger, changes, "new");
                apply_changes(&mut expected, &acknowledged, "new");
                // A suspension that the lost history would have refused was acknowledged, and outlasts an enrolment.
                if let [suspension @ SiteChange::Status(SiteStatus::Suspended), SiteChange::Enrolment] =
                    acknowledged[..]
                {
                    apply_changes(&mut expected, &[suspension], "new");
                }
                ledger.return_copies(&copies[early_count..], true);
                ledger.finish_recovery(false);
                assert_eq!(
                    get_access(get_site(&ledger, 0)),
                    get_access(get_site(&expected, 0)),
                    "{earlier_changes:?}, {lost_changes:?}, {changes:?}, {early_count}"
                );
            }
        }
    }
}
