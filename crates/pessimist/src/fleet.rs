//! Commands that generate simulated fleets, evaluate policies on them and compare methods.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pessimist_experiment::Experiment;
use pessimist_nn::Policy;
use pessimist_plant::field::FieldFleet;
use pessimist_plant::{Evaluator, Fleet, FleetSettings, Form};

use crate::output::{Output, print_text};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a simulated district heating fleet as a task directory
    Generate {
        /// The directory to create
        directory: PathBuf,
        #[command(flatten)]
        settings: FleetSettings,
    },
    /// Score a policy on the held-out conditions of a generated fleet
    Evaluate {
        /// A directory written by `generate`
        directory: PathBuf,
        /// An ONNX policy file
        policy: PathBuf,
        #[command(flatten)]
        output: Output,
    },
    /// Run a night in one process with any method and scenario, and print its result beside the best plant's
    Compare(Box<Experiment>),
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Generate { directory, settings } => generate_fleet(&directory, settings),
        Command::Evaluate { directory, policy, output } => evaluate_policy(&directory, &policy, output),
        Command::Compare(experiment) => experiment.run_nights(&mut std::io::stdout()),
    }
}

fn generate_fleet(directory: &Path, settings: FleetSettings) -> Result<()> {
    if settings.form == Form::Field {
        let fleet = FieldFleet::new(settings)?;
        fleet.write_directory(directory)?;
        return print_text(&format!("Wrote {} sites to {}", fleet.sites.len(), directory.display()));
    }
    let fleet = Fleet::new(settings)?;
    fleet.write_directory(directory)?;
    let row_count: usize = fleet.sites.iter().map(|site| site.row_count).sum();
    print_text(&format!("Wrote {} sites with {row_count} rows to {}", fleet.sites.len(), directory.display()))
}

fn evaluate_policy(directory: &Path, policy_path: &Path, output: Output) -> Result<()> {
    let describe_failure = || format!("cannot read the policy {}", policy_path.display());
    let bytes = fs::read(policy_path).with_context(describe_failure)?;
    let policy = Policy::from_onnx(&bytes).with_context(describe_failure)?;
    let evaluation = Evaluator::load_directory(directory)?.evaluate_policy(&policy)?;
    output.print_result(&evaluation, || evaluation.to_string())
}
