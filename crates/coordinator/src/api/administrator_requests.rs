//! Identifies an administrator's request, so that the ledger recognizes a duplicate and one that is outdated.

use axum::body::{Body, Bytes};
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, FromRequest, Request};
use axum::http::request::Parts;
use pessimist_ledger::Revision;
use pessimist_protocol::wire::REVISION_HEADER;
use pessimist_reference_check::TaskBundle;
use pessimist_types::Hash;

use super::access::get_certificate;
use super::tasks::TASKS_PATH;
use crate::error::{Error, Result};

#[derive(Clone, Copy)]
struct BodyHash(Hash);

/// Reads the whole body, so that the caller's authorization is checked when the request is complete.
pub async fn buffer_body(parts: &mut Parts, body: Body) -> Result<Body, BytesRejection> {
    let mut request = Request::new(body);
    if parts.uri.path() == TASKS_PATH {
        DefaultBodyLimit::max(TaskBundle::MAX_BYTES).apply(&mut request);
    }
    let bytes = Bytes::from_request(request, &()).await?;
    parts.extensions.insert(BodyHash(Hash::digest_bytes(&bytes)));
    Ok(bytes.into())
}

/// Returns the revision that the sender saw, and an ID that all attempts of the request share.
///
/// The ledger's revision advances with each answer, so an equal request that is made later has another ID.
pub fn identify_request(parts: &Parts) -> Result<Option<(Revision, Hash)>> {
    let Some((header, BodyHash(body_hash))) = parts.headers.get(REVISION_HEADER).zip(parts.extensions.get()) else {
        return Ok(None);
    };
    let revision: Revision = header.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
        Error::from_invalid_input(format!("{REVISION_HEADER} is {header:?}, but must be the `revision` of /v1/status"))
    })?;
    let fields = (&get_certificate(parts).identity.name, revision, parts.method.as_str(), parts.uri.path(), body_hash);
    Ok(Some((revision, Hash::digest_bytes(&serde_json::to_vec(&fields).expect("strings and numbers serialize")))))
}
