//! Which sites need attention, and what to do. The pages and the administrator's commands share these rules.

use pessimist_ledger::{MAX_STALENESS, Run, Site, SiteStatus, VersionKind};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{ClusterStatus, SiteReport};
use pessimist_site_policy::Verdict;
use pessimist_supervisor::RECENT_DAY_COUNT;
use pessimist_types::{Adoption, ViolationRise};

use crate::cluster::PolicyState;
use crate::format::{format_interval, format_rate, format_variant_words};

/// The time without a heartbeat after which a site is unreachable. During a run, its `liveness_timeout_ms` applies too.
const IDLE_HEARTBEAT_TIMEOUT_MS: u64 = 120_000;
const CONNECTION_REMEDY: &str = "Ask the plant whether its agent runs and can reach the replicas.";
pub(crate) const VIOLATION_REMEDY: &str = "The plant should check that sensor and its equipment. If the policy was \
    acting when the violations rose, it can tighten `[limits]`, or run `pessimist policy withdraw`.";

pub(crate) struct Problem {
    /// A predicate of the site.
    pub summary: String,
    pub remedy: &'static str,
}

impl Problem {
    fn new(summary: impl Into<String>, remedy: &'static str) -> Self {
        Self { summary: summary.into(), remedy }
    }
}

/// Returns the site's problems on one line, the most urgent first.
pub fn find_site_problem(report: &SiteReport, status: &ClusterStatus) -> Option<String> {
    let problems = list_site_problems(report, status, get_now_ms());
    problems.into_iter().map(|problem| problem.summary).reduce(|text, summary| format!("{text}; {summary}"))
}

/// `now_ms` is the time at which `report` was fetched.
pub(crate) fn list_site_problems(report: &SiteReport, status: &ClusterStatus, now_ms: u64) -> Vec<Problem> {
    match report.site.status {
        SiteStatus::Active => {}
        SiteStatus::Invited if report.site.token.is_none() => {
            return vec![Problem::new("needs a new token after the restore", "Run `pessimist sites invite`.")];
        }
        SiteStatus::Invited => {
            return vec![Problem::new("has not used its enrolment token", "Ask the plant to run `pessimist enrol`.")];
        }
        SiteStatus::Suspended => return Vec::from_iter(find_reversed_release(report, status)),
        SiteStatus::Revoked => return Vec::new(),
    }
    let health = report.health.as_ref();
    let own_problem = health.and_then(|health| health.problem.as_ref()).map(|summary| {
        Problem::new(summary, "The agent's output and `pessimist check-log` give the details, which stay at the plant.")
    });
    // A restore recovers versions without their runs and uploads.
    let latest = status.latest_version.as_ref().map(|version| &version.manifest);
    let is_last_run_known = |run: &&Run| {
        let restored =
            latest.filter(|latest| latest.epoch < status.state.epoch || latest.kind == VersionKind::Restored);
        restored.is_none_or(|latest| latest.run < run.run && run.published_count == 0)
    };
    let run_problem = (status.run.as_ref().filter(is_last_run_known).zip(status.state.latest_version))
        .and_then(|(run, latest_version)| find_run_problem(&report.site, run, latest_version));
    let savings = health.and_then(|health| health.measured_savings.as_ref());
    let loss = savings.filter(|savings| savings.percent.upper < 0.0).map(|savings| {
        let summary = format!("measured a loss of {:.1}% in its trial", -savings.percent.mean);
        Problem::new(
            summary,
            "Ask the plant to check its meters and constraints, or to run `pessimist policy withdraw`.",
        )
    });
    // Each of the first three would cause the next.
    let participation = find_silence(report, status, now_ms).or(own_problem).or(run_problem);
    let live_problem = health.and_then(|health| health.live_problem.as_ref()).map(|cause| {
        Problem::new(
            format!("reports that {cause}"),
            "Its own controller acts meanwhile. Ask the plant to remove the cause.",
        )
    });
    let source_problem = health.and_then(|health| health.source_problem.as_ref()).map(|cause| {
        Problem::new(cause, "It trains on the rows that it has. `pessimist check-log` at the plant names the cause.")
    });
    let spent_budget = health.and_then(|health| health.spent_budget.as_ref()).map(|cause| {
        Problem::new(format!("reports that {cause}"), "Its own controller acts until time has refilled that account.")
    });
    let duplicate = report.has_duplicate_agents.then(|| {
        Problem::new("has two agents that use its identity", "Stop one, or enrol the other plant under its own name.")
    });
    let rises = health
        .iter()
        .flat_map(|health| &health.violation_rises)
        .map(|rise| Problem::new(format!("reports that {}", describe_violation_rise(rise)), VIOLATION_REMEDY));
    let problems = [
        find_reversed_release(report, status),
        duplicate,
        participation,
        live_problem,
        spent_budget,
        source_problem,
        loss,
        find_data_fault(&report.site),
    ];
    problems.into_iter().flatten().chain(rises).collect()
}

pub(crate) fn describe_violation_rise(rise: &ViolationRise) -> String {
    let [recent, baseline] = [rise.recent_percent, rise.baseline_percent].map(format_rate);
    format!(
        "`{}` was violated in {recent} of the log's last {RECENT_DAY_COUNT} days, up from {baseline}",
        rise.constraint
    )
}

/// Returns the problem in a verdict, for the alliance's pages and the plant's. Too little evidence is none.
pub(crate) fn find_verdict_problem(is_vetoed: bool, reason: &str) -> Option<Problem> {
    if reason == Verdict::OPPOSITE_EFFECT_REASON {
        return Some(Problem::new(
            "finds that its setpoints change its cost in the opposite direction to most plants'",
            "A reversed meter and a plant beyond its optimum look the same. Check the wiring and sign of the meters \
             before a trial.",
        ));
    }
    let remedy = "Its own controller acts. If the reason is its log or a meter, `pessimist check-log` has the details.";
    is_vetoed.then(|| Problem::new(format!("vetoed its policy: {reason}"), remedy))
}

/// A verdict leaves the cluster healthy, so only the pages list it.
pub(crate) fn find_reported_verdict_problem(report: &SiteReport) -> Option<Problem> {
    let health = report.health.as_ref().filter(|_| report.site.status == SiteStatus::Active)?;
    find_verdict_problem(health.adoption == Some(Adoption::Vetoed), health.decline_reason.as_ref()?)
}

/// Finds a policy that the alliance took back, and that may still act at the plant.
fn find_reversed_release(report: &SiteReport, status: &ClusterStatus) -> Option<Problem> {
    let current_number = status.release.map_or(0, |current| current.release);
    let release = PolicyState::from_report(report, current_number).find_outdated_release()?;
    status.is_release_undone(release).then(|| {
        Problem::new(
            format!("still runs release {release}, although the policy was withdrawn or rolled back"),
            "Call the plant: `pessimist policy withdraw` works there without the agent or the cluster.",
        )
    })
}

/// During a run, a site reports a `problem` only if it cannot train.
pub(crate) fn can_train(report: &SiteReport, status: &ClusterStatus, now_ms: u64) -> bool {
    report.health.as_ref().is_some_and(|health| health.problem.is_none())
        && find_silence(report, status, now_ms).is_none()
}

fn find_silence(report: &SiteReport, status: &ClusterStatus, now_ms: u64) -> Option<Problem> {
    let Some(seen_at_ms) = report.seen_at_ms else { return Some(Problem::new("is not connected", CONNECTION_REMEDY)) };
    let active_run = status.run.as_ref().filter(|run| run.finished_at_ms.is_none());
    let run_deadline_ms = active_run.map(|run| {
        seen_at_ms.max(run.started_at_ms) + run.timing.compute_liveness_timeout_ms(status.state.active_site_count)
    });
    let is_unreachable = now_ms > (seen_at_ms + IDLE_HEARTBEAT_TIMEOUT_MS).min(run_deadline_ms.unwrap_or(u64::MAX));
    let summary = format!("has been silent for {}", format_interval(seen_at_ms, now_ms));
    is_unreachable.then(|| Problem::new(summary, CONNECTION_REMEDY))
}

fn find_data_fault(site: &Site) -> Option<Problem> {
    let (cause, remedy) = match site.statistics.last_diagnosis.as_deref() {
        Some("wrong_unit") => (
            "a column is far outside the other plants' values",
            "Ask the plant to compare the units and ranges that `pessimist check-log` prints with the task's.",
        ),
        Some("inconsistent_upload") => (
            "its upload cannot come from a log like the other plants'",
            "Ask whether the agent is unmodified and reads the right tags. If in doubt, suspend the site.",
        ),
        Some("reversed_effect") => (
            "a setpoint changes its cost in the opposite direction to the other plants'",
            "Ask the plant to check the wiring and sign of its meters, and whether two tags are swapped.",
        ),
        Some("drift") => (
            "its cost in equal conditions drifts over time",
            "Ask the plant when its meters were last calibrated, and whether its equipment is fouling.",
        ),
        Some("step_change") => (
            "its cost in equal conditions changes abruptly at one time",
            "Ask whether a meter or equipment was replaced. If so, the plant should remove the earlier rows.",
        ),
        _ => ("it disagrees with the fleet", "Ask the plant to check its meters and units."),
    };
    site.statistics.last_evidence?.flagged.then(|| Problem::new(format!("was flagged, because {cause}"), remedy))
}

fn find_run_problem(site: &Site, run: &Run, latest_version: u64) -> Option<Problem> {
    let statistics = &site.statistics;
    // A slow site may need this many rounds for one upload.
    let has_had_time = run.count_closed_rounds() >= run.round_count.min(MAX_STALENESS as u32 + 1);
    let is_upload_due = has_had_time && site.first_round <= run.first_round;
    let is_merge_due = is_upload_due && run.finished_at_ms.is_some() && run.published_count > 0;
    let first_version = (latest_version + 1).saturating_sub(run.published_count.into());
    if is_upload_due && statistics.last_upload_round < Some(run.first_round) {
        Some(Problem::new(format!("sent nothing in run {}", run.run), "Ask the plant for its agent's output."))
    } else if is_merge_due && statistics.last_merged_version < Some(first_version) {
        let reason = format_variant_words(statistics.last_rejection);
        let summary = format!("was never merged in run {}; last rejection: {reason}", run.run);
        Some(Problem::new(summary, "Its uploads list the causes. Stale ones mean that its PC or link is too slow."))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::{Evidence, RoundTiming, RunStatus, RunTrigger, SiteStatistics};
    use pessimist_types::{Hash, RejectionReason};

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
                last_diagnosis: Some("wrong_unit".into()),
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
                tags: Default::default(),
            };
            find_run_problem(&site, &create_run(status, published_count), 10 + u64::from(published_count))
                .or(find_data_fault(&site))
                .map(|problem| problem.summary)
        };
        assert_eq!(find_problem(RunStatus::Running, 2, 10, 10, false), None);
        assert_eq!(find_problem(RunStatus::Running, 3, 10, 10, false).unwrap(), "sent nothing in run 2");
        assert_eq!(find_problem(RunStatus::Running, 5, 12, 10, false), None);
        assert!(find_problem(RunStatus::Completed, 10, 12, 10, false).unwrap().ends_with("last rejection: stale"));
        assert_eq!(find_problem(RunStatus::Completed, 10, 12, 11, false), None);
        assert!(find_problem(RunStatus::Completed, 10, 12, 11, true).unwrap().contains("flagged, because a column"));
    }
}
