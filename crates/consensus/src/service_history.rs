//! When a voter was in contact with a quorum, which shows whether its cluster was stopped for a restore or an override.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pessimist_ledger::Queries;
use pessimist_protocol::runtime::{get_now_ms, get_system_time_ms, run_blocking};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::time::sleep;

use crate::node::{HEARTBEAT_INTERVAL, Node};
use crate::session::Session;
use crate::storage::{Storage, StorageResult, decode_record, encode_record};
use crate::types::Cluster;
use crate::{Consensus, Role};

/// A shorter time without contact, such as an election, does not end an interval.
const MIN_OUTAGE: Duration = Duration::from_secs(5);
const MAX_INTERVAL_COUNT: usize = 64;
const FILE_NAME: &str = "service-intervals";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A saved interval ends at least this long before the write. The reports of a poll are created up to that far apart, and a restore right
/// after a stop must not fall into an interval.
const END_MARGIN: Duration = Duration::from_secs(2);

/// A time without an outage, in milliseconds before the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceInterval {
    pub start_age_ms: u64,
    pub end_age_ms: u64,
}

#[derive(Default)]
pub struct ServiceHistory {
    cluster: Option<Cluster>,
    /// The first and the last contact of each interval, the oldest first.
    intervals: VecDeque<(Instant, Instant)>,
    /// Until then, a contact extends the last interval.
    deadline: Option<Instant>,
    /// See [`find_change_time_ms`]. After a crash, the ledger shows it only once Raft has applied the log again.
    changed_at_ms: Option<u64>,
}

impl ServiceHistory {
    /// Returns `None` for a missing or damaged file, and for one that is ahead of the system time.
    pub fn read_file(data_directory: &Path) -> Option<Self> {
        let (checksum, body): (u32, ByteBuf) = decode_record(&fs::read(data_directory.join(FILE_NAME)).ok()?).ok()?;
        let (cluster, saved_at_ms, ages, changed_at_ms): (_, u64, Vec<(Duration, Duration)>, _) =
            decode_record(&body).ok().filter(|_| checksum == crc32fast::hash(&body))?;
        let saved_at =
            Instant::now().checked_sub(Duration::from_millis(get_system_time_ms().checked_sub(saved_at_ms)?))?;
        let find_interval = |(start_age, end_age)| saved_at.checked_sub(start_age).zip(saved_at.checked_sub(end_age));
        Some(Self {
            cluster,
            intervals: ages.into_iter().filter_map(find_interval).collect(),
            deadline: None,
            changed_at_ms,
        })
    }

    fn encode_file(&self) -> Vec<u8> {
        let get_ages = |(start, end): &(Instant, Instant)| (start.elapsed(), end.elapsed().max(END_MARGIN));
        let ages: Vec<_> = self.intervals.iter().map(get_ages).collect();
        let body = ByteBuf::from(encode_record(&(self.cluster, get_system_time_ms(), ages, self.changed_at_ms)));
        encode_record(&(crc32fast::hash(&body), &body))
    }

    fn record_contact(&mut self, cluster: Cluster, contact: Instant, now: Instant, min_outage: Duration) {
        if self.cluster != Some(cluster) {
            *self = Self { cluster: Some(cluster), ..Self::default() };
        }
        let is_open = self.is_open(now);
        match self.intervals.back_mut() {
            _ if contact + min_outage <= now => return,
            Some((_, end)) if is_open => *end = contact.max(*end),
            _ => self.intervals.push_back((contact, contact)),
        }
        self.deadline = Some(contact + min_outage);
        if self.intervals.len() > MAX_INTERVAL_COUNT {
            self.intervals.pop_front();
        }
    }

    /// Returns `None` for a change that is dated in the future.
    pub fn get_change_age_ms(&self) -> Option<u64> {
        get_now_ms().checked_sub(self.changed_at_ms?)
    }

    fn is_open(&self, now: Instant) -> bool {
        self.deadline.is_some_and(|deadline| now < deadline)
    }

    /// An interval that can still be extended reaches to `now`. A time that one report omits is therefore in no later
    /// one, and no node leaves for an epoch that the others reject a moment later.
    pub fn list_intervals(&self, cluster: Cluster, now: Instant) -> Vec<ServiceInterval> {
        let get_age_ms = |instant| now.duration_since(instant).as_millis() as u64;
        let intervals = self.intervals.iter().filter(|_| self.cluster == Some(cluster));
        let mut intervals: Vec<_> = intervals
            .map(|&(start, end)| ServiceInterval { start_age_ms: get_age_ms(start), end_age_ms: get_age_ms(end) })
            .collect();
        if let Some(last) = intervals.last_mut().filter(|_| self.is_open(now)) {
            last.end_age_ms = 0;
        }
        intervals
    }
}

/// Returns the time of the last operator's change, or of the start of the last run that has published.
///
/// A run that the stop for a restore interrupted resumes by itself, so its publications do not show that the plan has changed.
fn find_change_time_ms(storage: &Storage) -> StorageResult<Option<u64>> {
    let ledger = storage.state_machine.create_view()?;
    let run = ledger.get_latest_version()?.map_or(Ok(None), |version| ledger.get_run(version.manifest.run))?;
    let changed_at_ms = ledger.list_changes(None, 1)?.first().map(|change| change.changed_at_ms);
    Ok(run.map(|run| run.started_at_ms).max(changed_at_ms))
}

/// A worker records nothing, since it may keep running during a restore.
pub async fn record_service(consensus: &Consensus, session: &Session) -> Infallible {
    let node = &consensus.node;
    let record_contacts = async {
        loop {
            if node.config.role == Role::Voter
                && consensus.get_contact().has_quorum
                && let Some(age) = session.get_last_contact().map(|contact| openraft::Instant::elapsed(&contact))
            {
                let (cluster, min_outage) = (session.storage.identity.cluster, consensus.scale_timeout(MIN_OUTAGE));
                let now = Instant::now();
                let changed_at_ms = find_change_time_ms(&session.storage).unwrap_or_default();
                let mut history = node.lock_service_history();
                history.record_contact(cluster, now - age, now, min_outage);
                if session.has_caught_up.load(Ordering::Acquire) {
                    history.changed_at_ms = changed_at_ms;
                }
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    tokio::join!(record_contacts, save_periodically(node)).0
}

/// Errors are ignored, since a node without the file only reports less. The file is not flushed for the same reason.
async fn save_periodically(node: &Node) {
    let path = node.config.data_directory.join(FILE_NAME);
    let open_file = move || File::options().write(true).create(true).truncate(false).open(path).map(Arc::new);
    let Ok(file) = run_blocking(open_file).await else { return };
    loop {
        sleep(SAVE_INTERVAL).await;
        let (file, bytes) = (file.clone(), node.lock_service_history().encode_file());
        run_blocking(move || file.write_all_at(&bytes, 0)).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contact_after_an_outage_begins_a_new_interval() {
        let (cluster, start) = (Cluster { id: 1, epoch: 0 }, Instant::now());
        let get_instant = |seconds| start + Duration::from_secs(seconds);
        let mut history = ServiceHistory::default();
        for contact in [0, 4, 20, 22].map(get_instant) {
            history.record_contact(cluster, contact, contact, MIN_OUTAGE);
        }
        let list_ages = |seconds| -> Vec<_> {
            let intervals = history.list_intervals(cluster, get_instant(seconds));
            intervals.iter().map(|interval| (interval.start_age_ms, interval.end_age_ms)).collect()
        };
        assert_eq!(list_ages(25), [(25_000, 21_000), (5_000, 0)]);
        assert_eq!(list_ages(30), [(30_000, 26_000), (10_000, 8_000)]);
        assert_eq!(history.list_intervals(Cluster { id: 2, epoch: 1 }, get_instant(30)), []);
    }
}
