//! Runs a command of the plant's engineer, and has the cluster confirm it.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use pessimist_protocol::wire::PollRequest;
use pessimist_site_store::{PolicyCommand, PolicyStore, SiteConfig};
use pessimist_types::SiteHold;

use crate::create_client;

/// The wait for the cluster's confirmation. It covers an election and a failover, since a command that no local disk
/// can store fails without that confirmation.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Succeeds if the data directory or the cluster has stored the command. Returns the failure of the other one.
pub async fn run_policy_command(
    config: &SiteConfig,
    store: &PolicyStore,
    command: PolicyCommand,
) -> Result<Option<anyhow::Error>> {
    // The first attempt fails if `data_directory` is an earlier copy, and brings the cluster's later hold.
    for _ in 0..2 {
        let local_error = match (store.apply_command(command), command) {
            (Err(error), PolicyCommand::Hold | PolicyCommand::Withdraw) if store.needs_lease() => Some(error),
            (result, _) => result.map(|()| None)?,
        };
        let Some(hold) = store.states.select_reported_hold() else { return local_error.map_or(Ok(None), Err) };
        // All changes between two confirmations share a sequence number. So if the agent has just received the
        // confirmation of an earlier hold, that hold has replaced this command's, and the command must be repeated.
        let is_replaced = match command {
            PolicyCommand::Resume => hold.is_held,
            PolicyCommand::Approve(_) => hold.withdrawn_at_ms.is_some(),
            PolicyCommand::Hold | PolicyCommand::Withdraw => false,
        };
        if is_replaced {
            continue;
        }
        let is_applied = hold.withdrawn_at_ms.is_some() || hold.is_held && command == PolicyCommand::Hold;
        if let Some(error) = local_error.as_ref().filter(|_| !is_applied) {
            bail!("{error:#}");
        }
        let confirmed = match (send_hold(config, hold).await, local_error.as_ref()) {
            (Ok(confirmed), _) => confirmed,
            (Err(error), None) => return Ok(Some(error.context("the cluster has not confirmed the command"))),
            (Err(error), Some(local_error)) => {
                bail!(
                    "the command lasts only until this machine restarts: {local_error:#}; nor has the cluster stored it: {error:#}"
                )
            }
        };
        let result = store.record_confirmed_hold(confirmed);
        if confirmed == hold {
            return Ok(local_error.or(result.err()));
        }
    }
    bail!("another copy of this site changed the hold at the same time; check `pessimist policy show`")
}

/// Returns the ledger's hold after the request.
async fn send_hold(config: &SiteConfig, hold: SiteHold) -> Result<SiteHold> {
    let request = PollRequest { hold: Some(hold), is_from_command: true, ..PollRequest::default() };
    let client = create_client(config)?;
    let result = tokio::time::timeout(CONFIRMATION_TIMEOUT, client.poll_cluster(&request)).await;
    let view = result.ok().with_context(|| format!("no replica answered within {CONFIRMATION_TIMEOUT:?}"))??;
    let lease = view.lease.filter(|lease| lease.hold.sequence >= hold.sequence);
    Ok(lease.context("the cluster cannot store it now")?.hold)
}
