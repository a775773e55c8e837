//! The site learner and the ensemble merge. Bytes go in and out; nothing here opens a socket or a file.
//!
//! One round is [`SiteLearner::train_round`] at each site, then [`Probes::new`], [`score_upload`] for each upload and
//! [`merge_contributions`] at the coordinator. `docs/method.md` explains the method.

mod combination;
mod encoding;
mod error;
mod estimate;
mod merge;
mod mixture;
mod model;

mod probes;
mod random;
mod scaling;
mod schedule;
mod scores;
mod settings;
mod site;
mod statistics;
mod step;
mod training;
mod upload;

pub use error::Error;
pub use merge::{Candidate, Contribution, MergeInput, MergeState, ScoreFunction, SiteEvidence, merge_contributions};
pub use model::GlobalModel;
pub use probes::Probes;
pub use schedule::RoundPosition;
pub use scores::{Scores, score_upload};
pub use settings::{Ablation, Method, Settings};
pub use site::{SiteLearner, infer_roles};
pub use upload::{UploadLayout, get_upload_layout, read_local_policy, validate_upload};
