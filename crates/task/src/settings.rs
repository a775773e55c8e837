//! A task and a site's log format, checked against each other.

use encoding_rs::Encoding;
use jiff::tz::TimeZone;

use crate::format::Marker;
use crate::schema::{Field, Schema};
use crate::units::{Conversion, find_conversion};
use crate::{ImportError, ImportErrorKind, LogFormat, Task};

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
    pub timestamp_tag: String,
    pub series_tag: Option<String>,
    pub time_zone: TimeZone,
    pub encoding: &'static Encoding,
    pub step_microseconds: i64,
    pub tolerance_microseconds: i64,
}

impl Settings {
    pub fn new(task: &Task, format: &LogFormat) -> Result<Self, ImportError> {
        Self::resolve_format(task, format).map_err(|cause| ImportError::new(ImportErrorKind::InvalidSettings, cause))
    }

    fn resolve_format(task: &Task, format: &LogFormat) -> Result<Self, String> {
        let schema = Schema::new(task)?;
        let mut names: Vec<_> = schema.get_logged_fields().map(|(_, field)| &field.name).collect();
        names.extend([&task.columns.timestamp].into_iter().chain(&task.columns.series));
        if let Some(name) = format.columns.keys().find(|name| !names.contains(name)) {
            return Err(format!("format.columns has {name:?}, but the task reads only {names:?}"));
        }
        let time_zone = match &format.time_zone {
            Some(name) => TimeZone::get(name).map_err(|_| {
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
        Ok(Self {
            task: task.clone(),
            format: format.clone(),
            fields: schema.fields.iter().map(resolve_field).collect::<Result<_, _>>()?,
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
