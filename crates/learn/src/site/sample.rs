//! The bounded part of a log that a site trains on.

use pessimist_task::{Log, Segment};
use rand::seq::SliceRandom;

use crate::random::Generator;

const WINDOW_LENGTH: usize = 1024;

/// Copies random windows of `log` until they hold `max_row_count` rows. Each window becomes a segment.
pub fn sample_log(log: &Log, max_row_count: usize, generator: &mut Generator) -> Log {
    let mut windows: Vec<Segment> = log.segments.iter().flat_map(split_segment).collect();
    windows.shuffle(generator);
    let mut sample = Log {
        observation_count: log.observation_count,
        action_count: log.action_count,
        observations: Vec::new(),
        actions: Vec::new(),
        rewards: Vec::new(),
        segments: Vec::new(),
        series_names: log.series_names.clone(),
    };
    for window in windows {
        let start_row = sample.count_rows();
        if start_row >= max_row_count {
            break;
        }
        for row in window.get_rows() {
            sample.observations.extend_from_slice(log.get_observation(row));
            sample.actions.extend_from_slice(log.get_action(row));
            sample.rewards.push(log.rewards[row]);
        }
        sample.segments.push(Segment { start_row, end_row: sample.count_rows(), ..window });
    }
    sample
}

/// Consecutive windows share one row, so that no transition is lost.
fn split_segment(segment: &Segment) -> impl Iterator<Item = Segment> {
    let transitions = segment.get_transition_rows();
    transitions.clone().step_by(WINDOW_LENGTH).map(move |start_row| {
        if start_row + WINDOW_LENGTH >= transitions.end {
            Segment { start_row, ..*segment }
        } else {
            Segment { start_row, end_row: start_row + WINDOW_LENGTH + 1, is_terminal: false, ..*segment }
        }
    })
}
