//! A task and a site's config, checked against each other.

use jiff::tz::{TimeZone, TimeZoneDatabase};

use crate::expression::Expression;
use crate::format::{ColumnFormat, DecimalMark, Marker};
use crate::read::layout::{ColumnName, normalize_name};
use crate::read::text::TextEncoding;
use crate::schema::{Field, INVALID, MISSING, OUT_OF_RANGE, Schema, Slot};
use crate::units::{Conversion, find_conversion, find_difference_unit};
use crate::{ImportError, ImportErrorKind, LogFormat, PlantAction, PlantConfig, Signals, Task};

/// The default of `timestamp_tolerance_seconds`, as a fraction of the step. It absorbs a historian's clock jitter and a
/// spreadsheet's rounding: 3 s at five-minute steps.
pub(crate) const DEFAULT_TOLERANCE_FRACTION: f64 = 0.01;
/// Bounds the rows that one stored value can expand to.
pub(crate) const MAX_HOLD_STEP_COUNT: f64 = 100_000.0;
/// The value that `pessimist init` gives a key whose value it cannot determine.
pub(crate) const UNANSWERED: &str = "?";

/// How one field is read from one of its tags at this site.
#[derive(Clone)]
pub(crate) struct FieldSettings {
    pub field_index: usize,
    /// The column name, or in a long layout the tag.
    pub tag: String,
    /// The entry of `shared_columns` that allows the task's own name, if it is spelled differently.
    pub shared_name: Option<String>,
    /// The unit that the site declares.
    pub unit: Option<String>,
    /// Whether the site gives its own scale or offset, other than a change of sign.
    pub is_scaled: bool,
    /// Whether the task has a unit, and the site gives neither a unit nor a scale.
    pub is_unit_undeclared: bool,
    pub conversion: Conversion,
    pub markers: Vec<Marker>,
    /// Single precision, so that a marker also matches in a float32 column.
    pub numeric_markers: Vec<f32>,
    pub hold_microseconds: i64,
    pub keeps_suspect_values: bool,
    pub select: std::collections::BTreeMap<String, Marker>,
    pub label: Option<String>,
    /// Whether the field is constrained, but has no bound below, or above.
    pub is_side_unbounded: [bool; 2],
}

pub(crate) struct Settings {
    pub task: Task,
    pub format: LogFormat,
    /// The syntax of files that start with [`crate::RECORDED_LOG_PREAMBLE`].
    pub recorded_format: LogFormat,
    pub schema: Schema,
    /// For each of `schema.fields`, its current tag.
    pub fields: Vec<FieldSettings>,
    /// The former and current tags of the fields that are read from the log, by field and then oldest first.
    pub tags: Vec<FieldSettings>,
    pub actions: Vec<PlantAction>,
    pub constraint_bounds: Vec<(f32, f32)>,
    /// The columns in whose unit an entry of `[limits]` is given.
    pub limited_columns: Vec<String>,
    pub log_paths: Vec<std::path::PathBuf>,
    pub has_trial: bool,
    /// The config's `control.series`, unless it is empty.
    pub live_series: Option<String>,
    pub timestamp_tags: Vec<String>,
    /// Empty if the task has no series column.
    pub series_tags: Vec<String>,
    pub time_zone: TimeZone,
    pub equipment_change_time: Option<jiff::Timestamp>,
    pub encoding: TextEncoding,
    pub step_microseconds: i64,
    pub tolerance_microseconds: i64,
    /// One error for each `per_site` input or constraint that the config lacks.
    pub site_value_errors: Vec<ImportError>,
    /// The site's `[signals]`, completed by the task's.
    pub declared_signals: Signals,
    pub stored_signals: Signals,
    pub stored_evidence: crate::contracts::ContractEvidence,
    /// For each field, how many earlier steps it depends on.
    pub history_step_counts: Vec<usize>,
}

/// The mistakes in a config, so that they are reported together.
#[derive(Default)]
struct ConfigErrors(Vec<ImportError>);

impl ConfigErrors {
    fn add_error(&mut self, cause: String) {
        self.0.push(ImportError::new(ImportErrorKind::InvalidSettings, cause));
    }

    fn check_result<T>(&mut self, result: Result<T, String>) -> Option<T> {
        result.map_err(|cause| self.add_error(cause)).ok()
    }
}

pub(crate) fn check_answer(key: &str, value: &str) -> Result<(), String> {
    if value == UNANSWERED {
        Err(format!("{key} is still {UNANSWERED:?}; answer the question above it"))
    } else {
        Ok(())
    }
}

/// Uses only the bundled database, because systems differ in which names they have.
pub(crate) fn find_time_zone(name: &str) -> Result<TimeZone, String> {
    check_answer("format.time_zone", name)?;
    let zone = TimeZoneDatabase::bundled().get(name);
    zone.map_err(|_| format!("format.time_zone {name:?} is unknown; use an IANA name such as \"Europe/Copenhagen\""))
}

impl Settings {
    pub fn new(task: &Task, plant: &PlantConfig) -> Result<Self, ImportError> {
        let settings = Self::from_incomplete_config(task, plant)?;
        if settings.site_value_errors.is_empty() {
            Ok(settings)
        } else {
            Err(ImportError::combine_errors(settings.site_value_errors))
        }
    }

    /// Sets [`FieldSettings::is_side_unbounded`]. A constraint that is a formula of the field bounds both sides.
    fn mark_unbounded_sides(&mut self) {
        let schema = &self.schema;
        for tag in self.tags.iter_mut().chain(&mut self.fields) {
            let constraints = self.task.constraints.iter().zip(&schema.constraint_slots).zip(&self.constraint_bounds);
            let sides = constraints
                .filter(|((_, slot), _)| schema.mark_dependencies(|other| other == **slot)[tag.field_index])
                .map(|((constraint, _), (min, max))| {
                    let is_direct = crate::limits::get_column_name(constraint) == schema.fields[tag.field_index].name;
                    [min, max].map(|bound| is_direct && bound.is_infinite())
                });
            tag.is_side_unbounded =
                sides.reduce(|first, second| [first[0] && second[0], first[1] && second[1]]).unwrap_or_default();
        }
    }

    /// Leaves [`Self::site_value_errors`] to the caller, so that import can still estimate the missing constants.
    pub fn from_incomplete_config(task: &Task, plant: &PlantConfig) -> Result<Self, ImportError> {
        let plant =
            &plant.select_entries(task).map_err(|cause| ImportError::new(ImportErrorKind::InvalidSettings, cause))?;
        let (format, mut errors) = (&plant.format, ConfigErrors::default());
        let mut schema =
            Schema::new(task).map_err(|cause| ImportError::new(ImportErrorKind::InvalidSettings, cause))?;
        for (input, field) in task.inputs.iter().zip(&mut schema.fields) {
            if input.per_site && format.has_tag(&input.name) {
                field.expression = None;
            }
        }
        let mut names: Vec<_> = schema.get_logged_fields().map(|(_, field)| &field.name).collect();
        names.extend([&task.columns.timestamp].into_iter().chain(&task.columns.series));
        for name in format.columns.keys().filter(|name| !names.contains(name)) {
            errors.add_error(format!("format.columns has {name:?}, but the task reads only {names:?}"));
        }
        for name in [&task.columns.timestamp].into_iter().chain(&task.columns.series) {
            let has_value_keys =
                |(_, column): (_, ColumnFormat)| ColumnFormat { tag: None, ..column } != ColumnFormat::default();
            let is_value = schema.get_logged_fields().any(|(_, field)| field.name == *name);
            if !is_value && format.list_column_tags(name).into_iter().any(has_value_keys) {
                let hint = "; times are described by format.time_zone and format.timestamp_unit";
                let hint = if *name == task.columns.timestamp { hint } else { "" };
                errors.add_error(format!("format.columns.{name} can give only a tag{hint}"));
            }
        }
        let time_zone = format.time_zone.as_ref().and_then(|name| errors.check_result(find_time_zone(name)));
        let time_zone = time_zone.unwrap_or(TimeZone::UTC);
        let equipment_change_time =
            plant.equipment_changed.as_ref().and_then(|time| errors.check_result(time.to_timestamp(&time_zone)));
        let encoding = format.encoding.as_ref().and_then(|label| errors.check_result(TextEncoding::from_label(label)));
        let tolerance = format.timestamp_tolerance_seconds.unwrap_or(DEFAULT_TOLERANCE_FRACTION * task.step_seconds);
        if !(0.0..task.step_seconds / 2.0).contains(&tolerance) {
            errors.add_error(format!("format.timestamp_tolerance_seconds must be below half a step, not {tolerance}"));
        }
        if format.quality_column.is_some() == format.good_quality.is_empty() {
            errors.add_error("format.quality_column and format.good_quality must be given together".into());
        }
        if format.select.values().any(|cell| cell.matches_text(UNANSWERED)) {
            errors.check_result(check_answer("format.select", UNANSWERED));
        }
        let (mut fields, mut tags) = (Vec::new(), Vec::new());
        for (index, field) in schema.fields.iter_mut().enumerate() {
            if matches!(field.slot, Slot::Action(action) if task.actions[action].offset_from.is_some()) {
                field.unit = field.unit.as_deref().map(|symbol| find_difference_unit(symbol).into());
            }
            // A constraint may have the name of a column, but has no format of its own.
            let column_name = if field.expression.is_none() { field.name.as_str() } else { "" };
            for (tag, column) in format.list_column_tags(column_name) {
                // A misspelled tag must not pass for a sensor that the plant lacks.
                field.is_optional &= column.tag.is_none();
                tags.push(FieldSettings::new((index, field), tag, column, task, format, &mut errors));
            }
            fields.extend(tags.last().cloned());
        }
        let list_tags = |name: &String| format.list_column_tags(name).into_iter().map(|(tag, _)| tag).collect();
        let declared_signals = plant.signals.with_fallback(&task.signals);
        errors.check_result(crate::contracts::validate_signals(&declared_signals, task, &schema));
        let (stored_signals, stored_evidence) = plant.load_signals(task);
        let mut settings = Self {
            declared_signals,
            stored_signals,
            stored_evidence,
            history_step_counts: Vec::new(),
            task: task.clone(),
            format: format.clone(),
            recorded_format: LogFormat { decimal_mark: Some(DecimalMark::Point), ..LogFormat::default() },
            actions: errors.check_result(plant.limits.resolve_actions(task, &schema, &fields)).unwrap_or_default(),
            constraint_bounds: errors
                .check_result(plant.limits.resolve_constraints(task, &schema, &fields))
                .unwrap_or_default(),
            schema,
            fields,
            tags,
            limited_columns: plant.limits.list_columns(task),
            log_paths: plant.logs.clone(),
            has_trial: plant.has_trial,
            live_series: plant.live_series.clone().filter(|name| !name.is_empty()),
            timestamp_tags: list_tags(&task.columns.timestamp),
            series_tags: task.columns.series.as_ref().map(list_tags).unwrap_or_default(),
            time_zone,
            equipment_change_time,
            encoding: encoding.unwrap_or(TextEncoding::UTF_8),
            step_microseconds: (task.step_seconds * 1e6).round() as i64,
            tolerance_microseconds: (tolerance * 1e6).ceil() as i64,
            site_value_errors: plant.check_site_values(task),
        };
        settings.mark_unbounded_sides();
        for (name, &value) in &plant.constants {
            if !settings.lacks_site_value(name) {
                errors.check_result(settings.set_constant(name, value));
            }
        }
        if let Some(shared_columns) = &plant.shared_columns {
            settings.restrict_columns(shared_columns, &mut errors);
        }
        settings.tags.retain(|tag| settings.schema.fields[tag.field_index].expression.is_none());
        settings.history_step_counts = settings.schema.count_history_steps();
        if errors.0.is_empty() {
            Ok(settings)
        } else {
            Err(ImportError::combine_errors([errors.0, settings.site_value_errors].concat()))
        }
    }

    pub fn lacks_site_value(&self, name: &str) -> bool {
        self.site_value_errors.iter().any(|error| error.task_column.as_deref() == Some(name))
    }

    fn set_constant(&mut self, name: &str, value: f64) -> Result<(), String> {
        if let Some(sensor) = self.schema.soft_sensors.iter_mut().find(|sensor| sensor.constant_name == name) {
            if !(value.is_finite() && value > 0.0) {
                return Err(format!("constants.{name} must be a positive number, not {value}"));
            }
            sensor.constant = Some(value);
            return Ok(());
        }
        let index = self.task.inputs.iter().chain(&self.task.observations).position(|variable| variable.name == name);
        let index = index.ok_or(format!("constants has {name:?}, which is not an input or observation of the task"))?;
        let field = &mut self.schema.fields[index];
        let converted = field.check_range(self.fields[index].conversion.convert_value(value));
        if !converted.is_finite() {
            let (min, max) = (field.min as f32, field.max as f32);
            return Err(format!("constants.{name} is {value}, outside the task's range of {min} to {max}"));
        }
        field.expression = Some(Expression::from_constant(converted));
        Ok(())
    }

    fn restrict_columns(&mut self, shared_columns: &[String], errors: &mut ConfigErrors) {
        let find_entry = |name: &str| {
            let rank_entry = |entry| Some((ColumnName::new(entry).rank_match(name, &normalize_name(name))?, entry));
            let matches = shared_columns.iter().map(String::as_str).filter_map(rank_entry);
            matches.filter(|&(rank, _)| rank < 2).min().map(|(_, entry)| entry)
        };
        let is_listed = |name: &str| find_entry(name).is_some();
        for tag in self.tags.iter_mut().filter(|tag| tag.tag == self.schema.fields[tag.field_index].name) {
            tag.shared_name = find_entry(&tag.tag).filter(|&entry| entry != tag.tag).map(Into::into);
        }
        // Only the plant can map a task's name to another tag, so either name identifies the column.
        let is_shared = |name: &str, tag: &str| is_listed(name) || is_listed(tag);
        let mut refuse_column = |name: &str, tag: &str| {
            let message = format!("the task reads the column {tag:?}; to allow that, add it to shared_columns");
            errors.0.push(ImportError::new(ImportErrorKind::UnsharedColumn, message).with_task_column(name));
        };
        let columns = &self.task.columns;
        let keys = [
            ("timestamp", Some(&columns.timestamp), &self.timestamp_tags),
            ("series", columns.series.as_ref(), &self.series_tags),
        ];
        for (default_name, name, tags) in keys {
            if let Some((name, tag)) =
                name.zip(tags.last()).filter(|&(name, tag)| name != default_name && !is_shared(name, tag))
            {
                refuse_column(name, tag);
            }
        }
        for (field, settings) in self.schema.fields.iter_mut().zip(&self.fields) {
            if field.expression.is_some() || is_shared(&field.name, &settings.tag) {
                continue;
            }
            if field.is_optional {
                field.expression = Some(Expression::from_constant(field.placeholder));
                field.is_withheld = true;
            } else {
                refuse_column(&field.name, &settings.tag);
            }
        }
    }

    /// Reads the withheld columns that `running` or a constraint depends on.
    pub fn restore_condition_columns(&mut self) {
        let Self { schema, fields, tags, .. } = self;
        let is_needed = schema
            .mark_dependencies(|slot| Some(slot) == schema.running_slot || schema.constraint_slots.contains(&slot));
        for (field, tag) in schema.fields.iter_mut().zip(fields) {
            if field.is_withheld && is_needed[tag.field_index] {
                field.expression = None;
                tags.push(tag.clone());
            }
        }
        tags.sort_by_key(|tag| tag.field_index);
    }

    /// Returns the logged fields that hold a setpoint.
    pub fn list_setpoint_fields(&self) -> impl Iterator<Item = &Field> {
        let fields = self.schema.get_logged_fields().map(|(_, field)| field);
        fields.filter(|field| !self.is_sensor(field) && field.slot != Slot::Terminal)
    }

    pub fn get_timestamp_tag(&self) -> &str {
        self.timestamp_tags.last().expect("every column has a tag")
    }

    /// Returns the fields that are read from exactly `tag`.
    pub fn find_tag_fields(&self, tag: &str) -> impl Iterator<Item = (&Field, &FieldSettings)> {
        let tags = self.tags.iter().filter(move |settings| settings.tag == tag);
        tags.map(|settings| (&self.schema.fields[settings.field_index], settings))
    }

    /// Returns true for a logged field that is neither a setpoint nor the terminal flag.
    pub fn is_sensor(&self, field: &Field) -> bool {
        let is_setpoint =
            matches!(field.slot, Slot::Action(_)) || self.actions.iter().any(|action| action.name == field.name);
        field.expression.is_none() && !is_setpoint && field.slot != Slot::Terminal
    }

    /// Returns how long a row can stay complete without a new value.
    pub fn find_shortest_hold_microseconds(&self) -> i64 {
        let fields =
            self.schema.get_logged_fields().filter(|(_, field)| field.slot != Slot::Terminal && !field.is_optional);
        fields.map(|(index, _)| self.fields[index].hold_microseconds).min().unwrap_or(0)
    }

    pub fn holds_values(&self) -> bool {
        self.fields.iter().any(|field| field.hold_microseconds > 0)
    }
}

impl FieldSettings {
    fn new(
        (field_index, field): (usize, &Field),
        tag: String,
        column: ColumnFormat,
        task: &Task,
        format: &LogFormat,
        errors: &mut ConfigErrors,
    ) -> Self {
        let key = format!("format.columns.{}", field.name);
        errors.check_result(check_answer(&key, &tag));
        let find_unit_conversion = |unit: &String| {
            check_answer(&format!("{key}.unit"), unit)?;
            let task_unit = field.unit.as_ref();
            let task_unit = task_unit.ok_or(format!(
                "{key}: the task gives no unit to convert {unit:?} to; give scale and offset instead"
            ))?;
            find_conversion(unit, task_unit).map_err(|cause| format!("{key}: {cause}"))
        };
        let unit_conversion = column.unit.as_ref().and_then(|unit| errors.check_result(find_unit_conversion(unit)));
        let unit_conversion = unit_conversion.unwrap_or(Conversion::IDENTITY);
        let (scale, offset) = (column.scale.unwrap_or(1.0), column.offset.unwrap_or(0.0));
        if !(scale.is_normal() && offset.is_finite()) {
            errors.add_error(format!(
                "{key}: scale must be finite and not 0, and offset finite, not {scale} and {offset}"
            ));
        }
        let hold_seconds = column.hold_seconds.or(format.hold_seconds).unwrap_or(0.0);
        if !(0.0..=MAX_HOLD_STEP_COUNT * task.step_seconds).contains(&hold_seconds) {
            errors.add_error(format!(
                "{key}: hold_seconds must be between 0 and {MAX_HOLD_STEP_COUNT} steps, not {hold_seconds} s"
            ));
        }
        let markers = [format.missing_values.clone(), column.missing_values].concat();
        let is_scaled = column.scale.is_some_and(|scale| scale != -1.0) || offset != 0.0;
        Self {
            field_index,
            tag,
            shared_name: None,
            is_unit_undeclared: field.unit.is_some() && column.unit.is_none() && !is_scaled,
            unit: column.unit,
            is_scaled,
            conversion: Conversion {
                scale: scale * unit_conversion.scale,
                offset: unit_conversion.convert_value(offset),
            },
            numeric_markers: markers.iter().filter_map(Marker::parse_number).map(|number| number as f32).collect(),
            markers,
            hold_microseconds: (hold_seconds * 1e6) as i64,
            keeps_suspect_values: column.keep_suspect_values.unwrap_or(format.keep_suspect_values),
            select: column.select,
            label: column.label,
            is_side_unbounded: [false; 2],
        }
    }

    /// Returns the plant's `number` in the task's unit, or the marker that says why it is unusable.
    pub fn decode_number(&self, field: &Field, number: f64) -> f64 {
        self.convert_number(field, number, self.conversion)
    }

    /// Returns `decoded`, or `INVALID` if `reading`, in the task's unit, is beyond the field's range on a side where
    /// its constraints have no bound. `OUT_OF_RANGE` would count as a violation.
    #[inline(always)]
    pub fn invalidate_unbounded_side(&self, field: &Field, decoded: f64, reading: f64) -> f64 {
        let is_unbounded = decoded == OUT_OF_RANGE && self.is_side_unbounded[usize::from(reading > field.max)];
        if is_unbounded { INVALID } else { decoded }
    }

    /// Like [`Self::decode_number`], for a number in another unit than the site declares.
    #[inline(always)]
    pub fn convert_number(&self, field: &Field, number: f64, conversion: Conversion) -> f64 {
        if number.is_nan() {
            MISSING
        } else if !self.numeric_markers.is_empty() && self.numeric_markers.contains(&(number as f32)) {
            INVALID
        } else {
            field.check_range(conversion.convert_value(number))
        }
    }
}
