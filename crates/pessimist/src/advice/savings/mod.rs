//! `pessimist savings`.

mod plant;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use pessimist_advice::PercentEstimate;
use plant::{PeriodArguments, report_plant};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::PlantArguments;
use crate::operator::{Connection, run_to_completion};
use crate::output::{Output, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    plant: PlantArguments,
    #[command(flatten)]
    period: PeriodArguments,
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
    error: Option<String>,
    sites: Vec<SiteSavings>,
}

#[derive(Serialize, Deserialize)]
struct SiteSavings {
    id: String,
    measured_savings: Option<PercentEstimate>,
}

pub fn report_savings(Arguments { plant, period, summary, connection, output }: &Arguments) -> anyhow::Result<()> {
    if plant.config.is_some() || plant.policy.is_some() || !plant.logs.is_empty() {
        return report_plant(&plant.load_plant()?, period, *output);
    }
    ensure!(period.is_empty(), "plants report only their whole trials to the alliance; for a period, give a --config");
    if let Some(path) = summary {
        let read_summary = || anyhow::Ok(serde_json::from_slice::<Summary>(&std::fs::read(path)?)?);
        let Summary { error, sites } = read_summary().with_context(|| format!("cannot read {}", path.display()))?;
        if let Some(error) = error.filter(|_| sites.is_empty()) {
            anyhow::bail!("{} lists no site: {error}", path.display());
        }
        return report_alliance(&sites, *output);
    }
    run_to_completion(async {
        let reports = connection.create_client().await?.list_sites().await?;
        let sites = reports.into_iter().filter(|report| report.site.status.receives_releases()).map(|report| {
            let measured_savings = report.health.and_then(|health| health.measured_savings);
            serde_json::from_value(json!({"id": report.site.id, "measured_savings": measured_savings}))
        });
        report_alliance(&sites.collect::<Result<Vec<_>, _>>()?, *output)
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
