//! One site's transitions, stored as rows so that no observation is held twice.

use std::ops::Range;

use crate::{ActionLimits, ConstraintFormulas, Signals, Task};

/// Rows of one series that are one step apart, within the tolerance of import. It holds at least one transition.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Segment {
    /// Index into [`Log::series_names`].
    pub series_index: usize,
    /// Unix time of the first row.
    pub start_microseconds: i64,
    pub start_row: usize,
    /// One past the last row.
    pub end_row: usize,
    /// If true, the last row is a transition without a successor. If false, the last row is only the successor of
    /// the row before it, and its action and reward, though finite, may be copies of that row's.
    pub is_terminal: bool,
}

impl Segment {
    pub fn get_rows(&self) -> Range<usize> {
        self.start_row..self.end_row
    }

    /// Returns the rows at which a transition starts.
    pub fn get_transition_rows(&self) -> Range<usize> {
        self.start_row..self.end_row - usize::from(!self.is_terminal)
    }
}

/// One of the task's constraints that applies at a site, with the site's bounds. A bound may be infinite.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggedConstraint {
    pub name: String,
    pub min: f32,
    pub max: f32,
    /// One for each row, evaluated on that row. NaN where it is unknown.
    pub values: Vec<f32>,
}

impl LoggedConstraint {
    /// Returns how far the value of `row` is outside the bounds, or 0 if it is inside or unknown.
    pub fn get_violation(&self, row: usize) -> f32 {
        (self.min - self.values[row]).max(self.values[row] - self.max).max(0.0)
    }
}

/// The values of an observation that satisfy a constraint which it determines. There are none if `min > max`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SafeRange {
    /// Index into [`Task::constraints`].
    pub constraint_index: usize,
    pub observation_index: usize,
    pub min: f32,
    pub max: f32,
}

/// A step of the running plant that the log's transitions omit, wholly or for a constraint, as with a reading beyond
/// the task's range or before a trip. The worst violations are among these steps.
#[derive(Clone, Debug, PartialEq)]
pub struct OmittedStep {
    /// Index into [`Log::series_names`].
    pub series_index: usize,
    pub microseconds: i64,
    /// Whether the step is no transition of the log, and it or its successor has a reading beyond the task's range.
    pub is_out_of_range: bool,
    /// For each of [`Log::constraints`], whether it is violated. `None` if that is unknown or a transition shows it.
    pub is_violated: Vec<Option<bool>>,
}

/// Rows grouped by series and sorted by time, in raw units and task order. The segments cover all rows, in order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Log {
    pub observation_count: usize,
    pub action_count: usize,
    /// The Unix time of each row in microseconds. A count of steps would drift if a logger is slightly slow.
    pub timestamps: Vec<i64>,
    /// Row-major, `[rows, observation_count]`.
    pub observations: Vec<f32>,
    /// Row-major, `[rows, action_count]`.
    pub actions: Vec<f32>,
    /// The reward for the action in the same row.
    pub rewards: Vec<f32>,
    pub segments: Vec<Segment>,
    pub series_names: Vec<String>,
    /// For each observation, whether the site lacks it. It then holds [`crate::Variable::get_placeholder`].
    pub is_observation_absent: Vec<bool>,
    pub is_action_absent: Vec<bool>,
    /// The names of the optional columns that the site lacks, inputs included.
    pub absent_columns: Vec<String>,
    /// One for each action. The range of an absent action is its placeholder.
    pub action_limits: Vec<ActionLimits>,
    /// For each action, the value of its `offset_from` on each row, or nothing if it has none.
    pub action_bases: Vec<Vec<f32>>,
    /// The constraints that the site measures.
    pub constraints: Vec<LoggedConstraint>,
    pub safe_ranges: Vec<SafeRange>,
    /// One for each of the task's constraints, or none in a log that was not imported.
    pub constraint_formulas: Vec<ConstraintFormulas>,
    /// For each row, whether `pessimist control` recorded that a policy chose its action. Empty if it never did.
    pub is_policy_action: Vec<bool>,
    /// The contracts that were proposed from this log, or stored before.
    pub signals: Signals,
    /// Only reports use them.
    pub omitted_steps: Vec<OmittedStep>,
    /// In microseconds, the steps of any series that are no transitions because the plant is not running.
    pub stopped_periods: Vec<Range<i64>>,
}

impl Log {
    pub fn count_rows(&self) -> usize {
        self.rewards.len()
    }

    /// Returns true if the log records that a policy, not the plant's own controller, acted in `row`.
    pub fn has_policy_action(&self, row: usize) -> bool {
        self.is_policy_action.get(row) == Some(&true)
    }

    pub fn count_transitions(&self) -> usize {
        self.segments.iter().map(|segment| segment.get_transition_rows().len()).sum()
    }

    /// Returns the BLAKE3 hash of the values, segments and limits. The names of the series do not affect it.
    pub fn compute_hash(&self) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        for Segment { series_index, start_microseconds, end_row, is_terminal, .. } in &self.segments {
            let fields = [*series_index as i64, *start_microseconds, *end_row as i64, i64::from(*is_terminal)];
            hasher.update(fields.map(i64::to_le_bytes).as_flattened());
        }
        let constraint_bounds = self.constraints.iter().map(|constraint| (constraint.min, constraint.max));
        let limits = (&self.action_limits, constraint_bounds.collect::<Vec<_>>(), &self.is_observation_absent);
        hasher.update(&serde_json::to_vec(&limits).expect("plain data serializes"));
        let blocks = [&self.observations, &self.actions, &self.rewards].into_iter().chain(&self.action_bases);
        let blocks = blocks.chain(self.constraints.iter().map(|constraint| &constraint.values));
        for values in blocks.flat_map(|block| block.chunks(16_384)) {
            hasher.update(values.iter().map(|value| value.to_le_bytes()).collect::<Vec<_>>().as_flattened());
        }
        hasher.update(&self.is_policy_action.iter().map(|&flag| u8::from(flag)).collect::<Vec<_>>());
        hasher.finalize()
    }

    #[inline]
    pub fn get_observation(&self, row: usize) -> &[f32] {
        &self.observations[row * self.observation_count..][..self.observation_count]
    }

    #[inline]
    pub fn get_action(&self, row: usize) -> &[f32] {
        &self.actions[row * self.action_count..][..self.action_count]
    }

    /// Returns the lowest and highest value that the task and the plant allow for an action in `row`, without ramps.
    #[inline]
    pub fn get_action_range(&self, row: usize, action_index: usize) -> (f32, f32) {
        let limits = &self.action_limits[action_index];
        let (min, max) = limits.find_range(self.get_action_base(row, action_index), f32::NAN, f32::NAN);
        // If no offset reaches the absolute limits, the nearest one is the only choice.
        [min, max].map(|bound| bound.clamp(limits.range.min, limits.range.max) as f32).into()
    }

    /// Returns the value of an action's `offset_from` in `row`, or 0 if it has none.
    #[inline]
    pub fn get_action_base(&self, row: usize, action_index: usize) -> f32 {
        self.action_bases[action_index].get(row).copied().unwrap_or(0.0)
    }

    /// Appends the series of another site's log of the same task. The limits remain this log's, and so do the
    /// constraints, whose values are unknown where `other` lacks one. A column stays absent if both lack it.
    pub fn append_log(&mut self, other: &Self) {
        let (row_count, series_count) = (self.count_rows(), self.series_names.len());
        self.segments.extend(other.segments.iter().map(|segment| Segment {
            series_index: segment.series_index + series_count,
            start_row: segment.start_row + row_count,
            end_row: segment.end_row + row_count,
            ..*segment
        }));
        self.series_names.extend_from_slice(&other.series_names);
        self.timestamps.extend_from_slice(&other.timestamps);
        self.observations.extend_from_slice(&other.observations);
        self.actions.extend_from_slice(&other.actions);
        self.rewards.extend_from_slice(&other.rewards);
        if !(self.is_policy_action.is_empty() && other.is_policy_action.is_empty()) {
            self.is_policy_action.resize(row_count, false);
            self.is_policy_action.extend((0..other.count_rows()).map(|row| other.has_policy_action(row)));
        }
        self.action_bases.iter_mut().zip(&other.action_bases).for_each(|(bases, other)| bases.extend(other));
        for constraint in &mut self.constraints {
            let other = other.constraints.iter().find(|other| other.name == constraint.name);
            constraint.values.extend(other.into_iter().flat_map(|other| &other.values));
            constraint.values.resize(self.rewards.len(), f32::NAN);
        }
        self.is_observation_absent.iter_mut().zip(&other.is_observation_absent).for_each(|(own, other)| *own &= other);
        self.absent_columns.retain(|name| other.absent_columns.contains(name));
        for index in (0..self.action_count).filter(|&index| !other.is_action_absent[index]) {
            if std::mem::take(&mut self.is_action_absent[index]) {
                self.action_limits[index] = other.action_limits[index];
            }
        }
    }

    /// Copies the rows of `segments`, which index this log, into a new log in that order.
    pub fn copy_segments(&self, segments: &[Segment]) -> Self {
        let copy_rows = |values: &[f32], width: usize| {
            let blocks = segments.iter().map(|segment| &values[segment.start_row * width..segment.end_row * width]);
            blocks.collect::<Vec<_>>().concat()
        };
        let copy_flags = |flags: &[bool]| {
            segments.iter().filter_map(|segment| flags.get(segment.get_rows())).flatten().copied().collect()
        };
        let copy_constraint = |constraint: &LoggedConstraint| LoggedConstraint {
            name: constraint.name.clone(),
            values: copy_rows(&constraint.values, 1),
            ..*constraint
        };
        let renumber_rows = |end_row: &mut usize, segment: &Segment| {
            let start_row = std::mem::replace(end_row, *end_row + segment.get_rows().len());
            Some(Segment { start_row, end_row: *end_row, ..*segment })
        };
        Self {
            observation_count: self.observation_count,
            action_count: self.action_count,
            timestamps: segments.iter().flat_map(|segment| &self.timestamps[segment.get_rows()]).copied().collect(),
            observations: copy_rows(&self.observations, self.observation_count),
            actions: copy_rows(&self.actions, self.action_count),
            rewards: copy_rows(&self.rewards, 1),
            segments: segments.iter().scan(0, renumber_rows).collect(),
            series_names: self.series_names.clone(),
            is_observation_absent: self.is_observation_absent.clone(),
            is_action_absent: self.is_action_absent.clone(),
            absent_columns: self.absent_columns.clone(),
            action_limits: self.action_limits.clone(),
            action_bases: self.action_bases.iter().map(|bases| copy_rows(bases, bases.len().min(1))).collect(),
            constraints: self.constraints.iter().map(copy_constraint).collect(),
            safe_ranges: self.safe_ranges.clone(),
            constraint_formulas: self.constraint_formulas.clone(),
            is_policy_action: copy_flags(&self.is_policy_action),
            signals: self.signals.clone(),
            omitted_steps: Vec::new(),
            stopped_periods: Vec::new(),
        }
    }

    /// Returns the segment that contains `row`, by binary search.
    pub fn find_segment(&self, row: usize) -> &Segment {
        &self.segments[self.segments.partition_point(|segment| segment.end_row <= row)]
    }
}

/// Builds a [`Log`] from rows that are already in order, such as a simulator's.
pub struct LogBuilder {
    log: Log,
    step_microseconds: f64,
    /// The segment being appended to; it is not yet in `log.segments`.
    open_segment: Segment,
}

impl LogBuilder {
    pub fn new(task: &Task) -> Self {
        Self::with_capacity(task, 0)
    }

    pub fn with_capacity(task: &Task, row_count: usize) -> Self {
        let (observation_count, action_count) = (task.observations.len(), task.actions.len());
        let log = Log {
            observation_count,
            action_count,
            timestamps: Vec::with_capacity(row_count),
            observations: Vec::with_capacity(row_count * observation_count),
            actions: Vec::with_capacity(row_count * action_count),
            rewards: Vec::with_capacity(row_count),
            is_observation_absent: vec![false; observation_count],
            is_action_absent: vec![false; action_count],
            action_limits: task.actions.iter().map(ActionLimits::from_variable).collect(),
            action_bases: vec![Vec::new(); action_count],
            ..Log::default()
        };
        let open_segment =
            Segment { series_index: 0, start_microseconds: 0, start_row: 0, end_row: 0, is_terminal: false };
        Self { log, step_microseconds: task.step_seconds * 1e6, open_segment }
    }

    /// Starts a new series, or with the current `series_name` continues it after a gap. Call it before any row.
    pub fn start_segment(&mut self, series_name: &str, start_unix_seconds: i64) {
        self.close_segment();
        if self.log.series_names.last().is_none_or(|name| name != series_name) {
            self.log.series_names.push(series_name.into());
        }
        self.open_segment.series_index = self.log.series_names.len() - 1;
        self.open_segment.start_microseconds = start_unix_seconds * 1_000_000;
    }

    /// Appends the row that is one step after the previous one. A terminal row ends its segment.
    pub fn push_row(&mut self, observation: &[f32], action: &[f32], reward: f32, is_terminal: bool) {
        assert!(!self.log.series_names.is_empty(), "start_segment must precede push_row");
        assert_eq!((observation.len(), action.len()), (self.log.observation_count, self.log.action_count));
        self.log.timestamps.push(self.compute_next_timestamp());
        self.log.observations.extend_from_slice(observation);
        self.log.actions.extend_from_slice(action);
        self.log.rewards.push(reward);
        self.open_segment.end_row += 1;
        if is_terminal {
            self.open_segment.is_terminal = true;
            self.close_segment();
        }
    }

    pub fn build_log(mut self) -> Log {
        self.close_segment();
        self.log
    }

    fn compute_next_timestamp(&self) -> i64 {
        let row_count = self.open_segment.get_rows().len();
        self.open_segment.start_microseconds + (row_count as f64 * self.step_microseconds).round() as i64
    }

    fn close_segment(&mut self) {
        let start_microseconds = self.compute_next_timestamp();
        let (log, segment) = (&mut self.log, self.open_segment);
        if segment.get_rows().len() > 1 || segment.is_terminal {
            log.segments.push(segment);
        } else {
            log.timestamps.truncate(segment.start_row);
            log.observations.truncate(segment.start_row * log.observation_count);
            log.actions.truncate(segment.start_row * log.action_count);
            log.rewards.truncate(segment.start_row);
        }
        self.open_segment = Segment {
            series_index: segment.series_index,
            start_microseconds,
            start_row: log.count_rows(),
            end_row: log.count_rows(),
            is_terminal: false,
        };
    }
}

/// Returns whether the rewards in `windows` change from step to step by more than the windows' means, as they do with a
/// meter that is coarse or is not read in every step. Only those means then show the cost.
pub fn has_stepwise_rewards<'a>(windows: impl Iterator<Item = &'a [f32]>) -> bool {
    let compute_excess = |rewards: &[f32]| {
        let change_sum: f64 = rewards.windows(2).map(|pair| f64::from(pair[1] - pair[0]).abs()).sum();
        change_sum - rewards.iter().copied().map(f64::from).sum::<f64>().abs()
    };
    windows.map(compute_excess).sum::<f64>() > 0.0
}
