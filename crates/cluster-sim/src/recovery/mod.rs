//! An exhaustive model of Raft with disks that roll back, under the rules of `pessimist_consensus::rules`.
//!
//! Any node may restart with any older vote and log, an empty disk included, any number of times, as long as at most a
//! minority has not caught up. Messages may be lost, repeated, reordered or delayed without limit. A reply is counted
//! when it is sent, so it outlives the rollback of its sender. The numbers of campaigns and entries are bounded.
//!
//! Snapshots are not modelled, and [`membership`] has its own model. A node that would rejoin under a new ID resumes
//! under its old one here, which gives it more influence. A power loss without a rollback only restricts a node, so it
//! is optional.

pub mod archive;
pub mod chain;
mod liveness;
pub mod membership;
mod state;

use std::fmt::Debug;
use std::hash::Hash;

use pessimist_consensus::rules::{self, Barrier, BarrierDecision, Fence, Report};
use stateright::{Checker, HasDiscoveries, Model, Property};

use state::{Ballot, Campaign, Log, LogId, MAX_CAMPAIGNS, MAX_ENTRIES, MAX_NODES, MAX_RECOVERIES, Recovery, State};

/// A weakened rule. Each one must lead to a violation, which shows that the rule is needed and that the model can fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// The node does not raise its vote to the fence's.
    NoVoteFence,
    /// The node votes for candidates whose log is behind the fence.
    NoLogFence,
    /// Answers from a majority of recovered peers replace those from all voters.
    MajorityPoll,
    /// There is no second poll to detect restarts.
    SinglePoll,
    /// An entry from before the restart serves as the barrier.
    OldBarrier,
    /// A restarted leader resumes under its old ballot. openraft 0.10 campaigns for a new one instead.
    LeaderRestore,
    /// The fence ends when the node holds a current leader's committed entries, even if its log is behind the fence.
    EarlyFenceEnd,
    /// A majority may be rolled back at once.
    MajorityRollback,
    /// A node trusts a disk that holds all that a running leader has, although the other voters are unreachable.
    LeaderVouching,
    /// The runtime record is updated after the acknowledgement, and so matches a disk without the last entry.
    LateRecord,
    /// The runtime record lacks the fence.
    RecordWithoutFence,
    /// A crash of the process needs a recovery. This and the following flaws violate only liveness.
    NoRecord,
    /// A fenced node does not poll again.
    NoFenceRefresh,
}

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct RecoveryModel {
    #[arg(long = "replicas", value_parser = clap::value_parser!(u8).range(3..=MAX_NODES as i64))]
    pub node_count: u8,
    /// Includes the first leader's.
    #[arg(long = "campaigns", value_parser = clap::value_parser!(u8).range(1..=MAX_CAMPAIGNS as i64))]
    pub campaign_limit: u8,
    #[arg(long = "entries", value_parser = clap::value_parser!(u8).range(1..=MAX_ENTRIES as i64))]
    pub log_limit: u8,
    /// Also model crashes of a process, which keep its runtime record.
    #[arg(long = "crashes")]
    pub has_crashes: bool,
    /// Also model power losses without a rollback.
    #[arg(long = "reboots")]
    pub has_reboots: bool,
    /// Also check that the running nodes can elect a leader.
    #[arg(long = "liveness")]
    pub checks_liveness: bool,
    /// How many nodes may recover at once, including those with intact disks.
    #[arg(long = "recoveries", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=MAX_RECOVERIES as i64))]
    pub recovery_limit: u8,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Campaign { node: usize, ballot: Ballot },
    RestoreLeader { node: usize },
    GrantVote { node: usize, campaign: usize },
    Append { node: usize, campaign: usize },
    Replicate { node: usize, campaign: usize, length: u8 },
    Restart { node: usize, vote: Ballot, log: Log },
    FinishFirstPoll { node: usize },
    AnswerSecondPoll { node: usize, peer: usize },
    FinishSecondPoll { node: usize },
    ReceiveBarrier { node: usize, campaign: usize, length: u8 },
    EndFence { node: usize },
    RestartIntact { node: usize },
    CrashProcess { node: usize },
    TrustDisk { node: usize },
}

#[derive(Debug)]
pub struct Verdict {
    pub state_count: usize,
    /// The violated property and a shortest path to it. Nodes are renumbered after each step.
    pub violation: Option<(&'static str, Vec<String>)>,
}

/// Explores every state, or stops at the first violation.
pub fn check_model<M>(model: M, thread_count: usize) -> Verdict
where
    M: Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq> + Send + Sync + 'static,
{
    let checker = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let format_steps = |steps: Vec<M::Action>| steps.iter().map(|step| format!("{step:?}")).collect();
    let violation =
        checker.discoveries().into_iter().next().map(|(name, path)| (name, format_steps(path.into_actions())));
    Verdict { state_count: checker.unique_state_count(), violation }
}

impl RecoveryModel {
    fn has_flaw(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_start_recovery(&self, state: &State) -> bool {
        state.recoveries.iter().flatten().count() < self.recovery_limit as usize
    }

    fn is_majority(&self, count: usize) -> bool {
        count * 2 > self.node_count as usize
    }

    fn may_vote(&self, state: &State, node: usize, candidate_log: Log) -> bool {
        let candidate_id = state.get_last_log_id(candidate_log);
        candidate_id >= state.get_last_log_id(state.nodes[node].log)
            && state
                .get_fence_log_id(node)
                .is_some_and(|fence| rules::may_vote_for(candidate_id, fence) || self.has_flaw(Flaw::NoLogFence))
    }

    fn add_raft_steps(&self, state: &State, node: usize, steps: &mut Vec<Step>) {
        let own = &state.nodes[node];
        let iterate_campaigns = || state.get_campaigns().iter().enumerate();
        if state.campaign_count < self.campaign_limit {
            // A ballot names its candidate, so only the same node can use one twice.
            let is_available = |ballot: &Ballot| {
                iterate_campaigns().all(|(index, other)| other.ballot != *ballot || own.is_owner[index])
            };
            if self.may_vote(state, node, own.log) {
                let ballots = (own.vote + 1..=self.campaign_limit).filter(is_available);
                steps.extend(ballots.map(|ballot| Step::Campaign { node, ballot }));
            }
            let was_leader = iterate_campaigns()
                .any(|(index, old)| own.is_owner[index] && old.has_won && !old.is_running && old.ballot == own.vote);
            if was_leader && self.has_flaw(Flaw::LeaderRestore) {
                steps.push(Step::RestoreLeader { node });
            }
        }
        for (index, campaign) in iterate_campaigns().filter(|(_, campaign)| campaign.ballot >= own.vote) {
            if campaign.is_running && own.is_owner[index] {
                if campaign.has_won && own.log.length < self.log_limit {
                    steps.push(Step::Append { node, campaign: index });
                }
            } else if campaign.has_won && !own.is_owner[index] {
                steps.extend((0..=campaign.log.length).map(|length| Step::Replicate { node, campaign: index, length }));
            } else if campaign.is_running && self.may_vote(state, node, campaign.log) {
                steps.push(Step::GrantVote { node, campaign: index });
            }
        }
    }

    fn add_restart_steps(&self, state: &State, node: usize, steps: &mut Vec<Step>) {
        let own = &state.nodes[node];
        if self.has_crashes && state.get_fence_log_id(node).is_some() && self.may_start_recovery(state) {
            steps.push(Step::CrashProcess { node });
        }
        if self.has_reboots && own.recovery.is_none() && self.may_start_recovery(state) {
            steps.push(Step::RestartIntact { node });
        }
        let is_behind = |other: &&state::Node| other.recovery.is_some() && !other.is_intact;
        let behind_count = state.nodes.iter().filter(is_behind).count() + usize::from(!is_behind(&own));
        if self.is_majority(behind_count - usize::from(self.has_flaw(Flaw::MajorityRollback)))
            || own.recovery.is_none() && !self.may_start_recovery(state)
        {
            return;
        }
        // An old disk can hold entries that the node has since replaced. Votes 0 and 1 differ only for the first
        // leader.
        let iterate_prefixes = |log: Log| (0..=log.length).map(move |length| log.get_prefix(length));
        let mut logs: Vec<Log> =
            state.get_campaigns().iter().flat_map(|campaign| iterate_prefixes(campaign.log)).collect();
        logs.sort_unstable();
        logs.dedup();
        for log in logs.into_iter().filter(|log| state.get_last_log_id(*log) <= state.get_last_log_id(own.log)) {
            let lowest_vote = state.get_last_log_id(log).0.max(1 - u8::from(own.is_owner[0]));
            steps.extend((lowest_vote..=own.vote).map(|vote| Step::Restart { node, vote, log }));
        }
    }

    fn add_recovery_steps(&self, state: &State, node: usize, steps: &mut Vec<Step>) {
        let iterate_leaders = || state.get_campaigns().iter().enumerate().filter(|(_, campaign)| campaign.has_won);
        match state.get_recovery(node) {
            Some(Recovery::Restarted { log_lengths }) => {
                steps.push(Step::FinishFirstPoll { node });
                let own = &state.nodes[node];
                if self.has_flaw(Flaw::LeaderVouching)
                    && iterate_leaders()
                        .any(|(_, leader)| leader.is_running && (leader.ballot, leader.log) == (own.vote, own.log))
                {
                    steps.push(Step::TrustDisk { node });
                }
                for (campaign, leader) in iterate_leaders().filter(|(index, _)| !state.nodes[node].is_owner[*index]) {
                    let first_length = if self.has_flaw(Flaw::OldBarrier) { 1 } else { log_lengths[campaign] + 1 };
                    let lengths = first_length..=leader.committed_length;
                    let own_lengths =
                        lengths.filter(|length| leader.log.get_entries()[*length as usize - 1] as usize == campaign);
                    steps.extend(own_lengths.map(|length| Step::ReceiveBarrier { node, campaign, length }));
                }
            }
            Some(Recovery::Polling { .. }) => {
                let index = state.nodes[node].recovery.expect("the node is polling") as usize;
                let answer_count = state.nodes.iter().filter(|peer| peer.has_reported[index]).count();
                if answer_count == self.node_count as usize
                    || (self.has_flaw(Flaw::MajorityPoll) && self.is_majority(answer_count))
                {
                    steps.push(Step::FinishSecondPoll { node });
                } else {
                    let peers = (0..self.node_count as usize).filter(|peer| self.may_answer(state, index, *peer));
                    steps.extend(peers.map(|peer| Step::AnswerSecondPoll { node, peer }));
                }
            }
            Some(Recovery::Fenced { .. }) if self.has_flaw(Flaw::EarlyFenceEnd) => {
                let has_read_index = iterate_leaders().any(|(index, leader)| {
                    let committed = leader.log.get_prefix(leader.committed_length);
                    let follower_count = state.nodes.iter().filter(|node| node.vote == leader.ballot).count();
                    leader.is_running
                        && self.is_majority(follower_count)
                        && (index == 0 || committed.get_entries().last() == Some(&(index as u8)))
                        && state.nodes[node].log.starts_with(committed)
                });
                steps.extend(has_read_index.then_some(Step::EndFence { node }));
            }
            Some(Recovery::Fenced { .. }) if self.has_flaw(Flaw::NoFenceRefresh) => {}
            Some(Recovery::Fenced { .. }) => steps.push(Step::FinishFirstPoll { node }),
            None => {}
        }
    }

    fn start_campaign(state: &mut State, node: usize, has_won: bool) {
        let index = state.campaign_count as usize;
        let own = &mut state.nodes[node];
        state.campaigns[index] =
            Campaign { ballot: own.vote, log: own.log, committed_length: 0, has_won, is_running: true };
        state.campaign_count += 1;
        own.is_owner[index] = true;
        own.has_granted[index] = true;
    }

    fn restart_node(&self, state: &mut State, node: usize, vote: Ballot, log: Log) {
        state.stop_campaigns(node);
        (state.nodes[node].is_intact, state.nodes[node].has_only_crashed) = (false, false);
        (state.nodes[node].vote, state.nodes[node].log) = (vote, log);
        state.set_recovery(node, Some(state.create_restarted_recovery()));
        if self.has_flaw(Flaw::SinglePoll) || self.has_flaw(Flaw::MajorityPoll) {
            return;
        }
        // A poller that has yet to hear this node's second answer will see another incarnation, and start again.
        for poller in 0..self.node_count as usize {
            if let Some(index) = state.nodes[poller].recovery
                && !state.nodes[node].has_reported[index as usize]
            {
                state.abandon_poll(poller);
            }
        }
    }

    fn restart_intact_node(&self, state: &mut State, node: usize) {
        let own = state.nodes[node];
        self.restart_node(state, node, own.vote, own.log);
        state.nodes[node].is_intact = true;
    }

    /// A poll that the crash interrupts continues here, which allows more than starting it again.
    fn crash_process(&self, state: &mut State, node: usize) {
        state.stop_campaigns(node);
        let own = state.nodes[node];
        match self.flaw {
            Some(Flaw::LateRecord) => state.nodes[node].log = own.log.get_prefix(own.log.length.saturating_sub(1)),
            Some(Flaw::RecordWithoutFence) if own.recovery.is_some() => state.set_recovery(node, None),
            Some(Flaw::NoRecord) if own.recovery.is_none() => {
                self.restart_intact_node(state, node);
                state.nodes[node].has_only_crashed = true;
            }
            _ => {}
        }
    }

    fn may_answer(&self, state: &State, recovery_index: usize, peer: usize) -> bool {
        !state.nodes[peer].has_reported[recovery_index]
            && !state.nodes[peer].is_stopped
            && (state.nodes[peer].recovery.is_none() || !self.has_flaw(Flaw::MajorityPoll))
    }

    /// Only the running maximum of the answers is kept, which merges states that differ in who reported what.
    fn add_answer(state: &State, highest: Fence<Ballot, LogId>, peer: usize) -> Fence<Ballot, LogId> {
        let peer = &state.nodes[peer];
        let reports = [(highest.vote, highest.last_log_id), (peer.vote, state.get_last_log_id(peer.log))]
            .map(|(vote, last_log_id)| Some(Report { incarnation: 0, vote, last_log_id }));
        rules::decide_from_reports(&reports, &reports).expect("both reports are present")
    }

    fn install_fence(&self, state: &mut State, node: usize, fence: Fence<Ballot, LogId>) {
        if !self.has_flaw(Flaw::NoVoteFence) {
            state.raise_vote(node, fence.vote);
        }
        state.set_recovery(node, Some(Recovery::Fenced { last_log_id: fence.last_log_id }));
    }

    /// Takes every step that only counts replies, ends a fence or answers a poll without raising it.
    /// Taking them early allows more, never less.
    fn settle_state(&self, state: &mut State) {
        let nodes = &mut state.nodes[..self.node_count as usize];
        for (index, campaign) in state.campaigns.iter_mut().enumerate() {
            if campaign.is_running {
                campaign.has_won |= self.is_majority(nodes.iter().filter(|node| node.has_granted[index]).count());
                for length in campaign.committed_length + 1..=campaign.log.length {
                    let holder_count = nodes.iter().filter(|node| node.acknowledged_length[index] >= length).count();
                    if self.is_majority(holder_count)
                        && campaign.log.get_entries()[length as usize - 1] as usize == index
                    {
                        campaign.committed_length = length;
                    }
                }
            }
            if !campaign.is_running && !campaign.has_won {
                campaign.log = Log::default();
            }
            // Forgetting replies that can no longer matter merges equivalent states.
            for node in nodes.iter_mut() {
                node.has_granted[index] &= campaign.is_running && !campaign.has_won;
                let length = &mut node.acknowledged_length[index];
                let is_own_entry = *length > 0 && campaign.log.get_entries()[*length as usize - 1] as usize == index;
                if !campaign.is_running || *length <= campaign.committed_length || !is_own_entry {
                    *length = 0;
                }
            }
        }
        for node in 0..self.node_count as usize {
            if state.nodes[node].recovery.is_some()
                && let Some(last_log_id) = state.get_fence_log_id(node)
                && state.get_last_log_id(state.nodes[node].log) >= last_log_id
            {
                state.set_recovery(node, None);
                (state.nodes[node].is_intact, state.nodes[node].has_only_crashed) = (false, false);
            }
        }
        for (index, recovery) in state.recoveries.into_iter().enumerate() {
            let Some(Recovery::Polling { highest, .. }) = recovery else { continue };
            for peer in 0..self.node_count as usize {
                let is_answered =
                    self.may_answer(state, index, peer) && Self::add_answer(state, highest, peer) == highest;
                state.nodes[peer].has_reported[index] |= is_answered;
            }
        }
        state.sort_recoveries();
        state.nodes[..self.node_count as usize].sort_unstable();
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Step;

    /// One node leads under ballot 1. Entries that every node holds are left out of the logs.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.nodes[..self.node_count as usize].iter_mut().for_each(|node| node.vote = 1);
        Self::start_campaign(&mut state, 0, true);
        self.settle_state(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for node in 0..self.node_count as usize {
            if node > 0 && state.nodes[node] == state.nodes[node - 1] {
                continue;
            }
            if state.get_fence_log_id(node).is_some() {
                self.add_raft_steps(state, node, steps);
            }
            self.add_restart_steps(state, node, steps);
            self.add_recovery_steps(state, node, steps);
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = *previous;
        match step {
            Step::Campaign { node, ballot } => {
                state.raise_vote(node, ballot);
                Self::start_campaign(&mut state, node, false);
            }
            Step::RestoreLeader { node } => Self::start_campaign(&mut state, node, true),
            Step::GrantVote { node, campaign } => {
                state.raise_vote(node, previous.campaigns[campaign].ballot);
                state.nodes[node].has_granted[campaign] = true;
            }
            Step::Append { node, campaign } => {
                let own = &mut state.nodes[node];
                own.log.push_entry(campaign);
                own.acknowledged_length[campaign] = own.log.length;
                state.campaigns[campaign].log = own.log;
            }
            Step::Replicate { node, campaign, length } => {
                state.raise_vote(node, previous.campaigns[campaign].ballot);
                let prefix = previous.campaigns[campaign].log.get_prefix(length);
                let own = &mut state.nodes[node];
                if !own.log.starts_with(prefix) {
                    own.log = prefix;
                }
                own.acknowledged_length[campaign] = own.acknowledged_length[campaign].max(length);
            }
            Step::Restart { node, vote, log } => self.restart_node(&mut state, node, vote, log),
            Step::RestartIntact { node } => self.restart_intact_node(&mut state, node),
            Step::CrashProcess { node } => self.crash_process(&mut state, node),
            Step::FinishFirstPoll { node } => state.set_recovery(
                node,
                Some(Recovery::Polling { highest: Fence::default(), fence_log_id: previous.get_fence_log_id(node) }),
            ),
            Step::AnswerSecondPoll { node, peer } => {
                let Some(Recovery::Polling { highest, fence_log_id }) = previous.get_recovery(node) else {
                    return None;
                };
                let highest = Self::add_answer(previous, highest, peer);
                state.recoveries[previous.nodes[node].recovery? as usize] =
                    Some(Recovery::Polling { highest, fence_log_id });
            }
            Step::FinishSecondPoll { node } => {
                let Some(Recovery::Polling { highest, fence_log_id, .. }) = previous.get_recovery(node) else {
                    return None;
                };
                match fence_log_id {
                    Some(previous) => state
                        .set_recovery(node, Some(Recovery::Fenced { last_log_id: previous.min(highest.last_log_id) })),
                    None => self.install_fence(&mut state, node, highest),
                }
            }
            Step::ReceiveBarrier { node, campaign, length } => {
                let vote = previous.campaigns[campaign].ballot;
                let barrier = Barrier { vote, log_id: (vote, length), matched_log_id: (0, 0) };
                let BarrierDecision::Resume(fence) =
                    rules::decide_after_barrier(previous.get_last_log_id(previous.nodes[node].log), barrier)
                else {
                    unreachable!("every log reaches the empty matched_log_id");
                };
                self.install_fence(&mut state, node, fence);
            }
            Step::EndFence { node } | Step::TrustDisk { node } => state.set_recovery(node, None),
        }
        self.settle_state(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("every later leader holds every committed entry", |_, state: &State| {
                state.has_complete_leaders()
            }),
            Property::always("a log ID names one entry", |_, state: &State| state.has_unique_log_ids()),
            Property::always("every committed entry is on a disk", |_, state: &State| state.has_durable_commits()),
        ];
        if self.checks_liveness {
            properties.extend(Self::list_liveness_properties());
        }
        properties
    }
}
