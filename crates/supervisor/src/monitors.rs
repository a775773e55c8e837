//! What the supervisors of a plant have learned, as opposed to what their accounts have used. The file is a cache
//! beside the journal: without it, the trust regions start anew.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::Timestamp;
use pessimist_files::{inherit_owner, read_versioned, write_versioned};
use pessimist_import::SensorHistory;
use serde::{Deserialize, Serialize};

use crate::SupervisorState;
use crate::policy::PolicyOrigin;
use crate::settings::Settings;
use crate::supervisor::Supervisor;

const FORMAT_VERSION: u32 = 1;
/// Rows that are declined for this long are reported as a problem of the site.
const PROBLEM_HOURS: f64 = 12.0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Monitors {
    pub task_hash: String,
    pub equipment_changed: Option<Timestamp>,
    pub policy_origin: PolicyOrigin,
    pub sensor_history: SensorHistory,
    pub series: BTreeMap<String, SeriesMonitor>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SeriesMonitor {
    pub supervisor: Supervisor,
    /// For how long the rows of the running plant have been declined, and the sensor that the latest reason names.
    declined_hours: f64,
    declined_sensor: Option<String>,
}

impl SeriesMonitor {
    /// `reason` is why a step of the running plant was declined, if it was.
    pub fn record_decline(&mut self, settings: &Settings, reason: Option<&str>) {
        self.declined_hours = reason.map_or(0.0, |_| self.declined_hours + settings.steps_per_hour.recip());
        let first_word = reason.and_then(|reason| reason.split(' ').next());
        self.declined_sensor = settings.column_names.iter().find(|name| Some(name.as_str()) == first_word).cloned();
    }
}

impl Monitors {
    /// Takes those supervisors of `stored` that `is_selected` accepts, unless they ran under another task or other
    /// equipment.
    pub fn adopt_series(&mut self, stored: Self, is_selected: impl Fn(&str) -> bool) {
        if self.policy_origin == PolicyOrigin::default() {
            self.policy_origin = stored.policy_origin;
        }
        if (&stored.task_hash, stored.equipment_changed) == (&self.task_hash, self.equipment_changed) {
            for (name, mut monitor) in stored.series.into_iter().filter(|(name, _)| is_selected(name)) {
                if self.policy_origin.rolls_back(stored.policy_origin) {
                    monitor.supervisor.reset_region();
                }
                self.series.insert(name, monitor);
            }
        }
    }

    /// Adds what `stored` knows of stuck sensors, unless it ran under another task or other equipment.
    pub fn adopt_sensors(&mut self, stored: Self) {
        if (&stored.task_hash, stored.equipment_changed) == (&self.task_hash, self.equipment_changed) {
            for (name, monitor) in stored.series {
                self.series.entry(name).or_default().supervisor.adopt_sensors(monitor.supervisor);
            }
        }
    }

    fn get_path(policy_path: &Path) -> PathBuf {
        policy_path.with_extension("monitors.json")
    }

    /// Returns `None` unless the cache is readable and has a journal. A state file of format version 1 holds both.
    pub fn load_file(policy_path: &Path) -> Option<Self> {
        let journal_path = SupervisorState::get_path(policy_path);
        let read_file = |path: &Path| read_versioned(path, 1..=FORMAT_VERSION).ok().flatten();
        journal_path.exists().then(|| read_file(&journal_path).or_else(|| read_file(&Self::get_path(policy_path))))?
    }

    pub fn save_file(&self, policy_path: &Path) -> anyhow::Result<()> {
        let path = Self::get_path(policy_path);
        write_versioned(&path, FORMAT_VERSION, self)?;
        inherit_owner(&path).with_context(|| format!("cannot change the owner of {}", path.display()))
    }
}

/// Describes a lasting problem of the live advice with `policy_path`. The text has no reading, so it may be shared.
pub fn read_live_problem(policy_path: &Path) -> anyhow::Result<Option<String>> {
    // Shadow mode has its own files, and only the mode that ran last has a current problem.
    let shadow_path = SupervisorState::get_shadow_path(policy_path);
    let read_change_time =
        |path| std::fs::metadata(SupervisorState::get_path(path)).and_then(|file| file.modified()).ok();
    let is_shadow = read_change_time(&shadow_path) > read_change_time(policy_path);
    let policy_path = if is_shadow { &shadow_path } else { policy_path };
    // An unusable journal declines every row.
    SupervisorState::load_file(policy_path)?;
    let mut series = Monitors::load_file(policy_path).unwrap_or_default().series.into_values();
    Ok(series.find(|series| series.declined_hours >= PROBLEM_HOURS).map(|series| match series.declined_sensor {
        Some(name) => format!("live advice is declined because of the readings of {name}"),
        None => "live advice is declined; its output at the plant gives the reason".into(),
    }))
}
