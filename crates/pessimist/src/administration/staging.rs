//! Describes staged releases.

use pessimist_ledger::StagingPolicy;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{CandidateAssessment, ClusterStatus, SiteReport};

use crate::output::{format_table, format_time};

pub fn assess_candidate(
    status: &ClusterStatus,
    sites: &[SiteReport],
    max_listed_count: usize,
) -> Option<CandidateAssessment> {
    let (policy, candidate) = status.staging_policy.as_ref().zip(status.candidate.as_ref())?;
    let mut assessment = CandidateAssessment::from_reports(policy, candidate, sites, get_now_ms());
    assessment.waiting_pilots.truncate(max_listed_count);
    Some(assessment)
}

pub fn describe_staging(status: &ClusterStatus) -> Option<String> {
    let StagingPolicy { pilot_tag, promote_after_seconds } = status.staging_policy.as_ref()?;
    let duration = jiff::SignedDuration::from_secs((*promote_after_seconds).try_into().unwrap_or(i64::MAX));
    let subject = status.candidate.map_or("Each release goes first to".into(), |candidate| {
        let time = format_time(candidate.released_at_ms);
        format!("Since {time}, the candidate is release {}, version {}. It is at", candidate.release, candidate.version)
    });
    Some(format!("{subject} the sites with the tag {pilot_tag}, and needs {duration:#} in control."))
}

pub fn format_assessment(assessment: &CandidateAssessment) -> String {
    let CandidateAssessment { pilot_count, passed_count, required_count, waiting_pilots, .. } = assessment;
    let summary = format!(
        "Pilots that have passed: {passed_count} of {pilot_count}. The promotion needs {required_count}, and a report of each.\n"
    );
    let rows = waiting_pilots.iter().map(|(site, cause)| [site.to_string(), cause.clone()]);
    if waiting_pilots.is_empty() { summary } else { summary + &format_table(["pilot", "state"], rows) }
}
