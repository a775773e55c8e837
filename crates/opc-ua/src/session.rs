//! Opens a session with a server whose certificate is pinned.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use opcua::client::{Client, ClientBuilder, IdentityToken, Session};
use opcua::crypto::{SecurityPolicy, X509};
use opcua::types::{EndpointDescription, MessageSecurityMode, NamespaceMap, StatusCode};
use tokio_util::task::AbortOnDropHandle;

use crate::Node;
use crate::certificates::{
    APPLICATION_NAME, APPLICATION_URI, create_client_certificate, read_server_certificate, trust_server_certificate,
};
use crate::namespaces::check_namespaces;

/// In order of preference. The others use SHA-1 and are deprecated.
const SECURITY_POLICIES: [SecurityPolicy; 3] =
    [SecurityPolicy::Aes256Sha256RsaPss, SecurityPolicy::Basic256Sha256, SecurityPolicy::Aes128Sha256RsaOaep];
/// A controller allows few sessions, and keeps that of a lost connection for this long.
const SESSION_TIMEOUT_MS: u32 = 30_000;
/// The library's defaults are too small for a page of history.
const MAX_MESSAGE_BYTES: usize = 8 << 20;
const MAX_ARRAY_LENGTH: usize = 100_000;
const MIN_CHUNK_BYTES: usize = 8192;
const MAX_LOGIN_RETRY_DELAY: Duration = Duration::from_secs(900);
/// A failed attempt can leave a session on the server, so attempts are one session timeout apart.
const MAX_SESSION_RETRY_DELAY: Duration = Duration::from_millis(SESSION_TIMEOUT_MS as u64);

/// A failure to connect that is retried with backoff, because frequent attempts can lock the account or use up the
/// server's sessions.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct SessionError {
    pub cause: String,
    pub max_retry_delay: Duration,
}

pub struct SessionOptions {
    pub url: String,
    /// Without it, the session is neither signed nor encrypted, and must be anonymous.
    pub server_certificate: Option<PathBuf>,
    /// The user and the password.
    pub login: Option<(String, String)>,
    /// Holds the client's key and certificate.
    pub pki_directory: PathBuf,
    /// The config's table of these settings, for error messages.
    pub table_name: &'static str,
    /// Replaces the library's limit of 60 s, and extends the session timeout, since a busy server answers no keep-alive.
    pub request_timeout: Option<Duration>,
}

pub struct OpenSession {
    pub session: Arc<Session>,
    pub namespaces: NamespaceMap,
    _event_loop: AbortOnDropHandle<StatusCode>,
}

fn find_encrypted_endpoint(endpoints: &[EndpointDescription]) -> Option<&EndpointDescription> {
    SECURITY_POLICIES.iter().find_map(|policy| {
        endpoints.iter().find(|endpoint| {
            endpoint.security_mode == MessageSecurityMode::SignAndEncrypt
                && endpoint.security_policy_uri.as_ref() == policy.to_uri()
        })
    })
}

fn decode_certificate(endpoint: &EndpointDescription) -> Result<X509> {
    X509::from_byte_string(&endpoint.server_certificate).context(
        "the server must send one certificate and no certificate chain; disable the chain or use a self-signed one",
    )
}

fn select_endpoint(
    endpoints: &[EndpointDescription],
    options: &SessionOptions,
    pinned_certificate: Option<&X509>,
) -> Result<EndpointDescription> {
    let key = format!("{}.server_certificate", options.table_name);
    let endpoint = if let Some(pinned_certificate) = pinned_certificate {
        let endpoint = find_encrypted_endpoint(endpoints)
            .with_context(|| format!("the server has no SignAndEncrypt endpoint with one of {SECURITY_POLICIES:?}"))?;
        let certificate = decode_certificate(endpoint)?;
        ensure!(
            certificate.to_der()? == pinned_certificate.to_der()?,
            "the server's certificate, with thumbprint {}, is not the one in {key}",
            certificate.thumbprint().as_hex_string()
        );
        endpoint
    } else {
        ensure!(options.login.is_none(), "a login needs {key}, so that the password is sent only to that server");
        let endpoint = endpoints.iter().find(|endpoint| endpoint.security_mode == MessageSecurityMode::None);
        endpoint.with_context(|| format!("the server requires a secure channel, so set {key}"))?
    };
    // A server often announces a host name that its clients cannot resolve.
    Ok(EndpointDescription { endpoint_url: options.url.as_str().into(), ..endpoint.clone() })
}

fn explain_refusal(status: StatusCode, certificate_path: &Path, table_name: &str) -> anyhow::Error {
    let refusal = format!("the server refused the session with {status}");
    let (remedy, max_retry_delay) = match status {
        StatusCode::BadTooManySessions | StatusCode::BadMaxConnectionsReached | StatusCode::BadTcpServerTooBusy => {
            return anyhow!("{refusal}; it has reached its session limit, so another client must disconnect");
        }
        StatusCode::BadUserAccessDenied
        | StatusCode::BadUserSignatureInvalid
        | StatusCode::BadIdentityTokenInvalid
        | StatusCode::BadIdentityTokenRejected => {
            (format!("it must accept the login in [{table_name}]"), MAX_LOGIN_RETRY_DELAY)
        }
        _ => (format!("check that it is running and trusts {}", certificate_path.display()), MAX_SESSION_RETRY_DELAY),
    };
    SessionError { cause: format!("{refusal}; {remedy}"), max_retry_delay }.into()
}

async fn list_endpoints(options: &SessionOptions) -> Result<(Client, Vec<EndpointDescription>)> {
    // `select_endpoint` pins the certificate, and the library verifies that the server holds its key.
    let client = (options.request_timeout.into_iter().fold(ClientBuilder::new(), ClientBuilder::request_timeout))
        .application_name(APPLICATION_NAME)
        .application_uri(APPLICATION_URI)
        .session_name(APPLICATION_NAME)
        .pki_dir(&options.pki_directory)
        .verify_server_certs(false)
        // Otherwise the library times the renewal of the channel's token by comparing the two clocks.
        .ignore_clock_skew(true)
        .max_message_size(MAX_MESSAGE_BYTES)
        .max_chunk_count(MAX_MESSAGE_BYTES / MIN_CHUNK_BYTES)
        .max_array_length(MAX_ARRAY_LENGTH)
        .session_retry_limit(0)
        .session_timeout(SESSION_TIMEOUT_MS + options.request_timeout.unwrap_or_default().as_millis() as u32)
        .client()
        .map_err(|causes| anyhow!(causes.join("; ")))?;
    let endpoints = (client.get_server_endpoints_from_url(options.url.as_str()).await)
        .with_context(|| format!("cannot connect to the server of {}.url", options.table_name))?;
    Ok((client, endpoints))
}

/// Returns the unverified certificate as DER, with its thumbprint, or `None` if the server offers no encryption.
pub async fn fetch_server_certificate(options: &SessionOptions) -> Result<Option<(Vec<u8>, String)>> {
    create_client_certificate(&options.pki_directory)?;
    let (_, endpoints) = list_endpoints(options).await?;
    let Some(certificate) = find_encrypted_endpoint(&endpoints).map(decode_certificate) else { return Ok(None) };
    let certificate = certificate?;
    Ok(Some((certificate.to_der()?, certificate.thumbprint().as_hex_string())))
}

impl OpenSession {
    /// `namespaces_path` pins the namespaces of `nodes`.
    pub async fn open_session(
        options: &SessionOptions,
        nodes: &[&Node],
        namespaces_path: Option<&Path>,
    ) -> Result<Self> {
        let SessionOptions { pki_directory, table_name, .. } = options;
        let certificate_path = create_client_certificate(pki_directory)?;
        let pinned_certificate = (options.server_certificate.as_deref().map(read_server_certificate).transpose())
            .with_context(|| format!("{table_name}.server_certificate must be a readable .der or .pem file"))?;
        pinned_certificate.iter().try_for_each(|certificate| trust_server_certificate(pki_directory, certificate))?;
        let (mut client, endpoints) = list_endpoints(options).await?;
        let endpoint = select_endpoint(&endpoints, options, pinned_certificate.as_ref())?;
        let create_identity =
            |(user, password): &(String, String)| IdentityToken::new_user_name(user, password.as_str());
        let identity = options.login.as_ref().map_or(IdentityToken::Anonymous, create_identity);
        let (session, event_loop) = client.connect_to_endpoint_directly(endpoint, identity)?;
        // A silent reconnection would skip the check of the namespaces, and what the caller does for each connection.
        session.disable_reconnects();
        let mut event_loop = AbortOnDropHandle::new(event_loop.spawn());
        tokio::select! {
            status = &mut event_loop => return Err(explain_refusal(status?, &certificate_path, table_name)),
            true = session.wait_for_connection() => {}
        }
        let session = Self { namespaces: session.read_namespace_array().await?, session, _event_loop: event_loop };
        if let Some(Err(error)) = namespaces_path.map(|path| check_namespaces(path, nodes, &session.namespaces)) {
            session.close_session().await;
            bail!(SessionError { cause: format!("{error:#}"), max_retry_delay: MAX_SESSION_RETRY_DELAY });
        }
        Ok(session)
    }

    pub async fn close_session(self) {
        if let Err(error) = self.session.disconnect().await {
            tracing::debug!(%error, "cannot close the OPC UA session");
        }
    }
}
