//! Records which administrator made each change, in the same entry as the change.

use pessimist_types::Hash;

use super::{Ledger, Outcome};
use crate::tables::CHANGES;
use crate::{
    Change, ChangeKind, Command, NodeRequest, NotificationEvent, Queries, RecoveryCommand, Response, RunTrigger,
    SiteStatus, TaskQueries,
};

impl Ledger<'_> {
    pub(super) fn apply_change(&mut self, administrator: String, request: Command, now_ms: u64) -> Outcome<Response> {
        let site = match &request {
            Command::InviteSite { site, .. } | Command::SetSiteStatus { site, .. } => Some(site.clone()),
            _ => None,
        };
        let read_affected_records = |ledger: &Self| -> Outcome<_> {
            let site = site.as_ref().map(|site| ledger.store.get_site(site)).transpose()?;
            Ok((ledger.state.clone(), ledger.store.get_schedule()?, site))
        };
        let previous_records = read_affected_records(self)?;
        let previous_activation = self.store.get_task_activation()?;
        let response = self.dispatch_command(request.clone())?;

        let Some((kind, mut description)) = describe_request(&request, &response) else { return Ok(response) };
        if self.has_version_6_rules() {
            description.extend(self.describe_task_choice(&request, previous_activation.map(|active| active.bundle))?);
        }
        let last_change = self.store.list_changes(None, 1)?.pop();
        let is_new = if matches!(request, Command::RecordNodeRequest { .. } | Command::Task(_))
            || matches!(kind, ChangeKind::ConfigureReleases | ChangeKind::TagSites)
        {
            last_change
                .as_ref()
                .is_none_or(|last| (&last.operator, &last.description) != (&administrator, &description))
        } else {
            kind == ChangeKind::SetWebhook || read_affected_records(self)? != previous_records
        };
        // An activation of the active task accepts the scores of a changed simulator.
        if is_new || self.has_version_6_rules() && self.store.get_task_activation()? != previous_activation {
            let change = Change {
                change: last_change.map_or(1, |last| last.change + 1),
                operator: administrator,
                changed_at_ms: now_ms,
                kind,
                description,
                run: if let Response::Run(run) = &response { Some(run.run) } else { None },
                release: if let Response::Release(release) = &response { Some(release.release) } else { None },
                site,
            };
            CHANGES.put_record(self.store, &change.change, &change)?;
            if let Response::Release(release) = &response
                && release.is_reversal()
            {
                let event = if kind == ChangeKind::RollBackRelease {
                    NotificationEvent::Rollback
                } else {
                    NotificationEvent::Withdrawal
                };
                self.notify_task_event(
                    event,
                    &format!("{} {}, and releases are held", change.operator, change.description),
                    now_ms,
                )?;
            }
        }
        Ok(response)
    }

    /// Returns the end of the description of a `request` that replaces the active task as a side effect.
    fn describe_task_choice(&self, request: &Command, previous_bundle: Option<Hash>) -> Outcome<Option<String>> {
        let is_new = |bundle: &Hash| Some(*bundle) != previous_bundle;
        Ok(match request {
            Command::Task(_) => None,
            Command::StartRun { trigger: RunTrigger::Manual { .. }, spec, .. } => {
                spec.bundle.filter(is_new).map(|bundle| format!(" with task {bundle:.12}, which its release activates"))
            }
            _ => {
                let bundle = self.store.get_task_activation()?.map(|active| active.bundle);
                bundle.filter(is_new).map(|bundle| format!(", and activated task {bundle:.12}"))
            }
        })
    }
}

fn describe_request(request: &Command, response: &Response) -> Option<(ChangeKind, String)> {
    Some(match (request, response) {
        (Command::ReleaseVersion { version, .. }, _) => {
            (ChangeKind::CreateRelease, format!("released version {version}"))
        }
        (Command::RollBackRelease { .. }, Response::Release(release)) => {
            (ChangeKind::RollBackRelease, format!("rolled back to release {}", release.get_origin()))
        }
        (Command::WithdrawRelease { .. }, Response::Release(release)) => {
            let subject =
                release.get_named_version().map_or("all policies".into(), |number| format!("version {number}"));
            (ChangeKind::WithdrawRelease, format!("withdrew {subject}"))
        }
        (Command::SetReleaseHold { held: true }, _) => (ChangeKind::HoldReleases, "held releases".into()),
        (Command::SetReleaseHold { held: false }, _) => (ChangeKind::ResumeReleases, "resumed releases".into()),
        (Command::StartRun { .. }, Response::Run(run)) => {
            let suffix = run.get_experiment().map(|name| format!(" as experiment {name}")).unwrap_or_default();
            (ChangeKind::StartRun, format!("started run {}{suffix}", run.run))
        }
        (Command::FinishRun { run, .. }, _) => (ChangeKind::CancelRun, format!("cancelled run {run}")),
        (Command::SetSchedule { schedule: Some(schedule) }, _) => (
            ChangeKind::SetSchedule,
            format!("scheduled a daily run at {} in {}", schedule.start_time, schedule.time_zone),
        ),
        (Command::SetSchedule { schedule: None }, _) => (ChangeKind::ClearSchedule, "cleared the schedule".into()),
        (Command::RegisterSites { .. }, _) => (ChangeKind::RegisterSites, "registered new sites".into()),
        (Command::InviteSite { site, .. }, _) => (ChangeKind::InviteSite, format!("invited site {site}")),
        (Command::SetSiteStatus { site, status }, _) => match status {
            SiteStatus::Active => (ChangeKind::ResumeSite, format!("resumed site {site}")),
            SiteStatus::Suspended => (ChangeKind::SuspendSite, format!("suspended site {site}")),
            SiteStatus::Revoked => (ChangeKind::RevokeSite, format!("revoked site {site}")),
            SiteStatus::Invited => return None,
        },
        (Command::RevokeIdentity { identity }, _) => (ChangeKind::RevokeKey, format!("revoked {identity}")),
        (Command::RecordNodeRequest { request, node }, _) => match request {
            NodeRequest::Add => (ChangeKind::AddNode, Change::describe_node_addition(node)),
            NodeRequest::Remove => (ChangeKind::RemoveNode, format!("asked to remove node {node}")),
            NodeRequest::AttachArchive => (ChangeKind::AttachArchive, format!("asked to attach the archive {node}")),
            NodeRequest::DetachArchive => (ChangeKind::DetachArchive, "asked to detach the archive".into()),
            NodeRequest::ResumeWithout => {
                (ChangeKind::ResumeWithoutNode, format!("asked to resume without node {node}"))
            }
        },
        (Command::Recovery(RecoveryCommand::Start { epoch, .. }), _) => {
            (ChangeKind::Restore, format!("recovered the cluster as epoch {epoch}"))
        }
        (Command::Recovery(RecoveryCommand::Finish { force, .. }), _) => (
            ChangeKind::FinishRestore,
            if *force { "forced the recovery to finish" } else { "finished the recovery" }.into(),
        ),
        (Command::Task(command), _) => command.describe_change()?,
        (Command::Staging(command), _) => command.describe_change(response)?,
        (Command::Webhook(command), _) => command.describe_change()?,
        _ => return None,
    })
}
