//! Recording and resolving uploads (P2, P3).
//!
//! An upload is pending exactly while it is in `WAITING`, `SEALED`, `DEFERRED` or `INTERRUPTED`, and leaves them only
//! when it is resolved.

use pessimist_types::{Receipt, RejectionReason, SiteId, Upload, UploadStatus};

use super::{Failure, Ledger, Outcome, truncate_detail};
use crate::tables::{DEFERRED, ROUNDS, RUNS, SEALED, SITES, Table, UPLOADS, WAITING, get_blob_table};
use crate::{
    BlobKind, CommandError, Evidence, HistoryQueries, Queries, ReceivedUpload, Rejection, Round, RoundStatus, Site,
    SiteStatus, UploadHeader, is_stale,
};

pub(super) enum Resolution {
    Merged { version: u64, evidence: Evidence },
    MergedBeforeRestore { version: u64 },
    Rejected(Rejection),
}

impl From<RejectionReason> for Resolution {
    fn from(reason: RejectionReason) -> Self {
        Self::Rejected(reason.into())
    }
}

pub(super) fn find_status_rejection(status: SiteStatus) -> Option<RejectionReason> {
    match status {
        SiteStatus::Active => None,
        SiteStatus::Suspended => Some(RejectionReason::SiteSuspended),
        SiteStatus::Invited | SiteStatus::Revoked => Some(RejectionReason::SiteRevoked),
    }
}

impl Ledger<'_> {
    /// `record_upload` finishes its checks before its first write, so a refused upload leaves no trace.
    pub(super) fn record_uploads(
        &mut self,
        uploads: Vec<ReceivedUpload>,
        now_ms: u64,
    ) -> Outcome<Vec<(usize, CommandError)>> {
        let mut refusals = Vec::new();
        for (index, upload) in uploads.into_iter().enumerate() {
            match self.record_upload(upload, now_ms) {
                Err(Failure::Command(error)) => refusals.push((index, error)),
                result => drop(result?),
            }
        }
        Ok(refusals)
    }

    pub(super) fn record_upload(&mut self, upload: ReceivedUpload, now_ms: u64) -> Outcome<Upload> {
        let ReceivedUpload { header, blob, defect, is_absent_from_file } = upload;
        let key = (header.round, header.site.clone());
        if let Some(existing) = UPLOADS.get_record(self.store, &key)? {
            let is_retry = existing.receipt.hash == blob.hash;
            return if is_retry { Ok(existing) } else { Err(CommandError::UploadConflict(Box::new(existing)).into()) };
        }
        // The round has moved since the node looked for an earlier upload. The repeated request looks in the file.
        if !is_absent_from_file && self.store.is_round_moved(header.round)? {
            return Err(CommandError::ConcurrentUpdate.into());
        }
        let mut site = self.load_site(&header.site)?;
        if !(1..=self.state.last_round).contains(&header.round) {
            return Err(CommandError::UnknownRound(header.round).into());
        }
        let waiting = WAITING.get_record(self.store, &site.id)?;
        let is_superseded = waiting.as_ref().is_some_and(|receipt| receipt.round > header.round);
        let rejection = defect
            .or(self.find_rejection(&site, &header)?)
            .or(is_superseded.then(|| RejectionReason::Superseded.into()));
        if rejection.is_none() {
            self.check_copies(BlobKind::Upload, &blob)?;
        }

        // A site that joined after the round opened cannot count towards its quorum.
        let open_round = self.find_open_round()?.filter(|round| site.first_round <= round.round);
        let receipt = Receipt {
            site: header.site,
            round: header.round,
            hash: blob.hash,
            base_version: header.base_version,
            size_bytes: blob.size_bytes,
            received_at_ms: now_ms,
            target_round: open_round.as_ref().map_or(self.state.last_round + 1, |round| round.round),
        };
        let previous_round = site.statistics.last_upload_round.replace(receipt.round);
        site.statistics.last_upload_at_ms = Some(now_ms);
        SITES.put_record(self.store, &site.id, &site)?;
        let upload = Upload {
            receipt,
            status: UploadStatus::Pending,
            version: None,
            reason: None,
            detail: None,
            previous_round,
        };
        if let Some(rejection) = rejection {
            return self.save_resolution(upload, Resolution::Rejected(rejection));
        }

        self.queue_upload(&upload.receipt, waiting, open_round, now_ms)?;
        UPLOADS.put_record(self.store, &key, &upload)?;
        self.save_blob(BlobKind::Upload, blob)?;
        Ok(upload)
    }

    /// `older` is the site's waiting upload, and `open_round` the round that counts `receipt`.
    fn queue_upload(
        &mut self,
        receipt: &Receipt,
        older: Option<Receipt>,
        open_round: Option<Round>,
        now_ms: u64,
    ) -> Outcome<()> {
        if let Some(older) = older {
            self.resolve_upload(WAITING, &older, RejectionReason::Superseded.into())?;
        } else if let Some(mut round) = open_round {
            round.set_reported_count(round.reported_count + 1, now_ms);
            ROUNDS.put_record(self.store, &round.round, &round)?;
        }
        Ok(WAITING.put_record(self.store, &receipt.site, receipt)?)
    }

    /// Does nothing unless the active round counts the upload of `site` for `round`.
    pub(super) fn defer_upload(&mut self, site: &SiteId, round: u64) -> Outcome<()> {
        let Some(mut active_round) = self.find_active_round()? else { return Ok(()) };
        let queue = if active_round.status == RoundStatus::Open { WAITING } else { SEALED };
        let is_counted = |receipt: &Receipt| receipt.round == round && receipt.target_round <= active_round.round;
        let Some(receipt) = queue.get_record(self.store, site)?.filter(is_counted) else { return Ok(()) };
        active_round.reported_count -= 1;
        ROUNDS.put_record(self.store, &active_round.round, &active_round)?;
        match DEFERRED.get_record(self.store, site)? {
            Some(other) if other.round > round => {
                return self.resolve_upload(queue, &receipt, RejectionReason::Superseded.into());
            }
            Some(older) => self.resolve_upload(DEFERRED, &older, RejectionReason::Superseded.into())?,
            None => {}
        }
        queue.delete_record(self.store, site)?;
        Ok(DEFERRED.put_record(self.store, site, &receipt)?)
    }

    pub(super) fn resume_upload(&mut self, site: &SiteId, round: u64, now_ms: u64) -> Outcome<()> {
        let receipt = DEFERRED.get_record(self.store, site)?.filter(|receipt| receipt.round == round);
        let Some((receipt, open_round)) = receipt.zip(self.find_open_round()?) else { return Ok(()) };
        let waiting = WAITING.get_record(self.store, site)?;
        if waiting.as_ref().is_some_and(|waiting| waiting.round > round) {
            return self.resolve_upload(DEFERRED, &receipt, RejectionReason::Superseded.into());
        }
        DEFERRED.delete_record(self.store, site)?;
        self.queue_upload(&receipt, waiting, Some(open_round), now_ms)
    }

    /// Rejects each upload that is neither sealed nor resolved, and for which `is_rejected` holds.
    pub(super) fn reject_unsealed_uploads(
        &mut self,
        reason: RejectionReason,
        is_rejected: impl Fn(&Receipt) -> bool,
    ) -> Outcome<()> {
        for queue in [WAITING, DEFERRED] {
            for receipt in queue.list_all(self.store)?.into_iter().filter(&is_rejected) {
                self.resolve_upload(queue, &receipt, reason.into())?;
            }
        }
        Ok(())
    }

    /// Returns why a well-formed upload can never be merged, if there is a reason.
    fn find_rejection(&self, site: &Site, header: &UploadHeader) -> Outcome<Option<Rejection>> {
        let reject_upload = |reason, detail: String| Ok(Some(Rejection { reason, detail: Some(detail) }));
        if let Some(reason) = find_status_rejection(site.status) {
            return Ok(Some(reason.into()));
        }
        let Some(run) = self.state.active_run else {
            return self.create_final_rejection(header.base_version).map(Some);
        };
        let task_hash = RUNS.get_existing(self.store, &run)?.task_hash;
        if header.task_hash != task_hash {
            let detail = format!("the upload has task hash {}, but run {run} has {task_hash}", header.task_hash);
            return reject_upload(RejectionReason::WrongTask, detail);
        }
        let Some(round) = self.store.get_round_base(header.round)?.filter(|round| round.run == run) else {
            return self.create_final_rejection(header.base_version).map(Some);
        };
        let base_version = header.base_version;
        if is_stale(base_version, self.state.latest_version.unwrap_or(0)) {
            return Ok(Some(RejectionReason::Stale.into()));
        }
        if (base_version, header.base_hash) == (round.base_version, round.base_hash) {
            return Ok(None);
        }
        let base = self.store.get_version(base_version)?;
        if base_version > round.base_version || base.is_none_or(|base| base.hash != header.base_hash) {
            let detail =
                format!("version {base_version} with hash {} did not exist in round {}", header.base_hash, round.round);
            return reject_upload(RejectionReason::Malformed, detail);
        }
        if base_version < self.state.first_policy_version {
            return reject_upload(
                RejectionReason::WrongTask,
                format!("version {base_version} belongs to an earlier policy"),
            );
        }
        Ok(None)
    }

    fn find_open_round(&self) -> Outcome<Option<Round>> {
        Ok(self.find_active_round()?.filter(|round| round.status == RoundStatus::Open))
    }

    /// Removes a pending upload from `queue` and records its outcome.
    pub(super) fn resolve_upload(
        &mut self,
        queue: Table<SiteId, Receipt>,
        receipt: &Receipt,
        resolution: Resolution,
    ) -> Outcome<()> {
        let upload = UPLOADS.get_existing(self.store, &(receipt.round, receipt.site.clone()))?;
        assert_eq!(upload.status, UploadStatus::Pending, "the queued upload {receipt:?} is already resolved");
        queue.delete_record(self.store, &receipt.site)?;
        get_blob_table(BlobKind::Upload).delete_record(self.store, &receipt.hash)?;
        self.save_resolution(upload, resolution).map(drop)
    }

    pub(super) fn save_resolution(&mut self, mut upload: Upload, resolution: Resolution) -> Outcome<Upload> {
        let mut site = SITES.get_existing(self.store, &upload.receipt.site)?;
        let statistics = &mut site.statistics;
        match resolution {
            Resolution::Merged { version, evidence } => {
                upload.status = UploadStatus::Merged;
                upload.version = Some(version);
                statistics.merged_count += 1;
                statistics.last_merged_version = Some(version);
                // An experiment's settings must neither flag nor clear a site. Its version still lists the evidence.
                if self.state.production.is_none() {
                    statistics.flagged_count += u64::from(evidence.flagged);
                    statistics.last_evidence = Some(evidence);
                }
            }
            Resolution::MergedBeforeRestore { version } => {
                upload.status = UploadStatus::Merged;
                upload.version = Some(version);
                statistics.merged_count += 1;
                statistics.last_merged_version = statistics.last_merged_version.max(Some(version));
            }
            Resolution::Rejected(Rejection { reason, detail }) => {
                upload.status = UploadStatus::Rejected;
                upload.reason = Some(reason);
                upload.detail = truncate_detail(detail);
                statistics.rejected_count += 1;
                statistics.unused_count += u64::from(match self.state.version.ledger {
                    1 => false,
                    2 => matches!(reason, RejectionReason::RoundRefused | RejectionReason::RunFinished),
                    _ => reason.is_unused(),
                });
                statistics.last_rejection = Some(reason);
            }
        }
        SITES.put_record(self.store, &site.id, &site)?;
        UPLOADS.put_record(self.store, &(upload.receipt.round, site.id), &upload)?;
        Ok(upload)
    }

    /// Rejects the uploads of a site that stops being active. A merge that used one of them must be repeated.
    pub(super) fn reject_site_uploads(&mut self, site: &SiteId, reason: RejectionReason) -> Outcome<()> {
        for (queue, counted_in) in [(WAITING, RoundStatus::Open), (SEALED, RoundStatus::Sealed)] {
            if let Some(receipt) = queue.get_record(self.store, site)? {
                self.withdraw_upload(queue, counted_in, &receipt, reason.into())?;
            }
        }
        let deferred = DEFERRED.get_record(self.store, site)?;
        deferred.map_or(Ok(()), |receipt| self.resolve_upload(DEFERRED, &receipt, reason.into()))
    }

    pub(super) fn reject_waiting_upload(&mut self, site: &SiteId, round: u64, rejection: Rejection) -> Outcome<()> {
        let receipt = WAITING.get_record(self.store, site)?.filter(|receipt| receipt.round == round);
        receipt.map_or(Ok(()), |receipt| self.withdraw_upload(WAITING, RoundStatus::Open, &receipt, rejection))
    }

    /// Rejects an upload of `queue`, which the active round counts while it has the status `counted_in`.
    fn withdraw_upload(
        &mut self,
        queue: Table<SiteId, Receipt>,
        counted_in: RoundStatus,
        receipt: &Receipt,
        rejection: Rejection,
    ) -> Outcome<()> {
        self.resolve_upload(queue, receipt, Resolution::Rejected(rejection))?;
        if let Some(mut round) = self.find_active_round()?
            && round.status == counted_in
            && receipt.target_round <= round.round
        {
            round.reported_count -= 1;
            ROUNDS.put_record(self.store, &round.round, &round)?;
        }
        Ok(())
    }
}
