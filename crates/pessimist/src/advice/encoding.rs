//! Decisions as CSV or JSON Lines.

use std::borrow::Cow;
use std::fmt::{Display, Write as _};
use std::io::{self, Write};

use pessimist_import::PlantAction;
use pessimist_supervisor::{Decision, Status};
use pessimist_task::Task;
use serde_json::{Map, Value, json};

pub struct Encoder {
    /// The index and the name of each setpoint that the plant takes.
    actions: Vec<(usize, String)>,
    /// The index and the absolute setpoint's name of those that are offsets.
    offsets: Vec<(usize, String)>,
    is_json: bool,
}

pub struct EncodedBatch {
    pub bytes: Vec<u8>,
    pub row_count: usize,
    pub declined_count: usize,
    pub baseline_count: usize,
}

/// Writes to standard output, and counts the answers.
#[derive(Default)]
pub struct AdviceWriter {
    header: Vec<u8>,
    row_count: usize,
    declined_count: usize,
    baseline_count: usize,
}

impl AdviceWriter {
    /// Writes nothing if the last header still applies.
    pub fn write_header(&mut self, encoder: &Encoder) -> io::Result<()> {
        let header = encoder.encode_header()?;
        if header != self.header {
            write_output(&header)?;
            self.header = header;
        }
        Ok(())
    }

    pub fn write_batch(&mut self, batch: EncodedBatch) -> io::Result<()> {
        self.row_count += batch.row_count;
        self.declined_count += batch.declined_count;
        self.baseline_count += batch.baseline_count;
        write_output(&batch.bytes)
    }

    pub fn print_totals(&self) {
        let Self { row_count, declined_count, baseline_count, .. } = *self;
        eprintln!("answered {} of {row_count} rows and declined {declined_count}", row_count - declined_count);
        if baseline_count > 0 {
            eprintln!("{baseline_count} of the answers leave control to the plant's own controller");
        }
    }
}

fn write_output(bytes: &[u8]) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(bytes)?;
    output.flush()
}

impl Encoder {
    pub fn new(task: &Task, actions: &[PlantAction], is_json: bool) -> Self {
        let actions: Vec<_> = actions.iter().map(|action| action.name.clone()).enumerate().collect();
        let name_absolute = |(index, name): &(usize, String)| {
            let action = &task.actions[*index];
            (action.offset_from.is_some() && &action.name == name)
                .then(|| (*index, action.setpoint.clone().unwrap_or(format!("absolute_{name}"))))
        };
        Self { offsets: actions.iter().filter_map(name_absolute).collect(), actions, is_json }
    }

    pub fn encode_header(&self) -> io::Result<Vec<u8>> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        if !self.is_json {
            let mut names = ["timestamp", "series", "status"].map(String::from).to_vec();
            names.extend(self.actions.iter().map(|(_, name)| name.clone()));
            names.push("reason".into());
            names.extend(self.offsets.iter().map(|(_, name)| name.clone()));
            names.extend(self.actions.iter().map(|(_, name)| format!("current_{name}")));
            names.extend(["expected_gain", "explanation"].map(String::from));
            writer.write_record(names.iter().map(|name| escape_formula(name).into_owned()))?;
        }
        writer.into_inner().map_err(|error| error.into_error())
    }

    pub fn encode_batch(&self, batch: &[Decision]) -> io::Result<EncodedBatch> {
        let count_status = |status| batch.iter().filter(|decision| decision.status == status).count();
        Ok(EncodedBatch {
            bytes: if self.is_json { self.encode_json(batch) } else { self.encode_csv(batch) }?,
            row_count: batch.len(),
            declined_count: count_status(Status::Declined),
            baseline_count: count_status(Status::Baseline),
        })
    }

    fn encode_json(&self, batch: &[Decision]) -> io::Result<Vec<u8>> {
        // Through text, because the values have single precision and 0.1 would print as 0.10000000149011612.
        let convert_value = |value: f64| json!((value as f32).to_string().parse::<f64>().ok());
        let name_values = |names: &[(usize, String)], values: &[Option<f64>]| {
            let entries = names.iter().filter_map(|(index, name)| Some((name.clone(), convert_value(values[*index]?))));
            Some(entries.collect::<Map<String, Value>>()).filter(|entries| !entries.is_empty())
        };
        let mut bytes = Vec::new();
        for decision in batch {
            let line = json!({
                "timestamp": decision.timestamp,
                "series": decision.series,
                "status": decision.status.as_str(),
                "setpoints": name_values(&self.actions, &decision.setpoints),
                "reason": decision.reason,
                "absolute_setpoints": name_values(&self.offsets, &decision.absolute_setpoints),
                "current_setpoints": name_values(&self.actions, &decision.current_setpoints),
                "expected_gain": decision.expected_gain.map(convert_value),
                "explanation": decision.explanation,
            });
            writeln!(bytes, "{line}")?;
        }
        Ok(bytes)
    }

    fn encode_csv(&self, batch: &[Decision]) -> io::Result<Vec<u8>> {
        let (mut writer, mut buffer) = (csv::Writer::from_writer(Vec::new()), String::new());
        let narrow_value = |value: &Option<f64>| value.map(|value| value as f32);
        for decision in batch {
            writer.write_field(format_cell(&mut buffer, decision.timestamp))?;
            writer.write_field(&*escape_formula(&decision.series))?;
            writer.write_field(decision.status.as_str())?;
            for value in &decision.setpoints {
                writer.write_field(format_cell(&mut buffer, narrow_value(value)))?;
            }
            writer.write_field(&*escape_formula(decision.reason.as_deref().unwrap_or("")))?;
            let absolute = self.offsets.iter().map(|(index, _)| &decision.absolute_setpoints[*index]);
            for value in absolute.chain(&decision.current_setpoints).chain([&decision.expected_gain]) {
                writer.write_field(format_cell(&mut buffer, narrow_value(value)))?;
            }
            writer.write_record([&*escape_formula(decision.explanation.as_deref().unwrap_or(""))])?;
        }
        writer.into_inner().map_err(|error| error.into_error())
    }
}

/// Formats `value` in `buffer`, which saves an allocation for each cell.
fn format_cell(buffer: &mut String, value: Option<impl Display>) -> &str {
    buffer.clear();
    if let Some(value) = value {
        write!(buffer, "{value}").expect("writing to a String succeeds");
    }
    buffer
}

/// Keeps a spreadsheet from running a name as a formula.
fn escape_formula(text: &str) -> Cow<'_, str> {
    if text.starts_with(['=', '+', '-', '@', '\t', '\r']) { format!("'{text}").into() } else { text.into() }
}
