//! `RoundBase` must keep the layout of the first fields of `Round`.

use pessimist_ledger::*;

use crate::harness::*;

#[test]
fn round_base_has_the_fields_of_closed_and_open_rounds() {
    let mut ledger = Harness::with_open_round(10);
    (0..2).for_each(|_| ledger.complete_round(0..9, INITIAL_SCORE));
    let rounds = ledger.store.list_rounds(0, usize::MAX).unwrap();
    assert_eq!(Vec::from_iter(rounds.iter().map(|round| round.missing_sites.is_some())), [true, true, false]);
    for Round { round, run, index_in_run, status, base_version, base_hash, .. } in rounds {
        let expected = RoundBase { round, run, index_in_run, status, base_version, base_hash };
        assert_eq!(ledger.store.get_round_base(round), Ok(Some(expected)));
    }
    assert_eq!(ledger.store.get_round_base(4), Ok(None));
}
