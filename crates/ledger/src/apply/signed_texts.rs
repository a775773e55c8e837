//! What a site has from release 0.2.0 or 0.3.0 in place of the chain: signed manifests, and a signed list of
//! revocations, withdrawals and rollbacks. A recovery needs them if the cluster was lost before its upgrade.

use pessimist_types::Release;
use serde::Deserialize;

use super::{Ledger, Outcome};
use crate::signing::Keyring;
use crate::tables::{REGISTRY, RELEASES, RETAINED_SUSPENSIONS, REVOKED_IDENTITIES};
use crate::{Generation, Queries, RegistryEntry, Revocation, SiteStatus, Version, encode_value};

#[derive(Deserialize)]
struct SignedList {
    revocations: Vec<Revocation>,
    /// The last release, and every withdrawal and rollback.
    #[serde(default)]
    releases: Vec<Release>,
    #[serde(default)]
    lost_reversals: Vec<Release>,
}

impl Ledger<'_> {
    /// Ignores a text that lacks the signature of any of the ledger's keys, since it is older than the ledger, or
    /// forged.
    pub(super) fn offer_signed_texts(&mut self, texts: Vec<String>, now_ms: u64) -> Outcome<()> {
        let Some(keys) = Keyring::load_keys(self.store)? else { return Ok(()) };
        for text in texts.into_iter().filter(|text| keys.verify_json(text.as_bytes())) {
            match serde_json::from_str(&text) {
                Ok(list) => self.adopt_list(list)?,
                Err(_) => self.adopt_manifest(text.into_bytes())?,
            }
        }
        if self.state.restore.is_none() { self.apply_abandoned_rows(now_ms) } else { Ok(()) }
    }

    /// A chain begins with all that the earlier releases have decided.
    fn awaits_earlier_history(&self) -> bool {
        self.state.restore.is_some() && self.state.chain.records.count == 0
    }

    fn adopt_manifest(&mut self, bytes: Vec<u8>) -> Outcome<()> {
        let parent = self.store.get_latest_version()?;
        if self.awaits_earlier_history()
            && let Ok(version) = Version::parse_manifest(&bytes)
            && version.check_parent(parent.as_ref()).is_ok()
            && version.manifest.epoch < self.state.epoch
        {
            self.save_manifest(&version.manifest, &bytes)?;
            self.state.last_run = self.state.last_run.max(version.manifest.run);
            self.state.best_version = None;
            self.replace_merge_state(None)?;
        }
        Ok(())
    }

    fn adopt_list(&mut self, SignedList { revocations, releases, lost_reversals }: SignedList) -> Outcome<()> {
        let (generation, mut rows) = (Generation::default(), Vec::new());
        for revocation in revocations {
            match revocation {
                Revocation::Identity(identity) => {
                    rows.push((REVOKED_IDENTITIES.encode_key(&identity), Some(encode_value(&identity))));
                }
                Revocation::SiteKey { site, key_hash, .. } => {
                    let known = REGISTRY.get_record(self.store, &RegistryEntry::compute_key(&site))?;
                    let Some(known) = known.filter(|known| key_hash.is_some() && known.get_key_hash() == key_hash)
                    else {
                        continue;
                    };
                    // The site may only have enrolled again, which ends no suspension.
                    if known.status == SiteStatus::Suspended {
                        RETAINED_SUSPENSIONS.put_record(self.store, &site, &())?;
                    }
                    let entry = RegistryEntry { status: SiteStatus::Revoked, ..known };
                    match self.state.restore {
                        Some(_) => self.stage_entries(generation, vec![entry])?,
                        None => self.repeat_revocation(generation, &entry)?,
                    }
                }
            }
        }
        for release in &releases {
            if self.awaits_earlier_history()
                && RELEASES.get_record(self.store, &release.release)?.is_none()
                && self.store.get_version(release.version)?.is_some_and(|version| version.hash == release.hash)
            {
                RELEASES.put_record(self.store, &release.release, release)?;
                self.state.last_release = self.state.last_release.max(release.release);
            }
        }
        let known_reversals = self.store.list_lost_reversals()?;
        let releases = releases.iter().chain(&lost_reversals).filter(|release| !known_reversals.contains(release));
        rows.extend(releases.map(|release| (RELEASES.encode_key(&release.release), Some(encode_value(release)))));
        self.abandon_rows(generation, rows)
    }
}
