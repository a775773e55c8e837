//! Sends one round's uploads, times the cluster, and checks the outcome of every receipt.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use pessimist_ledger::{Round, SiteProgress};
use pessimist_protocol::Client;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{PageQuery, PollRequest};
use pessimist_types::{Receipt, RejectionReason, UploadStatus};
use serde_json::json;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::{Site, create_client};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(2500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub async fn wait_for_round(administrator: &Client, number: u64, condition: impl Fn(&Round) -> bool) -> Result<Round> {
    loop {
        let run = administrator.get_status().await?.run;
        let rounds = administrator.list_rounds(PageQuery { from: Some(number), limit: Some(1) }).await?;
        if let Some(round) = rounds.into_iter().find(&condition) {
            return Ok(round);
        }
        ensure!(run.as_ref().is_none_or(|run| run.finished_at_ms.is_none()), "the run ended early: {run:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn send_heartbeats(client: Client, round: Round) {
    let start = Instant::now();
    loop {
        let elapsed_ms = start.elapsed().as_millis() as u64;
        let progress = SiteProgress {
            round: round.round,
            base_version: round.base_version,
            elapsed_ms,
            remaining_ms: Some(5000),
            ..SiteProgress::default()
        };
        client.poll_cluster(&PollRequest { progress: Some(progress), ..PollRequest::default() }).await.ok();
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// Returns the sorted latencies of status requests. It has its own runtime, so the uploads do not delay it.
#[tokio::main(flavor = "current_thread")]
async fn measure_status_latencies(administrator: Client, stop: CancellationToken) -> Result<Vec<Duration>> {
    let administrator = create_client(administrator.get_credentials().clone())?;
    administrator.get_status().await?;
    let mut latencies = Vec::new();
    while latencies.is_empty() || !stop.is_cancelled() {
        let start = Instant::now();
        administrator.get_status().await?;
        latencies.push(start.elapsed());
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    latencies.sort_unstable();
    Ok(latencies)
}

async fn get_term(administrator: &Client) -> Result<u64> {
    let reports = administrator.get_status().await?.node_reports;
    reports.into_iter().filter_map(|report| Some(report.health?.term)).max().context("no node reports a term")
}

pub async fn measure_round(
    administrator: &Client,
    round: &Round,
    sites: &[Site],
    bodies: Vec<Bytes>,
    start_at_ms: Option<u64>,
) -> Result<()> {
    let heartbeats: Vec<_> = sites
        .iter()
        .map(|site| AbortOnDropHandle::new(tokio::spawn(send_heartbeats(site.client.clone(), round.clone()))))
        .collect();
    // By then every site has its connection, and the leader has its heartbeat.
    let mut start_delay = Duration::from_secs(1);
    if let Some(start_at_ms) = start_at_ms {
        let delay_ms = start_at_ms.checked_sub(get_now_ms());
        start_delay = Duration::from_millis(delay_ms.context("training took longer than --preparation-seconds")?);
    }
    let (first_term, leader) = (get_term(administrator).await?, administrator.get_status().await?.leader);
    tokio::time::sleep(start_delay).await;

    println!("{}", json!({"event": "sending", "round": round.round, "leader": leader}));
    let (start, upload_bytes, stop) = (Instant::now(), bodies[0].len(), CancellationToken::new());
    let _stop_guard = stop.clone().drop_guard();
    let (probe_client, probe_stop) = (administrator.clone(), stop.clone());
    let status_probe = std::thread::spawn(move || measure_status_latencies(probe_client, probe_stop));
    // `bodies` keeps the memory until the round has closed, so that freeing it is not timed.
    let sends = sites.iter().zip(bodies.clone()).zip(heartbeats).map(|((site, body), heartbeat)| {
        let (id, client, delay, number) = (site.id.clone(), site.client.clone(), site.delay, round.round);
        tokio::spawn(async move {
            let _heartbeat = heartbeat;
            tokio::time::sleep(delay).await;
            let start = Instant::now();
            client.send_upload(&id, number, body, false).await.map(|upload| (upload.receipt, start.elapsed()))
        })
    });
    let (receipts, mut acknowledgements): (Vec<_>, Vec<_>) =
        try_join_all(sends).await?.into_iter().collect::<Result<_, _>>()?;
    let acknowledged = start.elapsed();
    let closed_round = wait_for_round(administrator, round.round, |round| round.closed_at_ms.is_some()).await?;
    // `closed_at_ms` precedes the commit, so the round ends when a client sees it closed.
    let (closed, seen_at_ms) = (start.elapsed(), get_now_ms());
    stop.cancel();
    let latencies = status_probe.join().expect("the status probe does not panic")?;

    check_receipts(administrator, &closed_round, &receipts).await?;
    acknowledgements.sort_unstable();
    let get_percentile =
        |sorted: &[Duration], percent: usize| sorted[((sorted.len() - 1) * percent).div_ceil(100)].as_secs_f64();
    let get_latency_ms = |percent: usize| get_percentile(&latencies, percent) * 1000.0;
    let sealed_ms = closed_round.sealed_at_ms.map(|sealed_at_ms| seen_at_ms.saturating_sub(sealed_at_ms));
    let result = json!({
        "event": "closed",
        "round": round.round,
        "outcome": closed_round.status,
        "reason": closed_round.reason,
        "upload_bytes": upload_bytes,
        "acknowledged_seconds": acknowledged.as_secs_f64(),
        "acknowledgement_p50_seconds": get_percentile(&acknowledgements, 50),
        "acknowledgement_p99_seconds": get_percentile(&acknowledgements, 99),
        "seal_to_close_seconds": sealed_ms.map(|duration| duration as f64 / 1000.0),
        "last_acknowledgement_to_close_seconds": (closed - acknowledged).as_secs_f64(),
        "round_seconds": closed.as_secs_f64(),
        "status_p50_ms": get_latency_ms(50),
        "status_p99_ms": get_latency_ms(99),
        "status_max_ms": get_latency_ms(100),
        "election_count": get_term(administrator).await? - first_term,
    });
    println!("{result}");
    Ok(())
}

/// Each upload was sent until its first acknowledgement only. It must have reached the merge, with that receipt.
async fn check_receipts(administrator: &Client, round: &Round, receipts: &[Receipt]) -> Result<()> {
    ensure!(round.reported_count == round.active_site_count, "the round did not wait for every site: {round:?}");
    let uploads = administrator.list_round_uploads(round.round).await?;
    for receipt in receipts {
        let upload = uploads.iter().find(|upload| upload.receipt == *receipt);
        let upload = upload.with_context(|| format!("the ledger has lost {receipt:?}"))?;
        let is_gated = round.candidate_score.is_some() && upload.reason == Some(RejectionReason::RoundRefused);
        ensure!(upload.status == UploadStatus::Merged || is_gated, "{upload:?} was not merged in {round:?}");
    }
    Ok(())
}
