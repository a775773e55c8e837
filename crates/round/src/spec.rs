//! What a run trains.

use anyhow::Context;
use pessimist_learn::Settings;
use pessimist_ledger::{RoundTiming, RunSpec};
use pessimist_task::{Task, Variable};

/// Validates a run's parameters. Only the overrides in `settings_json` are stored, so a schedule follows new defaults.
pub fn create_run_spec(
    task_text: String,
    settings_json: &str,
    round_count: u32,
    timing: RoundTiming,
) -> anyhow::Result<RunSpec> {
    let settings = Settings::from_json(settings_json)?;
    let spec = RunSpec {
        task_hash: Task::parse_toml(&task_text).context("invalid task file")?.compute_hash().parse()?,
        task_text,
        learner_settings: settings_json.into(),
        model_signature: format!("policy{:?}", settings.policy_widths),
        round_count,
        timing,
    };
    spec.validate_fields()?;
    Ok(spec)
}

/// Tells whether a policy of one task can be scored by the check of the other: its inputs and outputs mean the same.
pub fn has_same_interface(left: &Task, right: &Task) -> bool {
    let describe_variable = |variable: &Variable| {
        let Variable { name, unit, expression, offset_from, .. } = variable.clone();
        (name, unit, expression, offset_from)
    };
    [(&left.observations, &right.observations), (&left.actions, &right.actions)]
        .into_iter()
        .all(|(left, right)| left.iter().map(describe_variable).eq(right.iter().map(describe_variable)))
}
