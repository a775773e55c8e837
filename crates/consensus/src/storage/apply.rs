//! Applies log entries to the ledger's table.

use openraft::EntryPayload;
use pessimist_ledger::{Command, Node, Response, StoreError};
use serde_bytes::ByteBuf;

use super::fault::{Fault, StorageResult};
use super::table::{create_index_key, encode_record};
use super::view::{APPLIED_KEY, ARCHIVE_KEY, LedgerWriter, RESPONSE_PREFIX, read_applied_state};
use crate::archive::{advance_state, is_archive_command};
use crate::types::{Entry, Membership, Proposal, StoredMembership, list_members};

/// The number of entries after its origin index during which a repeated proposal gets its first response. A later
/// repetition is ignored.
const PROPOSAL_LIFETIME: u64 = 20_000;
/// The number of entries between two deletions of expired responses.
const RESPONSE_DELETION_INTERVAL: u64 = 1_000;

impl From<StoreError> for Fault {
    fn from(error: StoreError) -> Self {
        Self::Other(error.to_string())
    }
}

impl LedgerWriter<'_> {
    /// Returns one response per entry.
    pub fn apply_entries(&mut self, entries: Vec<Entry>) -> StorageResult<Vec<Option<ByteBuf>>> {
        let mut applied = read_applied_state(&self.transaction.state)?;
        let mut responses = Vec::with_capacity(entries.len());
        let mut archive_state = self.transaction.state.get_record(ARCHIVE_KEY)?;
        for entry in entries {
            advance_state(&mut archive_state, &entry);
            let Entry { log_id, payload } = entry;
            let oldest_origin_index = log_id.index.saturating_sub(PROPOSAL_LIFETIME);
            responses.push(match payload {
                EntryPayload::Normal(proposal) if is_archive_command(&proposal) => Some(ByteBuf::new()),
                EntryPayload::Normal(proposal) if proposal.origin_index >= oldest_origin_index => {
                    Some(self.apply_proposal(&proposal)?)
                }
                EntryPayload::Normal(_) | EntryPayload::Blank => None,
                EntryPayload::Membership(membership) => {
                    self.apply_membership(&membership)?;
                    applied.last_membership = StoredMembership::new(Some(log_id), membership);
                    None
                }
            });
            if log_id.index.is_multiple_of(RESPONSE_DELETION_INTERVAL) {
                self.transaction
                    .delete_rows(&[RESPONSE_PREFIX], &create_index_key(RESPONSE_PREFIX, oldest_origin_index))?;
            }
            applied.last_log_id = Some(log_id);
        }
        self.transaction.put_row(APPLIED_KEY, &encode_record(&applied));
        if let Some(state) = archive_state {
            self.transaction.put_row(ARCHIVE_KEY, &encode_record(&state));
        }
        Ok(responses)
    }

    fn apply_proposal(&mut self, proposal: &Proposal) -> StorageResult<ByteBuf> {
        let mut key = create_index_key(RESPONSE_PREFIX, proposal.origin_index);
        key.extend(proposal.nonce.to_be_bytes());
        if let Some(response) = self.transaction.state.get_row(&key)? {
            return Ok(response.into());
        }
        let command = pessimist_ledger::decode_value(&proposal.command)?;
        let response = pessimist_ledger::encode_value(&pessimist_ledger::apply_command(self, command)?);
        self.transaction.put_row(&key, &response);
        Ok(response.into())
    }

    /// The ledger checks the holders of each blob against these nodes.
    fn apply_membership(&mut self, membership: &Membership) -> StorageResult<Response> {
        let replicas = list_members(membership).into_iter().map(Node::from);
        Ok(pessimist_ledger::apply_command(self, Command::SetReplicas { replicas: replicas.collect() })?)
    }
}
