//! Bounds one row's share of the observations and actions that can single it out.
//!
//! A task can give a row any rank in such a column, so no fixed rank may decide a bound. The ranks and the margins are
//! secret. See `journal/decisions/site/row-disclosure.md`.

use crate::disclosure::list_nonlinear_columns;
use crate::schema::Slot;
use crate::{Coverage, Log, Segment, Task};

/// A range counts if it is at most this many times as wide as the one that is a step of ranks further in.
const MAX_WIDTH_RATIO: f32 = 4.0;
/// The largest secret margin on each side of a range, as a share of its width.
const MAX_MARGIN_SHARE: f32 = 0.5;
/// The ranks in a step, for each row that one logged row can determine. Three steps of rows keep their values.
const STEP_RANK_COUNT: usize = 8;
/// A step of ranks is at most this share of a log, so that an ordinary column of a short log keeps its range.
const MAX_STEP_SHARE: f32 = 1.0 / 16.0;
/// A task can drop the rows around a selected one, so the extremes of a shorter segment may be that row's values.
const MIN_SEGMENT_ROW_COUNT: usize = 32;

/// The observations and actions of a task that are nonlinear in logged values.
pub struct SelectiveColumns {
    slots: Vec<Slot>,
    /// For each of `slots`, the number of its rows that one logged row can determine.
    row_counts: Vec<usize>,
    /// The Euclidean norm of `row_counts`.
    sensitivity: f32,
}

/// Returns the values of the block that holds `slot`, its number of columns, and the column of `slot`.
fn get_block(log: &Log, slot: Slot) -> (&[f32], usize, usize) {
    match slot {
        Slot::Observation(column) => (&log.observations, log.observation_count, column),
        Slot::Action(column) => (&log.actions, log.action_count, column),
        _ => unreachable!("only observations and actions are listed"),
    }
}

/// Returns a source of numbers from 0 to 1 that only a holder of all `blocks` can compute.
fn create_secret_source(blocks: &[&[f32]]) -> impl FnMut() -> f32 + use<> {
    let mut hasher = blake3::Hasher::new();
    for values in blocks.iter().flat_map(|block| block.chunks(16_384)) {
        hasher.update(values.iter().map(|value| value.to_le_bytes()).collect::<Vec<_>>().as_flattened());
    }
    let mut secret = hasher.finalize_xof();
    move || {
        let mut bytes = [0; 2];
        secret.fill(&mut bytes);
        f32::from(u16::from_le_bytes(bytes)) / 65_536.0
    }
}

/// Returns `None` if the range shrinks at every step up to the median, which may be one row's value.
fn find_secret_range(mut values: Vec<f32>, step: usize, mut draw_uniform: impl FnMut() -> f32) -> Option<[f32; 2]> {
    values.sort_unstable_by(f32::total_cmp);
    let get_range =
        |rank: usize| (2 * rank + step < values.len()).then(|| [values[rank], values[values.len() - 1 - rank]]);
    let get_width = |rank| get_range(rank).map(|[low, high]| high - low);
    let mut rank = step + (draw_uniform() * step as f32) as usize;
    while get_width(rank)? > MAX_WIDTH_RATIO * get_width(rank + step)? {
        rank += step;
    }
    let ([low, high], max_margin) = (get_range(rank)?, MAX_MARGIN_SHARE * get_width(rank)?);
    Some([low - draw_uniform() * max_margin, high + draw_uniform() * max_margin])
}

fn widen_range([low, high]: [f32; 2]) -> [f32; 2] {
    [low - (high - low), high + (high - low)]
}

/// Returns the bounds to which the finite `values` of a product are clamped before a `mean` copies them.
pub fn find_clipping_bounds(values: Vec<f32>) -> [f32; 2] {
    let draw_uniform = create_secret_source(&[&values]);
    find_secret_range(values, STEP_RANK_COUNT, draw_uniform).map_or([0.0; 2], widen_range)
}

/// Returns the extremes of the long segments for each observation whose coverage in `sample` exceeds them.
fn list_isolated_extremes(log: &Log, sample: &Log) -> Vec<(usize, [f32; 2])> {
    let is_long = |segment: &&Segment| segment.get_rows().len() >= MIN_SEGMENT_ROW_COUNT;
    if log.segments.iter().all(|segment| is_long(&segment)) {
        return Vec::new();
    }
    let mut extremes = vec![[f32::INFINITY, f32::NEG_INFINITY]; log.observation_count];
    for row in log.segments.iter().filter(is_long).flat_map(Segment::get_rows) {
        for ([min, max], &value) in extremes.iter_mut().zip(log.get_observation(row)) {
            (*min, *max) = (min.min(value), max.max(value));
        }
    }
    let bounds = Coverage::list_exact_bounds(sample);
    extremes
        .into_iter()
        .enumerate()
        .filter(|&(index, [min, max])| bounds[index][0] < min || bounds[index][1] > max)
        .collect()
}

impl SelectiveColumns {
    pub fn new(task: &Task) -> Self {
        let (slots, row_counts): (_, Vec<_>) = list_nonlinear_columns(task).into_iter().unzip();
        Self {
            slots,
            sensitivity: (row_counts.iter().map(|count| count * count).sum::<usize>() as f32).sqrt(),
            row_counts,
        }
    }

    /// Returns the factor of the noise in the sums of `slot`. More columns or copies then average no noise out.
    pub fn get_noise_factor(&self, slot: Slot) -> f32 {
        // A clipped value can lie about two widths from the column's usual one.
        if self.slots.contains(&slot) { 2.0 * self.sensitivity } else { 1.0 }
    }

    /// Returns another coverage for each observation whose own in `sample` may be one row's values.
    pub fn list_coverages(&self, task: &Task, log: &Log, sample: &Log) -> Vec<(usize, [f32; 2])> {
        let mut entries = list_isolated_extremes(log, sample);
        entries.retain(|&(index, _)| !self.slots.contains(&Slot::Observation(index)));
        let selective_indexes =
            (0..task.observations.len()).filter(|&index| self.slots.contains(&Slot::Observation(index)));
        entries.extend(selective_indexes.map(|index| (index, [f32::INFINITY, f32::NEG_INFINITY])));
        let slots = Vec::from_iter(entries.iter().map(|&(index, _)| Slot::Observation(index)));
        let join_ranges = |((index, [min, max]), (_, [low, high])): ((usize, [f32; 2]), (Slot, [f32; 2]))| {
            let variable = &task.observations[index];
            (
                index,
                Coverage::round_bounds(
                    [low.min(min), high.max(max)].map(|bound| bound.clamp(variable.min, variable.max)),
                ),
            )
        };
        entries.into_iter().zip(self.list_ranges(task, sample, &slots)).map(join_ranges).collect()
    }

    /// Returns for each of `slots` a range that many rows reach, with secret margins.
    fn list_ranges(&self, task: &Task, log: &Log, slots: &[Slot]) -> Vec<(Slot, [f32; 2])> {
        if slots.is_empty() || log.count_rows() == 0 {
            return Vec::new();
        }
        // Without the rewards, since an upload must not depend on the level of the costs.
        let mut draw_uniform = create_secret_source(&[&log.observations, &log.actions]);
        let find_range = |&slot: &Slot| {
            let (values, column_count, column) = get_block(log, slot);
            let row_count =
                self.slots.iter().position(|other| *other == slot).map_or(2, |index| self.row_counts[index]);
            let step = (STEP_RANK_COUNT * row_count).min((MAX_STEP_SHARE * log.count_rows() as f32) as usize);
            let values = Vec::from_iter(values[column..].iter().step_by(column_count).copied());
            let variable = if let Slot::Action(_) = slot { &task.actions[column] } else { &task.observations[column] };
            let range = find_secret_range(values, step.max(STEP_RANK_COUNT), &mut draw_uniform);
            (slot, range.unwrap_or([variable.get_placeholder(); 2]))
        };
        slots.iter().map(find_range).collect()
    }
}

/// Clamps each of the [`SelectiveColumns`] to three times its range, so that a column which singles out a few rows
/// becomes constant. An ordinary column stays as it is.
pub fn clip_selective_columns(task: &Task, log: &mut Log) {
    let columns = SelectiveColumns::new(task);
    for (slot, range) in columns.list_ranges(task, log, &columns.slots) {
        let (_, column_count, column) = get_block(log, slot);
        let values = if matches!(slot, Slot::Action(_)) { &mut log.actions } else { &mut log.observations };
        let [min, max] = widen_range(range);
        values[column..].iter_mut().step_by(column_count).for_each(|value| *value = value.max(min).min(max));
    }
}
