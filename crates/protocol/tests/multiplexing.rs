//! The connections of a site in a large fleet, against mock nodes behind relays that count them.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::{StatusCode, Uri, Version};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use bytes::Bytes;
use pessimist_protocol::pki::{Authority, DEFAULT_CERTIFICATE_LIFETIME, Identity, Role};
use pessimist_protocol::tls::{TlsListener, bind_listener};
use pessimist_protocol::wire::{ApiError, ErrorCode, PollRequest, SiteView, TransferStatus, UploadQuery};
use pessimist_protocol::{Client, ClientOptions};
use pessimist_types::{Receipt, Upload, UploadStatus};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::sync::watch;

/// Only a hang reaches this.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
struct MockNode {
    /// The path and the protocol of each request.
    requests: watch::Sender<Vec<(String, Version)>>,
    open_connection_count: watch::Sender<usize>,
    accepted_count: AtomicUsize,
    is_paused: AtomicBool,
    /// The ledger is sent only after this many pings.
    awaited_ping_count: Mutex<usize>,
    /// The `base_round` of each upload request. Every second one is answered with `busy`.
    base_rounds: Mutex<Vec<Option<u64>>>,
}

async fn answer_request(State(node): State<Arc<MockNode>>, uri: Uri, version: Version, _body: Bytes) -> Response {
    node.requests.send_modify(|requests| requests.push((uri.path().into(), version)));
    if node.is_paused.load(Ordering::Relaxed) {
        std::future::pending::<()>().await;
    }
    match uri.path() {
        "/v1/poll" => Json(SiteView { active_site_count: 50_000, ..SiteView::default() }).into_response(),
        "/v1/ledger" => {
            let ping_count = *node.awaited_ping_count.lock().unwrap();
            let has_pings = |requests: &Vec<(String, Version)>| {
                requests.iter().filter(|(path, _)| path == "/v1/ping").count() >= ping_count
            };
            node.requests.subscribe().wait_for(has_pings).await.unwrap();
            StatusCode::OK.into_response()
        }
        path if path.ends_with("/transfer") => Json(TransferStatus { received_bytes: 0, upload: None }).into_response(),
        path if path.contains("/uploads/") => {
            let Query(UploadQuery { hash, base_round, .. }) = Query::try_from_uri(&uri).unwrap();
            let mut base_rounds = node.base_rounds.lock().unwrap();
            base_rounds.push(base_round);
            if base_rounds.len().is_multiple_of(2) {
                return (StatusCode::SERVICE_UNAVAILABLE, Json(ApiError::new(ErrorCode::Busy, "planted")))
                    .into_response();
            }
            let site = "north".parse().unwrap();
            let receipt =
                Receipt { site, round: 7, hash, base_version: 0, size_bytes: 0, received_at_ms: 0, target_round: 7 };
            let status = UploadStatus::Pending;
            Json(Upload { receipt, status, version: None, reason: None, detail: None, previous_round: None })
                .into_response()
        }
        _ => StatusCode::NO_CONTENT.into_response(),
    }
}

fn start_node(authority: &Authority, directory: &TempDir, name: &str) -> (Arc<MockNode>, String) {
    let (node, identity) = (Arc::<MockNode>::default(), Identity::new(Role::Node, name));
    let path = directory.path().join(name);
    let credentials = authority.issue_credentials(&path, &identity, &[], DEFAULT_CERTIFICATE_LIFETIME).unwrap();
    let [listener, relay] = [(); 2].map(|()| bind_listener("127.0.0.1:0".parse().unwrap()).unwrap());
    let [address, relay_address] = [&listener, &relay].map(|listener| listener.local_addr().unwrap());
    let router = Router::new().fallback(answer_request).with_state(node.clone());
    tokio::spawn(axum::serve(TlsListener::new(listener, &credentials), router).into_future());
    let relayed_node = node.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = relay.accept().await {
            let node = relayed_node.clone();
            node.accepted_count.fetch_add(1, Ordering::Relaxed);
            node.open_connection_count.send_modify(|count| *count += 1);
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut stream, &mut TcpStream::connect(address).await.unwrap()).await.ok();
                node.open_connection_count.send_modify(|count| *count -= 1);
            });
        }
    });
    (node, relay_address.to_string())
}

/// Returns a site that knows the fleet's size, and the nodes with the site's own first.
async fn connect_site(directory: &TempDir) -> (Client, [Arc<MockNode>; 3]) {
    let authority = Authority::generate_self_signed().unwrap();
    let nodes = ["a", "b", "c"].map(|name| start_node(&authority, directory, name));
    let (addresses, identity) = (nodes.clone().map(|(_, address)| address), Identity::new(Role::Site, "north"));
    let path = directory.path().join("north");
    let credentials = authority.issue_credentials(&path, &identity, &addresses, DEFAULT_CERTIFICATE_LIFETIME).unwrap();
    let client = Client::new(credentials, ClientOptions::default()).unwrap();
    for _ in 0..2 {
        client.poll_cluster(&PollRequest::default()).await.unwrap();
    }
    let mut nodes = nodes.map(|(node, _)| node);
    nodes.sort_by_key(|node| !node.requests.borrow().iter().any(|(_, version)| *version == Version::HTTP_2));
    nodes.iter().for_each(|node| node.requests.send_modify(Vec::clear));
    (client, nodes)
}

#[tokio::test]
async fn busy_node_is_pinged_on_its_connection_and_keeps_the_site() {
    let directory = TempDir::new().unwrap();
    let (client, nodes) = connect_site(&directory).await;
    let count_connections = || nodes.each_ref().map(|node| node.accepted_count.load(Ordering::Relaxed));
    let connection_counts = count_connections();
    nodes.iter().for_each(|node| *node.awaited_ping_count.lock().unwrap() = 1);
    tokio::time::timeout(TEST_TIMEOUT, client.export_ledger()).await.unwrap().unwrap();
    let expected = ["/v1/ledger", "/v1/ping"].map(|path| (path.to_owned(), Version::HTTP_2));
    assert_eq!(*nodes[0].requests.borrow(), expected);
    assert_eq!(count_connections(), connection_counts);
}

#[tokio::test]
async fn site_leaves_a_paused_node_and_keeps_one_connection() {
    let directory = TempDir::new().unwrap();
    let (client, nodes) = connect_site(&directory).await;
    nodes[0].is_paused.store(true, Ordering::Relaxed);
    client.export_ledger().await.unwrap();
    let has_request = |node: &MockNode, expected| node.requests.borrow().iter().any(|(path, _)| path == expected);
    for node in &nodes {
        let is_serving = !node.is_paused.load(Ordering::Relaxed) && has_request(node, "/v1/ledger");
        assert!(!is_serving || has_request(node, "/v1/ping"), "the failover must follow pings, not a timeout");
        // The pool itself would close an idle connection only after 90 s.
        let mut count = node.open_connection_count.subscribe();
        let closing = count.wait_for(|count| *count == usize::from(is_serving));
        tokio::time::timeout(TEST_TIMEOUT / 2, closing).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn upload_stays_a_patch_after_a_busy_reply() {
    let directory = TempDir::new().unwrap();
    let (client, nodes) = connect_site(&directory).await;
    for round in [7, 8] {
        client.send_upload(&"north".parse().unwrap(), round, vec![round as u8; 1000].into(), false).await.unwrap();
    }
    assert_eq!(nodes[0].base_rounds.lock().unwrap()[1..], [Some(7); 2]);
}
