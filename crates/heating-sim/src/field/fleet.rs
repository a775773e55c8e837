//! An alliance of field plants.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use pessimist_import::{PlantConfig, import_columns};
use pessimist_task::{Log, Task};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::design::Design;
use super::features::{Feature, Features};
use super::live::{HISTORY_END_STEP, LivePlant};
use super::operator::FieldOperator;
use super::rows::{Row, TASK_TEXT, create_task, format_config};
use crate::directory::{load_ground_truth, write_task_directory};
use crate::random::{Purpose, create_rng};
use crate::settings::Assignment;
use crate::weather::{STEPS_PER_DAY, STEPS_PER_YEAR};
use crate::{Fault, FleetSettings, Form, Quality};

const GROUND_TRUTH_NAME: &str = "field-ground-truth.json";
const STEPS_PER_MONTH: usize = STEPS_PER_YEAR / 12;
const MIN_ROWS_PER_MONTH: usize = 12;
/// The activity of an operator who explores widely.
const HIGH_ACTIVITY: f32 = 4.0;

/// The ground truth about one site. No learner may read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldSite {
    pub id: String,
    pub design: Design,
    pub operator: FieldOperator,
    /// The length of the log, which ends on 31 December 2024.
    pub month_count: usize,
    pub fault: Option<Fault>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldFleet {
    pub settings: FleetSettings,
    /// Sorted by ID, which says nothing about a site's quality or size.
    pub sites: Vec<FieldSite>,
}

impl FieldFleet {
    pub fn new(settings: FleetSettings) -> Result<Self> {
        let FleetSettings { form, scale, seed, .. } = settings;
        ensure!(form == Form::Field, "a field fleet needs the form Field, not {form:?}");
        ensure!(scale <= 1.0, "--scale must be at most 1 with --form field, not {scale}");
        let features = Features::from_selection(&settings.features);
        let create_site = |(index, assignment): (usize, Assignment)| {
            let is_replaced = assignment.quality == Quality::Poor && !features.is_enabled(Feature::StaleScripts);
            let quality = if is_replaced { Quality::Average } else { assignment.quality };
            let mut operator = FieldOperator::sample_parameters(
                quality,
                features,
                &mut create_rng(seed, Purpose::SiteOperator, index),
            );
            if assignment.is_exploring_widely {
                operator.activity = HIGH_ACTIVITY;
            }
            FieldSite {
                id: assignment.id,
                design: Design::sample_parameters(features, &mut create_rng(seed, Purpose::SitePlant, index)),
                operator,
                month_count: 12 + (12.0 * assignment.size_quantile.powi(2)).round() as usize,
                fault: assignment.fault,
            }
        };
        Ok(Self { sites: settings.assign_sites()?.into_iter().enumerate().map(create_site).collect(), settings })
    }

    pub fn create_task(&self) -> Task {
        create_task()
    }

    /// Returns the text of `sites/<id>.toml`.
    pub fn format_site_config(&self, site_index: usize) -> String {
        let design = &self.sites[site_index].design;
        let is_total_cost = self.get_features().is_enabled(Feature::TotalCost);
        format_config(design, if is_total_cost { 0.0 } else { design.fuel.get_costs().price })
    }

    pub fn create_plant_config(&self, site_index: usize) -> PlantConfig {
        toml::from_str(&self.format_site_config(site_index)).expect("a generated site config is valid")
    }

    /// Simulates a site's history under its own operator. The first `scale` of each month is logged.
    pub fn generate_rows(&self, site_index: usize) -> Vec<Row> {
        let (site, seed, features) = (&self.sites[site_index], self.settings.seed, self.get_features());
        let start_step = HISTORY_END_STEP - site.month_count * STEPS_PER_MONTH;
        let mut plant = LivePlant::new(site, features, start_step, (seed, Purpose::SiteLog, site_index));
        let rows_per_month = ((self.settings.scale * STEPS_PER_MONTH as f64) as usize).max(MIN_ROWS_PER_MONTH);
        let mut rows = Vec::with_capacity(site.month_count * rows_per_month);
        for _ in 0..site.month_count {
            rows.extend((0..rows_per_month).map(|_| plant.apply_action(None).row));
            plant.skip_steps(STEPS_PER_MONTH - rows_per_month);
        }
        if features.is_enabled(Feature::ShuffledSetpoints) {
            let mut actions: Vec<_> = rows.iter().map(|row| row.action).collect();
            actions.shuffle(&mut create_rng(seed, Purpose::SetpointShuffle, site_index));
            rows.iter_mut().zip(actions).for_each(|(row, action)| row.action = action);
        }
        rows
    }

    /// Imports a site's `rows` as its agent would import them from a file.
    pub fn import_rows(&self, site_index: usize, rows: &[Row]) -> Result<Log> {
        let timestamps: Vec<i64> = rows.iter().map(|row| row.unix_seconds).collect();
        let columns = self.sites[site_index].collect_columns(rows);
        let columns: Vec<(&str, &[f64])> = columns.iter().map(|(name, values)| (*name, values.as_slice())).collect();
        Ok(import_columns(&create_task(), &self.create_plant_config(site_index), &timestamps, &[], &columns)?.0)
    }

    /// Returns a site's plant at midnight, `start_day` days after its log ends: 0 is 1 January 2025.
    pub fn start_plant(&self, site_index: usize, start_day: usize) -> LivePlant {
        let stream = (self.settings.seed, Purpose::PolicyLog, start_day * self.sites.len() + site_index);
        let start_step = HISTORY_END_STEP + start_day * STEPS_PER_DAY;
        LivePlant::new(&self.sites[site_index], self.get_features(), start_step, stream)
    }

    /// Writes the task file, the logs, the site configs and the ground truth into an empty or absent `directory`.
    pub fn write_directory(&self, directory: &Path) -> Result<()> {
        write_task_directory(directory, TASK_TEXT, GROUND_TRUTH_NAME, self, |sites_directory| {
            self.sites.par_iter().enumerate().try_for_each(|(index, site)| {
                let path = sites_directory.join(&site.id);
                fs::write(path.with_extension("toml"), self.format_site_config(index))?;
                site.write_rows(&self.generate_rows(index), &path.with_extension("parquet"))
            })
        })
    }

    /// Returns whether `directory` was written by [`Self::write_directory`].
    pub fn is_generated(directory: &Path) -> bool {
        directory.join(GROUND_TRUTH_NAME).is_file()
    }

    pub fn load_directory(directory: &Path) -> Result<Self> {
        load_ground_truth(directory, GROUND_TRUTH_NAME, |fleet: &Self| fleet.sites.len())
    }

    pub(super) fn get_features(&self) -> Features {
        Features::from_selection(&self.settings.features)
    }
}
