//! The contracts of a site's signals: when a reading is known. `docs/signals.md` describes each key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The `[signals]` table of a task or a site, or a proposal from a log. A key that is `None` is left to the next one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Signals {
    /// The steps start this long after the multiples of the step.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub grid_offset_seconds: Option<f64>,
    /// A longer gap in the rows ends every hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_gap_seconds: Option<f64>,
    /// The shortest and the longest gap that is a scheduled stop, in which no held value changes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stop_seconds: Option<[f64; 2]>,
    /// By the task's column name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, SignalContract>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SignalKind {
    Sample,
    /// A cumulative meter.
    Counter,
}

/// Values are in the task's units, so that a task can declare them for all sites.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SignalContract {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<SignalKind>,
    /// A reading that stays equal for this long is frozen, unless it rests. 0 means no limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_constant_seconds: Option<f64>,
    /// The readings at which the signal may rest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rests_at: Option<Vec<f64>>,
    /// An expression of logged columns that is not 0 while the signal may rest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rests_when: Option<String>,
    /// The usual time between two updates of a counter, or the longest between two amounts of a summed reward.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub interval_seconds: Option<f64>,
    /// The largest real increase of a counter in one interval.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_increase: Option<f64>,
    /// The period that each file with this held signal covers, such as "1 day", or "none".
    #[serde(skip_serializing_if = "Option::is_none")]
    pub export_period: Option<String>,
    /// The start of any one of those periods.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub export_start: Option<String>,
    /// Whether a live feed sends each change of this held signal before the other tags with its timestamp.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub is_sent_first: Option<bool>,
}

impl Signals {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns these contracts, with each key that they lack taken from `fallback`.
    pub fn with_fallback(&self, fallback: &Self) -> Self {
        let mut columns = fallback.columns.clone();
        for (name, own) in &self.columns {
            let mut other = columns.remove(name).unwrap_or_default();
            // Deleting a proposed rest from a complete contract must not bring it back.
            if own.kind.is_some() && own.max_constant_seconds.is_some() {
                (other.rests_at, other.rests_when) = (None, None);
            }
            let contract = SignalContract {
                kind: own.kind.or(other.kind),
                max_constant_seconds: own.max_constant_seconds.or(other.max_constant_seconds),
                rests_at: own.rests_at.clone().or(other.rests_at),
                rests_when: own.rests_when.clone().or(other.rests_when),
                interval_seconds: own.interval_seconds.or(other.interval_seconds),
                max_increase: own.max_increase.or(other.max_increase),
                export_period: own.export_period.clone().or(other.export_period),
                export_start: own.export_start.clone().or(other.export_start),
                is_sent_first: own.is_sent_first.or(other.is_sent_first),
            };
            columns.insert(name.clone(), contract);
        }
        Self {
            grid_offset_seconds: self.grid_offset_seconds.or(fallback.grid_offset_seconds),
            max_gap_seconds: self.max_gap_seconds.or(fallback.max_gap_seconds),
            stop_seconds: self.stop_seconds.or(fallback.stop_seconds),
            columns,
        }
    }

    /// Returns the `[signals]` table of a TOML file, with one line for each column.
    pub fn format_table(&self) -> String {
        let mut table = toml::Table::try_from(self).expect("plain data serializes");
        let columns = table.remove("columns");
        let columns = columns.iter().filter_map(toml::Value::as_table).flatten();
        let lines = columns.map(|(name, contract)| {
            let is_bare = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
            format!("columns.{} = {contract}\n", if is_bare { name.clone() } else { format!("{name:?}") })
        });
        format!("[signals]\n{table}{}", lines.collect::<String>())
    }

    pub fn get_contract(&self, column: &str) -> &SignalContract {
        static EMPTY: std::sync::LazyLock<SignalContract> = std::sync::LazyLock::new(SignalContract::default);
        self.columns.get(column).unwrap_or(&EMPTY)
    }

    /// Checks the numbers. `column_names` are the task's logged columns.
    pub fn validate_entries(&self, column_names: &[&String]) -> Result<(), String> {
        let check_numbers = |table: &str, entries: &[(&str, Option<f64>)]| {
            let is_invalid = |number: &f64| !(0.0..1e15).contains(number);
            match entries.iter().find_map(|&(key, number)| Some((key, number.filter(is_invalid)?))) {
                Some((key, number)) => Err(format!("{table}.{key} must be finite and at least 0, not {number}")),
                None => Ok(()),
            }
        };
        let [shortest, longest] = [0, 1].map(|index| ("stop_seconds", self.stop_seconds.map(|range| range[index])));
        let (offset, gap) = (self.grid_offset_seconds, self.max_gap_seconds);
        check_numbers("signals", &[("grid_offset_seconds", offset), ("max_gap_seconds", gap), shortest, longest])?;
        for (name, contract) in &self.columns {
            if !column_names.contains(&name) {
                return Err(format!("signals.columns has {name:?}, but the task reads only {column_names:?}"));
            }
            let entries = [
                ("max_constant_seconds", contract.max_constant_seconds),
                ("interval_seconds", contract.interval_seconds),
                ("max_increase", contract.max_increase),
            ];
            check_numbers(&format!("signals.columns.{name}"), &entries)?;
        }
        Ok(())
    }
}
