//! Commands that enrol and run a site.

mod policy;

use std::io::IsTerminal;
use std::num::NonZeroU16;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use pessimist_agent::{
    RestartRequired, SiteRevoked, create_client, host_sites, lock_credentials, open_policy_store, run_agent_from_file,
};
use pessimist_protocol::pki::{Credentials, EnrolmentToken, SigningRequest, load_or_create_key, store_key};
use pessimist_protocol::{Client, ClientOptions};
use pessimist_site_store::{
    SiteConfig, list_task_columns, record_checked_columns, upgrade_shared_columns, write_shared_columns,
};
use pessimist_task::Task;
use pessimist_types::Hash;
use serde_json::json;

use crate::administration::run_to_completion;
use crate::log_writer::SITE_LOG_DIRECTORY;
use crate::output::Output;

/// `EX_NOPERM`. A service manager should not restart the agent after it.
pub const REVOKED_EXIT_STATUS: i32 = 77;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Exchange a one-time token for this site's certificate; the private key stays on this machine
    Enrol {
        /// The site's site.toml
        #[arg(long)]
        config: PathBuf,
        /// A file that holds the token [default: standard input]
        #[arg(long)]
        token_file: Option<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
    /// Run a site's agent: train in every round and derive the plant's policy from each release
    Site(SiteArguments),
    /// Show, hold, approve or withdraw the policy at this plant
    Policy(policy::Arguments),
}

#[derive(clap::Args)]
pub struct SiteArguments {
    /// The site's site.toml. With several, this process hosts all of their sites
    #[arg(long = "config", value_name = "CONFIG", required = true, num_args = 1..)]
    config_paths: Vec<PathBuf>,
    /// How many of several sites import or train at the same time [default: the number of cores]
    #[arg(long = "jobs", value_name = "COUNT")]
    job_count: Option<NonZeroU16>,
    /// Append the log of each of several sites to DIR/NAME.log, for the config NAME/site.toml or NAME.toml
    #[arg(long, value_name = "DIR")]
    log_directory: Option<PathBuf>,
}

fn run_sites(arguments: SiteArguments) -> anyhow::Result<()> {
    if let [config_path] = &arguments.config_paths[..] {
        return run_to_completion(run_agent_process(config_path));
    }
    if let Some(directory) = arguments.log_directory {
        std::fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        SITE_LOG_DIRECTORY.get_or_init(|| directory);
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    host_sites(&arguments.config_paths, arguments.job_count.map_or(core_count, |count| count.get().into()))
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Enrol { config, token_file, output } => {
            run_to_completion(enrol_site(&config, SiteConfig::load_file(&config)?, read_token(token_file)?, output))
        }
        Command::Policy(arguments) => policy::run_command(arguments),
        Command::Site(arguments) => match run_sites(arguments) {
            Err(error) if error.is::<SiteRevoked>() => {
                eprintln!("error: {error}");
                std::process::exit(REVOKED_EXIT_STATUS)
            }
            result => result,
        },
    }
}

/// Replaces the process if the agent must start again, so that it needs no service manager for that.
async fn run_agent_process(config_path: &Path) -> anyhow::Result<()> {
    match run_agent_from_file(config_path).await {
        Err(cause) if cause.is::<RestartRequired>() => {
            tracing::warn!("{cause}, so the agent restarts");
            wait_for_valid_config(config_path).await;
            let mut arguments = std::env::args_os();
            let program = arguments.next().context("the command line is empty")?;
            let error = std::process::Command::new(&program).args(arguments).exec();
            Err(error).with_context(|| format!("{cause}, but {} cannot be executed again", program.display()))
        }
        result => result,
    }
}

/// The engineer did not choose the time of the restart, and may be editing the file. The new process would exit.
async fn wait_for_valid_config(config_path: &Path) {
    let mut last_message = String::new();
    while let Err(error) = SiteConfig::load_file(config_path) {
        let message = format!("the restart waits for a valid config: {error:#}");
        if message != last_message {
            tracing::error!("{message}");
            last_message = message;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// The token is never an argument, which other users could read in the process list.
fn read_token(path: Option<PathBuf>) -> anyhow::Result<EnrolmentToken> {
    let text = match path {
        Some(path) => {
            pessimist_task::read_text_file(&path).with_context(|| format!("cannot read {}", path.display()))?
        }
        None => {
            if std::io::stdin().is_terminal() {
                eprintln!("Paste the token, then press Enter and Ctrl-D.");
            }
            std::io::read_to_string(std::io::stdin())?
        }
    };
    Ok(EnrolmentToken::decode_text(&text)?)
}

/// Records the costs of the `task.toml` beside the config, or else of the cluster's task, and lists its columns unless
/// the site has a list.
async fn write_first_columns(config_path: &Path, config: &mut SiteConfig) -> anyhow::Result<()> {
    upgrade_shared_columns(config_path, config)?;
    let task_path = config_path.with_file_name("task.toml");
    let task = match (task_path.exists(), &config.shared_columns) {
        (true, _) => Task::load_file(task_path)?,
        (false, None) => Task::parse_toml(&create_client(config)?.get_next_task().await?)?,
        (false, Some(_)) => return Ok(()),
    };
    if config.shared_columns.is_none() {
        let columns = list_task_columns(config, &task)?;
        write_shared_columns(config_path, &columns)?;
        eprintln!("Added shared_columns to {}: {}", config_path.display(), columns.join(", "));
        config.shared_columns = Some(columns);
    }
    record_checked_columns(config, &task)
}

async fn enrol_site(
    config_path: &Path,
    mut config: SiteConfig,
    token: EnrolmentToken,
    output: Output,
) -> anyhow::Result<()> {
    let directory = &config.credentials_directory;
    let site = token.get_certificate_info()?.identity.name;
    let was_enrolled = config.is_enrolled();
    if let Ok(existing) = Credentials::load_directory(directory) {
        let identity = existing.get_identity();
        ensure!(
            identity.name == site,
            "{} holds the credentials of {identity}, but the token is for site {site}",
            directory.display()
        );
    }
    let token_credentials = Credentials::from_token(&token)?;
    if let Some(addresses) = &config.replica_addresses {
        token_credentials.override_replica_addresses(addresses);
    }
    // The key is new, since an old one may have been stolen. It is stored first, so that a retry after a lost reply
    // presents it again, and apart, so that a refused token leaves working credentials intact. It belongs to one
    // token, since a copy of the site also has the key of any earlier attempt.
    let pending_directory = directory.join("pending");
    let token_hash = Hash::digest_bytes(token.encode_text().as_bytes());
    let key_pem = load_or_create_key(&pending_directory.join(format!("{token_hash:.16}")))?;
    let signing_request = SigningRequest::create_pem(&key_pem)?;
    let options = ClientOptions { proxy: config.proxy.clone(), ..ClientOptions::default() };
    let lock = lock_credentials(directory)?;
    let task_name = Task::load_file(config_path.with_file_name("task.toml")).ok().map(|task| task.name);
    let certificate = Client::new(token_credentials, options)?.enrol_site(signing_request, task_name).await?;
    store_key(directory, &key_pem)?;
    let credentials =
        Credentials::create_in_directory(directory, &token.authority_pem, &certificate, &token.replica_addresses)?;
    std::fs::remove_dir_all(pending_directory)?;
    drop(lock);
    // A site that enrols again after losing its state must still confirm that loss.
    if !was_enrolled && let Err(error) = open_policy_store(&config).initialize_site() {
        eprintln!("warning: cannot create the site's state file: {error:#}");
    }
    if let Err(error) = write_first_columns(config_path, &mut config).await {
        match config.shared_columns {
            None => eprintln!("warning: the site shares no column until site.toml has shared_columns: {error:#}"),
            Some(_) => eprintln!("warning: cannot record the task's cost columns: {error:#}"),
        }
    }
    let expires_at = credentials.get_certificate_info().not_after;
    output.print_result(&json!({"site": site, "expires_at_ms": expires_at.as_millisecond()}), || {
        format!("Enrolled site {site}. Its agent renews the certificate, which is valid until {expires_at}.")
    })
}
