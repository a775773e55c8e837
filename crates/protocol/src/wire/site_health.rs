//! What a site reports about itself in each poll.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the operator needs in order to decide which plant to call.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct SiteHealth {
    pub agent_version: String,
    /// From the last import.
    pub transition_count: Option<u64>,
    /// Why the site cannot train. It never quotes the log.
    pub problem: Option<String>,
    /// The release whose policy file the site holds.
    pub release: Option<u64>,
}
