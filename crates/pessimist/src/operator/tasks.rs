//! `pessimist tasks`.

mod readiness;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use pessimist_check::TaskBundle;
use pessimist_ledger::TaskRevision;
use pessimist_protocol::Client;
use pessimist_protocol::pki::Authority;
use pessimist_protocol::wire::TaskList;
use serde_json::json;

use self::readiness::{TaskReport, wait_for_checks};
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a task with its reference files in the ledger, and have the agents check it
    Propose {
        /// The task file, or the directory with task.toml
        path: PathBuf,
        /// The authority's directory, which a new reference command needs [default: `authority` beside the credentials]
        #[arg(long, value_name = "DIRECTORY")]
        authority: Option<PathBuf>,
    },
    /// Show the active and the proposed tasks, the sites that are ready for each, and what the others lack
    Show,
    /// Make a task the default of runs and of the schedule
    Activate {
        /// [default: the only proposed task, or else the active one]
        name: Option<String>,
        /// Do not wait for the agents' checks, and activate it although too few sites for a round are ready
        #[arg(long)]
        force: bool,
    },
    /// Remove a proposal
    Discard { name: String },
    /// Write a task's files into a new directory
    Export {
        directory: PathBuf,
        /// A proposed task [default: the active one]
        #[arg(long, value_name = "NAME")]
        task: Option<String>,
    },
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Propose { path, authority } => {
            let bundle = TaskBundle::from_path(&path)?;
            let default_directory =
                client.get_credentials().get_directory().map(|directory| directory.join("../authority"));
            let authority = match authority {
                Some(directory) => Some(Authority::load_directory(&directory)?),
                None => default_directory.and_then(|directory| Authority::load_directory(&directory).ok()),
            };
            client.propose_task(bundle.to_archive(), authority.as_ref()).await?;
        }
        Command::Show => {}
        Command::Activate { name, force } => {
            let tasks = client.list_tasks().await?;
            let active = tasks.active.clone();
            let revision = select_task(tasks, name.as_deref())?;
            // Without an active task no run could start anyway.
            if !force && active.is_some_and(|active| active != revision) {
                wait_for_checks(client, &revision).await?.require_quorum()?;
            }
            client.activate_task(revision.bundle).await?;
        }
        Command::Discard { name } => {
            let proposal = client.list_tasks().await?.proposed.into_iter().find(|task| task.name == name);
            client
                .discard_task(proposal.with_context(|| format!("no task named {name:?} is proposed"))?.bundle)
                .await?;
        }
        Command::Export { directory, task } => {
            let mut tasks = client.list_tasks().await?;
            tasks.proposed.retain(|_| task.is_some());
            let revision = select_task(tasks, task.as_deref())?;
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

/// A proposal takes precedence over the active revision with the same name.
fn select_task(TaskList { active, proposed, .. }: TaskList, name: Option<&str>) -> anyhow::Result<TaskRevision> {
    ensure!(name.is_some() || proposed.len() < 2, "{} tasks are proposed; name one", proposed.len());
    let revision = proposed.into_iter().chain(active).find(|task| name.is_none_or(|name| task.name == name));
    revision.with_context(|| match name {
        Some(name) => format!("no task is named {name:?}; `pessimist tasks show` lists the tasks"),
        None => "the cluster has no task; run `pessimist tasks propose`".into(),
    })
}
