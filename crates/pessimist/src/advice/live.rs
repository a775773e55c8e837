//! `pessimist advise --live`, which follows changes of the policy, the limits and the task.

use std::cell::RefCell;
use std::io::{self, BufReader};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{bail, ensure};
use jiff::Timestamp;
use pessimist_control::LimitsWatcher;
use pessimist_import::{Row, RowReader};
use pessimist_protocol::runtime::listen_for_termination;
use pessimist_site_store::{ModeLock, SiteConfig, UsageRecorder};
use pessimist_supervisor::{Decision, LiveAdvisor};
use pessimist_types::PlantMode;

use super::encoding::{AdviceWriter, Encoder};
use super::recorded_input::{FeedHistory, RecordedInput};
use super::{Plant, PlantArguments};
use crate::file_watcher::FileWatcher;
use crate::output::ignore_broken_pipe;

/// It is empty only while its lock is held for a change of the task.
type SharedAdvisor = Arc<Mutex<Option<LiveAdvisor>>>;

struct LiveSession<'a> {
    arguments: &'a PlantArguments,
    is_json: bool,
    is_feed_clock: bool,
    advisor: SharedAdvisor,
    history: RefCell<FeedHistory>,
    writer: AdviceWriter,
    usage: UsageRecorder,
    task_watcher: FileWatcher,
    config_watcher: Option<FileWatcher>,
    /// The task file has changed, but the config or the feed does not fit it yet.
    is_change_pending: bool,
}

pub fn follow_input(
    arguments: &PlantArguments,
    mut plant: Plant,
    mut reader: RowReader,
    is_shadow: bool,
    is_json: bool,
) -> anyhow::Result<()> {
    let is_feed_clock = match std::env::var("PESSIMIST_CLOCK").unwrap_or_default().as_str() {
        "" | "system" => false,
        "feed" => true,
        other => bail!("PESSIMIST_CLOCK must be \"system\" or \"feed\", not {other:?}"),
    };
    let policy_path = &plant.policy_path;
    // An agent's directory keeps its task file when the policy is withdrawn. Elsewhere, an absent file is a typo.
    let is_known = policy_path.exists()
        || (policy_path.ends_with("policy.onnx") && policy_path.with_file_name("task.toml").exists());
    ensure!(is_known, "the policy {} does not exist", policy_path.display());
    let open_advisor = |plant: &Plant, reader: &RowReader| {
        plant.site.open_live_advisor(&plant.task, reader, &plant.policy_path, is_shadow)
    };
    let advisor = open_advisor(&plant, &reader)?;
    if let Some(error) = advisor.get_advisor().get_policy_error() {
        bail!("{error}");
    }
    let mode = if is_shadow { PlantMode::Shadow } else { PlantMode::Advice };
    let _mode_lock = ModeLock::acquire_lock(policy_path, mode);
    let mut session = LiveSession {
        arguments,
        is_json,
        is_feed_clock,
        advisor: Arc::new(Mutex::new(Some(advisor))),
        history: RefCell::default(),
        writer: AdviceWriter::default(),
        usage: UsageRecorder::new(policy_path, mode),
        task_watcher: FileWatcher::new(&plant.task_path),
        config_watcher: arguments.config.as_deref().map(FileWatcher::new),
        is_change_pending: false,
    };
    save_state_on_termination(session.advisor.clone())?;
    loop {
        let result = session.answer_rows(&plant, &reader)?;
        let mut advisor = lock_advisor(&session.advisor);
        advisor.as_mut().map(LiveAdvisor::save_state).transpose()?;
        let Ok(Some(next)) = result else { return ignore_broken_pipe(result.map(|_| session.writer.print_totals())) };
        (plant, reader) = next;
        // Only one advisor at a time can lock the policy's state.
        *advisor = None;
        *advisor = Some(open_advisor(&plant, &reader)?);
        eprintln!("following the changed task in {}", plant.task_path.display());
    }
}

impl LiveSession<'_> {
    /// Returns `None` at the end of the input, or else the next task. The inner error is that of standard output.
    fn answer_rows(
        &mut self,
        plant: &Plant,
        reader: &RowReader,
    ) -> anyhow::Result<io::Result<Option<(Plant, RowReader)>>> {
        let encoder = Encoder::new(&plant.task, reader.get_actions(), self.is_json);
        let watcher = RefCell::new(LimitsWatcher::new(self.arguments.config.as_deref(), &plant.site));
        let reload_limits = || {
            let replace_limits =
                |site: &_| use_advisor(&self.advisor, |advisor| advisor.replace_limits(&SiteConfig::get_plant(site)));
            watcher.borrow_mut().reload_limits(replace_limits)
        };
        let replay = RefCell::new(self.history.borrow().list_lines());
        let input = RecordedInput { input: io::stdin().lock(), replay: &replay, history: &self.history };
        let mut checked_line_count = self.history.borrow().count_lines();
        let rows = reader.follow_stream_with_limits(BufReader::new(input), reload_limits)?;
        if let Err(error) = self.writer.write_header(&encoder) {
            return Ok(Err(error));
        }
        // The previous task has answered all but the last of the replayed lines.
        for row in rows.filter(|_| replay.borrow().is_empty()) {
            let line_count = self.history.borrow().count_lines();
            if std::mem::replace(&mut checked_line_count, line_count) != line_count
                && (self.task_watcher.has_changed()
                    || self.is_change_pending && self.config_watcher.as_mut().is_some_and(FileWatcher::has_changed))
            {
                let result = load_changed_task(self.arguments, plant, &self.history.borrow());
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
                Ok(row) => {
                    let row = fill_previous_step(Row { problem: watcher.borrow().get_error().or(row.problem), ..row });
                    use_advisor(&self.advisor, |advisor| {
                        let decision = match self.is_feed_clock {
                            true => advisor.decide_row(&row),
                            false => advisor.decide_row_at(&row, Timestamp::now()),
                        };
                        self.usage.record_step(advisor, decision.setpoints.iter().any(Option::is_some), 0.0);
                        decision
                    })
                }
                Err(cause) => Decision::decline_row(plant.task.actions.len(), Some(cause)),
            };
            if let Err(error) = encoder.encode_batch(&[decision]).and_then(|batch| self.writer.write_batch(batch)) {
                return Ok(Err(error));
            }
        }
        Ok(Ok(None))
    }
}

/// Returns `None` if the task is that of `current`. Fails unless the config and the feed's header fit it.
fn load_changed_task(
    arguments: &PlantArguments,
    current: &Plant,
    history: &FeedHistory,
) -> anyhow::Result<Option<(Plant, RowReader)>> {
    let plant = arguments.load_plant()?;
    if plant.task == current.task {
        return Ok(None);
    }
    let reader = plant.create_reader()?;
    drop(reader.follow_stream_with_limits(Vec::from(history.list_lines()).concat().as_slice(), || None)?);
    Ok(Some((plant, reader)))
}

fn lock_advisor(advisor: &SharedAdvisor) -> MutexGuard<'_, Option<LiveAdvisor>> {
    advisor.lock().expect("no thread panics while it holds the advisor")
}

fn use_advisor<T>(advisor: &SharedAdvisor, call: impl FnOnce(&mut LiveAdvisor) -> T) -> T {
    call(lock_advisor(advisor).as_mut().expect("a session ends if its advisor cannot be opened"))
}

/// Stores the states and exits on SIGTERM or SIGINT. That needs a thread, since reading standard input blocks.
fn save_state_on_termination(advisor: SharedAdvisor) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let termination = runtime.block_on(async { listen_for_termination() })?;
    std::thread::spawn(move || {
        runtime.block_on(termination.cancelled());
        // The guard lasts until the exit, so that no later row gets advice that is not on record.
        let mut advisor = lock_advisor(&advisor);
        let result = advisor
            .as_mut()
            .map(LiveAdvisor::save_state)
            .transpose()
            .inspect_err(|error| eprintln!("error: {error:#}"));
        std::process::exit(result.is_err().into())
    });
    Ok(())
}

/// A live row is read before its decision, so it describes the step before even if that has no row.
fn fill_previous_step(mut row: Row) -> Row {
    for index in (0..row.action.len()).filter(|&index| row.action[index].is_finite()) {
        if row.previous_action[index].is_nan() {
            (row.previous_action[index], row.previous_action_bases[index]) =
                (row.action[index], row.action_bases[index]);
        }
    }
    Row { previous_reward: if row.previous_reward.is_nan() { row.reward } else { row.previous_reward }, ..row }
}
