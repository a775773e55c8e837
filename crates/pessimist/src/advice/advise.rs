//! `pessimist advise`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use pessimist_nn::{Matrix, Policy};
use pessimist_site::SiteConfig;
use pessimist_task::{Advisor, Coverage, Task};

use super::encoding::{EncodedBatch, Encoder};
use crate::logs::load_site_config;
use crate::output::ignore_broken_pipe;

#[derive(clap::Args)]
pub struct Arguments {
    /// Parquet or CSV files to replay, or directories of them [default: the config's logs]
    #[arg(value_name = "LOG")]
    logs: Vec<PathBuf>,
    /// Answer each row of CSV or JSON Lines on standard input as it arrives, instead of replaying a log
    #[arg(long, conflicts_with = "logs")]
    live: bool,
    /// The site's config, with its [format] and [limits]
    #[arg(long, value_name = "SITE.toml", required_unless_present = "policy")]
    config: Option<PathBuf>,
    /// The policy [default: the released policy that the site's agent keeps]
    #[arg(long, value_name = "POLICY.onnx", requires = "task")]
    policy: Option<PathBuf>,
    /// The task file that --policy was trained for
    #[arg(long, value_name = "TASK.toml", requires = "policy")]
    task: Option<PathBuf>,
    /// Print JSON Lines instead of CSV
    #[arg(long)]
    json: bool,
}

pub fn advise_plant(arguments: &Arguments) -> anyhow::Result<()> {
    let site = load_site_config(arguments.config.as_deref())?;
    let (task, policy, coverage) = load_policy(arguments, &site)?;
    let compute_actions = |observations: &[f32]| {
        let column_count = policy.get_observation_count();
        let observations = Matrix::from_slice(observations.len() / column_count, column_count, observations);
        policy.compute_actions(&observations).as_slice().to_vec()
    };
    let advisor = Advisor::new(&task, &site.format, &site.limits, coverage, &compute_actions)?;
    let action_names = task.actions.iter().map(|action| action.name.as_str()).collect();
    let encoder = Encoder { action_names, is_json: arguments.json };
    let result = if arguments.live {
        let stream = advisor.follow_stream(io::stdin().lock())?;
        write_batches(&encoder, stream.map(|advice| encoder.encode_batch(&[advice])))
    } else {
        let logs = if arguments.logs.is_empty() { &site.logs } else { &arguments.logs };
        ensure!(!logs.is_empty(), "give a LOG to replay, or --live to read standard input");
        write_batches(&encoder, advisor.replay_log(logs, |batch| encoder.encode_batch(&batch))?)
    };
    ignore_broken_pipe(result)
}

fn load_policy(arguments: &Arguments, site: &SiteConfig) -> anyhow::Result<(Task, Policy, Coverage)> {
    let (policy_path, task_path) = match arguments.policy.clone().zip(arguments.task.clone()) {
        Some(paths) => paths,
        None => {
            let directory = &site.data_directory;
            ensure!(!directory.as_os_str().is_empty(), "the config has no data_directory; give --policy");
            let policy_path = directory.join("released/policy.onnx");
            ensure!(policy_path.exists(), "the site's agent has not stored a release at {} yet", policy_path.display());
            (policy_path, directory.join("released/task.toml"))
        }
    };
    let task = Task::load_file(&task_path)?;
    let read_policy = || {
        let policy = Policy::from_onnx(&std::fs::read(&policy_path)?)?;
        ensure!(
            policy.metadata.get("task_hash") == Some(&task.compute_hash())
                && (policy.get_observation_count(), policy.get_action_count())
                    == (task.observations.len(), task.actions.len()),
            "it was not trained for the task in {}",
            task_path.display()
        );
        let coverage =
            policy.metadata.get(Coverage::METADATA_KEY).context("it has not been trained on any site yet")?;
        let coverage = Coverage::from_json(coverage, task.observations.len()).map_err(|cause| anyhow!(cause))?;
        Ok((policy, coverage))
    };
    let (policy, coverage) = read_policy().with_context(|| format!("cannot use policy {}", policy_path.display()))?;
    Ok((task, policy, coverage))
}

fn write_batches(encoder: &Encoder, batches: impl Iterator<Item = io::Result<EncodedBatch>>) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(&encoder.encode_header()?)?;
    output.flush()?;
    let (mut row_count, mut declined_count) = (0, 0);
    for batch in batches {
        let batch = batch?;
        output.write_all(&batch.bytes)?;
        output.flush()?;
        row_count += batch.row_count;
        declined_count += batch.declined_count;
    }
    eprintln!("answered {} of {row_count} rows and declined {declined_count}", row_count - declined_count);
    Ok(())
}
