//! The dashboard command.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use tokio::net::TcpListener;

use crate::operator::{Connection, run_to_completion};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve a read-only view of the cluster on loopback, and print its URL
    Dashboard {
        #[command(flatten)]
        connection: Connection,
        /// 0 selects a free port
        #[arg(long, default_value_t = 7480)]
        port: u16,
    },
}

pub fn run_command(Command::Dashboard { connection, port }: Command) -> Result<()> {
    run_to_completion(async {
        let client = connection.create_client().await?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        let secret = format!("{:032x}", rand::random::<u128>());
        println!("http://{}/{secret}/", listener.local_addr()?);
        Ok(axum::serve(listener, pessimist_report::create_dashboard_router(client, &secret)).await?)
    })
}
