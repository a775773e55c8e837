//! A timeout for a large request that does not depend on the link's bandwidth.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// A smaller request has only its fixed timeout.
pub const MIN_WATCHED_BYTES: usize = 64 << 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a request may take after the peer last acknowledged a part of it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns after `timeout`, once the count of queued bytes has stopped changing.
pub async fn wait_for_stall(mut timeout: Duration, count_bytes: impl Fn() -> i32) {
    let (start, mut previous_count) = (Instant::now(), None);
    while start.elapsed() < timeout {
        sleep(SAMPLE_INTERVAL).await;
        let count = count_bytes();
        if previous_count.replace(count).is_some_and(|previous| previous != count) {
            timeout = timeout.max(start.elapsed() + IDLE_TIMEOUT);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use pessimist_protocol::tls::count_queued_bytes;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn request_times_out_only_after_its_transfer_has_stopped() {
        for (transfer_seconds, expected_seconds) in [(0, 5), (100, 110)] {
            let start = Instant::now();
            let count_bytes = || 1000 - start.elapsed().as_secs().min(transfer_seconds) as i32;
            wait_for_stall(Duration::from_secs(5), count_bytes).await;
            assert_eq!(start.elapsed().as_secs(), expected_seconds);
        }
    }

    #[test]
    fn bytes_that_the_peer_does_not_take_are_counted() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.set_nonblocking(true).unwrap();
        while stream.write(&[0; 4096]).is_ok() {}
        assert!(count_queued_bytes(&stream) > 0);
    }
}
