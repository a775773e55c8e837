//! Serves HTTP connections, and closes those of clients that stop sending. `axum::serve` has no such timeouts.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use axum::serve::Listener;
use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use pessimist_protocol::pki::Role;
use pessimist_protocol::tls::TlsListener;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tower_http::add_extension::AddExtension;
use tower_http::timeout::RequestBodyTimeout;

use super::ApiRouter;
use super::connection_limits::ConnectionLimits;
use super::idle_connections::{IdleConnections, IdleState};

/// From the last response to the end of the next request's headers. Clients drop idle connections sooner, after 90 s.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// A request body that delivers no byte for this long fails. The client can resume an upload.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A connection keeps its read buffer, which would otherwise grow to 400 kB with the first upload.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// The buffers of a large fleet's sites shrink to share this memory, down to hyper's minimum.
const BUFFER_BUDGET_BYTES: usize = 16 << 20;
const MIN_BUFFER_BYTES: usize = 8 << 10;

pub async fn serve_connections(listener: TlsListener, ApiRouter { router, coordinator }: ApiRouter) -> Infallible {
    // The last 5% of the descriptors are for files, Raft and calls to other nodes, whose failure would stop the rounds.
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let idle_connections = IdleConnections::default();
    let connections = idle_connections.clone();
    let mut listener = listener.with_descriptor_limit(descriptor_limit / 20 * 19, move |handshake_count| {
        if (connections.count_connections() + handshake_count) as u64 >= descriptor_limit / 20 * 17 {
            connections.close_oldest_connection();
        }
    });
    let mut limits = ConnectionLimits::default();
    loop {
        let (stream, peer) = listener.accept().await;
        let sharing_count = if peer.certificate.identity.role == Role::Site { limits.count_keys() } else { 1 };
        let buffer_bytes =
            (BUFFER_BUDGET_BYTES / sharing_count.next_power_of_two()).clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
        // A copy that raced with the closing of its connection would get its node penalized.
        let idle_state = (peer.certificate.identity.role != Role::Node).then(|| idle_connections.add_connection());
        let connection = serve_connection(stream, router.clone(), peer.clone(), buffer_bytes, idle_state);
        // The connection is served only after the key's oldest one is aborted, so that no excess one is answered.
        let (start_sender, start_receiver) = tokio::sync::oneshot::channel::<()>();
        let task = tokio::spawn(start_receiver.then(|_| connection));
        limits.add_connection(&coordinator, &peer, task.abort_handle());
        drop(start_sender);
    }
}

async fn serve_connection<Peer: Clone + Send + Sync + 'static>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    peer: Peer,
    buffer_bytes: usize,
    idle_state: Option<IdleState>,
) -> hyper::Result<()> {
    let service = RequestBodyTimeout::new(AddExtension::new(router, ConnectInfo(peer)), BODY_IDLE_TIMEOUT);
    let (service, idle_state) = (TowerToHyperService::new(service), idle_state.map(Arc::new));
    let serve_request = |request| {
        let idle_state = idle_state.clone().inspect(|state| state.set_idle(false));
        service.call(request).inspect(move |_| idle_state.into_iter().for_each(|state| state.set_idle(true)))
    };
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .max_buf_size(buffer_bytes)
        .header_read_timeout(HEADER_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service_fn(serve_request));
    let mut connection = pin!(connection);
    if let Some(state) = &idle_state {
        tokio::select! {
            biased;
            result = &mut connection => return result,
            // A response that is still being sent is completed first.
            () = state.wait_for_close_signal() => connection.as_mut().graceful_shutdown(),
        }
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
            tokio::spawn(serve_connection(server, router, (), MIN_BUFFER_BYTES, None));
            let (start, mut response) = (Instant::now(), String::new());
            client.write_all(request.as_bytes()).await.unwrap();
            timeout(2 * HANDLER_DURATION, client.read_to_string(&mut response)).await.unwrap().unwrap();
            assert!(response.starts_with(expected_response), "{request:?}: {response:?}");
            assert_eq!(start.elapsed().as_secs(), expected_duration.as_secs(), "{request:?}");
        }
    }
}
