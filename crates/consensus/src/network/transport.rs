//! The client side of the transport.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use openraft::raft::SnapshotResponse;
use pessimist_ledger::NodeId;
use pessimist_protocol::pki::{Credentials, NODE_SERVER_NAME};
use pessimist_protocol::tls::count_queued_bytes;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::connection::{Connection, encode_message};
use super::message::{Call, Envelope, NodeReport, Request};
use super::send_progress::{MIN_WATCHED_BYTES, wait_for_stall};
use crate::storage::{LedgerView, RuntimeRecord, StagedLedger};
use crate::types::{Identity, SnapshotMeta, TypeConfig, Vote};
use crate::{Error, Peer};

/// How long a client reuses an idle connection. The server closes one after twice this time.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout of `GetReport`. It covers a new connection's three round trips at the highest latency that the lease
/// tolerates.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of a ledger transfer's reply. It covers a read barrier before a download, and the fsync of a large
/// snapshot.
const TRANSFER_REPLY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the receiver of a snapshot may take to accept the transfer.
const TRANSFER_START_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Transport {
    /// The factor on the timeouts of calls and of Raft, which `latency` sets.
    pub timeout_factor: watch::Sender<u32>,
    connector: TlsConnector,
    credentials: Credentials,
    /// The Raft address and the runtime record of the node that sends the requests.
    sender: Option<(String, Arc<RuntimeRecord>)>,
    idle_connections: Mutex<HashMap<String, Vec<(Instant, Connection)>>>,
    /// Addresses that nodes reported themselves. They override the membership, which a moved node can only update
    /// after an election that may need its vote.
    announced_addresses: Mutex<HashMap<NodeId, String>>,
    #[cfg(test)]
    pub faults: crate::tests::NetworkFaults,
}

impl Transport {
    pub fn new(credentials: &Credentials, sender: Option<(String, Arc<RuntimeRecord>)>) -> Self {
        Self {
            timeout_factor: watch::Sender::new(1),
            sender,
            credentials: credentials.clone(),
            connector: Arc::new(pessimist_protocol::tls::create_client_config(credentials)).into(),
            idle_connections: Mutex::default(),
            announced_addresses: Mutex::default(),
            #[cfg(test)]
            faults: Default::default(),
        }
    }

    pub fn scale_timeout(&self, duration: Duration) -> Duration {
        duration.saturating_mul(*self.timeout_factor.borrow())
    }

    pub fn record_address(&self, id: NodeId, peer: &Peer) {
        self.announced_addresses.lock().expect("no holder panics").insert(id, peer.consensus_address.clone());
    }

    pub fn get_address(&self, id: NodeId, peer: &Peer) -> String {
        self.announced_addresses.lock().expect("no holder panics").get(&id).unwrap_or(&peer.consensus_address).clone()
    }

    async fn get_connection(&self, address: &str) -> io::Result<Connection> {
        if let Some(connections) = self.idle_connections.lock().expect("no holder panics").get_mut(address) {
            connections.retain(|(idle_since, connection)| {
                idle_since.elapsed() < IDLE_TIMEOUT && !connection.is_revoked(&self.credentials)
            });
            if let Some((_, connection)) = connections.pop() {
                return Ok(connection);
            }
        }
        #[cfg(test)]
        self.faults.wait_for_round_trips(2).await;
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let server_name = NODE_SERVER_NAME.try_into().expect("the constant is a DNS name");
        Ok(Connection::new(self.connector.connect(server_name, stream).await?))
    }

    fn encode_request(&self, request: &Request) -> Vec<u8> {
        let (sender_address, record) = self.sender.clone().unzip();
        let (sender, known_generations) = record
            .map(|record| {
                record.read_state(|state| ((state.node_id, state.generation), state.known_generations.clone()))
            })
            .unzip();
        let known_generations = known_generations.unwrap_or_default();
        encode_message(&Envelope { sender_address, request, sender, known_generations })
    }

    /// Returns the connection with the reply. A cancelled exchange closes its connection.
    async fn exchange_messages<T: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        duration: Duration,
    ) -> io::Result<(Connection, Result<T, Error>)> {
        let message = self.encode_request(request);
        let watched_socket = OnceLock::new();
        let is_large = message.len() >= MIN_WATCHED_BYTES;
        let exchange = async {
            #[cfg(test)]
            self.faults.wait_until_request_passes(address).await;
            let mut connection = self.get_connection(address).await?;
            if is_large {
                watched_socket.set(connection.clone_socket()?).ok();
            }
            connection.send_encoded(message).await?;
            let reply = connection.receive_message().await?;
            #[cfg(test)]
            self.faults.wait_until_reply_passes(address).await;
            Ok((connection, reply))
        };
        let result = tokio::select! {
            biased;
            result = exchange => Some(result),
            () = sleep(duration), if !is_large => None,
            () = wait_for_stall(duration, || watched_socket.get().map_or(0, count_queued_bytes)), if is_large => None,
        };
        result.ok_or(io::ErrorKind::TimedOut)?.inspect_err(|_| {
            // After a restart of the peer, the other connections to it are broken too.
            self.idle_connections.lock().expect("no holder panics").remove(address);
        })
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        duration: Duration,
    ) -> io::Result<Result<T, Error>> {
        let (connection, reply) = self.exchange_messages(address, request, duration).await?;
        let mut idle_connections = self.idle_connections.lock().expect("no holder panics");
        idle_connections.entry(address.into()).or_default().push((Instant::now(), connection));
        Ok(reply)
    }

    pub async fn send_call<T: DeserializeOwned>(
        &self,
        address: &str,
        target: Identity,
        call: Call,
        duration: Duration,
    ) -> Result<T, Error> {
        let result = self.send_request(address, &Request::Call { target, call }, self.scale_timeout(duration)).await;
        result.map_err(|error| describe_error(address, &error))?
    }

    pub async fn fetch_report(&self, address: &str) -> io::Result<NodeReport> {
        let reply =
            self.send_request::<NodeReport>(address, &Request::GetReport, self.scale_timeout(REPORT_TIMEOUT)).await?;
        let report = reply.map_err(io::Error::other)?;
        let is_superseded = self.sender.as_ref().zip(report.generation).is_some_and(|((_, record), generation)| {
            record.read_state(|state| state.has_later_generation(report.node_id, generation))
        });
        if !is_superseded {
            self.record_address(report.node_id, &report.peer);
        }
        Ok(report)
    }

    /// Tells whether the node answers within `duration`, which is not scaled.
    pub async fn send_probe(&self, address: &str, duration: Duration) -> bool {
        self.send_request::<NodeReport>(address, &Request::GetReport, duration).await.is_ok()
    }

    async fn start_transfer(&self, address: &str, request: &Request, duration: Duration) -> Result<Connection, Error> {
        let result = self.exchange_messages::<()>(address, request, duration).await;
        let (connection, reply) = result.map_err(|error| describe_error(address, &error))?;
        reply.map(|()| connection)
    }

    pub async fn send_snapshot(
        &self,
        address: &str,
        target: Identity,
        vote: Vote,
        meta: SnapshotMeta,
        view: LedgerView,
    ) -> Result<SnapshotResponse<TypeConfig>, Error> {
        let request = Request::InstallSnapshot { target, vote, meta };
        let mut connection = self.start_transfer(address, &request, self.scale_timeout(TRANSFER_START_TIMEOUT)).await?;
        #[cfg(test)]
        self.faults.wait_until_snapshot_passes().await;
        connection.send_ledger(view).await?;
        let reply = timeout(TRANSFER_REPLY_TIMEOUT, connection.receive_message()).await;
        reply.unwrap_or_else(|elapsed| Err(elapsed.into())).map_err(|error| describe_error(address, &error))?
    }

    pub async fn download_ledger(
        &self,
        address: &str,
        target: Identity,
        destination: PathBuf,
    ) -> Result<StagedLedger, Error> {
        let request = Request::DownloadLedger { target };
        self.start_transfer(address, &request, TRANSFER_REPLY_TIMEOUT).await?.receive_ledger(destination).await
    }
}

/// Whether an error of [`Transport::fetch_report`] is the reply of a node whose storage is closed.
pub fn is_closed_reply(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Error>())
}

fn describe_error(address: &str, error: &io::Error) -> Error {
    Error::Unavailable(format!("cannot reach {address}: {error}"))
}
