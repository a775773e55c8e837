//! Selects the parts of a log that the site model uses.

use std::ops::Range;

use pessimist_task::{Log, Segment};

/// The most rows of a log that the site model uses.
const MAX_ROW_COUNT: usize = 220_000;
/// The length of the windows in which a longer log is sampled.
const WINDOW_ROW_COUNT: usize = 4096;
/// The number of newest rows that are always kept, since they hold the trials.
const RECENT_ROW_COUNT: usize = MAX_ROW_COUNT / 3;
/// The number of consecutive rows that a shutdown needs.
const MIN_SHUTDOWN_ROW_COUNT: usize = 24;

/// Returns the newest windows and evenly spaced older ones, by start time. Shutdowns are left out if anything remains.
pub fn select_windows(log: &Log) -> Vec<Segment> {
    let length = if log.count_rows() > MAX_ROW_COUNT { WINDOW_ROW_COUNT } else { MAX_ROW_COUNT };
    let (mut running, mut shutdowns) = (Vec::new(), Vec::new());
    for segment in &log.segments {
        for (rows, is_shutdown) in split_at_shutdowns(log, segment.get_rows()) {
            // Consecutive windows share a row, but an episode of one row is a transition by itself.
            let is_single_step = segment.is_terminal && segment.get_rows().len() == 1;
            for start_row in (rows.start..rows.end - usize::from(!is_single_step)).step_by(length) {
                let start_microseconds = log.timestamps[start_row];
                let end_row = rows.end.min(start_row + length + 1);
                let is_terminal = segment.is_terminal && end_row == segment.end_row;
                let windows = if is_shutdown { &mut shutdowns } else { &mut running };
                windows.push(Segment { start_microseconds, start_row, end_row, is_terminal, ..*segment });
            }
        }
    }
    let mut windows = if running.is_empty() { shutdowns } else { running };
    windows.sort_by_key(|window| window.start_microseconds);
    let row_count: usize = windows.iter().map(|window| window.get_rows().len()).sum();
    let old_row_count = row_count.saturating_sub(RECENT_ROW_COUNT);
    let fraction = (MAX_ROW_COUNT - RECENT_ROW_COUNT) as f64 / old_row_count.max(1) as f64;
    let (mut seen_count, mut kept_count) = (0, 0);
    windows.retain(|window| {
        let is_kept = seen_count >= old_row_count || kept_count as f64 <= fraction * seen_count as f64;
        seen_count += window.get_rows().len();
        kept_count += if is_kept { window.get_rows().len() } else { 0 };
        is_kept
    });
    windows
}

/// Finds the shutdowns that a task without `running` leaves in the log. Their sensor values would widen every range.
fn split_at_shutdowns(log: &Log, rows: Range<usize>) -> Vec<(Range<usize>, bool)> {
    let is_idle = |row: usize| {
        let neighbors = [row.wrapping_sub(1), row + 1].into_iter().filter(|other| rows.contains(other));
        let count_frozen =
            |other| log.get_observation(row).iter().zip(log.get_observation(other)).filter(|(x, y)| x == y).count();
        log.rewards[row] == 0.0 && neighbors.map(count_frozen).any(|count| 2 * count > log.observation_count)
    };
    let mut parts: Vec<(Range<usize>, bool)> = Vec::new();
    for run in rows.clone().map(is_idle).collect::<Vec<_>>().chunk_by(bool::eq) {
        let is_shutdown = run[0] && run.len() >= MIN_SHUTDOWN_ROW_COUNT;
        let start = parts.last().map_or(rows.start, |part| part.0.end);
        match parts.last_mut() {
            Some((part, false)) if !is_shutdown => part.end += run.len(),
            _ => parts.push((start..start + run.len(), is_shutdown)),
        }
    }
    parts
}
