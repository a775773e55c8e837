//! A release that only a late site knows.

use super::*;

#[test]
fn withdrawal_ends_a_lost_release_with_a_higher_number() {
    let backup = create_backup();
    let mut lost = backup.clone();
    [1, 2, 1, 2, 1].into_iter().for_each(|version| lost.release_version(version));
    let stored = lost.store.get_release().unwrap().unwrap();
    let is_permitted = |ledger: &Harness| {
        let releases = ledger.store.list_site_releases(&get_site(ledger, 0)).unwrap();
        ledger.store.create_lease(&get_site_id(0), &releases, &[stored]).unwrap().versions.contains(&stored.hash)
    };

    let mut ledger = backup.recover_with(1, &poll_sites(&backup, 0..3));
    assert!(is_permitted(&ledger));
    let (release, now_ms) = (ledger.get_state().last_release + 1, stored.released_at_ms + 1);
    ledger.apply_valid(Command::WithdrawRelease { release, now_ms });
    ledger.release_version(2);
    assert!(ledger.get_state().last_release < stored.release && !is_permitted(&ledger));
}
