//! Work that must finish even if its request's connection breaks.

use std::future::poll_fn;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;

/// Moves an unfinished future to a task of its own when it is dropped.
struct SpawnOnDrop<T: Send + 'static>(Option<BoxFuture<'static, T>>);

impl<T: Send + 'static> Drop for SpawnOnDrop<T> {
    fn drop(&mut self) {
        if let (Some(future), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn(future);
        }
    }
}

/// Awaits `future`, which continues in the background if the caller is cancelled.
///
/// Spawning it at once would hand each chunk of a request's body from the connection's thread to another.
pub async fn run_to_completion<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> T {
    let mut guard = SpawnOnDrop(Some(future.boxed()));
    poll_fn(|context| {
        // The future is outside the guard while it runs, so that one that has panicked is not spawned.
        let mut future = guard.0.take().expect("a finished future is not polled");
        let poll = future.poll_unpin(context);
        guard.0 = poll.is_pending().then_some(future);
        poll
    })
    .await
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_future_finishes_after_its_caller_is_cancelled() {
        let ((input_sender, input), (output_sender, output)) = (oneshot::channel(), oneshot::channel());
        let forward_value = async move { output_sender.send(input.await.unwrap()) };
        assert!(run_to_completion(forward_value).now_or_never().is_none());
        input_sender.send(7).unwrap();
        assert_eq!(output.await, Ok(7));
    }
}
