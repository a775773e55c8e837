//! A plant's rows with their expressions evaluated, from files, a stream or pushed values. Unlike import, this drops
//! no row: it says what is wrong with each.

mod answer;
mod assembler;
mod files;
mod history;
mod repeated_times;
mod series;
mod stream;

use std::sync::{Arc, Mutex, MutexGuard};

use answer::SeriesEvaluator;
pub use files::RowTable;
use history::History;
pub use history::SensorHistory;
use jiff::Timestamp;

use crate::contracts::{Contracts, Frozen};
use crate::read::ambiguity::{Purpose, check_ambiguities};
use crate::read::{find_live_series, read_log_conventions};
use crate::report::convert_timestamp;
use crate::schema::{Field, INVALID, OUT_OF_RANGE, Slot};
use crate::settings::Settings;
use crate::table::Table;
use crate::{ImportError, PlantAction, PlantConfig, SignalContract, Signals, Task};

/// One step of one series, in the task's units and order. A value that is unusable or absent is NaN.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Row {
    pub timestamp: Timestamp,
    pub series: String,
    /// The row's cell of the fixed grid. Rows with one index belong to one step.
    pub step_index: i64,
    pub observation: Vec<f32>,
    pub action: Vec<f32>,
    /// The action one step earlier.
    pub previous_action: Vec<f32>,
    /// For each action, the value of its `offset_from`, or 0.
    pub action_bases: Vec<f32>,
    /// The bases under which `previous_action` was last set.
    pub previous_action_bases: Vec<f32>,
    /// NaN in a live row if the reward reads the next row.
    pub reward: f32,
    /// NaN in a live row until it is settled.
    pub previous_reward: f32,
    /// The index and the reward of each earlier step whose reward became known with this row.
    pub settled_rewards: Vec<(i64, f32)>,
    /// How many steps after its own a reward may be settled.
    pub reward_delay_step_count: usize,
    /// False also if the task's `running` cannot be evaluated.
    pub is_running: bool,
    /// Why a required observation, or `running`, is unusable, or which sensor or meter is frozen.
    pub problem: Option<String>,
    /// The value of each of the task's constraints.
    pub constraints: Vec<f32>,
    /// Describes the first constraint that applies at this plant and is violated or cannot be evaluated.
    pub violation: Option<String>,
    /// The first sample since the previous row in which the running plant violated a constraint. Only rows that are
    /// assembled from held values have one.
    pub earlier_violation: Option<Box<Row>>,
    /// For each observation, whether the plant lacks it. If not, NaN is a missing or bad reading.
    pub is_observation_absent: Vec<bool>,
    pub is_action_absent: Vec<bool>,
    pub is_constraint_absent: Vec<bool>,
    /// For each constraint, whether its reading is blank or invalid, as opposed to beyond the range on a bounded side.
    pub is_constraint_missing: Vec<bool>,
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

/// Clones share the history of the live rows.
#[derive(Clone)]
pub struct RowReader {
    settings: Arc<Settings>,
    /// For each field, whether a decision depends on it.
    is_needed: Vec<bool>,
    /// The shortest hold of the required fields among those.
    needed_hold_microseconds: i64,
    /// The history of the pushed values, or of the newest stream.
    history: Arc<Mutex<History>>,
}

/// Rows whose expressions were evaluated with these absent fields.
#[derive(Clone, Copy)]
struct DerivedRows<'a> {
    table: &'a Table,
    is_absent: &'a [bool],
}

impl RowReader {
    pub fn new(task: &Task, plant: &PlantConfig) -> Result<Self, ImportError> {
        Ok(Self::from_settings(Settings::new(task, plant)?))
    }

    /// Like [`Self::new`], but a column outside `shared_columns` still counts for `running` and the constraints, as an
    /// [untrained](Self::set_untrained_columns) one does. Its rows must stay at the site, and its tags are no consent.
    pub fn create_for_advice(task: &Task, plant: &PlantConfig) -> Result<Self, ImportError> {
        let mut settings = Settings::new(task, plant)?;
        settings.restore_condition_columns();
        let reader = Self::from_settings(settings);
        reader.set_untrained_columns(&[]);
        Ok(reader)
    }

    /// Returns a reader for advice that continues this one's live rows. `plant` may differ from this reader's config
    /// only in its limits.
    pub fn replace_limits(&self, plant: &PlantConfig) -> Result<Self, ImportError> {
        Ok(Self { history: self.history.clone(), ..Self::create_for_advice(&self.settings.task, plant)? })
    }

    fn from_settings(settings: Settings) -> Self {
        let task = &settings.task;
        let is_needed = settings.schema.mark_dependencies(|slot| match slot {
            Slot::Input(index) => index >= task.inputs.len() || settings.schema.is_soft_sensor_input(slot),
            Slot::Observation(_) => true,
            Slot::Action(index) => settings.actions[index].limits.has_ramp(),
            Slot::Reward | Slot::Terminal => false,
        });
        let needed_fields =
            settings.schema.get_logged_fields().filter(|&(index, field)| is_needed[index] && !field.is_optional);
        let needed_hold_microseconds = needed_fields.map(|(index, _)| settings.fields[index].hold_microseconds).min();
        Self {
            history: Arc::new(Mutex::new(History::new(&settings))),
            needed_hold_microseconds: needed_hold_microseconds.unwrap_or(0),
            settings: Arc::new(settings),
            is_needed,
        }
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

    /// Returns the time before which rows describe other equipment.
    pub fn get_equipment_change_time(&self) -> Option<Timestamp> {
        self.settings.equipment_change_time
    }

    fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no thread panics while it holds the history")
    }

    pub fn get_sensor_history(&self) -> SensorHistory {
        self.lock_history().get_sensor_history(&self.settings)
    }

    /// Continues from `history` in the next stream or pushed values. Call it before their first row.
    pub fn set_sensor_history(&self, history: SensorHistory) {
        self.lock_history().restore_sensors(history, &self.settings);
    }

    /// Adds what `history` knows better to the sensors' states, and keeps the rows. Describes a sensor that only
    /// `history` shows to be frozen.
    pub fn merge_sensor_history(&self, history: SensorHistory) -> Option<String> {
        self.lock_history().merge_sensors(history, &self.settings).map(|frozen| frozen.describe_problem(&self.settings))
    }

    /// Makes later rows lack the columns `names`, as the log of the policy did ([`crate::Log::absent_columns`]). Their
    /// readings then count only for `running` and the constraints, and only where they are valid. Withheld columns are
    /// always among them.
    pub fn set_untrained_columns(&self, names: &[String]) {
        let mut history = self.lock_history();
        let is_untrained = |field: &Field| field.is_withheld || names.contains(&field.name);
        history.is_untrained = self.settings.schema.fields.iter().map(is_untrained).collect();
        history.update_absent_fields(&self.settings);
    }

    /// Names an optional column of the reward that the policy's log had, but no live row. The reward reads 0 for it.
    pub fn find_unreported_meter(&self) -> Option<&str> {
        let (schema, history) = (&self.settings.schema, self.lock_history());
        let is_in_reward = schema.mark_dependencies(|slot| slot == Slot::Reward);
        let mut fields = schema.get_logged_fields().filter(|&(index, field)| field.is_optional && is_in_reward[index]);
        let (_, field) = fields.find(|&(index, _)| !history.has_reported[index] && !history.is_untrained[index])?;
        Some(&field.name)
    }

    /// Applies `proposal` ([`crate::Log::signals`]) to later rows, where the site has stored and declared no contract.
    pub fn set_proposed_signals(&self, proposal: &Signals) {
        let stored = &self.settings.stored_signals;
        let mut proposal = proposal.clone();
        proposal.columns.retain(|name, _| stored.get_contract(name).kind.is_none());
        self.lock_history().set_proposal(stored.with_fallback(&proposal), &self.settings);
    }

    /// Names a key that is only proposed, although it would hide a failed sensor if it were wrong.
    pub fn find_unconfirmed_key(&self) -> Option<String> {
        crate::contracts::find_unconfirmed_key(&self.lock_history().proposal, &self.settings)
    }

    /// Returns the declared contract of each observation and then each constraint that depends on one column. It has
    /// `max_constant_seconds` only if a person has changed the proposed one.
    pub fn list_declared_contracts(&self) -> Vec<SignalContract> {
        let (Settings { schema, task, declared_signals, .. }, history) = (&*self.settings, self.lock_history());
        let find_contract = |slot: Slot| {
            let is_needed = schema.mark_dependencies(|other| other == slot);
            let mut fields = schema.get_logged_fields().filter(|&(index, _)| is_needed[index]);
            let (_, field) = fields.next().filter(|_| fields.next().is_none())?;
            let mut contract = declared_signals.get_contract(&field.name).clone();
            let proposed_seconds = history.proposal.get_contract(&field.name).max_constant_seconds;
            contract.max_constant_seconds.take_if(|seconds| *seconds == proposed_seconds.unwrap_or(0.0));
            Some(contract)
        };
        let slots = (0..task.observations.len()).map(Slot::Observation).chain(schema.constraint_slots.iter().copied());
        slots.map(|slot| find_contract(slot).unwrap_or_default()).collect()
    }

    /// Returns why `value`, in the plant's unit, is no reading of `tag`. An unused tag has no bounds.
    pub fn check_reading(&self, tag: &str, value: f64) -> Result<(), String> {
        self.settings.find_tag_fields(tag).try_for_each(|(field, settings)| {
            match settings.decode_number(field, value) {
                decoded if decoded.is_finite() => Ok(()),
                OUT_OF_RANGE => Err(format!("{value} is outside the task's range for {}", field.name)),
                _ => Err(format!("{value} marks a missing reading")),
            }
        })
    }

    /// Returns the value columns that the task reads, in task order.
    pub fn list_tags(&self) -> Vec<Tag> {
        self.list_tags_including(|_| false)
    }

    /// Like [`Self::list_tags`], with an entry too for each constant or derived column whose name `is_included` accepts.
    pub fn list_tags_including(&self, is_included: impl Fn(&str) -> bool) -> Vec<Tag> {
        let Settings { schema, fields, actions, .. } = &*self.settings;
        let is_in_reward = schema.mark_dependencies(|slot| slot == Slot::Reward);
        let is_in_others = schema.mark_dependencies(|slot| match slot {
            Slot::Input(index) => index >= self.settings.task.inputs.len() || schema.is_soft_sensor_input(slot),
            _ => slot != Slot::Reward,
        });
        let is_supplied = |field: &Field| field.expression.is_none() || is_included(&field.name);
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
        let Settings { schema, fields, actions, .. } = &*self.settings;
        let is_absent = schema.mark_absent_fields(|index| !has_tag(&fields[index].tag));
        let indexes = (0..actions.len()).filter(|&index| !is_absent[schema.find_field_index(Slot::Action(index))]);
        indexes.map(|index| &actions[index]).collect()
    }

    /// Returns the tags that the task's constraint with `constraint_index` reads.
    pub fn list_constraint_tags(&self, constraint_index: usize) -> Vec<&str> {
        let Settings { schema, fields, .. } = &*self.settings;
        let is_needed = schema.mark_dependencies(|slot| slot == schema.constraint_slots[constraint_index]);
        let indexes = schema.get_logged_fields().map(|(index, _)| index);
        indexes.filter(|&index| is_needed[index]).map(|index| fields[index].tag.as_str()).collect()
    }

    fn add_frozen_problem(&self, row: Row, frozen: Option<Frozen>) -> Row {
        Row { problem: frozen.map(|frozen| frozen.describe_problem(&self.settings)).or(row.problem), ..row }
    }

    /// Fails if the site's log needs a unit, a time zone or a series that [`Self::push_values`] would not apply.
    pub fn check_log_conventions(&self) -> Result<(), ImportError> {
        let mut rows = read_log_conventions(&self.settings);
        check_ambiguities(&mut rows, &self.settings, Purpose::Control);
        rows.report.errors.extend(find_live_series(&rows.series_names, &self.settings).err());
        rows.report.check_errors().map(drop)
    }

    /// Returns the row of one sample. `values` are by tag and in the plant's units, and NaN is a bad reading. Tags
    /// that the task does not read are ignored.
    ///
    /// A sample is taken before its step's decision, so its setpoints and reward are those of the previous step.
    pub fn push_values(&mut self, timestamp: Timestamp, series: &str, values: &[(&str, f64)]) -> Row {
        self.insert_sample(series, &self.decode_values(timestamp.as_microsecond(), values));
        self.access_series(series, |evaluator| evaluator.answer_time(timestamp.as_microsecond()))
    }

    /// Like [`Self::push_values`] for a sample during the step from `step_start`, but stores nothing.
    pub fn evaluate_poll(&self, step_start: Timestamp, series: &str, values: &[(&str, f64)]) -> Row {
        let sample = self.decode_values(step_start.as_microsecond(), values);
        self.lock_history().record_fields(&sample, &self.settings);
        self.access_series(series, |evaluator| evaluator.evaluate_sample(step_start.as_microsecond(), sample))
    }

    fn insert_sample(&self, series: &str, sample: &Table) {
        self.lock_history().record_fields(sample, &self.settings);
        self.access_series(series, |evaluator| evaluator.series.insert_sample(sample, &evaluator.context));
    }

    fn access_series<T>(&self, name: &str, access: impl FnOnce(&mut SeriesEvaluator) -> T) -> T {
        let mut history = self.lock_history();
        let (series, context, is_absent_for_policy) =
            history.open_series(name, &self.settings, self.needed_hold_microseconds);
        access(&mut SeriesEvaluator { reader: self, name, series, context, is_absent_for_policy })
    }

    fn decode_values(&self, microseconds: i64, values: &[(&str, f64)]) -> Table {
        let mut table = Table::new(&self.settings.schema);
        table.push_row(microseconds);
        for &(tag, value) in values {
            for (field, settings) in self.settings.find_tag_fields(tag) {
                let decoded = if value.is_nan() { INVALID } else { settings.decode_number(field, value) };
                let value =
                    settings.invalidate_unbounded_side(field, decoded, settings.conversion.convert_value(value));
                table.set_value(0, field.slot, value);
            }
        }
        table
    }

    /// The rows from `chain_start` to `row` are consecutive steps. `policy_rows` are the same rows without the untrained
    /// columns, if there are any.
    fn build_row(
        &self,
        plant_rows: DerivedRows,
        policy_rows: Option<DerivedRows>,
        row: usize,
        chain_start: usize,
        series: &str,
        contracts: &Contracts,
    ) -> Row {
        let table = plant_rows.table;
        let schema = &self.settings.schema;
        let mut result = Row {
            timestamp: convert_timestamp(table.timestamps[row]),
            series: series.into(),
            step_index: contracts.grid.find_step_index(table.timestamps[row]),
            reward_delay_step_count: contracts.count_delay_steps(),
            observation: Vec::with_capacity(table.observation_count),
            action_bases: vec![0.0; table.action_count],
            previous_action_bases: vec![0.0; table.action_count],
            is_running: true,
            ..Row::default()
        };
        for (index, field) in schema.fields.iter().enumerate() {
            // A sensor that the policy was derived without can still stop it.
            let has_veto = || {
                let value = plant_rows.table.get_value(row, field.slot);
                (Some(field.slot) == schema.running_slot || schema.constraint_slots.contains(&field.slot))
                    && !plant_rows.is_absent[index]
                    && (value.is_finite() || value == OUT_OF_RANGE)
            };
            let DerivedRows { table, is_absent } = policy_rows.filter(|_| !has_veto()).unwrap_or(plant_rows);
            let replace_marker =
                |value: f64| if value.is_finite() && !is_absent[index] { value as f32 } else { f32::NAN };
            let stored_value = table.get_value(row, field.slot);
            let value = replace_marker(stored_value);
            let get_previous_value =
                || if row > chain_start { replace_marker(table.get_value(row - 1, field.slot)) } else { f32::NAN };
            let explain_marker = || match self.settings.history_step_counts[index] {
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
                    result.is_observation_absent.push(is_absent[index]);
                    if value.is_nan() && !field.is_optional {
                        result.problem.get_or_insert_with(explain_marker);
                    }
                }
                Slot::Action(_) => {
                    result.action.push(value);
                    result.is_action_absent.push(is_absent[index]);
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
                    result.is_constraint_absent.push(is_absent[index]);
                    result.is_constraint_missing.push(stored_value.is_nan() || stored_value == INVALID);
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
