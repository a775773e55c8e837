//! `pessimist savings`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use pessimist_advice::{MeasuredSavings, PercentEstimate, TrialState};
use pessimist_task::import_log;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Plant, PlantArguments};
use crate::operator::{Connection, run_to_completion};
use crate::output::{Output, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    plant: PlantArguments,
    /// Pool the sites in the summary.json that `local` wrote, instead of asking the cluster
    #[arg(long, value_name = "SUMMARY.json", conflicts_with_all = ["logs", "config", "policy"])]
    summary: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    output: Output,
}

#[derive(Deserialize)]
struct Summary {
    sites: Vec<SiteSavings>,
}

#[derive(Serialize, Deserialize)]
struct SiteSavings {
    id: String,
    measured_savings: Option<PercentEstimate>,
}

pub fn report_savings(Arguments { plant, summary, connection, output }: &Arguments) -> anyhow::Result<()> {
    if plant.config.is_some() || plant.policy.is_some() || !plant.logs.is_empty() {
        return report_plant(&plant.load_plant()?, *output);
    }
    if let Some(path) = summary {
        let read_summary = || anyhow::Ok(serde_json::from_slice::<Summary>(&std::fs::read(path)?)?);
        return report_alliance(
            &read_summary().with_context(|| format!("cannot read {}", path.display()))?.sites,
            *output,
        );
    }
    run_to_completion(async {
        let reports = connection.create_client().await?.list_sites().await?;
        let sites = reports.into_iter().map(|report| {
            let measured_savings = report.health.and_then(|health| health.measured_savings);
            serde_json::from_value(json!({"id": report.site.id, "measured_savings": measured_savings}))
        });
        report_alliance(&sites.collect::<Result<Vec<_>, _>>()?, *output)
    })
}

fn report_plant(Plant { site, task, policy_path, log_paths }: &Plant, output: Output) -> anyhow::Result<()> {
    let state = TrialState::load_file(policy_path)?.with_context(|| {
        let path = TrialState::get_path(policy_path);
        format!("{} does not exist; add [trial] to the config and run `advise --live` or `control`", path.display())
    })?;
    ensure!(!log_paths.is_empty(), "give the LOG that holds the trial's rows");
    let (log, _) = import_log(task, log_paths, &site.get_plant())?;
    let savings = MeasuredSavings::from_log(&log, &state);
    output.print_result(&json!({"measured_savings": savings}), || match &savings {
        None => "no saving is measured yet: the log holds too few of the trial's baseline blocks".into(),
        Some(MeasuredSavings { trial_days, policy_share, fallback_count, total, percent, .. }) => format!(
            "measured saving while the policy has control: {percent} percent\n\
             measured saving in total, in the reward's unit: {total}\n\
             {trial_days:.0} days, {:.0}% of them in the policy's blocks, with {fallback_count} fallbacks\n\
             The 90% intervals are valid however often they are read.",
            100.0 * policy_share
        ),
    })
}

fn report_alliance(sites: &[SiteSavings], output: Output) -> anyhow::Result<()> {
    let estimates: Vec<_> = sites.iter().filter_map(|site| site.measured_savings).collect();
    let pooled = PercentEstimate::pool_plants(&estimates);
    output.print_result(&json!({"sites": sites, "measured_savings": pooled}), || {
        let rows = sites.iter().map(|site| (site.id.clone(), site.measured_savings));
        let format_row = |(name, estimate): (String, Option<PercentEstimate>)| {
            [name, estimate.map_or("not measured".into(), |estimate| estimate.percent.to_string())]
        };
        let rows = rows.chain([(format!("mean of {}", estimates.len()), pooled)]);
        format_table(["site", "measured saving, % (90% interval)"], rows.map(format_row))
    })
}
