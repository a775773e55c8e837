//! Commit latency, throughput and failover time of three replicas: `cargo bench -p pessimist-consensus --bench failover`.

mod support;

use std::time::{Duration, Instant};

use futures::future::join_all;
use pessimist_consensus::Consensus;
use pessimist_ledger::Command;
use support::{create_configs, format_milliseconds, start_node};

const LOAD_DURATION: Duration = Duration::from_secs(3);
const FAILOVER_COUNT: usize = 10;

async fn commit_command(node: &Consensus) {
    node.propose_command(Command::SetReleaseHold { held: false }).await.unwrap();
}

async fn measure_load(label: &str, client_count: usize, run_operation: impl AsyncFn(usize)) {
    let start = Instant::now();
    let run_client = async |client_index| {
        let mut latencies = Vec::new();
        while start.elapsed() < LOAD_DURATION {
            let operation_start = Instant::now();
            run_operation(client_index).await;
            latencies.push(operation_start.elapsed().as_secs_f64());
        }
        latencies
    };
    let latencies = join_all((0..client_count).map(run_client)).await.concat();
    let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
    println!("{label}, {client_count} clients: {rate:.0}/s, {}", format_milliseconds(latencies));
}

fn find_leader(nodes: &[Consensus]) -> usize {
    nodes.iter().position(|node| node.get_status().is_leader()).unwrap()
}

#[tokio::main]
async fn main() {
    let directory = tempfile::tempdir().unwrap();
    let configs = create_configs(directory.path(), 3, 3);
    let start = Instant::now();
    let mut nodes = join_all(configs.iter().map(start_node)).await;
    println!("bootstrap: {:.2?}", start.elapsed());

    let first_term = nodes[0].get_status().term;
    let follower = &nodes[(find_leader(&nodes) + 1) % 3];
    measure_load("commit on the leader", 1, async |_| commit_command(&nodes[find_leader(&nodes)]).await).await;
    measure_load("commit on a follower", 1, async |_| commit_command(follower).await).await;
    measure_load("commit on all replicas", 120, async |index| commit_command(&nodes[index % 3]).await).await;
    measure_load("read on a follower", 1, async |_| follower.wait_for_read_barrier().await.unwrap()).await;
    let read_ledger = async |index: usize| nodes[index % 3].wait_for_read_barrier().await.unwrap();
    measure_load("read on all replicas", 1_000, read_ledger).await;
    println!("elections under load: {}", nodes[0].get_status().term - first_term);

    let (mut failovers, mut restarts) = (Vec::new(), Vec::new());
    for _ in 0..FAILOVER_COUNT {
        let leader = find_leader(&nodes);
        let start = Instant::now();
        nodes[leader].stop_node().await;
        commit_command(&nodes[(leader + 1) % 3]).await;
        failovers.push(start.elapsed().as_secs_f64());
        let start = Instant::now();
        nodes[leader] = start_node(&configs[leader]).await;
        restarts.push(start.elapsed().as_secs_f64());
    }
    println!("stop of the leader to the next commit: {}", format_milliseconds(failovers));
    println!("restart of one replica: {}", format_milliseconds(restarts));

    join_all(nodes.iter().map(Consensus::stop_node)).await;
    let start = Instant::now();
    let nodes = join_all(configs.iter().map(start_node)).await;
    println!("restart of all replicas: {:.2?}", start.elapsed());
    join_all(nodes.iter().map(Consensus::stop_node)).await;
}
