//! The actions' mean effects in the site's uploads. A merge's diagnosis is about those, and the log may have changed since.

use std::path::Path;

use pessimist_files::PRIVATE_MODE;
use pessimist_task::Task;
use serde::{Deserialize, Serialize};

use crate::known_tasks::compute_input_hash;
use crate::records::{read_record, write_record};

const UPLOADED_EFFECTS_FILE: &str = "uploaded-effects.json";
/// There is one entry for each import that was trained on, so usually one for each night.
const MAX_ENTRY_COUNT: usize = 256;

#[derive(Default, Serialize, Deserialize)]
struct UploadedEffects {
    /// Oldest first.
    entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    first_round: u64,
    /// A restored directory has no record of the uploads after its backup.
    last_round: u64,
    task_key: String,
    effects: Vec<f32>,
}

/// Effects are comparable under tasks with equal keys. The hash alone omits the reward's column.
pub(crate) fn compute_task_key(task: &Task) -> String {
    format!("{} {}", compute_input_hash(task), task.columns.reward)
}

/// A damaged file must not keep the site from training.
fn read_effects(data_directory: &Path) -> UploadedEffects {
    read_record(&data_directory.join(UPLOADED_EFFECTS_FILE)).ok().flatten().unwrap_or_default()
}

/// Records `effects` for the uploads from `first_round` to `last_round`. Call it before that of `last_round` is sent.
pub(crate) fn record_uploaded_effects(
    data_directory: &Path,
    [first_round, last_round]: [u64; 2],
    task_key: &str,
    effects: Vec<f32>,
) -> anyhow::Result<()> {
    let UploadedEffects { mut entries } = read_effects(data_directory);
    entries.retain(|entry| entry.first_round < first_round);
    // JSON has no non-finite numbers.
    let effects = effects.into_iter().map(|effect| if effect.is_finite() { effect } else { 0.0 }).collect();
    entries.push(Entry { first_round, last_round, task_key: task_key.into(), effects });
    entries.drain(..entries.len().saturating_sub(MAX_ENTRY_COUNT));
    write_record(&data_directory.join(UPLOADED_EFFECTS_FILE), &UploadedEffects { entries }, PRIVATE_MODE)
}

/// Returns the effects in the upload of `round`, or in the last one if that is `None`. Returns `None` if the upload
/// has no record or another `task_key`. Earlier builds recorded nothing, so their uploads count as `current_effects`.
pub(crate) fn find_uploaded_effects(
    data_directory: &Path,
    round: Option<u64>,
    task_key: &str,
    current_effects: Vec<f32>,
) -> Option<Vec<f32>> {
    let mut entries = read_effects(data_directory).entries.into_iter();
    let Some(entry) = entries.rfind(|entry| round.is_none_or(|round| entry.first_round <= round)) else {
        return Some(current_effects);
    };
    (round <= Some(entry.last_round) && entry.task_key == task_key).then_some(entry.effects)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CURRENT_EFFECT: f32 = 7.0;

    fn find_effect(directory: &Path, round: Option<u64>, task_key: &str) -> Option<f32> {
        find_uploaded_effects(directory, round, task_key, vec![CURRENT_EFFECT]).map(|effects| effects[0])
    }

    #[test]
    fn later_import_keeps_the_effects_of_earlier_uploads() {
        let directory = tempfile::tempdir().unwrap();
        // A restart can train a round again.
        for (rounds, effect) in [([2, 2], -1.0), ([2, 5], -1.0), ([5, 5], 1.0), ([5, 5], 2.0), ([9, 9], f32::NAN)] {
            record_uploaded_effects(directory.path(), rounds, "task", vec![effect]).unwrap();
        }
        let effects = [Some(1), Some(4), Some(5), None].map(|round| find_effect(directory.path(), round, "task"));
        assert_eq!(effects, [CURRENT_EFFECT, -1.0, 2.0, 0.0].map(Some));
    }

    #[test]
    #[should_panic(expected = "the current effects count as those of round 3")]
    fn backup_from_before_the_first_upload_has_no_effects_for_it() {
        // The restored directory has no `UPLOADED_EFFECTS_FILE`.
        let directory = tempfile::tempdir().unwrap();
        let effect = find_effect(directory.path(), Some(3), "task");
        assert_eq!(effect, None, "the current effects count as those of round 3");
    }

    #[test]
    fn entry_covers_only_its_own_rounds_and_task() {
        let directory = tempfile::tempdir().unwrap();
        record_uploaded_effects(directory.path(), [1, 3], "first", vec![1.0]).unwrap();
        record_uploaded_effects(directory.path(), [7, 9], "second", vec![-1.0]).unwrap();
        for (round, task_key, expected) in [
            (Some(3), "first", Some(1.0)),
            (Some(4), "first", None),
            (Some(9), "first", None),
            (None, "first", None),
            (Some(9), "second", Some(-1.0)),
            (Some(10), "second", None),
        ] {
            assert_eq!(find_effect(directory.path(), round, task_key), expected, "{round:?} {task_key}");
        }
    }
}
