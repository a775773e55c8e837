//! `pessimist audit`.

use std::path::PathBuf;

use anyhow::ensure;
use pessimist_site::audit::{audit_cluster, audit_site};
use pessimist_site::{SiteConfig, create_client};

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

pub async fn run_audit(Arguments { config, from, session }: Arguments) -> anyhow::Result<()> {
    let report = match config {
        Some(path) => {
            let config = SiteConfig::load_file(&path)?;
            audit_site(&create_client(&config)?, &config.data_directory, from).await?
        }
        None => audit_cluster(&session.connection.create_client().await?, from).await?,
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
