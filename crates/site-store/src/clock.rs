//! The site's two clocks: Unix time for records, and the time since boot for the lease.

use std::fs;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

pub(crate) fn read_unix_time_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond().max(0) as u64
}

/// A time on `CLOCK_BOOTTIME`, which nobody can set, and which also advances during a suspension.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BootTime {
    /// Identifies the boot, so that even a `/dev/shm` on a disk cannot keep a lease across a reboot.
    boot_id: String,
    uptime_ms: i64,
}

impl BootTime {
    pub fn read_now() -> Self {
        let boot_id = fs::read_to_string(BOOT_ID_PATH).unwrap_or_default();
        Self {
            boot_id,
            uptime_ms: Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default().as_millis() as i64,
        }
    }

    pub(crate) fn get_uptime_ms(&self) -> i64 {
        self.uptime_ms
    }

    /// Returns `None` for a time of another boot.
    pub(crate) fn measure_age(&self) -> Option<Duration> {
        let now = Self::read_now();
        let age_ms = u64::try_from(now.uptime_ms.saturating_sub(self.uptime_ms)).ok();
        age_ms.filter(|_| now.boot_id == self.boot_id).map(Duration::from_millis)
    }
}

#[cfg(test)]
impl BootTime {
    pub(crate) fn subtract_hours(self, hours: i64) -> Self {
        Self { uptime_ms: self.uptime_ms - hours * 3_600_000, ..self }
    }

    pub(crate) fn with_other_boot(self) -> Self {
        Self { boot_id: "other".into(), ..self }
    }
}
