//! What applies to every request: expiry, revocation, one error format, and delivery of early errors.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt};
use pessimist_protocol::wire::ErrorCode;

use super::CoordinatorState;
use super::access::{check_revocation, get_certificate};
use crate::error::Error;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_DRAIN_BYTES: usize = 64 << 20;

pub async fn handle_request(State(coordinator): CoordinatorState, request: Request, next: Next) -> Response {
    let (parts, mut body) = request.into_parts();
    if !body.is_end_stream() {
        body = Body::from_stream(DrainingBody(Some(body.into_data_stream())));
    }
    // TLS checks expiry only at the handshake. A holder that has renewed since then succeeds on a new connection.
    if !get_certificate(&parts).is_valid_now() {
        let error = Error::new(ErrorCode::Unavailable, "the certificate of this connection has expired");
        return ([(header::CONNECTION, "close")], error).into_response();
    }
    if let Err(error) = check_revocation(&parts, &coordinator) {
        return error.into_response();
    }
    let route = (parts.method.clone(), parts.uri.clone());
    let response = next.run(Request::from_parts(parts, body)).await;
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
            Error::from_missing_item(format!("the route {} {}", route.0, route.1.path()))
        }
        StatusCode::PAYLOAD_TOO_LARGE => Error::new(ErrorCode::TooLarge, text),
        _ => Error::from_invalid_input(text),
    }
    .into_response()
}

/// A request body that is read to its end in the background if the handler answers without it.
///
/// Closing a socket with unread data resets the connection, and a client that is still sending would lose the answer.
struct DrainingBody(Option<BodyDataStream>);

impl Stream for DrainingBody {
    type Item = Result<bytes::Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.0.as_mut().map_or(Poll::Ready(None), |body| body.poll_next_unpin(context))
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
