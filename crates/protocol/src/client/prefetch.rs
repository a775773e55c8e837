//! The request for the next version's model, which a site makes while it waits for the next round.

use std::time::Duration;

use tokio::time::sleep;

use super::Client;
use crate::wire::MAX_WAIT_MS;

/// The longest time for which a node that the site has left can delay its next cycle.
const PREFETCH_TIMEOUT: Duration = Duration::from_millis(2500);

impl Client {
    /// Returns the unverified model of `version` when it is published, or `None` if the caller must download it later.
    ///
    /// A large fleet's rounds outlast `PREFETCH_TIMEOUT`, which would cost each site a second request. Its polls share the
    /// connection and show that the node works, so the request lasts for as long as they go there.
    pub async fn prefetch_model(&self, version: u64) -> Option<Vec<u8>> {
        if !self.is_multiplexed() {
            return self.wait_for_model(version, PREFETCH_TIMEOUT).await.ok();
        }
        let find_best_address = || self.rank_addresses().into_iter().next();
        let address = find_best_address();
        let wait_for_failover = async {
            while find_best_address() == address {
                sleep(PREFETCH_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            result = self.wait_for_model(version, Duration::from_millis(MAX_WAIT_MS)) => result.ok(),
            () = wait_for_failover => None,
        }
    }
}
