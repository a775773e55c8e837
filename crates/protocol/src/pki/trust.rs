//! The cluster's current authority, and the authorities that it replaced.

use std::path::Path;
use std::sync::Arc;

use pessimist_files::{PUBLIC_MODE, write_atomically};
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use x509_parser::parse_x509_certificate;

use super::identity::decode_certificate;
use super::{PkiError, read_text};

const CURRENT_FILE: &str = "ca.pem";
const HISTORY_FILE: &str = "ca-history.pem";
const PEM_END: &str = "-----END CERTIFICATE-----";

/// Splits concatenated PEM certificates.
pub(super) fn split_certificates(pem: &str) -> Vec<String> {
    pem.split_inclusive(PEM_END)
        .filter(|part| part.ends_with(PEM_END))
        .map(|part| format!("{}\n", part.trim()))
        .collect()
}

#[derive(Clone)]
pub(crate) struct TrustBundle {
    /// The current authority's self-signed certificate, followed by the history.
    pem: String,
    /// Empty until the first rotation. Then the first authority, and each later one as signed by its predecessor, so
    /// that a site that missed rotations can still verify a node.
    pub(super) history: Vec<CertificateDer<'static>>,
    pub(super) current: CertificateDer<'static>,
    pub(crate) current_root: Arc<RootCertStore>,
    /// Oldest first, with the current one.
    pub(crate) all_roots: Arc<RootCertStore>,
}

impl TrustBundle {
    /// A rotation keeps it, since it identifies the first authority.
    pub(super) fn compute_cluster_id(&self) -> String {
        format!("{:.16}", blake3::hash(&self.all_roots.roots[0].subject_public_key_info).to_hex())
    }

    pub(super) fn from_pem(pem: &str) -> Result<Self, PkiError> {
        let (current, parts) = (decode_certificate(pem)?, split_certificates(pem));
        let history = parts[1..].iter().map(|part| decode_certificate(part)).collect::<Result<Vec<_>, _>>()?;
        let create_roots = |history: &[CertificateDer<'static>]| {
            let mut roots = RootCertStore::empty();
            let result = history.iter().chain([&current]).try_for_each(|root| roots.add(root.clone()));
            result.map(|()| Arc::new(roots)).map_err(|error| PkiError::from_cause("CA certificate", error))
        };
        let (current_root, all_roots) = (create_roots(&[])?, create_roots(&history)?);
        Ok(Self { pem: parts.concat(), history, current, current_root, all_roots })
    }

    pub(super) fn load_directory(directory: &Path) -> Result<Self, PkiError> {
        let mut pem = split_certificates(&read_text(directory.join(CURRENT_FILE))?);
        // An older `enrol` wrote a token's whole bundle to `ca.pem`.
        if directory.join(HISTORY_FILE).exists() {
            pem.truncate(1);
            pem.push(read_text(directory.join(HISTORY_FILE))?);
        }
        Self::from_pem(&pem.concat())
            .map_err(|error| PkiError::from_cause(directory.join(CURRENT_FILE).display(), error))
    }

    pub(super) fn save_files(&self, directory: &Path) -> Result<(), PkiError> {
        let (parts, history_path) = (split_certificates(&self.pem), directory.join(HISTORY_FILE));
        // The history is written first, since the cluster's ID must survive a crash between the two files.
        if !self.history.is_empty() || history_path.exists() {
            write_atomically(&history_path, parts[1..].concat().as_bytes(), PUBLIC_MODE)?;
        }
        Ok(write_atomically(&directory.join(CURRENT_FILE), parts[0].as_bytes(), PUBLIC_MODE)?)
    }

    /// Whether the current authority is that of `earlier`, or descends from it by the signatures in the history.
    pub(super) fn descends_from(&self, earlier: &Self) -> bool {
        let successors = earlier.list_successors(self.history.iter().chain([&self.current]));
        successors.last().copied().unwrap_or(&earlier.current) == &self.current
    }

    /// Returns those of `candidates`, which are oldest first, that form a chain of signatures from the current authority.
    pub(crate) fn list_successors<'a, 'b>(
        &self,
        candidates: impl Iterator<Item = &'a CertificateDer<'b>>,
    ) -> Vec<&'a CertificateDer<'b>> {
        let Ok((_, mut trusted)) = parse_x509_certificate(&self.current) else { return Vec::new() };
        let mut successors = Vec::new();
        for der in candidates {
            if let Ok((_, next)) = parse_x509_certificate(der)
                && next.is_ca()
                && next.verify_signature(Some(trusted.public_key())).is_ok()
            {
                trusted = next;
                successors.push(der);
            }
        }
        successors
    }

    pub(super) fn get_pem(&self) -> &str {
        &self.pem
    }
}
