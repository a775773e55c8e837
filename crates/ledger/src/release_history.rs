//! What follows from the sequence of releases. Every function takes the releases newest first, as they are listed.

use std::collections::BTreeMap;

use pessimist_types::Release;

use crate::{Change, Run};

/// Returns the inclusive ranges of the release numbers that a withdrawal or rollback undid, and whose version was not
/// released again, newest first. The ranges include the numbers whose records a restore lost.
pub fn list_undone_releases(releases: &[Release]) -> Vec<[u64; 2]> {
    let (mut reversals, mut newest_releases) = (Vec::<&Release>::new(), BTreeMap::new());
    let mut ranges: Vec<[u64; 2]> = Vec::new();
    let mut add_range = |first: u64, last: u64| match ranges.last_mut() {
        Some([later_first, _]) if *later_first == last + 1 => *later_first = first,
        _ => ranges.push([first, last]),
    };
    for (index, release) in releases.iter().enumerate() {
        if !release.is_withdrawal {
            // A rollback takes back a version, under whichever release a held plant has installed it.
            let newest = *newest_releases.entry(release.version).or_insert(release);
            let undoes_version = |later: &Release| later.undoes_release(release) || later.undoes_release(newest);
            if reversals.iter().any(|later| later.release > newest.release && undoes_version(later)) {
                add_range(release.release, release.release);
            }
        }
        if release.is_withdrawal || release.restored_release.is_some() {
            reversals.push(release);
        }
        let first_lost = releases.get(index + 1).map_or(0, |earlier| earlier.release) + 1;
        if first_lost < release.release {
            let get_first_undone = |later: &&Release| match later.restored_release {
                Some(target) if !later.is_withdrawal => first_lost.max(target + 1),
                _ => first_lost,
            };
            if let Some(first) = reversals.iter().map(get_first_undone).min().filter(|first| *first < release.release) {
                add_range(first, release.release - 1);
            }
        }
    }
    ranges
}

/// Counts the oldest releases that may have been made under ledger version 1. The ledger does not record when it was
/// upgraded, so the count ends at the first sign of later rules. All lists are newest first.
pub(crate) fn count_version_1_releases(releases: &[Release], runs: &[Run], changes: &[Change]) -> usize {
    let first_later_run = runs.iter().rfind(|run| run.release_outcome.is_some());
    let first_recorded_release = changes.iter().rev().find_map(|change| change.release);
    let has_later_rules = |release: &Release| {
        release.is_withdrawal
            || release.restored_release.is_some()
            || first_recorded_release == Some(release.release)
            || first_later_run.is_some_and(|run| {
                release.run >= Some(run.run) || run.finished_at_ms.is_some_and(|time| time < release.released_at_ms)
            })
    };
    releases.iter().rev().take_while(|release| !has_later_rules(release)).count()
}

/// Lists what was in effect before the current release, latest first. It omits releases that were rolled back, so a
/// second rollback goes further back instead of undoing the first.
///
/// Ledger version 1 stored a rollback as an administrator's release of a lower version that was released before. The
/// first `version_1_count` releases, counted from the oldest, are read in that way.
pub fn trace_rollback_targets(releases: &[Release], version_1_count: usize) -> Vec<Release> {
    // A rollback is replaced by the release that it repeats.
    let mut originals: BTreeMap<u64, Release> = BTreeMap::new();
    for (index, release) in releases.iter().rev().enumerate() {
        let is_lower = originals.values().next_back().is_some_and(|previous| release.version < previous.version);
        let original = match release.restored_release {
            Some(number) => originals.get(&number),
            None if index < version_1_count && release.run.is_none() && is_lower => {
                originals.values().rfind(|earlier| earlier.version == release.version)
            }
            None => None,
        };
        originals.insert(release.release, *original.unwrap_or(release));
    }
    // If a restore lost the original's record, the rollback remains, and takes the original's position.
    let find_previous = |release: &Release| Some(*originals.range(..release.get_origin()).next_back()?.1);
    let Some(current) = originals.values().next_back() else { return Vec::new() };
    std::iter::successors(find_previous(current), find_previous)
        .filter(|release| (release.version, release.is_withdrawal) != (current.version, current.is_withdrawal))
        .collect()
}
