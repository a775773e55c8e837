//! Connects a site policy to a running plant. Two front ends share one live step, in `live`: [`FeedSession`] answers a
//! text feed, and [`run_control`] polls the plant's control system and writes its setpoints.
//!
//! The plant applies the written setpoints only while its enable tag is 1, `active` is 1 and the heartbeat changes.
//! Every failure that the service detects clears `active`, and every other one stops the heartbeat. The decisions are
//! those of `pessimist_supervisor`, and a step is on disk before its setpoints are written.

mod config;
mod connection;
mod controller;
mod feed;
mod file_watcher;
mod in_force;
mod inputs;
mod limits_watcher;
mod live;
mod modbus;
mod number;
mod opc_ua;
mod outputs;
mod recorder;
mod service;
mod service_lock;
mod setpoint_mean;
mod step_record;

use std::time::Duration;

use anyhow::{bail, ensure};
pub use controller::ControlInputs;
pub use feed::{DecisionSink, FeedOptions, FeedSession, PlantFiles, SharedAdvisor};
pub use file_watcher::FileWatcher;
pub use limits_watcher::LimitsWatcher;
use pessimist_site_store::{PolicyStore, SiteConfig};
use service_lock::{DirectoryReplaced, ServiceLock};
use tokio_util::sync::CancellationToken;

/// The time between two checks for the state file of an unmounted disk.
const STATE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Runs until `shutdown` is cancelled, or a step cannot be recorded. A lost connection is retried indefinitely.
///
/// `limits_watcher` is that of the service under the previous task, so that a truncated config lifts no limit.
pub async fn run_control(
    inputs: &ControlInputs<'_>,
    limits_watcher: &mut Option<LimitsWatcher>,
    shutdown: &CancellationToken,
) -> anyhow::Result<()> {
    ensure!(!inputs.site.data_directory.as_os_str().is_empty(), "the site's config needs `data_directory`");
    let mut is_enrolled = false;
    loop {
        // The credentials may be unmounted together with the data.
        is_enrolled |= inputs.site.is_enrolled();
        if is_enrolled && shutdown.run_until_cancelled(wait_for_state(inputs.site)).await.is_none() {
            return Ok(());
        }
        let lock = ServiceLock::acquire_lock(&inputs.get_state_directory())?;
        let result = match ["opc_ua", "modbus"].map(|key| inputs.site.control.contains_key(key)) {
            [true, false] => {
                service::run_service::<opc_ua::OpcUaConnection>(inputs, lock, limits_watcher, shutdown).await
            }
            [false, true] => {
                service::run_service::<modbus::ModbusConnection>(inputs, lock, limits_watcher, shutdown).await
            }
            _ => bail!("the site's config needs exactly one of [control.opc_ua] and [control.modbus]"),
        };
        match result {
            Err(error) if error.is::<DirectoryReplaced>() => tracing::warn!("{error}, so the service starts again"),
            result => return result,
        }
    }
}

/// A disk that is mounted later would hide every row that was recorded in its mount point.
async fn wait_for_state(site: &SiteConfig) {
    let has_state = || PolicyStore::new(site).has_state();
    if !has_state() {
        tracing::warn!(
            "{} has no state.json, so the service waits for its disk; if that was lost, run `pessimist policy resume`",
            site.data_directory.display()
        );
    }
    while !has_state() {
        tokio::time::sleep(STATE_CHECK_INTERVAL).await;
    }
}
