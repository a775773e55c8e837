//! The columns in which `pessimist control` records who chose each row's setpoints.

use super::layout::ValueColumn;
use super::source::{Batch, FileLabel, get_cell};
use crate::ImportError;
use crate::settings::Settings;

/// The relative difference up to which a setpoint that was read back equals the advice. It may be rounded, for example
/// to 0.1 K.
const READBACK_TOLERANCE: f64 = 0.002;

#[derive(Clone)]
pub(crate) enum ControlColumns {
    /// Holds 1 where the policy acted.
    Active(usize),
    /// Older logs give the status `ok` in shadow mode too, so a setpoint must also have followed its advice.
    Status { status: usize, advice_and_setpoints: Vec<[usize; 2]> },
}

impl ControlColumns {
    pub fn from_header(names: &[String], values: &[ValueColumn], settings: &Settings) -> Option<Self> {
        let find_column = |suffix: &str| names.iter().position(|name| name.strip_prefix("pessimist_") == Some(suffix));
        if let Some(column) = find_column("active") {
            return Some(Self::Active(column));
        }
        let find_pair = |value: &ValueColumn| {
            let field = &settings.schema.fields[settings.tags[value.tag_index?].field_index];
            Some([find_column(&format!("advice_{}", field.name))?, value.column])
        };
        Some(Self::Status {
            status: find_column("status")?,
            advice_and_setpoints: values.iter().filter_map(find_pair).collect(),
        })
    }

    pub fn list_columns(&self) -> Vec<usize> {
        match self {
            Self::Active(column) => vec![*column],
            Self::Status { status, advice_and_setpoints } => [&[*status], advice_and_setpoints.as_flattened()].concat(),
        }
    }

    /// Returns, for each row of `batch`, whether the policy acted.
    pub(super) fn mark_policy_rows(&self, batch: &Batch, label: &FileLabel) -> Result<Vec<bool>, ImportError> {
        let columns = self.list_columns().into_iter().map(|column| batch.cast_to_text(column, label));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        let is_policy_row = |index| {
            let parse_number = |cells| get_cell(cells, index).replace(',', ".").parse().unwrap_or(f64::NAN);
            let mut pairs = columns[1..].as_chunks::<2>().0.iter().map(|pair| pair.each_ref().map(parse_number));
            match self {
                Self::Active(_) => parse_number(&columns[0]) == 1.0,
                Self::Status { advice_and_setpoints, .. } => {
                    let is_followed =
                        pairs.any(|[advice, setpoint]| (advice - setpoint).abs() <= READBACK_TOLERANCE * advice.abs());
                    ["ok", "limited"].contains(&get_cell(&columns[0], index))
                        && (is_followed || advice_and_setpoints.is_empty())
                }
            }
        };
        Ok((0..batch.lines.len()).map(is_policy_row).collect())
    }
}
