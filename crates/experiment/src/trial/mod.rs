//! Trials on a field fleet: consecutive simulated days under the product's advisor, with runs between them.

mod directory;
mod plant;
mod report;

use anyhow::Result;
pub use directory::DirectoryTrial;
use pessimist_heating_sim::PolicyScorer;
use pessimist_heating_sim::field::FieldFleet;
use pessimist_supervisor::{AdviceHistory, AdvicePolicy};
use plant::{TrialPlant, create_trial_config};
use rayon::prelude::*;
pub use report::TrialReport;

use crate::cluster::{Cluster, Reference, RunOutcome};
use crate::site::SimulatedSite;

#[derive(Clone, Default, clap::Args)]
pub struct TrialOptions {
    /// Run a trial of this many consecutive days at every plant; needs --form field
    #[arg(long = "trial-days", value_name = "DAYS", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=730))]
    pub day_count: u16,
    /// The trial's first day, counted from 1 January
    #[arg(long = "trial-start-day", value_name = "DAY", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..365))]
    pub start_day: u16,
    /// Days between the nights of a trial
    #[arg(long = "trial-night-interval", value_name = "DAYS", default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    pub run_interval: u16,
    /// What happens at every plant halfway through the trial
    #[arg(long = "trial-event")]
    pub event: Option<TrialEvent>,
    /// How much of the advice the plants follow
    #[arg(long = "trial-compliance", value_enum, default_value_t)]
    pub compliance: Compliance,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum TrialEvent {
    /// A week below the design outdoor temperature
    ColdSpell,
    /// The pump loses a fifth of its capacity
    PumpLoss,
    /// One sensor freezes, reads zero or stops reporting; which and how differs between plants
    SensorFailure,
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Compliance {
    /// Every step
    #[default]
    Full,
    /// A person reads the advice every two hours, and two times in three sets the controller's offsets to match it
    Human,
    /// None, so the true saving is exactly 0
    None,
}

/// Returns the run after the last day, and the report.
pub(crate) fn run_trial(
    options: &TrialOptions,
    fleet: &FieldFleet,
    scorer: &PolicyScorer,
    site_indices: &[usize],
    cluster: &mut Cluster,
    round_count: u16,
) -> Result<(RunOutcome, TrialReport)> {
    let (task, settings) = (cluster.task, cluster.settings);
    let mut plants: Vec<_> =
        site_indices.par_iter().map(|&index| TrialPlant::new(fleet, index, options)).collect::<Result<_>>()?;
    let create_site = |plant: &TrialPlant| {
        let (truth, log) = (&fleet.sites[plant.site_index], plant.import_log()?);
        let history = AdviceHistory {
            trial: Some(&create_trial_config(options)),
            trial_state: plant.advisor.get_trial_state(),
            supervisor_state: plant.advisor.get_supervisor_state(),
        };
        let model = history.fit_site_model(&truth.id, task, &log)?;
        let mut site = SimulatedSite::with_model(task, &log, settings, &truth.id, model)?;
        site.fault = truth.fault;
        Ok(site)
    };
    let mut remaining_day_count = options.day_count;
    loop {
        let sites = plants.par_iter().with_max_len(1).map(create_site).collect::<Result<_>>()?;
        let outcome = cluster.complete_run(sites, Reference::default(), round_count)?;
        let day_count = remaining_day_count.min(options.run_interval);
        plants.par_iter_mut().zip(&outcome.sites).with_max_len(1).for_each(|(plant, site)| {
            if let Some(policy) = &site.policy {
                plant.advisor.set_policy(AdvicePolicy::from_onnx(&policy.to_onnx(), task));
            }
            (0..day_count).for_each(|_| plant.run_day());
        });
        if remaining_day_count == 0 {
            return Ok((outcome, TrialReport::new(&plants, scorer.get_best_site_index())?));
        }
        remaining_day_count -= day_count;
    }
}
