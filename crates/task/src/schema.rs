//! A task's columns with their storage slots and compiled expressions.

use std::collections::HashSet;
use std::sync::OnceLock;

use crate::expression::{Expression, Scope, Term};
use crate::{Constraint, RatioEstimate, SoftSensor, Task, Variable};

/// The share of its range by which a value may exceed a bound, through rounding in a unit conversion or a text file.
const RANGE_TOLERANCE: f64 = 1e-5;
/// The most by which an input or an observation that is derived from inputs is clamped. It covers the drift of a rolling sum.
const MAX_DERIVED_CLAMPING: f64 = 1e-9;

/// An empty cell. Another row with the same timestamp, or a held value, may still fill it.
pub const MISSING: f64 = f64::NAN;
/// Status text, a missing-value marker, a bad quality flag, or an expression without a finite result.
pub const INVALID: f64 = f64::INFINITY;
pub const OUT_OF_RANGE: f64 = f64::NEG_INFINITY;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slot {
    /// The task's inputs, followed by the actions' bases, `running` and the constraints.
    Input(usize),
    Observation(usize),
    Action(usize),
    Reward,
    Terminal,
}

pub struct Field {
    pub name: String,
    pub slot: Slot,
    pub min: f64,
    pub max: f64,
    pub unit: Option<String>,
    /// `None` for a column that is read from the log.
    pub expression: Option<Expression>,
    pub is_optional: bool,
    /// The field is absent if any of these is.
    required_slots: Vec<Slot>,
    /// Whether the plant does not share this optional column, so that it is absent whatever the log holds. It has a
    /// constant expression, unless it is read for live `running` and constraints.
    pub is_withheld: bool,
    /// The value at a site where the field is absent.
    pub placeholder: f64,
    /// Caches [`Expression::find_min_coefficient`].
    min_coefficient: OnceLock<f64>,
}

impl Field {
    fn new(name: &str, slot: Slot, expression: Option<Expression>) -> Self {
        Self {
            name: name.into(),
            slot,
            min: f32::MIN.into(),
            max: f32::MAX.into(),
            unit: None,
            expression,
            is_optional: false,
            required_slots: Vec::new(),
            is_withheld: false,
            placeholder: MISSING,
            min_coefficient: OnceLock::new(),
        }
    }

    /// Returns by how much a valid value may exceed a bound.
    pub(crate) fn get_range_tolerance(&self) -> f64 {
        RANGE_TOLERANCE * (self.max - self.min)
    }

    /// Returns the most by which a valid value is clamped. A derived value that is further out stays as it is, since its
    /// difference from the same expression without a bound would be nonzero in single rows.
    pub(crate) fn get_max_clamping(&self) -> f64 {
        let is_rounded = |term: &Term| matches!(term.get_slot(), Some(Slot::Observation(_) | Slot::Action(_)));
        let limit = match &self.expression {
            Some(expression) if !expression.terms.is_empty() && !matches!(self.slot, Slot::Action(_)) => {
                // An observation or an action has single precision. Its error is far below one unit, and a clamping by
                // the effect of one unit makes no polynomial selective.
                let find_coefficient = || expression.find_min_coefficient().unwrap_or(f64::INFINITY);
                let reads_rounded_value = expression.terms.iter().any(is_rounded);
                if reads_rounded_value { *self.min_coefficient.get_or_init(find_coefficient) } else { 0.0 }
            }
            _ => f64::INFINITY,
        };
        self.get_range_tolerance().min(limit.max(MAX_DERIVED_CLAMPING))
    }

    /// Returns `value` if it is within the field's range or its tolerance, or else the marker for what is wrong with it.
    #[inline]
    pub fn check_range(&self, value: f64) -> f64 {
        if (self.min..=self.max).contains(&value) {
            return value;
        }
        let clamped = value.clamp(self.min, self.max);
        match (value - clamped).abs() {
            _ if !value.is_finite() => INVALID,
            excess if excess > self.get_range_tolerance() || self.slot == Slot::Reward => OUT_OF_RANGE,
            excess if excess > self.get_max_clamping() => value,
            _ => clamped,
        }
    }

    pub fn get_terms(&self) -> &[Term] {
        self.expression.as_ref().map_or(&[], |expression| &expression.terms)
    }
}

pub struct Schema {
    /// In evaluation order: inputs, observations, actions (each after its base), `running`, constraints, the reward,
    /// and the terminal flag.
    pub fields: Vec<Field>,
    /// For each action, the slot of its `offset_from`.
    pub base_slots: Vec<Option<Slot>>,
    pub running_slot: Option<Slot>,
    pub constraint_slots: Vec<Slot>,
    pub estimators: Vec<Estimator>,
    pub soft_sensors: Vec<CompiledSoftSensor>,
}

/// A compiled [`RatioEstimate`].
pub struct Estimator {
    pub field_index: usize,
    /// The numerator and the denominator.
    pub operands: [Field; 2],
    pub tolerance: Option<f64>,
}

pub struct CompiledSoftSensor {
    pub constraint_index: usize,
    /// The source and the loss.
    pub operands: [Field; 2],
    /// 1 for a constraint with a `min`, and -1 for one with a `max`.
    pub sign: f64,
    pub reserve: f64,
    pub constant_name: String,
    /// The site's settings give it.
    pub constant: Option<f64>,
}

impl CompiledSoftSensor {
    /// Returns the slots that the operands read.
    pub fn list_slots(&self) -> impl Iterator<Item = Slot> {
        self.operands.iter().flat_map(Field::get_terms).filter_map(Term::get_slot)
    }
}

impl Schema {
    pub fn new(task: &Task) -> Result<Self, String> {
        let inputs = task.inputs.iter().zip((0..).map(Slot::Input));
        let observations = task.observations.iter().zip((0..).map(Slot::Observation));
        let actions = task.actions.iter().zip((0..).map(Slot::Action));
        let variables: Vec<_> = inputs.chain(observations).chain(actions).collect();
        let columns: Vec<_> = variables.iter().map(|&(variable, slot)| (variable.name.as_str(), slot)).collect();
        let compile_field = |name: &str, text: Option<&String>, known_count, own_slot| {
            let scope = Scope { columns: &columns, known_count, own_slot, step_seconds: task.step_seconds };
            match text.map(|text| Expression::compile_text(text, &scope)).transpose() {
                Ok(expression) => Ok(Field::new(name, own_slot, expression)),
                Err(cause) => Err(format!("the expression of {name:?} is refused: {cause}")),
            }
        };
        let mut free_slots = (task.inputs.len()..).map(Slot::Input);

        let (mut fields, mut base_slots) = (Vec::new(), vec![None; task.actions.len()]);
        let mut estimators = Vec::new();
        for (index, &(variable, slot)) in variables.iter().enumerate() {
            let Variable { name, min, max, .. } = variable;
            if !(min.is_finite() && max.is_finite() && min < max) {
                return Err(format!("{name:?} needs finite bounds with min < max, not min = {min} and max = {max}"));
            }
            let mut expression = variable.expression.clone();
            // The site's settings replace this constant.
            if variable.per_site && (expression.replace(min.to_string()).is_some() || variable.optional) {
                return Err(format!("{name:?} has per_site = true, so it takes no expression and is not optional"));
            }
            if let Some(RatioEstimate { numerator, denominator, tolerance }) = &variable.estimate {
                let compile_operand =
                    |text| compile_field(&format!("{name}.estimate"), Some(text), columns.len(), Slot::Reward);
                let operands = [compile_operand(numerator)?, compile_operand(denominator)?];
                // Estimates read a sample of the rows, whereas a rolling mean needs all of them.
                let has_mean = operands.iter().flat_map(Field::get_terms).any(|term| matches!(term, Term::Mean { .. }));
                if !variable.per_site || has_mean || !tolerance.is_none_or(|tolerance| tolerance > 0.0) {
                    return Err(format!("the estimate of {name:?} needs per_site = true, tolerance > 0 and no mean()"));
                }
                estimators.push(Estimator { field_index: fields.len(), operands, tolerance: *tolerance });
            }
            if let (Slot::Action(action_index), Some(base)) = (slot, &variable.offset_from)
                && let Some(base_slot) = free_slots.next()
            {
                base_slots[action_index] = Some(base_slot);
                fields.push(compile_field(&format!("{name}.offset_from"), Some(base), index, base_slot)?);
                let setpoint = task.find_setpoint_input(variable).map(|index| &task.inputs[index].name);
                expression = expression.or(setpoint.map(|setpoint| format!("{{{setpoint}}} - ({base})")));
            }
            let find_required_slot = |required: &String| match columns.iter().find(|(name, _)| name == required) {
                Some(&(_, slot)) if variable.optional => Ok(slot),
                Some(_) => Err(format!("{name:?} has `requires`, so it needs optional = true")),
                None => Err(format!("{name:?} requires {required:?}, which is not a column of the task")),
            };
            fields.push(Field {
                required_slots: variable.requires.iter().map(find_required_slot).collect::<Result<_, _>>()?,
                min: f64::from(*min),
                max: f64::from(*max),
                unit: variable.unit.clone(),
                is_optional: variable.optional,
                placeholder: variable.get_placeholder().into(),
                ..compile_field(name, expression.as_ref(), index, slot)?
            });
        }
        let mut conditions = Vec::new();
        let running = task.running.iter().map(|text| ("running", text, 1.0));
        let constraints = task.constraints.iter().map(|entry| (entry.name.as_str(), &entry.expression, MISSING));
        for ((name, text, placeholder), slot) in running.chain(constraints).zip(free_slots) {
            let field = compile_field(name, Some(text), columns.len(), slot)?;
            conditions.push(Field { is_optional: true, placeholder, ..field });
        }
        let condition_index = fields.len();
        let reward = task.reward.as_ref().map(|reward| &reward.expression);
        fields.push(compile_field(&task.columns.reward, reward, columns.len(), Slot::Reward)?);
        if let Some(name) = &task.columns.terminal {
            fields.push(Field { min: 0.0, max: 1.0, ..Field::new(name, Slot::Terminal, None) });
        }

        let soft_sensors =
            compile_soft_sensors(task, |name, text| compile_field(name, Some(text), columns.len(), Slot::Reward))?;

        let mut names = HashSet::new();
        let value_names =
            fields.iter().map(|field| &field.name).chain(soft_sensors.iter().map(|sensor| &sensor.constant_name));
        for name in value_names.chain([&task.columns.timestamp]).chain(&task.columns.series) {
            if name.trim().is_empty() || !names.insert(name) {
                return Err(format!("the column name {name:?} is empty or used twice"));
            }
        }
        let mut constraint_slots: Vec<_> = conditions.iter().map(|field| field.slot).collect();
        let running_slot = task.running.is_some().then(|| constraint_slots.remove(0));
        // Inserted after the check, because a constraint may have the name of the column that it bounds.
        fields.splice(condition_index..condition_index, conditions);
        Ok(Self { fields, base_slots, running_slot, constraint_slots, estimators, soft_sensors })
    }

    pub fn is_soft_sensor_input(&self, slot: Slot) -> bool {
        self.soft_sensors.iter().flat_map(CompiledSoftSensor::list_slots).any(|input| input == slot)
    }

    /// Returns, for each field, whether it is optional and is or needs a column that the site lacks. `is_missing`
    /// says whether the log lacks the optional column with a field index.
    pub fn mark_absent_fields(&self, is_missing: impl Fn(usize) -> bool) -> Vec<bool> {
        let fields = || self.fields.iter().enumerate();
        let is_lacking = |&(index, field): &(usize, &Field)| {
            if field.expression.is_some() { field.is_withheld } else { field.is_optional && is_missing(index) }
        };
        let lacking_indexes: Vec<_> = fields().filter(is_lacking).map(|(index, _)| index).collect();
        let is_absent = |field: &Field| {
            let is_needed = self.mark_dependencies(|slot| slot == field.slot || field.required_slots.contains(&slot));
            lacking_indexes.iter().any(|&index| is_needed[index])
        };
        self.fields.iter().map(|field| field.is_optional && is_absent(field)).collect()
    }

    /// Returns the fields that are read from the log, with their indexes in `self.fields`.
    pub fn get_logged_fields(&self) -> impl Iterator<Item = (usize, &Field)> {
        self.fields.iter().enumerate().filter(|(_, field)| field.expression.is_none())
    }

    pub fn find_field_index(&self, slot: Slot) -> usize {
        self.fields.iter().position(|field| field.slot == slot).expect("every slot has a field")
    }

    /// Returns, for each field, how many earlier rows its value depends on.
    pub fn count_history_steps(&self) -> Vec<usize> {
        let mut step_counts = vec![0; self.fields.len()];
        // A lag may refer to a later field, so repeat until every dependency chain has been followed.
        for _ in &self.fields {
            let previous_counts = step_counts.clone();
            for (index, field) in self.fields.iter().enumerate() {
                let term_counts = field.get_terms().iter().map(|&term| match term {
                    Term::Lag { slot, step_count } => step_counts[self.find_field_index(slot)] + step_count,
                    Term::Mean { slot, step_count } => step_counts[self.find_field_index(slot)] + step_count - 1,
                    Term::Next { .. } | Term::Clock(_) => 0,
                });
                step_counts[index] = term_counts.max().unwrap_or(0);
            }
            if step_counts == previous_counts {
                break;
            }
        }
        step_counts
    }

    /// Returns, for each field, whether a field that `is_result` selects needs it.
    pub fn mark_dependencies(&self, is_result: impl Fn(Slot) -> bool) -> Vec<bool> {
        let mut is_needed = vec![false; self.fields.len()];
        let mut pending: Vec<_> = self.fields.iter().map(|field| field.slot).filter(|&slot| is_result(slot)).collect();
        while let Some(slot) = pending.pop() {
            let index = self.find_field_index(slot);
            if !std::mem::replace(&mut is_needed[index], true) {
                pending.extend(self.fields[index].get_terms().iter().filter_map(Term::get_slot));
            }
        }
        is_needed
    }

    /// Returns the largest number of steps over which one expression compares `column` with itself.
    pub fn count_difference_steps(&self, column: Slot) -> usize {
        let count_steps = |field: &Field| {
            let offsets = field.get_terms().iter().filter_map(|term| match *term {
                Term::Lag { slot, step_count } if slot == column => Some(step_count + 1),
                Term::Next { slot } if slot == column => Some(0),
                _ => None,
            });
            Some(offsets.clone().max()? - offsets.min()?)
        };
        self.fields.iter().filter_map(count_steps).max().unwrap_or(0)
    }

    pub fn uses_clock(&self) -> bool {
        self.fields.iter().flat_map(Field::get_terms).any(|term| matches!(term, Term::Clock(_)))
    }
}

fn compile_soft_sensors(
    task: &Task,
    compile_operand: impl Fn(&str, &String) -> Result<Field, String>,
) -> Result<Vec<CompiledSoftSensor>, String> {
    let mut sensors = Vec::new();
    for (constraint_index, Constraint { name, min, max, soft_sensor, .. }) in task.constraints.iter().enumerate() {
        let Some(SoftSensor { source, loss, constant, reserve }) = soft_sensor else { continue };
        let key = format!("{name}.soft_sensor");
        let operands =
            [compile_operand(&format!("{key}.source"), source)?, compile_operand(&format!("{key}.loss"), loss)?];
        let is_in_row = |term: &Term| matches!(term, Term::Lag { step_count: 0, .. } | Term::Clock(_));
        if !operands.iter().flat_map(Field::get_terms).all(is_in_row) {
            return Err(format!("{key} cannot use lag, mean or next; compute the value under [[inputs]]"));
        }
        if min.is_some() == max.is_some() {
            return Err(format!("{key} needs a constraint with exactly one of min and max"));
        }
        if !(0.0..f64::INFINITY).contains(reserve) {
            return Err(format!("{key}.reserve must be finite and at least 0, not {reserve}"));
        }
        sensors.push(CompiledSoftSensor {
            constraint_index,
            operands,
            sign: if min.is_some() { 1.0 } else { -1.0 },
            reserve: *reserve,
            constant_name: constant.clone(),
            constant: None,
        });
    }
    Ok(sensors)
}
