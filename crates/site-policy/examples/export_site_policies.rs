//! Writes site policies, with observations and their outputs, for `tests/test_onnx.py`.

#[allow(dead_code)]
#[path = "../tests/site_policy/fixture.rs"]
mod fixture;

use std::path::PathBuf;

use anyhow::Context;
use pessimist_nn::{Matrix, TensorMap};
use pessimist_site_policy::{SiteModel, VerdictKind};
use pessimist_task::formula::{Formula, Instruction, Operation};
use pessimist_task::{ConstraintFormulas, Log, Task};

const ROW_COUNT: usize = 600;
const BAD_VALUES: [f32; 6] = [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, 300.0, 0.0];

/// Uses every operation, and is not a number where `outdoor` is below -10.
fn create_constraint() -> ConstraintFormulas {
    use Instruction::{Apply, Constant, Observation};
    use Operation::*;
    let terms = [
        vec![Observation(0), Constant(10.0), Apply(Add), Apply(Sqrt)],
        vec![Observation(0), Constant(2.0), Apply(Pow), Observation(1), Apply(Div), Apply(Exp), Apply(Add)],
        vec![Constant(80.0), Observation(1), Apply(Sub), Apply(Abs), Constant(2.0), Apply(Max), Apply(Log), Apply(Add)],
        vec![Observation(0), Observation(2), Apply(Less), Constant(0.5), Apply(Min), Apply(Mul)],
    ];
    ConstraintFormulas { value: Some(Formula(terms.concat())), min: 0.1, max: 3.0, ..Default::default() }
}

/// Adds a constraint whose limit has feedback.
fn add_limited_constraint(log: &Log) -> (Task, Log) {
    let (task, mut log) = fixture::add_constraint(log.clone(), |row| row[1], 65.0);
    let value = Some(Formula(vec![Instruction::Observation(1)]));
    log.constraint_formulas.push(ConstraintFormulas { value, min: 65.0, max: f32::MAX, ..Default::default() });
    (task, log)
}

fn main() -> anyhow::Result<()> {
    let output_directory =
        PathBuf::from(std::env::args_os().nth(1).context("usage: export_site_policies OUTPUT_DIRECTORY")?);
    let mut log = fixture::Plant::default().simulate_log();
    let count = log.observation_count;
    let observations = Matrix::from_fn(ROW_COUNT, count, |row, column| match BAD_VALUES.get(row / count) {
        Some(&value) if row % count == column => value,
        _ => log.get_observation(7 * row)[column],
    });
    for (name, step, is_adopted) in [
        ("adopted", None, true),
        ("vetoed", None, false),
        ("stepped", Some(2.0), true),
        ("limited", None, true),
        ("constrained", None, true),
    ] {
        log.constraint_formulas.extend((name == "constrained").then(create_constraint));
        log.action_limits[0].step = step;
        let (task, log) =
            if name == "limited" { add_limited_constraint(&log) } else { (fixture::TASK.clone(), log.clone()) };
        let mut policy =
            fixture::derive_policy(&SiteModel::from_log(&task, &log)?, if name == "limited" { -20.0 } else { -4.0 });
        assert_eq!(policy.has_open_side(0), name == "limited");
        policy.verdict.kind = if is_adopted { VerdictKind::Adopted } else { VerdictKind::Vetoed };
        let (actions, is_valid) = policy.compute_actions(&observations);
        let mut tensors = TensorMap::default();
        tensors.insert_tensor("observation", &[ROW_COUNT, count], observations.as_slice());
        tensors.insert_tensor("action", &[ROW_COUNT, 1], actions.as_slice());
        tensors.insert_vector("is_valid", is_valid.into_iter().map(f32::from).collect::<Vec<_>>());
        std::fs::write(output_directory.join(format!("{name}.onnx")), policy.to_onnx())?;
        std::fs::write(output_directory.join(format!("{name}.safetensors")), tensors.to_bytes())?;
    }
    Ok(())
}
