//! Reads that take more than one step. The pages and the administrator's commands share them.

use anyhow::Result;
use pessimist_ledger::{Change, MergedUpload, Round, Run, Version};
use pessimist_protocol::wire::{ErrorCode, MAX_PAGE_SIZE, PageQuery};
use pessimist_protocol::{Client, ClientError};
use pessimist_types::Release;

/// Returns the rounds of `run`, oldest first.
pub async fn fetch_rounds(client: &Client, run: &Run) -> Result<Vec<Round>> {
    let mut rounds: Vec<Round> = Vec::new();
    loop {
        let previous_count = rounds.len();
        let page = PageQuery { from: Some(run.first_round + previous_count as u64), limit: None };
        rounds.extend(client.list_rounds(page).await?.into_iter().filter(|round| round.run == run.run));
        if rounds.len() < previous_count + MAX_PAGE_SIZE {
            return Ok(rounds);
        }
    }
}

/// Returns a page of releases, newest first. Each withdrawal names the version that it took from the plants.
///
/// The record of a rollback to a withdrawal repeats that withdrawal's version instead.
pub async fn fetch_releases(client: &Client, query: PageQuery) -> Result<Vec<Release>> {
    let mut releases = client.list_releases(query).await?;
    let mut withdrawn = None;
    if let Some(oldest) = releases.last().filter(|release| release.is_withdrawal) {
        let earlier = client.list_releases(PageQuery { from: Some(oldest.release), limit: None }).await?;
        withdrawn = earlier.into_iter().find(|release| !release.is_withdrawal);
    }
    for release in releases.iter_mut().rev() {
        if !release.is_withdrawal {
            withdrawn = Some(*release);
        } else if let Some(Release { version, hash, .. }) = withdrawn.filter(|_| release.restored_release.is_some()) {
            (release.version, release.hash) = (version, hash);
        }
    }
    Ok(releases)
}

/// Returns the administrators' changes, newest first, at least back to `since_ms`.
pub(crate) async fn fetch_changes(client: &Client, since_ms: u64) -> Result<Vec<Change>> {
    let (mut changes, mut from) = (Vec::new(), None);
    loop {
        let page = client.list_changes(PageQuery { from, limit: None }).await?;
        let oldest = page.get(MAX_PAGE_SIZE - 1).filter(|change| change.changed_at_ms >= since_ms);
        from = oldest.map(|change| change.change - 1);
        changes.extend(page);
        if from.is_none() {
            return Ok(changes);
        }
    }
}

/// Returns the verified upload list of `version`, or `None` for a version that sites handed back after a restore.
pub async fn fetch_upload_list(client: &Client, version: &Version) -> Result<Option<Vec<MergedUpload>>> {
    let bytes = convert_not_found(client.get_upload_list_bytes(version.manifest.version).await)?;
    let Some(mut uploads) = bytes.map(|bytes| version.parse_upload_list(&bytes)).transpose()? else { return Ok(None) };
    let evidence = client.get_evidence_list(version.manifest.version).await?;
    uploads.iter_mut().zip(evidence).for_each(|(upload, evidence)| upload.evidence = evidence);
    Ok(Some(uploads))
}

/// Converts the error `NotFound` to `None`.
pub fn convert_not_found<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(None),
        result => result.map(Some),
    }
}
