//! One run of rounds, with the ledger's gate, step scale and release rule.

use std::sync::Mutex;

use anyhow::{Context, Result};
use pessimist_learn::{
    Contribution, GlobalModel, MergeInput, MergeState, Probes, RoundPosition, Settings, SiteEvidence, SiteLearner,
    merge_contributions, score_upload,
};
use pessimist_ledger::{Baselines, check_gate, compute_quorum_size, is_stale, update_step_scale};
use pessimist_nn::Policy;
use pessimist_plant::Fault;
use pessimist_task::Task;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;

use crate::benchmark::Benchmark;
use crate::tampering::{falsify_upload, replace_critics_with_noise};

/// How a night is run, apart from the learner's settings.
// The switches are controls. Each shows what one input contributes, and is off because it makes the policy worse.
// Turn one on only to measure that input again. See `journal/experiment-controls.md`.
#[derive(clap::Args)]
pub(crate) struct NightOptions {
    /// Number of rounds in a night
    #[arg(long = "rounds", value_name = "COUNT", default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..))]
    pub round_count: u16,
    /// Train one learner on all sites' rows together
    #[arg(long)]
    pub pooled: bool,
    /// Use the reference check for nothing: publish every candidate and release the last
    #[arg(long)]
    pub no_check: bool,
    /// Standard deviation of noise added to each reference score, as a fraction of the score
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub check_noise: f64,
    /// Replace every uploaded critic with a random function
    #[arg(long)]
    pub noise_critics: bool,
    /// Score the published policy on held-out conditions every this many rounds
    #[arg(long, value_name = "ROUNDS", default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    pub curve_interval: u16,
}

/// What the coordinator keeps between rounds and between nights.
pub(crate) struct Coordinator<'a> {
    settings: &'a Settings,
    options: &'a NightOptions,
    model: GlobalModel,
    merge_state: MergeState,
    /// The policy with the highest reference score in any night.
    best_policy: Policy,
    version: u64,
    round: u64,
    rng: Mutex<StdRng>,
}

pub(crate) struct NightOutcome {
    pub released_policy: Policy,
    pub refused_count: usize,
    /// The published policy's held-out score after every `curve_interval` rounds.
    pub curve: Vec<f64>,
    /// Each site's evidence from the last published version that used its upload.
    pub evidence: Vec<Option<SiteEvidence>>,
}

struct SimulatedSite {
    id: String,
    learner: SiteLearner,
    fault: Option<Fault>,
    is_always_reporting: bool,
    upload: Option<Upload>,
}

struct Upload {
    bytes: Vec<u8>,
    base_version: u64,
    arrival_round: u64,
}

impl<'a> Coordinator<'a> {
    pub fn new(benchmark: &Benchmark, settings: &'a Settings, options: &'a NightOptions) -> Result<Self> {
        let model = GlobalModel::create_initial(&benchmark.task, benchmark.reference_log.as_ref(), settings)?;
        let (best_policy, rng) = (model.get_policy(), Mutex::new(StdRng::seed_from_u64(settings.seed)));
        Ok(Self {
            settings,
            options,
            model,
            merge_state: MergeState::default(),
            best_policy,
            version: 0,
            round: 0,
            rng,
        })
    }

    pub fn run_night(&mut self, benchmark: &Benchmark) -> Result<NightOutcome> {
        let mut sites = self.create_sites(benchmark)?;
        let mut baselines = Baselines {
            check_id: String::new(),
            previous_score: self.score_policy(benchmark, &self.model.get_policy())?,
            best_score: self.score_policy(benchmark, &self.best_policy)?,
        };
        let (mut step_scale, mut released_score) = (1.0, f64::NEG_INFINITY);
        let mut outcome = NightOutcome {
            released_policy: self.model.get_policy(),
            refused_count: 0,
            curve: Vec::new(),
            evidence: vec![None; sites.len()],
        };
        let round_count = usize::from(self.options.round_count);
        for index_in_run in 0..round_count {
            let position = RoundPosition { index_in_run, round_count };
            self.round += 1;
            self.train_sites(&benchmark.task, &mut sites, position)?;
            let (site_indices, candidate) = self.merge_uploads(benchmark, &mut sites, position, step_scale)?;
            let policy = candidate.model.get_policy();
            let score = self.score_policy(benchmark, &policy)?;
            let is_published = check_gate(score, &baselines).is_ok();
            step_scale = update_step_scale(step_scale, is_published);
            if is_published {
                (self.model, self.merge_state) = (candidate.model, candidate.merge_state);
                self.version += 1;
                baselines.previous_score = score;
                if score > baselines.best_score {
                    (baselines.best_score, self.best_policy) = (score, policy.clone());
                }
                if score >= released_score {
                    (released_score, outcome.released_policy) = (score, policy);
                }
                for (site_index, evidence) in site_indices.into_iter().zip(candidate.evidence) {
                    outcome.evidence[site_index] = Some(evidence);
                }
            } else {
                outcome.refused_count += 1;
            }
            if (index_in_run + 1) % usize::from(self.options.curve_interval) == 0 {
                let scores = benchmark.held_out.score_policy(&self.model.get_policy())?;
                outcome.curve.push(scores.map_or(baselines.previous_score, |scores| scores.score));
            }
        }
        Ok(outcome)
    }

    fn create_sites(&self, benchmark: &Benchmark) -> Result<Vec<SimulatedSite>> {
        let create_site = |id: &str, log, fault, is_always_reporting| {
            let learner = SiteLearner::new(&benchmark.task, &log, self.settings, id).with_context(|| id.to_owned())?;
            Ok(SimulatedSite { id: id.into(), learner, fault, is_always_reporting, upload: None })
        };
        if self.options.pooled {
            return Ok(vec![create_site("pooled", benchmark.load_pooled_log()?, None, true)?]);
        }
        (benchmark.site_ids.par_iter().enumerate())
            .map(|(index, id)| {
                let log = benchmark.load_site_log(index)?;
                create_site(id, log, benchmark.get_fault(index), benchmark.is_always_reporting(index))
            })
            .collect()
    }

    /// Without the check every policy scores the same, so the gate passes all and the last one is released.
    fn score_policy(&self, benchmark: &Benchmark, policy: &Policy) -> Result<f64> {
        if self.options.no_check {
            return Ok(0.0);
        }
        let score = benchmark.score_on_reference_check(policy)?;
        let noise: f64 = self.rng.lock().expect("no panic under the lock").sample(StandardNormal);
        Ok(score * (1.0 + self.options.check_noise * noise))
    }

    /// Trains the sites that report in this round and are not still working on an earlier one.
    fn train_sites(&self, task: &Task, sites: &mut [SimulatedSite], position: RoundPosition) -> Result<()> {
        let always_reporting_count = sites.iter().filter(|site| site.is_always_reporting).count();
        let reporting_count = always_reporting_count.max(compute_quorum_size(sites.len() as u32) as usize);
        let mut reporting: Vec<_> = sites.iter_mut().enumerate().collect();
        reporting.shuffle(&mut StdRng::seed_from_u64(self.settings.seed << 32 | self.round));
        reporting.sort_by_key(|(_, site)| !site.is_always_reporting);
        reporting.truncate(reporting_count);
        reporting.retain(|(_, site)| site.upload.is_none());
        reporting.into_par_iter().with_max_len(1).try_for_each(|(site_index, site)| {
            let mut upload = site.learner.train_round(&self.model, position, &|| false)?;
            if matches!(site.fault, Some(Fault::Byzantine { .. })) {
                falsify_upload(&mut upload, task)?;
            }
            if self.options.noise_critics {
                replace_critics_with_noise(
                    &mut upload,
                    &mut StdRng::seed_from_u64(self.round << 32 | site_index as u64),
                )?;
            }
            let delay = if site.fault == Some(Fault::Slow) { 1 + site_index as u64 % 2 } else { 0 };
            site.upload = Some(Upload {
                bytes: upload.to_bytes(),
                base_version: self.version,
                arrival_round: self.round + delay,
            });
            Ok(())
        })
    }

    /// Consumes the uploads that have arrived, and returns their sites' indices with the candidate.
    fn merge_uploads(
        &self,
        benchmark: &Benchmark,
        sites: &mut [SimulatedSite],
        position: RoundPosition,
        step_scale: f64,
    ) -> Result<(Vec<usize>, pessimist_learn::Candidate)> {
        let (site_indices, uploads): (Vec<usize>, Vec<Upload>) = (sites.iter_mut().enumerate())
            .filter_map(|(index, site)| {
                Some((index, site.upload.take_if(|upload| upload.arrival_round <= self.round)?))
            })
            .filter(|(_, upload)| !is_stale(upload.base_version, self.version))
            .unzip();
        let reference_log = benchmark.reference_log.as_ref();
        let probes = Probes::new(&self.model, &self.merge_state, reference_log, self.settings, self.round)?;
        let scores: Vec<_> =
            uploads.par_iter().map(|upload| score_upload(&upload.bytes, &probes)).collect::<Result<_, _>>()?;
        let contributions: Vec<_> = (site_indices.iter().zip(&uploads).zip(&scores))
            .map(|((&index, upload), scores)| Contribution {
                site: &sites[index].id,
                staleness: (self.version - upload.base_version) as u32,
                scores,
            })
            .collect();
        let score_candidate = |policy: &Policy| self.score_policy(benchmark, policy).ok();
        let candidate = merge_contributions(MergeInput {
            step_scale: step_scale as f32,
            check: (!self.options.no_check).then_some(&score_candidate),
            ..MergeInput::new(&probes, &contributions, position)
        })?;
        Ok((site_indices, candidate))
    }
}
