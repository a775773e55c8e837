//! A task and a site's config, checked against each other.

use encoding_rs::Encoding;
use jiff::tz::TimeZone;

use crate::expression::Expression;
use crate::format::Marker;
use crate::read::{normalize_name, split_unit};
use crate::schema::{Field, INVALID, MISSING, Schema};
use crate::units::{Conversion, find_conversion};
use crate::{ImportError, ImportErrorKind, LogFormat, PlantAction, PlantConfig, Task};

/// Absorbs a historian's clock jitter and a spreadsheet's rounding: 3 s at five-minute steps.
const DEFAULT_TOLERANCE_SHARE: f64 = 0.01;
/// Bounds the rows that one stored value can expand to.
const MAX_HOLD_STEP_COUNT: f64 = 100_000.0;

/// How one field is read at this site.
pub(crate) struct FieldSettings {
    /// The column name, or in a long layout the tag.
    pub tag: String,
    /// The unit that the files are expected to use, if it is known.
    pub unit: Option<String>,
    pub conversion: Conversion,
    pub markers: Vec<Marker>,
    /// Single precision, so that a marker also matches in a float32 column.
    pub numeric_markers: Vec<f32>,
    pub hold_microseconds: i64,
}

pub(crate) struct Settings {
    pub task: Task,
    pub format: LogFormat,
    pub schema: Schema,
    /// One for each of `schema.fields`.
    pub fields: Vec<FieldSettings>,
    pub actions: Vec<PlantAction>,
    pub constraint_bounds: Vec<(f32, f32)>,
    pub timestamp_tag: String,
    pub series_tag: Option<String>,
    pub time_zone: TimeZone,
    pub encoding: &'static Encoding,
    pub step_microseconds: i64,
    pub tolerance_microseconds: i64,
}

impl Settings {
    pub fn new(task: &Task, plant: &PlantConfig) -> Result<Self, ImportError> {
        let create_error = |cause| ImportError::new(ImportErrorKind::InvalidSettings, cause);
        let mut settings = Self::resolve_config(task, plant).map_err(create_error)?;
        if let Some(shared_columns) = &plant.shared_columns {
            settings.restrict_columns(shared_columns)?;
        }
        Ok(settings)
    }

    fn restrict_columns(&mut self, shared_columns: &[String]) -> Result<(), ImportError> {
        let names =
            shared_columns.iter().flat_map(|name| [name.as_str(), split_unit(name).map_or(name, |parts| parts.0)]);
        let shared_names: Vec<_> = names.map(normalize_name).collect();
        // Only the plant can map a task's name to another tag, so either name identifies the column.
        let check_column = |name: &str, tag: &str| {
            if [name, tag].iter().any(|name| shared_names.contains(&normalize_name(name))) {
                return Ok(());
            }
            let message = format!("the task reads the column {tag:?}; to allow that, add it to shared_columns");
            Err(ImportError::new(ImportErrorKind::UnsharedColumn, message).with_task_column(name))
        };
        let columns = &self.task.columns;
        if columns.timestamp != "timestamp" {
            check_column(&columns.timestamp, &self.timestamp_tag)?;
        }
        if let Some((name, tag)) =
            columns.series.as_ref().filter(|&name| name != "series").zip(self.series_tag.as_ref())
        {
            check_column(name, tag)?;
        }
        for (field, settings) in self.schema.fields.iter_mut().zip(&self.fields) {
            match check_column(&field.name, &settings.tag) {
                Err(error) if field.expression.is_none() && !field.is_optional => return Err(error),
                Err(_) if field.expression.is_none() => {
                    field.expression = Some(Expression::from_constant(field.placeholder));
                    field.is_withheld = true;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the fields that are read from exactly `tag`.
    pub fn find_tag_fields(&self, tag: &str) -> impl Iterator<Item = (&Field, &FieldSettings)> {
        let fields = self.schema.get_logged_fields().map(|(index, field)| (field, &self.fields[index]));
        fields.filter(move |(_, settings)| settings.tag == tag)
    }

    fn resolve_config(task: &Task, plant: &PlantConfig) -> Result<Self, String> {
        let format = &plant.format;
        let mut schema = Schema::new(task)?;
        let mut names: Vec<_> = schema.get_logged_fields().map(|(_, field)| &field.name).collect();
        names.extend([&task.columns.timestamp].into_iter().chain(&task.columns.series));
        if let Some(name) = format.columns.keys().find(|name| !names.contains(name)) {
            return Err(format!("format.columns has {name:?}, but the task reads only {names:?}"));
        }
        // A misspelled tag must not pass for a sensor that the plant lacks.
        for field in schema.fields.iter_mut().filter(|field| field.expression.is_none()) {
            field.is_optional &= format.get_column_format(&field.name).tag.is_none();
        }
        let time_zone = match &format.time_zone {
            Some(name) => jiff::tz::TimeZoneDatabase::bundled().get(name).map_err(|_| {
                format!("format.time_zone {name:?} is unknown; use an IANA name such as \"Europe/Copenhagen\"")
            })?,
            None => TimeZone::UTC,
        };
        let label = format.encoding.as_deref().unwrap_or("utf-8");
        let encoding = Encoding::for_label_no_replacement(label.as_bytes()).ok_or(format!(
            "format.encoding {label:?} is unknown; use a label such as \"utf-8\", \"utf-16le\" or \"windows-1252\""
        ))?;
        let tolerance = format.timestamp_tolerance_seconds.unwrap_or(DEFAULT_TOLERANCE_SHARE * task.step_seconds);
        if !(0.0..task.step_seconds / 2.0).contains(&tolerance) {
            return Err(format!("format.timestamp_tolerance_seconds must be below half a step, not {tolerance}"));
        }
        if format.quality_column.is_some() == format.good_quality.is_empty() {
            return Err("format.quality_column and format.good_quality must be given together".into());
        }
        let resolve_field = |field: &Field| {
            FieldSettings::new(field, task, format).map_err(|cause| format!("format.columns.{}: {cause}", field.name))
        };
        let get_tag = |name: &String| format.get_column_format(name).tag.unwrap_or(name.clone());
        let fields: Vec<_> = schema.fields.iter().map(resolve_field).collect::<Result<_, _>>()?;
        for (name, &value) in &plant.constants {
            let index = task.inputs.iter().chain(&task.observations).position(|variable| variable.name == *name);
            let index =
                index.ok_or(format!("constants has {name:?}, which is not an input or observation of the task"))?;
            let field = &mut schema.fields[index];
            let converted = field.check_range(fields[index].conversion.convert_value(value));
            if !converted.is_finite() {
                let (min, max) = (field.min as f32, field.max as f32);
                return Err(format!("constants.{name} is {value}, outside the task's range of {min} to {max}"));
            }
            field.expression = Some(Expression::from_constant(converted));
        }
        Ok(Self {
            task: task.clone(),
            format: format.clone(),
            actions: plant.limits.resolve_actions(task, &schema, &fields)?,
            constraint_bounds: plant.limits.resolve_constraints(task, &schema, &fields)?,
            fields,
            schema,
            timestamp_tag: get_tag(&task.columns.timestamp),
            series_tag: task.columns.series.as_ref().map(get_tag),
            time_zone,
            encoding,
            step_microseconds: (task.step_seconds * 1e6).round() as i64,
            tolerance_microseconds: (tolerance * 1e6).ceil() as i64,
        })
    }

    pub fn holds_values(&self) -> bool {
        self.fields.iter().any(|field| field.hold_microseconds > 0)
    }
}

impl FieldSettings {
    /// Returns the plant's `number` in the task's unit, or the marker that says why it is unusable.
    #[inline(always)]
    pub fn decode_number(&self, field: &Field, number: f64) -> f64 {
        if number.is_nan() {
            MISSING
        } else if !self.numeric_markers.is_empty() && self.numeric_markers.contains(&(number as f32)) {
            INVALID
        } else {
            field.check_range(self.conversion.convert_value(number))
        }
    }

    fn new(field: &Field, task: &Task, format: &LogFormat) -> Result<Self, String> {
        let column = format.get_column_format(&field.name);
        let unit_conversion = match (&column.unit, &field.unit) {
            (Some(site_unit), Some(task_unit)) => find_conversion(site_unit, task_unit)?,
            (Some(unit), None) => {
                return Err(format!("the task gives no unit to convert {unit:?} to; give scale and offset instead"));
            }
            (None, _) => Conversion::IDENTITY,
        };
        let (scale, offset) = (column.scale.unwrap_or(1.0), column.offset.unwrap_or(0.0));
        if !(scale.is_normal() && offset.is_finite()) {
            return Err(format!("scale must be finite and not 0, and offset finite, not {scale} and {offset}"));
        }
        let hold_seconds = column.hold_seconds.or(format.hold_seconds).unwrap_or(0.0);
        if !(0.0..=MAX_HOLD_STEP_COUNT * task.step_seconds).contains(&hold_seconds) {
            return Err(format!(
                "hold_seconds must be between 0 and {MAX_HOLD_STEP_COUNT} steps, not {hold_seconds} s"
            ));
        }
        let markers = [format.missing_values.clone(), column.missing_values].concat();
        Ok(Self {
            tag: column.tag.unwrap_or(field.name.clone()),
            unit: column.unit.or(field.unit.clone()).filter(|_| (scale, offset) == (1.0, 0.0)),
            conversion: Conversion {
                scale: scale * unit_conversion.scale,
                offset: offset * unit_conversion.scale + unit_conversion.offset,
            },
            numeric_markers: markers.iter().filter_map(Marker::parse_number).map(|number| number as f32).collect(),
            markers,
            hold_microseconds: (hold_seconds * 1e6) as i64,
        })
    }
}
