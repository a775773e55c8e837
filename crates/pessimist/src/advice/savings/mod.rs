//! `pessimist savings`.

mod period;
mod plant;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use period::PeriodArguments;
use pessimist_report::PeriodReport;
use pessimist_supervisor::PercentEstimate;
use pessimist_types::QuantityTotals;
use plant::report_plant;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::PlantArguments;
use crate::administration::{Connection, run_to_completion};
use crate::output::{Output, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    plant: PlantArguments,
    #[command(flatten)]
    period: PeriodArguments,
    /// Pool the sites in the summary.json that `local` wrote, instead of asking the cluster
    #[arg(long, value_name = "SUMMARY.json", conflicts_with_all = ["logs", "config", "policy", "task"])]
    summary: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    output: Output,
}

#[derive(Deserialize)]
struct Summary<T> {
    error: Option<String>,
    sites: Vec<SiteSavings<T>>,
}

#[derive(Serialize, Deserialize)]
struct SiteSavings<T> {
    id: String,
    measured_savings: Option<T>,
}

#[derive(Default, Deserialize)]
struct SharedTotals {
    #[serde(default)]
    quantities: Vec<QuantityTotals>,
}

pub fn report_savings(Arguments { plant, period, summary, connection, output }: &Arguments) -> anyhow::Result<()> {
    if plant.config.is_some() || plant.policy.is_some() || !plant.logs.is_empty() {
        let files = plant.load_plant()?;
        return report_plant(&files, &plant.list_log_paths(&files.site), period, *output);
    }
    ensure!(period.trial_start.is_none(), "--trial-start needs a --config with [trial]");
    let task_name = plant.task.as_deref().map(|name| name.to_str().context("--task is not UTF-8")).transpose()?;
    if !period.has_period() && period.report_path.is_none() {
        let sites = summary.as_deref().map_or_else(|| fetch_estimates(connection, task_name), read_summary)?;
        return report_alliance(&sites, *output);
    }
    let days = period.list_month_bounds(jiff::tz::TimeZone::system().to_datetime(jiff::Timestamp::now()).date())?;
    let totals = match summary {
        Some(path) => {
            let list_totals =
                |site: SiteSavings<SharedTotals>| (site.id, site.measured_savings.unwrap_or_default().quantities);
            read_summary(path)?.into_iter().map(list_totals).collect()
        }
        None => fetch_totals(connection, task_name)?,
    };
    period.deliver_report(&PeriodReport::from_sites(&totals, days)?, *output)
}

fn read_summary<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<SiteSavings<T>>> {
    let read_file = || anyhow::Ok(serde_json::from_slice::<Summary<T>>(&std::fs::read(path)?)?);
    let Summary { error, sites } = read_file().with_context(|| format!("cannot read {}", path.display()))?;
    if let Some(error) = error.filter(|_| sites.is_empty()) {
        anyhow::bail!("{} lists no site: {error}", path.display());
    }
    Ok(sites)
}

fn fetch_estimates(
    connection: &Connection,
    task_name: Option<&str>,
) -> anyhow::Result<Vec<SiteSavings<PercentEstimate>>> {
    run_to_completion(async {
        let reports = connection.create_client().await?.select_task(task_name).list_sites().await?;
        let sites = reports.into_iter().filter(|report| report.site.status.receives_releases()).map(|report| {
            let measured_savings = report.health.and_then(|health| health.measured_savings);
            serde_json::from_value(json!({"id": report.site.id, "measured_savings": measured_savings}))
        });
        Ok(sites.collect::<Result<_, _>>()?)
    })
}

/// A site that was revoked keeps the totals that it has shared.
fn fetch_totals(
    connection: &Connection,
    task_name: Option<&str>,
) -> anyhow::Result<BTreeMap<String, Vec<QuantityTotals>>> {
    run_to_completion(async {
        let client = connection.create_client().await?.select_task(task_name);
        let members = client.list_sites().await?.into_iter().filter(|report| report.site.status.receives_releases());
        let mut totals: BTreeMap<_, _> = members.map(|report| (report.site.id.to_string(), Vec::new())).collect();
        let shared = client.list_site_savings().await?;
        totals.extend(shared.into_iter().map(|savings| (savings.site.to_string(), savings.quantities)));
        Ok(totals)
    })
}

fn report_alliance(sites: &[SiteSavings<PercentEstimate>], output: Output) -> anyhow::Result<()> {
    let estimates: Vec<_> =
        sites.iter().filter_map(|site| site.measured_savings).filter(PercentEstimate::is_valid).collect();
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
