//! Opening, sealing and refusing rounds.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_types::{RejectionReason, SiteId};

use super::uploads::Resolution;
use super::{Ledger, Outcome, require, truncate_detail};
use crate::queries::get_existing_version;
use crate::tables::{DEPARTED_SITES, ROUNDS, RUNS, SEALED, SITES, WAITING};
use crate::{
    CommandError, Queries, RefusalReason, Rejection, Round, RoundStatus, Run, SiteStatus, compute_quorum_size,
    update_step_scale,
};

pub(super) struct Refusal {
    pub reason: RefusalReason,
    pub detail: Option<String>,
    pub candidate_score: Option<f64>,
    /// The sealed uploads that have a more specific reason than the round's refusal.
    pub rejected: Vec<(SiteId, Rejection)>,
}

pub(super) fn check_quorum(round: &Round, actual: u32) -> Outcome<()> {
    let required = round.quorum_size;
    if actual < required { Err(CommandError::NoQuorum { actual, required }.into()) } else { Ok(()) }
}

impl Ledger<'_> {
    pub(super) fn load_round(&self, round: u64) -> Outcome<Round> {
        Ok(self.store.get_round(round)?.ok_or(CommandError::UnknownRound(round))?)
    }

    pub(super) fn find_active_round(&self) -> Outcome<Option<Round>> {
        Ok(self.state.active_round.map(|round| ROUNDS.get_existing(self.store, &round)).transpose()?)
    }

    pub(super) fn open_round(&mut self, run: u64, number: u64, now_ms: u64) -> Outcome<Round> {
        if let Some(existing) = self.store.get_round(number)?.filter(|round| round.run == run) {
            return Ok(existing);
        }
        let run = self.load_active_run(run)?;
        let is_next = self.state.active_round.is_none() && number == self.state.last_round + 1;
        require!(is_next, Outdated, "round {number} is not the next round to open");
        require!(run.count_closed_rounds() < run.round_count, Outdated, "run {} has no rounds left", run.run);
        let base_version = self.state.latest_version.filter(|_| run.baselines.is_some());
        let base_version =
            base_version.ok_or_else(|| CommandError::Outdated(format!("run {} has no baselines", run.run)))?;

        let mut round = Round {
            round: number,
            run: run.run,
            index_in_run: run.count_closed_rounds(),
            status: RoundStatus::Open,
            base_version,
            base_hash: get_existing_version(self.store, base_version)?.hash,
            active_site_count: self.state.active_site_count,
            quorum_size: compute_quorum_size(self.state.active_site_count),
            reported_count: 0,
            step_scale: run.step_scale,
            opened_at_ms: now_ms,
            quorum_at_ms: None,
            sealed_at_ms: None,
            closed_at_ms: None,
            version: None,
            candidate_score: None,
            reason: None,
            detail: None,
            missing_sites: None,
        };
        round.set_reported_count(WAITING.list_all(self.store)?.len() as u32, now_ms);
        ROUNDS.put_record(self.store, &number, &round)?;
        self.state.last_round = number;
        self.state.active_round = Some(number);
        self.state.last_allocated_at_ms = now_ms;
        Ok(round)
    }

    pub(super) fn seal_round(&mut self, number: u64, now_ms: u64) -> Outcome<Round> {
        let mut round = self.load_round(number)?;
        if round.sealed_at_ms.is_some() {
            return Ok(round);
        }
        require!(round.status == RoundStatus::Open, Outdated, "round {number} was refused");
        check_quorum(&round, round.reported_count)?;

        let mut receipts = WAITING.list_all(self.store)?;
        receipts.retain(|receipt| receipt.target_round <= number);
        assert_eq!(receipts.len(), round.reported_count as usize, "round {number} miscounted its uploads");
        for receipt in receipts {
            WAITING.delete_record(self.store, &receipt.site)?;
            SEALED.put_record(self.store, &receipt.site, &receipt)?;
        }
        round.status = RoundStatus::Sealed;
        round.sealed_at_ms = Some(now_ms);
        if !self.has_version_1_rules() {
            // The two times come from different nodes.
            round.quorum_at_ms = round.quorum_at_ms.min(round.sealed_at_ms);
        }
        ROUNDS.put_record(self.store, &number, &round)?;
        Ok(round)
    }

    pub(super) fn refuse_round(
        &mut self,
        number: u64,
        expected_status: RoundStatus,
        refusal: Refusal,
        now_ms: u64,
    ) -> Outcome<Round> {
        let round = self.load_round(number)?;
        if round.status == RoundStatus::Refused {
            return Ok(round);
        }
        let is_current = round.status == expected_status && self.state.active_round == Some(number);
        require!(is_current, Outdated, "round {number} has the status {:?}", round.status);
        if round.status == RoundStatus::Open {
            require!(
                refusal.reason == RefusalReason::NoQuorum,
                InvalidArgument,
                "an open round can only lack a quorum"
            );
            require!(!round.has_quorum(), Outdated, "round {number} has reached its quorum");
        }
        let mut run = RUNS.get_existing(self.store, &round.run)?;
        let round = self.save_refusal(&mut run, round, refusal, now_ms)?;
        RUNS.put_record(self.store, &run.run, &run)?;
        Ok(round)
    }

    /// Closes the active round as refused. The caller saves `run`.
    pub(super) fn save_refusal(
        &mut self,
        run: &mut Run,
        mut round: Round,
        refusal: Refusal,
        now_ms: u64,
    ) -> Outcome<Round> {
        let default_reason = match refusal.reason {
            RefusalReason::RunFinished => RejectionReason::RunFinished,
            _ => RejectionReason::RoundRefused,
        };
        let mut rejections = BTreeMap::from_iter(refusal.rejected);
        let queue = if round.status == RoundStatus::Open { WAITING } else { SEALED };
        let mut usable_receipts = queue.list_all(self.store)?;
        usable_receipts
            .retain(|receipt| receipt.target_round <= round.round && !rejections.contains_key(&receipt.site));
        for receipt in SEALED.list_all(self.store)? {
            let rejection = rejections.remove(&receipt.site);
            round.reported_count -= u32::from(rejection.is_some() && !self.has_version_1_rules());
            let rejection = rejection.unwrap_or(default_reason.into());
            self.resolve_upload(SEALED, &receipt, Resolution::Rejected(rejection))?;
        }
        // Without a quorum there was no candidate, so the step was not at fault.
        if !matches!(refusal.reason, RefusalReason::NoQuorum | RefusalReason::RunFinished) {
            run.step_scale = update_step_scale(run.step_scale, false);
        }
        run.refused_count += 1;
        round.status = RoundStatus::Refused;
        round.reason = Some(refusal.reason);
        round.detail = truncate_detail(refusal.detail);
        round.candidate_score = refusal.candidate_score.filter(|score| score.is_finite());
        self.close_round(round, &usable_receipts.iter().map(|receipt| &receipt.site).collect(), now_ms)
    }

    pub(super) fn close_round(
        &mut self,
        mut round: Round,
        reported_sites: &BTreeSet<&SiteId>,
        now_ms: u64,
    ) -> Outcome<Round> {
        if self.has_version_3_rules() {
            let mut missing_sites = DEPARTED_SITES.list_all(self.store)?;
            missing_sites.iter().try_for_each(|site| DEPARTED_SITES.delete_record(self.store, site))?;
            if reported_sites.len() + missing_sites.len() < round.active_site_count as usize {
                let sites = SITES.list_all(self.store)?.into_iter();
                let counted_sites =
                    sites.filter(|site| site.status == SiteStatus::Active && site.first_round <= round.round);
                missing_sites.extend(counted_sites.map(|site| site.id).filter(|site| !reported_sites.contains(site)));
                missing_sites.sort();
            }
            round.missing_sites = Some(missing_sites);
        }
        round.closed_at_ms = Some(now_ms);
        ROUNDS.put_record(self.store, &round.round, &round)?;
        self.state.active_round = None;
        Ok(round)
    }
}
