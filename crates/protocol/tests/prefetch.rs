//! How long a site's request for the next model waits.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Query;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use pessimist_protocol::pki::{DEFAULT_CERTIFICATE_LIFETIME, Identity, Role, Root};
use pessimist_protocol::tls::{TlsListener, bind_listener};
use pessimist_protocol::wire::{DownloadQuery, MAX_WAIT_MS, PollRequest, SiteView};
use pessimist_protocol::{Client, ClientOptions};
use tempfile::TempDir;
use tokio::sync::watch;

/// The version that the nodes never publish. For any other, they answer with the request's `wait_ms`.
const UNPUBLISHED_VERSION: u64 = 9;

/// A node that holds a request for `UNPUBLISHED_VERSION` stores its index in `holder`, and then refuses all polls.
fn create_router(node_index: usize, active_site_count: u32, holder: Arc<watch::Sender<Option<usize>>>) -> Router {
    let holder_view = holder.subscribe();
    let answer_poll = async move || match *holder_view.borrow() == Some(node_index) {
        true => Err(StatusCode::SERVICE_UNAVAILABLE),
        false => Ok(Json(SiteView { active_site_count, ..SiteView::default() })),
    };
    let hold_request = async move || {
        holder.send_replace(Some(node_index));
        std::future::pending::<()>().await
    };
    let echo_wait = async |Query(query): Query<DownloadQuery>| query.wait_ms.to_string();
    Router::new()
        .route("/v1/poll", post(answer_poll))
        .route(&format!("/v1/versions/{UNPUBLISHED_VERSION}/model"), get(hold_request))
        .route("/v1/versions/{version}/model", get(echo_wait))
}

async fn start_cluster(directory: &TempDir, active_site_count: u32) -> (Client, watch::Receiver<Option<usize>>) {
    let (authority, holder) = (Root::generate_cluster().unwrap().1, Arc::new(watch::Sender::new(None)));
    let issue_credentials = |role, name: &str, addresses: &[String]| {
        let (path, identity) = (directory.path().join(name), Identity::new(role, name));
        authority.issue_credentials(&path, &identity, addresses, DEFAULT_CERTIFICATE_LIFETIME).unwrap()
    };
    let addresses = [0, 1].map(|index| {
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let listener = TlsListener::new(listener, &issue_credentials(Role::Node, &format!("node-{index}"), &[]));
        tokio::spawn(axum::serve(listener, create_router(index, active_site_count, holder.clone())).into_future());
        address
    });
    let client = Client::new(issue_credentials(Role::Site, "north", &addresses), ClientOptions::default()).unwrap();
    client.poll_cluster(&PollRequest::default()).await.unwrap();
    (client, holder.subscribe())
}

#[tokio::test]
async fn only_a_large_fleet_waits_for_a_whole_round() {
    for (active_site_count, expected_wait_ms) in [(10, 2500), (15_000, MAX_WAIT_MS)] {
        let directory = TempDir::new().unwrap();
        let (client, _) = start_cluster(&directory, active_site_count).await;
        assert_eq!(client.prefetch_model(1).await, Some(expected_wait_ms.to_string().into_bytes()));
    }
}

#[tokio::test]
async fn prefetch_ends_when_the_polls_leave_its_node() {
    let directory = TempDir::new().unwrap();
    let (client, mut holder) = start_cluster(&directory, 15_000).await;
    let leave_node = async {
        holder.wait_for(Option::is_some).await.unwrap();
        client.poll_cluster(&PollRequest::default()).await.unwrap();
    };
    let calls = async { tokio::join!(client.prefetch_model(UNPUBLISHED_VERSION), leave_node) };
    assert_eq!(tokio::time::timeout(Duration::from_secs(120), calls).await.unwrap().0, None);
}
