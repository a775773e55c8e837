//! The end of each seed: every replica is lost, and the ledger's real recovery continues from a backup.
//!
//! The backup and each site's last poll are at random indexes of the seed's log. Some sites report late, and some
//! never.

use pessimist_ledger::{
    Blob, ChainHead, ChainRank, Command, DecisionQueries, DecisionRecord, MemoryStore, Queries, RecoveryCommand,
    RecoveryQueries, SiteHistory, SiteStatus, SourceKind, StoreResult, apply_command, decode_value, encode_value,
    list_ledger_violations,
};
use pessimist_types::{Hash, SiteId};

use crate::checker::{Violation, verify};
use crate::world::{PlantedBug, World};

/// The number of setup commands: one for the membership, and one for the sites.
const SETUP_COUNT: u64 = 2;

/// What a site has seen at its last poll.
struct SiteCopy {
    site: SiteId,
    ledger: MemoryStore,
}

pub struct Recovery {
    /// The backup's entries, and then the recovery's.
    pub log: Vec<Vec<u8>>,
    pub ledger: MemoryStore,
    /// How it ended.
    pub outcome: &'static str,
}

impl Recovery {
    fn apply_recovery(&mut self, command: RecoveryCommand) -> StoreResult<()> {
        let command = Command::Recovery(command);
        self.log.push(encode_value(&command));
        apply_command(&mut self.ledger, command).map(drop)
    }

    /// Proposes what a node does for a site that returns its decisions and its latest model, and then reports.
    fn return_copy(&mut self, world: &World, SiteCopy { site, ledger }: &SiteCopy) -> StoreResult<()> {
        let (state, now_ms) = (ledger.get_state()?, 0);
        let head @ ChainHead { records: mark, .. } = state.chain;
        self.apply_recovery(RecoveryCommand::Reopen { head, now_ms })?;
        let mut records = Vec::new();
        while (records.len() as u64) < mark.count {
            records.extend(ledger.list_decision_records(records.len() as u64)?);
        }
        let rank = ChainRank::Signed(
            decode_value::<DecisionRecord>(records.last().expect("the chain has begun"))?.generation,
            mark.count,
        );
        let page_size = world.draw_number(1..=100) as usize;
        for page in records.chunks(page_size).filter(|_| !world.has_bug(PlantedBug::UnreturnedChain)) {
            self.apply_recovery(RecoveryCommand::OfferRecords { records: page.into(), rank, now_ms })?;
        }
        self.apply_recovery(RecoveryCommand::OfferRegistry {
            head,
            entries: ledger.list_witnessed_entries(site)?,
            now_ms,
        })?;
        if let Some(version) = ledger.get_latest_version()?.filter(|_| world.draw_index(8) > 0) {
            let holders = self.ledger.list_nodes()?.iter().map(|node| node.id).collect();
            let model = Blob { hash: version.manifest.model_hash, size_bytes: 1, holders };
            self.apply_recovery(RecoveryCommand::AdoptModel { version: version.manifest.version, model })?;
        }
        let history =
            SiteHistory { version: state.latest_version, round: state.last_round, release: state.last_release };
        let (site, key_hash, outcomes) = (site.clone(), Hash::default(), Vec::new());
        self.apply_recovery(RecoveryCommand::ReportSite { site, key_hash, history, outcomes })
    }
}

/// Returns the ledger after `backup_count` entries, and the copies of the sites in a random order.
fn replay_log(world: &World, sites: &[SiteId], backup_count: usize) -> StoreResult<(MemoryStore, Vec<SiteCopy>)> {
    let log = &world.cluster.borrow().log;
    let poll_counts: Vec<_> =
        sites.iter().map(|_| world.draw_number(SETUP_COUNT..=log.len() as u64) as usize).collect();
    let (mut ledger, mut backup, mut copies) = (MemoryStore::default(), MemoryStore::default(), Vec::<SiteCopy>::new());
    for (entry, count) in log.iter().zip(1..) {
        let command = decode_value(entry)?;
        // A revoked site gets no further decision.
        if let Command::SetSiteStatus { site, status: SiteStatus::Revoked } = &command
            && copies.iter().all(|copy| copy.site != *site)
        {
            copies.push(SiteCopy { site: site.clone(), ledger: ledger.clone() });
        }
        apply_command(&mut ledger, command)?;
        if count == backup_count {
            backup = ledger.clone();
        }
        for (site, _) in sites.iter().zip(&poll_counts).filter(|(_, poll_count)| **poll_count == count) {
            if copies.iter().all(|copy| copy.site != *site) {
                copies.insert(
                    world.draw_index(copies.len() + 1),
                    SiteCopy { site: site.clone(), ledger: ledger.clone() },
                );
            }
        }
    }
    Ok((backup, copies))
}

/// Recovers, and checks the result against what the sites have seen.
pub fn recover_cluster(world: &World, sites: &[SiteId]) -> Result<Recovery, Violation> {
    try_recovery(world, sites).expect("the ledger is consistent")
}

fn try_recovery(world: &World, sites: &[SiteId]) -> StoreResult<Result<Recovery, Violation>> {
    let entry_count = world.cluster.borrow().log.len();
    let is_complete = world.draw_index(4) == 0;
    let backup_count =
        if is_complete { entry_count } else { world.draw_number(SETUP_COUNT..=entry_count as u64) as usize };
    let (backup, copies) = replay_log(world, sites, backup_count)?;
    let log = world.cluster.borrow().log[..backup_count].to_vec();
    let mut recovery = Recovery { log, ledger: backup.clone(), outcome: "" };
    let source = if is_complete { SourceKind::SealedArchive } else { SourceKind::Backup };
    recovery.apply_recovery(RecoveryCommand::Start {
        epoch: 1,
        wait_ms: 0,
        source,
        now_ms: 0,
        rule_revision: pessimist_ledger::RECOVERY_RULE_REVISION,
    })?;

    let early_count = world.draw_index(2 * copies.len()).min(copies.len());
    let returned_count = world.draw_number(early_count as u64..=copies.len() as u64) as usize;
    copies[..early_count].iter().try_for_each(|copy| recovery.return_copy(world, copy))?;
    let progress = recovery.ledger.assess_recovery()?.expect("the recovery is in progress");
    recovery.outcome = match (progress.has_all_sites(), progress.has_majority) {
        (true, _) => "without waiting",
        (false, true) => "with a majority",
        (false, false) => "by force",
    };
    let finish = RecoveryCommand::Finish { force: true, now_ms: 0 };
    recovery.apply_recovery(finish.clone())?;
    for copy in &copies[early_count..returned_count] {
        recovery.return_copy(world, copy)?;
        recovery.apply_recovery(finish.clone())?;
    }
    let ledgers: Vec<_> = [&backup].into_iter().chain(copies.iter().map(|copy| &copy.ledger)).collect();
    Ok(check_recovery(&recovery.ledger, &ledgers, 1 + early_count, 1 + returned_count).map(|()| recovery))
}

/// `sources` are the backup and the sites' copies. The first `early_count` were returned before the end of the
/// recovery, and the first `returned_count` at all.
fn check_recovery(
    ledger: &MemoryStore,
    sources: &[&MemoryStore],
    early_count: usize,
    returned_count: usize,
) -> Result<(), Violation> {
    fn read_value<T>(result: StoreResult<T>) -> T {
        result.expect("the ledger is consistent")
    }
    let (state, violations) = (read_value(ledger.get_state()), read_value(list_ledger_violations(ledger)));
    verify!(Recovery, violations.is_empty(), "{violations:?}");
    for (index, source) in sources.iter().enumerate() {
        let seen = read_value(source.get_state());
        verify!(
            Recovery,
            seen.next_version <= state.next_version
                && seen.last_round <= state.last_round
                && seen.last_release <= state.last_release,
            "a number of {seen:?} is free again in {state:?}"
        );
        for version in read_value(source.list_versions(0, usize::MAX)) {
            let kept = read_value(ledger.get_version(version.manifest.version));
            let is_kept = kept.map_or(index >= early_count, |kept| kept == version);
            verify!(Recovery, is_kept, "version {} of source {index} changed or was lost", version.manifest.version);
        }
        for site in read_value(source.list_sites(None, usize::MAX)).into_iter().filter(|_| index < returned_count) {
            let status = read_value(ledger.get_site(&site.id)).map(|site| site.status);
            let is_kept = site.status != SiteStatus::Revoked || status == Some(SiteStatus::Revoked);
            verify!(Recovery, is_kept, "the revocation of {} was lost", site.id);
        }
    }
    let latest = sources[..returned_count].iter().max_by_key(|source| read_value(source.get_state()).chain.index);
    let is_withdrawn = latest.is_some_and(|latest| read_value(latest.get_withdrawal()).is_some());
    verify!(Recovery, !is_withdrawn || read_value(ledger.get_release()).is_none(), "the withdrawal was lost");
    Ok(())
}
