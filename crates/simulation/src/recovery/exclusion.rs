//! The steps by which a fixed majority excludes and readmits the other nodes, at any time and any number of times.
//!
//! Excluding another minority only removes further messages, so one minority covers all of them.

use pessimist_consensus::rules::ExclusionStage::{Blocking, Ending, Inactive, Stored};
use pessimist_consensus::rules::{self, Fence};

use super::state::{Ballot, LogId, Node, Partner, Recovery, State};
use super::{Flaw, RecoveryModel, Step};

/// Stands for any report that already lets the node leave its stage.
const CONFIRMED: Option<(Ballot, LogId)> = Some((0, (0, 0)));

fn count_confirmations(partner: Partner) -> usize {
    partner.reports.iter().filter(|report| **report == CONFIRMED).count()
}

impl RecoveryModel {
    pub(super) fn add_exclusion_steps(&self, state: &State, node: usize, steps: &mut Vec<Step>) {
        let own = &state.nodes[node];
        let Some(partner) = own.partner else { return };
        let mut add_stage = |stage| steps.push(Step::SetStage { node, stage });
        if state.get_fence_log_id(node).is_none() {
            if partner.stage == Stored && matches!(state.get_recovery(node), Some(Recovery::Restarted { .. })) {
                add_stage(Inactive);
            }
            return;
        }
        match partner.stage {
            Inactive => add_stage(Blocking),
            Blocking if count_confirmations(partner) + 1 == self.get_partner_count() && own.recovery.is_none() => {
                [Stored, Ending].into_iter().for_each(add_stage)
            }
            Blocking | Stored => add_stage(Ending),
            Ending => {}
        }
        if partner.stage != Inactive && own.recovery.is_none() && self.may_start_recovery(state) {
            steps.push(Step::RestartIntact { node });
        }
    }

    /// The excluded nodes release every node.
    pub(super) fn may_accept_barrier(&self, node: &Node) -> bool {
        let Some(partner) = node.partner else { return true };
        let release_count = count_confirmations(partner) + usize::from(self.excluded_count);
        (partner.stage != Stored || self.has_flaw(Flaw::KeptExclusion))
            && (!self.has_spare_partner() || rules::may_accept_barrier(self.node_count.into(), release_count, 0))
    }

    /// Without one, the model accepts every barrier, which allows more and needs fewer states.
    fn has_spare_partner(&self) -> bool {
        self.is_majority(self.get_partner_count() - 1)
    }

    /// Reads the partners' reports in every state and keeps the lowest, which allows more than any single read.
    pub(super) fn read_partners(&self, state: &mut State) {
        let nodes = state.nodes;
        let positions = nodes.map(|node| (node.vote, state.get_last_log_id(node.log)));
        let convert_position = |(vote, last_log_id): (Ballot, LogId)| Fence { vote, last_log_id };
        for (node, own) in state.nodes.iter_mut().enumerate() {
            let Some(partner) = &mut own.partner else { continue };
            let recovery = own.recovery.and_then(|index| state.recoveries[index as usize]);
            let awaits_barrier = partner.stage == Inactive
                && matches!(recovery, Some(Recovery::Restarted { .. }))
                && self.has_spare_partner();
            if partner.stage == Inactive && !awaits_barrier {
                partner.reports = Default::default();
            }
            for (peer, other) in nodes.iter().enumerate().filter(|(peer, other)| *peer != node && !other.is_stopped) {
                let Some(Partner { index, stage, .. }) = other.partner else { continue };
                let report = &mut partner.reports[index as usize];
                if partner.stage == Blocking && stage.binds_partners() && other.recovery.is_none() {
                    let (vote, log_id) = positions[peer];
                    *report = Some(report.map_or((vote, log_id), |lowest| (lowest.0.min(vote), lowest.1.min(log_id))));
                }
                let is_covered = |report| {
                    rules::may_store_exclusion(convert_position(positions[node]), convert_position(report), Blocking)
                        || self.has_flaw(Flaw::UncoveredExclusion)
                };
                if report.is_some_and(is_covered)
                    || (partner.stage == Ending || awaits_barrier)
                        && (!stage.binds_partners() || self.has_flaw(Flaw::EarlyReadmission))
                {
                    *report = CONFIRMED;
                }
            }
            if partner.stage == Ending && rules::may_readmit(self.node_count.into(), count_confirmations(*partner)) {
                own.set_stage(Inactive);
            }
        }
    }

    /// Returns how much of a campaign's log `node` can receive, or `None` if it receives no message of that campaign.
    pub(super) fn find_deliverable_length(state: &State, node: usize, campaign: usize) -> Option<u8> {
        let (own, owner) = (&state.nodes[node], state.nodes.iter().find(|owner| owner.is_owner[campaign])?);
        match (own.partner, owner.partner) {
            (Some(partner), None) if partner.stage != Inactive => None,
            (None, Some(_)) => state.campaigns[campaign].sent_length,
            _ => Some(state.campaigns[campaign].log.length),
        }
    }

    /// Sends all messages to the minority as early as possible. They stay deliverable during a later exclusion.
    pub(super) fn send_to_minority(state: &mut State) {
        for owner in state.nodes.iter().filter(|node| node.partner.is_some() && node.get_stage() == Inactive) {
            for (campaign, _) in state.campaigns.iter_mut().zip(owner.is_owner).filter(|(_, is_owner)| *is_owner) {
                if campaign.is_running {
                    campaign.sent_length = Some(campaign.log.length);
                }
            }
        }
    }

    /// Whether the stage of `peer` lets its report count in the poll of `poller`.
    pub(super) fn has_countable_stage(&self, state: &State, poller: usize, peer: usize, omits_minority: bool) -> bool {
        let stage = state.nodes[peer].get_stage();
        if state.nodes[poller].partner.is_none() || state.nodes[peer].partner.is_none() {
            true
        } else if omits_minority {
            rules::may_omit_minority([stage]) || self.has_flaw(Flaw::OneSidedExclusion)
        } else {
            !stage.binds_partners() || peer != poller && self.has_flaw(Flaw::ForgottenExclusion)
        }
    }
}
