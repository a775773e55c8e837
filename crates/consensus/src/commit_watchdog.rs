//! Ends the term of a leader whose heartbeats arrive although its entries do not, as when large packets are lost.
//!
//! A transfer of the leadership cannot do that, since the successor needs the leader's last entry.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use crate::node::{LEADER_LEASE, Node};
use crate::session::Session;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Covers three timeouts of an append. Checks are counted instead of time, so that a pause of this process is no stall.
const STALLED_CHECK_COUNT: u32 = 30;
/// Covers the followers' lease and a few elections.
const SUSPENSION_DURATION: Duration = LEADER_LEASE.saturating_mul(5);

pub async fn suspend_appends_while_stalled(node: &Node, session: &Session) -> Infallible {
    loop {
        let term = wait_for_commit_stall(node, session).await;
        tracing::error!(term, "this leader cannot commit its entries; suspending its heartbeats to force an election");
        node.suspend_appends(term, Instant::now() + node.transport.scale_timeout(SUSPENSION_DURATION));
    }
}

/// Returns the term in which the first uncommitted entry has stayed the same for `STALLED_CHECK_COUNT` checks.
async fn wait_for_commit_stall(node: &Node, session: &Session) -> u64 {
    let (mut last_position, mut check_count) = (None, 0);
    loop {
        sleep(node.transport.scale_timeout(CHECK_INTERVAL)).await;
        let position = find_uncommitted_position(node, session);
        check_count = if position == last_position { check_count + 1 } else { 0 };
        last_position = position;
        if let Some((term, _)) = position.filter(|_| check_count >= STALLED_CHECK_COUNT) {
            return term;
        }
    }
}

/// Returns the term and the commit index if this node leads, has an uncommitted entry, and could be replaced.
fn find_uncommitted_position(node: &Node, session: &Session) -> Option<(u64, Option<u64>)> {
    let metrics = session.get_metrics();
    let committed_index = metrics.local_committed.map(|log_id| log_id.index);
    let voter_ids: Vec<_> = metrics.membership_config.voter_ids().collect();
    let answering_count = voter_ids.iter().filter(|&&id| id != metrics.id && node.contact.is_answering(id)).count();
    let is_replaceable = metrics.state.is_leader() && answering_count > voter_ids.len() / 2;
    (is_replaceable && metrics.last_log_index > committed_index).then_some((metrics.current_term, committed_index))
}
