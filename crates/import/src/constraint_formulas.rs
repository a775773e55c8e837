//! Converts the constraints and soft sensors that the observations of one row determine into formulas of them.

use crate::ConstraintFormulas;
use crate::expression::Term;
use crate::formula::{Formula, Instruction, Operation};
use crate::schema::{Field, Slot};
use crate::settings::Settings;
use crate::table::Table;

/// An affine function may miss a logged value by this fraction of the largest one, which covers single precision.
const AFFINE_TOLERANCE: f64 = 1e-5;

/// `table` holds the log's rows, with all expressions evaluated.
pub(crate) fn find_constraint_formulas(
    table: &Table,
    is_absent: &[bool],
    settings: &Settings,
) -> Vec<ConstraintFormulas> {
    let schema = &settings.schema;
    let is_needed =
        schema.mark_dependencies(|slot| schema.constraint_slots.contains(&slot) || schema.is_soft_sensor_input(slot));
    let inline_terms = |field: &Field, formulas: &[Option<Formula>]| {
        let find_formula = |term: &Term| match *term {
            Term::Lag { slot, step_count: 0 } => formulas[schema.find_field_index(slot)].clone(),
            _ => None,
        };
        let terms: Option<Vec<_>> = field.get_terms().iter().map(find_formula).collect();
        field.expression.as_ref()?.build_formula(&terms?)
    };
    let mut formulas: Vec<Option<Formula>> = vec![None; schema.fields.len()];
    for (index, field) in schema.fields.iter().enumerate().filter(|&(index, _)| is_needed[index] && !is_absent[index]) {
        formulas[index] = match field.slot {
            Slot::Observation(index) => Some(Formula(vec![Instruction::Observation(index)])),
            _ => inline_terms(field, &formulas).or_else(|| {
                schema.fields.iter().find_map(|observation| invert_observation(table, observation, field.slot))
            }),
        };
    }
    let convert_constraint = |(index, &slot): (usize, &Slot)| {
        let sensor = schema.soft_sensors.iter().find(|sensor| sensor.constraint_index == index);
        let operands = sensor.map(|sensor| sensor.operands.each_ref().map(|field| inline_terms(field, &formulas)));
        let (min, max) = settings.constraint_bounds[index];
        ConstraintFormulas {
            min: min.max(f32::MIN),
            max: max.min(f32::MAX),
            value: formulas[schema.find_field_index(slot)].clone(),
            soft_sensor: operands.and_then(|[source, loss]| Some([source?, loss?])),
            soft_sensor_constant: sensor.and_then(|sensor| Some(sensor.constant? as f32)),
        }
    };
    schema.constraint_slots.iter().enumerate().map(convert_constraint).collect()
}

/// Returns the value in `slot` as a formula of `observation`, if that reads it and only rescales it.
fn invert_observation(table: &Table, observation: &Field, slot: Slot) -> Option<Formula> {
    let is_source = |term: &Term| matches!(*term, Term::Lag { slot: other, step_count: 0 } if other == slot);
    let Slot::Observation(index) = observation.slot else { return None };
    observation.get_terms().iter().find(|term| is_source(term))?;
    let pairs = (0..table.count_rows()).map(|row| (table.get_value(row, observation.slot), table.get_value(row, slot)));
    let mut pairs = pairs.filter(|(observed, source)| observed.is_finite() && source.is_finite());
    let low = pairs.clone().min_by(|left, right| left.0.total_cmp(&right.0))?;
    let high = pairs.clone().max_by(|left, right| left.0.total_cmp(&right.0))?;
    let slope = (high.1 - low.1) / (high.0 - low.0);
    let (intercept, tolerance) = (low.1 - slope * low.0, AFFINE_TOLERANCE * low.1.abs().max(high.1.abs()));
    let is_affine = pairs.all(|(observed, source)| (slope * observed + intercept - source).abs() <= tolerance);
    let [slope, intercept] = [slope, intercept].map(|value| Formula::from_constant(value as f32));
    let product = Formula::apply_operation(Operation::Mul, [Formula(vec![Instruction::Observation(index)]), slope]);
    is_affine.then(|| Formula::apply_operation(Operation::Add, [product, intercept]))
}
