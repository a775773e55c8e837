//! An exhaustive model of `pessimist recover`, in which three sites select a chain of decisions.
//!
//! Every earlier cluster keeps running, and a recovery may start from any backup. With three sites, each keeps every
//! registry entry, so enrolments and revocations are records like the others. The ledger's tests cover what a losing
//! chain contributes.
//!
//! With an archive, a cluster publishes without a quorum, as it does an initial version or a round without the
//! suspended sites. Only the first cluster reaches the archive, and a recovery may start from that too.

use std::collections::BTreeSet;

use stateright::{Model, Property};

const SITE_COUNT: u8 = 3;
const EPOCH_STRIDE: u8 = 10;
/// The site that lies, if one does.
const LYING_SITE: u8 = 0;

/// A weakened rule. Each one must lead to a violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ChainFlaw {
    /// A recovery ends with one report.
    NoMajority,
    /// Numbers continue although a site is unreachable.
    NoSkip,
    /// Numbers continue although a site has seen a version whose record it has not stored.
    NoReportedNumbers,
    /// The longest chain wins, whatever its epoch.
    NoEpochRank,
    /// The longest chain of an epoch wins, whatever its rotation.
    NoRotationRank,
    /// A site that has reported still accepts earlier epochs.
    NoFence,
    /// Sites train before they have stored the first record of the epoch.
    EarlyRound,
    /// The recovery waits for the sites of its backup, and not for those of the winning chain.
    BackupRegistry,
    /// During an outage of the archive, a version needs no witness.
    NoOutageWitnesses,
    /// During an outage of the archive, one witness suffices.
    SingleOutageWitness,
    /// An archive counts as complete although a recovery from another source has followed it.
    NoNextEpochCheck,
    /// After a recovery from a complete archive, which it does not reach, a cluster needs no witness.
    NoRecoveryWitnesses,
    /// An archive counts as complete although its outage began before the upgrade that demands witnesses.
    NoLedgerVersionCheck,
    /// The copy with which a recovery skips the numbers needs no witness.
    EarlyCopy,
}

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct ChainModel {
    #[arg(long = "versions")]
    pub version_limit: u8,
    #[arg(long = "recoveries")]
    pub recovery_limit: u8,
    /// The number of sites that are enrolled at the start.
    #[arg(long = "enrolled", default_value_t = SITE_COUNT)]
    pub enrolled_count: u8,
    /// The number of later enrolments and revocations.
    #[arg(long = "roster-changes", default_value_t = 0)]
    pub registry_change_limit: u8,
    /// One site breaks its promises, hides records and numbers, and signs with a key that a rotation has replaced.
    #[arg(long = "lying-site")]
    pub has_lying_site: bool,
    /// A recovery may use an epoch again, as with an outdated copy of the root's directory.
    #[arg(long = "outdated-root")]
    pub has_outdated_root: bool,
    /// The first cluster has an archive, which can become unreachable and then still appears complete.
    #[arg(long = "archive")]
    pub has_archive: bool,
    /// The archive's outage begins under a release that demands no witnesses.
    #[arg(long = "outage-before-upgrade")]
    pub has_outage_before_upgrade: bool,
    #[arg(long)]
    pub flaw: Option<ChainFlaw>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Authority {
    epoch: u8,
    rotation: u8,
    /// Distinguishes two recoveries with one epoch.
    cluster_id: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Decision {
    Publish {
        version: u8,
    },
    /// Enrols or revokes the site.
    ToggleSite(u8),
    Rotate,
    /// Any decision without a version.
    StartRun,
    FinishRecovery {
        next_version: u8,
    },
    Forge,
}

type Record = (Authority, Decision);
type Chain = Vec<Record>;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Site {
    trusted: Authority,
    chain: Chain,
    highest_version: u8,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Recovery {
    authority: Authority,
    backup_registry: u8,
    best_chain: Chain,
    /// A bit for each site, like `backup_registry`.
    reported_sites: u8,
    highest_version: u8,
    /// The length of the source, if that is an archive which appears complete.
    complete_length: Option<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    sites: [Site; SITE_COUNT as usize],
    clusters: Vec<Chain>,
    recovery: Option<Recovery>,
    recovery_count: u8,
    highest_epoch: u8,
    version_count: u8,
    registry_change_count: u8,
    has_rotated: bool,
    /// The length of the archive, once it is unreachable or sealed.
    archived_length: Option<usize>,
    /// Each recovery up to this epoch had the archive as a complete source.
    last_complete_epoch: u8,
    /// The versions that honest sites have seen.
    seen_versions: BTreeSet<Record>,
    /// What honest sites that were over half of the enrolled sites have stored.
    stable_records: BTreeSet<Record>,
    has_received_older_version: bool,
    has_lost_stable_record: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Action {
    Decide {
        cluster: usize,
        decision: Decision,
    },
    /// The site sees the cluster's latest version, and stores the first `length` records unless it crashes.
    Poll {
        cluster: usize,
        site: u8,
        length: Option<usize>,
    },
    StartRecovery {
        cluster: usize,
        backup_length: usize,
        epoch: u8,
    },
    Report {
        site: u8,
    },
    /// The lying site returns its first `length` records, followed by forged ones if `is_forged`.
    ReportFalsely {
        length: usize,
        is_forged: bool,
    },
    SuspendArchive,
    AbandonRecovery,
    FinishRecovery,
}

fn get_authority(chain: &[Record]) -> Authority {
    chain.last().map_or_else(Authority::default, |(authority, _)| *authority)
}

fn get_next_version(chain: &[Record]) -> u8 {
    let find_next = |(_, decision): &Record| match *decision {
        Decision::Publish { version } => Some(version + 1),
        Decision::FinishRecovery { next_version } => Some(next_version),
        _ => None,
    };
    chain.iter().rev().find_map(find_next).unwrap_or(1)
}

fn list_sites(registry: u8) -> impl Iterator<Item = u8> {
    (0..SITE_COUNT).filter(move |site| registry >> site & 1 == 1)
}

impl ChainModel {
    fn has_flaw(&self, flaw: ChainFlaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_honest(&self, site: u8) -> bool {
        !self.has_lying_site || site != LYING_SITE
    }

    fn get_registry(&self, chain: &[Record]) -> u8 {
        chain.iter().fold((1 << self.enrolled_count) - 1, |registry, (_, decision)| match decision {
            Decision::ToggleSite(site) => registry ^ 1 << site,
            _ => registry,
        })
    }

    fn get_rank(&self, chain: &[Record]) -> (u8, u8, usize) {
        let Authority { epoch, rotation, .. } = get_authority(chain);
        let get_counter = |counter, flaw| if self.has_flaw(flaw) { 0 } else { counter };
        (get_counter(epoch, ChainFlaw::NoEpochRank), get_counter(rotation, ChainFlaw::NoRotationRank), chain.len())
    }

    fn accepts_cluster(&self, state: &State, site: u8, offered: Authority) -> bool {
        let trusted = state.sites[usize::from(site)].trusted;
        offered == trusted
            || (offered.epoch, offered.rotation) > (trusted.epoch, trusted.rotation)
            || !self.is_honest(site)
            || self.has_flaw(ChainFlaw::NoFence)
    }

    /// A round needs the uploads of 60% of the enrolled sites, each of which has stored the epoch's first record
    /// and the last registry change.
    fn has_quorum(&self, state: &State, chain: &[Record]) -> bool {
        let registry = self.get_registry(chain);
        let is_required = |(_, decision): &Record| match decision {
            Decision::FinishRecovery { .. } => !self.has_flaw(ChainFlaw::EarlyRound),
            decision => matches!(decision, Decision::ToggleSite(_)),
        };
        let length = chain.iter().rposition(is_required).map_or(0, |index| index + 1);
        let is_current = |site: &u8| state.sites[usize::from(*site)].chain.starts_with(&chain[..length]);
        registry != 0 && 5 * list_sites(registry).filter(is_current).count() >= 3 * registry.count_ones() as usize
    }

    fn has_outage_witnesses(&self, state: &State, chain: &[Record]) -> bool {
        let Some(archived_length) = state.archived_length else { return true };
        let epoch = get_authority(chain).epoch;
        if epoch > state.last_complete_epoch || epoch > 0 && self.has_flaw(ChainFlaw::NoRecoveryWitnesses) {
            return true;
        }
        let registry = self.get_registry(&state.clusters[0][..archived_length]);
        let is_witness =
            |site: &u8| count_common_records(&state.sites[usize::from(*site)].chain, chain) > archived_length;
        let witness_count = list_sites(registry).filter(is_witness).count();
        2 * witness_count >= registry.count_ones() as usize
            || self.has_outage_before_upgrade
            || witness_count > 0 && self.has_flaw(ChainFlaw::SingleOutageWitness)
            || self.has_flaw(ChainFlaw::NoOutageWitnesses)
    }

    /// Tells whether the first `length` records of `cluster` are the archive, and a complete source for `epoch`.
    fn is_complete_archive(&self, state: &State, cluster: usize, length: usize, epoch: u8) -> bool {
        cluster == 0
            && state.archived_length == Some(length)
            && (epoch == state.last_complete_epoch + 1 || self.has_flaw(ChainFlaw::NoNextEpochCheck))
            && (!self.has_outage_before_upgrade || self.has_flaw(ChainFlaw::NoLedgerVersionCheck))
    }

    fn list_cluster_actions(&self, state: &State, cluster: usize, actions: &mut Vec<Action>) {
        let chain = &state.clusters[cluster];
        let mut add_decision = |decision| actions.push(Action::Decide { cluster, decision });
        let is_archived = self.has_archive && cluster == 0;
        // No recovery follows the last one, so a version without a quorum would only add states.
        let may_publish = match self.has_archive && get_authority(chain).cluster_id < self.recovery_limit {
            true => self.has_outage_witnesses(state, chain),
            false => self.has_quorum(state, chain),
        };
        if state.version_count < self.version_limit && may_publish {
            add_decision(Decision::Publish { version: get_next_version(chain) });
        }
        if is_archived && chain.iter().all(|(_, decision)| *decision != Decision::StartRun) {
            add_decision(Decision::StartRun);
        }
        if state.registry_change_count < self.registry_change_limit {
            (0..SITE_COUNT).map(Decision::ToggleSite).for_each(&mut add_decision);
        }
        if self.has_lying_site && !state.has_rotated {
            add_decision(Decision::Rotate);
        }
        let authority = get_authority(chain);
        for site in list_sites(self.get_registry(chain)).filter(|&site| self.accepts_cluster(state, site, authority)) {
            let stored = &state.sites[usize::from(site)].chain;
            // A page never shortens the site's chain, unless the cluster lacks its last record.
            let min_length =
                if chain.starts_with(stored) { stored.len() + 1 } else { count_common_records(chain, stored) + 1 };
            let lengths = (min_length..=chain.len()).map(Some).chain([None]);
            actions.extend(lengths.map(|length| Action::Poll { cluster, site, length }));
        }
        if is_archived && state.archived_length.is_none() {
            actions.push(Action::SuspendArchive);
        }
        if state.recovery.is_none() && state.recovery_count < self.recovery_limit {
            // With an archive, the last recovery starts from it, and an earlier one from it or from the oldest backup.
            let is_last = state.recovery_count + 1 == self.recovery_limit;
            let is_source = |length: &usize| {
                !self.has_archive
                    || is_archived
                        && state.archived_length.is_some_and(|end| *length == end || *length == 0 && !is_last)
            };
            for backup_length in (0..=chain.len()).filter(is_source) {
                let epochs = match self.has_outdated_root {
                    true => get_authority(&chain[..backup_length]).epoch + 1..=state.highest_epoch + 1,
                    false => state.highest_epoch + 1..=state.highest_epoch + 1,
                };
                actions.extend(epochs.map(|epoch| Action::StartRecovery { cluster, backup_length, epoch }));
            }
        }
    }

    fn list_recovery_actions(&self, state: &State, recovery: &Recovery, actions: &mut Vec<Action>) {
        actions.push(Action::AbandonRecovery);
        for site in list_sites(!recovery.reported_sites) {
            let Site { trusted, chain, .. } = &state.sites[usize::from(site)];
            if !self.is_honest(site) {
                actions.extend((0..=chain.len()).map(|length| Action::ReportFalsely { length, is_forged: false }));
                // Until over half of the sites have the rotation, the stolen key is as good as a replica's.
                let is_stable_rotation =
                    |record: &Record| record.1 == Decision::Rotate && state.stable_records.contains(record);
                actions.extend(
                    chain
                        .iter()
                        .position(is_stable_rotation)
                        .map(|length| Action::ReportFalsely { length, is_forged: true }),
                );
            } else if recovery.authority.epoch > trusted.epoch {
                actions.push(Action::Report { site });
            }
        }
        let registry = self.get_awaited_registry(recovery);
        let reported_count = (recovery.reported_sites & registry).count_ones();
        if 2 * reported_count > registry.count_ones() || reported_count > 0 && self.has_flaw(ChainFlaw::NoMajority) {
            actions.push(Action::FinishRecovery);
        }
    }

    fn get_awaited_registry(&self, recovery: &Recovery) -> u8 {
        if self.has_flaw(ChainFlaw::BackupRegistry) {
            recovery.backup_registry
        } else {
            self.get_registry(&recovery.best_chain)
        }
    }

    fn poll_cluster(&self, state: &mut State, chain: &[Record], site_index: u8, length: Option<usize>) {
        let site = &mut state.sites[usize::from(site_index)];
        site.trusted = get_authority(chain);
        if let Some(length) = length {
            site.chain = chain[..length].to_vec();
        }
        if !self.is_honest(site_index) {
            return;
        }
        // Until the copy that follows a skip, the poll names no version.
        let is_copy_deferred = get_next_version(chain).is_multiple_of(EPOCH_STRIDE);
        if !is_copy_deferred {
            let version = get_next_version(chain) - 1;
            state.has_received_older_version |= version < site.highest_version;
            site.highest_version = version;
        }
        state.seen_versions.extend(chain.iter().filter(|(_, decision)| matches!(decision, Decision::Publish { .. })));
        for (index, record) in chain.iter().enumerate() {
            let has_stored = |site: &u8| {
                let Site { trusted, chain: stored, .. } = &state.sites[usize::from(*site)];
                self.is_honest(*site) && trusted.cluster_id == record.0.cluster_id && stored.get(index) == Some(record)
            };
            let registry = self.get_registry(&chain[..=index]);
            if 2 * list_sites(registry).filter(has_stored).count() > registry.count_ones() as usize {
                state.stable_records.insert(*record);
            }
        }
    }

    fn record_report(&self, state: &mut State, site: u8, chain: Chain, highest_version: u8) -> Option<()> {
        let recovery = state.recovery.as_mut()?;
        if self.get_rank(&chain) > self.get_rank(&recovery.best_chain) {
            recovery.best_chain = chain;
        }
        recovery.reported_sites |= 1 << site;
        recovery.highest_version = recovery.highest_version.max(highest_version);
        Some(())
    }

    fn finish_recovery(&self, state: &mut State, recovery: Recovery) {
        let has_all_sites = self.get_awaited_registry(&recovery) & !recovery.reported_sites == 0;
        let Recovery { authority, best_chain: mut chain, highest_version, complete_length, .. } = recovery;
        let is_source_complete = complete_length.is_some_and(|length| chain == state.clusters[0][..length]);
        let is_continued = (has_all_sites || is_source_complete || self.has_flaw(ChainFlaw::NoSkip))
            && (highest_version < get_next_version(&chain) || self.has_flaw(ChainFlaw::NoReportedNumbers));
        let next_version = if is_continued { get_next_version(&chain) } else { authority.epoch * EPOCH_STRIDE + 1 };
        state.has_lost_stable_record |= state.stable_records.iter().any(|record| !chain.contains(record));
        // A skip repeats a model under the first new number, without a round.
        let decision = match is_continued {
            true => Decision::FinishRecovery { next_version },
            false if complete_length.is_some() && !self.has_flaw(ChainFlaw::EarlyCopy) => {
                Decision::FinishRecovery { next_version: next_version - 1 }
            }
            false => Decision::Publish { version: next_version - 1 },
        };
        chain.push((authority, decision));
        state.clusters.push(chain);
    }
}

fn count_common_records(left: &[Record], right: &[Record]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

impl Model for ChainModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { clusters: vec![Chain::new()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        (0..state.clusters.len()).for_each(|cluster| self.list_cluster_actions(state, cluster, actions));
        if let Some(recovery) = &state.recovery {
            self.list_recovery_actions(state, recovery, actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Decide { cluster, decision } => {
                let mut authority = get_authority(&state.clusters[cluster]);
                authority.rotation += u8::from(decision == Decision::Rotate);
                state.clusters[cluster].push((authority, decision));
                state.has_rotated |= decision == Decision::Rotate;
                state.version_count += u8::from(matches!(decision, Decision::Publish { .. }));
                state.registry_change_count += u8::from(matches!(decision, Decision::ToggleSite(_)));
            }
            Action::Poll { cluster, site, length } => {
                self.poll_cluster(&mut state, &previous.clusters[cluster], site, length)
            }
            Action::StartRecovery { cluster, backup_length, epoch } => {
                state.recovery_count += 1;
                state.highest_epoch = state.highest_epoch.max(epoch);
                let best_chain = state.clusters[cluster][..backup_length].to_vec();
                let authority = Authority { epoch, rotation: 0, cluster_id: state.recovery_count };
                let backup_registry = self.get_registry(&best_chain);
                let complete_length =
                    self.is_complete_archive(&state, cluster, backup_length, epoch).then_some(backup_length);
                if complete_length.is_some() {
                    state.last_complete_epoch = epoch;
                }
                state.recovery = Some(Recovery {
                    authority,
                    backup_registry,
                    best_chain,
                    reported_sites: 0,
                    highest_version: 0,
                    complete_length,
                });
            }
            Action::Report { site } => {
                let Site { chain, highest_version, .. } = previous.sites[usize::from(site)].clone();
                state.sites[usize::from(site)].trusted = previous.recovery.as_ref()?.authority;
                self.record_report(&mut state, site, chain, highest_version)?;
            }
            Action::ReportFalsely { length, is_forged } => {
                let mut chain = previous.sites[usize::from(LYING_SITE)].chain[..length].to_vec();
                let forged_count = if is_forged { previous.clusters.iter().map(Vec::len).max()? + 1 } else { 0 };
                chain.extend(std::iter::repeat_n((get_authority(&chain), Decision::Forge), forged_count));
                self.record_report(&mut state, LYING_SITE, chain, 0)?;
            }
            Action::SuspendArchive => state.archived_length = Some(state.clusters[0].len()),
            Action::AbandonRecovery => state.recovery = None,
            Action::FinishRecovery => {
                let recovery = state.recovery.take()?;
                self.finish_recovery(&mut state, recovery);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a version number has one manifest", |_, state: &State| {
                BTreeSet::from_iter(state.seen_versions.iter().map(|(_, decision)| decision)).len()
                    == state.seen_versions.len()
            }),
            Property::always("no site receives an older version", |_, state: &State| !state.has_received_older_version),
            Property::always("a record that over half of the sites stored survives", |_, state: &State| {
                !state.has_lost_stable_record
            }),
            Property::always("no cluster adopts a forged record", |_, state: &State| {
                state.clusters.iter().flatten().all(|(_, decision)| *decision != Decision::Forge)
            }),
        ]
    }
}
