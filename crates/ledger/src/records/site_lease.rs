//! What a site's lease depends on. Its tables have the prefixes 70 to 79.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum SiteLeaseCommand {}
