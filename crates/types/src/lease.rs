//! The cluster's permission for a policy to act at a site.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Hash;

/// The plant's own decision about releases.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteHold {
    /// 0 until the site has reported a state.
    pub sequence: u64,
    pub is_held: bool,
    /// Present while the plant has withdrawn its policy.
    pub withdrawn_at_ms: Option<u64>,
}

/// What the merges of a run found out about one site.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Judgement {
    /// Zero for a finding from before ledger version 5, which applies to every task that was judged until then.
    pub task_hash: Hash,
    pub run: u64,
    /// The first round of the run with this result.
    pub round: u64,
    /// Such as `wrong_unit`.
    pub finding: Option<String>,
    /// The clearance: for each action, the sign of its effect at most of at least three voters, or else 0.
    pub effect_signs: Option<Vec<i8>>,
}

impl Judgement {
    /// Bounds a site's record. A task whose judgement was dropped has no clearance.
    pub const MAX_COUNT: usize = 8;
    /// Two sites with opposite effects cannot show which meter is reversed.
    pub const MIN_VOTER_COUNT: usize = 3;
    /// The finding for a site whose effects oppose `effect_signs`.
    pub const OPPOSITE_EFFECT: &str = "opposite_effect";
    /// The finding of `Lease::lost_judgement`.
    pub const LOST_FINDING: &str = "lost_in_recovery";
}

/// What may act at a site.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Lease {
    /// The manifest hashes of the versions that may act, among the newest releases and the site's `stored_releases`.
    pub versions: Vec<Hash>,
    pub hold: SiteHold,
    /// The last one under each task, from the runs that have ended, oldest first.
    pub judgements: Vec<Judgement>,
    /// Stands for the last run whose judgements a recovery has lost. An earlier copy of a site cannot rule out a flag there.
    #[serde(default)]
    pub lost_judgement: Option<Judgement>,
}
