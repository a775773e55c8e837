//! The poll loop: read, decide, write, and reconnect.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use jiff::{SignedDuration, Timestamp};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::config::{ControlConfig, Mode, Outputs};
use crate::connection::{Connection, ConnectionContext, LoginRefused, Reading};
use crate::controller::{ControlInputs, Controller, Setpoints, Update};
use crate::number::BoundedValue;

/// Includes the generation of a key and a controller's slow asymmetric cryptography.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LOGIN_RETRY_DELAY: Duration = Duration::from_secs(900);
/// Below the smallest offset of a time zone from UTC, and above a controller's usual drift.
const MAX_CLOCK_DIFFERENCE_SECONDS: f64 = 600.0;
/// The heartbeat fits a signed 16-bit register.
const HEARTBEAT_MODULUS: u16 = 1 << 15;

struct Poll<'a> {
    now: Result<Timestamp, String>,
    is_enabled: bool,
    readings: Vec<(&'a str, Reading)>,
}

struct Service<'a, C: Connection> {
    config: &'a ControlConfig<C>,
    controller: Controller,
    heartbeat: u16,
    /// The latest value of `control.clock`, and when it first appeared.
    clock_change: Option<(f64, Instant)>,
    logged_state: String,
}

pub async fn run_service<C: Connection>(
    inputs: &ControlInputs<'_>,
    shutdown: &CancellationToken,
) -> anyhow::Result<()> {
    let step_seconds = inputs.task.step_seconds;
    let config = ControlConfig::<C>::from_inputs(inputs)?;
    let trial = inputs.site.trial.as_ref().filter(|_| config.mode != Mode::Shadow);
    let controller = Controller::new(inputs, trial, config.series.as_deref())?;
    let mut service =
        Service { config: &config, controller, heartbeat: 0, clock_change: None, logged_state: String::new() };
    let state_directory = &inputs.get_state_directory();
    let context = ConnectionContext { config_directory: inputs.config_directory, state_directory, step_seconds };
    tracing::info!(mode = ?config.mode, "started");

    let poll_interval = Duration::from_secs_f64(config.poll_seconds);
    let mut retry_delay = poll_interval;
    let connect_to_server = || apply_timeout(CONNECT_TIMEOUT, C::open_connection(&config.server, context));
    while !shutdown.is_cancelled()
        && let Some(connection) = shutdown.run_until_cancelled(connect_to_server()).await
    {
        let result = match connection {
            Ok(connection) => service.serve_connection(connection, shutdown).await?,
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            service.log_state(Err(format!("{error:#}")));
            retry_delay =
                if error.is::<LoginRefused>() { MAX_LOGIN_RETRY_DELAY.min(8 * retry_delay) } else { poll_interval };
            shutdown.run_until_cancelled(sleep(retry_delay)).await;
        }
    }
    service.controller.save_state()
}

async fn apply_timeout<T>(limit: Duration, future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    timeout(limit, future).await.map_err(|_| anyhow!("the server did not respond within {limit:?}"))?
}

impl<'a, C: Connection> Service<'a, C> {
    /// The inner error is the connection's, which is retried. The outer one ends the service.
    async fn serve_connection(
        &mut self,
        mut connection: C,
        shutdown: &CancellationToken,
    ) -> anyhow::Result<anyhow::Result<()>> {
        let request_timeout = Duration::from_secs_f64(self.config.timeout_seconds);
        let poll_interval = Duration::from_secs_f64(self.config.poll_seconds);
        let mut write_start = Instant::now();
        // `active` may still be set by a process that was killed, so it is cleared before the first heartbeat.
        let mut update = Update::Replace(Err("connected; waiting for the next step".into()));
        let result = loop {
            // During a pause of this process, the plant's watchdog may have switched to its own setpoints.
            if std::mem::replace(&mut write_start, Instant::now()).elapsed() > poll_interval + request_timeout {
                update = Update::Replace(Err("the heartbeat was delayed by over control.timeout_seconds".into()));
            }
            if let Err(error) = apply_timeout(request_timeout, self.write_outputs(&mut connection, update)).await {
                break Ok(Err(error));
            }
            if shutdown.run_until_cancelled(sleep(poll_interval)).await.is_none() {
                break Ok(Ok(()));
            }
            update = match apply_timeout(request_timeout, self.read_inputs(&mut connection)).await {
                Err(error) => break Ok(Err(error)),
                Ok(Poll { now: Err(cause), .. }) => Update::Replace(Err(format!("control.clock: {cause}"))),
                Ok(Poll { now: Ok(now), is_enabled, readings }) => {
                    match self.controller.handle_poll(now, &readings, is_enabled) {
                        Ok(update) => update,
                        Err(error) => break Err(error),
                    }
                }
            };
        };
        // If this fails too, the missing heartbeat returns control to the plant.
        let close_connection = async {
            if let Some(outputs) = self.config.get_outputs() {
                write_signal(&mut connection, "active", &outputs.active, 0).await.ok();
            }
            connection.close_connection().await;
        };
        timeout(request_timeout, close_connection).await.ok();
        result
    }

    async fn read_inputs(&mut self, connection: &mut C) -> anyhow::Result<Poll<'a>> {
        let ControlConfig { clock, enable, read, .. } = self.config;
        let now = match clock {
            Some(point) => {
                connection.read_points(&[point], false).await?.remove(0).and_then(|value| self.check_clock(value))
            }
            None => Ok(Timestamp::now()),
        };
        let is_enabled = match enable {
            Some(point) => connection.read_points(&[point], false).await? == [Ok(1.0)],
            None => true,
        };
        let readings = connection.read_points(&read.values().collect::<Vec<_>>(), true).await?;
        Ok(Poll { now, is_enabled, readings: read.keys().map(String::as_str).zip(readings).collect() })
    }

    /// A gateway that has lost its controller keeps serving the last values, the clock's included.
    fn check_clock(&mut self, seconds: f64) -> Result<Timestamp, String> {
        self.clock_change.take_if(|(previous, _)| *previous != seconds);
        let (_, change_time) = self.clock_change.get_or_insert((seconds, Instant::now()));
        if change_time.elapsed().as_secs_f64() > self.config.timeout_seconds {
            return Err(format!("the value has stopped at {seconds}, so all values are stale"));
        }
        let difference = seconds - Timestamp::now().as_second() as f64;
        if difference.abs() > MAX_CLOCK_DIFFERENCE_SECONDS && !self.config.accelerated {
            return Err(format!(
                "it differs by over {MAX_CLOCK_DIFFERENCE_SECONDS} s from this machine's clock; both must give UTC"
            ));
        }
        (SignedDuration::try_from_secs_f64(seconds).and_then(Timestamp::from_duration).ok())
            .filter(|_| seconds > 0.0)
            .ok_or_else(|| format!("{seconds} is not a Unix time in seconds"))
    }

    async fn write_outputs(&mut self, connection: &mut C, update: Update) -> anyhow::Result<()> {
        let outputs = self.config.get_outputs();
        if let Update::Replace(mut setpoints) = update {
            if let Some(outputs) = outputs {
                setpoints = write_setpoints(connection, outputs, setpoints).await?;
                write_signal(connection, "active", &outputs.active, setpoints.is_ok().into()).await?;
            }
            self.log_state(setpoints.map(drop));
        }
        let Some(outputs) = outputs else { return Ok(()) };
        self.heartbeat = (self.heartbeat + 1) % HEARTBEAT_MODULUS;
        write_signal(connection, "heartbeat", &outputs.heartbeat, self.heartbeat).await
    }

    fn log_state(&mut self, result: Result<(), String>) {
        let state = match (result, self.config.mode) {
            (Err(cause), _) => format!("the plant's own controller acts: {cause}"),
            (Ok(()), Mode::Shadow) => "recording the policy's setpoints".into(),
            (Ok(()), _) => "writing the policy's setpoints".into(),
        };
        if state != self.logged_state {
            tracing::info!("{state}");
            self.logged_state = state;
        }
    }
}

/// Returns `setpoints`, or the first rejection.
async fn write_setpoints<C: Connection>(
    connection: &mut C,
    outputs: &Outputs<C::Point>,
    setpoints: Setpoints,
) -> anyhow::Result<Setpoints> {
    let Ok(values) = &setpoints else { return Ok(setpoints) };
    // The policy's gain and safety hold only for all of its setpoints together.
    if let Some(name) = values.keys().find(|name| !outputs.setpoints.contains_key(*name)) {
        return Ok(Err(format!("the policy also sets {name}, which control.read and the mode's setpoints lack")));
    }
    for (name, point) in &outputs.setpoints {
        let Some(value) = values.get(name) else { return Ok(Err(format!("the policy has no value for {name}"))) };
        if let Err(cause) = connection.write_point(point, *value).await? {
            return Ok(Err(format!("cannot write {name}: {cause}")));
        }
    }
    Ok(setpoints)
}

/// A rejection is an error, so that no heartbeat confirms an `active` that could not be cleared.
async fn write_signal<C: Connection>(
    connection: &mut C,
    name: &str,
    point: &C::Point,
    value: u16,
) -> anyhow::Result<()> {
    let result = connection.write_point(point, BoundedValue::from_exact(value.into())).await?;
    result.map_err(anyhow::Error::msg).with_context(|| format!("cannot write {name}"))
}
