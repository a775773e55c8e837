//! Lets a handler see when its reply has reached the client. A write returns long before that.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pessimist_protocol::tls::count_queued_bytes;

/// The time between two samples of the socket. The first one also gives the connection time to write the reply.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// The socket of a request's connection, until that is closed. Clones share it.
#[derive(Clone, Default)]
pub struct ConnectionSocket(Arc<Mutex<Option<RawFd>>>);

/// Must be dropped with the connection, since another one reuses the descriptor.
#[derive(Default)]
pub struct SocketGuard(pub ConnectionSocket);

impl SocketGuard {
    pub fn new(socket: &impl AsRawFd) -> Self {
        Self(ConnectionSocket(Arc::new(Mutex::new(Some(socket.as_raw_fd())))))
    }
}

impl Drop for SocketGuard {
    fn drop(&mut self) {
        self.0.0.lock().take();
    }
}

impl ConnectionSocket {
    /// Returns once the client's machine has acknowledged every byte, or the connection is closed.
    pub async fn wait_for_delivery(&self) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            if self.0.lock().as_ref().map_or(0, count_queued_bytes) == 0 {
                return;
            }
        }
    }
}
