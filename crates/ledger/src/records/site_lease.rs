//! What a site's lease depends on. Its tables have the prefixes 70 to 79.

use pessimist_types::{Hash, Judgement, Lease, Release, SiteHold, SiteId};
use serde::{Deserialize, Serialize};

use crate::tables::{TASK_RECOVERY, Table};
use crate::{Queries, ReadStore, StoreResult, list_undone_releases};

pub(crate) const SITE_HOLDS: Table<SiteId, SiteHold> = Table::new(70);
/// Oldest first. A task has a second entry only if the last run that judged the site was under that task.
pub(crate) const JUDGEMENTS: Table<SiteId, Vec<Judgement>> = Table::new(71);

/// The number of newest releases that a lease covers although the site did not name them. A site can install a release
/// while its poll waits.
const RECENT_RELEASE_COUNT: usize = 3;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum SiteLeaseCommand {
    /// Does nothing unless `hold` has a higher sequence number than the stored one.
    SetHold { site: SiteId, hold: SiteHold },
}

pub(crate) fn load_judgements(store: &(impl ReadStore + ?Sized), site: &SiteId) -> StoreResult<Vec<Judgement>> {
    if let Some(judgements) = JUDGEMENTS.get_record(store, site)? {
        return Ok(judgements);
    }
    let finding = store.get_site(site)?.and_then(|site| site.statistics.last_diagnosis);
    Ok(Vec::from_iter(finding.map(|finding| Judgement { finding: Some(finding), ..Judgement::default() })))
}

/// Keeps the last entry of each of the last `Judgement::MAX_COUNT` tasks.
pub(crate) fn remove_replaced_judgements(judgements: &mut Vec<Judgement>) {
    for judgement in std::mem::take(judgements) {
        judgements.retain(|earlier| earlier.task_hash != judgement.task_hash);
        judgements.push(judgement);
    }
    judgements.drain(..judgements.len().saturating_sub(Judgement::MAX_COUNT));
}

/// Returns the versions that may act. `releases` are the site's, newest first.
fn list_permitted_versions(
    store: &(impl ReadStore + ?Sized),
    releases: &[Release],
    stored_releases: &[Release],
) -> StoreResult<Vec<Hash>> {
    let undone_ranges = list_undone_releases(releases);
    let is_listed = |number| undone_ranges.iter().any(|&[first, last]| (first..=last).contains(&number));
    let reversals = store.list_lost_reversals()?;
    let is_permitted = |release: &&Release| {
        // A restore before ledger version 5 may have lost the release and used its number again.
        let is_number_reused = releases.iter().any(|known| known.release == release.release && known != *release);
        // A rollback takes back a version, also under a release that a recovery lost.
        let newest = releases.iter().find(|known| known.hash == release.hash && !known.is_withdrawal);
        // A withdrawal since a recovery can have a lower number than a release that only a late site knows.
        let is_withdrawn = !releases.contains(release)
            && releases.iter().any(|later| later.is_withdrawal && later.released_at_ms > release.released_at_ms);
        let is_undone = is_withdrawn
            || newest.is_some_and(|newest| is_listed(newest.release))
            || match is_number_reused {
                true => releases.iter().any(|later| later.release >= release.release && later.is_reversal()),
                false => is_listed(release.release),
            };
        let is_current = releases.first().is_some_and(|current| current.hash == release.hash);
        // `releases` have the version of a staged release only at a pilot, or after its promotion.
        let is_for_site = !release.is_staged || newest.is_some();
        is_for_site
            && !(release.is_withdrawal || releases.first().is_some_and(|current| current.is_withdrawal))
            && (is_current || !is_undone && !reversals.iter().any(|later| later.undoes_earlier_release(release)))
    };
    let candidates = releases.iter().take(RECENT_RELEASE_COUNT).chain(stored_releases);
    let mut versions: Vec<_> = candidates.filter(is_permitted).map(|release| release.hash).collect();
    versions.sort();
    versions.dedup();
    Ok(versions)
}

pub trait SiteLeaseQueries: ReadStore {
    fn get_site_hold(&self, site: &SiteId) -> StoreResult<SiteHold> {
        Ok(SITE_HOLDS.get_record(self, site)?.unwrap_or_default())
    }

    /// A run's early rounds can flag a site that its last one clears, so the active run does not count.
    fn list_judgements(&self, site: &SiteId) -> StoreResult<Vec<Judgement>> {
        let (mut judgements, active_run) = (load_judgements(self, site)?, self.get_state()?.active_run);
        judgements.retain(|judgement| Some(judgement.run) != active_run);
        remove_replaced_judgements(&mut judgements);
        Ok(judgements)
    }

    /// `releases` are those of `StagingQueries::list_site_releases`.
    fn create_lease(&self, site: &SiteId, releases: &[Release], stored_releases: &[Release]) -> StoreResult<Lease> {
        Ok(Lease {
            versions: list_permitted_versions(self, releases, stored_releases)?,
            hold: self.get_site_hold(site)?,
            judgements: self.list_judgements(site)?,
            lost_judgement: TASK_RECOVERY.get_record(self, &())?.and_then(|recovery| recovery.lost_judgement),
        })
    }
}

impl<T: ReadStore + ?Sized> SiteLeaseQueries for T {}
