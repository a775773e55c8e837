//! Fits the size of an append to a follower's link, so that each one is progress that a later failure does not undo.

use std::time::Duration;

use crate::storage::MAX_BATCH_BYTES;

const MIN_BATCH_BYTES: usize = 16 << 10;
/// How much longer than a small append a batch may take.
const TARGET_TRANSFER_TIME: Duration = Duration::from_secs(1);

pub struct BatchLimit {
    max_bytes: usize,
    /// The duration of the last small append. No batch size shortens the round trip or the follower's fsync.
    base_duration: Duration,
}

impl Default for BatchLimit {
    fn default() -> Self {
        Self { max_bytes: MIN_BATCH_BYTES, base_duration: Duration::ZERO }
    }
}

impl BatchLimit {
    /// Returns how many of the entries with these sizes the next append takes. It always takes the first.
    pub fn count_entries(&self, sizes_bytes: impl Iterator<Item = usize>) -> usize {
        let mut byte_count = 0;
        let is_within_limit = |(index, size_bytes): &(usize, usize)| {
            byte_count += size_bytes;
            *index == 0 || byte_count <= self.max_bytes
        };
        sizes_bytes.enumerate().take_while(is_within_limit).count()
    }

    /// `duration` is `None` after a failure.
    pub fn record_append(&mut self, size_bytes: usize, is_truncated: bool, duration: Option<Duration>) {
        if size_bytes <= MIN_BATCH_BYTES {
            self.base_duration = duration.unwrap_or(self.base_duration);
        }
        match duration.map(|duration| duration.saturating_sub(self.base_duration)) {
            Some(time) if is_truncated && time < TARGET_TRANSFER_TIME / 2 => self.max_bytes *= 2,
            Some(time) if time <= TARGET_TRANSFER_TIME => {}
            _ => self.max_bytes /= 2,
        }
        self.max_bytes = self.max_bytes.clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_follows_the_bandwidth_and_not_the_latency() {
        for (bytes_per_second, latency_seconds, expected) in
            [(10e3, 0.1, 16_000..66_000), (125e3, 0.1, 64_000..140_000), (1e8, 3.0, 1_000_000..1_100_000)]
        {
            let (mut limit, mut size_bytes) = (BatchLimit::default(), 0);
            for _ in 0..20 {
                size_bytes = 1000 * limit.count_entries(std::iter::repeat(1000));
                let duration = Duration::from_secs_f64(latency_seconds + size_bytes as f64 / bytes_per_second);
                limit.record_append(size_bytes, true, Some(duration));
            }
            assert!(expected.contains(&size_bytes), "{size_bytes} bytes at {bytes_per_second} bytes a second");
            assert_eq!(limit.count_entries([2 * MAX_BATCH_BYTES, 1].into_iter()), 1);
        }
    }
}
