//! Keeps a replica whose reference command is outdated, as after a rebuild, from scoring a run.
//!
//! Logs and scratch files differ between replicas that have the same command, so a difference alone is no error.
//! The replicas are ranked, and one of the best leads. Between those, the score that a majority gives one model decides.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pessimist_consensus::Member;
use pessimist_ledger::{Hash, Queries, is_within_tolerance};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{ErrorCode, MAX_PAGE_SIZE};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::baselines::retry_check;
use super::{Driver, HealthCheckRequest};
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// After this time, the replies of a majority are enough.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(5);
/// A relative tolerance alone permits no rounding error in a score of 0.
const ABSOLUTE_SCORE_TOLERANCE: f64 = 1e-6;

/// A replica's files for a run's reference command.
#[derive(Debug, Serialize, Deserialize)]
pub struct InstalledCheck {
    id: String,
    file_digests: BTreeMap<String, String>,
    /// Whether the replica's task.toml describes the run's task.
    has_task: bool,
}

/// The signs that a replica's check is outdated, the strongest first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    has_other_task: bool,
    /// Runs have used this check, but later that of another replica.
    is_superseded: bool,
    /// The number of files in which it differs from a majority of the voters.
    deviation_count: usize,
}

/// `history` holds the check IDs of the runs, newest first.
fn compute_rank(check: &InstalledCheck, checks: &[&InstalledCheck], voter_count: usize, history: &[String]) -> Rank {
    let find_age = |check: &InstalledCheck| history.iter().position(|id| *id == check.id);
    let (age, min_age) = (find_age(check), checks.iter().filter_map(|check| find_age(check)).min());
    let is_deviation = |&(path, digest): &(&String, &String)| {
        let others: Vec<_> = checks.iter().filter_map(|other| other.file_digests.get(path)).collect();
        let is_majority = |other| 2 * others.iter().filter(|&third| third == other).count() > voter_count;
        others.iter().any(|other| *other != digest && is_majority(other))
    };
    Rank {
        has_other_task: !check.has_task,
        is_superseded: age > min_age,
        deviation_count: check.file_digests.iter().filter(is_deviation).count(),
    }
}

/// Whether a leader with the check `own` must yield to a replica with `other`. `checks` includes both.
fn is_outdated(
    own: &InstalledCheck,
    other: &InstalledCheck,
    checks: &[&InstalledCheck],
    voter_count: usize,
    history: &[String],
) -> bool {
    // Whether the two differ in a file whose content or absence in `check` may be a majority's, with the silent voters.
    // Such files are not counted, since scratch files would outweigh an added or removed input.
    let has_support = |check: &InstalledCheck| {
        let paths = own.file_digests.keys().chain(other.file_digests.keys());
        paths.filter(|&path| own.file_digests.get(path) != other.file_digests.get(path)).any(|path| {
            let opponents = checks.iter().filter(|third| third.file_digests.get(path) != check.file_digests.get(path));
            2 * opponents.count() < voter_count
        })
    };
    let is_last_used = |check: &InstalledCheck| history.first() == Some(&check.id);
    let [own_rank, other_rank] = [own, other].map(|check| compute_rank(check, checks, voter_count, history));
    match own_rank.cmp(&other_rank) {
        Ordering::Equal => !has_support(own) && (has_support(other) || (is_last_used(other) && !is_last_used(own))),
        ordering => ordering.is_gt(),
    }
}

/// Whether two scores of one model can come from the same check. Machines can round differently.
fn is_similar(left: f64, right: f64) -> bool {
    (left - right).abs() <= ABSOLUTE_SCORE_TOLERANCE
        || (is_within_tolerance(left, right) && is_within_tolerance(right, left))
}

impl Coordinator {
    /// Returns `None` if this node's task.toml has another command.
    pub async fn read_installed_check(&self, run: u64) -> Result<Option<InstalledCheck>> {
        let context = self.get_run_context(run).await?;
        self.use_task_directory(run_blocking(move || {
            Ok(context.load_reference_check().ok().map(|check| InstalledCheck {
                id: check.get_id().to_owned(),
                file_digests: check.list_file_digests(),
                has_task: context.is_task_installed(),
            }))
        }))
        .await
    }
}

impl Driver {
    /// Passes the leadership on if another replica has a more current check. `model_hash` is as in a health check.
    pub(super) async fn require_current_check(&self, run: u64, model_hash: Option<Hash>) -> Result<()> {
        let coordinator = &self.coordinator;
        if coordinator.get_run_context(run).await?.task.reference.command.is_none() {
            return Ok(());
        }
        let voters = coordinator.consensus.get_status().get_voters();
        let others = self.fetch_installed_checks(run, &voters).await?;
        // A task that is installed during a run does not end it.
        let Some(own) = coordinator.read_installed_check(run).await? else { return Ok(()) };
        let runs = coordinator.read_ledger(|ledger| ledger.list_runs(None, MAX_PAGE_SIZE))?;
        let history: Vec<_> = runs.into_iter().filter_map(|run| Some(run.baselines?.check_id)).collect();
        let checks: Vec<_> = others.iter().map(|(_, check)| check).chain([&own]).collect();
        let better: Vec<_> =
            others.iter().filter(|(_, other)| is_outdated(&own, other, &checks, voters.len(), &history)).collect();
        let request = HealthCheckRequest { run, model_hash };
        if better.is_empty() {
            // A replica that would yield for its files could pass the leadership back.
            let is_eligible = |check: &InstalledCheck| {
                !checks.iter().any(|other| is_outdated(check, other, &checks, voters.len(), &history))
            };
            return self.require_majority_score(request, &voters, &own, &others, is_eligible).await;
        }
        let names: Vec<_> = better.iter().map(|(voter, _)| voter.peer.name.as_str()).collect();

        let mut successors = coordinator.list_successors(&voters);
        successors.retain(|voter| names.contains(&voter.peer.name.as_str()));
        let error_code = if successors.is_empty() { ErrorCode::Unavailable } else { ErrorCode::InvalidRequest };
        let cause = format!("the reference command's files differ from those on {}", names.join(", "));
        match self.find_healthy_voter(successors, &HealthCheckRequest { run, model_hash: None }).await {
            Some(successor) => {
                tracing::warn!(successor = successor.peer.name, "{cause}; passing the leadership");
                self.pass_leadership(&successor).await
            }
            None if 2 * better.len() > voters.len() => Err(Error::new(
                error_code,
                format!("{cause}, which cannot run it; install the same task directory on every node"),
            )),
            None => {
                // A missed ping can keep a replica from leading for a moment, but its check still applies.
                for (voter, _) in better {
                    if let Some(score) = self.request_score_with_retries(voter, &request).await
                        && !is_similar(self.compute_own_score(request).await?, score)
                    {
                        return Err(Error::new(ErrorCode::Unavailable, format!("{cause}, which cannot lead yet")));
                    }
                }
                Ok(())
            }
        }
    }

    /// A replica without a score leaves the comparison, so it gets as many attempts as the leader's own check.
    async fn request_score_with_retries(&self, voter: &Member, request: &HealthCheckRequest) -> Option<f64> {
        let cause = format!("node {} has given no score", voter.peer.name);
        retry_check(|| self.request_score(voter, request).map(|score| score.ok_or(&cause))).await.ok()
    }

    /// The step needs this model's score too, so a failure ends it.
    async fn compute_own_score(&self, request: HealthCheckRequest) -> Result<f64> {
        retry_check(|| self.coordinator.run_health_check(request)).await
    }

    /// Digests cannot tell an input from a log, so this compares the scores of the replicas whose files differ.
    /// While the scores conflict and only the silent voters could complete a majority, the run waits.
    async fn require_majority_score(
        &self,
        request: HealthCheckRequest,
        voters: &[Member],
        own: &InstalledCheck,
        others: &[(Member, InstalledCheck)],
        is_eligible: impl Fn(&InstalledCheck) -> bool,
    ) -> Result<()> {
        let (equal, different): (Vec<_>, Vec<_>) =
            others.iter().partition(|(_, other)| other.file_digests == own.file_digests);
        let is_majority = |count: usize| 2 * count > voters.len();
        if is_majority(1 + equal.len()) || !different.iter().any(|(_, other)| is_eligible(other)) {
            return Ok(());
        }
        let start = Instant::now();
        let own_score = self.compute_own_score(request).await?;
        let hedge_delay = MINORITY_TIMEOUT + 2 * start.elapsed();
        let count_votes = |scores: &[f64], score| scores.iter().filter(|&&other| is_similar(other, score)).count();
        let (mut scores, mut conflicts) = (vec![own_score; 1 + equal.len()], Vec::new());
        // One call at a time unless it hangs, since replicas can share a directory with a scratch file.
        let (mut waiting, mut calls) = (different.into_iter(), FuturesUnordered::new());
        loop {
            calls.extend(waiting.next().map(|(voter, check)| {
                self.request_score_with_retries(voter, &request).map(move |score| Some((voter, check, score?)))
            }));
            let (voter, check, score) = match tokio::time::timeout(hedge_delay, calls.next()).await {
                Ok(Some(Some(reply))) => reply,
                Ok(None) => break,
                Ok(Some(None)) | Err(_) => continue,
            };
            scores.push(score);
            if is_majority(count_votes(&scores, own_score)) {
                return Ok(());
            }
            if !is_similar(score, own_score) && is_eligible(check) {
                conflicts.push((voter, score));
            }
        }
        let Some(&(voter, score)) = conflicts.iter().max_by_key(|(_, score)| count_votes(&scores, *score)) else {
            return Ok(());
        };
        let name = &voter.peer.name;
        let cause = format!("the reference command scores the same model {own_score} here and {score} on {name}");
        let has_majority = |successor: &Member| {
            conflicts.iter().any(|&(voter, score)| voter.id == successor.id && is_majority(count_votes(&scores, score)))
        };
        if let Some(successor) = self.coordinator.list_successors(voters).into_iter().find(has_majority) {
            tracing::warn!(successor = successor.peer.name, "{cause}; passing the leadership");
            return self.pass_leadership(&successor).await;
        }
        // A noisy command has no majority, however long the run waits.
        if scores.len() == voters.len() && !has_majority(voter) {
            return Ok(());
        }
        Err(Error::new(ErrorCode::Unavailable, format!("{cause}; install the same task directory on every node")))
    }

    /// Returns the checks of the other voters. With this node, a majority must answer.
    async fn fetch_installed_checks(&self, run: u64, voters: &[Member]) -> Result<Vec<(Member, InstalledCheck)>> {
        let others = voters.iter().filter(|voter| voter.peer.name != self.coordinator.config.name);
        let requests = others.map(async |voter| {
            let peer = self.coordinator.peers.get_member_peer(voter);
            tokio::select! {
                biased;
                result = peer.fetch_installed_check(run) => result.ok().map(|check| Some((voter.clone(), check?))),
                () = self.coordinator.wait_until_silent(&peer) => None,
            }
        });
        let mut requests: FuturesUnordered<_> = requests.collect();
        let (deadline, mut replies) = (Instant::now() + MINORITY_TIMEOUT, Vec::new());
        while !requests.is_empty() {
            tokio::select! {
                reply = requests.next() => replies.extend(reply.flatten()),
                () = tokio::time::sleep_until(deadline), if replies.len() >= voters.len() / 2 => break,
            }
        }
        if replies.len() < voters.len() / 2 {
            let message = "cannot compare the reference command's files with a majority of the replicas";
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        Ok(replies.into_iter().flatten().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indices of the replicas to which the first one yields.
    /// A directory is a list of `name=digest`, and is also its check's ID.
    fn list_successors(directories: &[&str], voter_count: usize, history: &[&str]) -> Vec<usize> {
        let parse_file = |file: &str| file.split_once('=').map(|(name, digest)| (name.into(), digest.into())).unwrap();
        let create_check = |directory: &&str| InstalledCheck {
            id: directory.to_string(),
            file_digests: directory.split(' ').map(parse_file).collect(),
            has_task: true,
        };
        let checks: Vec<_> = directories.iter().map(create_check).collect();
        let checks: Vec<_> = checks.iter().collect();
        let history: Vec<_> = history.iter().map(|id| id.to_string()).collect();
        (1..checks.len())
            .filter(|&index| is_outdated(checks[0], checks[index], &checks, voter_count, &history))
            .collect()
    }

    const UPDATES: [(&str, &str); 3] = [("a=1", "a=2"), ("a=1", "a=1 b=1"), ("a=1 b=1", "a=1")];

    #[test]
    fn edited_added_or_removed_file_is_current_on_a_majority() {
        for (old, new) in UPDATES {
            assert!(list_successors(&[new, new, old], 3, &[old]).is_empty(), "{new}");
            assert_eq!(list_successors(&[old, new, new], 3, &[old]), [1, 2], "{new}");
            assert_eq!(list_successors(&[new, old, old], 3, &[old]), [1, 2], "{new}");
        }
    }

    #[test]
    fn leader_keeps_a_new_check_that_silent_voters_may_have() {
        for (old, new) in UPDATES {
            assert!(list_successors(&[new, old], 3, &[old]).is_empty(), "{new}");
            assert!(list_successors(&[new, old, old], 5, &[old]).is_empty(), "{new}");
            assert_eq!(list_successors(&[new, old, old, old], 5, &[old]), [1, 2, 3], "{new}");
            assert_eq!(list_successors(&[old, new], 3, &[new, old]), [1], "{new}");
        }
    }

    #[test]
    fn scratch_files_do_not_favor_the_old_check() {
        for (old, new) in UPDATES {
            let [used_old, used_new] = [old, new].map(|directory| format!("{directory} x=1 y=1"));
            assert_eq!(list_successors(&[&used_new, new, old], 3, &[old]), [1], "{new}");
            assert!(list_successors(&[new, &used_new, old], 3, &[old]).is_empty(), "{new}");
            assert_eq!(list_successors(&[new, &used_new, &used_old], 3, &[&used_old]), [1], "{new}");
            assert!(list_successors(&[&used_new, new, &used_old], 3, &[&used_old]).is_empty(), "{new}");
        }
    }
}
