//! What this node believes about another node's responsiveness, and hedged requests built on that belief.
//!
//! The belief only orders candidates and starts additional attempts. It never cancels one, so a wrong guess on an
//! overloaded machine costs duplicate work and nothing else.

use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

/// How long a node that failed or stalled a request is tried last.
const PENALTY_DURATION: Duration = Duration::from_secs(10);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Health {
    is_reachable: watch::Sender<bool>,
    penalized_until: Mutex<Instant>,
}

impl Default for Health {
    fn default() -> Self {
        Self { is_reachable: watch::Sender::new(true), penalized_until: Mutex::new(Instant::now()) }
    }
}

impl Health {
    /// Records the result of a ping, and returns whether it differs from the previous one.
    pub fn set_reachable(&self, is_reachable: bool) -> bool {
        self.is_reachable.send_if_modified(|current| std::mem::replace(current, is_reachable) != is_reachable)
    }

    pub fn is_reachable(&self) -> bool {
        *self.is_reachable.borrow()
    }

    pub fn add_penalty(&self) {
        *self.penalized_until.lock() = Instant::now() + PENALTY_DURATION;
    }

    /// Sorts responsive nodes first.
    pub fn get_sort_key(&self) -> (bool, bool) {
        (!self.is_reachable(), Instant::now() < *self.penalized_until.lock())
    }

    pub async fn wait_until_reachable(&self) {
        self.is_reachable.subscribe().wait_for(|is_reachable| *is_reachable).await.ok();
    }

    pub async fn wait_until_unreachable(&self) {
        self.is_reachable.subscribe().wait_for(|is_reachable| !is_reachable).await.ok();
    }
}

/// Repeats `attempt` with a doubling delay, but only while its node is reachable.
async fn retry_until_success<T, E, F: Future<Output = Result<T, E>>>(health: &Health, attempt: impl Fn() -> F) -> T {
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        tokio::time::sleep(delay).await;
        health.wait_until_reachable().await;
        if let Ok(value) = attempt().await {
            return value;
        }
        delay *= 2;
    }
}

/// Runs attempts, in order, until `required_count` have succeeded, and cancels the rest.
///
/// The next attempt starts when one fails, takes longer than `hedge_delay`, or has an unreachable node. If too few
/// succeed, the errors are returned. Each attempt needs its own timeout.
///
/// While an attempt is overdue, the failed ones are repeated: a restarted node returns before a paused one times out.
pub async fn collect_successes<T, E, F: Future<Output = Result<T, E>>>(
    attempts: Vec<(Arc<Health>, impl Fn() -> F)>,
    required_count: usize,
    hedge_delay: Duration,
) -> Result<Vec<T>, Vec<E>> {
    collect_hedged_successes(attempts, required_count, &|_| tokio::time::sleep(hedge_delay).map(|()| true)).await
}

/// Like [`collect_successes`], but an attempt is overdue when `wait_until_overdue` returns for its index. That also
/// tells whether the node deserves a penalty.
pub async fn collect_hedged_successes<T, E, F: Future<Output = Result<T, E>>, Overdue: Future<Output = bool>>(
    attempts: Vec<(Arc<Health>, impl Fn() -> F)>,
    required_count: usize,
    wait_until_overdue: &impl Fn(usize) -> Overdue,
) -> Result<Vec<T>, Vec<E>> {
    let mut waiting = attempts.iter().enumerate();
    let (mut on_time, mut overdue) = (FuturesUnordered::new(), FuturesUnordered::new());
    let (mut values, mut errors, mut retries) = (Vec::new(), Vec::new(), FuturesUnordered::new());
    while values.len() < required_count {
        for (index, (health, attempt)) in
            waiting.by_ref().take((required_count - values.len()).saturating_sub(on_time.len()))
        {
            on_time.push(async move {
                let mut attempt = Box::pin(async move { attempt().await.map_err(|error| (error, health, attempt)) });
                tokio::select! {
                    result = &mut attempt => return Either::Left(result),
                    is_node_slow = wait_until_overdue(index) => if is_node_slow {
                        health.add_penalty();
                    },
                    () = health.wait_until_unreachable() => health.add_penalty(),
                }
                Either::Right(attempt)
            });
        }
        if values.len() + on_time.len() + overdue.len() < required_count {
            return Err(errors);
        }
        let event = tokio::select! {
            Some(event) = on_time.next() => event,
            Some(result) = overdue.next() => Either::Left(result),
            Some(value) = retries.next(), if !overdue.is_empty() => Either::Left(Ok(value)),
        };
        match event {
            Either::Left(Ok(value)) => values.push(value),
            Either::Left(Err((error, health, attempt))) => {
                errors.push(error);
                retries.push(retry_until_success(health, attempt));
            }
            Either::Right(attempt) => overdue.push(attempt),
        }
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each attempt is (duration in seconds, succeeds, reachable). Returns the attempts' indices and the elapsed
    /// seconds.
    async fn run_attempts(
        attempts: &[(u64, bool, bool)],
        required_count: usize,
    ) -> (Result<Vec<usize>, Vec<usize>>, u64) {
        let attempts = attempts.iter().enumerate().map(|(index, &(seconds, succeeds, is_reachable))| {
            let health = Arc::new(Health::default());
            health.set_reachable(is_reachable);
            (health, move || async move {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                if succeeds { Ok(index) } else { Err(index) }
            })
        });
        let start = Instant::now();
        let result = collect_successes(attempts.collect(), required_count, Duration::from_secs(10)).await;
        (result, start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn next_attempt_starts_only_after_a_failure_a_stall_or_a_failed_ping() {
        assert_eq!(run_attempts(&[(5, true, true), (1, true, true)], 1).await, (Ok(vec![0]), 5));
        assert_eq!(run_attempts(&[(2, false, true), (1, true, true)], 1).await, (Ok(vec![1]), 3));
        assert_eq!(run_attempts(&[(99, true, true), (1, true, true)], 1).await, (Ok(vec![1]), 11));
        assert_eq!(run_attempts(&[(99, true, false), (1, true, true)], 1).await, (Ok(vec![1]), 1));
    }

    #[tokio::test(start_paused = true)]
    async fn overdue_attempt_still_counts() {
        let attempts = [(20, true, false), (1, true, true), (1, false, true)];
        assert_eq!(run_attempts(&attempts, 2).await, (Ok(vec![1, 0]), 20));
    }

    #[tokio::test(start_paused = true)]
    async fn restarted_node_is_tried_again_beside_a_paused_one() {
        let start = Instant::now();
        let attempts = [true, false].map(|is_paused| {
            let health = Arc::new(Health::default());
            health.set_reachable(!is_paused);
            (health, move || async move {
                tokio::time::sleep(Duration::from_secs(if is_paused { 60 } else { 0 })).await;
                if is_paused || start.elapsed() < Duration::from_secs(1) { Err(()) } else { Ok(()) }
            })
        });
        assert_eq!(collect_successes(attempts.into(), 1, Duration::from_secs(10)).await, Ok(vec![()]));
        assert_eq!(start.elapsed().as_secs(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn errors_are_returned_once_success_is_impossible() {
        assert_eq!(run_attempts(&[(99, true, true), (1, false, true)], 2).await, (Err(vec![1]), 1));
        assert_eq!(run_attempts(&[], 1).await, (Err(vec![]), 0));
        assert_eq!(run_attempts(&[], 0).await, (Ok(vec![]), 0));
    }
}
