//! What the agent's tasks tell the heartbeat. Every field of a site's health is chosen here.

use std::collections::BTreeMap;
use std::sync::Arc;

use pessimist_learn::LEARNER_VERSION;
use pessimist_ledger::RoundTiming;
use pessimist_protocol::wire::VersionMark;
use pessimist_site_policy::VerdictKind;
use pessimist_site_store::PolicyStatus;
use pessimist_types::{
    Adoption, CandidateUsage, Hash, PlantMode, QuantityTotals, SavingsReport, SiteHealth, TaskCheck,
};
use tokio::sync::Notify;

use crate::background::Problem;
use crate::progress::ProgressTracker;

#[derive(Default)]
pub(crate) struct Report {
    pub(crate) health_changes: Arc<Notify>,
    pub(crate) share_costs: bool,
    pub(crate) is_run_active: bool,
    pub(crate) highest_seen: Option<VersionMark>,
    pub(crate) progress: ProgressTracker,
    pub(crate) timing: RoundTiming,
    pub(crate) transition_count: Option<u64>,
    pub(crate) log_age_days: Option<u32>,
    pub(crate) source_problem: Option<String>,
    pub(crate) policy: Option<PolicyStatus>,
    /// The failure of the main loop's last step.
    pub(crate) step_problem: Option<String>,
    pub(crate) log_problem: Option<String>,
    pub(crate) training_problem: Option<String>,
    /// This process has stored a derivation since the last run. Otherwise one is due, which replaces the stored problem.
    pub(crate) is_derivation_current: bool,
    pub(crate) installation_problem: Option<String>,
    pub(crate) renewal_problem: Option<String>,
    pub(crate) lease_problem: Option<String>,
    pub(crate) live_problem: Option<String>,
    pub(crate) mode: Option<PlantMode>,
    pub(crate) spent_budget: Option<String>,
    pub(crate) candidate_usage: Option<CandidateUsage>,
    /// The result of the last check of each task's bundle.
    pub(crate) task_problems: BTreeMap<Hash, Option<String>>,
}

impl Report {
    /// `result` holds the transition count.
    pub(crate) fn record_import(&mut self, result: Result<u64, &Problem>, log_age_days: Option<u32>) {
        (self.transition_count, self.log_age_days) = (result.ok(), log_age_days);
        self.log_problem = result.err().map(|problem| problem.summary.clone());
    }

    /// Returns the monthly totals that the cluster may keep, or `None` while a site that shares them has measured no
    /// saving. Without consent, the empty list deletes what any earlier config has shared.
    pub(crate) fn get_shared_quantities(&self) -> Option<&[QuantityTotals]> {
        if !self.share_costs {
            return Some(&[]);
        }
        Some(&self.policy.as_ref()?.latest.as_ref()?.measured_savings.as_ref()?.quantities)
    }

    pub(crate) fn create_health(&self) -> SiteHealth {
        let policy = self.policy.as_ref();
        let installed = policy.and_then(|policy| policy.installed.as_ref());
        let latest = policy.and_then(|policy| policy.latest.as_ref());
        let problems = [&self.step_problem, &self.log_problem, &self.training_problem];
        // During a run, a problem means that the site cannot train.
        let derivation_problem = latest.filter(|_| self.is_derivation_current).map(|record| &record.problem);
        let policy_problems = [&self.installation_problem].into_iter().chain(derivation_problem);
        let policy_problems = policy_problems.chain([&self.renewal_problem]).filter(|_| !self.is_run_active);
        let current = installed.filter(|_| policy.is_some_and(|policy| !policy.is_removal_pending));
        let usable = current.filter(|_| policy.is_some_and(|policy| policy.has_policy));
        let adoption = match usable {
            Some(record) if record.adopted => Adoption::Adopted,
            Some(record) if record.verdict.is_some_and(|kind| kind < VerdictKind::Vetoed) => {
                Adoption::InsufficientEvidence
            }
            Some(_) => Adoption::Vetoed,
            None => Adoption::NoPolicy,
        };
        SiteHealth {
            agent_version: env!("CARGO_PKG_VERSION").into(),
            learner_version: Some(LEARNER_VERSION),
            transition_count: self.transition_count,
            log_age_days: self.log_age_days,
            source_problem: self.source_problem.clone(),
            problem: problems.into_iter().chain(policy_problems).find_map(Clone::clone),
            release: installed.map(|record| record.release.release),
            // `released/` is written before `latest/`.
            adoption: latest.or(installed).map(|_| adoption),
            task_checks: (self.task_problems.iter())
                .map(|(&bundle, problem)| TaskCheck { bundle, problem: problem.clone() })
                .collect(),
            is_held: policy.is_some_and(|policy| policy.is_held),
            is_withdrawn: policy.is_some_and(|policy| policy.withdrawn_at_ms.is_some()),
            mode: self.mode,
            spent_budget: self.spent_budget.clone(),
            candidate_usage: self.candidate_usage.clone(),
            has_trial: policy.is_some_and(|policy| policy.has_trial),
            shares_costs: self.share_costs,
            decline_reason: usable
                .filter(|record| !record.adopted && record.verdict.is_some())
                .map(|record| record.reason.clone()),
            violation_rises: latest.map(|record| record.violation_rises.clone()).unwrap_or_default(),
            live_problem: self.lease_problem.clone().or_else(|| self.live_problem.clone()),
            estimated_gain_percent: current.and_then(|record| record.estimated_gain_percent),
            estimated_gain: current.and_then(|record| record.estimated_gain).filter(|_| self.share_costs),
            measured_savings: latest.and_then(|record| record.measured_savings.as_ref()).map(|savings| SavingsReport {
                quantities: Vec::new(),
                total: savings.total.filter(|_| self.share_costs),
                baseline_cost: savings.baseline_cost.filter(|_| self.share_costs),
                ..*savings
            }),
        }
    }
}

/// Returns the health that an agent with `status` would report after `previous`.
pub fn predict_health(status: PolicyStatus, previous: Option<SiteHealth>) -> SiteHealth {
    let previous = previous.unwrap_or_default();
    let SiteHealth { transition_count, problem: step_problem, live_problem, task_checks, .. } = previous;
    Report {
        share_costs: status.share_costs,
        policy: Some(status),
        is_derivation_current: true,
        transition_count,
        log_age_days: previous.log_age_days,
        source_problem: previous.source_problem,
        step_problem,
        live_problem,
        mode: previous.mode,
        spent_budget: previous.spent_budget,
        candidate_usage: previous.candidate_usage,
        task_problems: task_checks.into_iter().map(|check| (check.bundle, check.problem)).collect(),
        ..Report::default()
    }
    .create_health()
}

#[cfg(test)]
mod tests {
    use pessimist_site_store::PolicyRecord;
    use pessimist_types::GainInterval;

    use super::*;

    #[test]
    fn prediction_keeps_a_pilots_usage() {
        let health = SiteHealth { candidate_usage: Some(CandidateUsage::default()), ..SiteHealth::default() };
        assert_eq!(
            predict_health(PolicyStatus::default(), Some(health.clone())).candidate_usage,
            health.candidate_usage
        );
    }

    #[test]
    fn policy_whose_removal_is_pending_is_not_reported_as_adopted() {
        let gain = Some(GainInterval { mean: 2.0, lower: 1.0, upper: 3.0 });
        let record = PolicyRecord {
            adopted: true,
            estimated_gain: gain,
            estimated_gain_percent: gain,
            ..PolicyRecord::default()
        };
        for (is_removal_pending, adoption, expected_gain) in
            [(false, Adoption::Adopted, gain), (true, Adoption::NoPolicy, None)]
        {
            let (installed, latest) = (Some(record.clone()), Some(record.clone()));
            let status =
                PolicyStatus { share_costs: true, has_policy: true, installed, latest, ..PolicyStatus::default() };
            let health = predict_health(PolicyStatus { is_removal_pending, ..status }, None);
            assert_eq!(health.adoption, Some(adoption));
            assert_eq!([health.estimated_gain, health.estimated_gain_percent], [expected_gain; 2]);
        }
    }

    #[test]
    fn reward_units_are_reported_only_with_share_costs() {
        let [percent, cost] = [2.0, 777.0].map(|mean| GainInterval { mean, lower: mean, upper: mean });
        let record = PolicyRecord {
            reason: "the gain is 777".into(),
            estimated_gain: Some(cost),
            estimated_gain_percent: Some(percent),
            measured_savings: Some(SavingsReport {
                percent,
                standard_error_percent: 1.0,
                baseline_block_count: 9,
                trial_days: 9.0,
                total: Some(cost),
                baseline_cost: Some(777.0),
                violation_percent: None,
                quantities: Vec::new(),
            }),
            ..PolicyRecord::default()
        };
        for (share_costs, expected_count) in [(false, 0), (true, 7)] {
            let (installed, latest) = (Some(record.clone()), Some(record.clone()));
            let policy =
                Some(PolicyStatus { share_costs, has_policy: true, installed, latest, ..PolicyStatus::default() });
            let health = Report { share_costs, policy, ..Report::default() }.create_health();
            assert_eq!(serde_json::to_string(&health).unwrap().matches("777").count(), expected_count);
            assert_eq!(health.estimated_gain_percent, Some(percent));
        }
    }
}
