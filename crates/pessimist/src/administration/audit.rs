//! `pessimist audit`.

use std::path::PathBuf;

use anyhow::ensure;
use pessimist_agent::audit::{AuditReport, audit_cluster, audit_site, compare_ledgers};
use pessimist_agent::create_client;
use pessimist_protocol::Client;
use pessimist_protocol::wire::TaskSummary;
use pessimist_site_store::SiteConfig;

use super::Session;

#[derive(clap::Args)]
pub struct Arguments {
    /// A site.toml: audit as that site, against its own receipts
    #[arg(long)]
    config: Option<PathBuf>,
    /// Verify models and upload lists only from this version on; the chain is always verified in full
    #[arg(long, value_name = "VERSION", default_value_t = 0)]
    from: u64,
    #[command(flatten)]
    session: Session,
}

/// Covers every task, unless `client` has selected one.
async fn audit_tasks(client: &Client, first_version: u64) -> anyhow::Result<AuditReport> {
    let mut report = audit_cluster(client, first_version).await?;
    let tasks = if client.get_selected_task().is_some() { Vec::new() } else { client.get_status().await?.tasks };
    for TaskSummary { name, .. } in tasks.into_iter().skip(1) {
        let further = audit_cluster(&client.select_task(Some(&name)), first_version).await?;
        let add_name = |text: String| format!("task {name}: {text}");
        report.version_count += further.version_count;
        report.upload_count += further.upload_count;
        report.warnings.extend(further.warnings.into_iter().map(add_name));
        report.violations.extend(further.violations.into_iter().map(add_name));
        report.unaudited_replicas.extend(further.unaudited_replicas);
    }
    compare_ledgers(client, &mut report).await?;
    report.unaudited_replicas.sort();
    report.unaudited_replicas.dedup();
    Ok(report)
}

pub async fn run_audit(Arguments { config, from, session }: Arguments) -> anyhow::Result<()> {
    let report = match config {
        Some(path) => {
            let config = SiteConfig::load_file(&path)?;
            audit_site(&create_client(&config)?, &config, from).await?
        }
        None => audit_tasks(&session.create_client().await?, from).await?,
    };
    session.output.print_result(&report, || {
        let warnings = report.warnings.iter().map(|warning| format!("warning: {warning}\n"));
        let violations = report.violations.iter().map(|violation| format!("violation: {violation}\n"));
        let summary = format!(
            "Checked {} versions and {} uploads. Violations: {}.",
            report.version_count,
            report.upload_count,
            report.violations.len()
        );
        warnings.chain(violations).chain([summary]).collect()
    })?;
    ensure!(report.violations.is_empty(), "the audit failed");
    let names = report.unaudited_replicas.join(", ");
    ensure!(names.is_empty(), "the audit is incomplete, since these replicas did not answer: {names}");
    Ok(())
}
