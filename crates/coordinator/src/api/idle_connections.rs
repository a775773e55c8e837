//! Orders the connections without a request, so that a node near its descriptor limit can close the longest idle one.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Clones share the list.
#[derive(Clone, Default)]
pub struct IdleConnections(Arc<Mutex<CloseSignals>>);

#[derive(Default)]
struct CloseSignals {
    connection_count: usize,
    next_sequence_number: u64,
    by_sequence_number: BTreeMap<u64, Arc<Notify>>,
}

/// One connection's entry, which exists only while it is idle.
pub struct IdleState {
    connections: IdleConnections,
    close_signal: Arc<Notify>,
    sequence_number: Mutex<Option<u64>>,
}

impl IdleConnections {
    pub fn add_connection(&self) -> IdleState {
        let state =
            IdleState { connections: self.clone(), close_signal: Arc::default(), sequence_number: Mutex::default() };
        self.0.lock().connection_count += 1;
        state.set_idle(true);
        state
    }

    /// Counts the busy ones too.
    pub fn count_connections(&self) -> usize {
        self.0.lock().connection_count
    }

    pub fn close_oldest_connection(&self) {
        if let Some((_, close_signal)) = self.0.lock().by_sequence_number.pop_first() {
            close_signal.notify_one();
        }
    }
}

impl IdleState {
    pub fn set_idle(&self, is_idle: bool) {
        let (mut sequence_number, mut signals) = (self.sequence_number.lock(), self.connections.0.lock());
        sequence_number.take().and_then(|number| signals.by_sequence_number.remove(&number));
        if is_idle {
            let number = *sequence_number.insert(signals.next_sequence_number);
            signals.next_sequence_number += 1;
            signals.by_sequence_number.insert(number, self.close_signal.clone());
        }
    }

    pub async fn wait_for_close_signal(&self) {
        self.close_signal.notified().await;
    }
}

impl Drop for IdleState {
    fn drop(&mut self) {
        self.set_idle(false);
        self.connections.0.lock().connection_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn longest_idle_connection_is_closed_and_a_busy_one_never() {
        let connections = IdleConnections::default();
        let [dropped, busy, reused, unused] = [(); 4].map(|()| connections.add_connection());
        drop(dropped);
        busy.set_idle(false);
        reused.set_idle(true);
        for expected in [[false, false, true], [false, true, false], [false; 3]] {
            connections.close_oldest_connection();
            let is_closed = |state: &IdleState| state.wait_for_close_signal().now_or_never().is_some();
            assert_eq!([&busy, &reused, &unused].map(is_closed), expected);
        }
    }
}
