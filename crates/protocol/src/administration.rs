//! The client's side of revoking keys and waiving silent replicas.

use reqwest::Method;

use crate::pki::Identity;
use crate::wire::SiteView;
use crate::{Client, ClientError};

impl Client {
    pub async fn revoke_identity(&self, identity: &Identity) -> Result<(), ClientError> {
        self.begin_change().await?.send_command(Method::POST, "/v1/revoked-identities", identity).await
    }

    pub async fn list_revoked_identities(&self) -> Result<Vec<String>, ClientError> {
        self.get_json("/v1/revoked-identities", &()).await
    }

    /// Makes the node at `address` stop waiting for the silent replica `name`.
    pub async fn waive_replica(&self, address: &str, name: &str) -> Result<(), ClientError> {
        self.pin_address(address).begin_waiver().await?.send_command(Method::POST, "/v1/waived-replicas", &name).await
    }
}

impl SiteView {
    /// Returns the argument of `Credentials::add_revoked_identities`, so that the site refuses a revoked node.
    pub fn list_revoked_identities(&self) -> Vec<String> {
        let list: serde_json::Value =
            serde_json::from_str(self.revocations.as_deref().unwrap_or("")).unwrap_or_default();
        let entries = list["revocations"].as_array().into_iter().flatten();
        entries.filter_map(|entry| Some(entry["Identity"].as_str()?.to_owned())).collect()
    }
}
