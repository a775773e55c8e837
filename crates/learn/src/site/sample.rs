//! The bounded part of a log that a site trains on.

use pessimist_task::{Log, Segment};
use rand::seq::SliceRandom;

use crate::random::Generator;

const WINDOW_LENGTH: usize = 1024;

/// Copies random windows of `log` that hold about `max_row_count` rows. Each becomes a segment, oldest first.
pub fn sample_log(log: &Log, step_seconds: f64, max_row_count: usize, generator: &mut Generator) -> Log {
    let mut windows: Vec<Segment> =
        log.segments.iter().flat_map(|segment| split_segment(segment, step_seconds)).collect();
    windows.shuffle(generator);
    let mut row_count = 0;
    windows.retain(|window| {
        row_count += window.get_rows().len();
        row_count - window.get_rows().len() < max_row_count
    });
    windows.sort_by_key(|window| window.start_microseconds);
    log.copy_segments(&windows)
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
