//! Deletes resolved and never-committed uploads, refused candidates and replaced merge states.
//!
//! `blob::sweep` explains why a deletion cannot race a commit.

use std::collections::HashMap;
use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_ledger::{HISTORY_MAGIC, HistoryQueries, Queries, StoreResult, TaskQueries};
use pessimist_protocol::runtime::run_blocking;
use pessimist_types::UploadStatus;

use crate::StorageConfig;
use crate::blob::{BlobKey, RoundKey, RoundUsage};
use crate::error::{Error, Result};
use crate::ledger_reader::TaskLedger;
use crate::state::Coordinator;

const UPLOAD_SWEEP_INTERVAL: Duration = Duration::from_secs(2);
const VERSION_SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// How long an interrupted upload can be resumed before its bytes are deleted.
const PARTIAL_UPLOAD_TIMEOUT: Duration = Duration::from_secs(60 * 60);

/// The usage of settled rounds, which no longer changes, and when it was measured.
type UsageCache = HashMap<RoundKey, (RoundUsage, Instant)>;

pub async fn sweep_uploads(coordinator: Arc<Coordinator>) {
    let mut cache = UsageCache::new();
    loop {
        tokio::time::sleep(UPLOAD_SWEEP_INTERVAL).await;
        let (coordinator, previous_cache) = (coordinator.clone(), std::mem::take(&mut cache));
        match run_blocking(move || remove_expired_rounds(&coordinator, previous_cache)).await {
            Ok(kept) => cache = kept,
            Err(error) => tracing::debug!(%error, "cannot sweep uploads"),
        }
    }
}

/// Returns the usage of the settled rounds that remain.
fn remove_expired_rounds(coordinator: &Coordinator, mut cache: UsageCache) -> Result<UsageCache> {
    coordinator.partial_uploads.remove_idle_uploads(PARTIAL_UPLOAD_TIMEOUT);
    let mut rounds = Vec::new();
    for round in coordinator.blobs.list_upload_rounds()? {
        let task = coordinator.select_task(round.task);
        let measure_usage = || skip_failure(round, coordinator.blobs.measure_round_usage(round));
        if !cache.contains_key(&round) && task.read_ledger(|ledger| ledger.is_round_settled(round.number))? {
            let Some(usage) = measure_usage() else { continue };
            cache.insert(round, (usage, Instant::now()));
        }
        if let Some((usage, measured_at)) = cache.get(&round) {
            rounds.push((round, RoundUsage { age: usage.age + measured_at.elapsed(), ..*usage }));
        } else if round.number < task.read_ledger(|ledger| ledger.get_state())?.last_round {
            rounds.extend(measure_usage().map(|usage| (round, usage)));
        }
    }
    // The tasks share the limits, and each one's newest round comes first.
    let mut task_counts = HashMap::new();
    rounds.sort_by_cached_key(|(round, _)| *task_counts.entry(round.task).and_modify(|count| *count += 1).or_insert(0));
    let kept_count = count_kept_rounds(&rounds, &coordinator.config.storage, coordinator.blobs.measure_free_bytes()?);
    for &(round, _) in &rounds[kept_count..] {
        if cache.remove(&round).is_some() {
            skip_failure(round, coordinator.blobs.remove_round(round));
            continue;
        }
        // While candidates are refused, no round settles, because late uploads do not go stale.
        let task = coordinator.select_task(round.task);
        for upload in task.read_ledger(|ledger| ledger.list_round_uploads(round.number, None, usize::MAX))? {
            if upload.status != UploadStatus::Pending {
                skip_failure(round, coordinator.blobs.remove_upload(round, upload.receipt.hash));
            }
        }
    }
    Ok(cache)
}

/// One unreadable or undeletable directory must not let the other rounds fill the disk.
fn skip_failure<T>(round: RoundKey, result: std::io::Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::debug!(%round, %error, "cannot sweep the uploads of a round")).ok()
}

/// Returns how many of the closed `rounds`, which are sorted newest first, fit the limits.
fn count_kept_rounds<K>(rounds: &[(K, RoundUsage)], limits: &StorageConfig, free_bytes: u64) -> usize {
    // Resolved uploads are only a convenience, so they get at most a quarter of the space that new ones could use.
    let used_bytes: u64 = rounds.iter().map(|(_, usage)| usage.size_bytes).sum();
    let usable_bytes = (free_bytes + used_bytes).saturating_sub(limits.reserved_bytes);
    let max_bytes = limits.upload_retention_bytes.min(usable_bytes / 4);
    let max_age = Duration::from_secs(u64::from(limits.upload_retention_hours) * 3600);
    let mut kept_bytes = 0;
    let is_kept = |(_, usage): &&(K, RoundUsage)| {
        kept_bytes += usage.size_bytes;
        kept_bytes <= max_bytes && usage.age < max_age
    };
    rounds.iter().take_while(is_kept).count()
}

pub async fn sweep_version_blobs(coordinator: Arc<Coordinator>) {
    loop {
        tokio::time::sleep(VERSION_SWEEP_INTERVAL).await;
        if let Err(error) = remove_unreferenced_blobs(coordinator.clone()).await {
            tracing::debug!(%error, "cannot sweep version blobs");
        }
    }
}

/// A copy that was counted before the marking belongs to a round that had opened by then, or to the preparation of a
/// run that had started. Once each task has opened a later round or ended that run, no such entry can be committed.
async fn remove_unreferenced_blobs(coordinator: Arc<Coordinator>) -> Result<()> {
    let marker = coordinator.clone();
    let hashes = run_blocking(move || {
        let mut hashes = marker.blobs.list_version_blobs()?;
        marker.read_ledger(|ledger| {
            hashes.retain(|hash| matches!(ledger.get_blob(*hash), Ok(None)));
            Ok(())
        })?;
        hashes.retain(|hash| {
            let path = marker.blobs.get_path(BlobKey::for_version(*hash));
            !is_history_file(&path) || is_superseded(&marker, &path)
        });
        marker.blobs.mark_version_blobs(&hashes);
        Ok::<_, Error>(hashes)
    })
    .await?;
    coordinator.wait_for_read_barrier().await?;
    let list_states = |ledger: &TaskLedger| -> StoreResult<HashMap<_, _>> {
        ledger.list_task_ids()?.into_iter().map(|task| Ok((task, ledger.select_task(task).get_state()?))).collect()
    };
    let marked_states = coordinator.read_ledger(list_states)?;
    let have_tasks_advanced = |ledger: &TaskLedger| {
        let (mut has_later_round, mut has_marked_work) = (false, false);
        for (task, state) in list_states(ledger)? {
            let marked = marked_states.get(&task).cloned().unwrap_or_default();
            has_later_round |= state.active_round.is_some_and(|round| round > marked.last_round);
            has_marked_work |= state.active_run.is_some()
                && (state.active_run, state.last_round) == (marked.active_run, marked.last_round);
        }
        Ok(has_later_round && !has_marked_work)
    };
    coordinator.wait_for_ledger(have_tasks_advanced).await;
    run_blocking(move || {
        for hash in hashes {
            if coordinator.read_ledger(|ledger| ledger.get_blob(hash))?.is_none() {
                let result = coordinator.blobs.remove_marked_blob(hash);
                result.unwrap_or_else(|error| tracing::debug!(%hash, %error, "cannot delete a version blob"));
            }
        }
        Ok(())
    })
    .await
}

/// Any other history file stays: its move can commit in any later round, and a recovery may have lost its records.
fn is_superseded(coordinator: &Coordinator, history_path: &Path) -> bool {
    let Ok(bytes) = std::fs::read(history_path) else { return false };
    let has_all_rows = |ledger: &TaskLedger| {
        let mut tasks = ledger.list_task_ids()?.into_iter();
        Ok(tasks.any(|task| ledger.select_task(task).is_history_file_superseded(&bytes) == Ok(true)))
    };
    coordinator.read_ledger(has_all_rows).unwrap_or(false)
}

fn is_history_file(path: &Path) -> bool {
    let mut magic = [0; HISTORY_MAGIC.len()];
    match File::open(path).and_then(|mut file| file.read_exact(&mut magic)) {
        Ok(()) => magic == HISTORY_MAGIC,
        Err(error) => error.kind() != ErrorKind::UnexpectedEof,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_are_kept_within_the_age_the_byte_limit_and_the_free_space() {
        let rounds = [1, 2, 3, 4]
            .map(|hours| (10 - hours, RoundUsage { size_bytes: 100, age: Duration::from_secs(hours * 3600) }));
        let count_kept = |upload_retention_hours, upload_retention_bytes, free_bytes| {
            let limits = StorageConfig {
                upload_retention_hours,
                upload_retention_bytes,
                reserved_bytes: 1000,
                ..Default::default()
            };
            count_kept_rounds(&rounds, &limits, free_bytes)
        };
        assert_eq!(count_kept(5, 400, 10_000), 4);
        assert_eq!(count_kept(3, 400, 10_000), 2);
        assert_eq!(count_kept(5, 399, 10_000), 3);
        assert_eq!(count_kept(5, 400, 1000), 1);
        assert_eq!(count_kept(5, 400, 0), 0);
    }
}
