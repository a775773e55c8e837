//! One seed of the fault simulation: five minutes of faults, then a healed cluster that must finish its work.
//!
//! Any number of replicas may crash at once. At most a minority has a wiped or rolled-back disk that is not yet
//! repaired.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::rc::Rc;

use futures::executor::LocalPool;
use pessimist_ledger::{
    Command, MemoryStore, Queries, RoundStatus, RoundTiming, RunSpec, RunStatus, RunTrigger, Schedule, SiteStatus,
    StoreResult, export_ledger,
};
use pessimist_site_store::Record;
use pessimist_types::{Hash, UploadStatus};

use crate::checker::{self, Export, Promise, Violation, verify};
use crate::cluster::{Cluster, Replica};
use crate::disaster::recover_cluster;
use crate::driver::elect_leaders;
use crate::scheduler::Task;
use crate::site::{Disk, Site, SiteSpeed};
use crate::storage::ReplicaStorage;
use crate::world::{PlantedBug, START_TIME_MS, World, create_spec};

/// The simulated time during which faults are injected.
const FAULT_PERIOD_MS: u64 = 300_000;
/// Once healed, a cluster with an active run must publish this often.
const PUBLICATION_TIMEOUT_MS: u64 = 30_000;

/// What a seed exercised.
#[derive(Debug, Default, PartialEq)]
pub struct Coverage {
    /// The hash of the whole log. It is equal when a seed is replayed.
    pub log_hash: Option<Hash>,
    /// How often each fault, outcome and reason occurred.
    pub counts: BTreeMap<String, u64>,
}

/// Runs one seed and checks every promise.
pub fn simulate_faults(seed: u64, planted_bug: Option<PlantedBug>) -> Result<Coverage, Violation> {
    run_seed(seed, planted_bug, false)
}

/// Like [`simulate_faults`], but the replicas run their real storage, and each crash is a power loss during a write.
pub fn simulate_storage_faults(seed: u64, planted_bug: Option<PlantedBug>) -> Result<Coverage, Violation> {
    run_seed(seed, planted_bug, true)
}

fn run_seed(seed: u64, planted_bug: Option<PlantedBug>, has_storage: bool) -> Result<Coverage, Violation> {
    catch_unwind(|| Simulation { has_storage, ..Simulation::new(seed, planted_bug) }.run_phases())
        .unwrap_or_else(|_| Err(Violation { promise: Promise::NoPanic, detail: "see the panic message".into() }))
}

struct Simulation {
    pool: LocalPool,
    world: Rc<World>,
    sites: Vec<Rc<Site>>,
    agents: Vec<Option<Task>>,
    /// Old blob stores that a disk can be rolled back to.
    snapshots: Vec<BTreeMap<Hash, Option<u64>>>,
    counts: RefCell<BTreeMap<String, u64>>,
    has_storage: bool,
}

impl Simulation {
    fn new(seed: u64, planted_bug: Option<PlantedBug>) -> Self {
        let pool = LocalPool::new();
        let replica_count = [3, 5][seed as usize % 2];
        let mut world = World::new(&pool, seed, replica_count);
        world.planted_bug = planted_bug;
        world.check_id = ["check", "fleet"][seed as usize / 2 % 2];
        world.merge_ms = world.draw_number(100..=2000);
        let world = Rc::new(world);
        let create_site = |index| {
            let [download_ms, upload_ms] = [(); 2].map(|()| world.draw_number(10..=500));
            let training_ms = 8000 >> world.draw_number(0..=4);
            Site::new(index, SiteSpeed { download_ms, preparation_ms: 0, training_ms, upload_ms })
        };
        let sites: Vec<_> = (0..world.draw_number(1..=12) as usize).map(create_site).collect();
        world.scheduler.spawn_task(elect_leaders(world.clone())).forget();
        world.scheduler.spawn_task(world.clone().maintain_blobs()).forget();
        let agents = sites.iter().map(|site| Some(site.start_agent(&world))).collect();
        Self {
            pool,
            world,
            sites,
            agents,
            snapshots: vec![BTreeMap::new(); replica_count],
            counts: RefCell::default(),
            has_storage: false,
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.world.scheduler.get_now_ms() + duration_ms;
        while self.world.scheduler.get_now_ms() < end_ms {
            self.world.scheduler.run_step(&mut self.pool);
        }
    }

    fn read_ledger<T>(&self, query: impl FnOnce(&MemoryStore) -> StoreResult<T>) -> T {
        query(&self.world.cluster.borrow().ledger).expect("the ledger is consistent")
    }

    fn count_event(&self, name: String) {
        *self.counts.borrow_mut().entry(name).or_default() += 1;
    }

    fn draw_spec(&self) -> RunSpec {
        let timing = RoundTiming { quorum_timeout_ms: 15_000, straggler_cap_ms: 8000, ..RoundTiming::default() };
        let task_text = if self.world.draw_index(4) == 0 { "task with a new sensor" } else { "task" };
        create_spec(task_text, self.world.draw_number(3..=20) as u32, timing)
    }

    fn run_phases(mut self) -> Result<Coverage, Violation> {
        let world = self.world.clone();
        self.run_for(1);
        let schedule = Schedule {
            start_time: "22:00".into(),
            finish_by_time: Some("22:02".into()),
            time_zone: "UTC".into(),
            effective_from_ms: START_TIME_MS,
            spec: self.draw_spec(),
        };
        let membership = world.cluster.borrow().create_membership();
        let sites = self.sites.iter().map(|site| site.id.clone()).collect();
        for command in [membership, Command::RegisterSites { sites }, Command::SetSchedule { schedule: Some(schedule) }]
        {
            world.commit_command(&command).expect("the first leader is elected at once");
        }

        world.fault_rate.set([0.01, 0.03, 0.1][world.draw_index(3)]);
        let longest_gap_ms = world.draw_number(2000..=12_000);
        while world.scheduler.get_now_ms() < FAULT_PERIOD_MS {
            self.inject_fault();
            self.cut_power()?;
            self.send_administrator_command();
            self.run_for(world.draw_number(1..=longest_gap_ms));
        }
        self.heal_all();
        let liveness = self.finish_runs();
        self.check_history(liveness)
    }

    fn inject_fault(&mut self) {
        let world = self.world.clone();
        let mut cluster = world.cluster.borrow_mut();
        let leader = cluster.leader.filter(|_| world.draw_index(2) == 0);
        let index = leader.unwrap_or_else(|| world.draw_index(cluster.replicas.len()));
        let damaged_count = cluster.replicas.iter().filter(|replica| replica.damaged_at_ms.is_some()).count();
        let may_damage = damaged_count + 1 < cluster.count_majority();
        let next_id = cluster.replicas.iter().map(|replica| replica.id).max().unwrap_or(0) + 1;
        let site_index = world.draw_index(self.sites.len());
        let site = self.sites[site_index].clone();

        // Each fault has an even chance of ending at each step.
        cluster.replicas.iter_mut().filter(|_| world.draw_index(2) == 0).for_each(restart_replica);
        (0..self.sites.len()).filter(|_| world.draw_index(2) == 0).for_each(|index| self.restart_site(index));
        let replica = &mut cluster.replicas[index];
        let name = match world.draw_index(12) {
            0 | 1 => {
                replica.is_crashed = true;
                "replica crash"
            }
            2 | 3 => {
                replica.is_isolated = true;
                "replica pause or partition"
            }
            4 if may_damage => {
                let damaged_at_ms = Some(world.scheduler.get_now_ms());
                *replica = Replica { id: next_id, is_crashed: true, damaged_at_ms, ..Replica::default() };
                self.snapshots[index].clear();
                "wiped disk"
            }
            5 if may_damage => {
                let (id, blobs, damaged_at_ms) =
                    (replica.id, self.snapshots[index].clone(), Some(world.scheduler.get_now_ms()));
                *replica = Replica { id, blobs, is_crashed: true, damaged_at_ms, ..Replica::default() };
                "rolled-back disk"
            }
            4..=6 => {
                self.snapshots[index] = replica.blobs.clone();
                replica.clock_skew_ms = (world.draw_real(-1.0..=1.0).powi(7) * 3_600_000.0) as i64;
                "clock jump"
            }
            7 => {
                cluster.replicas.iter_mut().for_each(|replica| replica.is_crashed = true);
                "crash of all replicas"
            }
            8 | 9 => {
                self.agents[site_index] = None;
                let mut disk = site.disk.borrow_mut();
                let kept_count = world.draw_number(disk.synced_count as u64..=disk.records.len() as u64);
                disk.records.truncate(kept_count as usize);
                "site power loss"
            }
            10 => {
                self.agents[site_index] = None;
                site.disk.replace(Disk::default());
                "wiped site"
            }
            _ => {
                site.is_hung.set(true);
                "hung site"
            }
        };
        if cluster.leader.is_some_and(|leader| !cluster.replicas[leader].is_reachable()) {
            cluster.leader = None;
        }
        drop(cluster);
        let round = self.read_ledger(|ledger| ledger.get_round(ledger.get_state()?.last_round));
        let phase = match round.map(|round| (round.status, round.has_quorum())) {
            Some((RoundStatus::Open, false)) => "before the quorum",
            Some((RoundStatus::Open, true)) => "after the quorum",
            Some((RoundStatus::Sealed, _)) => "during the merge",
            _ => "between rounds",
        };
        self.count_event(format!("fault: {name}"));
        self.count_event(format!("phase: {phase}"));
    }

    fn create_storage(&self) -> ReplicaStorage {
        ReplicaStorage::new(self.world.draw_number(0..=u64::MAX), self.world.planted_bug)
    }

    /// Gives each crashed replica the ledger that its storage recovers, and each new disk its storage.
    fn cut_power(&self) -> Result<(), Violation> {
        let Cluster { replicas, log, .. } = &mut *self.world.cluster.borrow_mut();
        for replica in replicas.iter_mut().filter(|_| self.has_storage) {
            let storage = replica.storage.get_or_insert_with(|| self.create_storage());
            if replica.is_crashed {
                (replica.store, replica.applied_count) = self.recover_storage(storage, log)?;
            }
        }
        Ok(())
    }

    fn recover_storage(
        &self,
        storage: &mut ReplicaStorage,
        log: &[Vec<u8>],
    ) -> Result<(MemoryStore, usize), Violation> {
        let result = storage.lose_power(log)?;
        self.count_event("storage: power loss".into());
        for (name, count) in [("lost", &mut storage.lost_write_count), ("torn", &mut storage.torn_write_count)] {
            (0..std::mem::take(count)).for_each(|_| self.count_event(format!("storage: {name} write")));
        }
        Ok(result)
    }

    /// Recovers from the loss of all replicas, and repeats that on real storage that loses power meanwhile.
    fn check_disaster(&self) -> Result<(), Violation> {
        let sites: Vec<_> = self.sites.iter().map(|site| site.id.clone()).collect();
        let recovery = recover_cluster(&self.world, &sites)?;
        self.count_event(format!("recovery: {}", recovery.outcome));
        if self.has_storage {
            let (mut storage, entry_count) = (self.create_storage(), recovery.log.len());
            for remaining_count in [40, 20, 10, 5, 2, 1, 0] {
                self.recover_storage(&mut storage, &recovery.log[..entry_count.saturating_sub(remaining_count)])?;
            }
            storage.store_log(&recovery.log);
            let (ledger, _) = self.recover_storage(&mut storage, &recovery.log)?;
            verify!(Determinism, ledger == recovery.ledger, "the recovery diverged on real storage");
        }
        Ok(())
    }

    fn restart_site(&mut self, index: usize) {
        self.sites[index].is_hung.set(false);
        self.agents[index].get_or_insert_with(|| self.sites[index].start_agent(&self.world));
    }

    fn send_administrator_command(&self) {
        let world = &self.world;
        let membership = world.cluster.borrow().create_membership();
        world.commit_command(&membership);
        let (state, replica) = (self.read_ledger(Queries::get_state), world.draw_replica());
        let (site, now_ms) =
            (self.sites[world.draw_index(self.sites.len())].id.clone(), world.get_wall_clock_ms(replica));
        let command = match world.draw_index(60) {
            0 => Command::FinishRun { run: state.last_run, status: RunStatus::Cancelled, detail: None, now_ms },
            1 if site != self.sites[0].id => Command::SetSiteStatus { site, status: SiteStatus::Revoked },
            2..=4 => Command::SetSiteStatus { site, status: SiteStatus::Suspended },
            5..=19 => Command::SetSiteStatus { site, status: SiteStatus::Active },
            20 => Command::SetReleaseHold { held: !state.release_held },
            21 => Command::ReleaseVersion {
                release: state.last_release + 1,
                version: world.draw_number(0..=state.next_version),
                now_ms,
            },
            22 => Command::WithdrawRelease { release: state.last_release + 1, now_ms },
            23 => {
                let target =
                    self.read_ledger(|ledger| ledger.list_rollback_targets(1)).pop().map_or(0, |target| target.release);
                Command::RollBackRelease { release: state.last_release + 1, target, now_ms }
            }
            _ => world.create_start_command(self.draw_spec()),
        };
        let proposer = world.clone();
        world.scheduler.spawn_task(async move { _ = proposer.propose_command(replica, command).await }).forget();
    }

    fn heal_all(&mut self) {
        self.world.fault_rate.set(0.0);
        self.world.cluster.borrow_mut().replicas.iter_mut().for_each(restart_replica);
        (0..self.sites.len()).for_each(|index| self.restart_site(index));
    }

    /// Lets the active run finish, then completes one more run, and leaves the sites time to learn the results.
    fn finish_runs(&mut self) -> Result<(), Violation> {
        self.run_for(1000);
        let membership = self.world.cluster.borrow().create_membership();
        self.world.commit_command(&membership);
        let mut has_started_last_run = false;
        let mut last_progress = (
            self.read_ledger(Queries::get_state).latest_version,
            FAULT_PERIOD_MS.max(self.world.scheduler.get_now_ms()),
        );
        loop {
            let (state, now_ms) = (self.read_ledger(Queries::get_state), self.world.scheduler.get_now_ms());
            if state.active_site_count == 0 {
                // A run without sites waits for the administrator, by design.
                self.world.commit_command(&Command::SetSiteStatus {
                    site: self.sites[0].id.clone(),
                    status: SiteStatus::Active,
                });
                last_progress.1 = now_ms;
            }
            if state.latest_version != last_progress.0 || state.active_run.is_none() {
                last_progress = (state.latest_version, now_ms);
            }
            let get_round = || self.read_ledger(|ledger| ledger.get_round(state.last_round));
            verify!(
                Liveness,
                now_ms < last_progress.1 + PUBLICATION_TIMEOUT_MS,
                "no publication since {} ms in {:?}",
                last_progress.1,
                get_round()
            );
            if state.active_run.is_none() && !std::mem::replace(&mut has_started_last_run, true) {
                self.world
                    .commit_command(&self.world.create_start_command(RunSpec { round_count: 2, ..self.draw_spec() }));
            } else if state.active_run.is_none() && now_ms > FAULT_PERIOD_MS + 40_000 {
                self.run_for(10_000);
                if self.read_ledger(Queries::get_state) == state {
                    return Ok(());
                }
            }
            self.run_for(500);
        }
    }

    fn check_history(self, liveness: Result<(), Violation>) -> Result<Coverage, Violation> {
        let (mut cluster, history) = (self.world.cluster.borrow_mut(), self.world.history.borrow());
        let mut bytes = Vec::new();
        export_ledger(&cluster.ledger, &mut bytes).expect("the ledger is consistent");
        let export: Export = serde_json::from_slice(&bytes).expect("the export has the documented form");
        checker::check_announcements(&history, &export, |hash| !cluster.list_holders(hash).is_empty())?;
        checker::check_merges(&history, &export)?;
        checker::check_releases(&history, &export)?;
        liveness?;
        checker::check_outcomes(&history, &export)?;
        for index in 0..cluster.replicas.len() {
            cluster.pass_read_barrier(index);
            verify!(Determinism, cluster.replicas[index].store == cluster.ledger, "replica {index} diverged");
        }
        let log_hash = Some(Hash::digest_bytes(&cluster.log.concat()));
        drop(cluster);

        let release = self.read_ledger(|ledger| ledger.list_releases(None, 1)).pop();
        for site in &self.sites {
            let (mut statuses, mut installed) = (BTreeMap::new(), None);
            for record in &site.disk.borrow().records {
                match record {
                    Record::Upload(upload) => _ = statuses.insert(upload.receipt.round, upload.status),
                    Record::Release { release, .. } => installed = Some(*release),
                    _ => {}
                }
            }
            statuses.retain(|_, status| *status == UploadStatus::Pending);
            verify!(P3, statuses.is_empty(), "{} never learned the outcomes of {statuses:?}", site.id);
            verify!(Liveness, installed == release, "{} has {installed:?} instead of {release:?}", site.id);
        }
        let runs = self.read_ledger(|ledger| ledger.list_runs(None, usize::MAX));
        let scheduled_count = runs.iter().filter(|run| matches!(run.trigger, RunTrigger::Scheduled { .. })).count();
        verify!(Schedule, scheduled_count <= 1, "the scheduled run started {scheduled_count} times");

        runs.iter().for_each(|run| self.count_event(format!("run: {:?}", run.status)));
        runs.iter()
            .flat_map(|run| run.release_outcome)
            .for_each(|outcome| self.count_event(format!("release: {outcome:?}")));
        for round in self.read_ledger(|ledger| ledger.list_rounds(0, usize::MAX)) {
            self.count_event(round.reason.map_or("round: Published".into(), |reason| format!("round: {reason:?}")));
        }
        for upload in self.read_ledger(|ledger| ledger.list_uploads(None, usize::MAX)) {
            self.count_event(match (upload.version, upload.reason) {
                (Some(version), _) => {
                    format!("upload: merged {} versions late", version - upload.receipt.base_version - 1)
                }
                (_, reason) => format!("upload: {:?}", reason.expect("every upload is resolved")),
            });
        }
        self.check_disaster()?;
        Ok(Coverage { log_hash, counts: self.counts.take() })
    }
}

fn restart_replica(replica: &mut Replica) {
    (replica.is_crashed, replica.is_isolated) = (false, false);
}
