//! Turns a transport error into its cause and the remedy.

use std::error::Error;
use std::io;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use rustls::{AlertDescription, CertificateError};

use super::{Client, Failure};
use crate::pki::{CertificateInfo, Role};

/// hyper-util does not export this type under a name.
type TunnelError = <Tunnel<HttpConnector> as tower_service::Service<axum::http::Uri>>::Error;

pub(super) async fn diagnose_error(error: reqwest::Error, client: &Client, address: &str) -> Failure {
    let tunnel_error = list_causes(&error).into_iter().find_map(|cause| cause.downcast_ref::<TunnelError>());
    match client.proxy_url.as_ref().zip(tunnel_error) {
        Some((url, TunnelError::ProxyAuthRequired)) => client.record_login_refusal(url, address).await,
        Some((url, TunnelError::TunnelUnsuccessful)) => client.diagnose_tunnel_refusal(url, address).await,
        _ => diagnose_connection_error(&error, client),
    }
}

fn list_causes(error: &reqwest::Error) -> Vec<&(dyn Error + 'static)> {
    // `io::Error::source` skips the error that it wraps.
    std::iter::successors(Some(error as &dyn Error), |cause| {
        let wrapped = cause.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
        wrapped.map_or_else(|| (*cause).source(), |inner| Some(inner))
    })
    .collect()
}

fn diagnose_connection_error(error: &reqwest::Error, client: &Client) -> Failure {
    let causes = list_causes(error);
    let detail = causes.last().expect("the list starts with `error`").to_string();
    if let Some(tls_error) = causes.iter().find_map(|cause| cause.downcast_ref::<rustls::Error>()) {
        return diagnose_tls_error(tls_error, &client.credentials.get_certificate_info());
    }
    if error.is_builder() {
        return Failure::Persistent(format!("invalid address ({detail}); write host:port in replicas.toml"));
    }
    let has_kind =
        |kind| causes.iter().filter_map(|cause| cause.downcast_ref()).any(|io: &io::Error| io.kind() == kind);
    Failure::Transient(if !error.is_connect() {
        format!("the connection broke ({detail})")
    } else if client.proxy_url.is_some() {
        format!(
            "cannot connect through the proxy ({detail}); check its address, and that it allows CONNECT to this port"
        )
    } else if error.is_dns() {
        format!("cannot resolve the host name ({detail}); check replicas.toml and DNS, or configure a proxy")
    } else if has_kind(io::ErrorKind::ConnectionRefused) {
        "connection refused; check that `pessimist coordinator` runs there and listens on this port".into()
    } else {
        format!("cannot connect ({detail}); allow outbound TCP to this address in the firewall, or configure a proxy")
    })
}

fn diagnose_tls_error(error: &rustls::Error, own: &CertificateInfo) -> Failure {
    let now = jiff::Timestamp::now();
    let remedy = match own.identity.role {
        Role::Site | Role::Enrolment => "ask the operator for a new token and run `pessimist enrol`",
        Role::Operator | Role::Node | Role::Monitor | Role::Viewer => {
            "issue new credentials from the cluster directory (docs/operate.md)"
        }
    };
    Failure::Persistent(match error {
        rustls::Error::AlertReceived(AlertDescription::CertificateExpired) if own.not_after <= now => {
            format!("the certificate of {} expired at {}; {remedy}", own.identity, own.not_after)
        }
        rustls::Error::AlertReceived(AlertDescription::CertificateExpired) => format!(
            "the replica's clock is outside the validity of this certificate ({} to {}); \
             check both clocks, or {remedy}",
            own.not_before, own.not_after
        ),
        rustls::Error::AlertReceived(AlertDescription::UnknownCA | AlertDescription::DecryptError) => {
            format!("the certificate of {} is from another cluster; {remedy}", own.identity)
        }
        rustls::Error::InvalidCertificate(
            CertificateError::ExpiredContext { .. } | CertificateError::NotValidYetContext { .. },
        ) => format!(
            "the replica's certificate is not valid at this machine's time, {now:.0}; \
             correct the clock, or tell the operator"
        ),
        rustls::Error::InvalidCertificate(cause) => format!(
            "the server is not a replica of this cluster ({cause}); \
             check the address, and exempt it from TLS inspection"
        ),
        rustls::Error::InvalidMessage(_) => "the server does not speak TLS; check the port".into(),
        other => return Failure::Transient(format!("TLS failed: {other}")),
    })
}
