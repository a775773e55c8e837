//! `pessimist advise`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use pessimist_nn::{Matrix, Policy};
use pessimist_site::SiteConfig;
use pessimist_task::{Advice, Advisor, Coverage, Task};
use serde_json::json;

use super::load_site_config;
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
    let compute_action = |observation: &[f32]| {
        policy.compute_actions(&Matrix::from_slice(1, observation.len(), observation)).get_row(0).to_vec()
    };
    let advisor = Advisor::new(&task, &site.format, &site.limits, coverage, &compute_action)?;
    let result = if arguments.live {
        write_advice(advisor.follow_stream(std::io::stdin().lock())?, &task, arguments)
    } else {
        let logs = if arguments.logs.is_empty() { &site.logs } else { &arguments.logs };
        ensure!(!logs.is_empty(), "give a LOG to replay, or --live to read standard input");
        write_advice(advisor.replay_log(logs)?, &task, arguments)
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
    let task = Task::load(&task_path)?;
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

fn write_advice(all_advice: impl Iterator<Item = Advice>, task: &Task, arguments: &Arguments) -> std::io::Result<()> {
    let mut output = std::io::BufWriter::new(std::io::stdout().lock());
    let action_names: Vec<_> = task.actions.iter().map(|action| action.name.clone()).collect();
    if !arguments.json {
        let header = [&["timestamp", "series", "status"].map(String::from)[..], &action_names, &["reason".into()]];
        write_csv_row(&mut output, header.concat().into_iter().map(escape_formula))?;
        output.flush()?;
    }
    let (mut row_count, mut declined_count) = (0, 0);
    for Advice { timestamp, series, outcome } in all_advice {
        let (status, setpoints, reason) = match outcome {
            Ok(answer) => (if answer.is_limited { "limited" } else { "ok" }, Some(answer.setpoints), None),
            Err(reason) => ("declined", None, Some(reason)),
        };
        (row_count, declined_count) = (row_count + 1, declined_count + usize::from(reason.is_some()));
        if arguments.json {
            // Through text, because widening 0.1f32 would print as 0.10000000149011612.
            let shorten = |value: f32| json!(value.to_string().parse::<f64>().ok());
            let setpoints = setpoints.map(|values| {
                action_names.iter().cloned().zip(values.into_iter().map(shorten)).collect::<serde_json::Map<_, _>>()
            });
            let line = json!({"timestamp": timestamp, "series": series, "status": status, "setpoints": setpoints, "reason": reason});
            writeln!(output, "{line}")?;
        } else {
            let timestamp = timestamp.map(|timestamp| timestamp.to_string()).unwrap_or_default();
            let values =
                (0..action_names.len()).map(|index| setpoints.as_ref().map(|values| values[index].to_string()));
            let cells = [timestamp, escape_formula(series), status.into()].into_iter();
            write_csv_row(
                &mut output,
                cells.chain(values.chain([reason.map(escape_formula)]).map(Option::unwrap_or_default)),
            )?;
        }
        if arguments.live {
            output.flush()?;
        }
    }
    output.flush()?;
    eprintln!("answered {} of {row_count} rows and declined {declined_count}", row_count - declined_count);
    Ok(())
}

fn write_csv_row(output: &mut impl Write, cells: impl Iterator<Item = String>) -> std::io::Result<()> {
    let mut writer = csv::WriterBuilder::new().buffer_capacity(256).from_writer(Vec::new());
    writer.write_record(cells)?;
    writer.flush()?;
    output.write_all(writer.get_ref())
}

/// Keeps a spreadsheet from running a name as a formula.
fn escape_formula(text: String) -> String {
    if text.starts_with(['=', '+', '-', '@', '\t', '\r']) { format!("'{text}") } else { text }
}
