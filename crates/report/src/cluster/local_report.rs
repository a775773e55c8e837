//! The files of a `pessimist local`, which hold the run's result after its cluster has stopped.

use std::fs;
use std::path::{Path, PathBuf};

use maud::{Markup, PreEscaped, html};
use pessimist_types::SiteId;
use rustix::process::{Pid, test_kill_process};
use serde::Deserialize;

use crate::page::render_sentence;
use crate::plant::PLANT_PAGE_FILE;

/// The part of cluster.json that names the replicas' processes.
#[derive(Deserialize)]
struct ClusterFile {
    replicas: Vec<ProcessEntry>,
}

#[derive(Deserialize)]
struct ProcessEntry {
    pid: i32,
}

/// The output directory.
pub struct LocalOutput(PathBuf);

impl LocalOutput {
    /// Returns `None` unless `directory` holds the administrator's credentials that `local` issues.
    pub fn from_credentials(directory: &Path) -> Option<Self> {
        let directory = directory.canonicalize().ok().filter(|directory| directory.ends_with("state/operator"))?;
        let state_directory = directory.parent().filter(|parent| parent.join("membership.toml").exists())?;
        Some(Self(state_directory.parent()?.into()))
    }

    /// `local` writes cluster.json when a run starts, and the report when it has ended.
    fn has_ended(&self) -> bool {
        let [started_at, ended_at] = ["cluster.json", "report.html"]
            .map(|name| fs::metadata(self.0.join(name)).and_then(|file| file.modified()));
        ended_at.ok() > started_at.ok()
    }

    /// Returns whether every replica has exited. A paused replica does not respond either, but its process exists.
    pub fn is_cluster_stopped(&self) -> bool {
        let has_exited =
            |entry: &ProcessEntry| Pid::from_raw(entry.pid).is_none_or(|pid| test_kill_process(pid).is_err());
        let bytes = fs::read(self.0.join("cluster.json")).unwrap_or_default();
        self.has_ended()
            || serde_json::from_slice(&bytes).is_ok_and(|file: ClusterFile| file.replicas.iter().all(has_exited))
    }

    /// Returns the contents of the last run's report, unless another run has started since.
    pub fn read_report(&self) -> Option<Markup> {
        let document = fs::read_to_string(self.0.join("report.html")).ok().filter(|_| self.has_ended())?;
        let (content, _) = document.split_once("<main>")?.1.rsplit_once("</main>")?;
        Some(html! {
            p.note { (render_sentence("`pessimist local` has ended, and stopped its cluster. This is its report")) }
            (PreEscaped(content))
        })
    }

    /// `path` is one of the report's links.
    pub fn read_plant_page(&self, path: &str) -> Option<String> {
        let site: SiteId =
            path.strip_prefix("sites/")?.strip_suffix(PLANT_PAGE_FILE)?.strip_suffix('/')?.parse().ok()?;
        fs::read_to_string(self.0.join("sites").join(site.as_str()).join(PLANT_PAGE_FILE)).ok()
    }
}
