//! Ends the policies that the alliance took back, and passes each release to the task that derives the site's policy.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use pessimist_ledger::Version;
use pessimist_protocol::Client;
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{ErrorCode, PageQuery, RunDescription, SiteView};
use pessimist_site_store::{PolicyStore, Record, Storage, WarningLimiter};
use pessimist_task::Task;
use pessimist_types::Release;
use tokio::sync::watch;

use super::Agent;
use crate::site_policy::ReleaseContents;
use crate::state::get_current_release;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Makes the policy files follow the lease and the plant's hold. Unlike the main loop, it needs neither the log, nor a
/// download, nor free space.
pub(super) async fn enforce_site_state(
    mut views: watch::Receiver<Option<SiteView>>,
    releases: watch::Sender<Option<ReleaseContents>>,
    store: PolicyStore,
) -> anyhow::Result<()> {
    let mut warnings = WarningLimiter::default();
    loop {
        let (release, is_new_site) = match &*views.borrow_and_update() {
            Some(view) => (get_current_release(view), is_site_new(view)),
            None => (None, false),
        };
        if let Some(release) =
            release.filter(|release| release.is_withdrawal && is_newer_than_published(&releases, release))
        {
            releases.send_replace(Some(ReleaseContents { release, model: None, task_text: None }));
        }
        let store = store.clone();
        let result = run_blocking(move || {
            if is_new_site && !store.has_state() {
                store.create_state_file()?;
            }
            store.enforce_state(true)
        });
        result.await.unwrap_or_else(|error| warnings.log_warning(error));
        tokio::select! {
            result = views.changed() => result?,
            () = tokio::time::sleep(RETRY_DELAY) => {}
        }
    }
}

/// Whether the site has had no state that it could have lost. It then has a certificate that this `enrol` did not issue.
fn is_site_new(view: &SiteView) -> bool {
    !view.is_restoring
        && view.last_upload.is_none()
        && view.lease.as_ref().is_some_and(|lease| lease.hold.sequence == 0)
}

fn is_rollback(release: Release) -> bool {
    release.restored_release.is_some() && !release.is_withdrawal
}

fn is_newer_than_published(releases: &watch::Sender<Option<ReleaseContents>>, release: &Release) -> bool {
    releases.borrow().as_ref().is_none_or(|published| release.release > published.release.release)
}

/// Returns the model and the task's text.
async fn download_release(client: &Client, storage: &Storage, release: Release) -> anyhow::Result<(Bytes, Bytes)> {
    let manifests = client.list_manifests(PageQuery { from: Some(release.version), limit: Some(1) }).await?;
    let version = Version::parse_manifest(manifests.first().context("the cluster returned no manifest")?.as_bytes())?;
    ensure!(version.hash == release.hash, "the manifest of version {} has another hash", release.version);
    let model = client.download_model(&version.manifest).await?;
    let task_text = fetch_task_text(client, storage, &version).await?.with_context(|| {
        let hash = version.manifest.task_hash;
        format!("its policy needs the task with hash {hash}, which a restore lost; schedule that task again")
    })?;
    Ok((model.into(), task_text.into()))
}

/// If a restore lost the version's run, looks for its task among the site's copies and in the schedule.
pub(super) async fn fetch_task_text(
    client: &Client,
    storage: &Storage,
    version: &Version,
) -> anyhow::Result<Option<String>> {
    let hash = version.manifest.task_hash;
    let has_hash = |text: &String| Task::parse_toml(text).is_ok_and(|task| task.compute_hash() == hash.to_string());
    match client.get_run_description(version.manifest.run).await {
        Ok(RunDescription { spec, .. }) if spec.task_hash == hash => Ok(Some(spec.task_text)),
        Err(error) if error.get_code() != Some(ErrorCode::NotFound) => Err(error.into()),
        _ => match storage.list_task_texts()?.into_iter().find(has_hash) {
            Some(text) => Ok(Some(text)),
            None => Ok(Some(client.get_next_task().await?).filter(has_hash)),
        },
    }
}

impl<'a> Agent<'a> {
    pub(super) async fn install_release(&mut self, release: Release, epoch: u64) -> anyhow::Result<()> {
        let mut contents = ReleaseContents { release, model: None, task_text: None };
        if !release.is_withdrawal {
            let (model, task_text) = download_release(self.client, &self.storage, release).await?;
            (contents.model, contents.task_text) = (Some(model.clone()), Some(task_text.clone()));
            let storage = self.storage.clone();
            run_blocking(move || storage.write_release(release.version, &model, &task_text)).await?;
        }
        // A download can outlast the withdrawal of its release. A lower number can also follow a restore.
        let is_current = self.views.borrow().as_ref().and_then(get_current_release) == Some(release);
        let is_redundant = self.releases.borrow().as_ref().is_some_and(|published| {
            *published == contents || !is_current && published.release.release > release.release
        });
        if !is_redundant {
            self.releases.send_replace(Some(contents));
        }
        self.append_records(&[Record::Release { release, epoch }]).await
    }

    /// Returns a future that publishes rollbacks to verified versions, for use beside a step that can take minutes.
    pub(super) fn forward_rollbacks(&self) -> impl Future<Output = anyhow::Error> + use<'a> {
        let (client, mut views, releases) = (self.client, self.views.clone(), self.releases.clone());
        let (store, storage, head) = (self.store.clone(), self.storage.clone(), self.state.get_highest_seen());
        let is_due = move |release: &Release, releases: &watch::Sender<_>| {
            is_rollback(*release)
                && head.is_some_and(|head| release.version <= head.version)
                && is_newer_than_published(releases, release)
                && !store.states.read_state().is_version_refused(release.hash)
        };
        async move {
            loop {
                let release = (views.borrow_and_update().as_ref())
                    .filter(|view| !view.is_restoring && !view.is_release_withheld)
                    .and_then(get_current_release);
                let Some(release) = release.filter(|release| is_due(release, &releases)) else {
                    match views.changed().await {
                        Ok(()) => continue,
                        Err(error) => return error.into(),
                    }
                };
                match download_release(client, &storage, release).await {
                    Ok((model, task_text)) if is_due(&release, &releases) => {
                        let (model, task_text) = (Some(model), Some(task_text));
                        releases.send_replace(Some(ReleaseContents { release, model, task_text }));
                    }
                    // The main loop repeats the download after its step, and reports a failure.
                    _ => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        }
    }
}
