//! What a site's policy files and its state say, as `policy status` and the heartbeat report it.

use anyhow::Result;
use pessimist_site_policy::SitePolicy;
use serde::Serialize;

use super::{PolicyStore, get_verdict, has_undone_policy, restrict_record};
use crate::lease::{PolicyOrigin, find_lease_problem};
use crate::policy_directory::POLICY_FILE;
use crate::records::PolicyRecord;

#[derive(Debug, Default, Serialize)]
pub struct PolicyStatus {
    #[serde(skip)]
    pub share_costs: bool,
    #[serde(skip)]
    pub has_trial: bool,
    pub is_held: bool,
    /// When `policy withdraw` removed the policy, unless one was installed since.
    pub withdrawn_at_ms: Option<u64>,
    /// The cluster has stored the hold, the withdrawal or their end, so no earlier copy of the site can undo it.
    pub is_hold_confirmed: bool,
    /// `data_directory` has no state file. The budgets and an unconfirmed withdrawal may be lost with it.
    pub is_held_after_data_loss: bool,
    pub is_revoked: bool,
    /// Why `advise` and `control` ignore the installed policy.
    pub lease_problem: Option<String>,
    /// Whether `released/policy.onnx` exists.
    pub has_policy: bool,
    /// The installed policy was withdrawn or rolled back, but its file is not removed yet. `advise` and `control`
    /// ignore it.
    pub is_removal_pending: bool,
    pub installed: Option<PolicyRecord>,
    /// The alliance's newest release that has reached the site.
    pub latest: Option<PolicyRecord>,
}

impl PolicyStatus {
    /// Returns `latest` unless the plant runs it. A held release is derived again, and its verdict can change.
    pub fn get_uninstalled_record(&self) -> Option<&PolicyRecord> {
        let (latest, installed) = (self.latest.as_ref()?, self.installed.as_ref().filter(|_| self.has_policy));
        let is_installed = installed.is_some_and(|installed| {
            let [first, second] =
                [installed, latest].map(|record| (record.adopted, &record.reason, record.estimated_gain_percent));
            installed.release == latest.release && (!self.is_held || first == second)
        });
        (!is_installed).then_some(latest)
    }
}

impl PolicyStore {
    pub fn read_status(&self) -> Result<PolicyStatus> {
        // `resume` installs the policy before it ends the hold.
        let (state, has_policy) = (self.states.read_state(), self.released_directory.has_policy()?);
        let mut installed = self.released_directory.read_record()?.map(|record| self.update_verdict(record));
        let mut lease_problem = None;
        if let Some(record) = installed.as_mut().filter(|_| has_policy) {
            let (task_hash, is_meter_verified) = (self.released_directory.read_task_hash(), self.is_meter_verified);
            let (version_hash, verdict) = (record.release.hash, get_verdict(record));
            let mut origin = PolicyOrigin { version_hash, task_hash, verdict, is_meter_verified };
            // A held file may have been derived under another config, and the live processes go by the file.
            if let Some(held) =
                state.is_held().then(|| PolicyOrigin::read_file(&self.released_directory.0.join(POLICY_FILE))).flatten()
            {
                origin.is_meter_verified = held.is_meter_verified;
            }
            lease_problem = find_lease_problem(&self.states, Some(&origin));
            // A held file is frozen, but the lease applies a later flag to it.
            restrict_record(record, &origin.find_clearance(&state));
        }
        Ok(PolicyStatus {
            share_costs: self.share_costs,
            has_trial: self.has_trial,
            is_held: state.is_held(),
            withdrawn_at_ms: state.hold.hold.withdrawn_at_ms,
            is_hold_confirmed: state.hold.is_confirmed || !self.needs_lease(),
            is_held_after_data_loss: state.is_missing,
            is_revoked: state.is_revoked,
            lease_problem,
            has_policy,
            is_removal_pending: has_policy
                && (state.is_withdrawn_at_plant() || has_undone_policy(&state, &self.released_directory)),
            installed,
            latest: self.latest_directory.read_record()?,
        })
    }

    /// A record of release 0.2.0 has no verdict, and this release may not adopt the policy that it describes.
    fn update_verdict(&self, record: PolicyRecord) -> PolicyRecord {
        let read_verdict =
            || Some(SitePolicy::from_onnx(&self.released_directory.read_files().ok()??.onnx).ok()?.verdict);
        match (record.adopted && record.verdict.is_none()).then(read_verdict).flatten() {
            Some(verdict) if !verdict.is_adopted() => PolicyRecord {
                adopted: false,
                verdict: Some(verdict.kind),
                reason: verdict.reason,
                estimated_gain: None,
                estimated_gain_percent: None,
                ..record
            },
            _ => record,
        }
    }
}
