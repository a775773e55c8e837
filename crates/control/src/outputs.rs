//! Writes the setpoints, `active` and the heartbeat.
//!
//! Each write is read back, at once and again in each poll. The heartbeat advances only while the outputs hold what
//! this process wrote, and while no other client writes it.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{bail, ensure};
use tokio::time::sleep;

use crate::config::{ControlConfig, Outputs};
use crate::connection::{Connection, Reading, WriteResponse};
use crate::number::{BoundedValue, are_equal_as_f32};

/// The heartbeat wraps at this value, so that it fits a signed 16-bit register.
const HEARTBEAT_MODULUS: f64 = 32768.0;
/// A gateway may show a write only after its next scan, so a read-back is repeated for a share of the timeout.
const READ_BACK_TIMEOUT_SHARE: f64 = 0.25;
/// The rate at which a read-back is repeated.
const READ_BACKS_PER_POLL_INTERVAL: u32 = 10;

pub struct OutputWriter<'a, C: Connection> {
    config: &'a ControlConfig<C>,
    outputs: &'a Outputs<C::Point>,
    /// The latest value that was read from the heartbeat.
    heartbeat: Option<f64>,
    /// When another client last changed the heartbeat.
    foreign_write_time: Option<Instant>,
    /// Whether the latest check found no other client that writes the heartbeat.
    is_sole_writer: bool,
    /// While this process may have set `active`, the value of each of `outputs.setpoints`.
    active_setpoints: Option<Vec<f64>>,
    /// Whether `active` was 0 when it was last read on this connection.
    is_cleared: bool,
}

fn describe_mismatch(written: f64, stored: &Reading) -> Option<String> {
    match stored {
        Ok(stored) if are_equal_as_f32(written, *stored) => None,
        Ok(stored) => Some(format!("{:?} was written, but {:?} is stored", written as f32, *stored as f32)),
        Err(cause) => Some(format!("{:?} was written, but cannot be read back: {cause}", written as f32)),
    }
}

async fn read_point<C: Connection>(connection: &mut C, point: &C::Point) -> anyhow::Result<Reading> {
    Ok(connection.read_points(&[point], false).await?.remove(0))
}

impl<'a, C: Connection> OutputWriter<'a, C> {
    /// Returns `None` in a mode that writes nothing.
    pub fn new(config: &'a ControlConfig<C>) -> Option<Self> {
        Some(Self {
            config,
            outputs: config.get_outputs()?,
            heartbeat: None,
            foreign_write_time: None,
            is_sole_writer: false,
            active_setpoints: None,
            is_cleared: false,
        })
    }

    /// Returns whether this process has sent `active` = 1 since it last confirmed a 0.
    pub fn may_be_active(&self) -> bool {
        self.active_setpoints.is_some()
    }

    /// Returns whether the heartbeat has a new value.
    fn update_heartbeat(&mut self, reading: Reading) -> bool {
        reading.is_ok_and(|value| self.heartbeat.replace(value) != Some(value))
    }

    /// Starts a connection, and returns whether the heartbeat has a value that this process does not know. Either side
    /// may have restarted, so only a further change shows another client.
    pub async fn read_initial_heartbeat(&mut self, connection: &mut C) -> anyhow::Result<bool> {
        self.is_sole_writer = false;
        Ok(self.update_heartbeat(read_point(connection, &self.outputs.heartbeat).await?))
    }

    /// Clears `active`, which a killed process may have left set, and writes the connection's first heartbeat.
    pub async fn reset_outputs(&mut self, connection: &mut C) -> anyhow::Result<()> {
        self.check_outputs(connection).await?;
        self.release_outputs(connection).await?;
        self.advance_heartbeat(connection).await
    }

    /// Reads the outputs, and describes what another client or the plant has changed.
    pub async fn check_outputs(&mut self, connection: &mut C) -> anyhow::Result<Option<String>> {
        let Outputs { heartbeat, active, setpoints } = self.outputs;
        let written = setpoints.iter().zip(self.active_setpoints.iter().flatten());
        let mut expected: Vec<_> = written.map(|((name, point), &value)| (name.as_str(), point, value)).collect();
        expected.push(("active", active, self.active_setpoints.is_some().into()));
        let points: Vec<_> = expected.iter().map(|&(_, point, _)| point).chain([heartbeat]).collect();
        let mut readings = connection.read_points(&points, false).await?;

        if self.update_heartbeat(readings.remove(expected.len())) {
            self.foreign_write_time = Some(Instant::now());
        }
        let max_interval = self.config.get_max_heartbeat_interval();
        self.is_sole_writer = self.foreign_write_time.is_none_or(|time| time.elapsed() > max_interval);
        self.is_cleared = readings.last() == Some(&Ok(0.0));
        if !self.is_sole_writer {
            return Ok(Some("another client writes the heartbeat, so this service writes nothing".into()));
        }
        Ok(expected.iter().zip(&readings).find_map(|(&(name, _, written), stored)| {
            Some(format!("the output {name} has changed: {}", describe_mismatch(written, stored)?))
        }))
    }

    /// Writes the `values` and then sets `active`. After an inner error, the caller must clear `active`.
    pub async fn activate_setpoints(
        &mut self,
        connection: &mut C,
        values: &BTreeMap<String, BoundedValue>,
    ) -> anyhow::Result<Result<(), String>> {
        let Outputs { active, setpoints, .. } = self.outputs;
        // The policy's gain and safety hold only for all of its setpoints together.
        if !values.keys().eq(setpoints.keys()) {
            let (actual, expected) = (values.keys(), setpoints.keys());
            return Ok(Err(format!(
                "the policy sets {actual:?}, but the mode's setpoints are {expected:?}; list exactly the policy's as \
                 outputs"
            )));
        }
        let mut stored_values = Vec::new();
        for (name, point) in setpoints {
            match self.write_verified(connection, name, point, &[values[name]]).await? {
                Ok(value) => stored_values.push(value),
                Err(cause) => return Ok(Err(cause)),
            }
        }
        (self.active_setpoints, self.is_cleared) = (Some(stored_values), false);
        Ok(self.write_verified(connection, "active", active, &[BoundedValue::from_exact(1.0)]).await?.map(drop))
    }

    /// A failure is an error of the connection, so that no heartbeat confirms an `active` that could not be cleared.
    pub async fn clear_active(&mut self, connection: &mut C) -> anyhow::Result<()> {
        // Another client's heartbeat would confirm the setpoints of this process indefinitely.
        if !self.is_cleared && (self.is_sole_writer || self.active_setpoints.is_some()) {
            let zero = [BoundedValue::from_exact(0.0)];
            self.write_verified(connection, "active", &self.outputs.active, &zero)
                .await?
                .map_err(anyhow::Error::msg)?;
            self.is_cleared = true;
        }
        self.active_setpoints = None;
        Ok(())
    }

    /// Like [`Self::clear_active`], whatever value was last read.
    pub async fn release_outputs(&mut self, connection: &mut C) -> anyhow::Result<()> {
        self.is_cleared = false;
        self.clear_active(connection).await
    }

    pub async fn advance_heartbeat(&mut self, connection: &mut C) -> anyhow::Result<()> {
        if !self.is_sole_writer {
            return Ok(());
        }
        let next = (self.heartbeat.unwrap_or(0.0).round() + 1.0).rem_euclid(HEARTBEAT_MODULUS);
        // A narrower type wraps after its own maximum, so a bit alternates.
        let candidates = [next, 0.0].map(BoundedValue::from_exact);
        match self.write_verified(connection, "heartbeat", &self.outputs.heartbeat, &candidates).await? {
            Ok(value) => ensure!(self.update_heartbeat(Ok(value)), "the heartbeat's type and scale cannot hold {next}"),
            Err(cause) => bail!(cause),
        }
        Ok(())
    }

    /// Writes the first of the `candidates` that `point` can hold, and returns it once it was read back.
    async fn write_verified(
        &self,
        connection: &mut C,
        name: &str,
        point: &C::Point,
        candidates: &[BoundedValue],
    ) -> anyhow::Result<Reading> {
        let mut result = Err(String::new());
        for &candidate in candidates {
            match connection.write_point(point, candidate).await? {
                Ok((written, response)) => {
                    result = self.read_back(connection, name, point, written, response).await?;
                    break;
                }
                Err(cause) => result = Err(cause),
            }
        }
        Ok(result.map_err(|cause| format!("cannot write {name}: {cause}")))
    }

    async fn read_back(
        &self,
        connection: &mut C,
        name: &str,
        point: &C::Point,
        written: f64,
        response: WriteResponse,
    ) -> anyhow::Result<Reading> {
        let deadline = Instant::now() + self.config.get_timeout().mul_f64(READ_BACK_TIMEOUT_SHARE);
        let mut active_setpoints = self.outputs.setpoints.keys().zip(self.active_setpoints.iter().flatten());
        let previous = active_setpoints.find_map(|(setpoint, &value)| (setpoint == name).then_some(value));
        loop {
            let stored = read_point(connection, point).await?;
            // The plant is applying this setpoint, so any value but the previous one ends the wait.
            let is_wrong = previous.is_some_and(|previous| describe_mismatch(previous, &stored).is_some());
            return Ok(match (&response, describe_mismatch(written, &stored)) {
                (WriteResponse::Clamped, None) => Err(format!("the server reports that it clamped {}", written as f32)),
                // Some devices reject a write of the value that they already hold.
                (_, None) => Ok(written),
                (WriteResponse::Rejected(cause), _) => Err(cause.clone()),
                (WriteResponse::Accepted, _) if !is_wrong && Instant::now() < deadline => {
                    sleep(self.config.get_poll_interval() / READ_BACKS_PER_POLL_INTERVAL).await;
                    continue;
                }
                (_, Some(mismatch)) => Err(mismatch),
            });
        }
    }
}
