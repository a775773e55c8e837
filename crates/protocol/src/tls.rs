//! Mutual TLS 1.3 for every connection.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::handshakes::PendingHandshakes;
use crate::pki::{CertificateInfo, Credentials, NODE_SERVER_NAME, Role};
use crate::runtime::{convert_to_ms, get_now_ms};

pub const HTTP2_PROTOCOL: &[u8] = b"h2";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after a connection that has taken the last descriptor.
const MAX_ACCEPT_PAUSE: Duration = Duration::from_millis(2);
/// The most handshakes in progress on a listener that no fleet connects to.
const DEFAULT_MAX_HANDSHAKE_COUNT: usize = 256;
/// Closes the connection of a peer that takes no byte of a response for this long.
#[cfg(target_os = "linux")]
/// The `TCP_USER_TIMEOUT` of an accepted connection: how long sent bytes may stay unacknowledged.
const SEND_TIMEOUT: Duration = Duration::from_secs(120);
/// Keeps a reply to a slow reader in the process, where it counts against a budget, and out of the kernel's memory.
#[cfg(target_os = "linux")]
/// The `TCP_NOTSENT_LOWAT` of an accepted connection, which bounds the unsent bytes in the kernel.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The shortest time between two warnings about refused handshakes.
const REFUSAL_WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// How long a refused connection stays open, so that its client receives the TLS alert.
const ALERT_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds far faster than aws-lc")]
pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // A server prefers P-384 wherever it is in the list, and ring is far slower on that curve.
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    Arc::new(provider)
}

/// Presents the current certificate of `credentials`, and accepts any node of the same cluster under any host name.
pub fn create_client_config(credentials: &Credentials) -> ClientConfig {
    build_client_config(NodeVerifier { credentials: credentials.clone(), checks_validity_period: true })
}

fn build_client_config(verifier: NodeVerifier) -> ClientConfig {
    let credentials = verifier.credentials.clone();
    let mut config = ClientConfig::builder_with_details(create_provider(), Arc::new(ProcessClock))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_client_cert_resolver(Arc::new(credentials));
    // A resumed session would keep the certificate from before a renewal.
    config.resumption = Resumption::disabled();
    config
}

/// Presents the current certificate of `credentials`, and requires a client certificate of the same cluster.
fn create_server_config(credentials: &Credentials) -> ServerConfig {
    let verifier = create_client_verifier(credentials.get_trust().all_roots);
    let mut config = ServerConfig::builder_with_details(create_provider(), Arc::new(ProcessClock))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(credentials.clone()));
    // A resumed session would skip the expiry check.
    config.send_tls13_tickets = 0;
    // Only a client that offers nothing else gets HTTP/2.
    config.alpn_protocols = vec![b"http/1.1".into(), HTTP2_PROTOCOL.into()];
    config
}

fn create_client_verifier(roots: Arc<RootCertStore>) -> Arc<dyn ClientCertVerifier> {
    // A client has only one certificate, and the roots' names would enlarge the handshake with each rotation.
    let builder = WebPkiClientVerifier::builder_with_provider(roots, create_provider()).clear_root_hint_subjects();
    builder.build().expect("credentials hold a root")
}

/// Makes a node check validity periods against the cluster's time.
#[derive(Debug)]
struct ProcessClock;

impl TimeProvider for ProcessClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_millis(get_now_ms())))
    }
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
struct NodeVerifier {
    credentials: Credentials,
    checks_validity_period: bool,
}

impl NodeVerifier {
    /// The root changes when a site learns of a rotation.
    fn create_verifier(&self) -> Arc<WebPkiServerVerifier> {
        create_server_verifier(self.credentials.get_trust().current_root)
    }
}

fn create_server_verifier(roots: Arc<RootCertStore>) -> Arc<WebPkiServerVerifier> {
    WebPkiServerVerifier::builder_with_provider(roots, create_provider()).build().expect("there is a root")
}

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
        let info = CertificateInfo::from_der(certificate).ok();
        let is_revoked = info.as_ref().is_some_and(|info| self.credentials.is_revoked(&info.identity));
        let now = info
            .filter(|_| !self.checks_validity_period)
            .map_or(now, |info| UnixTime::since_unix_epoch(Duration::from_millis(convert_to_ms(info.not_before))));
        let verify_issuer =
            |roots| create_server_verifier(roots).verify_server_cert(certificate, &[], &name, ocsp_response, now);
        let trust = self.credentials.get_trust();
        let result = verify_issuer(trust.current_root.clone());
        // A later authority of the root outranks what its predecessor's nodes have revoked.
        if is_revoked && (result.is_ok() || self.credentials.get_identity().role != Role::Site) {
            return Err(CertificateError::Revoked.into());
        }
        result.or_else(|error| {
            // webpki would accept an earlier authority under the same root too.
            let mut roots = RootCertStore::empty();
            let (_, successor) = trust.find_successor(intermediates.iter().rev());
            roots.add_parsable_certificates(successor.map(|(_, der)| der.clone()));
            if roots.is_empty() || error != CertificateError::UnknownIssuer.into() {
                return Err(error);
            }
            verify_issuer(roots.into()).inspect(|_| self.credentials.record_replaced_authority())
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.create_verifier().verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.create_verifier().verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.create_verifier().supported_verify_schemes()
    }
}

/// The authenticated other end of a connection. Handlers extract it as `ConnectInfo<Peer>`.
#[derive(Clone, Debug)]
pub struct Peer {
    pub address: SocketAddr,
    pub certificate: Arc<CertificateInfo>,
    /// The issuer was replaced and its key may be stolen, so the certificate proves only possession of its own key.
    pub has_replaced_issuer: bool,
    /// A rotation has replaced it, and not only a recovery.
    pub has_rotated_issuer: bool,
}

/// A listener for `axum::serve(listener, router.into_make_service_with_connect_info::<Peer>())`.
///
/// It authenticates only. The routes check the peer's role, and whether it is revoked.
pub struct TlsListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
    own_certificate: Arc<CertificateInfo>,
    /// Accepts only the current authority and the root. It is absent if there has been no other.
    current_verifier: Option<Arc<dyn ClientCertVerifier>>,
    credentials: Credentials,
    /// Handshakes run concurrently, so that a slow client delays no other.
    handshakes: JoinSet<Option<(TlsStream<TcpStream>, Peer)>>,
    pending_handshakes: PendingHandshakes,
    max_handshake_count: usize,
    descriptor_limit: u64,
    observe_accept: Box<dyn Fn(usize, bool) + Send + Sync>,
    /// The end of a pause in which new connections wait in the kernel's backlog.
    paused_until: Option<tokio::time::Instant>,
}

impl TlsListener {
    pub fn new(listener: TcpListener, credentials: &Credentials) -> Self {
        let trust = credentials.get_trust();
        Self {
            listener,
            current_verifier: (trust.all_roots.len() > 1).then(|| create_client_verifier(trust.create_issuer_store())),
            credentials: credentials.clone(),
            acceptor: TlsAcceptor::from(Arc::new(create_server_config(credentials))),
            own_certificate: Arc::new(credentials.get_certificate_info()),
            handshakes: JoinSet::new(),
            pending_handshakes: PendingHandshakes::default(),
            max_handshake_count: DEFAULT_MAX_HANDSHAKE_COUNT,
            descriptor_limit: u64::MAX,
            observe_accept: Box::new(|_, _| ()),
            paused_until: None,
        }
    }

    /// Keeps the process below `descriptor_limit` open descriptors. Each new connection calls `observe_accept` with the
    /// number of handshakes in progress, and with whether the limit is near, so that the caller can free a descriptor.
    /// Handshakes get half of the descriptors.
    pub fn with_descriptor_limit(
        self,
        descriptor_limit: u64,
        observe_accept: impl Fn(usize, bool) + Send + Sync + 'static,
    ) -> Self {
        let max_handshake_count = (descriptor_limit / 2) as usize;
        Self { descriptor_limit, max_handshake_count, observe_accept: Box::new(observe_accept), ..self }
    }
}

/// A refused client tries again, whereas one in the backlog just waits for the handshakes that free a descriptor. So the
/// last 1% below `descriptor_limit` are accepted more and more slowly.
fn compute_accept_pause(descriptor: u64, descriptor_limit: u64) -> Option<Duration> {
    let paced_count = (descriptor_limit / 100).max(1);
    let used_count = descriptor.checked_sub(descriptor_limit.saturating_sub(paced_count))?;
    Some(MAX_ACCEPT_PAUSE.mul_f64((used_count as f64 / paced_count as f64).min(1.0)))
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = Peer;

    async fn accept(&mut self) -> (Self::Io, Peer) {
        loop {
            tokio::select! {
                () = tokio::time::sleep_until(self.paused_until.unwrap_or_else(tokio::time::Instant::now)), if self.paused_until.is_some() => {
                    self.paused_until = None;
                }
                (stream, address) = Listener::accept(&mut self.listener), if self.paused_until.is_none() => {
                    // POSIX assigns the lowest unused number.
                    let descriptor = stream.as_raw_fd() as u64;
                    self.paused_until = compute_accept_pause(descriptor, self.descriptor_limit).map(|pause| tokio::time::Instant::now() + pause);
                    (self.observe_accept)(self.handshakes.len(), self.paused_until.is_some());
                    if descriptor >= self.descriptor_limit
                        || self.handshakes.len() >= self.max_handshake_count && !self.pending_handshakes.evict_handshake(address.ip())
                    {
                        if is_refusal_warning_due() {
                            tracing::warn!(%address, "refused a connection; raise the limit on open files");
                        }
                        continue;
                    }
                    let (acceptor, current_verifier) = (self.acceptor.clone(), self.current_verifier.clone());
                    let handshake = authenticate_peer(acceptor, current_verifier, self.credentials.clone(), stream, address);
                    self.pending_handshakes.add_handshake(address.ip(), self.handshakes.spawn(handshake));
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
        Ok(Peer {
            address: self.listener.local_addr()?,
            certificate: self.own_certificate.clone(),
            has_replaced_issuer: false,
            has_rotated_issuer: false,
        })
    }
}

impl Connected<IncomingStream<'_, TlsListener>> for Peer {
    fn connect_info(stream: IncomingStream<'_, TlsListener>) -> Self {
        stream.remote_addr().clone()
    }
}

async fn authenticate_peer(
    acceptor: TlsAcceptor,
    current_verifier: Option<Arc<dyn ClientCertVerifier>>,
    credentials: Credentials,
    stream: TcpStream,
    address: SocketAddr,
) -> Option<(TlsStream<TcpStream>, Peer)> {
    stream.set_nodelay(true).ok()?;
    // Without keepalive, the connection of a site that lost power would stay open forever.
    let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(60));
    socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive).ok()?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(SEND_TIMEOUT)).ok()?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES).ok();
    match tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream).into_fallible()).await.ok()? {
        Ok(stream) => {
            let ((der, issuers), now) =
                (stream.get_ref().1.peer_certificates()?.split_first()?, ProcessClock.current_time()?);
            let has_replaced_issuer =
                current_verifier.is_some_and(|verifier| verifier.verify_client_cert(der, &[], now).is_err());
            let has_rotated_issuer = has_replaced_issuer && credentials.get_trust().is_issuer_rotated(der, issuers);
            let certificate = Arc::new(CertificateInfo::from_der(der).ok()?);
            Some((stream, Peer { address, certificate, has_replaced_issuer, has_rotated_issuer }))
        }
        Err((error, mut stream)) => {
            if error.kind() == io::ErrorKind::InvalidData && is_refusal_warning_due() {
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

/// A refused node retries many times a second.
fn is_refusal_warning_due() -> bool {
    static LAST_WARNING: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last_warning = LAST_WARNING.lock().expect("lock is not poisoned");
    let is_due = last_warning.is_none_or(|time| time.elapsed() >= REFUSAL_WARNING_INTERVAL);
    if is_due {
        *last_warning = Some(Instant::now());
    }
    is_due
}

/// An HTTP client builder for `https://host:port` of any node. It uses no proxy unless the caller adds one.
pub fn create_http_client_builder(credentials: &Credentials) -> reqwest::ClientBuilder {
    reqwest::Client::builder().tls_backend_preconfigured(create_client_config(credentials)).no_proxy()
}

/// Like [`create_http_client_builder`], but all requests to a node share one HTTP/2 connection.
pub fn create_multiplexed_client_builder(credentials: &Credentials) -> reqwest::ClientBuilder {
    let mut config = create_client_config(credentials);
    config.alpn_protocols = vec![HTTP2_PROTOCOL.into()];
    reqwest::Client::builder().tls_backend_preconfigured(config).http2_prior_knowledge().no_proxy()
}

/// Like [`create_http_client_builder`], but ignores the validity period of the node's certificate.
///
/// It is only for asking the time, without which that period cannot be checked.
pub fn create_clock_client_builder(credentials: &Credentials) -> reqwest::ClientBuilder {
    let config = build_client_config(NodeVerifier { credentials: credentials.clone(), checks_validity_period: false });
    reqwest::Client::builder().tls_backend_preconfigured(config).no_proxy()
}

/// Counts the bytes that the socket has taken and its peer has not acknowledged. A write returns long before that.
pub fn count_queued_bytes(socket: &impl AsRawFd) -> i32 {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: this request writes one `c_int`, whatever the descriptor is. After a failure, the count stays 0.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    byte_count
}

/// The largest TCP segment. With its headers, a segment fits the least MTU of IPv6, 1,280 bytes. So no connection
/// depends on path MTU discovery, whose failure lets heartbeats pass while every entry and model is lost.
const MAX_SEGMENT_BYTES: u32 = 1200;

/// Binds with a backlog that holds the connections of a whole fleet that starts at once.
///
/// `[::]` stands for all addresses of both IP versions, also on a machine without IPv6.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let is_dual_stack = address.is_ipv6() && address.ip().is_unspecified();
    let socket = match if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() } {
        Err(_) if is_dual_stack => return bind_listener((Ipv4Addr::UNSPECIFIED, address.port()).into()),
        result => result?,
    };
    if is_dual_stack {
        socket2::SockRef::from(&socket).set_only_v6(false)?;
    }
    // The handshake tells the client, so the limit applies in both directions.
    socket2::SockRef::from(&socket).set_tcp_mss(MAX_SEGMENT_BYTES)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}
