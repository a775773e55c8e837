//! The files that `local` leaves in OUT.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use pessimist_ledger::{Manifest, Round, RunStatus};
use pessimist_nn::Policy;
use pessimist_plant::{Evaluation, Evaluator, Fleet, ReferenceSimulator};
use pessimist_protocol::Client;
use pessimist_protocol::files::{PUBLIC_MODE, write_atomically};
use pessimist_report::{Benchmarks, Night, format_score, format_variant, render_report};

use super::task_directory::TaskDirectory;
use crate::output::print_text;

/// Everything that the files need from the cluster.
pub struct Outputs {
    night: Night,
    ledger: Vec<u8>,
    released_policy: Option<Vec<u8>>,
    upload_bytes_max: u64,
}

impl Outputs {
    /// `run_number` is this night's run. If it has not started, no earlier run is reported as this night's.
    pub async fn fetch_from_cluster(client: &Client, run_number: Option<u64>) -> Result<Self> {
        let (mut night, ledger) = (Night::fetch_from_cluster(client).await?, client.export_ledger().await?);
        if night.status.run.take_if(|run| Some(run.run) != run_number).is_some() {
            night.rounds.clear();
        }
        let released_policy = match night.status.release {
            Some(release) => Some(client.download_onnx(release.version).await?),
            None => None,
        };
        let mut upload_bytes_max = 0;
        for rounds in night.rounds.chunks(8) {
            let uploads = try_join_all(rounds.iter().map(|round| client.list_round_uploads(round.round))).await?;
            let sizes = uploads.iter().flatten().map(|upload| upload.receipt.size_bytes);
            upload_bytes_max = sizes.fold(upload_bytes_max, u64::max);
        }
        Ok(Self { night, ledger, released_policy, upload_bytes_max })
    }

    /// Also prints the policy's held-out result, if the task directory is a generated fleet.
    pub fn write_files(
        &self,
        task_directory: &TaskDirectory,
        output_directory: &Path,
        wall_time: Duration,
    ) -> Result<()> {
        let write_file = |name: &str, contents: &[u8]| {
            let path = output_directory.join(name);
            write_atomically(&path, contents, PUBLIC_MODE).with_context(|| format!("cannot write {}", path.display()))
        };
        write_file("ledger.json", &self.ledger)?;
        write_file("summary.json", &serde_json::to_vec_pretty(&self.create_summary(wall_time))?)?;
        let mut benchmarks = None;
        if let (Some(policy), Some(version)) = (&self.released_policy, &self.night.released_version) {
            write_file("policy.onnx", policy)?;
            if Fleet::is_generated(&task_directory.path) {
                // After a change of the task, the last release can belong to the old one.
                match evaluate_policy(&task_directory.path, policy) {
                    Ok((evaluation, fleet_benchmarks)) => {
                        print_text(&evaluation.to_string())?;
                        benchmarks = Some(fleet_benchmarks);
                    }
                    Err(error) => eprintln!("warning: cannot evaluate the released policy: {error:#}"),
                }
            }
            let Manifest { version, run, score, .. } = version.manifest;
            let (path, score) = (output_directory.join("policy.onnx"), format_score(score));
            print_text(&format!(
                "Policy: {} (version {version} from run {run}, reference score {score})",
                path.display()
            ))?;
        }
        let report = render_report(&task_directory.task.name, &self.night, benchmarks.as_ref());
        write_file("report.html", report.as_bytes())?;
        print_text(&format!("Report: {}", output_directory.join("report.html").display()))
    }

    fn create_summary(&self, wall_time: Duration) -> serde_json::Value {
        let status = &self.night.status;
        let get_seconds = |round: &Round| Some(round.closed_at_ms?.saturating_sub(round.opened_at_ms) as f64 / 1000.0);
        serde_json::json!({
            "final_version": status.state.latest_version,
            "released_version": status.release.map(|release| release.version),
            "status": status.run.as_ref().map(|run| run.status),
            "wall_seconds": wall_time.as_secs_f64(),
            "round_seconds": self.night.rounds.iter().filter_map(get_seconds).collect::<Vec<_>>(),
            "rounds_refused": status.run.as_ref().map_or(0, |run| run.refused_count),
            "upload_bytes_max": self.upload_bytes_max,
        })
    }

    /// Fails unless the run completed and a policy has been released, now or in an earlier night.
    pub fn check_outcome(&self) -> Result<()> {
        let run = self.night.status.run.as_ref().context("the ledger has no run")?;
        let append_detail = |text: String, detail: &Option<String>| match detail {
            Some(detail) => format!("{text}: {detail}"),
            None => text,
        };
        if run.status != RunStatus::Completed {
            bail!(append_detail(format!("the run ended as {}", format_variant(run.status)), &run.detail));
        }
        if let (None, Some(round)) = (&self.released_policy, self.night.rounds.last()) {
            let text =
                format!("no policy was released; the last round was refused as {}", format_variant(round.reason));
            bail!(append_detail(text, &round.detail));
        }
        Ok(())
    }
}

fn evaluate_policy(fleet_directory: &Path, onnx: &[u8]) -> Result<(Evaluation, Benchmarks)> {
    let fleet = Fleet::load_directory(fleet_directory)?;
    let evaluator = Evaluator::new(&fleet);
    let evaluation = evaluator.evaluate_policy(&Policy::from_onnx(onnx)?)?;
    let best_operator = &evaluator.get_best_site().operator;
    let benchmarks = Benchmarks {
        best_plant_reference_score: ReferenceSimulator::new(fleet.settings.form).score_operator(best_operator),
        held_out_scores: vec![
            ("Each plant's own operator", evaluation.own_operators),
            ("The best plant's operator", evaluation.best_logging_policy),
            ("The released policy", evaluation.score),
            ("Ceiling: a controller optimised on the simulator", evaluation.ceiling),
        ],
    };
    Ok((evaluation, benchmarks))
}
