//! Replicas whose rows differ before an upgrade.

use pessimist_ledger::*;
use proptest::prelude::*;

use crate::harness::*;

pub fn upgrade_ledger(ledger: &mut Harness, number: u8) {
    let previous = ledger.get_state().version;
    let version = ClusterVersion { ledger: number, ..previous };
    ledger.apply_valid(Command::Upgrade { previous, version, schedule_spec: None, now_ms: 0 });
}

/// Returns two replicas of ledger version 5, of which one has had its manifests in format 4.
fn create_forked_replicas() -> [Harness; 2] {
    [4, 5].map(|format| {
        let mut ledger = Harness::with_version_1(1);
        upgrade_ledger(&mut ledger, 4);
        ledger.complete_run(&[101.0, 102.0]);
        for (key, mut value) in ledger.store.scan_range(&[11], &[12], Order::Ascending, usize::MAX).unwrap() {
            value[0] = format;
            ledger.store.put_value(&key, &value).unwrap();
        }
        upgrade_ledger(&mut ledger, 5);
        ledger.complete_run(&[103.0]);
        ledger
    })
}

fn list_steps(leader: &Harness, attempt_id: u64) -> Vec<Command> {
    let (mut steps, mut start) = (vec![SynchronizationStep::Begin], Vec::new());
    while let Some((rows, end)) = read_page(&leader.store, &start).unwrap() {
        steps.push(SynchronizationStep::Page { start: std::mem::replace(&mut start, end.clone()), end, rows });
    }
    steps.push(SynchronizationStep::Finish);
    let version = leader.get_state().version;
    steps.into_iter().map(|step| Command::Synchronize { version, attempt_id, step }).collect()
}

#[test]
fn forked_replicas_continue_one_chain_and_accept_the_sites_of_both() {
    let mut replicas = create_forked_replicas();
    let heads = replicas.each_ref().map(|replica| replica.get_state().chain);
    assert_ne!(heads[0].hash, heads[1].hash);
    assert_ne!(digest_tables(&replicas[0].store), digest_tables(&replicas[1].store));
    let lost = LostDecision { site: None, generation: heads[1].generation, index: heads[1].index };
    for replica in &mut replicas {
        replica.apply_valid(Command::Recovery(RecoveryCommand::RecordLostDecision(lost.clone())));
    }
    let steps = list_steps(&replicas[0], 1);
    for replica in &mut replicas {
        steps.iter().for_each(|step| drop(replica.apply_valid(step.clone())));
        upgrade_ledger(replica, 6);
        replica.complete_run(&[104.0]);
        assert!(heads.iter().all(|head| replica.store.has_decision(head.index, head.hash).unwrap()));
        assert!(!replica.store.has_decision(heads[0].index + 1, heads[0].hash).unwrap());
        assert_eq!(list_ledger_violations(&replica.store).unwrap(), [""; 0]);
    }
    assert!(replicas[0].store == replicas[1].store);
}

#[test]
fn upgrade_keeps_a_stop_that_no_fork_explains() {
    let [mut ledger, _] = create_forked_replicas();
    let ChainHead { generation, index, .. } = ledger.get_state().chain;
    let lost = LostDecision { site: None, generation, index: index + 1 };
    ledger.apply_valid(Command::Recovery(RecoveryCommand::RecordLostDecision(lost.clone())));
    upgrade_ledger(&mut ledger, 6);
    assert_eq!(ledger.get_state().lost_decision, Some(lost));
}

proptest! {
    #![proptest_config(crate::properties::create_config(64))]

    #[test]
    fn replica_gets_all_of_the_leaders_rows_or_none(
        row_sizes in prop::collection::vec([0..3_usize, 0..3_usize], 1..12),
        interruption in any::<prop::sample::Index>(),
    ) {
        let mut replicas = create_forked_replicas();
        for (index, sizes) in row_sizes.into_iter().enumerate() {
            for (replica, size) in replicas.iter_mut().zip(sizes).filter(|(_, size)| *size > 0) {
                replica.store.put_value(&[127, index as u8], &vec![0; size * 100_000]).unwrap();
            }
        }
        let [leader, mut follower] = replicas;
        let (original, steps) = (follower.store.clone(), list_steps(&leader, 1));
        let (earlier_steps, later_steps) = steps.split_at(1 + interruption.index(steps.len() - 1));
        earlier_steps.iter().for_each(|step| drop(follower.apply_valid(step.clone())));
        follower.apply_valid(Command::UpdateHolders { hash: hash_text("none"), added: Vec::new(), removed: Vec::new() });
        later_steps.iter().for_each(|step| follower.assert_outdated(step.clone()));
        prop_assert!(follower.store == original);
        list_steps(&leader, 2).into_iter().for_each(|step| drop(follower.apply_valid(step)));
        prop_assert!(follower.store == leader.store);
    }
}
