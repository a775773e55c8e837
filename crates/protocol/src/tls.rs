//! Mutual TLS 1.3 for every connection.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, DigitallySignedStruct, ServerConfig, SignatureScheme};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::pki::{CertificateInfo, Credentials, NODE_SERVER_NAME};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Closes the connection of a peer that takes no byte of a response for this long.
#[cfg(target_os = "linux")]
const SEND_TIMEOUT: Duration = Duration::from_secs(120);
const ALERT_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// Presents the current certificate of `credentials`, and accepts any node of the same cluster under any host name.
pub fn create_client_config(credentials: &Credentials) -> ClientConfig {
    let verifier = WebPkiServerVerifier::builder_with_provider(credentials.get_roots(), create_provider())
        .build()
        .expect("credentials hold one root");
    let mut config = ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(NodeVerifier(verifier)))
        .with_client_cert_resolver(Arc::new(credentials.clone()));
    // A resumed session would keep the certificate from before a renewal.
    config.resumption = Resumption::disabled();
    config
}

/// Presents the current certificate of `credentials`, and requires a client certificate of the same cluster.
fn create_server_config(credentials: &Credentials) -> ServerConfig {
    let verifier = WebPkiClientVerifier::builder_with_provider(credentials.get_roots(), create_provider())
        .build()
        .expect("credentials hold one root");
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(credentials.clone()));
    // A resumed session would skip the expiry check.
    config.send_tls13_tickets = 0;
    config
}

impl ResolvesClientCert for Credentials {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.get_certified_key())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_certified_key())
    }
}

/// Standard verification against [`NODE_SERVER_NAME`], so that a replica may move or sit behind address translation.
#[derive(Debug)]
struct NodeVerifier(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for NodeVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _dialled_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let name = ServerName::try_from(NODE_SERVER_NAME).expect("the constant is a DNS name");
        self.0.verify_server_cert(certificate, intermediates, &name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

/// The authenticated other end of a connection. Handlers extract it as `ConnectInfo<Peer>`.
#[derive(Clone, Debug)]
pub struct Peer {
    pub address: SocketAddr,
    pub certificate: Arc<CertificateInfo>,
}

/// A listener for `axum::serve(listener, router.into_make_service_with_connect_info::<Peer>())`.
///
/// It authenticates only. The routes check the peer's role, and whether a site is revoked.
pub struct TlsListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
    own_certificate: Arc<CertificateInfo>,
    /// Handshakes run concurrently, so that a slow client delays no other.
    handshakes: JoinSet<Option<(TlsStream<TcpStream>, Peer)>>,
}

impl TlsListener {
    pub fn new(listener: TcpListener, credentials: &Credentials) -> Self {
        Self {
            listener,
            acceptor: TlsAcceptor::from(Arc::new(create_server_config(credentials))),
            own_certificate: Arc::new(credentials.get_certificate_info()),
            handshakes: JoinSet::new(),
        }
    }
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = Peer;

    async fn accept(&mut self) -> (Self::Io, Peer) {
        loop {
            tokio::select! {
                (stream, address) = Listener::accept(&mut self.listener) => {
                    self.handshakes.spawn(authenticate_peer(self.acceptor.clone(), stream, address));
                }
                Some(result) = self.handshakes.join_next() => {
                    if let Ok(Some(connection)) = result {
                        return connection;
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<Peer> {
        Ok(Peer { address: self.listener.local_addr()?, certificate: self.own_certificate.clone() })
    }
}

impl Connected<IncomingStream<'_, TlsListener>> for Peer {
    fn connect_info(stream: IncomingStream<'_, TlsListener>) -> Self {
        stream.remote_addr().clone()
    }
}

async fn authenticate_peer(
    acceptor: TlsAcceptor,
    stream: TcpStream,
    address: SocketAddr,
) -> Option<(TlsStream<TcpStream>, Peer)> {
    stream.set_nodelay(true).ok()?;
    // Without keepalive, the connection of a site that lost power would stay open forever.
    let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(60));
    socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive).ok()?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(SEND_TIMEOUT)).ok()?;
    match tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream).into_fallible()).await.ok()? {
        Ok(stream) => {
            let certificate = CertificateInfo::from_der(stream.get_ref().1.peer_certificates()?.first()?).ok()?;
            Some((stream, Peer { address, certificate: Arc::new(certificate) }))
        }
        Err((error, mut stream)) => {
            if error.kind() == io::ErrorKind::InvalidData {
                tracing::warn!(%address, %error, "refused a TLS connection");
            }
            // Closing with unread data resets the connection, and the client would lose the alert that names the cause.
            stream.shutdown().await.ok()?;
            let mut sink = tokio::io::sink();
            tokio::time::timeout(ALERT_DELIVERY_TIMEOUT, tokio::io::copy(&mut stream, &mut sink)).await.ok();
            None
        }
    }
}

/// An HTTP client builder for `https://host:port` of any node. It uses no proxy unless the caller adds one.
pub fn create_http_client_builder(credentials: &Credentials) -> reqwest::ClientBuilder {
    reqwest::Client::builder().tls_backend_preconfigured(create_client_config(credentials)).no_proxy()
}

/// Binds with a backlog that holds the connections of a whole fleet that starts at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}
