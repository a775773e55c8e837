//! A plant's rows with their expressions evaluated, from files, a stream or pushed values. Unlike import, this drops
//! no row: it says what is wrong with each.

mod assembler;
mod frozen;
mod history;

use std::collections::BTreeMap;
use std::io::BufRead;
use std::path::Path;

use assembler::{Assembled, Assembler};
use frozen::{Frozen, FrozenDetector};
use history::History;
use jiff::Timestamp;

use crate::align::{AlignedRows, align_rows};
use crate::derive::derive_rows;
use crate::files::LogFiles;
use crate::read::{LiveReader, LiveRow, read_files};
use crate::report::convert_timestamp;
use crate::schema::{Field, INVALID, Slot};
use crate::settings::Settings;
use crate::table::Table;
use crate::{ImportError, ImportReport, PlantAction, PlantConfig, Task};

/// One step of one series, in the task's units and order. A value that is unusable or absent is NaN.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Row {
    pub timestamp: Timestamp,
    pub series: String,
    pub observation: Vec<f32>,
    pub action: Vec<f32>,
    /// The action one step earlier.
    pub previous_action: Vec<f32>,
    /// For each action, the value of its `offset_from`, or 0.
    pub action_bases: Vec<f32>,
    pub previous_action_bases: Vec<f32>,
    /// NaN in a live row if the reward reads the next row.
    pub reward: f32,
    pub previous_reward: f32,
    /// False also if the task's `running` cannot be evaluated.
    pub is_running: bool,
    /// Why a required observation, or `running`, is unusable.
    pub problem: Option<String>,
    /// The value of each of the task's constraints.
    pub constraints: Vec<f32>,
    /// Describes the first constraint that applies at this plant and is violated or cannot be evaluated.
    pub violation: Option<String>,
}

/// A column that the task reads from the plant.
#[derive(Clone, Debug, PartialEq)]
pub struct Tag {
    /// The task's name for it.
    pub column: String,
    /// The plant's current name for it.
    pub tag: String,
    /// Whether the plant may lack it.
    pub is_optional: bool,
    /// False if only training needs it.
    pub is_needed_live: bool,
    pub is_setpoint: bool,
    pub is_reward: bool,
    /// Whether the reward depends on it and nothing else does.
    pub is_reward_only: bool,
}

/// Returns the same text for names that can match the same column.
pub fn normalize_column_name(name: &str) -> String {
    crate::read::layout::normalize_name(crate::units::strip_unit(name).unwrap_or(name))
}

pub struct RowReader {
    settings: Settings,
    /// For each field, whether a decision depends on it.
    is_needed: Vec<bool>,
    /// For each field, how many earlier rows it depends on.
    history_step_counts: Vec<usize>,
    pushed_rows: History,
}

/// The rows of log files, by series and then by time.
pub struct RowTable<'a> {
    reader: &'a RowReader,
    rows: AlignedRows,
    frozen_states: Vec<Option<Frozen>>,
    pub report: ImportReport,
}

impl RowTable<'_> {
    pub fn count_rows(&self) -> usize {
        self.rows.table.count_rows()
    }

    pub fn get_row(&self, index: usize) -> Row {
        let AlignedRows { table, series_names, is_absent, .. } = &self.rows;
        let chain = self.rows.find_chain(index);
        let row = self.reader.build_row(table, index, chain.rows.start, &series_names[chain.series_index], is_absent);
        self.reader.add_frozen_problem(row, self.frozen_states[index])
    }
}

impl RowReader {
    pub fn new(task: &Task, plant: &PlantConfig) -> Result<Self, ImportError> {
        let settings = Settings::new(task, plant)?;
        let is_needed = settings.schema.mark_dependencies(|slot| match slot {
            Slot::Input(index) => index >= task.inputs.len(),
            Slot::Observation(_) => true,
            Slot::Action(index) => settings.actions[index].limits.has_ramp(),
            Slot::Reward | Slot::Terminal => false,
        });
        let history_step_counts = settings.schema.count_history_steps();
        Ok(Self { pushed_rows: History::new(&settings), settings, is_needed, history_step_counts })
    }

    /// Returns one entry for each of the task's actions.
    pub fn get_actions(&self) -> &[PlantAction] {
        &self.settings.actions
    }

    /// Returns the lower and upper bound of each of the task's constraints at this plant.
    pub fn get_constraint_bounds(&self) -> &[(f32, f32)] {
        &self.settings.constraint_bounds
    }

    pub fn get_timestamp_tag(&self) -> &str {
        self.settings.get_timestamp_tag()
    }

    pub fn get_series_tag(&self) -> Option<&str> {
        self.settings.series_tags.last().map(String::as_str)
    }

    pub fn get_time_zone(&self) -> &jiff::tz::TimeZone {
        &self.settings.time_zone
    }

    /// Returns the value columns that the task reads, in task order.
    pub fn list_tags(&self) -> Vec<Tag> {
        self.list_tags_and_constants(&BTreeMap::new())
    }

    /// Like [`Self::list_tags`], with an entry for each of the plant's `constants` too.
    pub fn list_tags_and_constants(&self, constants: &BTreeMap<String, f64>) -> Vec<Tag> {
        let Settings { schema, fields, actions, .. } = &self.settings;
        let is_in_reward = schema.mark_dependencies(|slot| slot == Slot::Reward);
        let is_in_others = schema.mark_dependencies(|slot| match slot {
            Slot::Input(index) => index >= self.settings.task.inputs.len(),
            _ => slot != Slot::Reward,
        });
        let is_supplied = |field: &Field| field.expression.is_none() || constants.contains_key(&field.name);
        let tags = schema.fields.iter().enumerate().filter(|(_, field)| is_supplied(field)).map(|(index, field)| Tag {
            column: field.name.clone(),
            tag: fields[index].tag.clone(),
            is_optional: field.is_optional || field.slot == Slot::Terminal,
            is_needed_live: self.is_needed[index],
            is_setpoint: actions.iter().any(|action| action.name == field.name),
            is_reward: field.slot == Slot::Reward,
            is_reward_only: is_in_reward[index] && !is_in_others[index],
        });
        tags.collect()
    }

    /// Returns the actions that are not absent at a plant with the tags that `has_tag` accepts.
    pub fn list_present_actions(&self, has_tag: impl Fn(&str) -> bool) -> Vec<&PlantAction> {
        let Settings { schema, fields, actions, .. } = &self.settings;
        let is_absent = schema.mark_absent_fields(|index| !has_tag(&fields[index].tag));
        let indexes = (0..actions.len()).filter(|&index| !is_absent[schema.find_field_index(Slot::Action(index))]);
        indexes.map(|index| &actions[index]).collect()
    }

    /// Returns the tags that the task's constraint with `constraint_index` reads.
    pub fn list_constraint_tags(&self, constraint_index: usize) -> Vec<&str> {
        let Settings { schema, fields, .. } = &self.settings;
        let is_needed = schema.mark_dependencies(|slot| slot == schema.constraint_slots[constraint_index]);
        let indexes = schema.get_logged_fields().map(|(index, _)| index);
        indexes.filter(|&index| is_needed[index]).map(|index| fields[index].tag.as_str()).collect()
    }

    /// Reads log files or directories. They may lack the columns that only training needs, but must have a row.
    pub fn read_files(&self, paths: &[impl AsRef<Path>]) -> Result<RowTable<'_>, ImportError> {
        let settings = &self.settings;
        let mut rows = align_rows(read_files(LogFiles::from_paths(paths)?, settings, &self.is_needed)?, settings);
        let mut frozen_states = Vec::with_capacity(rows.table.count_rows());
        let new_detector = FrozenDetector::new(settings);
        for chains in rows.chains.chunk_by(|first, second| first.series_index == second.series_index) {
            let mut detector = new_detector.clone();
            let series_rows = chains.iter().flat_map(|chain| chain.rows.clone());
            frozen_states.extend(series_rows.map(|row| detector.push_row(&rows.table, row, settings)));
        }
        derive_rows(&mut rows, settings);
        let report = std::mem::take(&mut rows.report).check_errors()?;
        if rows.table.count_rows() == 0 {
            let cause = report.warnings.first().map_or("it is empty", |warning| &warning.message);
            let message = format!("{} has no usable row among {}: {cause}", rows.log_name, report.row_count);
            return Err(ImportError::new(crate::ImportErrorKind::NoTransitions, message));
        }
        Ok(RowTable { reader: self, rows, frozen_states, report })
    }

    /// Returns each row of CSV or JSON Lines as soon as it is complete, or why a line is unreadable.
    pub fn follow_stream<'a>(
        &'a self,
        input: impl BufRead + 'a,
    ) -> Result<impl Iterator<Item = Result<Row, String>>, ImportError> {
        let (settings, mut history) = (&self.settings, History::new(&self.settings));
        let mut assembler = Assembler::new(settings, &self.is_needed);
        let lines = LiveReader::open_stream(input, settings, &self.is_needed)?;
        let assembled = lines.map(Some).chain([None]).flat_map(move |line| match line {
            Some(Ok(rows)) => rows.into_iter().flat_map(|row| assembler.push_line(row)).map(Ok).collect(),
            Some(Err(cause)) => vec![Err(cause)],
            None => assembler.finish_rows().into_iter().map(Ok).collect(),
        });
        Ok(assembled.filter_map(move |assembled| match assembled {
            Ok(Assembled::Row(row)) => {
                let (chain, frozen) = history.derive_chain(&row, settings);
                let row = self.build_row(&chain, chain.count_rows() - 1, 0, &row.series, &history.is_absent);
                Some(Ok(self.add_frozen_problem(row, frozen)))
            }
            Ok(Assembled::LateValues(line)) => {
                history.add_late_values(&line, settings);
                None
            }
            Err(cause) => Some(Err(cause)),
        }))
    }

    fn add_frozen_problem(&self, row: Row, frozen: Option<Frozen>) -> Row {
        Row { problem: row.problem.or_else(|| Some(frozen?.describe_problem(&self.settings))), ..row }
    }

    /// Returns the row of one sample. `values` are by tag and in the plant's units, and NaN is a bad reading. Tags
    /// that the task does not read are ignored.
    ///
    /// A sample is taken before its step's decision, so its setpoints and reward are those of the previous step.
    pub fn push_values(&mut self, timestamp: Timestamp, series: &str, values: &[(&str, f64)]) -> Row {
        let mut table = Table::new(&self.settings.schema);
        table.push_row(timestamp.as_microsecond());
        for &(tag, value) in values {
            for (field, settings) in self.settings.find_tag_fields(tag) {
                let value = if value.is_nan() { INVALID } else { settings.decode_number(field, value) };
                table.set_value(0, field.slot, value);
            }
        }
        let row = LiveRow { table, series: series.into(), later_timestamp: None, is_partial: false };
        self.pushed_rows.complete_previous_row(&row, &self.settings);
        let (chain, frozen) = self.pushed_rows.derive_chain(&row, &self.settings);
        let row = self.build_row(&chain, chain.count_rows() - 1, 0, series, &self.pushed_rows.is_absent);
        self.add_frozen_problem(row, frozen)
    }

    /// The rows of `table` from `chain_start` to `row` are one step apart.
    fn build_row(&self, table: &Table, row: usize, chain_start: usize, series: &str, is_absent: &[bool]) -> Row {
        let schema = &self.settings.schema;
        let mut result = Row {
            timestamp: convert_timestamp(table.timestamps[row]),
            series: series.into(),
            observation: Vec::with_capacity(table.observation_count),
            action_bases: vec![0.0; table.action_count],
            previous_action_bases: vec![0.0; table.action_count],
            is_running: true,
            ..Row::default()
        };
        for (index, field) in schema.fields.iter().enumerate() {
            let replace_marker =
                |value: f64| if value.is_finite() && !is_absent[index] { value as f32 } else { f32::NAN };
            let stored_value = table.get_value(row, field.slot);
            let value = replace_marker(stored_value);
            let get_previous_value =
                || if row > chain_start { replace_marker(table.get_value(row - 1, field.slot)) } else { f32::NAN };
            let explain_marker = || match self.history_step_counts[index] {
                count if stored_value.is_nan() && row < chain_start + count => {
                    format!("{} needs {count} earlier steps", field.name)
                }
                _ if stored_value.is_nan() => format!("{} is missing", field.name),
                _ if stored_value == INVALID => format!("{} has no valid reading", field.name),
                _ => format!("{} is outside the task's range", field.name),
            };
            match field.slot {
                Slot::Observation(_) => {
                    result.observation.push(value);
                    if value.is_nan() && !field.is_optional {
                        result.problem.get_or_insert_with(explain_marker);
                    }
                }
                Slot::Action(_) => {
                    result.action.push(value);
                    result.previous_action.push(get_previous_value());
                }
                Slot::Reward => (result.reward, result.previous_reward) = (value, get_previous_value()),
                slot if Some(slot) == schema.running_slot => {
                    result.is_running = stored_value.is_finite() && stored_value != 0.0;
                    if !stored_value.is_finite() {
                        result.problem.get_or_insert_with(explain_marker);
                    }
                }
                slot if schema.constraint_slots.contains(&slot) => {
                    let (min, max) = self.settings.constraint_bounds[result.constraints.len()];
                    result.constraints.push(value);
                    if !is_absent[index] && !(min..=max).contains(&value) {
                        result.violation.get_or_insert_with(|| match value {
                            _ if value < min => format!("{} is {value}, below its minimum of {min}", field.name),
                            _ if value > max => format!("{} is {value}, above its maximum of {max}", field.name),
                            _ => explain_marker(),
                        });
                    }
                }
                slot => {
                    if let Some(action) = schema.base_slots.iter().position(|&base| base == Some(slot)) {
                        result.action_bases[action] = value;
                        result.previous_action_bases[action] = get_previous_value();
                    }
                }
            }
        }
        result
    }
}
