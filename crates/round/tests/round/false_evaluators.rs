//! Ten runs of the fleet check and the ledger together, while 30 of 120 sites report false gains.

use pessimist_ledger::{Command, Run, RunStatus};
use pessimist_round::{FleetScale, SiteGains};
use pessimist_types::Hash;

use crate::harness::Harness;

const HONEST_COUNT: usize = 90;
const FALSE_COUNT: usize = 30;
const ROUND_COUNT: u32 = 30;

/// Returns a number between -1 and 1.
fn sample_noise(seed: u64, round: u64, site: usize) -> f32 {
    let hash = Hash::digest_bytes(format!("{seed} {round} {site}").as_bytes()).to_string();
    f32::from(u8::from_str_radix(&hash[..2], 16).unwrap()) / 127.5 - 1.0
}

fn compute_true_score(gains: &[f32]) -> f64 {
    f64::from(gains.iter().sum::<f32>()) / gains.len() as f64 - 1.0
}

/// Returns the true scores of all versions, and of the released one after each run.
///
/// A full step changes an honest site's gain by `mean_change`, and by up to 2 points of noise. A false site claims that
/// every candidate gains `claimed_change` over every earlier version.
fn simulate_runs(seed: u64, mean_change: f32, claimed_change: f32) -> (Vec<f64>, Vec<f64>) {
    let mut ledger = Harness::with_sites(1);
    ledger.check_id = "fleet-3";
    let mut versions = vec![vec![0.0; HONEST_COUNT]];
    let mut released_scores = Vec::new();
    for _ in 0..10 {
        ledger.start_run("task", ROUND_COUNT);
        for _ in 0..ROUND_COUNT {
            ledger.open_round();
            ledger.record_uploads([0]);
            ledger.seal_round();
            let round = ledger.get_last_round();
            let move_site = |(site, gain): (usize, &f32)| match round.round {
                1 => 0.2,
                _ => gain + round.step_scale as f32 * (mean_change + 0.02 * sample_noise(seed, round.round, site)),
            };
            let candidate: Vec<f32> = versions.last().unwrap().iter().enumerate().map(move_site).collect();
            let add_claims = |gains: &[f32], claim| SiteGains([gains, &[claim; FALSE_COUNT]].concat());
            let reported = add_claims(&candidate, 0.5 + claimed_change);
            let report_version = |version: u64| add_claims(&versions[version as usize], 0.5);
            let release = ledger.get_released_version().map(report_version);
            let scale = FleetScale::new(release.unwrap_or(SiteGains(vec![0.0; reported.0.len()])), FALSE_COUNT);
            let mut submission = ledger.create_submission(scale.compute_score(&reported));
            for scored in &mut submission.compared_scores {
                scored.score = scale.compute_paired_score(&report_version(scored.version), &reported);
            }
            submission.run_best_score =
                ledger.get_last_run().best.map(|best| scale.compute_score(&report_version(best.version)));
            submission.unpaired_previous_score = Some(scale.compute_score(&report_version(round.base_version)));
            ledger.apply_valid(Command::SubmitCandidate(submission));
            versions.extend(ledger.get_last_round().version.map(|_| candidate));
        }
        ledger.finish_run(RunStatus::Completed);
        assert!(ledger.get_last_run().has_succeeded());
        released_scores.push(compute_true_score(&versions[ledger.get_released_version().unwrap() as usize]));
    }
    (versions.iter().map(|gains| compute_true_score(gains)).collect(), released_scores)
}

#[test]
fn false_gains_neither_publish_a_drop_of_two_percent_nor_lower_the_release() {
    for (seed, mean_change) in (0..12).zip([-0.001, -0.004, -0.018].repeat(4)) {
        let (scores, released_scores) = simulate_runs(seed, mean_change, 0.5);
        assert!(scores.is_sorted_by(|parent, score| *score >= 1.02 * parent), "seed {seed}: {scores:?}");
        // The check's mean limits each site's loss, so it can miss 1 point of the plain mean's.
        let min_score = 1.02 * scores[1] - 0.01;
        assert!(scores[1..].iter().all(|&score| score >= min_score), "seed {seed}: {scores:?}");
        assert!(released_scores.is_sorted(), "seed {seed}: {released_scores:?}");
    }
}

#[test]
fn false_losses_near_the_outlier_limit_do_not_block_the_releases() {
    for (seed, claimed_change) in (0..4).flat_map(|seed| [-0.03, -0.05, -0.1].map(|change| (seed, change))) {
        let (_, released_scores) = simulate_runs(seed, 0.002, claimed_change);
        let has_progressed = released_scores[9] > released_scores[0] + 0.05;
        assert!(has_progressed, "seed {seed}, claimed_change {claimed_change}: {released_scores:?}");
    }
}

/// See `journal/bugs/fixed/learner/bug-false-quarter-blocks-releases.md`.
#[test]
fn false_losses_do_not_block_the_releases() {
    for seed in 0..4 {
        let (_, released_scores) = simulate_runs(seed, 0.002, -0.5);
        let has_progressed = released_scores[9] > released_scores[0] + 0.1;
        assert!(has_progressed, "the releases are blocked with seed {seed}: {released_scores:?}");
    }
}

/// The false sites report each earlier version above all honest gains, and each candidate below them.
#[test]
fn false_losses_across_the_honest_range_refuse_rounds_but_lower_no_release() {
    for seed in 0..4 {
        let (scores, released_scores) = simulate_runs(seed, 0.002, -0.5);
        assert!(scores.is_sorted_by(|parent, score| *score >= 1.02 * parent), "seed {seed}: {scores:?}");
        assert!(released_scores.is_sorted(), "seed {seed}: {released_scores:?}");
    }
}

/// Simulates a run in which a full step raises two plants' gains, and `move_median(gain, step_scale)` gives the median
/// one's. Returns each version's score, and the finished run.
fn run_unlike_plants(move_median: impl Fn(f32, f32) -> f32) -> (Vec<f64>, Run) {
    let mut ledger = Harness::with_sites(1);
    ledger.check_id = "fleet-3";
    ledger.start_run("task", 12);
    let mut versions = vec![SiteGains(vec![0.0; 5])];
    let scale = FleetScale::new(versions[0].clone(), 1);
    for _ in 0..12 {
        ledger.open_round();
        ledger.record_uploads([0]);
        ledger.seal_round();
        let (parent, step_scale) = (versions.last().unwrap(), ledger.get_last_round().step_scale as f32);
        let gain = parent.0[0].max(0.5) + 0.02 * step_scale;
        let median_gain = if versions.len() == 1 { 0.4 } else { move_median(parent.0[2], step_scale) };
        let candidate = SiteGains(vec![gain, gain, median_gain, 0.01, 0.01]);
        let mut submission = ledger.create_submission(scale.compute_score(&candidate));
        for scored in &mut submission.compared_scores {
            scored.score = scale.compute_paired_score(&versions[scored.version as usize], &candidate);
        }
        submission.unpaired_previous_score = Some(scale.compute_score(parent));
        ledger.apply_valid(Command::SubmitCandidate(submission));
        versions.extend(ledger.get_last_round().version.map(|_| candidate));
    }
    ledger.finish_run(RunStatus::Completed);
    (versions.iter().map(|gains| scale.compute_score(gains)).collect(), ledger.get_last_run())
}

#[test]
fn loss_of_the_median_plant_shortens_the_step_until_the_score_drops_by_under_two_percent() {
    let (scores, _) = run_unlike_plants(|gain, step_scale| gain - 0.07 * step_scale);
    assert!(scores.is_sorted_by(|parent, score| *score >= 1.02 * parent), "{scores:?}");
    assert!(scores.len() > 2 && scores[1..].iter().all(|score| *score >= 1.02 * scores[1]), "{scores:?}");
}

#[test]
fn small_drops_of_the_own_score_do_not_add_up_in_a_release() {
    let (scores, run) = run_unlike_plants(|gain, step_scale| gain - 0.015 * step_scale);
    assert!(scores.is_sorted_by(|parent, score| *score >= 1.02 * parent), "{scores:?}");
    let scores = &scores[..=run.released_version.unwrap() as usize];
    let is_near_best = scores.iter().all(|earlier| scores[scores.len() - 1] >= 1.02 * earlier);
    assert!(is_near_best, "the release scores over 2% below an earlier version: {scores:?}");
}

#[test]
fn loss_that_remains_at_the_shortest_step_is_never_published() {
    let (scores, _) = run_unlike_plants(|_, _| 0.0);
    let is_gated = scores.is_sorted_by(|parent, score| *score >= 1.02 * parent);
    assert!(is_gated, "a version scores over 2% below its parent: {scores:?}");
}
