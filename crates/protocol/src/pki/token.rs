//! One-time enrolment tokens.
//!
//! Every connection is mutual TLS, so a token is a complete set of short-lived credentials with the enrolment role. The
//! ledger records the hash of the token's key and accepts it once.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use super::{Authority, CertificateInfo, Identity, PkiError, Role};

const TOKEN_PREFIX: &str = "pessimist-token-1.";

#[derive(Serialize, Deserialize)]
pub struct EnrolmentToken {
    pub authority_pem: String,
    pub(super) certificate_pem: String,
    pub(super) key_pem: String,
    pub replica_addresses: Vec<String>,
}

impl EnrolmentToken {
    /// Every holder of `authority` derives the same key from `seed`, so that a retry returns the recorded token.
    pub fn issue_for_site(
        authority: &Authority,
        site: &str,
        replica_addresses: Vec<String>,
        lifetime: Duration,
        seed: [u8; 32],
    ) -> Result<Self, PkiError> {
        let key = authority.derive_key(seed)?;
        Ok(Self {
            authority_pem: authority.get_certificate_pem().to_owned(),
            certificate_pem: authority.sign_key(&Identity::new(Role::Enrolment, site), &key, Vec::new(), lifetime)?,
            key_pem: key.serialize_pem(),
            replica_addresses,
        })
    }

    /// The site's name, the expiry and, as `key_hash`, the token's ID.
    pub fn get_certificate_info(&self) -> Result<CertificateInfo, PkiError> {
        CertificateInfo::from_pem(&self.certificate_pem)
    }

    pub fn encode_text(&self) -> String {
        TOKEN_PREFIX.to_owned() + &URL_SAFE_NO_PAD.encode(serde_json::to_vec(self).expect("strings serialize"))
    }

    /// Ignores white space, which mail programs insert into long lines.
    pub fn decode_text(text: &str) -> Result<Self, PkiError> {
        let text: String = text.split_whitespace().collect();
        let to_error = |cause: &str| PkiError::from_cause("enrolment token", cause);
        let payload =
            text.strip_prefix(TOKEN_PREFIX).ok_or_else(|| to_error(&format!("it must start with {TOKEN_PREFIX}")))?;
        let token = URL_SAFE_NO_PAD.decode(payload).ok().and_then(|json| serde_json::from_slice(&json).ok());
        token.ok_or_else(|| to_error("it is truncated or altered; copy the whole token again"))
    }
}
