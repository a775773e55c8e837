//! `pessimist advise`.

use std::io;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use pessimist_control::PlantFiles;
use pessimist_import::RowReader;
use pessimist_site_store::LeaseCheck;
use pessimist_supervisor::{AdvicePolicy, Advisor, FALLBACK_STEP_COUNT};
use rayon::prelude::*;

use super::PlantArguments;
use super::encoding::{AdviceWriter, EncodedBatch, Encoder};
use super::live::follow_input;
use crate::output::ignore_broken_pipe;

/// The rows that one call of the policy evaluates. A network's kernels cost as much for one row as for a full panel of
/// rows.
const BATCH_ROW_COUNT: usize = 1024;
/// The batches that are computed before any is written, which bounds a replay's memory.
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
    let reader = plant.create_reader()?;
    if arguments.live {
        follow_input(&arguments.plant, plant, reader, arguments.shadow, arguments.json)
    } else {
        let log_paths = arguments.plant.list_log_paths(&plant.site);
        replay_log(&plant, &log_paths, &reader, &Encoder::new(&plant.task, reader.get_actions(), arguments.json))
    }
}

fn replay_log(plant: &PlantFiles, log_paths: &[PathBuf], reader: &RowReader, encoder: &Encoder) -> anyhow::Result<()> {
    let mut advisor = Advisor::new(&plant.task, reader, None)?;
    if let Some(problem) = LeaseCheck::new(&plant.site, &plant.policy_path).find_replay_problem() {
        bail!("{} must not act: {problem}", plant.policy_path.display());
    }
    let policy = AdvicePolicy::load_file(&plant.policy_path, &plant.task)?;
    advisor.set_policy(Ok(policy));
    ensure!(!log_paths.is_empty(), "give a LOG to replay, or --live to read standard input");
    let table = reader.read_files(log_paths)?;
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
    let mut writer = AdviceWriter::default();
    writer.write_header(encoder)?;
    for batch in batches {
        writer.write_batch(batch?)?;
    }
    writer.print_totals();
    Ok(())
}
