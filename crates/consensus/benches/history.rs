//! Writes a year of history as a backup, for `benchmarks/scaling/year.py`:
//! `cargo bench -p pessimist-consensus --bench history -- DIRECTORY [ROUND_COUNT SITE_COUNT FULL_ROUND_COUNT]`.
//!
//! Every command goes through Raft and the real ledger. All sites take part only in the last `FULL_ROUND_COUNT`
//! rounds, and `EARLY_SITE_COUNT` before. A round that has moved to its file takes the same rows with any number of
//! sites, so the ledger is that of a full year, but most history files are smaller.
//!
//! Linux only, because it reads the memory from /proc.

mod support;

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use futures::future::join_all;
use pessimist_consensus::{Consensus, download_ledger};
use pessimist_ledger::*;
use pessimist_types::{Hash, SiteId};
use support::{create_configs, format_milliseconds, start_node};

const EARLY_SITE_COUNT: usize = 8;
/// The default of `storage.recent_round_count`.
const RECENT_ROUND_COUNT: usize = 50;
const BATCH_SIZE: usize = 250;
/// One site in this many misses each round.
const ABSENCE_PERIOD: usize = 20;
const ROUNDS_PER_RUN: u64 = 40;
const CHECK_ID: &str = "check";
const SCORE: f64 = 100.0;
/// The size of a default model.
const MODEL_BYTES: usize = 25_000;

struct History {
    node: Consensus,
    sites: Vec<SiteId>,
    task_hash: Hash,
    blob_directory: PathBuf,
    /// The time to write and to commit each history file of the current run, and the size of the last.
    move_seconds: Vec<f64>,
    file_bytes: usize,
}

impl History {
    async fn commit_command(&self, command: Command) -> Response {
        self.node.propose_command(command).await.unwrap().into_result().unwrap()
    }

    fn create_blob(&self, content: &[u8]) -> Blob {
        let holders = vec![self.node.get_status().node_id.unwrap()];
        Blob { hash: Hash::digest_bytes(content), size_bytes: content.len() as u64, holders }
    }

    fn write_blob(&self, content: &[u8]) -> Blob {
        let blob = self.create_blob(content);
        fs::write(self.blob_directory.join(blob.hash.to_string()), content).unwrap();
        blob
    }

    fn write_model(&self, round: u64) -> Blob {
        self.write_blob(format!("{round:MODEL_BYTES$}").as_bytes())
    }

    /// The names are those of the load generator.
    async fn register_sites(&mut self, site_count: usize) {
        let names = (self.sites.len()..site_count).map(|index| format!("site-{index:06}").parse().unwrap());
        for sites in Vec::from_iter(names).chunks(1000) {
            self.commit_command(Command::RegisterSites { sites: sites.to_vec() }).await;
            self.sites.extend_from_slice(sites);
        }
    }

    async fn move_old_round(&mut self) {
        let start = Instant::now();
        let file = self.node.read_ledger(|ledger| {
            ledger.create_history_file(&ledger.find_round_to_move(RECENT_ROUND_COUNT).unwrap()?).unwrap()
        });
        if let Some((file, bytes)) = file.unwrap() {
            self.commit_command(Command::MoveRound { file, blob: self.write_blob(&bytes) }).await;
            self.move_seconds.push(start.elapsed().as_secs_f64());
            self.file_bytes = bytes.len();
        }
    }

    async fn commit_run(&mut self, run: u64) {
        let now_ms = 1_700_000_000_000 + run * 86_400_000;
        let spec = RunSpec {
            // The models are placeholders. A run of the buildings has other columns, and so does not score them.
            task_text: include_str!("../../../examples/district-heating/task.toml").into(),
            task_hash: self.task_hash,
            learner_settings: "{}".into(),
            model_signature: "2x64".into(),
            round_count: ROUNDS_PER_RUN as u32,
            timing: RoundTiming::default(),
            bundle: None,
        };
        let trigger = RunTrigger::Manual { request_id: format!("night-{run}") };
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
            self.move_old_round().await;
        }
        self.commit_command(Command::FinishRun { run, status: RunStatus::Completed, detail: None, now_ms }).await;
    }

    async fn commit_round(&self, run: u64, round: u64, now_ms: u64) {
        let response = self.commit_command(Command::OpenRound { run, round, now_ms }).await;
        let Response::Round(Round { base_version, base_hash, .. }) = response else { panic!("{response:?}") };
        let is_present = |(index, _): &(usize, _)| !(index + round as usize).is_multiple_of(ABSENCE_PERIOD);
        let sites: Vec<&SiteId> = self.sites.iter().enumerate().filter(is_present).map(|(_, site)| site).collect();
        let create_upload = |&site: &&SiteId| ReceivedUpload {
            header: UploadHeader { site: site.clone(), round, base_version, base_hash, task_hash: self.task_hash },
            blob: self.create_blob(format!("upload {site} {round}").as_bytes()),
            defect: None,
            is_absent_from_file: false,
        };
        let record_batch = |(index, batch): (usize, &[&SiteId])| {
            let uploads = batch.iter().map(create_upload).collect();
            self.commit_command(Command::RecordUploads { uploads, now_ms: now_ms + index as u64 })
        };
        join_all(sites.chunks(BATCH_SIZE).enumerate().map(record_batch)).await;
        self.commit_command(Command::SealRound { round, now_ms }).await;
        let create_evidence = || Evidence { weight: rand::random(), disagreement: rand::random(), flagged: false };
        self.commit_command(Command::Publish(Publication {
            round,
            parent_hash: base_hash,
            model: self.write_model(round),
            merge_state: None,
            check_id: CHECK_ID.into(),
            score: SCORE,
            used: sites.iter().map(|&site| (site.clone(), create_evidence())).collect(),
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

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let backup_directory = PathBuf::from(arguments.first().expect("the first argument is the backup's directory"));
    let parse_argument = |index: usize, default| arguments.get(index).map_or(default, |text| text.parse().unwrap());
    let (round_count, site_count) = (parse_argument(1, 14_600u64), parse_argument(2, 15_000) as usize);
    let [run_count, full_run_count] = [round_count, parse_argument(3, 160)].map(|count| count.div_ceil(ROUNDS_PER_RUN));
    let directory = tempfile::tempdir().unwrap();
    let config = &create_configs(directory.path(), 1, 1)[0];
    let mut history = History {
        node: start_node(config).await,
        sites: Vec::new(),
        task_hash: Hash::digest_bytes(b"task"),
        blob_directory: backup_directory.join("blobs/versions"),
        move_seconds: Vec::new(),
        file_bytes: 0,
    };
    fs::create_dir_all(&history.blob_directory).unwrap();
    for run in 1..=run_count {
        let is_full = run + full_run_count > run_count;
        history.register_sites(if is_full { site_count } else { EARLY_SITE_COUNT.min(site_count) }).await;
        let start = Instant::now();
        history.commit_run(run).await;
        let move_seconds = std::mem::take(&mut history.move_seconds);
        if (is_full || run.is_multiple_of(run_count.div_ceil(4))) && !move_seconds.is_empty() {
            println!(
                "{} rounds, {} sites: {:.2?} a round, memory {} MB, ledger {} MB, last file {} kB, move {}",
                run * ROUNDS_PER_RUN,
                history.sites.len(),
                start.elapsed() / ROUNDS_PER_RUN as u32,
                read_memory_megabytes("VmRSS"),
                fs::metadata(config.data_directory.join("consensus/ledger.redb")).unwrap().len() / 1_000_000,
                history.file_bytes / 1000,
                format_milliseconds(move_seconds),
            );
        }
    }
    download_ledger(config, &backup_directory.join("ledger.redb")).await.unwrap();
    history.node.stop_node().await;
}
