//! The limits on the size of a command, a message and the log.

use pessimist_ledger::{Command, RunStatus};

use super::cluster::TestCluster;
use crate::Error;
use crate::compaction::RETAINED_BYTES;
use crate::network::MAX_MESSAGE_BYTES;

fn create_command(size_bytes: usize) -> Command {
    Command::FinishRun { run: 1, status: RunStatus::Failed, detail: Some("x".repeat(size_bytes)), now_ms: 0 }
}

#[tokio::test]
async fn command_that_no_message_can_hold_is_refused_and_commits_continue() {
    let cluster = TestCluster::start_voters(3).await;
    for index in 0..3 {
        let result = cluster.get_node(index).propose_command(create_command(MAX_MESSAGE_BYTES)).await;
        assert!(matches!(result, Err(Error::InvalidRequest(_))), "{result:?}");
    }
    cluster.commit_site(0, "after").await;
}

#[tokio::test]
async fn log_of_few_large_commands_is_compacted() {
    let cluster = TestCluster::start_voters(1).await;
    let (node, command) = (cluster.get_node(0), create_command(1 << 20));
    let commit_command =
        |_| cluster.wait_until("a command commits", async || node.propose_command(command.clone()).await.ok());
    futures::future::join_all((0..2 * (RETAINED_BYTES >> 20)).map(commit_command)).await;
    let log = node.node.get_current_session().unwrap().storage.log.clone();
    let is_compacted = async || (log.count_bytes(0..=u64::MAX) < 2 * RETAINED_BYTES).then_some(());
    cluster.wait_until("the log is compacted", is_compacted).await;
}
