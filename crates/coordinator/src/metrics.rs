//! Prometheus metrics. `docs/monitoring.md` has the scrape configuration.
//!
//! Counters and histograms describe this process. Gauges are read from the local ledger at each scrape, so every node
//! reports the same values, and a failover or a restart loses nothing.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use pessimist_ledger::{Queries, RunStatus, SiteStatus, StoreResult, TaskId, TaskQueries};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::SiteReport;
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::health::{UNREADY_KINDS, WARNING_KINDS};
use crate::ledger_reader::TaskLedger;
use crate::state::Coordinator;

/// How many of the latest runs are searched for one that succeeded.
const RECENT_RUN_COUNT: usize = 100;

/// A larger fleet has series only for this many of the sites with each condition, the worst first.
const MAX_SITE_SERIES_COUNT: usize = 500;
/// The age of a site's last contact above which the site has the condition `silent`.
const MAX_CONTACT_AGE_SECONDS: f64 = 120.0;
/// How long before its certificate's expiry a site has the condition for that.
const EXPIRY_WARNING_SECONDS: f64 = 30.0 * 86_400.0;

struct SiteGauge {
    name: &'static str,
    help: &'static str,
    condition: &'static str,
    get_value: fn(&SiteReport) -> Option<f64>,
    /// Takes the value and the current time, and is positive if the site has the condition.
    measure_excess: fn(f64, f64) -> f64,
}

const SITE_GAUGES: [SiteGauge; 4] = [
    SiteGauge {
        name: "site_last_contact_timestamp_seconds",
        help: "The last heartbeat or upload, or 0",
        condition: "silent",
        get_value: |report| {
            Some(convert_to_seconds(report.seen_at_ms.max(report.site.statistics.last_upload_at_ms).unwrap_or(0)))
        },
        measure_excess: |contact_seconds, now_seconds| now_seconds - contact_seconds - MAX_CONTACT_AGE_SECONDS,
    },
    SiteGauge {
        name: "site_problem",
        help: "1 if the site reports that it cannot train",
        condition: "problem",
        get_value: |report| report.health.as_ref().map(|health| f64::from(health.problem.is_some())),
        measure_excess: |value, _| value,
    },
    SiteGauge {
        name: "site_flagged",
        help: "1 if the site's last merge flagged it",
        condition: "flagged",
        get_value: |report| report.site.statistics.last_evidence.map(|evidence| f64::from(evidence.flagged)),
        measure_excess: |value, _| value,
    },
    SiteGauge {
        name: "site_certificate_expiry_timestamp_seconds",
        help: "When the site's certificate expires",
        condition: "expiring",
        get_value: |report| report.site.certificate.map(|certificate| convert_to_seconds(certificate.expires_at_ms)),
        measure_excess: |expiry_seconds, now_seconds| now_seconds + EXPIRY_WARNING_SECONDS - expiry_seconds,
    },
];

type Durations = Family<[(&'static str, &'static str); 1], Histogram>;

pub struct Metrics {
    pub received_bytes: Counter,
    pub fetched_copies: Counter,
    pub missing_version_blobs: Gauge,
    pub missing_history_files: Gauge,
    pub scoring_seconds: Histogram,
    upload_stage_seconds: Durations,
    merge_phase_seconds: Durations,
}

/// From 1 ms to 4 minutes.
fn create_duration_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.001, 4.0, 10))
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            received_bytes: Counter::default(),
            fetched_copies: Counter::default(),
            missing_version_blobs: Gauge::default(),
            missing_history_files: Gauge::default(),
            scoring_seconds: create_duration_histogram(),
            upload_stage_seconds: Family::new_with_constructor(create_duration_histogram),
            merge_phase_seconds: Family::new_with_constructor(create_duration_histogram),
        }
    }
}

fn record_duration(durations: &Durations, label: (&'static str, &'static str), start: Instant) -> Instant {
    let now = Instant::now();
    durations.get_or_create(&[label]).observe((now - start).as_secs_f64());
    now
}

impl Metrics {
    /// Records the time since `start`, and returns the start of the next stage.
    pub fn record_upload_stage(&self, stage: &'static str, start: Instant) -> Instant {
        record_duration(&self.upload_stage_seconds, ("stage", stage), start)
    }

    /// Records the time since `start`, and returns the start of the next phase.
    pub fn record_phase(&self, phase: &'static str, start: Instant) -> Instant {
        record_duration(&self.merge_phase_seconds, ("phase", phase), start)
    }
}

/// The metrics of one scrape.
struct Scrape(Registry);

impl Scrape {
    /// Omits the metric if it has no value.
    fn add_gauge(&mut self, name: &str, help: &str, value: impl Into<Option<f64>>) {
        if let Some(value) = value.into() {
            self.0.register(name, help, ConstGauge::new(value));
        }
    }

    fn add_labelled_gauge<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl Iterator<Item = (&'a str, f64)>,
    ) {
        let family = Family::<[(&'static str, String); 1], Gauge<f64, AtomicU64>>::default();
        for (label_value, value) in values {
            family.get_or_create(&[(label, label_value.to_owned())]).set(value);
        }
        self.0.register(name, help, family);
    }
}

/// OpenMetrics requires one block for each family, which the registries of several tasks each contribute to.
fn encode_scrapes(scrapes: impl Iterator<Item = Scrape>) -> String {
    let mut families = BTreeMap::<String, String>::new();
    for Scrape(registry) in scrapes {
        let mut text = String::from("\n");
        encode_registry(&mut text, &registry).expect("writing to a string succeeds");
        for block in text.split("\n# HELP ").skip(1) {
            let (comments, samples): (Vec<_>, Vec<_>) = block.lines().skip(1).partition(|line| line.starts_with('#'));
            let header = format!("# HELP {}\n{}\n", block.lines().next().unwrap_or_default(), comments.join("\n"));
            families.entry(header).or_default().extend(samples.into_iter().flat_map(|line| [line, "\n"]));
        }
    }
    families.into_iter().flat_map(<[String; 2]>::from).chain(["# EOF\n".into()]).collect()
}

fn convert_to_seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}

impl Coordinator {
    pub fn encode_metrics(&self) -> String {
        let mut scrape = Scrape(Registry::with_prefix("pessimist"));
        self.add_node_metrics(&mut scrape);
        // A recovering node has no readable ledger, and still reports on itself.
        let tasks = self.list_tasks().unwrap_or_default();
        let task_scrapes = tasks.iter().filter_map(|task| task.read_ledger(|ledger| task.scrape_task(ledger)).ok());
        encode_scrapes([scrape].into_iter().chain(task_scrapes))
    }

    /// The series of a further task have the label `task`.
    fn scrape_task(&self, ledger: &TaskLedger) -> StoreResult<Scrape> {
        let label = ("task".into(), ledger.get_task_name()?.into());
        let labels = (self.task != TaskId::FIRST).then_some(label).into_iter();
        let mut scrape = Scrape(Registry::with_prefix_and_labels("pessimist", labels));
        add_run_metrics(&mut scrape, ledger)?;
        self.add_site_metrics(&mut scrape, ledger).map(|()| scrape)
    }

    fn add_node_metrics(&self, scrape: &mut Scrape) {
        let health = self.get_health();
        let is_leader = health.leader.as_ref() == Some(&health.name);
        scrape.add_gauge("node_ready", "1 if the node reaches a quorum and can write", f64::from(health.is_ready));
        scrape.add_gauge("node_leader", "1 if the node is the leader", f64::from(is_leader));
        scrape.add_gauge("raft_term", "The Raft term, which grows with each election", health.term as f64);
        scrape.add_gauge("raft_applied_index", "The last applied Raft entry", health.applied_index as f64);
        scrape.add_gauge("disk_free_bytes", "Free space of the data directory", health.free_disk_bytes as f64);
        let expiry = convert_to_seconds(health.certificate_expires_at_ms);
        scrape.add_gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires", expiry);
        let offset_seconds = health.clock_offset_ms.map(|offset_ms| offset_ms as f64 / 1000.0);
        scrape.add_gauge("clock_offset_seconds", "How far the system clock is ahead of the majority's", offset_seconds);
        let is_current = health.archive.as_ref().map(|archive| f64::from(archive.is_current));
        scrape.add_gauge("archive_current", "1 if the attached archive has every confirmed change", is_current);
        let kinds = UNREADY_KINDS.into_iter().chain(WARNING_KINDS);
        let kinds: Vec<_> = kinds.map(|kind| (kind, serde_json::json!(kind))).collect();
        let problems = kinds.iter().filter_map(|(kind, name)| {
            Some((name.as_str()?, f64::from(health.problems.iter().any(|problem| problem.kind == *kind))))
        });
        scrape.add_labelled_gauge("node_problem", "1 while the node has this kind of problem", "kind", problems);
        let reports = self.list_node_reports();
        let reachability = reports.iter().map(|report| (report.name.as_str(), f64::from(report.is_reachable)));
        scrape.add_labelled_gauge("peer_reachable", "1 if the peer answers on both ports", "peer", reachability);

        let (registry, metrics) = (&mut scrape.0, &self.metrics);
        let corrupt_count = ConstCounter::new(self.blobs.get_corrupt_count());
        registry.register("corrupt_blobs", "Files that did not match their hash", corrupt_count);
        registry.register(
            "disk_errors",
            "Failed blob reads and writes",
            ConstCounter::new(self.blobs.get_error_count()),
        );
        registry.register("fetched_copies", "Blobs copied from other nodes by repair", metrics.fetched_copies.clone());
        let counters = self.peers.copy_counters.clone();
        registry.register("sent_copies", "Copies of uploads sent to other nodes", counters.upload_count);
        registry.register("resent_copies", "Patches that the other node needed whole", counters.missing_base_count);
        let missing_count = metrics.missing_version_blobs.clone();
        registry.register("missing_version_blobs", "Models that the last scrub could not repair", missing_count);
        let missing_count = metrics.missing_history_files.clone();
        registry.register("missing_history_files", "History files that the replica has yet to copy", missing_count);
        registry.register("upload_received_bytes", "Bytes of complete uploads", metrics.received_bytes.clone());
        registry.register(
            "upload_stage_seconds",
            "Time in each stage of an upload",
            metrics.upload_stage_seconds.clone(),
        );
        registry.register("scoring_seconds", "Time to score one upload", metrics.scoring_seconds.clone());
        registry.register(
            "merge_phase_seconds",
            "Time in each phase after a seal",
            metrics.merge_phase_seconds.clone(),
        );
    }

    fn add_site_metrics(&self, scrape: &mut Scrape, ledger: &TaskLedger) -> StoreResult<()> {
        let sites = ledger.list_sites(None, usize::MAX)?.into_iter().filter(|site| site.status == SiteStatus::Active);
        let reports: Vec<_> = sites.map(|site| self.heartbeats.create_report(site)).collect();
        let now_seconds = convert_to_seconds(get_now_ms());
        // With a selection of sites, no other node's series would correct what a node that is cut off reports.
        let is_current = self.get_health().is_ready;
        let mut counts = Vec::new();
        for SiteGauge { name, help, condition, get_value, measure_excess } in SITE_GAUGES {
            let values = reports.iter().filter_map(|report| Some((report.site.id.as_str(), get_value(report)?)));
            let get_excess = |(_, value): &(&str, f64)| measure_excess(*value, now_seconds);
            let mut affected: Vec<_> = values.clone().filter(|entry| get_excess(entry) > 0.0).collect();
            counts.push((condition, affected.len() as f64));
            if reports.len() <= MAX_SITE_SERIES_COUNT {
                scrape.add_labelled_gauge(name, help, "site", values);
            } else if is_current {
                affected.sort_by(|left, right| get_excess(right).total_cmp(&get_excess(left)));
                scrape.add_labelled_gauge(name, help, "site", affected.into_iter().take(MAX_SITE_SERIES_COUNT));
            }
        }
        scrape.add_labelled_gauge(
            "affected_sites",
            "Active sites with this condition",
            "condition",
            counts.into_iter(),
        );
        Ok(())
    }
}

fn add_run_metrics(scrape: &mut Scrape, ledger: &TaskLedger) -> StoreResult<()> {
    let state = ledger.get_state()?;
    scrape.add_gauge("roster_sites", "Active sites", f64::from(state.active_site_count));
    scrape.add_gauge("run_active", "1 during a run", f64::from(state.active_run.is_some()));
    scrape.add_gauge("release_held", "1 while releases are held", f64::from(state.release_held));

    let mut runs = ledger.list_runs(None, RECENT_RUN_COUNT)?;
    runs.retain(|run| run.get_experiment().is_none());
    let last_run = runs.first();
    let published_count = last_run.map(|run| f64::from(run.published_count));
    scrape.add_gauge("run_published_rounds", "Rounds that the last run published", published_count);
    scrape.add_gauge(
        "run_refused_rounds",
        "Rounds that the last run refused",
        last_run.map(|run| f64::from(run.refused_count)),
    );
    scrape.add_gauge(
        "run_failed",
        "1 if the last run failed, or ended without a usable policy and was not cancelled",
        last_run.map(|run| f64::from(run.status != RunStatus::Cancelled && run.describe_failure().is_some())),
    );
    let successful_run = runs.iter().find(|run| run.has_succeeded());
    let success_time = convert_to_seconds(successful_run.and_then(|run| run.finished_at_ms).unwrap_or(0));
    scrape.add_gauge(
        "run_success_timestamp_seconds",
        "When a run last finished with a new version, or 0",
        success_time,
    );
    let schedule = ledger.get_schedule()?;
    let next_start = schedule.as_ref().and_then(|schedule| schedule.find_next_start(get_now_ms()).ok());
    let next_start = next_start.map(|start| convert_to_seconds(start.start_at_ms));
    scrape.add_gauge("schedule_next_start_timestamp_seconds", "The next scheduled start", next_start);
    let set_time = schedule.map(|schedule| convert_to_seconds(schedule.effective_from_ms));
    scrape.add_gauge("schedule_set_timestamp_seconds", "When the schedule was set", set_time);

    let round = ledger.get_round(state.last_round)?;
    scrape.add_gauge("round", "The last round that was opened", state.last_round as f64);
    let reported_count = round.as_ref().map(|round| f64::from(round.reported_count));
    scrape.add_gauge("round_reported_sites", "Sites with an upload in that round", reported_count);
    scrape.add_gauge(
        "round_quorum_sites",
        "Sites that the round needs",
        round.map(|round| f64::from(round.quorum_size)),
    );
    let latest = ledger.get_latest_version()?.map(|version| version.manifest);
    scrape.add_gauge("latest_version", "The latest version", latest.as_ref().map(|manifest| manifest.version as f64));
    scrape.add_gauge("latest_score", "Its score on the reference check", latest.map(|manifest| manifest.score));
    scrape.add_gauge(
        "released_version",
        "The version for plants",
        ledger.get_release()?.map(|release| release.version as f64),
    );
    Ok(())
}
