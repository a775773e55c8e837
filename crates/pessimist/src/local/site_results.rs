//! What each site made of the run's release.

use std::time::{Duration, Instant};

use anyhow::Result;
use pessimist_agent::predict_health;
use pessimist_ledger::{HoldReason, Site, SiteStatus};
use pessimist_protocol::Client;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::SiteReport;
use pessimist_site_store::{PolicyRecord, PolicyStatus};
use pessimist_types::{GainInterval, Release, SavingsReport, SiteHealth, SiteId};
use serde::Serialize;

use super::layout::{Layout, get_agent_log_path};
use super::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A site without a heartbeat for this long is paused, and is not awaited.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_secs(20);
/// How long `local` waits for the sites to derive their policies from the release.
const DERIVATION_TIMEOUT: Duration = Duration::from_secs(600);

/// An entry of `sites` in summary.json.
#[derive(Serialize)]
pub struct SiteResult {
    pub id: SiteId,
    pub adopted: bool,
    pub flagged: bool,
    pub reason: String,
    pub estimated_gain: Option<GainInterval>,
    pub estimated_gain_percent: Option<GainInterval>,
    pub measured_savings: Option<SavingsReport>,
}

/// Waits until every live site has derived its policy for the current release from the log as of `started_at_ms`, under
/// the flags and clearances of the run that has ended, and has reported it.
pub async fn wait_for_site_policies(
    client: &Client,
    layout: &Layout,
    started_at_ms: u64,
    progress: &Progress,
) -> Result<()> {
    let status = client.get_status().await?;
    if status.state.last_release == 0 {
        return Ok(());
    }
    // During a restore's hold, a site keeps the release that it has, or stays without one.
    let is_withheld = status.state.hold_reason == Some(HoldReason::Restore);
    let is_current = |site: &Site, record: Option<PolicyRecord>| {
        // Only the pilots get a candidate.
        let is_pilot = status.staging_policy.as_ref().is_some_and(|policy| policy.is_pilot(site));
        let expected_release = match status.candidate.filter(|_| !is_pilot) {
            Some(_) => status.release.map(|release| release.release),
            None => Some(status.state.last_release),
        };
        let expected_release = expected_release.filter(|_| !is_withheld);
        record.map_or(expected_release.is_none(), |record| {
            expected_release.is_none_or(|expected| record.release.release == expected)
                && record.checked_at_ms >= Some(started_at_ms)
                && (!record.is_provisional || status.state.active_run.is_some())
        })
    };
    let (mut awaited_sites, start) = (layout.policy_stores.clone(), Instant::now());
    loop {
        for SiteReport { site, seen_at_ms, health, .. } in client.list_sites().await? {
            let status = awaited_sites.get(&site.id).and_then(|store| store.read_status().ok());
            let is_done =
                status.is_some_and(|status| is_current(&site, status.latest.clone()) && is_reported(status, health));
            if is_done || site.status == SiteStatus::Revoked {
                awaited_sites.remove(&site.id);
            }
            let heartbeat_age = Duration::from_millis(get_now_ms().saturating_sub(seen_at_ms.unwrap_or(started_at_ms)));
            if (heartbeat_age > MAX_HEARTBEAT_AGE || start.elapsed() > DERIVATION_TIMEOUT)
                && awaited_sites.remove(&site.id).is_some()
            {
                let log_path = get_agent_log_path(&layout.log_directory, &site.id);
                progress.print_line(format!(
                    "warning: site {} did not derive its policy (see {})",
                    site.id,
                    log_path.display()
                ));
            }
        }
        if awaited_sites.is_empty() {
            return Ok(());
        }
        progress.show_message(format!("{} sites are deriving their policies", awaited_sites.len()));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn is_reported(status: PolicyStatus, health: Option<SiteHealth>) -> bool {
    let mut expected = predict_health(status, health.clone());
    expected.truncate_texts();
    health == Some(expected)
}

/// A site counts as adopting only if its installed policy is that of `release`.
pub fn read_site_results(layout: &Layout, reports: &[SiteReport], release: Option<Release>) -> Result<Vec<SiteResult>> {
    let mut results = Vec::new();
    for SiteReport { site, .. } in reports {
        let Some(store) = layout.policy_stores.get(&site.id) else { continue };
        let status = store.read_status()?;
        let record = status.installed.filter(|record| Some(record.release) == release).unwrap_or_else(|| {
            let reason = match release {
                _ if site.status == SiteStatus::Revoked => "the site is revoked",
                Some(_) => "the release is not installed",
                None => "the night has no release",
            };
            PolicyRecord { reason: reason.into(), ..PolicyRecord::default() }
        });
        results.push(SiteResult {
            id: site.id.clone(),
            adopted: record.adopted,
            flagged: site.statistics.last_evidence.as_ref().is_some_and(|evidence| evidence.flagged),
            reason: record.reason,
            estimated_gain: record.estimated_gain,
            estimated_gain_percent: record.estimated_gain_percent,
            measured_savings: status
                .latest
                .filter(|_| site.status.receives_releases())
                .and_then(|record| record.measured_savings),
        });
    }
    Ok(results)
}
