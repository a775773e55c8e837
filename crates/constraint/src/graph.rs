//! Formulas and limits as ONNX operators.

use pessimist_nn::OnnxGraph;
use pessimist_task::formula::{Formula, Instruction, Operation};

use crate::ConstraintCritic;
use crate::limit::{Limit, Side};

/// Returns a map from `observation_count` columns to those with `indices`.
fn create_selection(observation_count: usize, indices: &[usize]) -> Vec<f32> {
    (0..observation_count).flat_map(|row| indices.iter().map(move |&index| f32::from(index == row))).collect()
}

/// Returns a column with the value of a valid `formula`. `input` must be finite, and has `observation_count` columns.
pub fn apply_formula(
    graph: &mut OnnxGraph,
    name: &str,
    formula: &Formula,
    input: &str,
    observation_count: usize,
) -> String {
    let mut position = 0;
    let value = formula.fold_instructions(|instruction, operands: &[String]| {
        position += 1;
        let (name, operands) = (format!("{name}.{position}"), operands.iter().map(String::as_str).collect::<Vec<_>>());
        match instruction {
            Instruction::Constant(value) => graph.add_constant(&name, &[1], &[value]),
            Instruction::Observation(index) => {
                graph.apply_affine_map(input, &name, &create_selection(observation_count, &[index]), &[0.0])
            }
            Instruction::Apply(Operation::Less) => {
                let is_less = graph.apply_operator("Less", &operands);
                graph.apply_operator("Where", &[&is_less, "one", "zero"])
            }
            Instruction::Apply(operation) => graph.apply_operator(&format!("{operation:?}"), &operands),
        }
    });
    value.expect("the formula is valid")
}

fn apply_limit(graph: &mut OnnxGraph, name: &str, limit: &Limit, input: &str, observation_count: usize) -> String {
    let terms = &limit.curve.terms;
    let mut values = input.to_owned();
    let mut weights = vec![0.0; observation_count];
    if !terms.is_empty() {
        let indices: Vec<usize> = terms.iter().map(|(term, _)| term.observation_index).collect();
        let knots: Vec<f32> = terms.iter().map(|(term, _)| term.knot.unwrap_or(f32::MIN)).collect();
        let selection = create_selection(observation_count, &indices);
        values = graph.apply_affine_map(input, &format!("{name}.terms"), &selection, &vec![0.0; terms.len()]);
        values = graph.apply_vector("Max", &values, &format!("{name}.knots"), &knots);
        weights = terms.iter().map(|&(_, weight)| weight).collect();
    }
    let curve = graph.apply_affine_map(&values, &format!("{name}.curve"), &weights, &[limit.curve.intercept]);
    let Some(feedback) = &limit.feedback else { return curve };
    let margin = apply_formula(graph, &format!("{name}.margin"), &feedback.margin, input, observation_count);
    let margin = graph.apply_vector("Min", &margin, &format!("{name}.max_margin"), &[feedback.max_margin]);
    let correction = graph.apply_vector("Mul", &margin, &format!("{name}.feedback_gain"), &[feedback.gain]);
    graph.apply_operator("Sub", &[&curve, &correction])
}

impl ConstraintCritic {
    /// Adds [`Self::compute_limits`] for a finite `input`. A formula that compares values needs the graph's constants
    /// `zero` and `one`.
    pub fn apply_to_graph(
        &self,
        graph: &mut OnnxGraph,
        prefix: &str,
        input: &str,
        observation_count: usize,
    ) -> [String; 2] {
        [(Side::Lower, "Max", f32::MIN), (Side::Upper, "Min", f32::MAX)].map(|(side, operator, open_value)| {
            let apply_limits = |action_index: usize| {
                let name = format!("{prefix}{side:?}{action_index}");
                let mut column = graph.apply_affine_map(input, &name, &vec![0.0; observation_count], &[open_value]);
                for (index, limit) in self.limits.iter().enumerate() {
                    if (limit.action_index, limit.get_side()) == (action_index, side) {
                        let value =
                            apply_limit(graph, &format!("{prefix}limit{index}"), limit, input, observation_count);
                        column = graph.apply_operator(operator, &[&column, &value]);
                    }
                }
                column
            };
            let columns: Vec<String> = (0..self.action_count).map(apply_limits).collect();
            graph.concatenate_columns(&columns)
        })
    }
}
