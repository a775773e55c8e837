//! What a reader knows from earlier live rows: each series, the contracts, and which sensors the plant has.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use super::series::{Context, LiveSeries};
use crate::Signals;
use crate::contracts::{Contracts, Frozen, Monitor, SignalState};
use crate::settings::Settings;
use crate::table::Table;

/// What live rows have shown about each sensor. Without it, a sensor that froze or failed before a restart would pass
/// for a constant or an absent one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SensorHistory {
    reported_columns: BTreeSet<String>,
    /// The state of each sensor, by series and then by column.
    sensors: BTreeMap<String, BTreeMap<String, SignalState>>,
}

impl SensorHistory {
    /// Adds the `newer` history of another process, and forgets no sensor that has failed or frozen.
    pub fn merge_newer(&mut self, newer: Self) {
        self.reported_columns.extend(newer.reported_columns);
        for (series, states) in newer.sensors {
            let own_states = self.sensors.entry(series).or_default();
            states.into_iter().for_each(|(column, state)| own_states.entry(column).or_default().merge_newer(state));
        }
    }
}

pub(super) struct History {
    series: HashMap<String, LiveSeries>,
    /// The contracts that were proposed from the site's log.
    pub proposal: Signals,
    contracts: Contracts,
    /// For each field, whether any row had a value. A sensor that stops reporting is missing, not absent.
    pub has_reported: Vec<bool>,
    is_absent: Vec<bool>,
    /// For each field, whether it was absent from the log that the policy was derived from.
    pub is_untrained: Vec<bool>,
    is_absent_for_policy: Vec<bool>,
    /// The states from before the restart. A series takes its own with its first row.
    restored: SensorHistory,
}

/// A feed need not have the phase of the log, so only a declared offset moves its grid.
fn create_live_contracts(proposal: &Signals, settings: &Settings) -> Contracts {
    Contracts::new(settings, &Signals { grid_offset_seconds: None, ..proposal.clone() })
}

impl History {
    pub fn new(settings: &Settings) -> Self {
        let is_absent = settings.schema.mark_absent_fields(|_| true);
        Self {
            series: HashMap::new(),
            proposal: settings.stored_signals.clone(),
            contracts: create_live_contracts(&settings.stored_signals, settings),
            has_reported: vec![false; is_absent.len()],
            is_untrained: vec![false; is_absent.len()],
            is_absent_for_policy: is_absent.clone(),
            is_absent,
            restored: SensorHistory::default(),
        }
    }

    pub fn get_contracts(&self) -> &Contracts {
        &self.contracts
    }

    pub fn set_proposal(&mut self, proposal: Signals, settings: &Settings) {
        let contracts = create_live_contracts(&proposal, settings);
        self.series.values_mut().for_each(|series| series.replace_contracts([&self.contracts, &contracts], settings));
        (self.proposal, self.contracts) = (proposal, contracts);
    }

    /// Forgets all rows, and continues from `restored`.
    pub fn restore_sensors(&mut self, restored: SensorHistory, settings: &Settings) {
        let fields = settings.schema.fields.iter();
        self.has_reported = fields.map(|field| restored.reported_columns.contains(&field.name)).collect();
        (self.series, self.restored) = (HashMap::new(), restored);
        self.update_absent_fields(settings);
    }

    /// Ignores the reported columns of `stored`, since a sensor that was removed since then would stay missing.
    pub fn merge_sensors(&mut self, stored: SensorHistory, settings: &Settings) -> Option<Frozen> {
        let mut frozen = None;
        for (name, states) in stored.sensors {
            match self.series.get_mut(&name) {
                Some(series) => {
                    let monitor = Monitor::new(&self.contracts, states, settings);
                    frozen = frozen.or(series.merge_monitor(&monitor, &self.contracts, settings));
                }
                None => self.restored.sensors.entry(name).or_default().extend(states),
            }
        }
        frozen
    }

    pub fn clear_rows(&mut self, settings: &Settings) {
        let restored = std::mem::take(&mut self.restored);
        self.restore_sensors(restored, settings);
    }

    pub fn update_absent_fields(&mut self, settings: &Settings) {
        self.is_absent = settings.schema.mark_absent_fields(|index| !self.has_reported[index]);
        self.is_absent_for_policy =
            settings.schema.mark_absent_fields(|index| !self.has_reported[index] || self.is_untrained[index]);
    }

    pub fn get_sensor_history(&self, settings: &Settings) -> SensorHistory {
        let reported_fields = settings.schema.get_logged_fields().filter(|&(index, _)| self.has_reported[index]);
        let mut sensors = self.restored.sensors.clone();
        for (name, series) in &self.series {
            sensors.insert(name.clone(), series.monitor.list_states(&self.contracts, settings));
        }
        SensorHistory { reported_columns: reported_fields.map(|(_, field)| field.name.clone()).collect(), sensors }
    }

    /// Notes the fields that the only row of `line` has.
    pub fn record_fields(&mut self, line: &Table, settings: &Settings) {
        for (index, field) in settings.schema.get_logged_fields() {
            if !line.get_value(0, field.slot).is_nan() && !std::mem::replace(&mut self.has_reported[index], true) {
                self.update_absent_fields(settings);
            }
        }
    }

    /// Returns the series `name`, its context, and the fields that are absent for the policy.
    pub fn open_series<'a>(
        &'a mut self,
        name: &str,
        settings: &'a Settings,
        grid_hold_microseconds: i64,
    ) -> (&'a mut LiveSeries, Context<'a>, &'a [bool]) {
        let Self { series, contracts, restored, is_absent, is_untrained, is_absent_for_policy, .. } = self;
        let create_series = || LiveSeries::new(contracts, restored.sensors.remove(name).unwrap_or_default(), settings);
        let lag_count = settings.history_step_counts.iter().copied().fold(contracts.count_history_steps(), usize::max);
        let history_step_count = lag_count + 1;
        let series = series.entry(name.into()).or_insert_with(create_series);
        let context =
            Context { settings, contracts, grid_hold_microseconds, history_step_count, is_absent, is_untrained };
        (series, context, is_absent_for_policy)
    }
}
