//! The last heartbeat of each site.
//!
//! Heartbeats are not in the ledger. Nodes exchange them with their pings, so every node can answer an operator, and
//! a new leader knows at once which sites are live.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pessimist_ledger::{Site, SiteActivity, SiteId, SiteProgress};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{SiteHealth, SiteReport};
use serde::{Deserialize, Serialize};

/// Longer text from a site is cut, which bounds the table's memory.
const MAX_TEXT_BYTES: usize = 1000;

/// A heartbeat in transit between nodes. It holds an age, so clock skew does not matter.
#[derive(Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub site: SiteId,
    pub age_ms: u64,
    pub progress: Option<SiteProgress>,
    pub health: SiteHealth,
}

#[derive(Default)]
pub struct Heartbeats(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// The planner's input.
    activity: BTreeMap<SiteId, SiteActivity>,
    details: BTreeMap<SiteId, Detail>,
}

struct Detail {
    seen_at: Instant,
    /// True if the site sent the heartbeat to this node.
    is_direct: bool,
    health: SiteHealth,
}

impl Heartbeats {
    /// Records `heartbeat`, unless a newer one is known.
    pub fn record_heartbeat(&self, heartbeat: Heartbeat, is_direct: bool) {
        let Heartbeat { site, age_ms, progress, mut health } = heartbeat;
        for text in health.problem.iter_mut().chain([&mut health.agent_version]) {
            *text = text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned();
        }
        let mut table = self.0.lock();
        let Some(seen_at) = Instant::now().checked_sub(Duration::from_millis(age_ms)) else { return };
        if table.details.get(&site).is_none_or(|detail| detail.seen_at <= seen_at) {
            let seen_at_ms = get_now_ms().saturating_sub(age_ms);
            table.activity.insert(site.clone(), SiteActivity { seen_at_ms, progress });
            table.details.insert(site, Detail { seen_at, is_direct, health });
        }
    }

    /// Returns the heartbeats that sites sent to this node within `max_age`.
    pub fn list_direct_heartbeats(&self, max_age: Duration) -> Vec<Heartbeat> {
        let (table, now) = (self.0.lock(), Instant::now());
        let recent = table.details.iter().filter(|(_, detail)| detail.is_direct && now - detail.seen_at <= max_age);
        recent
            .map(|(site, detail)| Heartbeat {
                site: site.clone(),
                age_ms: (now - detail.seen_at).as_millis() as u64,
                progress: table.activity[site].progress,
                health: detail.health.clone(),
            })
            .collect()
    }

    pub fn read_activity<T>(&self, read: impl FnOnce(&BTreeMap<SiteId, SiteActivity>) -> T) -> T {
        read(&self.0.lock().activity)
    }

    /// Counts the sites that were seen within `max_age`.
    pub fn count_live_sites(&self, max_age: Duration) -> u32 {
        let (table, now) = (self.0.lock(), Instant::now());
        table.details.values().filter(|detail| now - detail.seen_at <= max_age).count() as u32
    }

    pub fn create_report(&self, site: Site) -> SiteReport {
        let table = self.0.lock();
        let activity = table.activity.get(&site.id);
        SiteReport {
            seen_at_ms: activity.map(|activity| activity.seen_at_ms),
            progress: activity.and_then(|activity| activity.progress),
            health: table.details.get(&site.id).map(|detail| detail.health.clone()),
            site,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_heartbeat(site: &str, age_ms: u64, problem: &str) -> Heartbeat {
        let health = SiteHealth { problem: Some(problem.to_owned()), ..SiteHealth::default() };
        Heartbeat { site: site.parse().unwrap(), age_ms, progress: None, health }
    }

    #[test]
    fn only_the_newest_direct_heartbeats_are_forwarded() {
        let heartbeats = Heartbeats::default();
        heartbeats.record_heartbeat(create_heartbeat("a", 0, &"€".repeat(1000)), true);
        heartbeats.record_heartbeat(create_heartbeat("a", 3_600_000, "older"), false);
        heartbeats.record_heartbeat(create_heartbeat("b", 0, "relayed"), false);
        heartbeats.record_heartbeat(create_heartbeat("c", 3_600_000, "silent"), true);

        let forwarded = heartbeats.list_direct_heartbeats(Duration::from_secs(1800));
        assert_eq!(forwarded.len(), 1);
        assert_eq!(forwarded[0].health.problem, Some("€".repeat(333)));
        assert_eq!(heartbeats.count_live_sites(Duration::from_secs(1800)), 2);
    }
}
