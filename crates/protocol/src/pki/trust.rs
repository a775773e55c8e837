//! The cluster's current authority, its root, and the authorities that it replaced.

use std::path::Path;
use std::sync::Arc;

use pessimist_files::{PUBLIC_MODE, write_atomically};
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use x509_parser::certificate::X509Certificate;

use super::identity::decode_certificate;
use super::{BackupRecipient, Generation, PkiError, PrecedingDecision, read_text};

const CURRENT_FILE: &str = "ca.pem";
const HISTORY_FILE: &str = "ca-history.pem";
const PEM_END: &str = "-----END CERTIFICATE-----";
/// The organizational unit in the root's subject, whose organization is the public key of the backups.
pub(super) const ROOT_UNIT: &str = "root";

/// Returns the organizational unit in an authority's subject.
pub(super) fn format_generation(Generation { epoch, rotation }: Generation) -> String {
    format!("generation {epoch}.{rotation}")
}

pub(super) fn parse_certificate<'a>(der: &'a CertificateDer) -> Option<X509Certificate<'a>> {
    x509_parser::parse_x509_certificate(der).ok().map(|(_, certificate)| certificate)
}

fn get_unit<'a>(certificate: &'a X509Certificate) -> Option<&'a str> {
    certificate.subject().iter_organizational_unit().next()?.as_str().ok()
}

/// Only the root's signature makes the result authentic.
fn parse_generation(certificate: &X509Certificate) -> Option<Generation> {
    let (epoch, rotation) = get_unit(certificate)?.strip_prefix("generation ")?.split_once('.')?;
    Some(Generation { epoch: epoch.parse().ok()?, rotation: rotation.parse().ok()? })
}

/// Precedes `PrecedingDecision::index` in the locality of an authority's subject. The organization is the hash.
pub(super) const DECISION_PREFIX: &str = "after decision ";

fn parse_preceding_decision(der: &CertificateDer) -> Option<(Generation, PrecedingDecision)> {
    let certificate = parse_certificate(der)?;
    let subject = certificate.subject();
    let index = subject.iter_locality().next()?.as_str().ok()?.strip_prefix(DECISION_PREFIX)?.parse().ok()?;
    let hash = subject.iter_organization().next()?.as_str().ok()?.parse().ok()?;
    Some((parse_generation(&certificate)?, PrecedingDecision { index, hash }))
}

fn is_root(der: &CertificateDer) -> bool {
    parse_certificate(der).is_some_and(|certificate| get_unit(&certificate) == Some(ROOT_UNIT))
}

fn is_signed_by(der: &CertificateDer, issuer: &CertificateDer) -> bool {
    parse_certificate(der).zip(parse_certificate(issuer)).is_some_and(|(certificate, issuer)| {
        certificate.issuer() == issuer.subject() && certificate.verify_signature(Some(issuer.public_key())).is_ok()
    })
}

/// Returns the generation for which `root` has signed the authority `der`.
fn verify_generation(der: &CertificateDer, root: &CertificateDer) -> Option<Generation> {
    parse_generation(&parse_certificate(der)?).filter(|_| is_signed_by(der, root))
}

fn has_same_key(left: &CertificateDer, right: &CertificateDer) -> bool {
    let certificates = parse_certificate(left).zip(parse_certificate(right));
    certificates.is_some_and(|(left, right)| left.public_key() == right.public_key())
}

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
    /// The root, and each authority as signed by it. If the cluster is older than its root, the earlier authorities come
    /// first, and each has signed the next certificate. That part is empty while it would hold only `current`.
    /// In such a cluster, release 0.4.0 also added each authority as signed by its predecessor.
    pub(super) history: Vec<CertificateDer<'static>>,
    pub(super) current: CertificateDer<'static>,
    pub(super) generation: Generation,
    pub(crate) current_root: Arc<RootCertStore>,
    /// Oldest first, with the current one.
    pub(crate) all_roots: Arc<RootCertStore>,
}

impl TrustBundle {
    /// A rotation keeps it, since it identifies the first certificate.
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
        let generation = parse_certificate(&current).as_ref().and_then(parse_generation).unwrap_or_default();
        Ok(Self { pem: parts.concat(), history, current, generation, current_root, all_roots })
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

    pub(super) fn find_root(&self) -> Option<&CertificateDer<'static>> {
        self.history.iter().find(|der| is_root(der))
    }

    /// Returns the bundle whose current authority is the root's first one. Every later one is a successor of that.
    pub(super) fn select_first_authority(&self) -> Result<Self, PkiError> {
        let parts = split_certificates(&self.pem);
        let root_index = self.history.iter().position(|der| is_root(der));
        let first = root_index.and_then(|index| parts.get(index + 2));
        let first = first.ok_or_else(|| PkiError::from_cause(HISTORY_FILE, "it has no authority of a root"))?;
        Self::from_pem(&(first.clone() + &parts[1..].concat()))
    }

    pub(super) fn find_backup_recipient(&self) -> Option<BackupRecipient> {
        parse_certificate(self.find_root()?)?
            .subject()
            .iter_organization()
            .next()?
            .as_str()
            .ok()?
            .parse()
            .ok()
            .map(BackupRecipient)
    }

    /// Returns the certificates that a successor's history begins with.
    pub(super) fn get_lineage_pem(&self) -> String {
        split_certificates(&self.pem)[usize::from(!self.history.is_empty())..].concat()
    }

    /// Whether the current authority is that of `earlier`, or a successor of it under the same root.
    pub(super) fn descends_from(&self, earlier: &Self) -> bool {
        let (root, successor) = earlier.find_successor(self.history.iter());
        // A holder that could be made to store another root would accept that root's authorities from then on.
        root == self.find_root()
            && if self.current == earlier.current {
                root == earlier.find_root()
            } else {
                successor
                    .is_some_and(|(generation, der)| generation == self.generation && has_same_key(der, &self.current))
            }
    }

    /// Returns the root, and the latest of `candidates` that replaces the current authority. They are oldest first.
    ///
    /// Without a root, each certificate is signed by the one before it, until one is a root.
    pub(crate) fn find_successor<'a, 'b: 'a>(
        &'a self,
        candidates: impl Iterator<Item = &'a CertificateDer<'b>>,
    ) -> (Option<&'a CertificateDer<'b>>, Option<(Generation, &'a CertificateDer<'b>)>) {
        let (mut root, mut latest) = (self.find_root(), (self.generation, &self.current));
        for der in candidates {
            match root {
                Some(root) => {
                    let generation = verify_generation(der, root).filter(|generation| *generation > latest.0);
                    latest = generation.map_or(latest, |generation| (generation, der));
                }
                None if parse_certificate(der).is_some_and(|next| next.is_ca()) && is_signed_by(der, latest.1) => {
                    if is_root(der) {
                        root = Some(der)
                    } else {
                        latest.1 = der
                    }
                }
                None => {}
            }
        }
        (root, (latest.1 != &self.current).then_some(latest))
    }

    /// Returns what lets a peer with an earlier or a later authority verify `leaf`, newest first.
    pub(super) fn list_issuers(&self, leaf: &CertificateDer, is_node: bool) -> Vec<CertificateDer<'static>> {
        let root_index = self.history.iter().position(|der| is_root(der)).unwrap_or(self.history.len());
        // Every holder knows the first certificate, and the first authority of a root that is first.
        let first_index = if root_index == 0 { 2 } else { 1 };
        let is_needed = |&(index, der): &(usize, &CertificateDer)| {
            let is_of_root = index > root_index && is_signed_by(der, &self.history[root_index]);
            index >= first_index && if is_of_root { is_signed_by(leaf, der) } else { is_node }
        };
        self.history.iter().enumerate().rev().filter(is_needed).map(|(_, der)| der.clone()).collect()
    }

    /// Returns the PEM of the root's certificate for the authority that has signed `leaf`, if `successor` lacks it.
    pub(super) fn find_omitted_issuer(&self, leaf: &CertificateDer, successor: &Self) -> Option<String> {
        let root = self.find_root()?;
        let is_issuer = |der| is_signed_by(leaf, der) && verify_generation(der, root).is_some();
        let index = self.history.iter().position(|der| is_issuer(der) && !successor.history.contains(der))?;
        Some(split_certificates(&self.pem).swap_remove(index + 1))
    }

    /// Returns the generation of the authority that has signed `leaf`, which is in this bundle or in `issuers`.
    ///
    /// Of the authorities before the root only the last one counts, since nothing else could order them.
    pub(super) fn find_issuer_generation(
        &self,
        leaf: &CertificateDer,
        issuers: &[CertificateDer],
    ) -> Option<Generation> {
        if is_signed_by(leaf, &self.current) {
            return Some(self.generation);
        }
        let root = self.find_root();
        let predecessor = self.history.iter().take_while(|der| Some(*der) != root).last();
        if predecessor.is_some_and(|der| is_signed_by(leaf, der)) {
            return Some(Generation::default());
        }
        let mut own_issuers = issuers.iter().chain(&self.history).filter(|der| is_signed_by(leaf, der));
        own_issuers.find_map(|der| verify_generation(der, root?))
    }

    pub(super) fn list_generations(&self) -> impl Iterator<Item = Generation> {
        self.history.iter().filter_map(|der| parse_generation(&parse_certificate(der)?))
    }

    /// Tells whether a rotation, and not only a recovery, has followed the issuer of `leaf`. Its key may then be stolen.
    pub(crate) fn is_issuer_rotated(&self, leaf: &CertificateDer, issuers: &[CertificateDer]) -> bool {
        let last_rotation =
            self.list_generations().filter(|generation| generation.rotation > 0).max().unwrap_or_default();
        self.find_issuer_generation(leaf, issuers) < Some(last_rotation)
    }

    /// Returns the anchors of the certificates that are valid now: the current authority, and the root itself.
    pub(crate) fn create_issuer_store(&self) -> Arc<RootCertStore> {
        let mut roots = RootCertStore::clone(&self.current_root);
        roots.add_parsable_certificates(self.find_root().cloned());
        roots.into()
    }

    pub(super) fn list_preceding_decisions(&self) -> Vec<(Generation, PrecedingDecision)> {
        self.history.iter().filter_map(parse_preceding_decision).collect()
    }

    pub(super) fn get_pem(&self) -> &str {
        &self.pem
    }
}
