//! Commands that generate simulated fleets, evaluate policies on them and compare methods.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pessimist_experiment::{Experiment, evaluate_shared_policies, evaluate_site_policies};
use pessimist_heating_sim::buildings::BuildingFleet;
use pessimist_heating_sim::field::FieldFleet;
use pessimist_heating_sim::{Fleet, FleetSettings, Form, PolicyScorer};
use pessimist_nn::Policy;
use pessimist_site_policy::SitePolicy;

use crate::output::{Output, print_text};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a simulated fleet of heating plants or buildings as a task directory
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
        /// A shared policy's ONNX file, or the output directory of `local` or `compare` for its site policies
        policy: PathBuf,
        /// Score the shared policy with each site's context, which that directory has in sites/<site_id>/shared.onnx
        #[arg(long = "shared")]
        is_shared: bool,
        #[command(flatten)]
        output: Output,
    },
    /// Run a night in one process with any method and scenario, and print what the plants gain
    Compare(Box<Experiment>),
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Generate { directory, settings } => generate_fleet(&directory, settings),
        Command::Evaluate { directory, policy, is_shared, output } => {
            evaluate_policy(&directory, &policy, is_shared, output)
        }
        Command::Compare(experiment) => experiment.execute_runs(&mut std::io::stdout()),
    }
}

fn generate_fleet(directory: &Path, settings: FleetSettings) -> Result<()> {
    if settings.form == Form::Field {
        let fleet = FieldFleet::new(settings)?;
        fleet.write_directory(directory)?;
        return print_text(&format!("Wrote {} sites to {}", fleet.sites.len(), directory.display()));
    }
    if settings.form == Form::Buildings {
        let fleet = BuildingFleet::new(settings)?;
        fleet.write_directory(directory)?;
        return print_text(&format!("Wrote {} buildings to {}", fleet.sites.len(), directory.display()));
    }
    let fleet = Fleet::new(settings)?;
    fleet.write_directory(directory)?;
    let row_count: usize = fleet.sites.iter().map(|site| site.row_count).sum();
    print_text(&format!("Wrote {} sites with {row_count} rows to {}", fleet.sites.len(), directory.display()))
}

fn evaluate_policy(directory: &Path, policy_path: &Path, is_shared: bool, output: Output) -> Result<()> {
    let evaluation = if is_shared {
        evaluate_shared_policies(&PolicyScorer::load_directory(directory)?, policy_path)?
    } else if policy_path.is_dir() {
        let scorer = PolicyScorer::load_directory(directory)?;
        let policies: Vec<Option<SitePolicy>> = (scorer.get_sites().iter())
            .map(|site| policy_path.join("sites").join(&site.id).join("policy.onnx"))
            .map(|path| path.exists().then(|| read_policy(&path, SitePolicy::from_onnx)).transpose())
            .collect::<Result<_>>()?;
        let has_policy = policies.iter().any(Option::is_some);
        ensure!(has_policy, "{} has no sites/<site_id>/policy.onnx for a site of this fleet", policy_path.display());
        evaluate_site_policies(&scorer, &policies.iter().map(Option::as_ref).collect::<Vec<_>>())?
    } else {
        let policy = read_policy(policy_path, |bytes| {
            ensure!(!SitePolicy::is_site_policy(bytes), "it is a site policy; give the directory that contains sites/");
            Ok(Policy::from_onnx(bytes)?)
        })?;
        PolicyScorer::load_directory(directory)?.evaluate_policy(&policy)?
    };
    output.print_result(&evaluation, || evaluation.to_string())
}

fn read_policy<P, E: Into<anyhow::Error>>(path: &Path, decode_policy: fn(&[u8]) -> Result<P, E>) -> Result<P> {
    let policy = fs::read(path).map_err(anyhow::Error::from).and_then(|bytes| decode_policy(&bytes).map_err(E::into));
    policy.with_context(|| format!("cannot read the policy {}", path.display()))
}
