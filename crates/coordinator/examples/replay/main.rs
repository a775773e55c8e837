//! A load generator that multiplies running agents: each of its sites repeats one agent's uploads under its own name.
//!
//! Every site has its own certificate and connections, and polls, downloads and uploads as an agent does.
//! `benchmarks.scaling.fleet` runs it.

mod site;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use futures::future::try_join_all;
use pessimist_agent::audit::audit_site;
use pessimist_agent::create_client;
use pessimist_protocol::pki::{Authority, Credentials, Identity, Role};
use pessimist_protocol::wire::PollRequest;
use pessimist_protocol::{Client, ClientOptions};
use pessimist_site_store::{SiteConfig, read_outbox};
use rayon::prelude::*;
use serde_json::json;
use tokio::sync::watch;

use crate::site::Site;

const OUTBOX_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Parser)]
struct Arguments {
    /// Written by `pessimist cluster create`
    cluster_directory: PathBuf,
    /// The data directories of the agents
    #[arg(required = true)]
    data_directories: Vec<PathBuf>,
    #[arg(long)]
    site_count: usize,
    /// The start of the sites' names, which must differ between generators
    #[arg(long, default_value = "replay")]
    name_prefix: String,
    #[arg(long, default_value_t = 1)]
    last_run: u64,
    /// After the last run, all sites reconnect, download and audit at once
    #[arg(long)]
    audit: bool,
}

async fn watch_outbox(data_directory: PathBuf, templates: watch::Sender<Bytes>) -> Result<()> {
    let mut known_time = None;
    loop {
        tokio::time::sleep(OUTBOX_INTERVAL).await;
        let time = data_directory.join("outbox.bin").metadata().and_then(|metadata| metadata.modified()).ok();
        if time != known_time
            && let Some(upload) = read_outbox(&data_directory)?
        {
            known_time = time;
            templates.send_replace(upload);
        }
    }
}

/// Runs `operation` for all sites at once, and prints a JSON line with the latencies that it returns and its failures.
async fn measure_operation<F>(name: &str, sites: &[Site], operation: impl Fn(Site) -> F) -> Result<()>
where
    F: Future<Output = Result<Vec<Duration>>> + Send + 'static,
{
    let start = Instant::now();
    let results = try_join_all(sites.iter().map(|site| tokio::spawn(operation(site.clone())))).await?;
    let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    let report = json!({
        "operation": name,
        "seconds": start.elapsed().as_secs_f64(),
        "failure_count": errors.len(),
        "first_failure": errors.first().map(|error| format!("{error:#}")),
        "latencies": Vec::from_iter(results.iter().flatten().flatten().map(Duration::as_secs_f64)),
    });
    println!("{report}");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { cluster_directory, data_directories, site_count, name_prefix, last_run, audit } =
        Arguments::parse();
    let administrator =
        Client::new(Credentials::load_directory(&cluster_directory.join("operator"))?, ClientOptions::default())?;
    let addresses: Vec<_> = administrator.get_status().await?.nodes.into_iter().map(|node| node.address).collect();
    let authority = Authority::load_directory(&cluster_directory.join("authority"))?;
    let start_watcher = |data_directory| {
        let (sender, receiver) = watch::channel(Bytes::new());
        tokio::spawn(async { watch_outbox(data_directory, sender).await.expect("an agent's outbox is readable") });
        receiver
    };
    let templates: Vec<_> = data_directories.into_iter().map(start_watcher).collect();
    let directory = tempfile::tempdir()?;
    let create_site = |index: usize| {
        let name = format!("{name_prefix}-{index:04}");
        let credentials_directory = directory.path().join(&name);
        let identity = Identity::new(Role::Site, &name);
        authority.issue_credentials(&credentials_directory, &identity, &addresses, Duration::from_hours(24))?;
        let client = create_client(&SiteConfig { credentials_directory, ..SiteConfig::default() })?;
        Ok(Site { id: name.parse()?, client, templates: templates[index % templates.len()].clone() })
    };
    let sites = (0..site_count).into_par_iter().map(create_site).collect::<Result<Vec<_>>>()?;
    administrator.register_sites(sites.iter().map(|site| site.id.clone()).collect()).await?;

    measure_operation("upload", &sites, |site| site.take_part(last_run)).await?;
    if !audit {
        return Ok(());
    }
    let reconnect_site = |site: Site| async move {
        site.client.discard_connections();
        Ok(site.client.poll_cluster(&PollRequest::default()).await.map(|_| Vec::new())?)
    };
    measure_operation("reconnect", &sites, reconnect_site).await?;
    let manifest = administrator.get_status().await?.latest_version.context("there is no version")?.manifest;
    let download_model = |site: Site| {
        let manifest = manifest.clone();
        async move { Ok(site.client.download_model(&manifest).await.map(|_| Vec::new())?) }
    };
    measure_operation("download", &sites, download_model).await?;
    // `take_part` has compared the receipts, so the sites share an empty history.
    std::fs::write(directory.path().join("history.jsonl"), "")?;
    let run_audit = |site: Site| {
        let config = SiteConfig { data_directory: directory.path().into(), ..SiteConfig::default() };
        async move {
            let violations = audit_site(&site.client, &config, 0).await?.violations;
            anyhow::ensure!(violations.is_empty(), "{violations:?}");
            Ok(Vec::new())
        }
    };
    measure_operation("audit", &sites, run_audit).await
}
