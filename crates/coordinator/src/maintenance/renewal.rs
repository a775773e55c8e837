//! Renews the node's own certificate. New connections present it at once, so nothing restarts.

use std::sync::Arc;
use std::time::Duration;

use pessimist_protocol::pki::CertificateInfo;
use pessimist_protocol::runtime::is_clock_confirmed;
use pessimist_protocol::{Client, ClientOptions};

use crate::state::Coordinator;

/// How often the certificate's age is checked. Validity has a resolution of one second, so an earlier renewal would
/// return the same expiry.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub async fn renew_own_certificate(coordinator: Arc<Coordinator>) {
    let mut stored = coordinator.credentials.get_certificate_info();
    loop {
        if stored.is_renewal_due()
            && let Err(error) = replace_certificate(&coordinator, &mut stored).await
        {
            tracing::warn!(error = format!("{error:#}"), "cannot renew the node's certificate");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

async fn replace_certificate(coordinator: &Coordinator, stored: &mut CertificateInfo) -> anyhow::Result<()> {
    let credentials = &coordinator.credentials;
    match &coordinator.authority {
        Some(authority) if is_clock_confirmed() => {
            credentials.install_certificate(&authority.renew_certificate(stored)?)?
        }
        // Either the certificate or the clock is wrong. Only the other replicas can tell, and asking them takes a
        // certificate that is valid in both cases.
        Some(authority) if !credentials.get_certificate_info().is_valid_now() => {
            return Ok(credentials.present_certificate(&authority.extend_certificate(stored)?)?);
        }
        Some(_) => return Ok(()),
        None => {
            // The replicas in replicas.toml may all have been replaced.
            let voters = coordinator.consensus.get_status().get_voters();
            let addresses: Vec<_> = voters.into_iter().map(|voter| voter.peer.api_address).collect();
            if !addresses.is_empty() {
                credentials.set_replica_addresses(&addresses)?;
            }
            Client::new(credentials.clone(), ClientOptions::default())?.renew_certificate_if_due().await?;
        }
    }
    tracing::info!("renewed the node's certificate");
    *stored = credentials.get_certificate_info();
    Ok(())
}
