//! Rebuilds a data directory that was deleted under the running agent, if the plant had no state of its own in it.
//!
//! After any other loss the next process holds releases, because it cannot know what the directory held.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use pessimist_advice::{SupervisorState, TrialState};
use pessimist_files::{PRIVATE_MODE, PUBLIC_MODE, copy_atomically, read_if_present, write_atomically};

use crate::SiteConfig;
use crate::directory_id::DIRECTORY_ID_FILE;
use crate::history::HISTORY_FILE;
use crate::policy_directory::POLICY_FILE;
use crate::policy_store::PolicyStore;
use crate::records::SHARED_COLUMNS_FILE;
use crate::sharing::LISTED_COLUMNS_FILE;

pub(super) struct DirectorySnapshot {
    config: SiteConfig,
    /// It stays readable after its deletion.
    history: File,
    shared_columns: Option<Vec<u8>>,
    /// It restricts `shared_columns`, and changes only at the agent's start or with a hold.
    listed_columns: Option<Vec<u8>>,
    /// It is never cleared, since a deletion in progress looks like the end of that state.
    has_seen_plant_state: bool,
}

impl DirectorySnapshot {
    pub(super) fn open_directory(config: &SiteConfig) -> anyhow::Result<Self> {
        let history = File::open(config.data_directory.join(HISTORY_FILE))?;
        let listed_columns = read_if_present(&config.data_directory.join(LISTED_COLUMNS_FILE))?;
        Ok(Self { config: config.clone(), history, shared_columns: None, listed_columns, has_seen_plant_state: false })
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.config.data_directory.join(name)
    }

    /// `is_current` is false while the directory is not the one that the agent opened.
    pub(super) fn update_contents(&mut self, is_current: bool) {
        self.has_seen_plant_state = self.has_seen_plant_state || self.has_plant_state();
        if is_current && let Ok(contents) = fs::read(self.get_path(SHARED_COLUMNS_FILE)) {
            self.shared_columns = Some(contents);
        }
    }

    /// Looks for what restricts a policy and cannot be recomputed: a hold, a diagnosis, budgets or recorded rows.
    fn has_plant_state(&self) -> bool {
        let policy_path = self.config.get_released_directory().join(POLICY_FILE);
        let paths = [
            SupervisorState::get_path(&policy_path),
            TrialState::get_path(&policy_path),
            self.config.get_recorded_directory(),
        ];
        let Ok(status) = PolicyStore::new(&self.config).read_status() else { return true };
        status.is_held
            || status.latest.is_some_and(|record| record.diagnosis.is_some())
            || paths.iter().any(|path| path.try_exists().unwrap_or(true))
    }

    /// Does nothing if the files may return, as from an unmounted disk, or if another program has begun to replace them.
    pub(super) fn rebuild_deleted_directory(&self) -> anyhow::Result<()> {
        let is_deleted = self.history.metadata()?.nlink() == 0
            && !self.get_path(HISTORY_FILE).try_exists()?
            && !self.get_path(DIRECTORY_ID_FILE).try_exists()?
            && !self.config.get_released_directory().try_exists()?;
        let Some(shared_columns) = self.shared_columns.as_ref().filter(|_| is_deleted && !self.has_seen_plant_state)
        else {
            return Ok(());
        };
        // Without this copy, `credentials_directory` is read-only, and may lack that of a last-second hold too.
        let id = fs::read(self.config.credentials_directory.join(DIRECTORY_ID_FILE))?;
        fs::create_dir_all(&self.config.data_directory)?;
        if let Some(listed_columns) = &self.listed_columns {
            write_atomically(&self.get_path(LISTED_COLUMNS_FILE), listed_columns, PUBLIC_MODE)?;
        }
        write_atomically(&self.get_path(SHARED_COLUMNS_FILE), shared_columns, PUBLIC_MODE)?;
        copy_atomically(&self.get_path(HISTORY_FILE), &self.history, PRIVATE_MODE)?;
        // The ID comes last, so that an interrupted rebuild counts as a loss.
        write_atomically(&self.get_path(DIRECTORY_ID_FILE), &id, PUBLIC_MODE)?;
        tracing::warn!("data_directory was deleted; rebuilt {HISTORY_FILE} and {SHARED_COLUMNS_FILE}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rebuilt_directory_keeps_the_last_value_of_shared_columns() {
        let root = tempfile::tempdir().unwrap();
        let (data_directory, credentials_directory) = (root.path().join("data"), root.path().into());
        let config = SiteConfig { data_directory, credentials_directory, ..SiteConfig::default() };
        fs::create_dir(&config.data_directory).unwrap();
        fs::write(root.path().join(DIRECTORY_ID_FILE), "id").unwrap();
        let names = [HISTORY_FILE, SHARED_COLUMNS_FILE, LISTED_COLUMNS_FILE];
        names.iter().for_each(|name| fs::write(config.data_directory.join(name), name).unwrap());
        let mut snapshot = DirectorySnapshot::open_directory(&config).unwrap();
        snapshot.update_contents(true);
        fs::remove_dir_all(&config.data_directory).unwrap();
        snapshot.rebuild_deleted_directory().unwrap();
        assert_eq!(names.map(|name| fs::read_to_string(snapshot.get_path(name)).unwrap_or_default()), names);
    }
}
