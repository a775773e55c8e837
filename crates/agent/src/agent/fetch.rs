//! Fetches the history from `[source]`: at the start, before each run, and a few times a day.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_source::fetch_history_until;
use tokio::sync::{Notify, oneshot, watch};

use crate::background::{Problem, run_in_background};
use crate::log_source::LogSource;
use crate::report::Report;

/// The time between two fetches. It shows a broken source before a run, and bounds the rows that a run lacks if its own
/// fetch fails.
const FETCH_INTERVAL: Duration = Duration::from_hours(6);
/// The delay after a failed fetch. It is long, since frequent attempts with a wrong password can lock the account.
const RETRY_INTERVAL: Duration = Duration::from_mins(15);
const FAILURE_SUMMARY: &str = "cannot fetch new rows from its source, so it trains on the stored ones";
const DELAY_SUMMARY: &str = "did not get new rows from its source in time, so it trains on the stored ones";

pub(super) struct Fetcher<'a> {
    source: Arc<LogSource>,
    report: &'a RefCell<Report>,
    request: Notify,
    /// When the last fetch that has ended started.
    last_start: watch::Sender<Option<Instant>>,
    /// The site had fetched rows when the agent started.
    had_rows: bool,
    requesting_run: Cell<Option<u64>>,
}

impl<'a> Fetcher<'a> {
    pub(super) fn new(source: Arc<LogSource>, report: &'a RefCell<Report>) -> Self {
        let had_rows = source.config.has_fetched_rows();
        let (request, last_start, requesting_run) = Default::default();
        Self { source, report, request, last_start, had_rows, requesting_run }
    }

    pub(super) async fn run_fetches(&self) -> anyhow::Result<()> {
        let Some(config) = &self.source.config.source else { return std::future::pending().await };
        loop {
            let (start, config, directory) =
                (Instant::now(), config.clone(), self.source.config.data_directory.clone());
            // The fetch ends with this future, because a hosted agent restarts only after its jobs have ended.
            let (_guard, cancellation) = oneshot::channel::<()>();
            let job = move || {
                fetch_history_until(&config, &directory, cancellation)
                    .map_err(|error| Problem::new(FAILURE_SUMMARY, error))
            };
            let result = run_in_background(job).await;
            match &result {
                Ok(summary) => {
                    tracing::info!(summary.new_row_count, summary.request_count, "fetched from the source");
                    summary.list_warnings(&self.source.config.logs).iter().for_each(|text| tracing::warn!("{text}"));
                }
                Err(problem) => tracing::error!("{:#}", problem.cause),
            }
            let delay = if result.is_ok() { FETCH_INTERVAL } else { RETRY_INTERVAL };
            self.report.borrow_mut().source_problem = result.err().map(|_| FAILURE_SUMMARY.into());
            self.last_start.send_replace(Some(start));
            tokio::time::timeout(delay, self.request.notified()).await.ok();
        }
    }

    /// An import during the site's first fetch would find no log, or only a part of it.
    pub(super) async fn wait_for_first_rows(&self) {
        if self.source.config.source.is_some() && !self.had_rows {
            self.last_start.subscribe().wait_for(Option::is_some).await.ok();
        }
    }

    /// Whether the stored rows are only the newest of the source's, or the first fetch is still under way.
    pub(super) fn is_history_partial(&self) -> bool {
        let config = &self.source.config;
        config.source.as_ref().is_some_and(|source| !source.get_completion_path(&config.data_directory).exists())
            && (self.last_start.borrow().is_none() || config.has_fetched_rows())
    }

    /// Fetches once for each `run`. After `source.wait_seconds`, the fetch continues for the next run.
    pub(super) async fn fetch_before_run(&self, run: u64) {
        let Some(config) = self.source.config.source.as_ref() else { return };
        if self.source.config.logs.is_empty() {
            self.wait_for_first_rows().await;
        }
        if self.requesting_run.replace(Some(run)) == Some(run) {
            return;
        }
        let (requested_at, mut last_start) = (Instant::now(), self.last_start.subscribe());
        self.request.notify_one();
        let fetch_end = last_start.wait_for(|start| *start >= Some(requested_at));
        if tokio::time::timeout(config.wait_timeout, fetch_end).await.is_err() {
            tracing::warn!(run, "the fetch has not ended within source.wait_seconds, so the run uses the stored rows");
            self.report.borrow_mut().source_problem.get_or_insert(DELAY_SUMMARY.into());
        }
    }
}
