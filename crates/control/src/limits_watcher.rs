//! Follows the `[limits]` of a config that is edited while advice runs.

use std::fs::File;
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_import::{LimitEntry, Limits};
use pessimist_task::{Task, read_text_file};

use pessimist_site_store::SiteConfig;

#[derive(Clone)]
pub struct LimitsWatcher {
    /// `None` without a config, and for a pipe, which can be read only once.
    path: Option<PathBuf>,
    /// The config of the process's start, with the limits in force.
    site: SiteConfig,
    task: Task,
    /// The file's text at the latest check, unless that failed. An error can end without an edit, once a task is known.
    checked_text: Option<String>,
    /// The latest text that was accepted.
    complete_text: String,
    error: Option<String>,
}

/// Linux refuses a read lease while any process has the file open for writing. It tells only root and the file's owner.
fn is_open_for_writing(path: &Path) -> bool {
    /// From `asm-generic/fcntl.h`.
    const F_SETSIG: libc::c_int = 10;
    /// The `f_type` of NFS and SMB, which refuse every lease that their server has not granted.
    const NETWORK_TYPES: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];
    let is_local =
        |file: &File| rustix::fs::fstatfs(file).is_ok_and(|info| !NETWORK_TYPES.contains(&(info.f_type as u32)));
    let Some(file) = File::open(path).ok().filter(is_local) else { return false };
    // SAFETY: Both calls take an open descriptor and an integer. A writer that breaks the lease before `file` closes
    // causes SIGURG, which is ignored, in place of SIGIO.
    let result = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG);
        libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK)
    };
    result != 0 && std::io::Error::last_os_error().kind() == ErrorKind::WouldBlock
}

impl LimitsWatcher {
    /// `site` was loaded from `path`.
    pub fn new(path: Option<&Path>, site: &SiteConfig, task: &Task) -> Self {
        let path = path.filter(|path| path.is_file());
        let complete_text = path.and_then(|path| read_text_file(path).ok()).unwrap_or_default();
        Self {
            path: path.map(Into::into),
            site: site.clone(),
            task: task.clone(),
            checked_text: None,
            complete_text,
            error: None,
        }
    }

    /// If the file's limits have changed, returns what `apply_limits` gives for the initial config with those limits.
    pub fn reload_limits<T>(&mut self, apply_limits: impl FnOnce(&SiteConfig) -> anyhow::Result<T>) -> Option<T> {
        let path = self.path.clone()?;
        let text = match read_text_file(&path) {
            // Some editors rename the old file before they write the new one.
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            Ok(text) if self.checked_text.as_ref() == Some(&text) => return None,
            result => result,
        };
        self.checked_text = None;
        let result = text.map_err(anyhow::Error::from).and_then(|text| {
            ensure!(
                !is_open_for_writing(&path) && read_text_file(&path).is_ok_and(|later| later == text),
                "another program is writing it"
            );
            let result = self.apply_text(&text, apply_limits)?;
            self.complete_text.clone_from(&text);
            self.checked_text = Some(text);
            Ok(result)
        });
        let result = result.with_context(|| format!("cannot apply the limits in {}", path.display()));
        self.error = result.as_ref().err().map(|error| format!("{error:#}").lines().collect::<Vec<_>>().join(" "));
        result.ok()?
    }

    fn apply_text<T>(
        &mut self,
        text: &str,
        apply_limits: impl FnOnce(&SiteConfig) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let SiteConfig { limits, format, .. } = toml::from_str(text)?;
        if limits == self.site.limits {
            return Ok(None);
        }
        // A write in place starts by truncating the file, and can fail there.
        ensure!(!text.is_empty(), "the file is empty");
        let edited_site = SiteConfig { format, ..self.site.clone() };
        let [format, edited_format] = [&self.site, &edited_site].map(|site| site.get_plant().select_format(&self.task));
        ensure!(format == edited_format, "[format], which gives their units, has changed too; restart this process");
        self.check_complete(text, &limits)?;
        let site = SiteConfig { limits, ..self.site.clone() };
        let result = apply_limits(&site)?;
        self.site = site;
        Ok(Some(result))
    }

    /// Returns the watcher for `site`, which was loaded again for `task`, unless a truncated file has changed a limit
    /// that `task` still has.
    pub fn create_successor(&self, site: &SiteConfig, task: &Task) -> anyhow::Result<Self> {
        let action_names = task.actions.iter().flat_map(|action| [&action.name].into_iter().chain(&action.setpoint));
        let names: Vec<_> = action_names.chain(task.constraints.iter().map(|constraint| &constraint.name)).collect();
        let (mut earlier, successor) = (self.clone(), Self::new(self.path.as_deref(), site, task));
        earlier.site.limits.0.retain(|name, _| names.contains(&name));
        if earlier.site.limits.0.iter().any(|(name, entry)| site.limits.0.get(name) != Some(entry)) {
            earlier.check_complete(&successor.complete_text, &site.limits)?;
        }
        Ok(successor)
    }

    fn check_complete(&self, text: &str, limits: &Limits) -> anyhow::Result<()> {
        ensure!(
            !self.is_possibly_truncated(text, limits),
            "the end of the file is missing: it lacks its final line break, or its last limit was deleted, which needs a restart; [limits] now has {:?}",
            limits.0.keys()
        );
        Ok(())
    }

    /// A partly written file can be valid TOML. `limits` are those of `text`, and differ from the ones in force.
    fn is_possibly_truncated(&self, text: &str, limits: &Limits) -> bool {
        let list_bounds = |entry: &LimitEntry| [entry.min, entry.max, entry.ramp_per_hour];
        let lacks_bound = self.site.limits.0.iter().any(|(name, current)| {
            let edited = limits.0.get(name).map(list_bounds).unwrap_or_default();
            list_bounds(current).iter().zip(edited).any(|(current, edited)| current.is_some() && edited.is_none())
        });
        let [last_line, earlier_last_line] = [text, &self.complete_text].map(|text| text.trim_end().lines().last());
        // An editor keeps the line break after a bound that it changes, so without it the number may lack digits.
        let [key, earlier_key] = [last_line, earlier_last_line].map(|line| line?.rsplit_once('=').map(|(key, _)| key));
        let has_lost_line_break = self.complete_text.ends_with('\n') && Self::ends_in_bound(text, limits);
        (text.len() < self.complete_text.len() && self.complete_text.starts_with(text))
            || last_line != earlier_last_line && (lacks_bound || has_lost_line_break && key == earlier_key)
    }

    /// Tells whether `text`, whose limits are `limits`, ends in a bound that another digit would change.
    fn ends_in_bound(text: &str, limits: &Limits) -> bool {
        toml::from_str(&format!("{text}1")).is_ok_and(|extended: SiteConfig| extended.limits != *limits)
    }

    /// Says why the limits in force may differ from the file's. No setpoint may be given meanwhile.
    pub fn get_error(&self) -> Option<String> {
        self.error.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const TEXT: &str = "share_costs = true\n# Agreed.\n[limits.supply]\nramp_per_hour = 10\nmax = 105\nmin = 92\n";

    const TASK: &str = "name = 'test'
        step_seconds = 300
        discount = 0.9
        observations = [{ name = 'outdoor', min = -40, max = 40 }]
        actions = [{ name = 'supply', min = 50, max = 120 }]";

    #[test]
    fn only_a_format_that_the_task_uses_needs_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let next_task = format!("{TASK}\ninputs = [{{ name = 'pressure', min = 0, max = 9 }}]");
        pessimist_site_store::record_task(directory.path(), &next_task, None);
        for (column, is_accepted) in [("pressure", true), ("supply", false)] {
            let path = directory.path().join("site.toml");
            let mut watcher = start_watcher(&path);
            watcher.site.data_directory = directory.path().into();
            std::fs::write(&path, format!("format.columns.{column} = 'PT1'\n{}", TEXT.replace("105", "104"))).unwrap();
            assert_eq!(watcher.reload_limits(|_| Ok(())).is_some(), is_accepted, "{:?}", watcher.get_error());
        }
    }

    fn start_watcher(path: &Path) -> LimitsWatcher {
        std::fs::write(path, TEXT).unwrap();
        LimitsWatcher::new(Some(path), &SiteConfig::load_partial(path).unwrap(), &Task::parse_toml(TASK).unwrap())
    }

    #[test]
    fn no_part_of_a_file_changes_a_limit() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut watcher = start_watcher(&path);
        let expected = watcher.site.limits.clone();
        for length in 0..=TEXT.len() {
            std::fs::write(&path, &TEXT[..length]).unwrap();
            watcher.reload_limits(|_| Ok(()));
            assert_eq!(watcher.site.limits, expected, "{:?}", &TEXT[..length]);
            assert_eq!(watcher.get_error().is_some(), length < TEXT.trim_end().len(), "{:?}", &TEXT[..length]);
        }
        assert_eq!((&watcher.site.limits, watcher.get_error()), (&expected, None));
        std::fs::write(&path, TEXT.replace("92", "9")).unwrap();
        assert_eq!(watcher.reload_limits(|site| Ok(site.limits.0["supply"].min)), Some(Some(9.0)));
    }

    #[test]
    fn no_part_of_a_file_lifts_a_limit_at_a_task_change() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let watcher = start_watcher(&path);
        let load_limits = |text: &str, task: &str| {
            std::fs::write(&path, text).unwrap();
            let (site, task) = (SiteConfig::load_partial(&path).ok()?, Task::parse_toml(task).unwrap());
            Some(watcher.create_successor(&site, &task).ok()?.site.limits)
        };
        for length in 0..=TEXT.len() {
            let expected = (length >= TEXT.trim_end().len()).then(|| watcher.site.limits.clone());
            assert_eq!(load_limits(&TEXT[..length], TASK), expected, "{:?}", &TEXT[..length]);
        }
        assert!(load_limits(&TEXT.replace("92", "90"), TASK).is_some());
        // The next task may rename the action, and the file must then lose its limits.
        for text in ["share_costs = true\n", "[limits.flow]\nmax = 100\n"] {
            assert!(load_limits(text, &TASK.replace("supply", "flow")).is_some(), "{text}");
        }
    }

    #[test]
    fn edited_file_that_is_cut_inside_its_last_number_changes_no_limit() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut watcher = start_watcher(&path);
        let edited = TEXT.replace("105", "104").replace("92", "95");
        std::fs::write(&path, &edited[..edited.len() - 2]).unwrap();
        assert_eq!(watcher.reload_limits(|_| Ok(())), None);
        std::fs::write(&path, edited).unwrap();
        assert_eq!(watcher.reload_limits(|site| Ok(site.limits.0["supply"].min)), Some(Some(95.0)));
    }

    #[test]
    fn process_that_starts_during_a_save_gives_no_setpoint_before_its_end() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let (start, end) = TEXT.split_at(TEXT.find("min").unwrap());
        file.write_all(start.as_bytes()).unwrap();
        let mut watcher = LimitsWatcher::new(
            Some(file.path()),
            &SiteConfig::load_partial(file.path()).unwrap(),
            &Task::parse_toml(TASK).unwrap(),
        );
        watcher.reload_limits(|_| Ok(()));
        assert!(watcher.get_error().unwrap().contains("another program is writing it"));
        file.write_all(end.as_bytes()).unwrap();
        let _path = file.into_temp_path();
        assert_eq!(watcher.reload_limits(|site| Ok(site.limits.0["supply"].min)), Some(Some(92.0)));
    }

    #[test]
    fn a_bound_is_deleted_only_if_the_file_keeps_its_end() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut watcher = start_watcher(&path);
        for text in [format!("{TEXT}# A comment that is deleted again.\n"), TEXT.into()] {
            std::fs::write(&path, text).unwrap();
            watcher.reload_limits(|_| Ok(()));
        }
        let edited = TEXT.replace("max = 105\n", "");
        std::fs::write(&path, edited.replace("min = 92\n", "").replace("Agreed", "Edited")).unwrap();
        assert_eq!(watcher.reload_limits(|_| Ok(())), None);
        assert!(watcher.get_error().unwrap().contains("the end of the file is missing"));
        std::fs::write(&path, edited).unwrap();
        assert_eq!(watcher.reload_limits(|site| Ok(site.limits.0["supply"].max)), Some(None));
    }

    #[test]
    fn an_error_ends_without_another_edit_once_the_limits_are_accepted() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut watcher = start_watcher(&path);
        std::fs::write(&path, format!("{TEXT}[limits.next_task]\nmax = 1")).unwrap();
        watcher.reload_limits::<()>(|_| anyhow::bail!("no task has next_task"));
        assert!(watcher.get_error().unwrap().contains("no task has next_task"));
        assert_eq!((watcher.reload_limits(|_| Ok(())), watcher.get_error()), (Some(()), None));
    }
}
