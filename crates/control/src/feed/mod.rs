//! The front end of `advise --live`: it answers each row of a text feed, and follows changes of the limits and the task.

mod recorded_input;

use std::cell::RefCell;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{bail, ensure};
use jiff::Timestamp;
use pessimist_import::RowReader;
use pessimist_site_store::{ModeLock, POLICY_FILE, SiteConfig, TASK_FILE};
use pessimist_supervisor::Decision;
use pessimist_task::Task;
use pessimist_types::PlantMode;
use recorded_input::{FeedHistory, HistoryObserver, RecordedInput};

use crate::file_watcher::FileWatcher;
use crate::limits_watcher::LimitsWatcher;
use crate::live::{LiveAdvisor, LiveStep, PreviousStep, StepTiming};

/// A plant's config and task, and the paths of its task and its policy.
pub struct PlantFiles {
    pub site: SiteConfig,
    pub task: Task,
    pub task_path: PathBuf,
    pub policy_path: PathBuf,
}

impl PlantFiles {
    pub fn create_reader(&self) -> anyhow::Result<RowReader> {
        Ok(RowReader::create_for_advice(&self.task, &self.site.get_plant())?)
    }
}

pub struct FeedOptions<'a> {
    /// The file from which the site's config was loaded.
    pub config_path: Option<&'a Path>,
    pub mode: PlantMode,
    /// Whether the rows' timestamps replace the system clock.
    pub is_feed_clock: bool,
    /// Loads the plant's files again after the task file has changed.
    pub load_plant: &'a dyn Fn() -> anyhow::Result<PlantFiles>,
}

/// Receives the decisions on a feed.
pub trait DecisionSink {
    /// Precedes the decisions under each task.
    fn start_task(&mut self, task: &Task, reader: &RowReader) -> io::Result<()>;

    fn write_decision(&mut self, decision: Decision) -> io::Result<()>;
}

/// Lets another thread store the advisor's state. It is empty only while its lock is held for a change of the task.
#[derive(Clone)]
pub struct SharedAdvisor(Arc<Mutex<Option<LiveAdvisor>>>);

impl SharedAdvisor {
    fn lock_advisor(&self) -> MutexGuard<'_, Option<LiveAdvisor>> {
        self.0.lock().expect("no thread panics while it holds the advisor")
    }

    fn use_advisor<T>(&self, call: impl FnOnce(&mut LiveAdvisor) -> T) -> T {
        call(self.lock_advisor().as_mut().expect("a session ends if its advisor cannot be opened"))
    }

    /// Stores the state, and passes the result to `exit`. Until that returns, no row gets advice that is not on record.
    pub fn save_state_and_exit(&self, exit: impl FnOnce(anyhow::Result<()>)) {
        let mut live = self.lock_advisor();
        exit(save_state(&mut live));
    }
}

fn save_state(live: &mut Option<LiveAdvisor>) -> anyhow::Result<()> {
    live.as_mut().map_or(Ok(()), |live| live.advisor.save_state())
}

pub struct FeedSession<'a> {
    options: FeedOptions<'a>,
    plant: PlantFiles,
    reader: RowReader,
    advisor: SharedAdvisor,
    history: RefCell<FeedHistory>,
    task_watcher: FileWatcher,
    config_watcher: Option<FileWatcher>,
    /// The task file has changed, but the config or the feed does not fit it yet.
    is_change_pending: bool,
    _mode_lock: Option<ModeLock>,
}

fn open_advisor(plant: &PlantFiles, reader: &RowReader, mode: PlantMode) -> anyhow::Result<LiveAdvisor> {
    LiveAdvisor::open_files(&plant.site, &plant.task, reader, &plant.policy_path, mode)
}

impl<'a> FeedSession<'a> {
    /// Fails if the policy is unusable. An absent one is accepted in an agent's directory.
    pub fn open_files(plant: PlantFiles, reader: RowReader, options: FeedOptions<'a>) -> anyhow::Result<Self> {
        let policy_path = &plant.policy_path;
        // An agent's directory keeps its task file when the policy is withdrawn. Elsewhere, an absent file is a typo.
        let is_known = policy_path.exists()
            || (policy_path.ends_with(POLICY_FILE) && policy_path.with_file_name(TASK_FILE).exists());
        ensure!(is_known, "the policy {} does not exist", policy_path.display());
        let live = open_advisor(&plant, &reader, options.mode)?;
        if let Some(error) = live.advisor.get_advisor().get_policy_error() {
            bail!("{error}");
        }
        Ok(Self {
            advisor: SharedAdvisor(Arc::new(Mutex::new(Some(live)))),
            history: RefCell::default(),
            task_watcher: FileWatcher::new(&plant.task_path),
            config_watcher: options.config_path.map(FileWatcher::new),
            is_change_pending: false,
            _mode_lock: ModeLock::acquire_lock(policy_path, options.mode),
            options,
            plant,
            reader,
        })
    }

    pub fn share_advisor(&self) -> SharedAdvisor {
        self.advisor.clone()
    }

    /// Answers the rows of `input` until it ends. The inner error is that of `sink`.
    pub fn follow_input(
        mut self,
        mut input: impl BufRead,
        sink: &mut impl DecisionSink,
    ) -> anyhow::Result<io::Result<()>> {
        loop {
            let result = self.answer_rows(&mut input, sink)?;
            let mut live = self.advisor.lock_advisor();
            save_state(&mut live)?;
            let Ok(Some(next)) = result else { return Ok(result.map(drop)) };
            (self.plant, self.reader) = next;
            // Only one advisor at a time can lock the policy's state.
            *live = None;
            *live = Some(open_advisor(&self.plant, &self.reader, self.options.mode)?);
            eprintln!("following the changed task in {}", self.plant.task_path.display());
        }
    }

    /// Returns `None` at the end of `input`, or else the next task. The inner error is that of `sink`.
    fn answer_rows(
        &mut self,
        input: impl BufRead,
        sink: &mut impl DecisionSink,
    ) -> anyhow::Result<io::Result<Option<(PlantFiles, RowReader)>>> {
        let (plant, reader) = (&self.plant, &self.reader);
        let watcher = RefCell::new(LimitsWatcher::new(self.options.config_path, &plant.site, &plant.task));
        let reload_limits = || {
            let replace_limits =
                |site: &SiteConfig| self.advisor.use_advisor(|live| live.advisor.replace_limits(&site.get_plant()));
            watcher.borrow_mut().reload_limits(replace_limits)
        };
        self.history.borrow_mut().start_replay();
        let input = RecordedInput { input, history: &self.history };
        let observer = HistoryObserver { history: &self.history, reload_limits };
        let mut checked_line_count = self.history.borrow().count_lines();
        let rows = reader.follow_observed_stream(BufReader::new(input), &observer)?;
        if let Err(error) = sink.start_task(&plant.task, reader) {
            return Ok(Err(error));
        }
        // The previous task has answered all but the last of the replayed lines.
        for row in rows.filter(|_| !self.history.borrow().is_replaying()) {
            let line_count = self.history.borrow().count_lines();
            if std::mem::replace(&mut checked_line_count, line_count) != line_count
                && (self.task_watcher.has_changed()
                    || self.is_change_pending && self.config_watcher.as_mut().is_some_and(FileWatcher::has_changed))
            {
                let result = load_changed_task(&self.options, &plant.task, &self.history.borrow());
                self.is_change_pending = result.is_err();
                match result {
                    Ok(None) => {}
                    Ok(next) => return Ok(Ok(next)),
                    Err(error) => {
                        eprintln!("error: cannot follow the changed task, so its policy gives no advice: {error:#}")
                    }
                }
            }
            let decision = match row {
                Ok(row) => self.advisor.use_advisor(|live| {
                    let timing = match self.options.is_feed_clock {
                        true => StepTiming::Simulated,
                        false => StepTiming::Enabled(Timestamp::now()),
                    };
                    let fault = watcher.borrow().get_error();
                    let decision = live
                        .decide_step(reader, LiveStep { row, fault, previous_step: PreviousStep::Reported, timing });
                    live.record_usage(decision.setpoints.iter().any(Option::is_some), 0.0);
                    decision
                }),
                Err(cause) => Decision::decline_row(plant.task.actions.len(), Some(cause)),
            };
            if let Err(error) = sink.write_decision(decision) {
                return Ok(Err(error));
            }
        }
        Ok(Ok(None))
    }
}

/// Returns `None` if the task is still `current_task`. Fails unless the config and the feed's header fit the new one.
fn load_changed_task(
    options: &FeedOptions,
    current_task: &Task,
    history: &FeedHistory,
) -> anyhow::Result<Option<(PlantFiles, RowReader)>> {
    let plant = (options.load_plant)()?;
    if plant.task == *current_task {
        return Ok(None);
    }
    let reader = plant.create_reader()?;
    drop(reader.follow_stream(history.join_lines().as_slice())?);
    Ok(Some((plant, reader)))
}
