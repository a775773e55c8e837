//! A task's columns with their storage slots and compiled expressions.

use std::collections::HashSet;

use crate::expression::{Expression, Scope, Term};
use crate::table::{INVALID, OUT_OF_RANGE, Slot};
use crate::{Task, Variable};

/// Rounding in a unit conversion or a text file can put a value at its bound this share of the range outside it.
const RANGE_TOLERANCE: f64 = 1e-5;

pub(crate) struct Field {
    pub name: String,
    pub slot: Slot,
    pub min: f64,
    pub max: f64,
    pub unit: Option<String>,
    /// `None` for a column that is read from the log.
    pub expression: Option<Expression>,
}

impl Field {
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

    fn get_terms(&self) -> &[Term] {
        self.expression.as_ref().map_or(&[], |expression| &expression.terms)
    }
}

pub(crate) struct Schema {
    /// In evaluation order: inputs, observations, actions, the reward, and the terminal flag if the task has one.
    pub fields: Vec<Field>,
}

impl Schema {
    pub fn new(task: &Task) -> Result<Self, String> {
        let inputs = task.inputs.iter().zip((0..).map(Slot::Input));
        let observations = task.observations.iter().zip((0..).map(Slot::Observation));
        let actions = task.actions.iter().zip((0..).map(Slot::Action));
        let variables: Vec<_> = inputs.chain(observations).chain(actions).collect();
        let columns: Vec<_> = variables.iter().map(|&(variable, slot)| (variable.name.as_str(), slot)).collect();
        let compile_field = |name: &str, text: Option<&String>, own_index| {
            let expression = text.map(|text| Expression::compile_text(text, &Scope { columns: &columns, own_index }));
            expression.transpose().map_err(|cause| format!("the expression of {name:?} is refused: {cause}"))
        };

        let mut fields = Vec::new();
        for (index, &(Variable { name, min, max, unit, expression, .. }, slot)) in variables.iter().enumerate() {
            if !(min.is_finite() && max.is_finite() && min < max) {
                return Err(format!("{name:?} needs finite bounds with min < max, not min = {min} and max = {max}"));
            }
            let (min, max, expression) =
                (f64::from(*min), f64::from(*max), compile_field(name, expression.as_ref(), index)?);
            fields.push(Field { name: name.clone(), slot, min, max, unit: unit.clone(), expression });
        }
        let name = task.columns.reward.clone();
        let expression = compile_field(&name, task.reward.as_ref().map(|reward| &reward.expression), columns.len())?;
        let (min, max) = (f32::MIN.into(), f32::MAX.into());
        fields.push(Field { name, slot: Slot::Reward, min, max, unit: None, expression });
        if let Some(name) = task.columns.terminal.clone() {
            fields.push(Field { name, slot: Slot::Terminal, min: 0.0, max: 1.0, unit: None, expression: None });
        }

        let mut names = HashSet::new();
        for name in fields.iter().map(|field| &field.name).chain([&task.columns.timestamp]).chain(&task.columns.series)
        {
            if name.trim().is_empty() || !names.insert(name) {
                return Err(format!("the column name {name:?} is empty or used twice"));
            }
        }
        Ok(Self { fields })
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
