//! What the service needs from a protocol.

use std::fmt::Debug;
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::number::BoundedValue;

/// A finite value, or why the point has none.
pub type Reading = Result<f64, String>;

/// The site's settings that a protocol may need.
#[derive(Clone, Copy)]
pub struct ConnectionContext<'a> {
    /// The base of relative paths in the settings.
    pub config_directory: &'a Path,
    pub state_directory: &'a Path,
    pub step_seconds: f64,
}

/// A connection to a plant's server. The caller applies the timeouts, and discards the connection after an error.
pub trait Connection: Sized {
    type Settings: DeserializeOwned;
    /// The address of one value.
    type Point: DeserializeOwned + Debug;

    async fn open_connection(settings: &Self::Settings, context: ConnectionContext<'_>) -> anyhow::Result<Self>;

    /// Returns one reading per point. With `check_age`, a value that the server reports as old is unavailable.
    async fn read_points(&mut self, points: &[&Self::Point], check_age: bool) -> anyhow::Result<Vec<Reading>>;

    /// Writes the nearest value that the point can hold within the bounds. The inner error is a
    /// rejection, after which the connection remains usable.
    async fn write_point(&mut self, point: &Self::Point, value: BoundedValue) -> anyhow::Result<Result<(), String>>;

    /// Returns whether writing one of the points changes the other.
    fn are_overlapping(first: &Self::Point, second: &Self::Point) -> bool;

    async fn close_connection(self) {}
}

pub fn require_finite(value: f64) -> Reading {
    if value.is_finite() { Ok(value) } else { Err(format!("the value is {value}")) }
}

/// Retried slowly, because frequent failed logins can lock the account.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct LoginRefused(pub String);
