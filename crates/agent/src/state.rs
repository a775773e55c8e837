//! The agent's decisions, with no clock, socket or disk, so that a simulation can drive them.
//!
//! The caller loops: pass each [`SiteView`] to [`AgentState::observe_view`], ask [`AgentState::decide_step`], carry the
//! step out, and report the result. A result that must survive a restart is a [`Record`]: append it to the history,
//! then pass it to [`AgentState::apply_record`]. Replaying the records and the outbox rebuilds the state.

use std::collections::BTreeSet;

use pessimist_ledger::{ManifestError, Round, SiteHistory, SiteStatus, Version, is_stale, should_train};
use pessimist_protocol::wire::{SiteView, VersionMark};
use pessimist_site_store::Record;
use pessimist_types::{Receipt, Release, Upload, UploadStatus};

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Send the outbox. Record the reply, or call `discard_outbox` after a final refusal.
    SendOutbox { round: u64 },
    /// Fetch the manifests from this version on, and record what `verify_manifests` returns.
    FetchManifests { from: u64 },
    /// Fetch this round's upload, and record it if `is_upload_new`. Then call `finish_following`.
    FollowUpload { round: u64 },
    /// Install and record the release, or call `postpone_release`.
    InstallRelease(Release),
    /// Train from the head, make the outbox durable and call `fill_outbox`. After a failure, call `skip_round`.
    Train(Round),
    /// Wait for another view.
    Wait,
}

/// Returns the release or withdrawal that is in effect.
pub fn get_current_release(view: &SiteView) -> Option<Release> {
    view.release.or(view.withdrawal)
}

/// True if the run of `round` has ended, or if its base version is stale.
pub fn is_work_obsolete(view: Option<&SiteView>, round: &Round) -> bool {
    view.is_some_and(|view| {
        view.active_run != Some(round.run) || is_stale(round.base_version, view.latest_version.unwrap_or(0))
    })
}

#[derive(Clone, Debug, Default)]
pub struct AgentState {
    /// The highest verified version.
    head: Option<Version>,
    /// The installed release, with the epoch in which it was installed.
    release: Option<(Release, u64)>,
    last_receipt: Option<Receipt>,
    /// The rounds of the acknowledged uploads whose outcome is unknown.
    pending_rounds: BTreeSet<u64>,
    outbox_round: Option<u64>,

    // The remaining fields may be forgotten in a restart.
    highest_announced_version: Option<u64>,
    highest_round: u64,
    skipped_round: u64,
    is_release_lost: bool,
    attempts: Attempts,
}

/// What was already tried under one revision of the view, and is tried again only under the next.
#[derive(Clone, Debug, Default)]
struct Attempts {
    revision: String,
    followed_round: u64,
    has_tried_release: bool,
}

impl AgentState {
    pub fn get_head(&self) -> Option<&Version> {
        self.head.as_ref()
    }

    pub fn get_release(&self) -> Option<Release> {
        self.release.map(|(release, _)| release)
    }

    pub fn get_highest_seen(&self) -> Option<VersionMark> {
        self.head.as_ref().map(|head| VersionMark { epoch: head.manifest.epoch, version: head.manifest.version })
    }

    /// The highest numbers that the site knows, which a restored cluster must not use again.
    pub fn get_history(&self) -> SiteHistory {
        SiteHistory {
            version: self.highest_announced_version,
            round: self.highest_round,
            release: self.get_release().map_or(0, |release| release.release),
        }
    }

    /// Refuses a view that contradicts the verified history (P1, P4). Otherwise returns what it adds to the history.
    pub fn observe_view(&mut self, view: &SiteView) -> Result<Option<Record>, String> {
        if let Some(head) = self.head.as_ref().filter(|_| !view.is_restoring) {
            let (epoch, version) = (head.manifest.epoch, head.manifest.version);
            if (view.epoch, view.latest_version) < (epoch, Some(version)) {
                return Err(format!(
                    "the cluster is behind version {version} of epoch {epoch}, which this site has seen"
                ));
            }
            if view.latest_version == Some(version) && view.latest_hash != Some(head.hash) {
                return Err(format!("the cluster's version {version} differs from the one that this site verified"));
            }
        }
        self.highest_announced_version = self.highest_announced_version.max(view.latest_version);
        self.highest_round = self.highest_round.max(view.round.as_ref().map_or(0, |round| round.round));
        if self.attempts.revision != view.revision {
            self.attempts = Attempts { revision: view.revision.clone(), ..Attempts::default() };
        }
        Ok(view.last_upload.clone().filter(|upload| self.is_upload_new(upload)).map(Record::Upload))
    }

    /// `view` must have passed `observe_view`.
    pub fn decide_step(&self, view: &SiteView) -> Step {
        let head_version = self.head.as_ref().map(|head| head.manifest.version);
        // The view itself carries the outcome of the last upload.
        let reported_round = view.last_upload.as_ref().map(|upload| upload.receipt.round);
        let mut unfollowed_rounds = self.pending_rounds.range(self.attempts.followed_round + 1..).copied();
        let due_release = get_current_release(view)
            .filter(|release| !view.is_release_withheld || self.get_release() == Some(*release))
            .filter(|release| self.is_release_due(release, view));

        if view.is_restoring {
            Step::Wait
        } else if let Some(round) = self.outbox_round.filter(|_| due_release.is_none()) {
            // A rollback or withdrawal goes first, since a transfer can take minutes.
            Step::SendOutbox { round }
        } else if let Some(latest) = view.latest_version.filter(|_| view.latest_version > head_version) {
            // A new site trusts the latest version; `pessimist audit` verifies the chain before it.
            Step::FetchManifests { from: head_version.map_or(latest, |version| version + 1) }
        } else if let Some(round) = unfollowed_rounds.find(|round| Some(*round) != reported_round) {
            Step::FollowUpload { round }
        } else if let Some(release) = due_release {
            Step::InstallRelease(release)
        } else if let Some(round) = self.find_round_to_train(view)
            && self.head.as_ref().is_some_and(|head| head.hash == round.base_hash)
        {
            Step::Train(round.clone())
        } else {
            Step::Wait
        }
    }

    /// The round that the site will train in once it has the round's base version.
    pub fn find_round_to_train<'a>(&self, view: &'a SiteView) -> Option<&'a Round> {
        // Only a pending upload counts in its target round. After a rejected one the quorum may need this site again.
        let pending_receipt = self.last_receipt.as_ref().filter(|receipt| self.pending_rounds.contains(&receipt.round));
        view.round.as_ref().filter(|round| {
            view.site_status == SiteStatus::Active
                && self.outbox_round.is_none()
                && round.round > self.skipped_round
                && self.last_receipt.as_ref().is_none_or(|receipt| round.round > receipt.round)
                && should_train(round, pending_receipt)
        })
    }

    /// The version that the site expects to train from next, if the current round merges its upload.
    pub fn predict_next_base_version(&self, view: &SiteView) -> Option<u64> {
        let (round, receipt) = view.round.as_ref().zip(self.last_receipt.as_ref())?;
        (receipt.target_round == round.round).then_some(round.base_version + 1)
    }

    /// Checks that `manifests` extend the head, and returns the records of those up to the view's latest version.
    pub fn verify_manifests(&self, manifests: Vec<String>, view: &SiteView) -> Result<Vec<Record>, String> {
        let mut parent = self.head.clone();
        let mut records = Vec::new();
        for text in manifests {
            let version = Version::parse_manifest(text.as_bytes()).map_err(|error| error.to_string())?;
            let number = version.manifest.version;
            if Some(number) > view.latest_version {
                break;
            }
            if Some(number) == view.latest_version && Some(version.hash) != view.latest_hash {
                return Err(format!("the manifest of version {number} does not have the announced hash"));
            }
            // A restore that lost the end of the history continues from an earlier parent, under higher numbers.
            let follows_restore =
                |parent: &Version| version.manifest.epoch > parent.manifest.epoch && number > parent.manifest.version;
            if parent.as_ref().is_some_and(|parent| !follows_restore(parent)) {
                version.check_parent(parent.as_ref()).map_err(|error| error.to_string())?;
            }
            parent = Some(version);
            records.push(Record::Manifest(text));
        }
        if records.is_empty() {
            Err("the cluster returned no manifest for its latest version".into())
        } else {
            Ok(records)
        }
    }

    pub fn has_receipt_after(&self, round: u64) -> bool {
        self.last_receipt.as_ref().is_some_and(|last| last.round > round)
    }

    pub fn is_receipt_new(&self, receipt: &Receipt) -> bool {
        self.last_receipt.as_ref().is_none_or(|last| receipt.round > last.round)
    }

    /// True if the history lacks the receipt or the outcome of `upload`.
    pub fn is_upload_new(&self, upload: &Upload) -> bool {
        let round = upload.receipt.round;
        self.is_receipt_new(&upload.receipt)
            || self.outbox_round == Some(round)
            || (upload.status != UploadStatus::Pending && self.pending_rounds.contains(&round))
    }

    pub fn apply_record(&mut self, record: &Record) -> Result<(), ManifestError> {
        match record {
            Record::Manifest(text) => {
                let version = Version::parse_manifest(text.as_bytes())?;
                self.highest_announced_version = self.highest_announced_version.max(Some(version.manifest.version));
                self.highest_round = self.highest_round.max(version.manifest.round.unwrap_or(0));
                self.head = Some(version);
            }
            Record::Upload(Upload { receipt, status, .. }) => {
                if *status == UploadStatus::Pending {
                    self.pending_rounds.insert(receipt.round);
                } else {
                    self.pending_rounds.remove(&receipt.round);
                }
                if self.is_receipt_new(receipt) {
                    self.last_receipt = Some(receipt.clone());
                }
                self.outbox_round = self.outbox_round.filter(|round| *round != receipt.round);
                // An upload that arrives between two rounds targets one that may never open.
                self.highest_round = self.highest_round.max(receipt.round).max(receipt.target_round.saturating_sub(1));
            }
            Record::UploadLost { round } => _ = self.pending_rounds.remove(round),
            Record::Release { release, epoch } => {
                (self.release, self.is_release_lost) = (Some((*release, *epoch)), false)
            }
        }
        Ok(())
    }

    /// Notes that the outbox holds the upload of `round`. An upload that was already acknowledged is ignored.
    pub fn fill_outbox(&mut self, round: u64) {
        if self.last_receipt.as_ref().is_none_or(|receipt| round > receipt.round) {
            self.outbox_round = Some(round);
            self.highest_round = self.highest_round.max(round);
        }
    }

    pub fn discard_outbox(&mut self) {
        if let Some(round) = self.outbox_round.take() {
            self.skip_round(round);
        }
    }

    pub fn skip_round(&mut self, round: u64) {
        self.skipped_round = self.skipped_round.max(round);
    }

    /// Undoes [`Self::skip_round`], unless a later round was skipped.
    pub fn retry_round(&mut self, round: u64) {
        self.skipped_round -= u64::from(self.skipped_round == round);
    }

    pub fn finish_following(&mut self, round: u64) {
        self.attempts.followed_round = round;
    }

    pub fn postpone_release(&mut self) {
        self.attempts.has_tried_release = true;
    }

    /// Makes the agent install the current release again.
    pub fn forget_release(&mut self) {
        self.is_release_lost = true;
    }

    fn is_release_due(&self, release: &Release, view: &SiteView) -> bool {
        !self.attempts.has_tried_release
            && self.release.is_none_or(|(installed, installed_epoch)| {
                // A recovery that has missed this site can have used the installed release's number again.
                let is_reused =
                    view.epoch > installed_epoch && *release != installed && release.release == installed.release;
                self.is_release_lost || release.release > installed.release || is_reused
            })
    }
}
