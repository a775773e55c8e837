//! The decision rules of restart recovery, as pure functions that the model checker also calls.
//!
//! Without its runtime record, as after a boot, a node cannot tell whether its disk was rolled back. It may then have
//! forgotten votes and acknowledgements that a candidate or a leader still counts. It ignores Raft messages until it
//! has a [`Fence`] that is at least as strict as everything it could have forgotten. There are two sources for one:
//!
//! - A *barrier*: the leader commits a blank entry that was proposed after this start, and thus without this node.
//!   See [`decide_after_barrier`].
//! - *Reports* from all voters, also those that are joining or leaving, when no leader can commit. See [`decide_from_reports`].
//!
//! Reports from only a majority are not sufficient: the unreachable node can be a leader or candidate that holds this
//! node's forgotten reply and completes its quorum later. See `journal/decisions/cluster/restart-recovery.md`.
//!
//! A running majority therefore waits in these cases, since it cannot rule out a history in which continuing loses
//! data:
//!
//! | Wait | History |
//! |---|---|
//! | a reboots while c is unreachable | a and c committed without b, and a's disk was then rolled back |
//! | The only replica reboots, or its configuration lists unreachable ones | The cluster has grown since this disk was written |
//! | A majority reboots while a joining or leaving replica is unreachable | That replica leads, with a vote that a rolled-back disk has forgotten |
//!
//! A node that neither source reaches can continue from an archive. See [`ArchiveHead`].
//!
//! `V` is a vote, ordered by (term, candidate). `L` is a last log ID, ordered by (term, index).

/// The lower bounds that a restarted node enforces in place of the state that it may have lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fence<V, L> {
    /// Persisted before the node handles any Raft message, unless its own vote is higher.
    pub vote: V,
    /// The argument of [`may_vote_for`] until the node has applied a leader's read index and its log reaches this.
    pub last_log_id: L,
}

/// What a node reports about its own storage, whether or not it has recovered. An empty disk reports the minimum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Report<V, L> {
    /// Differs after every start of the reporting node.
    pub incarnation: u64,
    pub vote: V,
    pub last_log_id: L,
}

/// Returns the fence if every voter, this node included, answered two consecutive polls in the same incarnation.
///
/// Each slice has one element per voter, in the same order. One poll is not sufficient, because its answers are not
/// simultaneous: each holder of an entry could be read during a different rollback.
pub fn decide_from_reports<V: Ord + Copy, L: Ord + Copy>(
    first_poll: &[Option<Report<V, L>>],
    second_poll: &[Option<Report<V, L>>],
) -> Option<Fence<V, L>> {
    let stable_reports = first_poll
        .iter()
        .zip(second_poll)
        .map(|(first, second)| {
            second.filter(|second| first.is_some_and(|first| first.incarnation == second.incarnation))
        })
        .collect::<Option<Vec<_>>>()?;
    Some(Fence {
        vote: stable_reports.iter().map(|report| report.vote).max()?,
        last_log_id: stable_reports.iter().map(|report| report.last_log_id).max()?,
    })
}

/// Whether [`decide_from_reports`] would ask only the node itself, given the voters of the most recent reported log.
///
/// Such a disk can predate any number of other voters, none of which it names, so only an administrator can confirm it.
pub fn is_sole_voter<I: PartialEq>(own_id: I, voter_ids: impl IntoIterator<Item = I>) -> bool {
    voter_ids.into_iter().eq([own_id])
}

/// The leader's reply after it has committed a barrier entry for a restarted node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Barrier<V, L> {
    /// The vote of the leader that proposed the entry.
    pub vote: V,
    pub log_id: L,
    /// The last entry that the node acknowledged to this leader.
    pub matched_log_id: L,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BarrierDecision<V, L> {
    Resume(Fence<V, L>),
    /// Discard the log and the node ID, and join as a learner.
    Rejoin,
}

/// Decides how a node whose log ends at `last_log_id` continues after `barrier`.
pub fn decide_after_barrier<V, L: Ord>(last_log_id: L, barrier: Barrier<V, L>) -> BarrierDecision<V, L> {
    if last_log_id < barrier.matched_log_id {
        return BarrierDecision::Rejoin;
    }
    BarrierDecision::Resume(Fence { vote: barrier.vote, last_log_id: barrier.log_id })
}

/// Whether a fenced node may vote for a candidate, which can be the node itself. Raft's own conditions also apply.
pub fn may_vote_for<L: Ord>(candidate_last_log_id: L, fence_last_log_id: L) -> bool {
    candidate_last_log_id >= fence_last_log_id
}

/// The end of an archive that is active there, as a node that would rebuild from it sees it.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveHead<I> {
    pub index: I,
    /// The last entry that changes the archive's mode.
    pub changed_index: I,
    /// Whether an answering node has applied an entry of the Raft cluster that wrote the head. Otherwise that segment
    /// may have arrived after all its nodes had left.
    pub is_established: bool,
}

impl<I: Ord> ArchiveHead<I> {
    /// Whether a node's report permits a rebuild. `changed_index` is its last entry that changes the mode, committed or
    /// not.
    ///
    /// A suspension takes effect only when every voter has such an entry, so one in each majority reports it.
    pub fn permits_rebuild(&self, applied_index: I, changed_index: I, is_in_same_cluster: bool) -> bool {
        applied_index <= self.index
            && if is_in_same_cluster {
                changed_index <= self.index
            } else {
                self.is_established || changed_index <= self.changed_index
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(incarnation: u64, vote: u32, last_log_id: u32) -> Option<Report<u32, u32>> {
        Some(Report { incarnation, vote, last_log_id })
    }

    #[test]
    fn fence_takes_the_maximum_of_each_field() {
        let poll = [create_report(1, 7, 2), create_report(2, 3, 9), create_report(3, 0, 0)];
        assert_eq!(decide_from_reports(&poll, &poll), Some(Fence { vote: 7, last_log_id: 9 }));
    }

    #[test]
    fn unreachable_or_restarted_voter_prevents_a_fence() {
        let complete = [create_report(1, 1, 1), create_report(2, 1, 1)];
        for other in [None, create_report(3, 1, 1)] {
            let incomplete = [complete[0], other];
            assert_eq!(decide_from_reports(&complete, &incomplete), None);
            assert_eq!(decide_from_reports(&incomplete, &complete), None);
        }
    }

    #[test]
    fn short_log_rejoins() {
        let decide_for_match = |matched_log_id| decide_after_barrier(5, Barrier { vote: 2, log_id: 8, matched_log_id });
        assert_eq!(decide_for_match(5), BarrierDecision::Resume(Fence { vote: 2, last_log_id: 8 }));
        assert_eq!(decide_for_match(6), BarrierDecision::Rejoin);
    }
}
