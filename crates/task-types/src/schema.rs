//! A task's columns with their storage slots and compiled expressions.

use std::collections::HashSet;

use crate::expression::{Expression, Scope, Term};
use crate::{Task, Variable};

/// Rounding in a unit conversion or a text file can put a value at its bound this share of the range outside it.
const RANGE_TOLERANCE: f64 = 1e-5;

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
    /// Whether the plant does not share this optional column, so that it is absent whatever the log holds.
    pub is_withheld: bool,
    /// The value at a site where the field is absent.
    pub placeholder: f64,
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
        }
    }

    /// Returns `value` within the field's range, or else the marker for what is wrong with it.
    #[inline]
    pub fn check_range(&self, value: f64) -> f64 {
        if (self.min..=self.max).contains(&value) {
            return value;
        }
        let clamped = value.clamp(self.min, self.max);
        if !value.is_finite() {
            INVALID
        } else if (value - clamped).abs() <= RANGE_TOLERANCE * (self.max - self.min) && self.slot != Slot::Reward {
            clamped
        } else {
            OUT_OF_RANGE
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
}

impl Schema {
    pub fn new(task: &Task) -> Result<Self, String> {
        let inputs = task.inputs.iter().zip((0..).map(Slot::Input));
        let observations = task.observations.iter().zip((0..).map(Slot::Observation));
        let actions = task.actions.iter().zip((0..).map(Slot::Action));
        let variables: Vec<_> = inputs.chain(observations).chain(actions).collect();
        let columns: Vec<_> = variables.iter().map(|&(variable, slot)| (variable.name.as_str(), slot)).collect();
        let compile_field = |name: &str, text: Option<&String>, known_count, own_slot| {
            let scope = Scope { columns: &columns, known_count, own_slot };
            match text.map(|text| Expression::compile_text(text, &scope)).transpose() {
                Ok(expression) => Ok(Field::new(name, own_slot, expression)),
                Err(cause) => Err(format!("the expression of {name:?} is refused: {cause}")),
            }
        };
        let mut free_slots = (task.inputs.len()..).map(Slot::Input);

        let (mut fields, mut base_slots) = (Vec::new(), vec![None; task.actions.len()]);
        for (index, &(variable, slot)) in variables.iter().enumerate() {
            let Variable { name, min, max, .. } = variable;
            if !(min.is_finite() && max.is_finite() && min < max) {
                return Err(format!("{name:?} needs finite bounds with min < max, not min = {min} and max = {max}"));
            }
            let mut expression = variable.expression.clone();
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

        let mut names = HashSet::new();
        for name in fields.iter().map(|field| &field.name).chain([&task.columns.timestamp]).chain(&task.columns.series)
        {
            if name.trim().is_empty() || !names.insert(name) {
                return Err(format!("the column name {name:?} is empty or used twice"));
            }
        }
        let mut constraint_slots: Vec<_> = conditions.iter().map(|field| field.slot).collect();
        let running_slot = task.running.is_some().then(|| constraint_slots.remove(0));
        // Inserted after the check, because a constraint may have the name of the column that it bounds.
        fields.splice(condition_index..condition_index, conditions);
        Ok(Self { fields, base_slots, running_slot, constraint_slots })
    }

    /// Returns, for each field, whether it is optional and is or needs a column that the site lacks. `is_missing`
    /// says whether the log lacks the optional column with a field index.
    pub fn mark_absent_fields(&self, is_missing: impl Fn(usize) -> bool) -> Vec<bool> {
        let fields = || self.fields.iter().enumerate();
        let is_lacking = |&(index, field): &(usize, &Field)| {
            field.is_withheld || field.is_optional && field.expression.is_none() && is_missing(index)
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
                pending.extend(self.fields[index].get_terms().iter().filter_map(|&term| match term {
                    Term::Lag { slot, .. } | Term::Mean { slot, .. } | Term::Next { slot } => Some(slot),
                    Term::Clock(_) => None,
                }));
            }
        }
        is_needed
    }

    pub fn uses_clock(&self) -> bool {
        self.fields.iter().flat_map(Field::get_terms).any(|term| matches!(term, Term::Clock(_)))
    }
}
