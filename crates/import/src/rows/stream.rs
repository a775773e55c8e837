//! Follows a live stream of CSV or JSON Lines.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io::BufRead;

use super::assembler::{Action, Assembler, Rules};
use super::repeated_times::RepeatedTimeResolver;
use super::{Row, RowReader};
use crate::contracts::coverage::list_held_fields;
use crate::read::{LiveLine, LiveReader, LiveRow};
use crate::schema::{MISSING, Slot};
use crate::{FeedObserver, ImportError, LineSummary};

/// A late line's violation counts for this many steps, as that of a late row does in the supervisor.
const MAX_LATE_STEP_COUNT: i64 = 12;

/// What a stream knows of a series between two answers.
#[derive(Default)]
struct SeriesState {
    /// The time of the latest answer.
    step_time: Option<i64>,
    /// The first violation that was found since then.
    violation: Option<Box<Row>>,
    /// The earliest time of a late line since then.
    late_time: Option<i64>,
    /// The recent times with a violation, which a resent line must not report again.
    violation_times: BTreeSet<i64>,
}

type SeriesStates = HashMap<String, SeriesState>;

impl RowReader {
    /// Returns each row of CSV or JSON Lines as soon as it is complete, or why a line is unreadable. As in
    /// [`Self::push_values`], the setpoints and the reward that a row arrives with are those of the previous step.
    pub fn follow_stream<'a>(
        &'a self,
        input: impl BufRead + 'a,
    ) -> Result<impl Iterator<Item = Result<Row, String>>, ImportError> {
        self.follow_observed_stream(input, &())
    }

    /// Like [`Self::follow_stream`], and calls `observer` for each line.
    pub fn follow_observed_stream<'a>(
        &'a self,
        input: impl BufRead + 'a,
        observer: &'a dyn FeedObserver,
    ) -> Result<impl Iterator<Item = Result<Row, String>>, ImportError> {
        let settings = &self.settings;
        self.lock_history().clear_rows(settings);
        let (mut resolver, mut assembler) = (RepeatedTimeResolver::default(), Assembler::default());
        let mut lines = Some(LiveReader::open_stream(input, settings, &self.is_needed, observer)?);
        let (mut reader, mut pending, mut states) = (self.clone(), VecDeque::new(), HashMap::new());
        Ok(std::iter::from_fn(move || {
            loop {
                while let Some((series, action)) = pending.pop_front() {
                    if let Some(row) = reader.apply_action(series, action, &mut states) {
                        return Some(Ok(row));
                    }
                }
                let line = lines.as_mut()?.read_line(|| {
                    observer.reload_limits().into_iter().for_each(|new_reader| reader = new_reader);
                    reader.settings.clone()
                });
                let (grid, needed_hold_microseconds) =
                    (reader.lock_history().get_contracts().grid, reader.needed_hold_microseconds);
                let rules = Rules { settings, grid, is_needed: &reader.is_needed, needed_hold_microseconds };
                let Some(line) = line else {
                    (lines, pending) = (None, assembler.finish_rows(rules).into());
                    continue;
                };
                let mut summary = reader.end_lost_holds(&line, &states);
                let (rows, mut error) = line.rows.map_or_else(|cause| (Vec::new(), Some(cause)), |rows| (rows, None));
                for row in rows {
                    let series = row.series.clone();
                    let actions: Vec<_> = match resolver.resolve_line(row, settings).map_err(|error| *error) {
                        Ok(lines) => {
                            let hold_end = lines.last().and_then(|line| reader.find_hold_end(line));
                            summary.hold_ends.extend(hold_end.map(|time| (series.clone(), time)));
                            lines.into_iter().flat_map(|line| assembler.push_line(line, rules)).collect()
                        }
                        Err((row, newest_time)) => {
                            error = Some(
                                "the local time occurs twice, and the earlier lines do not tell which; send UTC or an \
                                 offset to get advice in this hour"
                                    .into(),
                            );
                            reader.select_held_values(row, newest_time).into_iter().collect()
                        }
                    };
                    pending.extend(actions.into_iter().map(|action| (series.clone(), action)));
                }
                let stored_summary = observer.find_summary();
                for (series, time) in &stored_summary.as_ref().unwrap_or(&summary).hold_ends {
                    // A summary from another task may name the series differently.
                    let series = Some(series).filter(|name| states.contains_key(*name));
                    list_held_fields(settings).for_each(|index| reader.end_hold(&states, series, index, Some(*time)));
                }
                if stored_summary.is_none() {
                    observer.record_summary(summary);
                }
                if let Some(cause) = error {
                    return Some(Err(cause));
                }
            }
        }))
    }

    fn find_hold_end(&self, line: &LiveRow) -> Option<i64> {
        self.access_series(&line.series, |evaluator| evaluator.series.find_hold_end(&line.table, &evaluator.context))
    }

    /// Without `series`, the hold ends in all of them.
    fn end_hold(&self, states: &SeriesStates, series: Option<&String>, field_index: usize, time: Option<i64>) {
        for name in states.keys().filter(|name| series.is_none_or(|series| series == *name)) {
            self.access_series(name, |evaluator| evaluator.series.end_hold(field_index, time, &self.settings));
        }
    }

    /// Ends the held values that `line` may have replaced, and returns its summary without the gaps.
    fn end_lost_holds(&self, line: &LiveLine, states: &SeriesStates) -> LineSummary {
        let mut lost_names = BTreeSet::new();
        for loss in &line.losses {
            self.end_hold(states, loss.series.as_ref(), loss.field_index, loss.microseconds);
            lost_names.insert((&loss.series, &self.settings.fields[loss.field_index].tag));
        }
        let subject = format!("{:?}{lost_names:?}", line.names);
        LineSummary { subject, is_header: line.is_header, hold_ends: Vec::new() }
    }

    /// A held value of a line that cannot be dated still applies to later rows. It follows the sample at `newest_time`.
    fn select_held_values(&self, LiveRow { mut table, .. }: LiveRow, newest_time: Option<i64>) -> Option<Action> {
        for (index, field) in self.settings.schema.get_logged_fields() {
            if self.settings.fields[index].hold_microseconds == 0 || field.slot == Slot::Reward {
                table.set_value(0, field.slot, MISSING);
            }
        }
        table.timestamps[0] =
            newest_time.map_or(table.timestamps[0], |time| time + self.settings.tolerance_microseconds + 1);
        self.settings.holds_values().then_some(Action::Insert(table.into()))
    }

    fn apply_action(&self, series: String, action: Action, states: &mut SeriesStates) -> Option<Row> {
        let (step, tolerance) = (self.settings.step_microseconds, self.settings.tolerance_microseconds);
        let state = states.entry(series.clone()).or_default();
        match action {
            Action::Insert(sample) => self.insert_sample(&series, &sample),
            Action::Check(time) => self.check_sample(&series, time, state),
            Action::Recheck(time) => {
                state.late_time = Some(state.late_time.map_or(time, |other| other.min(time)));
                // The check waits for the sample's other lines, unless the sample may expire before the next answer.
                if time + step < state.step_time? {
                    self.check_sample(&series, time, state);
                }
            }
            Action::Answer(time) => {
                if let Some(late_time) = state.late_time.take() {
                    let period = late_time - tolerance..time - tolerance;
                    let times = self.access_series(&series, |evaluator| evaluator.series.list_sample_times(period));
                    times.into_iter().for_each(|time| self.check_sample(&series, time, state));
                }
                let row = self.access_series(&series, |evaluator| evaluator.answer_time(time));
                state.step_time = Some(time);
                state.violation_times.retain(|other| (time - other).abs() <= MAX_LATE_STEP_COUNT * step + tolerance);
                state.violation_times.extend(self.is_violated(&row).then_some(time));
                let is_earlier =
                    |sample: &Row| time - sample.timestamp.as_microsecond() > tolerance || row.violation.is_none();
                let earlier_violation = state.violation.take().filter(|sample| is_earlier(sample));
                return Some(Row { earlier_violation, ..row });
            }
        }
        None
    }

    /// Notes a violation in the sample at `time`, unless it is known already.
    fn check_sample(&self, series: &str, time: i64, state: &mut SeriesState) {
        let (step, tolerance) = (self.settings.step_microseconds, self.settings.tolerance_microseconds);
        let Some(step_time) = state.step_time.filter(|_| !self.settings.constraint_bounds.is_empty()) else { return };
        let is_known = || state.violation_times.range(time - tolerance..=time + tolerance).next().is_some();
        let is_late = time < step_time - tolerance;
        if time <= step_time && (is_known() || step_time - time > MAX_LATE_STEP_COUNT * step) {
            return;
        }
        let row = self.access_series(series, |evaluator| {
            let sample = evaluator.series.get_sample(time, &self.settings);
            let mut start_time = step_time;
            if is_late {
                let starts = evaluator.series.list_steps(step_time, &evaluator.context).table.timestamps;
                let index = starts.partition_point(|&start| start <= time + tolerance).saturating_sub(1);
                start_time = starts.get(index).copied().unwrap_or(step_time);
            }
            evaluator.evaluate_sample(start_time, sample)
        });
        if self.is_violated(&row) {
            state.violation_times.insert(time);
            state.violation.get_or_insert(row.into());
        }
    }

    /// Returns true if the running plant violates a constraint in `row`. A column that is not held has no value between
    /// two steps, which is no violation.
    fn is_violated(&self, row: &Row) -> bool {
        let is_violated = |(index, &(min, max)): (usize, &(f32, f32))| {
            !row.is_constraint_absent[index]
                && !row.is_constraint_missing[index]
                && !(min..=max).contains(&row.constraints[index])
        };
        row.is_running && self.settings.constraint_bounds.iter().enumerate().any(is_violated)
    }
}
