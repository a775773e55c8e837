//! The crate's error type, and the API error that each lower-level failure becomes.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use pessimist_ledger::{CommandError, StoreError};
use pessimist_protocol::wire::{ApiError, ErrorCode};

use crate::blob::BlobError;

/// The `Retry-After` of a `busy` reply. It is short, since the request has already waited for its queue's timeout.
const BUSY_RETRY_SECONDS: u16 = 2;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure, with the code that tells a caller whether to retry.
#[derive(Clone, Debug, thiserror::Error)]
#[error(transparent)]
pub struct Error(pub ApiError);

impl Error {
    pub fn new(code: ErrorCode, message: impl std::fmt::Display) -> Self {
        Self(ApiError::new(code, format!("{message:#}")))
    }

    pub fn from_invalid_input(cause: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::InvalidRequest, cause)
    }

    pub fn from_missing_item(item: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::NotFound, format!("{item} does not exist"))
    }

    /// Joins the failures of several nodes under one `summary`.
    pub fn from_causes(code: ErrorCode, summary: &str, causes: &[Self]) -> Self {
        Self::new(code, causes.iter().fold(summary.to_owned(), |message, cause| format!("{message}; {cause}")))
    }

    pub fn get_code(&self) -> ErrorCode {
        self.0.code
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        if self.get_code() == ErrorCode::Internal {
            tracing::error!(error = %self, "request failed");
        }
        let status = StatusCode::from_u16(self.get_code().get_http_status()).expect("every code has a valid status");
        let retry_time = (self.get_code() == ErrorCode::Busy).then_some([(RETRY_AFTER, BUSY_RETRY_SECONDS)]);
        (status, retry_time, Json(self.0)).into_response()
    }
}

impl From<BlobError> for Error {
    fn from(error: BlobError) -> Self {
        let code = match error {
            BlobError::NotFound(_) => ErrorCode::NotFound,
            BlobError::TooLong { .. } => ErrorCode::TooLarge,
            BlobError::HashMismatch { .. }
            | BlobError::Incomplete { .. }
            | BlobError::WrongOffset { .. }
            | BlobError::MixedRounds => ErrorCode::TransferFailed,
            BlobError::DiskFull => ErrorCode::DiskFull,
            BlobError::Io(_) => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}

impl From<CommandError> for Error {
    fn from(error: CommandError) -> Self {
        use CommandError::*;

        let code = match &error {
            UploadConflict(upload) => {
                let upload = Some(upload.clone());
                return Self(ApiError { upload, ..ApiError::new(ErrorCode::UploadConflict, error.to_string()) });
            }
            InvalidArgument(_) => ErrorCode::InvalidRequest,
            UnknownSite(_) | UnknownRun(_) | UnknownVersion(_) => ErrorCode::NotFound,
            AdministratorRevoked(_) => ErrorCode::Forbidden,
            SiteRevoked(_) => ErrorCode::SiteRevoked,
            TokenInvalid | TokenExpired => ErrorCode::TokenInvalid,
            TooFewCopies { .. } | ConcurrentUpdate => ErrorCode::Unavailable,
            _ => ErrorCode::Conflict,
        };
        Self::new(code, error)
    }
}

impl From<pessimist_consensus::Error> for Error {
    fn from(error: pessimist_consensus::Error) -> Self {
        let code = match error {
            pessimist_consensus::Error::DiskFull => ErrorCode::DiskFull,
            pessimist_consensus::Error::InvalidRequest(_) => ErrorCode::Conflict,
            _ => ErrorCode::Unavailable,
        };
        Self::new(code, error)
    }
}

macro_rules! convert_to_internal_error {
    ($($source:ty),+) => {$(
        impl From<$source> for Error {
            fn from(error: $source) -> Self {
                Self::new(ErrorCode::Internal, error)
            }
        }
    )+};
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        let is_on_other_node = matches!(error, StoreError::MissingHistory(_));
        Self::new(if is_on_other_node { ErrorCode::Unavailable } else { ErrorCode::Internal }, error)
    }
}

convert_to_internal_error!(std::io::Error, tokio::task::JoinError, pessimist_protocol::pki::PkiError);
