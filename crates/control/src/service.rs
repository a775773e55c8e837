//! The poll loop: read, decide, write, and reconnect.

use std::convert::Infallible;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use pessimist_site_store::ModeLock;
use pessimist_types::PlantMode;
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::config::ControlConfig;
use crate::connection::{Connection, ConnectionContext, SessionError};
use crate::controller::{ControlInputs, Controller, Update};
use crate::inputs::{InputReader, Poll};
use crate::limits_watcher::LimitsWatcher;
use crate::outputs::OutputWriter;
use crate::service_lock::ServiceLock;

/// The timeout for opening a connection, which includes the generation of a key and a controller's slow asymmetric
/// cryptography.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// A copy of this service changes the heartbeat within this many poll intervals. The polls detect a slower client.
const OBSERVATION_POLL_COUNT: u32 = 2;
/// Bounds the rate of polls while the plant's clock stands just before the start of a step.
const MIN_POLL_DELAY: Duration = Duration::from_millis(100);

/// Why a connection ends.
enum Exit {
    Shutdown,
    /// The service reconnects.
    Connection(anyhow::Error),
    /// A step cannot be recorded, so the service ends.
    Storage(anyhow::Error),
}

struct Service<'a, C: Connection> {
    inputs: &'a ControlInputs<'a>,
    config: &'a ControlConfig<C>,
    lock: ServiceLock,
    limits_watcher: &'a mut LimitsWatcher,
    shutdown: &'a CancellationToken,
    reader: InputReader<'a, C>,
    controller: Controller,
    writer: Option<OutputWriter<'a, C>>,
    /// When the latest poll began to write.
    write_time: Instant,
    logged_state: String,
}

pub async fn run_service<C: Connection>(
    inputs: &ControlInputs<'_>,
    lock: ServiceLock,
    limits_watcher: &mut Option<LimitsWatcher>,
    shutdown: &CancellationToken,
) -> anyhow::Result<()> {
    let next_watcher = match limits_watcher {
        Some(earlier) => earlier
            .create_successor(inputs.site, inputs.task)
            .map_err(|error| error.context(format!("cannot apply the limits in {}", inputs.config_path.display())))?,
        None => LimitsWatcher::new(Some(inputs.config_path), inputs.site, inputs.task),
    };
    let config = &ControlConfig::<C>::from_inputs(inputs)?;
    let controller = Controller::new(inputs, config.mode, config.series.as_deref(), config.read.keys())?;
    let mut service = Service {
        inputs,
        config,
        lock,
        // Only limits that a service has accepted are compared with a later file.
        limits_watcher: limits_watcher.insert(next_watcher),
        shutdown,
        reader: InputReader::new(config, controller.get_sensor_change()),
        controller,
        writer: OutputWriter::new(config),
        write_time: Instant::now(),
        logged_state: String::new(),
    };
    let _mode_lock = ModeLock::acquire_lock(inputs.policy_path, config.mode);
    let context = ConnectionContext {
        config_directory: inputs.config_path.parent().unwrap_or(Path::new("")),
        state_directory: &inputs.get_state_directory(),
        max_age_seconds: config.get_max_age_seconds(),
        points: config.list_points(),
    };
    tracing::info!(mode = ?config.mode, "started");

    let (mut settings, mut retry_delay) = (config.server.clone(), config.get_poll_interval());
    while !shutdown.is_cancelled() {
        let connection = apply_timeout(CONNECT_TIMEOUT, C::open_connection(&settings, &context));
        let exit = match shutdown.run_until_cancelled(connection).await.unwrap_or(Err(Exit::Shutdown)) {
            Ok(connection) => service.serve_connection(connection, &mut settings).await,
            Err(exit) => exit,
        };
        let error = match exit {
            Exit::Shutdown => break,
            Exit::Connection(error) => error,
            Exit::Storage(error) => return Err(error),
        };
        let cause = format!("{error:#}");
        service.lock.check_directory()?;
        service.controller.record_interruption(&cause)?;
        service.log_state(Err(cause));
        retry_delay = match error.downcast_ref::<SessionError>() {
            Some(error) => error.max_retry_delay.min(8 * retry_delay),
            None => config.get_poll_interval(),
        };
        shutdown.run_until_cancelled(sleep(retry_delay)).await;
    }
    service.lock.check_directory()?;
    service.controller.record_interruption("the service was stopped")?;
    service.controller.save_state()
}

async fn apply_timeout<T>(limit: Duration, future: impl Future<Output = anyhow::Result<T>>) -> Result<T, Exit> {
    let result = timeout(limit, future).await.with_context(|| format!("the server did not respond within {limit:?}"));
    result.and_then(|result| result).map_err(Exit::Connection)
}

/// Returns the pause before the next poll. A step's first poll is recorded as its start, `step_delay` from now, so
/// neither a pause nor a poll should span that instant. `max_interval` limits a pause and a slower poll together.
fn compute_poll_delay(
    step_delay: Duration,
    poll_duration: Duration,
    interval: Duration,
    max_interval: Duration,
) -> Duration {
    let max_delay = interval.max(poll_duration.min(max_interval.saturating_sub(poll_duration.mul_f64(1.5))));
    if step_delay <= max_delay {
        max_delay.min(step_delay.max(MIN_POLL_DELAY))
    } else {
        interval.min(step_delay.saturating_sub(poll_duration).max(MIN_POLL_DELAY))
    }
}

impl<'a, C: Connection> Service<'a, C> {
    async fn serve_connection(&mut self, mut connection: C, settings: &mut C::Settings) -> Exit {
        let Err(exit) = self.run_polls(&mut connection, settings).await;
        if matches!(&exit, Exit::Connection(error) if error.is::<Elapsed>()) {
            connection.adapt_to_timeout(settings);
        }
        // If this fails too, the missing heartbeat returns control to the plant.
        let close_connection = async {
            if let Some(writer) = &mut self.writer {
                writer.release_outputs(&mut connection).await.ok();
            }
            connection.close_connection().await;
        };
        timeout(self.config.get_timeout(), close_connection).await.ok();
        exit
    }

    async fn wait_for_delay(&self, delay: Duration) -> Result<(), Exit> {
        self.shutdown.run_until_cancelled(sleep(delay)).await.ok_or(Exit::Shutdown)
    }

    async fn run_polls(&mut self, connection: &mut C, settings: &mut C::Settings) -> Result<Infallible, Exit> {
        let limit = self.config.get_timeout();
        if let Some(writer) = &mut self.writer
            && apply_timeout(limit, writer.read_initial_heartbeat(connection)).await?
        {
            self.wait_for_delay(OBSERVATION_POLL_COUNT * self.config.get_poll_interval()).await?;
        }
        self.write_time = Instant::now();
        if let Some(writer) = &mut self.writer {
            apply_timeout(limit, writer.reset_outputs(connection)).await?;
        }
        self.log_state(Err("connected; waiting for the next step".into()));
        let mut next_step_time: Option<Instant> = None;
        let mut poll_duration = Duration::ZERO;
        loop {
            let step_delay =
                next_step_time.map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()));
            let (interval, max_interval) = (self.config.get_poll_interval(), self.config.get_max_heartbeat_interval());
            self.wait_for_delay(compute_poll_delay(step_delay, poll_duration, interval, max_interval)).await?;
            // The clock is read first.
            let poll_time = Instant::now();
            let (poll, output_fault) = apply_timeout(limit, self.read_points(connection)).await?;
            next_step_time = poll
                .now
                .as_ref()
                .ok()
                .map(|&now| poll_time + self.controller.compute_time_to_next_step(now) + MIN_POLL_DELAY);
            // The pauses may delay every heartbeat although no read or write exceeds the timeout.
            if self.check_delay().is_err() {
                connection.reset_delays(settings);
            }
            let update = self.decide_update(poll, output_fault).map_err(Exit::Storage)?;
            self.write_time = Instant::now();
            let result = apply_timeout(limit, self.write_outputs(connection, update)).await;
            if let Err(Exit::Connection(error)) = &result {
                self.revoke_unapplied_decision(&format!("{error:#}")).map_err(Exit::Storage)?;
            }
            if let Some(state) = result? {
                self.controller.record_state(&state).map_err(Exit::Storage)?;
            }
            poll_duration = poll_time.elapsed();
        }
    }

    /// Returns the inputs, and what is wrong with the outputs.
    async fn read_points(&mut self, connection: &mut C) -> anyhow::Result<(Poll<'a>, Option<String>)> {
        let poll = self.reader.read_inputs(connection).await?;
        let Some(writer) = &mut self.writer else { return Ok((poll, None)) };
        Ok((poll, writer.check_outputs(connection).await?))
    }

    fn decide_update(&mut self, poll: Poll, output_fault: Option<String>) -> anyhow::Result<Update> {
        self.lock.check_directory()?;
        self.limits_watcher.reload_limits(|site| {
            ControlConfig::<C>::from_inputs(&ControlInputs { site, ..*self.inputs })?;
            self.controller.replace_limits(site)
        });
        let update = match self.check_delay().and(poll.now) {
            Ok(now) => {
                let disable_cause = output_fault.or(poll.disable_cause).or(self.limits_watcher.get_error());
                self.controller.set_sensor_change(poll.sensor_change);
                let update = self.controller.handle_poll(now, poll.read_duration, &poll.readings, disable_cause)?;
                self.check_delay().map(|()| update)
            }
            Err(cause) => Err(cause),
        };
        update.or_else(|cause| {
            self.revoke_unapplied_decision(&cause)?;
            self.controller.record_interruption(&cause)?;
            Ok(Update::Replace(Err(cause)))
        })
    }

    /// An unconfirmed write may have reached the plant, but it has no effect while `active` is known to be 0.
    fn revoke_unapplied_decision(&mut self, cause: &str) -> anyhow::Result<()> {
        if self.controller.is_write_pending() && self.writer.as_ref().is_some_and(|writer| !writer.may_be_active()) {
            self.controller.record_state(&Err(cause.into()))?;
        }
        Ok(())
    }

    /// During a pause of this process, the plant's watchdog may have switched to its own setpoints.
    fn check_delay(&self) -> Result<(), String> {
        if self.write_time.elapsed() > self.config.get_max_heartbeat_interval() {
            return Err("the heartbeat was delayed by over control.timeout_seconds".into());
        }
        Ok(())
    }

    /// Returns whether the policy's setpoints now apply, unless `update` keeps the state.
    async fn write_outputs(
        &mut self,
        connection: &mut C,
        update: Update,
    ) -> anyhow::Result<Option<Result<(), String>>> {
        let state = match (update, &mut self.writer) {
            (Update::Keep, _) => None,
            (Update::Replace(Ok(values)), Some(writer)) => Some(writer.activate_setpoints(connection, &values).await?),
            (Update::Replace(setpoints), _) => Some(setpoints.map(drop)),
        };
        if let (Some(Err(_)), Some(writer)) = (&state, &mut self.writer) {
            writer.clear_active(connection).await?;
        }
        if let Some(state) = &state {
            self.log_state(state.clone());
        }
        if let Some(writer) = &mut self.writer {
            writer.advance_heartbeat(connection).await?;
        }
        Ok(state)
    }

    fn log_state(&mut self, result: Result<(), String>) {
        let state = match (result, self.config.mode) {
            (Err(cause), _) => format!("the plant's own controller acts: {cause}"),
            (Ok(()), PlantMode::Shadow) => "recording the policy's setpoints".into(),
            (Ok(()), _) => "writing the policy's setpoints".into(),
        };
        if state != self.logged_state {
            tracing::info!("{state}");
            self.logged_state = state;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_polls_start_a_step_within_two_seconds_and_keep_the_heartbeat() {
        let [interval, max_interval] = [1, 11].map(Duration::from_secs);
        for poll_duration in (0..=5000).step_by(100).map(Duration::from_millis) {
            for step_start in (60_000..66_000).step_by(50).map(Duration::from_millis) {
                let mut now = Duration::ZERO;
                let poll_time = loop {
                    let delay =
                        compute_poll_delay(step_start.saturating_sub(now), poll_duration, interval, max_interval);
                    assert!(delay + poll_duration < max_interval);
                    if now + delay >= step_start {
                        break now + delay;
                    }
                    now += delay + poll_duration;
                };
                assert!(poll_time - step_start < Duration::from_secs(2), "{poll_duration:?}, {step_start:?}");
            }
        }
    }
}
