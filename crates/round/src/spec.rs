//! What a run trains.

use anyhow::Context;
use pessimist_learn::Settings;
use pessimist_ledger::{RoundTiming, RunSpec};
use pessimist_task::{Constraint, Task, Variable};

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
        bundle: None,
    };
    spec.validate_fields()?;
    Ok(spec)
}

/// Tells whether a policy of the task `earlier` can leave an action range or a constraint of `current`.
pub fn has_narrower_limits(earlier: &Task, current: &Task) -> bool {
    let is_action_permitted = |(earlier, current): (&Variable, &Variable)| {
        let is_on_steps = current.step.is_none_or(|step| {
            let is_multiple = |value: f32| (value / step - (value / step).round()).abs() < 1e-3;
            earlier.step.is_some_and(is_multiple) && is_multiple(earlier.min - current.min)
        });
        current.min <= earlier.min && earlier.max <= current.max && is_on_steps
    };
    let mut action_pairs = earlier.actions.iter().flat_map(|earlier| {
        current.actions.iter().filter(|current| current.name == earlier.name).map(move |current| (earlier, current))
    });
    !action_pairs.all(is_action_permitted) || has_narrower_constraints(earlier, current)
}

/// Tells whether a policy of the task `earlier` can violate a constraint of `current`.
pub fn has_narrower_constraints(earlier: &Task, current: &Task) -> bool {
    let is_constraint_implied = |current: &Constraint| {
        earlier.constraints.iter().any(|earlier| {
            remove_spaces(&earlier.expression) == remove_spaces(&current.expression)
                && current.min.is_none_or(|bound| earlier.min.is_some_and(|min| bound <= min))
                && current.max.is_none_or(|bound| earlier.max.is_some_and(|max| max <= bound))
                && (!current.per_site || earlier.per_site)
        })
    };
    !current.constraints.iter().all(is_constraint_implied)
}

/// Tells whether a policy of one task can be scored by the check of the other: its inputs and outputs mean the same.
pub fn is_policy_comparable(left: &Task, right: &Task) -> bool {
    find_observation_indices(left, right).is_some_and(|indices| indices.into_iter().eq(0..right.observations.len()))
}

/// Returns the index in `current` of each observation of `earlier`, if `current` has them all, and the same actions.
pub fn find_observation_indices(earlier: &Task, current: &Task) -> Option<Vec<usize>> {
    if !earlier.actions.iter().map(describe_variable).eq(current.actions.iter().map(describe_variable)) {
        return None;
    }
    let find_index = |earlier| current.observations.iter().position(|current| describe_variable(current) == earlier);
    earlier.observations.iter().map(describe_variable).map(find_index).collect()
}

/// Tells whether both tasks maximize the same return, so that their fleet checks measure the same.
pub fn has_same_objective(earlier: &Task, current: &Task) -> bool {
    let is_kept = |earlier| current.inputs.iter().any(|current| describe_variable(current) == earlier);
    let describe_reward = |task: &Task| task.reward.as_ref().map(|reward| remove_spaces(&reward.expression));
    (describe_reward(earlier), earlier.discount, earlier.step_seconds)
        == (describe_reward(current), current.discount, current.step_seconds)
        && earlier.inputs.iter().map(describe_variable).all(is_kept)
}

/// Returns what determines the meaning of a variable's values.
fn describe_variable(variable: &Variable) -> impl PartialEq {
    let expressions = [&variable.expression, &variable.offset_from].map(|text| text.as_deref().map(remove_spaces));
    (&variable.name, &variable.unit, expressions)
}

/// Texts with the same [`Task::compute_hash`] must compare as equal.
fn remove_spaces(expression: &str) -> String {
    expression.replace(char::is_whitespace, "")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_task(action_keys: &str, constraint_keys: &str) -> Task {
        let text = format!(
            "name = 'plant'\nstep_seconds = 1\ndiscount = 0.9\nobservations = [{{ name = 'flow', min = 0, max = 9 }}]
            actions = [{{ name = 'supply', {action_keys} }}]
            constraints = [{{ name = 'pump', expression = 'flow', {constraint_keys} }}]"
        );
        Task::parse_toml(&text).unwrap()
    }

    #[test]
    fn narrower_range_step_or_constraint_forbids_the_earlier_policy() {
        let earlier = parse_task("min = 50, max = 100", "max = 5");
        for (action_keys, constraint_keys, expected) in [
            ("min = 50, max = 100", "max = 5", true),
            ("min = 40, max = 110", "max = 6", true),
            ("min = 77, max = 100", "max = 5", false),
            ("min = 50, max = 90", "max = 5", false),
            ("min = 50, max = 100, step = 5", "max = 5", false),
            ("min = 50, max = 100", "max = 4", false),
            ("min = 50, max = 100", "min = 1, max = 5", false),
            ("min = 50, max = 100", "max = 5, per_site = true", false),
        ] {
            let is_permitted = !has_narrower_limits(&earlier, &parse_task(action_keys, constraint_keys));
            assert_eq!(is_permitted, expected, "{action_keys}; {constraint_keys}");
        }
    }

    #[test]
    fn whitespace_in_expressions_changes_neither_the_columns_nor_the_objective() {
        let [earlier, reformatted, changed] = ["flow-1", "flow - 1", "flow - 2"].map(|expression| {
            let text = format!(
                "name = 'plant'\nstep_seconds = 1\ndiscount = 0.9\nreward.expression = '{expression}'
                inputs = [{{ name = 'flow', min = 0, max = 9 }}]
                observations = [{{ name = 'excess', min = -9, max = 9, expression = '{expression}' }}]
                actions = [{{ name = 'supply', min = 0, max = 9 }}]"
            );
            let mut task = Task::parse_toml(&text).unwrap();
            task.actions[0].offset_from = Some(expression.into());
            task
        });
        assert!(is_policy_comparable(&earlier, &reformatted) && has_same_objective(&earlier, &reformatted));
        assert!(!is_policy_comparable(&earlier, &changed) && !has_same_objective(&earlier, &changed));
    }

    #[test]
    fn finer_or_longer_steps_permit_the_earlier_policy() {
        let earlier = parse_task("min = 50, max = 100, step = 5", "max = 5");
        for (min, step, expected) in [(40, 5.0, false), (50, 2.5, false), (50, 10.0, true), (48, 2.0, true)] {
            let current = parse_task(&format!("min = {min}, max = 100, step = {step}"), "max = 5");
            assert_eq!(has_narrower_limits(&earlier, &current), expected, "min {min}, step {step}");
        }
    }
}
