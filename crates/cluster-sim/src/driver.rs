//! Elections, and the round driver around the real planner. Merges and checks are drawn at random.

use std::collections::BTreeMap;
use std::rc::Rc;

use pessimist_ledger::{
    Action, Baselines, Blob, Command, Evidence, Planner, PlannerInput, Queries, RefusalReason, Response, RoundStatus,
    ScoredVersion, SealedRound, Submission, UsedUpload, Version, apply_command, is_fleet_check,
};
use pessimist_types::{Hash, Receipt, RejectionReason};

use crate::history::ModelOrigin;
use crate::scheduler::Task;
use crate::world::{PlantedBug, World};

/// Elects a leader whenever there is none and a majority is reachable.
///
/// A deposed driver keeps running until its replica crashes, or for a while after its replica has reconnected.
pub async fn elect_leaders(world: Rc<World>) {
    let mut drivers: Vec<(usize, Task)> = Vec::new();
    loop {
        let leader = {
            let mut cluster = world.cluster.borrow_mut();
            let current_index = drivers.len().checked_sub(1).filter(|_| cluster.has_leader());
            let mut indices = 0..;
            drivers.retain(|(replica, _)| {
                let replica = &cluster.replicas[*replica];
                indices.next() == current_index
                    || (!replica.is_crashed && (replica.is_isolated || world.draw_index(3) > 0))
            });
            let candidates = cluster.list_reachable();
            if !cluster.has_leader() {
                cluster.leader = (candidates.len() >= cluster.count_majority())
                    .then(|| candidates[world.draw_index(candidates.len())]);
                cluster.activity.clear();
                cluster.uncommitted_version = None;
                cluster.leader
            } else {
                None
            }
        };
        if let Some(replica) = leader {
            let driver = Driver { world: world.clone(), replica };
            drivers.push((replica, world.scheduler.spawn_task(driver.execute_actions())));
        }
        world.scheduler.sleep_for(world.draw_number(600..=1000)).await;
    }
}

struct Driver {
    world: Rc<World>,
    replica: usize,
}

impl Driver {
    async fn execute_actions(self) {
        let (world, mut planner) = (&self.world, Planner::default());
        let mut is_first_action = true;
        loop {
            if world.cluster.borrow().leader == Some(self.replica) {
                world.cluster.borrow_mut().pass_read_barrier(self.replica);
            }
            let now_ms = world.get_wall_clock_ms(self.replica);
            let action = world.read_ledger(self.replica, |store| {
                let input = PlannerInput { now_ms, activity: &world.cluster.borrow().activity };
                planner.plan_next_action(store, &input)
            });
            let command = match action {
                Action::Wait { until_ms } => {
                    let timeout_ms = until_ms.map_or(1000, |until_ms| until_ms.saturating_sub(now_ms).min(1000));
                    world.ledger_changed.wait_with_timeout(&world.scheduler, timeout_ms).await;
                    self.create_invalid_command(now_ms)
                }
                Action::Propose(command) => Some(command),
                Action::CreateInitialVersion { run } => Some(self.create_initial_version(run, now_ms)),
                Action::ScoreBaselines { run, previous, best } => {
                    let [previous_score, best_score] = [previous, best].map(|version| self.score_version(version));
                    let baselines = Baselines {
                        check_id: world.check_id.into(),
                        previous_score,
                        best_score,
                        ..Baselines::default()
                    };
                    Some(Command::RecordBaselines { run, version: previous, baselines })
                }
                Action::Merge { .. } if is_first_action && world.has_bug(PlantedBug::AbandonedMerge) => return,
                Action::Merge { .. } => self.merge_round().await,
            };
            is_first_action = false;
            if let Some(command) = command
                && matches!(world.propose_command(self.replica, command).await, None | Some(Response::Error(_)))
            {
                world.scheduler.sleep_for(100).await;
            }
        }
    }

    /// Sometimes returns what a faulty driver might send in an open round. The ledger must refuse it or survive it.
    fn create_invalid_command(&self, now_ms: u64) -> Option<Command> {
        let state = self.world.draw_fault().then(|| self.world.read_ledger(self.replica, Queries::get_state))?;
        let (run, round) = state.active_run.zip(state.active_round)?;
        Some(match self.world.draw_index(3) {
            0 => Command::SealRound { round, now_ms },
            1 => Command::OpenRound { run, round: round + 1, now_ms },
            _ => self.create_initial_version(run, now_ms),
        })
    }

    fn create_initial_version(&self, run: u64, now_ms: u64) -> Command {
        let score = self.world.draw_real(-200.0..=200.0);
        let model = self.store_model(ModelOrigin { score, ..ModelOrigin::default() });
        Command::PublishInitialVersion { run, model, check_id: self.world.check_id.into(), score, now_ms }
    }

    fn store_model(&self, origin: ModelOrigin) -> Blob {
        let hash = self.world.draw_hash();
        self.world.history.borrow_mut().models.insert(hash, origin);
        self.world.store_blob(self.replica, hash, None)
    }

    fn score_version(&self, version: u64) -> f64 {
        let version =
            self.world.read_ledger(self.replica, |store| store.get_version(version)).expect("the planner named it");
        self.world.history.borrow().models[&version.manifest.model_hash].score
    }

    /// Returns `None` while the only copies of an upload are unreachable.
    async fn merge_round(&self) -> Option<Command> {
        let world = &self.world;
        let SealedRound { round, receipts, compared_versions, .. } =
            world.read_ledger(self.replica, Queries::get_sealed_round).expect("the planner named it");
        let parent_score = self.score_version(round.base_version);
        // As in the learner, the first merge of a policy only calibrates it.
        let is_trained = round.base_version > world.read_ledger(self.replica, Queries::get_state).first_policy_version;
        world.scheduler.sleep_for(world.merge_ms).await;
        let (mut used, lost): (Vec<Receipt>, Vec<Receipt>) =
            receipts.into_iter().partition(|receipt| world.cluster.borrow().is_blob_available(receipt.hash));
        if lost.iter().any(|receipt| !world.cluster.borrow().list_holders(receipt.hash).is_empty()) {
            return None;
        }
        let mut rejected =
            BTreeMap::from_iter(lost.into_iter().map(|receipt| (receipt.site, RejectionReason::BytesLost.into())));
        while world.draw_fault()
            && let Some(receipt) = used.pop()
        {
            rejected.insert(receipt.site, RejectionReason::NonFinite.into());
        }

        // With faults, candidates fall on both sides of the gate, and a faulty driver submits them all.
        let lowest_gain = if world.fault_rate.get() > 0.0 { -0.03 } else { 0.0 };
        let true_score = parent_score + parent_score.abs() * world.draw_real(lowest_gain..=0.03);
        let score = if world.has_bug(PlantedBug::WrongScore) { parent_score } else { true_score };
        // Each set of uploads scales the fleet's scores by its own factor. A power of two keeps their ratios exact.
        let exponent = used.iter().map(|receipt| i32::from(receipt.hash.0[0])).sum::<i32>() % 3 - 1;
        let scale = if is_fleet_check(world.check_id) { 2_f64.powi(exponent) } else { 1.0 };
        let score_again = |Version { manifest, .. }: &Version| {
            let score = scale * world.history.borrow().models[&manifest.model_hash].score;
            let is_outdated = world.has_bug(PlantedBug::OutdatedFleetScores);
            ScoredVersion { version: manifest.version, score: if is_outdated { manifest.score } else { score } }
        };
        let is_faulty = lowest_gain < 0.0 && world.draw_index(4) == 0;
        let (rejected, now_ms) = (Vec::from_iter(rejected), world.get_wall_clock_ms(self.replica));
        if used.len() < round.quorum_size as usize && !is_faulty {
            return Some(Command::RefuseRound {
                round: round.round,
                expected_status: RoundStatus::Sealed,
                reason: RefusalReason::NoQuorum,
                detail: None,
                candidate_score: None,
                rejected,
                now_ms,
            });
        }

        let skipped_count = usize::from(world.has_bug(PlantedBug::UnmergedUpload));
        let uploads = used.iter().skip(skipped_count).map(|receipt| receipt.hash).collect();
        let use_upload =
            |receipt: Receipt| UsedUpload { site: receipt.site, evidence: Evidence::default(), diagnosis: None };
        let command = Command::SubmitCandidate(Submission {
            round: round.round,
            parent_hash: round.base_hash,
            model: self.store_model(ModelOrigin { score: true_score, is_trained, uploads }),
            is_trained: is_trained || world.has_bug(PlantedBug::UntrainedRelease),
            merge_state: None,
            refusal_state: None,
            check_id: world.check_id.into(),
            score: Ok(scale * score),
            run_best_score: None,
            unpaired_previous_score: None,
            effect_signs: None,
            compared_scores: compared_versions.iter().map(score_again).collect(),
            used: used.into_iter().map(use_upload).collect(),
            rejected,
            now_ms,
        });
        if world.has_bug(PlantedBug::EarlyAnnouncement) {
            let version = self.predict_version(&command);
            world.cluster.borrow_mut().uncommitted_version = version;
        }
        Some(command)
    }

    fn predict_version(&self, command: &Command) -> Option<(u64, Hash)> {
        match self.world.read_ledger(self.replica, |store| apply_command(&mut store.clone(), command.clone())) {
            Response::Version(version) => Some((version.manifest.version, version.hash)),
            _ => None,
        }
    }
}
