//! The client and the TLS listener against small mock nodes on loopback.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{ConnectInfo, Query};
use axum::http::{StatusCode, Uri};
use axum::routing::{get, put};
use axum::{Json, Router};
use bytes::Bytes;
use futures::StreamExt;
use pessimist_protocol::pki::{
    Authority, CertificateInfo, Credentials, DEFAULT_CERTIFICATE_LIFETIME, EnrolmentToken, Generation, Identity, Role,
    Root, SigningRequest, load_or_create_key,
};
use pessimist_protocol::tls::{Peer, TlsListener, bind_listener};
use pessimist_protocol::wire::{ApiError, ErrorCode, PollRequest, SiteView, TransferStatus, UploadQuery};
use pessimist_protocol::{Client, ClientError, ClientOptions};
use pessimist_types::{Hash, Receipt, Upload, UploadStatus};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

struct Cluster {
    authority: Authority,
    directory: TempDir,
}

impl Cluster {
    fn new() -> Self {
        let (directory, (root, authority)) = (TempDir::new().unwrap(), Root::generate_cluster().unwrap());
        root.save_files(&directory.path().join("root")).unwrap();
        Self { authority, directory }
    }

    fn create_successor(&self) -> Authority {
        self.authority.generate_successor(&self.directory.path().join("root")).unwrap().1
    }

    fn issue_credentials(&self, role: Role, addresses: &[String], lifetime: Duration) -> Credentials {
        let directory = self.directory.path().join(role.as_str());
        self.authority.issue_credentials(&directory, &Identity::new(role, "north"), addresses, lifetime).unwrap()
    }

    fn start_server(&self, role: Role, router: Router) -> String {
        let (listener, address) = bind_loopback();
        let listener = TlsListener::new(listener, &self.issue_credentials(role, &[], DEFAULT_CERTIFICATE_LIFETIME));
        tokio::spawn(axum::serve(listener, router.into_make_service_with_connect_info::<Peer>()).into_future());
        address
    }

    fn create_client(&self, addresses: &[String]) -> Client {
        let credentials = self.issue_credentials(Role::Site, addresses, DEFAULT_CERTIFICATE_LIFETIME);
        Client::new(credentials, ClientOptions::default()).unwrap()
    }
}

fn bind_loopback() -> (TcpListener, String) {
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

fn find_closed_address() -> String {
    bind_loopback().1
}

/// Answers `export_ledger` with the caller's identity and the expiry of its certificate.
fn create_echo_router() -> Router {
    let describe_peer = async |ConnectInfo(peer): ConnectInfo<Peer>| {
        format!("{} {}", peer.certificate.identity, peer.certificate.not_after)
    };
    Router::new().route("/v1/ledger", get(describe_peer))
}

fn create_error_router(code: ErrorCode) -> Router {
    let status = StatusCode::from_u16(code.get_http_status()).unwrap();
    Router::new().fallback(async move || (status, Json(ApiError::new(code, "planted"))))
}

async fn describe_failure(client: &Client, address: &str) -> String {
    client.pin_address(address).export_ledger().await.unwrap_err().to_string()
}

#[tokio::test]
async fn call_fails_over_past_dead_paused_and_unavailable_nodes() {
    let cluster = Cluster::new();
    let (_paused_listener, paused_address) = bind_loopback();
    let unavailable_address = cluster.start_server(Role::Node, create_error_router(ErrorCode::Unavailable));
    // The healthy node refuses its first request, so that the client must try all others before it succeeds.
    let request_count = Arc::new(AtomicUsize::new(0));
    let answer_second_request = async move || match request_count.fetch_add(1, Ordering::Relaxed) {
        0 => (StatusCode::SERVICE_UNAVAILABLE, ""),
        _ => (StatusCode::OK, "ledger"),
    };
    let healthy_address =
        cluster.start_server(Role::Node, Router::new().route("/v1/ledger", get(answer_second_request)));
    let client = cluster.create_client(&[find_closed_address(), paused_address, unavailable_address, healthy_address]);
    assert_eq!(client.export_ledger().await.unwrap(), b"ledger");
}

#[tokio::test]
async fn failover_skips_a_second_node_that_answers_no_ping() {
    let cluster = Cluster::new();
    // The first two nodes that the client contacts are unreachable, whichever it prefers.
    let (contacted, request_count) = (Arc::new(Mutex::new(Vec::new())), Arc::new(AtomicUsize::new(0)));
    let addresses = [0, 1, 2, 3, 4].map(|index| {
        let (contacted, request_count) = (contacted.clone(), request_count.clone());
        let answer_request = async move |uri: Uri| {
            if uri.path() == "/v1/status" {
                contacted.lock().unwrap().push(index);
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            request_count.fetch_add((uri.path() == "/v1/ledger").into(), Ordering::Relaxed);
            if contacted.lock().unwrap()[..2].contains(&index) {
                std::future::pending::<()>().await;
            }
            StatusCode::OK
        };
        cluster.start_server(Role::Node, Router::new().fallback(answer_request))
    });
    let credentials = cluster.issue_credentials(Role::Site, &addresses, DEFAULT_CERTIFICATE_LIFETIME);
    let client = Client::new(credentials, ClientOptions { proxy: None, retry_timeout: Duration::ZERO }).unwrap();
    client.get_status().await.unwrap_err();
    client.export_ledger().await.unwrap();
    assert_eq!(request_count.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn long_poll_leaves_a_node_that_stalled_another_request() {
    let cluster = Cluster::new();
    // The node that the client prefers is unreachable.
    let unreachable_index = Arc::new(std::sync::OnceLock::new());
    let addresses = [0, 1].map(|index| {
        let unreachable_index = unreachable_index.clone();
        let answer_request = async move || {
            if *unreachable_index.get_or_init(|| index) == index {
                std::future::pending::<()>().await;
            }
            Json(SiteView::default())
        };
        cluster.start_server(Role::Node, Router::new().fallback(answer_request))
    });
    let (client, request) =
        (cluster.create_client(&addresses), PollRequest { wait_ms: 3_600_000, ..Default::default() });
    let calls = async { tokio::try_join!(client.poll_cluster(&request), client.export_ledger()) };
    tokio::time::timeout(Duration::from_secs(120), calls).await.unwrap().unwrap();
}

#[tokio::test]
async fn slow_reply_of_a_live_node_is_not_abandoned() {
    let cluster = Cluster::new();
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let answer_slowly = async move || {
        counter.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_secs(4)).await;
    };
    let router = Router::new().route("/v1/ledger", get(answer_slowly));
    let addresses = [router.clone(), router].map(|router| cluster.start_server(Role::Node, router));
    cluster.create_client(&addresses).export_ledger().await.unwrap();
    assert_eq!(request_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn busy_node_is_asked_again_beyond_the_retry_timeout() {
    let cluster = Cluster::new();
    let request_count = Arc::new(AtomicUsize::new(0));
    let answer_fourth_request = async move || match request_count.fetch_add(1, Ordering::Relaxed) {
        0..3 => Err((StatusCode::SERVICE_UNAVAILABLE, Json(ApiError::new(ErrorCode::Busy, "planted")))),
        _ => Ok("ledger"),
    };
    let address = cluster.start_server(Role::Node, Router::new().route("/v1/ledger", get(answer_fourth_request)));
    let client = cluster.create_client(std::slice::from_ref(&address)).pin_address(&address);
    assert_eq!(client.export_ledger().await.unwrap(), b"ledger");
}

#[tokio::test]
async fn final_refusal_is_returned_with_its_code() {
    let cluster = Cluster::new();
    let client =
        cluster.create_client(&[cluster.start_server(Role::Node, create_error_router(ErrorCode::SiteRevoked))]);
    let result = client.export_ledger().await;
    assert!(matches!(result, Err(ClientError::Refused(ApiError { code: ErrorCode::SiteRevoked, .. }))));
}

#[tokio::test]
async fn interrupted_upload_resumes_and_acknowledged_upload_is_not_sent_again() {
    let contents: Bytes = (0..1_000_000u32).map(|index| (index % 251) as u8).collect();
    let (site, hash) = ("north".parse().unwrap(), Hash::digest_bytes(&contents));
    let receipt = Receipt { site, round: 1, hash, base_version: 0, size_bytes: 0, received_at_ms: 0, target_round: 1 };
    let status = UploadStatus::Pending;
    let upload = Upload { receipt, status, version: None, reason: None, detail: None, previous_round: None };
    let (received, offsets) = (Arc::new(Mutex::new(Vec::new())), Arc::new(Mutex::new(Vec::new())));

    // The first transfer is cut after a third. The second is complete, but its acknowledgement is lost.
    let (stored, seen_offsets) = (received.clone(), offsets.clone());
    let receive_upload = async move |Query(query): Query<UploadQuery>, body: Body| {
        seen_offsets.lock().unwrap().push(query.offset);
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = chunks.next().await {
            stored.lock().unwrap().extend_from_slice(&chunk.unwrap());
        }
        if query.offset == 0 {
            stored.lock().unwrap().truncate(333_333);
        }
        StatusCode::SERVICE_UNAVAILABLE
    };
    let (stored, recorded) = (received.clone(), upload.clone());
    let describe_transfer = async move || {
        let stored = stored.lock().unwrap();
        let upload = (Hash::digest_bytes(&stored) == hash).then_some(recorded);
        Json(TransferStatus { received_bytes: stored.len() as u64, upload })
    };
    let router = Router::new()
        .route("/v1/sites/north/uploads/1", put(receive_upload))
        .route("/v1/sites/north/uploads/1/transfer", get(describe_transfer));
    let cluster = Cluster::new();
    let client = cluster.create_client(&[cluster.start_server(Role::Node, router)]);

    assert_eq!(client.send_upload(&upload.receipt.site, 1, contents.clone(), false).await.unwrap(), upload);
    assert_eq!(*offsets.lock().unwrap(), [0, 333_333]);
    assert!(*received.lock().unwrap() == contents);
}

#[tokio::test]
async fn connection_failures_name_the_cause_and_the_remedy() {
    let (cluster, other_cluster) = (Cluster::new(), Cluster::new());
    let address = cluster.start_server(Role::Node, create_echo_router());
    let client = cluster.create_client(std::slice::from_ref(&address));
    let (plain_listener, plain_address) = bind_loopback();
    tokio::spawn(axum::serve(plain_listener, Router::new()).into_future());

    for (address, expected) in [
        (find_closed_address(), "connection refused; check that `pessimist coordinator` runs there"),
        (other_cluster.start_server(Role::Node, create_echo_router()), "not a replica of this cluster"),
        (cluster.start_server(Role::Operator, create_echo_router()), "not a replica of this cluster"),
        (plain_address, "does not speak TLS"),
        ("127.0.0.1:port".into(), "invalid address"),
    ] {
        let message = describe_failure(&client, &address).await;
        assert!(message.contains(expected), "{message}");
    }

    let credentials = cluster.issue_credentials(Role::Site, std::slice::from_ref(&address), Duration::from_secs(1));
    tokio::time::sleep(Duration::from_millis(2100)).await;
    let message = describe_failure(&Client::new(credentials, ClientOptions::default()).unwrap(), &address).await;
    assert!(message.contains("certificate of site north expired") && message.contains("pessimist enrol"), "{message}");

    let foreign_directory = other_cluster.directory.path().join("site");
    other_cluster.create_client(std::slice::from_ref(&address));
    std::fs::write(foreign_directory.join("ca.pem"), cluster.authority.get_certificate_pem()).unwrap();
    let foreign_client =
        Client::new(Credentials::load_directory(&foreign_directory).unwrap(), ClientOptions::default()).unwrap();
    let message = describe_failure(&foreign_client, &address).await;
    assert!(message.contains("is from another cluster"), "{message}");
}

#[tokio::test]
async fn installed_certificate_is_presented_without_a_new_client() {
    let cluster = Cluster::new();
    let addresses = [(); 2].map(|()| cluster.start_server(Role::Node, create_echo_router()));
    let client = cluster.create_client(&addresses);
    let old = client.get_credentials().get_certificate_info();
    let fetch_description = async |address| client.pin_address(address).export_ledger().await.unwrap();
    assert_eq!(fetch_description(&addresses[0]).await, format!("site north {}", old.not_after).as_bytes());

    tokio::time::sleep(Duration::from_millis(1100)).await;
    client.get_credentials().install_certificate(&cluster.authority.renew_certificate(&old).unwrap()).unwrap();
    let new = Credentials::load_directory(&cluster.directory.path().join("site")).unwrap().get_certificate_info();
    assert!(new.not_after > old.not_after);
    assert_eq!((new.key_hash, new.get_lifetime()), (old.key_hash, DEFAULT_CERTIFICATE_LIFETIME));
    assert_eq!(fetch_description(&addresses[1]).await, format!("site north {}", new.not_after).as_bytes());
}

#[tokio::test]
async fn site_accepts_a_node_after_many_rotations_but_not_one_of_a_replaced_authority() {
    let mut cluster = Cluster::new();
    let first_address = cluster.start_server(Role::Node, create_echo_router());
    let client = cluster.create_client(std::slice::from_ref(&first_address));
    let mut other_cluster = Cluster::new();
    let (_, forged) =
        Root::generate_after(Some(&cluster.authority), Generation { epoch: 9, rotation: 9 }, None).unwrap();
    let forged_address = Cluster { authority: forged, ..Cluster::new() }.start_server(Role::Node, create_echo_router());
    let mut sibling_cluster = Cluster::new();
    for _ in 0..20 {
        other_cluster.authority = other_cluster.create_successor();
        (sibling_cluster.authority, cluster.authority) = (cluster.create_successor(), cluster.create_successor());
    }
    let [address, other_address, sibling_address] = [&cluster, &other_cluster, &sibling_cluster]
        .map(|cluster| cluster.start_server(Role::Node, create_echo_router()));
    let credentials = client.get_credentials();
    for address in [other_address, forged_address] {
        assert!(describe_failure(&client, &address).await.contains("not a replica of this cluster"));
    }
    assert!(!credentials.is_renewal_due());
    client.pin_address(&address).export_ledger().await.unwrap();
    assert!(credentials.is_renewal_due());

    let renewal = cluster.authority.renew_certificate(&credentials.get_certificate_info()).unwrap();
    credentials.install_certificate(&renewal).unwrap();
    for address in [first_address, sibling_address] {
        assert!(describe_failure(&client, &address).await.contains("not a replica of this cluster"));
    }
}

#[tokio::test]
async fn handshake_fits_after_more_rotations_than_a_chain_can_hold() {
    let (mut cluster, mut clients) = (Cluster::new(), Vec::new());
    for rotation_count in [200, 150] {
        for _ in 0..rotation_count {
            cluster.authority = cluster.create_successor();
        }
        clients.push(cluster.create_client(&[find_closed_address()]));
    }
    let address = cluster.start_server(Role::Node, create_echo_router());
    for client in clients {
        client.pin_address(&address).export_ledger().await.unwrap();
    }
}

#[test]
fn certificate_for_another_key_is_not_installed() {
    let cluster = Cluster::new();
    let credentials = cluster.issue_credentials(Role::Site, &[], DEFAULT_CERTIFICATE_LIFETIME);
    let key_pem = load_or_create_key(&cluster.directory.path().join("other")).unwrap();
    let request = SigningRequest::from_pem(&SigningRequest::create_pem(&key_pem).unwrap()).unwrap();
    let identity = credentials.get_identity();
    let certificate = cluster.authority.sign_request(&identity, &request, DEFAULT_CERTIFICATE_LIFETIME).unwrap();
    assert_ne!(CertificateInfo::from_pem(&certificate).unwrap().key_hash, credentials.get_certificate_info().key_hash);
    assert!(credentials.install_certificate(&certificate).is_err());
    Credentials::load_directory(&cluster.directory.path().join("site")).unwrap();
}

#[test]
fn token_survives_line_wrapping_but_not_truncation() {
    let token =
        EnrolmentToken::issue_for_site(&Cluster::new().authority, "Väst 1", vec![], Duration::from_secs(60), [0; 32]);
    let text = token.unwrap().encode_text();
    let wrapped = EnrolmentToken::decode_text(&format!(" {}\r\n{}\n", &text[..70], &text[70..])).unwrap();
    assert_eq!(Credentials::from_token(&wrapped).unwrap().get_identity(), Identity::new(Role::Enrolment, "Väst 1"));
    let error = EnrolmentToken::decode_text(&text[..text.len() - 8]).err().unwrap();
    assert!(error.to_string().contains("truncated"));
}

#[test]
fn authority_with_another_key_is_refused() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    cluster.authority.save_files(cluster.directory.path()).unwrap();
    Authority::load_directory(cluster.directory.path()).unwrap();
    std::fs::write(cluster.directory.path().join("ca.pem"), other.authority.get_certificate_pem()).unwrap();
    assert!(
        Authority::load_directory(cluster.directory.path())
            .err()
            .unwrap()
            .to_string()
            .contains("not the key of ca.pem")
    );
}

#[tokio::test]
async fn node_name_cannot_change_the_route() {
    let cluster = Cluster::new();
    let client = cluster.create_client(&[cluster.start_server(Role::Node, Router::new().fallback(async || "{}"))]);
    client.remove_node("a").await.unwrap();
    for name in ["a?b", "a#b", "..", "a/b", "%61"] {
        assert!(matches!(client.remove_node(name).await, Err(ClientError::Configuration(_))), "{name}");
    }
}

/// Returns a client whose proxy gives `reply` to every request, and the number of logins that the proxy received.
fn create_refused_client(cluster: &Cluster, reply: &'static str) -> (Client, Arc<AtomicUsize>) {
    let (listener, proxy_address) = bind_loopback();
    let login_count = Arc::new(AtomicUsize::new(0));
    let counter = login_count.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = String::new();
            while !request.ends_with("\r\n\r\n") {
                request.push(stream.read_u8().await.unwrap().to_ascii_lowercase().into());
            }
            assert!(request.starts_with("connect 127.0.0.1:"), "{request}");
            counter.fetch_add(request.contains("proxy-authorization").into(), Ordering::Relaxed);
            stream.write_all(format!("HTTP/1.1 {reply}\r\nContent-Length: 0\r\n\r\n").as_bytes()).await.unwrap();
        }
    });
    let addresses = [(); 3].map(|()| cluster.start_server(Role::Node, create_echo_router()));
    let credentials = cluster.issue_credentials(Role::Site, &addresses, DEFAULT_CERTIFICATE_LIFETIME);
    let options =
        ClientOptions { proxy: Some(format!("http://plant:secret@{proxy_address}")), retry_timeout: Duration::ZERO };
    (Client::new(credentials, options).unwrap(), login_count)
}

#[tokio::test]
async fn proxy_refusals_name_their_cause() {
    for (reply, expected) in [
        ("407 Login\r\nProxy-Authenticate: NTLM\r\nProxy-Authenticate: Negotiate", "offers only NTLM, Negotiate"),
        ("407 Login\r\nProxy-Authenticate: NTLM, Basic realm=\"plant\"", "refused the user and password"),
        ("403 Forbidden", "the proxy forbids the connection (HTTP 403"),
        ("502 Bad Gateway", "the proxy cannot reach this replica (HTTP 502"),
    ] {
        let message = create_refused_client(&Cluster::new(), reply).0.export_ledger().await.unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains("secret"), "{message}");
    }
}

#[tokio::test]
async fn refused_login_is_not_repeated_for_other_addresses_or_calls() {
    let (client, login_count) = create_refused_client(&Cluster::new(), "407 Login\r\nProxy-Authenticate: Basic");
    for _ in 0..5 {
        assert!(matches!(client.export_ledger().await, Err(ClientError::Misconfigured(_))));
    }
    assert_eq!(login_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn call_to_an_unreachable_node_fails_over_to_one_that_returns_later() {
    let cluster = Cluster::new();
    let ((_unreachable_listener, unreachable_address), (listener, address)) = (bind_loopback(), bind_loopback());
    let node_credentials = cluster.issue_credentials(Role::Node, &[], DEFAULT_CERTIFICATE_LIFETIME);
    let credentials =
        cluster.issue_credentials(Role::Operator, &[unreachable_address, address], DEFAULT_CERTIFICATE_LIFETIME);
    let ping_count = Arc::new(AtomicUsize::new(0));
    let counter = ping_count.clone();
    tokio::spawn(async move {
        // These include the first ping, whichever node the client prefers.
        for _ in 0..2 {
            drop(listener.accept().await.unwrap());
        }
        let router =
            create_echo_router().route("/v1/ping", get(async move || _ = counter.fetch_add(1, Ordering::Relaxed)));
        axum::serve(TlsListener::new(listener, &node_credentials), router.into_make_service_with_connect_info::<Peer>())
            .await
    });
    Client::new(credentials, ClientOptions::default()).unwrap().export_ledger().await.unwrap();
    assert!(ping_count.load(Ordering::Relaxed) >= 5, "the failover must follow a ping series, not a timeout");
}
