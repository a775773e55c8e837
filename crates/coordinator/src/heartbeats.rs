//! The last heartbeat of each site.
//!
//! Heartbeats are not in the ledger. Nodes exchange them with their pings, so every node can answer an administrator,
//! and a new leader knows at once which sites are live.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pessimist_ledger::{Site, SiteActivity, SiteProgress, TaskId};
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

/// A heartbeat in transit between nodes. It holds an age, so clock skew does not matter.
#[derive(Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub site: SiteId,
    pub task: TaskId,
    pub age_ms: u64,
    pub progress: Option<SiteProgress>,
    pub health: SiteHealth,
    pub instance_id: Option<u32>,
}

#[derive(Default)]
pub struct Heartbeats {
    table: Mutex<Table>,
    /// The planner's own copy, so that no poll waits for its scan of the fleet.
    planner_activity: Mutex<BTreeMap<SiteId, SiteActivity>>,
}

#[derive(Default)]
struct Table {
    /// What `planner_activity` lacks.
    new_activity: BTreeMap<SiteId, SiteActivity>,
    direct_count: u64,
    details: BTreeMap<SiteId, Detail>,
}

struct Detail {
    task: TaskId,
    seen_at: Instant,
    activity: SiteActivity,
    /// Numbers the heartbeats that sites sent to this node, from 1.
    sequence_number: Option<u64>,
    health: SiteHealth,
    instances: InstanceHistory,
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

impl Heartbeats {
    /// Records `heartbeat`, unless a newer one is known.
    pub fn record_heartbeat(&self, heartbeat: Heartbeat, is_direct: bool) {
        let Heartbeat { site, task, age_ms, progress, mut health, instance_id } = heartbeat;
        health.truncate_texts();
        let mut table = self.table.lock();
        let Some(seen_at) = Instant::now().checked_sub(Duration::from_millis(age_ms)) else { return };
        if table.details.get(&site).is_none_or(|detail| detail.seen_at <= seen_at) {
            let activity = SiteActivity { seen_at_ms: get_now_ms().saturating_sub(age_ms), progress };
            table.new_activity.insert(site.clone(), activity);
            table.direct_count += u64::from(is_direct);
            let sequence_number = is_direct.then_some(table.direct_count);
            let mut instances = table.details.remove(&site).map(|detail| detail.instances).unwrap_or_default();
            instances.record_instance(instance_id, seen_at);
            table.details.insert(site, Detail { task, seen_at, activity, sequence_number, health, instances });
        }
    }

    /// Returns the heartbeats that sites sent to this node within `max_age` and after `cursor`, and the next cursor.
    pub fn list_direct_heartbeats(&self, max_age: Duration, cursor: Option<u64>) -> (Vec<Heartbeat>, u64) {
        let (table, now) = (self.table.lock(), Instant::now());
        // A higher cursor is from before a restart of this node.
        let cursor = cursor.filter(|cursor| *cursor <= table.direct_count);
        if max_age.is_zero() || cursor == Some(table.direct_count) {
            return (Vec::new(), table.direct_count);
        }
        let recent = table
            .details
            .iter()
            .filter(|(_, detail)| detail.sequence_number > cursor && now - detail.seen_at <= max_age);
        let heartbeats = recent.map(|(site, detail)| Heartbeat {
            site: site.clone(),
            task: detail.task,
            age_ms: (now - detail.seen_at).as_millis() as u64,
            progress: detail.activity.progress,
            health: detail.health.clone(),
            instance_id: detail.instances.instance_ids.first().copied(),
        });
        (heartbeats.collect(), table.direct_count)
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
        let table = self.table.lock();
        let activity = table.details.get(&site.id).map(|detail| detail.activity);
        SiteReport {
            seen_at_ms: activity.map(|activity| activity.seen_at_ms),
            progress: activity.and_then(|activity| activity.progress),
            health: table.details.get(&site.id).map(|detail| detail.health.clone()),
            has_duplicate_agents: table
                .details
                .get(&site.id)
                .is_some_and(|detail| detail.instances.has_duplicates(Instant::now())),
            site,
        }
    }
}

#[cfg(test)]
mod tests {
    use pessimist_types::ViolationRise;

    use super::*;

    fn create_heartbeat(site: &str, age_ms: u64, problem: &str) -> Heartbeat {
        let health = SiteHealth { problem: Some(problem.to_owned()), ..SiteHealth::default() };
        Heartbeat {
            site: site.parse().unwrap(),
            task: TaskId::FIRST,
            age_ms,
            progress: None,
            health,
            instance_id: None,
        }
    }

    #[test]
    fn forwarded_heartbeat_has_a_bounded_size() {
        let mut heartbeat = create_heartbeat("a", 0, "");
        let rise = ViolationRise { constraint: "€".repeat(10_000), baseline_percent: 0.0, recent_percent: 1.0 };
        heartbeat.health.violation_rises = vec![rise; 1000];
        let heartbeats = Heartbeats::default();
        heartbeats.record_heartbeat(heartbeat, true);
        let (forwarded, _) = heartbeats.list_direct_heartbeats(Duration::from_secs(60), None);
        assert!(serde_json::to_vec(&forwarded[0].health).unwrap().len() < 10_000);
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
        let heartbeats = Heartbeats::default();
        heartbeats.record_heartbeat(create_heartbeat("a", 0, &"€".repeat(1000)), true);
        heartbeats.record_heartbeat(create_heartbeat("a", 3_600_000, "older"), false);
        heartbeats.record_heartbeat(create_heartbeat("b", 0, "relayed"), false);
        heartbeats.record_heartbeat(create_heartbeat("c", 3_600_000, "silent"), true);

        let list_heartbeats = |cursor| heartbeats.list_direct_heartbeats(Duration::from_secs(1800), cursor);
        let (forwarded, cursor) = list_heartbeats(None);
        assert_eq!([cursor, cursor + 1].map(|cursor| list_heartbeats(Some(cursor)).0.len()), [0, 1]);
        assert_eq!(forwarded.len(), 1);
        assert_eq!(forwarded[0].health.problem, Some("€".repeat(333)));
        assert_eq!(heartbeats.count_live_sites(TaskId::FIRST, Duration::from_secs(1800)), 2);
    }
}
