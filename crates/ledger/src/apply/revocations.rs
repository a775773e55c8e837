//! The grow-only revocation list.

use std::collections::BTreeMap;

use super::{Ledger, Outcome, require};
use crate::queries::verify_lost_decisions;
use crate::signing::Keyring;
use crate::tables::{EARLIER_KEY_COUNTS, ENROLMENT_EPOCHS, RETAINED_SUSPENSIONS, REVOCATIONS, UNREPORTED_SITES};
use crate::{CommandError, Queries, Revocation, RunSpec, SignedDecisions, Site, SiteId, SiteStatus};

impl Ledger<'_> {
    pub(super) fn revoke_identity(&mut self, identity: String) -> Outcome<()> {
        let limit = RunSpec::MAX_LABEL_BYTES;
        require!(identity.len() <= limit, InvalidArgument, "identity must have at most {limit} bytes");
        self.append_revocations(vec![Revocation::Identity(identity)])?;
        self.invalidate_revoked_operators_tokens()
    }

    pub(super) fn invalidate_revoked_operators_tokens(&mut self) -> Outcome<()> {
        let list = REVOCATIONS.get_record(self.store, &())?.filter(|_| self.has_version_4_rules());
        for revocation in list.unwrap_or_default().revocations {
            if let Revocation::Identity(identity) = revocation
                && let Some(operator) = identity.strip_prefix("operator ")
            {
                self.invalidate_operator_tokens(operator)?;
            }
        }
        Ok(())
    }

    /// Records that the current key of `site` stops being valid.
    pub(super) fn revoke_site_key(&mut self, site: &Site) -> Outcome<()> {
        if self.has_version_1_rules() || site.status == SiteStatus::Revoked {
            return Ok(());
        }
        self.append_key_revocation(site)
    }

    pub(super) fn append_key_revocation(&mut self, site: &Site) -> Outcome<()> {
        let revocation = Revocation::SiteKey {
            site: site.id.clone(),
            key_hash: site.certificate.map(|certificate| certificate.key_hash),
            epoch: self.state.epoch,
            index: self.state.revocation_count,
        };
        self.append_revocations(vec![revocation]).map(drop)
    }

    pub(super) fn adopt_revocations(&mut self, text: &str) -> Outcome<()> {
        let is_expected = self.state.restore.is_some() || self.store.has_lost_decisions(text)?;
        require!(is_expected, Outdated, "no restore is in progress");
        // A backup without a key cannot verify the list, and one site must not be able to revoke others.
        let Some(keys) = Keyring::load_keys(self.store)? else { return Ok(()) };
        let signature_count = keys.count_valid_signatures(text.as_bytes());
        require!(signature_count > 0, InvalidArgument, "the revocation list has no valid signature");
        // Without the newest key's signature, the list is older than this ledger or forged.
        if !keys.verify_json(text.as_bytes()) {
            return Ok(());
        }
        self.adopt_decisions(text)
    }

    /// Adds `awaited_sites` at the end of a restore. A site that an earlier restore missed stays even if it has reported
    /// to this one, which ignores a list without the newest key's signature. The site sends that list again.
    pub(super) fn record_unreported_sites(&mut self, awaited_sites: &[SiteId]) -> Outcome<()> {
        let key_count = Keyring::load_keys(self.store)?.map_or(0, |keys| keys.count_keys());
        let mut earlier_counts = self.load_unreported_key_counts()?;
        earlier_counts.retain(|_, earlier_count| *earlier_count > 0 && self.has_version_4_rules());
        let sites = awaited_sites.iter().chain(earlier_counts.keys()).cloned().collect();
        if self.has_version_4_rules() {
            EARLIER_KEY_COUNTS.put_record(self.store, &(), &earlier_counts)?;
        }
        Ok(UNREPORTED_SITES.put_record(self.store, &(), &(key_count, sites))?)
    }

    /// Returns the number of keys at the end of the first restore that missed each unreported site.
    fn load_unreported_key_counts(&self) -> Outcome<BTreeMap<SiteId, usize>> {
        let (key_count, sites) = UNREPORTED_SITES.get_record(self.store, &())?.unwrap_or_default();
        let earlier_counts = EARLIER_KEY_COUNTS.get_record(self.store, &())?.unwrap_or_default();
        Ok(sites.into_iter().map(|site| (site.clone(), *earlier_counts.get(&site).unwrap_or(&key_count))).collect())
    }

    /// Had the restore waited for `site`, it would have added no signing key, so `text` needs no later signature.
    /// A revoked node has the earlier keys, so this ends with the site's last list, which is of no unfinished restore.
    pub(super) fn adopt_late_decisions(&mut self, site: &SiteId, text: &str) -> Outcome<()> {
        require!(self.store.is_site_unreported(site)?, Outdated, "no restore has ended without the list of {site}");
        let key_count = self.load_unreported_key_counts()?[site];
        if let Some(keys) = Keyring::load_keys(self.store)?.filter(|_| key_count > 0)
            && verify_lost_decisions(self.store, &keys.truncate_keys(key_count), text)?
        {
            self.adopt_decisions(text)?;
        }
        let (last_key_count, mut sites) = UNREPORTED_SITES.get_existing(self.store, &())?;
        if !serde_json::from_str::<SignedDecisions>(text)
            .is_ok_and(|list| list.is_restoring && self.has_version_4_rules())
        {
            sites.remove(site);
        }
        Ok(UNREPORTED_SITES.put_record(self.store, &(), &(last_key_count, sites))?)
    }

    /// The caller has verified the signatures of `text`.
    pub(super) fn adopt_decisions(&mut self, text: &str) -> Outcome<()> {
        let list: SignedDecisions = serde_json::from_str(text)
            .map_err(|_| CommandError::InvalidArgument("the text is not a revocation list".into()))?;
        // A list of 0.2.0 has neither `epoch` nor `enrolled_sites`, so any site in it may have enrolled again.
        let is_legacy_list = serde_json::from_str::<serde_json::Value>(text).is_ok_and(|list| list["epoch"].is_null());
        for revocation in self.append_revocations(list.revocations)? {
            let Revocation::SiteKey { site: id, key_hash, epoch, .. } = revocation else { continue };
            let is_awaited = self.state.restore.as_ref().is_some_and(|restore| restore.awaited_sites.contains(&id));
            if let Some(site) = self.store.get_site(&id)? {
                // An entry that is later than the ledger's key may name the result of a renewal, or of the token.
                let is_later = self.has_version_3_rules()
                    && epoch >= ENROLMENT_EPOCHS.get_record(self.store, &site.id)?.unwrap_or(0);
                if is_later || site.certificate.is_none_or(|certificate| Some(certificate.key_hash) == key_hash) {
                    let retains_suspension =
                        (is_legacy_list || list.enrolled_sites.contains(&id)) && self.has_suspension(&site)?;
                    // Under version 3 the restore has removed every token that is older than the list.
                    let token = site.token.filter(|_| self.has_version_3_rules());
                    self.save_site(Site { token, ..site }, SiteStatus::Revoked)?;
                    if retains_suspension && self.has_version_3_rules() {
                        RETAINED_SUSPENSIONS.put_record(self.store, &id, &())?;
                    }
                }
            } else if let Some(restore) = &mut self.state.restore {
                // If the site has a later key, its next contact or enrolment makes the restore wait again.
                restore.awaited_sites.retain(|awaited| *awaited != id);
            }
            // A site whose key was only replaced may hold versions and withdrawals that no other site has seen.
            if is_awaited && list.enrolled_sites.contains(&id) && self.has_version_3_rules() {
                let restore = self.state.restore.as_mut().expect("the site was awaited");
                if !restore.awaited_sites.contains(&id) {
                    restore.awaited_sites.push(id);
                }
            }
        }
        if self.state.restore.is_none() {
            self.adopt_late_releases(list.releases)?;
        } else if list.is_restoring && self.has_version_4_rules() {
            self.defer_reversals(list.releases)?;
        } else if self.has_version_3_rules() {
            self.store_returned_releases(list.epoch, list.releases)?;
        }
        if self.has_version_4_rules() {
            self.add_lost_reversals(list.lost_reversals)?;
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
