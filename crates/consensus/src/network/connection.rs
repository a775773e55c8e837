//! Message framing, and the transfer of a ledger as a sequence of chunks.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use pessimist_protocol::pki::{self, CertificateInfo, Credentials};
use pessimist_protocol::runtime::run_blocking;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_rustls::TlsStream;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::Error;
use crate::storage::{Fault, LedgerView, Row, StagedLedger, StorageResult};

/// The version of the messages. Nodes with different values refuse each other, so a cluster never mixes such builds.
const PROTOCOL_VERSION: u8 = 3;
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// The timeout for sending or receiving one chunk of a ledger.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
const QUEUED_CHUNK_COUNT: usize = 4;

/// An empty chunk ends a transfer.
type Chunk = Vec<(ByteBuf, ByteBuf)>;

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, vec![PROTOCOL_VERSION]).expect("messages have sequences of known length")
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match bytes {
        [PROTOCOL_VERSION, body @ ..] => postcard::from_bytes(body).map_err(io::Error::other),
        _ => Err(io::Error::other(format!("the peer does not use protocol version {PROTOCOL_VERSION}"))),
    }
}

pub struct Connection {
    frames: Framed<TlsStream<TcpStream>, LengthDelimitedCodec>,
    peer_identity: Option<pki::Identity>,
}

impl Connection {
    pub fn new(stream: impl Into<TlsStream<TcpStream>>) -> Self {
        let stream = stream.into();
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let peer_identity = certificate.and_then(|der| CertificateInfo::from_der(der).ok()).map(|info| info.identity);
        Self {
            frames: LengthDelimitedCodec::builder().max_frame_length(MAX_MESSAGE_BYTES).new_framed(stream),
            peer_identity,
        }
    }

    /// A revocation must also end the connections that are open.
    pub fn is_revoked(&self, credentials: &Credentials) -> bool {
        self.peer_identity.as_ref().is_none_or(|identity| credentials.is_revoked(identity))
    }

    pub fn clone_socket(&self) -> io::Result<OwnedFd> {
        self.frames.get_ref().get_ref().0.as_fd().try_clone_to_owned()
    }

    pub async fn send_encoded(&mut self, message: Vec<u8>) -> io::Result<()> {
        self.frames.send(tokio_util::bytes::Bytes::from(message)).await
    }

    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode_message(&self.frames.next().await.ok_or(io::ErrorKind::UnexpectedEof)??)
    }

    pub async fn send_ledger(&mut self, view: LedgerView) -> Result<(), Error> {
        let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
        let read_chunks = run_blocking(move || {
            let send_chunk = |rows: Vec<Row>| {
                let chunk: Chunk = rows.into_iter().map(|(key, value)| (key.into(), value.into())).collect();
                sender.blocking_send(encode_message(&chunk)).is_ok()
            };
            view.visit_chunks(send_chunk)?;
            send_chunk(Vec::new());
            StorageResult::Ok(())
        });
        let send_chunks = async move {
            while let Some(message) = receiver.recv().await {
                timeout(CHUNK_TIMEOUT, self.send_encoded(message)).await??;
            }
            io::Result::Ok(())
        };
        let (read_result, send_result) = tokio::join!(read_chunks, send_chunks);
        read_result?;
        send_result.map_err(Error::from_unavailable)
    }

    /// Writes the received ledger to a temporary file next to `destination`.
    pub async fn receive_ledger(&mut self, destination: PathBuf) -> Result<StagedLedger, Error> {
        let (sender, mut receiver) = mpsc::channel::<Chunk>(QUEUED_CHUNK_COUNT);
        let write_chunks = run_blocking(move || {
            StagedLedger::create_file(&destination, |sink| {
                loop {
                    let chunk = receiver.blocking_recv().ok_or(Fault::Other("the transfer was interrupted".into()))?;
                    let rows: Vec<Row> =
                        chunk.into_iter().map(|(key, value)| (key.into_vec(), value.into_vec())).collect();
                    if rows.is_empty() || !sink(rows) {
                        return Ok(());
                    }
                }
            })
        });
        let receive_chunks = async move {
            loop {
                let chunk: Chunk = timeout(CHUNK_TIMEOUT, self.receive_message()).await??;
                let is_last = chunk.is_empty();
                if sender.send(chunk).await.is_err() || is_last {
                    return io::Result::Ok(());
                }
            }
        };
        let (write_result, receive_result) = tokio::join!(write_chunks, receive_chunks);
        receive_result.map_err(Error::from_unavailable)?;
        Ok(write_result?)
    }
}
