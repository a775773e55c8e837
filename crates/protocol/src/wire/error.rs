//! The body of every error response.

use pessimist_types::{Hash, Upload};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    /// The body is shorter than declared or has another hash, or the offset is wrong. Nothing was recorded: send again.
    TransferFailed,
    /// The certificate's role or name does not permit the call.
    Forbidden,
    /// The site is unknown or revoked, or was enrolled again with another key.
    SiteRevoked,
    /// The enrolment token was used or replaced, or has expired.
    TokenInvalid,
    NotFound,
    /// The call does not fit the current state, such as a second active run or an upload for a future round.
    Conflict,
    /// Final: the site has another upload for this round, which `upload` holds.
    UploadConflict,
    /// The site must call `POST /v1/recovery/decisions` before it is served.
    DecisionsRequired,
    TooLarge,
    /// This node cannot answer now. Try another.
    Unavailable,
    /// This node has no disk space for the upload. Try another.
    DiskFull,
    /// This node works through a queue of such requests. Repeat the request.
    Busy,
    /// Also stands for a code that a newer node sent.
    #[serde(other)]
    Internal,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest | Self::TransferFailed => 400,
            Self::Forbidden | Self::SiteRevoked | Self::TokenInvalid => 403,
            Self::NotFound => 404,
            Self::Conflict | Self::UploadConflict | Self::DecisionsRequired => 409,
            Self::TooLarge => 413,
            Self::Internal => 500,
            Self::Unavailable | Self::Busy => 503,
            Self::DiskFull => 507,
        }
    }

    pub fn is_retryable(self) -> bool {
        self == Self::TransferFailed || self.get_http_status() >= 500
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    /// Present with `upload_conflict`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upload: Option<Box<Upload>>,
    /// Present with `unavailable` if the node is in a quorum, and no node that answers has a valid copy of this file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_blob: Option<Hash>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), upload: None, missing_blob: None }
    }
}
