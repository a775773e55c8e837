//! Detects a constraint's sensor that responds less to the offsets than it did, as after a loss of gain.
//!
//! Each switch of control measures how far the offsets move the distance from the bound. A reading that then stays far
//! above what those responses predict shows a margin that may not exist. Discounting that part holds the reading where
//! the true margin was last known to end, whatever the sensor's distortion is, and also if the demand then rises.

use std::collections::VecDeque;

use nalgebra::{DMatrix, DVector, DVectorView};
use pessimist_stats::LeastSquares;
use serde::{Deserialize, Serialize};

use crate::regression::{add_scaled, compute_dot};
use crate::settings::Settings;

/// The time constant of the averages that are compared.
const AVERAGE_HOURS: f64 = 1.0;
/// A response of at least this fraction of the predicted one is normal.
const MIN_NORMAL_FRACTION: f64 = 0.5;
/// The fewest switches of control from which the gains are estimated.
const MIN_SWITCH_COUNT: usize = 3;
/// The number of latest switches that are kept, which covers about a year.
const MAX_SWITCH_COUNT: usize = 160;
/// The gains' ridge penalty, in squared units of the offsets. It shrinks the gain of an action that has hardly moved to
/// 0.
const RIDGE_PENALTY: f64 = 2.0;

pub(super) struct ResponseStep<'a> {
    pub distance: f64,
    /// The middle of the own controller's logged distances in such conditions, and half the width of their range.
    pub usual_distance: f64,
    pub scatter: f64,
    /// The operating condition, in knots of the trust region.
    pub position: f64,
    /// The offsets that were in force, in units of [`Settings::units`], or `None` under the own controller.
    pub offsets: Option<&'a [f64]>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Averages {
    is_advised: bool,
    /// The distance less the usual one.
    residual: f64,
    position: f64,
    offsets: Vec<f64>,
}

/// The changes between the settled steps before and after a switch of control.
#[derive(Clone, Serialize, Deserialize)]
struct Switch {
    position: f64,
    offset_changes: Vec<f64>,
    residual_change: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ResponseMonitor {
    averages: Averages,
    /// The steps since the latest switch.
    step_count: usize,
    /// The averages of the latest settled step, with its age in steps.
    settled: Option<(Averages, usize)>,
    switches: VecDeque<Switch>,
    /// The part of the distance that the gains do not explain.
    pub unexplained_distance: f64,
}

impl ResponseMonitor {
    pub fn observe_step(&mut self, settings: &Settings, step: ResponseStep) {
        let (averages, gain) = (&mut self.averages, settings.compute_gain(AVERAGE_HOURS));
        let is_switch = std::mem::replace(&mut averages.is_advised, step.offsets.is_some()) != step.offsets.is_some();
        self.step_count = if is_switch { 1 } else { self.step_count + 1 };
        averages.residual += gain * (step.distance - step.usual_distance - averages.residual);
        averages.position += gain * (step.position - averages.position);
        averages.offsets.resize(settings.units.len(), 0.0);
        averages.offsets.iter_mut().for_each(|offset| *offset *= 1.0 - gain);
        add_scaled(&mut averages.offsets, step.offsets.unwrap_or_default(), gain);
        self.settled.iter_mut().for_each(|(_, age)| *age += 1);
        if self.step_count < settings.settling_step_count {
            return;
        }
        if let Some((earlier, age)) = self.settled.replace((averages.clone(), 0))
            && earlier.is_advised != averages.is_advised
            && age <= 2 * settings.settling_step_count
        {
            self.observe_switch(earlier);
        }
        if self.averages.is_advised {
            let used_distance = -self.predict_change(self.averages.position, &self.averages.offsets);
            let excess = self.averages.residual + used_distance;
            let is_weak = excess > step.scatter + (1.0 - MIN_NORMAL_FRACTION) * used_distance;
            // While the earlier gains predict no violation, the advice does not rely on the reading.
            if is_weak && used_distance > step.usual_distance.max(0.0) {
                self.unexplained_distance = self.unexplained_distance.max(excess.min(used_distance));
            }
        }
    }

    /// A suspected sensor teaches no gain until it responds normally.
    fn observe_switch(&mut self, earlier: Averages) {
        let (later, mut offset_changes) = (&self.averages, earlier.offsets);
        add_scaled(&mut offset_changes, &later.offsets, -1.0);
        let position = if later.is_advised { later.position } else { earlier.position };
        let residual_change = earlier.residual - later.residual;
        let fraction = residual_change / self.predict_change(position, &offset_changes);
        if self.unexplained_distance == 0.0 || fraction >= MIN_NORMAL_FRACTION {
            self.unexplained_distance = 0.0;
            self.switches.truncate(MAX_SWITCH_COUNT - 1);
            self.switches.push_front(Switch { position, offset_changes, residual_change });
        }
    }

    /// Returns the effect of `offsets` on the distance. Gains depend on the load, so the switches nearest to `position`
    /// count most.
    fn predict_change(&self, position: f64, offsets: &[f64]) -> f64 {
        let count = offsets.len();
        let (mut gram, mut moments) =
            (DMatrix::from_diagonal_element(count, count, RIDGE_PENALTY), DVector::zeros(count));
        for switch in &self.switches {
            let weight = (-0.5 * (switch.position - position).powi(2)).exp();
            let changes = DVectorView::from_slice(&switch.offset_changes, count);
            gram.ger(weight, &changes, &changes, 1.0);
            moments.axpy(weight * switch.residual_change, &changes, 1.0);
        }
        let solver = LeastSquares::factorize_gram(gram).filter(|_| self.switches.len() >= MIN_SWITCH_COUNT);
        solver.map_or(0.0, |solver| compute_dot(solver.compute_coefficients(&moments).as_slice(), offsets))
    }
}
