//! Checks a recorded history and the exported `ledger.json` against the promises.
//!
//! It uses none of the ledger's rules: the numbers 60%, 2% and two versions are written out again here.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_types::{Hash, SiteId};
use serde::Deserialize;

use crate::history::History;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    /// After the faults stop, the cluster publishes and finishes its runs unaided.
    Liveness,
    /// Replicas that applied the same log hold the same ledger.
    Determinism,
    /// After a power loss, a replica's storage opens and has every entry that it has acknowledged.
    Durability,
    /// A recovery keeps what the reporting sites have stored, and uses no number again that any site has seen.
    Recovery,
    /// No release is untrained, and no run replaces a release of its policy with a worse version.
    Release,
    /// A scheduled run starts once.
    Schedule,
    /// No assertion in the code under test fails.
    NoPanic,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

macro_rules! verify {
    ($promise:ident, $condition:expr, $($detail:tt)+) => {
        let is_kept: bool = $condition;
        if !is_kept {
            return Err($crate::Violation { promise: $crate::Promise::$promise, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use verify;

#[derive(Deserialize)]
pub struct Export {
    pub versions: Vec<Version>,
    pub rounds: Vec<Round>,
    pub uploads: Vec<Upload>,
    pub releases: Vec<Release>,
}

#[derive(Debug, Deserialize)]
pub struct Release {
    version: usize,
    run: Option<u64>,
    is_withdrawal: bool,
}

#[derive(Debug, Deserialize)]
pub struct Version {
    version: u64,
    round: Option<u64>,
    hash: Hash,
    parent_hash: Option<Hash>,
    model_hash: Hash,
    uploads: Vec<UploadKey>,
}

#[derive(Debug, Deserialize)]
pub struct Round {
    round: u64,
    outcome: String,
    reason: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct UploadKey {
    site: SiteId,
    round: u64,
    hash: Hash,
}

#[derive(Debug, Deserialize)]
pub struct Upload {
    #[serde(flatten)]
    key: UploadKey,
    status: String,
    version: Option<u64>,
    reason: Option<String>,
}

/// Checks what sites were told about versions. It applies at any time, even to a cluster that hangs.
pub fn check_announcements(
    history: &History,
    export: &Export,
    is_stored: impl Fn(Hash) -> bool,
) -> Result<(), Violation> {
    for (index, version) in export.versions.iter().enumerate() {
        let parent_hash = index.checked_sub(1).map(|parent| export.versions[parent].hash);
        verify!(
            P1,
            version.version == index as u64 && version.parent_hash == parent_hash,
            "{version:?} breaks the chain"
        );
        verify!(P1, is_stored(version.model_hash), "the model of version {index} is on no disk");
    }
    for (site, version, hash) in &history.announcements {
        let is_unchanged = export.versions.get(*version as usize).is_some_and(|kept| kept.hash == *hash);
        verify!(P1, is_unchanged, "version {version}, announced to {site} with hash {hash}, changed or was lost");
    }
    let mut highest_versions = BTreeMap::new();
    for (site, version, _) in &history.announcements {
        let highest = highest_versions.insert(site, version);
        verify!(P4, highest <= Some(version), "{site} received version {version} after version {highest:?}");
    }
    Ok(())
}

pub fn check_merges(history: &History, export: &Export) -> Result<(), Violation> {
    let mut merges = BTreeMap::new();
    let mut best_score = f64::NEG_INFINITY;
    let mut previous_score = f64::NEG_INFINITY;
    for version in &export.versions {
        let (number, origin) = (version.version, &history.models[&version.model_hash]);
        let listed: BTreeSet<Hash> = version.uploads.iter().map(|upload| upload.hash).collect();
        verify!(P2, listed == origin.uploads, "version {number} lists {listed:?}, but used {:?}", origin.uploads);
        for upload in &version.uploads {
            verify!(P2, merges.insert(upload, number).is_none(), "{upload:?} was merged twice");
            let base = history.base_versions[&upload.hash];
            verify!(
                P2,
                (base + 1..=base + 3).contains(&number),
                "{upload:?} from version {base} is in version {number}"
            );
        }
        if let Some(round) = version.round {
            let registry = &history.active_sites[&round];
            let sites: BTreeSet<_> =
                version.uploads.iter().map(|upload| &upload.site).filter(|site| registry.contains(site)).collect();
            verify!(
                P5,
                sites.len() * 100 >= registry.len() * 60,
                "version {number} used {} of {} sites",
                sites.len(),
                registry.len()
            );
            for baseline in [previous_score, best_score] {
                verify!(
                    P5,
                    origin.score >= baseline - baseline.abs() * 0.02,
                    "version {number} scores {} against {baseline}",
                    origin.score
                );
            }
        } else {
            best_score = origin.score;
        }
        (previous_score, best_score) = (origin.score, best_score.max(origin.score));
    }
    for upload in &export.uploads {
        verify!(P2, upload.version == merges.remove(&upload.key), "{upload:?} disagrees with the versions' lists");
    }
    verify!(P2, merges.is_empty(), "{merges:?} were merged but never recorded");
    for round in &export.rounds {
        let version_count = export.versions.iter().filter(|version| version.round == Some(round.round)).count();
        let expected = if round.outcome == "published" { (1, false) } else { (0, true) };
        verify!(P5, (version_count, round.reason.is_some()) == expected, "{round:?} made {version_count} versions");
    }
    Ok(())
}

pub fn check_releases(history: &History, export: &Export) -> Result<(), Violation> {
    let get_origin = |release: &Release| &history.models[&export.versions[release.version].model_hash];
    let mut previous = None;
    for release in &export.releases {
        verify!(Release, release.is_withdrawal || get_origin(release).is_trained, "{release:?} is untrained");
        if let Some(previous @ &Release { version, is_withdrawal: false, .. }) = previous.replace(release)
            && release.run.is_some()
            && (version..release.version).all(|index| export.versions[index].round.is_some())
        {
            verify!(
                Release,
                get_origin(release).score >= get_origin(previous).score,
                "{release:?} is worse than {previous:?}"
            );
        }
    }
    Ok(())
}

/// Applies once no run is active.
pub fn check_outcomes(history: &History, export: &Export) -> Result<(), Violation> {
    let uploads: BTreeMap<_, _> = export.uploads.iter().map(|upload| (upload.key.clone(), upload)).collect();
    for upload in &export.uploads {
        let is_resolved = match upload.status.as_str() {
            "merged" => upload.version.is_some(),
            "rejected" => upload.reason.as_ref().is_some_and(|reason| reason != "bytes_lost"),
            _ => false,
        };
        verify!(P3, is_resolved, "{upload:?} is unresolved or was lost");
    }
    let mut receipts = BTreeMap::new();
    for reply in &history.replies {
        let receipt = &reply.receipt;
        let key = UploadKey { site: receipt.site.clone(), round: receipt.round, hash: receipt.hash };
        let is_consistent = uploads.get(&key).is_some_and(|upload| {
            (reply.version.is_none() && reply.reason.is_none()) || reply.version == upload.version
        });
        verify!(P3, is_consistent, "the reply {reply:?} disagrees with the final {:?}", uploads.get(&key));
        verify!(P3, *receipts.entry(key).or_insert(receipt) == receipt, "the receipt {receipt:?} changed");
    }
    Ok(())
}
