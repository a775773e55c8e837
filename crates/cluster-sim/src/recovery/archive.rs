//! An exhaustive model of the archive: rebuilds, suspensions, late segments, old disks and memory snapshots.
//!
//! A *branch* is one Raft history, whose safety with old disks the parent module checks. A rebuild starts a branch in a new
//! cluster. A memory snapshot starts one in the same cluster, unless a suspension has made Raft the only protection.
//! The archive then stays reachable, since a suspension relies on Raft.

use std::collections::BTreeSet;

use pessimist_consensus::rules::ArchiveHead;
use stateright::{Model, Property};

/// A weakened rule, which must lead to a violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ArchiveFlaw {
    /// Entries are applied before they are archived.
    NoGate,
    /// A majority can suspend the archive.
    MajoritySuspension,
    /// A rebuild ignores a suspension that a node has stored, but not applied.
    NoWitness,
    /// A rebuild starts from an archive whose last entry is a suspension.
    InactiveHead,
    /// A rebuilt cluster suspends the archive before it has written a segment.
    EarlySuspension,
    /// A segment voids the suspensions of other clusters, even if all its nodes had left before it arrived.
    LateSegment,
}

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct ArchiveModel {
    #[arg(long = "replicas", default_value_t = 3)]
    pub node_count: usize,
    /// Of each log.
    #[arg(long = "entries")]
    pub log_limit: usize,
    /// Includes the first one.
    #[arg(long = "branches")]
    pub branch_limit: usize,
    #[arg(long = "rollbacks", default_value_t = 1)]
    pub rollback_limit: u8,
    /// Whether a rolled-back node can also have its memory.
    #[arg(long = "snapshots")]
    pub has_snapshots: bool,
    #[arg(long)]
    pub flaw: Option<ArchiveFlaw>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    #[default]
    Active,
    Suspending,
    Suspended,
}

/// The branch that appended an entry, and the mode after it.
type Entry = (u8, Mode);

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Branch {
    /// One more than the length of the archive from which the cluster was rebuilt, or 0.
    cluster: usize,
    /// Whether a majority has been in the branch at one time.
    has_leader: bool,
    log: Vec<Entry>,
    committed_length: usize,
    released_length: usize,
    /// The length that a segment in transit reaches. It can arrive at any time until another takes its number.
    sent_length: Option<usize>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    branch: usize,
    length: usize,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    disk: Disk,
    /// By branch. A rollback takes no acknowledgement back.
    acknowledged_lengths: Vec<usize>,
    /// A node that has joined another cluster has a new ID. It votes once its branch has released this much.
    promotion_length: usize,
    /// From a rollback until the node has caught up.
    is_behind: bool,
    /// While Raft is stopped for a rebuild, the result of the poll. One node at a time is between these two steps.
    reports: Option<Reports>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Reports {
    /// Each node's cluster and last change of the mode, unless it has none.
    changes: BTreeSet<(usize, usize)>,
    /// The last cluster of which a node has applied an entry.
    established_cluster: Option<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: Vec<Node>,
    branches: Vec<Branch>,
    archive: Vec<Entry>,
    head_cluster: usize,
    rollback_count: u8,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Append {
        branch: usize,
        mode: Mode,
    },
    /// A node joins another cluster only if that has a majority, and no other has released more.
    Replicate {
        node: usize,
        branch: usize,
    },
    SendSegment {
        branch: usize,
    },
    ReceiveSegment {
        branch: usize,
    },
    Poll {
        node: usize,
        answering_set: u8,
    },
    Rebuild {
        node: usize,
    },
    RollBack {
        node: usize,
        branch: usize,
        length: usize,
    },
    /// `node` has resumed from a snapshot of its memory, and elects a leader with the other nodes of `voting_set`.
    Fork {
        node: usize,
        voting_set: u8,
    },
}

fn get_mode(log: &[Entry]) -> Mode {
    log.last().map_or(Mode::Active, |entry| entry.1)
}

/// Returns the length of the log up to its last change of the mode.
fn find_last_change(log: &[Entry]) -> usize {
    (1..=log.len()).rfind(|&length| get_mode(&log[..length]) != get_mode(&log[..length - 1])).unwrap_or(0)
}

impl State {
    fn get_log(&self, disk: Disk) -> &[Entry] {
        &self.branches[disk.branch].log[..disk.length]
    }

    /// A node refuses a leader that contradicts what it has applied.
    fn accepts_log(&self, disk: Disk, log: &[Entry]) -> bool {
        log.starts_with(&self.get_log(disk)[..disk.length.min(self.branches[disk.branch].released_length)])
    }

    fn list_disks(&self, set: u8) -> Vec<Disk> {
        (0..self.nodes.len()).filter(|node| set & 1 << node != 0).map(|node| self.nodes[node].disk).collect()
    }

    fn collect_reports(&self, set: u8) -> Reports {
        let disks = self.list_disks(set);
        let changes =
            disks.iter().map(|&disk| (self.branches[disk.branch].cluster, find_last_change(self.get_log(disk))));
        let branches = disks.iter().map(|disk| &self.branches[disk.branch]);
        let established = branches.filter(|branch| branch.released_length >= branch.cluster);
        Reports {
            changes: changes.filter(|&(_, change)| change > 0).collect(),
            established_cluster: established.map(|branch| branch.cluster).max(),
        }
    }

    fn count_acknowledgements(&self, branch: usize, length: usize) -> usize {
        self.nodes.iter().filter(|node| node.acknowledged_lengths[branch] >= length).count()
    }

    fn add_branch(&mut self, cluster: usize, log: Vec<Entry>, applied_length: usize) -> usize {
        let (committed_length, released_length) = (applied_length, applied_length);
        self.branches.push(Branch {
            cluster,
            has_leader: false,
            log,
            committed_length,
            released_length,
            sent_length: None,
        });
        self.nodes.iter_mut().for_each(|node| node.acknowledged_lengths.push(0));
        self.branches.len() - 1
    }
}

impl ArchiveModel {
    fn has_flaw(&self, flaw: ArchiveFlaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.node_count
    }

    /// A node that joins another cluster gives up its disk, and counts until its promotion.
    fn may_lose_disk(&self, state: &State, node: usize) -> bool {
        let is_bad = |(index, other): &(usize, &Node)| *index == node || other.is_behind || other.promotion_length > 0;
        !self.is_majority(state.nodes.iter().enumerate().filter(is_bad).count())
    }

    fn may_append(&self, state: &State, index: usize, mode: Mode) -> bool {
        let Branch { cluster, log, committed_length, released_length, .. } = &state.branches[index];
        let has_fork = state.branches.iter().filter(|branch| branch.cluster == *cluster).count() > 1;
        let change = find_last_change(log);
        let stored_count = state.count_acknowledgements(index, change);
        let is_established = *released_length >= *cluster || self.has_flaw(ArchiveFlaw::EarlySuspension);
        let is_stored = stored_count == self.node_count
            || self.has_flaw(ArchiveFlaw::MajoritySuspension) && self.is_majority(stored_count);
        log.len() < self.log_limit
            && match (get_mode(log), mode) {
                (current, _) if current == mode => mode == Mode::Active,
                _ if *committed_length < change => false,
                (Mode::Active, Mode::Suspending) => is_established && !has_fork,
                (Mode::Suspending, Mode::Suspended) => is_stored,
                (_, Mode::Active) => state.archive.starts_with(&log[..change]),
                _ => false,
            }
    }

    fn permits_rebuild(&self, state: &State, Reports { changes, established_cluster }: &Reports) -> bool {
        let is_established =
            *established_cluster == Some(state.head_cluster) || self.has_flaw(ArchiveFlaw::LateSegment);
        let head =
            ArchiveHead { index: state.archive.len(), changed_index: find_last_change(&state.archive), is_established };
        let permits_rebuild =
            |&(cluster, change): &(usize, usize)| head.permits_rebuild(0, change, cluster == state.head_cluster);
        (get_mode(&state.archive) == Mode::Active || self.has_flaw(ArchiveFlaw::InactiveHead))
            && (changes.iter().all(permits_rebuild) || self.has_flaw(ArchiveFlaw::NoWitness))
    }

    /// Commits and releases all that it can. Doing so early only confirms more.
    fn settle_state(&self, state: &mut State) {
        for node in &mut state.nodes {
            node.promotion_length *=
                usize::from(node.promotion_length > state.branches[node.disk.branch].released_length);
        }
        for index in 0..state.branches.len() {
            let voters = || state.nodes.iter().filter(|node| node.promotion_length == 0 || node.disk.branch != index);
            let is_committed = |&length: &usize| {
                self.is_majority(voters().filter(|node| node.acknowledged_lengths[index] >= length).count())
            };
            let committed_length = (0..=state.branches[index].log.len()).rfind(is_committed).unwrap_or(0);
            let node_count =
                state.nodes.iter().filter(|node| node.disk.branch == index && node.reports.is_none()).count();
            let (branch, has_node) = (&mut state.branches[index], node_count > 0);
            branch.has_leader |= self.is_majority(node_count);
            branch.committed_length = branch.committed_length.max(committed_length);
            let is_released = |&length: &usize| {
                let log = &branch.log[..length];
                has_node
                    && (state.archive.starts_with(log)
                        || get_mode(log) == Mode::Suspended
                        || self.has_flaw(ArchiveFlaw::NoGate))
            };
            branch.released_length =
                (branch.released_length..=branch.committed_length).rfind(is_released).unwrap_or(branch.released_length);
        }
        // Forgetting acknowledgements that can no longer matter merges equivalent states.
        for (index, Branch { log, committed_length, .. }) in state.branches.iter().enumerate() {
            let is_suspending = |length: usize| get_mode(log) == Mode::Suspending && length == log.len();
            for length in state.nodes.iter_mut().map(|node| &mut node.acknowledged_lengths[index]) {
                *length *= usize::from(*length > *committed_length || is_suspending(*length));
            }
        }
        state.nodes.sort_unstable();
    }
}

impl Model for ArchiveModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { nodes: vec![Node::default(); self.node_count], ..State::default() };
        state.add_branch(0, Vec::new(), 0);
        self.settle_state(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for branch in 0..state.branches.len() {
            steps.push(Step::ReceiveSegment { branch });
            if !state.branches[branch].has_leader || state.nodes.iter().all(|node| node.disk.branch != branch) {
                continue;
            }
            let modes = [Mode::Active, Mode::Suspending, Mode::Suspended].into_iter();
            steps.extend(
                modes.filter(|&mode| self.may_append(state, branch, mode)).map(|mode| Step::Append { branch, mode }),
            );
            steps.push(Step::SendSegment { branch });
        }
        let is_suspension_unarchived = state.branches.iter().any(|branch| {
            get_mode(&branch.log) != Mode::Active || !state.archive.starts_with(&branch.log[..branch.released_length])
        });
        for (node, own) in state.nodes.iter().enumerate() {
            if own.reports.is_some() {
                steps.push(Step::Rebuild { node });
                continue;
            }
            let majorities = (0..1u8 << self.node_count)
                .filter(|set| set & 1 << node != 0 && self.is_majority(set.count_ones() as _));
            if state.archive.len() < self.log_limit && state.nodes.iter().all(|node| node.reports.is_none()) {
                steps.extend(majorities.clone().map(|answering_set| Step::Poll { node, answering_set }));
            }
            if self.has_snapshots
                && own.is_behind
                && !is_suspension_unarchived
                && state.branches.len() < self.branch_limit
            {
                steps.extend(majorities.map(|voting_set| Step::Fork { node, voting_set }));
            }
            let may_roll_back = state.rollback_count < self.rollback_limit && self.may_lose_disk(state, node);
            for (branch, Branch { cluster, log, has_leader, .. }) in state.branches.iter().enumerate() {
                steps.extend(has_leader.then_some(Step::Replicate { node, branch }));
                let is_older = |&length: &usize| may_roll_back && Disk { branch, length } < own.disk;
                steps.extend((*cluster..=log.len()).filter(is_older).map(|length| Step::RollBack {
                    node,
                    branch,
                    length,
                }));
            }
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::Append { branch, mode } => state.branches[branch].log.push((branch as u8, mode)),
            Step::Replicate { node, branch } => {
                let (Branch { cluster, log, released_length, .. }, own) =
                    (&previous.branches[branch], &mut state.nodes[node]);
                let is_same_cluster = *cluster == previous.branches[own.disk.branch].cluster;
                let is_current = *released_length >= *cluster
                    && previous.branches.iter().all(|other| other.released_length <= *released_length);
                let is_later_leader =
                    is_same_cluster && branch >= own.disk.branch && previous.accepts_log(own.disk, log);
                let member_count = previous.nodes.iter().filter(|node| node.disk.branch == branch).count();
                if !(is_later_leader || is_current && self.is_majority(member_count)) {
                    return None;
                }
                if !is_later_leader {
                    self.may_lose_disk(previous, node).then_some(())?;
                    own.promotion_length = log.len() + 1;
                }
                own.disk = Disk { branch, length: log.len() };
                own.acknowledged_lengths[branch] = log.len();
                own.is_behind &= !is_current;
            }
            Step::SendSegment { branch } => {
                let Branch { log, committed_length, released_length, sent_length, .. } = &mut state.branches[branch];
                let (committed, archive) = (&log[..*committed_length], &previous.archive);
                let may_replace = get_mode(&log[..*released_length]) == Mode::Suspended
                    && archive.len() <= committed.len()
                    && find_last_change(archive) <= find_last_change(committed);
                if sent_length.is_some() || committed == archive || !committed.starts_with(archive) && !may_replace {
                    return None;
                }
                *sent_length = Some(committed.len());
            }
            Step::ReceiveSegment { branch } => {
                let Branch { cluster, log, sent_length, .. } = &previous.branches[branch];
                (state.archive, state.head_cluster) = (log[..(*sent_length)?].to_vec(), *cluster);
                state.branches.iter_mut().for_each(|branch| branch.sent_length = None);
            }
            Step::Poll { node, answering_set } => {
                state.nodes[node].reports = Some(previous.collect_reports(answering_set))
            }
            Step::Rebuild { node } => {
                let (reports, applied_length) = (state.nodes[node].reports.take()?, previous.archive.len());
                let (cluster, next_branch) = (applied_length + 1, previous.branches.len());
                let branch =
                    previous.branches.iter().position(|branch| branch.cluster == cluster).unwrap_or(next_branch);
                if self.permits_rebuild(previous, &reports) && branch < self.branch_limit && cluster <= self.log_limit {
                    if branch == next_branch {
                        let first_entry = (branch as u8, Mode::Active);
                        state.add_branch(cluster, [&previous.archive[..], &[first_entry]].concat(), applied_length);
                    }
                    let own = &mut state.nodes[node];
                    own.disk = Disk { branch, length: cluster };
                    own.promotion_length = 0;
                }
            }
            Step::RollBack { node, branch, length } => {
                let own = &mut state.nodes[node];
                (own.disk, own.is_behind, own.promotion_length) = (Disk { branch, length }, true, 0);
                state.rollback_count += 1;
            }
            Step::Fork { node, voting_set } => {
                let (disks, cluster) =
                    (previous.list_disks(voting_set), previous.branches[previous.nodes[node].disk.branch].cluster);
                let leader = *disks.iter().max_by_key(|disk| (disk.branch, disk.length))?;
                let log = previous.get_log(leader);
                if disks.iter().any(|disk| previous.branches[disk.branch].cluster != cluster)
                    || get_mode(log) == Mode::Suspended
                {
                    return None;
                }
                let branch = state.add_branch(
                    cluster,
                    log.to_vec(),
                    leader.length.min(previous.branches[leader.branch].released_length),
                );
                for voter in (0..self.node_count).filter(|voter| voting_set & 1 << voter != 0) {
                    let own = &previous.nodes[voter];
                    (own.reports.is_none() && previous.accepts_log(own.disk, log)).then_some(())?;
                    state.nodes[voter].disk = Disk { branch, ..leader };
                }
            }
        }
        self.settle_state(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("all applied entries are of one history", |_, state: &State| {
            let logs = || state.branches.iter().map(|branch| &branch.log[..branch.released_length]);
            logs().all(|left| logs().all(|right| left.starts_with(right) || right.starts_with(left)))
        })]
    }
}
