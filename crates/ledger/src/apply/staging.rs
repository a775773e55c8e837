//! Site tags, and the end of a candidate.

use pessimist_types::{Release, SiteId};

use super::{Ledger, Outcome, require};
use crate::records::{PILOT_RECORDING, PILOTS, STAGING_POLICY};
use crate::tables::SITES;
use crate::{CommandError, Queries, Response, Site, StagingCommand, StagingPolicy, StagingQueries, Subject};

const MAX_TAG_COUNT: usize = 16;

fn check_tag(tag: &str) -> Outcome<()> {
    let is_valid = (1..=64).contains(&tag.len())
        && tag.chars().all(|character| character.is_alphanumeric() || "-_.".contains(character));
    require!(is_valid, InvalidArgument, "the tag {tag:?} must be 1 to 64 bytes of letters, digits, '-', '_' or '.'");
    Ok(())
}

impl Ledger<'_> {
    pub(super) fn apply_staging_command(&mut self, command: StagingCommand) -> Outcome<Response> {
        if self.state.restore.is_some() {
            return Err(CommandError::Restoring.into());
        }
        match command {
            StagingCommand::SetPolicy(policy) => {
                self.set_staging_policy(policy)?;
                self.record_pilots(&SITES.list_all(self.store)?)?
            }
            StagingCommand::RecordPilots => {
                PILOT_RECORDING.put_record(self.store, &(), &())?;
                self.record_pilots(&SITES.list_all(self.store)?)?
            }
            StagingCommand::TagSites { sites, added, removed } => self.tag_sites(&sites, &added, &removed)?,
            StagingCommand::Promote { release, now_ms } => return self.promote_candidate(release, now_ms),
            StagingCommand::PromoteOnEvidence { release, revocation_count, now_ms } => {
                require!(!self.state.release_held, Outdated, "releases are held");
                require!(revocation_count == self.state.revocation_count, Outdated, "the pilots have changed");
                return self.promote_candidate(release, now_ms);
            }
            StagingCommand::Reject { release, now_ms, .. } => {
                return self.reject_candidate(release, now_ms).map(Response::Release);
            }
        }
        Ok(Response::Done)
    }

    /// The leases of the earlier and the new pilots must change at once.
    fn announce_pilot_change(&mut self) -> Outcome<()> {
        self.state.revocation_count += u64::from(self.store.get_candidate()?.is_some());
        Ok(())
    }

    fn set_staging_policy(&mut self, policy: Option<StagingPolicy>) -> Outcome<()> {
        let Some(policy) = policy else {
            require!(
                self.store.get_candidate()?.is_none(),
                InvalidArgument,
                "the pilots have a candidate; first run `pessimist releases promote` or `rollback`"
            );
            return Ok(STAGING_POLICY.delete_record(self.store, &())?);
        };
        let tag = &policy.pilot_tag;
        require!(policy.promote_after_seconds > 0, InvalidArgument, "promote_after_seconds must be at least 1");
        let is_used = SITES.list_all(self.store)?.iter().any(|site| site.tags.contains(tag));
        require!(
            is_used,
            InvalidArgument,
            "no site has the tag {tag:?}; first run `pessimist sites tag SITE --add TAG`"
        );
        STAGING_POLICY.put_record(self.store, &(), &policy)?;
        self.announce_pilot_change()
    }

    /// The sites can belong to any task.
    fn tag_sites(&mut self, ids: &[SiteId], added: &[String], removed: &[String]) -> Outcome<()> {
        added.iter().chain(removed).try_for_each(|tag| check_tag(tag))?;
        let mut sites = ids
            .iter()
            .map(|id| self.run_in_site_task(id, |ledger| ledger.load_site(id)))
            .collect::<Outcome<Vec<_>>>()?;
        for site in &mut sites {
            site.tags.extend(added.iter().cloned());
            site.tags.retain(|tag| !removed.contains(tag));
            require!(
                site.tags.len() <= MAX_TAG_COUNT,
                InvalidArgument,
                "site {} would have over {MAX_TAG_COUNT} tags",
                site.id
            );
        }
        // A delayed request about these sites can name any task.
        self.run_in_each_task(|ledger| Ok(ledger.outdate_requests(&Subject::Staging)?))?;
        sites.iter().try_for_each(|site| {
            self.run_in_site_task(&site.id, |ledger| {
                SITES.put_record(ledger.store, &site.id, site)?;
                ledger.record_pilots(std::slice::from_ref(site))?;
                ledger.announce_pilot_change()
            })
        })
    }

    /// Makes the rows of `sites` in `PILOTS` match their tags. It writes only those that differ, since each is a decision.
    pub(super) fn record_pilots(&mut self, sites: &[Site]) -> Outcome<()> {
        if !self.store.are_pilots_recorded()? {
            return Ok(());
        }
        let policy = self.store.get_staging_policy()?;
        for Site { id, tags, .. } in sites {
            let has_tag = policy.as_ref().is_some_and(|policy| tags.contains(&policy.pilot_tag));
            match (has_tag, PILOTS.get_record(self.store, id)?) {
                (true, None) => PILOTS.put_record(self.store, id, id)?,
                (false, Some(_)) => PILOTS.delete_record(self.store, id)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Gives the policy's tag to exactly the pilots that the recovered chain names.
    pub(super) fn recover_pilot_tags(&mut self) -> Outcome<()> {
        let (Some(policy), true) = (self.store.get_staging_policy()?, self.store.are_pilots_recorded()?) else {
            return Ok(());
        };
        // The recovery has lost the invitation of such a site, which returns without a tag.
        for id in PILOTS.list_all(self.store)? {
            if self.store.get_site(&id)?.is_none() {
                PILOTS.delete_record(self.store, &id)?;
            }
        }
        for mut site in SITES.list_all(self.store)? {
            let is_changed = match PILOTS.get_record(self.store, &site.id)? {
                Some(_) => site.tags.insert(policy.pilot_tag.clone()),
                None => site.tags.remove(&policy.pilot_tag),
            };
            if is_changed {
                SITES.put_record(self.store, &site.id, &site)?;
            }
        }
        Ok(())
    }

    /// Returns the candidate that the release `number` ends, or has ended.
    fn load_candidate(&self, number: u64) -> Outcome<Release> {
        let previous = self.store.list_releases(Some(number), 1)?.pop().filter(|release| release.is_staged);
        Ok(previous.ok_or_else(|| CommandError::Outdated("the pilots have no candidate".into()))?)
    }

    fn promote_candidate(&mut self, number: u64, now_ms: u64) -> Outcome<Response> {
        let candidate = self.load_candidate(number)?;
        if let Some(existing) =
            self.find_repeated_release(number, |release| !release.is_staged && !release.is_reversal())?
        {
            return Ok(Response::Release(existing));
        }
        self.check_releasable(candidate.version)?;
        self.append_release(Release { release: number, released_at_ms: now_ms, is_staged: false, ..candidate })
            .map(Response::Release)
    }

    fn reject_candidate(&mut self, number: u64, now_ms: u64) -> Outcome<Release> {
        self.load_candidate(number)?;
        if let Some(existing) = self.find_repeated_release(number, Release::is_reversal)? {
            return Ok(existing);
        }
        let Some(target) = self.store.get_fleet_decision()? else { return self.withdraw_release(number, now_ms) };
        let is_undone = self.store.list_lost_reversals()?.iter().any(|lost| lost.undoes_earlier_release(&target));
        if target.is_withdrawal || is_undone || self.store.is_withheld(&target)? || !self.has_model(target.version)? {
            return self.withdraw_release(number, now_ms);
        }
        self.roll_back_release(number, target.release, now_ms)
    }
}
