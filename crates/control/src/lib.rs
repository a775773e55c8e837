//! The service that connects a site policy to a plant's control system.
//!
//! The plant applies the written setpoints only while its enable tag is 1, `active` is 1 and the heartbeat changes.
//! Every failure that the service detects clears `active`, and every other one stops the heartbeat. The decisions are
//! those of `pessimist_advice`, and a step is on disk before its setpoints are written.

mod config;
mod connection;
mod controller;
mod inputs;
mod modbus;
mod number;
mod opc_ua;
mod open_path;
mod outputs;
mod recorder;
mod service;
mod service_lock;
mod setpoint_mean;
mod step_record;

use anyhow::{bail, ensure};
pub use controller::ControlInputs;
use tokio_util::sync::CancellationToken;

/// Runs until `shutdown` is cancelled, or a step cannot be recorded. A lost connection is retried indefinitely.
pub async fn run_control(inputs: &ControlInputs<'_>, shutdown: &CancellationToken) -> anyhow::Result<()> {
    ensure!(!inputs.site.data_directory.as_os_str().is_empty(), "the site's config needs `data_directory`");
    let lock = service_lock::ServiceLock::acquire_lock(inputs.get_state_directory())?;
    match ["opc_ua", "modbus"].map(|key| inputs.site.control.contains_key(key)) {
        [true, false] => service::run_service::<opc_ua::OpcUaConnection>(inputs, lock, shutdown).await,
        [false, true] => service::run_service::<modbus::ModbusConnection>(inputs, lock, shutdown).await,
        _ => bail!("the site's config needs exactly one of [control.opc_ua] and [control.modbus]"),
    }
}
