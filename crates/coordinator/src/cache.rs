//! A small cache whose values are computed once, however many tasks ask at the same time.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Keeps the values of the most recently used keys. Lookup is linear, so the capacity must be small.
pub struct RecentCache<K, V> {
    capacity: usize,
    entries: Mutex<VecDeque<(K, Arc<OnceCell<V>>)>>,
}

impl<K: PartialEq, V: Clone> RecentCache<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, entries: Mutex::default() }
    }

    /// Returns the value of `key`, and runs `load` if there is none. Errors are not cached.
    ///
    /// An `async fn` would hold `load` several times, so nested caches would multiply the size of a future and of its stack frames.
    pub fn get_or_load<E>(
        &self,
        key: K,
        load: impl Future<Output = Result<V, E>>,
    ) -> impl Future<Output = Result<V, E>> {
        self.get_or_load_boxed(key, Box::pin(load))
    }

    async fn get_or_load_boxed<E>(&self, key: K, load: impl Future<Output = Result<V, E>>) -> Result<V, E> {
        let cell = {
            let mut entries = self.entries.lock();
            let index = entries.iter().position(|(cached_key, _)| *cached_key == key);
            let cell = index.and_then(|index| entries.remove(index)).map(|(_, cell)| cell).unwrap_or_default();
            entries.push_front((key, cell.clone()));
            entries.truncate(self.capacity);
            cell
        };
        cell.get_or_try_init(|| load).await.cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn least_recently_used_value_is_evicted_and_errors_are_not_cached() {
        let cache = RecentCache::new(2);
        for (key, loaded, expected) in [
            ('a', Err(()), Err(())),
            ('a', Ok(1), Ok(1)),
            ('b', Ok(2), Ok(2)),
            ('a', Ok(3), Ok(1)),
            ('c', Ok(4), Ok(4)),
            ('a', Ok(5), Ok(1)),
            ('b', Ok(6), Ok(6)),
        ] {
            assert_eq!(cache.get_or_load(key, ready(loaded)).await, expected);
        }
    }
}
