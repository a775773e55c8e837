//! An experiment as the command line describes it.

use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use pessimist_heating_sim::{Fault, FleetSettings, Form};
use pessimist_learn::{Method, Settings};
use rayon::prelude::*;

use crate::benchmark::{Benchmark, Source};
use crate::cluster::{Cluster, NightOptions, NightOutcome};
use crate::deployment::Deployment;
use crate::files::OutputFiles;
use crate::result::NightResult;
use crate::single_site::find_best_single_site;
use crate::trial::{TrialOptions, TrialReport, run_trial};

#[derive(clap::Args)]
pub struct Experiment {
    /// A task directory [default: a fleet generated in memory]
    #[arg(conflicts_with_all = ["site_count", "poor_count", "scale", "scenario", "form", "dominant_faults", "only", "with", "without"])]
    directory: Option<PathBuf>,
    #[command(flatten)]
    fleet: FleetSettings,
    /// The learning method [default: ensemble, or single-site with --pooled]
    #[arg(long)]
    method: Option<Method>,
    /// Learner settings as a JSON object; absent keys keep their defaults, and --seed sets the seed
    #[arg(long, value_name = "JSON", default_value = "{}")]
    settings: String,
    #[command(flatten)]
    night: NightOptions,
    #[command(flatten)]
    trial: TrialOptions,
    /// Compare with the best single-site learner, and cache each site's result in this directory
    #[arg(long, value_name = "DIRECTORY")]
    single_site: Option<PathBuf>,
    /// Also report what the plants run if each learns alone, under the same safeguards
    #[arg(long, conflicts_with = "pooled")]
    alone: bool,
    /// Train without the sites whose logs a scenario makes wrong, and score on all plants
    #[arg(long, conflicts_with_all = ["pooled", "alone"])]
    honest_only: bool,
    /// Train without this many sites that are neither poor nor faulty, and compare with the best remaining operator
    #[arg(long = "absent", value_name = "COUNT", default_value_t = 0, conflicts_with_all = ["directory", "pooled", "alone", "night_count"])]
    absent_count: usize,
    /// Number of consecutive nights; between them, each site logs more rows under the released policy
    #[arg(long = "nights", value_name = "COUNT", default_value_t = 1)]
    night_count: usize,
    /// Factor on the operators' exploration while they run the released policy
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    deployed_exploration: f32,
    /// Change the plants' costs after this night
    #[arg(long, value_name = "NIGHT")]
    change_costs_after: Option<usize>,
    #[command(flatten)]
    files: OutputFiles,
    /// Print each night's result as a line of JSON
    #[arg(long)]
    json: bool,
}

impl Experiment {
    /// Runs the nights, and writes one line for each to `output`.
    pub fn run_nights(&self, output: &mut impl Write) -> Result<()> {
        let is_sequence_possible =
            self.directory.is_none() && self.single_site.is_none() && !self.alone && self.fleet.form != Form::Field;
        ensure!(
            self.night_count <= 1 || is_sequence_possible,
            "--nights above 1 excludes DIRECTORY, --single-site, --alone and --form field"
        );
        let settings = self.parse_settings()?;
        let mut benchmark = match &self.directory {
            Some(directory) => Benchmark::from_directory(directory)?,
            None => Benchmark::from_settings(self.fleet.clone())?,
        };
        benchmark.reference_log.take_if(|_| self.fleet.no_reference_log);
        self.files.validate_paths()?;
        let best_single_site = (self.single_site.as_ref())
            .map(|path| find_best_single_site(path, &benchmark, &settings, self.night.round_count.into()))
            .transpose()?;
        let task = benchmark.task.clone();
        let is_faulty = |index: usize| {
            let truth = benchmark.held_out.find_site_truth(&benchmark.site_ids[index]);
            truth.and_then(|truth| truth.fault).is_some_and(Fault::is_log_wrong)
        };
        let mut site_indices: Vec<usize> =
            (0..benchmark.site_ids.len()).filter(|&index| !(self.honest_only && is_faulty(index))).collect();
        if self.absent_count > 0 {
            benchmark.held_out.remove_honest_sites(&mut site_indices, self.absent_count)?;
        }
        let mut cluster = Cluster::new(&task, &settings, &self.night)?;
        let mut score_before_adaptation = None;
        for night in 1..=self.night_count {
            let start = Instant::now();
            let (outcome, trial) = self.train_sites(&benchmark, &mut cluster, &site_indices)?;
            let wall_seconds = start.elapsed().as_secs_f64();
            self.files.write_outcome(&cluster, &outcome)?;
            let mut result = NightResult::new(&benchmark, &outcome, trial, best_single_site.as_ref(), wall_seconds)?;
            result.score_before_adaptation = score_before_adaptation.take();
            result.alone = self.alone.then(|| self.train_each_site_alone(&benchmark, &settings)).transpose()?;
            writeln!(output, "{}", if self.json { serde_json::to_string(&result)? } else { result.to_string() })?;
            if night < self.night_count {
                let (policy, should_change_costs) = (&outcome.shared.policy, self.change_costs_after == Some(night));
                benchmark.deploy_policy(policy, self.deployed_exploration, should_change_costs)?;
                if should_change_costs {
                    score_before_adaptation = benchmark.held_out.score_policy(policy)?.map(|scores| scores.score);
                }
            }
        }
        Ok(())
    }

    /// Runs one night, or a trial with its nights.
    fn train_sites(
        &self,
        benchmark: &Benchmark,
        cluster: &mut Cluster,
        site_indices: &[usize],
    ) -> Result<(NightOutcome, Option<TrialReport>)> {
        let round_count = self.night.round_count;
        if self.trial.day_count > 0 {
            let (Source::Field(fleet), Some(evaluator)) = (&benchmark.source, benchmark.held_out.get_evaluator())
            else {
                bail!("--trial-days needs --form field");
            };
            ensure!(!self.night.pooled, "--trial-days excludes --pooled");
            let (outcome, report) = run_trial(&self.trial, fleet, evaluator, site_indices, cluster, round_count)?;
            return Ok((outcome, Some(report)));
        }
        let sites = if self.night.pooled {
            vec![benchmark.create_pooled_site(cluster)?]
        } else {
            benchmark.create_sites(site_indices, cluster)?
        };
        Ok((benchmark.run_night(cluster, sites, round_count)?, None))
    }

    /// Runs each site as a cluster of its own, so that it has the same learner, gate and veto as in the fleet.
    fn train_each_site_alone(&self, benchmark: &Benchmark, settings: &Settings) -> Result<Deployment> {
        let train_site = |(index, id): (usize, &String)| {
            let cluster = &mut Cluster::new(&benchmark.task, settings, &self.night)?;
            let (mut outcome, trial) =
                self.train_sites(benchmark, cluster, &[index]).with_context(|| format!("site {id} alone"))?;
            Ok((outcome.sites.remove(0), trial))
        };
        let (outcomes, trials): (Vec<_>, Vec<_>) =
            benchmark.site_ids.par_iter().enumerate().with_max_len(1).map(train_site).collect::<Result<_>>()?;
        let plants: Vec<_> = trials.into_iter().flatten().flat_map(|trial| trial.plants).collect();
        let trial = (!plants.is_empty()).then(|| TrialReport::from_plants(plants));
        Deployment::new(benchmark.held_out.get_evaluator(), &outcomes, trial)
    }

    fn parse_settings(&self) -> Result<Settings> {
        let mut settings = Settings::from_json(&self.settings)?;
        settings.seed = self.fleet.seed;
        settings.noise_critics |= self.night.noise_critics;
        settings.method = self.method.or(self.night.pooled.then_some(Method::SingleSite)).unwrap_or(settings.method);
        Ok(settings)
    }
}
