//! The last heartbeat of each site.
//!
//! Heartbeats are not in the ledger. Nodes fetch them from each other in pages, so every node can answer an
//! administrator, and a new leader knows at once which sites are live.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pessimist_ledger::{Site, SiteActivity, SiteProgress, TaskId, decode_value, encode_value};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::SiteReport;
use pessimist_types::{SiteHealth, SiteId};
use serde::{Deserialize, Serialize};

/// The number of returns to an earlier instance ID that shows duplicate agents. After a restart, a delayed heartbeat of
/// the previous agent causes up to two.
const MIN_DUPLICATE_RETURN_COUNT: u32 = 3;
/// How long a return to an earlier instance ID counts. An agent polls at least every 10 s.
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(60);
/// The number of recent instance IDs that are kept for each site.
const MAX_INSTANCE_COUNT: usize = 8;
/// The size of the healths after which a `HeartbeatPage` ends. A usual health has 500 bytes, and compresses well.
const PAGE_BYTES: usize = 1 << 20;
const COMPRESSION_LEVEL: i32 = 1;

/// A `SiteHealth` as JSON of bounded size. Every replica stores each heartbeat, but few are ever read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedHealth(String);

impl EncodedHealth {
    pub fn from_health(mut health: SiteHealth) -> Self {
        health.truncate_texts();
        Self(serde_json::to_string(&health).expect("a health has only string keys"))
    }

    fn decode_health(&self) -> Option<SiteHealth> {
        serde_json::from_str(&self.0).ok()
    }
}

/// A heartbeat in transit between nodes. It holds an age, so clock skew does not matter.
#[derive(Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub site: SiteId,
    pub task: TaskId,
    pub age_ms: u64,
    pub progress: Option<SiteProgress>,
    pub health: EncodedHealth,
    pub instance_id: Option<u32>,
}

/// A position among the heartbeats that sites have sent to one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeartbeatCursor {
    process_id: u64,
    sequence_number: u64,
}

/// The last heartbeats of some sites, in the order of their arrival.
#[derive(Debug, Serialize, Deserialize)]
pub struct HeartbeatPage {
    pub heartbeats: Vec<Heartbeat>,
    pub next_cursor: HeartbeatCursor,
    pub has_more: bool,
}

impl HeartbeatPage {
    pub fn to_bytes(&self) -> io::Result<Vec<u8>> {
        zstd::bulk::compress(&encode_value(self), COMPRESSION_LEVEL)
    }

    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        decode_value(&zstd::decode_all(bytes)?).map_err(io::Error::other)
    }
}

pub struct Heartbeats {
    /// A random number. Sequence numbers start again when the node restarts.
    process_id: u64,
    table: Mutex<Table>,
    /// The planner's own copy, so that no poll waits for its scan of the fleet.
    planner_activity: Mutex<BTreeMap<SiteId, SiteActivity>>,
}

#[derive(Default)]
struct Table {
    /// What `planner_activity` lacks.
    new_activity: HashMap<SiteId, SiteActivity>,
    direct_count: u64,
    /// The sites whose last heartbeat was sent to this node, by its sequence number.
    direct_sites: BTreeMap<u64, SiteId>,
    details: HashMap<SiteId, Detail>,
}

struct Detail {
    task: TaskId,
    seen_at: Instant,
    activity: SiteActivity,
    source: Source,
    health: EncodedHealth,
    instances: InstanceHistory,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The heartbeats that sites send to this node are numbered from 1.
    Site {
        sequence_number: u64,
    },
    Node {
        process_id: u64,
    },
}

/// Tells a restart, after which the previous instance never returns, from agents that run at the same time.
#[derive(Default)]
struct InstanceHistory {
    /// The most recent is first.
    instance_ids: Vec<u32>,
    return_count: u32,
    returned_at: Option<Instant>,
}

impl InstanceHistory {
    fn record_instance(&mut self, instance_id: Option<u32>, now: Instant) {
        // A site's audit polls without an ID.
        let Some(instance_id) = instance_id else { return };
        if self.instance_ids.iter().skip(1).any(|known| *known == instance_id) {
            (self.return_count, self.returned_at) = (self.count_recent_returns(now).saturating_add(1), Some(now));
        }
        self.instance_ids.retain(|known| *known != instance_id);
        self.instance_ids.insert(0, instance_id);
        self.instance_ids.truncate(MAX_INSTANCE_COUNT);
    }

    fn count_recent_returns(&self, now: Instant) -> u32 {
        if self.returned_at.is_some_and(|time| now - time < DUPLICATE_TIMEOUT) { self.return_count } else { 0 }
    }

    fn has_duplicates(&self, now: Instant) -> bool {
        self.count_recent_returns(now) >= MIN_DUPLICATE_RETURN_COUNT
    }
}

impl Table {
    /// Records `heartbeat`, whose age counts back from `reference_time`, unless a newer one is known.
    fn insert_heartbeat(&mut self, heartbeat: Heartbeat, source: Source, reference_time: Instant) {
        let Heartbeat { site, task, age_ms, progress, health, instance_id } = heartbeat;
        let Some(seen_at) = reference_time.checked_sub(Duration::from_millis(age_ms)) else { return };
        // One node's heartbeats arrive in order, although a delayed request makes them seem older.
        if self.details.get(&site).is_some_and(|detail| detail.seen_at > seen_at && detail.source != source) {
            return;
        }
        let seen_at_ms = get_now_ms().saturating_sub(seen_at.elapsed().as_millis() as u64);
        let activity = SiteActivity { seen_at_ms, progress };
        self.new_activity.insert(site.clone(), activity);
        let previous = self.details.remove(&site);
        if let Some(Detail { source: Source::Site { sequence_number }, .. }) = &previous {
            self.direct_sites.remove(sequence_number);
        }
        if let Source::Site { sequence_number } = source {
            self.direct_sites.insert(sequence_number, site.clone());
        }
        let mut instances = previous.map(|detail| detail.instances).unwrap_or_default();
        instances.record_instance(instance_id, seen_at);
        self.details.insert(site, Detail { task, seen_at, activity, source, health, instances });
    }
}

impl Default for Heartbeats {
    fn default() -> Self {
        Self { process_id: rand::random(), table: Mutex::default(), planner_activity: Mutex::default() }
    }
}

impl Heartbeats {
    /// Records a heartbeat that a site has sent to this node.
    pub fn record_heartbeat(&self, heartbeat: Heartbeat) {
        let mut table = self.table.lock();
        table.direct_count += 1;
        let source = Source::Site { sequence_number: table.direct_count };
        table.insert_heartbeat(heartbeat, source, Instant::now());
    }

    /// Records another node's page. The ages count back from `requested_at`, so that a slow transfer never makes a
    /// heartbeat seem newer than it is.
    pub fn record_page(&self, page: HeartbeatPage, requested_at: Instant) {
        let (mut table, source) = (self.table.lock(), Source::Node { process_id: page.next_cursor.process_id });
        page.heartbeats.into_iter().for_each(|heartbeat| table.insert_heartbeat(heartbeat, source, requested_at));
    }

    /// Returns the first heartbeats that sites sent to this node after `cursor`.
    pub fn read_page(&self, cursor: HeartbeatCursor) -> HeartbeatPage {
        let (table, process_id) = (self.table.lock(), self.process_id);
        let mut sequence_number = if cursor.process_id == process_id { cursor.sequence_number } else { 0 };
        let mut sites = table.direct_sites.range(sequence_number.saturating_add(1)..);
        let mut heartbeats = Vec::new();
        let mut size_bytes = 0;
        while size_bytes < PAGE_BYTES
            && let Some((&number, site)) = sites.next()
        {
            let detail = &table.details[site];
            size_bytes += detail.health.0.len();
            heartbeats.push(Heartbeat {
                site: site.clone(),
                task: detail.task,
                age_ms: detail.seen_at.elapsed().as_millis() as u64,
                progress: detail.activity.progress,
                health: detail.health.clone(),
                instance_id: detail.instances.instance_ids.first().copied(),
            });
            sequence_number = number;
        }
        let next_cursor = HeartbeatCursor { process_id, sequence_number };
        HeartbeatPage { heartbeats, next_cursor, has_more: sites.next().is_some() }
    }

    pub fn read_activity<T>(&self, read: impl FnOnce(&BTreeMap<SiteId, SiteActivity>) -> T) -> T {
        let mut activity = self.planner_activity.lock();
        let new_activity = std::mem::take(&mut self.table.lock().new_activity);
        activity.extend(new_activity);
        read(&activity)
    }

    /// Counts the sites of `task` that were seen within `max_age`.
    pub fn count_live_sites(&self, task: TaskId, max_age: Duration) -> u32 {
        let (table, now) = (self.table.lock(), Instant::now());
        table.details.values().filter(|detail| detail.task == task && now - detail.seen_at <= max_age).count() as u32
    }

    pub fn create_report(&self, site: Site) -> SiteReport {
        let copy_detail = |detail: &Detail| {
            ((detail.activity, detail.health.clone()), detail.instances.has_duplicates(Instant::now()))
        };
        let (heartbeat, has_duplicate_agents) = self.table.lock().details.get(&site.id).map(copy_detail).unzip();
        let (activity, health) = heartbeat.unzip();
        SiteReport {
            seen_at_ms: activity.map(|activity| activity.seen_at_ms),
            progress: activity.and_then(|activity| activity.progress),
            health: health.and_then(|health| health.decode_health()),
            has_duplicate_agents: has_duplicate_agents == Some(true),
            site,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_heartbeat(site: &str, age_ms: u64, problem: &str) -> Heartbeat {
        let health = SiteHealth { problem: Some(problem.to_owned()), ..SiteHealth::default() };
        Heartbeat {
            site: site.parse().unwrap(),
            task: TaskId::FIRST,
            age_ms,
            progress: None,
            health: EncodedHealth::from_health(health),
            instance_id: None,
        }
    }

    fn read_problem(health: &EncodedHealth) -> String {
        health.decode_health().unwrap().problem.unwrap()
    }

    fn list_sites(page: &HeartbeatPage) -> Vec<&str> {
        page.heartbeats.iter().map(|heartbeat| heartbeat.site.as_str()).collect()
    }

    #[test]
    fn forwarded_heartbeat_has_a_bounded_size() {
        let (text, hash) = ("€".repeat(10_000), pessimist_types::Hash::default());
        let rise = json!({"constraint": text, "baseline_percent": 0, "recent_percent": 1});
        let savings = json!({
            "percent": {"mean": 0, "lower": 0, "upper": 0},
            "standard_error_percent": 0, "baseline_block_count": 0, "trial_days": 0,
            "quantities": vec![json!({"name": text, "unit": text, "months": []}); 100],
        });
        for (field, value) in [
            ("violation_rises", json!(vec![rise; 1000])),
            ("task_checks", json!(vec![json!({"bundle": hash, "problem": text}); 1000])),
            ("measured_savings", savings),
            ("agent_version", json!(text)),
        ] {
            let (heartbeats, health) = (Heartbeats::default(), serde_json::from_value(json!({field: value})).unwrap());
            let health = EncodedHealth::from_health(health);
            heartbeats.record_heartbeat(Heartbeat { health, ..create_heartbeat("a", 0, "") });
            let page = heartbeats.read_page(HeartbeatCursor::default());
            assert_eq!(list_sites(&page), ["a"]);
            assert!(encode_value(&page).len() < 10_000, "{field}");
        }
    }

    #[test]
    fn backlog_drains_in_bounded_pages_also_after_a_restart_of_the_source() {
        let (receiver, mut cursor) = (Heartbeats::default(), HeartbeatCursor::default());
        for (prefix, expected_count) in [("a", 2500), ("b", 5000)] {
            let source = Heartbeats::default();
            (0..7500).for_each(|index| {
                source.record_heartbeat(create_heartbeat(&format!("{prefix}{}", index % 2500), 0, &"x".repeat(1000)))
            });
            for page_number in 1..=4 {
                let page = HeartbeatPage::from_bytes(&source.read_page(cursor).to_bytes().unwrap()).unwrap();
                assert!(encode_value(&page).len() <= PAGE_BYTES + PAGE_BYTES / 16);
                assert_eq!(page.has_more, page_number < 4);
                cursor = page.next_cursor;
                receiver.record_page(page, Instant::now());
            }
            assert_eq!(receiver.count_live_sites(TaskId::FIRST, Duration::MAX), expected_count);
        }
    }

    #[test]
    fn slow_transfer_neither_refreshes_a_heartbeat_nor_reorders_those_of_one_node() {
        let (source, receiver) = (Heartbeats::default(), Heartbeats::default());
        for (problem, delay) in [("first", Duration::ZERO), ("second", Duration::from_secs(20))] {
            source.record_heartbeat(create_heartbeat("a", 0, problem));
            receiver.record_page(source.read_page(HeartbeatCursor::default()), Instant::now() - delay);
        }
        assert_eq!(receiver.count_live_sites(TaskId::FIRST, Duration::from_secs(19)), 0);
        assert_eq!(read_problem(&receiver.table.lock().details.values().next().unwrap().health), "second");
    }

    #[test]
    fn encoded_page_keeps_the_progress_and_a_truncated_one_is_an_error() {
        let source = Heartbeats::default();
        let progress =
            SiteProgress { round: 2, base_version: 1, elapsed_ms: 3, remaining_ms: None, upload_count: None };
        let progresses =
            [None, Some(progress), Some(SiteProgress { remaining_ms: Some(4), upload_count: Some(5), ..progress })];
        for (site, progress) in ["a", "b", "c"].into_iter().zip(progresses) {
            source.record_heartbeat(Heartbeat { progress, ..create_heartbeat(site, 0, site) });
        }
        let bytes = source.read_page(HeartbeatCursor::default()).to_bytes().unwrap();
        let heartbeats = HeartbeatPage::from_bytes(&bytes).unwrap().heartbeats;
        assert_eq!(Vec::from_iter(heartbeats.iter().map(|heartbeat| heartbeat.progress)), progresses);
        assert_eq!(read_problem(&heartbeats[2].health), "c");
        assert!((0..bytes.len()).all(|length| HeartbeatPage::from_bytes(&bytes[..length]).is_err()));
    }

    #[test]
    fn only_alternating_instances_are_duplicates() {
        for (instance_ids, expected) in [
            (&[1, 1, 2, 2, 3, 4, 5, 5][..], false),
            (&[1, 2, 1, 2, 2], false),
            (&[1, 2, 1, 2, 1], true),
            (&[1, 2, 3, 1, 2, 3], true),
        ] {
            let (mut history, now) = (InstanceHistory::default(), Instant::now());
            instance_ids.iter().for_each(|id| history.record_instance(Some(*id), now));
            assert_eq!(history.has_duplicates(now), expected, "{instance_ids:?}");
            assert!(!history.has_duplicates(now + DUPLICATE_TIMEOUT));
        }
    }

    #[test]
    fn only_the_newest_direct_heartbeats_are_forwarded() {
        let (heartbeats, other_node) = (Heartbeats::default(), Heartbeats::default());
        heartbeats.record_heartbeat(create_heartbeat("a", 0, &"€".repeat(1000)));
        heartbeats.record_heartbeat(create_heartbeat("b", 10_000, "replaced"));
        other_node.record_heartbeat(create_heartbeat("a", 10_000, "older"));
        other_node.record_heartbeat(create_heartbeat("b", 0, "relayed"));
        heartbeats.record_page(other_node.read_page(HeartbeatCursor::default()), Instant::now());

        let page = heartbeats.read_page(HeartbeatCursor::default());
        assert_eq!(list_sites(&page), ["a"]);
        assert_eq!(read_problem(&page.heartbeats[0].health), "€".repeat(333));
        assert!(heartbeats.read_page(page.next_cursor).heartbeats.is_empty());
        assert_eq!(heartbeats.count_live_sites(TaskId::FIRST, Duration::from_secs(1800)), 2);
    }
}
