//! The certificate authority.

use std::path::Path;
use std::time::Duration;

use pessimist_files::{PRIVATE_MODE, write_atomically};
use rcgen::{
    CertificateParams, CertificateSigningRequestParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SerialNumber, SubjectPublicKeyInfo,
};
use rustls::pki_types::CertificateDer;
use time::OffsetDateTime;

use super::identity::CLOCK_SKEW_ALLOWANCE;
use super::root::ABANDONED_EPOCHS_FILE;
use super::trust::{TrustBundle, parse_certificate};
use super::{
    CertificateInfo, Credentials, Generation, Identity, NODE_SERVER_NAME, PkiError, PrecedingDecision, Role, Root,
    create_directory, load_or_create_key, read_text, store_key,
};
use crate::runtime::{convert_to_ms, get_now_ms};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
pub const DEFAULT_CERTIFICATE_LIFETIME: Duration = DAY.saturating_mul(365);
pub(super) const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(30 * 365);
const AUTHORITY_KEY_FILE: &str = "ca-key.pem";
/// The DER bytes before the 32 of an Ed25519 private key (RFC 8410, section 10.3).
const ED25519_PKCS8_PREFIX: &[u8; 16] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A PKCS #10 request with a verified signature. Only its public key is used: the authority chooses the subject.
pub struct SigningRequest(rcgen::PublicKey);

impl SigningRequest {
    pub fn create_pem(key_pem: &str) -> Result<String, PkiError> {
        Ok(CertificateParams::default().serialize_request(&KeyPair::from_pem(key_pem)?)?.pem()?)
    }

    pub fn from_pem(pem: &str) -> Result<Self, PkiError> {
        let request = CertificateSigningRequestParams::from_pem(pem);
        Ok(Self(request.map_err(|error| PkiError::from_cause("certificate signing request", error))?.public_key))
    }
}

pub struct Authority {
    pub(super) trust: TrustBundle,
    pub(super) issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Creates the authority of a cluster that is never rotated or recovered, since its root is discarded.
    pub fn generate_self_signed() -> Result<Self, PkiError> {
        Ok(Root::generate_cluster()?.1)
    }

    /// Loads what `save_files` wrote.
    pub fn load_directory(directory: &Path) -> Result<Self, PkiError> {
        let (trust, key_path) = (TrustBundle::load_directory(directory)?, directory.join(AUTHORITY_KEY_FILE));
        let issuer = load_issuer(&trust.current, &read_text(key_path.clone())?);
        Ok(Self { issuer: issuer.map_err(|cause| PkiError::from_cause(key_path.display(), cause))?, trust })
    }

    pub fn get_generation(&self) -> Generation {
        self.trust.generation
    }

    /// Clusters of release 0.3.0 and earlier have none until their next rotation.
    pub fn has_root(&self) -> bool {
        self.trust.find_root().is_some()
    }

    /// Returns the authority that replaces this one, and the root that has signed it, which the caller must save first.
    pub fn generate_successor(&self, root_directory: &Path) -> Result<(Root, Self), PkiError> {
        self.generate_successor_after(root_directory, None)
    }

    /// `decision` is the last one of a cluster that runs under this authority, which shows that no later epoch has begun.
    pub fn generate_successor_after(
        &self,
        root_directory: &Path,
        decision: Option<PrecedingDecision>,
    ) -> Result<(Root, Self), PkiError> {
        let generate_root = || Root::generate_after(Some(self), self.get_generation().get_next_rotation(), decision);
        if !self.has_root() && !Root::is_in_directory(root_directory) {
            return generate_root();
        }
        let mut root = Root::load_directory(root_directory)?;
        root.record_authority(self)?;
        let (epoch, root_epoch) = (self.get_generation().epoch, root.get_generation().epoch);
        if root_epoch > epoch {
            if decision.is_some() {
                root.abandon_epochs_after(epoch);
            }
            // Replicas give up their state for an authority of a later epoch, and sites refuse one of an earlier epoch.
            if !root.abandoned_epochs.contains(&root_epoch) {
                let cause = format!(
                    "it has signed epoch {root_epoch}, but `authority` is of epoch {epoch}; use the cluster directory of \
                     that recovery or, if it was abandoned, add the line {root_epoch} to {}",
                    root_directory.join(ABANDONED_EPOCHS_FILE).display()
                );
                return Err(PkiError::from_cause("root", cause));
            }
            if !self.has_root() {
                let (mut new_root, authority) = generate_root()?;
                new_root.abandoned_epochs = root.abandoned_epochs;
                return Ok((new_root, authority));
            }
            root.trust = self.trust.clone();
        }
        let generation = root.get_generation().get_next_rotation();
        root.issue_successor(generation, decision).map(|authority| (root, authority))
    }

    /// Writes the certificates and `ca-key.pem`, which a replica needs in order to enrol and renew.
    pub fn save_files(&self, directory: &Path) -> Result<(), PkiError> {
        create_directory(directory)?;
        let key_pem = self.issuer.key().serialize_pem();
        write_atomically(&directory.join(AUTHORITY_KEY_FILE), key_pem.as_bytes(), PRIVATE_MODE)?;
        self.trust.save_files(directory)
    }

    /// Returns the authority's certificate, followed by those of its predecessors.
    pub fn get_certificate_pem(&self) -> &str {
        self.trust.get_pem()
    }

    /// Returns the proof that a holder of this authority's key lets the replicas run the reference command in `archive`.
    pub fn approve_task(&self, archive: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(
            &blake3::derive_key("Pessimist task approval 1", self.issuer.key().serialized_der()),
            archive,
        )
    }

    pub fn compute_cluster_id(&self) -> String {
        self.trust.compute_cluster_id()
    }

    /// Writes a complete credentials directory, keeping a key that is already there unless another holder has it.
    ///
    /// A node's certificate also names the hosts of `replica_addresses`, so that ordinary HTTPS clients can verify it.
    pub fn issue_credentials(
        &self,
        directory: &Path,
        identity: &Identity,
        replica_addresses: &[String],
        lifetime: Duration,
    ) -> Result<Credentials, PkiError> {
        // The earlier name may be revoked because its key was stolen.
        let has_other_holder = Credentials::read_identity(directory).is_ok_and(|earlier| earlier != *identity);
        let key =
            if has_other_holder { super::generate_key()? } else { KeyPair::from_pem(&load_or_create_key(directory)?)? };
        let hosts = replica_addresses.iter().map(|address| get_host(address).to_owned()).collect();
        let certificate_pem = self.sign_key(identity, &key, hosts, lifetime)?;
        if has_other_holder {
            store_key(directory, &key.serialize_pem())?;
        }
        Credentials::create_in_directory(directory, self.trust.get_pem(), &certificate_pem, replica_addresses)
    }

    /// Returns a PEM certificate for the key of `request`.
    pub fn sign_request(
        &self,
        identity: &Identity,
        request: &SigningRequest,
        lifetime: Duration,
    ) -> Result<String, PkiError> {
        self.sign_key(identity, &request.0, Vec::new(), lifetime)
    }

    /// Returns a PEM certificate with the subject, key and lifetime of `certificate`, which the caller has verified.
    ///
    /// The authorities' certificates follow it, from which the holder learns of a rotation.
    pub fn renew_certificate(&self, certificate: &CertificateInfo) -> Result<String, PkiError> {
        let key = SubjectPublicKeyInfo::from_der(&certificate.public_key_der)?;
        let pem = self.sign_key(&certificate.identity, &key, certificate.hosts.clone(), certificate.get_lifetime())?;
        Ok(pem + self.trust.get_pem())
    }

    /// Like `renew_certificate`, but the result also covers the validity of `certificate`, in case the clock is wrong.
    pub fn extend_certificate(&self, certificate: &CertificateInfo) -> Result<String, PkiError> {
        let mut parameters =
            create_holder_parameters(&certificate.identity, certificate.hosts.clone(), certificate.get_lifetime())?;
        parameters.not_before = parameters.not_before.min(convert_time(convert_to_ms(certificate.not_before)));
        parameters.not_after = parameters.not_after.max(convert_time(convert_to_ms(certificate.not_after)));
        Ok(parameters.signed_by(&SubjectPublicKeyInfo::from_der(&certificate.public_key_der)?, &self.issuer)?.pem())
    }

    /// Returns a key that only a holder of the authority's key can compute from `seed`.
    pub(super) fn derive_key(&self, seed: [u8; 32]) -> Result<KeyPair, PkiError> {
        let secret = blake3::derive_key("Pessimist enrolment token key", self.issuer.key().serialized_der());
        Ok(KeyPair::try_from([&ED25519_PKCS8_PREFIX[..], blake3::keyed_hash(&secret, &seed).as_bytes()].concat())?)
    }

    pub(super) fn sign_key(
        &self,
        identity: &Identity,
        key: &impl PublicKeyData,
        hosts: Vec<String>,
        lifetime: Duration,
    ) -> Result<String, PkiError> {
        Ok(create_holder_parameters(identity, hosts, lifetime)?.signed_by(key, &self.issuer)?.pem())
    }
}

pub(super) fn load_issuer(certificate: &CertificateDer, key_pem: &str) -> Result<Issuer<'static, KeyPair>, String> {
    let issuer = KeyPair::from_pem(key_pem).and_then(|key| Issuer::from_ca_cert_der(certificate, key));
    let issuer = issuer.map_err(|error| error.to_string())?;
    // rcgen does not check this, and a wrong key would renew good certificates into ones that nobody accepts.
    let public_key = issuer.key().subject_public_key_info();
    let is_matching = parse_certificate(certificate).is_some_and(|parsed| parsed.public_key().raw == public_key);
    if is_matching { Ok(issuer) } else { Err("it is not the key of ca.pem".into()) }
}

fn create_holder_parameters(
    identity: &Identity,
    mut hosts: Vec<String>,
    lifetime: Duration,
) -> Result<CertificateParams, PkiError> {
    let mut purposes = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if identity.role == Role::Node {
        purposes.push(ExtendedKeyUsagePurpose::ServerAuth);
        hosts.push(NODE_SERVER_NAME.to_owned());
        hosts.sort();
        hosts.dedup();
    } else {
        hosts.clear();
    }
    let mut parameters = create_parameters(hosts, lifetime)?;
    parameters.distinguished_name.push(DnType::OrganizationalUnitName, identity.role.as_str());
    parameters.distinguished_name.push(DnType::CommonName, identity.name.as_str());
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = purposes;
    parameters.use_authority_key_identifier_extension = true;
    Ok(parameters)
}

fn convert_time(time_ms: u64) -> OffsetDateTime {
    OffsetDateTime::UNIX_EPOCH + Duration::from_millis(time_ms)
}

pub(super) fn create_parameters(hosts: Vec<String>, lifetime: Duration) -> Result<CertificateParams, PkiError> {
    if lifetime.is_zero() || lifetime > AUTHORITY_LIFETIME {
        return Err(PkiError::from_cause("certificate lifetime", format!("{lifetime:?} is zero or above 30 years")));
    }
    let now = convert_time(get_now_ms());
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name = DistinguishedName::new();
    // rcgen derives the default serial number from the key, which a renewal would repeat.
    parameters.serial_number = Some(SerialNumber::from_slice(&rand::random::<[u8; 16]>()));
    parameters.not_before = now - CLOCK_SKEW_ALLOWANCE.unsigned_abs();
    parameters.not_after = now + lifetime;
    Ok(parameters)
}

/// The host of `host:port` or `[ipv6]:port`.
fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}
