//! Excludes a minority that stays silent, so that the remaining voters can recover from a power loss without it.
//!
//! [`rules::ExclusionStage`] has the conditions for safety. This module decides when, which affects only progress.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use pessimist_ledger::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Member;
use crate::network::NodeReport;
use crate::node::Node;
use crate::rules::{self, ExclusionStage, Fence};
use crate::storage::{Storage, StorageResult};

/// An excluded voter counts again only when a majority of the others runs, so a reboot or a passing partition should
/// not start an exclusion. See `journal/decisions/cluster/runtime-record.md` for other values.
pub const DEFAULT_EXCLUSION_DELAY: Duration = Duration::from_secs(300);
const STEP_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    pub stage: ExclusionStage,
    /// While the stage is `Inactive`, this is the minority that the node proposes to exclude.
    pub excluded_ids: BTreeSet<NodeId>,
    pub remaining_ids: BTreeSet<NodeId>,
}

impl Exclusion {
    pub fn blocks_node(&self, id: NodeId) -> bool {
        self.stage != ExclusionStage::Inactive && self.excluded_ids.contains(&id)
    }

    pub fn binds_node(&self, id: NodeId) -> bool {
        self.stage.binds_partners() && self.remaining_ids.contains(&id)
    }

    pub fn has_voters<'a>(&self, voters: impl IntoIterator<Item = &'a Member>) -> bool {
        &self.excluded_ids | &self.remaining_ids == voters.into_iter().map(|voter| voter.id).collect()
    }

    /// Returns the stage in `report`, if it concerns the same voters.
    pub fn find_stage(&self, report: &NodeReport) -> Option<ExclusionStage> {
        let other = &report.exclusion;
        (self.excluded_ids == other.excluded_ids && self.remaining_ids == other.remaining_ids).then_some(other.stage)
    }
}

/// Changes the stage, after making the disk agree with it.
pub async fn set_stage(node: &Node, storage: &Storage, stage: ExclusionStage) -> StorageResult<()> {
    let exclusion = Exclusion { stage, ..node.get_exclusion() };
    // No call may be answered between the last check of the silence and the start of the blocking.
    if stage != ExclusionStage::Blocking {
        storage.log.write_exclusion((stage == ExclusionStage::Stored).then_some(&exclusion)).await?;
    }
    let members = node.status.borrow().members.clone().into_iter();
    let excluded = members.filter(|member| exclusion.excluded_ids.contains(&member.id));
    let names: Vec<_> = excluded.map(|member| member.peer.name).collect();
    match stage {
        ExclusionStage::Stored => tracing::warn!(?names, "excluded silent replicas; reboots no longer wait for them"),
        ExclusionStage::Inactive => tracing::info!(?names, "ended the exclusion of replicas"),
        _ => {}
    }
    node.set_exclusion(exclusion);
    Ok(())
}

pub async fn maintain_exclusion(node: &Node, storage: &Storage) -> StorageResult<Infallible> {
    let mut released_ids = BTreeSet::new();
    loop {
        sleep(STEP_INTERVAL).await;
        let voters = node.status.borrow().get_voters();
        if !voters.is_empty()
            && let Some(stage) = find_next_stage(node, storage.identity.node_id, &voters, &mut released_ids).await
        {
            released_ids.clear();
            set_stage(node, storage, stage).await?;
        }
    }
}

fn create_proposal(node: &Node, own_id: NodeId, voters: &[Member]) -> Exclusion {
    let is_overdue = |id: &NodeId| {
        let delay = node.config.exclusion_delay;
        #[cfg(test)]
        let delay = node.transport.faults.exclusion_delays.borrow().get(id).copied().unwrap_or(delay);
        node.contact.is_absent(*id, delay)
    };
    let (excluded_ids, remaining_ids): (BTreeSet<_>, _) = voters.iter().map(|voter| voter.id).partition(is_overdue);
    let minority_size = (voters.len() - 1) / 2;
    if !(1..=minority_size).contains(&excluded_ids.len()) || !remaining_ids.contains(&own_id) {
        return Exclusion::default();
    }
    Exclusion { stage: ExclusionStage::Inactive, excluded_ids, remaining_ids }
}

async fn fetch_reports(node: &Node, partners: &[&Member]) -> Vec<Option<NodeReport>> {
    join_all(partners.iter().map(async |partner| {
        node.transport.fetch_report(&node.transport.get_address(partner.id, &partner.peer)).await.ok()
    }))
    .await
}

/// `released_ids` collects the partners that have released this node during the stage `Ending`.
async fn find_next_stage(
    node: &Node,
    own_id: NodeId,
    voters: &[Member],
    released_ids: &mut BTreeSet<NodeId>,
) -> Option<ExclusionStage> {
    use ExclusionStage::*;

    if node.get_exclusion().stage == Inactive {
        node.set_exclusion(create_proposal(node, own_id, voters));
    }
    let exclusion = node.get_exclusion();
    if exclusion.excluded_ids.is_empty() {
        return None;
    }
    let partners: Vec<_> =
        voters.iter().filter(|voter| voter.id != own_id && exclusion.remaining_ids.contains(&voter.id)).collect();
    let reports = fetch_reports(node, &partners).await;
    let check_all =
        |check: &dyn Fn(&NodeReport) -> bool| reports.iter().all(|report| report.as_ref().is_some_and(check));
    let proposal = create_proposal(node, own_id, voters);
    match exclusion.stage {
        Inactive => {
            let is_agreed = check_all(&|report| matches!(exclusion.find_stage(report), Some(Inactive | Blocking)));
            (is_agreed && proposal == exclusion).then_some(Blocking)
        }
        Blocking | Stored
            if !exclusion.has_voters(voters)
                || !proposal.excluded_ids.is_subset(&exclusion.excluded_ids)
                || exclusion.excluded_ids.iter().any(|id| node.contact.is_answering(*id))
                || reports
                    .iter()
                    .flatten()
                    .any(|report| matches!(exclusion.find_stage(report), None | Some(Ending))) =>
        {
            Some(Ending)
        }
        Blocking => {
            // Under load a follower's log is always behind the leader's current one.
            sleep(STEP_INTERVAL).await;
            let own = node.create_report().ok().filter(|own| own.has_caught_up)?;
            let get_position = |report: &NodeReport| Fence { vote: report.vote, last_log_id: report.last_log_id };
            let get_stage = |report: &NodeReport| exclusion.find_stage(report).unwrap_or_default();
            let is_covered = check_all(&|report| {
                report.has_caught_up
                    && rules::may_store_exclusion(get_position(&own), get_position(report), get_stage(report))
            });
            let is_confirmed = |(first, second): (&Option<NodeReport>, Option<NodeReport>)| {
                first.as_ref().zip(second).is_some_and(|(first, second)| {
                    rules::is_still_binding(first.incarnation, second.incarnation, get_stage(&second))
                })
            };
            (is_covered && reports.iter().zip(fetch_reports(node, &partners).await).all(is_confirmed)).then_some(Stored)
        }
        Stored => None,
        Ending => {
            let has_released = |(partner, report): &(&&Member, &Option<NodeReport>)| match report {
                Some(report) => !exclusion.find_stage(report).unwrap_or_default().binds_partners(),
                None => node.contact.is_waived(&partner.peer.name),
            };
            released_ids.extend(partners.iter().zip(&reports).filter(has_released).map(|(partner, _)| partner.id));
            // A partner that is no longer a voter cannot take part in a fence.
            let removed_count = exclusion.remaining_ids.len() - 1 - partners.len();
            released_ids.retain(|id| partners.iter().any(|partner| partner.id == *id));
            let voter_count = exclusion.excluded_ids.len() + exclusion.remaining_ids.len();
            rules::may_readmit(voter_count, released_ids.len() + removed_count).then_some(Inactive)
        }
    }
}
