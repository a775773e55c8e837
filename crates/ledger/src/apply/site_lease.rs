//! The rules for what a site's lease depends on.

use pessimist_types::{Judgement, SiteHold, SiteId};

use super::{Ledger, Outcome, truncate_detail};
use crate::records::{JUDGEMENTS, SITE_HOLDS, load_judgements, remove_replaced_judgements};
use crate::tables::RUNS;
use crate::{CommandError, Queries, Response, SiteLeaseCommand, SiteLeaseQueries, UsedUpload};

/// The most by which one command may raise a hold's sequence number. A site's is higher than the ledger's after a restore,
/// but a stolen key must not use up the numbers.
const MAX_SEQUENCE_STEP: u64 = 1 << 24;

impl Ledger<'_> {
    pub(super) fn apply_site_lease_command(&mut self, command: SiteLeaseCommand) -> Outcome<Response> {
        let SiteLeaseCommand::SetHold { site, hold } = command;
        self.store.get_site(&site)?.ok_or_else(|| CommandError::UnknownSite(site.clone()))?;
        let max_sequence = self.store.get_site_hold(&site)?.sequence.saturating_add(MAX_SEQUENCE_STEP);
        if hold.sequence > max_sequence && self.has_version_6_rules() {
            let message = format!("the hold's sequence must be at most {max_sequence}, not {}", hold.sequence);
            return Err(CommandError::InvalidArgument(message).into());
        }
        self.save_hold(&site, hold).map(|()| Response::Done)
    }

    /// A new hold or withdrawal is a decision, so that the site's witnesses can return it to a recovery.
    pub(super) fn save_hold(&mut self, site: &SiteId, hold: SiteHold) -> Outcome<()> {
        if hold.sequence > self.store.get_site_hold(site)?.sequence {
            SITE_HOLDS.put_record(self.store, site, &hold)?;
            if hold.is_held && self.state.restore.is_none() {
                self.state.chain.registry_index = self.state.chain.index + 1;
            }
        }
        Ok(())
    }

    /// Records what the merge of `round` found. It has `effect_signs` only if it had at least three voters.
    ///
    /// A merge of fewer sites can end a site's flag, and keeps the site's earlier `effect_signs`, but gives it no new
    /// ones.
    pub(super) fn save_judgements(
        &mut self,
        round: u64,
        used: &[UsedUpload],
        effect_signs: Option<&[i8]>,
    ) -> Outcome<()> {
        // An experiment's settings must neither flag nor clear a site.
        if !self.has_version_5_rules() || self.state.production.is_some() {
            return Ok(());
        }
        let run = RUNS.get_existing(self.store, &self.load_round(round)?.run)?;
        for UsedUpload { site, evidence, diagnosis } in used {
            let mut judgements = load_judgements(self.store, site)?;
            let earlier = judgements.iter().rfind(|judgement| judgement.task_hash == run.task_hash);
            let is_suspect = evidence.flagged || diagnosis.as_deref() == Some(Judgement::OPPOSITE_EFFECT);
            let signs = effect_signs.or_else(|| earlier?.effect_signs.as_deref()).filter(|_| !is_suspect);
            let (finding, effect_signs) = (truncate_detail(diagnosis.clone()), signs.map(Vec::from));
            let judgement = Judgement { task_hash: run.task_hash, run: run.run, round, finding, effect_signs };
            if earlier.is_some_and(|earlier| *earlier == Judgement { round: earlier.round, ..judgement.clone() }) {
                continue;
            }
            judgements.retain(|earlier| earlier.run != run.run);
            remove_replaced_judgements(&mut judgements);
            judgements.push(judgement);
            JUDGEMENTS.put_record(self.store, site, &judgements)?;
        }
        Ok(())
    }
}
