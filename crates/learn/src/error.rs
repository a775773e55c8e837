//! The crate's error type.

/// Why settings, a log or bytes were refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("invalid learner settings: {0}")]
    InvalidSettings(String),
    #[error("unusable log: {0}")]
    InvalidLog(String),
    /// Bytes that do not parse, or do not match the task and the settings.
    #[error("{0}")]
    Malformed(String),
    #[error("{0} holds a NaN or an infinity")]
    NonFinite(String),
    #[error("a merge needs at least one contribution")]
    NoContributions,
}

impl From<pessimist_nn::Error> for Error {
    fn from(error: pessimist_nn::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}
