//! An administrator's request takes effect at most once, only on the state that its sender saw, and only while its
//! sender is authorized. The check is part of the entry, so it holds however long the request or its proposal was
//! delayed.

use super::{Failure, Ledger, Outcome, require};
use crate::tables::{ANSWERED_REQUESTS, REVISIONS, SEQUENCE, SUBJECT_SEQUENCES};
use crate::{
    AdministratorRequest, Command, CommandError, LedgerState, Queries, Response, StoreResult, Subject, TaskId,
};

impl Ledger<'_> {
    pub(super) fn apply_request(&mut self, request: AdministratorRequest) -> Outcome<Response> {
        let AdministratorRequest { administrator, id, revision, command, now_ms } = request;
        if self.store.is_administrator_revoked(&administrator)? {
            return Err(CommandError::AdministratorRevoked(administrator).into());
        }
        require!(revision.epoch == self.state.epoch, Outdated, "the cluster was restored after the request was made");
        let current = self.store.get_request_revision()?;
        require!(revision.sequence <= current.sequence, InvalidArgument, "the revision {revision} does not exist");

        let mut subjects = command.list_subjects();
        if !self.has_version_6_rules() {
            subjects = subjects.into_version_5();
        } else if self.store.task != TaskId::FIRST {
            subjects.read.push(Subject::TaskRemoval(self.store.task));
        }
        let mut last_change = None;
        for subject in subjects.written.iter().chain(&subjects.read) {
            let sequence = self.store.get_subject_sequence(subject)?;
            last_change = last_change.filter(|&(last, _)| last >= sequence).or(Some((sequence, subject)));
        }
        let changed_at = last_change.map_or(0, |(sequence, _)| sequence);
        let is_node_request = matches!(*command, Command::RecordNodeRequest { .. });
        let answer = id.map(|id| ANSWERED_REQUESTS.get_record(self.store, &id)).transpose()?.flatten();
        if let Some((sequence, response)) = answer
            // Each answer to a node request makes the consensus layer carry it out again, so only the newest request
            // about a node may get its stored answer.
            && (changed_at <= sequence || !is_node_request)
        {
            return Ok(response);
        }
        // A command with a used release number changes nothing: it returns that release, or is refused permanently.
        let is_settled = command.get_release_number().is_some_and(|number| number <= self.state.last_release);
        let Some((_, subject)) = last_change.filter(|_| !is_settled) else {
            return self.apply_change(administrator, *command, now_ms);
        };
        // A cancellation names its run, so it cannot undo the start of a later one.
        if changed_at > revision.sequence && !matches!(*command, Command::FinishRun { .. }) {
            return Err(id.map_or(CommandError::ConcurrentUpdate, |_| CommandError::from_later_change(subject)).into());
        }

        let previous_state = self.state.clone();
        let (sequence, response) = match self.apply_change(administrator, *command, now_ms) {
            Ok(response) => {
                let sequence = self.record_subject_changes(&subjects.written)?;
                (sequence, if is_node_request { Response::Accepted(sequence) } else { response })
            }
            // The sender is told that the request failed, so a duplicate must not succeed later.
            Err(Failure::Command(error)) if id.is_some() => {
                self.state = previous_state;
                (self.advance_sequence()?, Response::Error(error))
            }
            Err(failure) => return Err(failure),
        };
        if let Some(id) = id {
            ANSWERED_REQUESTS.put_record(self.store, &id, &(sequence, response.clone()))?;
        }
        Ok(response)
    }

    /// Makes every request about `subject` that is still under way outdated.
    pub(super) fn outdate_requests(&mut self, subject: &Subject) -> StoreResult<()> {
        if self.has_version_3_rules() {
            self.record_subject_changes(std::slice::from_ref(subject))?;
        }
        Ok(())
    }

    /// Outdates the requests about the release hold if a command has started a hold by itself, as the end of a restore
    /// does, or has given a hold a further cause, as the cluster's rollback of a candidate does.
    pub(super) fn outdate_requests_on_new_hold(&mut self, previous_state: &LedgerState) -> StoreResult<()> {
        let get_hold = |state: &LedgerState| (state.hold_reason, state.restore.is_some());
        let has_new_cause = self.has_version_6_rules()
            && self.state.release_held
            && self.state.last_release != previous_state.last_release;
        if get_hold(&self.state) != get_hold(previous_state) || has_new_cause {
            self.outdate_requests(&Subject::ReleaseHold)?;
        }
        Ok(())
    }

    fn record_subject_changes(&mut self, subjects: &[Subject]) -> StoreResult<u64> {
        let sequence = self.advance_sequence()?;
        for subject in subjects {
            SUBJECT_SEQUENCES.put_record(self.store, subject, &sequence)?;
            // A log of an earlier version can hold commands that `IfUnchanged` guards.
            if !self.has_version_5_rules() {
                let revision = self.store.get_revision(subject)?;
                REVISIONS.put_record(self.store, subject, &(revision + 1))?;
            }
        }
        Ok(sequence)
    }

    fn advance_sequence(&mut self) -> StoreResult<u64> {
        let sequence = self.store.get_request_revision()?.sequence + 1;
        SEQUENCE.put_record(self.store, &(), &sequence)?;
        Ok(sequence)
    }
}
