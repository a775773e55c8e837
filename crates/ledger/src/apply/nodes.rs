//! Nodes and the copies that they hold.

use pessimist_types::Hash;

use super::{Ledger, Outcome};
use crate::tables::{BLOB_KINDS, FORMER_NODES, LEAVING_WORKERS, NODES, get_blob_table};
use crate::{
    Blob, BlobKind, ClusterVersion, CommandError, FORMAT_VERSION, LedgerState, Node, NodeId, NodeRole, Queries,
    count_required_copies,
};

impl Ledger<'_> {
    pub(super) fn set_replicas(&mut self, mut nodes: Vec<Node>) -> Outcome<()> {
        // The first membership creates the cluster. Other nodes receive it in a snapshot, and never apply it.
        if self.state == LedgerState::default() && NODES.get_record(self.store, &())?.is_none() {
            self.state.version = ClusterVersion { ledger: FORMAT_VERSION, learner: None };
        }
        if self.has_version_6_rules() {
            for former in self.store.list_nodes()? {
                if nodes.iter().all(|node| node.id != former.id) {
                    FORMER_NODES.put_record(self.store, &former.id, &former.name)?;
                }
            }
        }
        nodes.sort_by(|left, right| (&left.name, left.id).cmp(&(&right.name, right.id)));
        Ok(NODES.put_record(self.store, &(), &nodes)?)
    }

    pub(super) fn set_worker_leaving(&mut self, id: NodeId, is_leaving: bool) -> Outcome<()> {
        let (mut workers, earlier_ids) = (self.store.list_nodes()?, self.store.list_leaving_workers()?);
        workers.retain(|node| node.role == NodeRole::Worker);
        workers.retain(|node| if node.id == id { is_leaving } else { earlier_ids.contains(&node.id) });
        Ok(LEAVING_WORKERS.put_record(self.store, &(), &workers.iter().map(|node| node.id).collect())?)
    }

    pub(super) fn update_holders(&mut self, hash: Hash, added: &[NodeId], removed: &[NodeId]) -> Outcome<()> {
        for kind in BLOB_KINDS {
            if let Some(mut blob) = get_blob_table(kind).get_record(self.store, &hash)? {
                blob.holders.extend(added);
                blob.holders.retain(|id| !removed.contains(id));
                self.save_blob(kind, blob)?;
            }
        }
        Ok(())
    }

    /// Checks that `blob` survives the loss of a minority. Workers count only for uploads.
    pub(super) fn check_copies(&self, kind: BlobKind, blob: &Blob) -> Outcome<()> {
        let nodes = self.store.list_remaining_nodes()?;
        let is_holder = |node: &&Node| {
            let keeps_copies = matches!(node.role, NodeRole::Voter | NodeRole::Learner);
            blob.holders.contains(&node.id)
                && (keeps_copies || kind == BlobKind::Upload && node.role == NodeRole::Worker)
        };
        let actual = nodes.iter().filter(is_holder).count() as u32;
        let required = count_required_copies(&nodes) as u32;
        if actual < required { Err(CommandError::TooFewCopies { actual, required }.into()) } else { Ok(()) }
    }

    pub(super) fn save_blob(&mut self, kind: BlobKind, mut blob: Blob) -> Outcome<()> {
        blob.holders.sort_unstable();
        blob.holders.dedup();
        Ok(get_blob_table(kind).put_record(self.store, &blob.hash, &blob)?)
    }
}
