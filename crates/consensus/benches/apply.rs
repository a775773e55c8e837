//! Measures what each node spends on applying a large fleet's rounds, which one thread does:
//! `cargo bench -p pessimist-consensus --bench apply -- [SITE_COUNT ROUND_COUNT]`.
//!
//! Sites report in a random order and in small batches, and a twentieth of them only after their round has closed.

use std::time::{Duration, Instant};

use pessimist_consensus::SimulatedStorage;
use pessimist_ledger::*;
use pessimist_types::{Hash, SiteId};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use redb::backends::FileBackend;
use rustix::time::{ClockId, clock_gettime};

/// A node that receives 2,000 uploads a second commits this many at a time.
const BATCH_SIZE: usize = 40;
const LATE_SITE_DIVISOR: usize = 20;
const CHECK_ID: &str = "check";
const NODE_ID: NodeId = 1;

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// Applies each command in its own transaction, and returns the CPU time of the applying thread.
fn apply_commands(storage: &mut SimulatedStorage, commands: impl IntoIterator<Item = Command>) -> Duration {
    let apply_command = |command| {
        storage.append_commands(&[encode_value(&command)]).unwrap();
        let start = read_cpu_time(ClockId::ThreadCPUTime);
        storage.apply_log().unwrap();
        read_cpu_time(ClockId::ThreadCPUTime) - start
    };
    commands.into_iter().map(apply_command).sum()
}

fn create_blob(content: &str) -> Blob {
    Blob { hash: Hash::digest_bytes(content.as_bytes()), size_bytes: 1, holders: vec![NODE_ID] }
}

fn list_start_commands(sites: &[SiteId], round_count: u32) -> Vec<Command> {
    let node = Node { id: NODE_ID, name: "a".into(), address: "a:1".into(), role: NodeRole::Voter };
    let version = ClusterVersion { ledger: FORMAT_VERSION, learner: None };
    let spec = RunSpec {
        task_text: String::new(),
        task_hash: Hash::default(),
        learner_settings: "{}".into(),
        model_signature: "2x64".into(),
        round_count,
        timing: RoundTiming::default(),
        bundle: None,
    };
    let (model, trigger) = (create_blob("model 0"), RunTrigger::Manual { request_id: "night".into() });
    let baselines = Baselines { check_id: CHECK_ID.into(), ..Baselines::default() };
    let mut commands = vec![
        Command::SetReplicas { replicas: vec![node] },
        Command::Upgrade { previous: ClusterVersion::default(), version, schedule_spec: None, now_ms: 0 },
    ];
    commands.extend(sites.chunks(1000).map(|sites| Command::RegisterSites { sites: sites.to_vec() }));
    commands.extend([
        Command::StartRun { trigger, spec, finish_by_ms: None, now_ms: 0 },
        Command::PublishInitialVersion { run: 1, model, check_id: CHECK_ID.into(), score: 0.0, now_ms: 0 },
        Command::RecordBaselines { run: 1, version: 0, baselines },
    ]);
    commands
}

fn list_upload_commands(round: &Round, sites: &[SiteId]) -> Vec<Command> {
    let Round { round, base_version, base_hash, .. } = *round;
    let create_upload = |site: &SiteId| ReceivedUpload {
        header: UploadHeader { site: site.clone(), round, base_version, base_hash, task_hash: Hash::default() },
        blob: create_blob(&format!("upload {site} {round}")),
        defect: None,
        is_absent_from_file: false,
    };
    let create_command =
        |sites: &[_]| Command::RecordUploads { uploads: sites.iter().map(create_upload).collect(), now_ms: 1 };
    sites.chunks(BATCH_SIZE).map(create_command).collect()
}

fn main() {
    let arguments: Vec<usize> = std::env::args().skip(1).filter_map(|argument| argument.parse().ok()).collect();
    let [site_count, round_count] =
        [(0, 50_000), (1, 8)].map(|(index, default)| *arguments.get(index).unwrap_or(&default));
    let mut sites: Vec<SiteId> = (0..site_count).map(|index| format!("site-{index:06}").parse().unwrap()).collect();
    // The log is not measured, and its fsyncs would take most of the time.
    let [log_disk, ledger_disk] =
        [tempfile::tempfile_in("/dev/shm"), tempfile::tempfile()].map(|file| FileBackend::new(file.unwrap()));
    let storage = &mut SimulatedStorage::open_disks(log_disk, ledger_disk).unwrap();
    apply_commands(storage, list_start_commands(&sites, round_count as u32));
    let (mut random, mut late_uploads) = (StdRng::seed_from_u64(0), Vec::new());
    println!("round\topen\tuploads\tseal\tpublish\tcheckpoint\t(µs of CPU time for each site)\tseconds");
    for number in 1..=round_count as u64 {
        let start = Instant::now();
        let open_time = apply_commands(storage, [Command::OpenRound { run: 1, round: number, now_ms: 1 }]);
        let round = storage.apply_log().unwrap().get_round(number).unwrap().unwrap();
        let mut upload_time = apply_commands(storage, late_uploads);
        // The sites that were late have reported to this round.
        let late_count = site_count / LATE_SITE_DIVISOR;
        let reported_count = if number == 1 { 0 } else { late_count };
        sites.rotate_right(reported_count);
        sites[reported_count..].shuffle(&mut random);
        let (merged_sites, late_sites) = sites.split_at(site_count - late_count);
        upload_time += apply_commands(storage, list_upload_commands(&round, &merged_sites[reported_count..]));
        late_uploads = list_upload_commands(&round, late_sites);
        let seal_time = apply_commands(storage, [Command::SealRound { round: number, now_ms: 1 }]);
        let mut used = Vec::from_iter(merged_sites.iter().map(|site| (site.clone(), Evidence::default())));
        used.sort_by(|left, right| left.0.cmp(&right.0));
        let publication = Publication {
            round: number,
            parent_hash: round.base_hash,
            model: create_blob(&format!("model {number}")),
            merge_state: None,
            check_id: CHECK_ID.into(),
            score: 0.0,
            used,
            rejected: Vec::new(),
            now_ms: 1,
        };
        let publish_time = apply_commands(storage, [Command::Publish(publication)]);
        assert_eq!(storage.apply_log().unwrap().get_state().unwrap().latest_version, Some(number));
        let checkpoint_start = read_cpu_time(ClockId::ProcessCPUTime);
        storage.build_snapshot().unwrap();
        let checkpoint_time = read_cpu_time(ClockId::ProcessCPUTime) - checkpoint_start;
        let times = [open_time, upload_time, seal_time, publish_time, checkpoint_time];
        let columns = times.map(|time| format!("{:.1}", time.as_secs_f64() * 1e6 / site_count as f64));
        println!("{number}\t{}\t{:.1}", columns.join("\t"), start.elapsed().as_secs_f64());
    }
}
