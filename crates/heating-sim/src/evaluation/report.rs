//! The results of an evaluation.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Outcome;
use crate::{Fault, Quality};

/// The mean of the differences between two controllers on the same episodes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PairedDifference {
    pub mean: f64,
    pub standard_error: f64,
}

impl PairedDifference {
    /// Compares the scores of two controllers on the same two or more episodes.
    pub fn from_scores(scores: &[f64], baseline_scores: &[f64]) -> Self {
        assert_eq!(scores.len(), baseline_scores.len(), "paired scores must come from the same episodes");
        let differences = scores.iter().zip(baseline_scores).map(|(score, baseline)| score - baseline);
        let count = scores.len() as f64;
        let mean = differences.clone().sum::<f64>() / count;
        let variance = differences.map(|difference| (difference - mean).powi(2)).sum::<f64>() / (count - 1.0);
        Self { mean, standard_error: (variance / count).sqrt() }
    }
}

/// A policy's results. Scores are negated avoidable costs: in thousandths of the fuel cost at design load, in the
/// field form in EUR per hour and MW of design power, and for buildings in EUR per hour and 1,000 m2.
#[derive(Clone, Debug, Serialize)]
pub struct Evaluation {
    pub score: f64,
    /// The score of the best site's operator when it runs every plant.
    pub best_logging_policy: f64,
    pub best_logging_site: String,
    /// The score of the median skilled operator when it runs every plant, if the fleet has a skilled one.
    pub median_skilled_operator: Option<f64>,
    /// The score when each plant keeps its own operator.
    pub own_operators: f64,
    /// The score of a neural controller that was optimised directly on the simulator.
    pub ceiling: f64,
    pub gain_over_best_logging_policy: PairedDifference,
    /// 0 at `best_logging_policy` and 1 at `ceiling`.
    pub headroom_share: f64,
    /// The share of the heat demand that was not met.
    pub unmet_demand: f64,
    pub best_logging_policy_unmet_demand: f64,
    /// The share of plants that score at least as well as under their own operator.
    pub plants_no_worse_share: f64,
    /// The four changes of the avoidable cost are against the plants' own operators.
    pub cost_change_percent: f64,
    pub worst_plant_cost_change_percent: f64,
    pub best_operator_cost_change_percent: f64,
    pub ceiling_cost_change_percent: f64,
    /// The largest rise of a plant's `violation_percent` over that of its own operator.
    pub worst_plant_violation_change_points: f64,
    #[serde(flatten)]
    pub rates: Rates,
    pub plants: Vec<PlantResult>,
    /// For paired comparisons with other policies.
    #[serde(skip)]
    pub episode_scores: Vec<f64>,
}

impl fmt::Display for Evaluation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "Avoidable cost on held-out weather, over {} plants (lower is better)", self.plants.len())?;
        for (name, score) in [
            ("each plant's own operator", Some(self.own_operators)),
            ("median skilled operator", self.median_skilled_operator),
            (&format!("best operator ({})", self.best_logging_site), Some(self.best_logging_policy)),
            ("this policy", Some(self.score)),
            ("ceiling", Some(self.ceiling)),
        ] {
            score.map_or(Ok(()), |score| writeln!(formatter, "  {name:<27}{:>8.2}", -score))?;
        }
        let PairedDifference { mean, standard_error } = self.gain_over_best_logging_policy;
        write!(
            formatter,
            "Gain over the best operator: {mean:.2} (standard error {standard_error:.2}), {:.0}% of the headroom\n\
             Plants no worse than under their own operator: {:.0}%\n\
             Unmet demand: {:.2}% (best operator: {:.2}%)\n\
             Cost against the plants' own operators: {:+.1}% (worst plant {:+.1}%, best operator {:+.1}%, ceiling {:+.1}%)\n\
             Steps with a comfort violation: {:.2}% (own operators: {:.2}%), with a limit exceeded: {:.2}%",
            100.0 * self.headroom_share,
            100.0 * self.plants_no_worse_share,
            100.0 * self.unmet_demand,
            100.0 * self.best_logging_policy_unmet_demand,
            self.cost_change_percent,
            self.worst_plant_cost_change_percent,
            self.best_operator_cost_change_percent,
            self.ceiling_cost_change_percent,
            self.rates.violation_percent,
            self.rates.own_violation_percent,
            self.rates.limit_excess_percent,
        )
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct PlantResult {
    pub site: String,
    pub operator_quality: Quality,
    pub score: f64,
    pub own_operator: f64,
    pub gain_over_own_operator: PairedDifference,
    pub unmet_demand: f64,
    pub own_operator_unmet_demand: f64,
    pub fault: Option<Fault>,
    /// The gain over the plant's own operator per running step, in the unit of a correctly metered reward.
    pub true_gain: f64,
    pub cost_change_percent: f64,
    pub best_operator_cost_change_percent: f64,
    pub ceiling_cost_change_percent: f64,
    #[serde(flatten)]
    pub rates: Rates,
}

/// Percentages of the running steps.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Rates {
    /// Steps in which the policy acted instead of the plant's own controller.
    pub control_percent: f64,
    /// Steps in which customers lacked over 3% of their demand, or a building was below its comfort bound.
    pub violation_percent: f64,
    pub own_violation_percent: f64,
    /// Steps that violated a constraint of the task, whether or not the plant has the sensor.
    pub constraint_violation_percent: f64,
    pub own_constraint_violation_percent: f64,
    /// Steps in which the policy's action was outside the plant's minimum and maximum.
    pub limit_excess_percent: f64,
}

impl Rates {
    pub(super) fn from_outcomes(policy: &Outcome, own: &Outcome) -> Self {
        Self {
            control_percent: 100.0 * policy.controlled / policy.running,
            violation_percent: 100.0 * policy.comfort_violation / policy.running,
            own_violation_percent: 100.0 * own.comfort_violation / own.running,
            constraint_violation_percent: 100.0 * policy.constraint_violation / policy.running,
            own_constraint_violation_percent: 100.0 * own.constraint_violation / own.running,
            limit_excess_percent: 100.0 * policy.limit_excess / policy.running,
        }
    }
}
