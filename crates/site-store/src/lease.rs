//! The lease: the cluster's permission for a policy to act. It is kept in memory, so no disk or copy can bring one back.

use std::cell::RefCell;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pessimist_site_policy::{SitePolicy, VerdictKind};
use pessimist_types::Hash;
use serde::{Deserialize, Serialize};

use crate::SiteConfig;
use crate::clearance::{Clearance, METER_VERIFIED_KEY};
use crate::clock::BootTime;
use crate::site_state::{SiteState, StateStore};

/// The lifetime of a lease. It covers an outage over a weekend, and bounds the time for which an offline site misses a
/// withdrawal.
const LEASE_DURATION: Duration = Duration::from_hours(72);
/// The time in which the policy of a rollback may replace the installed file atomically. Then that file is removed, so
/// that the rollback reaches programs that read it directly, whatever delays the download or the derivation.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredLease {
    /// Absent if the cluster's answer only restricts.
    pub(crate) obtained_at: Option<BootTime>,
    /// The number of the current release if it is a rollback, and when the site first heard of it.
    pub rollback: Option<(u64, BootTime)>,
    pub state: SiteState,
}

impl StoredLease {
    /// Whether the policy of a rollback may still replace the installed file.
    pub(crate) fn awaits_replacement(&self) -> bool {
        let age = self.rollback.as_ref().and_then(|(_, received_at)| received_at.measure_age());
        age.is_some_and(|age| age < REPLACEMENT_TIMEOUT)
    }
}

/// What the lease must know about a policy file.
#[derive(Clone)]
pub(crate) struct PolicyOrigin {
    pub version_hash: Hash,
    pub task_hash: Option<Hash>,
    pub verdict: VerdictKind,
    pub(crate) is_meter_verified: bool,
}

impl PolicyOrigin {
    pub(crate) fn find_clearance(&self, state: &SiteState) -> Clearance {
        let is_retracted = self.is_meter_verified && state.is_meter_unverified;
        let clearance = Clearance::new(&state.judgements, self.task_hash, self.is_meter_verified && !is_retracted);
        if is_retracted { clearance.retract_verification() } else { clearance }
    }

    /// Returns `None` unless `path` is a site policy. Nothing else gives live advice.
    pub(crate) fn read_file(path: &Path) -> Option<Self> {
        let SitePolicy { metadata, verdict, .. } = SitePolicy::from_onnx(&fs::read(path).ok()?).ok()?;
        let [version_hash, task_hash] = ["version_hash", "task_hash"].map(|key| metadata.get(key)?.parse().ok());
        Some(Self {
            version_hash: version_hash.unwrap_or_default(),
            task_hash,
            verdict: verdict.kind,
            is_meter_verified: metadata.contains_key(METER_VERIFIED_KEY),
        })
    }
}

/// Returns why `policy` must not act at the site of `store`.
pub(crate) fn find_lease_problem(store: &StateStore, policy: Option<&PolicyOrigin>) -> Option<String> {
    let lease = store.read_lease();
    let age = lease.as_ref().and_then(|lease| lease.obtained_at.as_ref()?.measure_age());
    let age = if store.needs_lease() { age } else { Some(Duration::ZERO) };
    decide_lease_problem(&store.read_state_with(lease), age, policy)
}

/// The only rule for what may act at a site. `lease_age` is `None` without a lease of this boot.
fn decide_lease_problem(
    state: &SiteState,
    lease_age: Option<Duration>,
    policy: Option<&PolicyOrigin>,
) -> Option<String> {
    let problem = if state.is_revoked {
        "the cluster refuses this site, which was revoked or enrolled elsewhere"
    } else if state.hold.hold.withdrawn_at_ms.is_some() {
        "the policy was withdrawn at this plant"
    } else if state.is_missing {
        "data_directory has no valid state.json: its disk is unmounted, or it was lost"
    } else if policy.is_some_and(|policy| state.is_version_refused(policy.version_hash)) {
        "the policy was withdrawn or rolled back, or the site's lease does not name it"
    } else if lease_age.is_none() {
        "the site has no lease: its agent cannot run, has not reached the cluster since this machine started, or \
         now uses another data_directory"
    } else if lease_age > Some(LEASE_DURATION) {
        "the site's lease has expired: its agent has not reached the cluster for 72 hours"
    } else {
        let policy = policy?;
        let verdict = policy.find_clearance(state).find_restriction()?;
        return (policy.verdict < verdict.kind).then_some(verdict.reason);
    };
    Some(problem.into())
}

/// Tells `advise` and `control` whether a policy file may act.
pub struct LeaseCheck {
    config: SiteConfig,
    policy_path: PathBuf,
    /// The policy file's origin, with the inode, size and change time at which it was read.
    origin: RefCell<Option<([i64; 4], Option<PolicyOrigin>)>>,
}

impl LeaseCheck {
    pub fn new(config: &SiteConfig, policy_path: &Path) -> Self {
        Self { config: config.clone(), policy_path: policy_path.into(), origin: RefCell::default() }
    }

    /// Returns the given config, and one for each data directory that has the file, also behind a symbolic link.
    fn list_configs(&self) -> impl Iterator<Item = SiteConfig> + use<> {
        let paths = [std::path::absolute(&self.policy_path), self.policy_path.canonicalize()].into_iter().flatten();
        let directories = paths.filter_map(|path| {
            let parent = path.parent().filter(|parent| parent.ends_with("released") || parent.ends_with("latest"))?;
            Some(parent.parent()?.to_owned())
        });
        let configs = directories.map(|data_directory| SiteConfig { data_directory, ..SiteConfig::default() });
        [self.config.clone()].into_iter().chain(configs)
    }

    fn is_released_by(&self, config: &SiteConfig) -> bool {
        let released_path = config.get_policy_path();
        let [actual, released] = [&self.policy_path, &released_path].map(|path| path.canonicalize().ok());
        actual.is_some() && actual == released
    }

    fn read_origin(&self) -> Option<PolicyOrigin> {
        let metadata = self.policy_path.metadata().ok()?;
        let key = [metadata.ino() as i64, metadata.len() as i64, metadata.ctime(), metadata.ctime_nsec()];
        let mut cache = self.origin.borrow_mut();
        cache.take_if(|(cached_key, _)| *cached_key != key);
        cache.get_or_insert_with(|| (key, PolicyOrigin::read_file(&self.policy_path))).1.clone()
    }

    /// Returns why the file must not act now. At an enrolled site that applies to any file, and in the output of
    /// `local` to the released one.
    pub fn find_problem(&self) -> Option<String> {
        let config = self.list_configs().find(SiteConfig::is_enrolled)?;
        let store = StateStore::new(&config);
        (store.needs_lease() || self.is_released_by(&config)).then_some(())?;
        find_lease_problem(&store, self.read_origin().as_ref())
    }

    /// Like [`Self::find_problem`], but a replay may preview any file other than the released one.
    pub fn find_replay_problem(&self) -> Option<String> {
        self.list_configs().any(|config| self.is_released_by(&config)).then(|| self.find_problem())?
    }
}
