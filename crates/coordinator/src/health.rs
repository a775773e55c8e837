//! The one diagnosis behind `status`, `nodes list`, readiness and the metrics.

use std::sync::Arc;

use pessimist_consensus::{Contact, Member, Phase, Status};
use pessimist_protocol::probe::ProbeListener;
use pessimist_protocol::runtime::{convert_to_ms, get_cluster_time_ms, get_system_time_ms};
use pessimist_protocol::wire::NodeProblemKind::{self, *};
use pessimist_protocol::wire::{ArchiveHealth, ErrorCode, NodeHealth, NodeProblem, NodeReport};

use crate::blob::DiskFault;
use crate::error::{Error, Result};
use crate::peers::{CLOCK_TOLERANCE_MS, Peer};
use crate::state::Coordinator;

/// The problems that make a node not ready.
pub const UNREADY_KINDS: [NodeProblemKind; 5] = [NotJoined, AwaitedReplica, NoQuorum, DiskFull, DiskFailing];
/// The problems that are reported although the node is ready.
pub const WARNING_KINDS: [NodeProblemKind; 6] =
    [DiskSlow, TooFewDisks, UnreachablePeers, WrongClock, ArchiveBehind, ArchiveFailing];

fn create_problem(kind: NodeProblemKind, message: impl Into<String>) -> Option<NodeProblem> {
    Some(NodeProblem { kind, message: message.into() })
}

fn reports_disk_problem(peer: &Peer) -> bool {
    let is_disk_problem = |problem: &NodeProblem| matches!(problem.kind, DiskFull | DiskFailing);
    peer.last_ping.lock().as_ref().is_some_and(|ping| ping.health.problems.iter().any(is_disk_problem))
}

fn describe_wait(contact: &Contact) -> String {
    format!(
        "waiting for {0} (start {0}; if that is impossible, run `pessimist recover`)",
        contact.awaited_names.join(", ")
    )
}

fn describe_offset(offset_ms: i64) -> String {
    let duration = jiff::SignedDuration::from_secs((offset_ms.abs() + 500) / 1000);
    format!("{duration:#} {}", if offset_ms > 0 { "ahead of" } else { "behind" })
}

/// Anybody can call a probe, so it gives a problem's kind, and not its message with names and paths.
pub async fn serve_probes(coordinator: Arc<Coordinator>, listener: ProbeListener) {
    let find_problem = move || {
        let problems = coordinator.get_health().problems;
        let problem = problems.iter().find(|problem| UNREADY_KINDS.contains(&problem.kind))?;
        serde_json::json!(problem.kind).as_str().map(String::from)
    };
    match listener.serve_probes(find_problem).await {}
}

impl Coordinator {
    pub fn list_node_reports(&self) -> Vec<NodeReport> {
        self.peers.list_node_reports(|| self.get_health())
    }

    pub fn get_health(&self) -> NodeHealth {
        let (status, contact) = (self.consensus.get_status(), self.consensus.get_contact());
        let clock_offset_ms = get_cluster_time_ms().map(|time_ms| get_system_time_ms() as i64 - time_ms as i64);
        let disk_problem = self.find_disk_problem(&status.phase);
        let archive = self.consensus.get_archive_status();
        let problems = [
            find_consensus_problem(&status, &contact),
            disk_problem.clone().or_else(|| create_problem(DiskSlow, self.slow_disk_cause.lock().clone()?)),
            self.find_copy_problem(&status, disk_problem.is_some()),
            self.find_link_problem(&status, &contact),
            self.find_clock_problem(clock_offset_ms),
            archive.as_ref().filter(|archive| !archive.is_current).and_then(|_| {
                create_problem(ArchiveBehind, "the archive lacks the latest changes until it has caught up")
            }),
            archive.as_ref().and_then(|archive| {
                create_problem(ArchiveFailing, format!("cannot use the archive: {}", archive.error.as_ref()?))
            }),
        ];
        let problems: Vec<_> = problems.into_iter().flatten().collect();
        let causes = problems.iter().filter(|problem| UNREADY_KINDS.contains(&problem.kind));
        let causes: Vec<_> = causes.map(|problem| problem.message.as_str()).collect();
        let leader = status.members.iter().find(|member| contact.has_quorum && Some(member.id) == status.leader);
        let (members, membership_position) = self.consensus.read_stored_membership().unwrap_or_default();
        let certificate = self.credentials.get_certificate_info();
        NodeHealth {
            name: self.config.name.clone(),
            zone: self.config.zone.clone(),
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
            supported_version: Self::SUPPORTED_VERSION,
            is_ready: causes.is_empty(),
            detail: (!causes.is_empty()).then(|| causes.join("; ")),
            problems,
            clock_offset_ms,
            leader: leader.map(|member| member.peer.name.clone()),
            term: status.term,
            applied_index: status.applied_index,
            members: members.into_iter().map(Into::into).collect(),
            membership_position,
            free_disk_bytes: self.blobs.get_free_bytes().unwrap_or(0),
            disk_latency_ms: self.blobs.find_latency_range().map(|range| range.end().as_millis() as u64),
            certificate_starts_at_ms: convert_to_ms(certificate.not_before),
            certificate_expires_at_ms: convert_to_ms(certificate.not_after),
            driver_phase: *self.driver_phase.lock(),
            archive: archive
                .map(|archive| ArchiveHealth { url: archive.location.to_string(), is_current: archive.is_current }),
        }
    }

    /// A reference check writes its files to the disk, so its failure on a full one says nothing about the task.
    /// The failed check's files are gone by now, so a disk that only they had filled does not count.
    pub async fn attribute_to_full_disk<T>(&self, result: Result<T>) -> Result<T> {
        match result {
            Err(error) if error.get_code() == ErrorCode::InvalidRequest && self.blobs.probe_disk().await => {
                Err(Error::new(ErrorCode::DiskFull, error))
            }
            result => result,
        }
    }

    fn find_disk_problem(&self, phase: &Phase) -> Option<NodeProblem> {
        let fault = match phase {
            Phase::DiskFull => DiskFault::Full,
            Phase::Failed { cause } => DiskFault::Failing { cause: cause.clone() },
            _ => self.blobs.find_disk_fault()?,
        };
        let directory = self.config.data_directory.display();
        match fault {
            DiskFault::Full => create_problem(DiskFull, format!("the disk is full (free space in {directory})")),
            DiskFault::Failing { cause } => {
                create_problem(DiskFailing, format!("the storage has failed: {cause} (in {directory})"))
            }
        }
    }

    fn find_copy_problem(&self, status: &Status, has_own_disk_problem: bool) -> Option<NodeProblem> {
        let (mut usable_count, mut faulty_names) = (0, Vec::new());
        for member in status.members.iter().filter(|member| member.is_voter) {
            let peer = self.peers.get_member_peer(member);
            let has_disk_problem = if self.peers.is_own_peer(&peer) {
                has_own_disk_problem
            } else if self.peers.is_persistently_unreachable(&peer) && self.peers.find_relay(&peer).is_none() {
                continue;
            } else {
                reports_disk_problem(&peer)
            };
            if has_disk_problem {
                faulty_names.push(member.peer.name.as_str());
            } else {
                usable_count += 1;
            }
        }
        let required_count = status.get_voters().len() / 2 + 1;
        if usable_count >= required_count || faulty_names.is_empty() {
            return None;
        }
        let names = faulty_names.join(", ");
        create_problem(
            TooFewDisks,
            format!("rounds wait: uploads need {required_count} disks, and {names} cannot write"),
        )
    }

    fn find_link_problem(&self, status: &Status, contact: &Contact) -> Option<NodeProblem> {
        let describe_link = |member: &Member| {
            let (peer, name) = (self.peers.get_member_peer(member), &member.peer.name);
            match (self.peers.is_persistently_unreachable(&peer), contact.unreachable_names.contains(name)) {
                (true, false) if member.is_voter => Some(format!("{name} on its API port")),
                (true, _) => Some(name.clone()),
                (false, true) if !peer.health.is_reachable() => Some(name.clone()),
                // A node whose storage has failed answers no Raft call, although the link works.
                (false, true) if !reports_disk_problem(&peer) => Some(format!("{name} on its Raft port")),
                (false, _) => None,
            }
        };
        let names: Vec<_> = status.members.iter().filter_map(describe_link).collect();
        if names.is_empty() {
            return None;
        }
        create_problem(UnreachablePeers, format!("cannot reach {}", names.join(", ")))
    }

    fn find_clock_problem(&self, offset_ms: Option<i64>) -> Option<NodeProblem> {
        let offsets = match offset_ms {
            Some(offset_ms) => vec![(offset_ms, "the other replicas".to_owned())],
            None => {
                let readings = self.peers.list_clock_readings().into_iter().filter_map(|(name, reading)| {
                    let reference = format!("that of {name}; schedules follow the earlier one until a majority agrees");
                    Some((get_system_time_ms() as i64 - reading?.system_time_ms as i64, reference))
                });
                readings.collect()
            }
        };
        let (offset_ms, reference) =
            offsets.iter().find(|(offset_ms, _)| offset_ms.unsigned_abs() > CLOCK_TOLERANCE_MS)?;
        let name = &self.config.name;
        create_problem(WrongClock, format!("the clock of {name} is {} {reference}", describe_offset(*offset_ms)))
    }
}

fn find_consensus_problem(status: &Status, contact: &Contact) -> Option<NodeProblem> {
    let is_waiting = !contact.awaited_names.is_empty();
    if let Some(cause) = &contact.registration_refusal {
        return create_problem(NotJoined, cause);
    }
    let leader = status.members.iter().find(|member| Some(member.id) == status.leader);
    match status.phase {
        Phase::Ready if contact.has_quorum && status.leader.is_some() => {
            // A follower that only receives the leader's heartbeats can neither read nor commit.
            let name =
                leader.map(|leader| &leader.peer.name).filter(|name| contact.unreachable_names.contains(name))?;
            create_problem(NoQuorum, format!("cannot connect to the leader {name}"))
        }
        Phase::Ready if contact.has_quorum => create_problem(NotJoined, "no leader is known"),
        Phase::Ready => create_problem(NoQuorum, "no contact with a quorum of replicas"),
        Phase::Recovering { .. } if is_waiting => {
            create_problem(AwaitedReplica, format!("recovering; {}", describe_wait(contact)))
        }
        Phase::Recovering { .. } if contact.has_intact_majority => {
            create_problem(NotJoined, "recovering; waiting for a leader")
        }
        Phase::Recovering { .. } => create_problem(
            NotJoined,
            "recovering; no majority has a state (a new cluster needs --bootstrap, and one that lost its disks \
             `pessimist recover`)",
        ),
        Phase::Unconfirmed => create_problem(NotJoined, Phase::UNCONFIRMED_MESSAGE),
        Phase::Joining => create_problem(NotJoined, "joining the cluster"),
        Phase::Removed => create_problem(NotJoined, "removed from the cluster"),
        Phase::Stopped => create_problem(NotJoined, "stopping"),
        Phase::DiskFull | Phase::Failed { .. } => None,
    }
}
