//! Which sites need attention. The pages and the operator's commands share these rules.

use pessimist_ledger::{MAX_STALENESS, Run, Site, SiteStatus};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{ClusterStatus, SiteReport};

use crate::format::{format_interval, format_variant};

const SILENCE_LIMIT_MS: u64 = 120_000;

/// Returns the site's most urgent problem, if any.
pub fn find_site_problem(report: &SiteReport, status: &ClusterStatus) -> Option<String> {
    match report.site.status {
        SiteStatus::Active => {}
        SiteStatus::Invited => return Some("has not used its enrolment token".into()),
        SiteStatus::Suspended | SiteStatus::Revoked => return None,
    }
    let Some(seen_at_ms) = report.seen_at_ms else { return Some("is not connected".into()) };
    let now_ms = get_now_ms();
    if now_ms.saturating_sub(seen_at_ms) > SILENCE_LIMIT_MS {
        return Some(format!("has been silent for {}", format_interval(seen_at_ms, now_ms)));
    }
    let own_problem = report.health.as_ref().and_then(|health| health.problem.clone());
    own_problem.or_else(|| find_run_problem(&report.site, status.run.as_ref()?, status.state.latest_version?))
}

fn find_run_problem(site: &Site, run: &Run, latest_version: u64) -> Option<String> {
    let statistics = &site.statistics;
    // A slow site may need this many rounds for one upload.
    let has_had_time = run.count_closed_rounds() >= run.round_count.min(MAX_STALENESS as u32 + 1);
    let is_upload_due = has_had_time && site.first_round <= run.first_round;
    let is_merge_due = is_upload_due && run.finished_at_ms.is_some() && run.published_count > 0;
    let first_version = (latest_version + 1).saturating_sub(run.published_count.into());
    if is_upload_due && statistics.last_upload_round < Some(run.first_round) {
        Some(format!("sent nothing in run {}", run.run))
    } else if is_merge_due && statistics.last_merged_version < Some(first_version) {
        let reason = format_variant(statistics.last_rejection);
        Some(format!("was never merged in run {}; last rejection: {reason}", run.run))
    } else {
        statistics.last_evidence?.flagged.then(|| "was flagged by the merge for disagreeing with the fleet".into())
    }
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::{Evidence, Hash, RejectionReason, RoundTiming, RunStatus, RunTrigger, SiteStatistics};

    use super::*;

    /// Run 2 of 10 rounds, which starts at round 11 and publishes from version 11 on.
    fn create_run(status: RunStatus, published_count: u32) -> Run {
        Run {
            run: 2,
            trigger: RunTrigger::Manual { request_id: "a".into() },
            status,
            detail: None,
            task_hash: Hash([0; 32]),
            model_signature: String::new(),
            round_count: 10,
            timing: RoundTiming::default(),
            started_at_ms: 0,
            finish_by_ms: None,
            finished_at_ms: (status != RunStatus::Running).then_some(1),
            first_round: 11,
            published_count,
            refused_count: 0,
            baselines: None,
            step_scale: 1.0,
            best: None,
            ..Run::default()
        }
    }

    #[test]
    fn run_that_stops_at_its_finish_time_has_succeeded() {
        assert!(create_run(RunStatus::DeadlineReached, 4).has_succeeded());
        assert!(!create_run(RunStatus::Completed, 0).has_succeeded());
        assert!(!create_run(RunStatus::Cancelled, 4).has_succeeded());
    }

    #[test]
    fn site_is_reported_only_after_it_has_had_time() {
        let find_problem = |status, published_count, upload_round, merged_version, flagged| {
            let statistics = SiteStatistics {
                last_upload_round: Some(upload_round),
                last_merged_version: Some(merged_version),
                last_rejection: Some(RejectionReason::Stale),
                last_evidence: Some(Evidence { flagged, ..Evidence::default() }),
                ..SiteStatistics::default()
            };
            let site = Site {
                id: "north".parse().unwrap(),
                status: SiteStatus::Active,
                first_round: 1,
                token: None,
                certificate: None,
                previous_key_hash: None,
                statistics,
            };
            find_run_problem(&site, &create_run(status, published_count), 10 + u64::from(published_count))
        };
        assert_eq!(find_problem(RunStatus::Running, 2, 10, 10, false), None);
        assert_eq!(find_problem(RunStatus::Running, 3, 10, 10, false).unwrap(), "sent nothing in run 2");
        assert_eq!(find_problem(RunStatus::Running, 5, 12, 10, false), None);
        assert!(find_problem(RunStatus::Completed, 10, 12, 10, false).unwrap().ends_with("last rejection: stale"));
        assert_eq!(find_problem(RunStatus::Completed, 10, 12, 11, false), None);
        assert!(find_problem(RunStatus::Completed, 10, 12, 11, true).unwrap().contains("flagged"));
    }
}
