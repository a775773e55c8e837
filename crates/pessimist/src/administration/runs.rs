//! `pessimist runs` and `pessimist schedule`.

mod comparison;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow};
use pessimist_ledger::{RefusalReason, Round, RoundTiming, Run, Schedule, SiteStatus, is_fleet_check};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{ClusterStatus, PageQuery, RunParameters, ScheduleRequest};
use pessimist_protocol::{Client, ClientError};
use pessimist_report::{fetch_rounds, format_score};
use pessimist_task::Task;
use pessimist_types::SiteId;
use serde_json::json;

use self::comparison::{Comparison, fetch_settings};
use super::changes::{fetch_changes_since, format_change};
use super::tasks::{add_task_name, select_revision};
use super::values::parse_duration;
use crate::DEFAULT_ROUND_COUNT;
use crate::output::{Output, format_option, format_reason, format_table, format_time, format_variant};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a run now
    Start {
        #[command(flatten)]
        parameters: ParameterArguments,
        /// Stop after this long and release the best version so far
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        finish_within: Option<Duration>,
        /// Try the settings: start from the release, release nothing, and leave the production runs' policy alone
        #[arg(long, value_name = "NAME")]
        experiment: Option<String>,
        /// Wait for the end of the run, and fail unless it produced a usable policy
        #[arg(long)]
        wait: bool,
    },
    /// Cancel a run without releasing anything
    Cancel {
        /// [default: the active run]
        run: Option<u64>,
    },
    /// Show a run and its rounds
    Show {
        /// [default: the last run]
        run: Option<u64>,
    },
    /// Wait for the end of a run, which may not have started yet, and fail unless it produced a usable policy
    Wait {
        /// [default: the active run, or else the next one]
        run: Option<u64>,
    },
    /// List the runs, newest first
    List {
        /// How many to list, up to 1000
        #[arg(long, default_value_t = 20)]
        limit: usize,
    },
}

#[derive(clap::Subcommand)]
pub enum ScheduleCommand {
    /// Start a run every day
    Set {
        /// Local time, HH:MM
        start_time: String,
        /// An IANA name, such as Europe/Helsinki
        #[arg(long)]
        time_zone: String,
        /// Stop at this local time and release the best version so far
        #[arg(long, value_name = "HH:MM")]
        finish_by: Option<String>,
        #[command(flatten)]
        parameters: ParameterArguments,
    },
    /// Show the schedule and its next start
    Show,
    /// Start no more scheduled runs
    Clear,
}

#[derive(clap::Args)]
pub struct ParameterArguments {
    /// The number of rounds, refused ones included
    #[arg(long, default_value_t = DEFAULT_ROUND_COUNT)]
    rounds: u32,
    /// Use the task's proposed revision instead of the active one
    #[arg(long)]
    proposed: bool,
    /// Learner settings as a JSON object; see docs/method.md
    #[arg(long, value_name = "JSON")]
    settings: Option<String>,
    /// Refuse a round that has no quorum after this long [default: 15m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    quorum_timeout: Option<Duration>,
    /// Wait at most this long after the quorum for slower sites [default: 2m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    straggler_cap: Option<Duration>,
    /// Wait this long after the quorum for any live site, within the straggler cap [default: 30ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    min_grace: Option<Duration>,
    /// A site stops training after this long and uploads what it has [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    training_timeout: Option<Duration>,
}

impl ParameterArguments {
    /// Also returns the client for the run's task. A file in `--task` selects the task of its name, or else the first.
    async fn load_parameters(self, client: &Client) -> anyhow::Result<(Client, RunParameters)> {
        let read_file = |path: &Path| {
            pessimist_task::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let mut timing = RoundTiming::default();
        for (field, value) in [
            (&mut timing.quorum_timeout_ms, self.quorum_timeout),
            (&mut timing.straggler_cap_ms, self.straggler_cap),
            (&mut timing.min_grace_ms, self.min_grace),
            (&mut timing.training_timeout_ms, self.training_timeout),
        ] {
            *field = value.map_or(*field, |duration| duration.as_millis() as u64);
        }
        let task_file = client.get_selected_task().map(Path::new).filter(|path| path.exists() && !path.is_dir());
        let task_text = task_file.map(read_file).transpose()?;
        let client = match &task_text {
            Some(text) => {
                let (client, name) = (client.select_task(None), Task::parse_toml(text).ok().map(|task| task.name));
                let tasks = client.get_status().await?.tasks;
                client.select_task(name.as_deref().filter(|name| tasks.iter().any(|task| task.name == *name)))
            }
            None => client.clone(),
        };
        let task = match self.proposed || client.get_selected_task().is_some() {
            true => select_revision(&client, self.proposed).await?.1,
            false => None,
        };
        Ok((
            client,
            RunParameters { task, task_text, learner_settings: self.settings, round_count: self.rounds, timing },
        ))
    }
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Start { parameters, finish_within, experiment, wait } => {
            let finish_by_ms = finish_within.map(|duration| get_now_ms() + duration.as_millis() as u64);
            let (ref client, parameters) = parameters.load_parameters(client).await?;
            let run = client.start_run_or_experiment(parameters, finish_by_ms, experiment).await?;
            if wait { wait_for_run(client, run.run, output).await } else { print_run(client, run, output).await }
        }
        Command::Cancel { run } => {
            let run = run.or(client.get_status().await?.state.active_run).context("no run is active")?;
            print_run(client, client.cancel_run(run).await?, output).await
        }
        Command::Show { run: Some(run) } => print_run(client, client.get_run(run).await?, output).await,
        Command::Show { run: None } => {
            print_run(client, client.get_status().await?.run.context("no run has started yet")?, output).await
        }
        Command::Wait { run } => {
            let state = client.get_status().await?.state;
            // A restore can skip the numbers of lost runs.
            let find_next_run = |status: ClusterStatus| Some(status.run?.run).filter(|&run| run > state.last_run);
            let run = match run.or(state.active_run) {
                Some(run) => run,
                None => wait_for_status_value(client, find_next_run).await?,
            };
            wait_for_run(client, run, output).await
        }
        Command::List { limit } => {
            let runs = client.list_runs(PageQuery { from: None, limit: Some(limit) }).await?;
            output.print_result(&runs, || format_runs(&runs))
        }
    }
}

pub async fn run_schedule_command(command: ScheduleCommand, client: &Client, output: Output) -> anyhow::Result<()> {
    let (mut client, mut notice) = (client.clone(), String::new());
    let schedule = match command {
        ScheduleCommand::Set { start_time, time_zone, finish_by, parameters } => {
            let (task_client, parameters) = parameters.load_parameters(&client).await?;
            client = task_client;
            let previous_bundle = client.list_tasks().await?.active.map(|active| active.bundle);
            let request = ScheduleRequest { start_time, finish_by_time: finish_by, time_zone, parameters };
            let schedule = client.set_schedule(&request).await?;
            if let Some(bundle) = schedule.spec.bundle.filter(|bundle| Some(*bundle) != previous_bundle) {
                notice = format!(
                    "\nThe task's revision {bundle:.12} is now active for all later runs; `pessimist tasks show` lists \
                     the sites that are ready for it."
                );
                // The revision can rename the first task.
                client = client.select_task(Some(&Task::parse_toml(&schedule.spec.task_text)?.name));
            }
            Some(schedule)
        }
        ScheduleCommand::Show => client.get_status().await?.schedule,
        ScheduleCommand::Clear => client.clear_schedule().await.map(|()| None)?,
    };
    let (status, next_start_ms) = (client.get_status().await?, schedule.as_ref().and_then(find_next_start_ms));
    output.print_result(&json!({"schedule": schedule, "next_start_ms": next_start_ms}), || {
        add_task_name(&status, &(describe_schedule(schedule.as_ref()) + &notice))
    })
}

fn find_next_start_ms(schedule: &Schedule) -> Option<u64> {
    schedule.find_next_start(get_now_ms()).ok().map(|start| start.start_at_ms)
}

pub fn describe_schedule(schedule: Option<&Schedule>) -> String {
    let Some(schedule) = schedule else { return "No run is scheduled.".into() };
    if let Err(error) = schedule.validate_fields() {
        return format!("The schedule starts no run: {error}.");
    }
    // A stored schedule keeps research settings, so the administrator must be able to see them.
    let settings = match schedule.spec.learner_settings.trim() {
        "{}" => String::new(),
        overrides => format!(", with the settings {overrides}"),
    };
    format!(
        "{} rounds run daily from {}{} in {}{settings}. The next start is {}.",
        schedule.spec.round_count,
        schedule.start_time,
        schedule.finish_by_time.as_ref().map_or_else(String::new, |time| format!(" to at most {time}")),
        schedule.time_zone,
        format_option(find_next_start_ms(schedule).map(format_time)),
    )
}

async fn wait_for_status_value(
    client: &Client,
    find_value: impl Fn(ClusterStatus) -> Option<u64>,
) -> anyhow::Result<u64> {
    let mut applied_index = 0;
    loop {
        match client.wait_for_status(applied_index, Duration::from_secs(5)).await {
            Ok(status) => {
                applied_index = status.applied_index;
                if let Some(value) = find_value(status) {
                    return Ok(value);
                }
            }
            // The run outlasts an outage of the cluster, so the wait does too.
            Err(error @ ClientError::Unavailable(_)) => tracing::warn!("{error}"),
            Err(error) => return Err(error.into()),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

async fn wait_for_run(client: &Client, number: u64, output: Output) -> anyhow::Result<()> {
    let find_ended_run =
        |ClusterStatus { state, .. }| (state.last_run >= number && state.active_run != Some(number)).then_some(number);
    let run = client.get_run(wait_for_status_value(client, find_ended_run).await?).await?;
    let failure = run.describe_failure();
    print_run(client, run, output).await?;
    failure.map_or(Ok(()), |failure| Err(anyhow!(failure)))
}

async fn print_run(client: &Client, run: Run, output: Output) -> anyhow::Result<()> {
    let (status, rounds) = (client.get_status().await?, fetch_rounds(client, &run).await?);
    let mut changes = fetch_changes_since(client, run.started_at_ms).await?;
    changes.retain(|change| change.run == Some(run.run));
    let (settings, comparison) =
        (fetch_settings(client, run.run).await?, Comparison::fetch_for_run(client, &run).await?);
    let unmerged_sites = list_unmerged_sites(client, &status, &run, &rounds).await?;
    let rows = rounds.iter().map(|round| {
        let duration_ms = round.closed_at_ms.map(|closed_at_ms| closed_at_ms.saturating_sub(round.opened_at_ms));
        [
            round.round.to_string(),
            format_variant(round.status),
            format!("{}/{}", round.reported_count, round.active_site_count),
            format_option(duration_ms.map(|duration_ms| format!("{:.1}", duration_ms as f64 / 1000.0))),
            format_option(round.candidate_score.map(format_score)),
            format_option(round.version),
            format_round_reason(round),
        ]
    });
    let header = ["round", "status", "sites", "seconds", "score", "version", "reason"];
    let result = json!({"run": run, "rounds": rounds, "changes": changes, "settings": settings, "comparison": comparison, "unmerged_sites": unmerged_sites});
    output.print_result(&result, || {
        let table = if rounds.is_empty() { String::new() } else { format_table(header, rows) };
        let changes: String = changes.iter().rev().map(format_change).collect();
        let summary = format_runs(std::slice::from_ref(&run));
        let comparison = comparison.as_ref().map(ToString::to_string).unwrap_or_default();
        let unmerged = match unmerged_sites.as_deref() {
            None | Some([]) => String::new(),
            Some(sites) => format!("Not merged: {}\n", sites.iter().map(SiteId::as_str).collect::<Vec<_>>().join(", ")),
        };
        let is_fleet = run.baselines.as_ref().is_some_and(|baselines| is_fleet_check(&baselines.check_id));
        let note =
            "Each round of the fleet check has its own scale. BEST SCORE is the selected version's in the last.\n";
        let (table, outcome) = (table + if is_fleet { note } else { "" }, run.describe_outcome());
        add_task_name(
            &status,
            &format!("{summary}\n{table}{unmerged}{changes}Settings: {settings}\n{comparison}Outcome: {outcome}."),
        )
    })
}

/// Lists the active sites that no version of `run` has used. A site's record has only its last merge, so this is known
/// only for the last run, once it has ended.
async fn list_unmerged_sites(
    client: &Client,
    status: &ClusterStatus,
    run: &Run,
    rounds: &[Round],
) -> anyhow::Result<Option<Vec<SiteId>>> {
    let first_version = rounds.iter().filter_map(|round| round.version).min();
    if first_version.is_none() || run.finished_at_ms.is_none() || status.state.last_run != run.run {
        return Ok(None);
    }
    let last_round = rounds.iter().map(|round| round.round).max();
    let mut sites: Vec<_> = client.list_sites().await?.into_iter().map(|report| report.site).collect();
    sites.retain(|site| {
        site.status == SiteStatus::Active
            && Some(site.first_round) <= last_round
            && site.statistics.last_merged_version < first_version
    });
    Ok(Some(sites.into_iter().map(|site| site.id).collect()))
}

fn format_round_reason(round: &Round) -> String {
    let reason = format_reason(round.reason, round.detail.as_ref());
    match round.missing_sites.as_ref().filter(|_| round.reason == Some(RefusalReason::NoQuorum)) {
        Some(sites) => {
            format!("{reason}; missing: {}", sites.iter().map(SiteId::as_str).collect::<Vec<_>>().join(", "))
        }
        None => reason,
    }
}

pub fn format_runs(runs: &[Run]) -> String {
    let rows = runs.iter().map(|run| {
        [
            run.get_experiment().map_or(run.run.to_string(), |name| format!("{} (experiment {name})", run.run)),
            format_time(run.started_at_ms),
            format!("{}/{}", run.count_closed_rounds(), run.round_count),
            run.refused_count.to_string(),
            format_option(run.best.map(|best| format_score(best.score))),
            match (run.released_version, run.release_outcome) {
                (None, Some(outcome)) => format!("none ({})", format_variant(outcome)),
                (version, _) => format_option(version),
            },
            format_reason(run.status, run.detail.as_ref()),
        ]
    });
    format_table(["run", "started", "rounds", "refused", "best score", "released version", "status"], rows)
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::RunSpec;
    use pessimist_types::Hash;

    use super::*;

    #[test]
    fn a_schedule_is_described_with_its_learner_settings() {
        for (settings, expected_text) in [
            ("{}", "in UTC. The next start"),
            (r#"{"method":"fedavg"}"#, r#"in UTC, with the settings {"method":"fedavg"}. The next start"#),
        ] {
            let spec = RunSpec {
                task_text: String::new(),
                task_hash: Hash::digest_bytes(b""),
                learner_settings: settings.into(),
                model_signature: String::new(),
                round_count: 30,
                timing: RoundTiming::default(),
                bundle: None,
            };
            let (start_time, time_zone) = ("01:00".into(), "UTC".into());
            let schedule = Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms: 0, spec };
            let text = describe_schedule(Some(&schedule));
            assert!(text.contains(expected_text), "{text}");
        }
    }
}
