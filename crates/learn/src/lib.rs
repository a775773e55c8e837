//! Federated offline reinforcement learning. Bytes go in and out; nothing here opens a socket or a file.

mod baselines;
mod constants;
mod diagnostics;
mod encoding;
mod error;
mod evaluation;
mod merge;
mod mixture;
mod model;
mod normalization;
mod profile;
mod random;
mod roles;
mod schedule;
mod settings;
mod site;
mod states;
mod statistics;
mod training;
mod upload;
mod version_1;

pub use baselines::read_local_policy;
pub use diagnostics::{Diagnosis, MergeMetrics, SiteDiagnostics, SiteMetrics};
pub use error::Error;
pub use evaluation::{CriticEvaluation, evaluate_upload};
pub use merge::{
    AggregateEstimate, Candidate, Contribution, MergeInput, MergeState, ScoreFunction, estimate_action_gradients,
    merge_contributions,
};
pub use model::GlobalModel;
pub use profile::SiteProfile;
pub use roles::infer_roles;
pub use schedule::RoundPosition;
pub use settings::{Method, Settings};
pub use site::SiteLearner;
pub use states::EvaluationStates;
pub use upload::{UploadLayout, get_upload_layout, validate_upload};
pub use {
    CriticEvaluation as Scores, EvaluationStates as Probes, SiteDiagnostics as SiteEvidence,
    evaluate_upload as score_upload,
};

/// Changes whenever the layout or the meaning of an upload, a critic evaluation or a setting changes. Sites and
/// replicas with different values must not train together. Models of earlier versions stay readable.
pub const LEARNER_VERSION: u32 = 2;
