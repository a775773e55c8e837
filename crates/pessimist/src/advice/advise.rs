//! `pessimist advise`.

use std::cell::RefCell;
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{bail, ensure};
use jiff::Timestamp;
use pessimist_advice::{AdvicePolicy, Advisor, Decision, FALLBACK_STEP_COUNT, LiveAdvisor};
use pessimist_protocol::runtime::listen_for_termination;
use pessimist_site::{LeaseCheck, LimitsWatcher};
use pessimist_task::{Row, RowReader};
use rayon::prelude::*;

use super::encoding::{EncodedBatch, Encoder};
use super::{Plant, PlantArguments};
use crate::output::ignore_broken_pipe;

/// A network's kernels cost as much for one row as for a full panel of rows.
const BATCH_ROW_COUNT: usize = 1024;
/// Bounds the advice that a replay holds in memory.
const PARALLEL_BATCH_COUNT: usize = 128;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    plant: PlantArguments,
    /// Answer each row of CSV or JSON Lines on standard input as it arrives, and run the config's trial
    #[arg(long, conflicts_with = "logs")]
    live: bool,
    /// The plant does not follow the live advice, so record its steps as the own controller's
    #[arg(long, requires = "live")]
    shadow: bool,
    /// Print JSON Lines instead of CSV
    #[arg(long)]
    json: bool,
}

pub fn advise_plant(arguments: &Arguments) -> anyhow::Result<()> {
    let plant = arguments.plant.load_plant()?;
    let reader = RowReader::create_for_advice(&plant.task, &plant.site.get_plant())?;
    let encoder = Encoder::new(&plant.task, reader.get_actions(), arguments.json);
    let config_path = arguments.plant.config.as_deref();
    if arguments.live {
        follow_input(&plant, config_path, &reader, &encoder, arguments.shadow)
    } else {
        replay_log(&plant, &reader, &encoder)
    }
}

fn follow_input(
    plant: &Plant,
    config_path: Option<&Path>,
    reader: &RowReader,
    encoder: &Encoder,
    is_shadow: bool,
) -> anyhow::Result<()> {
    let is_feed_clock = match std::env::var("PESSIMIST_CLOCK").unwrap_or_default().as_str() {
        "" | "system" => false,
        "feed" => true,
        other => bail!("PESSIMIST_CLOCK must be \"system\" or \"feed\", not {other:?}"),
    };
    let Plant { site, task, policy_path, .. } = plant;
    // An agent's directory keeps its task file when the policy is withdrawn. Elsewhere, an absent file is a typo.
    let is_known = policy_path.exists()
        || (policy_path.ends_with("policy.onnx") && policy_path.with_file_name("task.toml").exists());
    ensure!(is_known, "the policy {} does not exist", policy_path.display());
    let advisor = site.open_live_advisor(task, reader, policy_path, is_shadow)?;
    if let Some(error) = advisor.get_advisor().get_policy_error() {
        bail!("{error}");
    }
    let advisor = Arc::new(Mutex::new(advisor));
    save_state_on_termination(advisor.clone())?;
    let watcher = RefCell::new(LimitsWatcher::new(config_path, site));
    let reload_limits =
        || watcher.borrow_mut().reload_limits(|site| lock_advisor(&advisor).replace_limits(&site.get_plant()));
    let decisions = reader.follow_stream_with_limits(io::stdin().lock(), reload_limits)?.map(|row| match row {
        Ok(row) => {
            let row = fill_previous_step(Row { problem: watcher.borrow().get_error().or(row.problem), ..row });
            let mut advisor = lock_advisor(&advisor);
            if is_feed_clock { advisor.decide_row(&row) } else { advisor.decide_row_at(&row, Timestamp::now()) }
        }
        Err(cause) => Decision::decline_row(task.actions.len(), Some(cause)),
    });
    let result = write_batches(encoder, decisions.map(|decision| encoder.encode_batch(&[decision])));
    lock_advisor(&advisor).save_state()?;
    ignore_broken_pipe(result)
}

fn lock_advisor(advisor: &Mutex<LiveAdvisor>) -> MutexGuard<'_, LiveAdvisor> {
    advisor.lock().expect("no thread panics while it holds the advisor")
}

/// Stores the states and exits on SIGTERM or SIGINT. That needs a thread, since reading standard input blocks.
fn save_state_on_termination(advisor: Arc<Mutex<LiveAdvisor>>) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let termination = runtime.block_on(async { listen_for_termination() })?;
    std::thread::spawn(move || {
        runtime.block_on(termination.cancelled());
        // The guard lasts until the exit, so that no later row gets advice that is not on record.
        let mut advisor = lock_advisor(&advisor);
        let result = advisor.save_state().inspect_err(|error| eprintln!("error: {error:#}"));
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

fn replay_log(plant: &Plant, reader: &RowReader, encoder: &Encoder) -> anyhow::Result<()> {
    let mut advisor = Advisor::new(&plant.task, reader, None)?;
    if let Some(problem) = LeaseCheck::new(&plant.site, &plant.policy_path).find_replay_problem() {
        bail!("{} must not act: {problem}", plant.policy_path.display());
    }
    let policy = AdvicePolicy::load_file(&plant.policy_path, &plant.task)?;
    advisor.set_policy(Ok(policy));
    ensure!(!plant.log_paths.is_empty(), "give a LOG to replay, or --live to read standard input");
    let table = reader.read_files(&plant.log_paths)?;
    let advise_batch = |&start: &usize| {
        // Earlier rows' violations reach into the batch.
        let first = start.saturating_sub(FALLBACK_STEP_COUNT);
        let rows = (first..table.count_rows().min(start + BATCH_ROW_COUNT)).map(|index| table.get_row(index));
        encoder.encode_batch(&advisor.clone().preview_rows(&rows.collect::<Vec<_>>())[start - first..])
    };
    let starts: Vec<_> = (0..table.count_rows()).step_by(BATCH_ROW_COUNT).collect();
    let advise_batches = |starts: &[usize]| starts.par_iter().map(advise_batch).collect::<Vec<_>>();
    ignore_broken_pipe(write_batches(encoder, starts.chunks(PARALLEL_BATCH_COUNT).flat_map(advise_batches)))
}

fn write_batches(encoder: &Encoder, batches: impl Iterator<Item = io::Result<EncodedBatch>>) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(&encoder.encode_header()?)?;
    output.flush()?;
    let (mut row_count, mut declined_count, mut baseline_count) = (0, 0, 0);
    for batch in batches {
        let batch = batch?;
        output.write_all(&batch.bytes)?;
        output.flush()?;
        row_count += batch.row_count;
        declined_count += batch.declined_count;
        baseline_count += batch.baseline_count;
    }
    eprintln!("answered {} of {row_count} rows and declined {declined_count}", row_count - declined_count);
    if baseline_count > 0 {
        eprintln!("{baseline_count} of the answers leave control to the plant's own controller");
    }
    Ok(())
}
