//! The state transition function. Every promise is a check here, so a faulty or deposed driver cannot break one.
//!
//! Each handler finishes its checks before its first write, which is why a refused command changes nothing. Only
//! the refusal of an `AdministratorRequest` is recorded.

mod archive_outage;
mod candidates;
mod chain;
mod changes;
mod experiments;
mod history;
mod interrupted_uploads;
mod nodes;
mod recovery;
mod releases;
mod requests;
mod revocations;
mod rounds;
mod runs;
mod savings;
mod signed_texts;
mod site_lease;
mod sites;
mod staging;
mod task_scope;
mod tasks;
mod upgrade;
mod uploads;
mod versions;
mod webhook;

use std::collections::BTreeSet;

pub use self::candidates::is_candidate_refused;
use self::chain::RecordingStore;
use crate::{
    Command, CommandError, FORMAT_VERSION, HoldReason, LedgerState, Queries, ReceivedUpload, RecoveryCommand, Response,
    Store, StoreError, StoreResult, TaskId, TaskView, synchronization, tables,
};

/// Applies one command. The result depends only on the store's contents and the command.
///
/// After `Err`, discard the transaction and stop the replica. A refusal is `Ok(Response::Error(..))`.
pub fn apply_command(store: &mut impl Store, command: Command) -> StoreResult<Response> {
    let previous_state = store.get_state()?;
    upgrade::check_supported(previous_state.version)?;
    if let Command::Synchronize { version, attempt_id, step } = command {
        return synchronization::apply_step(store, previous_state.version == version, attempt_id, step);
    }
    if previous_state.version.ledger < FORMAT_VERSION {
        synchronization::cancel_attempt(store)?;
    }
    // The rows of an adopted record are in the chain already.
    let is_adoption = matches!(command, Command::Recovery(RecoveryCommand::OfferRecords { .. }));
    let mut recorder = RecordingStore::new(store);
    let mut view = TaskView { store: &mut recorder as &mut dyn Store, task: TaskId::FIRST };
    let mut ledger = Ledger { store: &mut view, state: previous_state.clone(), visited_tasks: BTreeSet::new() };
    let response = match ledger.dispatch_command(command) {
        Ok(response) => response,
        Err(Failure::Command(error)) => return Ok(Response::Error(error)),
        Err(Failure::Store(error)) => return Err(error),
    };
    ledger.outdate_requests_on_new_hold(&previous_state)?;
    let has_chain = ledger.has_version_5_rules();
    if has_chain && ledger.state.restore.is_none() {
        ledger.save_decided_states(&previous_state)?;
    }
    let (stored_state, mut state) = (ledger.store.get_state()?, ledger.state);
    match state.restore {
        None if has_chain => recorder.append_decision(&previous_state, &mut state)?,
        Some(_) if !is_adoption => recorder.defer_rows()?,
        _ => {}
    }
    if state != stored_state {
        tables::STATE.put_record(store, &(), &state)?;
    }
    Ok(response)
}

struct Ledger<'a> {
    store: &'a mut TaskView<&'a mut dyn Store>,
    /// The state of the task in `store`. It is written back when the command succeeds.
    state: LedgerState,
    /// The tasks that `run_in_task` has selected.
    visited_tasks: BTreeSet<TaskId>,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

type Outcome<T> = Result<T, Failure>;

/// Refuses the command with `CommandError::$kind` and a formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::CommandError::$kind(format!($($message)+)).into());
        }
    };
}
use require;

/// Bounds free text, such as the output of a failed reference command, which is stored forever.
fn truncate_detail(detail: Option<String>) -> Option<String> {
    detail.map(|text| text.chars().take(2000).collect())
}

impl Ledger<'_> {
    /// A data directory of the first release can hold log entries that its state machine has not applied durably.
    fn has_version_1_rules(&self) -> bool {
        self.state.version.ledger == 1
    }

    fn has_version_3_rules(&self) -> bool {
        self.state.version.ledger >= 3
    }

    fn has_version_4_rules(&self) -> bool {
        self.state.version.ledger >= 4
    }

    fn has_version_5_rules(&self) -> bool {
        self.state.version.ledger >= 5
    }

    fn has_version_6_rules(&self) -> bool {
        self.state.version.ledger >= 6
    }

    /// Refuses what a stopped or recovering cluster must not decide.
    fn check_permitted(&self, command: &Command) -> Outcome<()> {
        use Command::{
            AdministratorRequest, ByAdministrator, Recovery, SetReplicas, SetSchedule, SetWorkerLeaving, Task,
            UpdateHolders, Upgrade,
        };
        match (command, &self.state.lost_decision) {
            (
                SetReplicas { .. }
                | UpdateHolders { .. }
                | SetWorkerLeaving { .. }
                | Upgrade { .. }
                | ByAdministrator { .. }
                | AdministratorRequest(_),
                _,
            ) => Ok(()),
            (Command::ForTask { .. }, _) => Ok(()),
            (Recovery(RecoveryCommand::Start { .. } | RecoveryCommand::RecordLostDecision(_)), _) => Ok(()),
            (_, Some(lost)) => Err(CommandError::Outdated(lost.to_string()).into()),
            // During a recovery, a record that a site returns could overwrite the schedule or the task.
            (SetSchedule { .. } | Task(_), _) if self.state.restore.is_some() => Err(CommandError::Restoring.into()),
            (Command::PublishInitialVersion { .. } | Command::OpenRound { .. }, _) => self.require_outage_witnesses(),
            _ => Ok(()),
        }
    }

    fn dispatch_command(&mut self, command: Command) -> Outcome<Response> {
        self.check_permitted(&command)?;
        match command {
            Command::SetReplicas { replicas } => self.set_replicas(replicas)?,
            Command::UpdateHolders { hash, added, removed } => self.update_holders(hash, &added, &removed)?,
            Command::SetWorkerLeaving { id, is_leaving } => self.set_worker_leaving(id, is_leaving)?,
            Command::RegisterSites { sites } => self.register_sites(sites)?,
            Command::InviteSite { site, token } => return self.invite_site(site, token).map(Response::Site),
            Command::EnrolSite { site, token_hash, certificate, now_ms } => {
                // The node may not have applied the invitation yet, and so cannot know the task.
                let enrol_site = |ledger: &mut Self| ledger.enrol_site(&site, token_hash, certificate, now_ms);
                return self.run_in_site_task(&site, enrol_site).map(Response::Site);
            }
            Command::RenewCertificate { site, presented_key_hash, certificate } => {
                return self.renew_certificate(&site, presented_key_hash, certificate).map(Response::Site);
            }
            Command::SetSiteStatus { site, status } => return self.set_site_status(&site, status).map(Response::Site),
            Command::SetSchedule { schedule } => return self.set_schedule(schedule),
            Command::StartRun { trigger, spec, finish_by_ms, now_ms } => {
                return self.start_run(trigger, spec, finish_by_ms, now_ms).map(Response::Run);
            }
            Command::PublishInitialVersion { run, model, check_id, score, now_ms } => {
                return self.publish_initial_version(run, model, check_id, score, now_ms).map(Response::Version);
            }
            Command::RecordBaselines { run, version, baselines } => {
                return self.record_baselines(run, version, baselines).map(Response::Run);
            }
            Command::FinishRun { run, status, detail, now_ms } => {
                return self.finish_run(run, status, detail, now_ms).map(Response::Run);
            }
            Command::OpenRound { run, round, now_ms } => {
                return self.open_round(run, round, now_ms).map(Response::Round);
            }
            Command::RecordUpload { header, blob, defect, now_ms } => {
                let upload = ReceivedUpload { header, blob, defect, is_absent_from_file: false };
                return self.record_upload(upload, now_ms).map(Response::Upload);
            }
            Command::RecordUploads { uploads, now_ms } => {
                return self.record_uploads(uploads, now_ms).map(Response::RefusedUploads);
            }
            Command::SealRound { round, now_ms } => return self.seal_round(round, now_ms).map(Response::Round),
            Command::Publish(publication) => return self.publish_version(publication).map(Response::Version),
            Command::RefuseRound { round, expected_status, reason, detail, candidate_score, rejected, now_ms } => {
                let refusal = rounds::Refusal { reason, detail, candidate_score, rejected };
                return self.refuse_round(round, expected_status, refusal, now_ms).map(Response::Round);
            }
            Command::SetReleaseHold { held } => {
                if !held {
                    // The end of the restore would start a new hold.
                    if self.state.restore.is_some() {
                        return Err(CommandError::Restoring.into());
                    }
                    if !tables::TASK_RECOVERY.get_record(self.store, &())?.is_some_and(|last| last.has_unknown_release)
                    {
                        tables::WITHHELD_RELEASE.delete_record(self.store, &())?;
                    }
                }
                self.set_release_hold(held.then_some(HoldReason::Operator))
            }
            Command::ReleaseVersion { release, version, now_ms } => {
                return self.release_version(release, version, now_ms).map(Response::Release);
            }
            Command::RejectUpload { site, round, rejection } => self.reject_waiting_upload(&site, round, rejection)?,
            Command::DeferUploads { uploads } => {
                uploads.iter().try_for_each(|(site, round)| self.defer_upload(site, *round))?
            }
            Command::ResumeUploads { uploads, now_ms } => {
                uploads.iter().try_for_each(|(site, round)| self.resume_upload(site, *round, now_ms))?
            }
            Command::Upgrade { previous, version, schedule_spec, now_ms } => {
                self.upgrade_cluster(previous, version, schedule_spec, now_ms)?
            }
            Command::SetSigningKey { key } => self.set_signing_key(key)?,
            Command::RotateSigningKey { key, access_hash } => self.rotate_signing_key(key, access_hash)?,
            Command::SubmitCandidate(submission) => return self.submit_candidate(submission),
            Command::RollBackRelease { release, target, now_ms } => {
                return self.roll_back_release(release, target, now_ms).map(Response::Release);
            }
            Command::WithdrawRelease { release, now_ms } => {
                return self.withdraw_release(release, now_ms).map(Response::Release);
            }
            Command::RecordMissedStart { local_time, detail, now_ms } => {
                return self.record_missed_start(local_time, detail, now_ms).map(Response::Run);
            }
            Command::RevokeIdentity { identity } => self.revoke_identity(identity)?,
            Command::ByAdministrator { administrator, command, now_ms } => {
                return self.apply_change(administrator, *command, now_ms);
            }
            Command::AdministratorRequest(request) => return self.apply_request(request),
            Command::RecordNodeRequest { .. } => {}
            Command::Synchronize { .. } => {
                return Err(CommandError::InvalidArgument("no command may enclose `Synchronize`".into()).into());
            }
            Command::RetiredStartEpoch
            | Command::RetiredReportHistory
            | Command::RetiredAdoptVersion
            | Command::RetiredFinishRestore
            | Command::RetiredForgetModel
            | Command::RetiredAdoptRevocations
            | Command::RetiredAdoptOutcome
            | Command::RetiredAwaitSite
            | Command::RetiredAdoptLateDecisions
            | Command::RetiredAttestSigner
            | Command::RetiredAdoptTask => return Err(StoreError::UnappliedRestore.into()),
            Command::Recovery(command) => self.apply_recovery_command(command)?,
            Command::ForTask { task, command } => return self.apply_task_scoped(task, *command),
            Command::MoveRound { file, blob } => self.move_round(file, blob)?,
            Command::Task(command) => return self.apply_task_command(command),
            Command::SiteLease(command) => return self.apply_site_lease_command(command),
            Command::Staging(command) => return self.apply_staging_command(command),
            Command::RecordSavings(savings) => self.record_savings(savings)?,
            Command::Webhook(command) => self.apply_webhook_command(command)?,
            Command::IfUnchanged { subject, revision, command } => {
                if self.store.get_revision(&subject)? != revision {
                    return Err(CommandError::ConcurrentUpdate.into());
                }
                let response = self.dispatch_command(*command)?;
                tables::REVISIONS.put_record(self.store, &subject, &(revision + 1))?;
                return Ok(response);
            }
        }
        Ok(Response::Done)
    }
}
