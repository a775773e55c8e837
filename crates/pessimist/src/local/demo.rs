//! `pessimist demo`: unlike plants, from their logs to measured savings.

use std::path::PathBuf;

use anyhow::Result;
use pessimist_experiment::{DirectoryTrial, TrialOptions};
use pessimist_heating_sim::field::{FieldFleet, FieldSite};
use pessimist_heating_sim::{FleetSettings, Form, PolicyScorer};
use pessimist_report::format_percent_interval;
use pessimist_supervisor::PercentEstimate;

use super::run::execute_run;
use super::site_results::SiteResult;
use super::{DEFAULT_REPLICA_COUNT, LocalArguments, run_local};
use crate::output::{format_option, format_table, format_variant, print_text};

const SITE_COUNT: usize = 8;
const LOG_SCALE: f64 = 0.25;
const FIRST_ROUND_COUNT: u32 = 20;
const SECOND_ROUND_COUNT: u32 = 6;
/// After 60 days, the interval of the measured saving can still include 0. See journal/decisions/site/demo.md.
const TRIAL_DAY_COUNT: usize = 180;

pub fn run_demo(output_directory: PathBuf, seed: u64) -> Result<()> {
    let mut arguments = LocalArguments {
        task_directory: output_directory.join("fleet"),
        output_directory,
        round_count: FIRST_ROUND_COUNT,
        site_process_count: None,
        replica_count: DEFAULT_REPLICA_COUNT,
        shard_count: 0,
        min_grace: None,
        method: None,
        seed: None,
        settings: None,
        release_uncompared: false,
    };
    if PolicyScorer::has_ground_truth(&arguments.task_directory) {
        return run_local(&arguments);
    }
    eprintln!("Simulating the logs of {SITE_COUNT} unlike heating plants in {}", arguments.task_directory.display());
    let settings =
        FleetSettings { form: Form::Field, site_count: SITE_COUNT, scale: LOG_SCALE, seed, ..FleetSettings::default() };
    let fleet = FieldFleet::new(settings)?;
    fleet.write_directory(&arguments.task_directory)?;
    let mut trial = DirectoryTrial::new(&fleet, &arguments.task_directory, &TrialOptions::default())?;

    eprintln!("\nNight 1: the plants learn one policy from their logs, with no simulator");
    let outputs = execute_run(&arguments, false)?;
    let adopted_count = outputs.sites.iter().filter(|site| site.adopted).count();
    eprintln!(
        "{adopted_count} of {SITE_COUNT} plants find evidence of a gain in their logs, and adopt their site policies"
    );

    eprintln!(
        "\nTrial of {TRIAL_DAY_COUNT} days: random blocks of hours go to the policy or to the plant's own controller"
    );
    trial.run_days(&arguments.output_directory, TRIAL_DAY_COUNT)?;

    eprintln!("\nNight 2: the plants measure their savings, and learn from the longer logs");
    arguments.round_count = SECOND_ROUND_COUNT;
    let outputs = execute_run(&arguments, false)?;
    let header = ["plant", "size", "operator", "site policy", "measured saving (90%)", "true saving at the end"];
    let report = trial.create_report(PolicyScorer::from_field_fleet(&fleet).get_best_site_index())?;
    let table = format_table(
        header,
        fleet
            .sites
            .iter()
            .zip(&outputs.sites)
            .zip(&report.plants)
            .map(|((site, result), truth)| format_plant(site, result, -truth.cost_change_percent)),
    );
    let (saving, result) = (format_pooled_saving(&outputs.sites)?, outputs.format_result(&arguments.output_directory));
    let true_saving = -report.cost_change_percent;
    print_text(&format!(
        "\n{table}{saving}\n\
         That includes the cost of exploring. On the simulator, the trial's final advice saves {true_saving:.1}%.\n\n\
         {result}"
    ))
}

fn format_plant(site: &FieldSite, result: &SiteResult, true_saving_percent: f64) -> [String; 6] {
    [
        site.id.clone(),
        format!("{:.0} MW", site.design.power_megawatts),
        format_variant(site.operator.quality),
        if result.adopted { "adopted" } else { "not adopted" }.into(),
        format_option(result.measured_savings.as_ref().map(|savings| format_percent_interval(savings.percent))),
        format!("{true_saving_percent:.1}%"),
    ]
}

fn format_pooled_saving(sites: &[SiteResult]) -> Result<String> {
    let reports: Vec<_> = sites.iter().filter_map(|site| site.measured_savings.as_ref()).collect();
    let estimates: Vec<PercentEstimate> = serde_json::from_value(serde_json::json!(reports))?;
    Ok(PercentEstimate::pool_plants(&estimates).map_or("No saving can be measured yet".into(), |pooled| {
        format!(
            "Saving measured in the policy's blocks, mean of {} plants, in percent: {}",
            estimates.len(),
            pooled.percent
        )
    }))
}
