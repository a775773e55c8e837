//! Compares every row of the replicas' ledgers.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use pessimist_ledger::NodeRole;
use pessimist_protocol::Client;
use pessimist_protocol::wire::LedgerDigest;

use super::AuditReport;

/// For how long two replicas are asked again while entries are committed between their answers.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(20);

fn list_different_tables(left: &LedgerDigest, right: &LedgerDigest) -> BTreeSet<u8> {
    let tables = left.tables.keys().chain(right.tables.keys());
    tables.filter(|table| left.tables.get(table) != right.tables.get(table)).copied().collect()
}

/// Covers all tasks, and every node that answers reads. It omits the replicas in `report.unaudited_replicas`. Any other
/// node that does not answer gets only a warning.
pub async fn compare_ledgers(client: &Client, report: &mut AuditReport) -> anyhow::Result<()> {
    let mut nodes = client.get_status().await?.nodes;
    nodes.retain(|node| node.role != NodeRole::Learner && !report.unaudited_replicas.contains(&node.name));
    nodes.sort_by_key(|node| node.role != NodeRole::Voter);
    let Some((first, others)) = nodes.split_first() else { return Ok(()) };
    for other in others {
        let clients = [first, other].map(|node| match node.role {
            NodeRole::Voter => client.pin_address_with_retries(&node.address),
            _ => client.pin_address(&node.address),
        });
        // The tables that have differed in every attempt.
        let mut tables = BTreeSet::from_iter(0..=u8::MAX);
        let start = Instant::now();
        loop {
            let replies = join_all(clients.iter().map(Client::get_ledger_digest)).await;
            let [Ok(left), Ok(right)] = &replies[..] else {
                for (node, reply) in [first, other].into_iter().zip(replies) {
                    if let Err(error) = reply {
                        report.warnings.push(format!("replica {} was not audited: {error}", node.name));
                        report.unaudited_replicas.extend((node.role == NodeRole::Voter).then(|| node.name.clone()));
                    }
                }
                break;
            };
            let (different_tables, names) =
                (list_different_tables(left, right), format!("{} and {}", first.name, other.name));
            if left.applied_index == right.applied_index && !different_tables.is_empty() {
                let index = left.applied_index;
                report.violations.push(format!(
                    "the ledgers of replicas {names} differ at log index {index}, in the tables {different_tables:?}"
                ));
                break;
            }
            tables = &tables & &different_tables;
            if tables.is_empty() {
                break;
            } else if start.elapsed() > COMPARISON_TIMEOUT {
                report.warnings.push(format!(
                    "the tables {tables:?} of replicas {names} kept changing, and were not compared; repeat the audit \
                     between runs"
                ));
                break;
            }
        }
    }
    Ok(())
}
