//! Reads each poll's inputs, and detects a stale feed.
//!
//! A gateway that has lost its controller keeps serving the last values, often with a good status and new timestamps.

use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::config::ControlConfig;
use crate::connection::{Connection, Reading};

/// The largest difference between the plant's clock and this machine's. It is below the smallest offset of a time zone
/// from UTC, and above a controller's usual drift.
const MAX_CLOCK_DIFFERENCE_SECONDS: f64 = 600.0;

/// The sensors' latest values, and when one of them last changed. With it, a restart does not pass for a change.
#[derive(Clone, Serialize, Deserialize)]
pub struct SensorChange {
    /// The bits of each value, which JSON keeps exactly.
    values: Vec<Option<u64>>,
    time: Timestamp,
}

pub struct Poll<'a> {
    pub now: Result<Timestamp, String>,
    /// The time from the request for `now` until the last sensor was read.
    pub read_duration: SignedDuration,
    /// Why `control.enable` forbids the policy's setpoints.
    pub disable_cause: Option<String>,
    pub readings: Vec<(&'a str, Reading)>,
    /// `None` with `control.clock`.
    pub sensor_change: Option<SensorChange>,
}

pub struct InputReader<'a, C: Connection> {
    config: &'a ControlConfig<C>,
    /// The bits of the latest value of `control.clock` or, without that tag, of each sensor.
    latest_values: Vec<Option<u64>>,
    change_time: Instant,
}

impl<'a, C: Connection> InputReader<'a, C> {
    /// `sensor_change` is from the previous process.
    pub fn new(config: &'a ControlConfig<C>, sensor_change: Option<SensorChange>) -> Self {
        let SensorChange { values, time } = (sensor_change.filter(|_| config.clock.is_none()))
            .unwrap_or(SensorChange { values: Vec::new(), time: Timestamp::now() });
        let age: Duration = Timestamp::now().duration_since(time).try_into().unwrap_or_default();
        Self { config, latest_values: values, change_time: Instant::now() - age }
    }

    pub async fn read_inputs(&mut self, connection: &mut C) -> anyhow::Result<Poll<'a>> {
        let ControlConfig { clock, enable, read, setpoint_tags, .. } = self.config;
        let (start_time, mut read_duration) = (Instant::now(), SignedDuration::ZERO);
        let now = match clock {
            Some(point) => (connection.read_points(&[point], false).await?.remove(0))
                .and_then(|seconds| self.check_clock(seconds))
                .map_err(|cause| format!("control.clock: {cause}")),
            None => Ok(Timestamp::now()),
        };
        let disable_cause = match enable {
            Some(point) => match connection.read_points(&[point], false).await?.remove(0) {
                Ok(1.0) => None,
                Ok(_) => Some("control.enable is not 1".into()),
                Err(cause) => Some(format!("control.enable: {cause}")),
            },
            None => None,
        };
        let mut readings = Vec::new();
        // A setpoint may be constant for months, and may echo this service's writes, so it says nothing about staleness.
        for are_sensors in [true, false] {
            let entries = read.iter().filter(|(tag, _)| setpoint_tags.contains(*tag) != are_sensors);
            let (tags, points): (Vec<_>, Vec<_>) = entries.map(|(tag, point)| (tag.as_str(), point)).unzip();
            let mut values = connection.read_points(&points, are_sensors).await?;
            if are_sensors {
                read_duration = start_time.elapsed().try_into()?;
            }
            if are_sensors && clock.is_none() {
                self.check_sensors(&mut values);
            }
            readings.extend(tags.into_iter().zip(values));
        }
        let sensor_change = clock.is_none().then(|| self.get_sensor_change());
        Ok(Poll { now, read_duration, disable_cause, readings, sensor_change })
    }

    fn get_sensor_change(&self) -> SensorChange {
        SensorChange { values: self.latest_values.clone(), time: Timestamp::now() - self.change_time.elapsed() }
    }

    /// Returns for how long none of the `readings` has had a new value.
    fn measure_constant_seconds(&mut self, readings: &[Reading]) -> f64 {
        self.latest_values.resize(readings.len(), None);
        for (latest, reading) in self.latest_values.iter_mut().zip(readings) {
            if reading.as_ref().is_ok_and(|&value| latest.replace(value.to_bits()) != Some(value.to_bits())) {
                self.change_time = Instant::now();
            }
        }
        self.change_time.elapsed().as_secs_f64()
    }

    fn check_sensors(&mut self, readings: &mut [Reading]) {
        let max_age_seconds = self.config.get_max_age_seconds();
        if self.measure_constant_seconds(readings) > max_age_seconds {
            let cause = format!("the feed is stale, since no sensor has changed for {max_age_seconds} s");
            readings.iter_mut().filter(|reading| reading.is_ok()).for_each(|reading| *reading = Err(cause.clone()));
        }
    }

    fn check_clock(&mut self, seconds: f64) -> Result<Timestamp, String> {
        if self.measure_constant_seconds(&[Ok(seconds)]) > self.config.timeout_seconds {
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
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::modbus::ModbusConnection;

    #[test]
    fn a_restart_is_no_change_of_the_sensors() {
        let text = "modbus = { address = '', unit_id = 1, max_age_seconds = 600 }";
        let config: ControlConfig<ModbusConnection> = toml::from_str(text).unwrap();
        let mut reader = InputReader::new(&config, None);
        reader.check_sensors(&mut [Ok(0.1), Ok(2.0)]);
        reader.change_time -= Duration::from_secs(700);
        let stored = serde_json::to_string(&reader.get_sensor_change()).unwrap();
        for (value, is_stale) in [(2.0, true), (2.5, false)] {
            let mut readings = [Ok(0.1), Ok(value)];
            InputReader::new(&config, serde_json::from_str(&stored).unwrap()).check_sensors(&mut readings);
            assert_eq!(readings[0].is_err(), is_stale);
        }
    }
}
