//! What runs at a plant, from its heartbeat.

use maud::{Markup, html};
use pessimist_ledger::SiteStatus;
use pessimist_protocol::wire::SiteReport;
use pessimist_types::Adoption;

use super::links::Links;

const HOLD_SUFFIX: &str = ", held by the plant";

/// What controls a plant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Operation {
    /// An agent of version 0.1 installs the shared policy.
    SharedPolicy,
    Adopted,
    OnTrial,
    /// An agent that reports neither its reason nor whether it has a trial.
    NotAdopted,
    Declined,
    Vetoed,
    Withdrawn,
    NoPolicy,
    /// The last heartbeat is outdated, and the plant's lease ends.
    Revoked,
    Unknown,
}

/// What a plant runs, as of its last heartbeat.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PolicyState {
    operation: Operation,
    /// The installed release if it is not the last one.
    earlier_release: Option<u64>,
    /// The plant installs no release without its engineer's approval.
    is_held: bool,
}

impl PolicyState {
    pub const ADOPTED: Self = Self { operation: Operation::Adopted, earlier_release: None, is_held: false };

    pub fn from_report(report: &SiteReport, last_release: u64) -> Self {
        if report.site.status == SiteStatus::Revoked {
            return Self { operation: Operation::Revoked, earlier_release: None, is_held: false };
        }
        let Some(health) = &report.health else {
            return Self { operation: Operation::Unknown, earlier_release: None, is_held: false };
        };
        let operation = match (health.release, health.adoption) {
            _ if health.is_withdrawn => Operation::Withdrawn,
            (None, None) | (_, Some(Adoption::NoPolicy)) => Operation::NoPolicy,
            (_, Some(Adoption::Adopted)) => Operation::Adopted,
            (_, Some(Adoption::InsufficientEvidence)) if health.has_trial => Operation::OnTrial,
            (_, Some(Adoption::InsufficientEvidence)) => Operation::Declined,
            (_, Some(Adoption::Vetoed)) if health.decline_reason.is_none() => Operation::NotAdopted,
            (_, Some(Adoption::Vetoed)) => Operation::Vetoed,
            (_, None) => Operation::SharedPolicy,
        };
        let earlier_release =
            health.release.filter(|&release| release != last_release && operation < Operation::Withdrawn);
        Self { operation, earlier_release, is_held: health.is_held && !health.is_withdrawn }
    }

    pub fn is_adopted(&self) -> bool {
        self.operation == Operation::Adopted
    }

    pub fn has_adopted_last_release(&self) -> bool {
        self.is_adopted() && self.earlier_release.is_none()
    }

    /// Returns the installed release if it is not the last one, and its policy may act.
    pub fn find_outdated_release(&self) -> Option<u64> {
        self.earlier_release.filter(|_| self.operation <= Operation::NotAdopted)
    }

    fn describe_operation(self) -> &'static str {
        match self.operation {
            Operation::SharedPolicy => "Shared policy, without safeguards",
            Operation::Adopted => "Adopted",
            Operation::OnTrial => "On trial, not adopted",
            Operation::NotAdopted => "Own controller, except in a trial",
            Operation::Declined => "Own controller: declined",
            Operation::Vetoed => "Own controller: vetoed",
            Operation::Withdrawn => "Own controller: withdrawn at the plant",
            Operation::NoPolicy => "Own controller",
            Operation::Revoked => "Revoked: own controller once its lease ends",
            Operation::Unknown => "Not reported",
        }
    }

    /// Returns the words of `render_label`.
    pub fn format_label(self) -> String {
        let release = self.earlier_release.map(|release| format!(", still on release {release}")).unwrap_or_default();
        format!("{}{release}{}", self.describe_operation(), if self.is_held { HOLD_SUFFIX } else { "" })
    }

    pub fn render_label(self, links: &Links) -> Markup {
        let is_warning = self.find_outdated_release().is_some() || self.operation == Operation::SharedPolicy;
        html! {
            span.warning[is_warning] {
                (self.describe_operation())
                @if let Some(release) = self.earlier_release {
                    @if is_warning { ", still on " } @else { " " }
                    (links.link_record("release", release))
                }
                @if self.is_held { (HOLD_SUFFIX) }
            }
        }
    }
}
