//! A ledger with three voters and numbered sites, driven one command at a time.

use pessimist_ledger::*;
use pessimist_types::{Hash, Receipt, RejectionReason, SiteId, Upload};

pub const CHECK_ID: &str = "check";
pub const INITIAL_SCORE: f64 = 100.0;
/// Fixed, so that tuning the defaults changes no expected value.
pub const TIMING: RoundTiming = RoundTiming {
    quorum_timeout_ms: 900_000,
    straggler_cap_ms: 120_000,
    grace_percent: 20,
    min_grace_ms: 200,
    liveness_timeout_ms: 10_000,
    training_timeout_ms: 600_000,
};

pub fn get_site_id(index: usize) -> SiteId {
    format!("site-{index:04}").parse().unwrap()
}

pub fn hash_text(text: &str) -> Hash {
    Hash::digest_bytes(text.as_bytes())
}

pub fn create_blob(content: &str) -> Blob {
    Blob { hash: hash_text(content), size_bytes: 300_000, holders: vec![1, 2] }
}

pub fn create_spec(task_text: &str, round_count: u32) -> RunSpec {
    RunSpec {
        task_text: task_text.into(),
        task_hash: hash_text(task_text),
        learner_settings: "{}".into(),
        model_signature: "2x64".into(),
        round_count,
        timing: TIMING,
        bundle: None,
    }
}

pub fn create_voters(ids: &[NodeId]) -> Command {
    let create_voter = |&id| Node { id, name: format!("replica-{id}"), address: String::new(), role: NodeRole::Voter };
    Command::SetReplicas { replicas: ids.iter().map(create_voter).collect() }
}

#[derive(Clone)]
pub struct Harness<S = MemoryStore> {
    pub store: S,
    pub now_ms: u64,
    pub check_id: &'static str,
    pub apply: fn(&mut S, Command) -> StoreResult<Response>,
}

impl Harness {
    /// Returns a ledger whose first run has round 1 open.
    pub fn with_open_round(site_count: usize) -> Self {
        let mut ledger = Self::with_sites(site_count);
        ledger.start_run("task", 100);
        ledger.open_round();
        ledger
    }

    /// Returns a ledger that the first release created, and that has not been upgraded.
    pub fn with_version_1(site_count: usize) -> Self {
        let mut store = MemoryStore::default();
        store.put_value(&[2], &encode_value(&Vec::<Node>::new())).unwrap();
        Self::with_store(store, site_count)
    }

    pub fn with_sites(site_count: usize) -> Self {
        Self::with_store(MemoryStore::default(), site_count)
    }
}

impl<S: Store> Harness<S> {
    pub fn with_store(store: S, site_count: usize) -> Self {
        let mut ledger = Self { store, now_ms: 1_800_000_000_000, check_id: CHECK_ID, apply: apply_command };
        ledger.apply_valid(create_voters(&[1, 2, 3]));
        ledger.apply_valid(Command::RegisterSites { sites: (0..site_count).map(get_site_id).collect() });
        ledger
    }

    /// Returns a harness for the further task `name` of the same ledger.
    pub fn select_task(&mut self, name: &str) -> Harness<TaskView<&mut S>> {
        Harness {
            store: TaskView { store: &mut self.store, task: TaskId::from_name(name) },
            now_ms: self.now_ms,
            check_id: self.check_id,
            apply: |view, command| apply_command(view.store, command.with_task(view.task)),
        }
    }

    pub fn apply_command(&mut self, command: Command) -> Result<Response, CommandError> {
        let prediction = match &command {
            Command::SubmitCandidate(submission) if self.get_state().active_round == Some(submission.round) => {
                Some(is_candidate_refused(&self.store, submission).unwrap())
            }
            _ => None,
        };
        let response = (self.apply)(&mut self.store, command).unwrap();
        if let (Some(is_refused), Response::Round(_) | Response::Version(_)) = (prediction, &response) {
            assert_eq!(is_refused, matches!(response, Response::Round(_)), "{response:?}");
        }
        decode_value::<Response>(&encode_value(&response)).unwrap().into_result()
    }

    #[track_caller]
    pub fn apply_valid(&mut self, command: Command) -> Response {
        self.apply_command(command).unwrap()
    }

    #[track_caller]
    pub fn apply_invalid(&mut self, command: Command) -> CommandError {
        self.apply_command(command).unwrap_err()
    }

    #[track_caller]
    pub fn assert_outdated(&mut self, command: Command) {
        let error = self.apply_invalid(command);
        assert!(matches!(error, CommandError::Outdated(_)), "{error:?}");
    }

    pub fn get_state(&self) -> LedgerState {
        self.store.get_state().unwrap()
    }

    pub fn get_last_run(&self) -> Run {
        self.store.get_run(self.get_state().last_run).unwrap().unwrap()
    }

    pub fn get_last_round(&self) -> Round {
        self.store.get_round(self.get_state().last_round).unwrap().unwrap()
    }

    /// Returns the version that merged the upload or the reason that rejected it, or `None` while it is pending.
    pub fn get_outcome(&self, site: usize, round: u64) -> Option<Result<u64, RejectionReason>> {
        let upload = self.store.get_upload(&get_site_id(site), round).unwrap().unwrap();
        upload.version.map(Ok).or(upload.reason.map(Err))
    }

    pub fn create_start(&self, spec: RunSpec) -> Command {
        let trigger = RunTrigger::Manual { request_id: format!("request-{}", self.get_state().last_run) };
        Command::StartRun { trigger, spec, finish_by_ms: None, now_ms: self.now_ms }
    }

    pub fn start_run(&mut self, task_text: &str, round_count: u32) {
        self.apply_valid(self.create_start(create_spec(task_text, round_count)));
        self.prepare_run();
    }

    /// Publishes the initial version if the planner asks for one, and records each baseline's original score.
    pub fn prepare_run(&mut self) {
        loop {
            let input = PlannerInput { now_ms: self.now_ms, activity: &Default::default() };
            let get_score = |version| match is_fleet_check(self.check_id) {
                true => FLEET_BASELINE_SCORE,
                false => self.store.get_version(version).unwrap().unwrap().manifest.score,
            };
            let check_id = self.check_id.to_owned();
            let command = match Planner::default().plan_next_action(&self.store, &input).unwrap() {
                Action::CreateInitialVersion { run } => {
                    let model = create_blob(&format!("initial model {run}"));
                    Command::PublishInitialVersion { run, model, check_id, score: INITIAL_SCORE, now_ms: self.now_ms }
                }
                Action::ScoreBaselines { run, previous, best } => {
                    let baselines = Baselines {
                        check_id,
                        previous_score: get_score(previous),
                        best_score: get_score(best),
                        ..Baselines::default()
                    };
                    Command::RecordBaselines { run, version: previous, baselines }
                }
                _ => return,
            };
            self.apply_valid(command);
        }
    }

    pub fn finish_run(&mut self, status: RunStatus) {
        self.apply_valid(Command::FinishRun {
            run: self.get_state().last_run,
            status,
            detail: None,
            now_ms: self.now_ms,
        });
    }

    pub fn create_open(&self) -> Command {
        let state = self.get_state();
        Command::OpenRound { run: state.last_run, round: state.last_round + 1, now_ms: self.now_ms }
    }

    pub fn open_round(&mut self) {
        self.apply_valid(self.create_open());
    }

    pub fn create_header(&self, site: usize, round: u64) -> UploadHeader {
        let Round { run, base_version, base_hash, .. } = self.store.get_round(round).unwrap().unwrap();
        let task_hash = self.store.get_run(run).unwrap().unwrap().task_hash;
        UploadHeader { site: get_site_id(site), round, base_version, base_hash, task_hash }
    }

    pub fn create_upload(&self, header: UploadHeader) -> Command {
        let blob = create_blob(&format!("upload {} {}", header.site, header.round));
        Command::RecordUpload { header, blob, defect: None, now_ms: self.now_ms }
    }

    #[track_caller]
    pub fn record_header(&mut self, header: UploadHeader) -> Upload {
        let Response::Upload(upload) = self.apply_valid(self.create_upload(header)) else {
            panic!("expected an upload")
        };
        upload
    }

    #[track_caller]
    pub fn record_upload(&mut self, site: usize, round: u64) -> Upload {
        self.record_header(self.create_header(site, round))
    }

    /// Records an upload from each of `sites` for the last round.
    pub fn record_uploads(&mut self, sites: impl IntoIterator<Item = usize>) {
        let round = self.get_state().last_round;
        for site in sites {
            self.record_upload(site, round);
        }
    }

    pub fn create_seal(&self) -> Command {
        Command::SealRound { round: self.get_state().last_round, now_ms: self.now_ms }
    }

    pub fn seal_round(&mut self) {
        self.apply_valid(self.create_seal());
    }

    /// Returns a candidate that uses every sealed upload.
    pub fn create_publication(&self, score: f64) -> Publication {
        let round = self.get_last_round();
        let create_entry = |receipt: Receipt| {
            let [weight, disagreement] = [0, 1].map(|index| f32::from(receipt.hash.0[index]) / 257.0);
            (receipt.site, Evidence { weight, disagreement, flagged: false })
        };
        Publication {
            round: round.round,
            parent_hash: round.base_hash,
            model: create_blob(&format!("model {} {score}", round.round)),
            merge_state: Some(create_blob(&format!("merge state {}", round.round))),
            check_id: self.check_id.into(),
            score,
            used: self.store.list_sealed_uploads().unwrap().into_iter().map(create_entry).collect(),
            rejected: Vec::new(),
            now_ms: self.now_ms,
        }
    }

    /// Returns a trained candidate that uses every sealed upload. The compared versions keep their original scores.
    pub fn create_submission(&self, score: f64) -> Submission {
        let Publication { round, parent_hash, model, merge_state, check_id, used, rejected, now_ms, .. } =
            self.create_publication(score);
        let compared = self.store.get_sealed_round().unwrap().into_iter().flat_map(|sealed| sealed.compared_versions);
        Submission {
            round,
            parent_hash,
            model,
            is_trained: true,
            merge_state,
            refusal_state: Some(create_blob(&format!("refusal state {round}"))),
            check_id,
            score: Ok(score),
            run_best_score: None,
            unpaired_previous_score: None,
            effect_signs: None,
            compared_scores: compared
                .map(|Version { manifest, .. }| ScoredVersion { version: manifest.version, score: manifest.score })
                .collect(),
            used: used.into_iter().map(|(site, evidence)| UsedUpload { site, evidence, diagnosis: None }).collect(),
            rejected,
            now_ms,
        }
    }

    /// Runs one round for each score, with site 0.
    pub fn complete_run(&mut self, scores: &[f64]) {
        self.start_run("task", scores.len() as u32);
        self.open_round();
        scores.iter().for_each(|&score| self.complete_round([0], score));
    }

    pub fn get_released_version(&self) -> Option<u64> {
        self.store.get_release().unwrap().map(|release| release.version)
    }

    #[track_caller]
    pub fn publish_version(&mut self, score: f64) {
        self.apply_valid(match self.get_state().version.ledger {
            1 => Command::Publish(self.create_publication(score)),
            _ => Command::SubmitCandidate(self.create_submission(score)),
        });
    }

    pub fn create_refusal(&self, reason: RefusalReason) -> Command {
        let Round { round, status: expected_status, .. } = self.get_last_round();
        let now_ms = self.now_ms;
        Command::RefuseRound {
            round,
            expected_status,
            reason,
            detail: None,
            candidate_score: None,
            rejected: Vec::new(),
            now_ms,
        }
    }

    /// Completes the open round with uploads from `sites`, and opens the next one if the run has one.
    pub fn complete_round(&mut self, sites: impl IntoIterator<Item = usize>, score: f64) {
        self.record_uploads(sites);
        self.seal_round();
        self.publish_version(score);
        let run = self.get_last_run();
        if run.count_closed_rounds() < run.round_count {
            self.open_round()
        } else {
            self.finish_run(RunStatus::Completed)
        }
    }

    pub fn set_site_status(&mut self, site: usize, status: SiteStatus) {
        self.apply_valid(Command::SetSiteStatus { site: get_site_id(site), status });
    }
}
