//! Ends a recovery in a state from which a run can start.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use pessimist_ledger::{BlobKind, Command, Node, NodeRole, Queries, RecoveryCommand, RecoveryQueries};
use pessimist_protocol::pki::{Identity, Role};
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::Hash;

use crate::blob::BlobKey;
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// How long a recovery from a complete source waits for a replica. A later one offers its replaced states by itself.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(200);

impl Coordinator {
    /// Returns the command that ends the recovery.
    pub async fn prepare_recovery_finish(&self, force: bool) -> Result<Command> {
        self.collect_replaced_states(force).await?;
        for task in self.list_tasks()? {
            task.confirm_needed_models().await?;
        }
        self.forget_lost_blobs().await?;
        Ok(Command::Recovery(RecoveryCommand::Finish { force, now_ms: get_now_ms() }))
    }

    /// Makes the ledger name only models and task files that exist, so that an audit can tell a later loss.
    async fn forget_lost_blobs(&self) -> Result<()> {
        if self.read_ledger(|ledger| ledger.get_state())?.restore.is_none() {
            return Ok(());
        }
        let (blobs, store) =
            (self.read_ledger(|ledger| ledger.list_blobs(BlobKind::Model, None, usize::MAX))?, self.blobs.clone());
        let list_absent_hashes = move || {
            let hashes = blobs.into_iter().map(|blob| blob.hash);
            Result::<_>::Ok(BTreeSet::from_iter(
                hashes.filter(|&hash| !store.contains_file(BlobKey::for_version(hash))),
            ))
        };
        self.confirm_blobs(run_blocking(list_absent_hashes).await?).await.map(drop)
    }

    /// Forgets those of `hashes` that no node has. Returns false if an unreachable node leaves some undecided.
    pub async fn confirm_blobs(&self, mut hashes: BTreeSet<Hash>) -> Result<bool> {
        while let Some(&hash) = hashes.first() {
            // No run needs these, and an unreachable node would delay each of them.
            if let Err(error) = self.confirm_blob(hash).await {
                tracing::debug!(%hash, %error, "cannot tell whether the recovery has lost a file");
                break;
            }
            hashes.remove(&hash);
        }
        let is_decided = hashes.is_empty();
        if hashes != self.read_ledger(|ledger| ledger.list_undecided_models())? {
            self.propose_command(Command::Recovery(RecoveryCommand::SetUndecidedModels { hashes })).await?;
        }
        Ok(is_decided)
    }

    async fn confirm_needed_models(&self) -> Result<()> {
        let state = self.read_ledger(|ledger| ledger.get_state())?;
        if state.restore.is_none() {
            return Ok(());
        }
        self.confirm_policy_models(state.latest_version, state.best_version).await?;
        // The run after an experiment begins with a copy of one of these.
        if let Some(production) = state.production {
            self.confirm_policy_models(Some(production.latest_version), production.best_version).await?;
            if let Some(release) = self.read_ledger(|ledger| ledger.get_release())? {
                self.confirm_model(release.version).await?;
            }
        }
        Ok(())
    }

    async fn confirm_policy_models(&self, latest: Option<u64>, known_best: Option<u64>) -> Result<()> {
        // Without the latest model, the recovery skips numbers.
        if let Some(latest) = latest {
            self.confirm_model(latest).await?;
        }
        // The ledger forgets each unconfirmed model, so the next query returns the next best version.
        while let Some(best) = self.read_ledger(|ledger| ledger.find_best_version_with_model(latest, known_best))? {
            if self.confirm_model(best).await? {
                break;
            }
        }
        Ok(())
    }

    /// Makes every replica offer its replaced states, since even an archive cannot record that it was behind.
    ///
    /// Unless the source still appears complete, an unreachable replica is an error, since only it may have a decision.
    async fn collect_replaced_states(&self, force: bool) -> Result<()> {
        let Some(progress) = self.read_ledger(|ledger| ledger.assess_recovery())? else { return Ok(()) };
        let mut nodes = self.read_ledger(|ledger| ledger.list_nodes())?;
        nodes.retain(|node| {
            node.role == NodeRole::Voter && !self.credentials.is_revoked(&Identity::new(Role::Node, &node.name))
        });
        let may_omit_replica = progress.is_source_complete;
        let request_chains = async |node: &Node| {
            let (peer, start) = (self.peers.get_node_peer(node), tokio::time::Instant::now());
            loop {
                match peer.request_replaced_chains().await {
                    Err(_) if may_omit_replica && !force && start.elapsed() < REPLICA_TIMEOUT => {
                        tokio::time::sleep(RETRY_DELAY).await
                    }
                    result => return result,
                }
            }
        };
        let mut errors = Vec::new();
        for (node, result) in nodes.iter().zip(join_all(nodes.iter().map(request_chains)).await).collect::<Vec<_>>() {
            // One replica can have the model of a version that only another has recorded.
            errors.extend(match result {
                Ok(()) => self.peers.get_node_peer(node).request_replaced_models().await.err(),
                Err(error) => Some(error),
            });
        }
        self.wait_for_read_barrier().await?;
        let Some(updated) = self.read_ledger(|ledger| ledger.assess_recovery())? else { return Ok(()) };
        let message = match errors.first().filter(|_| !updated.is_source_complete) {
            Some(error) => {
                format!("the recovery needs every replica's earlier state; start or remove the silent one: {error}")
            }
            None if force => return Ok(()),
            None if updated.awaited_sites.iter().any(|site| !progress.awaited_sites.contains(site)) => {
                "a replica has returned a site that has not reported yet".into()
            }
            None if progress.has_all_sites() && !updated.has_all_sites() => {
                "a replica has returned decisions that the source lacks, so further sites may have more".into()
            }
            None => return Ok(()),
        };
        Err(Error::new(ErrorCode::Unavailable, message))
    }

    /// Returns false if the ledger lacks the model, which it forgets if every node answers that it has no copy.
    ///
    /// A model is on only f+1 disks at first, so a surviving disk can name one that it lacks. An unreachable node is an
    /// error, since the sweep deletes the copies of a forgotten model.
    async fn confirm_model(&self, version: u64) -> Result<bool> {
        self.confirm_blob(self.get_version(version)?.manifest.model_hash).await
    }

    async fn confirm_blob(&self, hash: Hash) -> Result<bool> {
        if self.read_ledger(|ledger| ledger.get_blob(hash))?.is_none() {
            return Ok(false);
        }
        match self.replicator.load_version_blob(hash).await {
            Err(error) if error.get_code() == ErrorCode::NotFound => {
                tracing::error!(%hash, "no node has a model that the recovered ledger names");
                self.propose_command(Command::Recovery(RecoveryCommand::ForgetModel { hash })).await.map(|_| false)
            }
            result => result.map(|_| true),
        }
    }
}
