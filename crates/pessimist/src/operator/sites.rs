//! `pessimist sites`.

mod invitations;
mod site_list;

use pessimist_ledger::{SiteId, SiteStatus};
use pessimist_protocol::Client;
use pessimist_protocol::wire::SiteHealth;
use pessimist_report::find_site_problem;

use crate::output::{Output, format_option, format_table, format_time, format_variant};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the sites with their participation and problems
    List,
    /// Create one-time enrolment tokens, for new sites or for those that lost their keys
    Invite(invitations::Arguments),
    /// Stop counting a site toward quorums; it still receives releases
    Suspend { site: SiteId },
    /// Make a suspended site active again
    Resume { site: SiteId },
    /// Refuse a site's certificate from now on; only a new token lets it return
    Revoke { site: SiteId },
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    let (site, status) = match command {
        Command::List => return list_sites(client, output).await,
        Command::Invite(arguments) => return invitations::invite_sites(arguments, client, output).await,
        Command::Suspend { site } => (site, SiteStatus::Suspended),
        Command::Resume { site } => (site, SiteStatus::Active),
        Command::Revoke { site } => (site, SiteStatus::Revoked),
    };
    let site = client.set_site_status(&site, status).await?;
    output.print_result(&site, || format!("Site {} is {}.", site.id, format_variant(site.status)))
}

async fn list_sites(client: &Client, output: Output) -> anyhow::Result<()> {
    let (reports, status) = tokio::try_join!(client.list_sites(), client.get_status())?;
    let rows = reports.iter().map(|report| {
        let (statistics, health) = (&report.site.statistics, report.health.as_ref());
        [
            report.site.id.to_string(),
            format_variant(report.site.status),
            format_option(report.seen_at_ms.map(format_time)),
            format_option(health.and_then(|health| health.transition_count)),
            statistics.merged_count.to_string(),
            (statistics.rejected_count - statistics.unused_count).to_string(),
            format_option(statistics.last_evidence.map(|evidence| format!("{:.3}", evidence.weight))),
            format_option(health.and_then(|health| health.release)),
            format_option(health.map(|health| &health.agent_version)),
            format_option(health.and_then(SiteHealth::describe_hold)),
            format_option(health.and_then(|health| Some(health.mode?.as_str()))),
            format_option(find_site_problem(report, &status)),
        ]
    });
    let header = [
        "site",
        "status",
        "last seen",
        "transitions",
        "merged",
        "rejected",
        "weight",
        "release",
        "agent",
        "hold",
        "mode",
        "problem",
    ];
    output.print_result(&reports, || format_table(header, rows))
}
