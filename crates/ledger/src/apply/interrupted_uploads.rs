//! The uploads that were pending in a restored state. The lost history may have merged them, so they stay pending until
//! their sites report what they were told, or until the restore ends. Afterwards the sites return their later
//! uploads.

use pessimist_types::{Receipt, RejectionReason, SiteId, Upload, UploadStatus};

use super::uploads::Resolution;
use super::{Ledger, Outcome};
use crate::tables::{DEFERRED, INTERRUPTED, SEALED, SITES, UPLOADS, WAITING, get_blob_table};
use crate::{BlobKind, HistoryQueries, MAX_STALENESS, Queries, RecoveryQueries, Rejection, Run};

impl Ledger<'_> {
    pub(super) fn interrupt_pending_uploads(&mut self) -> Outcome<()> {
        for queue in [SEALED, WAITING, DEFERRED] {
            for receipt in queue.list_all(self.store)? {
                queue.delete_record(self.store, &receipt.site)?;
                get_blob_table(BlobKind::Upload).delete_record(self.store, &receipt.hash)?;
                INTERRUPTED.put_record(self.store, &(receipt.round, receipt.site.clone()), &receipt)?;
            }
        }
        Ok(())
    }

    /// Ignores an impossible outcome, and one of an upload that is not interrupted.
    pub(super) fn adopt_outcome(&mut self, upload: Upload) -> Outcome<()> {
        let receipt = &upload.receipt;
        if INTERRUPTED.get_record(self.store, &(receipt.round, receipt.site.clone()))?.as_ref() != Some(receipt) {
            return Ok(());
        }
        self.convert_outcome(&upload)?.map_or(Ok(()), |resolution| self.resolve_interrupted_upload(receipt, resolution))
    }

    /// Returns `None` unless `upload` has an outcome that the lost history can have given it.
    fn convert_outcome(&self, upload: &Upload) -> Outcome<Option<Resolution>> {
        Ok(match (upload.status, upload.version, upload.reason) {
            (UploadStatus::Merged, Some(version), None) => {
                let is_possible = list_eligible_versions(upload.receipt.base_version).contains(&version)
                    && !self.store.has_upload_list(version)?;
                is_possible.then_some(Resolution::MergedBeforeRestore { version })
            }
            (UploadStatus::Rejected, None, Some(reason)) => {
                Some(Resolution::Rejected(Rejection { reason, detail: upload.detail.clone() }))
            }
            _ => None,
        })
    }

    pub(super) fn adopt_lost_uploads(&mut self, site: &SiteId, mut uploads: Vec<Upload>) -> Outcome<()> {
        // An earlier recovery can have skipped a million numbers, none of which is a round.
        let runs = self.store.list_runs(None, usize::MAX)?;
        let has_round = |run: &Run, round| {
            (run.first_round..=run.first_round + u64::from(run.count_closed_rounds())).contains(&round)
        };
        uploads.retain(|Upload { receipt, .. }| {
            receipt.site == *site && runs.iter().any(|run| has_round(run, receipt.round))
        });
        uploads.into_iter().try_for_each(|upload| self.adopt_lost_upload(upload))
    }

    /// Records an upload that the lost history has acknowledged. Only its site vouches for it, so it must fit the
    /// recovered versions, and changes no other site's records.
    fn adopt_lost_upload(&mut self, upload: Upload) -> Outcome<()> {
        let receipt = upload.receipt.clone();
        let Some(mut site) = self.store.get_site(&receipt.site)? else { return Ok(()) };
        // A late upload can have made `last_upload_round` go back.
        if !self.store.find_lost_rounds(&site.id)?.contains(&receipt.round)
            || self.store.is_round_moved(receipt.round)?
            || UPLOADS.get_record(self.store, &(receipt.round, site.id.clone()))?.is_some()
        {
            return Ok(());
        }
        if let Some(number) = upload.version {
            let round = self.store.get_version(number)?.and_then(|version| version.manifest.round);
            if round < Some(receipt.round) || site.statistics.last_merged_version >= Some(number) {
                return Ok(());
            }
        }
        let resolution = match upload.status {
            UploadStatus::Pending => Some(Resolution::Rejected(self.create_final_rejection(receipt.base_version)?)),
            _ => self.convert_outcome(&upload)?,
        };
        let Some(resolution) = resolution else { return Ok(()) };
        let previous_round = site.statistics.last_upload_round.replace(receipt.round);
        // `last_upload_at_ms` stays, since a false `received_at_ms` would hide a silent site from the alerts.
        SITES.put_record(self.store, &site.id, &site)?;
        let status = UploadStatus::Pending;
        let upload = Upload { receipt, status, version: None, reason: None, detail: None, previous_round };
        self.save_resolution(upload, resolution).map(drop)
    }

    /// Resolves the uploads whose outcome no site has reported.
    pub(super) fn reject_interrupted_uploads(&mut self) -> Outcome<()> {
        if !self.has_version_3_rules() || self.state.restore.is_some() {
            return Ok(());
        }
        for receipt in INTERRUPTED.list_all(self.store)? {
            let rejection = self.create_final_rejection(receipt.base_version)?;
            self.resolve_interrupted_upload(&receipt, Resolution::Rejected(rejection))?;
        }
        Ok(())
    }

    /// Returns the rejection of an upload whose run has ended.
    pub(super) fn create_final_rejection(&self, base_version: u64) -> Outcome<Rejection> {
        for version in list_eligible_versions(base_version).take_while(|version| *version < self.state.next_version) {
            if self.has_version_3_rules() && !self.store.has_upload_list(version)? {
                let detail = format!("a restore lost its outcome; version {version} or a later one may have merged it");
                return Ok(Rejection { reason: RejectionReason::BytesLost, detail: Some(detail) });
            }
        }
        Ok(RejectionReason::RunFinished.into())
    }

    fn resolve_interrupted_upload(&mut self, receipt: &Receipt, resolution: Resolution) -> Outcome<()> {
        let key = (receipt.round, receipt.site.clone());
        INTERRUPTED.delete_record(self.store, &key)?;
        self.save_resolution(UPLOADS.get_existing(self.store, &key)?, resolution).map(drop)
    }
}

/// Returns the versions that may merge an upload that was trained from `base_version`.
fn list_eligible_versions(base_version: u64) -> std::ops::RangeInclusive<u64> {
    base_version.saturating_add(1)..=base_version.saturating_add(1 + MAX_STALENESS)
}
