//! One round, from the sealed uploads to the ledger's command. The coordinator and `compare` both run this code.
//!
//! ```text
//! score_upload, for each upload -> merge_round -> Decision::check_candidate -> Decision::into_command
//! ```
//!
//! [`UploadFile`] is what a site sends. The caller stores the blobs. The ledger applies the gate and the release rule.

mod check;
mod decision;
mod fleet;
mod scoring;
mod spec;
mod upload;
mod upload_noise;

pub use check::{Check, MergeFindings, Scores};
pub use decision::{Decision, RoundInput, decide_round, merge_round};
pub use fleet::{FleetCheck, FleetScale, SiteGains};
pub use scoring::{ScoredUpload, create_rejection, score_upload};
pub use spec::{
    create_run_spec, find_observation_indices, has_narrower_constraints, has_narrower_limits, has_same_objective,
    is_policy_comparable,
};
pub use upload::{UploadFile, UploadLayout};
pub use upload_noise::UploadNoise;

/// A panic on a round's inputs would recur on every node and in every retry, so it becomes that step's error.
fn catch_panic<T>(run_step: impl FnOnce() -> T) -> Option<T> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_step)).ok()
}
