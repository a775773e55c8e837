//! Every pair of changes, within and across tasks, of which the first is delayed or duplicated.

use std::collections::BTreeMap;

use pessimist_ledger::*;
use proptest::prelude::*;

use crate::harness::*;

const TASK_NAMES: [&str; 2] = ["first", "second"];

pub fn store_revision<S: Store>(ledger: &mut Harness<S>, name: &str, text: &str) -> pessimist_types::Hash {
    let archive = create_blob(&format!("{name} {text}"));
    let revision =
        TaskRevision { bundle: archive.hash, name: name.into(), task_hash: hash_text("task"), task_text: text.into() };
    ledger.apply_valid(Command::Task(TaskCommand::Store { revision: revision.clone(), archive }));
    revision.bundle
}

/// The first task has two releases, a rollback and a candidate. The second has no history, so it can be removed.
fn create_ledger() -> Harness {
    let mut ledger = Harness::with_sites(1);
    ledger.apply_valid(Command::Task(TaskCommand::Create { name: "second".into() }));
    for text in ["a", "b"] {
        store_revision(&mut ledger, "first", text);
        store_revision(&mut ledger.select_task("second"), "second", text);
    }
    ledger.complete_run(&[101.0]);
    ledger.complete_run(&[102.0]);
    let (sites, added) = (vec![get_site_id(0)], vec!["pilot".into()]);
    let policy = StagingPolicy { pilot_tag: "pilot".into(), promote_after_seconds: 1 };
    for command in [
        Command::RollBackRelease { release: 3, target: 1, now_ms: 0 },
        Command::Staging(StagingCommand::TagSites { sites, added, removed: Vec::new() }),
        Command::Staging(StagingCommand::SetPolicy(Some(policy))),
        Command::ReleaseVersion { release: 4, version: 2, now_ms: 0 },
        Command::InviteSite {
            site: get_site_id(1),
            token: EnrolmentToken { hash: hash_text("token"), expires_at_ms: 1 },
        },
    ] {
        ledger.apply_valid(command);
    }
    ledger
}

/// Lists the same kinds of entries in every state. `sender` makes their IDs and tokens unique.
fn list_entries(ledger: &Harness, sender: &str) -> Vec<Command> {
    let (revision, mut entries) = (ledger.store.get_request_revision().unwrap(), Vec::new());
    for (task, name) in [TaskId::FIRST, TaskId::from_name("second")].into_iter().zip(TASK_NAMES) {
        let state = ledger.store.select_task(task).get_state().unwrap();
        let (release, now_ms, site) = (state.last_release + 1, 0, get_site_id(1));
        let bundles = ["a", "b"].map(|text| hash_text(&format!("{name} {text}")));
        let mut commands = Vec::new();
        for bundle in bundles {
            let task_commands =
                [TaskCommand::Propose { bundle }, TaskCommand::Discard { bundle }, TaskCommand::Activate { bundle }];
            commands.extend(task_commands.map(Command::Task));
        }
        for bundle in [None, Some(bundles[0])] {
            let spec = RunSpec { bundle, ..create_spec("task", 1) };
            let (start_time, time_zone) = (sender.into(), "UTC".into());
            let schedule =
                Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms: 0, spec: spec.clone() };
            let trigger = RunTrigger::Manual { request_id: sender.into() };
            commands.push(Command::SetSchedule { schedule: Some(schedule) });
            commands.push(Command::StartRun { trigger, spec, finish_by_ms: None, now_ms });
        }
        for is_set in [false, true] {
            let tags = |is_listed: bool| Vec::from_iter(is_listed.then(|| "tag".to_owned()));
            let policy = StagingPolicy { pilot_tag: "pilot".into(), promote_after_seconds: 2 };
            commands.extend([
                Command::SetReleaseHold { held: is_set },
                Command::Staging(StagingCommand::SetPolicy(is_set.then_some(policy))),
                Command::Staging(StagingCommand::TagSites {
                    sites: vec![site.clone()],
                    added: tags(is_set),
                    removed: tags(!is_set),
                }),
                Command::Webhook(WebhookCommand::SetUrl { url: is_set.then(|| WebhookUrl(sender.into())), now_ms }),
            ]);
        }
        let statuses = [SiteStatus::Active, SiteStatus::Suspended, SiteStatus::Revoked];
        commands.extend(statuses.map(|status| Command::SetSiteStatus { site: site.clone(), status }));
        let rejection = Command::Staging(StagingCommand::Reject { release, cause: None, now_ms });
        commands.extend([
            Command::SetSchedule { schedule: None },
            Command::FinishRun { run: state.last_run, status: RunStatus::Cancelled, detail: None, now_ms },
            Command::InviteSite {
                site: site.clone(),
                token: EnrolmentToken { hash: hash_text(sender), expires_at_ms: 1 },
            },
            Command::RegisterSites { sites: vec![site] },
            Command::ReleaseVersion { release, version: 1, now_ms },
            Command::RollBackRelease { release, target: 1, now_ms },
            Command::WithdrawRelease { release, now_ms },
            Command::Staging(StagingCommand::Promote { release, now_ms }),
            rejection.clone(),
        ]);
        if task == TaskId::FIRST {
            commands.push(Command::Task(TaskCommand::Create { name: "second".into() }));
            commands.push(Command::Task(TaskCommand::Remove { name: "second".into() }));
            entries.push(rejection.with_administrator("the cluster".into(), now_ms));
        } else {
            // The API routes them to the first task.
            commands.retain(|command| !matches!(command, Command::Webhook(_)));
        }
        entries.extend(commands.into_iter().map(|command| {
            let (id, command) = (Some(hash_text(sender)), Box::new(command));
            let request = AdministratorRequest { administrator: sender.into(), id, revision, command, now_ms };
            Command::AdministratorRequest(request).with_task(task)
        }));
    }
    entries
}

/// Returns each value that an administrator can set.
fn read_values(ledger: &Harness) -> BTreeMap<String, String> {
    let mut values =
        BTreeMap::from([("webhook".into(), format!("{:?}", ledger.store.get_webhook().unwrap().url.map(|url| url.0)))]);
    for task in [TaskId::FIRST, TaskId::from_name("second")] {
        let view = ledger.store.select_task(task);
        let (state, site) = (view.get_state().unwrap(), view.get_site(&get_site_id(1)).unwrap());
        let task_values = [
            ("schedule", format!("{:?}", view.get_schedule().unwrap().map(|schedule| schedule.start_time))),
            ("active task", format!("{:?}", view.get_task_activation().unwrap().map(|active| active.bundle))),
            ("proposals", format!("{:?}", view.list_proposed_bundles().unwrap())),
            ("release and hold", format!("{:?}", (state.last_release, state.hold_reason))),
            ("run", format!("{:?}", state.active_run)),
            ("staging", format!("{:?}", view.get_staging_policy().unwrap())),
            ("site", format!("{:?}", site.as_ref().map(|site| (site.status, site.token)))),
            ("tags", format!("{:?}", site.map(|site| site.tags).unwrap_or_default())),
        ];
        values.extend(task_values.map(|(name, value)| (format!("{name} of {task}"), value)));
    }
    values.insert("removed".into(), (ledger.store.list_task_ids().unwrap().len() == 1).to_string());
    values
}

fn check_pairs(start: &Harness) {
    let start_values = read_values(start);
    for (index, first) in list_entries(start, "early").into_iter().enumerate() {
        let mut answered = start.clone();
        let first_answer = answered.apply_command(first.clone());
        for later in list_entries(start, "late") {
            let mut ledger = start.clone();
            ledger.apply_command(later.clone()).ok();
            let mut expected = read_values(&ledger);
            expected.retain(|name, value| start_values[name] != *value);
            // A task without contents is all that its removal can undo.
            expected.retain(|name, value| (name.as_str(), value.as_str()) != ("removed", "false"));
            // An alarm ends the candidate whether or not releases are held.
            let is_alarm = matches!(first, Command::ByAdministrator { .. });
            if is_alarm && ledger.get_state().last_release == start.get_state().last_release {
                expected.retain(|name, _| !name.starts_with("release and hold"));
            }
            ledger.apply_command(first.clone()).ok();
            let mut actual = read_values(&ledger);
            actual.retain(|name, _| expected.contains_key(name));
            assert_eq!(actual, expected, "the delayed entry {index}, {first:?}, undoes {later:?}");
        }
        for later in list_entries(&answered, "late") {
            let mut ledger = answered.clone();
            ledger.apply_command(later.clone()).ok();
            let expected = read_values(&ledger);
            let answer = ledger.apply_command(first.clone());
            assert_eq!(read_values(&ledger), expected, "the duplicate of {first:?} changes the result of {later:?}");
            // A removal deletes the task's answers.
            let is_same =
                answer == first_answer || answer.is_err() && (first_answer.is_err() || expected["removed"] == "true");
            assert!(is_same, "{first:?} gets {first_answer:?}, and after {later:?} {answer:?}");
        }
    }
}

#[test]
fn no_delayed_or_duplicated_change_undoes_a_later_one() {
    check_pairs(&create_ledger());
}

#[test]
fn request_to_a_removed_task_does_not_reach_its_successor() {
    let mut ledger = create_ledger();
    let entries = list_entries(&ledger, "early");
    for (sender, is_removal) in [("remover", true), ("creator", false)] {
        let name = "second".into();
        let command =
            Command::Task(if is_removal { TaskCommand::Remove { name } } else { TaskCommand::Create { name } });
        let revision = ledger.store.get_request_revision().unwrap();
        let (id, command) = (Some(hash_text(sender)), Box::new(command));
        let request = AdministratorRequest { administrator: sender.into(), id, revision, command, now_ms: 0 };
        ledger.apply_valid(Command::AdministratorRequest(request));
    }
    let expected = read_values(&ledger);
    for entry in entries.into_iter().filter(|entry| matches!(entry, Command::ForTask { .. })) {
        let mut ledger = ledger.clone();
        ledger.apply_command(entry.clone()).ok();
        assert_eq!(read_values(&ledger), expected, "{entry:?}");
    }
}

proptest! {
    #![proptest_config(crate::properties::create_config(6))]

    #[test]
    fn no_delayed_or_duplicated_change_undoes_a_later_one_after_any_history(
        choices in prop::collection::vec(any::<prop::sample::Index>(), 2..12),
    ) {
        let mut ledger = create_ledger();
        for (step, choice) in choices.into_iter().enumerate() {
            let entry = choice.get(&list_entries(&ledger, &format!("sender {step}"))).clone();
            ledger.apply_command(entry).ok();
        }
        check_pairs(&ledger);
    }
}

#[test]
fn retry_of_a_schedule_gets_the_stored_one() {
    let mut ledger = Harness::with_sites(1);
    let revision = ledger.store.get_request_revision().unwrap();
    for effective_from_ms in [1, 2] {
        let (start_time, time_zone, spec) = ("03:00".into(), "UTC".into(), create_spec("task", 1));
        let schedule = Some(Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms, spec });
        let (id, command) = (Some(hash_text("request")), Box::new(Command::SetSchedule { schedule }));
        let request = AdministratorRequest { administrator: "operator".into(), id, revision, command, now_ms: 0 };
        let response = ledger.apply_valid(Command::AdministratorRequest(request));
        assert_eq!(response, Response::Schedule(ledger.store.get_schedule().unwrap().unwrap()));
    }
}
