//! `pessimist sites invite`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures::StreamExt;
use pessimist_files::{PRIVATE_MODE, write_atomically};
use pessimist_protocol::Client;
use pessimist_protocol::wire::TokenReply;
use pessimist_types::SiteId;
use serde::Serialize;

use super::site_list::SiteList;
use crate::administration::values::parse_duration;
use crate::output::Output;

/// The number of concurrent token requests, which share the ledger's commits.
const CONCURRENT_REQUEST_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    sites: SiteList,
    /// Write each token to DIRECTORY/SITE.token instead of printing it
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// How long each token is valid
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_duration)]
    lifetime: Duration,
}

#[derive(Serialize)]
struct Invitation {
    site: SiteId,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<PathBuf>,
    expires_at_ms: u64,
}

impl Invitation {
    fn format_value(&self) -> String {
        self.path.iter().map(|path| path.display().to_string()).chain(self.token.clone()).collect()
    }
}

/// After a failure, it still prints the tokens of the sites before the failed one.
pub async fn invite_sites(arguments: Arguments, client: &Client, output: Output) -> anyhow::Result<()> {
    let Arguments { sites, output_directory, lifetime } = arguments;
    let (is_single, sites) = (sites.is_single_argument(), sites.read_sites()?);
    if let Some(directory) = &output_directory {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let invite_site = async |site: SiteId| {
        let result = client.create_token(&site, lifetime).await;
        let TokenReply { token, expires_at_ms } = result.with_context(|| format!("cannot invite site {site}"))?;
        let path = output_directory.as_ref().map(|directory| directory.join(format!("{site}.token")));
        if let Some(path) = &path {
            write_atomically(path, format!("{token}\n").as_bytes(), PRIVATE_MODE)?;
        }
        anyhow::Ok(Invitation { site, token: path.is_none().then_some(token), path, expires_at_ms })
    };
    let mut results = futures::stream::iter(sites).map(invite_site).buffered(CONCURRENT_REQUEST_COUNT);
    let mut invitations = Vec::new();
    let result = loop {
        match results.next().await.transpose() {
            Ok(Some(invitation)) => invitations.push(invitation),
            result => break result.map(drop),
        }
    };
    match &invitations[..] {
        [] => {}
        [invitation] if is_single => output.print_result(invitation, || invitation.format_value())?,
        _ => output.print_result(&invitations, || {
            invitations
                .iter()
                .map(|invitation| format!("{}\t{}\n", invitation.site, invitation.format_value()))
                .collect()
        })?,
    }
    result
}
