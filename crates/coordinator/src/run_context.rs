//! A run's parsed task and settings, and the reference files that this node loads for it.

use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use pessimist_check::ReferenceCheck;
use pessimist_learn::{Settings, UploadLayout};
use pessimist_ledger::{Hash, Queries, RunSpec};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::RunParameters;
use pessimist_round::get_upload_layout;
use pessimist_task::{Log, Task, import_reference_log};
use tokio::sync::{Mutex, OnceCell};

use crate::error::{Error, Result};
use crate::installed_task::read_installed_task;
use crate::state::Coordinator;

pub struct RunContext {
    pub spec: RunSpec,
    pub task: Task,
    pub settings: Settings,
    pub layout: UploadLayout,
    /// The installed task, whose reference command applies if no replica has that of `task` any more.
    replacement_task: parking_lot::Mutex<Option<Task>>,
    task_directory: PathBuf,
    reference_log: OnceCell<Arc<ReferenceLog>>,
    reference_check: Mutex<Option<Arc<ReferenceCheck>>>,
}

pub struct ReferenceLog {
    pub log: Option<Log>,
    /// Nodes build the same evaluation states only if their digests are equal.
    pub digest: Hash,
}

fn parse_task(text: &str) -> Result<Task> {
    Task::parse_toml(text).map_err(|error| Error::from_invalid_input(format!("invalid task file: {error}")))
}

/// Validates an operator's parameters, and checks that this node can load the reference files that they name.
pub async fn create_run_spec(parameters: RunParameters, coordinator: &Coordinator) -> Result<RunSpec> {
    let RunParameters { task_text, learner_settings, round_count, timing } = parameters;
    let task_text = match task_text {
        Some(text) => text,
        None => coordinator.find_installed_task().await?,
    };
    let spec =
        pessimist_round::create_run_spec(task_text, learner_settings.as_deref().unwrap_or("{}"), round_count, timing)
            .map_err(Error::from_invalid_input)?;
    let context = Arc::new(RunContext::new(spec.clone(), &coordinator.config.task_directory)?);
    let load_files = async { tokio::try_join!(context.get_reference_log(), context.get_reference_check()) };
    coordinator.use_task_directory(load_files).await?;
    Ok(spec)
}

impl RunContext {
    fn new(spec: RunSpec, task_directory: &Path) -> Result<Self> {
        let task = parse_task(&spec.task_text)?;
        // Sites still read the description of a run of learner version 1, when they install its release.
        let settings = Settings::from_json(&spec.learner_settings)
            .or_else(|_| Settings::from_json(&Settings::migrate_version_1(&spec.learner_settings)?))
            .map_err(Error::from_invalid_input)?;
        Ok(Self {
            layout: get_upload_layout(&task, &settings),
            spec,
            task,
            settings,
            replacement_task: parking_lot::Mutex::default(),
            task_directory: task_directory.to_owned(),
            reference_log: OnceCell::new(),
            reference_check: Mutex::default(),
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

    /// An operator supplies the task's text, but only the node's administrator chooses what the node runs and reads.
    fn require_installed<T: PartialEq>(&self, task: &Task, key: &str, get_value: impl Fn(&Task) -> &T) -> Result<()> {
        let installed = read_installed_task(&self.task_directory).and_then(|text| parse_task(&text));
        if get_value(&installed?) == get_value(task) {
            return Ok(());
        }
        Err(Error::from_invalid_input(format!(
            "{key} differs from that in the node's own task.toml; the administrator of each node must install the task"
        )))
    }

    fn load_reference_log(&self) -> Result<ReferenceLog> {
        let is_inside =
            |path: &Path| path.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
        if self.task.reference.log.as_ref().is_some_and(|path| !is_inside(path.as_ref())) {
            self.require_installed(&self.task, "reference.log", |task| &task.reference.log)?;
        }
        let log = import_reference_log(&self.task, &self.task_directory)
            .map_err(|error| Error::from_invalid_input(format!("cannot import the reference log: {error}")))?;
        Ok(ReferenceLog { digest: log.as_ref().map_or(Hash::digest_bytes(&[]), |log| log.compute_hash().into()), log })
    }

    /// Loads the check from the files that are on the disk now.
    pub fn load_reference_check(&self) -> Result<ReferenceCheck> {
        let replacement_task = self.replacement_task.lock().clone();
        let task = replacement_task.as_ref().unwrap_or(&self.task);
        if task.reference.command.is_some() {
            self.require_installed(task, "reference.command", |task| &task.reference.command)?;
        }
        ReferenceCheck::from_task(task, &self.task_directory)
            .map_err(|error| Error::from_invalid_input(error.context("invalid reference check")))
    }

    /// Makes the next check use the reference command of `task`. Returns false if that command already applies.
    pub async fn replace_command(&self, task: Task) -> bool {
        let mut cached_check = self.reference_check.lock().await;
        let mut replacement_task = self.replacement_task.lock();
        let is_new = replacement_task.as_ref().unwrap_or(&self.task).reference.command != task.reference.command;
        if is_new {
            (*replacement_task, *cached_check) = (Some(task), None);
        }
        is_new
    }

    pub fn is_task_installed(&self) -> bool {
        let installed = read_installed_task(&self.task_directory).and_then(|text| parse_task(&text));
        installed.is_ok_and(|task| task.compute_hash() == self.task.compute_hash())
    }

    pub async fn get_reference_check(self: &Arc<Self>) -> Result<Arc<ReferenceCheck>> {
        let mut cached_check = self.reference_check.lock().await;
        if let Some(check) = cached_check.clone().filter(|check| !check.is_outdated()) {
            return Ok(check);
        }
        let (context, outdated_check) = (self.clone(), cached_check.clone());
        let create_check = move || {
            let check = outdated_check.and_then(|check| check.reload_if_outdated()).map(Ok);
            check.unwrap_or_else(|| context.load_reference_check()).map(Arc::new)
        };
        Ok(cached_check.insert(run_blocking(create_check).await?).clone())
    }
}

impl Coordinator {
    pub async fn get_run_context(&self, run: u64) -> Result<Arc<RunContext>> {
        let state = self.read_ledger(|ledger| ledger.get_state())?;
        let load_context = async {
            let spec = self.read_ledger(|ledger| ledger.get_run_spec(run))?;
            let spec = spec.ok_or_else(|| Error::from_missing_item(format!("run {run}")))?;
            RunContext::new(spec, &self.config.task_directory).map(Arc::new)
        };
        let contexts = if state.active_run == Some(run) { &self.active_run_contexts } else { &self.run_contexts };
        contexts.get_or_load((state.epoch, run), load_context).await
    }
}
