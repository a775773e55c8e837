//! Which task is active after activations, runs and releases in any order.

use pessimist_ledger::*;
use pessimist_types::Hash;

use crate::harness::*;

fn store_task(ledger: &mut Harness, name: &str, text: &str) -> Hash {
    let archive = create_blob(&format!("archive of {text}"));
    let bundle = archive.hash;
    let revision = TaskRevision { bundle, name: name.into(), task_hash: hash_text(text), task_text: text.into() };
    ledger.apply_valid(Command::Task(TaskCommand::Store { revision, archive }));
    bundle
}

fn get_active_text(ledger: &Harness) -> String {
    ledger.store.get_active_task().unwrap().unwrap().task_text
}

fn start_run(ledger: &mut Harness, bundle: Option<Hash>) {
    ledger.apply_valid(ledger.create_start(RunSpec { bundle, ..create_spec("outdated text", 1) }));
    ledger.prepare_run();
    ledger.open_round();
}

#[test]
fn run_without_a_choice_gets_the_task_that_is_active_when_it_is_applied() {
    let mut ledger = Harness::with_sites(1);
    let [first, second] = ["first", "second"].map(|text| store_task(&mut ledger, "heat", text));
    ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle: second }));
    ledger.apply_valid(Command::Task(TaskCommand::Import { bundle: first }));
    start_run(&mut ledger, None);
    let spec = ledger.store.get_run_spec(1).unwrap().unwrap();
    assert_eq!((spec.bundle, spec.task_text.as_str(), spec.task_hash), (Some(second), "second", hash_text("second")));
}

#[test]
fn release_activates_its_task_unless_an_administrator_has_chosen_one_since_the_runs_start() {
    for (is_activated_meanwhile, expected) in [(false, "trial"), (true, "first")] {
        let mut ledger = Harness::with_sites(1);
        let [first, trial] = ["first", "trial"].map(|text| store_task(&mut ledger, "heat", text));
        ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle: first }));
        start_run(&mut ledger, Some(trial));
        assert_eq!(get_active_text(&ledger), "first");
        if is_activated_meanwhile {
            ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle: first }));
        }
        ledger.complete_round([0], 101.0);
        assert_eq!((ledger.get_released_version(), get_active_text(&ledger).as_str()), (Some(1), expected));
    }
}

#[test]
fn second_task_that_was_activated_before_the_first_ones_release_cannot_run() {
    let mut ledger = Harness::with_sites(1);
    let [heat, chiller] = ["heat", "chiller"].map(|name| store_task(&mut ledger, name, name));
    start_run(&mut ledger, Some(heat));
    ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle: chiller }));
    ledger.complete_round([0], 101.0);
    let error = ledger.apply_invalid(ledger.create_start(create_spec("any text", 1)));
    assert!(error.to_string().contains("the plants use a policy of task \"heat\""), "{error}");
}

#[test]
fn refused_scheduled_start_is_recorded_as_a_failed_run() {
    let mut ledger = Harness::with_sites(1);
    let [heat, chiller] = ["heat", "chiller"].map(|name| store_task(&mut ledger, name, name));
    start_run(&mut ledger, Some(heat));
    let (start_time, time_zone) = ("03:00".into(), "UTC".into());
    let spec = RunSpec { bundle: Some(chiller), ..create_spec("chiller", 1) };
    let schedule = Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms: ledger.now_ms, spec };
    ledger.apply_valid(Command::SetSchedule { schedule: Some(schedule) });
    ledger.complete_round([0], 101.0);
    let input = PlannerInput { now_ms: ledger.now_ms + 86_400_000, activity: &Default::default() };
    while let Action::Propose(command) = Planner::default().plan_next_action(&ledger.store, &input).unwrap() {
        ledger.apply_valid(command);
    }
    let run = ledger.get_last_run();
    assert_eq!((run.run, run.status), (2, RunStatus::Failed));
    assert!(run.detail.unwrap().contains("the plants use a policy of task"));
}
