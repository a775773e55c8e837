//! The state that all simulated actors share.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::rc::Rc;

use futures::executor::LocalPool;
use pessimist_ledger::{Command, Response, RoundTiming, RunSpec, RunTrigger};
use pessimist_types::Hash;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;
use crate::history::History;
use crate::scheduler::{Scheduler, Signal};

/// The wall clock at the start: 2027-01-07 21:58 UTC.
pub const START_TIME_MS: u64 = 1_799_359_080_000;

/// A fault in the code around the ledger, which the checkers must detect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum PlantedBug {
    /// A replica announces a version before its commit.
    EarlyAnnouncement,
    /// The driver leaves out of the merge an upload that it lists.
    UnmergedUpload,
    /// A replica acknowledges an upload although it did not learn of the commit.
    EarlyAcknowledgement,
    /// A replica names holders that it did not copy to.
    FalseHolders,
    /// The sweep deletes a round's uploads as soon as the round closes.
    EarlySweep,
    /// A replica answers polls without a read barrier.
    StaleRead,
    /// The driver reports the parent's score for the candidate.
    WrongScore,
    /// With the fleet check, the driver compares with scores that the sites of earlier rounds gave.
    OutdatedFleetScores,
    /// The driver reports every candidate as trained.
    UntrainedRelease,
    /// A new leader does not repeat the merge of a sealed round.
    AbandonedMerge,
    /// A replica's disk confirms an fsync and writes nothing.
    IgnoredFsync,
    /// A replica compacts its log before its ledger is durable.
    EarlyCompaction,
    /// A site reports to a recovery without returning its records.
    UnreturnedChain,
}

pub struct World {
    pub scheduler: Scheduler,
    random: RefCell<ChaCha8Rng>,
    pub cluster: RefCell<Cluster>,
    pub history: RefCell<History>,
    /// Notified by every commit.
    pub ledger_changed: Signal,
    /// Notified by the commits that can end a site's long poll.
    pub view_changed: Signal,
    /// The probability of each message fault: loss, duplication, delay, and a driver's invalid command.
    pub fault_rate: Cell<f64>,
    pub planted_bug: Option<PlantedBug>,
    pub merge_ms: u64,
    pub check_id: &'static str,
    /// The cores that all sites share, if they run on one machine.
    pub shared_core_count: Option<usize>,
    pub training_count: Cell<usize>,
}

impl World {
    pub fn new(pool: &LocalPool, seed: u64, replica_count: usize) -> Self {
        Self {
            scheduler: Scheduler::new(pool),
            random: RefCell::new(ChaCha8Rng::seed_from_u64(seed)),
            cluster: RefCell::new(Cluster::new(replica_count)),
            history: RefCell::default(),
            ledger_changed: Signal::default(),
            view_changed: Signal::default(),
            fault_rate: Cell::new(0.0),
            planted_bug: None,
            merge_ms: 300,
            check_id: "check",
            shared_core_count: None,
            training_count: Cell::new(0),
        }
    }

    pub fn draw_number(&self, range: RangeInclusive<u64>) -> u64 {
        self.random.borrow_mut().random_range(range)
    }

    pub fn draw_index(&self, length: usize) -> usize {
        self.draw_number(0..=length as u64 - 1) as usize
    }

    pub fn draw_real(&self, range: RangeInclusive<f64>) -> f64 {
        self.random.borrow_mut().random_range(range)
    }

    pub fn draw_fault(&self) -> bool {
        self.random.borrow_mut().random_bool(self.fault_rate.get())
    }

    pub fn draw_hash(&self) -> Hash {
        Hash(self.random.borrow_mut().random())
    }

    pub fn has_bug(&self, bug: PlantedBug) -> bool {
        self.planted_bug == Some(bug)
    }

    pub fn get_wall_clock_ms(&self, replica: usize) -> u64 {
        let skew_ms = self.cluster.borrow().replicas[replica].clock_skew_ms;
        (START_TIME_MS + self.scheduler.get_now_ms()).strict_add_signed(skew_ms)
    }

    /// Carries one message to or from `replica`. Returns `None` if it is lost.
    pub async fn deliver_message(&self, replica: usize) -> Option<()> {
        let delay_ms = if self.draw_fault() { self.draw_number(100..=3000) } else { self.draw_number(1..=5) };
        self.scheduler.sleep_for(delay_ms).await;
        (self.cluster.borrow().replicas[replica].is_reachable() && !self.draw_fault()).then_some(())
    }

    /// Appends `command` to the log, if there is a leader.
    pub fn commit_command(&self, command: &Command) -> Option<Response> {
        let response = self.cluster.borrow_mut().append_command(command, &mut self.history.borrow_mut())?;
        self.ledger_changed.notify_all();
        if !matches!(command, Command::RecordUpload { .. }) {
            self.view_changed.notify_all();
        }
        Some(response)
    }

    /// Without a response, the command may have been committed, or may be committed later. It may be committed twice.
    pub async fn propose_command(self: &Rc<Self>, replica: usize, command: Command) -> Option<Response> {
        self.deliver_message(replica).await?;
        if self.draw_fault() {
            let (world, command, delay_ms) = (self.clone(), command.clone(), self.draw_number(1..=15_000));
            let commit_later = async move {
                world.scheduler.sleep_for(delay_ms).await;
                world.commit_command(&command);
            };
            self.scheduler.spawn_task(commit_later).forget();
        }
        if self.draw_fault() {
            return None;
        }
        let response = self.commit_command(&command)?;
        self.deliver_message(replica).await?;
        Some(response)
    }

    pub fn create_start_command(&self, spec: RunSpec) -> Command {
        let trigger = RunTrigger::Manual { request_id: self.draw_hash().to_string() };
        Command::StartRun { trigger, spec, finish_by_ms: None, now_ms: self.get_wall_clock_ms(0) }
    }
}

pub fn create_spec(task_text: &str, round_count: u32, timing: RoundTiming) -> RunSpec {
    RunSpec {
        task_text: task_text.into(),
        task_hash: Hash::digest_bytes(task_text.as_bytes()),
        learner_settings: String::new(),
        model_signature: String::new(),
        round_count,
        timing,
        bundle: None,
    }
}
