//! Staged releases. A release with `is_staged` is the *candidate* while it is the last one, and only the pilots get it.
//!
//! A promotion, a rollback and a withdrawal are later releases for all sites, so each of them ends the candidate.

use pessimist_types::{Release, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::tables::{Table, WITHHELD_RELEASE};
use crate::{ChangeKind, Queries, ReadStore, Response, Site, StoreResult};

/// The chain of decisions records it, so that no recovery turns staging off.
pub(crate) const STAGING_POLICY: Table<(), StagingPolicy> = Table::new(65);
/// The sites with the policy's tag. The chain records them, so that no recovery makes a former pilot one again.
pub(crate) const PILOTS: Table<SiteId, SiteId> = Table::new(66);
/// Exists once `PILOTS` follows the tags.
pub(crate) const PILOT_RECORDING: Table<(), ()> = Table::new(67);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StagingPolicy {
    /// The sites with this tag are the pilots.
    pub pilot_tag: String,
    /// For how long a pilot must have run the candidate's setpoints in control mode.
    pub promote_after_seconds: u64,
}

impl StagingPolicy {
    pub fn is_pilot(&self, site: &Site) -> bool {
        site.status.receives_releases() && site.tags.contains(&self.pilot_tag)
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum StagingCommand {
    /// Without a policy, each release goes to all sites at once.
    SetPolicy(Option<StagingPolicy>),
    TagSites {
        sites: Vec<SiteId>,
        added: Vec<String>,
        removed: Vec<String>,
    },
    /// Releases the candidate to all sites, even during a hold. `release` must be the next number. Returns `Release`.
    Promote {
        release: u64,
        now_ms: u64,
    },
    /// Like `Promote`, but refused during a hold, and if the pilots have changed since the ledger had
    /// `revocation_count`.
    PromoteOnEvidence {
        release: u64,
        revocation_count: u64,
        now_ms: u64,
    },
    /// Returns the pilots to what the other sites have, and holds releases. Returns `Release`.
    Reject {
        release: u64,
        /// Absent in an administrator's rollback.
        cause: Option<String>,
        now_ms: u64,
    },
    /// From now on, the chain records which sites are the task's pilots.
    RecordPilots,
}

impl StagingCommand {
    pub(crate) fn describe_change(&self, response: &Response) -> Option<(ChangeKind, String)> {
        Some(match (self, response) {
            (Self::SetPolicy(Some(StagingPolicy { pilot_tag, promote_after_seconds })), _) => (
                ChangeKind::ConfigureReleases,
                format!(
                    "staged releases at the sites with the tag {pilot_tag}, for {promote_after_seconds} s in control"
                ),
            ),
            (Self::SetPolicy(None), _) => (ChangeKind::ConfigureReleases, "turned staged releases off".into()),
            (Self::TagSites { sites, added, removed }, _) => {
                let names: Vec<_> = sites.iter().take(10).map(SiteId::as_str).collect();
                let suffix = if names.len() < sites.len() {
                    format!(" and {} more", sites.len() - names.len())
                } else {
                    String::new()
                };
                let tags =
                    added.iter().map(|tag| format!(" +{tag}")).chain(removed.iter().map(|tag| format!(" -{tag}")));
                (
                    ChangeKind::TagSites,
                    format!("changed the tags of {}{suffix}:{}", names.join(", "), String::from_iter(tags)),
                )
            }
            (Self::Reject { release, cause, .. }, _) => {
                let suffix = cause.as_ref().map(|cause| format!(", since {cause}")).unwrap_or_default();
                (ChangeKind::RollBackRelease, format!("rolled back release {} at the pilots{suffix}", release - 1))
            }
            (_, Response::Release(Release { version, .. })) => {
                (ChangeKind::PromoteRelease, format!("promoted version {version} to all sites"))
            }
            _ => return None,
        })
    }
}

pub trait StagingQueries: ReadStore {
    fn get_staging_policy(&self) -> StoreResult<Option<StagingPolicy>> {
        STAGING_POLICY.get_record(self, &())
    }

    fn are_pilots_recorded(&self) -> StoreResult<bool> {
        Ok(PILOT_RECORDING.get_record(self, &())?.is_some())
    }

    fn get_candidate(&self) -> StoreResult<Option<Release>> {
        Ok(self.list_releases(None, 1)?.pop().filter(|release| release.is_staged))
    }

    /// Returns the candidate if the pilots may use it. A recovery can lose the last change of a tag, so the candidate
    /// then waits for the administrator.
    fn get_active_candidate(&self) -> StoreResult<Option<Release>> {
        let Some(candidate) = self.get_candidate()? else { return Ok(None) };
        Ok((self.get_state()?.restore.is_none() && !self.is_withheld(&candidate)?).then_some(candidate))
    }

    /// Tells whether sites must not newly install `release`, since a recovery may have lost its withdrawal.
    fn is_withheld(&self, release: &Release) -> StoreResult<bool> {
        Ok(WITHHELD_RELEASE.get_record(self, &())? >= Some(release.release))
    }

    /// Returns the last release or withdrawal for all sites.
    fn get_fleet_decision(&self) -> StoreResult<Option<Release>> {
        let mut last = self.list_releases(None, 1)?.pop();
        while let Some(staged) = last.filter(|release| release.is_staged) {
            last = self.list_releases(Some(staged.release), 1)?.pop();
        }
        Ok(last)
    }

    /// Lists the releases that concern `site`, newest first: those for all sites, the candidates that a rollback or a
    /// withdrawal has ended, whose versions that takes back under any release, and at a pilot the current candidate.
    fn list_site_releases(&self, site: &Site) -> StoreResult<Vec<Release>> {
        let is_pilot = self.get_staging_policy()?.is_some_and(|policy| policy.is_pilot(site));
        let candidate = if is_pilot { self.get_active_candidate()? } else { None };
        let mut releases = self.list_releases(None, usize::MAX)?;
        let mut precedes_reversal = false;
        releases.retain(|release| {
            if !release.is_staged {
                precedes_reversal = release.is_reversal();
            }
            !release.is_staged || precedes_reversal || Some(*release) == candidate
        });
        Ok(releases)
    }
}

impl<T: ReadStore + ?Sized> StagingQueries for T {}
