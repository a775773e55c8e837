//! The history of a cluster that was restored from an older backup, and so lacks this ledger's newer signing keys.
//!
//! A revoked node can make the same signatures. Sites refuse that node, however, so an epoch is authentic if a majority
//! of them returns documents of it.

use super::{Ledger, Outcome};
use crate::queries::{find_attested_signer, verify_lost_decisions};
use crate::signing::Keyring;
use crate::tables::{ATTESTATIONS, SITES};
use crate::{SignedDecisions, SiteId, SiteStatus};

impl Ledger<'_> {
    pub(super) fn attest_signer(&mut self, site: SiteId, document: String) -> Outcome<()> {
        let Some((epoch, key_count)) = find_attested_signer(self.store, &site, &document)? else { return Ok(()) };
        let mut attestations = ATTESTATIONS.get_record(self.store, &epoch)?.unwrap_or_default();
        attestations.key_counts.insert(site.clone(), key_count);
        if let Ok(list) = serde_json::from_str::<SignedDecisions>(&document) {
            attestations.pending_lists.insert((site, list.is_restoring), document);
        }

        let mut sites = SITES.list_all(self.store)?;
        sites.retain(|site| matches!(site.status, SiteStatus::Active | SiteStatus::Suspended));
        let site_count = sites.iter().filter(|site| attestations.key_counts.get(&site.id) == Some(&key_count)).count();
        if attestations.confirmed_key_count.is_none() && 2 * site_count > sites.len() {
            attestations.confirmed_key_count = Some(key_count);
            if let Some(restore) = &mut self.state.restore {
                restore.confirmed_epochs.push(epoch);
            }
        }
        if let Some((key_count, keys)) = attestations.confirmed_key_count.zip(Keyring::load_keys(self.store)?) {
            let keys = keys.truncate_keys(key_count);
            for text in std::mem::take(&mut attestations.pending_lists).into_values() {
                if self.state.restore.is_some() && keys.verify_json(text.as_bytes())
                    || verify_lost_decisions(self.store, &keys, &text)?
                {
                    self.adopt_decisions(&text)?;
                }
            }
        }
        Ok(ATTESTATIONS.put_record(self.store, &epoch, &attestations)?)
    }

    /// Returns the keys that must have signed a manifest of `epoch`, or `None` if the ledger has no key.
    pub(super) fn load_required_keys(&self, epoch: u64) -> Outcome<Option<Keyring>> {
        let key_count = ATTESTATIONS.get_record(self.store, &epoch)?.and_then(|record| record.confirmed_key_count);
        Ok(Keyring::load_keys(self.store)?.map(|keys| keys.truncate_keys(key_count.unwrap_or(usize::MAX))))
    }
}
