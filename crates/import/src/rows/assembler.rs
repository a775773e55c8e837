//! Decides when a live stream's rows are answered, where a line holds only some of a step's values. The values
//! themselves are the resampler's concern.

use std::collections::HashMap;

use crate::read::LiveRow;
use crate::resample::Grid;
use crate::schema::{Field, Slot};
use crate::settings::Settings;
use crate::table::Table;

/// What to do with a series, in order.
pub(super) enum Action {
    Insert(Box<Table>),
    Answer(i64),
    /// Looks for a violation at a time between two answers.
    Check(i64),
    /// A sensor's line has changed the held values since a time that was checked before.
    Recheck(i64),
}

/// The lines of a series within the tolerance of one time.
struct OpenRow {
    time: i64,
    /// For each field, the time of its line in this row.
    line_times: Vec<Option<i64>>,
    is_answered: bool,
    /// The time of the latest sensor that no answer or check has seen.
    unchecked_time: Option<i64>,
    /// For each field, whether the row is incomplete without it.
    is_expected: Vec<bool>,
    /// For each setpoint and the reward, whether the latest row with sensors lacked it.
    was_missing: Vec<bool>,
    /// For each field, whether it has had a value.
    has_value: Vec<bool>,
    /// For each field, whether its latest value came under the timestamp of a step's sensors.
    is_synchronous: Vec<bool>,
    /// The latest cell with an answer, and the latest with one at a sample's own time.
    answered_index: i64,
    sampled_index: i64,
}

#[derive(Default)]
pub(super) struct Assembler {
    open_rows: HashMap<String, OpenRow>,
}

/// The settings that an [`Assembler`] applies.
#[derive(Clone, Copy)]
pub(super) struct Rules<'a> {
    pub settings: &'a Settings,
    pub grid: Grid,
    /// For each field, whether a decision depends on it.
    pub is_needed: &'a [bool],
    /// The shortest hold of the required fields among those.
    pub needed_hold_microseconds: i64,
}

impl Rules<'_> {
    /// Returns true for a setpoint or the reward, which describe the step that a row ends.
    fn is_outcome(&self, field: &Field) -> bool {
        field.slot == Slot::Reward || !self.settings.is_sensor(field)
    }

    fn is_held(&self, index: usize) -> bool {
        self.settings.fields[index].hold_microseconds > 0
    }

    /// Returns true if a row with the fields that `has_field` selects is answered at its own time. Any other only
    /// updates the values that later steps hold.
    fn is_step(&self, has_field: impl Fn(usize) -> bool) -> bool {
        let fields = || self.settings.schema.get_logged_fields();
        if !self.settings.holds_values() {
            // Import never reads a withheld column, so nothing has required its timestamps to be those of the steps.
            return fields().any(|(index, field)| has_field(index) && !field.is_withheld);
        }
        let find_sampled_field = |is_selected: &dyn Fn(usize, &Field) -> bool| {
            let fields = fields().filter(|&(index, field)| !self.is_held(index) && !field.is_optional);
            let fields = fields.filter(|&(index, field)| field.slot != Slot::Terminal && is_selected(index, field));
            fields.map(|(index, _)| has_field(index)).max()
        };
        // A feed may lack a sensor that no decision needs, and a setpoint can be stamped later than the sensors.
        (find_sampled_field(&|index, field| self.is_needed[index] && !self.is_outcome(field)))
            .or_else(|| find_sampled_field(&|_, field| !self.is_outcome(field)))
            .or_else(|| find_sampled_field(&|_, field| field.slot != Slot::Reward))
            .or_else(|| find_sampled_field(&|_, _| true))
            .unwrap_or(false)
    }
}

impl Assembler {
    /// A row is answered once it has the values that the previous one had, or else when a later time arrives. Sensors
    /// that are stored on change always need the later time, since only that shows that they did not change.
    ///
    /// A cell without a row of its own is answered at its time on the grid, if every needed column is held.
    pub fn push_line(&mut self, line: LiveRow, rules: Rules) -> Vec<Action> {
        let (Rules { settings, grid, .. }, time) = (rules, line.table.timestamps[0]);
        if !line.is_partial {
            return vec![Action::Insert(line.table.into()), Action::Answer(time)];
        }
        let fields = || settings.schema.get_logged_fields();
        let mut has_field = vec![false; settings.fields.len()];
        fields().for_each(|(index, field)| has_field[index] = !line.table.get_value(0, field.slot).is_nan());
        let open = self.open_rows.entry(line.series).or_insert_with(|| OpenRow::new(time, rules));
        let (mut actions, is_other_time) = (Vec::new(), (time - open.time).abs() > grid.tolerance);
        let is_update = !rules.is_step(|index| has_field[index]);
        // Tags report with different delays, but a time from before the held values means that the clock was set back.
        let hold = rules.needed_hold_microseconds;
        let is_clock_reset = hold > 0
            && time < open.time - hold
            && fields().any(|(index, _)| has_field[index] && settings.fields[index].hold_microseconds == hold);
        if is_other_time && is_update && !settings.holds_values() && has_field.contains(&true) {
            return vec![Action::Insert(line.table.into()), Action::Check(time)];
        }
        let is_late = is_other_time && is_update && time < open.time && !is_clock_reset && settings.holds_values();
        if is_other_time && !is_late {
            open.close_row(time - grid.tolerance - 1, rules, &mut actions);
            if time < open.time {
                [open.answered_index, open.sampled_index] = [grid.find_index(time) - 1; 2];
            }
            (open.time, open.is_answered) = (time, false);
            open.line_times.fill(None);
        } else if (has_field.iter().zip(&open.line_times))
            .any(|(&has, other)| has && other.is_some_and(|other| other < time))
        {
            actions.extend(open.unchecked_time.take().map(Action::Check));
        }
        for (index, field) in fields().filter(|&(index, _)| has_field[index]) {
            open.has_value[index] = true;
            if !is_late {
                open.line_times[index] = Some(time);
                open.unchecked_time = open.unchecked_time.max(Some(time).filter(|_| !rules.is_outcome(field)));
            }
        }
        actions.push(Action::Insert(line.table.into()));
        if is_late && fields().any(|(index, field)| has_field[index] && !rules.is_outcome(field)) {
            actions.push(Action::Recheck(time));
        }
        let is_complete = fields().filter(|(_, field)| field.slot != Slot::Terminal).all(|(index, field)| {
            let may_change = rules.is_held(index) && !rules.is_outcome(field) && open.has_value[index];
            let is_sent_first = settings.declared_signals.get_contract(&field.name).is_sent_first == Some(true);
            !(open.is_expected[index] || may_change) || open.line_times[index].is_some() || is_sent_first
        });
        if is_complete {
            open.answer_own_time(rules, &mut actions);
        }
        actions
    }

    /// Returns the actions for the rows that are still open at the end of the stream, by series.
    pub fn finish_rows(&mut self, rules: Rules) -> Vec<(String, Action)> {
        let mut open_rows: Vec<_> = self.open_rows.drain().collect();
        open_rows.sort_by(|first, second| first.0.cmp(&second.0));
        let finish_row = |(series, mut open): (String, OpenRow)| {
            let mut actions = Vec::new();
            open.close_row(open.time + rules.grid.tolerance, rules, &mut actions);
            actions.into_iter().map(move |action| (series.clone(), action))
        };
        open_rows.into_iter().flat_map(finish_row).collect()
    }
}

impl OpenRow {
    fn new(time: i64, rules: Rules) -> Self {
        let (flags, previous_index) = (vec![false; rules.is_needed.len()], rules.grid.find_index(time) - 1);
        Self {
            time,
            line_times: vec![None; flags.len()],
            is_answered: false,
            unchecked_time: None,
            is_expected: rules.is_needed.to_vec(),
            was_missing: flags.clone(),
            has_value: flags.clone(),
            is_synchronous: flags,
            answered_index: previous_index,
            sampled_index: previous_index,
        }
    }

    fn is_step(&self, rules: Rules) -> bool {
        rules.is_step(|index| self.line_times[index].is_some())
    }

    fn answer_own_time(&mut self, rules: Rules, actions: &mut Vec<Action>) {
        if self.is_step(rules) && !std::mem::replace(&mut self.is_answered, true) {
            actions.push(Action::Answer(self.time));
            [self.answered_index, self.sampled_index] = [rules.grid.find_index(self.time); 2];
            self.unchecked_time = None;
        }
    }

    /// Ends the row, since no other line has a time until `last_time`.
    fn close_row(&mut self, last_time: i64, rules: Rules, actions: &mut Vec<Action>) {
        let Rules { settings, grid, needed_hold_microseconds: hold, .. } = rules;
        self.update_expected_fields(rules);
        self.answer_own_time(rules, actions);
        actions.extend(self.unchecked_time.take().filter(|_| settings.holds_values()).map(Action::Check));
        let is_all_held = settings.find_shortest_hold_microseconds() > 0;
        let lacks_value =
            |(index, field): (usize, &Field)| rules.is_needed[index] && !field.is_optional && !self.has_value[index];
        if hold == 0 || self.is_answered || !is_all_held && settings.schema.get_logged_fields().any(lacks_value) {
            return;
        }
        let first_index = if is_all_held { grid.find_next_index(self.time) } else { grid.find_index(self.time) };
        for index in first_index.max(self.answered_index + 1).. {
            let time = grid.get_time(index);
            // A sampled column may still start the cell's step, unless it has missed the previous cell too.
            let is_due = is_all_held
                || index < grid.find_index(last_time + grid.tolerance + 1)
                || self.sampled_index < index - 1;
            if time > last_time.min(self.time + hold + grid.tolerance) || !is_due {
                break;
            }
            actions.push(Action::Answer(time));
            self.answered_index = index;
        }
    }

    /// Makes the next row wait for the values of this one, whose lines have ended.
    fn update_expected_fields(&mut self, rules: Rules) {
        let fields = || rules.settings.schema.get_logged_fields();
        let sensor_time = fields()
            .filter(|(_, field)| !rules.is_outcome(field))
            .filter_map(|(index, _)| self.line_times[index])
            .max();
        // A reward or a setpoint at a time of its own says nothing about the lines of a step.
        let is_step = sensor_time.is_some() && self.is_step(rules);
        for (index, field) in fields() {
            let (line_time, is_needed) = (self.line_times[index], rules.is_needed[index]);
            let is_held = rules.is_held(index) && field.slot != Slot::Reward;
            if line_time.is_some() {
                self.is_synchronous[index] = is_step && line_time <= sensor_time;
            }
            let is_required = is_needed && !field.is_optional;
            if !is_step {
                // A row need not wait for a setpoint that has its own times.
                self.is_expected[index] &= !(is_held && line_time.is_some() && rules.is_outcome(field));
            } else if !rules.is_outcome(field) {
                self.is_expected[index] = line_time.is_some() || is_required;
            } else {
                // A held setpoint that is later than the sensors has changed since, as it does after the advice.
                let is_present = line_time.is_some() && !(is_held && line_time > sensor_time);
                // Waiting for a value that is logged only in some steps would delay the others' advice.
                let is_regular = !std::mem::replace(&mut self.was_missing[index], !is_present);
                // A setpoint with a ramp that is sent on change may follow the sensors of any step.
                let may_change = is_held && is_needed && self.is_synchronous[index];
                self.is_expected[index] =
                    is_present && (is_regular || is_needed) || is_required && !is_held || may_change;
            }
        }
    }
}
