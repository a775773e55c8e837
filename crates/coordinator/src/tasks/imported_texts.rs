//! Chooses the task that an upgrade imports. Before ledger version 5, a run or a schedule could have another task.toml
//! than the nodes' task directories.

use pessimist_ledger::{Queries, ReadStore, RunSpec, StoreResult};
use pessimist_round::has_narrower_limits;
use pessimist_task::Task;

pub(super) struct ImportedTexts {
    pub active: String,
    /// The other text, if the history does not show which one the administrator chose last.
    pub proposed: Option<String>,
}

pub(super) fn select_texts(ledger: &impl ReadStore, directory_text: String) -> StoreResult<ImportedTexts> {
    let Some((used_text, chosen_at_ms)) = find_text_in_use(ledger)?.filter(|(text, _)| *text != directory_text) else {
        return Ok(ImportedTexts { active: directory_text, proposed: None });
    };
    let mut last_use_ms = None;
    for run in ledger.list_runs(None, usize::MAX)? {
        if last_use_ms.is_none() && ledger.get_run_spec(run.run)?.is_some_and(|spec| spec.task_text == directory_text) {
            last_use_ms = Some(run.started_at_ms);
        }
    }
    let tasks = Task::parse_toml(&used_text).ok().zip(Task::parse_toml(&directory_text).ok());
    // The ledger refuses to rename a task that has a release.
    let has_release = ledger.get_release()?.is_some();
    let tasks = tasks.filter(|(used, directory)| used.name == directory.name || !has_release);
    let (active, proposed) = match (last_use_ms, tasks) {
        (Some(time_ms), _) if time_ms < chosen_at_ms => (used_text, None),
        (Some(_), Some(_)) => (directory_text, None),
        // No run has had the directory's text, so it is either outdated or edited since. The narrower limits are safe.
        (None, Some((used, directory))) if has_narrower_limits(&used, &directory) => (directory_text, Some(used_text)),
        _ => (used_text, Some(directory_text)),
    };
    Ok(ImportedTexts { active, proposed })
}

/// Returns the text of the released policy, unless a later schedule has changed that task, with the time of that choice.
fn find_text_in_use(ledger: &impl ReadStore) -> StoreResult<Option<(String, u64)>> {
    let version = ledger.get_release()?.map_or(Ok(None), |release| ledger.get_version(release.version))?;
    let run = version.map_or(Ok(None), |version| ledger.get_run(version.manifest.run))?;
    let released_spec = run.as_ref().map_or(Ok(None), |run| ledger.get_run_spec(run.run))?;
    let parse_name = |spec: &RunSpec| Task::parse_toml(&spec.task_text).ok().map(|task| task.name);
    let schedule = ledger.get_schedule()?.filter(|schedule| {
        run.as_ref().zip(released_spec.as_ref()).is_none_or(|(run, released)| {
            schedule.effective_from_ms > run.started_at_ms && parse_name(&schedule.spec) == parse_name(released)
        })
    });
    let released = released_spec.zip(run).map(|(spec, run)| (spec.task_text, run.started_at_ms));
    Ok(schedule.map(|schedule| (schedule.spec.task_text, schedule.effective_from_ms)).or(released))
}

#[cfg(test)]
#[expect(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../ledger/tests/ledger/harness.rs"]
mod harness;

#[cfg(test)]
mod tests {
    use pessimist_ledger::{Command, RunStatus, Schedule};

    use super::harness::{Harness, create_spec};
    use super::*;

    fn create_text(name: &str, discount: f32) -> String {
        format!(
            "name = '{name}'\nstep_seconds = 1\ndiscount = {discount}
            observations = [{{ name = 'level', min = 0, max = 1 }}]\nactions = [{{ name = 'flow', min = 0, max = 1 }}]"
        )
    }

    #[test]
    fn upgrade_continues_the_released_task_unless_a_later_schedule_has_changed_it() {
        let [released, changed, other] =
            [("heat", 0.9), ("heat", 0.8), ("chiller", 0.9)].map(|(name, discount)| create_text(name, discount));
        let mut ledger = Harness::with_sites(1);
        assert_eq!(find_text_in_use(&ledger.store).unwrap(), None);
        ledger.start_run(&released, 1);
        ledger.open_round();
        ledger.complete_round([0], 101.0);
        ledger.start_run(&other, 1);
        ledger.finish_run(RunStatus::Cancelled);
        assert_eq!(find_text_in_use(&ledger.store).unwrap().as_ref().map(|(text, _)| text), Some(&released));
        let now_ms = ledger.now_ms;
        for (text, effective_from_ms, expected) in
            [(&changed, now_ms - 1, &released), (&changed, now_ms + 1, &changed), (&other, now_ms + 1, &released)]
        {
            let (start_time, time_zone, spec) = ("03:00".into(), "UTC".into(), create_spec(text, 1));
            let schedule = Some(Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms, spec });
            ledger.apply_valid(Command::SetSchedule { schedule });
            assert_eq!(find_text_in_use(&ledger.store).unwrap().as_ref().map(|(text, _)| text), Some(expected));
        }
    }

    #[test]
    fn upgrade_keeps_a_change_of_the_task_directory() {
        let (first, second) = (create_text("heat", 0.9), create_text("heat", 0.8));
        let (narrow, other) =
            (first.replace("'flow', min = 0, max = 1", "'flow', min = 0, max = 0.5"), create_text("chiller", 0.9));
        // The released run's text, that of a later run without a release, the directory's, and the expected result.
        for (released, later, directory, active, proposed) in [
            (&first, None, &first, &first, None),
            (&first, Some(&narrow), &narrow, &narrow, None),
            (&first, Some(&second), &second, &second, None),
            (&first, Some(&second), &first, &first, None),
            (&first, None, &narrow, &narrow, Some(&first)),
            (&narrow, None, &first, &narrow, Some(&first)),
            (&first, None, &second, &first, Some(&second)),
            (&first, Some(&other), &other, &first, Some(&other)),
        ] {
            let mut ledger = Harness::with_sites(1);
            ledger.start_run(released, 1);
            ledger.open_round();
            ledger.complete_round([0], 101.0);
            if let Some(text) = later {
                ledger.start_run(text, 1);
                ledger.finish_run(RunStatus::Cancelled);
            }
            let texts = select_texts(&ledger.store, directory.clone()).unwrap();
            assert_eq!((&texts.active, texts.proposed.as_ref()), (active, proposed), "{later:?} {directory}");
        }
    }
}
