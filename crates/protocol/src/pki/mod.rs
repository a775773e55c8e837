//! The cluster's certificates.
//!
//! One authority signs a certificate for every site, administrator and node. The subject carries the role (OU) and the
//! name (CN). Renewal signs the same key again, so a key never moves and its hash identifies one enrolment.
//!
//! Every replica holds the authority's key. A root key, which none holds, signs each authority with its [`Generation`],
//! and a holder only ever moves to a later one.

mod authority;
mod backup_key;
mod credentials;
mod identity;
mod overlay;
mod root;
mod signature;
mod token;
mod trust;

use std::path::{Path, PathBuf};

pub use authority::{Authority, DEFAULT_CERTIFICATE_LIFETIME, SigningRequest};
pub use backup_key::{BackupKey, BackupRecipient};
pub use credentials::{Credentials, load_or_create_key, store_key};
pub use identity::{CertificateInfo, Identity, Role};
pub use pessimist_ledger::Generation;
pub use root::Root;
pub use signature::NodeSignature;
pub use token::EnrolmentToken;

/// The DNS name in every node certificate, and in no other. Clients verify it instead of the host that they dialled.
pub const NODE_SERVER_NAME: &str = "node.pessimist.invalid";

/// The last decision of the running cluster at a rotation. The new authority names it, so that a ledger on earlier
/// disks cannot continue under that authority.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PrecedingDecision {
    pub index: u64,
    pub hash: pessimist_types::Hash,
}

/// With rcgen's default, P-384, handshakes took over half of a loaded node's time.
/// See journal/decisions/cluster/admission.md.
fn generate_key() -> Result<rcgen::KeyPair, rcgen::Error> {
    rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: std::io::Error },
    #[error(transparent)]
    Write(#[from] std::io::Error),
    #[error("invalid {subject}: {cause}")]
    Invalid { subject: String, cause: String },
    #[error("cannot create a key or certificate: {0}")]
    Signing(#[from] rcgen::Error),
}

impl PkiError {
    pub(crate) fn from_cause(subject: impl ToString, cause: impl ToString) -> Self {
        Self::Invalid { subject: subject.to_string(), cause: cause.to_string() }
    }
}

fn read_text(path: PathBuf) -> Result<String, PkiError> {
    std::fs::read_to_string(&path).map_err(|cause| PkiError::Read { path, cause })
}

fn create_directory(path: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(path)
        .map_err(|error| std::io::Error::new(error.kind(), format!("cannot create {}: {error}", path.display())))
}
