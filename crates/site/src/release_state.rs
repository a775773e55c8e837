//! The alliance's newest decision that the site has heard of, which determines the releases that may run.

use std::path::PathBuf;

use pessimist_files::PUBLIC_MODE;
use pessimist_ledger::{Release, RestoredReleases};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::SiteView;
use serde::{Deserialize, Serialize};

use crate::SiteConfig;
use crate::directory_id::DIRECTORY_ID_FILE;
use crate::records::{read_record, write_record};
use crate::state::{get_current_release, is_later_release};

/// The time in which the policy of a rollback may replace the installed one atomically. Then that one is removed, so that
/// the rollback takes effect within 30 s whatever delays the download or the derivation.
const REPLACEMENT_TIMEOUT_MS: u64 = 15_000;

/// `release-state.json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReleaseState {
    pub(crate) epoch: u64,
    pub(crate) current: Release,
    /// Inclusive ranges of release numbers.
    pub(crate) undone_releases: Vec<[u64; 2]>,
    /// See `SiteView::lost_reversals`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) lost_reversals: Vec<Release>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) restored_releases: Vec<RestoredReleases>,
    /// The releases that the site had when it learned of a restore, each with its epoch before that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) earlier_releases: Vec<(u64, Release)>,
    /// When the site first heard of `current`, by its own clock.
    pub(crate) received_at_ms: u64,
    /// Counts the changes at this site. Neither `epoch` nor the release number orders the states across a restore.
    #[serde(default)]
    pub(crate) sequence: u64,
}

#[derive(Serialize, Deserialize)]
struct ReleaseStateCopy {
    /// The same credentials directory may later serve another data directory, and another cluster.
    directory_id: String,
    state: ReleaseState,
}

/// `release-state.json`, and a copy beside the credentials. The copy outlasts an earlier copy of the data directory, and
/// can be written while that is read-only or unmounted.
#[derive(Clone)]
pub(crate) struct ReleaseStateFiles {
    path: PathBuf,
    directory_id_path: PathBuf,
    copy_path: Option<PathBuf>,
}

impl ReleaseStateFiles {
    pub(crate) fn new(config: &SiteConfig) -> Self {
        let has_credentials = !config.credentials_directory.as_os_str().is_empty();
        Self {
            path: config.data_directory.join("release-state.json"),
            directory_id_path: config.data_directory.join(DIRECTORY_ID_FILE),
            copy_path: has_credentials.then(|| config.credentials_directory.join("release-state-copy.json")),
        }
    }

    /// Returns the state in the data directory, unless it is missing or damaged.
    pub(crate) fn read_original(&self) -> Option<ReleaseState> {
        read_record(&self.path).ok().flatten()
    }

    pub(crate) fn read_newest(&self) -> Option<ReleaseState> {
        let read_copy = || {
            let copy: ReleaseStateCopy = read_record(self.copy_path.as_ref()?).ok()??;
            (copy.directory_id == std::fs::read_to_string(&self.directory_id_path).ok()?).then_some(copy.state)
        };
        read_copy().into_iter().chain(self.read_original()).max_by_key(|state| state.sequence)
    }

    pub(crate) fn write_original(&self, state: &ReleaseState) -> anyhow::Result<()> {
        write_record(&self.path, state, PUBLIC_MODE)
    }

    /// A failure is no error, since `credentials_directory` may be read-only.
    pub(crate) fn write_copy(&self, state: &ReleaseState, directory_id: &[u8]) {
        let Some(path) = &self.copy_path else { return };
        let copy =
            ReleaseStateCopy { directory_id: String::from_utf8_lossy(directory_id).into(), state: state.clone() };
        write_record(path, &copy, PUBLIC_MODE).unwrap_or_else(|error| tracing::debug!("{error:#}"));
    }
}

impl ReleaseState {
    /// A cluster that is being restored may lack later releases, but what it has undone stays undone.
    pub(crate) fn from_view(view: &SiteView) -> Option<Self> {
        let current = view.returned_release.or(get_current_release(view))?;
        Some(Self {
            // Until the restore ends, `current` may be from an abandoned history, which the result must replace.
            epoch: view.epoch.saturating_sub(view.is_restoring.into()),
            current,
            undone_releases: view.undone_releases.clone(),
            lost_reversals: view.lost_reversals.clone(),
            restored_releases: view.restored_releases.clone(),
            earlier_releases: Vec::new(),
            received_at_ms: get_now_ms(),
            sequence: 0,
        })
    }

    /// Returns the state after `reported`, if that adds to this one. A node of an earlier build reports no
    /// `undone_releases`, and a restored cluster may report an earlier release.
    pub(crate) fn merge_state(
        &self,
        mut reported: Self,
        list_stored_releases: impl FnOnce() -> Vec<Release>,
    ) -> Option<Self> {
        reported.sequence = self.sequence + 1;
        reported.earlier_releases = self.earlier_releases.clone();
        if reported.epoch > self.epoch {
            let releases = list_stored_releases().into_iter().chain([self.current]);
            let earlier = releases.filter(|release| *release != reported.current);
            reported.earlier_releases.extend(earlier.map(|release| (self.epoch, release)));
        }
        if is_later_release(
            (&reported.current, reported.epoch),
            (&self.current, self.epoch),
            &reported.restored_releases,
        ) {
            return Some(reported);
        }
        let adds_ranges = self.undone_releases.is_empty() && !reported.undone_releases.is_empty();
        let adds_reversals = reported.lost_reversals.len() > self.lost_reversals.len();
        (reported.current == self.current && (adds_ranges || adds_reversals))
            .then_some(Self { received_at_ms: self.received_at_ms, ..reported })
    }

    pub(crate) fn is_replacement_expected(&self) -> bool {
        self.current.restored_release.is_some()
            && !self.current.is_withdrawal
            && get_now_ms().abs_diff(self.received_at_ms) < REPLACEMENT_TIMEOUT_MS
    }

    /// Returns the highest undone number before the first release of the policy that `release` installs.
    pub(crate) fn find_last_undone_release(&self, release: &Release) -> Option<u64> {
        let origin = release.restored_release.unwrap_or(release.release);
        self.undone_releases.iter().filter(|[first, _]| *first < origin).map(|[_, last]| (origin - 1).min(*last)).max()
    }

    /// Returns the restore that lost `release` and has used its number or a lower one again.
    pub(crate) fn find_losing_restore(&self, release: &Release) -> Option<&RestoredReleases> {
        // An epoch is the Unix time of its restore. That orders a release which `earlier_releases` lacks.
        let epochs = self.earlier_releases.iter().filter(|(_, earlier)| earlier == release).map(|(epoch, _)| *epoch);
        let epoch = epochs.fold(release.released_at_ms / 1000, u64::min);
        self.restored_releases.iter().find(|restore| epoch < restore.epoch && release.release >= restore.first_release)
    }

    /// Tells whether the policy of `release` must not run.
    pub(crate) fn is_release_undone(&self, release: &Release) -> bool {
        let current = &self.current;
        let (is_undone_by_current, is_listed) = match self.find_losing_restore(release) {
            Some(restore) => (current.is_withdrawal, restore.undoes_lost_release(release)),
            // Earlier builds report no `restored_releases`, and a restore may have lost the record of an earlier one.
            None if release.release < current.release || release.released_at_ms < current.released_at_ms => (
                current.undoes_release(release),
                self.undone_releases.iter().any(|&[first, last]| (first..=last).contains(&release.release)),
            ),
            None => return false,
        };
        let is_listed = is_listed || self.lost_reversals.iter().any(|later| later.undoes_earlier_release(release));
        !release.is_withdrawal && (is_undone_by_current || (is_listed && release.hash != current.hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_of_a_restore_replaces_an_abandoned_withdrawal() {
        let withdrawal = Some(Release { release: 5, released_at_ms: 1, is_withdrawal: true, ..Release::default() });
        let release = Release { release: 3, released_at_ms: 2, ..Release::default() };
        let [restoring, finished] = [
            SiteView { epoch: 8, is_restoring: true, returned_release: withdrawal, ..SiteView::default() },
            SiteView { epoch: 8, release: Some(release), ..SiteView::default() },
        ]
        .map(|view| ReleaseState::from_view(&view).unwrap());
        assert!(!restoring.merge_state(finished, Vec::new).unwrap().is_release_undone(&release));
    }
}
