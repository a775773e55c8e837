//! Identifiers. Runs, rounds, versions and releases are plain `u64` numbers, and times are Unix milliseconds.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Identifies one disk of one node. A node that loses its disk gets a new ID and keeps its name.
pub type NodeId = u64;

/// Orders a cluster's authorities. The root key signs each authority together with its generation.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Generation {
    /// Raised by each recovery.
    pub epoch: u64,
    /// Raised by each rotation within the epoch.
    pub rotation: u64,
}

impl Generation {
    pub fn get_next_rotation(self) -> Self {
        Self { rotation: self.rotation + 1, ..self }
    }
}

impl fmt::Display for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.epoch, self.rotation)
    }
}
