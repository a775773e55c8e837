//! The files that an experiment writes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pessimist_ledger::export_ledger;
use pessimist_site_store::SHARED_POLICY_FILE;

use crate::cluster::{Cluster, RunOutcome};

#[derive(clap::Args)]
pub(crate) struct OutputFiles {
    /// Write the shared policy, without a context, to this ONNX file
    #[arg(long, value_name = "FILE")]
    policy_output: Option<PathBuf>,
    /// Write the version that holds the shared policy to this safetensors file
    #[arg(long, value_name = "FILE")]
    model_output: Option<PathBuf>,
    /// Write each site's adaptation of the shared policy, without any safeguard, to <site_id>.onnx in this directory
    #[arg(long, value_name = "DIRECTORY")]
    proposal_output: Option<PathBuf>,
    /// Write policy.onnx, ledger.json, and policy.onnx and shared.onnx in sites/<site_id>, into this empty or absent directory
    #[arg(long = "output", value_name = "OUT")]
    output_directory: Option<PathBuf>,
}

impl OutputFiles {
    /// Refuses a directory in which policies of an earlier run would be overwritten, or remain among the new ones.
    pub fn validate_paths(&self) -> Result<()> {
        let Some(directory) = &self.output_directory else { return Ok(()) };
        let mut entries = (fs::create_dir_all(directory).and_then(|()| fs::read_dir(directory)))
            .with_context(|| format!("cannot create {}", directory.display()))?;
        ensure!(
            entries.next().is_none(),
            "{} is not empty; delete it or choose another directory",
            directory.display()
        );
        Ok(())
    }

    pub fn write_outcome(&self, cluster: &Cluster, outcome: &RunOutcome) -> Result<()> {
        let shared_policy = outcome.shared.policy.to_onnx();
        self.policy_output.iter().try_for_each(|path| write_file(path, &shared_policy))?;
        self.model_output.iter().try_for_each(|path| write_file(path, &outcome.model_bytes))?;
        if let Some(directory) = &self.proposal_output {
            for site in &outcome.sites {
                write_file(&directory.join(format!("{}.onnx", site.id)), &site.scaled_policy.to_onnx())?;
            }
        }
        let Some(directory) = &self.output_directory else { return Ok(()) };
        write_file(&directory.join("policy.onnx"), &shared_policy)?;
        for site in &outcome.sites {
            if let Some(policy) = &site.policy {
                write_file(&directory.join("sites").join(&site.id).join("policy.onnx"), &policy.to_onnx())?;
            }
        }
        for (site_id, policy) in &outcome.shared.site_policies {
            write_file(&directory.join("sites").join(site_id).join(SHARED_POLICY_FILE), &policy.to_onnx())?;
        }
        let mut ledger = Vec::new();
        export_ledger(&cluster.store, &mut ledger)?;
        write_file(&directory.join("ledger.json"), &ledger)
    }
}

fn write_file(path: &Path, bytes: &[u8]) -> Result<()> {
    (path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(path, bytes)))
        .with_context(|| format!("cannot write {}", path.display()))
}
