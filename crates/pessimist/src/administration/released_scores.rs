//! The scores of the release in effect and of the release before it.

use pessimist_ledger::{Manifest, Run, is_fleet_check};
use pessimist_protocol::Client;
use pessimist_protocol::wire::PageQuery;
use pessimist_report::convert_not_found;

/// Returns the latest release's score, and that of the release before if the two are comparable.
pub async fn fetch_released_scores(client: &Client) -> anyhow::Result<(Option<f64>, Option<f64>)> {
    let mut manifests = Vec::new();
    let releases = client.list_releases(PageQuery { from: None, limit: Some(10) }).await?;
    for release in releases.iter().filter(|release| !release.is_withdrawal && !release.is_staged).take(2) {
        manifests.push(client.get_version(release.version).await?.manifest);
    }
    if let [current, previous] = &manifests[..] {
        let run = convert_not_found(client.get_run(current.run).await)?;
        if let Some([score, previous_score]) = find_comparable_scores(current, previous, run.as_ref()) {
            return Ok((Some(score), Some(previous_score)));
        }
    }
    Ok((manifests.first().map(|manifest| manifest.score), None))
}

/// `run` published `current`. Only that run can have computed fleet scores of both versions on the same logs.
fn find_comparable_scores(current: &Manifest, previous: &Manifest, run: Option<&Run>) -> Option<[f64; 2]> {
    if is_fleet_check(&current.check_id) {
        let (best, released) = (run?.best?, run?.released_baseline?);
        ([best.version, released.version] == [current.version, previous.version])
            .then_some([best.score, released.score])
    } else {
        let is_same_check = (&current.check_id, current.task_hash) == (&previous.check_id, previous.task_hash);
        is_same_check.then_some([current.score, previous.score])
    }
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::ScoredVersion;

    use super::*;

    #[test]
    fn fleet_scores_are_compared_only_within_the_run_that_scored_both_versions() {
        let create_manifest = |check_id: &str, version, score| Manifest {
            check_id: check_id.into(),
            version,
            score,
            ..Manifest::default()
        };
        let [best, released_baseline] =
            [(9, -0.985), (4, -0.99)].map(|(version, score)| Some(ScoredVersion { version, score }));
        let run = Run { best, released_baseline, ..Run::default() };
        for (check_ids, previous_version, run, expected) in [
            (["fleet", "fleet"], 4, Some(&run), Some([-0.985, -0.99])),
            (["fleet", "fleet"], 12, Some(&run), None),
            (["fleet", "fleet"], 4, None, None),
            (["command", "command"], 4, None, Some([-0.98, -0.97])),
            (["command", "fleet"], 4, Some(&run), None),
        ] {
            let current = create_manifest(check_ids[0], 9, -0.98);
            let previous = create_manifest(check_ids[1], previous_version, -0.97);
            assert_eq!(find_comparable_scores(&current, &previous, run), expected);
        }
    }
}
