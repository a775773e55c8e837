//! A credentials directory: `ca.pem`, `ca-history.pem`, `certificate.pem`, `key.pem`, `replicas.toml`, and after a
//! revocation `revoked.toml`.

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, RwLock};

use pessimist_files::{PRIVATE_MODE, PUBLIC_MODE, inherit_owner, write_atomically};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::CertifiedKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::identity::decode_certificate;
use super::overlay::LayeredDirectory;
use super::trust::{TrustBundle, split_certificates};
use super::{
    BackupRecipient, CertificateInfo, EnrolmentToken, Generation, Identity, PkiError, PrecedingDecision, Role,
    create_directory, read_text,
};

const CERTIFICATE_FILE: &str = "certificate.pem";
const KEY_FILE: &str = "key.pem";
const REPLICAS_FILE: &str = "replicas.toml";
const REVOKED_FILE: &str = "revoked.toml";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct ReplicaList {
    format_version: u32,
    addresses: Vec<String>,
}

#[derive(Default, Serialize, Deserialize)]
struct RevokedList {
    format_version: u32,
    identities: BTreeSet<String>,
}

/// One holder's key and certificate. Clones share the certificate, so a renewal reaches every TLS configuration.
#[derive(Clone)]
pub struct Credentials(Arc<SharedCredentials>);

struct SharedCredentials {
    /// `None` for an enrolment token, which is never stored.
    directory: Option<LayeredDirectory>,
    trust: RwLock<TrustBundle>,
    /// A node has presented a certificate from a successor of the trusted authority.
    is_authority_replaced: AtomicBool,
    key_pem: String,
    certificate: RwLock<(Arc<CertifiedKey>, CertificateInfo)>,
    replica_addresses: RwLock<Vec<String>>,
    /// Used in place of `replica_addresses`, and never stored.
    address_override: OnceLock<Vec<String>>,
    /// Each is an `Identity` as text.
    revoked_identities: RwLock<BTreeSet<String>>,
    /// A list applies in memory even if its write has failed. The next update then repeats the write.
    has_unsaved_addresses: AtomicBool,
    has_unsaved_revocations: AtomicBool,
}

/// Returns the PEM private key of `directory`, and creates both if they are missing.
pub fn load_or_create_key(directory: &Path) -> Result<String, PkiError> {
    let path = directory.join(KEY_FILE);
    if !path.exists() {
        store_key(directory, &super::generate_key()?.serialize_pem())?;
    }
    read_text(path)
}

pub fn store_key(directory: &Path, key_pem: &str) -> Result<(), PkiError> {
    create_directory(directory)?;
    Ok(write_atomically(&directory.join(KEY_FILE), key_pem.as_bytes(), PRIVATE_MODE)?)
}

impl Credentials {
    /// Completes a directory that already holds the key of `certificate_pem`.
    pub fn create_in_directory(
        directory: &Path,
        authority_pem: &str,
        certificate_pem: &str,
        replica_addresses: &[String],
    ) -> Result<Self, PkiError> {
        let trust = TrustBundle::from_pem(authority_pem)?;
        // Another cluster may have a node with a name that the earlier one has revoked.
        if TrustBundle::load_directory(directory)
            .is_ok_and(|old| old.compute_cluster_id() != trust.compute_cluster_id())
        {
            Self::write_revoked_identities(directory, &[])?;
        }
        trust.save_files(directory)?;
        write_replica_list(directory, replica_addresses)?;
        write_atomically(&directory.join(CERTIFICATE_FILE), certificate_pem.as_bytes(), PUBLIC_MODE)?;
        inherit_owner(directory)?;
        Self::load_directory(directory)
    }

    pub fn load_directory(directory: &Path) -> Result<Self, PkiError> {
        Self::load_layers(LayeredDirectory::new(directory, None))
    }

    /// While `directory` is read-only, renewals, addresses and revocations are stored beneath `data_directory`.
    pub fn load_with_overlay(directory: &Path, data_directory: &Path) -> Result<Self, PkiError> {
        Self::load_layers(LayeredDirectory::new(directory, Some(data_directory)))
    }

    fn load_layers(directory: LayeredDirectory) -> Result<Self, PkiError> {
        let certificate_directory = directory.select_layer(CERTIFICATE_FILE);
        let certificate_pem = read_text(certificate_directory.join(CERTIFICATE_FILE))?;
        let trust = TrustBundle::load_directory(&certificate_directory)?;
        let key_pem = read_text(directory.base.join(KEY_FILE))?;
        let addresses = Self::read_replica_addresses(&directory.select_layer(REPLICAS_FILE))?;
        let subject = format!("credentials in {}", directory.base.display());
        Self::from_parts(Some(directory), trust, &certificate_pem, key_pem, addresses)
            .map_err(|error| PkiError::from_cause(subject, error))
    }

    /// Returns whether the directory now holds another private key.
    pub fn has_other_key_file(&self) -> bool {
        let read_key = |directory: &Path| read_text(directory.join(KEY_FILE)).ok();
        self.get_directory().and_then(read_key).is_some_and(|pem| pem != self.0.key_pem)
    }

    /// Reads only the certificate, so that a directory whose key does not match can be issued again.
    pub fn read_identity(directory: &Path) -> Result<Identity, PkiError> {
        let certificate = decode_certificate(&read_text(directory.join(CERTIFICATE_FILE))?)?;
        Ok(CertificateInfo::from_der(&certificate)?.identity)
    }

    pub fn read_replica_addresses(directory: &Path) -> Result<Vec<String>, PkiError> {
        Ok(read_list::<ReplicaList>(directory.join(REPLICAS_FILE))?.addresses)
    }

    pub fn from_token(token: &EnrolmentToken) -> Result<Self, PkiError> {
        let addresses = token.replica_addresses.clone();
        let trust = TrustBundle::from_pem(&token.authority_pem)?;
        Self::from_parts(None, trust, &token.certificate_pem, token.key_pem.clone(), addresses)
    }

    fn from_parts(
        directory: Option<LayeredDirectory>,
        trust: TrustBundle,
        certificate_pem: &str,
        key_pem: String,
        replica_addresses: Vec<String>,
    ) -> Result<Self, PkiError> {
        let revoked_path = directory.as_ref().map(|directory| directory.select_layer(REVOKED_FILE).join(REVOKED_FILE));
        let revoked: Option<RevokedList> = revoked_path.filter(|path| path.exists()).map(read_list).transpose()?;
        Ok(Self(Arc::new(SharedCredentials {
            revoked_identities: RwLock::new(revoked.unwrap_or_default().identities),
            directory,
            certificate: RwLock::new(pair_certificate_with_key(certificate_pem, &key_pem, &trust)?),
            trust: RwLock::new(trust),
            is_authority_replaced: AtomicBool::new(false),
            key_pem,
            replica_addresses: RwLock::new(replica_addresses),
            address_override: OnceLock::new(),
            has_unsaved_addresses: AtomicBool::new(false),
            has_unsaved_revocations: AtomicBool::new(false),
        })))
    }

    pub fn get_certificate_info(&self) -> CertificateInfo {
        self.0.certificate.read().expect("lock is not poisoned").1.clone()
    }

    pub fn get_directory(&self) -> Option<&Path> {
        Some(&self.0.directory.as_ref()?.base)
    }

    pub fn get_identity(&self) -> Identity {
        self.get_certificate_info().identity
    }

    /// Identifies the cluster by the key of its first certificate.
    pub fn compute_cluster_id(&self) -> String {
        self.get_trust().compute_cluster_id()
    }

    /// Returns the generation of the trusted authority.
    pub fn get_generation(&self) -> Generation {
        self.0.trust.read().expect("lock is not poisoned").generation
    }

    /// Returns the generation of each authority that names a decision, with that decision.
    pub fn list_preceding_decisions(&self) -> Vec<(Generation, PrecedingDecision)> {
        self.get_trust().list_preceding_decisions()
    }

    /// Returns the argument of [`Self::install_authority`].
    pub fn get_authority_pem(&self) -> String {
        self.get_trust().get_pem().to_owned()
    }

    /// Returns the public key to which backups are encrypted. A cluster without a root has none.
    pub fn find_backup_recipient(&self) -> Option<BackupRecipient> {
        self.get_trust().find_backup_recipient()
    }

    /// After a rotation a site renews at once, so that it stops trusting the replaced authority.
    pub fn is_renewal_due(&self) -> bool {
        let certificate = self.get_certificate_info();
        certificate.is_renewal_due() || certificate.identity.role == Role::Site && self.is_authority_replaced()
    }

    /// Tells whether a node has presented a certificate from a successor of the trusted authority.
    pub fn is_authority_replaced(&self) -> bool {
        self.0.is_authority_replaced.load(Ordering::Relaxed)
    }

    /// The replicas' API addresses, as `host:port`.
    pub fn get_replica_addresses(&self) -> Vec<String> {
        let announced = self.0.replica_addresses.read().expect("lock is not poisoned");
        self.0.address_override.get().unwrap_or(&announced).clone()
    }

    /// Returns the announced addresses, even if [`Self::override_replica_addresses`] hides them.
    pub fn get_stored_addresses(&self) -> Vec<String> {
        self.0.replica_addresses.read().expect("lock is not poisoned").clone()
    }

    /// Makes this process dial only `addresses`. The stored list still follows [`Self::set_replica_addresses`].
    pub fn override_replica_addresses(&self, addresses: &[String]) {
        self.0.address_override.set(addresses.to_vec()).expect("the addresses are overridden once");
    }

    /// Stores `addresses` if they differ, so that the holder still finds the cluster after replicas were replaced.
    pub fn set_replica_addresses(&self, addresses: &[String]) -> Result<(), PkiError> {
        let is_unsaved = self.0.has_unsaved_addresses.swap(false, Ordering::Relaxed);
        if is_unsaved || *self.0.replica_addresses.read().expect("lock is not poisoned") != addresses {
            addresses.clone_into(&mut self.0.replica_addresses.write().expect("lock is not poisoned"));
            if let Some(directory) = &self.0.directory {
                let result = directory.write_layer(REPLICAS_FILE, |layer| write_replica_list(layer, addresses));
                result.inspect_err(|_| self.0.has_unsaved_addresses.store(true, Ordering::Relaxed))?;
            }
        }
        Ok(())
    }

    pub fn is_revoked(&self, identity: &Identity) -> bool {
        let identities = self.0.revoked_identities.read().expect("lock is not poisoned");
        !identities.is_empty() && identities.contains(&identity.to_string())
    }

    pub fn write_revoked_identities(directory: &Path, identities: &[String]) -> Result<(), PkiError> {
        let list = RevokedList { format_version: FORMAT_VERSION, identities: identities.iter().cloned().collect() };
        write_list(&directory.join(REVOKED_FILE), &list)
    }

    pub fn list_revoked_identities(&self) -> BTreeSet<String> {
        self.0.revoked_identities.read().expect("lock is not poisoned").clone()
    }

    /// Refuses `identities` from now on, even if storing them fails.
    pub fn add_revoked_identities(&self, identities: Vec<String>) -> Result<(), PkiError> {
        let mut revoked = self.0.revoked_identities.write().expect("lock is not poisoned");
        let previous_count = revoked.len();
        revoked.extend(identities);
        let is_unsaved = self.0.has_unsaved_revocations.swap(false, Ordering::Relaxed);
        match &self.0.directory {
            Some(directory) if is_unsaved || revoked.len() > previous_count => {
                let list = RevokedList { format_version: FORMAT_VERSION, identities: revoked.clone() };
                let result = directory.write_layer(REVOKED_FILE, |layer| write_list(&layer.join(REVOKED_FILE), &list));
                result.inspect_err(|_| self.0.has_unsaved_revocations.store(true, Ordering::Relaxed))
            }
            _ => Ok(()),
        }
    }

    /// The cluster records each certificate that it issues as the holder's, so one that cannot be stored must not be
    /// requested.
    pub(crate) fn check_directory_writable(&self) -> Result<(), PkiError> {
        let Some(directory) = &self.0.directory else { return Ok(()) };
        directory.check_writable(CERTIFICATE_FILE, self.get_trust().get_pem().as_bytes())
    }

    /// Stores the result of `Authority::renew_certificate`. Every later handshake uses it.
    pub fn install_certificate(&self, pem: &str) -> Result<(), PkiError> {
        let parts = split_certificates(pem);
        let trust = if parts.len() > 1 { TrustBundle::from_pem(&parts[1..].concat())? } else { self.get_trust() };
        if !trust.descends_from(&self.get_trust()) {
            return Err(PkiError::from_cause("renewal", "its authority is not a successor of the one in ca.pem"));
        }
        let certificate = pair_certificate_with_key(pem, &self.0.key_pem, &trust)?;
        // A thief of an earlier authority could have named the real nodes. The site's next view has the true list.
        let forgets_revocations = certificate.1.identity.role == Role::Site && trust.generation > self.get_generation();
        // An administrator may have copied new credentials there for the next start.
        if let Some(directory) = self.0.directory.as_ref().filter(|_| !self.has_other_key_file()) {
            if forgets_revocations && directory.select_layer(REVOKED_FILE).join(REVOKED_FILE).exists() {
                directory.write_layer(REVOKED_FILE, |layer| Self::write_revoked_identities(layer, &[]))?;
            }
            directory.write_layer(CERTIFICATE_FILE, |layer| {
                trust.save_files(layer)?;
                Ok(write_atomically(&layer.join(CERTIFICATE_FILE), parts[0].as_bytes(), PUBLIC_MODE)?)
            })?;
        }
        if forgets_revocations {
            self.0.revoked_identities.write().expect("lock is not poisoned").clear();
        }
        *self.0.trust.write().expect("lock is not poisoned") = trust;
        *self.0.certificate.write().expect("lock is not poisoned") = certificate;
        self.0.is_authority_replaced.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Durably moves to the authority of `authority_pem`, and so refuses every earlier one. The certificate stays.
    pub fn install_authority(&self, authority_pem: &str) -> Result<(), PkiError> {
        let directory =
            self.0.directory.as_ref().ok_or_else(|| PkiError::from_cause("token", "it stores no authority"))?;
        let certificate_pem = read_text(directory.select_layer(CERTIFICATE_FILE).join(CERTIFICATE_FILE))?;
        let generation = self.get_generation();
        // A recovery with an earlier copy of the root does not know the certificate's issuer, so the holder presents it.
        let successor = TrustBundle::from_pem(authority_pem)?;
        let issuer_pem = self.get_trust().find_omitted_issuer(&decode_certificate(&certificate_pem)?, &successor);
        let leaf_pem = split_certificates(&certificate_pem).swap_remove(0);
        self.install_certificate(&(leaf_pem + successor.get_pem() + &issuer_pem.unwrap_or_default()))?;
        self.0.is_authority_replaced.store(self.get_generation() > generation, Ordering::Relaxed);
        Ok(())
    }

    /// Presents `certificate_pem` in later handshakes, and leaves the stored certificate unchanged.
    pub fn present_certificate(&self, certificate_pem: &str) -> Result<(), PkiError> {
        let certificate = pair_certificate_with_key(certificate_pem, &self.0.key_pem, &self.get_trust())?;
        *self.0.certificate.write().expect("lock is not poisoned") = certificate;
        Ok(())
    }

    pub(crate) fn get_certified_key(&self) -> Arc<CertifiedKey> {
        self.0.certificate.read().expect("lock is not poisoned").0.clone()
    }

    pub(crate) fn get_trust(&self) -> TrustBundle {
        self.0.trust.read().expect("lock is not poisoned").clone()
    }

    pub(crate) fn record_replaced_authority(&self) {
        self.0.is_authority_replaced.store(true, Ordering::Relaxed);
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credentials({})", self.get_identity())
    }
}

fn pair_certificate_with_key(
    certificate_pem: &str,
    key_pem: &str,
    trust: &TrustBundle,
) -> Result<(Arc<CertifiedKey>, CertificateInfo), PkiError> {
    let certificate = decode_certificate(certificate_pem)?;
    let info = CertificateInfo::from_der(&certificate)?;
    let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).map_err(|error| PkiError::from_cause("key", error))?;
    let issuers = trust.list_issuers(&certificate, info.identity.role == Role::Node);
    let chain = [vec![certificate], issuers].concat();
    let certified_key = CertifiedKey::from_der(chain, key, &crate::tls::create_provider())
        .map_err(|error| PkiError::from_cause("pair of key and certificate", error))?;
    Ok((Arc::new(certified_key), info))
}

fn read_list<T: DeserializeOwned>(path: PathBuf) -> Result<T, PkiError> {
    let to_error = |error: toml::de::Error| PkiError::from_cause(path.display(), error);
    let table: toml::Table = toml::from_str(&read_text(path.clone())?).map_err(to_error)?;
    if let Some(version) = table.get("format_version").filter(|version| **version != FORMAT_VERSION.into()) {
        let cause = format!("format_version is {version}, expected {FORMAT_VERSION}");
        return Err(PkiError::from_cause(path.display(), cause));
    }
    table.try_into().map_err(to_error)
}

fn write_list(path: &Path, list: &impl Serialize) -> Result<(), PkiError> {
    let text = toml::to_string(list).expect("a list of strings serializes");
    Ok(write_atomically(path, text.as_bytes(), PUBLIC_MODE)?)
}

fn write_replica_list(directory: &Path, addresses: &[String]) -> Result<(), PkiError> {
    let list = ReplicaList { format_version: FORMAT_VERSION, addresses: addresses.to_vec() };
    write_list(&directory.join(REPLICAS_FILE), &list)
}
