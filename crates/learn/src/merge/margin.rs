//! Decides whether the rollouts keep a margin from the ends of the fleet's logged range.
//!
//! Operators avoid an end either because a failure lies there or out of habit, and no log tells which. So each run
//! tries without the margin once, and the reference check compares the resulting policies with the one from before.

use pessimist_nn::Mlp;
use pessimist_task::Role;
use serde::{Deserialize, Serialize};

use super::MergeInput;
use crate::Ablation;
use crate::model::Header;
use crate::site::complete_roles;

/// Rounds between two comparisons, unless a candidate is refused. A dip between them does not end the trial.
const COMPARISON_INTERVAL: usize = 3;
/// The trial survives a fall of this share of the score, since scores vary from round to round.
const TOLERANCE: f64 = 0.003;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum MarginTrial {
    #[default]
    Pending,
    Running {
        best_score: f64,
        best_policy: Mlp,
    },
    Failed,
}

impl MarginTrial {
    /// Starts, continues or ends the trial. Returns the policy to go back to if it fails.
    pub fn update_margin(&mut self, input: MergeInput, header: &mut Header) -> Option<Mlp> {
        let MergeInput { probes, position, step_scale, .. } = input;
        // Only a task with disturbances has a margin.
        let roles = complete_roles(&header.list_roles(), header.influences.as_ref()?);
        let is_possible = roles.contains(&Role::Disturbance) && !probes.settings.is_ablated(Ablation::MarginTrial);
        let Some(score) = input.independent_parent_score.filter(|_| is_possible) else {
            (*self, header.has_margin) = (Self::Pending, true);
            return None;
        };
        if position.is_warmup() {
            // An earlier run's scores may be for other costs.
            *self = Self::Pending;
        }
        let policy = &probes.parent.network;
        match self {
            Self::Pending if position.is_trial_due() || !header.has_margin => {
                *self = Self::Running { best_score: score, best_policy: policy.clone() };
                header.has_margin = false;
            }
            Self::Running { best_score, best_policy }
                if step_scale < 1.0 || position.index_in_run.is_multiple_of(COMPARISON_INTERVAL) =>
            {
                if score > *best_score {
                    (*best_score, *best_policy) = (score, policy.clone());
                }
                if score < *best_score - TOLERANCE * best_score.abs() || step_scale < 0.3 {
                    let best_policy = best_policy.clone();
                    (*self, header.has_margin) = (Self::Failed, true);
                    return Some(best_policy);
                }
            }
            _ => {}
        }
        None
    }
}
