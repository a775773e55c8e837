//! A cluster in one process: the product's ledger, planner and round, with a virtual clock and blobs in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use pessimist_learn::{EvaluationStates, GlobalModel, MergeState, RoundPosition, Settings};
use pessimist_ledger::{
    Action, Baselines, Blob, Command, MAX_STALENESS, Manifest, MemoryStore, Node, NodeId, NodeRole, Planner,
    PlannerInput, Queries, RoundTiming, RunTrigger, apply_command,
};
use pessimist_nn::Policy;
use pessimist_round::{Check, RoundInput, create_run_spec, decide_round, score_upload};
use pessimist_task::{Log, Task};
use pessimist_types::Hash;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;

use crate::site::{SimulatedSite, SiteOutcome, TrainingRound, train_sites};

const NODE_ID: NodeId = 1;

/// How a run is executed, apart from the learner's settings.
// The switches are controls. Each shows what one input contributes, and is off because a cluster has no such switch.
// Turn one on only to measure that input again. See `journal/decisions/learner/experiment-controls.md`.
#[derive(clap::Args)]
pub(crate) struct RunOptions {
    /// Number of rounds in a night
    #[arg(long = "rounds", value_name = "COUNT", default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    pub round_count: u16,
    /// Train one learner on all sites' rows together
    #[arg(long)]
    pub pooled: bool,
    /// Use the reference check for nothing: publish every candidate and release the last
    #[arg(long)]
    pub no_check: bool,
    /// Use the fleet check instead of the task's own reference check
    #[arg(long, conflicts_with_all = ["no_check", "check_noise"])]
    pub fleet_check: bool,
    /// Standard deviation of noise added to each score of an external check, as a fraction of the score
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub check_noise: f64,
    /// Replace every uploaded critic with a random function
    #[arg(long)]
    pub noise_critics: bool,
    /// Deliver every upload this many rounds late; as many rounds at the start lack a quorum
    #[arg(long, value_name = "ROUNDS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=MAX_STALENESS))]
    pub staleness: u64,
    /// Score the published policy on held-out conditions every this many rounds
    #[arg(long, value_name = "ROUNDS", default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    pub curve_interval: u16,
}

pub(crate) type ScoreFunction<'a> = &'a (dyn Fn(&Policy) -> Result<f64> + Sync);

/// The task's `[reference]` table. The default is the fleet check without a public log.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reference<'a> {
    pub log: Option<&'a Log>,
    pub score_policy: Option<ScoreFunction<'a>>,
}

/// What the replicas keep between runs.
pub(crate) struct Cluster<'a> {
    pub task: &'a Task,
    pub settings: &'a Settings,
    pub store: MemoryStore,
    options: &'a RunOptions,
    blobs: HashMap<Hash, Bytes>,
    now_ms: u64,
}

pub(crate) struct RunOutcome {
    /// `None` if the plants stay on their own controllers.
    pub released_version: Option<u64>,
    /// The released policy, or else the run's best, with its reference score.
    pub shared: ScoredPolicy,
    /// The version that holds `shared`.
    pub model_bytes: Bytes,
    /// The latest published policy after every `curve_interval` rounds.
    pub curve: Vec<ScoredPolicy>,
    pub last: ScoredPolicy,
    pub refused_count: u32,
    /// In the order of the run's sites.
    pub sites: Vec<SiteOutcome>,
}

#[derive(Clone, PartialEq)]
pub(crate) struct ScoredPolicy {
    /// The shared policy without a context.
    pub policy: Policy,
    /// The shared policy with each site's context.
    pub site_policies: BTreeMap<String, Policy>,
    pub reference_score: f64,
}

impl<'a> Cluster<'a> {
    pub fn new(task: &'a Task, settings: &'a Settings, options: &'a RunOptions) -> Result<Self> {
        let mut cluster =
            Self { task, settings, store: MemoryStore::default(), options, blobs: HashMap::new(), now_ms: 0 };
        let node = Node { id: NODE_ID, name: "replica".into(), address: String::new(), role: NodeRole::Voter };
        cluster.apply_command(Command::SetReplicas { replicas: vec![node] })?;
        Ok(cluster)
    }

    /// Executes one run. Fails, like `pessimist local`, if the run produced no usable policy.
    pub fn complete_run(
        &mut self,
        mut sites: Vec<SimulatedSite>,
        reference: Reference,
        round_count: u16,
    ) -> Result<RunOutcome> {
        let run = self.start_run(&sites, round_count)?;
        let (options, rng) = (self.options, &Mutex::new(StdRng::seed_from_u64(self.settings.seed << 32 | run)));
        let score_with_noise = reference.score_policy.filter(|_| !options.fleet_check).map(|score_policy| {
            move |policy: &Policy| {
                let noise: f64 = rng.lock().expect("no panic under the lock").sample(StandardNormal);
                Ok(score_policy(policy)? * (1.0 + options.check_noise * noise))
            }
        });
        let (check, check_id) = match &score_with_noise {
            _ if options.no_check => (Check::Absent, "absent"),
            Some(score_policy) => (Check::External(score_policy), "external"),
            None if options.check_noise != 0.0 => bail!("--check-noise needs a simulator or a command as the check"),
            None => (Check::Fleet, "fleet"),
        };

        let mut planner = Planner::default();
        while self.store.get_state()?.active_run.is_some() {
            let now_ms = self.now_ms;
            let input = PlannerInput { now_ms, activity: &BTreeMap::new() };
            let command = match planner.plan_next_action(&self.store, &input)? {
                Action::Wait { until_ms } => {
                    self.now_ms = until_ms.context("the run waits without a timeout")?;
                    continue;
                }
                Action::Propose(command) => command,
                Action::CreateInitialVersion { run } => {
                    let model = GlobalModel::create_initial(self.task, reference.log, self.settings)?;
                    let score = check.score_baseline(&model)?;
                    let model = self.store_blob(model.to_bytes().into());
                    Command::PublishInitialVersion { run, model, check_id: check_id.into(), score, now_ms }
                }
                Action::ScoreBaselines { run, previous, best } => {
                    let baselines = Baselines {
                        check_id: check_id.into(),
                        previous_score: check.score_baseline(&self.load_model(previous)?)?,
                        best_score: check.score_baseline(&self.load_model(best)?)?,
                        ..Baselines::default()
                    };
                    Command::RecordBaselines { run, version: previous, baselines }
                }
                Action::Merge { .. } => self.merge_round(reference.log, check)?,
            };
            let is_opening_round = matches!(command, Command::OpenRound { .. });
            self.apply_command(command)?;
            if is_opening_round {
                self.collect_uploads(&mut sites, round_count)?;
            }
        }
        self.summarize_run(run, sites)
    }

    /// Registers the sites, and returns the new run's number.
    fn start_run(&mut self, sites: &[SimulatedSite], round_count: u16) -> Result<u64> {
        self.apply_command(Command::RegisterSites { sites: sites.iter().map(|site| site.id.clone()).collect() })?;
        let settings = serde_json::to_string(self.settings)?;
        let spec = create_run_spec(toml::to_string(self.task)?, &settings, round_count.into(), RoundTiming::default())?;
        let run = self.store.get_state()?.last_run + 1;
        let trigger = RunTrigger::Manual { request_id: run.to_string() };
        self.apply_command(Command::StartRun { trigger, spec, finish_by_ms: None, now_ms: self.now_ms })?;
        Ok(run)
    }

    /// Trains the sites on the round that has just opened, and records the uploads that arrive in it.
    fn collect_uploads(&mut self, sites: &mut [SimulatedSite], round_count: u16) -> Result<()> {
        let round = self.store.get_round(self.store.get_state()?.last_round)?.context("no round is open")?;
        let training = TrainingRound {
            task: self.task,
            options: self.options,
            seed: self.settings.seed,
            round: &round,
            position: RoundPosition { index_in_run: round.index_in_run as usize, round_count: round_count.into() },
            model: &self.load_model(round.base_version)?,
        };
        for (header, bytes) in train_sites(sites, &training)? {
            let blob = self.store_blob(bytes);
            self.apply_command(Command::RecordUpload { header, blob, defect: None, now_ms: self.now_ms })?;
        }
        self.blobs.retain(|&hash, _| !matches!(self.store.get_blob(hash), Ok(None)));
        Ok(())
    }

    fn merge_round(&mut self, reference_log: Option<&Log>, check: Check) -> Result<Command> {
        let sealed = self.store.get_sealed_round()?.context("no round is sealed")?;
        let merge_state =
            self.store.get_state()?.merge_state.map(|hash| MergeState::decode_or_reset(&self.blobs[&hash]));
        let evaluation_states = &EvaluationStates::new(
            &self.load_model(sealed.round.base_version)?,
            &merge_state.unwrap_or_default(),
            reference_log,
            self.settings,
            sealed.round.round,
        )?
        .with_active_site_count(sealed.round.active_site_count as usize);
        let uploads = (sealed.receipts.par_iter())
            .map(|receipt| {
                score_upload(&self.blobs[&receipt.hash], &receipt.site, evaluation_states, self.task).map(Arc::new)
            })
            .collect();
        let models: Vec<_> = (sealed.compared_versions.iter())
            .map(|version| Ok((version.manifest.version, self.load_model(version.manifest.version)?)))
            .collect::<Result<_>>()?;
        let decision = decide_round(RoundInput {
            sealed: &sealed,
            evaluation_states,
            uploads,
            models: &models,
            check,
            revoked_sites: &[],
        });
        let blobs: Vec<Blob> = decision.list_blobs().into_iter().map(|bytes| self.store_blob(bytes)).collect();
        Ok(decision.into_command(&blobs, self.now_ms))
    }

    fn summarize_run(&self, run: u64, mut sites: Vec<SimulatedSite>) -> Result<RunOutcome> {
        let run = self.store.get_run(run)?.context("the run is not in the ledger")?;
        if let Some(failure) = run.describe_failure() {
            bail!(failure);
        }
        let released_version = self.store.get_release()?.map(|release| release.version);
        let version = released_version.or(run.best.map(|best| best.version)).context("the run has no best version")?;
        let model = self.load_model(version)?;
        let summarize_site = |site: SimulatedSite| {
            let statistics = self.store.get_site(&site.id)?.context("the site is not in the ledger")?.statistics;
            site.into_outcome(&model, released_version.is_some(), statistics)
        };
        let rounds = self.store.list_rounds(run.first_round, run.round_count as usize)?;
        let latest_versions: Vec<u64> =
            rounds.iter().map(|round| round.version.unwrap_or(round.base_version)).collect();
        let mut load_last_policy = |versions: &[u64]| self.load_policy(versions[versions.len() - 1], &mut sites);
        Ok(RunOutcome {
            released_version,
            model_bytes: self.get_model_bytes(version)?.clone(),
            curve: (latest_versions.chunks_exact(self.options.curve_interval.into()))
                .map(&mut load_last_policy)
                .collect::<Result<_>>()?,
            last: load_last_policy(&latest_versions)?,
            shared: load_last_policy(&[version])?,
            refused_count: run.refused_count,
            sites: sites.into_par_iter().with_max_len(1).map(summarize_site).collect::<Result<_>>()?,
        })
    }

    fn apply_command(&mut self, command: Command) -> Result<()> {
        apply_command(&mut self.store, command)?.into_result()?;
        Ok(())
    }

    fn store_blob(&mut self, bytes: Bytes) -> Blob {
        let blob = Blob { hash: Hash::digest_bytes(&bytes), size_bytes: bytes.len() as u64, holders: vec![NODE_ID] };
        self.blobs.insert(blob.hash, bytes);
        blob
    }

    fn get_manifest(&self, version: u64) -> Result<Manifest> {
        Ok(self.store.get_version(version)?.with_context(|| format!("version {version} does not exist"))?.manifest)
    }

    fn get_model_bytes(&self, version: u64) -> Result<&Bytes> {
        Ok(&self.blobs[&self.get_manifest(version)?.model_hash])
    }

    fn load_model(&self, version: u64) -> Result<GlobalModel> {
        Ok(GlobalModel::from_bytes(self.get_model_bytes(version)?)?)
    }

    fn load_policy(&self, version: u64, sites: &mut [SimulatedSite]) -> Result<ScoredPolicy> {
        let model = self.load_model(version)?;
        let apply_context =
            |site: &mut SimulatedSite| Ok((site.id.to_string(), site.learner.get_shared_policy(&model)?));
        Ok(ScoredPolicy {
            policy: model.get_policy(),
            site_policies: sites.par_iter_mut().map(apply_context).collect::<Result<_>>()?,
            reference_score: self.get_manifest(version)?.score,
        })
    }
}
