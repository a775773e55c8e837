//! `pessimist sites`.

mod invitations;
mod site_list;

use pessimist_ledger::SiteStatus;
use pessimist_protocol::Client;
use pessimist_protocol::wire::{SiteReport, TagRequest};
use pessimist_report::find_site_problem;
use pessimist_types::{Adoption, PlantMode, SiteHealth, SiteId};

use crate::output::{Output, format_option, format_table, format_time, format_variant};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the sites with their participation and problems
    List,
    /// Create one-time enrolment tokens, for new sites or for those that lost their keys
    Invite(invitations::Arguments),
    /// Add or remove tags, such as that of the pilots
    Tag {
        #[command(flatten)]
        sites: site_list::SiteList,
        #[arg(long = "add", value_name = "TAG", value_delimiter = ',', required_unless_present = "removed")]
        added: Vec<String>,
        #[arg(long = "remove", value_name = "TAG", value_delimiter = ',')]
        removed: Vec<String>,
    },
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
        Command::Tag { sites, added, removed } => {
            let request = TagRequest { sites: sites.read_sites()?, added, removed };
            client.tag_sites(&request).await?;
            return output.print_result(&request, || format!("Sites whose tags are updated: {}.", request.sites.len()));
        }
        Command::Suspend { site } => (site, SiteStatus::Suspended),
        Command::Resume { site } => (site, SiteStatus::Active),
        Command::Revoke { site } => (site, SiteStatus::Revoked),
    };
    let site = client.set_site_status(&site, status).await?;
    output.print_result(&site, || format!("Site {} is {}.", site.id, format_variant(site.status)))
}

/// What a site runs, as of its last heartbeat.
#[derive(serde::Serialize)]
pub struct Rollout {
    site: SiteId,
    tags: Vec<String>,
    release: Option<u64>,
    agent_version: Option<String>,
    hold: Option<&'static str>,
    mode: Option<PlantMode>,
    /// Whether that release's policy may act.
    adoption: Option<Adoption>,
}

impl Rollout {
    pub const HEADER: [&str; 7] = ["site", "tags", "release", "agent", "hold", "mode", "adoption"];

    pub fn from_report(SiteReport { site, health, .. }: &SiteReport) -> Self {
        let health = health.as_ref();
        Self {
            site: site.id.clone(),
            tags: site.tags.iter().cloned().collect(),
            release: health.and_then(|health| health.release),
            agent_version: health.map(|health| health.agent_version.clone()),
            hold: health.and_then(SiteHealth::describe_hold),
            mode: health.and_then(|health| health.mode),
            adoption: health.and_then(|health| health.adoption).filter(|_| site.status.receives_releases()),
        }
    }

    pub fn format_row(&self) -> [String; 7] {
        [
            self.site.to_string(),
            format_option((!self.tags.is_empty()).then(|| self.tags.join(","))),
            format_option(self.release),
            format_option(self.agent_version.as_ref()),
            format_option(self.hold),
            format_option(self.mode.map(PlantMode::as_str)),
            format_option(self.adoption.map(format_variant)),
        ]
    }
}

async fn list_sites(client: &Client, output: Output) -> anyhow::Result<()> {
    let (reports, status) = tokio::try_join!(client.list_sites(), client.get_status())?;
    let rows = reports.iter().map(|report| {
        let (statistics, health) = (&report.site.statistics, report.health.as_ref());
        let [_, tags, release, agent, hold, mode, adoption] = Rollout::from_report(report).format_row();
        [
            report.site.id.to_string(),
            format_variant(report.site.status),
            format_option(report.seen_at_ms.map(format_time)),
            format_option(health.and_then(|health| health.transition_count)),
            statistics.merged_count.to_string(),
            (statistics.rejected_count - statistics.unused_count).to_string(),
            format_option(statistics.last_evidence.map(|evidence| format!("{:.3}", evidence.weight))),
            tags,
            release,
            agent,
            hold,
            mode,
            adoption,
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
        "tags",
        "release",
        "agent",
        "hold",
        "mode",
        "adoption",
        "problem",
    ];
    output.print_result(&reports, || format_table(header, rows))
}
