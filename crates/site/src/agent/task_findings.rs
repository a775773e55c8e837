//! The merge's last finding under each task. A merge under one task may lack another task's columns and effect signs.

use std::path::Path;

use pessimist_files::PUBLIC_MODE;
use serde::{Deserialize, Serialize};

use crate::records::{read_record, write_record};
use crate::site_policy::MergeDiagnosis;

const TASK_FINDINGS_FILE: &str = "task-findings.json";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct TaskFinding {
    task_hash: String,
    finding: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct TaskFindings {
    /// One for each task, with the most recently judged task last.
    entries: Vec<TaskFinding>,
    /// The round, version and finding of the last recorded diagnosis.
    last_diagnosis: (Option<u64>, Option<u64>, Option<String>),
}

impl TaskFindings {
    pub(super) fn read_file(data_directory: &Path) -> anyhow::Result<Self> {
        Ok(read_record(&data_directory.join(TASK_FINDINGS_FILE))?.unwrap_or_default())
    }

    pub(super) fn write_file(&self, data_directory: &Path) -> anyhow::Result<()> {
        write_record(&data_directory.join(TASK_FINDINGS_FILE), self, PUBLIC_MODE)
    }

    pub(super) fn has_finding_as_strict_as(&self, diagnosis: &MergeDiagnosis) -> bool {
        self.entries.iter().any(|entry| !diagnosis.is_stricter_than(entry.finding.as_deref()))
    }

    /// Does nothing if `task_hash` has an entry.
    pub(super) fn add_task(&mut self, task_hash: &str, finding: Option<String>) {
        if self.entries.iter().all(|entry| entry.task_hash != task_hash) {
            self.entries.push(TaskFinding { task_hash: task_hash.into(), finding });
        }
    }

    /// Ignores a repeated `diagnosis`: the cluster also reports it after a run of another task that did not judge the site.
    pub(super) fn record_diagnosis(&mut self, task_hash: &str, diagnosis: &MergeDiagnosis) {
        let key = (diagnosis.round, diagnosis.version, diagnosis.finding.clone());
        // Without a round, equal diagnoses may be about different uploads.
        if key != self.last_diagnosis || diagnosis.round.is_none() {
            self.entries.retain(|entry| entry.task_hash != task_hash);
            self.add_task(task_hash, diagnosis.finding.clone());
            self.last_diagnosis = key;
        }
    }

    /// Returns the strictest finding of `task_hash` and of the tasks judged after it, which may share a faulty column.
    pub(super) fn get_finding(&self, task_hash: &str) -> Option<String> {
        let mut strictest = MergeDiagnosis::default();
        for entry in self.entries.iter().skip_while(|entry| entry.task_hash != task_hash) {
            let candidate = MergeDiagnosis { finding: entry.finding.clone(), ..MergeDiagnosis::default() };
            if strictest.finding.is_none() || candidate.is_stricter_than(strictest.finding.as_deref()) {
                strictest = candidate;
            }
        }
        strictest.finding
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn findings_without_the_stored_fault_are_outdated() {
        let fault = MergeDiagnosis { finding: Some("wrong_unit".into()), ..MergeDiagnosis::default() };
        let mut findings = TaskFindings::default();
        findings.add_task("a", Some("low_variation".into()));
        assert!(findings.has_finding_as_strict_as(&MergeDiagnosis::default()));
        assert!(!findings.has_finding_as_strict_as(&fault));
        findings.record_diagnosis("b", &fault);
        assert!(findings.has_finding_as_strict_as(&fault));
    }
}
