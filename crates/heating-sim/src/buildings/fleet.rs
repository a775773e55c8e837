//! A city's buildings, and their logs.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::TASK_TEXT;
use super::design::{Design, MIN_SUPPLY_TEMPERATURE};
use super::operator::BuildingOperator;
use super::simulation::Building;
use super::weather::{Conditions, HISTORY_END_STEP, STEP_SECONDS, STEPS_PER_DAY, generate_weather};
use crate::directory::{load_ground_truth, write_columns, write_task_directory};
use crate::random::{Purpose, create_rng};
use crate::settings::Assignment;
use crate::{Fault, FleetSettings, Form, Meter, Quality, Scenario};

const GROUND_TRUTH_NAME: &str = "buildings-ground-truth.json";
/// The time of `HISTORY_END_STEP`: 1 January 2025, 00:00 UTC.
const HISTORY_END_UNIX_SECONDS: i64 = 1_735_689_600;
/// The shortest and the longest log at `--scale 1`.
const DAY_COUNTS: [f64; 2] = [90.0, 730.0];
/// The fraction of the buildings that have the shortest log.
const NEW_BUILDING_FRACTION: f64 = 0.15;
/// The manual steps per week of an operator who explores widely.
const HIGH_ACTIVITY: f32 = 8.0;
/// The fraction by which a [`Fault::WrongMeter`] reads less for each kelvin of supply above the design curve.
const WRONG_METER_SLOPE: f32 = 0.07;
/// The logged observations and their indices.
const SENSORS: [(&str, usize); 6] = [
    ("outdoor_temperature", 0),
    ("solar_irradiance", 2),
    ("heat_price", 3),
    ("room_temperature", 6),
    ("supply_temperature", 7),
    ("return_temperature", 8),
];

/// The ground truth about one building. No learner may read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuildingSite {
    pub id: String,
    pub design: Design,
    pub operator: BuildingOperator,
    /// The length of the log, which ends on 31 December 2024.
    pub day_count: usize,
    pub fault: Option<Fault>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuildingFleet {
    pub settings: FleetSettings,
    pub sites: Vec<BuildingSite>,
}

impl BuildingFleet {
    pub fn new(settings: FleetSettings) -> Result<Self> {
        let FleetSettings { form, scale, seed, scenario, .. } = settings;
        ensure!(form == Form::Buildings, "a fleet of buildings needs the form Buildings, not {form:?}");
        ensure!(scale <= 1.0, "--scale must be at most 1 with --form buildings, not {scale}");
        ensure!(settings.features == Default::default(), "--without, --only and --with need --form field");
        use Scenario::{NoPoor, PoorExploring, PoorLargest, WrongMeter};
        let is_default = scenario == Scenario::default();
        ensure!(
            is_default || matches!(scenario, NoPoor | PoorLargest | PoorExploring | WrongMeter),
            "--form buildings has only the scenarios no-poor, poor-largest, poor-exploring and wrong-meter"
        );
        let mut poor_count = 0;
        let create_site = |(index, assignment): (usize, Assignment)| {
            let Assignment { id, mut quality, mut fault, .. } = assignment;
            // By default, half of the poor buildings have a wrong meter instead of a stale script.
            if is_default && quality == Quality::Poor {
                poor_count += 1;
                let gain_error = Fault::GainError { meter: Meter::Fuel, gain: 0.7 };
                fault = [Some(gain_error), None, Some(Fault::WrongMeter), None][poor_count % 4];
                quality = if fault.is_some() { Quality::Average } else { quality };
            }
            let mut operator =
                BuildingOperator::sample_parameters(quality, &mut create_rng(seed, Purpose::SiteOperator, index));
            if assignment.is_exploring_widely {
                operator.steps_per_week = HIGH_ACTIVITY;
            }
            let quantile =
                ((assignment.size_quantile - NEW_BUILDING_FRACTION) / (1.0 - NEW_BUILDING_FRACTION)).max(0.0);
            BuildingSite {
                id,
                design: Design::sample_parameters(&mut create_rng(seed, Purpose::SitePlant, index)),
                operator,
                day_count: (scale * (DAY_COUNTS[0] + quantile * (DAY_COUNTS[1] - DAY_COUNTS[0]))).ceil().max(2.0)
                    as usize,
                fault,
            }
        };
        Ok(Self { sites: settings.assign_sites()?.into_iter().enumerate().map(create_site).collect(), settings })
    }

    /// Writes the task file, the logs, the site configs and the ground truth into an empty or absent `directory`.
    pub fn write_directory(&self, directory: &Path) -> Result<()> {
        let weather = generate_weather(self.settings.seed);
        write_task_directory(directory, TASK_TEXT, GROUND_TRUTH_NAME, self, |sites_directory| {
            self.sites.par_iter().enumerate().try_for_each(|(index, site)| {
                let (path, design) = (sites_directory.join(&site.id), &site.design);
                let config = format!(
                    "[format]\ntime_zone = \"UTC\"\n\n[limits]\nsupply_setpoint = {{ min = {MIN_SUPPLY_TEMPERATURE}, max = {} }}\n\
                     comfort = {{ min = {} }}\n",
                    design.get_max_supply_temperature(),
                    design.comfort_temperature
                );
                fs::write(path.with_extension("toml"), config)?;
                self.write_log(index, &weather, &path.with_extension("parquet"))
            })
        })
    }

    /// Simulates a building's history under its own operator.
    fn write_log(&self, site_index: usize, weather: &[Conditions], path: &Path) -> Result<()> {
        let site @ BuildingSite { design, .. } = &self.sites[site_index];
        let row_count = site.day_count * STEPS_PER_DAY;
        let stream = (self.settings.seed, Purpose::SiteLog, site_index);
        let mut building = Building::new(site, weather, HISTORY_END_STEP - row_count, stream);
        let sensors: Vec<_> = SENSORS.into_iter().filter(|&(_, index)| !building.observation[index].is_nan()).collect();
        let names = sensors.iter().map(|&(name, _)| name).chain(["heating_enabled", "supply_setpoint", "heat_meter"]);
        let mut columns: Vec<_> = names.map(|name| (name, Vec::with_capacity(row_count))).collect();
        let (mut meter, resolution) = (100.0, f64::from(design.meter_resolution));
        for _ in 0..row_count {
            let (observation, is_running) = (building.observation, building.is_running);
            let curve = design.compute_design_curve(building.get_conditions().outdoor_average);
            let result = building.apply_action(None);
            let values =
                sensors.iter().map(|&(_, index)| observation[index]).chain([is_running.into(), result.setpoint]);
            let values = values.map(f64::from).chain([(meter / resolution).floor() * resolution]);
            columns.iter_mut().zip(values).for_each(|((_, column), value)| column.push(value));
            let meter_gain = match site.fault {
                Some(Fault::WrongMeter) => (-WRONG_METER_SLOPE * (result.setpoint - curve)).exp(),
                Some(Fault::GainError { gain, .. }) => gain,
                _ => 1.0,
            };
            meter += f64::from(meter_gain * result.heat);
        }
        let times = (0..row_count).map(|row| HISTORY_END_UNIX_SECONDS - ((row_count - row) * STEP_SECONDS) as i64);
        write_columns(path, times, columns, "heat_meter")
    }

    /// Returns whether `directory` was written by [`Self::write_directory`].
    pub fn is_generated(directory: &Path) -> bool {
        directory.join(GROUND_TRUTH_NAME).is_file()
    }

    pub fn load_directory(directory: &Path) -> Result<Self> {
        load_ground_truth(directory, GROUND_TRUTH_NAME, |fleet: &Self| fleet.sites.len())
    }
}
