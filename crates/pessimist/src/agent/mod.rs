//! Commands that enrol and run a site.

mod policy;

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use pessimist_protocol::pki::{Credentials, EnrolmentToken, SigningRequest, load_or_create_key, store_key};
use pessimist_protocol::{Client, ClientOptions};
use pessimist_site::{RestartRequired, SiteConfig, SiteRevoked, lock_credentials, run_agent};
pub use policy::format_percent_interval;
use serde_json::json;

use crate::operator::run_to_completion;
use crate::output::Output;

/// `EX_NOPERM`. A service manager should not restart the agent after it.
pub const REVOKED_EXIT_STATUS: i32 = 77;
/// Carries `shared_columns`, as JSON, through the agent's own restart. A partly written config can be valid without
/// that key, whose default may share more.
const SHARED_COLUMNS_VARIABLE: &str = "PESSIMIST_RESTART_SHARED_COLUMNS";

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
    Site {
        /// The site's site.toml
        #[arg(long)]
        config: PathBuf,
    },
    /// Show, hold, approve or withdraw the policy at this plant
    Policy(policy::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Enrol { config, token_file, output } => {
            let config = SiteConfig::load_file(&config)?;
            run_to_completion(enrol_site(config, read_token(token_file)?, output))
        }
        Command::Policy(arguments) => policy::run_command(arguments),
        Command::Site { config } => match run_to_completion(run_agent_process(&config)) {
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
    let mut config = SiteConfig::load_file(config_path)?;
    if let (None, Ok(text)) = (&config.shared_columns, std::env::var(SHARED_COLUMNS_VARIABLE)) {
        config.shared_columns = serde_json::from_str(&text).context(SHARED_COLUMNS_VARIABLE)?;
    }
    let shared_columns = serde_json::to_string(&config.shared_columns)?;
    match run_agent(config).await {
        Err(cause) if cause.is::<RestartRequired>() => {
            tracing::warn!("{cause}, so the agent restarts");
            wait_for_valid_config(config_path).await;
            let mut arguments = std::env::args_os();
            let program = arguments.next().context("the command line is empty")?;
            let error = std::process::Command::new(&program)
                .args(arguments)
                .env(SHARED_COLUMNS_VARIABLE, shared_columns)
                .exec();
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

async fn enrol_site(config: SiteConfig, token: EnrolmentToken, output: Output) -> anyhow::Result<()> {
    let directory = &config.credentials_directory;
    let site = token.get_certificate_info()?.identity.name;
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
    // presents it again, and apart, so that a refused token leaves working credentials intact.
    let pending_directory = directory.join("pending");
    let key_pem = load_or_create_key(&pending_directory)?;
    let signing_request = SigningRequest::create_pem(&key_pem)?;
    let options = ClientOptions { proxy: config.proxy.clone(), ..ClientOptions::default() };
    let lock = lock_credentials(directory)?;
    let certificate = Client::new(token_credentials, options)?.enrol_site(signing_request).await?;
    store_key(directory, &key_pem)?;
    let credentials =
        Credentials::create_in_directory(directory, &token.authority_pem, &certificate, &token.replica_addresses)?;
    std::fs::remove_dir_all(pending_directory)?;
    drop(lock);
    if let Err(error) = pessimist_site::announce_history(&config).await {
        eprintln!("warning: cannot announce this site's history, so start its agent before the next run: {error:#}");
    }
    let expires_at = credentials.get_certificate_info().not_after;
    output.print_result(&json!({"site": site, "expires_at_ms": expires_at.as_millisecond()}), || {
        format!("Enrolled site {site}. Its agent renews the certificate, which is valid until {expires_at}.")
    })
}
