//! A load generator with thousands of sites in one process, which replay a run that real agents have recorded.
//!
//! Each site has its own certificate and connections, and uses the agent's client, decisions and progress tracker. It
//! sleeps instead of training, and stores nothing. `benchmarks.scaling.city` runs it and reads its JSON lines.

mod site;
mod trace;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use futures::future::try_join_all;
use pessimist_agent::create_client;
use pessimist_protocol::pki::{Authority, Credentials, Identity, Role};
use pessimist_protocol::{Client, ClientOptions};
use pessimist_site_store::SiteConfig;
use rayon::prelude::*;

use crate::site::{Profile, Site};
use crate::trace::Trace;

#[global_allocator]
static ALLOCATOR: pessimist_coordinator::SplitAllocator = pessimist_coordinator::SplitAllocator;

#[derive(Parser)]
struct Arguments {
    /// Written by `pessimist cluster create`; the cluster must be running, without an active run
    cluster_directory: PathBuf,
    /// Holds one directory of recorded uploads for each agent
    uploads_directory: PathBuf,
    /// The sites of all generators
    #[arg(long)]
    site_count: usize,
    #[arg(long, default_value_t = 1)]
    generator_count: usize,
    #[arg(long, default_value_t = 0)]
    generator_index: usize,
    /// The nodes' API addresses, instead of those that the cluster announces
    #[arg(long, num_args = 1..)]
    addresses: Option<Vec<String>>,
    /// Determines which sites are slow or busy
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    pessimist_coordinator::configure_allocator();
    let arguments = Arguments::parse();
    let traces: &[Trace] = Trace::read_directories(&arguments.uploads_directory)?.leak();
    let credentials = Credentials::load_directory(&arguments.cluster_directory.join("operator"))?;
    let addresses = credentials.get_replica_addresses();
    let authority = Authority::load_directory(&arguments.cluster_directory.join("authority"))?;
    let administrator = Client::new(credentials, ClientOptions::default())?;
    let initial_state = &*Box::leak(Box::new(administrator.get_status().await?.state));
    let directory = tempfile::tempdir()?;
    let create_site = |index: usize| {
        let name = format!("site-{index:06}");
        let (credentials_directory, identity) = (directory.path().join(&name), Identity::new(Role::Site, &name));
        authority.issue_credentials(&credentials_directory, &identity, &addresses, Duration::from_hours(24))?;
        let replica_addresses = arguments.addresses.clone();
        let client = create_client(&SiteConfig { credentials_directory, replica_addresses, ..SiteConfig::default() })?;
        Ok(Site::new(name.parse()?, client, Profile::draw_profile(arguments.seed, index, traces), initial_state))
    };
    let indices = (arguments.generator_index..arguments.site_count).into_par_iter().step_by(arguments.generator_count);
    let sites = indices.map(create_site).collect::<Result<Vec<_>>>()?;
    for sites in sites.chunks(1000) {
        administrator.register_sites(sites.iter().map(|site| site.id.clone()).collect()).await?;
    }
    for result in try_join_all(sites.into_iter().map(|site| tokio::spawn(site.replay_run()))).await? {
        println!("{result}");
    }
    Ok(())
}
