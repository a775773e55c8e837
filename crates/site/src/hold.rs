//! The engineer's hold and withdrawal. Each has a copy beside the credentials, which outlasts an unmounted data
//! directory and an earlier copy of it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pessimist_files::PUBLIC_MODE;
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::runtime::get_now_ms;

use crate::SiteConfig;
use crate::directory_id::DIRECTORY_ID_FILE;
use crate::records::{HoldRecord, read_record, write_record};
use crate::storage::remove_durably;

/// Releases are held while any of the files exists. The caller of a method that writes must exclude other writers.
#[derive(Clone)]
pub(crate) struct HoldFiles {
    path: PathBuf,
    hold_copy_path: PathBuf,
    /// It has its own name, so that the files of an earlier hold cannot overwrite it.
    withdrawal_copy_path: PathBuf,
    credentials_directory: Option<PathBuf>,
}

impl HoldFiles {
    pub(crate) fn new(config: &SiteConfig) -> Self {
        let has_credentials = !config.credentials_directory.as_os_str().is_empty();
        let copy_directory = if has_credentials { &config.credentials_directory } else { &config.data_directory };
        Self {
            path: config.data_directory.join("hold.json"),
            hold_copy_path: copy_directory.join("hold-copy.json"),
            withdrawal_copy_path: copy_directory.join("withdrawal-copy.json"),
            credentials_directory: has_credentials.then(|| config.credentials_directory.clone()),
        }
    }

    /// The dashboard's user may lack access to the copies.
    pub(crate) fn is_held(&self) -> Result<bool> {
        Ok(self.path.try_exists()? || self.hold_copy_path.exists() || self.withdrawal_copy_path.exists())
    }

    /// A copy without credentials beside it may be in an empty mount point, where the returning disk hides it.
    pub(crate) fn has_durable_copy(&self) -> bool {
        self.get_copy_path(&self.read_hold()).exists() && self.ensure_copies_reachable().is_ok()
    }

    /// A copy that is unmounted or inaccessible looks absent, and would keep its hold in force.
    pub(crate) fn ensure_copies_reachable(&self) -> Result<()> {
        let Some(directory) = &self.credentials_directory else { return Ok(()) };
        Credentials::read_identity(directory).map(drop).with_context(|| {
            format!(
                "credentials_directory {} may have a copy of the hold, but is unmounted or inaccessible, or the site \
                 is not enrolled",
                directory.display()
            )
        })
    }

    /// The agent's first start stores the data directory's ID beside the copies.
    pub(crate) fn is_held_before_first_start(&self) -> Result<bool> {
        let id_path = self.credentials_directory.as_ref().map(|directory| directory.join(DIRECTORY_ID_FILE));
        Ok(self.has_durable_copy() && !id_path.map_or(Ok(false), |path| path.try_exists())?)
    }

    fn get_copy_path(&self, hold: &HoldRecord) -> &Path {
        if hold.withdrawn_at_ms.is_some() { &self.withdrawal_copy_path } else { &self.hold_copy_path }
    }

    /// A damaged file still holds releases.
    pub(crate) fn read_hold(&self) -> HoldRecord {
        let [hold, copy] = [&self.path, &self.withdrawal_copy_path]
            .map(|path| read_record::<HoldRecord>(path).ok().flatten().unwrap_or_default());
        HoldRecord { withdrawn_at_ms: hold.withdrawn_at_ms.max(copy.withdrawn_at_ms), ..hold }
    }

    pub(crate) fn write_hold(&self, hold: HoldRecord) -> Result<()> {
        let (is_withdrawal, hold) = (hold.withdrawn_at_ms.is_some(), HoldRecord { held_at_ms: get_now_ms(), ..hold });
        let copy_path = self.get_copy_path(&hold);
        // `credentials_directory` may be read-only.
        write_record(copy_path, &hold, PUBLIC_MODE).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        write_record(&self.path, &hold, PUBLIC_MODE)?;
        if is_withdrawal { Ok(()) } else { remove_copy(&self.withdrawal_copy_path) }
    }

    pub(crate) fn remove_hold(&self) -> Result<()> {
        remove_copy(&self.withdrawal_copy_path)?;
        remove_copy(&self.hold_copy_path)?;
        Ok(remove_durably(&self.path)?)
    }
}

/// A read-only file system refuses even the removal of a missing file.
fn remove_copy(path: &Path) -> Result<()> {
    if path.exists() {
        remove_durably(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
