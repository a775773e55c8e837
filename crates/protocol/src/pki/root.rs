//! The root, which signs each authority. Its directory also holds the key of the backups, and is on no replica.

use std::collections::BTreeSet;
use std::path::Path;

use pessimist_files::{PRIVATE_MODE, write_atomically};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use super::authority::{AUTHORITY_LIFETIME, create_parameters, load_issuer};
use super::trust::{DECISION_PREFIX, ROOT_UNIT, TrustBundle, format_generation};
use super::{Authority, BackupKey, Generation, PkiError, PrecedingDecision, create_directory, generate_key, read_text};

const KEY_FILE: &str = "root-key.pem";
/// One number in each line.
pub(super) const ABANDONED_EPOCHS_FILE: &str = "abandoned-epochs.txt";

pub struct Root {
    /// Its current authority is the last one that this root has signed.
    pub(super) trust: TrustBundle,
    issuer: Issuer<'static, KeyPair>,
    backup_key: BackupKey,
    /// The epochs of abandoned recoveries. No rotation continues them, and no recovery reads or reuses them.
    pub(super) abandoned_epochs: BTreeSet<u64>,
}

impl Root {
    /// Creates the root and the first authority of a new cluster.
    pub fn generate_cluster() -> Result<(Self, Authority), PkiError> {
        Self::generate_after(None, Generation::default(), None)
    }

    /// Creates a root and an authority of `generation`. `predecessor` is the authority of a cluster without a root,
    /// which signs the root, so that its holders can follow.
    pub fn generate_after(
        predecessor: Option<&Authority>,
        generation: Generation,
        decision: Option<PrecedingDecision>,
    ) -> Result<(Self, Authority), PkiError> {
        let (key, backup_key) = (generate_key()?, BackupKey::generate_key());
        let mut parameters = create_issuer_parameters(ROOT_UNIT)?;
        parameters.distinguished_name.push(DnType::OrganizationName, backup_key.get_recipient().0.to_string());
        let history = match predecessor {
            Some(Authority { trust, issuer }) => {
                parameters.use_authority_key_identifier_extension = true;
                trust.get_lineage_pem() + &parameters.signed_by(&key, issuer)?.pem()
            }
            None => parameters.self_signed(&key)?.pem(),
        };
        let issuer = Issuer::new(parameters, key);
        let authority = sign_authority(&issuer, &history, generation, decision)?;
        Ok((Self { trust: authority.trust.clone(), issuer, backup_key, abandoned_epochs: BTreeSet::new() }, authority))
    }

    /// Returns the generation of the last authority that this copy of the root knows of.
    pub fn get_generation(&self) -> Generation {
        self.trust.generation
    }

    /// Returns the highest epoch that this copy of the root knows to be used.
    pub fn get_last_epoch(&self) -> u64 {
        self.abandoned_epochs.iter().copied().fold(self.get_generation().epoch, u64::max)
    }

    /// Records that the cluster continues in `epoch`, although the root has signed later ones.
    pub fn abandon_epochs_after(&mut self, epoch: u64) {
        let epochs = self.trust.list_generations().map(|generation| generation.epoch);
        self.abandoned_epochs.extend(epochs.filter(|&signed| signed > epoch));
    }

    /// Reads the abandoned epochs in `directory`, which need not have the root's key.
    pub fn read_abandoned_epochs(directory: &Path) -> Result<BTreeSet<u64>, PkiError> {
        let path = directory.join(ABANDONED_EPOCHS_FILE);
        let text = if path.try_exists()? { read_text(path.clone())? } else { String::new() };
        let epochs: Result<_, _> = text.split_whitespace().map(str::parse::<u64>).collect();
        epochs.map_err(|error| PkiError::from_cause(path.display(), error))
    }

    pub fn compute_cluster_id(&self) -> String {
        self.trust.compute_cluster_id()
    }

    /// Tells whether the cluster has had this root from its creation, and so never ran release 0.3.0 or earlier.
    pub fn has_first_authority(&self) -> bool {
        self.trust.list_generations().any(|generation| generation == Generation::default())
    }

    /// Returns an authority that signs with the root's own key. The nodes of every generation accept its certificates,
    /// and their holders accept those nodes.
    pub fn into_authority(self) -> Result<Authority, PkiError> {
        Ok(Authority { trust: self.trust.select_first_authority()?, issuer: self.issuer })
    }

    /// Learns of `authority`, which another copy of this root may have signed.
    pub fn record_authority(&mut self, authority: &Authority) -> Result<(), PkiError> {
        if authority.trust.descends_from(&self.trust) {
            self.trust = authority.trust.clone();
        } else if authority.compute_cluster_id() != self.compute_cluster_id() {
            return Err(PkiError::from_cause("root", "it belongs to another cluster than the authority"));
        }
        Ok(())
    }

    /// Creates the authority that replaces the last one within its epoch.
    pub fn rotate_authority(&mut self) -> Result<Authority, PkiError> {
        self.issue_authority(self.get_generation().get_next_rotation())
    }

    pub fn issue_authority(&mut self, generation: Generation) -> Result<Authority, PkiError> {
        self.issue_successor(generation, None)
    }

    pub fn issue_successor(
        &mut self,
        generation: Generation,
        decision: Option<PrecedingDecision>,
    ) -> Result<Authority, PkiError> {
        assert!(generation > self.get_generation(), "{generation} does not follow {}", self.get_generation());
        let authority = sign_authority(&self.issuer, &self.trust.get_lineage_pem(), generation, decision)?;
        self.trust = authority.trust.clone();
        Ok(authority)
    }

    pub fn is_in_directory(directory: &Path) -> bool {
        directory.join(KEY_FILE).exists()
    }

    /// Loads what `save_files` wrote.
    pub fn load_directory(directory: &Path) -> Result<Self, PkiError> {
        let key_path = directory.join(KEY_FILE);
        let (key_pem, trust) = (read_text(key_path.clone())?, TrustBundle::load_directory(directory)?);
        let certificate =
            trust.find_root().ok_or_else(|| PkiError::from_cause(directory.display(), "ca-history.pem has no root"))?;
        let issuer =
            load_issuer(certificate, &key_pem).map_err(|cause| PkiError::from_cause(key_path.display(), cause))?;
        let abandoned_epochs = Self::read_abandoned_epochs(directory)?;
        Ok(Self { issuer, backup_key: BackupKey::load_directory(directory)?, trust, abandoned_epochs })
    }

    pub fn save_files(&self, directory: &Path) -> Result<(), PkiError> {
        create_directory(directory)?;
        self.backup_key.save_file(directory)?;
        if !self.abandoned_epochs.is_empty() {
            let text: String = self.abandoned_epochs.iter().map(|epoch| format!("{epoch}\n")).collect();
            write_atomically(&directory.join(ABANDONED_EPOCHS_FILE), text.as_bytes(), PRIVATE_MODE)?;
        }
        self.trust.save_files(directory)?;
        Ok(write_atomically(&directory.join(KEY_FILE), self.issuer.key().serialize_pem().as_bytes(), PRIVATE_MODE)?)
    }
}

fn create_issuer_parameters(unit: &str) -> Result<CertificateParams, PkiError> {
    let mut parameters = create_parameters(Vec::new(), AUTHORITY_LIFETIME)?;
    parameters.distinguished_name.push(DnType::OrganizationalUnitName, unit);
    // A unique name makes another cluster's certificate fail as "unknown issuer" instead of "bad signature".
    parameters.distinguished_name.push(DnType::CommonName, format!("Pessimist {:016x}", rand::random::<u64>()));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(parameters)
}

/// The authority also gets a self-signed certificate, since HTTPS clients such as curl accept only that as an anchor.
fn sign_authority(
    root: &Issuer<KeyPair>,
    history_pem: &str,
    generation: Generation,
    decision: Option<PrecedingDecision>,
) -> Result<Authority, PkiError> {
    let (key, mut parameters) = (generate_key()?, create_issuer_parameters(&format_generation(generation))?);
    if let Some(PrecedingDecision { index, hash }) = decision {
        parameters.distinguished_name.push(DnType::LocalityName, format!("{DECISION_PREFIX}{index}"));
        parameters.distinguished_name.push(DnType::OrganizationName, hash.to_string());
    }
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let anchor_pem = parameters.self_signed(&key)?.pem();
    parameters.use_authority_key_identifier_extension = true;
    let trust = TrustBundle::from_pem(&[&anchor_pem, history_pem, &parameters.signed_by(&key, root)?.pem()].concat())?;
    Ok(Authority { trust, issuer: Issuer::new(parameters, key) })
}
