//! A plant's decisions, trials and measured savings.

mod trial;

pub use trial::{Schedule, TrialConfig};
