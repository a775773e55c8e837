//! Bounds the offsets that the policy requests.
//!
//! Each offset is first clamped to the trust region. The safety filter's constraint limits then apply, also beyond that
//! region. A constraint without a limit uses its margin's barrier instead.

use pessimist_constraint::Side;
use pessimist_import::Row;

use super::Supervisor;
use crate::calibration::Calibration;
use crate::settings::Settings;

/// If an offset may harm a constraint that has neither a sensor nor a limit, it stays within the own controller's usual
/// offset on that side. That radius is clamped to this range, in multiples of [`Settings::units`].
const LOGGED_RADII: [f64; 2] = [1.0, 3.0];
/// Multiplies the dither's amplitude once the saving is clear, since the dither uses up margin.
const REDUCED_DITHER_FACTOR: f64 = 0.5;

/// Vectors have one entry for each action, in the task's units.
pub(crate) struct Request<'a> {
    pub baseline: &'a [f32],
    pub offsets: Vec<f64>,
    /// The dither of each action as a multiple of its amplitude: -1, 0 or 1.
    pub dither_levels: Vec<f64>,
    pub has_clear_saving: bool,
    /// Whether `offsets` are those of a [`super::Handover`]. They are in force already, so the trust region, which has
    /// just shrunk, does not apply.
    pub is_handover: bool,
}

/// What the supervisor allows for one action, in the task's unit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct BoundedOffset {
    pub offset: f64,
    pub dither: f64,
    /// The bound of `dither`.
    pub(super) amplitude: f64,
    /// The lowest and the highest `offset` that the trust region allows.
    limits: [f64; 2],
    pub bound: Option<Bound>,
}

impl BoundedOffset {
    /// Returns the signed distance to the limit in `direction`, from `offset` or from 0, whichever is nearer.
    pub(super) fn get_headroom(&self, direction: f64) -> f64 {
        let [min, max] = self.limits;
        if direction > 0.0 { (max - self.offset.max(0.0)).max(0.0) } else { (min - self.offset.min(0.0)).min(0.0) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Bound {
    TrustRegion,
    /// A constraint is unmeasured, so the offset stays within the own controller's logged ones.
    LoggedRange,
    /// Control is returning to the own controller.
    Handover,
    /// A sensor that a constraint's limit reads must stay within its logged range.
    Load,
    /// The index of the constraint.
    Constraint(usize),
}

impl Supervisor {
    /// Bounds a request for a row that may get advice.
    pub fn bound_request(
        &self,
        settings: &Settings,
        calibration: &Calibration,
        row: &Row,
        request: &Request,
    ) -> Vec<BoundedOffset> {
        let clamp_action = |index: usize| {
            // A soft sensor is calibrated on the own controller, so a plant operator's intervention suspends it.
            let is_unguarded = |side: Side| {
                row.is_constraint_absent.contains(&true)
                    && (self.offsets.has_recent_intervention() || calibration.critic.may_harm_unmeasured(index, side))
                    && !self.has_barrier(settings, calibration, index)
            };
            self.clamp_request(settings, calibration, request, index, Side::ALL.map(is_unguarded))
        };
        let mut bounded_offsets: Vec<_> = (0..request.offsets.len()).map(clamp_action).collect();
        // The margins were measured under the setpoints of the step's first row.
        let offsets_in_force: Vec<_> =
            (self.previous.iter().flat_map(|step| &step.earlier_action).zip(request.baseline))
                .map(|(value, own)| value.map_or(0.0, |value| f64::from(value - own)))
                .collect();
        let uses_limits = settings.has_exploration() || calibration.uses_limits;
        for (index, (margin, _, guarding_action)) in self.list_margins(calibration).enumerate() {
            if guarding_action.is_none() || !uses_limits {
                margin.apply_barrier(&mut bounded_offsets, &offsets_in_force, Bound::Constraint(index / 2));
            }
        }
        for (index, bounded) in bounded_offsets.iter_mut().enumerate().filter(|_| uses_limits) {
            // If the limits cross, the lower one holds, as in the policy file.
            for side in [Side::Upper, Side::Lower] {
                self.apply_limit(settings, calibration, row, (index, side), request.baseline[index], bounded);
            }
        }
        bounded_offsets
    }

    /// Clamps one action's offset. `keeps_logged_range` says for each side whether [`LOGGED_RADII`] applies.
    fn clamp_request(
        &self,
        settings: &Settings,
        calibration: &Calibration,
        request: &Request,
        index: usize,
        keeps_logged_range: [bool; 2],
    ) -> BoundedOffset {
        let (mut bounds, mut bound) = (self.region.get_bounds(settings, index), Bound::TrustRegion);
        for side in
            Side::ALL.into_iter().filter(|&side| keeps_logged_range[side as usize] && settings.is_explored(index))
        {
            let ([min_radius, max_radius], sign) =
                (LOGGED_RADII.map(|radius| radius * settings.units[index]), f64::from(side.get_sign()));
            let radius = calibration.own_offsets[index].usual[side as usize].abs().clamp(min_radius, max_radius);
            if radius < sign * bounds[side as usize] {
                bounds[side as usize] = sign * radius;
                bound = if sign * request.offsets[index] > radius { Bound::LoggedRange } else { bound };
            }
        }
        if request.is_handover {
            bounds = [bounds[0].min(request.offsets[index]), bounds[1].max(request.offsets[index])];
        }
        let ([lower, upper], dither_factor) =
            (bounds, if request.has_clear_saving { REDUCED_DITHER_FACTOR } else { 1.0 });
        let amplitude = (dither_factor * settings.amplitudes[index]).min(0.25 * (upper - lower));
        let amplitude = if request.is_handover { 0.0 } else { amplitude };
        let limits = [lower + amplitude, upper - amplitude];
        let offset = request.offsets[index].max(limits[0]).min(limits[1]);
        BoundedOffset {
            offset,
            dither: amplitude * request.dither_levels[index],
            amplitude,
            limits,
            bound: if request.is_handover {
                Some(Bound::Handover)
            } else {
                (offset != request.offsets[index]).then_some(bound)
            },
        }
    }

    /// Moves `bounded` to the safe side of one limit, also beyond the trust region. At the limit, the dither is
    /// one-sided.
    fn apply_limit(
        &self,
        settings: &Settings,
        calibration: &Calibration,
        row: &Row,
        (index, side): (usize, Side),
        baseline: f32,
        bounded: &mut BoundedOffset,
    ) {
        let get_drift = |constraint: usize, side: Side| {
            self.margins.get(2 * constraint + side as usize).map_or(0.0, |margin| margin.estimate_drift() as f32)
        };
        let (critic, bounds) = (&calibration.critic, &settings.constraint_bounds);
        let limit = self.filter.find_limit(critic, &row.observation, (index, side), baseline, bounds, get_drift);
        let Some(limit) = limit.filter(|limit| limit.value.is_finite()) else { return };
        let (sign, max_offset) = (f64::from(side.get_sign()), f64::from(limit.value - baseline));
        if sign * bounded.offset > sign * max_offset {
            (bounded.offset, bounded.bound) =
                (max_offset, Some(limit.constraint_index.map_or(Bound::Load, Bound::Constraint)));
        }
        bounded.dither = sign * (sign * bounded.dither).min(sign * (max_offset - bounded.offset));
    }
}
