//! Keeps the first proposal from a site's log, so that a fault in later rows cannot relax a contract.

use std::collections::BTreeMap;
use std::io;

use pessimist_files::{read_versioned, write_versioned};
use serde::{Deserialize, Serialize};

use crate::{ImportReport, PlantConfig, Signals, Task};

const FORMAT_VERSION: u32 = 1;
/// The shortest log whose proposals are stored. A shorter one does not show the idle periods at weekends.
const MIN_LOG_SECONDS: f64 = 7.0 * 86_400.0;

#[derive(Default, Serialize, Deserialize)]
struct StoredProposals {
    /// The site's settings from which all proposals were made. Others give other readings.
    settings: serde_json::Value,
    /// The proposed contracts, by the task's hash.
    tasks: BTreeMap<String, Signals>,
    /// [`ImportReport::rest_timestamps`], by the task's hash.
    #[serde(default)]
    rest_timestamps: BTreeMap<String, BTreeMap<String, Vec<Option<i64>>>>,
    /// [`ImportReport::counter_readings`], by the task's hash.
    #[serde(default)]
    counter_readings: BTreeMap<String, BTreeMap<String, Vec<(i64, f64)>>>,
}

/// The rows from which the stored contracts of a task were proposed.
#[derive(Clone, Default)]
pub(crate) struct ContractEvidence {
    pub rest_timestamps: BTreeMap<String, Vec<Option<i64>>>,
    pub counter_readings: BTreeMap<String, Vec<(i64, f64)>>,
}

impl PlantConfig {
    /// An unreadable file counts as empty, since the log can propose its contents again.
    fn load_proposals(&self) -> StoredProposals {
        let settings = serde_json::json!([&self.format, &self.equipment_changed]);
        let read_file = |path: &std::path::PathBuf| read_versioned(path, 1..=FORMAT_VERSION).ok().flatten();
        let stored = self.signals_path.as_ref().and_then(read_file);
        let stored = stored.filter(|stored: &StoredProposals| stored.settings == settings);
        stored.unwrap_or(StoredProposals { settings, ..StoredProposals::default() })
    }

    pub(crate) fn load_signals(&self, task: &Task) -> (Signals, ContractEvidence) {
        if self.signals_path.is_none() {
            return Default::default();
        }
        let (mut stored, hash) = (self.load_proposals(), task.compute_hash());
        let evidence = ContractEvidence {
            rest_timestamps: stored.rest_timestamps.remove(&hash).unwrap_or_default(),
            counter_readings: stored.counter_readings.remove(&hash).unwrap_or_default(),
        };
        (stored.tasks.remove(&hash).unwrap_or_default(), evidence)
    }

    /// Adds the proposal of `report` to the file at `signals_path`. A sensor that has shown no limit yet stays open.
    pub fn store_signals(&self, task: &Task, report: &ImportReport) -> io::Result<()> {
        let is_long = report.transition_count as f64 * task.step_seconds >= MIN_LOG_SECONDS;
        let Some(path) = self.signals_path.as_ref().filter(|_| is_long) else { return Ok(()) };
        let (mut stored, mut proposal) = (self.load_proposals(), report.proposed_signals.clone());
        for contract in proposal.columns.values_mut().filter(|contract| contract.max_constant_seconds.is_none()) {
            (contract.kind, contract.rests_at) = (None, None);
        }
        let earlier = serde_json::json!(stored);
        stored.rest_timestamps.insert(task.compute_hash(), report.rest_timestamps.clone());
        stored.counter_readings.insert(task.compute_hash(), report.counter_readings.clone());
        stored.tasks.insert(task.compute_hash(), proposal);
        if serde_json::json!(stored) == earlier { Ok(()) } else { write_versioned(path, FORMAT_VERSION, &stored) }
    }
}
