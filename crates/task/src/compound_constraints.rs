//! Converts each constraint that several observations of one row determine into a formula of those observations.

use crate::CompoundConstraint;
use crate::expression::Term;
use crate::formula::{Formula, Instruction, Operation};
use crate::schema::{Field, Slot};
use crate::settings::Settings;
use crate::table::Table;

/// An affine function may miss a logged value by this fraction of the largest one, which covers single precision.
const AFFINE_TOLERANCE: f64 = 1e-5;

/// `table` holds the log's rows, with all expressions evaluated.
pub(crate) fn find_compound_constraints(
    table: &Table,
    is_absent: &[bool],
    settings: &Settings,
) -> Vec<CompoundConstraint> {
    let schema = &settings.schema;
    let is_needed = schema.mark_dependencies(|slot| schema.constraint_slots.contains(&slot));
    let mut formulas: Vec<Option<Formula>> = vec![None; schema.fields.len()];
    for (index, field) in schema.fields.iter().enumerate().filter(|&(index, _)| is_needed[index] && !is_absent[index]) {
        let find_formula = |term: &Term| match *term {
            Term::Lag { slot, step_count: 0 } => formulas[schema.find_field_index(slot)].clone(),
            _ => None,
        };
        let inline_terms = || {
            let terms: Option<Vec<_>> = field.get_terms().iter().map(find_formula).collect();
            field.expression.as_ref()?.build_formula(&terms?)
        };
        formulas[index] = match field.slot {
            Slot::Observation(index) => Some(Formula(vec![Instruction::Observation(index)])),
            _ => inline_terms().or_else(|| {
                schema.fields.iter().find_map(|observation| invert_observation(table, observation, field.slot))
            }),
        };
    }
    let convert_constraint = |(&slot, &(min, max)): (&Slot, &(f32, f32))| {
        let formula = formulas[schema.find_field_index(slot)].take()?;
        let (min, max) = (min.max(f32::MIN), max.min(f32::MAX));
        (formula.list_observations().len() > 1).then_some(CompoundConstraint { formula, min, max })
    };
    schema.constraint_slots.iter().zip(&settings.constraint_bounds).filter_map(convert_constraint).collect()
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
