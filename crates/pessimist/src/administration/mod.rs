//! Commands that set up and operate a cluster.

mod archive;
mod audit;
mod changes;
mod keys;
mod members;
mod nodes;
mod pending_recovery;
mod recover;
mod released_scores;
mod releases;
mod runs;
mod setup;
mod sites;
mod staging;
mod status;
mod tasks;
pub mod values;
mod versions;
mod webhook;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use pessimist_ledger::add_task_to_hints;
use pessimist_protocol::Client;
use pessimist_protocol::pki::Credentials;

use crate::output::Output;

/// How long a call is retried: long enough for an election, and short enough for a person at a terminal.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or rotate a cluster's certificate authority, and create the directories of its nodes and operators
    Cluster(setup::Arguments),
    /// Show whether the last run worked, whether the policy improved, and which sites need attention
    Status(Session),
    /// List, add and remove replicas and workers
    Nodes(Group<nodes::Command>),
    /// Attach or detach the archive, which survives the loss of every replica
    Archive(Group<archive::Command>),
    /// Set the URL that is told of a failed run, a rollback and a stale archive
    Webhook(Group<webhook::Command>),
    /// Revoke the key of an operator, a viewer, a monitor or a node
    Keys(Group<keys::Command>),
    /// Invite, list, tag, suspend, resume and revoke sites
    Sites(Group<sites::Command>),
    /// List, propose, check and activate tasks
    Tasks(Group<tasks::Command>),
    /// Start, cancel and inspect runs
    Runs(Group<runs::Command>),
    /// Set the time of the nightly run
    Schedule(Group<runs::ScheduleCommand>),
    /// List, inspect and export versions
    Versions(Group<versions::Command>),
    /// List the uploads of a site or a round with their outcomes
    Uploads(versions::UploadsArguments),
    /// Choose the version that plants use: list, stage, hold, create and roll back releases
    Releases(Group<releases::Command>),
    /// List which operator changed what, newest first
    Changes(changes::Arguments),
    /// Verify the manifest chain, the hashes and the upload lists, or a site's own receipts
    Audit(audit::Arguments),
    /// Recover a cluster that has lost a majority of its disks, or rehearse that
    Recover(recover::Arguments),
}

#[derive(clap::Args)]
pub struct Group<C: clap::Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    session: Session,
}

#[derive(clap::Args)]
pub struct Session {
    #[command(flatten)]
    connection: Connection,
    /// The task's name. `runs start` and `schedule set` also take a file that replaces its task.toml [default: the first task]
    #[arg(long, global = true, value_name = "NAME")]
    task: Option<String>,
    #[command(flatten)]
    output: Output,
}

/// How an operator's command reaches the cluster.
#[derive(clap::Args)]
pub struct Connection {
    /// The operator's credentials directory
    #[arg(
        long,
        global = true,
        value_name = "DIRECTORY",
        env = "PESSIMIST_CREDENTIALS",
        default_value = "cluster/operator"
    )]
    credentials: PathBuf,
    #[command(flatten)]
    proxy: ProxyOption,
}

#[derive(clap::Args)]
struct ProxyOption {
    /// A proxy that supports CONNECT, as http://[user:password@]host:port
    #[arg(long, global = true, value_name = "URL", env = "PESSIMIST_PROXY", hide_env_values = true)]
    proxy: Option<String>,
}

impl ProxyOption {
    fn get_url(&self) -> Option<&str> {
        self.proxy.as_deref()
    }
}

impl Connection {
    /// Also renews the operator's certificate whenever that is due, for as long as the command runs.
    pub async fn create_client(&self) -> anyhow::Result<Client> {
        let credentials = Credentials::load_directory(&self.select_credentials().await)
            .context("no operator credentials; set --credentials or PESSIMIST_CREDENTIALS")?;
        let client = Client::new(credentials, members::create_client_options(self.proxy.get_url()))?;
        renew_certificate(&client).await;
        let renewing_client = client.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_CHECK_INTERVAL).await;
                renew_certificate(&renewing_client).await;
            }
        });
        Ok(client)
    }

    async fn select_credentials(&self) -> PathBuf {
        let absolute = std::path::absolute(&self.credentials).unwrap_or_default();
        if let Some(path) = absolute.parent().filter(|_| absolute.ends_with("operator"))
            && let Some(kept_path) = pending_recovery::find_earlier_cluster(path, self.proxy.get_url()).await
        {
            tracing::warn!("{}", pending_recovery::describe_earlier_cluster(path));
            return kept_path.join("operator");
        }
        self.credentials.clone()
    }
}

async fn renew_certificate(client: &Client) {
    if let Err(error) = client.renew_certificate_if_due().await {
        tracing::warn!("cannot renew the operator's certificate: {error}");
    }
}

impl Session {
    async fn create_client(&self) -> anyhow::Result<Client> {
        Ok(self.connection.create_client().await?.select_task(self.task.as_deref()))
    }

    fn run_with_client(self, run: impl AsyncFnOnce(&Client, Output) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let result = run_to_completion(async { run(&self.create_client().await?, self.output).await });
        match self.task.filter(|task| !Path::new(task).is_file()) {
            Some(name) => result.map_err(|error| anyhow::Error::msg(add_task_to_hints(&format!("{error:#}"), &name))),
            None => result,
        }
    }
}

impl<C: clap::Subcommand> Group<C> {
    fn run_subcommand(self, run: impl AsyncFnOnce(C, &Client, Output) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.session.run_with_client(async |client, output| run(self.command, client, output).await)
    }
}

/// Runs `future` on a single-threaded runtime.
pub fn run_to_completion<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Recover(arguments) => recover::run_command(arguments),
        Command::Cluster(arguments) => setup::run_command(arguments),
        Command::Status(session) => session.run_with_client(status::print_status),
        Command::Nodes(group) => group.run_subcommand(nodes::run_command),
        Command::Archive(group) => group.run_subcommand(archive::run_command),
        Command::Webhook(group) => group.run_subcommand(webhook::run_command),
        Command::Keys(group) => group.run_subcommand(keys::run_command),
        Command::Sites(group) => group.run_subcommand(sites::run_command),
        Command::Tasks(group) => group.run_subcommand(tasks::run_command),
        Command::Runs(group) => group.run_subcommand(runs::run_command),
        Command::Schedule(group) => group.run_subcommand(runs::run_schedule_command),
        Command::Versions(group) => group.run_subcommand(versions::run_command),
        Command::Uploads(arguments) => versions::list_uploads(arguments),
        Command::Releases(group) => group.run_subcommand(releases::run_command),
        Command::Changes(arguments) => changes::list_changes(arguments),
        Command::Audit(arguments) => run_to_completion(audit::run_audit(arguments)),
    }
}
