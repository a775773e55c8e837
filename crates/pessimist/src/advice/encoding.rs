//! Advice as CSV or JSON Lines.

use std::borrow::Cow;
use std::fmt::{Display, Write as _};
use std::io::{self, Write};

use pessimist_task::Advice;
use serde_json::json;

pub struct Encoder<'a> {
    pub action_names: Vec<&'a str>,
    pub is_json: bool,
}

pub struct EncodedBatch {
    pub bytes: Vec<u8>,
    pub row_count: usize,
    pub declined_count: usize,
}

impl Encoder<'_> {
    pub fn encode_header(&self) -> io::Result<Vec<u8>> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        if !self.is_json {
            let names = [&["timestamp", "series", "status"][..], &self.action_names, &["reason"]].concat();
            writer.write_record(names.into_iter().map(|name| escape_formula(name).into_owned()))?;
        }
        writer.into_inner().map_err(|error| error.into_error())
    }

    pub fn encode_batch(&self, batch: &[Advice]) -> io::Result<EncodedBatch> {
        Ok(EncodedBatch {
            bytes: if self.is_json { self.encode_json(batch) } else { self.encode_csv(batch) }?,
            row_count: batch.len(),
            declined_count: batch.iter().filter(|advice| advice.outcome.is_err()).count(),
        })
    }

    fn encode_json(&self, batch: &[Advice]) -> io::Result<Vec<u8>> {
        // Through text, because widening 0.1f32 would print as 0.10000000149011612.
        let convert_value = |value: &f32| json!(value.to_string().parse::<f64>().ok());
        let mut bytes = Vec::new();
        for advice @ Advice { timestamp, series, outcome } in batch {
            let setpoints: Option<serde_json::Map<_, _>> = outcome.as_ref().ok().map(|answer| {
                let names = self.action_names.iter().map(|&name| name.to_owned());
                names.zip(answer.setpoints.iter().map(convert_value)).collect()
            });
            let (status, reason) = (get_status(advice), outcome.as_ref().err());
            let line = json!({"timestamp": timestamp, "series": series, "status": status, "setpoints": setpoints, "reason": reason});
            writeln!(bytes, "{line}")?;
        }
        Ok(bytes)
    }

    fn encode_csv(&self, batch: &[Advice]) -> io::Result<Vec<u8>> {
        let (mut writer, mut buffer) = (csv::Writer::from_writer(Vec::new()), String::new());
        for advice @ Advice { timestamp, series, outcome } in batch {
            writer.write_field(format_cell(&mut buffer, timestamp.as_ref()))?;
            writer.write_field(&*escape_formula(series))?;
            writer.write_field(get_status(advice))?;
            for index in 0..self.action_names.len() {
                let setpoint = outcome.as_ref().ok().map(|answer| answer.setpoints[index]);
                writer.write_field(format_cell(&mut buffer, setpoint))?;
            }
            writer.write_record([&*escape_formula(outcome.as_ref().err().map_or("", String::as_str))])?;
        }
        writer.into_inner().map_err(|error| error.into_error())
    }
}

fn get_status(advice: &Advice) -> &'static str {
    match &advice.outcome {
        Ok(answer) if answer.is_limited => "limited",
        Ok(_) => "ok",
        Err(_) => "declined",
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
