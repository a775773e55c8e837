//! `pessimist tasks`.

mod readiness;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use pessimist_ledger::{Run, RunStatus, TaskRevision, add_task_to_hints};
use pessimist_protocol::Client;
use pessimist_protocol::pki::Authority;
use pessimist_protocol::wire::{ClusterStatus, TaskList, TaskSummary};
use pessimist_reference_check::TaskBundle;
use serde_json::json;

use self::readiness::{TaskReport, wait_for_checks};
use crate::output::{Output, format_option, format_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the tasks with their sites, last runs and releases
    List,
    /// Store a task with its reference files in the ledger, and have its agents check it; a new name adds a task
    Propose {
        /// The task file, or the directory with task.toml
        path: PathBuf,
        /// The authority's directory, which a new reference command needs [default: `authority` beside the credentials]
        #[arg(long, value_name = "DIRECTORY")]
        authority: Option<PathBuf>,
    },
    /// Show a task's active and proposed revision, the sites that are ready for each, and what the others lack
    Show,
    /// Make a proposal the default of its task's runs and schedule
    Activate {
        /// [default: the task in --task, or else the only one with a proposal, or else the first]
        name: Option<String>,
        /// Do not wait for the agents' checks, and activate it although too few sites for a round are ready
        #[arg(long)]
        force: bool,
    },
    /// Remove a proposal
    Discard { name: String },
    /// Remove a further task that has had no run and no enrolled site
    Remove { name: String },
    /// Write a task's files into a new directory
    Export {
        directory: PathBuf,
        /// Write the proposed revision instead of the active one
        #[arg(long)]
        proposed: bool,
    },
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    let mut client = client.clone();
    match command {
        Command::List => return print_tasks(&client, output).await,
        Command::Remove { name } => {
            let client = client.select_task(None);
            let has_task = client.get_status().await?.tasks.iter().any(|task| task.name == name);
            ensure!(has_task, "no task is named {name:?}; `pessimist tasks list` lists the tasks");
            client.remove_task(&name).await?;
            return print_tasks(&client, output).await;
        }
        Command::Propose { path, authority } => {
            let bundle = TaskBundle::from_path(&path)?;
            let default_directory =
                client.get_credentials().get_directory().map(|directory| directory.join("../authority"));
            let authority = match authority {
                Some(directory) => Some(Authority::load_directory(&directory)?),
                None => default_directory.and_then(|directory| Authority::load_directory(&directory).ok()),
            };
            let revision = client.propose_task(bundle.to_archive(), authority.as_ref()).await?;
            client = client.select_task(Some(&revision.name));
        }
        Command::Show => {}
        Command::Activate { name, force } => {
            let task_name = match name.as_deref().or(client.get_selected_task()) {
                Some(name) => Some(name.to_owned()),
                None => find_task_to_activate(&client).await?,
            };
            client = client.select_task(task_name.as_deref());
            let tasks = client.list_tasks().await?;
            let active = tasks.active.clone();
            let revision = select_task(tasks, name.as_deref())?;
            // Without an active task no run could start anyway.
            if !force && active.is_some_and(|active| active != revision) {
                wait_for_checks(&client, &revision).await?.require_quorum()?;
            }
            client.activate_task(revision.bundle).await?;
            client = client.select_task(Some(&revision.name));
        }
        Command::Discard { name } => {
            client = client.select_task(Some(&name));
            // The first task loses a name with its proposal.
            let task_name = client.get_status().await?.task_name;
            let proposal = client.list_tasks().await?.proposed.into_iter().find(|task| task.name == name);
            client
                .discard_task(proposal.with_context(|| format!("no task named {name:?} is proposed"))?.bundle)
                .await?;
            client = client.select_task(Some(&task_name));
        }
        Command::Export { directory, proposed } => {
            let revision = select_revision(&client, proposed).await?.0;
            let bundle = TaskBundle::from_archive(&client.download_task(revision.bundle).await?.into())?;
            ensure!(
                !directory.read_dir().is_ok_and(|mut entries| entries.next().is_some()),
                "{} is not empty",
                directory.display()
            );
            bundle.write_files(&directory)?;
            let result = json!({"directory": directory, "task": revision});
            return output.print_result(&result, || format!("Wrote {}", directory.display()));
        }
    }
    let (TaskList { active, proposed, lost_bundles }, sites) =
        tokio::try_join!(client.list_tasks(), client.list_sites())?;
    let lost_tasks = active.iter().chain(&proposed).filter(|task| lost_bundles.contains(&task.bundle));
    let problems: String = lost_tasks.map(|task| format!("\nProblem: {}.\n", task.describe_lost_files())).collect();
    let active = active.map(|revision| TaskReport::new(revision, &sites));
    let proposed: Vec<_> = proposed.into_iter().map(|revision| TaskReport::new(revision, &sites)).collect();
    output.print_result(&json!({"active": active, "proposed": proposed, "lost_bundles": lost_bundles}), || {
        let active = active.as_ref().map_or("No task is active.\n".into(), |report| report.describe_task("active"));
        proposed.iter().fold(active, |text, report| text + "\n" + &report.describe_task("proposed")) + &problems
    })
}

/// Returns the only further task with a proposal, or `None` for the first task. It fails if several can be meant.
async fn find_task_to_activate(client: &Client) -> anyhow::Result<Option<String>> {
    let (tasks, mut names) = (client.get_status().await?.tasks, Vec::new());
    for (index, task) in tasks.iter().enumerate() {
        // A failed run can advise an activation without a proposal, which accepts a simulator's changed scores.
        let has_failed = index == 0 && task.run.as_ref().is_some_and(|run| run.status == RunStatus::Failed);
        let task_client = client.select_task((index > 0).then_some(task.name.as_str()));
        if has_failed || !task_client.list_tasks().await?.proposed.is_empty() {
            names.push(task.name.clone());
        }
    }
    ensure!(names.len() < 2, "each of the tasks {names:?} has a proposal or a failed run; name one with --task");
    Ok(names.pop().filter(|name| *name != tasks[0].name))
}

async fn print_tasks(client: &Client, output: Output) -> anyhow::Result<()> {
    let tasks = client.get_status().await?.tasks;
    output.print_result(&tasks, || format_tasks(&tasks))
}

pub fn format_tasks(tasks: &[TaskSummary]) -> String {
    let rows = tasks.iter().map(|task| {
        let hold = if task.release_held { " (held)" } else { "" };
        [
            task.name.clone(),
            task.active_site_count.to_string(),
            format_option(task.start_time.as_ref()),
            format_option(task.release.map(|release| release.version)) + hold,
            format_option(task.run.as_ref().map(Run::describe_outcome).map(|text| match tasks.len() {
                1 => text,
                _ => add_task_to_hints(&text, &task.name),
            })),
        ]
    });
    format_table(["task", "active sites", "schedule", "released version", "last run"], rows)
}

/// In a cluster with several tasks, names the one that `text` describes, also in the commands that it advises.
pub fn add_task_name(status: &ClusterStatus, text: &str) -> String {
    match status.tasks.len() {
        ..=1 => text.into(),
        _ => format!("Task {:?}:\n{}", status.task_name, add_task_to_hints(text, &status.task_name)),
    }
}

/// Returns the active revision of the client's task, or else the proposal and its name. A name that only a proposal has
/// selects that one without `is_proposed`.
pub async fn select_revision(client: &Client, is_proposed: bool) -> anyhow::Result<(TaskRevision, Option<String>)> {
    let (mut tasks, name) = (client.list_tasks().await?, client.get_selected_task());
    match tasks.active.take().filter(|active| !is_proposed && name.is_none_or(|name| name == active.name)) {
        Some(active) => Ok((active, None)),
        None => {
            ensure!(
                !is_proposed || !tasks.proposed.is_empty(),
                "the task has no proposal; run `pessimist tasks propose`"
            );
            select_task(tasks, name).map(|proposal| (proposal.clone(), Some(proposal.name)))
        }
    }
}

/// A proposal takes precedence over the active revision with the same name.
fn select_task(TaskList { active, proposed, .. }: TaskList, name: Option<&str>) -> anyhow::Result<TaskRevision> {
    ensure!(name.is_some() || proposed.len() < 2, "{} tasks are proposed; name one", proposed.len());
    let revision = proposed.into_iter().chain(active).find(|task| name.is_none_or(|name| task.name == name));
    revision.with_context(|| match name {
        Some(name) => format!("no task is named {name:?}; `pessimist tasks list` lists the tasks"),
        None => "the cluster has no task; run `pessimist tasks propose`".into(),
    })
}
