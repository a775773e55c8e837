//! Health probes over plain HTTP, for a service manager or a load balancer that has no certificate.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::tls::bind_listener;

/// The most open probe connections. A further one closes the oldest, so idle ones can neither block a probe nor exhaust
/// the descriptors.
const MAX_CONNECTION_COUNT: usize = 32;

/// It is empty without a `probe_listen_address`.
pub struct ProbeListener(Option<TcpListener>);

impl ProbeListener {
    pub fn bind_address(address: Option<SocketAddr>) -> io::Result<Self> {
        let bind_socket = |address| {
            bind_listener(address).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot listen on probe_listen_address {address}: {error}"))
            })
        };
        address.map(bind_socket).transpose().map(Self)
    }

    /// `/livez` always answers 200. `/readyz` answers 503 with the result of `find_problem`, if it has one.
    pub async fn serve_probes(self, find_problem: impl Fn() -> Option<String> + Send + Sync + 'static) -> Infallible {
        let Some(mut listener) = self.0 else { return std::future::pending().await };
        let find_problem = Arc::new(find_problem);
        let check_readiness = async move || match find_problem() {
            Some(problem) => (StatusCode::SERVICE_UNAVAILABLE, problem + "\n"),
            None => (StatusCode::OK, "ok\n".into()),
        };
        let router = Router::new().route("/livez", get("ok\n")).route("/readyz", get(check_readiness));
        let mut connections = VecDeque::new();
        loop {
            let (stream, _) = Listener::accept(&mut listener).await;
            let service = TowerToHyperService::new(router.clone());
            let connection = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
            connections.push_front(AbortOnDropHandle::new(tokio::spawn(connection)));
            connections.retain(|task| !task.is_finished());
            connections.truncate(MAX_CONNECTION_COUNT);
        }
    }
}
