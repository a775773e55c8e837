//! The model's state. Everything that concerns a node is stored in that node, so sorting the nodes removes symmetry.

use std::cmp::Reverse;

use pessimist_consensus::rules::Fence;

pub const MAX_NODES: usize = 5;
pub const MAX_CAMPAIGNS: usize = 4;
pub const MAX_ENTRIES: usize = 4;
pub const MAX_RECOVERIES: usize = 3;

/// Stands for openraft's totally ordered (term, candidate).
pub type Ballot = u8;

/// The ballot and the 1-based index of an entry. (0, 0) is the empty log.
pub type LogId = (Ballot, u8);

/// Each entry is the index of the campaign whose winner appended it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub length: u8,
    entries: [u8; MAX_ENTRIES],
}

impl Log {
    pub fn get_entries(&self) -> &[u8] {
        &self.entries[..self.length as usize]
    }

    pub fn push_entry(&mut self, campaign: usize) {
        self.entries[self.length as usize] = campaign as u8;
        self.length += 1;
    }

    pub fn get_prefix(mut self, length: u8) -> Self {
        self.entries[length as usize..].fill(0);
        Self { length, ..self }
    }

    pub fn starts_with(&self, prefix: Log) -> bool {
        self.get_entries().starts_with(prefix.get_entries())
    }
}

/// One candidacy and the leadership that may follow. A winner's appends stay deliverable forever, like delayed packets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub ballot: Ballot,
    pub log: Log,
    pub committed_length: u8,
    pub has_won: bool,
    /// False once the owner has restarted or accepted a higher ballot.
    pub is_running: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub vote: Ballot,
    pub log: Log,
    /// The index of the node's recovery, from a rollback until it has caught up.
    pub recovery: Option<u8>,
    /// By campaign. The last two are the node's replies, which a rollback does not take back.
    pub is_owner: [bool; MAX_CAMPAIGNS],
    pub has_granted: [bool; MAX_CAMPAIGNS],
    pub acknowledged_length: [u8; MAX_CAMPAIGNS],
    /// By recovery.
    pub has_reported: [bool; MAX_RECOVERIES],
    /// The node is recovering from a restart without a rollback.
    pub is_intact: bool,
    /// The node is recovering from a crash of its process, as only `Flaw::NoRecord` requires.
    pub has_only_crashed: bool,
    /// The node takes no step and answers nobody. Only the liveness check sets this.
    pub is_stopped: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Recovery {
    /// Ignores Raft messages. Holds each campaign's log length at the restart, since a barrier must come later.
    Restarted {
        log_lengths: [u8; MAX_CAMPAIGNS],
    },
    /// Between the first poll and the end of the second. Holds the maximum of the answers, and the fence of a node
    /// that polls again in order to lower it. Such a node keeps handling Raft messages.
    Polling {
        highest: Fence<Ballot, LogId>,
        fence_log_id: Option<LogId>,
    },
    Fenced {
        last_log_id: LogId,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; MAX_NODES],
    pub campaigns: [Campaign; MAX_CAMPAIGNS],
    pub campaign_count: u8,
    pub recoveries: [Option<Recovery>; MAX_RECOVERIES],
}

impl State {
    pub fn get_campaigns(&self) -> &[Campaign] {
        &self.campaigns[..self.campaign_count as usize]
    }

    pub fn get_last_log_id(&self, log: Log) -> LogId {
        log.get_entries().last().map_or((0, 0), |&campaign| (self.campaigns[campaign as usize].ballot, log.length))
    }

    pub fn get_recovery(&self, node: usize) -> Option<Recovery> {
        self.nodes[node].recovery.and_then(|index| self.recoveries[index as usize])
    }

    /// Returns the log ID that candidates must reach, or `None` while the node ignores Raft messages.
    pub fn get_fence_log_id(&self, node: usize) -> Option<LogId> {
        match self.get_recovery(node) {
            None => Some((0, 0)),
            Some(Recovery::Restarted { .. }) => None,
            Some(Recovery::Polling { fence_log_id, .. }) => fence_log_id,
            Some(Recovery::Fenced { last_log_id }) => Some(last_log_id),
        }
    }

    /// Moves the node's recovery to another phase, or ends it.
    pub fn set_recovery(&mut self, node: usize, recovery: Option<Recovery>) {
        let free_index = || self.recoveries.iter().position(Option::is_none).expect("the fault bound leaves one free");
        let index = self.nodes[node].recovery.map_or_else(free_index, usize::from);
        self.recoveries[index] = recovery;
        self.nodes[node].recovery = recovery.map(|_| index as u8);
        self.nodes.iter_mut().for_each(|node| node.has_reported[index] = false);
    }

    pub fn create_restarted_recovery(&self) -> Recovery {
        Recovery::Restarted { log_lengths: self.campaigns.map(|campaign| campaign.log.length) }
    }

    pub fn abandon_poll(&mut self, node: usize) {
        if let Some(Recovery::Polling { fence_log_id, .. }) = self.get_recovery(node) {
            let fenced = fence_log_id.map(|last_log_id| Recovery::Fenced { last_log_id });
            self.set_recovery(node, Some(fenced.unwrap_or(self.create_restarted_recovery())));
        }
    }

    /// Orders the recoveries by their nodes, so that the order of the restarts does not distinguish states.
    pub fn sort_recoveries(&mut self) {
        let mut order: [usize; MAX_RECOVERIES] = std::array::from_fn(|index| index);
        order.sort_unstable_by_key(|&index| {
            let node = self.nodes.iter().find(|node| node.recovery == Some(index as u8));
            Reverse(node.map(|node| (node.is_intact, node.is_owner, node.vote, node.log)))
        });
        self.recoveries = order.map(|index| self.recoveries[index]);
        for node in &mut self.nodes {
            node.has_reported = order.map(|index| node.has_reported[index]);
            node.recovery = order.iter().position(|&index| node.recovery == Some(index as u8)).map(|index| index as u8);
        }
    }

    pub fn raise_vote(&mut self, node: usize, ballot: Ballot) {
        if ballot > self.nodes[node].vote {
            self.nodes[node].vote = ballot;
            self.stop_campaigns(node);
        }
    }

    pub fn stop_campaigns(&mut self, node: usize) {
        for (campaign, is_owner) in self.campaigns.iter_mut().zip(self.nodes[node].is_owner) {
            campaign.is_running &= !is_owner;
        }
    }

    /// Every winner of a later campaign holds every committed entry.
    pub fn has_complete_leaders(&self) -> bool {
        let campaigns = self.get_campaigns();
        campaigns.iter().enumerate().all(|(index, earlier)| {
            campaigns.iter().enumerate().all(|(other_index, later)| {
                let is_later = later.has_won && (later.ballot, other_index) > (earlier.ballot, index);
                !is_later || later.log.starts_with(earlier.log.get_prefix(earlier.committed_length))
            })
        })
    }

    /// Logs with the same last ID are equal, which Raft's replication assumes.
    pub fn has_unique_log_ids(&self) -> bool {
        let campaigns = self.get_campaigns();
        campaigns.iter().all(|left| {
            campaigns.iter().all(|right| {
                (1..=left.log.length.min(right.log.length)).all(|length| {
                    let (left, right) = (left.log.get_prefix(length), right.log.get_prefix(length));
                    left == right || self.get_last_log_id(left) != self.get_last_log_id(right)
                })
            })
        })
    }

    /// Every committed entry is on some disk.
    pub fn has_durable_commits(&self) -> bool {
        self.get_campaigns().iter().all(|campaign| {
            self.nodes.iter().any(|node| node.log.starts_with(campaign.log.get_prefix(campaign.committed_length)))
        })
    }
}
