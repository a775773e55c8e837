//! Deletes the rows that a history file holds (P2, P3).

use pessimist_types::Upload;

use super::{Ledger, Outcome, require};
use crate::history::{HISTORY_FILES, LAST_MOVED_UPLOADS, digest_rows, list_movable_rows};
use crate::tables::{ROUNDS, SITES, UPLOAD_LISTS, UPLOADS};
use crate::{Blob, BlobKind, CommandError, HistoryFile, HistoryQueries, NodeRole, Queries, Store, decode_value};

impl Ledger<'_> {
    pub(super) fn move_round(&mut self, file: HistoryFile, blob: Blob) -> Outcome<()> {
        let number = file.round;
        if self.store.is_round_moved(number)? {
            return Ok(());
        }
        require!(blob.hash == file.hash, InvalidArgument, "blob {} is not the file {}", blob.hash, file.hash);
        let round = self.store.find_round_to_move(0)?.filter(|round| round.round == number);
        let mut round =
            round.ok_or_else(|| CommandError::Outdated(format!("round {number} is not the next to move")))?;
        let rows = list_movable_rows(self.store, &round)?.filter(|rows| digest_rows(rows) == file.rows_hash);
        let rows =
            rows.ok_or_else(|| CommandError::Outdated(format!("the file lacks the final rows of round {number}")))?;
        // The disk of any one voter has had these rows, and `recover` may have only that one.
        let voters: Vec<_> = self.store.list_nodes()?.into_iter().filter(|node| node.role == NodeRole::Voter).collect();
        let (actual, required) = (voters.iter().filter(|node| blob.holders.contains(&node.id)).count(), voters.len());
        if actual < required.max(1) {
            return Err(CommandError::TooFewCopies { actual: actual as u32, required: required as u32 }.into());
        }

        for (key, value) in rows {
            if UPLOADS.has_key(&key) {
                let upload: Upload = decode_value(&value)?;
                let site = SITES.get_record(self.store, &upload.receipt.site)?;
                if site.is_some_and(|site| site.statistics.last_upload_round == Some(number)) {
                    LAST_MOVED_UPLOADS.put_record(self.store, &upload.receipt.site, &upload)?;
                }
            }
            match round.version.filter(|_| UPLOAD_LISTS.has_key(&key)) {
                Some(version) => UPLOAD_LISTS.put_record(self.store, &version, &Vec::new())?,
                None => self.store.delete_key(&key)?,
            }
        }
        round.missing_sites.take_if(|sites| !sites.is_empty());
        ROUNDS.put_record(self.store, &number, &round)?;
        HISTORY_FILES.put_record(self.store, &number, &file)?;
        self.save_blob(BlobKind::History, blob)
    }
}
