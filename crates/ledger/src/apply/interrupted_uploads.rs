//! The uploads that were pending in a restored state. The lost history may have merged them, so they stay pending until
//! their sites report what they were told, or until the restore ends.

use pessimist_types::{Receipt, RejectionReason, Upload, UploadStatus};

use super::uploads::Resolution;
use super::{Ledger, Outcome};
use crate::tables::{DEFERRED, INTERRUPTED, SEALED, UPLOADS, WAITING, get_blob_table};
use crate::{BlobKind, MAX_STALENESS, Queries, Rejection};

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
    pub(super) fn adopt_outcome(
        &mut self,
        Upload { receipt, status, version, reason, detail, .. }: Upload,
    ) -> Outcome<()> {
        if INTERRUPTED.get_record(self.store, &(receipt.round, receipt.site.clone()))?.as_ref() != Some(&receipt) {
            return Ok(());
        }
        let resolution = match (status, version, reason) {
            (UploadStatus::Merged, Some(version), None) => {
                if !list_eligible_versions(receipt.base_version).contains(&version)
                    || self.store.has_upload_list(version)?
                {
                    return Ok(());
                }
                Resolution::MergedBeforeRestore { version }
            }
            (UploadStatus::Rejected, None, Some(reason)) => Resolution::Rejected(Rejection { reason, detail }),
            _ => return Ok(()),
        };
        self.resolve_interrupted_upload(&receipt, resolution)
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
