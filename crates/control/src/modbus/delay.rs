//! The pauses that a serial gateway needs, without which it drops requests.

use std::time::Duration;

use serde::Deserialize;

/// The longest delay that the config may set.
const MAX_CONFIGURED_SECONDS: f64 = 10.0;
/// An automatic delay grows to at most this multiple of its first value.
const MAX_GROWTH_FACTOR: u32 = 8;

/// A configured delay, or an automatic one that starts at zero.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "f64")]
pub struct Delay {
    pub duration: Duration,
    is_configured: bool,
}

impl TryFrom<f64> for Delay {
    type Error = String;

    fn try_from(seconds: f64) -> Result<Self, String> {
        if !(0.0..=MAX_CONFIGURED_SECONDS).contains(&seconds) {
            return Err(format!("a delay must be between 0 and {MAX_CONFIGURED_SECONDS} seconds, not {seconds}"));
        }
        Ok(Self { duration: Duration::from_secs_f64(seconds), is_configured: true })
    }
}

impl Delay {
    /// Doubles an automatic delay, to at least `first_duration`. `key` is its name in the config.
    pub fn increase_duration(&mut self, key: &str, first_duration: Duration) {
        let duration = (2 * self.duration).clamp(first_duration, MAX_GROWTH_FACTOR * first_duration);
        if !self.is_configured && std::mem::replace(&mut self.duration, duration) != duration {
            tracing::info!("a request timed out; trying control.modbus.{key} = {}", duration.as_secs_f64());
        }
    }

    pub fn reset_duration(&mut self) {
        if !self.is_configured {
            self.duration = Duration::ZERO;
        }
    }
}
