//! What runs at the plant, from the files that `advise` and `control` read.

use anyhow::{Context, Result};
use maud::{Markup, html};
use pessimist_site_policy::{SitePolicy, VerdictKind};
use pessimist_site_store::{POLICY_FILE, PolicyRecord, PolicyStatus, SiteConfig};

use crate::diagnosis::find_verdict_problem;
use crate::format::describe_estimate;
use crate::page::{Severity, render_answer, render_sentence, render_time};

pub fn load_policy(config: &SiteConfig) -> Result<SitePolicy> {
    let path = config.get_policy_path();
    let read_policy = || anyhow::Ok(SitePolicy::from_onnx(&std::fs::read(&path)?)?);
    read_policy().with_context(|| format!("cannot read the site policy in {}", path.display()))
}

/// Returns whether the agent stored a policy beside `record`.
fn has_policy_file(record: &PolicyRecord) -> bool {
    !record.release.is_withdrawal && record.problem.as_ref() != Some(&record.reason)
}

pub fn list_policy_problems(status: &PolicyStatus, policy: Option<&SitePolicy>, config: &SiteConfig) -> Vec<String> {
    let missing_file = match (&status.installed, status.has_policy) {
        (None, true) => Some("release.json"),
        (Some(record), false) if has_policy_file(record) => Some(POLICY_FILE),
        _ => None,
    };
    let missing_file = missing_file.map(|name| {
        let path = config.get_released_directory().join(name);
        let command = if status.is_held { "approve" } else { "resume" };
        format!("`{}` is missing; `pessimist policy {command}` installs the latest release", path.display())
    });
    let problem = policy
        .and_then(|policy| find_verdict_problem(policy.verdict.kind == VerdictKind::Vetoed, &policy.verdict.reason));
    let problem = problem.map(|problem| format!("the plant {}. {}", problem.summary, problem.remedy));
    missing_file.into_iter().chain(problem).collect()
}

/// `pause_reason` says why the supervisor has returned control for more than a few steps.
pub fn render_policy_answer(
    status: &PolicyStatus,
    policy: Option<&SitePolicy>,
    config: &SiteConfig,
    pause_reason: Option<String>,
) -> Markup {
    // Without a dither, a trial gathers no evidence, so only an adopted policy acts in it.
    let is_adopted = policy.is_some_and(|policy| policy.verdict.is_adopted());
    let has_trial = config.trial.as_ref().is_some_and(|trial| is_adopted || trial.has_dither());
    let may_act = is_adopted || has_trial && policy.is_some_and(|policy| policy.verdict.allows_trial());
    let pause_reason = status.lease_problem.clone().or(pause_reason).filter(|_| may_act);
    let installed = status.installed.as_ref().filter(|_| status.has_policy);
    let latest = status.get_uninstalled_record();
    let name = installed.map_or("An unknown release".into(), |record| format!("Release {}", record.release.release));
    let (severity, answer) = match policy.map(|policy| policy.verdict.kind) {
        Some(_) if pause_reason.is_some() => (Severity::Warning, format!("Its own controller. {name} is paused")),
        Some(VerdictKind::Adopted) => (Severity::Success, format!("{name} is adopted")),
        Some(VerdictKind::InsufficientEvidence) if has_trial => (Severity::Neutral, format!("{name} is on trial")),
        Some(VerdictKind::InsufficientEvidence) => {
            (Severity::Neutral, format!("Its own controller. {name} is declined"))
        }
        Some(VerdictKind::Uncleared) if has_trial => {
            (Severity::Neutral, format!("Its own controller, with a dither. {name} is declined, for lack of clearance"))
        }
        Some(VerdictKind::Uncleared) => {
            (Severity::Neutral, format!("Its own controller. {name} is declined, for lack of clearance"))
        }
        Some(VerdictKind::Vetoed) => (Severity::Warning, format!("Its own controller. {name} is vetoed")),
        None if status.is_removal_pending => {
            (Severity::Warning, format!("Its own controller. {name} was withdrawn or rolled back"))
        }
        None if status.is_revoked => (Severity::Warning, "Its own controller. The site is revoked".into()),
        None if status.has_policy => (Severity::Error, "The policy file is no usable site policy".into()),
        None if status.withdrawn_at_ms.is_some() => (Severity::Warning, "Withdrawn at this plant".into()),
        None if latest.is_some_and(|record| record.release.is_withdrawal) => {
            (Severity::Neutral, "Withdrawn by the alliance".into())
        }
        None => (Severity::Neutral, "No policy is installed".into()),
    };
    let details = html! {
        @if let Some(verdict) = policy.map(|policy| &policy.verdict) {
            p { (render_sentence(pause_reason.as_deref().unwrap_or(describe_operation(verdict.kind, has_trial)))) }
            p { b { @if verdict.is_adopted() { "Why: " } @else { "Why not adopted: " } } (render_sentence(&verdict.reason)) }
        } @else if !status.has_policy {
            p {
                "The plant's own controller acts"
                @if let Some(time_ms) = status.withdrawn_at_ms { " since " (render_time(time_ms)) } "."
            }
        }
        @if let Some(record) = installed {
            p.note {
                "Version " (record.release.version) ", released on " (render_time(record.release.released_at_ms)) "."
            }
        }
        @if let Some(record) = latest.filter(|record| !has_policy_file(record)) {
            p { "Release " (record.release.release) " has no policy for this plant. " (render_sentence(&record.reason)) }
        }
        @if status.is_held { (render_hold(status, latest.filter(|record| has_policy_file(record)))) }
    };
    render_answer("policy", "What does the plant run?", severity, answer, details)
}

fn describe_operation(verdict: VerdictKind, has_trial: bool) -> &'static str {
    match (verdict, has_trial) {
        (VerdictKind::Vetoed, _) => "a vetoed policy never acts, not even in a trial",
        (VerdictKind::Uncleared, _) => "without a clearance no offset acts, and a trial only dithers",
        (_, true) => {
            "while `advise --live` or `control` runs, random blocks of hours go to the policy, within the supervisor's \
             bounds, or to the plant's own controller"
        }
        (VerdictKind::Adopted, false) => {
            "it acts through `advise` or `control`, within the supervisor's bounds. In unfamiliar conditions, the \
             plant's own controller acts"
        }
        (VerdictKind::InsufficientEvidence, false) => "a trial with a dither can gather the missing evidence",
    }
}

/// `waiting` describes a policy that is not installed.
fn render_hold(status: &PolicyStatus, waiting: Option<&PolicyRecord>) -> Markup {
    let hold = match status {
        PolicyStatus { withdrawn_at_ms: Some(_), .. } => "`pessimist policy resume` undoes the withdrawal",
        PolicyStatus { is_held_after_data_loss: true, .. } => {
            "releases are held, because the site's state file is missing; `pessimist policy \
             resume` ends the hold"
        }
        _ => "this plant holds releases; `pessimist policy resume` ends the hold",
    };
    html! {
        p.warning { (render_sentence(hold)) }
        @if let Some(record) = waiting {
            p #waiting {
                "That installs release " (record.release.release) " (version " (record.release.version)
                @if let Some(percent) = record.estimated_gain_percent { ", " (describe_estimate(percent)) }
                "), which the plant would " @if !record.adopted { "not " } "adopt. " (render_sentence(&record.reason)) " "
                (render_sentence("`pessimist policy approve` installs it too, but holds later releases"))
            }
        }
    }
}
