//! The dashboard command.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::{Client, ClientOptions};
use tokio::net::TcpListener;

/// Short, so that the page shows an outage instead of loading.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve a read-only view of the cluster on loopback
    Dashboard {
        /// The operator's credentials directory
        #[arg(long, value_name = "DIR", env = "PESSIMIST_CREDENTIALS")]
        credentials: PathBuf,
        /// 0 selects a free port
        #[arg(long, default_value_t = 7480)]
        port: u16,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(Command::Dashboard { credentials, port }: Command) -> Result<()> {
    let options = ClientOptions { retry_timeout: RETRY_TIMEOUT, ..ClientOptions::default() };
    let client = Client::new(Credentials::load(&credentials)?, options)?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .await
        .with_context(|| format!("cannot listen on port {port}"))?;
    let secret = format!("{:032x}", rand::random::<u128>());
    println!("http://{}/{secret}/", listener.local_addr()?);
    Ok(axum::serve(listener, pessimist_report::create_dashboard_router(client, &secret)).await?)
}
