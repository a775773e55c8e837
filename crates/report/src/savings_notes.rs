//! What a reader of a measured saving must be told. A plant's page and `pessimist savings` share these sentences.

use pessimist_supervisor::MeasuredSavings;
use pessimist_task::{Log, Task};

/// Says which cost the percentages refer to.
pub fn describe_cost(task: &Task) -> String {
    let definition = task.reward.as_ref().map_or(&task.columns.reward, |reward| &reward.expression);
    format!("Cost is what the task's reward counts, which can be a part of the bill only: `{}`.", definition.trim())
}

/// Returns the names of the task's constraints for which the plant lacks a sensor.
pub fn list_unmeasured_constraints<'a>(task: &'a Task, log: &Log) -> Vec<&'a str> {
    let names = task.constraints.iter().map(|constraint| constraint.name.as_str());
    names.filter(|name| log.constraints.iter().all(|logged| logged.name != *name)).collect()
}

pub fn list_savings_notes(savings: &MeasuredSavings, task: &Task, log: &Log) -> Vec<String> {
    let MeasuredSavings { reconstructed_days, missing_days, .. } = *savings;
    let unmeasured = list_unmeasured_constraints(task, log).join("`, `");
    let notes = [
        (!unmeasured.is_empty()).then(|| {
            format!("The plant does not measure `{unmeasured}`, so a violation there could appear as a saving.")
        }),
        task.constraints
            .is_empty()
            .then(|| "The task has no constraint, so a worse service could appear as a saving.".into()),
        // Less would be printed as 0.0.
        (missing_days >= 0.05).then(|| {
            format!(
                "{missing_days:.1} days of the trial are not counted, because the log has no usable row for them, \
                 or their blocks give no figure; `pessimist check-log` names stuck meters and other faults."
            )
        }),
        (reconstructed_days > 0.0).then(|| {
            format!(
                "{reconstructed_days:.1} days were measured from the log alone, because `policy.trial.json` is missing \
                 or does not record them. There, fewer baseline blocks are known, so the amount can move anywhere \
                 within its interval, and the percentage can be understated."
            )
        }),
    ];
    notes.into_iter().flatten().collect()
}
