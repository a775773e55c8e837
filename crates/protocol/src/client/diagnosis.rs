//! Turns a transport error into its cause and the remedy.

use std::error::Error;
use std::io;

use rustls::{AlertDescription, CertificateError};

use super::{Client, Failure};
use crate::pki::{CertificateInfo, Role};

pub(super) async fn diagnose_error(error: reqwest::Error, client: &Client, address: &str) -> Failure {
    match &client.proxy_url {
        Some(url) if has_message(&error, "proxy authorization required") => {
            client.record_login_refusal(url, address).await
        }
        Some(url) if has_message(&error, "tunnel error: unsuccessful") => {
            client.diagnose_tunnel_refusal(url, address).await
        }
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

/// hyper-util does not export its tunnel and resolver errors, so only their messages identify them.
fn has_message(error: &reqwest::Error, text: &str) -> bool {
    list_causes(error).iter().any(|cause| cause.to_string().contains(text))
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
    } else if has_message(error, "dns error") {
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
        Role::Operator | Role::Node | Role::Monitor => {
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
