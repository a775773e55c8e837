//! Upgrades. All nodes run one build, whose first leader raises the cluster's version before any request is served.

use pessimist_learn::{LEARNER_VERSION, Settings};
use pessimist_ledger::{
    ClusterVersion, Command, DecisionQueries, FORMAT_VERSION, LedgerState, LostDecision, Queries, ReadStore,
    RecoveryCommand, RunSpec, StoreResult, SynchronizationStep, read_page,
};
use pessimist_protocol::pki::PrecedingDecision;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::ErrorCode;
use pessimist_round::create_run_spec;

use super::Driver;
use crate::error::{Error, Result};
use crate::state::Coordinator;

impl Coordinator {
    pub const SUPPORTED_VERSION: ClusterVersion =
        ClusterVersion { ledger: FORMAT_VERSION, learner: Some(LEARNER_VERSION) };

    /// Fails until the cluster has this build's version, and has checked its ledger against a new authority.
    pub fn require_own_version(&self) -> Result<()> {
        let state @ LedgerState { version, .. } = self.read_ledger(|ledger| ledger.get_state())?;
        if version.ledger == FORMAT_VERSION
            && version.learner.is_none_or(|learner| learner == LEARNER_VERSION)
            && !self.is_generation_new(&state)
        {
            return Ok(());
        }
        Err(Error::new(ErrorCode::Unavailable, "the leader has not upgraded the ledger yet"))
    }

    fn is_generation_new(&self, state: &LedgerState) -> bool {
        self.credentials.get_generation() > state.chain.generation
            && state.restore.is_none()
            && state.lost_decision.is_none()
    }

    /// Records the authority's generation, unless a rotation since the ledger's has followed a decision that it lacks.
    fn create_generation_command(&self, ledger: &impl ReadStore) -> StoreResult<RecoveryCommand> {
        let recorded = ledger.get_state()?.chain.generation;
        for (generation, PrecedingDecision { index, hash }) in self.credentials.list_preceding_decisions() {
            if generation > recorded && !ledger.has_decision(index, hash)? {
                return Ok(RecoveryCommand::RecordLostDecision(LostDecision {
                    site: None,
                    generation: recorded,
                    index,
                }));
            }
        }
        Ok(RecoveryCommand::RecordGeneration(self.credentials.get_generation()))
    }
}

impl Driver {
    /// Succeeds once the ledger has this build's version and, outside a recovery, the generation of its authority.
    pub(super) async fn upgrade_ledger(&self) -> Result<()> {
        let coordinator = &self.coordinator;
        let previous = coordinator.read_ledger(|ledger| ledger.get_state())?.version;
        if previous != Coordinator::SUPPORTED_VERSION {
            if previous.ledger < FORMAT_VERSION {
                self.synchronize_replicas(previous).await?;
            }
            let schedule = coordinator.read_ledger(|ledger| ledger.get_schedule())?;
            // A schedule that this build refuses stays as it is, and each of its runs fails with the cause.
            let schedule_spec = schedule.and_then(|schedule| {
                let spec = migrate_spec(schedule.spec, previous);
                spec.inspect_err(|error| tracing::error!(error = format!("{error:#}"), "cannot upgrade the schedule"))
                    .ok()
            });
            let version = Coordinator::SUPPORTED_VERSION;
            self.commit_command(Command::Upgrade { previous, version, schedule_spec, now_ms: get_now_ms() }).await?;
            tracing::info!(ledger = version.ledger, learner = version.learner, "the cluster's version is set");
        }
        if coordinator.is_generation_new(&coordinator.read_ledger(|ledger| ledger.get_state())?) {
            let command = coordinator.read_ledger(|ledger| coordinator.create_generation_command(ledger))?;
            self.commit_command(Command::Recovery(command)).await?;
        }
        Ok(())
    }

    /// Gives every replica this node's rows. The ledger refuses the next step if they change meanwhile.
    async fn synchronize_replicas(&self, version: ClusterVersion) -> Result<()> {
        let attempt_id = rand::random();
        let commit_step = |step| self.commit_command(Command::Synchronize { version, attempt_id, step });
        commit_step(SynchronizationStep::Begin).await?;
        let mut start = Vec::new();
        while let Some((rows, end)) = self.coordinator.read_ledger(|ledger| read_page(ledger, &start))? {
            let start = std::mem::replace(&mut start, end.clone());
            commit_step(SynchronizationStep::Page { start, end, rows }).await?;
        }
        commit_step(SynchronizationStep::Finish).await
    }
}

fn migrate_spec(spec: RunSpec, previous: ClusterVersion) -> anyhow::Result<RunSpec> {
    // Version 1 stored every setting, defaults included.
    let overrides = if previous.learner == Some(1) {
        Settings::migrate_version_1(&spec.learner_settings)?
    } else {
        spec.learner_settings
    };
    create_run_spec(spec.task_text, &overrides, spec.round_count, spec.timing)
}
