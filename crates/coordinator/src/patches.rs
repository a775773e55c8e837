//! A node's side of `pessimist_protocol::patch`. Only whole files are stored and hashed.

use axum::body::Body;
use bytes::Bytes;
use pessimist_ledger::{MAX_STALENESS, Queries};
use pessimist_protocol::patch::{EMPTY_BASE_ROUND, MAX_FILE_BYTES, apply_patch, create_patch, create_tensor_patch};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::{Hash, SiteId};

use crate::blob::{BlobKey, PatchBase, UploadCopy};
use crate::error::{Error, Result};
use crate::state::Coordinator;

impl Coordinator {
    /// Returns the file that the patch in `body` makes of the upload of `site` for `base_round`. The patch is
    /// also returned, as the copy of the upload `key`.
    pub async fn expand_upload_patch(
        &self,
        site: &SiteId,
        key: BlobKey,
        base_round: u64,
        body: Body,
    ) -> Result<(Body, UploadCopy)> {
        let create_missing_error = move || Error::from_missing_item(format!("this node's copy for round {base_round}"));
        let base = if base_round == EMPTY_BASE_ROUND {
            PatchBase::Empty
        } else {
            let upload = self.read_ledger(|ledger| ledger.get_upload(site, base_round))?;
            let hash = upload.ok_or_else(create_missing_error)?.receipt.hash;
            PatchBase::Upload(BlobKey::for_upload(self.task, base_round, hash))
        };
        let blobs = self.blobs.clone();
        let patch = axum::body::to_bytes(body, 2 * MAX_FILE_BYTES).await;
        let patch = patch.map_err(|error| Error::new(ErrorCode::TransferFailed, error))?;
        run_blocking(move || {
            let file = apply_patch(&blobs.read_patch_base(base).ok_or_else(create_missing_error)?, &patch);
            let file = file.map_err(|error| Error::new(ErrorCode::TransferFailed, error))?;
            // The copy frees the connection's read buffer, of which `patch` can be a slice.
            Ok((file.into(), UploadCopy { key, base: Some(base), content: Bytes::copy_from_slice(&patch) }))
        })
        .await
    }

    /// Returns a patch from the model `base_hash` to `model`, which is that of `version`.
    ///
    /// A patch reveals its base, so that must be a version that is still in use, which every site may download.
    pub async fn find_model_patch(
        &self,
        base_hash: Hash,
        version: u64,
        model: &Bytes,
        is_tensor_patch: bool,
    ) -> Option<Bytes> {
        let build_patch = async {
            let versions = self.read_ledger(|ledger| {
                let latest_version = ledger.get_state()?.latest_version.unwrap_or(0);
                ledger.list_versions(latest_version.saturating_sub(MAX_STALENESS), usize::MAX)
            });
            let is_in_use = versions.map_err(drop)?.iter().any(|version| version.manifest.model_hash == base_hash);
            if !is_in_use || model.len() > MAX_FILE_BYTES {
                return Err(());
            }
            let base = self.replicator.load_version_blob(base_hash).await.map_err(drop)?;
            let encode_patch = if is_tensor_patch { create_tensor_patch } else { create_patch };
            encode_patch(&base, model).map(Bytes::from).map_err(drop)
        };
        let epoch = self.read_ledger(|ledger| ledger.get_state()).ok()?.epoch;
        self.model_patches.get_or_load((base_hash, epoch, version, is_tensor_patch), Box::pin(build_patch)).await.ok()
    }
}
