//! Follows a live stream of CSV or JSON Lines.

use std::collections::{HashMap, VecDeque};
use std::io::BufRead;

use super::assembler::{Action, Assembler, Rules};
use super::repeated_times::RepeatedTimeResolver;
use super::{Row, RowReader};
use crate::ImportError;
use crate::read::{LiveReader, LiveRow};
use crate::schema::{MISSING, Slot};

/// The time of a series' latest answer, and the first violation since then.
type AnswerState = (i64, Option<Box<Row>>);

impl RowReader {
    /// Returns each row of CSV or JSON Lines as soon as it is complete, or why a line is unreadable. As in
    /// [`Self::push_values`], the setpoints and the reward that a row arrives with are those of the previous step.
    pub fn follow_stream<'a>(
        &'a self,
        input: impl BufRead + 'a,
    ) -> Result<impl Iterator<Item = Result<Row, String>>, ImportError> {
        self.follow_stream_with_limits(input, || None)
    }

    /// Like [`Self::follow_stream`], but calls `reload_limits` when a line has arrived, and continues with the result
    /// of [`Self::replace_limits`] that it returns, if any.
    pub fn follow_stream_with_limits<'a>(
        &'a self,
        input: impl BufRead + 'a,
        mut reload_limits: impl FnMut() -> Option<Self> + 'a,
    ) -> Result<impl Iterator<Item = Result<Row, String>>, ImportError> {
        let settings = &self.settings;
        self.lock_history().clear_rows(settings);
        let (mut resolver, mut assembler) = (RepeatedTimeResolver::default(), Assembler::default());
        let mut lines = Some(LiveReader::open_stream(input, settings, &self.is_needed)?);
        let (mut reader, mut pending, mut states) = (self.clone(), VecDeque::new(), HashMap::new());
        Ok(std::iter::from_fn(move || {
            loop {
                while let Some((series, action)) = pending.pop_front() {
                    if let Some(row) = reader.apply_action(series, action, &mut states) {
                        return Some(Ok(row));
                    }
                }
                let line = lines.as_mut()?.read_line(|| {
                    reload_limits().into_iter().for_each(|new_reader| reader = new_reader);
                    reader.settings.clone()
                });
                let (grid, needed_hold_microseconds) =
                    (reader.lock_history().get_contracts().grid, reader.needed_hold_microseconds);
                let rules = Rules { settings, grid, is_needed: &reader.is_needed, needed_hold_microseconds };
                let rows = match line {
                    Some(Ok(rows)) => rows,
                    Some(Err(cause)) => return Some(Err(cause)),
                    None => {
                        (lines, pending) = (None, assembler.finish_rows(rules).into());
                        continue;
                    }
                };
                let mut is_ambiguous = false;
                for row in rows {
                    let series = row.series.clone();
                    let actions: Vec<_> = match resolver.resolve_line(row, settings).map_err(|error| *error) {
                        Ok(lines) => lines.into_iter().flat_map(|line| assembler.push_line(line, rules)).collect(),
                        Err((row, newest_time)) => {
                            is_ambiguous = true;
                            reader.select_held_values(row, newest_time).into_iter().collect()
                        }
                    };
                    pending.extend(actions.into_iter().map(|action| (series.clone(), action)));
                }
                if is_ambiguous {
                    return Some(Err(
                        "the local time occurs twice, and the earlier lines do not tell which; send UTC \
                                     or an offset to get advice in this hour"
                            .into(),
                    ));
                }
            }
        }))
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

    fn apply_action(&self, series: String, action: Action, states: &mut HashMap<String, AnswerState>) -> Option<Row> {
        match action {
            Action::Insert(sample) => self.insert_sample(&series, &sample),
            Action::Check(time) => {
                let (step_time, violation) = states.get_mut(&series).filter(|state| state.1.is_none())?;
                *violation = self.find_violation(&series, *step_time, time).map(Box::new);
            }
            Action::Answer(time) => {
                let row = self.access_series(&series, |evaluator| evaluator.answer_time(time));
                let violation = states.insert(series, (time, None)).and_then(|state| state.1);
                let is_earlier = |sample: &Row| {
                    time - sample.timestamp.as_microsecond() > self.settings.tolerance_microseconds
                        || row.violation.is_none()
                };
                return Some(Row { earlier_violation: violation.filter(|sample| is_earlier(sample)), ..row });
            }
        }
        None
    }

    /// Returns the row of the sample at `time`, after the answer at `step_time`, if the running plant violates a
    /// constraint in it. A column that is not held has no value there, which is no violation.
    fn find_violation(&self, series: &str, step_time: i64, time: i64) -> Option<Row> {
        let bounds = Some(&self.settings.constraint_bounds).filter(|bounds| !bounds.is_empty())?;
        let row = self.access_series(series, |evaluator| {
            let sample = evaluator.series.get_sample(time, &self.settings);
            evaluator.evaluate_sample(step_time, sample)
        });
        let is_violated = |(index, &(min, max)): (usize, &(f32, f32))| {
            !row.is_constraint_absent[index]
                && !row.is_constraint_missing[index]
                && !(min..=max).contains(&row.constraints[index])
        };
        (row.is_running && bounds.iter().enumerate().any(is_violated)).then_some(row)
    }
}
