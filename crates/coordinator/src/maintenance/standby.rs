//! Replaces a dead replica with a standby, and spreads the replicas over the zones.
//! See `journal/decisions/cluster/standbys-and-zones.md`.
//!
//! A wrong decision costs little, since the replaced replica becomes a standby and keeps its data.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_consensus::Role;
use pessimist_protocol::wire::NodeProblemKind::DiskSlow;

use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const DEFAULT_REPLACEMENT_DELAY_SECONDS: u64 = 30;

/// A replica or a standby, as this node sees it.
struct Candidate {
    name: String,
    /// The nodes without a zone count as one zone.
    zone: Option<String>,
    is_standby: bool,
    is_voter: bool,
    /// Whether the node is ready and its disk is not slow, if that has not changed during the replacement delay.
    is_ready: Option<bool>,
}

/// Returns the replica and the standby whose roles are to be swapped next.
fn plan_swap(candidates: &[Candidate]) -> Option<(&Candidate, &Candidate)> {
    let replicas = || candidates.iter().filter(|node| !node.is_standby);
    let count_zone_peers = |node: &Candidate| {
        replicas()
            .filter(|other| other.name != node.name && other.zone == node.zone && other.is_ready != Some(false))
            .count()
    };
    let standbys = candidates.iter().filter(|node| node.is_standby && node.is_ready == Some(true));
    let standby = standbys.min_by_key(|node| (count_zone_peers(node), !node.is_voter))?;
    // A non-voting replica is replaced only during a swap. Otherwise an administrator is adding it, and it has no vote
    // to take over.
    let is_swap_pending = candidates.iter().any(|node| node.is_standby && node.is_voter);
    if let Some(dead) = replicas().find(|node| node.is_ready == Some(false) && (node.is_voter || is_swap_pending)) {
        return Some((dead, standby));
    }
    let is_settled = !is_swap_pending && replicas().all(|node| node.is_voter && node.is_ready == Some(true));
    let most_colocated = replicas().max_by_key(|node| count_zone_peers(node))?;
    (is_settled && count_zone_peers(most_colocated) > count_zone_peers(standby)).then_some((most_colocated, standby))
}

/// Every node follows the others' readiness, so that a new leader need not begin the delay again.
pub async fn assign_standbys(coordinator: Arc<Coordinator>) {
    let delay_seconds = coordinator.config.replacement_delay_seconds;
    let delay = Duration::from_secs(delay_seconds.map_or(DEFAULT_REPLACEMENT_DELAY_SECONDS, u64::from));
    // Keyed by (name, readiness), so that each change of the readiness starts a new entry.
    let mut start_times = HashMap::new();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let status = coordinator.consensus.get_status();
        if status.members.iter().all(|member| member.role != Role::Standby) {
            start_times.clear();
            continue;
        }
        let (previous_times, mut candidates) = (std::mem::take(&mut start_times), Vec::new());
        for report in coordinator.list_node_reports() {
            // A replica that is rejoining is a member twice.
            let members = status.members.iter().filter(|member| member.peer.name == report.name);
            let Some(member) =
                members.filter(|member| member.role != Role::Worker).max_by_key(|member| member.is_voter)
            else {
                continue;
            };
            let is_ready = report.is_reachable
                && report.health.as_ref().is_some_and(|health| health.is_ready && !health.has_problem(DiskSlow));
            let key = (report.name.clone(), is_ready);
            let start = previous_times.get(&key).copied().unwrap_or_else(Instant::now);
            start_times.insert(key, start);
            candidates.push(Candidate {
                name: report.name,
                zone: report.health.and_then(|health| health.zone),
                is_standby: member.role == Role::Standby,
                is_voter: member.is_voter,
                is_ready: (start.elapsed() >= delay).then_some(is_ready),
            });
        }
        let Some((replica, standby)) = plan_swap(&candidates).filter(|_| status.is_leader()) else { continue };
        let cause =
            if replica.is_ready == Some(false) { "it is out of service" } else { "its zone has other replicas" };
        match coordinator.consensus.swap_roles(&replica.name, &standby.name, status.applied_index).await {
            Ok(()) => tracing::warn!(replica = replica.name, standby = standby.name, cause, "replacing a replica"),
            Err(error) => tracing::warn!(replica = replica.name, %error, "cannot replace a replica yet"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word has a name, a zone, `r`eplica or `s`tandby, `v`oter or `l`earner, and ready `+`, dead `-` or recent
    /// `?`.
    fn parse_candidate(word: &str) -> Candidate {
        Candidate {
            name: word[..1].into(),
            zone: Some(word[1..2].into()),
            is_standby: &word[2..3] == "s",
            is_voter: &word[3..4] == "v",
            is_ready: (!word.ends_with('?')).then(|| word.ends_with('+')),
        }
    }

    #[test]
    fn dead_replica_is_replaced_first_and_then_one_that_shares_its_zone() {
        for (description, words, expected) in [
            ("all is well", "a1rv+ b2rv+ c3rv+ d1sl+ e4sl+", ""),
            ("a restart", "a1rv+ b2rv+ c3rv? d1sl+", ""),
            ("the dead replica's zone is free", "a1rv+ b2rv+ c3rv- d1sl+ e3sl+", "ce"),
            ("a shared zone beats a dead replica", "a1rv+ b2rv+ c3rv- d1sl+ e3sl-", "cd"),
            ("no standby is proven ready", "a1rv+ b2rv+ c3rv- d1sl? e3sl-", ""),
            ("the successor has died", "a1rv+ b2rv+ c3sv- d3rl- e1sl+", "de"),
            ("it has died, and the voter is back", "a1rv+ b2rv+ c3sv+ d3rl- e3sl+", "dc"),
            ("an admitted replica has not started", "a1rv+ b2rv+ c3rv+ d3rl- e1sl+", ""),
            ("the lost zone is back", "a1rv+ b2rv+ c3sl+ d1rv+", "dc"),
            ("two zones cannot do better", "a1rv+ b1rv+ c2rv+ d2sl+", ""),
            ("a replica has just restarted", "a1rv+ b2rv? c3sl+ d1rv+", ""),
        ] {
            let candidates: Vec<_> = words.split(' ').map(parse_candidate).collect();
            let names = plan_swap(&candidates).map(|(replica, standby)| format!("{}{}", replica.name, standby.name));
            assert_eq!(names.unwrap_or_default(), expected, "{description}");
        }
    }
}
