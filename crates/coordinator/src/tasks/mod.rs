//! Stores and loads task bundles, and imports the first one from the nodes' configurations.

mod imported_texts;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pessimist_ledger::{Command, Queries, TaskCommand, TaskId, TaskQueries, TaskRevision};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::ErrorCode;
use pessimist_reference_check::TaskBundle;
use pessimist_types::Hash;

use self::imported_texts::{ImportedTexts, select_texts};
use crate::BlobKey;
use crate::error::{Error, Result};
use crate::run_context::Reference;
use crate::state::Coordinator;

const IMPORT_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Coordinator {
    pub async fn store_task(&self, bundle: TaskBundle) -> Result<TaskRevision> {
        let (revision, bytes) = self.validate_task(bundle).await?;
        self.commit_task(&revision, bytes).await.map(|()| revision)
    }

    /// Checks that this node can load the bundle's reference log and check. Returns the archive too.
    pub async fn validate_task(&self, bundle: TaskBundle) -> Result<(TaskRevision, Bytes)> {
        let (sandbox, bundle) = (self.config.create_sandbox(), Arc::new(bundle));
        run_blocking(move || {
            if bundle.get_task().reference.command.is_some() {
                sandbox.check_support().map_err(Error::from_invalid_input)?;
            }
            Reference::from_bundle(bundle.clone(), sandbox)?;
            let (task, bytes) = (bundle.get_task(), bundle.to_archive());
            let revision = TaskRevision {
                bundle: Hash::digest_bytes(&bytes),
                name: task.name.clone(),
                task_hash: task.compute_hash().parse().expect("a task's hash is hexadecimal"),
                task_text: bundle.get_task_text().into(),
            };
            Ok::<_, Error>((revision, bytes))
        })
        .await
    }

    /// Commits the revision with enough copies of its archive.
    pub async fn commit_task(&self, revision: &TaskRevision, bytes: Bytes) -> Result<()> {
        let archive = Box::pin(self.replicator.store_version_blob(bytes.clone())).await?;
        self.propose_command(Command::Task(TaskCommand::Store { revision: revision.clone(), archive })).await?;
        // The sweep deletes a blob that the ledger has not named when a round opens. Repair spreads this copy.
        let key = BlobKey::for_version(revision.bundle);
        if self.blobs.confirm_copy(key).await.is_err() {
            self.blobs.write_blob(key, bytes).await.ok();
        }
        Ok(())
    }

    pub async fn load_bundle(&self, revision: &TaskRevision) -> Result<TaskBundle> {
        let bundle = TaskBundle::from_text(revision.task_text.clone()).map_err(Error::from_invalid_input)?;
        if Hash::digest_bytes(&bundle.to_archive()) == revision.bundle {
            return Ok(bundle);
        }
        self.load_archive(revision.bundle).await.map_err(|error| match error.get_code() {
            ErrorCode::NotFound => {
                let message =
                    format!("the files of task {:?} are lost; repeat `pessimist tasks propose`", revision.name);
                Error::new(ErrorCode::NotFound, message)
            }
            _ => error,
        })
    }

    async fn load_archive(&self, hash: Hash) -> Result<TaskBundle> {
        let bytes = Box::pin(self.replicator.load_version_blob(hash)).await?;
        run_blocking(move || TaskBundle::from_archive(&bytes).map_err(Error::from_invalid_input)).await
    }

    /// Like `require_active_task`, but a cluster without any task is no error.
    pub async fn find_active_task(&self) -> Result<Option<TaskRevision>> {
        match self.require_active_task().await {
            Err(error) if error.get_code() == ErrorCode::InvalidRequest => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the active task. A ledger without one first imports the `initial_task` of a majority of the replicas.
    pub async fn require_active_task(&self) -> Result<TaskRevision> {
        if let Some(revision) = self.read_ledger(|ledger| ledger.get_active_task())? {
            return Ok(revision);
        }
        if self.task != TaskId::FIRST {
            return Err(Error::from_invalid_input("the task has no active revision; run `pessimist tasks activate`"));
        }
        self.require_own_version()?;
        let bundle = Box::pin(self.import_initial_task()).await.map_err(|error| match error.get_code() {
            ErrorCode::InvalidRequest | ErrorCode::NotFound => Error::from_invalid_input(format!(
                "the cluster has no task ({error}); run `pessimist tasks propose` and `pessimist tasks activate`"
            )),
            _ => error,
        })?;
        self.propose_command(Command::Task(TaskCommand::Import { bundle })).await?;
        self.wait_for_read_barrier().await?;
        self.read_ledger(|ledger| ledger.get_active_task())?.ok_or_else(|| Error::from_missing_item("the active task"))
    }

    async fn import_initial_task(&self) -> Result<Hash> {
        let archive_hash = self.find_majority_task().await?;
        let store_text = async |text: String| {
            let bundle = self.load_archive(archive_hash).await?.replace_text(text);
            Ok::<_, Error>(self.store_task(bundle.map_err(Error::from_invalid_input)?).await?.bundle)
        };
        let directory_text = self.load_archive(archive_hash).await?.get_task_text().to_owned();
        let ImportedTexts { active, proposed } = self.read_ledger(|ledger| select_texts(ledger, directory_text))?;
        let active_bundle = store_text(active).await?;
        if let Some(text) = proposed {
            tracing::warn!("the task directory differs from the task in use; `pessimist tasks show` lists both");
            // The active task does not depend on the proposal.
            match store_text(text).await {
                Ok(bundle) => self.propose_command(Command::Task(TaskCommand::Propose { bundle })).await.map(drop)?,
                Err(error) if error.get_code() == ErrorCode::InvalidRequest => {
                    tracing::warn!(%error, "cannot propose it")
                }
                Err(error) => return Err(error),
            }
        }
        Ok(active_bundle)
    }

    async fn find_majority_task(&self) -> Result<Hash> {
        let voters = self.consensus.get_status().get_voters();
        let requests = voters.iter().map(async |voter| {
            let peer = self.peers.get_member_peer(voter);
            if self.peers.is_own_peer(&peer) {
                return self.stage_initial_task().await.map_err(|error| peer.create_error(error.get_code(), error));
            }
            tokio::select! {
                biased;
                result = peer.stage_initial_task() => result,
                () = self.peers.wait_until_persistently_unreachable(&peer) => Err(peer.create_error(ErrorCode::Unavailable, "no answer")),
            }
        });
        let mut requests: FuturesUnordered<_> = requests.collect();
        let (mut vote_counts, mut errors) = (BTreeMap::<Hash, usize>::new(), Vec::new());
        while let Some(result) = requests.next().await {
            match result {
                Ok(hash) => *vote_counts.entry(hash).or_default() += 1,
                Err(error) => errors.push(error),
            }
            if let Some((&hash, _)) = vote_counts.iter().find(|&(_, count)| 2 * count > voters.len()) {
                return Ok(hash);
            }
        }
        let is_final = !voters.is_empty() && errors.iter().all(|error| error.get_code() == ErrorCode::InvalidRequest);
        let code = if is_final { ErrorCode::InvalidRequest } else { ErrorCode::Unavailable };
        Err(Error::from_causes(code, "no majority of the replicas has the same files in `initial_task`", &errors))
    }

    /// Puts this node's `initial_task` into its blob store, where another node can fetch it.
    pub async fn stage_initial_task(&self) -> Result<Hash> {
        let path = self.config.initial_task.clone().ok_or_else(|| Error::from_invalid_input("it is not set"))?;
        let bytes = run_blocking(move || TaskBundle::from_path(&path).map(|bundle| bundle.to_archive()));
        let bytes = bytes.await.map_err(Error::from_invalid_input)?;
        let hash = Hash::digest_bytes(&bytes);
        self.blobs.write_blob(BlobKey::for_version(hash), bytes).await?;
        Ok(hash)
    }

    /// Imports the task before a run needs it, so that the sites check it and backups hold it.
    pub async fn import_task_when_ready(&self) {
        self.wait_for_ledger(|ledger| Ok(ledger.get_state()?.restore.is_none())).await;
        while let Err(error) = self.require_active_task().await {
            if error.get_code() == ErrorCode::InvalidRequest {
                return tracing::warn!("{error}");
            }
            tokio::time::sleep(IMPORT_RETRY_DELAY).await;
        }
    }
}
