//! Drives one run of a local cluster through the administrator's API.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pessimist_ledger::{LedgerState, ReleaseOutcome, RoundTiming, Run, RunStatus, SiteStatus};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{PageQuery, RunParameters};
use pessimist_protocol::{Client, ClientOptions};
use pessimist_report::{PLANT_PAGE_FILE, format_score};
use pessimist_site_store::{HISTORY_FILE, PolicyDirectory};
use pessimist_types::{Release, SiteId};
use tokio::signal::unix::{SignalKind, signal};

use super::LocalArguments;
use super::copied_archive::{detach_copied_archive, record_archive_owner};
use super::layout::{Layout, get_agent_log_path, lock_output_directory};
use super::outputs::Outputs;
use super::process_group::{ProcessGroup, ProcessKind, ProcessSpec};
use super::progress::Progress;
use super::shards::replace_shards;
use super::site_results::wait_for_site_policies;
use super::summary::PendingSummary;
use super::task_directory::TaskDirectory;

/// How long a call to the cluster is retried. Dead replicas are restarted, so only paused ones can cause so long an
/// outage.
const RETRY_TIMEOUT: Duration = Duration::from_secs(600);
/// The longest time from Ctrl-C to the exit when no replica answers.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_MIN_GRACE: Duration = Duration::from_millis(200);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
const HEALTH_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the outputs of a run that produced a usable policy.
pub fn execute_run(arguments: &LocalArguments, prints_rounds: bool) -> Result<Outputs> {
    let output_directory = &arguments.output_directory;
    let inputs = arguments
        .format_overrides()
        .and_then(|overrides| Ok((overrides, TaskDirectory::from_path(&arguments.task_directory)?)));
    // Invalid input creates no output directory.
    let inputs = if output_directory.join("state").is_dir() { inputs } else { Ok(inputs?) };
    let _lock = lock_output_directory(output_directory)?;
    let pending_summary = PendingSummary::write_file(output_directory)?;
    inputs
        .and_then(|(overrides, task_directory)| execute_on_cluster(arguments, overrides, task_directory, prints_rounds))
        .inspect_err(|error| pending_summary.record_failure(error))
}

#[tokio::main(flavor = "current_thread")]
async fn execute_on_cluster(
    arguments: &LocalArguments,
    overrides: String,
    task_directory: TaskDirectory,
    prints_rounds: bool,
) -> Result<Outputs> {
    let (started_at, started_at_ms) = (Instant::now(), get_now_ms());
    let min_grace_ms = arguments.min_grace.unwrap_or(DEFAULT_MIN_GRACE).as_millis() as u64;
    let parameters = RunParameters {
        task: None,
        task_text: None,
        learner_settings: Some(overrides),
        round_count: arguments.round_count,
        // The sites share this machine's cores, so waiting for the last of them leaves no core idle.
        timing: RoundTiming { grace_percent: 300, min_grace_ms, ..RoundTiming::default() },
    };
    let (replica_count, process_count) = (arguments.replica_count.into(), arguments.site_process_count);
    record_archive_owner(&arguments.output_directory)?;
    let layout = Layout::prepare_directory(
        &task_directory,
        &arguments.output_directory,
        replica_count,
        arguments.shard_count.into(),
        process_count,
    )?;
    remove_unmanaged_policies(&task_directory, &arguments.output_directory)?;
    let options = ClientOptions { retry_timeout: RETRY_TIMEOUT, ..ClientOptions::default() };
    let client = Client::new(layout.administrator_credentials.clone(), options)?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut wait_for_signal = async || tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} };

    let progress = Progress::new(prints_rounds);
    progress.report_step(format!("Starting {replica_count} replicas and {} sites", layout.policy_stores.len()));
    tokio::select! {
        result = detach_copied_archive(&arguments.output_directory, &layout.replicas, &client, &progress) => result?,
        () = wait_for_signal() => bail!("the run was cancelled by a signal"),
    }
    let reporting_sites = OnceCell::<Vec<_>>::new();
    let mut process_group = ProcessGroup::new(&arguments.output_directory, &progress)?;
    process_group.start_processes(&layout.replicas)?;
    let mut run_number = None;
    let run_cluster = async {
        let status = process_group.keep_running_during(async { Ok(client.get_status().await?) }).await?;
        if status.state.restore.is_some() {
            let reports = process_group.keep_running_during(async { Ok(client.list_sites().await?) }).await?;
            let known_sites = reports.into_iter().map(|report| report.site.id).collect();
            process_group
                .start_processes(reporting_sites.get_or_init(|| list_reporting_sites(&layout, &known_sites)))?;
            process_group.write_cluster_file()?;
            process_group.keep_running_during(wait_for_restore(&client, &layout, &progress)).await?;
            process_group.stop_sites();
        }
        // The agent of an unregistered site exits, so all start after the registration.
        let state = process_group.keep_running_during(prepare_cluster(&client, &task_directory)).await?;
        process_group.keep_running_during(activate_task(&client, &layout, &task_directory)).await?;
        process_group.start_processes(&layout.shards)?;
        process_group.keep_running_during(replace_shards(&client, &status.nodes, &layout.shards)).await?;
        run_number = Some(state.last_run + 1);
        // Agents that find a run active skip the work that they do on their logs between runs.
        let run = process_group.keep_running_during(async { Ok(client.start_run(parameters, None).await?) }).await?;
        process_group.start_processes(&layout.sites)?;
        process_group.write_cluster_file()?;
        process_group.keep_running_during(follow_run(&client, &run, &layout.log_directory, &progress)).await?;
        process_group
            .keep_running_during(release_changed_task(&client, arguments.release_uncompared, &progress))
            .await?;
        process_group.keep_running_during(wait_for_site_policies(&client, &layout, started_at_ms, &progress)).await
    };
    let (run_result, is_cancelled) = tokio::select! {
        result = run_cluster => (result, false),
        () = wait_for_signal() => (Err(anyhow!("the run was cancelled by a signal")), true),
    };

    process_group.stop_sites();
    let fetch_outputs = process_group.keep_running_during(async {
        // Until a restore ends, the ledger has the backup's release, which must not replace a later one in OUT.
        ensure!(client.get_status().await?.state.restore.is_none(), "a recovery is in progress");
        cancel_active_run(&client).await?;
        remove_revoked_policies(&client, &arguments.output_directory).await?;
        remove_undone_policies(&client, &layout, &arguments.output_directory).await?;
        Outputs::fetch_from_cluster(&client, &layout, run_number).await
    });
    let outputs = tokio::select! {
        outputs = fetch_outputs => outputs,
        () = tokio::time::sleep(CANCEL_TIMEOUT), if run_result.is_err() => Err(anyhow!("no replica answered")),
        () = wait_for_signal() => Err(anyhow!("stopped by a signal before the results were written")),
    };
    drop(process_group);
    drop(progress);
    let write_result = outputs.and_then(|mut outputs| {
        if let (Err(error), false) = (&run_result, is_cancelled) {
            outputs.record_failure(error);
        }
        outputs.write_files(&task_directory, &arguments.output_directory, started_at.elapsed())?;
        outputs.print_warnings();
        outputs.check_outcome().map(|()| outputs)
    });
    run_result.and(write_result)
}

/// A site without a log gets no agent, so no release, rollback or withdrawal would reach its policy, and no
/// run would update its page.
fn remove_unmanaged_policies(task_directory: &TaskDirectory, output_directory: &Path) -> Result<()> {
    for entry in std::fs::read_dir(output_directory.join("sites"))? {
        let entry = entry?;
        let site = entry.file_name().to_str().and_then(|name| name.parse::<SiteId>().ok());
        if entry.path().is_dir() && site.is_some_and(|site| !task_directory.site_logs.contains_key(&site)) {
            PolicyDirectory(entry.path()).remove_policy()?;
            let page_path = entry.path().join(PLANT_PAGE_FILE);
            if page_path.exists() {
                std::fs::remove_file(page_path)?;
            }
        }
    }
    Ok(())
}

/// The cluster refuses a revoked site's agent, so no withdrawal would reach its policy either.
async fn remove_revoked_policies(client: &Client, output_directory: &Path) -> Result<()> {
    for report in client.list_sites().await? {
        let directory = output_directory.join("sites").join(report.site.id.as_str());
        if report.site.status == SiteStatus::Revoked && directory.is_dir() {
            PolicyDirectory(directory).remove_policy()?;
        }
    }
    Ok(())
}

/// An agent keeps a rolled-back policy until it has derived the replacement, and a signal can stop it before that.
async fn remove_undone_policies(client: &Client, layout: &Layout, output_directory: &Path) -> Result<()> {
    let status = client.get_status().await?;
    let is_undone = |release: Release| {
        let has_released_version = status.release.is_some_and(|current| current.hash == release.hash);
        status.is_release_undone(release.release) && !has_released_version
    };
    for (site, store) in &layout.policy_stores {
        let policy = store.read_status()?;
        if policy.has_policy && policy.installed.is_some_and(|record| is_undone(record.release)) {
            PolicyDirectory(output_directory.join("sites").join(site.as_str())).remove_policy()?;
        }
    }
    Ok(())
}

/// An external check cannot run a policy with other columns, and scores of different tasks are not comparable. So, as
/// in a cluster, only the administrator can replace that policy.
async fn release_changed_task(client: &Client, is_forced: bool, progress: &Progress) -> Result<()> {
    let run = client.get_status().await?.run.filter(|run| run.release_outcome == Some(ReleaseOutcome::NotCompared));
    let Some(best) = run.and_then(|run| run.best) else { return Ok(()) };
    if is_forced {
        client.release_version(best.version).await?;
    }
    progress.print_line(format!(
        "version {} scores {}, and the check cannot score the released policy; {}",
        best.version,
        format_score(best.score),
        if is_forced { "releasing it" } else { "run again with --release-uncompared to release such a version" }
    ));
    Ok(())
}

async fn activate_task(client: &Client, layout: &Layout, task_directory: &TaskDirectory) -> Result<()> {
    // Without a selection, a task with another name would become a second task of the cluster.
    let name = client.get_status().await?.task_name;
    let selected_client = client.select_task(Some(name.as_str()).filter(|name| !name.is_empty()));
    let revision = selected_client.propose_task(task_directory.bundle.to_archive(), Some(&layout.authority)).await?;
    Ok(client.activate_task(revision.bundle).await?)
}

async fn cancel_active_run(client: &Client) -> Result<()> {
    if let Some(run) = client.get_status().await?.state.active_run {
        client.cancel_run(run).await?;
    }
    Ok(())
}

/// Returns the sites whose problems were printed.
async fn follow_run(client: &Client, run: &Run, log_directory: &Path, progress: &Progress) -> Result<BTreeSet<SiteId>> {
    let mut reported_sites = BTreeSet::new();
    tokio::select! {
        result = follow_rounds(client, run.run, run.first_round, progress) => result,
        result = watch_site_health(client, log_directory, progress, &mut reported_sites) => result,
    }?;
    // A run can end before the next periodic report.
    report_site_problems(client, log_directory, progress, &mut reported_sites).await?;
    Ok(reported_sites)
}

/// Cancels the run of a `local` that was killed, and activates exactly the sites that have a log.
async fn prepare_cluster(client: &Client, task_directory: &TaskDirectory) -> Result<LedgerState> {
    cancel_active_run(client).await?;
    client.register_sites(task_directory.site_logs.keys().cloned().collect()).await?;
    for report in client.list_sites().await? {
        let has_log = task_directory.site_logs.contains_key(&report.site.id);
        let status = if has_log { SiteStatus::Active } else { SiteStatus::Suspended };
        if report.site.status != status && report.site.status != SiteStatus::Revoked {
            client.set_site_status(&report.site.id, status).await?;
        }
    }
    Ok(client.get_status().await?.state)
}

/// Returns the site processes without the new sites, which have nothing to return to a recovery, and which the cluster
/// would refuse after it.
fn list_reporting_sites(layout: &Layout, known_sites: &BTreeSet<SiteId>) -> Vec<ProcessSpec> {
    let mut specs = layout.sites.clone();
    for (site, config_path) in layout.policy_stores.keys().zip(&layout.site_config_paths) {
        if known_sites.contains(site) || config_path.with_file_name("data").join(HISTORY_FILE).exists() {
            continue;
        }
        for spec in &mut specs {
            spec.arguments.retain(|argument| argument != config_path.as_os_str());
            if let ProcessKind::Sites { ids } = &mut spec.kind {
                ids.retain(|id| id != site);
            }
        }
    }
    specs.retain(|spec| matches!(&spec.kind, ProcessKind::Sites { ids } if !ids.is_empty()));
    specs
}

/// Waits while the agents return their decisions.
async fn wait_for_restore(client: &Client, layout: &Layout, progress: &Progress) -> Result<()> {
    let directory = layout.administrator_credentials.get_directory().context("the credentials are not stored")?;
    let option = format!("--credentials {}", directory.display());
    progress.print_line(format!(
        "Waiting for the sites to finish the recovery. To continue without one, run `pessimist recover --force \
         {option}`. Releases are then held until `pessimist releases resume {option}` during a night"
    ));
    let start = Instant::now();
    loop {
        let status = client.get_status().await?;
        if status.state.restore.is_none() {
            return Ok(());
        }
        let gap = status.restore_gap.unwrap_or_default();
        ensure!(start.elapsed() < RETRY_TIMEOUT, "the recovery has not ended within {RETRY_TIMEOUT:?}: {gap}");
        progress.show_message(gap);
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

async fn follow_rounds(client: &Client, run_number: u64, mut next_round: u64, progress: &Progress) -> Result<()> {
    loop {
        let run = client.get_run(run_number).await?;
        for round in client.list_rounds(PageQuery { from: Some(next_round), limit: None }).await? {
            if round.closed_at_ms.is_some() {
                progress.print_closed_round(&run, &round);
                next_round = round.round + 1;
            } else {
                progress.show_open_round(&run, &round);
            }
        }
        if run.status != RunStatus::Running {
            return Ok(());
        }
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

/// Reports each site that cannot train, and fails when the others are too few for a quorum.
async fn watch_site_health(
    client: &Client,
    log_directory: &Path,
    progress: &Progress,
    reported_sites: &mut BTreeSet<SiteId>,
) -> Result<()> {
    loop {
        tokio::time::sleep(HEALTH_INTERVAL).await;
        let problems = report_site_problems(client, log_directory, progress, reported_sites).await?;
        if let (Some(round), Some(first_problem)) = (client.get_status().await?.round, problems.first())
            && problems.len() as u32 + round.quorum_size > round.active_site_count
        {
            bail!(
                "{} of {} sites cannot train, and a round needs {}; {first_problem}",
                problems.len(),
                round.active_site_count,
                round.quorum_size
            );
        }
    }
}

/// Returns the problems of the active sites, and prints those of sites that are not in `reported_sites` yet.
async fn report_site_problems(
    client: &Client,
    log_directory: &Path,
    progress: &Progress,
    reported_sites: &mut BTreeSet<SiteId>,
) -> Result<Vec<String>> {
    let mut problems = Vec::new();
    for report in client.list_sites().await? {
        let problem = report.health.and_then(|health| health.problem);
        if let Some(problem) = problem.filter(|_| report.site.status == SiteStatus::Active) {
            let log_path = get_agent_log_path(log_directory, &report.site.id);
            let line = format!("site {} cannot train: {problem} (see {})", report.site.id, log_path.display());
            if reported_sites.insert(report.site.id) {
                progress.print_line(format!("warning: {line}"));
            }
            problems.push(line);
        }
    }
    Ok(problems)
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use axum::{Json, Router};
    use pessimist_ledger::SiteStatistics;
    use pessimist_protocol::pki::{Authority, DEFAULT_CERTIFICATE_LIFETIME, Identity, Role};
    use pessimist_protocol::tls::{TlsListener, bind_listener};
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn problem_is_reported_for_a_run_that_ends_before_the_first_periodic_report() {
        let (directory, authority) = (tempfile::tempdir().unwrap(), Authority::generate_self_signed().unwrap());
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let addresses = [listener.local_addr().unwrap().to_string()];
        let [node, administrator] = [Role::Node, Role::Operator].map(|role| {
            let (path, identity) = (directory.path().join(role.as_str()), Identity::new(role, "a"));
            authority.issue_credentials(&path, &identity, &addresses, DEFAULT_CERTIFICATE_LIFETIME).unwrap()
        });
        let run = Run { run: 1, status: RunStatus::Completed, ..Run::default() };
        let site = json!({
            "id": "north",
            "status": "active",
            "first_round": 1,
            "statistics": SiteStatistics::default(),
            "health": {"problem": "the log lacks a column"},
        });
        let router = Router::new()
            .route("/v1/runs/1", get(Json(run.clone())))
            .route("/v1/rounds", get(Json(json!([]))))
            .route("/v1/sites", get(Json(json!([site]))));
        tokio::spawn(axum::serve(TlsListener::new(listener, &node), router).into_future());

        let client = Client::new(administrator, ClientOptions::default()).unwrap();
        let reported_sites = follow_run(&client, &run, directory.path(), &Progress::new(false)).await.unwrap();
        assert_eq!(Vec::from_iter(reported_sites), ["north".parse().unwrap()]);
    }
}
