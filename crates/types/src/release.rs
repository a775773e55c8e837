//! Releases, withdrawals and rollbacks.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Hash;
use crate::field_format::{is_omitted, since_format_2, since_format_5};

/// A decision on what the plants use. Release numbers increase, even when the version is older.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Release {
    pub release: u64,
    pub version: u64,
    /// The hash of the version's manifest. Both are zero in a withdrawal of a restored ledger that had no version.
    pub hash: Hash,
    /// The run that made the release, unless an administrator did.
    pub run: Option<u64>,
    pub released_at_ms: u64,
    /// If true, the plants stop using `version` and return to their own controllers.
    #[serde(default, with = "since_format_2")]
    pub is_withdrawal: bool,
    /// For a rollback, the earlier release that it repeats.
    #[serde(default, with = "since_format_2")]
    pub restored_release: Option<u64>,
    /// If true, only the pilots use it, and only until the next release.
    #[serde(default, with = "since_format_5", skip_serializing_if = "is_omitted")]
    pub is_staged: bool,
}

impl Release {
    /// Returns `version`, unless this is a withdrawal that names none.
    pub fn get_named_version(&self) -> Option<u64> {
        (!self.is_withdrawal || self.hash != Hash::default()).then_some(self.version)
    }

    /// Tells whether this takes the policy of the earlier release `installed` from the plants, also from held ones.
    pub fn undoes_release(&self, installed: &Self) -> bool {
        let skips_installed = self.restored_release.is_some_and(|target| target < installed.get_origin());
        self.is_withdrawal || skips_installed && self.version != installed.version
    }

    /// Like [`Self::undoes_release`], if either is of a lost history, whose numbers a restore may have used again.
    pub fn undoes_earlier_release(&self, installed: &Self) -> bool {
        (installed.released_at_ms, installed.release) < (self.released_at_ms, self.release)
            && self.undoes_release(installed)
    }

    pub fn is_reversal(&self) -> bool {
        self.is_withdrawal || self.restored_release.is_some()
    }

    /// Returns the number of the release that first made this decision.
    pub fn get_origin(&self) -> u64 {
        self.restored_release.unwrap_or(self.release)
    }
}
