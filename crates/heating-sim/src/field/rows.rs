//! The field task, and a site's files: its raw rows and its config.

use std::path::Path;

use anyhow::Result;
use pessimist_task::Task;

use super::design::{CONTRACT_PRESSURE, Design};
use super::fleet::FieldSite;
use crate::directory::write_columns;
use crate::dynamics::ACTION_COUNT;

pub const TASK_TEXT: &str = include_str!("task.toml");
/// The [`Sensor`]s, then the sine and cosine of the time of day, then three site constants.
pub const OBSERVATION_COUNT: usize = SENSOR_NAMES.len() + 5;
pub const ACTION_NAMES: [&str; ACTION_COUNT] = ["supply_setpoint", "pressure_setpoint", "tank_rate"];
const COST_METER_NAME: &str = "cost_meter";
pub const SENSOR_NAMES: [&str; 12] = [
    "outdoor_temperature",
    "outdoor_average",
    "heat_load",
    "electricity_price",
    "supply_temperature",
    "supply_average",
    "return_temperature",
    "flow",
    "pump_pressure",
    "remote_pressure",
    "remote_temperature",
    "tank_level",
];

/// The values of [`ACTION_NAMES`].
pub type Action = [f32; ACTION_COUNT];

/// The logged observations. `sensor as usize` is the index in an observation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sensor {
    OutdoorTemperature,
    OutdoorAverage,
    HeatLoad,
    ElectricityPrice,
    SupplyTemperature,
    SupplyAverage,
    ReturnTemperature,
    Flow,
    PumpPressure,
    RemotePressure,
    RemoteTemperature,
    TankLevel,
}

/// What a plant logs at the start of one step.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Row {
    pub unix_seconds: i64,
    /// In task order and raw units. NaN for a sensor that the plant lacks.
    pub observation: [f32; OBSERVATION_COUNT],
    /// The setpoints after the plant's limits and ramp. The tank rate is 0 without a tank.
    pub action: Action,
    /// The cumulative cost before this step, in EUR.
    pub cost_meter: f64,
}

impl Row {
    /// `index` counts the sensors, then the actions, then the cost meter.
    fn get_value(&self, index: usize) -> f64 {
        match index.checked_sub(SENSOR_NAMES.len()) {
            None => self.observation[index].into(),
            Some(ACTION_COUNT) => self.cost_meter,
            Some(action_index) => self.action[action_index].into(),
        }
    }
}

pub(crate) fn create_task() -> Task {
    Task::parse_toml(TASK_TEXT).expect("the field task is valid")
}

impl FieldSite {
    /// Returns the name and value of each column in this site's log, except the timestamp.
    pub fn list_values(&self, row: &Row) -> Vec<(&'static str, f64)> {
        self.list_columns().map(|(index, name)| (name, row.get_value(index))).collect()
    }

    /// Returns the name and values of each column in this site's log, except the timestamp.
    pub(super) fn collect_columns(&self, rows: &[Row]) -> Vec<(&'static str, Vec<f64>)> {
        self.list_columns().map(|(index, name)| (name, rows.iter().map(|row| row.get_value(index)).collect())).collect()
    }

    /// Writes `rows` as a Parquet file with this site's columns.
    pub fn write_rows(&self, rows: &[Row], path: &Path) -> Result<()> {
        write_columns(path, rows.iter().map(|row| row.unix_seconds), self.collect_columns(rows), COST_METER_NAME)
    }

    fn list_columns(&self) -> impl Iterator<Item = (usize, &'static str)> {
        let names = SENSOR_NAMES.into_iter().chain(ACTION_NAMES).chain([COST_METER_NAME]);
        names.enumerate().filter(|&(_, name)| match name {
            "remote_pressure" => self.design.has_remote_pressure_sensor,
            "remote_temperature" => self.design.has_remote_temperature_sensor,
            "tank_level" | "tank_rate" => self.design.tank_steps.is_some(),
            _ => true,
        })
    }
}

/// Returns the observations `design_power`, `design_temperature` and `design_pressure`.
pub(super) fn list_constants(design: &Design) -> [f32; 3] {
    let design_pressure = (10.0 * (design.pipe_resistance + CONTRACT_PRESSURE)).round() / 10.0;
    [design.power_megawatts, design.supply_temperature, design_pressure]
}

pub(super) fn format_config(design: &Design, fuel_price: f32) -> String {
    let [power, temperature, pressure] = list_constants(design);
    let Design { outdoor_temperature, supply_limits, pressure_limits, .. } = design;
    let mut text = format!(
        "[format]\ntime_zone = \"UTC\"\n\n[constants]\ndesign_power = {power:?}\ndesign_temperature = {temperature:?}\n\
         design_pressure = {pressure:?}\ndesign_outdoor_temperature = {outdoor_temperature:?}\n\
         fuel_price = {fuel_price:?}\n"
    );
    if let Some(ramp) = design.supply_ramp_per_hour {
        text += &format!(
            "\n[limits]\nsupply_setpoint = {{ min = {}, max = {}, ramp_per_hour = {ramp} }}\n\
             pressure_setpoint = {{ min = {}, max = {} }}\n",
            supply_limits.0, supply_limits.1, pressure_limits.0, pressure_limits.1
        );
    }
    text
}
