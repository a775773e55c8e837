//! The copies of small uploads between nodes. A copy is the site's own patch if the site sent one, and is stored whole.

use bytes::Bytes;
use pessimist_protocol::patch::apply_patch;
use pessimist_types::Hash;
use serde::{Deserialize, Serialize};

use super::{BlobError, BlobKey, BlobStore, MAX_SEGMENT_UPLOAD_BYTES};

/// One small upload in transit.
#[derive(Clone, Serialize, Deserialize)]
pub struct UploadCopy {
    pub key: BlobKey,
    /// Makes `content` a patch.
    pub base: Option<PatchBase>,
    pub content: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum PatchBase {
    Empty,
    Upload(BlobKey),
}

impl BlobStore {
    /// Verifies and stores `copies`, which belong to one round. Returns the indices of the patches that did not give
    /// their upload, usually because this node lacks the base. All other copies are durable.
    pub async fn receive_copies(&self, copies: Vec<UploadCopy>) -> Result<Vec<usize>, BlobError> {
        let round = copies.first().and_then(|copy| copy.key.round);
        if round.is_none() || copies.iter().any(|copy| copy.key.round != round) {
            return Err(BlobError::MixedRounds);
        }
        let store = self.clone();
        let expand_copies = move || {
            let (mut uploads, mut missing_indices) = (Vec::new(), Vec::new());
            for (index, copy) in copies.into_iter().enumerate() {
                let (key, is_patch) = (copy.key, copy.base.is_some());
                match store.expand_copy(copy) {
                    Ok(bytes) => uploads.push((key, bytes)),
                    Err(_) if is_patch => missing_indices.push(index),
                    Err(error) => return Err(error),
                }
            }
            Ok((uploads, missing_indices))
        };
        let (uploads, missing_indices) = tokio::task::spawn_blocking(expand_copies).await??;
        if !uploads.is_empty() {
            self.append_to_segment(uploads).await?;
        }
        Ok(missing_indices)
    }

    /// Returns `None` if this node has no valid copy of `base` in a segment. It blocks.
    pub fn read_patch_base(&self, base: PatchBase) -> Option<Vec<u8>> {
        match base {
            PatchBase::Empty => Some(Vec::new()),
            PatchBase::Upload(key) => self.read_from_segment(key),
        }
    }

    /// Returns the verified upload. It blocks.
    fn expand_copy(&self, UploadCopy { key, base, content }: UploadCopy) -> Result<Bytes, BlobError> {
        let bytes = match base {
            Some(base) => {
                apply_patch(&self.read_patch_base(base).ok_or(BlobError::NotFound(key.hash))?, &content)?.into()
            }
            None => content,
        };
        if bytes.len() as u64 > MAX_SEGMENT_UPLOAD_BYTES {
            return Err(BlobError::TooLong { size_bytes: MAX_SEGMENT_UPLOAD_BYTES });
        }
        match Hash::digest_bytes(&bytes) {
            actual if actual == key.hash => Ok(bytes),
            actual => Err(BlobError::HashMismatch { expected: key.hash, actual }),
        }
    }
}
