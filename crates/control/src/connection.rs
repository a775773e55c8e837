//! What the service needs from a protocol.

use std::fmt::Debug;
use std::path::Path;

pub use pessimist_opc_ua::SessionError;
use serde::de::DeserializeOwned;

use crate::number::BoundedValue;

/// A finite value, or why the point has none.
pub type Reading = Result<f64, String>;

/// The site's settings that a protocol may need.
pub struct ConnectionContext<'a, Point> {
    /// The base of relative paths in the settings.
    pub config_directory: &'a Path,
    pub state_directory: &'a Path,
    pub max_age_seconds: f64,
    /// Every point that the service reads or writes.
    pub points: Vec<&'a Point>,
}

/// What a server says about a write. Only a read shows what it stored.
pub enum WriteResponse {
    Accepted,
    /// The server reports that it stored another value.
    Clamped,
    Rejected(String),
}

/// A connection to a plant's server. The caller applies the timeouts, and discards the connection after an error.
pub trait Connection: Sized {
    type Settings: DeserializeOwned + Clone;
    /// The address of one value.
    type Point: DeserializeOwned + Debug;

    async fn open_connection(
        settings: &Self::Settings,
        context: &ConnectionContext<'_, Self::Point>,
    ) -> anyhow::Result<Self>;

    /// Returns one reading per point. With `are_sensors`, a value that the server reports as not current is unavailable.
    async fn read_points(&mut self, points: &[&Self::Point], are_sensors: bool) -> anyhow::Result<Vec<Reading>>;

    /// Writes the nearest value that the point can hold within the bounds, and returns that value with the response.
    /// The inner error says why there is no such value; nothing was written then.
    async fn write_point(
        &mut self,
        point: &Self::Point,
        value: BoundedValue,
    ) -> anyhow::Result<Result<(f64, WriteResponse), String>>;

    /// Returns whether writing one of the points changes the other.
    fn are_overlapping(settings: &Self::Settings, first: &Self::Point, second: &Self::Point) -> bool;

    fn get_max_age_seconds(settings: &Self::Settings) -> Option<f64>;

    /// Changes the `settings` of the next connection, after a request on this one timed out.
    fn adapt_to_timeout(&self, _settings: &mut Self::Settings) {}

    /// Ends the automatic pauses between requests, on this connection and in the `settings` of the next.
    fn reset_delays(&mut self, _settings: &mut Self::Settings) {}

    async fn close_connection(self) {}
}

pub fn require_finite(value: f64) -> Reading {
    if value.is_finite() { Ok(value) } else { Err(format!("the value is {value}")) }
}
