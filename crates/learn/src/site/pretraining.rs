//! The older part of a log, which stays the same for weeks, and the networks that are pretrained on it.
//!
//! Each run fine-tunes these networks on the current log. They are a function of those rows alone, so a site that keeps
//! them between runs gets the same bits as one that has lost them, and no error accumulates from run to run.

use std::ops::Range;

use pessimist_nn::Mlp;
use pessimist_task::{Log, Role, Segment};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::random::Generator;

/// The shortest and the longest interval, in time steps, by which the pretraining period advances.
const INTERVAL_STEP_COUNTS: [i64; 2] = [1 << 10, 1 << 13];
/// The least number of intervals in a log. A log that is too short for that has no pretraining period.
const MIN_INTERVALS_PER_LOG: i64 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct PretrainedNetworks {
    pub roles: Vec<Role>,
    pub behavior: Mlp,
    pub dynamics: Mlp,
}

/// Returns the times of the rows of `segment`, in steps since the Unix epoch.
pub fn get_time_steps(segment: &Segment, step_seconds: f64) -> Range<i64> {
    let start = (segment.start_microseconds as f64 / (step_seconds * 1e6)).round() as i64;
    start..start.saturating_add(segment.get_rows().len() as i64)
}

/// Returns the time steps to pretrain on. Both ends lie on a grid, so that neither new rows nor a rolling export's
/// deletions move them every run. The grid's offset is random, so that the sites pretrain in different runs.
pub fn choose_period(log: &Log, step_seconds: f64, generator: &mut Generator) -> Option<Range<i64>> {
    let times = log.segments.iter().map(|segment| get_time_steps(segment, step_seconds));
    let Range { start, end } = times.reduce(|all, one| all.start.min(one.start)..all.end.max(one.end))?;
    let step_count = end.saturating_sub(start).min(log.count_rows() as i64);
    let interval = (1_i64 << (step_count / MIN_INTERVALS_PER_LOG).checked_ilog2()?).min(INTERVAL_STEP_COUNTS[1]);
    let offset = generator.random_range(0..INTERVAL_STEP_COUNTS[1]);
    (interval >= INTERVAL_STEP_COUNTS[0])
        .then(|| start + (offset - start).rem_euclid(interval)..end - (end - offset).rem_euclid(interval))
}

/// Returns the parts of the segments of `log` that lie within `period`.
pub fn clip_segments(log: &Log, step_seconds: f64, period: &Range<i64>) -> Vec<Segment> {
    let clip_segment = |segment: &Segment| {
        let times = get_time_steps(segment, step_seconds);
        let [start, end] =
            [period.start, period.end].map(|time| (time.clamp(times.start, times.end) - times.start) as usize);
        (start + 1 < end).then(|| Segment {
            start_microseconds: segment.start_microseconds + (start as f64 * step_seconds * 1e6) as i64,
            start_row: segment.start_row + start,
            end_row: segment.start_row + end,
            is_terminal: segment.is_terminal && times.end <= period.end,
            ..*segment
        })
    };
    log.segments.iter().filter_map(clip_segment).collect()
}
