//! The dashboard command.

use std::fs::{File, Permissions};
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::PathBuf;

use anyhow::{Context, Result};
use pessimist_files::PRIVATE_MODE;
use pessimist_report::{create_dashboard_router, create_plant_router, render_plant_page};
use pessimist_site_store::SiteConfig;
use tokio::net::TcpListener;

use crate::administration::{Connection, run_to_completion};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve a read-only view of the cluster, or of one plant, on loopback, and print its URL
    Dashboard {
        /// Show this plant from its own files; it needs no cluster
        #[arg(long, value_name = "SITE.toml")]
        config: Option<PathBuf>,
        /// Write the plant's page to this file instead of serving it
        #[arg(long, value_name = "FILE.html", requires = "config", conflicts_with = "port")]
        output: Option<PathBuf>,
        /// 0 selects a free port
        #[arg(long, default_value_t = 7480)]
        port: u16,
        /// The task whose overview opens first [default: the first task]
        #[arg(long, value_name = "NAME", conflicts_with = "config")]
        task: Option<String>,
        #[command(flatten)]
        connection: Connection,
    },
}

pub fn run_command(Command::Dashboard { config, output, port, task, connection }: Command) -> Result<()> {
    let site = config.as_deref().map(SiteConfig::load_file).transpose()?;
    if let Some((site, path)) = site.as_ref().zip(output) {
        let page = render_plant_page(site)?;
        let file = File::options().create(true).write(true).truncate(true).mode(PRIVATE_MODE).open(&path);
        return file
            .and_then(|mut file| {
                // `mode` applies only to a new file. The output may also be a pipe or a terminal.
                if file.metadata()?.is_file() {
                    file.set_permissions(Permissions::from_mode(PRIVATE_MODE))?;
                }
                file.write_all(page.as_bytes())
            })
            .with_context(|| format!("cannot write {}", path.display()));
    }
    run_to_completion(async {
        let secret = format!("{:032x}", rand::random::<u128>());
        let router = match site {
            Some(site) => create_plant_router(site, &secret),
            None => create_dashboard_router(connection.create_client().await?.select_task(task.as_deref()), &secret),
        };
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        println!("http://{}/{secret}/", listener.local_addr()?);
        Ok(axum::serve(listener, router).await?)
    })
}
