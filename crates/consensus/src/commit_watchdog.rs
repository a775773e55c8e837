//! Ends the term of a leader whose heartbeats arrive although its entries do not, because large packets are lost.
//!
//! A transfer of the leadership cannot do that, since the successor needs the leader's last entry. Slow disks delay commits
//! too, and would also delay an election, so only a probe that writes nothing counts as evidence.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::sleep;

use crate::node::{LEADER_LEASE, Node};
use crate::session::Session;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Fills a jumbo frame.
const PROBE_PADDING_BYTES: usize = 10_000;
/// A link of 8 kbit/s delivers the padding in this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers the followers' lease and a few elections.
const SUSPENSION_DURATION: Duration = LEADER_LEASE.saturating_mul(5);

pub async fn suspend_appends_while_stalled(node: &Node, session: &Session) -> Infallible {
    loop {
        let position = find_uncommitted_position(session);
        let is_stalled = || find_uncommitted_position(session) == position;
        sleep(CHECK_INTERVAL).await;
        let Some((term, _)) = position.filter(|_| is_stalled()) else { continue };
        if are_large_packets_lost(node, session).await && is_stalled() {
            tracing::error!(
                term,
                "this leader's large packets are lost; suspending its heartbeats to force an election"
            );
            let duration = node.transport.scale_timeout(SUSPENSION_DURATION);
            node.suspend_appends(term, Instant::now() + duration);
        }
    }
}

/// Returns the term and the commit index if this node leads and has an uncommitted entry.
fn find_uncommitted_position(session: &Session) -> Option<(u64, Option<u64>)> {
    let metrics = session.get_metrics();
    let committed_index = metrics.local_committed.map(|log_id| log_id.index);
    let has_uncommitted_entry = metrics.state.is_leader() && metrics.last_log_index > committed_index;
    has_uncommitted_entry.then_some((metrics.current_term, committed_index))
}

/// Whether the voters that answer only small requests are a majority, which can elect a successor.
async fn are_large_packets_lost(node: &Node, session: &Session) -> bool {
    let metrics = session.get_metrics();
    let (membership, transport) = (&metrics.membership_config, &node.transport);
    let probes = membership.voter_ids().filter(|&id| id != metrics.id).map(async |id| {
        let Some(record) = membership.get_node(&id) else { return false };
        let address = transport.get_address(id, &record.peer);
        let probe = transport.send_padded_probe(&address, PROBE_PADDING_BYTES, transport.scale_timeout(PROBE_TIMEOUT));
        // An outage or a pause would also fail one of the small requests.
        let wait_for_failure = async {
            while transport.fetch_report(&address).await.is_ok() {
                sleep(CHECK_INTERVAL / 4).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_failure => false,
            result = probe => result.is_err_and(|error| error.kind() == std::io::ErrorKind::TimedOut),
        }
    });
    let affected_count = join_all(probes).await.into_iter().filter(|&is_affected| is_affected).count();
    affected_count > membership.voter_ids().count() / 2
}
