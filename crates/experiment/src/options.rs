//! An experiment as the command line describes it.

use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use pessimist_heating_sim::{Fault, FleetSettings, Form};
use pessimist_learn::{Method, Settings};
use rayon::prelude::*;

use crate::benchmark::{Benchmark, Source};
use crate::cluster::{Cluster, RunOptions, RunOutcome};
use crate::deployment::Deployment;
use crate::files::OutputFiles;
use crate::result::RunResult;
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
    run_options: RunOptions,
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
    #[arg(long = "absent", value_name = "COUNT", default_value_t = 0, conflicts_with_all = ["pooled", "alone", "run_count"])]
    absent_count: usize,
    /// Number of consecutive nights; between them, each site logs more rows under the released policy
    #[arg(long = "nights", value_name = "COUNT", default_value_t = 1)]
    run_count: usize,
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
    /// Executes the runs, and writes one line for each to `output`.
    pub fn execute_runs(&self, output: &mut impl Write) -> Result<()> {
        let is_sequence_possible =
            self.directory.is_none() && self.single_site.is_none() && !self.alone && self.fleet.form != Form::Field;
        ensure!(
            self.run_count <= 1 || is_sequence_possible,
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
            .map(|path| find_best_single_site(path, &benchmark, &settings, self.run_options.round_count.into()))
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
        let mut cluster = Cluster::new(&task, &settings, &self.run_options)?;
        let mut score_before_adaptation = None;
        for run_number in 1..=self.run_count {
            let start = Instant::now();
            let (outcome, trial) = self.train_sites(&benchmark, &mut cluster, &site_indices)?;
            let wall_seconds = start.elapsed().as_secs_f64();
            self.files.write_outcome(&cluster, &outcome)?;
            let mut result = RunResult::new(&benchmark, &outcome, trial, best_single_site.as_ref(), wall_seconds)?;
            result.score_before_adaptation = score_before_adaptation.take();
            result.alone = self.alone.then(|| self.train_each_site_alone(&benchmark, &settings)).transpose()?;
            writeln!(output, "{}", if self.json { serde_json::to_string(&result)? } else { result.to_string() })?;
            if run_number < self.run_count {
                let (policy, should_change_costs) =
                    (&outcome.shared.policy, self.change_costs_after == Some(run_number));
                benchmark.deploy_policy(policy, self.deployed_exploration, should_change_costs)?;
                if should_change_costs {
                    score_before_adaptation = benchmark.held_out.score_policy(policy)?.map(|scores| scores.score);
                }
            }
        }
        Ok(())
    }

    /// Executes one run, or a trial with its runs.
    fn train_sites(
        &self,
        benchmark: &Benchmark,
        cluster: &mut Cluster,
        site_indices: &[usize],
    ) -> Result<(RunOutcome, Option<TrialReport>)> {
        let round_count = self.run_options.round_count;
        if self.trial.day_count > 0 {
            let (Source::Field(fleet), Some(scorer)) = (&benchmark.source, benchmark.held_out.get_scorer()) else {
                bail!("--trial-days needs --form field");
            };
            ensure!(!self.run_options.pooled, "--trial-days excludes --pooled");
            let (outcome, report) = run_trial(&self.trial, fleet, scorer, site_indices, cluster, round_count)?;
            return Ok((outcome, Some(report)));
        }
        let sites = if self.run_options.pooled {
            vec![benchmark.create_pooled_site(cluster)?]
        } else {
            benchmark.create_sites(site_indices, cluster)?
        };
        Ok((benchmark.complete_run(cluster, sites, round_count)?, None))
    }

    /// Runs each site as a cluster of its own, so that it has the same learner, gate and veto as in the fleet.
    fn train_each_site_alone(&self, benchmark: &Benchmark, settings: &Settings) -> Result<Deployment> {
        let train_site = |(index, id): (usize, &String)| {
            let cluster = &mut Cluster::new(&benchmark.task, settings, &self.run_options)?;
            let (mut outcome, trial) =
                self.train_sites(benchmark, cluster, &[index]).with_context(|| format!("site {id} alone"))?;
            Ok((outcome.sites.remove(0), trial))
        };
        let (outcomes, trials): (Vec<_>, Vec<_>) =
            benchmark.site_ids.par_iter().enumerate().with_max_len(1).map(train_site).collect::<Result<_>>()?;
        let plants: Vec<_> = trials.into_iter().flatten().flat_map(|trial| trial.plants).collect();
        let trial = (!plants.is_empty()).then(|| TrialReport::from_plants(plants));
        Deployment::new(benchmark.held_out.get_scorer(), &outcomes, trial)
    }

    fn parse_settings(&self) -> Result<Settings> {
        let mut settings = Settings::from_json(&self.settings)?;
        settings.seed = self.fleet.seed;
        settings.noise_critics |= self.run_options.noise_critics;
        settings.method =
            self.method.or(self.run_options.pooled.then_some(Method::SingleSite)).unwrap_or(settings.method);
        Ok(settings)
    }
}
