//! The command that connects a site policy to a plant.

use std::cell::OnceCell;
use std::path::PathBuf;
use std::time::Duration;

use pessimist_control::{ControlInputs, FileWatcher, LimitsWatcher, run_control};
use pessimist_protocol::runtime::listen_for_termination;
use pessimist_site_store::SiteConfig;
use pessimist_task::Task;
use tokio_util::sync::CancellationToken;

use crate::administration::run_to_completion;

const MODE_KEY: &str = "mode";
const TASK_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// As in `deploy/pessimist-control.service`.
const RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// The site's site.toml, with a [control] table
    #[arg(long)]
    config: PathBuf,
    /// The task file, which is reloaded when it changes. Without --policy, the task that the agent installs replaces it
    #[arg(long)]
    task: Option<PathBuf>,
    /// The policy file, which is reloaded when it changes [default: the one that the agent installs]
    #[arg(long)]
    policy: Option<PathBuf>,
}

impl Arguments {
    fn list_task_paths(&self, site: &SiteConfig) -> [Option<PathBuf>; 2] {
        let installed_path = site.get_released_directory().join("task.toml");
        [self.task.clone(), Some(installed_path).filter(|_| self.policy.is_none() || self.task.is_none())]
    }

    /// The agent's policy can act only under its own task. An equal hash is not enough, since it omits `[columns]`.
    fn load_task(&self, site: &SiteConfig) -> anyhow::Result<Task> {
        let [given_path, installed_path] = self.list_task_paths(site);
        let (given, installed) = (given_path.map(Task::load_file).transpose()?, installed_path.map(Task::load_file));
        Ok(match (given, installed) {
            (_, Some(Ok(installed))) => installed,
            (Some(given), _) => given,
            (None, installed) => installed.expect("without --task, the installed one is listed")?,
        })
    }

    /// Runs the service until a signal, or until the task has changed. The service returns the plant to its own
    /// controller before it ends. `mode` is `control.mode` at the process's start, since only a restart may apply an edit.
    async fn control_plant(
        &self,
        mode: &OnceCell<Option<toml::Value>>,
        limits_watcher: &mut Option<LimitsWatcher>,
        shutdown: &CancellationToken,
    ) -> anyhow::Result<()> {
        let mut site = SiteConfig::load_partial(&self.config)?;
        let edited_mode = site.control.remove(MODE_KEY);
        let mode = mode.get_or_init(|| edited_mode).as_ref();
        site.control.extend(mode.map(|mode| (MODE_KEY.into(), mode.clone())));
        let task = self.load_task(&site)?;
        let policy_path = self.policy.clone().unwrap_or(site.get_policy_path());
        let inputs = ControlInputs { task: &task, site: &site, config_path: &self.config, policy_path: &policy_path };
        let stop = shutdown.child_token();
        let stop_at_change = async {
            let mut watchers: Vec<_> =
                self.list_task_paths(&site).iter().flatten().map(|path| FileWatcher::new(path)).collect();
            // A file that does not parse may be partly written.
            while !(watchers.iter_mut().any(FileWatcher::has_changed)
                && self.load_task(&site).is_ok_and(|next| next != task))
            {
                tokio::time::sleep(TASK_CHECK_INTERVAL).await;
            }
            tracing::info!("the task has changed");
            stop.cancel();
            std::future::pending().await
        };
        tokio::select! {
            result = run_control(&inputs, limits_watcher, &stop) => result,
            result = stop_at_change => result,
        }
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    run_to_completion(async {
        let shutdown = listen_for_termination()?;
        let (mode, mut limits_watcher) = (OnceCell::new(), None);
        arguments.control_plant(&mode, &mut limits_watcher, &shutdown).await?;
        // Nobody is watching now, and the config may need an edit for the new task.
        while !shutdown.is_cancelled() {
            match arguments.control_plant(&mode, &mut limits_watcher, &shutdown).await {
                Err(error) if !shutdown.is_cancelled() => {
                    tracing::error!("the plant's own controller acts until this is corrected: {error:#}");
                    shutdown.run_until_cancelled(tokio::time::sleep(RETRY_DELAY)).await;
                }
                result => result?,
            }
        }
        Ok(())
    })
}
