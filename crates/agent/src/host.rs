//! Runs the agents of many sites in one process.
//!
//! Each agent has a thread that mostly sleeps, so one site's blocked disk or panic stops no other. Their imports,
//! training and derivations share a bounded number of permits. See journal/decisions/site/hosted-sites.md.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use pessimist_site_store::WarningLimiter;
use tokio::sync::Semaphore;

use crate::background::{Hosting, SiteContext};
use crate::{RestartRequired, SiteRevoked, run_agent_from_file};

/// The delay before a site's failed agent starts again.
const RESTART_DELAY: Duration = Duration::from_secs(5);
const JOB_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time after which an idle blocking thread exits. A host would otherwise keep several for each site.
const BLOCKING_THREAD_TIMEOUT: Duration = Duration::from_secs(2);
/// The stack size of an agent's thread, equal to a main thread's. An agent uses 820 kB in a dev build, and an overflow
/// ends all sites.
const STACK_BYTES: usize = 8 << 20;

/// A site's index, with the error that ended its agent, or `None` when its agent starts again.
type SiteEvent = (usize, Option<anyhow::Error>);

/// Returns `north` for both `north/site.toml` and `north.toml`.
fn find_site_label(config_path: &Path) -> String {
    let directory_name = config_path.parent().and_then(Path::file_name).filter(|_| config_path.ends_with("site.toml"));
    directory_name.or(config_path.file_stem()).unwrap_or_default().to_string_lossy().into_owned()
}

/// A label that several sites would share is replaced by the config's path, so that their logs stay apart.
fn assign_site_labels(config_paths: &[PathBuf]) -> Vec<String> {
    let mut counts = HashMap::<_, usize>::new();
    config_paths.iter().for_each(|path| *counts.entry(find_site_label(path)).or_default() += 1);
    let assign_label = |path: &PathBuf| {
        let path_label = || path.with_extension("").to_string_lossy().trim_start_matches(['.', '/']).replace('/', "_");
        Some(find_site_label(path)).filter(|label| counts[label] == 1).unwrap_or_else(path_label)
    };
    config_paths.iter().map(assign_label).collect()
}

/// Returns after the agent's tasks and jobs have ended, since they may still write.
fn run_agent_once(config_path: &Path, context: &Arc<SiteContext>) -> Result<()> {
    let run_agent = || {
        let (mut builder, context) = (tokio::runtime::Builder::new_current_thread(), context.clone());
        builder.enable_all().thread_keep_alive(BLOCKING_THREAD_TIMEOUT).on_thread_start(move || context.enter_thread());
        builder.build()?.block_on(run_agent_from_file(config_path))
    };
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_agent));
    while context.has_jobs() {
        std::thread::sleep(JOB_POLL_INTERVAL);
    }
    result.unwrap_or_else(|_| Err(anyhow!("the agent panicked")))
}

/// Restarts the agent as a service manager would, until the cluster refuses the site.
fn supervise_agent(index: usize, config_path: &Path, context: Arc<SiteContext>, events: Sender<SiteEvent>) {
    context.enter_thread();
    let mut warnings = WarningLimiter::default();
    while let Err(error) = run_agent_once(config_path, &context) {
        if error.is::<RestartRequired>() {
            tracing::warn!("{error}, so the agent restarts");
            continue;
        }
        let is_revoked = error.is::<SiteRevoked>();
        if is_revoked {
            tracing::error!("{error}")
        } else {
            warnings.log_warning(format_args!("the agent stopped: {error:#}"))
        }
        events.send((index, Some(error))).ok();
        if is_revoked {
            return;
        }
        std::thread::sleep(RESTART_DELAY);
        events.send((index, None)).ok();
    }
}

/// Runs until no site's agent is running. The error is [`SiteRevoked`] only if the cluster refuses every site.
pub fn host_sites(config_paths: &[PathBuf], job_count: usize) -> Result<()> {
    crate::allocator::retain_freed_memory();
    let (permits, (sender, events)) = (Arc::new(Semaphore::new(job_count)), channel());
    for (index, (config_path, label)) in config_paths.iter().cloned().zip(assign_site_labels(config_paths)).enumerate()
    {
        let hosting = Hosting { label, permits: permits.clone() };
        let (context, sender) = (Arc::new(SiteContext::new(hosting)), sender.clone());
        let builder = std::thread::Builder::new().stack_size(STACK_BYTES);
        let thread = builder.spawn(move || supervise_agent(index, &config_path, context, sender));
        thread.context("cannot start a site's thread")?;
    }
    let mut errors: Vec<_> = config_paths.iter().map(|_| None).collect();
    while errors.iter().any(Option::is_none) {
        let (index, error) = events.recv()?;
        errors[index] = error;
    }
    errors.into_iter().flatten().min_by_key(anyhow::Error::is::<SiteRevoked>).map_or(Ok(()), Err)
}
