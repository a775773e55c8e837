//! `pessimist releases`.

use std::time::Duration;

use pessimist_ledger::{HoldReason, StagingPolicy};
use pessimist_protocol::Client;
use pessimist_protocol::wire::{ClusterStatus, PageQuery};
use pessimist_report::fetch_releases;
use pessimist_types::Release;
use serde_json::json;

use super::changes::fetch_changes_since;
use super::staging::describe_staging;
use super::tasks::add_task_name;
use super::values::parse_duration;
use crate::output::{Output, format_option, format_table, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the releases, newest first
    List {
        /// How many to list, up to 1000
        #[arg(long, default_value_t = 20)]
        limit: usize,
    },
    /// Send each later release to pilot sites first
    Configure {
        /// The sites with this tag are the pilots
        #[arg(long, value_name = "TAG", required_unless_present = "off")]
        first: Option<String>,
        /// For how long the pilots must have run it in control mode
        #[arg(long, value_name = "DURATION", default_value = "3d", value_parser = parse_duration)]
        promote_after: Duration,
        /// Send each later release to all sites at once
        #[arg(long, conflicts_with_all = ["first", "promote_after"])]
        off: bool,
    },
    /// Release the pilots' candidate to all sites now
    Promote,
    /// Keep the current release: runs continue, but release nothing
    Hold,
    /// End a hold: the next run releases its best version
    Resume,
    /// Release a trained version, even during a hold
    Create { version: u64 },
    /// Undo the last release or withdrawal, and hold releases
    Rollback,
    /// Return all plants to their own controllers, and hold releases
    Withdraw,
}

#[derive(serde::Serialize)]
struct ListedRelease<'a> {
    #[serde(flatten)]
    release: Release,
    operator: Option<&'a str>,
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    match command {
        Command::List { limit } => {
            let releases = fetch_releases(client, PageQuery { from: None, limit: Some(limit) }).await?;
            let changes = fetch_changes_since(client, releases.last().map_or(0, |last| last.released_at_ms)).await?;
            let add_administrator = |release: Release| {
                let change = changes.iter().find(|change| change.release == Some(release.release));
                ListedRelease { release, operator: change.map(|change| change.operator.as_str()) }
            };
            let releases: Vec<_> = releases.into_iter().map(add_administrator).collect();
            let rows = releases.iter().map(|ListedRelease { release, operator }| {
                let time = format_time(release.released_at_ms);
                [
                    release.release.to_string(),
                    format_option(release.get_named_version()),
                    time,
                    describe_origin(release) + if release.is_staged { ", to the pilots" } else { "" },
                    format_option(*operator),
                ]
            });
            return output
                .print_result(&releases, || format_table(["release", "version", "time", "origin", "operator"], rows));
        }
        Command::Configure { first, promote_after, .. } => {
            let policy =
                first.map(|pilot_tag| StagingPolicy { pilot_tag, promote_after_seconds: promote_after.as_secs() });
            client.set_staging_policy(policy.as_ref()).await?
        }
        Command::Promote => _ = client.promote_candidate().await?,
        Command::Hold => client.set_release_hold(true).await?,
        Command::Resume => client.set_release_hold(false).await?,
        Command::Create { version } => _ = client.release_version(version).await?,
        Command::Rollback => _ = client.roll_back_release().await?,
        Command::Withdraw => _ = client.withdraw_release().await?,
    }
    let status = client.get_status().await?;
    let result = json!({"release": status.release, "held": status.state.release_held, "candidate": status.candidate, "staging_policy": status.staging_policy});
    output.print_result(&result, || add_task_name(&status, &describe_release(&status)))
}

fn describe_origin(release: &Release) -> String {
    match (release.is_withdrawal, release.restored_release, release.run) {
        (true, ..) => "withdrawal".into(),
        (_, Some(target), _) => format!("rollback to release {target}"),
        (.., Some(run)) => format!("run {run}"),
        _ => "operator".into(),
    }
}

pub fn describe_release(status: &ClusterStatus) -> String {
    let release = status.release.map_or("Nothing is released.".to_owned(), |release| {
        if status.is_release_undone(release.release) {
            return format!("Release {} was withdrawn or rolled back after the backup.", release.release);
        }
        let time = format_time(release.released_at_ms);
        format!("Release {} is version {}, since {time}.", release.release, release.version)
    });
    let unrecorded_release = status.find_unrecorded_release();
    let prefix = unrecorded_release.map_or_else(String::new, |number| {
        format!("Sites report release {number}, which is later than the backup; `pessimist sites list` shows each plant's.\nAs far as restored: ")
    });
    let cause = match status.state.hold_reason {
        Some(HoldReason::Withdrawal) if status.release.is_none() && unrecorded_release.is_none() => {
            " The plants were told to use their own controllers."
        }
        Some(HoldReason::Restore) => {
            " The cluster was restored. Check that it lacks no later release, hold, suspension or revocation: \
             `pessimist sites list` shows each site's status and release."
        }
        _ => "",
    };
    prefix
        + &release
        + cause
        + &describe_staging(status).map(|text| format!(" {text}")).unwrap_or_default()
        + if status.state.release_held { " Releases are held until `pessimist releases resume`." } else { "" }
}
