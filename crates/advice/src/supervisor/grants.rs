//! Bounds a request by the trust region and the barriers.

use pessimist_task::Row;

use super::Supervisor;
use crate::calibration::Calibration;
use crate::settings::Settings;

/// Where a constraint is unmeasured, the own controller's usual offsets count as within this range of units.
const LOGGED_RADII: [f64; 2] = [1.0, 3.0];
/// The dither uses up margin, so a clear saving reduces it.
const REDUCED_DITHER_FACTOR: f64 = 0.5;

/// Vectors have one entry for each action, in the task's units.
pub(crate) struct Request<'a> {
    pub baseline: &'a [f32],
    pub offsets: Vec<f64>,
    /// -1, 0 or 1.
    pub dither_levels: Vec<f64>,
    pub has_clear_saving: bool,
}

/// What the supervisor allows for one action, in the task's unit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Grant {
    pub offset: f64,
    pub dither: f64,
    /// The bound of `dither`.
    pub(super) amplitude: f64,
    /// The lowest and the highest `offset` that the trust region allows.
    limits: [f64; 2],
    pub bound: Option<Bound>,
}

impl Grant {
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
    ) -> Vec<Grant> {
        // The margins were measured under the setpoints of the step's first row.
        let offsets_in_force: Vec<_> =
            (self.previous.iter().flat_map(|step| &step.earlier_action).zip(request.baseline))
                .map(|(value, own)| value.map_or(0.0, |value| f64::from(value - own)))
                .collect();
        let apply_barriers = |grants: &mut [Grant], is_estimated: bool| {
            let mut is_satisfied = true;
            for (index, margin) in self.margins.iter().enumerate() {
                if margin.is_estimated == is_estimated {
                    is_satisfied &= margin.apply_barrier(grants, &offsets_in_force, Bound::Constraint(index / 2));
                }
            }
            is_satisfied
        };
        let has_absent_sensor = row.is_constraint_absent.contains(&true);
        let mut grants = self.clamp_request(settings, calibration, request, has_absent_sensor);
        // A soft sensor is calibrated on the own controller, so an operator's intervention invalidates it.
        if has_absent_sensor && row.is_constraint_absent == row.is_constraint_estimated && !self.has_operator_intervened
        {
            let mut wider_grants = self.clamp_request(settings, calibration, request, false);
            if apply_barriers(&mut wider_grants, true) {
                for (grant, wider) in grants.iter_mut().zip(wider_grants) {
                    *grant = if wider.offset.abs() > grant.offset.abs() { wider } else { *grant };
                }
            }
        }
        apply_barriers(&mut grants, false);
        grants
    }

    fn clamp_request(
        &self,
        settings: &Settings,
        calibration: &Calibration,
        request: &Request,
        keeps_logged_range: bool,
    ) -> Vec<Grant> {
        let dither_factor = if request.has_clear_saving { REDUCED_DITHER_FACTOR } else { 1.0 };
        let clamp_offset = |index: usize| {
            let ([mut lower, mut upper], mut bound) = (self.region.get_bounds(settings, index), Bound::TrustRegion);
            if keeps_logged_range && settings.is_explored(index) && !self.is_guarded(settings, calibration, index) {
                let [min_radius, max_radius] = LOGGED_RADII.map(|radius| radius * settings.units[index]);
                let [below, above] =
                    calibration.own_offsets[index].usual.map(|offset| offset.abs().clamp(min_radius, max_radius));
                if !(-below..=above).contains(&request.offsets[index].clamp(lower, upper)) {
                    bound = Bound::LoggedRange;
                }
                (lower, upper) = (lower.max(-below), upper.min(above));
            }
            let amplitude = (dither_factor * settings.amplitudes[index]).min(0.25 * (upper - lower));
            let limits = [lower + amplitude, upper - amplitude];
            let offset = request.offsets[index].max(limits[0]).min(limits[1]);
            let dither = amplitude * request.dither_levels[index];
            Grant { offset, dither, amplitude, limits, bound: (offset != request.offsets[index]).then_some(bound) }
        };
        (0..request.offsets.len()).map(clamp_offset).collect()
    }
}
