//! libpq's `sslmode` and `sslrootcert`, of which the client library knows only whether to encrypt.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;
use x509_parser::x509::X509Version;

use super::certificate::{parse_certificate, verify_host, verify_issuers};
use crate::url::SourceUrl;

#[derive(Debug)]
struct Verifier {
    /// `None` accepts any certificate.
    roots: Option<Vec<CertificateDer<'static>>>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let parsed = parse_certificate(certificate)?;
        // `openssl req -x509` marks a self-signed certificate as an authority, which rustls refuses from a server.
        match parsed.version() {
            _ if roots.contains(certificate) => {}
            X509Version::V1 => verify_issuers(&parsed, intermediates, roots, now)?,
            _ => {
                let (parsed, mut store) = (ParsedCertificate::try_from(certificate)?, RootCertStore::empty());
                store.add_parsable_certificates(roots.iter().cloned());
                verify_server_cert_signed_by_trust_anchor(&parsed, &store, intermediates, now, self.algorithms.all)?;
            }
        }
        if self.checks_name {
            verify_host(&parsed, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        // The library's function parses only X.509 version 3.
        let key = parse_certificate(certificate)?.tbs_certificate.subject_pki.subject_public_key.data;
        let entries = self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signature.scheme);
        let mut algorithms = entries.flat_map(|(_, algorithms)| *algorithms);
        let is_valid =
            algorithms.any(|algorithm| algorithm.verify_signature(&key, message, signature.signature()).is_ok());
        is_valid.then(HandshakeSignatureValid::assertion).ok_or(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse_certificate(certificate)?.tbs_certificate.subject_pki.raw;
        verify_tls13_signature_with_raw_key(message, &key.into(), signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let certificates = certificates.with_context(|| format!("cannot read sslrootcert {}", path.display()))?;
    ensure!(!certificates.is_empty(), "sslrootcert {} has no PEM certificate", path.display());
    Ok(certificates)
}

/// Removes the two parameters from `url`.
pub(super) fn create_connector(url: &mut SourceUrl, base_directory: &Path) -> Result<(SslMode, MakeRustlsConnect)> {
    let root_name = url.take_parameter("sslrootcert");
    let default_mode = if root_name.is_some() { "verify-full" } else { "prefer" };
    let mode_name = url.take_parameter("sslmode").unwrap_or(default_mode.into());
    let mode = match &*mode_name {
        "disable" => SslMode::Disable,
        "allow" | "prefer" => SslMode::Prefer,
        "require" | "verify-ca" | "verify-full" => SslMode::Require,
        _ => bail!("sslmode must be disable, prefer, require, verify-ca or verify-full"),
    };
    let checks_name = mode_name == "verify-full";
    let roots = match root_name.filter(|name| name != "system" || !checks_name) {
        Some(name) => Some(read_certificates(&base_directory.join(name))?),
        None if checks_name => Some(rustls_native_certs::load_native_certs().certs),
        None if mode_name == "verify-ca" => bail!("sslmode=verify-ca needs sslrootcert"),
        None => None,
    };
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds far faster than aws-lc")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let verifier = Arc::new(Verifier { roots, checks_name, algorithms: provider.signature_verification_algorithms });
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let config = builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth();
    Ok((mode, MakeRustlsConnect::new(config)))
}
