//! Administrators' requests that are duplicated or delayed.

use pessimist_ledger::*;

use crate::harness::*;

/// Returns a request that is based on the present revision.
fn create_request(ledger: &Harness, command: Command) -> AdministratorRequest {
    let revision = ledger.store.get_request_revision().unwrap();
    let id = Some(hash_text(&format!("{revision} {command:?}")));
    AdministratorRequest { administrator: "first".into(), id, revision, command: Box::new(command), now_ms: 0 }
}

fn apply_request(ledger: &mut Harness, request: &AdministratorRequest) -> Result<Response, CommandError> {
    ledger.apply_command(Command::AdministratorRequest(request.clone()))
}

fn apply_new_request(ledger: &mut Harness, command: Command) -> Result<Response, CommandError> {
    apply_request(ledger, &create_request(ledger, command))
}

fn create_released_ledger() -> Harness {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[101.0, 102.0]);
    ledger
}

fn read_contents(ledger: &Harness) -> Vec<(Vec<u8>, Vec<u8>)> {
    ledger.store.scan_range(&[0], &[255], Order::Ascending, usize::MAX).unwrap()
}

fn create_hold(held: bool) -> Command {
    Command::SetReleaseHold { held }
}

fn create_status(status: SiteStatus) -> Command {
    Command::SetSiteStatus { site: get_site_id(0), status }
}

fn create_invitation(token: &str) -> Command {
    Command::InviteSite { site: get_site_id(0), token: EnrolmentToken { hash: hash_text(token), expires_at_ms: 1 } }
}

fn create_node_request(request: NodeRequest) -> Command {
    Command::RecordNodeRequest { request, node: "d".into() }
}

fn create_start(request_id: &str) -> Command {
    let trigger = RunTrigger::Manual { request_id: request_id.into() };
    Command::StartRun { trigger, spec: create_spec("task", 1), finish_by_ms: None, now_ms: 0 }
}

fn create_cancellation(run: u64) -> Command {
    Command::FinishRun { run, status: RunStatus::Cancelled, detail: None, now_ms: 0 }
}

/// Returns pairs of a change and a later one that it would undo. `release` is the later one's release number.
fn list_conflicting_changes(release: u64) -> Vec<(Command, Command)> {
    let schedule = Schedule {
        start_time: "03:00".into(),
        finish_by_time: None,
        time_zone: "UTC".into(),
        effective_from_ms: 0,
        spec: create_spec("task", 1),
    };
    vec![
        (create_hold(false), create_hold(true)),
        (create_hold(true), create_hold(false)),
        (create_hold(false), Command::WithdrawRelease { release, now_ms: 0 }),
        (create_hold(false), Command::RollBackRelease { release, target: 1, now_ms: 0 }),
        (create_hold(false), Command::ReleaseVersion { release, version: 1, now_ms: 0 }),
        (Command::WithdrawRelease { release, now_ms: 0 }, create_hold(false)),
        (Command::RollBackRelease { release, target: 1, now_ms: 0 }, create_hold(false)),
        (Command::ReleaseVersion { release, version: 1, now_ms: 0 }, create_hold(true)),
        (Command::SetSchedule { schedule: None }, Command::SetSchedule { schedule: Some(schedule) }),
        (create_status(SiteStatus::Active), create_status(SiteStatus::Suspended)),
        (create_status(SiteStatus::Revoked), create_invitation("new")),
        (create_invitation("old"), create_invitation("new")),
        (create_invitation("old"), create_status(SiteStatus::Revoked)),
        (create_start("old"), create_cancellation(1)),
        (create_node_request(NodeRequest::Add), create_node_request(NodeRequest::Remove)),
        (create_node_request(NodeRequest::Remove), create_node_request(NodeRequest::Add)),
        (create_node_request(NodeRequest::Add), Command::RevokeIdentity { identity: "node d".into() }),
        (Command::RevokeIdentity { identity: "node d".into() }, create_node_request(NodeRequest::Add)),
    ]
}

#[test]
fn delayed_request_is_refused_after_a_later_change_of_its_subject() {
    for (first, later) in list_conflicting_changes(2) {
        let mut ledger = create_released_ledger();
        let delayed = create_request(&ledger, first.clone());
        apply_new_request(&mut ledger, later).unwrap();
        let contents = read_contents(&ledger);
        assert!(matches!(apply_request(&mut ledger, &delayed), Err(CommandError::Outdated(_))), "{first:?}");
        let result = apply_request(&mut ledger, &AdministratorRequest { id: None, ..delayed });
        assert_eq!(result, Err(CommandError::ConcurrentUpdate), "{first:?}");
        assert!(read_contents(&ledger) == contents, "{first:?}");
    }
}

#[test]
fn duplicate_gets_the_first_response_and_has_no_effect() {
    for (first, later) in list_conflicting_changes(2) {
        let mut ledger = create_released_ledger();
        let request = create_request(&ledger, first.clone());
        let response = apply_request(&mut ledger, &request).unwrap();
        assert_eq!(apply_request(&mut ledger, &request).as_ref(), Ok(&response), "{first:?}");
        apply_new_request(&mut ledger, later).unwrap();
        let contents = read_contents(&ledger);
        let result = apply_request(&mut ledger, &request);
        if matches!(first, Command::RecordNodeRequest { .. }) {
            assert!(matches!(result, Err(CommandError::Outdated(_))), "{first:?}");
        } else {
            assert_eq!(result, Ok(response), "{first:?}");
        }
        assert!(read_contents(&ledger) == contents, "{first:?}");
    }
}

#[test]
fn concurrent_requests_that_cannot_undo_each_other_all_succeed() {
    let mut ledger = create_released_ledger();
    let commands = [
        Command::WithdrawRelease { release: 2, now_ms: 0 },
        Command::WithdrawRelease { release: 2, now_ms: 1 },
        create_status(SiteStatus::Suspended),
        Command::SetSchedule { schedule: None },
        create_start("new"),
        create_cancellation(2),
        create_node_request(NodeRequest::Add),
    ];
    for request in commands.map(|command| create_request(&ledger, command)) {
        apply_request(&mut ledger, &request).unwrap();
    }
}

#[test]
fn refused_request_cannot_succeed_later() {
    let mut ledger = create_released_ledger();
    ledger.start_run("task", 1);
    let request = create_request(&ledger, create_start("second"));
    assert_eq!(apply_request(&mut ledger, &request), Err(CommandError::RunActive(2)));
    ledger.finish_run(RunStatus::Failed);
    assert_eq!(apply_request(&mut ledger, &request), Err(CommandError::RunActive(2)));
    apply_new_request(&mut ledger, create_start("second")).unwrap();
}

#[test]
fn only_the_first_use_of_a_token_outdates_requests_about_its_site() {
    let mut ledger = create_released_ledger();
    ledger.apply_valid(create_invitation("token"));
    let certificate = SiteCertificate { key_hash: hash_text("key"), expires_at_ms: 1 };
    let enrolment = Command::EnrolSite { site: get_site_id(0), token_hash: hash_text("token"), certificate, now_ms: 0 };
    for is_accepted in [false, true] {
        let revocation = create_request(&ledger, create_status(SiteStatus::Revoked));
        ledger.apply_valid(enrolment.clone());
        assert_eq!(apply_request(&mut ledger, &revocation).is_ok(), is_accepted);
    }
}

#[test]
fn restore_and_its_end_outdate_requests() {
    let mut ledger = create_released_ledger();
    for epoch in [7, 8] {
        let suspension = create_request(&ledger, create_status(SiteStatus::Suspended));
        ledger = ledger.start_recovery(epoch);
        let resumption = create_request(&ledger, create_hold(false));
        ledger.finish_recovery(true);
        ledger.assert_outdated(Command::AdministratorRequest(suspension));
        ledger.assert_outdated(Command::AdministratorRequest(resumption));
    }
}

#[test]
fn proposal_from_before_the_upgrade_cannot_undo_a_request() {
    let mut ledger = Harness::with_version_1(1);
    ledger.apply_valid(crate::upgrade::create_upgrade(4));
    apply_new_request(&mut ledger, create_hold(true)).unwrap();
    let proposal =
        Command::IfUnchanged { subject: Subject::ReleaseHold, revision: 0, command: create_hold(false).into() };
    assert_eq!(ledger.apply_invalid(proposal), CommandError::ConcurrentUpdate);
}

#[test]
fn request_is_refused_once_its_administrator_is_revoked() {
    let mut ledger = create_released_ledger();
    let request = create_request(&ledger, Command::RevokeIdentity { identity: "operator second".into() });
    ledger.apply_valid(Command::RevokeIdentity { identity: "operator first".into() });
    assert_eq!(apply_request(&mut ledger, &request), Err(CommandError::AdministratorRevoked("first".into())));
    assert_eq!(ledger.store.list_revoked_identities().unwrap(), ["operator first"]);
}

#[test]
fn revision_from_the_future_is_refused() {
    let mut ledger = create_released_ledger();
    let mut request = create_request(&ledger, create_hold(true));
    request.revision.sequence += 1;
    assert!(matches!(apply_request(&mut ledger, &request), Err(CommandError::InvalidArgument(_))));
}

#[test]
fn delayed_tag_cannot_undo_a_removal_that_named_another_task() {
    let change_tag = |is_added: bool| {
        let tags = vec!["pilot".to_owned()];
        let (added, removed) = if is_added { (tags, Vec::new()) } else { (Vec::new(), tags) };
        Command::Staging(StagingCommand::TagSites { sites: vec![get_site_id(0)], added, removed })
    };
    let tasks = [TaskId::FIRST, TaskId::from_name("chiller")];
    for [delayed_task, later_task] in [tasks, [tasks[1], tasks[0]]] {
        let mut ledger = Harness::with_sites(1);
        ledger.apply_valid(Command::Task(TaskCommand::Create { name: "chiller".into() }));
        let [delayed, later] = [true, false].map(|is_added| create_request(&ledger, change_tag(is_added)));
        ledger.apply_valid(Command::AdministratorRequest(later).with_task(later_task));
        ledger.apply_invalid(Command::AdministratorRequest(delayed).with_task(delayed_task));
        assert!(ledger.store.get_site(&get_site_id(0)).unwrap().unwrap().tags.is_empty());
    }
}
