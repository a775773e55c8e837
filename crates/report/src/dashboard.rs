//! The dashboard's read-only pages.

use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Html;
use axum::routing::get;
use futures::future::join_all;
use maud::{Markup, html};
use pessimist_ledger::{Round, RoundStatus};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{ErrorCode, PageQuery};
use pessimist_protocol::{Client, ClientError};

use crate::chart::{Point, render_score_chart};
use crate::fetch::fetch_upload_list;
use crate::format::{describe_node_state, format_gigabytes, format_interval, format_time};
use crate::night::Night;
use crate::page::{render_page, render_table};
use crate::sites::{find_max_weight, render_evidence_cells, render_sites};

const REFRESH_SECONDS: u32 = 3;
/// Shorter than the client's retries, so that the page shows an outage instead of loading.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
const CHART_VERSION_COUNT: u64 = 200;

/// Serves the pages under `/{secret}/`. The secret keeps other local users and other websites from reading them.
pub fn create_dashboard_router(client: Client, secret: &str) -> Router {
    Router::new()
        .route(&format!("/{secret}/"), get(serve_overview))
        .route(&format!("/{secret}/versions/{{version}}"), get(serve_version))
        .with_state(client)
}

async fn serve_overview(State(client): State<Client>) -> Html<String> {
    // Each node answers for itself, so the nodes' health is shown even when the ledger is unavailable.
    let overview = tokio::time::timeout(LEDGER_TIMEOUT, render_overview(&client)).await;
    let content = match overview.context("no replica with a quorum answered").flatten() {
        Ok(content) => content,
        Err(error) => html! {
            section.bad { "The ledger is unavailable: " (format!("{error:#}")) }
            (render_nodes(&client).await)
        },
    };
    Html(render_page("Pessimist", Some(REFRESH_SECONDS), content))
}

async fn render_overview(client: &Client) -> Result<Markup> {
    let night = Night::fetch_from_cluster(client).await?;
    let addresses: Vec<String> = night.status.nodes.iter().map(|node| node.address.clone()).collect();
    client.get_credentials().set_replica_addresses(&addresses)?;
    let first_version = night.status.state.latest_version.unwrap_or(0).saturating_sub(CHART_VERSION_COUNT - 1);
    let versions = client.list_versions(PageQuery { from: Some(first_version), limit: None }).await?;
    let latest_task_hash = versions.last().map(|version| version.manifest.task_hash);
    // Scores of different tasks are not comparable.
    let points: Vec<Point> = (versions.iter().map(|version| &version.manifest))
        .filter(|manifest| Some(manifest.task_hash) == latest_task_hash)
        .map(|manifest| Point { number: manifest.version, score: manifest.score, is_refused: false })
        .collect();
    Ok(html! {
        (night.render_figures())
        @if let Some(round) = night.rounds.last().filter(|round| round.closed_at_ms.is_none()) {
            (render_live_round(round))
        }
        section { h2 { "Score by version" } (render_score_chart("version", &points, None)) }
        (render_nodes(client).await)
        (render_sites(&night.sites, &night.status))
        (night.render_rounds(|version| html! { a href={ "versions/" (version) } { (version) } }))
    })
}

fn render_live_round(round: &Round) -> Markup {
    html! {
        section #live-round {
            h2 { "Round " (round.round) @if round.status == RoundStatus::Open { " is open" } @else { " is merging" } }
            progress value=(round.reported_count) max=(round.roster_size) {}
            p.note {
                (round.reported_count) " of " (round.roster_size) " sites have reported after "
                (format_interval(round.opened_at_ms, get_now_ms())) ". The quorum is " (round.quorum_size) "."
            }
        }
    }
}

async fn render_nodes(client: &Client) -> Markup {
    let addresses = client.get_credentials().get_replica_addresses();
    let replies = join_all(addresses.iter().map(|address| client.get_node_health(address))).await;
    let headings = ["Address", "Name", "State", "Applied index", "Free disk", "Certificate expires", "Software"];
    html! {
        section #nodes {
            h2 { "Replicas" }
            (render_table(&headings, html! {
                @for (address, reply) in addresses.iter().zip(replies) {
                    tr {
                        td { (address) }
                        @match reply {
                            Ok(health) => {
                                td { (health.name) }
                                td.good[health.is_ready].bad[!health.is_ready] { (describe_node_state(&health)) }
                                td { (health.applied_index) }
                                td { (format_gigabytes(health.free_disk_bytes)) }
                                td { (format_time(health.certificate_expires_at_ms)) }
                                td { (health.software_version) }
                            }
                            Err(cause) => td.bad colspan="6" { "unreachable: " (cause) }
                        }
                    }
                }
            }))
        }
    }
}

async fn serve_version(State(client): State<Client>, Path(number): Path<u64>) -> (StatusCode, Html<String>) {
    let (status, content) = match render_version(&client, number).await {
        Ok(content) => (StatusCode::OK, content),
        Err(error) => {
            let is_missing = error.downcast_ref().and_then(ClientError::get_code) == Some(ErrorCode::NotFound);
            let status = if is_missing { StatusCode::NOT_FOUND } else { StatusCode::BAD_GATEWAY };
            (status, html! { section.bad { (error) } })
        }
    };
    let content = html! { a href="../" { "Overview" } (content) };
    (status, Html(render_page(&format!("Version {number}"), None, content)))
}

async fn render_version(client: &Client, number: u64) -> Result<Markup> {
    let version = client.get_version(number).await?;
    let uploads = fetch_upload_list(client, &version).await?;
    let max_weight = find_max_weight(uploads.iter().flatten().map(|upload| upload.evidence));
    Ok(html! {
        @if let Some(parent) = version.manifest.parent_version { " · " a href=(parent) { "Version " (parent) } }
        section #manifest {
            h2 { "Manifest " code { (version.hash) } }
            pre { (serde_json::to_string_pretty(&version.manifest)?) }
        }
        section #uploads {
            h2 { "Merged uploads" }
            @if uploads.is_none() { p.note { "The list was lost in a restore." } }
            (render_table(&["Site", "Round", "Base version", "Weight", "Disagreement", "Hash"], html! {
                @for upload in uploads.iter().flatten() {
                    tr {
                        td.bad[upload.evidence.flagged] { (upload.site) @if upload.evidence.flagged { " (flagged)" } }
                        td { (upload.round) }
                        td { (upload.base_version) }
                        (render_evidence_cells(Some(upload.evidence), max_weight))
                        td { code { (upload.hash) } }
                    }
                }
            }))
        }
    })
}
