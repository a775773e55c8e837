//! Lets concurrent callers share one request to another node, or one Raft entry.
//!
//! A batch does not wait for the previous one's reply, so a long round trip or an unreachable node does not limit the
//! throughput. See journal/decisions/cluster/batched-admission.md.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use pessimist_protocol::wire::ErrorCode;
use tokio::sync::oneshot;

use crate::error::{Error, Result};

/// The pause after a batch, for each of its items. So below 1,000 items a second no item waits, and above that batches
/// grow.
const PAUSE_PER_ITEM: Duration = Duration::from_millis(1);
/// The longest pause after a batch that costs a file, a Raft entry or a request with much work.
pub const LONG_PAUSE: Duration = Duration::from_millis(20);
/// The longest pause that unanswered batches cause.
const MAX_BACKPRESSURE_PAUSE: Duration = Duration::from_millis(200);

type Batch<Item, Reply> = (Vec<Item>, Vec<oneshot::Sender<Result<Reply>>>);

/// Only items with equal keys share a batch.
pub struct Batcher<Key, Item, Reply> {
    max_item_count: usize,
    max_pause: Duration,
    pause_per_open_batch: Duration,
    /// Each unanswered batch holds a clone, and so does the dispatching task.
    open_batch_token: Arc<()>,
    /// `None` while no task dispatches batches.
    #[expect(clippy::type_complexity, reason = "the type is used once")]
    queue: Arc<Mutex<Option<Vec<(Key, Batch<Item, Reply>)>>>>,
}

impl<Key: PartialEq + Send + 'static, Item: Send + 'static, Reply: Send + 'static> Batcher<Key, Item, Reply> {
    pub fn new(max_item_count: usize, max_pause: Duration) -> Self {
        let (pause_per_open_batch, open_batch_token, queue) = Default::default();
        Self { max_item_count, max_pause, pause_per_open_batch, open_batch_token, queue }
    }

    /// Pauses at least this long for each unanswered batch. Slow replies then make the batches larger, which suits a
    /// receiver that takes a limited number of them at once.
    pub fn with_backpressure(self, pause_per_open_batch: Duration) -> Self {
        Self { pause_per_open_batch, ..self }
    }

    /// Returns the reply for `item`. All callers must pass the same `process_batch`, which returns one reply for each
    /// item, and is cancelled when all callers of its batch are.
    pub async fn submit_item<F: Future<Output = Result<Vec<Result<Reply>>>> + Send + 'static>(
        &self,
        key: Key,
        item: Item,
        process_batch: impl Fn(Key, Vec<Item>) -> F + Send + 'static,
    ) -> Result<Reply> {
        let (sender, receiver) = oneshot::channel();
        let was_idle = {
            let mut queue = self.queue.lock();
            let was_idle = queue.is_none();
            let batches = queue.get_or_insert_default();
            match batches.iter_mut().find(|(other, (items, _))| items.len() < self.max_item_count && *other == key) {
                Some((_, (items, senders))) => _ = (items.push(item), senders.push(sender)),
                None => batches.push((key, (vec![item], vec![sender]))),
            }
            was_idle
        };
        if let Some(process_batch) = was_idle.then_some(process_batch) {
            let (queue, max_pause) = (self.queue.clone(), self.max_pause);
            let (pause_per_open_batch, token) = (self.pause_per_open_batch, self.open_batch_token.clone());
            tokio::spawn(async move {
                loop {
                    let batches = {
                        let mut queue = queue.lock();
                        queue.take_if(|batches| batches.is_empty());
                        let Some(batches) = queue.as_mut() else { return };
                        std::mem::take(batches)
                    };
                    let mut item_count = 0;
                    for (key, (items, senders)) in batches {
                        item_count += items.len() as u32;
                        let token = token.clone();
                        tokio::spawn(deliver_replies(process_batch(key, items), senders).map(|()| drop(token)));
                    }
                    let open_count = Arc::strong_count(&token).saturating_sub(2) as u32;
                    let backpressure_pause = MAX_BACKPRESSURE_PAUSE.min(pause_per_open_batch * open_count);
                    tokio::time::sleep(max_pause.min(PAUSE_PER_ITEM * item_count).max(backpressure_pause)).await;
                }
            });
        }
        receiver
            .await
            .unwrap_or_else(|_| Err(Error::new(ErrorCode::Unavailable, "the batch has no reply for this item")))
    }
}

async fn deliver_replies<Reply>(
    replies: impl Future<Output = Result<Vec<Result<Reply>>>>,
    mut senders: Vec<oneshot::Sender<Result<Reply>>>,
) {
    let wait_for_cancellation = async {
        for sender in &mut senders {
            sender.closed().await;
        }
    };
    let replies = tokio::select! {
        replies = replies => replies,
        () = wait_for_cancellation => return,
    };
    match replies {
        Ok(replies) => senders.into_iter().zip(replies).for_each(|(sender, reply)| drop(sender.send(reply))),
        Err(error) => senders.into_iter().for_each(|sender| drop(sender.send(Err(error.clone())))),
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    const PROCESSING_TIME: Duration = Duration::from_secs(1);

    /// Replies with the whole batch. The key 0 fails.
    async fn echo_batch(key: u8, items: Vec<u8>) -> Result<Vec<Result<Vec<u8>>>> {
        sleep(PROCESSING_TIME).await;
        if key == 0 { Err(Error::from_invalid_input("planted")) } else { Ok(vec![Ok(items.clone()); items.len()]) }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_items_share_a_batch_within_their_key_and_the_size_limit() {
        let (batcher, start) = (Batcher::new(2, LONG_PAUSE), Instant::now());
        let items = [(1, 10), (2, 20), (1, 11), (1, 12), (0, 1), (0, 2)];
        let replies = join_all(items.map(|(key, item)| batcher.submit_item(key, item, echo_batch))).await;
        let replies = Vec::from_iter(replies.into_iter().map(Result::ok));
        assert_eq!(replies, [Some(vec![10, 11]), Some(vec![20]), Some(vec![10, 11]), Some(vec![12]), None, None]);
        assert_eq!(start.elapsed(), PROCESSING_TIME);
        assert_eq!(batcher.submit_item(1, 13, echo_batch).await.unwrap(), [13]);
        assert_eq!(start.elapsed(), 2 * PROCESSING_TIME);
    }

    #[tokio::test(start_paused = true)]
    async fn backpressure_keeps_a_limited_receiver_from_limiting_the_throughput() {
        for (pause_ms, expected_seconds) in [(0, 27..60), (2, 4..7)] {
            let batcher = Batcher::new(64, LONG_PAUSE).with_backpressure(Duration::from_millis(pause_ms));
            let (slots, start) = (Arc::new(tokio::sync::Semaphore::new(38)), Instant::now());
            let submit_item = async |index: u64| {
                sleep(Duration::from_millis(4 * index)).await;
                let slots = slots.clone();
                let process_batch = move |key, items| {
                    slots.clone().acquire_owned().then(move |slot| echo_batch(key, items).inspect(|_| drop(slot)))
                };
                batcher.submit_item(1, 0, process_batch).await.unwrap();
            };
            join_all((0..1000).map(submit_item)).await;
            assert!(expected_seconds.contains(&start.elapsed().as_secs()), "{pause_ms}: {:?}", start.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn batch_is_cancelled_only_with_its_last_caller() {
        let (batcher, token) = (Batcher::new(2, LONG_PAUSE), Arc::new(()));
        let submit_item = |timeout_seconds| {
            let token = token.clone();
            let process_batch = move |(), _| {
                let token = token.clone();
                async move { std::future::pending::<Result<Vec<Result<()>>>>().await.inspect(|_| drop(token)) }
            };
            timeout(Duration::from_secs(timeout_seconds), batcher.submit_item((), (), process_batch))
        };
        let count_batches = async |delay_seconds| {
            sleep(Duration::from_secs(delay_seconds)).await;
            Arc::strong_count(&token) - 1
        };
        let (_, _, earlier, later) = tokio::join!(submit_item(1), submit_item(3), count_batches(2), count_batches(4));
        assert_eq!((earlier, later), (1, 0));
    }
}
