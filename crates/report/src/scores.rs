//! The scores of consecutive versions, on one scale.

use pessimist_ledger::{Manifest, Version, VersionKind, is_fleet_check};

use crate::format::format_score;

/// Returns a score for each of `versions`, which are sorted by number in either direction.
///
/// Under the fleet check, each round's sites score the candidate and its parent again. So a parent gets the score that
/// keeps the ratio which the gate saw, and all scores since a new start are on the scale of the newest one.
pub fn rescale_scores(versions: &[Version]) -> Vec<f64> {
    let mut scores: Vec<_> = versions.iter().map(|version| version.manifest.score).collect();
    let mut indices: Vec<_> = (0..versions.len()).collect();
    indices.sort_by_key(|&index| std::cmp::Reverse(versions[index].manifest.version));
    for (&index, &parent_index) in indices.iter().zip(indices.iter().skip(1)) {
        let manifest = &versions[index].manifest;
        let has_parent = manifest.parent_version == Some(versions[parent_index].manifest.version);
        if let Some(parent_score) = manifest.parent_score.filter(|_| has_parent) {
            let is_rescaled = is_fleet_check(&manifest.check_id) && manifest.score != 0.0;
            scores[parent_index] = parent_score * if is_rescaled { scores[index] / manifest.score } else { 1.0 };
        }
    }
    scores
}

/// Returns the two scores that the gate compared, or why it compared none.
pub fn describe_gate(manifest: &Manifest) -> String {
    let text = match (manifest.parent_score, manifest.kind) {
        (Some(parent_score), _) => format!("{} after {}", format_score(manifest.score), format_score(parent_score)),
        (None, VersionKind::Restored) => "restored model".into(),
        (None, _) => manifest.source_version.map_or("new start".into(), |source| format!("copy of version {source}")),
    };
    manifest.experiment.iter().fold(text, |text, name| format!("{text} (experiment {name})"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_of_the_judges_is_no_drop_and_a_new_start_keeps_the_earlier_scale() {
        let rows = [(-0.7, None), (-1.0, None), (-0.9, Some(-1.0)), (-0.99, Some(-1.0))];
        let create_version = |((score, parent_score), version): ((f64, Option<f64>), u64)| {
            let (check_id, parent_version) = ("fleet-3".into(), version.checked_sub(1));
            let manifest = Manifest { version, parent_version, check_id, score, parent_score, ..Manifest::default() };
            Version { hash: Default::default(), manifest }
        };
        let mut versions: Vec<_> = rows.into_iter().zip(0..).map(create_version).collect();
        assert_eq!(rescale_scores(&versions), [-0.7, -1.0 / 0.9, -1.0, -0.99]);
        let descriptions = [1, 3].map(|index| describe_gate(&versions[index].manifest));
        assert_eq!(descriptions, ["new start", "-0.99000 after -1.0000"]);
        versions.reverse();
        assert_eq!(rescale_scores(&versions), [-0.99, -1.0, -1.0 / 0.9, -0.7]);
    }
}
