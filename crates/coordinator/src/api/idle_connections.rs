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

/// One connection's entry, which exists only while it has no request.
pub struct IdleState {
    connections: IdleConnections,
    close_signal: Arc<Notify>,
    /// The number of requests in progress, and the entry's sequence number.
    usage: Mutex<(usize, Option<u64>)>,
}

pub struct RequestGuard(Arc<IdleState>);

impl IdleConnections {
    pub fn add_connection(&self) -> Arc<IdleState> {
        let state = IdleState { connections: self.clone(), close_signal: Arc::default(), usage: Mutex::default() };
        self.0.lock().connection_count += 1;
        state.change_request_count(0);
        Arc::new(state)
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
    pub fn begin_request(self: &Arc<Self>) -> RequestGuard {
        self.change_request_count(1);
        RequestGuard(self.clone())
    }

    fn change_request_count(&self, change: isize) {
        let (request_count, sequence_number) = &mut *self.usage.lock();
        *request_count = request_count.strict_add_signed(change);
        let mut signals = self.connections.0.lock();
        sequence_number.take().and_then(|number| signals.by_sequence_number.remove(&number));
        if *request_count == 0 {
            let number = *sequence_number.insert(signals.next_sequence_number);
            signals.next_sequence_number += 1;
            signals.by_sequence_number.insert(number, self.close_signal.clone());
        }
    }

    pub async fn wait_for_close_signal(&self) {
        self.close_signal.notified().await;
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.change_request_count(-1);
    }
}

impl Drop for IdleState {
    fn drop(&mut self) {
        self.change_request_count(1);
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
        let _request = busy.begin_request();
        drop([busy.begin_request(), reused.begin_request()]);
        for expected in [[false, false, true], [false, true, false], [false; 3]] {
            connections.close_oldest_connection();
            let is_closed = |state: &Arc<IdleState>| state.wait_for_close_signal().now_or_never().is_some();
            assert_eq!([&busy, &reused, &unused].map(is_closed), expected);
        }
    }
}
