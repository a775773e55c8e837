//! A task and a site's config, checked against each other.

use jiff::tz::{TimeZone, TimeZoneDatabase};

use crate::expression::Expression;
use crate::format::{ColumnFormat, DecimalMark, Marker};
use crate::read::layout::{ColumnName, normalize_name};
use crate::read::text::TextEncoding;
use crate::schema::{Field, INVALID, MISSING, Schema, Slot};
use crate::units::{Conversion, find_conversion, find_difference_unit};
use crate::{ImportError, ImportErrorKind, LogFormat, PlantAction, PlantConfig, Task};

/// Absorbs a historian's clock jitter and a spreadsheet's rounding: 3 s at five-minute steps.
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
    /// The unit that the site declares.
    pub unit: Option<String>,
    /// Whether the site gives its own scale or offset, other than a change of sign.
    pub is_scaled: bool,
    pub conversion: Conversion,
    pub markers: Vec<Marker>,
    /// Single precision, so that a marker also matches in a float32 column.
    pub numeric_markers: Vec<f32>,
    pub hold_microseconds: i64,
    pub keeps_suspect_values: bool,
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
    pub timestamp_tags: Vec<String>,
    /// Empty if the task has no series column.
    pub series_tags: Vec<String>,
    pub time_zone: TimeZone,
    pub encoding: TextEncoding,
    pub step_microseconds: i64,
    pub tolerance_microseconds: i64,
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

fn check_answer(key: &str, value: &str) -> Result<(), String> {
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
        let (format, mut errors) = (&plant.format, ConfigErrors::default());
        let mut schema =
            Schema::new(task).map_err(|cause| ImportError::new(ImportErrorKind::InvalidSettings, cause))?;
        let mut names: Vec<_> = schema.get_logged_fields().map(|(_, field)| &field.name).collect();
        names.extend([&task.columns.timestamp].into_iter().chain(&task.columns.series));
        for name in format.columns.keys().filter(|name| !names.contains(name)) {
            errors.add_error(format!("format.columns has {name:?}, but the task reads only {names:?}"));
        }
        let time_zone = format.time_zone.as_ref().and_then(|name| errors.check_result(find_time_zone(name)));
        let encoding = format.encoding.as_ref().and_then(|label| errors.check_result(TextEncoding::from_label(label)));
        let tolerance = format.timestamp_tolerance_seconds.unwrap_or(DEFAULT_TOLERANCE_FRACTION * task.step_seconds);
        if !(0.0..task.step_seconds / 2.0).contains(&tolerance) {
            errors.add_error(format!("format.timestamp_tolerance_seconds must be below half a step, not {tolerance}"));
        }
        if format.quality_column.is_some() == format.good_quality.is_empty() {
            errors.add_error("format.quality_column and format.good_quality must be given together".into());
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
        let mut settings = Self {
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
            timestamp_tags: list_tags(&task.columns.timestamp),
            series_tags: task.columns.series.as_ref().map(list_tags).unwrap_or_default(),
            time_zone: time_zone.unwrap_or(TimeZone::UTC),
            encoding: encoding.unwrap_or(TextEncoding::UTF_8),
            step_microseconds: (task.step_seconds * 1e6).round() as i64,
            tolerance_microseconds: (tolerance * 1e6).ceil() as i64,
        };
        for (name, &value) in &plant.constants {
            errors.check_result(settings.set_constant(name, value));
        }
        if let Some(shared_columns) = &plant.shared_columns {
            settings.restrict_columns(shared_columns, &mut errors);
        }
        settings.tags.retain(|tag| settings.schema.fields[tag.field_index].expression.is_none());
        if errors.0.is_empty() { Ok(settings) } else { Err(ImportError::combine_errors(errors.0)) }
    }

    fn set_constant(&mut self, name: &str, value: f64) -> Result<(), String> {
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
        let shared_names: Vec<_> = shared_columns.iter().map(|name| ColumnName::new(name)).collect();
        let is_listed = |name: &str| {
            shared_names.iter().any(|shared| matches!(shared.rank_match(name, &normalize_name(name)), Some(0 | 1)))
        };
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
        Self {
            field_index,
            tag,
            unit: column.unit,
            is_scaled: column.scale.is_some_and(|scale| scale != -1.0) || offset != 0.0,
            conversion: Conversion {
                scale: scale * unit_conversion.scale,
                offset: unit_conversion.convert_value(offset),
            },
            numeric_markers: markers.iter().filter_map(Marker::parse_number).map(|number| number as f32).collect(),
            markers,
            hold_microseconds: (hold_seconds * 1e6) as i64,
            keeps_suspect_values: column.keep_suspect_values.unwrap_or(format.keep_suspect_values),
        }
    }

    /// Returns the plant's `number` in the task's unit, or the marker that says why it is unusable.
    pub fn decode_number(&self, field: &Field, number: f64) -> f64 {
        self.convert_number(field, number, self.conversion)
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
