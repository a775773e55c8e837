//! Renews the node's own certificate. New connections present it at once, so nothing restarts.

use std::sync::Arc;
use std::time::Duration;

use pessimist_protocol::{Client, ClientOptions};

use crate::state::Coordinator;

const RETRY_DELAY: Duration = Duration::from_secs(5);
/// The monotonic clock stops while a machine is suspended, so the wall clock is read at least this often.
const MAX_SLEEP: Duration = Duration::from_secs(600);

pub async fn renew_own_certificate(coordinator: Arc<Coordinator>) {
    loop {
        let renewal_time = coordinator.credentials.get_certificate_info().get_renewal_time();
        if let Ok(delay) = Duration::try_from(renewal_time.duration_since(jiff::Timestamp::now())) {
            tokio::time::sleep(delay.min(MAX_SLEEP)).await;
        } else if let Err(error) = obtain_certificate(&coordinator).await {
            tracing::warn!(error = format!("{error:#}"), "cannot renew the node's certificate");
            tokio::time::sleep(RETRY_DELAY).await;
        } else {
            tracing::info!("renewed the node's certificate");
            // Validity has a resolution of one second, so an earlier renewal would return the same expiry.
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

/// A node with the issuing key signs for itself, which works even after its certificate has expired.
async fn obtain_certificate(coordinator: &Coordinator) -> anyhow::Result<()> {
    let credentials = &coordinator.credentials;
    match &coordinator.authority {
        Some(authority) => {
            credentials.install_certificate(&authority.renew_certificate(&credentials.get_certificate_info())?)?
        }
        None => _ = Client::new(credentials.clone(), ClientOptions::default())?.renew_certificate_if_due().await?,
    }
    Ok(())
}
