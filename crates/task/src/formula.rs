//! An expression of one row's observations, in a form that a policy file can hold and evaluate.

use std::collections::BTreeSet;
use std::str::FromStr;

use exmex::{BinOp, MakeOperators, Operator};
use serde::{Deserialize, Serialize};

use crate::expression::Operators;

/// Each has the name of its ONNX operator. `Less` gives 0 or 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Add,
    Sub,
    Mul,
    Div,
    Pow,
    Min,
    Max,
    Less,
    Abs,
    Sqrt,
    Exp,
    Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Instruction {
    Constant(f32),
    Observation(usize),
    Apply(Operation),
}

/// Instructions in postfix order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Formula(pub Vec<Instruction>);

/// A constraint that several observations determine. Its bounds are finite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompoundConstraint {
    pub formula: Formula,
    pub min: f32,
    pub max: f32,
}

/// One constraint at one site, in terms of a row's observations.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ConstraintFormulas {
    /// The site's bounds, which are finite.
    pub min: f32,
    pub max: f32,
    /// `None` if the site lacks a sensor, or the constraint reads anything else than these observations.
    pub value: Option<Formula>,
    /// The source and the loss of its soft sensor, on the same conditions.
    pub soft_sensor: Option<[Formula; 2]>,
    /// The constant that the site's config states.
    pub soft_sensor_constant: Option<f32>,
}

impl Operation {
    fn count_operands(self) -> usize {
        if matches!(self, Self::Abs | Self::Sqrt | Self::Exp | Self::Log) { 1 } else { 2 }
    }

    fn compute_value(self, operands: &[f32]) -> f32 {
        let (first, last) = (operands[0], operands[operands.len() - 1]);
        match self {
            Self::Add => first + last,
            Self::Sub => first - last,
            Self::Mul => first * last,
            Self::Div => first / last,
            Self::Pow => first.powf(last),
            Self::Min => first.min(last),
            Self::Max => first.max(last),
            Self::Less => f32::from(first < last),
            Self::Abs => first.abs(),
            Self::Sqrt => first.sqrt(),
            Self::Exp => first.exp(),
            Self::Log => first.ln(),
        }
    }
}

impl Formula {
    pub fn from_constant(value: f32) -> Self {
        Self(vec![Instruction::Constant(value)])
    }

    pub fn get_constant(&self) -> Option<f32> {
        if let [Instruction::Constant(value)] = self.0[..] { Some(value) } else { None }
    }

    /// An operation on constants gives a constant.
    pub fn apply_operation<const N: usize>(operation: Operation, operands: [Self; N]) -> Self {
        match operands.iter().map(Self::get_constant).collect::<Option<Vec<_>>>() {
            Some(values) => Self::from_constant(operation.compute_value(&values)),
            None => Self(
                operands.into_iter().flat_map(|operand| operand.0).chain([Instruction::Apply(operation)]).collect(),
            ),
        }
    }

    pub fn list_observations(&self) -> BTreeSet<usize> {
        let get_index =
            |instruction: &_| if let Instruction::Observation(index) = instruction { Some(*index) } else { None };
        self.0.iter().filter_map(get_index).collect()
    }

    /// Calls `execute` with each instruction and its operands. Returns `None` for a malformed formula.
    pub fn fold_instructions<T>(&self, mut execute: impl FnMut(Instruction, &[T]) -> T) -> Option<T> {
        let mut stack = Vec::new();
        for &instruction in &self.0 {
            let count = if let Instruction::Apply(operation) = instruction { operation.count_operands() } else { 0 };
            let start = stack.len().checked_sub(count)?;
            let value = execute(instruction, &stack[start..]);
            stack.truncate(start);
            stack.push(value);
        }
        stack.pop().filter(|_| stack.is_empty())
    }

    /// Returns whether the formula is well formed, and reads only the first `observation_count` observations.
    pub fn is_valid(&self, observation_count: usize) -> bool {
        self.fold_instructions(|_, _| ()).is_some() && self.list_observations().last() < Some(&observation_count)
    }

    /// Returns NaN for a malformed formula.
    pub fn compute_value(&self, observation: &[f32]) -> f32 {
        let value = self.fold_instructions(|instruction, operands| match instruction {
            Instruction::Constant(value) => value,
            Instruction::Observation(index) => observation[index],
            Instruction::Apply(operation) => operation.compute_value(operands),
        });
        value.unwrap_or(f32::NAN)
    }
}

impl CompoundConstraint {
    /// A value that is not a number is a violation.
    pub fn is_satisfied(&self, observation: &[f32]) -> bool {
        (self.min..=self.max).contains(&self.formula.compute_value(observation))
    }
}

impl FromStr for Formula {
    type Err = std::num::ParseFloatError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self::from_constant)
    }
}

/// Those of [`Operators`] that a formula can express. Evaluating an expression with them builds its formula.
#[derive(Clone, Debug)]
pub(crate) struct FormulaOperators;

fn compare_at_most(left: Formula, right: Formula) -> Formula {
    let is_greater = Formula::apply_operation(Operation::Less, [right, left]);
    Formula::apply_operation(Operation::Sub, [Formula::from_constant(1.0), is_greater])
}

fn find_binary_function(symbol: &str) -> Option<fn(Formula, Formula) -> Formula> {
    Some(match symbol {
        "+" => |left, right| Formula::apply_operation(Operation::Add, [left, right]),
        "-" => |left, right| Formula::apply_operation(Operation::Sub, [left, right]),
        "*" | "~" => |left, right| Formula::apply_operation(Operation::Mul, [left, right]),
        "/" => |left, right| Formula::apply_operation(Operation::Div, [left, right]),
        "^" => |left, right| Formula::apply_operation(Operation::Pow, [left, right]),
        "min" => |left, right| Formula::apply_operation(Operation::Min, [left, right]),
        "max" => |left, right| Formula::apply_operation(Operation::Max, [left, right]),
        "<" => |left, right| Formula::apply_operation(Operation::Less, [left, right]),
        ">" => |left, right| Formula::apply_operation(Operation::Less, [right, left]),
        "<=" => compare_at_most,
        ">=" => |left, right| compare_at_most(right, left),
        "==" => |left, right| {
            let operands = [compare_at_most(left.clone(), right.clone()), compare_at_most(right, left)];
            Formula::apply_operation(Operation::Mul, operands)
        },
        _ => return None,
    })
}

fn find_unary_function(symbol: &str) -> Option<fn(Formula) -> Formula> {
    Some(match symbol {
        "-" => |value| Formula::apply_operation(Operation::Mul, [value, Formula::from_constant(-1.0)]),
        "abs" => |value| Formula::apply_operation(Operation::Abs, [value]),
        "sqrt" => |value| Formula::apply_operation(Operation::Sqrt, [value]),
        "exp" => |value| Formula::apply_operation(Operation::Exp, [value]),
        "ln" | "log" => |value| Formula::apply_operation(Operation::Log, [value]),
        _ => return None,
    })
}

impl MakeOperators<Formula> for FormulaOperators {
    fn make<'a>() -> Vec<Operator<'a, Formula>> {
        let convert_operator = |operator: Operator<'a, f64>| {
            let symbol = operator.repr();
            let binary = find_binary_function(symbol).zip(operator.bin().ok());
            let binary =
                binary.map(|(apply, BinOp { prio, is_commutative, .. })| BinOp { apply, prio, is_commutative });
            Some(match (binary, find_unary_function(symbol)) {
                (Some(binary), Some(unary)) => Operator::make_bin_unary(symbol, binary, unary),
                (Some(binary), None) => Operator::make_bin(symbol, binary),
                (None, Some(unary)) => Operator::make_unary(symbol, unary),
                (None, None) => Operator::make_constant(symbol, Formula::from_constant(operator.constant()? as f32)),
            })
        };
        Operators::make().into_iter().filter_map(convert_operator).collect()
    }
}
