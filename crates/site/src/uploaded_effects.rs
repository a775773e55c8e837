//! The actions' mean effects in the site's uploads. A merge's diagnosis is about those, and the log may have changed since.

use std::path::Path;

use pessimist_protocol::files::PRIVATE_MODE;
use serde::{Deserialize, Serialize};

use crate::records::{read_record, write_record};

const UPLOADED_EFFECTS_FILE: &str = "uploaded-effects.json";
/// There is one entry for each import that was trained on, so usually one for each night.
const MAX_ENTRY_COUNT: usize = 256;

#[derive(Default, Serialize, Deserialize)]
struct UploadedEffects {
    /// The first round of each import and its effects, oldest first.
    entries: Vec<(u64, Vec<f32>)>,
}

/// A damaged file must not keep the site from training.
fn read_effects(data_directory: &Path) -> UploadedEffects {
    read_record(&data_directory.join(UPLOADED_EFFECTS_FILE)).ok().flatten().unwrap_or_default()
}

/// Records `effects` for the uploads from `first_round` on. Call it before the first is sent.
pub(crate) fn record_uploaded_effects(
    data_directory: &Path,
    first_round: u64,
    effects: Vec<f32>,
) -> anyhow::Result<()> {
    let UploadedEffects { mut entries } = read_effects(data_directory);
    entries.retain(|(round, _)| *round < first_round);
    // JSON has no non-finite numbers.
    entries
        .push((first_round, effects.into_iter().map(|effect| if effect.is_finite() { effect } else { 0.0 }).collect()));
    entries.drain(..entries.len().saturating_sub(MAX_ENTRY_COUNT));
    write_record(&data_directory.join(UPLOADED_EFFECTS_FILE), &UploadedEffects { entries }, PRIVATE_MODE)
}

/// Returns the effects in the upload of `round`, or in the last one if that is `None`.
pub(crate) fn find_uploaded_effects(data_directory: &Path, round: Option<u64>) -> Option<Vec<f32>> {
    let mut entries = read_effects(data_directory).entries.into_iter();
    entries.rfind(|(first_round, _)| round.is_none_or(|round| *first_round <= round)).map(|(_, effects)| effects)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_import_keeps_the_effects_of_earlier_uploads() {
        let directory = tempfile::tempdir().unwrap();
        // A restart can train a round again.
        for (first_round, effect) in [(2, -1.0), (5, 1.0), (5, 2.0), (9, f32::NAN)] {
            record_uploaded_effects(directory.path(), first_round, vec![effect]).unwrap();
        }
        let find_effect = |round| find_uploaded_effects(directory.path(), round).map(|effects| effects[0]);
        assert_eq!([Some(1), Some(4), Some(5), None].map(find_effect), [None, Some(-1.0), Some(2.0), Some(0.0)]);
    }
}
