//! A run's parsed task and settings, and the reference log and check that this node loads from its bundle.

use std::sync::Arc;

use pessimist_learn::Settings;
use pessimist_ledger::RunSpec;
use pessimist_protocol::wire::ErrorCode;
use pessimist_reference_check::{ReferenceCheck, Sandbox, TaskBundle};
use pessimist_round::UploadLayout;
use pessimist_task::{Log, Task};
use pessimist_types::Hash;

use crate::error::{Error, Result};

/// What a node needs from a run to build its evaluation states.
pub type RunInputs = (Arc<RunContext>, Arc<Reference>);

pub struct RunContext {
    pub spec: RunSpec,
    pub task: Task,
    pub settings: Settings,
    pub layout: UploadLayout,
}

pub struct Reference {
    pub log: Option<Log>,
    /// Nodes build the same evaluation states only if their digests are equal.
    pub digest: Hash,
    pub check: ReferenceCheck,
}

impl RunContext {
    pub fn new(spec: RunSpec) -> Result<Self> {
        let task = Task::parse_toml(&spec.task_text)
            .map_err(|error| Error::from_invalid_input(format!("invalid task file: {error}")))?;
        // Sites still read the description of a run of learner version 1, when they install its release.
        let settings = Settings::from_json(&spec.learner_settings)
            .or_else(|_| Settings::from_json(&Settings::migrate_version_1(&spec.learner_settings)?))
            .map_err(Error::from_invalid_input)?;
        Ok(Self { layout: UploadLayout::new(&task, &settings), spec, task, settings })
    }

    pub fn get_max_upload_bytes(&self) -> u64 {
        self.layout.get_max_byte_count() as u64
    }
}

impl Reference {
    /// Blocks while it imports the log.
    pub fn from_bundle(bundle: Arc<TaskBundle>, sandbox: Sandbox) -> Result<Self> {
        if bundle.get_task().reference.command.is_some() && !Sandbox::has_own_mounts() {
            tracing::warn!("without user namespaces, the reference command can change file modes and empty /dev/shm");
        }
        let mut log = None;
        if bundle.get_task().reference.log.is_some() {
            let directory = sandbox.copy_bundle(&bundle).map_err(|error| {
                Error::new(ErrorCode::Unavailable, format!("cannot write the reference log: {error:#}"))
            })?;
            log = bundle.import_log(&directory.get_task_path()).map_err(Error::from_invalid_input)?;
        }
        let check = ReferenceCheck::from_bundle(bundle, sandbox)
            .map_err(|error| Error::from_invalid_input(error.context("invalid reference check")))?;
        let digest = log.as_ref().map_or(Hash::digest_bytes(&[]), |log| log.compute_hash().into());
        Ok(Self { log, digest, check })
    }
}
