//! The grow-only revocation list.

use super::{Ledger, Outcome, require};
use crate::tables::{REVOCATIONS, SIGNING_KEY};
use crate::{CommandError, Queries, Revocation, RevocationList, RunSpec, Site, SiteStatus};

impl Ledger<'_> {
    pub(super) fn revoke_identity(&mut self, identity: String) -> Outcome<()> {
        let limit = RunSpec::MAX_LABEL_BYTES;
        require!(identity.len() <= limit, InvalidArgument, "identity must have at most {limit} bytes");
        self.append_revocations(vec![Revocation::Identity(identity)]).map(drop)
    }

    /// Records that the current key of `site` stops being valid.
    pub(super) fn revoke_site_key(&mut self, site: &Site) -> Outcome<()> {
        if self.has_version_1_rules() || site.status == SiteStatus::Revoked {
            return Ok(());
        }
        let revocation = Revocation::SiteKey {
            site: site.id.clone(),
            key_hash: site.certificate.map(|certificate| certificate.key_hash),
            epoch: self.state.epoch,
            index: self.state.revocation_count,
        };
        self.append_revocations(vec![revocation]).map(drop)
    }

    pub(super) fn adopt_revocations(&mut self, text: &str) -> Outcome<()> {
        require!(self.state.restore.is_some(), Outdated, "no restore is in progress");
        // A backup without a key cannot verify the list, and one site must not be able to revoke others.
        let Some(key) = SIGNING_KEY.get_record(self.store, &())? else { return Ok(()) };
        require!(key.verify_json(text.as_bytes()), InvalidArgument, "the revocation list has no valid signature");
        let list: RevocationList = serde_json::from_str(text)
            .map_err(|_| CommandError::InvalidArgument("the text is not a revocation list".into()))?;
        for revocation in self.append_revocations(list.revocations)? {
            if let Revocation::SiteKey { site, key_hash, .. } = revocation
                && let Some(site) = self.store.get_site(&site)?
                && site.certificate.is_none_or(|certificate| Some(certificate.key_hash) == key_hash)
            {
                self.save_site(Site { token: None, ..site }, SiteStatus::Revoked)?;
            }
        }
        Ok(())
    }

    /// Returns the entries that were new.
    fn append_revocations(&mut self, mut revocations: Vec<Revocation>) -> Outcome<Vec<Revocation>> {
        let mut list = REVOCATIONS.get_record(self.store, &())?.unwrap_or_default();
        revocations.retain(|revocation| !list.revocations.contains(revocation));
        list.revocations.extend_from_slice(&revocations);
        REVOCATIONS.put_record(self.store, &(), &list)?;
        self.state.revocation_count = list.revocations.len() as u64;
        Ok(revocations)
    }
}
