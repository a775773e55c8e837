//! The releases that sites return to a restored cluster, in the signed text that also holds the revocations.

use super::{Ledger, Outcome};
use crate::queries::list_unknown_reversals;
use crate::release_history::{follows_restored_release, has_later_reversal};
use crate::tables::{
    DEFERRED_REVERSALS, FIRST_RELEASES, LOST_REVERSALS, RELEASES, RESTORE_WITHDRAWAL, RETURNED_RELEASES,
    WITHHELD_RELEASE,
};
use crate::{HoldReason, Queries, Release};

impl Ledger<'_> {
    /// Keeps the newest list until the restore ends, since its versions may not be recovered yet.
    pub(super) fn store_returned_releases(&mut self, epoch: u64, releases: Vec<Release>) -> Outcome<()> {
        // A list that the restored ledger signed adds nothing, and would displace that of a late site.
        if epoch >= self.state.epoch {
            return Ok(());
        }
        let get_rank = |epoch: u64, releases: &[Release]| (epoch, releases.first().map(|newest| newest.release));
        let stored = RETURNED_RELEASES.get_record(self.store, &())?;
        if stored.is_none_or(|(stored_epoch, stored)| get_rank(epoch, &releases) > get_rank(stored_epoch, &stored)) {
            RETURNED_RELEASES.put_record(self.store, &(), &(epoch, releases))?;
        }
        Ok(())
    }

    /// Keeps an unfinished restore's reversals until this one ends, since they follow the lost history's releases.
    pub(super) fn defer_reversals(&mut self, mut releases: Vec<Release>) -> Outcome<()> {
        releases.extend(DEFERRED_REVERSALS.get_record(self.store, &())?.unwrap_or_default());
        releases.retain(Release::is_reversal);
        releases.sort_by_key(|release| std::cmp::Reverse((release.release, release.released_at_ms)));
        releases.dedup();
        Ok(DEFERRED_REVERSALS.put_record(self.store, &(), &releases)?)
    }

    pub(super) fn adopt_deferred_reversals(&mut self) -> Outcome<()> {
        let Some(reversals) = DEFERRED_REVERSALS.get_record(self.store, &())? else { return Ok(()) };
        DEFERRED_REVERSALS.delete_record(self.store, &())?;
        self.adopt_late_releases(reversals)
    }

    pub(super) fn adopt_returned_releases(&mut self) -> Outcome<()> {
        let withdrawal_number = RESTORE_WITHDRAWAL.get_record(self.store, &())?;
        RESTORE_WITHDRAWAL.delete_record(self.store, &())?;
        let Some((_, releases)) = RETURNED_RELEASES.get_record(self.store, &())? else { return Ok(()) };
        RETURNED_RELEASES.delete_record(self.store, &())?;
        self.record_returned_releases(releases, withdrawal_number)
    }

    /// Applies a withdrawal or rollback that returns after the end of the restore, and holds releases as that end does.
    /// One that precedes the last release only ends the policies that it undid.
    pub(super) fn adopt_late_releases(&mut self, releases: Vec<Release>) -> Outcome<()> {
        if has_later_reversal(&releases, &self.store.list_releases(None, 1)?.pop().unwrap_or_default()) {
            self.record_returned_releases(releases.clone(), None)?;
            self.set_release_hold(Some(HoldReason::Restore));
            WITHHELD_RELEASE.put_record(self.store, &(), &self.state.last_release)?;
        }
        self.add_lost_reversals(releases)
    }

    pub(super) fn add_lost_reversals(&mut self, releases: Vec<Release>) -> Outcome<()> {
        let unknown_reversals = list_unknown_reversals(self.store, releases)?;
        if !unknown_reversals.is_empty() {
            let reversals = [self.store.list_lost_reversals()?, unknown_reversals].concat();
            LOST_REVERSALS.put_record(self.store, &(), &reversals)?;
        }
        Ok(())
    }

    /// Records that the releases so far precede the current epoch's own.
    pub(super) fn record_first_release(&mut self) -> Outcome<()> {
        if !self.has_version_4_rules() {
            return Ok(());
        }
        let mut first_releases = FIRST_RELEASES.get_record(self.store, &())?.unwrap_or_default();
        first_releases.insert(self.state.epoch, self.state.last_release + 1);
        Ok(FIRST_RELEASES.put_record(self.store, &(), &first_releases)?)
    }

    /// Records the returned releases that follow the ledger's last one, unless their models are lost. A withdrawal or
    /// rollback is recorded in any case, since sites must end the policies that it undid.
    ///
    /// With `before`, both kinds of release count only if their numbers are lower.
    fn record_returned_releases(&mut self, mut releases: Vec<Release>, before: Option<u64>) -> Outcome<()> {
        releases.retain(|release| before.is_none_or(|before| release.release < before));
        let last = self.store.list_releases(before, 1)?.pop().unwrap_or_default();
        let mut has_current_release = false;
        for mut release in releases.into_iter().filter(|release| follows_restored_release(release, &last)) {
            self.state.last_release = self.state.last_release.max(release.release);
            let is_known = self.store.get_version(release.version)?.is_some_and(|known| known.hash == release.hash);
            let is_usable = release.is_withdrawal || is_known && self.has_model(release.version)?;
            if !is_usable && release.restored_release.is_none() {
                continue;
            }
            // The current release needs a model, and a rollback its version. A withdrawal undoes at least as much.
            if !(is_usable || is_known && has_current_release) {
                (release.is_withdrawal, release.restored_release) = (true, None);
            }
            if !is_known {
                // A withdrawal ends every policy, whichever version it names.
                (release.version, release.hash) = match self.store.get_latest_version()? {
                    Some(latest) => (latest.manifest.version, latest.hash),
                    None if self.has_version_3_rules() => Default::default(),
                    None => continue,
                };
            }
            RELEASES.put_record(self.store, &release.release, &release)?;
            has_current_release = true;
        }
        if has_current_release {
            self.record_first_release()?;
        }
        Ok(())
    }
}
