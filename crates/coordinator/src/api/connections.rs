//! Serves HTTP connections, and closes those of clients that stop sending. `axum::serve` has no such timeouts.

use std::convert::Infallible;
use std::future::pending;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use axum::http::header::CONNECTION;
use axum::http::{Method, Request};
use axum::response::IntoResponse;
use axum::serve::Listener;
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use pessimist_protocol::pki::Role;
use pessimist_protocol::tls::{HTTP2_PROTOCOL, TlsListener};
use pessimist_protocol::wire::ErrorCode;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;
use tower_http::add_extension::AddExtension;
use tower_http::timeout::RequestBodyTimeout;

use super::ApiRouter;
use super::connection_limits::{ConnectionLimits, is_revoked};
use super::connection_socket::SocketGuard;
use super::idle_connections::{IdleConnections, IdleState, RequestGuard};
use super::site_turns::{SiteTurn, compute_descriptor_limit};
use crate::error::Error;

/// The longest time from a response to the end of the next request's headers. Clients drop idle connections after 90 s.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// A request body that delivers no byte for this long fails. The client can resume an upload.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The size limit of a connection's read buffer, which would otherwise grow to 400 kB with the first upload, and stay
/// so.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// The memory that the read buffers of a large fleet's connections share.
const BUFFER_BUDGET_BYTES: usize = 16 << 20;
/// The smallest read buffer that hyper accepts.
const MIN_BUFFER_BYTES: usize = 8 << 10;

/// The most concurrent streams of an HTTP/2 connection. It equals the limit on the connections of a site's key.
const MAX_STREAM_COUNT: u32 = 64;
/// The receive window of an HTTP/2 stream. That of the connection is twice as large, so that an upload which waits for
/// its admission does not block the site's poll.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// How often a connection checks whether a revoked key holds unread replies.
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// The percentages of the descriptors from which a node closes idle connections, lets its sites take turns, and begins
/// no handshake. The rest is for files, Raft and calls to other nodes.
const IDLE_CLOSE_PERCENT: u64 = 85;
const TURN_PERCENT: u64 = 88;
const HANDSHAKE_PERCENT: u64 = 95;

/// What ends a connection from this side, and what its handlers know of it.
#[derive(Default)]
struct ConnectionState {
    idle_state: Option<Arc<IdleState>>,
    _busy_guard: Option<RequestGuard>,
    turn: Option<SiteTurn>,
    socket: SocketGuard,
}

enum Protocol {
    Http1 { buffer_bytes: usize },
    Http2,
}

pub async fn serve_connections(
    listener: TlsListener,
    ApiRouter { router, coordinator, budgets }: ApiRouter,
) -> Infallible {
    let [idle_close_limit, turn_limit, handshake_limit] =
        [IDLE_CLOSE_PERCENT, TURN_PERCENT, HANDSHAKE_PERCENT].map(compute_descriptor_limit);
    let (idle_connections, turns) = (IdleConnections::default(), &coordinator.site_turns);
    let (connections, oldest_turns) = (idle_connections.clone(), turns.clone());
    let mut listener = listener.with_descriptor_limit(handshake_limit, move |handshake_count, is_near_limit| {
        if (connections.count_connections() + handshake_count) as u64 >= idle_close_limit {
            connections.close_oldest_connection();
        }
        // Files and peers can take the descriptors that handshakes need. This client is not authenticated, so it takes
        // nothing from the sites' own share.
        if is_near_limit && oldest_turns.is_nearly_full() {
            oldest_turns.end_oldest_turn();
        }
    });
    let mut limits = ConnectionLimits::default();
    loop {
        let (stream, peer) = listener.accept().await;
        if turns.count_turns() >= turn_limit {
            turns.end_oldest_turn();
        }
        let sharing_count = if peer.certificate.identity.role == Role::Site { limits.count_keys() } else { 1 };
        let buffer_bytes =
            (BUFFER_BUDGET_BYTES / sharing_count.next_power_of_two()).clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
        let protocol = match stream.get_ref().1.alpn_protocol() {
            Some(HTTP2_PROTOCOL) => Protocol::Http2,
            _ => Protocol::Http1 { buffer_bytes },
        };
        // A copy that raced with the closing of its connection would get its node penalized. A site's only connection
        // is idle between two polls, and would be opened again at once.
        let role = peer.certificate.identity.role;
        let idle_state = (role != Role::Node).then(|| idle_connections.add_connection());
        let is_only_connection = role == Role::Site && matches!(protocol, Protocol::Http2);
        let state = ConnectionState {
            _busy_guard: idle_state.as_ref().filter(|_| is_only_connection).map(IdleState::begin_request),
            idle_state,
            turn: (role == Role::Site).then(|| turns.begin_turn()),
            socket: SocketGuard::new(&stream),
        };
        let connection = Box::pin(serve_connection(stream, router.clone(), peer.clone(), protocol, state));
        // The connection is served only after the key's oldest one is aborted, so that no excess one is answered.
        let (start_sender, start_receiver) = tokio::sync::oneshot::channel::<()>();
        let (node, budgets, certificate) = (coordinator.clone(), budgets.clone(), peer.certificate.clone());
        // Any other request of a revoked key ends by itself, and its holder learns the cause.
        let wait_for_revocation = async move {
            while !(budgets.has_queued_read(&certificate) && is_revoked(&node, &certificate)) {
                tokio::time::sleep(REVOCATION_CHECK_INTERVAL).await;
            }
        };
        let task = tokio::spawn(async move {
            start_receiver.await.ok();
            tokio::select! {
                biased;
                _ = connection => {}
                () = tokio::time::sleep(REVOCATION_CHECK_INTERVAL).then(|()| wait_for_revocation) => {}
            }
        });
        limits.add_connection(&coordinator, &peer, task.abort_handle());
        drop(start_sender);
    }
}

async fn serve_connection<Peer: Clone + Send + Sync + 'static>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    peer: Peer,
    protocol: Protocol,
    state: ConnectionState,
) -> hyper::Result<()> {
    let service = RequestBodyTimeout::new(AddExtension::new(router, ConnectInfo(peer)), BODY_IDLE_TIMEOUT);
    let service = TowerToHyperService::new(AddExtension::new(service, state.socket.0.clone()));
    let close_signal = state.turn.as_ref().map_or_else(CancellationToken::new, |turn| turn.end_signal.child_token());
    let service = service_fn(|request: Request<Incoming>| {
        let (guard, close_signal) = (state.idle_state.as_ref().map(IdleState::begin_request), close_signal.clone());
        // These may wait for seconds, and can be cancelled at any point.
        let may_wait = request.method() == Method::GET || request.uri().path() == "/v1/poll";
        let end_signal = state.turn.as_ref().filter(|_| may_wait).map(|turn| turn.end_signal.clone());
        let reply = service.call(request);
        async move {
            let _guard = guard;
            let Ok(response) = match end_signal {
                Some(signal) => signal.run_until_cancelled(reply).await.unwrap_or_else(|| {
                    let message = "the node has more sites than open files, so they take turns; repeat the request";
                    Ok(Error::new(ErrorCode::Busy, message).into_response())
                }),
                None => reply.await,
            };
            // HTTP/2 ignores the header by itself.
            if response.headers().contains_key(CONNECTION) {
                close_signal.cancel();
            }
            Ok::<_, Infallible>(response)
        }
    });
    let wait_for_close_signal = close_signal.run_until_cancelled(async {
        match &state.idle_state {
            Some(idle_state) => idle_state.wait_for_close_signal().await,
            None => pending().await,
        }
    });
    let stream = TokioIo::new(stream);
    match protocol {
        Protocol::Http1 { buffer_bytes } => {
            let connection = http1::Builder::new()
                .timer(TokioTimer::new())
                .max_buf_size(buffer_bytes)
                .header_read_timeout(HEADER_TIMEOUT)
                .serve_connection(stream, service);
            run_connection(connection, wait_for_close_signal, |connection| connection.graceful_shutdown()).await
        }
        Protocol::Http2 => {
            let mut builder = http2::Builder::new(TokioExecutor::new());
            // Flow control hides a client that has stopped reading from `TCP_USER_TIMEOUT`, but not from a ping.
            let connection = builder
                .timer(TokioTimer::new())
                .keep_alive_interval(HEADER_TIMEOUT / 2)
                .keep_alive_timeout(HEADER_TIMEOUT / 2)
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(2 * STREAM_WINDOW_BYTES)
                .max_concurrent_streams(MAX_STREAM_COUNT)
                .serve_connection(stream, service);
            run_connection(connection, wait_for_close_signal, |connection| connection.graceful_shutdown()).await
        }
    }
}

/// After the close signal, `start_shutdown` lets the responses in progress finish.
async fn run_connection<Connection: Future>(
    connection: Connection,
    close_signal: impl Future,
    start_shutdown: impl FnOnce(Pin<&mut Connection>),
) -> Connection::Output {
    let mut connection = pin!(connection);
    tokio::select! {
        biased;
        result = &mut connection => return result,
        _ = close_signal => start_shutdown(connection.as_mut()),
    }
    connection.await
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    const HANDLER_DURATION: Duration = Duration::from_secs(500);

    #[tokio::test(start_paused = true)]
    async fn idle_and_stalled_connections_close_but_a_slow_handler_finishes() {
        for (request, expected_response, expected_duration) in [
            ("", "", HEADER_TIMEOUT),
            ("POST / HTTP/1.1\r\nContent-", "", HEADER_TIMEOUT),
            ("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\na", "HTTP/1.1 400", BODY_IDLE_TIMEOUT),
            ("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\nab", "HTTP/1.1 200", HANDLER_DURATION + HEADER_TIMEOUT),
        ] {
            let (mut client, server) = tokio::io::duplex(1024);
            let router = Router::new().route("/", post(async |_: String| sleep(HANDLER_DURATION).await));
            tokio::spawn(serve_connection(
                server,
                router,
                (),
                Protocol::Http1 { buffer_bytes: MIN_BUFFER_BYTES },
                ConnectionState::default(),
            ));
            let (start, mut response) = (Instant::now(), String::new());
            client.write_all(request.as_bytes()).await.unwrap();
            timeout(2 * HANDLER_DURATION, client.read_to_string(&mut response)).await.unwrap().unwrap();
            assert!(response.starts_with(expected_response), "{request:?}: {response:?}");
            assert_eq!(start.elapsed().as_secs(), expected_duration.as_secs(), "{request:?}");
        }
    }
}
