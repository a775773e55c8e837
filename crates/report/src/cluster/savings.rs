//! The alliance's measured and estimated savings.

use maud::{Markup, html};
use pessimist_protocol::wire::SiteReport;
use pessimist_supervisor::{Interval, PercentEstimate};
use pessimist_types::{GainInterval, SavingsReport, SiteHealth};

use super::policy_state::PolicyState;
use super::snapshot::ClusterSnapshot;
use crate::chart::SECONDS_PER_DAY;
use crate::format::{
    describe_estimate, describe_gain, format_number, format_percent_interval, format_quantity, format_rate,
    get_reward_unit, name_gain,
};
use crate::page::{Severity, render_answer, render_sentence};
use crate::savings_notes::describe_cost;

fn pool_measurements(reports: &[&SavingsReport]) -> Option<GainInterval> {
    let convert_report = |report: &&SavingsReport| {
        let GainInterval { mean, lower, upper } = report.percent;
        PercentEstimate {
            percent: Interval { mean, lower, upper },
            standard_error_percent: report.standard_error_percent,
            baseline_block_count: report.baseline_block_count as usize,
        }
    };
    let estimates: Vec<_> = reports.iter().map(convert_report).collect();
    let Interval { mean, lower, upper } = PercentEstimate::pool_plants(&estimates)?.percent;
    Some(GainInterval { mean, lower, upper })
}

/// The plants' estimates use one method and one shared policy, so their errors are not assumed to cancel.
fn average_estimates(estimates: &[GainInterval]) -> Option<GainInterval> {
    let compute_mean =
        |get_value: fn(&GainInterval) -> f64| estimates.iter().map(get_value).sum::<f64>() / estimates.len() as f64;
    GainInterval::from_finite(
        compute_mean(|gain| gain.mean),
        compute_mean(|gain| gain.lower),
        compute_mean(|gain| gain.upper),
    )
}

fn sum_pairs(pairs: &[[f64; 2]]) -> [f64; 2] {
    [0, 1].map(|index| pairs.iter().map(|pair| pair[index]).sum())
}

pub fn render_savings_answer(snapshot: &ClusterSnapshot) -> Markup {
    let trials: Vec<_> =
        snapshot.iterate_plants().filter_map(|report| report.health.as_ref()?.measured_savings.as_ref()).collect();
    // A plant that holds an earlier release still saves with it, unless the alliance took that release back.
    let adopters = snapshot.iterate_plants().filter(|report| {
        let policy = PolicyState::from_report(report, snapshot.status.get_site_release(&report.site));
        policy.is_adopted()
            && !policy.find_outdated_release().is_some_and(|number| snapshot.status.is_release_undone(number))
    });
    let is_earlier = |report: &&SiteReport| {
        let expected = Some(snapshot.status.get_site_release(&report.site));
        report
            .health
            .as_ref()
            .is_some_and(|health| health.release != expected && health.estimated_gain_percent.is_some())
    };
    let adopters: Vec<_> = adopters.collect();
    let earlier_count = adopters.iter().copied().filter(is_earlier).count();
    let adopters: Vec<_> = adopters.iter().flat_map(|report| &report.health).collect();
    let estimates: Vec<_> = adopters.iter().filter_map(|health| health.estimated_gain_percent).collect();
    let (measured, estimated) = (pool_measurements(&trials), average_estimates(&estimates));

    let task = snapshot.released_task.as_ref();
    // Each is an amount, and the cost that its percentage refers to.
    let totals: Vec<_> = trials.iter().filter_map(|trial| Some([trial.total?.mean, trial.baseline_cost?])).collect();
    let convert_estimate = |health: &&SiteHealth| {
        let gain = health.estimated_gain?.mean * SECONDS_PER_DAY / task?.step_seconds;
        Some([gain, 100.0 * gain / health.estimated_gain_percent?.mean])
    };
    let daily_gains: Vec<_> = adopters.iter().filter_map(convert_estimate).collect();
    let render_sum = |amounts: &[[f64; 2]], plant_count: usize, period: &str| {
        let ([gain, cost], unit) = (sum_pairs(amounts), get_reward_unit(task));
        html! {
            @if !amounts.is_empty() {
                @if amounts.len() < plant_count {
                    " At the " (format_quantity(amounts.len(), "plant")) " with shared costs, the "
                } @else { " The " }
                (name_gain(gain)) " is " (format_number(gain.abs())) " " (unit) " " (period) ", against a cost of "
                (format_number(cost)) " " (unit) "."
            }
        }
    };
    let rates: Vec<_> = trials.iter().filter_map(|trial| trial.violation_percent).collect();
    let violations = (!rates.is_empty()).then(|| sum_pairs(&rates).map(|sum| sum / rates.len() as f64));
    let details = html! {
        p #measured {
            b { "Measured saving: " }
            @if let Some(percent) = measured {
                (format_percent_interval(percent)) ", the mean of randomised trials at "
                (format_quantity(trials.len(), "plant")) "."
                (render_sum(&totals, trials.len(), "so far"))
                @if let Some([baseline, policy]) = violations {
                    " Constraints were violated " (format_rate(policy)) " of the time under the policy, and "
                    (format_rate(baseline)) " in the trials' baseline blocks."
                }
            } @else if snapshot.iterate_plants().flat_map(|report| &report.health).any(|health| health.has_trial) {
                "nothing yet. No plant's trial has a figure, and each plant's own page says why."
            } @else { "nothing yet. It needs a trial at a plant." }
        }
        p #estimated {
            b { "Estimated saving: " }
            @if let Some(percent) = estimated {
                (format!("{:.1}%", percent.mean)) ", the mean of the models of "
                (format_quantity(estimates.len(), "adopting plant"))
                @if earlier_count > 0 { ", " (earlier_count) " of them on an earlier release" } "."
                (render_sum(&daily_gains, estimates.len(), "per day"))
            } @else if adopters.is_empty() { "nothing, since no plant has adopted the release." }
            @else { "nothing, since no adopting plant has an estimate." }
        }
        @if measured.or(estimated).is_some() {
            p.note {
                "Percentages are of each plant's cost under its own controller. Measured ones have 90% "
                "intervals, and an estimate can be several times the true saving. "
                @if let Some(task) = task { (render_sentence(&describe_cost(task))) }
                @if totals.len() + daily_gains.len() == 0 {
                    " The plants in these figures report no amounts, which are on their own pages."
                }
            }
        }
    };
    let describe_scope = |count: usize| match snapshot.iterate_plants().count() {
        plant_count if count < plant_count => format!(", at {count} of {plant_count} plants"),
        _ => String::new(),
    };
    let (severity, answer) = match (measured, estimated) {
        (Some(percent), _) => {
            (Severity::from_gain(percent, violations), describe_gain(percent) + &describe_scope(trials.len()))
        }
        (None, Some(percent)) => (Severity::Neutral, describe_estimate(percent) + &describe_scope(estimates.len())),
        (None, None) => (Severity::Neutral, "No saving yet".into()),
    };
    render_answer("savings", "What does it save against today's operation?", severity, answer, details)
}
