//! What happened in a run of the simulation, recorded outside the ledger.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_types::{Hash, SiteId, Upload};

#[derive(Debug, Default)]
pub struct History {
    /// Each version that a site was told about, in order.
    pub announcements: Vec<(SiteId, u64, Hash)>,
    /// Each receipt or outcome that a site was sent, in order.
    pub replies: Vec<Upload>,
    /// The version that each upload was really trained from.
    pub base_versions: BTreeMap<Hash, u64>,
    pub models: BTreeMap<Hash, ModelOrigin>,
    /// The active sites when each round opened, according to the administrator's committed commands.
    pub active_sites: BTreeMap<u64, BTreeSet<SiteId>>,
}

/// How a model was really made.
#[derive(Debug, Default)]
pub struct ModelOrigin {
    pub score: f64,
    pub is_trained: bool,
    pub uploads: BTreeSet<Hash>,
}
