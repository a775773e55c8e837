//! A load generator that plays many sites against a running cluster, and prints JSON lines about each round.
//!
//! In each round it trains a few real uploads, and sends them under every site's name. Training ends before the timed
//! part begins, so it does not hide the coordinator's cost. `benchmarks/coordinator/burst.py` runs it on one machine.

mod round;
mod uploads;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use pessimist_ledger::RoundTiming;
use pessimist_protocol::pki::{Authority, Credentials, Identity, Role};
use pessimist_protocol::wire::RunParameters;
use pessimist_protocol::{Client, ClientOptions};
use pessimist_types::SiteId;

use crate::uploads::UploadTrainer;

#[derive(Parser)]
struct Arguments {
    /// Written by `pessimist cluster create`; the cluster must be new
    cluster_directory: PathBuf,
    /// Each log in its sites/ directory trains one distinct upload
    task_directory: PathBuf,
    #[arg(long, default_value_t = 120)]
    site_count: usize,
    #[arg(long, default_value_t = 3)]
    round_count: u32,
    /// Learner settings as JSON
    #[arg(long, default_value = "{}")]
    settings: String,
    /// The sites start sending evenly over this time; 0 is a burst
    #[arg(long, default_value_t = 0.0)]
    spread_seconds: f64,
    /// How many generators share the sites, on machines with synchronized clocks
    #[arg(long, default_value_t = 1, requires = "preparation_seconds")]
    generator_count: usize,
    /// Generator 0 starts the run
    #[arg(long, default_value_t = 0)]
    generator_index: usize,
    /// Sending begins this long after a round opens, instead of as soon as the uploads are trained
    #[arg(long)]
    preparation_seconds: Option<u64>,
}

struct Site {
    id: SiteId,
    client: Client,
    /// When the site starts sending, after the round's start.
    delay: Duration,
}

fn create_client(credentials: Credentials) -> Result<Client> {
    Ok(Client::new(credentials, ClientOptions { retry_timeout: Duration::from_secs(300), ..ClientOptions::default() })?)
}

fn format_site_id(index: usize) -> SiteId {
    format!("site-{index:04}").parse().expect("the name is a valid site ID")
}

async fn start_run(arguments: &Arguments, administrator: &Client) -> Result<()> {
    administrator.register_sites((0..arguments.site_count).map(format_site_id).collect()).await?;
    // Each round waits for every site, so that all rounds do the same work.
    let timing = RoundTiming {
        min_grace_ms: 600_000,
        straggler_cap_ms: 600_000,
        liveness_timeout_ms: 600_000,
        ..RoundTiming::default()
    };
    let learner_settings = Some(arguments.settings.clone());
    let parameters =
        RunParameters { task: None, task_text: None, learner_settings, round_count: arguments.round_count, timing };
    administrator.start_run(parameters, None).await?;
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let administrator = create_client(Credentials::load_directory(&arguments.cluster_directory.join("operator"))?)?;
    if arguments.generator_index == 0 {
        start_run(&arguments, &administrator).await?;
    }
    let first_round = round::wait_for_round(&administrator, 1, |_| true).await?;
    let addresses: Vec<String> = administrator.get_status().await?.nodes.into_iter().map(|node| node.address).collect();

    let authority = Authority::load_directory(&arguments.cluster_directory.join("authority"))?;
    let credentials_directory = tempfile::tempdir()?;
    let create_site = |index: usize| -> Result<Site> {
        let id = format_site_id(index);
        let (directory, identity) =
            (credentials_directory.path().join(id.as_str()), Identity::new(Role::Site, id.as_str()));
        let credentials = authority.issue_credentials(&directory, &identity, &addresses, Duration::from_hours(24))?;
        let delay = Duration::from_secs_f64(arguments.spread_seconds * index as f64 / arguments.site_count as f64);
        Ok(Site { id, client: create_client(credentials)?, delay })
    };
    let indices = (arguments.generator_index..arguments.site_count).step_by(arguments.generator_count);
    let sites = indices.map(create_site).collect::<Result<Vec<_>>>()?;

    let description = administrator.get_run_description(first_round.run).await?;
    let mut trainer = UploadTrainer::new(&arguments.task_directory, description.spec)?;
    for number in 1..=u64::from(arguments.round_count) {
        let round = round::wait_for_round(&administrator, number, |_| true).await?;
        let model =
            administrator.download_model(&administrator.get_version(round.base_version).await?.manifest).await?;
        let bodies = tokio::task::block_in_place(|| trainer.create_uploads(&model, &round, &sites))?;
        let start_at_ms = arguments.preparation_seconds.map(|seconds| round.opened_at_ms + seconds * 1000);
        round::measure_round(&administrator, &round, &sites, bodies, start_at_ms).await?;
    }
    Ok(())
}
