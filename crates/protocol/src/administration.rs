//! The client's side of revoking keys and attaching an archive.

use reqwest::Method;

use crate::pki::Identity;
use crate::{Client, ClientError};

impl Client {
    pub async fn revoke_identity(&self, identity: &Identity) -> Result<(), ClientError> {
        self.begin_change().await?.send_command(Method::POST, "/v1/revoked-identities", identity).await
    }

    pub async fn list_revoked_identities(&self) -> Result<Vec<String>, ClientError> {
        self.get_json("/v1/revoked-identities", &()).await
    }

    pub async fn attach_archive(&self, url: &str) -> Result<(), ClientError> {
        self.begin_change().await?.send_command(Method::PUT, "/v1/archive", &url).await
    }

    pub async fn detach_archive(&self) -> Result<(), ClientError> {
        self.begin_change().await?.send_command(Method::DELETE, "/v1/archive", &()).await
    }
}
