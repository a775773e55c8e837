//! Estimates the constraints whose sensor a site lacks, and calibrates each estimate on the plant's own controller.
//!
//! An estimate is stored in the slot of its constraint, which remains absent.

use pessimist_stats::compute_quantile;

use crate::align::AlignedRows;
use crate::constants::round_estimate;
use crate::derive::Evaluator;
use crate::schema::{CompiledSoftSensor, MISSING, Slot};
use crate::settings::Settings;
use crate::table::Table;
use crate::transitions::has_policy_action;
use crate::{ImportReport, WarningKind};

/// The own controller is assumed to violate a constraint on at most this fraction of the rows. See
/// `journal/decisions/supervisor/soft-sensors.md`.
const MAX_OWN_VIOLATION_RATE: f64 = 0.4;
/// A week of five-minute steps.
const MIN_CALIBRATION_ROW_COUNT: usize = 2_000;

/// A soft sensor whose constraint is absent at the site, and whose other sensors are not.
struct ActiveSensor<'a> {
    sensor: &'a CompiledSoftSensor,
    settings: &'a Settings,
    constraint_slot: Slot,
    /// These are read as logged, also if `requires` makes them absent.
    setpoint_slots: Vec<Slot>,
}

fn list_active_sensors<'a>(settings: &'a Settings, is_absent: &[bool]) -> Vec<ActiveSensor<'a>> {
    let (schema, mut sensors) = (&settings.schema, Vec::new());
    for sensor in &schema.soft_sensors {
        let constraint_slot = schema.constraint_slots[sensor.constraint_index];
        if !is_absent[schema.find_field_index(constraint_slot)] {
            continue;
        }
        let (setpoint_slots, sensor_slots): (Vec<_>, _) =
            sensor.list_slots().partition(|&slot| settings.list_setpoint_fields().any(|field| field.slot == slot));
        let is_needed = schema.mark_dependencies(|slot| sensor_slots.contains(&slot));
        if !is_needed.iter().zip(is_absent).any(|(is_needed, is_absent)| is_needed & is_absent) {
            sensors.push(ActiveSensor { sensor, settings, constraint_slot, setpoint_slots });
        }
    }
    sensors
}

impl ActiveSensor<'_> {
    /// Returns the source and the loss. `get_setpoint` returns a setpoint that is in force in `row`.
    fn evaluate_operands(&self, table: &Table, row: usize, get_setpoint: impl Fn(Slot) -> f64) -> Option<[f64; 2]> {
        let setpoints: Vec<_> = self.setpoint_slots.iter().map(|&slot| (slot, get_setpoint(slot))).collect();
        let [source, loss] = self.sensor.operands.each_ref().map(|field| {
            let value = Evaluator::new(field, &setpoints)?.evaluate_row(table, row, &(row..row + 1), self.settings);
            value.is_finite().then_some(value)
        });
        (loss? >= 0.0 && !table.is_stopped(row, &self.settings.schema)).then_some([source?, loss?])
    }

    fn compute_estimate(&self, [source, loss]: [f64; 2]) -> Option<f64> {
        Some(source - self.sensor.sign * (self.sensor.constant? * loss + self.sensor.reserve))
    }

    /// Returns the constant with which the constraint would be at its bound, without the reserve.
    fn compute_max_constant(&self, [source, loss]: [f64; 2]) -> f64 {
        let (min, max) = self.settings.constraint_bounds[self.sensor.constraint_index];
        let distance = if self.sensor.sign > 0.0 { source - f64::from(min) } else { f64::from(max) - source };
        distance / loss
    }
}

/// Estimates the constraints in the last row of `chain`, whose expressions are evaluated.
pub(crate) fn estimate_live_constraints(
    chain: &mut Table,
    settings: &Settings,
    is_absent: &[bool],
    get_setpoint: impl Fn(Slot) -> f64,
) {
    let row = chain.count_rows() - 1;
    for active in list_active_sensors(settings, is_absent) {
        let operands = active.evaluate_operands(chain, row, &get_setpoint);
        if let Some(estimate) = operands.and_then(|operands| active.compute_estimate(operands)) {
            chain.set_value(row, active.constraint_slot, estimate);
        }
    }
}

/// Returns the setpoints that soft sensors read. Call it before placeholders replace the absent ones.
pub(crate) fn copy_setpoints(rows: &AlignedRows, settings: &Settings) -> Vec<(Slot, Vec<f64>)> {
    let slots = list_active_sensors(settings, &rows.is_absent).into_iter().flat_map(|active| active.setpoint_slots);
    slots
        .map(|slot| (slot, (0..rows.table.count_rows()).map(|row| rows.table.get_value(row, slot)).collect()))
        .collect()
}

/// Estimates the constraints in each row, and reports the constants that the log gives. `setpoints` is the result of
/// [`copy_setpoints`].
pub(crate) fn apply_soft_sensors(rows: &mut AlignedRows, settings: &Settings, setpoints: &[(Slot, Vec<f64>)]) {
    for active in list_active_sensors(settings, &rows.is_absent) {
        let (mut max_constants, mut has_estimate) = (Vec::new(), false);
        for (chain, row) in rows.chains.iter().flat_map(|chain| chain.rows.clone().map(move |row| (chain, row))) {
            // A logged row holds the setpoints that apply after its readings.
            let get_setpoint = |slot| match setpoints.iter().find(|column| column.0 == slot) {
                Some((_, values)) if row > chain.rows.start => values[row - 1],
                _ => MISSING,
            };
            let Some(operands) = active.evaluate_operands(&rows.table, row, get_setpoint) else { continue };
            if let Some(estimate) = active.compute_estimate(operands) {
                rows.table.set_value(row, active.constraint_slot, estimate);
                has_estimate = true;
            }
            let previous_time = rows.table.timestamps[row] - settings.step_microseconds;
            if !has_policy_action(&rows.policy_times, chain.series_index, previous_time, settings) {
                max_constants.push(active.compute_max_constant(operands));
            }
        }
        let name = &settings.task.constraints[active.sensor.constraint_index].name;
        rows.report.estimated_constraints.extend(has_estimate.then(|| name.clone()));
        report_constant(&mut rows.report, active.sensor, name, max_constants);
    }
}

fn report_constant(report: &mut ImportReport, sensor: &CompiledSoftSensor, name: &str, mut max_constants: Vec<f64>) {
    max_constants.retain(|constant| constant.is_finite());
    let (row_count, constant_name) = (max_constants.len(), &sensor.constant_name);
    let estimate = round_estimate(compute_quantile(max_constants, MAX_OWN_VIOLATION_RATE)).unwrap_or(0.0);
    // A constant never falls, because a log need not mark the rows in which a policy approached the bound.
    if row_count >= MIN_CALIBRATION_ROW_COUNT && estimate > sensor.constant.unwrap_or(0.0) {
        report.estimated_constants.insert(constant_name.clone(), estimate);
    } else if sensor.constant.is_none() && row_count > 0 {
        let cause = match row_count {
            ..MIN_CALIBRATION_ROW_COUNT => {
                format!("it has {row_count} of the {MIN_CALIBRATION_ROW_COUNT} rows needed under the own controller")
            }
            _ => format!("the source is beyond the bound on over {}% of the rows", 100.0 * MAX_OWN_VIOLATION_RATE),
        };
        report.add_warning(WarningKind::AbsentColumn, Some(name), || {
            format!("{name} has no soft sensor, because the log cannot give constants.{constant_name}: {cause}")
        });
    }
}
