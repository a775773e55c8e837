//! A run's parsed task and settings, and the reference files that this node loads for it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use pessimist_check::ReferenceCheck;
use pessimist_learn::{Settings, UploadLayout, get_upload_layout};
use pessimist_ledger::{Hash, Queries, RunSpec};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::RunParameters;
use pessimist_task::{Log, Task, import_reference_log, read_text_file};
use tokio::sync::OnceCell;

use crate::error::{Error, Result};
use crate::state::Coordinator;

pub struct RunContext {
    pub spec: RunSpec,
    pub task: Task,
    pub settings: Settings,
    pub layout: UploadLayout,
    task_directory: PathBuf,
    reference_log: OnceCell<Arc<ReferenceLog>>,
    reference_check: OnceCell<Arc<ReferenceCheck>>,
}

pub struct ReferenceLog {
    pub log: Option<Log>,
    /// Nodes build the same probes only if their digests are equal.
    pub digest: Hash,
}

fn parse_task(text: &str) -> Result<Task> {
    Task::parse_toml(text).map_err(|error| Error::from_invalid_input(format!("invalid task file: {error}")))
}

fn parse_settings(json: &str) -> Result<Settings> {
    Settings::from_json(json).map_err(Error::from_invalid_input)
}

/// Validates an operator's parameters, and checks that this node can load the reference files that they name.
pub async fn create_run_spec(parameters: RunParameters, task_directory: &Path) -> Result<RunSpec> {
    let task_text = match parameters.task_text {
        Some(text) => text,
        None => {
            let path = task_directory.join("task.toml");
            let text = read_text_file(&path);
            text.map_err(|error| Error::from_invalid_input(format!("cannot read {}: {error}", path.display())))?
        }
    };
    let settings = parse_settings(parameters.learner_settings.as_deref().unwrap_or("{}"))?;
    let spec = RunSpec {
        task_hash: parse_task(&task_text)?.compute_hash().parse().expect("a task hash is a BLAKE3 hash"),
        task_text,
        // With the defaults written out, an upgrade during the run cannot change them.
        learner_settings: serde_json::to_string(&settings).expect("settings serialize"),
        model_signature: format!("policy{:?}", settings.policy_widths),
        round_count: parameters.round_count,
        timing: parameters.timing,
    };
    spec.validate_fields()?;
    let context = Arc::new(RunContext::new(spec.clone(), task_directory)?);
    tokio::try_join!(context.get_reference_log(), context.get_reference_check())?;
    Ok(spec)
}

impl RunContext {
    fn new(spec: RunSpec, task_directory: &Path) -> Result<Self> {
        let (task, settings) = (parse_task(&spec.task_text)?, parse_settings(&spec.learner_settings)?);
        Ok(Self {
            layout: get_upload_layout(&task, &settings),
            spec,
            task,
            settings,
            task_directory: task_directory.to_owned(),
            reference_log: OnceCell::new(),
            reference_check: OnceCell::new(),
        })
    }

    pub fn get_max_upload_bytes(&self) -> u64 {
        self.layout.get_max_byte_count() as u64
    }

    pub async fn get_reference_log(self: &Arc<Self>) -> Result<Arc<ReferenceLog>> {
        let context = self.clone();
        let load_log = || run_blocking(move || context.load_reference_log().map(Arc::new));
        self.reference_log.get_or_try_init(load_log).await.cloned()
    }

    fn load_reference_log(&self) -> Result<ReferenceLog> {
        let log = import_reference_log(&self.task, &self.task_directory)
            .map_err(|error| Error::from_invalid_input(format!("cannot import the reference log: {error}")))?;
        Ok(ReferenceLog { digest: log.as_ref().map_or(Hash::digest_bytes(&[]), |log| log.compute_hash().into()), log })
    }

    pub async fn get_reference_check(self: &Arc<Self>) -> Result<Arc<ReferenceCheck>> {
        let context = self.clone();
        let create_check = move || {
            let check = ReferenceCheck::from_task(&context.task, &context.task_directory);
            check.map(Arc::new).map_err(|error| Error::from_invalid_input(error.context("invalid reference check")))
        };
        self.reference_check.get_or_try_init(|| run_blocking(create_check)).await.cloned()
    }
}

impl Coordinator {
    pub async fn get_run_context(&self, run: u64) -> Result<Arc<RunContext>> {
        let epoch = self.read_ledger(|ledger| ledger.get_state())?.epoch;
        let load_context = async {
            let spec = self.read_ledger(|ledger| ledger.get_run_spec(run))?;
            let spec = spec.ok_or_else(|| Error::from_missing_item(format!("run {run}")))?;
            RunContext::new(spec, &self.config.task_directory).map(Arc::new)
        };
        self.run_contexts.get_or_load((epoch, run), load_context).await
    }
}
