//! The site learner and the ensemble merge. Bytes go in and out; nothing here opens a socket or a file.
//!
//! One round is [`SiteLearner::train_round`] at each site, then [`EvaluationStates::new`], [`evaluate_upload`] for each upload and
//! [`merge_contributions`] at the coordinator. `docs/method.md` explains the method.

mod combination;
mod diagnostics;
mod encoding;
mod error;
mod estimate;
mod merge;
mod mixture;
mod model;

mod probes;
mod profile;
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

pub use diagnostics::{Diagnosis, MergeMetrics, SiteDiagnostics, SiteMetrics};
pub use error::Error;
pub use merge::{Candidate, Contribution, MergeInput, MergeState, ScoreFunction, merge_contributions};
pub use model::GlobalModel;
pub use probes::EvaluationStates;
pub use profile::SiteProfile;
pub use schedule::RoundPosition;
pub use scores::{CriticEvaluation, evaluate_upload};
pub use settings::{Ablation, Method, Settings};
pub use site::{SiteLearner, infer_roles};
pub use upload::{UploadLayout, get_upload_layout, read_local_policy, validate_upload};
pub use {
    CriticEvaluation as Scores, EvaluationStates as Probes, SiteDiagnostics as SiteEvidence,
    evaluate_upload as score_upload,
};

/// Changes whenever the layout or the meaning of an upload, a critic evaluation or a setting changes. Sites and
/// replicas with different values must not train together. Models of earlier versions stay readable.
pub const LEARNER_VERSION: u32 = 2;
