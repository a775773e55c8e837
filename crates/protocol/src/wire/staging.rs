//! The messages of staged releases, and the rule that decides on a candidate from the pilots' heartbeats.

use pessimist_ledger::{SiteStatus, StagingPolicy, compute_quorum_size};
use pessimist_types::{CandidateUsage, PlantMode, Release, SiteHealth, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{MAX_WAIT_MS, SiteReport};

/// The age of the oldest pilot's heartbeat that counts toward a promotion. An older one may lack an alarm.
const MAX_HEARTBEAT_AGE_MS: u64 = 2 * MAX_WAIT_MS;

/// The body of `POST /v1/site-tags`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TagRequest {
    pub sites: Vec<SiteId>,
    #[serde(default)]
    pub added: Vec<String>,
    #[serde(default)]
    pub removed: Vec<String>,
}

/// The evidence on a candidate.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct CandidateAssessment {
    /// Why it must be rolled back.
    pub alarm: Option<String>,
    /// The active pilots.
    pub pilot_count: u32,
    /// Those that have had it in control for long enough, and how many must.
    pub passed_count: u32,
    pub required_count: u32,
    /// The pilots whose state is unknown or unsafe. Each of them prevents the promotion.
    pub blocking_count: u32,
    /// Each active pilot that has not passed, with the cause.
    pub waiting_pilots: Vec<(SiteId, String)>,
}

impl CandidateAssessment {
    /// `reports` must include those of all pilots.
    pub fn from_reports(policy: &StagingPolicy, candidate: &Release, reports: &[SiteReport], now_ms: u64) -> Self {
        let mut assessment = Self::default();
        let min_seen_at_ms = find_period_end_ms(policy, candidate, reports).unwrap_or(0);
        for report in reports.iter().filter(|report| policy.is_pilot(&report.site)) {
            let (site, usage) = (&report.site.id, find_usage(report, candidate));
            let alarm = usage.and_then(|usage| Some(format!("site {site} reports that {}", usage.alarm.as_ref()?)));
            assessment.alarm = assessment.alarm.or(alarm);
            if report.site.status != SiteStatus::Active {
                continue;
            }
            assessment.pilot_count += 1;
            let blocker = find_blocker(report, usage, min_seen_at_ms, now_ms);
            assessment.blocking_count += u32::from(blocker.is_some());
            match blocker.or_else(|| describe_missing_time(report, usage?, policy)) {
                Some(cause) => assessment.waiting_pilots.push((site.clone(), cause)),
                None => assessment.passed_count += 1,
            }
        }
        Self { required_count: compute_quorum_size(assessment.pilot_count).max(1), ..assessment }
    }

    pub fn is_promotion_due(&self) -> bool {
        self.alarm.is_none() && self.blocking_count == 0 && self.passed_count >= self.required_count
    }
}

fn find_usage<'a>(report: &'a SiteReport, candidate: &Release) -> Option<&'a CandidateUsage> {
    let usage = report.health.as_ref()?.candidate_usage.as_ref()?;
    // A recovery can use a release's number again.
    ((usage.release, usage.version_hash) == (candidate.release, candidate.hash)).then_some(usage)
}

/// Returns the latest time at which the pilots' quorum can have reached `promote_after_seconds`, if it has.
fn find_period_end_ms(policy: &StagingPolicy, candidate: &Release, reports: &[SiteReport]) -> Option<u64> {
    let is_active_pilot =
        |report: &&SiteReport| policy.is_pilot(&report.site) && report.site.status == SiteStatus::Active;
    let find_end_ms = |report: &SiteReport| {
        let usage =
            find_usage(report, candidate).filter(|usage| describe_missing_time(report, usage, policy).is_none())?;
        let surplus_seconds = usage.control_seconds.saturating_sub(policy.promote_after_seconds);
        Some(report.seen_at_ms?.saturating_sub(surplus_seconds.saturating_mul(1000)))
    };
    let pilots = reports.iter().filter(is_active_pilot);
    let mut ends_ms: Vec<_> = pilots.clone().filter_map(find_end_ms).collect();
    ends_ms.sort_unstable();
    ends_ms.get(compute_quorum_size(pilots.count() as u32) as usize - 1).copied()
}

fn find_blocker(
    report: &SiteReport,
    usage: Option<&CandidateUsage>,
    min_seen_at_ms: u64,
    now_ms: u64,
) -> Option<String> {
    let is_recent = report.seen_at_ms.is_some_and(|time_ms| now_ms <= time_ms + MAX_HEARTBEAT_AGE_MS);
    match report.health.as_ref().filter(|_| is_recent) {
        None => Some("is silent".into()),
        Some(_) if usage.is_none() => Some("has not reported on the candidate".into()),
        Some(SiteHealth { spent_budget: Some(reason), .. }) => Some(format!("reports that {reason}")),
        Some(_) => (report.seen_at_ms < Some(min_seen_at_ms)).then(|| "has not reported since the period ended".into()),
    }
}

fn describe_missing_time(report: &SiteReport, usage: &CandidateUsage, policy: &StagingPolicy) -> Option<String> {
    let is_in_control =
        report.health.as_ref().is_some_and(|health| health.mode == Some(PlantMode::Control) && !health.is_withdrawn);
    if !is_in_control {
        return Some("does not run it in control mode".into());
    }
    let [actual, required] = [usage.control_seconds, policy.promote_after_seconds]
        .map(|seconds| jiff::SignedDuration::from_secs(seconds.try_into().unwrap_or(i64::MAX)));
    (actual < required).then(|| format!("has had it in control for {actual:#} of {required:#}"))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const NOW_MS: u64 = 1_000_000;

    /// `p`assed, `w`aiting for time, in `s`hadow mode, `q`uiet, on an `e`arlier candidate, with a spent `b`udget, with
    /// an `a`larm, suspended and quiet (`u`) or with an alarm (`v`), with an alarm but `n`o pilot, or with an `o`lder
    /// heartbeat than the end of the others' period.
    fn create_report(kind: char) -> SiteReport {
        let usage = CandidateUsage {
            release: if kind == 'e' { 1 } else { 2 },
            control_seconds: if kind == 'w' { 59 } else { 60 },
            alarm: "avn".contains(kind).then(|| "the loss budget is spent".into()),
            ..CandidateUsage::default()
        };
        let health = json!({
            "mode": if kind == 's' { "shadow" } else { "control" },
            "spent_budget": (kind == 'b').then_some("the loss budget is spent"),
            "candidate_usage": usage,
        });
        let report = json!({
            "id": kind.to_string(),
            "status": if "uv".contains(kind) { "suspended" } else { "active" },
            "tags": [if kind == 'n' { "other" } else { "pilot" }],
            "first_round": 0,
            "statistics": pessimist_ledger::SiteStatistics::default(),
            "seen_at_ms": if "qu".contains(kind) { 0 } else if kind == 'o' { NOW_MS - 1000 } else { NOW_MS },
            "health": health,
        });
        serde_json::from_value(report).unwrap()
    }

    #[test]
    fn promotion_needs_a_quorum_in_control_and_a_clean_report_of_every_pilot() {
        let policy = StagingPolicy { pilot_tag: "pilot".into(), promote_after_seconds: 60 };
        let candidate = Release { release: 2, is_staged: true, ..Release::default() };
        for (fleets, expected) in [
            (&["p", "pp", "ppw", "pps", "pu", "pn", "poo"][..], (true, false)),
            (&["", "n", "u", "w", "s", "q", "e", "pw", "ppq", "ppe", "ppb", "ppo"], (false, false)),
            (&["a", "ppa", "pv", "qa"], (false, true)),
        ] {
            for fleet in fleets {
                let reports: Vec<_> = fleet.chars().map(create_report).collect();
                let assessment = CandidateAssessment::from_reports(&policy, &candidate, &reports, NOW_MS);
                assert_eq!((assessment.is_promotion_due(), assessment.alarm.is_some()), expected, "{fleet}");
            }
        }
    }
}
