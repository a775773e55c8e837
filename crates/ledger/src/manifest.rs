//! Parsing of manifests and upload lists, and the rules of the version chain.

use pessimist_types::Hash;

use crate::{Manifest, MergedUpload, Version, VersionKind, compute_quorum_size, is_stale};

/// Why a manifest, an upload list or a link of the chain is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ManifestError(String);

/// The size limit of a decompressed upload list. It exceeds the list of a million sites.
const MAX_UPLOAD_LIST_BYTES: usize = 1 << 29;

/// Inflates the stored form of the upload list of `version`, which may be untrusted.
pub fn decompress_upload_list(version: u64, compressed: &[u8]) -> Result<Vec<u8>, ManifestError> {
    miniz_oxide::inflate::decompress_to_vec_with_limit(compressed, MAX_UPLOAD_LIST_BYTES)
        .map_err(|error| ManifestError(format!("the upload list of version {version} is invalid: {error}")))
}

impl Manifest {
    pub const FORMAT_VERSION: u32 = 1;
    pub const MAX_BYTES: usize = 64 * 1024;
    /// The limit on a manifest's numbers. They stay exact in JSON parsers that use doubles, and arithmetic on them
    /// cannot overflow.
    pub const MAX_NUMBER: u64 = 1 << 53;

    /// Parses untrusted bytes.
    pub fn parse_json(bytes: &[u8]) -> Result<Self, ManifestError> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(ManifestError(format!(
                "the manifest has {} bytes, but the limit is {}",
                bytes.len(),
                Self::MAX_BYTES
            )));
        }
        let manifest: Self = serde_json::from_slice(bytes)
            .map_err(|error| ManifestError(format!("the manifest is invalid: {error}")))?;
        let is_merged = manifest.kind == VersionKind::Merged;
        let problem = if manifest.format_version != Self::FORMAT_VERSION {
            format!("has format_version {}, but this build reads {}", manifest.format_version, Self::FORMAT_VERSION)
        } else if manifest.version.max(manifest.run).max(manifest.round.unwrap_or(0)) > Self::MAX_NUMBER {
            format!("has a version, run or round above {}", Self::MAX_NUMBER)
        } else if manifest.parent_version.is_some() != manifest.parent_hash.is_some()
            || manifest.parent_version.is_some_and(|parent_version| parent_version >= manifest.version)
            || (is_merged && manifest.parent_version.is_none())
        {
            "has an inconsistent parent_version or parent_hash".to_owned()
        } else if [manifest.round.is_some(), manifest.parent_score.is_some(), manifest.best_score.is_some()]
            != [is_merged; 3]
        {
            "must have round, parent_score and best_score if and only if its kind is merged".to_owned()
        } else {
            return Ok(manifest);
        };
        Err(ManifestError(format!("the manifest of version {} {problem}", manifest.version)))
    }
}

impl Version {
    /// Parses and hashes the untrusted bytes of a manifest.
    pub fn parse_manifest(bytes: &[u8]) -> Result<Self, ManifestError> {
        Ok(Self { manifest: Manifest::parse_json(bytes)?, hash: Hash::digest_bytes(bytes) })
    }

    /// Checks that this version directly follows `parent`, or begins the chain if there is none (P1).
    ///
    /// Only the first version of a later epoch may skip numbers, and it merges no uploads.
    pub fn check_parent(&self, parent: Option<&Version>) -> Result<(), ManifestError> {
        let manifest = &self.manifest;
        let parent_version = parent.map(|parent| parent.manifest.version);
        let parent_epoch = parent.map_or(0, |parent| parent.manifest.epoch);
        let may_skip = manifest.epoch > parent_epoch && manifest.kind != VersionKind::Merged;
        let problem =
            if manifest.parent_hash != parent.map(|parent| parent.hash) || manifest.parent_version != parent_version {
                "names another parent"
            } else if manifest.epoch < parent_epoch {
                "has an earlier epoch than its parent"
            } else if manifest.version != parent_version.map_or(0, |version| version + 1) && !may_skip {
                "skips version numbers"
            } else {
                return Ok(());
            };
        Err(ManifestError(format!("the manifest of version {} {problem}", manifest.version)))
    }

    /// Parses the untrusted bytes of this version's upload list, and checks its hash, staleness and quorum (P2, P5).
    pub fn parse_upload_list(&self, bytes: &[u8]) -> Result<Vec<MergedUpload>, ManifestError> {
        let manifest = &self.manifest;
        let describe =
            |problem: &str| ManifestError(format!("the upload list of version {} {problem}", manifest.version));
        if Hash::digest_bytes(bytes) != manifest.upload_list_hash {
            return Err(describe("does not match upload_list_hash"));
        }
        let uploads: Vec<MergedUpload> =
            serde_json::from_slice(bytes).map_err(|error| describe(&format!("is invalid: {error}")))?;
        let is_eligible = |upload: &MergedUpload| {
            manifest
                .parent_version
                .is_some_and(|parent| upload.base_version <= parent && !is_stale(upload.base_version, parent))
        };
        if uploads.len() != manifest.upload_count as usize {
            Err(describe("does not match upload_count"))
        } else if !uploads.is_sorted_by(|left, right| left.site < right.site) {
            Err(describe("repeats a site or is not sorted"))
        } else if !uploads.iter().all(is_eligible) {
            Err(describe("has an upload whose base_version is out of range"))
        } else if manifest.kind == VersionKind::Merged
            && manifest.upload_count < compute_quorum_size(manifest.active_site_count)
        {
            Err(describe("is smaller than the quorum"))
        } else {
            Ok(uploads)
        }
    }
}
