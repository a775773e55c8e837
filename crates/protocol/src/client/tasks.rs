//! The calls for the tasks in the ledger.

use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use pessimist_ledger::TaskRevision;
use pessimist_types::Hash;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;

use super::{Client, ClientError};
use crate::pki::Authority;
use crate::wire::{ActivateTaskRequest, LedgerDigest, ProposalQuery, TaskList};

impl Client {
    /// `archive` is a tar file with task.toml and the reference files. A new reference command needs `authority`.
    pub async fn propose_task(
        &self,
        archive: Bytes,
        authority: Option<&Authority>,
    ) -> Result<TaskRevision, ClientError> {
        let query =
            ProposalQuery { approval: authority.map(|authority| Hash(authority.approve_task(&archive).into())) };
        let client = self.begin_change().await?;
        let attach_archive = |request| {
            client
                .attach_revision(request)
                .query(&query)
                .header(CONTENT_TYPE, "application/x-tar")
                .body(archive.clone())
        };
        client.call_for_json(Method::POST, "/v1/tasks", attach_archive).await
    }

    pub async fn get_ledger_digest(&self) -> Result<LedgerDigest, ClientError> {
        self.get_json("/v1/ledger-digest", &()).await
    }

    pub async fn list_tasks(&self) -> Result<TaskList, ClientError> {
        self.get_json("/v1/tasks", &()).await
    }

    pub async fn get_task(&self, bundle: Hash) -> Result<TaskRevision, ClientError> {
        self.get_json(&format!("/v1/tasks/{bundle}"), &()).await
    }

    pub async fn download_task(&self, bundle: Hash) -> Result<Vec<u8>, ClientError> {
        self.call_for_bytes(Method::GET, &format!("/v1/tasks/{bundle}/archive"), |request| request).await
    }

    pub async fn discard_task(&self, bundle: Hash) -> Result<(), ClientError> {
        self.begin_change().await?.send_command(Method::DELETE, &format!("/v1/tasks/{bundle}"), &()).await
    }

    pub async fn remove_task(&self, name: &str) -> Result<(), ClientError> {
        let path = format!("/v1/task-names/{}", utf8_percent_encode(name, NON_ALPHANUMERIC));
        self.begin_change().await?.send_command(Method::DELETE, &path, &()).await
    }

    pub async fn activate_task(&self, bundle: Hash) -> Result<(), ClientError> {
        self.begin_change().await?.send_command(Method::PUT, "/v1/active-task", &ActivateTaskRequest { bundle }).await
    }
}
