//! How a merge treated each site. Sites audit the upload lists, so the evidence is stored apart, for administrators.

use pessimist_types::{Hash, SiteId};
use serde::Serialize;

use crate::history::get_version_record;
use crate::tables::Table;
use crate::{Evidence, MergedUpload, Queries, ReadStore, StoreResult};

/// By version, in the order of its upload list. Versions from before ledger version 5 have it in that list instead.
pub(crate) const EVIDENCE_LISTS: Table<u64, Vec<Evidence>> = Table::new(72);

/// Returns the upload list that a manifest's hash covers, which omits the evidence.
pub(crate) fn encode_upload_list(uploads: &[MergedUpload]) -> Vec<u8> {
    #[derive(Serialize)]
    struct Entry<'a> {
        site: &'a SiteId,
        round: u64,
        hash: Hash,
        base_version: u64,
    }
    let entries = uploads.iter().map(|&MergedUpload { ref site, round, hash, base_version, .. }| Entry {
        site,
        round,
        hash,
        base_version,
    });
    serde_json::to_vec(&entries.collect::<Vec<_>>()).expect("an upload list has no maps")
}

pub trait EvidenceQueries: ReadStore {
    fn get_evidence_list(&self, version: u64) -> StoreResult<Option<Vec<Evidence>>> {
        get_version_record(self, EVIDENCE_LISTS, version)
    }

    /// Whether the stored upload list of `version` shows how the merge treated each site.
    fn has_evidence_in_upload_list(&self, version: u64) -> StoreResult<bool> {
        Ok(self.get_evidence_list(version)?.is_none()
            && self.get_version(version)?.is_some_and(|version| version.manifest.upload_count > 0))
    }
}

impl<T: ReadStore + ?Sized> EvidenceQueries for T {}
