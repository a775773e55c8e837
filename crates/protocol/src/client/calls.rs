//! One method for each route, other than the transfers.

use std::sync::atomic::Ordering;
use std::time::Duration;

use pessimist_ledger::{Change, Evidence, Round, Run, Schedule, Site, SiteSavings, SiteStatus, Version};
use pessimist_types::{Release, SiteId, Upload};
use reqwest::header::ACCEPT_ENCODING;
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::exchange::Activity;
use super::transfer::attach_body;
use super::{Client, ClientError, Failure};
use crate::compression::CONTENT_CODING;
use crate::wire::*;

type Result<T> = std::result::Result<T, ClientError>;

/// Calls of sites. Administrators may make the reads too.
impl Client {
    pub async fn share_savings(&self, savings: &SiteSavings) -> Result<()> {
        self.send_command(Method::PUT, &format!("/v1/sites/{}/savings", savings.site), &savings.quantities).await
    }

    pub async fn poll_cluster(&self, request: &PollRequest) -> Result<SiteView> {
        // After a failure the site's heartbeat is overdue and its view may be old, so the retry does not wait.
        let mut wait_ms = request.wait_ms;
        self.run_with_failover(|address| {
            let request = PollRequest { wait_ms: std::mem::take(&mut wait_ms), ..request.clone() };
            async move {
                let activity = Activity::new(Duration::from_millis(request.wait_ms));
                let request = self.build_request(Method::POST, &address, "/v1/poll").json(&request);
                let request = request.header(ACCEPT_ENCODING, CONTENT_CODING);
                let view: SiteView = self.fetch_json(&address, request, &activity).await?;
                let was_multiplexed = self.is_multiplexed();
                self.active_site_count.store(view.active_site_count, Ordering::Relaxed);
                if self.is_multiplexed() != was_multiplexed {
                    self.discard_connections();
                }
                self.shard_addresses.lock().expect("lock is not poisoned").clone_from(&view.shard_addresses);
                self.probe_demoted_nodes();
                Ok(view)
            }
        })
        .await
    }

    pub async fn get_run_description(&self, run: u64) -> Result<RunDescription> {
        self.get_json(&format!("/v1/runs/{run}/description"), &()).await
    }

    /// Returns the text of the task that the next run would use.
    pub async fn get_next_task(&self) -> Result<String> {
        Ok(self.get_json::<NextTask>("/v1/next-task", &()).await?.task_text)
    }

    pub async fn get_version(&self, version: u64) -> Result<Version> {
        self.get_json(&format!("/v1/versions/{version}"), &()).await
    }

    /// Oldest first.
    pub async fn list_versions(&self, page: PageQuery) -> Result<Vec<Version>> {
        self.get_json("/v1/versions", &page).await
    }

    pub async fn list_lost_versions(&self) -> Result<Vec<u64>> {
        self.get_json("/v1/recovery/lost-versions", &()).await
    }

    /// Returns the stored text of each manifest, oldest first.
    pub async fn list_manifests(&self, page: PageQuery) -> Result<Vec<String>> {
        Ok(self.get_json::<ManifestList>("/v1/manifests", &page).await?.manifests)
    }

    /// Returns the stored JSON array of `MergedUpload`, whose hash is in the manifest.
    pub async fn get_upload_list_bytes(&self, version: u64) -> Result<Vec<u8>> {
        self.call_for_bytes(Method::GET, &format!("/v1/versions/{version}/uploads"), |request| request).await
    }

    /// Returns the input of `decompress_upload_list`.
    pub async fn get_compressed_upload_list(&self, version: u64) -> Result<Vec<u8>> {
        self.call_for_bytes(Method::GET, &format!("/v1/versions/{version}/uploads.deflate"), |request| request).await
    }

    /// Returns one entry for each of the version's upload list.
    pub async fn get_evidence_list(&self, version: u64) -> Result<Vec<Evidence>> {
        self.get_json(&format!("/v1/versions/{version}/evidence"), &()).await
    }

    pub async fn download_onnx(&self, version: u64) -> Result<Vec<u8>> {
        self.call_for_bytes(Method::GET, &format!("/v1/versions/{version}/policy.onnx"), |request| request).await
    }

    pub async fn get_upload(&self, site: &SiteId, round: u64) -> Result<Upload> {
        self.get_json(&format!("/v1/sites/{site}/uploads/{round}"), &()).await
    }

    /// Newest first. The next page starts at the last item's `previous_round`.
    pub async fn list_site_uploads(&self, site: &SiteId, page: PageQuery) -> Result<Vec<Upload>> {
        self.get_json(&format!("/v1/sites/{site}/uploads"), &page).await
    }

    /// Exchanges the enrolment token that authenticates this client for a PEM certificate.
    pub async fn enrol_site(&self, signing_request: String, task_name: Option<String>) -> Result<String> {
        let reply: IssuedCertificate =
            self.send_json(Method::POST, "/v1/enrol", &EnrolRequest { signing_request, task_name }).await?;
        Ok(reply.certificate)
    }

    /// Renews and stores this client's certificate if that is due. Returns whether it did.
    pub async fn renew_certificate_if_due(&self) -> Result<bool> {
        if !self.credentials.is_renewal_due() {
            return Ok(false);
        }
        self.credentials.check_directory_writable()?;
        let reply: IssuedCertificate = self.send_json(Method::POST, "/v1/renew", &()).await?;
        self.credentials.install_certificate(&reply.certificate)?;
        Ok(true)
    }

    pub async fn return_decisions(&self, decisions: &ReturnedDecisions) -> Result<RecoveryInvitation> {
        let body = &bytes::Bytes::from(serde_json::to_vec(decisions).expect("the decisions have no maps"));
        self.run_with_failover(|address| async move {
            let activity = Activity::new(Duration::ZERO);
            let request = self.build_request(Method::POST, &address, "/v1/recovery/decisions");
            self.fetch_json(&address, attach_body(request, body.clone(), &activity, Default::default()), &activity)
                .await
        })
        .await
    }

    pub async fn return_uploads(&self, uploads: &ReturnedUploads) -> Result<()> {
        self.send_command(Method::POST, "/v1/recovery/uploads", uploads).await
    }

    pub async fn report_to_recovery(&self, report: &RecoveryReport) -> Result<()> {
        self.send_command(Method::POST, "/v1/recovery/reports", report).await
    }
}

/// Calls of administrators.
impl Client {
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.get_json("/v1/status", &()).await
    }

    /// Returns when the applied index exceeds `after_index`, or after `timeout`.
    pub async fn wait_for_status(&self, after_index: u64, timeout: Duration) -> Result<ClusterStatus> {
        let query = StatusQuery { after_index: Some(after_index), wait_ms: timeout.as_millis() as u64 };
        self.run_with_failover(|address| async move {
            let request = self.build_request(Method::GET, &address, "/v1/status").query(&query);
            self.fetch_json(&address, request, &Activity::new(timeout)).await
        })
        .await
    }

    /// Asks one node, once. The error is the cause of the failure.
    pub async fn get_node_health(&self, address: &str) -> std::result::Result<NodeHealth, String> {
        let request = self.build_request(Method::GET, address, "/v1/health");
        self.fetch_json(address, request, &Activity::new(Duration::ZERO)).await.map_err(|failure| match failure {
            Failure::Refused(error) => error.message,
            Failure::Transient(cause)
            | Failure::InvalidBlob(cause)
            | Failure::Busy(cause, _)
            | Failure::Persistent(cause) => cause,
        })
    }

    /// `finish_by_ms` is on this machine's clock, which may differ from the cluster's.
    pub async fn start_run(&self, parameters: RunParameters, finish_by_ms: Option<u64>) -> Result<Run> {
        self.start_run_or_experiment(parameters, finish_by_ms, None).await
    }

    pub async fn start_run_or_experiment(
        &self,
        parameters: RunParameters,
        finish_by_ms: Option<u64>,
        experiment: Option<String>,
    ) -> Result<Run> {
        let request_id = format!("{:032x}", rand::random::<u128>());
        let finish_within_ms = finish_by_ms.map(|time_ms| time_ms.saturating_sub(crate::runtime::get_now_ms()));
        let request = StartRunRequest { request_id, parameters, finish_by_ms, finish_within_ms, experiment };
        self.begin_change().await?.send_json(Method::POST, "/v1/runs", &request).await
    }

    /// Returns a run that has already finished unchanged.
    pub async fn cancel_run(&self, run: u64) -> Result<Run> {
        self.begin_change().await?.send_json(Method::POST, &format!("/v1/runs/{run}/cancel"), &()).await
    }

    pub async fn get_run(&self, run: u64) -> Result<Run> {
        self.get_json(&format!("/v1/runs/{run}"), &()).await
    }

    /// Newest first.
    pub async fn list_runs(&self, page: PageQuery) -> Result<Vec<Run>> {
        self.get_json("/v1/runs", &page).await
    }

    /// Oldest first.
    pub async fn list_rounds(&self, page: PageQuery) -> Result<Vec<Round>> {
        self.get_json("/v1/rounds", &page).await
    }

    /// Returns all uploads whose training began in `round`, sorted by site.
    pub async fn list_round_uploads(&self, round: u64) -> Result<Vec<Upload>> {
        self.collect_site_pages(&format!("/v1/rounds/{round}/uploads"), |upload: &Upload| &upload.receipt.site).await
    }

    /// Returns all sites, sorted by ID.
    pub async fn list_sites(&self) -> Result<Vec<SiteReport>> {
        self.collect_site_pages("/v1/sites", |report: &SiteReport| &report.site.id).await
    }

    pub async fn list_site_savings(&self) -> Result<Vec<SiteSavings>> {
        self.collect_site_pages("/v1/savings", |savings: &SiteSavings| &savings.site).await
    }

    pub async fn register_sites(&self, sites: Vec<SiteId>) -> Result<()> {
        self.begin_change().await?.send_command(Method::POST, "/v1/sites", &RegisterSitesRequest { sites }).await
    }

    pub async fn create_token(&self, site: &SiteId, lifetime: Duration) -> Result<TokenReply> {
        let request = TokenRequest { lifetime_seconds: lifetime.as_secs() };
        self.begin_change().await?.send_json(Method::POST, &format!("/v1/sites/{site}/token"), &request).await
    }

    pub async fn set_site_status(&self, site: &SiteId, status: SiteStatus) -> Result<Site> {
        self.begin_change()
            .await?
            .send_json(Method::PUT, &format!("/v1/sites/{site}/status"), &SiteStatusRequest { status })
            .await
    }

    pub async fn set_schedule(&self, request: &ScheduleRequest) -> Result<Schedule> {
        self.begin_change().await?.send_json(Method::PUT, "/v1/schedule", request).await
    }

    pub async fn clear_schedule(&self) -> Result<()> {
        self.begin_change().await?.send_command(Method::DELETE, "/v1/schedule", &()).await
    }

    /// Newest first.
    pub async fn list_releases(&self, page: PageQuery) -> Result<Vec<Release>> {
        self.get_json("/v1/releases", &page).await
    }

    /// Newest first. A node of ledger version 2 has no such route, and has recorded no change.
    pub async fn list_changes(&self, page: PageQuery) -> Result<Vec<Change>> {
        match self.get_json("/v1/changes", &page).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(Vec::new()),
            result => result,
        }
    }

    pub async fn release_version(&self, version: u64) -> Result<Release> {
        let (client, release) = self.begin_release().await?;
        client.send_json(Method::POST, "/v1/releases", &ReleaseRequest { release, version }).await
    }

    pub async fn roll_back_release(&self) -> Result<Release> {
        let (client, release) = self.begin_release().await?;
        client.send_json(Method::POST, "/v1/releases/rollback", &NextReleaseRequest { release }).await
    }

    pub async fn withdraw_release(&self) -> Result<Release> {
        let (client, release) = self.begin_release().await?;
        client.send_json(Method::POST, "/v1/releases/withdrawal", &NextReleaseRequest { release }).await
    }

    pub async fn set_release_hold(&self, held: bool) -> Result<()> {
        self.begin_change().await?.send_command(Method::PUT, "/v1/release-hold", &HoldRequest { held }).await
    }

    /// Returns when the node has joined and holds its share of the blobs.
    pub async fn add_node(&self, name: &str, request: &AddNodeRequest) -> Result<()> {
        let path = format_node_path(name)?;
        self.begin_change().await?.send_command(Method::PUT, &path, request).await
    }

    pub async fn remove_node(&self, name: &str) -> Result<()> {
        let path = format_node_path(name)?;
        self.begin_change().await?.send_command(Method::DELETE, &path, &()).await
    }

    /// Removes the node even if it may hold the last copy of a version's file.
    pub async fn force_node_removal(&self, name: &str) -> Result<()> {
        let path = format!("{}?force=true", format_node_path(name)?);
        self.begin_change().await?.send_command(Method::DELETE, &path, &()).await
    }

    pub async fn finish_restore(&self, force: bool) -> Result<()> {
        self.begin_change()
            .await?
            .send_command(Method::POST, "/v1/restore/finish", &FinishRestoreRequest { force })
            .await
    }

    /// Returns the bytes of `ledger.json`.
    pub async fn export_ledger(&self) -> Result<Vec<u8>> {
        self.call_for_bytes(Method::GET, "/v1/ledger", |request| request).await
    }
}

impl Client {
    /// Returns a client for one change. All its attempts name the present revision, so that the change takes effect at
    /// most once, and an attempt that the network delays cannot undo a later change.
    pub(crate) async fn begin_change(&self) -> Result<Self> {
        #[derive(serde::Deserialize)]
        struct StatusRevision {
            revision: Option<String>,
        }
        let StatusRevision { revision } = self.get_json("/v1/status", &()).await?;
        Ok(Self { revision, ..self.clone() })
    }

    /// Like `begin_change`, and also returns the next release number.
    pub(super) async fn begin_release(&self) -> Result<(Self, u64)> {
        let ClusterStatus { revision, state, .. } = self.get_status().await?;
        Ok((Self { revision, ..self.clone() }, state.last_release + 1))
    }

    pub(super) async fn call_for_bytes(
        &self,
        method: Method,
        path: &str,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Vec<u8>> {
        self.run_with_failover(|address| {
            let request = complete_request(self.build_request(method.clone(), &address, path));
            async move { self.fetch_bytes(&address, request, &Activity::new(Duration::ZERO)).await }
        })
        .await
    }

    pub(super) async fn call_for_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T> {
        self.run_with_failover(|address| {
            let request = complete_request(self.build_request(method.clone(), &address, path));
            async move { self.fetch_json(&address, request, &Activity::new(Duration::ZERO)).await }
        })
        .await
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T> {
        self.call_for_json(Method::GET, path, |request| request.query(query)).await
    }

    pub(super) async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        self.call_for_json(method, path, |request| attach_json(self.attach_revision(request), body)).await
    }

    pub(crate) async fn send_command(&self, method: Method, path: &str, body: &impl Serialize) -> Result<()> {
        self.call_for_bytes(method, path, |request| attach_json(self.attach_revision(request), body)).await.map(drop)
    }

    pub(super) fn attach_revision(&self, request: RequestBuilder) -> RequestBuilder {
        match &self.revision {
            Some(revision) => request.header(REVISION_HEADER, revision),
            None => request,
        }
    }

    async fn collect_site_pages<T: DeserializeOwned>(&self, path: &str, get_site: fn(&T) -> &SiteId) -> Result<Vec<T>> {
        let mut items = Vec::new();
        loop {
            let query = SitePageQuery { after: items.last().map(get_site).cloned(), limit: Some(MAX_PAGE_SIZE) };
            let page: Vec<T> = self.get_json(path, &query).await?;
            let is_last_page = page.len() < MAX_PAGE_SIZE;
            items.extend(page);
            if is_last_page {
                return Ok(items);
            }
        }
    }
}

/// The rule for site IDs excludes every character that has a meaning in a URL.
fn format_node_path(name: &str) -> Result<String> {
    let valid_name = name.parse::<SiteId>();
    let name = valid_name.map_err(|_| ClientError::Configuration(format!("{name:?} is not a valid node name")))?;
    Ok(format!("/v1/nodes/{name}"))
}

/// The unit value stands for no body.
fn attach_json(request: RequestBuilder, body: &impl Serialize) -> RequestBuilder {
    if size_of_val(body) == 0 { request } else { request.json(body) }
}
