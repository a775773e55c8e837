//! Work on the log. It runs on threads of low priority, so that heartbeats and the plant's own programs go first.

use anyhow::Context;

const NICE_INCREMENT: i32 = 10;

/// Why the site cannot take part. Only `summary` leaves the site, because `cause` may quote the log.
#[derive(Debug)]
pub(crate) struct Problem {
    pub(crate) summary: String,
    pub(crate) cause: anyhow::Error,
}

impl Problem {
    pub(crate) fn new(summary: impl Into<String>, cause: impl Into<anyhow::Error>) -> Self {
        Self { summary: summary.into(), cause: cause.into() }
    }

    pub(crate) fn from_storage_error(cause: anyhow::Error) -> Self {
        Self::new(format!("{cause:#}"), cause)
    }

    pub(crate) fn from_training_error(cause: impl Into<anyhow::Error>) -> Self {
        Self::new("training failed; the agent's output at the site names the cause", cause)
    }
}

pub(crate) async fn run_in_background<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let thread = std::thread::Builder::new().name("trainer".into()).spawn(move || {
        // On Linux this affects only the calling thread.
        rustix::process::nice(NICE_INCREMENT).ok();
        sender.send(job()).ok();
    });
    thread.map_err(Problem::from_training_error)?;
    receiver.await.context("the training thread panicked").map_err(Problem::from_training_error)?
}
