//! A pilot's evidence on a candidate. The live process records it step by step, so neither a stopped agent nor a lost
//! link can hide a budget that has refilled since.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use pessimist_files::PUBLIC_MODE;
use pessimist_supervisor::{Advisor, FALLBACK_STEP_COUNT, LatestStep};
use pessimist_types::{CandidateUsage, PlantMode, Release, ViolationRise};
use serde::{Deserialize, Serialize};

use crate::policy_directory::PolicyDirectory;
use crate::records::{PolicyRecord, read_record, write_record};
use crate::warning_limiter::WarningLimiter;

/// The modes in which a setpoint can reach the plant.
const ACTING_MODES: [PlantMode; 2] = [PlantMode::Control, PlantMode::Advice];
/// The consecutive short attempts that raise an alarm. The fallbacks after them keep the loss below every budget.
const MAX_SHORT_ATTEMPT_COUNT: usize = 8;
const SHORT_ATTEMPTS_ALARM: &str = "a sudden loss has ended each recent attempt to use the candidate";

/// An attempt is the steps with setpoints between two sudden losses of one series. It is short if a fallback lasts
/// longer. Violated and unreadable constraints end no attempt, since their own allowances are charged in full.
#[derive(Default)]
struct Attempts {
    step_count: usize,
    short_count: usize,
    /// The latest step that `step_count` includes. A feed may have several rows in it.
    counted_index: Option<i64>,
}

impl Attempts {
    fn add_step(&mut self, has_setpoints: bool, step: LatestStep) {
        if step.has_loss_fallback {
            self.short_count += usize::from((1..FALLBACK_STEP_COUNT).contains(&std::mem::take(&mut self.step_count)));
        } else if has_setpoints && self.counted_index.replace(step.index) != Some(step.index) {
            self.step_count += step.covered_step_count;
            if self.step_count >= FALLBACK_STEP_COUNT {
                self.short_count = 0;
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct UsageRecord {
    release: Release,
    control_seconds: f64,
    /// The first budget that was exhausted after the candidate had acted, or `SHORT_ATTEMPTS_ALARM`.
    spent_budget: Option<String>,
    /// Another loop's budget has been exhausted since before the candidate acted.
    has_earlier_pause: bool,
    /// What the log showed before the candidate acted.
    earlier_rises: Vec<ViolationRise>,
}

fn get_record_path(policy_path: &Path, mode: PlantMode) -> PathBuf {
    policy_path.with_extension(format!("candidate-{}.json", mode.as_str()))
}

/// Returns `None` unless `release` has acted in `mode`.
fn load_usage(policy_path: &Path, mode: PlantMode, release: Release) -> Result<Option<UsageRecord>> {
    Ok(read_record::<UsageRecord>(&get_record_path(policy_path, mode))?.filter(|record| record.release == release))
}

pub struct UsageRecorder {
    policy_path: PathBuf,
    mode: PlantMode,
    /// The candidate that gave the current step its setpoints.
    acting_release: Option<Release>,
    /// The current record, which is ahead of its file after a failed write.
    record: Option<UsageRecord>,
    /// Those of `record`'s release since this process began, by series.
    attempts: BTreeMap<String, Attempts>,
    warnings: WarningLimiter,
}

impl UsageRecorder {
    pub fn new(policy_path: &Path, mode: PlantMode) -> Self {
        let (attempts, warnings) = Default::default();
        Self { policy_path: policy_path.into(), mode, acting_release: None, record: None, attempts, warnings }
    }

    /// Follows each decision of `advisor`. The previous step had its setpoints in force for `control_seconds`.
    pub fn record_step(&mut self, advisor: &Advisor, has_setpoints: bool, control_seconds: f64) {
        let pause_reason = || advisor.get_supervisor_state().get_pause_reason();
        let step = advisor.get_supervisor_state().get_latest_step();
        if let Err(error) = self.update_record(pause_reason, step, has_setpoints, control_seconds) {
            self.warnings.log_warning(error.context("cannot record the use of the candidate"));
        }
    }

    fn update_record(
        &mut self,
        get_pause_reason: impl Fn() -> Option<&'static str>,
        step: Option<LatestStep>,
        has_setpoints: bool,
        control_seconds: f64,
    ) -> Result<()> {
        let previous_release = self.acting_release.take();
        let directory = self.policy_path.parent().filter(|_| ACTING_MODES.contains(&self.mode));
        let installed = directory.and_then(|path| PolicyDirectory(path.into()).read_valid_record());
        let Some(PolicyRecord { release, violation_rises, .. }) = installed.filter(|record| record.release.is_staged)
        else {
            return Ok(());
        };
        self.acting_release = has_setpoints.then_some(release);
        let (stored, pause_reason) = (load_usage(&self.policy_path, self.mode, release)?, get_pause_reason());
        let create_record = || UsageRecord {
            release,
            has_earlier_pause: true,
            earlier_rises: violation_rises,
            ..UsageRecord::default()
        };
        if self.record.as_ref().is_none_or(|record| record.release != release) {
            self.record = stored.clone().or_else(|| has_setpoints.then(create_record));
            self.attempts.clear();
        }
        let Some(record) = &mut self.record else { return Ok(()) };
        record.has_earlier_pause &= pause_reason.is_some();
        if !record.has_earlier_pause && record.spent_budget.is_none() {
            record.spent_budget = pause_reason.map(String::from);
        }
        if let Some(step) = step {
            let attempts = self.attempts.entry(step.series.into()).or_default();
            attempts.add_step(has_setpoints, step);
            if attempts.short_count >= MAX_SHORT_ATTEMPT_COUNT {
                record.spent_budget.get_or_insert_with(|| SHORT_ATTEMPTS_ALARM.into());
            }
        }
        // A step that a sudden loss or a violation has followed is no evidence for the candidate.
        if has_setpoints && previous_release == Some(release) {
            record.control_seconds += control_seconds;
        }
        if stored.as_ref() == Some(record) {
            return Ok(());
        }
        write_record(&get_record_path(&self.policy_path, self.mode), record, PUBLIC_MODE)
    }
}

/// Returns the evidence on `latest`, if that is a candidate.
pub fn read_candidate_usage(policy_path: &Path, latest: &PolicyRecord) -> Result<Option<CandidateUsage>> {
    let Some(release) = Some(latest.release).filter(|release| release.is_staged) else { return Ok(None) };
    let mut usage =
        CandidateUsage { release: release.release, version_hash: release.hash, ..CandidateUsage::default() };
    for mode in ACTING_MODES {
        let Some(record) = load_usage(policy_path, mode, release)? else { continue };
        let is_new = |rise: &&ViolationRise| {
            let is_covered = |earlier: &ViolationRise| {
                earlier.constraint == rise.constraint && earlier.recent_percent >= rise.recent_percent
            };
            !record.earlier_rises.iter().any(is_covered)
        };
        let rise = latest.violation_rises.iter().find(is_new).map(
            |ViolationRise { constraint, baseline_percent, recent_percent }| {
                format!("the violations of {constraint} rose from {baseline_percent:.1}% to {recent_percent:.1}%")
            },
        );
        usage.control_seconds += record.control_seconds as u64;
        usage.alarm = usage.alarm.or(record.spent_budget).or(rise);
    }
    Ok(Some(usage))
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXHAUSTED: Option<&str> = Some("the loss budget is spent");

    fn install_candidate(directory: &Path, number: u64, rise_percent: Option<f64>) -> PolicyRecord {
        let create_rise =
            |recent_percent| ViolationRise { constraint: "flow".into(), baseline_percent: 0.0, recent_percent };
        let record = PolicyRecord {
            release: Release { release: number, is_staged: true, ..Release::default() },
            violation_rises: Vec::from_iter(rise_percent.map(create_rise)),
            ..PolicyRecord::default()
        };
        PolicyDirectory(directory.into()).write_policy(&record, None).unwrap();
        record
    }

    #[test]
    fn only_consecutive_short_attempts_of_one_candidate_in_one_series_raise_an_alarm() {
        // Each attempt has a candidate, a series and a length.
        let short = [(1, "a", 1); 4];
        for (attempts, expected) in [
            ([&short[..], &short].concat(), true),
            ([&short[..], &short[1..]].concat(), false),
            ([&short[..], &[(1, "a", FALLBACK_STEP_COUNT)], &short].concat(), false),
            ([&short[..], &[(1, "b", FALLBACK_STEP_COUNT)], &short].concat(), true),
            ([short, [(1, "b", 1); 4]].concat(), false),
            ([short, [(2, "a", 1); 4]].concat(), false),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let policy_path = directory.path().join("policy.onnx");
            let (mut recorder, mut has_alarm) = (UsageRecorder::new(&policy_path, PlantMode::Control), false);
            let mut index = 0;
            for &(number, series, step_count) in &attempts {
                let latest = install_candidate(directory.path(), number, None);
                for is_fallback in (0..step_count + 2).map(|index| index >= step_count) {
                    index += 1;
                    let step = LatestStep { series, index, covered_step_count: 1, has_loss_fallback: is_fallback };
                    recorder.update_record(|| None, Some(step), !is_fallback, 300.0).unwrap();
                }
                has_alarm = read_candidate_usage(&policy_path, &latest).unwrap().unwrap().alarm.is_some();
            }
            assert_eq!(has_alarm, expected, "{attempts:?}");
        }
    }

    #[test]
    fn the_length_of_an_attempt_is_in_steps_at_any_row_rate() {
        // The steps of an attempt's rows, the steps that each covers, and the expected short attempts.
        for (indexes, covered_step_count, expected) in [(&[0; 15][..], 1, 1), (&[0, 6], 6, 0), (&[0], 6, 1)] {
            let mut attempts = Attempts::default();
            let step = LatestStep { series: "", index: 20, covered_step_count, has_loss_fallback: false };
            indexes.iter().for_each(|&index| attempts.add_step(true, LatestStep { index, ..step }));
            attempts.add_step(false, LatestStep { has_loss_fallback: true, ..step });
            assert_eq!(attempts.short_count, expected, "{indexes:?}");
        }
    }

    #[test]
    fn only_what_follows_the_first_step_of_a_candidate_counts() {
        let directory = tempfile::tempdir().unwrap();
        let policy_path = directory.path().join("policy.onnx");
        let mut recorder = UsageRecorder::new(&policy_path, PlantMode::Control);
        // The installed candidate, its rise, the pause, whether the step has setpoints, and the expected seconds and
        // alarm.
        for (number, rise_percent, pause_reason, has_setpoints, expected) in [
            (1, Some(3.0), EXHAUSTED, false, (0, false)),
            (1, Some(3.0), None, true, (0, false)),
            (1, Some(2.0), None, true, (300, false)),
            (1, Some(4.0), None, false, (300, true)),
            (1, None, None, true, (300, false)),
            (2, None, EXHAUSTED, true, (0, false)),
            (2, None, None, true, (300, false)),
            (2, None, EXHAUSTED, false, (300, true)),
            (2, None, None, false, (300, true)),
        ] {
            let latest = install_candidate(directory.path(), number, rise_percent);
            recorder.update_record(|| pause_reason, None, has_setpoints, 300.0).unwrap();
            // Only the file survives a restart.
            recorder.record = None;
            let usage = read_candidate_usage(&policy_path, &latest).unwrap().unwrap();
            assert_eq!((usage.control_seconds, usage.alarm.is_some()), expected, "{usage:?}");
        }
    }
}
