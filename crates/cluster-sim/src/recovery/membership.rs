//! An exhaustive model of membership changes with a disk that rolls back, also to before any of them.
//!
//! The voters pass through a given sequence of sets. Each change has three entries: the new nodes become learners, then
//! voters of a joint configuration, and then the previous voters leave. These entries and those of new leaders stand for
//! all commands. One node at a time may lose any suffix of its log, while all committed sets have three or more voters.
//! To afford the longer logs, a poll is a single step here. The parent module covers its interleavings.

use pessimist_consensus::rules::{self, Fence, Report};
use stateright::{Model, Property};

use super::state::{Ballot, LogId, MAX_NODES};

/// One bit for each node.
type NodeSet = u8;

/// A weakened rule. Each one must lead to a violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum MembershipFlaw {
    /// A disk that names one voter takes its fence from its own report.
    SoleVoterRecovery,
    /// Such a disk lowers its fence to its own report.
    SoleVoterRefresh,
    /// The fence applies to vote requests, but not to a node that needs none.
    UnfencedTimer,
    /// The poll asks the voters on the node's own disk, and not those of the most recent log.
    OwnMembership,
    /// In a joint configuration, the poll asks only the previous voters.
    PreviousVotersOnly,
    /// The poll omits the learners, whose promotion the node may have forgotten.
    NoLearners,
    /// The poll omits a voter whose removal is not committed.
    UncommittedRemoval,
}

#[derive(Debug, Clone, clap::Args)]
pub struct MembershipModel {
    /// The successive sets of voters, such as `a ab abc acd`.
    #[arg(required = true, value_parser = parse_node_set)]
    pub voter_sets: Vec<NodeSet>,
    /// Candidacies after the first leader's.
    #[arg(long = "elections")]
    pub election_limit: u8,
    #[arg(long)]
    pub flaw: Option<MembershipFlaw>,
}

pub fn parse_node_set(names: &str) -> Result<NodeSet, String> {
    let bits: Option<Vec<NodeSet>> = names.chars().map(|name| Some(1 << "abcde".find(name)?)).collect();
    let set = bits.and_then(|bits| bits.into_iter().reduce(|left, right| left | right));
    set.ok_or_else(|| format!("expected letters from a to e, but got {names:?}"))
}

fn iterate_nodes(set: NodeSet) -> impl Iterator<Item = usize> {
    (0..MAX_NODES).filter(move |node| set & 1 << node != 0)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    ballot: Ballot,
    /// 3i stands for the set i, 3i + 1 adds the learners, and 3i + 2 is the joint configuration with the set i + 1.
    configuration: u8,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Node {
    vote: Ballot,
    log: Vec<Entry>,
    /// The node ignores Raft messages. Only entries after this many can serve as its barrier.
    longest_log_at_restart: Option<usize>,
    fence_log_id: LogId,
    /// The votes that a candidate has received.
    grants: NodeSet,
    /// Present on a leader. A rollback does not take an acknowledgement back.
    acknowledged_lengths: Option<[u8; MAX_NODES]>,
}

impl Node {
    fn raise_vote(&mut self, ballot: Ballot) {
        (self.vote, self.grants, self.acknowledged_lengths) = (ballot, 0, None);
    }

    fn is_behind(&self) -> bool {
        self.longest_log_at_restart.is_some() || self.fence_log_id != LogId::default()
    }
}

fn get_last_log_id(log: &[Entry]) -> LogId {
    (log.last().map_or(0, |entry| entry.ballot), log.len() as u8)
}

fn get_configuration(log: &[Entry]) -> u8 {
    log.last().map_or(0, |entry| entry.configuration)
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; MAX_NODES],
    committed_log: Vec<Entry>,
    election_count: u8,
    has_conflicting_commits: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Campaign { node: usize, ballot: Ballot },
    GrantVote { node: usize, candidate: usize },
    AppendConfiguration { node: usize },
    Replicate { node: usize, follower: usize },
    RollBack { node: usize, length: usize },
    Poll { node: usize, answering: NodeSet },
    ReceiveBarrier { node: usize },
}

impl MembershipModel {
    fn has_flaw(&self, flaw: MembershipFlaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Both sets are equal outside a joint configuration.
    fn get_voter_sets(&self, log: &[Entry]) -> [NodeSet; 2] {
        let configuration = usize::from(get_configuration(log));
        [configuration / 3, (configuration + 1) / 3].map(|index| self.voter_sets[index])
    }

    fn get_voters(&self, log: &[Entry]) -> NodeSet {
        let [previous, next] = self.get_voter_sets(log);
        previous | next
    }

    fn is_quorum(&self, log: &[Entry], set: NodeSet) -> bool {
        self.get_voter_sets(log).iter().all(|voters| 2 * (voters & set).count_ones() > voters.count_ones())
    }

    fn get_learners(&self, log: &[Entry]) -> NodeSet {
        self.voter_sets[usize::from(get_configuration(log)).div_ceil(3)] & !self.get_voters(log)
    }

    fn add_election_steps(&self, state: &State, node: usize, steps: &mut Vec<Step>) {
        let own = &state.nodes[node];
        let may_vote_for = |candidate: &Node| {
            let (log_id, voters) = (get_last_log_id(&candidate.log), self.get_voters(&candidate.log));
            let ignores_fence = voters.count_ones() == 1 && self.has_flaw(MembershipFlaw::UnfencedTimer);
            voters & 1 << node != 0
                && log_id >= get_last_log_id(&own.log)
                && (ignores_fence || rules::may_vote_for(log_id, own.fence_log_id))
        };
        for (candidate, other) in state.nodes.iter().enumerate().filter(|(_, other)| other.vote >= own.vote) {
            // A candidate may have learned the term of any other node.
            if state.election_count < self.election_limit && may_vote_for(own) {
                let ballot = (other.vote + 1).next_multiple_of(MAX_NODES as u8) + node as u8;
                steps.push(Step::Campaign { node, ballot });
            }
            if other.grants != 0 && candidate != node && may_vote_for(other) {
                steps.push(Step::GrantVote { node, candidate });
            }
        }
    }

    fn find_fence(&self, state: &State, node: usize, answering: NodeSet) -> Option<Fence<Ballot, LogId>> {
        let sources = if self.has_flaw(MembershipFlaw::OwnMembership) { 1 << node } else { answering };
        let log = iterate_nodes(sources).map(|peer| &state.nodes[peer].log).max_by_key(|log| get_last_log_id(log))?;
        let asks_previous = self.has_flaw(MembershipFlaw::PreviousVotersOnly);
        let voters = if asks_previous { self.get_voter_sets(log)[0] } else { self.get_voters(log) };
        let learners = if self.has_flaw(MembershipFlaw::NoLearners) { 0 } else { self.get_learners(log) };
        let previous_length = log.iter().take_while(|entry| entry.configuration < get_configuration(log)).count();
        let is_committed = log.get(previous_length).is_none_or(|entry| state.committed_log.contains(entry));
        let omits_previous = is_committed || self.has_flaw(MembershipFlaw::UncommittedRemoval);
        let previous_voters = if omits_previous { 0 } else { self.get_voters(&log[..previous_length]) };
        let sole_voter_flaw = match state.nodes[node].longest_log_at_restart {
            Some(_) => MembershipFlaw::SoleVoterRecovery,
            None => MembershipFlaw::SoleVoterRefresh,
        };
        if rules::is_sole_voter(node, iterate_nodes(voters)) && !self.has_flaw(sole_voter_flaw) {
            return None;
        }
        let find_report = |peer: usize| {
            let Node { vote, log, .. } = &state.nodes[peer];
            let last_log_id = if voters & 1 << peer != 0 { get_last_log_id(log) } else { LogId::default() };
            (answering & 1 << peer != 0).then_some(Report { incarnation: 0, vote: *vote, last_log_id })
        };
        let reports: Vec<_> = iterate_nodes(voters | learners | previous_voters).map(find_report).collect();
        rules::decide_from_reports(&reports, &reports)
    }

    fn add_leader_steps(&self, state: &State, node: usize, steps: &mut Vec<Step>) {
        let own = &state.nodes[node];
        let configuration = usize::from(get_configuration(&own.log));
        // A change needs a committed entry of this leader under the current configuration, and keeps the leader a voter.
        if self.voter_sets.get(configuration / 3 + 1).is_some_and(|voters| voters & 1 << node != 0)
            && own.log.last().is_none_or(|entry| state.committed_log.contains(entry))
        {
            steps.push(Step::AppendConfiguration { node });
        }
        let members = self.get_voters(&own.log) | self.get_learners(&own.log);
        for follower in iterate_nodes(members & !(1 << node)) {
            if state.nodes[follower].longest_log_at_restart.is_none() && state.nodes[follower].vote <= own.vote {
                steps.push(Step::Replicate { node, follower });
            }
        }
    }

    fn commit_entries(&self, state: &mut State, node: usize) {
        let Node { vote, log, acknowledged_lengths: Some(lengths), .. } = &mut state.nodes[node] else { return };
        lengths[node] = log.len() as u8;
        let is_committed = |length: &usize| {
            let holders = (0..MAX_NODES).filter(|holder| usize::from(lengths[*holder]) >= *length);
            log[length - 1].ballot == *vote && self.is_quorum(log, holders.map(|holder| 1 << holder).sum())
        };
        let Some(length) = (1..=log.len()).rfind(is_committed) else { return };
        // Forgetting acknowledgements that can no longer matter merges equivalent states.
        lengths.iter_mut().filter(|acknowledged| usize::from(**acknowledged) <= length).for_each(|length| *length = 0);
        if !state.committed_log.starts_with(&log[..length]) {
            state.has_conflicting_commits |= !log[..length].starts_with(&state.committed_log);
            state.committed_log = log[..length].to_vec();
        }
    }
}

impl Model for MembershipModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        let leader = &mut state.nodes[self.voter_sets[0].trailing_zeros() as usize];
        (leader.vote, leader.acknowledged_lengths) = (1, Some(Default::default()));
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let all_nodes = self.voter_sets.iter().fold(0, |union, voters| union | voters);
        let tolerates_fault = self.get_voter_sets(&state.committed_log).iter().all(|voters| voters.count_ones() >= 3);
        for node in iterate_nodes(all_nodes) {
            let own = &state.nodes[node];
            if own.acknowledged_lengths.is_some() {
                self.add_leader_steps(state, node, steps);
            }
            if tolerates_fault && (own.is_behind() || !state.nodes.iter().any(Node::is_behind)) {
                steps.extend((0..=own.log.len()).map(|length| Step::RollBack { node, length }));
            }
            if own.longest_log_at_restart.is_some_and(|length| length < state.committed_log.len()) {
                steps.push(Step::ReceiveBarrier { node });
            }
            if own.longest_log_at_restart.is_none() {
                self.add_election_steps(state, node, steps);
            }
            if own.is_behind() {
                let sets = (1..=all_nodes).filter(|set| set & 1 << node != 0);
                steps.extend(sets.map(|answering| Step::Poll { node, answering }));
            }
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        let append_entry = |node: &mut Node, configuration_increment: u8| {
            let configuration = get_configuration(&node.log) + configuration_increment;
            node.log.push(Entry { ballot: node.vote, configuration });
        };
        let install_fence = |node: &mut Node, vote: Ballot, log_id: LogId| {
            if node.longest_log_at_restart.take().is_some() {
                (node.vote, node.fence_log_id) = (node.vote.max(vote), log_id);
            }
            node.fence_log_id = node.fence_log_id.min(log_id);
        };
        match step {
            Step::Campaign { node, ballot } => {
                state.election_count += 1;
                state.nodes[node].raise_vote(ballot);
                state.nodes[node].grants = 1 << node;
            }
            Step::GrantVote { node, candidate } => {
                state.nodes[node].raise_vote(previous.nodes[candidate].vote);
                state.nodes[candidate].grants |= 1 << node;
            }
            Step::AppendConfiguration { node } => append_entry(&mut state.nodes[node], 1),
            Step::Replicate { node, follower } => {
                let (leader, own) = (&previous.nodes[node], &mut state.nodes[follower]);
                own.raise_vote(leader.vote);
                own.log.clone_from(&leader.log);
                state.nodes[node].acknowledged_lengths.as_mut()?[follower] = leader.log.len() as u8;
            }
            Step::RollBack { node, length } => {
                let log = previous.nodes[node].log[..length].to_vec();
                let longest_log_at_restart = previous.nodes.iter().map(|node| node.log.len()).max();
                state.nodes[node] =
                    Node { vote: get_last_log_id(&log).0, log, longest_log_at_restart, ..Node::default() };
            }
            Step::Poll { node, answering } => {
                let fence = self.find_fence(previous, node, answering)?;
                install_fence(&mut state.nodes[node], fence.vote, fence.last_log_id);
            }
            Step::ReceiveBarrier { node } => {
                let log_id = get_last_log_id(&previous.committed_log);
                install_fence(&mut state.nodes[node], log_id.0, log_id);
            }
        }
        for node in 0..MAX_NODES {
            let own = &mut state.nodes[node];
            if self.is_quorum(&own.log, own.grants) {
                (own.grants, own.acknowledged_lengths) = (0, Some(Default::default()));
                append_entry(own, 0);
            }
            if get_last_log_id(&own.log) >= own.fence_log_id {
                own.fence_log_id = LogId::default();
            }
            self.commit_entries(&mut state, node);
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no two committed entries conflict", |_, state: &State| !state.has_conflicting_commits)]
    }
}
