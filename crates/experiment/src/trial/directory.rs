//! A trial on a generated task directory, between runs of `local`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use pessimist_heating_sim::field::FieldFleet;
use pessimist_supervisor::AdvicePolicy;
use rayon::prelude::*;

use super::plant::{TrialPlant, create_trial_config};
use super::{TrialOptions, TrialReport};

pub struct DirectoryTrial<'a> {
    sites_directory: PathBuf,
    plants: Vec<TrialPlant<'a>>,
}

impl<'a> DirectoryTrial<'a> {
    /// Enables the trial in each site's config in `task_directory`, which `fleet` wrote.
    pub fn new(fleet: &'a FieldFleet, task_directory: &Path, options: &TrialOptions) -> Result<Self> {
        let sites_directory = task_directory.join("sites");
        let table = toml::Table::from_iter([("trial".into(), toml::Value::try_from(create_trial_config(options))?)]);
        let create_plant = |index: usize| {
            let path = sites_directory.join(format!("{}.toml", fleet.sites[index].id));
            fs::write(path, format!("{}\n{table}", fleet.format_site_config(index)))?;
            TrialPlant::new(fleet, index, options)
        };
        let plants = (0..fleet.sites.len()).into_par_iter().map(create_plant).collect::<Result<_>>()?;
        Ok(Self { sites_directory, plants })
    }

    /// Runs the site policies that `local` wrote to `output_directory`, and appends the rows to the sites' logs.
    pub fn run_days(&mut self, output_directory: &Path, day_count: usize) -> Result<()> {
        self.plants.par_iter_mut().with_max_len(1).try_for_each(|plant| {
            let site = &plant.fleet.sites[plant.site_index];
            let policy_path = output_directory.join("sites").join(&site.id).join("policy.onnx");
            plant.advisor.set_policy(Ok(AdvicePolicy::load_file(&policy_path, &plant.fleet.create_task())?));
            (0..day_count).for_each(|_| plant.run_day());
            plant.advisor.get_trial_state().map(|state| state.save_file(&policy_path)).transpose()?;
            plant.advisor.get_supervisor_state().save_file(&policy_path)?;
            site.write_rows(&plant.rows, &self.sites_directory.join(format!("{}.parquet", site.id)))
        })
    }

    /// `best_site_index` is the site whose operator the report compares with.
    pub fn create_report(&self, best_site_index: usize) -> Result<TrialReport> {
        TrialReport::new(&self.plants, best_site_index)
    }
}
