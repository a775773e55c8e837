//! Lets the sites prove to a recovering replica how far the log was committed.
//!
//! After a reboot, no replica may know that a disk is old. Sites are not trusted, so a proof carries a MAC. Its key is the
//! authority's, since a recovering replica cannot read the ledger. See `journal/bugs/open/bug-waiver-with-old-disk.md`.

use axum::http::HeaderValue;
use pessimist_consensus::{Phase, Status};
use pessimist_protocol::pki::Authority;

use crate::state::Coordinator;

const MAC_CONTEXT: &str = "pessimist commit proof v1";

/// The cluster's ID, its epoch and a committed index.
type Commit = [u64; 3];

fn encode_proof(authority: &Authority, [cluster_id, epoch, index]: Commit) -> String {
    let text = format!("{cluster_id}.{epoch}.{index}");
    format!("{text}.{}", authority.compute_mac(MAC_CONTEXT, text.as_bytes()))
}

fn verify_proof(authority: &Authority, proof: &str) -> Option<Commit> {
    let (text, mac) = proof.rsplit_once('.')?;
    // `blake3::Hash` compares in constant time.
    if blake3::Hash::from_hex(mac).ok()? != authority.compute_mac(MAC_CONTEXT, text.as_bytes()) {
        return None;
    }
    text.split('.').map(|number| number.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

impl Coordinator {
    /// A worker lacks the key, and returns `None`.
    pub(super) fn create_commit_proof(&self) -> Option<HeaderValue> {
        let status = self.consensus.watch_status();
        // In another phase, `applied_index` can still be that of a history which the node has left.
        let Status { phase: Phase::Ready, cluster_id, epoch, applied_index, .. } = *status.borrow() else {
            return None;
        };
        encode_proof(self.authority.as_ref()?, [cluster_id?, epoch, applied_index]).try_into().ok()
    }

    pub(super) fn record_commit_proof(&self, proof: &HeaderValue) {
        if let Some((authority, proof)) = self.authority.as_ref().zip(proof.to_str().ok())
            && let Some([cluster_id, epoch, index]) = verify_proof(authority, proof)
        {
            self.consensus.record_commit(cluster_id, epoch, index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_is_valid_only_unchanged_and_under_its_authority() {
        let [authority, other] = [(); 2].map(|()| Authority::generate_self_signed().unwrap());
        let proof = encode_proof(&authority, [1, 2, 3]);
        assert_eq!(verify_proof(&authority, &proof), Some([1, 2, 3]));
        assert_eq!(verify_proof(&other, &proof), None);
        for forged in [&proof.replacen("1.2.3.", "1.2.9.", 1), "1.2.3", "1.2.3.", ""] {
            assert_eq!(verify_proof(&authority, forged), None);
        }
    }
}
