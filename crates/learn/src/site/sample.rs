//! The bounded part of a log that a site trains on.

use pessimist_task::{Log, Segment};
use rand::seq::SliceRandom;

use crate::random::Generator;

/// The fraction of a large log's sample that is reserved for the newest rows.
const RECENT_ROW_FRACTION: f32 = 0.25;
/// The number of transitions in a sampled window.
const WINDOW_LENGTH: usize = 1024;
/// The number of transitions that a log needs. An upload describes up to 16 clusters of states, and each must average
/// at least 16 rows.
pub const MIN_TRANSITION_COUNT: usize = 256;

/// Copies windows of `segments` of `log` that hold about `max_row_count` rows: the newest, which show the plant under
/// the last policies, and random older ones. Each becomes a segment, oldest first. The coordinator chooses
/// `max_row_count`, so [`MIN_TRANSITION_COUNT`] overrides it.
pub fn sample_log(
    log: &Log,
    segments: &[Segment],
    step_seconds: f64,
    max_row_count: usize,
    generator: &mut Generator,
) -> Log {
    let mut windows: Vec<Segment> = segments.iter().flat_map(|segment| split_segment(segment, step_seconds)).collect();
    windows.shuffle(generator);
    windows.sort_by_key(|window| -window.start_microseconds);
    let mut row_count = 0;
    let is_old = |window: &Segment| {
        row_count += window.get_rows().len();
        row_count as f32 > RECENT_ROW_FRACTION * max_row_count as f32
    };
    let recent_count = windows.iter().position(is_old).map_or(0, |count| count.max(1));
    windows[recent_count..].shuffle(generator);
    let (mut row_count, mut transition_count) = (0, 0);
    windows.retain(|window| {
        let is_needed = row_count < max_row_count || transition_count < MIN_TRANSITION_COUNT;
        row_count += window.get_rows().len();
        transition_count += window.get_transition_rows().len();
        is_needed
    });
    windows.sort_by_key(|window| window.start_microseconds);
    log.copy_segments(&windows)
}

/// Returns about which of a log's `total_count` transitions, in the order of time, is at `index` in a [`sample_log`] of
/// `sample_count`.
pub fn estimate_log_index(index: usize, sample_count: usize, total_count: usize) -> usize {
    let old_count = ((1.0 - RECENT_ROW_FRACTION) * sample_count as f32) as usize;
    index + (total_count - sample_count) * index.min(old_count) / old_count.max(1)
}

/// Consecutive windows share one row, so that no transition is lost.
fn split_segment(segment: &Segment, step_seconds: f64) -> impl Iterator<Item = Segment> {
    let transitions = segment.get_transition_rows();
    transitions.clone().step_by(WINDOW_LENGTH).map(move |start_row| {
        let offset_microseconds = ((start_row - segment.start_row) as f64 * step_seconds * 1e6) as i64;
        let window =
            Segment { start_row, start_microseconds: segment.start_microseconds + offset_microseconds, ..*segment };
        if start_row + WINDOW_LENGTH >= transitions.end {
            window
        } else {
            Segment { end_row: start_row + WINDOW_LENGTH + 1, is_terminal: false, ..window }
        }
    })
}
