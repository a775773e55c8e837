//! An experiment as the command line describes it.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use pessimist_learn::{Method, Settings};
use pessimist_plant::{Fleet, FleetSettings};

use crate::benchmark::Benchmark;
use crate::night::{Coordinator, NightOptions};
use crate::result::NightResult;
use crate::single_site::find_best_single_site;

#[derive(clap::Args)]
pub struct Experiment {
    /// A task directory [default: a fleet generated in memory]
    #[arg(conflicts_with_all = ["site_count", "poor_count", "scale", "scenario", "form"])]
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
    /// Compare with the best single-site learner, and cache each site's result in this directory
    #[arg(long, value_name = "DIRECTORY")]
    single_site: Option<PathBuf>,
    /// Number of consecutive nights; between them, each site logs more rows under the released policy
    #[arg(long = "nights", value_name = "COUNT", default_value_t = 1)]
    night_count: usize,
    /// Factor on the operators' exploration while they run the released policy
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    deployed_exploration: f32,
    /// Change the plants' costs after this night
    #[arg(long, value_name = "NIGHT")]
    change_costs_after: Option<usize>,
    /// Write the last released policy to this ONNX file
    #[arg(long, value_name = "FILE")]
    policy_output: Option<PathBuf>,
    /// Print each night's result as a line of JSON
    #[arg(long)]
    json: bool,
}

impl Experiment {
    /// Runs the nights, and writes one line for each to `output`.
    pub fn run_nights(&self, output: &mut impl Write) -> Result<()> {
        let is_sequence_possible = self.directory.is_none() && self.single_site.is_none();
        ensure!(self.night_count <= 1 || is_sequence_possible, "--nights above 1 excludes DIRECTORY and --single-site");
        let settings = self.parse_settings()?;
        let mut benchmark = match &self.directory {
            Some(directory) => Benchmark::from_directory(directory)?,
            None => Benchmark::from_fleet(Fleet::new(self.fleet.clone())?),
        };
        benchmark.reference_log.take_if(|_| self.fleet.no_reference_log);
        let best_single_site = (self.single_site.as_ref())
            .map(|path| find_best_single_site(path, &benchmark, &settings, self.night.round_count.into()))
            .transpose()?;
        let mut coordinator = Coordinator::new(&benchmark, &settings, &self.night)?;
        let mut score_before_adaptation = None;
        for night in 1..=self.night_count {
            let start = Instant::now();
            let outcome = coordinator.run_night(&benchmark)?;
            let wall_seconds = start.elapsed().as_secs_f64();
            let mut result = NightResult::new(&benchmark, &outcome, best_single_site.as_ref(), wall_seconds)?;
            result.score_before_adaptation = score_before_adaptation.take();
            writeln!(output, "{}", if self.json { serde_json::to_string(&result)? } else { result.to_string() })?;
            let policy = outcome.released_policy;
            if let Some(path) = &self.policy_output {
                fs::write(path, policy.to_onnx()).with_context(|| format!("cannot write {}", path.display()))?;
            }
            if night < self.night_count {
                let should_change_costs = self.change_costs_after == Some(night);
                benchmark.deploy_policy(&policy, self.deployed_exploration, should_change_costs);
                if should_change_costs {
                    score_before_adaptation = benchmark.held_out.score_policy(&policy)?.map(|scores| scores.score);
                }
            }
        }
        Ok(())
    }

    fn parse_settings(&self) -> Result<Settings> {
        let mut settings = Settings::from_json(&self.settings)?;
        settings.seed = self.fleet.seed;
        settings.method = self.method.or(self.night.pooled.then_some(Method::SingleSite)).unwrap_or(settings.method);
        Ok(settings)
    }
}
