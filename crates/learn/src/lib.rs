//! Federated offline reinforcement learning. Bytes go in and out; nothing here opens a socket or a file.
//!
//! Each site fits a model of its plant to its own log, runs the global policy in it, and uploads a critic: the gradient
//! of the return with respect to each action. The coordinator evaluates all critics at common states, takes a median
//! over the sites that have data there, and moves the policy along a lower confidence bound. Each site then adapts the
//! result to its plant with [`adapt_policy`]. `docs/method.md` has the formulas.
//!
//! Start reading at `Run::train_round` in `site/run.rs` and at [`merge_contributions`]. The gate, which may refuse a
//! [`Candidate`], belongs to the caller.
//!
//! A tuned number is in [`Settings`], or a constant in the module of its formula. Unless stated, a state is in a site's
//! standard deviations, and an action in standard deviations of the logged action at that state. The measurements are in
//! `journal/decisions/learner/`: see `learner-bias.md`, `robust-merge.md` and `site-adaptation.md`.
//!
//! ```
//! use pessimist_learn::*;
//!
//! let task = Task::parse_toml(
//!     r#"name = "valve"
//!     step_seconds = 60
//!     discount = 0.5
//!     observations = [{ name = "demand", min = 0, max = 1, role = "disturbance" }]
//!     actions = [{ name = "opening", min = 0, max = 2 }]"#,
//! )?;
//! // The operator opens the valve by 0.2 too much on average.
//! let mut builder = LogBuilder::new(&task);
//! builder.start_segment("valve", 0);
//! for row in 0..2000 {
//!     let [demand, excess] = [row * 37 % 101, row * row % 41].map(|value| value as f32 / 100.0);
//!     builder.push_row(&[demand], &[demand + excess], -excess * excess, false);
//! }
//! let settings = Settings { rollout_length: 16, critic_step_count: 200, policy_step_count: 200, ..Settings::default() };
//! let mut site = SiteLearner::new(&task, &builder.build_log(), &settings, "north")?;
//!
//! let (mut model, mut merge_state) = (GlobalModel::create_initial(&task, None, &settings)?, MergeState::default());
//! for index_in_run in 0..10 {
//!     let position = RoundPosition { index_in_run, round_count: 10 };
//!     let upload = site.train_round(&model, position, &|| false)?;
//!
//!     let states = EvaluationStates::new(&model, &merge_state, None, &settings, index_in_run as u64)?;
//!     let scores = &evaluate_upload(&upload, "north", &states)?;
//!     let contributions = [Contribution { site: "north", staleness: 0, scores }];
//!     let candidate = merge_contributions(MergeInput::new(&states, &contributions, position))?;
//!     (model, merge_state) = (candidate.model, candidate.merge_state);
//! }
//! let opening = model.get_policy().compute_actions(&Matrix::from_slice(1, 1, &[0.5]))[(0, 0)];
//! assert!((opening - 0.5).abs() < 0.1, "opening {opening}");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod behavior_summary;
mod composition;
mod conditioning;
mod context;
mod diagnostics;
mod encoding;
mod error;
mod evaluation;
mod merge;
mod merge_state;
mod mixture;
mod model;
mod normalization;
mod placement;
mod profile;
mod pruning;
mod quantization;
mod random;
mod reward_history;
mod roles;
mod schedule;
mod settings;
mod site;
mod site_history;
mod states;
#[doc(hidden)]
pub mod statistics;
mod training;
mod upload;

pub use context::SiteContext;
pub use diagnostics::{Diagnosis, MergeMetrics, SiteDiagnostics, SiteMetrics};
pub use error::Error;
pub use evaluation::{CONTEXT_SAMPLE_SIZE, CriticEvaluation, evaluate_upload};
pub use merge::aggregation::MIN_VOTER_COUNT;
pub use merge::baselines::read_local_policy;
pub use merge::{Candidate, Contribution, MergeInput, ScoreFunction, merge_contributions};
pub use merge_state::MergeState;
pub use model::GlobalModel;
pub use pessimist_nn::{Matrix, Policy, TensorMap};
pub use pessimist_task::{Log, LogBuilder, Task};
pub use profile::SiteProfile;
pub use quantization::quantize_visited_states;
pub use schedule::RoundPosition;
pub use settings::{Method, Settings};
pub use site::{MIN_TRANSITION_COUNT, SiteLearner, adapt_policy};
pub use site_history::PolicyBasis;
pub use states::EvaluationStates;
pub use upload::{OPTIONAL_TENSOR_NAME, list_learner_shapes};

/// The version of the learner. It changes whenever the layout or the meaning of an upload, a critic evaluation or a
/// setting changes. Sites and replicas with different values must not train together. Models of earlier versions stay
/// readable.
pub const LEARNER_VERSION: u32 = 5;
