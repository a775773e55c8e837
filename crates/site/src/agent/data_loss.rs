//! Keeps a lost or outdated data directory from undoing what the plant's engineer decided.

use pessimist_ledger::{Hash, Receipt};
use pessimist_protocol::wire::{ErrorCode, SiteView};
use pessimist_task::Task;

use super::Agent;
use super::release::fetch_task_text;
use crate::SiteConfig;
use crate::directory_id::{is_directory_replaced, record_directory_id};
use crate::policy_store::PolicyStore;
use crate::sharing::{record_first_columns, record_no_columns, reset_lost_listed_columns};
use crate::storage::Slot;

/// Needs no cluster, and also covers a site that has never uploaded.
pub(super) fn hold_in_replaced_directory(config: &SiteConfig, store: &PolicyStore) -> anyhow::Result<()> {
    if is_directory_replaced(config)? {
        store.hold_after_data_loss()?;
        tracing::warn!(
            "data_directory was lost or replaced. No policy is installed until `pessimist policy approve` or `resume`"
        );
    }
    // A full disk must not keep the agent from applying a withdrawal.
    record_directory_id(config).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    Ok(())
}

impl Agent<'_> {
    /// Looks for an upload that this directory did not send. It must succeed before the history records that upload.
    pub(super) async fn recover_from_data_loss(&self, view: &SiteView) -> anyhow::Result<()> {
        let Some(receipt) = view.last_upload.as_ref().map(|upload| &upload.receipt) else { return Ok(()) };
        if !self.state.is_receipt_new(receipt) || self.was_sent_from_outbox(receipt)? {
            return Ok(());
        }
        self.hold_after_foreign_upload(receipt).await
    }

    /// Also recovers the default of `shared_columns`.
    pub(super) async fn hold_after_foreign_upload(&self, receipt: &Receipt) -> anyhow::Result<()> {
        let config = &self.source.config;
        PolicyStore::new(config).hold_after_data_loss()?;
        reset_lost_listed_columns(config)?;
        // The site trained on that task, so it had consented to its columns.
        if self.fetch_round_task(receipt).await?.is_none_or(|task| record_first_columns(config, &task).is_err()) {
            record_no_columns(config)?;
        }
        tracing::warn!(
            round = receipt.round,
            "the cluster has an upload that this agent did not send: data_directory was lost or is outdated, or two \
             agents use one identity. No policy is installed until `pessimist policy approve` or `resume`"
        );
        Ok(())
    }

    fn was_sent_from_outbox(&self, receipt: &Receipt) -> anyhow::Result<bool> {
        Ok(match self.storage.read_slot(Slot::Outbox)? {
            Some((round, upload)) => {
                round > receipt.round
                    || Hash::digest_bytes(&upload) == receipt.hash
                    || self.storage.is_upload_replaced(receipt)?
            }
            // A power loss, or a backup that overlapped it, tore the write of a later upload.
            None => self.storage.read_unverified_number(Slot::Outbox)? >= Some(receipt.round),
        })
    }

    /// Returns `None` if a restore lost the task.
    async fn fetch_round_task(&self, receipt: &Receipt) -> anyhow::Result<Option<Task>> {
        let version = match self.client.get_version(receipt.base_version).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => return Ok(None),
            result => result?,
        };
        let task =
            fetch_task_text(self.client, &self.storage, &version).await?.and_then(|text| Task::parse_toml(&text).ok());
        Ok(task.filter(|task| task.compute_hash() == version.manifest.task_hash.to_string()))
    }
}
