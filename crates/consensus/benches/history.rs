//! A replica with a year of history: `cargo bench -p pessimist-consensus --bench history [-- ROUND_COUNT]`.
//!
//! With `--backup=DIRECTORY` it also leaves that history as a backup, for `benchmarks/scaling/year.py`.
//!
//! Every command goes through Raft and the real ledger. Linux only, because it reads the memory from /proc.

mod support;

use std::path::PathBuf;
use std::time::Instant;
use std::{fs, io};

use futures::future::join_all;
use pessimist_consensus::{Config, Consensus, Role, download_ledger};
use pessimist_ledger::*;
use support::{create_configs, format_milliseconds, start_node};

const SITE_COUNT: usize = 120;
const ROUNDS_PER_RUN: u64 = 40;
const CHECK_ID: &str = "check";
const SCORE: f64 = 100.0;
/// The size of a default model.
const MODEL_BYTES: usize = 25_000;

struct History {
    node: Consensus,
    sites: Vec<SiteId>,
    task_hash: Hash,
    model_directory: PathBuf,
}

impl History {
    async fn commit_command(&self, command: Command) -> Response {
        self.node.propose_command(command).await.unwrap().into_result().unwrap()
    }

    fn create_blob(&self, content: &str) -> Blob {
        let holders = vec![self.node.get_status().node_id.unwrap()];
        Blob { hash: Hash::digest_bytes(content.as_bytes()), size_bytes: content.len() as u64, holders }
    }

    fn write_model(&self, round: u64) -> Blob {
        let content = format!("{round:MODEL_BYTES$}");
        let blob = self.create_blob(&content);
        fs::write(self.model_directory.join(blob.hash.to_string()), content).unwrap();
        blob
    }

    async fn commit_run(&self, run: u64) {
        let now_ms = 1_800_000_000_000 + run * 86_400_000;
        let spec = RunSpec {
            task_text: "#".repeat(2_000),
            task_hash: self.task_hash,
            learner_settings: "{}".into(),
            model_signature: "2x64".into(),
            round_count: ROUNDS_PER_RUN as u32,
            timing: RoundTiming::default(),
            bundle: None,
        };
        let trigger = RunTrigger::Manual { request_id: run.to_string() };
        self.commit_command(Command::StartRun { trigger, spec, finish_by_ms: None, now_ms }).await;
        if run == 1 {
            let (model, check_id) = (self.write_model(0), CHECK_ID.into());
            self.commit_command(Command::PublishInitialVersion { run, model, check_id, score: SCORE, now_ms }).await;
        }
        let baselines =
            Baselines { check_id: CHECK_ID.into(), previous_score: SCORE, best_score: SCORE, ..Baselines::default() };
        self.commit_command(Command::RecordBaselines { run, version: (run - 1) * ROUNDS_PER_RUN, baselines }).await;
        for round in (run - 1) * ROUNDS_PER_RUN + 1..=run * ROUNDS_PER_RUN {
            self.commit_round(run, round, now_ms).await;
        }
        self.commit_command(Command::FinishRun { run, status: RunStatus::Completed, detail: None, now_ms }).await;
    }

    async fn commit_round(&self, run: u64, round: u64, now_ms: u64) {
        let response = self.commit_command(Command::OpenRound { run, round, now_ms }).await;
        let Response::Round(Round { base_version, base_hash, .. }) = response else { panic!("{response:?}") };
        let record_upload = |site: &SiteId| {
            let header = UploadHeader { site: site.clone(), round, base_version, base_hash, task_hash: self.task_hash };
            let blob = self.create_blob(&format!("upload {site} {round}"));
            self.commit_command(Command::RecordUpload { header, blob, defect: None, now_ms })
        };
        join_all(self.sites.iter().map(record_upload)).await;
        self.commit_command(Command::SealRound { round, now_ms }).await;
        let create_evidence = || Evidence { weight: rand::random(), disagreement: rand::random(), flagged: false };
        self.commit_command(Command::Publish(Publication {
            round,
            parent_hash: base_hash,
            model: self.write_model(round),
            merge_state: Some(self.create_blob(&format!("merge state {round}"))),
            check_id: CHECK_ID.into(),
            score: SCORE,
            used: self.sites.iter().map(|site| (site.clone(), create_evidence())).collect(),
            rejected: Vec::new(),
            now_ms,
        }))
        .await;
    }
}

fn read_memory_megabytes(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() * 1024 / 1_000_000
}

async fn measure_step<T>(label: &str, step: impl Future<Output = T>) -> T {
    let start = Instant::now();
    let result = step.await;
    println!("{label}: {:.2?}, peak memory so far {} MB", start.elapsed(), read_memory_megabytes("VmHWM"));
    result
}

/// The reads of `GET /v1/status`.
async fn measure_status(node: &Consensus) -> String {
    let mut latencies = Vec::new();
    for _ in 0..1_000 {
        let start = Instant::now();
        node.wait_for_read_barrier().await.unwrap();
        node.read_ledger(|ledger| {
            let round = ledger.get_round(ledger.get_state()?.last_round)?;
            StoreResult::Ok((round, ledger.list_runs(None, 1)?, ledger.get_latest_version()?, ledger.get_release()?))
        })
        .unwrap()
        .unwrap();
        latencies.push(start.elapsed().as_secs_f64());
    }
    format_milliseconds(latencies)
}

/// Verifies the manifest chain, the hash of each upload list, and the record of each merged upload.
fn audit_ledger(ledger: &impl ReadStore) -> usize {
    let (mut parent, mut upload_count) = (None, 0);
    for number in 0..=ledger.get_state().unwrap().latest_version.unwrap() {
        let version = ledger.get_version(number).unwrap().unwrap();
        version.check_parent(parent.as_ref()).unwrap();
        for merged in version.parse_upload_list(&ledger.get_upload_list_bytes(number).unwrap().unwrap()).unwrap() {
            let upload = ledger.get_upload(&merged.site, merged.round).unwrap().unwrap();
            assert_eq!((upload.receipt.hash, upload.version), (merged.hash, Some(number)));
            upload_count += 1;
        }
        parent = Some(version);
    }
    upload_count
}

/// Restarts from a copy of the open files, which is what a killed process leaves.
async fn measure_crash_restart(node: Consensus, config: &Config) -> Consensus {
    let (state_directory, copy) = (config.data_directory.join("consensus"), config.data_directory.join("copy"));
    fs::create_dir(&copy).unwrap();
    for entry in fs::read_dir(&state_directory).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.join(entry.file_name())).unwrap();
        fs::File::open(copy.join(entry.file_name())).unwrap().sync_all().unwrap();
    }
    node.stop_node().await;
    fs::remove_dir_all(&state_directory).unwrap();
    fs::rename(copy, state_directory).unwrap();
    measure_step("restart after a crash", start_node(config)).await
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let round_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(15_000u64);
    let run_count = round_count.div_ceil(ROUNDS_PER_RUN);
    let directory = tempfile::tempdir().unwrap();
    let configs = create_configs(directory.path(), 2, 1);
    let sites: Vec<SiteId> = (0..SITE_COUNT).map(|index| format!("plant-{index:03}").parse().unwrap()).collect();
    let backup_argument = std::env::args().find_map(|argument| argument.strip_prefix("--backup=").map(PathBuf::from));
    let backup_directory = backup_argument.unwrap_or(directory.path().join("backup"));
    let model_directory = backup_directory.join("blobs/versions");
    fs::create_dir_all(&model_directory).unwrap();
    let history =
        History { model_directory, node: start_node(&configs[0]).await, sites, task_hash: Hash::digest_bytes(b"task") };
    history.commit_command(Command::RegisterSites { sites: history.sites.clone() }).await;
    for run in 1..=run_count {
        let start = Instant::now();
        history.commit_run(run).await;
        if run == 1 || run.is_multiple_of(run_count.div_ceil(5)) {
            println!(
                "{} rounds: {:.2?} per round, memory {} MB, ledger file {} MB, status {}",
                run * ROUNDS_PER_RUN,
                start.elapsed() / ROUNDS_PER_RUN as u32,
                read_memory_megabytes("VmRSS"),
                fs::metadata(configs[0].data_directory.join("consensus/ledger.redb")).unwrap().len() / 1_000_000,
                measure_status(&history.node).await,
            );
        }
    }

    let node = measure_crash_restart(history.node, &configs[0]).await;
    node.stop_node().await;
    let node = measure_step("restart after a shutdown", start_node(&configs[0])).await;
    let upload_count = measure_step("audit", async { node.read_ledger(audit_ledger).unwrap() }).await;
    assert_eq!(upload_count as u64, run_count * ROUNDS_PER_RUN * SITE_COUNT as u64);
    measure_step("export", async { node.read_ledger(|ledger| export_ledger(ledger, io::sink())).unwrap().unwrap() })
        .await;
    let backup_path = backup_directory.join("ledger.redb");
    measure_step("backup", download_ledger(&configs[0], &backup_path)).await.unwrap();

    node.admit_node(configs[1].node.clone(), Role::Voter).await.unwrap();
    let joined = measure_step("snapshot to a new replica, and its promotion", start_node(&configs[1])).await;
    assert_eq!(joined.read_ledger(audit_ledger).unwrap(), upload_count);
    join_all([node.stop_node(), joined.stop_node()]).await;
}
