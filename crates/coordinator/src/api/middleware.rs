//! What applies to every request: expiry, revocation, admission, one error format, and delivery of early errors.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, TryStreamExt};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use pessimist_protocol::compression::{CONTENT_CODING, MAX_REPLY_BYTES, compress_reply};
use pessimist_protocol::pki::Role;
use pessimist_protocol::wire::{AVOID_HEADER, ErrorCode};

use super::access::{check_revocation, get_certificate};
use super::administrator_requests::buffer_body;
use crate::error::Error;
use crate::state::Coordinator;

/// How long `DrainingBody` reads an unused request body.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The most bytes of an unused request body that `DrainingBody` reads.
const MAX_DRAIN_BYTES: usize = 64 << 20;

pub async fn handle_request(coordinator: &Coordinator, request: Request, router: Router) -> Response {
    let (mut parts, mut body) = request.into_parts();
    let has_body_failed = Arc::new(AtomicBool::new(false));
    if !body.is_end_stream() {
        body = wrap_body(body, has_body_failed.clone());
    }
    if let Some(refusal) = find_certificate_refusal(&parts, coordinator) {
        return refusal;
    }
    let route = (parts.method.clone(), parts.uri.clone());
    let identity = &get_certificate(&parts).identity;
    let is_change = identity.role == Role::Operator && !parts.method.is_safe();
    if is_change {
        body = match buffer_body(&mut parts, body).await {
            Ok(body) => body,
            Err(rejection) => return convert_plain_error(rejection.into_response(), &route, &has_body_failed).await,
        };
        // A body can take any time to arrive.
        if let Some(refusal) = find_certificate_refusal(&parts, coordinator) {
            return refusal;
        }
    }
    let accepts_compression = parts.headers.get(header::ACCEPT_ENCODING).is_some_and(|value| value == CONTENT_CODING);
    let Ok(mut response) = TowerToHyperService::new(router).call(Request::from_parts(parts, body)).await;
    if accepts_compression {
        response = compress_response(response).await.into_response();
    }
    // A refusal would starve a site that reaches only this node.
    if coordinator.slow_disk_cause.lock().is_some() {
        response.headers_mut().insert(AVOID_HEADER, HeaderValue::from_static("disk_slow"));
    } else if coordinator.load.lock().is_slow {
        response.headers_mut().insert(AVOID_HEADER, HeaderValue::from_static("stalled"));
    } else if coordinator.lacks_api_links.load(Ordering::Relaxed) {
        response.headers_mut().insert(AVOID_HEADER, HeaderValue::from_static("unreachable_peers"));
    }
    if is_change {
        let (administrator, status) = (&identity.name, response.status().as_u16());
        tracing::info!(operator = administrator, method = %route.0, path = route.1.path(), status, "answered an operator's request");
    }
    convert_plain_error(response, &route, &has_body_failed).await
}

async fn compress_response(response: Response) -> Result<Response, Error> {
    let is_small = response.body().size_hint().upper().is_some_and(|size_bytes| size_bytes <= MAX_REPLY_BYTES as u64);
    if response.status() != StatusCode::OK || !is_small {
        return Ok(response);
    }
    let (mut parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, MAX_REPLY_BYTES).await.map_err(std::io::Error::other)?;
    parts.headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(CONTENT_CODING));
    parts.headers.remove(header::CONTENT_LENGTH);
    Ok(Response::from_parts(parts, compress_reply(&bytes)?.into()))
}

fn wrap_body(body: Body, has_failed: Arc<AtomicBool>) -> Body {
    let chunks = DrainingBody::new(body);
    Body::from_stream(chunks.inspect_err(move |_| has_failed.store(true, Ordering::Relaxed)))
}

/// For a request that is answered before it reaches `handle_request`.
pub fn discard_body(body: Body) {
    drop(DrainingBody::new(body));
}

pub fn find_certificate_refusal(parts: &Parts, coordinator: &Coordinator) -> Option<Response> {
    // TLS checks expiry only at the handshake. A holder that has renewed since then succeeds on a new connection.
    if !get_certificate(parts).is_valid_now() {
        let error = Error::new(ErrorCode::Unavailable, "the certificate of this connection has expired");
        return Some(([(header::CONNECTION, "close")], error).into_response());
    }
    check_revocation(parts, coordinator).err().map(Error::into_response)
}

async fn convert_plain_error(response: Response, route: &(Method, Uri), has_body_failed: &AtomicBool) -> Response {
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == "application/json");
    if is_json || !response.status().is_client_error() {
        return response;
    }

    // axum refuses an unknown route or an unparsable argument in plain text.
    let status = response.status();
    let text = axum::body::to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    let text = String::from_utf8_lossy(&text);
    match status {
        StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => {
            let (method, path) = (&route.0, route.1.path());
            let remedy = "if pessimist sent the request, install the same version everywhere";
            Error::new(ErrorCode::NotFound, format!("the route {method} {path} does not exist; {remedy}"))
        }
        StatusCode::PAYLOAD_TOO_LARGE => Error::new(ErrorCode::TooLarge, text),
        // axum gives a body that stalled or broke off the status of an invalid one.
        _ if has_body_failed.load(Ordering::Relaxed) => Error::new(ErrorCode::TransferFailed, text),
        _ => Error::from_invalid_input(text),
    }
    .into_response()
}

/// A request body that is read to its end in the background if the handler answers without it.
///
/// Closing a socket with unread data resets the connection, and a client that is still sending would lose the answer.
pub struct DrainingBody(Option<BodyDataStream>);

impl DrainingBody {
    pub fn new(body: Body) -> Self {
        Self(Some(body.into_data_stream()))
    }
}

impl Stream for DrainingBody {
    type Item = Result<bytes::Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let chunk = self.0.as_mut().map_or(Poll::Ready(None), |body| body.poll_next_unpin(context));
        if let Poll::Ready(None) = chunk {
            self.0 = None;
        }
        chunk
    }
}

impl Drop for DrainingBody {
    fn drop(&mut self) {
        let Some(mut body) = self.0.take().filter(|body| !body.is_end_stream()) else { return };
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(tokio::time::timeout(DRAIN_TIMEOUT, async move {
            let mut byte_count = 0;
            while byte_count < MAX_DRAIN_BYTES
                && let Some(Ok(chunk)) = body.next().await
            {
                byte_count += chunk.len();
            }
        }));
    }
}

#[cfg(test)]
mod tests {
    use axum::extract::FromRequest;

    use super::*;

    #[tokio::test]
    async fn unreadable_json_body_may_be_repeated_and_an_invalid_one_not() {
        let stalled_body =
            futures::stream::iter([Err::<bytes::Bytes, _>(std::io::Error::from(std::io::ErrorKind::TimedOut))]);
        for (body, expected) in
            [(Body::from_stream(stalled_body), "transfer_failed"), (Body::from("{"), "invalid_request")]
        {
            let has_failed = Arc::<AtomicBool>::default();
            let body = wrap_body(body, has_failed.clone());
            let request = Request::builder().header(header::CONTENT_TYPE, "application/json").body(body).unwrap();
            let rejection = axum::Json::<u8>::from_request(request, &()).await.unwrap_err();
            let response = convert_plain_error(rejection.into_response(), &Default::default(), &has_failed).await;
            let body = axum::body::to_bytes(response.into_body(), 4096).await.unwrap();
            assert_eq!(serde_json::from_slice::<serde_json::Value>(&body).unwrap()["code"], expected);
        }
    }
}
