//! Verifies the cluster's history from its stored bytes, trusting none of the hashes that the cluster computed.

mod ledgers;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use pessimist_ledger::{Baselines, MergedUpload, NodeRole, Version, VersionKind, check_gate, decompress_upload_list};
use pessimist_protocol::wire::{ErrorCode, MAX_PAGE_SIZE, PageQuery, PollRequest, SiteView};
use pessimist_protocol::{Client, ClientError};
use pessimist_site_store::{Record, SiteConfig, list_sent_uploads, read_history};
use pessimist_types::{Hash, Receipt, SiteId, Upload, UploadStatus};
use serde::Serialize;

pub use self::ledgers::compare_ledgers;
use crate::agent::create_history_header;
use crate::decisions::show_last_decision;

/// The most requests of an audit in flight.
const CONCURRENT_REQUEST_COUNT: usize = 16;
/// Bounds the entries of the upload lists in flight, so that each site of a large fleet audits over one connection.
const CONCURRENT_ENTRY_COUNT: usize = 2048;
const RESTORE_MESSAGE: &str = "a recovery is in progress, so the history is incomplete; repeat the audit afterwards";

#[derive(Debug, Default, Serialize)]
pub struct AuditReport {
    pub version_count: usize,
    /// For an administrator, the merged uploads of all sites. For a site, its receipts.
    pub upload_count: usize,
    /// Broken promises.
    pub violations: Vec<String>,
    /// What could not be verified, such as an unreachable replica or records that a restore lost.
    pub warnings: Vec<String>,
    /// The audit is incomplete unless this is empty. `warnings` has the causes.
    pub unaudited_replicas: Vec<String>,
}

struct Audit<'a> {
    client: &'a Client,
    /// The cluster's. Records of earlier epochs may have been lost in a restore.
    epoch: u64,
    versions: BTreeMap<u64, Version>,
    report: AuditReport,
}

/// Verifies the chain on every replica, and the models and upload lists from `first_version` on.
pub async fn audit_cluster(client: &Client, first_version: u64) -> anyhow::Result<AuditReport> {
    let status = client.get_status().await?;
    ensure!(status.state.restore.is_none(), RESTORE_MESSAGE);
    let mut audit = Audit::load_chain(client, status.state.epoch).await?;
    audit.report.violations.extend(status.state.lost_decision.as_ref().map(ToString::to_string));
    audit.check_task_files().await?;
    for node in status.nodes.iter().filter(|node| node.role == NodeRole::Voter) {
        audit.compare_replica(&node.name, &node.address).await;
    }
    let releases = client.list_releases(PageQuery::default()).await?;
    let announced = status.latest_version.iter().map(|version| (version.manifest.version, version.hash));
    let released = releases.iter().filter_map(|release| Some((release.get_named_version()?, release.hash)));
    for (version, hash) in announced.chain(released) {
        let is_newer_than_audit = Some(version) > status.state.latest_version;
        if !is_newer_than_audit && audit.versions.get(&version).map(|version| version.hash) != Some(hash) {
            audit.report.violations.push(format!("version {version} was announced with another hash, {hash}"));
        }
    }
    audit.check_models(first_version).await?;

    // Sums of hashes compare the upload lists with the ledger's outcomes in a few bytes a version.
    let mut differences = BTreeMap::<u64, u128>::new();
    let mut first_round = u64::MAX;
    let mut upload_count = 0;
    audit
        .visit_upload_lists(first_version, |version, uploads| {
            upload_count += uploads.len();
            first_round = uploads.iter().map(|upload| upload.round).fold(first_round, u64::min);
            let digests = uploads.iter().map(|u| compute_digest(&u.site, u.round, u.hash, u.base_version));
            differences.insert(version, digests.fold(0, u128::wrapping_add));
        })
        .await?;
    audit.report.upload_count = upload_count;
    loop {
        let rounds = client.list_rounds(PageQuery { from: Some(first_round), limit: None }).await?;
        let Some(last) = rounds.last() else { break };
        first_round = last.round + 1;
        let requests = stream::iter(&rounds).map(|round| client.list_round_uploads(round.round));
        let mut lists = requests.buffered(CONCURRENT_REQUEST_COUNT);
        while let Some(uploads) = lists.try_next().await? {
            for Upload { receipt, version, .. } in uploads {
                if let Some(difference) = version.and_then(|version| differences.get_mut(&version)) {
                    let digest = compute_digest(&receipt.site, receipt.round, receipt.hash, receipt.base_version);
                    *difference = difference.wrapping_sub(digest);
                }
            }
        }
    }
    for (version, _) in differences.into_iter().filter(|(_, difference)| *difference != 0) {
        let violation = format!("the upload list of version {version} differs from the uploads recorded as merged");
        audit.report.violations.push(violation);
    }
    Ok(audit.report)
}

/// Verifies the chain, and compares it and the upload lists from `first_version` on with the site's own history.
pub async fn audit_site(client: &Client, config: &SiteConfig, first_version: u64) -> anyhow::Result<AuditReport> {
    let data_directory = &config.data_directory;
    let site: SiteId = client.get_credentials().get_identity().name.parse()?;
    // The order of the reads makes the audit safe while the agent runs: each is at least as new as the one before.
    let mut own_versions = Vec::new();
    let mut own_uploads = BTreeMap::new();
    read_history(data_directory, &create_history_header(client.get_credentials()), |record| {
        match record {
            Record::Manifest(text) => own_versions.push(Version::parse_manifest(text.as_bytes())?),
            Record::Upload(upload) => _ = own_uploads.insert(upload.receipt.round, upload),
            Record::UploadLost { .. } | Record::Release { .. } => {}
        }
        Ok(())
    })?;
    show_last_decision(client, data_directory).await?;
    let recorded_uploads = list_site_uploads(client, &site).await?;
    let request = PollRequest { is_from_command: true, ..PollRequest::default() };
    let SiteView { epoch, is_restoring, .. } = client.poll_cluster(&request).await?;
    ensure!(!is_restoring, RESTORE_MESSAGE);
    let mut audit = Audit::load_chain(client, epoch).await?;
    let boundary = RestoreBoundary::new(epoch, audit.versions.values().chain(&own_versions));
    let precedes_restore = |upload: &Upload| boundary.follows_receipt(&upload.receipt);

    for own in &own_versions {
        let number = own.manifest.version;
        match audit.versions.get(&number) {
            Some(version) if version.hash == own.hash => {}
            Some(_) => audit.report.violations.push(format!("version {number} has changed since this site saw it")),
            None => audit.record_loss(own.manifest.epoch < epoch, format!("version {number}")),
        }
    }
    for (round, own) in &own_uploads {
        match recorded_uploads.get(round) {
            Some(upload) if upload == own || (upload.receipt == own.receipt && own.status == UploadStatus::Pending) => {
            }
            Some(upload) if upload.receipt == own.receipt && precedes_restore(own) => {
                audit.record_loss(true, format!("the outcome of the upload of round {round}"));
            }
            Some(_) => audit.report.violations.push(format!("the receipt or outcome of round {round} has changed")),
            None => audit.record_loss(precedes_restore(own), format!("the upload of round {round}")),
        }
    }
    audit.report.upload_count = own_uploads.len();

    let mut entries = BTreeMap::new();
    let find_own_entry = |uploads: Vec<MergedUpload>| uploads.into_iter().find(|upload| upload.site == site);
    audit
        .visit_upload_lists(first_version, |version, uploads| _ = entries.insert(version, find_own_entry(uploads)))
        .await?;
    let sent_uploads = list_sent_uploads(config)?;
    audit.report.violations.extend(compare_entries(&entries, &sent_uploads, &own_uploads, &recorded_uploads));
    Ok(audit.report)
}

/// Dates receipts, which have no epoch, and whose time comes from any replica's clock.
struct RestoreBoundary {
    /// The versions of earlier epochs.
    earlier_versions: BTreeSet<u64>,
    /// The last round that published in an earlier epoch. Its late uploads can target the current epoch's first round.
    last_earlier_round: Option<u64>,
    /// The first round that published in the current epoch. Its uploads were trained from an earlier version.
    first_round: Option<u64>,
}

impl RestoreBoundary {
    fn new<'a>(epoch: u64, versions: impl Iterator<Item = &'a Version>) -> Self {
        let (earlier, current): (Vec<_>, Vec<_>) = versions.partition(|version| version.manifest.epoch < epoch);
        Self {
            earlier_versions: earlier.iter().map(|version| version.manifest.version).collect(),
            last_earlier_round: earlier.iter().filter_map(|version| version.manifest.round).max(),
            first_round: current.iter().filter_map(|version| version.manifest.round).min(),
        }
    }

    fn follows_receipt(&self, receipt: &Receipt) -> bool {
        let is_earlier_round = Some(receipt.round) <= self.last_earlier_round;
        self.earlier_versions.contains(&receipt.base_version)
            && self.first_round.is_none_or(|first_round| {
                receipt.target_round < first_round || is_earlier_round && receipt.target_round == first_round
            })
    }
}

/// `entries` holds the site's entry, if any, in the upload list of each version. Both other maps are keyed by round.
fn compare_entries(
    entries: &BTreeMap<u64, Option<MergedUpload>>,
    sent_uploads: &BTreeSet<(u64, Hash)>,
    own_uploads: &BTreeMap<u64, Upload>,
    recorded_uploads: &BTreeMap<u64, Upload>,
) -> Vec<String> {
    let mut violations = Vec::new();
    let mut merged_rounds = BTreeSet::new();
    let known_rounds = own_uploads.keys().next().zip(own_uploads.keys().next_back());
    for (version, entry) in entries.iter().filter_map(|(version, entry)| Some((version, entry.as_ref()?))) {
        let round = entry.round;
        let is_sent = sent_uploads.contains(&(round, entry.hash));
        // The list of sent uploads says nothing about the rounds before its first.
        let is_foreign = !is_sent && sent_uploads.first().is_some_and(|&(first_round, _)| round >= first_round);
        let is_consistent = match own_uploads.get(&round) {
            Some(own) => own.receipt.hash == entry.hash && own.status != UploadStatus::Rejected,
            None => is_sent || known_rounds.is_none_or(|(first, last)| !(first..=last).contains(&&round)),
        };
        if is_foreign {
            violations.push(format!("version {version} lists an upload of round {round} that this site never sent"));
        } else if !is_consistent {
            violations.push(format!("version {version} lists an upload of round {round} that matches no receipt"));
        }
        if !merged_rounds.insert(round) {
            violations.push(format!("version {version} merges the upload of round {round} a second time"));
        }
    }
    for (round, upload) in recorded_uploads {
        if let Some(version) = upload.version
            && entries.get(&version).is_some_and(|entry| entry.as_ref().is_none_or(|entry| entry.round != *round))
        {
            violations
                .push(format!("the upload of round {round} is recorded as merged, but version {version} omits it"));
        }
    }
    violations
}

impl<'a> Audit<'a> {
    /// Downloads all manifests, and checks the chain (P1) and the gate (P5).
    async fn load_chain(client: &'a Client, epoch: u64) -> Result<Self, ClientError> {
        let mut audit = Self { client, epoch, versions: BTreeMap::new(), report: AuditReport::default() };
        let mut parent: Option<Version> = None;
        loop {
            let from = parent.as_ref().map_or(0, |parent| parent.manifest.version + 1);
            let manifests = client.list_manifests(PageQuery { from: Some(from), limit: None }).await?;
            for text in &manifests {
                let violations = &mut audit.report.violations;
                let version = match Version::parse_manifest(text.as_bytes()) {
                    Ok(version) => version,
                    Err(error) => {
                        violations.push(format!("a manifest at or after version {from} is invalid: {error}"));
                        continue;
                    }
                };
                violations.extend(version.check_parent(parent.as_ref()).err().map(|error| error.to_string()));
                violations.extend(find_gate_violation(&version));
                audit.versions.insert(version.manifest.version, version.clone());
                parent = Some(version);
            }
            if manifests.len() < MAX_PAGE_SIZE || parent.as_ref().is_none_or(|parent| parent.manifest.version < from) {
                audit.report.version_count = audit.versions.len();
                return Ok(audit);
            }
        }
    }

    async fn compare_replica(&mut self, name: &str, address: &str) {
        // A stall of one second, or an election, ends a single attempt.
        let client = self.client.pin_address_with_retries(address);
        match Audit::load_chain(&client, self.epoch).await {
            Ok(other) => {
                let get_other_hash = |number| other.versions.get(number).map(|version| version.hash);
                let mut versions = self.versions.iter();
                if let Some((number, _)) = versions.find(|(number, own)| get_other_hash(*number) != Some(own.hash)) {
                    let violation = format!("replica {name} and another replica disagree on version {number}");
                    self.report.violations.push(violation);
                }
            }
            Err(error) => {
                self.report.warnings.push(format!("replica {name} was not audited: {error}"));
                self.report.unaudited_replicas.push(name.into());
            }
        }
    }

    async fn check_task_files(&mut self) -> Result<(), ClientError> {
        let tasks = self.client.list_tasks().await?;
        self.report.warnings.extend(tasks.describe_lost_files());
        for task in tasks.active.iter().chain(&tasks.proposed).filter(|task| !tasks.lost_bundles.contains(&task.bundle))
        {
            let subject = format!("the bundle {:.12} of task {:?}", task.bundle, task.name);
            match self.client.download_task(task.bundle).await {
                Ok(bytes) if Hash::digest_bytes(&bytes) == task.bundle => {}
                Ok(_) => self.report.violations.push(format!("{subject} has another hash")),
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => self.record_loss(false, subject),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn check_models(&mut self, first_version: u64) -> Result<(), ClientError> {
        let client = self.client;
        let manifests: Vec<_> =
            self.versions.range(first_version..).map(|(_, version)| version.manifest.clone()).collect();
        let requests = stream::iter(manifests)
            .map(|manifest| async move { (manifest.version, client.download_model(&manifest).await.err()) });
        let lost_versions = client.list_lost_versions().await?;
        let mut replies = requests.buffered(CONCURRENT_REQUEST_COUNT);
        while let Some((version, error)) = replies.next().await {
            match error {
                None => {}
                Some(error) if error.is_download_outage() => return Err(error),
                Some(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                    self.record_loss(lost_versions.contains(&version), format!("the model of version {version}"));
                }
                Some(error) => self.report.violations.push(format!("the model of version {version}: {error}")),
            }
        }
        Ok(())
    }

    /// Passes on each list that matches its manifest and keeps to the staleness limit and the quorum (P2, P5).
    async fn visit_upload_lists(
        &mut self,
        first_version: u64,
        mut visit: impl FnMut(u64, Vec<MergedUpload>),
    ) -> Result<(), ClientError> {
        let client = self.client;
        let versions: Vec<_> = self.versions.range(first_version..).map(|(_, version)| version.clone()).collect();
        let max_entry_count = versions.iter().map(|version| version.manifest.upload_count as usize).fold(1, usize::max);
        let requests = stream::iter(versions).map(|version| async move {
            let number = version.manifest.version;
            let reply =
                client.get_compressed_upload_list(number).await.map(|bytes| decompress_upload_list(number, &bytes));
            (reply, version)
        });
        let mut replies =
            requests.buffered((CONCURRENT_ENTRY_COUNT / max_entry_count).clamp(1, CONCURRENT_REQUEST_COUNT));
        let (mut last_private_version, mut has_read_list) = (None, false);
        while let Some((reply, version)) = replies.next().await {
            let number = version.manifest.version;
            match reply.map(|bytes| version.parse_upload_list(&bytes?)) {
                Ok(Ok(uploads)) => {
                    has_read_list |= !uploads.is_empty();
                    visit(number, uploads)
                }
                Ok(Err(error)) => self.report.violations.push(error.to_string()),
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                    self.record_loss(
                        version.manifest.epoch < self.epoch,
                        format!("the upload list of version {number}"),
                    );
                }
                // Earlier releases put the evidence into the list.
                Err(error) if error.get_code() == Some(ErrorCode::Forbidden) && !has_read_list => {
                    last_private_version = Some(number)
                }
                Err(error) => return Err(error),
            }
        }
        self.report.warnings.extend(last_private_version.map(|version| {
            format!(
                "only an operator can verify the upload lists up to version {version}, which show other sites' weights"
            )
        }));
        Ok(())
    }

    fn record_loss(&mut self, precedes_restore: bool, subject: String) {
        if precedes_restore {
            self.report.warnings.push(format!("{subject} was lost in a restore"));
        } else {
            self.report.violations.push(format!("{subject} is missing from the cluster"));
        }
    }
}

fn find_gate_violation(version: &Version) -> Option<String> {
    let manifest = &version.manifest;
    let passes = manifest.parent_score.zip(manifest.best_score).is_some_and(|(previous_score, best_score)| {
        check_gate(manifest.score, &Baselines { previous_score, best_score, ..Baselines::default() }).is_ok()
    });
    (manifest.kind == VersionKind::Merged && !passes)
        .then(|| format!("the score of version {} does not pass the gate", manifest.version))
}

async fn list_site_uploads(client: &Client, site: &SiteId) -> Result<BTreeMap<u64, Upload>, ClientError> {
    let mut uploads = BTreeMap::new();
    let mut from = None;
    loop {
        let page = client.list_site_uploads(site, PageQuery { from, limit: None }).await?;
        from = page.last().and_then(|upload| upload.previous_round);
        uploads.extend(page.into_iter().map(|upload| (upload.receipt.round, upload)));
        if from.is_none_or(|round| uploads.contains_key(&round)) {
            return Ok(uploads);
        }
    }
}

fn compute_digest(site: &SiteId, round: u64, hash: Hash, base_version: u64) -> u128 {
    let fields = [&round.to_le_bytes()[..], &base_version.to_le_bytes(), &hash.0, site.as_str().as_bytes()];
    u128::from_le_bytes(*Hash::digest_bytes(&fields.concat()).0.first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restore_excuses_no_upload_that_the_new_epoch_acknowledged() {
        let versions = [(3, 0), (4, 7)].map(|(version, epoch)| Version {
            manifest: pessimist_ledger::Manifest { version, epoch, round: Some(10 + version), ..Default::default() },
            hash: Hash([0; 32]),
        });
        let boundary = RestoreBoundary::new(7, versions.iter());
        let cases = [(13, 13, 3, true), (13, 14, 3, true), (14, 14, 3, false), (13, 15, 3, false), (15, 15, 4, false)];
        for (round, target_round, base_version, expected) in cases {
            let (site, hash) = ("north".parse().unwrap(), Hash([0; 32]));
            let receipt = Receipt { site, round, hash, base_version, size_bytes: 1, received_at_ms: 0, target_round };
            assert_eq!(boundary.follows_receipt(&receipt), expected, "round {round}");
        }
    }
}
