//! A site: the real agent's decisions and progress estimates, on a simulated disk, link and CPU.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use pessimist_agent::progress::{ProgressTracker, TrainingTimer};
use pessimist_agent::state::{AgentState, Step, is_work_obsolete};
use pessimist_ledger::{Queries, Round, RoundTiming, UploadHeader};
use pessimist_protocol::wire::{PollRequest, SiteView};
use pessimist_site_store::Record;
use pessimist_types::{Hash, SiteId, Upload};

use crate::arrivals::UploadQueue;
use crate::scheduler::{Signal, Task};
use crate::world::World;

const RETRY_DELAY_MS: u64 = 1000;
const PROGRESS_INTERVAL_MS: u64 = 500;
/// Training checks for obsolete work this many times.
const TRAINING_SLICE_COUNT: u64 = 40;

#[derive(Debug, Clone, Copy)]
pub struct SiteSpeed {
    pub download_ms: u64,
    /// Spent once per run, before the first training. It does not stop early.
    pub preparation_ms: u64,
    pub training_ms: u64,
    pub upload_ms: u64,
}

#[derive(Default)]
pub struct Disk {
    pub records: Vec<Record>,
    /// A power loss can drop the records after this many.
    pub synced_count: usize,
    outbox: Option<(UploadHeader, Hash)>,
}

pub struct Site {
    pub id: SiteId,
    pub speed: SiteSpeed,
    pub disk: RefCell<Disk>,
    /// Training makes no progress, while heartbeats continue.
    pub is_hung: Cell<bool>,
    /// Whether a hang uses CPU time, as an infinite loop does.
    pub is_hang_busy: Cell<bool>,
    /// The CPU time spent on training, by round.
    pub training_ms: RefCell<BTreeMap<u64, u64>>,
    /// On the wall clock.
    pub first_cycle_end_ms: Cell<u64>,
    /// Where its uploads wait for the cluster's capacity.
    pub queue: OnceCell<Rc<UploadQueue>>,
    /// The longest time of a heartbeat in the link's buffer. Such a buffer takes a whole upload, which cannot be abandoned then.
    pub link_delay_ms: Cell<u64>,
}

impl Site {
    pub fn new(index: usize, speed: SiteSpeed) -> Rc<Self> {
        let id = format!("site-{index:04}").parse().expect("the ID is valid");
        Rc::new(Self {
            id,
            speed,
            disk: RefCell::default(),
            is_hung: Cell::new(false),
            is_hang_busy: Cell::new(false),
            training_ms: RefCell::default(),
            first_cycle_end_ms: Cell::new(u64::MAX),
            queue: OnceCell::new(),
            link_delay_ms: Cell::new(0),
        })
    }

    /// Returns the nominal duration of the cycle that the site was in at `time_ms`.
    pub fn compute_cycle_ms(&self, time_ms: u64) -> u64 {
        let SiteSpeed { download_ms, preparation_ms, training_ms, upload_ms } = self.speed;
        download_ms + training_ms + upload_ms + if time_ms < self.first_cycle_end_ms.get() { preparation_ms } else { 0 }
    }

    /// Starts the agent process from the site's disk.
    pub fn start_agent(self: &Rc<Self>, world: &Rc<World>) -> Task {
        let (mut state, disk) = (AgentState::default(), self.disk.borrow());
        disk.records.iter().for_each(|record| state.apply_record(record).expect("the record was verified"));
        disk.outbox.iter().for_each(|(header, _)| state.fill_outbox(header.round));
        let agent = Agent {
            world: world.clone(),
            site: self.clone(),
            state: RefCell::new(state),
            view: RefCell::default(),
            view_received: Signal::default(),
            progress: RefCell::default(),
            trained_round: RefCell::default(),
            prepared_run: Cell::new(0),
            cpu_time: Cell::default(),
            start: Instant::now(),
        };
        world.scheduler.spawn_task(async move { _ = futures::join!(agent.send_heartbeats(), agent.run_steps()) })
    }
}

struct Agent {
    world: Rc<World>,
    site: Rc<Site>,
    state: RefCell<AgentState>,
    view: RefCell<Option<Rc<SiteView>>>,
    view_received: Signal,
    progress: RefCell<ProgressTracker>,
    trained_round: RefCell<Option<Round>>,
    prepared_run: Cell<u64>,
    cpu_time: Cell<Duration>,
    /// An arbitrary origin, since `ProgressTracker` takes instants and uses only their differences.
    start: Instant,
}

impl Agent {
    fn get_instant(&self) -> Instant {
        self.start + Duration::from_millis(self.world.scheduler.get_now_ms())
    }

    fn get_view(&self) -> Option<Rc<SiteView>> {
        self.view.borrow().clone()
    }

    async fn send_heartbeats(&self) {
        let mut revision = None;
        loop {
            self.progress.borrow_mut().record_cpu_time(self.cpu_time.get(), self.get_instant());
            let progress = self.progress.borrow().estimate_progress(self.get_instant());
            let wait_ms = self.progress.borrow().compute_poll_wait_ms(&RoundTiming::default(), self.get_instant());
            let request = PollRequest { revision: revision.take(), wait_ms, progress, ..PollRequest::default() };
            if let delay_ms @ 1.. = self.site.link_delay_ms.get() {
                self.world.scheduler.sleep_for(self.world.draw_number(delay_ms / 2..=delay_ms)).await;
            }
            let Some(view) = self.world.poll_cluster(&self.site.id, &request).await else {
                self.world.scheduler.sleep_for(self.world.draw_number(50..=RETRY_DELAY_MS)).await;
                continue;
            };
            if let Some((version, hash)) = view.latest_version.zip(view.latest_hash) {
                self.world.history.borrow_mut().announcements.push((self.site.id.clone(), version, hash));
            }
            revision = Some(view.revision.clone());
            self.view.replace(Some(Rc::new(view)));
            self.view_received.notify_all();
            self.world.scheduler.sleep_for(0).await;
        }
    }

    async fn run_steps(&self) {
        loop {
            let step = match self.get_view() {
                Some(view) => self.run_step(&view).await,
                None => Some(Step::Wait),
            };
            match step {
                Some(Step::Wait) => self.view_received.wait_with_timeout(&self.world.scheduler, 60_000).await,
                Some(_) => {}
                None => self.world.scheduler.sleep_for(self.world.draw_number(50..=RETRY_DELAY_MS)).await,
            }
        }
    }

    /// Returns `None` after a failure.
    async fn run_step(&self, view: &SiteView) -> Option<Step> {
        let (world, id) = (&self.world, &self.site.id);
        let record = self.state.borrow_mut().observe_view(view).ok()?;
        record.into_iter().for_each(|record| self.append_record(record));
        let step = self.state.borrow().decide_step(view);
        match self.state.borrow().find_round_to_train(view) {
            Some(round) => self.progress.borrow_mut().start_cycle(round, self.get_instant()),
            None if step == Step::Wait => self.progress.borrow_mut().abandon_cycle(),
            None => {}
        }
        match &step {
            Step::SendOutbox { .. } => self.send_outbox().await?,
            Step::FetchManifests { from } => {
                let manifests = world.query_cluster(|store| {
                    let versions = (*from..*from + 100).map(|version| store.get_manifest_bytes(version));
                    versions.map_while(Result::transpose).collect::<Result<Vec<_>, _>>()
                });
                let texts =
                    manifests.await?.into_iter().map(|bytes| String::from_utf8(bytes).expect("a manifest is JSON"));
                let records = self.state.borrow().verify_manifests(texts.collect(), view).ok()?;
                records.into_iter().for_each(|record| self.append_record(record));
            }
            Step::FollowUpload { round } => {
                match world.query_cluster(|store| store.get_upload(id, *round)).await? {
                    Some(upload) => self.receive_upload(upload),
                    None => self.append_record(Record::UploadLost { round: *round }),
                }
                self.state.borrow_mut().finish_following(*round);
            }
            Step::InstallRelease(release) => {
                self.download_model(release.version).await?;
                self.append_record(Record::Release { release: *release, epoch: view.epoch });
            }
            Step::Train(round) => self.train_round(round).await?,
            Step::Wait => {}
        }
        Some(step)
    }

    fn append_record(&self, record: Record) {
        self.state.borrow_mut().apply_record(&record).expect("the record was verified");
        let mut disk = self.site.disk.borrow_mut();
        match &record {
            Record::Manifest(_) => disk.synced_count = disk.records.len() + 1,
            Record::Upload(upload) => self.world.history.borrow_mut().replies.push(upload.clone()),
            _ => {}
        }
        disk.records.push(record);
    }

    fn receive_upload(&self, upload: Upload) {
        if self.state.borrow().is_upload_new(&upload) {
            self.append_record(Record::Upload(upload));
        }
    }

    /// Returns the hash of the version's task.
    async fn download_model(&self, version: u64) -> Option<Hash> {
        let manifest = self.world.query_cluster(|store| store.get_version(version)).await??.manifest;
        self.world.scheduler.sleep_for(self.site.speed.download_ms).await;
        self.world.cluster.borrow().is_blob_available(manifest.model_hash).then_some(manifest.task_hash)
    }

    async fn train_round(&self, round: &Round) -> Option<()> {
        let world = &self.world;
        let task_hash = self.download_model(round.base_version).await?;
        self.progress.borrow_mut().start_local_work(self.get_instant());
        self.progress.borrow_mut().finish_phase(self.get_instant());

        let is_first_cycle = self.prepared_run.replace(round.run) != round.run;
        if is_first_cycle {
            for _ in 0..TRAINING_SLICE_COUNT {
                self.use_cpu(self.site.speed.preparation_ms / TRAINING_SLICE_COUNT).await;
            }
        }
        let slice_ms =
            (self.site.speed.training_ms as f64 * world.draw_real(0.95..=1.05)) as u64 / TRAINING_SLICE_COUNT;
        let timer = TrainingTimer::new(round.clone(), RoundTiming::default(), is_first_cycle);
        let mut trained_ms = 0;
        for _ in
            (0..TRAINING_SLICE_COUNT).take_while(|_| !timer.should_stop(self.get_view().as_deref(), self.get_instant()))
        {
            self.use_cpu(slice_ms).await;
            trained_ms += slice_ms;
        }
        self.site.training_ms.borrow_mut().insert(round.round, trained_ms);
        if is_first_cycle {
            self.site.first_cycle_end_ms.set(world.get_wall_clock_ms(0) + self.site.speed.upload_ms);
        }
        self.progress.borrow_mut().finish_phase(self.get_instant());
        if timer.should_discard(self.get_view().as_deref()) {
            self.state.borrow_mut().skip_round(round.round);
            return Some(());
        }

        let head = self.state.borrow().get_head().cloned().expect("training needs a head");
        let (site, hash, base_version) = (self.site.id.clone(), world.draw_hash(), head.manifest.version);
        world.history.borrow_mut().base_versions.insert(hash, base_version);
        let header = UploadHeader { site, round: round.round, base_version, base_hash: head.hash, task_hash };
        self.site.disk.borrow_mut().outbox = Some((header, hash));
        self.trained_round.replace(Some(round.clone()));
        self.state.borrow_mut().fill_outbox(round.round);
        Some(())
    }

    async fn use_cpu(&self, duration_ms: u64) {
        let world = &self.world;
        while self.site.is_hung.get() {
            world.scheduler.sleep_for(RETRY_DELAY_MS).await;
            if self.site.is_hang_busy.get() {
                self.cpu_time.update(|cpu_time| cpu_time + Duration::from_millis(RETRY_DELAY_MS));
            }
        }
        world.training_count.update(|count| count + 1);
        let load =
            world.shared_core_count.map_or(1.0, |core_count| world.training_count.get() as f64 / core_count as f64);
        world.scheduler.sleep_for((duration_ms as f64 * load.max(1.0)) as u64).await;
        world.training_count.update(|count| count - 1);
        self.cpu_time.update(|cpu_time| cpu_time + Duration::from_millis(duration_ms));
    }

    fn is_work_obsolete(&self, round: &Round) -> bool {
        is_work_obsolete(self.get_view().as_deref(), round)
    }

    async fn send_outbox(&self) -> Option<()> {
        let (header, hash) = self.site.disk.borrow().outbox.clone().expect("the outbox was filled");
        let upload_ms = self.site.speed.upload_ms;
        for sent_ms in (PROGRESS_INTERVAL_MS..=upload_ms).step_by(PROGRESS_INTERVAL_MS as usize) {
            self.world.scheduler.sleep_for(PROGRESS_INTERVAL_MS).await;
            if self.site.link_delay_ms.get() > 0 {
                continue;
            }
            self.progress.borrow_mut().record_upload_progress(sent_ms as f64 / upload_ms as f64, self.get_instant());
            if self.trained_round.borrow().as_ref().is_some_and(|round| self.is_work_obsolete(round)) {
                self.state.borrow_mut().discard_outbox();
                self.progress.borrow_mut().abandon_cycle();
                return Some(());
            }
        }
        self.world.scheduler.sleep_for(upload_ms % PROGRESS_INTERVAL_MS).await;
        if let Some(queue) = self.site.queue.get() {
            queue.wait_for_service(&self.world).await;
        }
        match self.world.send_upload(&header, hash).await? {
            Ok(upload) => self.append_record(Record::Upload(upload)),
            Err(_) => self.state.borrow_mut().discard_outbox(),
        }
        self.progress.borrow_mut().finish_phase(self.get_instant());
        Some(())
    }
}
