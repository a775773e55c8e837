//! Commands that run a whole cluster on one machine.

mod copied_archive;
mod demo;
mod evaluation;
mod layout;
mod outputs;
mod process_group;
mod progress;
mod run;
mod shards;
mod site_results;
mod summary;
mod task_directory;
mod unlinked_output;

pub use self::layout::read_local_replicas;
pub use self::outputs::write_plant_page;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use pessimist_learn::{Method, Settings};
use serde_json::json;

pub use self::unlinked_output::find_unlinked_output_directory;
use crate::DEFAULT_ROUND_COUNT;
use crate::administration::values::parse_duration;
use crate::output::print_text;

const DEFAULT_REPLICA_COUNT: u8 = 3;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a few simulated plants from their logs through nights and trials to measured savings
    Demo {
        /// Receives the fleet and the results; the same directory again runs the next night
        #[arg(long = "output", value_name = "OUT", default_value = "demo")]
        output_directory: PathBuf,
        /// Seed of the plants, operators and weather, if OUT has no fleet yet
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Run one night on this machine, with the replicas and the sites as separate processes
    Local(LocalArguments),
}

#[derive(clap::Args)]
pub struct LocalArguments {
    /// Holds task.toml and sites/<site_id>.parquet or .csv, each with an optional <site_id>.toml
    #[arg(value_name = "DIR")]
    task_directory: PathBuf,
    /// Receives the results and the cluster's state; the same directory again runs the next night
    #[arg(long = "output", value_name = "OUT")]
    output_directory: PathBuf,
    /// Number of rounds, refused ones included
    #[arg(long = "rounds", value_name = "COUNT", default_value_t = DEFAULT_ROUND_COUNT)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    round_count: u32,
    /// Number of replicas; 3 tolerate one failure, and 5 tolerate two
    #[arg(long = "replicas", value_name = "COUNT", default_value_t = DEFAULT_REPLICA_COUNT)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=7))]
    replica_count: u8,
    /// Number of shards, which take the sites and their uploads off the replicas
    #[arg(long = "shards", value_name = "COUNT", default_value_t = 0)]
    shard_count: u8,
    /// Number of processes among which the sites are divided [default: one per site up to 128 sites, else one per core]
    #[arg(long = "site-processes", value_name = "COUNT")]
    site_process_count: Option<NonZeroUsize>,
    /// Wait this long after each quorum for any live site. If every site reports in time, the night is reproducible [default: 200ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    min_grace: Option<Duration>,
    /// ensemble (the default), or a baseline: ensemble-min, ensemble-mean, fedavg, fedora, single-site
    #[arg(long, value_name = "NAME")]
    method: Option<Method>,
    /// Seed of the learner [default: 0]
    #[arg(long)]
    seed: Option<u64>,
    /// Learner settings as a JSON object; see docs/method.md
    #[arg(long, value_name = "JSON")]
    settings: Option<String>,
    /// Release the best version although the check cannot score the released one, as after a change of columns
    #[arg(long)]
    release_uncompared: bool,
}

impl LocalArguments {
    /// Returns the learner settings that differ from the defaults, as JSON.
    fn format_overrides(&self) -> Result<String> {
        let text = self.settings.as_deref().unwrap_or("{}");
        Settings::from_json(text)?;
        let mut overrides: serde_json::Map<_, _> = serde_json::from_str(text)?;
        overrides.extend(self.method.map(|method| ("method".into(), json!(method))));
        overrides.extend(self.seed.map(|seed| ("seed".into(), json!(seed))));
        Ok(serde_json::to_string(&overrides)?)
    }
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Demo { output_directory, seed } => demo::run_demo(output_directory, seed),
        Command::Local(arguments) => run_local(&arguments),
    }
}

fn run_local(arguments: &LocalArguments) -> Result<()> {
    print_text(&run::execute_run(arguments, true)?.format_result(&arguments.output_directory))
}
