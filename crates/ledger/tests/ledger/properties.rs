//! Random command sequences, with delayed duplicates, against the ledger's internal invariants.
//!
//! The simulation crate checks the promises from outside. These tests reach the commands that no driver would send.

use std::collections::BTreeSet;

use pessimist_ledger::*;
use pessimist_types::{Receipt, RejectionReason, SiteId, UploadStatus};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::harness::*;

const SITE_COUNT: usize = 4;

pub fn create_config(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

#[derive(Debug, Clone)]
enum Operation {
    Upload {
        site: usize,
        rounds_back: u64,
    },
    Defer(prop::sample::Index),
    Resume(prop::sample::Index),
    Open,
    Seal,
    Publish {
        score: f64,
        rejected_count: usize,
    },
    Refuse(RefusalReason),
    SetStatus {
        site: usize,
        status: SiteStatus,
    },
    Start {
        task_text: &'static str,
    },
    Finish(RunStatus),
    StartRecovery,
    FinishRecovery,
    /// Applies an earlier command, which may have been withheld until now.
    Replay(prop::sample::Index),
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    use prop::sample::select;
    let statuses = vec![SiteStatus::Active, SiteStatus::Active, SiteStatus::Active, SiteStatus::Suspended];
    prop_oneof![
        40 => (0..SITE_COUNT, select(vec![0, 0, 0, 1, 2, 3])).prop_map(|(site, rounds_back)| Operation::Upload { site, rounds_back }),
        5 => any::<prop::sample::Index>().prop_map(Operation::Defer),
        3 => any::<prop::sample::Index>().prop_map(Operation::Resume),
        15 => Just(Operation::Open),
        15 => Just(Operation::Seal),
        15 => (97.0..103.0, select(vec![0, 0, 1])).prop_map(|(score, rejected_count)| Operation::Publish { score, rejected_count }),
        2 => select(vec![RefusalReason::NoQuorum, RefusalReason::CheckFailed]).prop_map(Operation::Refuse),
        3 => (0..SITE_COUNT, select(statuses)).prop_map(|(site, status)| Operation::SetStatus { site, status }),
        8 => select(vec!["task", "task", "other task"]).prop_map(|task_text| Operation::Start { task_text }),
        2 => select(vec![RunStatus::Completed, RunStatus::Cancelled]).prop_map(Operation::Finish),
        1 => Just(Operation::StartRecovery),
        6 => Just(Operation::FinishRecovery),
        10 => any::<prop::sample::Index>().prop_map(Operation::Replay),
    ]
}

fn select_upload(index: prop::sample::Index, receipts: Vec<Receipt>) -> Option<Vec<(SiteId, u64)>> {
    let receipt = (!receipts.is_empty()).then(|| index.get(&receipts))?;
    Some(vec![(receipt.site.clone(), receipt.round)])
}

fn create_command(ledger: &Harness, operation: Operation, history: &[Command]) -> Option<Command> {
    let state = ledger.get_state();
    let now_ms = ledger.now_ms;
    let find_round = |rounds_back| ledger.store.get_round(state.last_round.saturating_sub(rounds_back)).unwrap();
    Some(match operation {
        Operation::Upload { site, rounds_back } => {
            ledger.create_upload(ledger.create_header(site, find_round(rounds_back)?.round))
        }
        // No ledger of an earlier version has these commands.
        Operation::Defer(_) | Operation::Resume(_) if state.version.ledger < FORMAT_VERSION => return None,
        Operation::Defer(index) => {
            Command::DeferUploads { uploads: select_upload(index, ledger.store.list_queued_uploads().unwrap())? }
        }
        Operation::Resume(index) => Command::ResumeUploads {
            uploads: select_upload(index, ledger.store.list_deferred_uploads().unwrap())?,
            now_ms,
        },
        Operation::Open => ledger.create_open(),
        Operation::Seal => ledger.create_seal(),
        Operation::Publish { score, rejected_count } => {
            let mut publication = find_round(0).map(|_| ledger.create_publication(score))?;
            let rejected = publication.used.drain(..rejected_count.min(publication.used.len()));
            publication.rejected = rejected.map(|(site, _)| (site, RejectionReason::BytesLost.into())).collect();
            if state.version.ledger == 1 {
                return Some(Command::Publish(publication));
            }
            let mut submission = Submission { rejected: publication.rejected, ..ledger.create_submission(score) };
            submission.used.drain(..submission.rejected.len());
            Command::SubmitCandidate(submission)
        }
        Operation::Refuse(reason) => find_round(0).map(|_| ledger.create_refusal(reason))?,
        Operation::SetStatus { site, status } => Command::SetSiteStatus { site: get_site_id(site), status },
        Operation::Start { task_text } => ledger.create_start(create_spec(task_text, 8)),
        Operation::Finish(status) => Command::FinishRun { run: state.last_run, status, detail: None, now_ms },
        Operation::StartRecovery => Command::Recovery(RecoveryCommand::Start {
            epoch: state.epoch + 1,
            wait_ms: 0,
            source: SourceKind::Backup,
            now_ms,
            rule_revision: RECOVERY_RULE_REVISION,
        }),
        Operation::FinishRecovery => Command::Recovery(RecoveryCommand::Finish { force: true, now_ms }),
        Operation::Replay(index) => index.get(history).clone(),
    })
}

fn check_invariants(store: &MemoryStore) {
    let state = store.get_state().unwrap();
    let uploads = store.list_uploads(None, usize::MAX).unwrap();
    let collect_hashes = |status| -> BTreeSet<_> {
        uploads.iter().filter(|upload| upload.status == status).map(|upload| upload.receipt.hash).collect()
    };
    let pending = store.list_pending_uploads().unwrap();
    let interrupted = store.list_interrupted_uploads().unwrap();
    assert!(interrupted.is_empty() || state.restore.is_some() || state.version.ledger < FORMAT_VERSION);
    let unresolved_hashes = pending.iter().chain(&interrupted).map(|receipt| receipt.hash);
    assert_eq!(collect_hashes(UploadStatus::Pending), unresolved_hashes.collect());
    let blobs = store.list_blobs(BlobKind::Upload, None, usize::MAX).unwrap();
    assert_eq!(
        BTreeSet::from_iter(pending.iter().map(|receipt| receipt.hash)),
        blobs.iter().map(|blob| blob.hash).collect()
    );
    assert!(pending.iter().all(|receipt| !store.is_round_settled(receipt.round).unwrap()));
    assert_eq!(store.list_blobs(BlobKind::MergeState, None, 2).unwrap().len(), state.merge_state.iter().len());

    let mut unlisted = collect_hashes(UploadStatus::Merged);
    let mut parent = None;
    for version in store.list_versions(0, usize::MAX).unwrap() {
        version.check_parent(parent.as_ref()).unwrap();
        for upload in store.get_upload_list(version.manifest.version).unwrap().unwrap() {
            assert!(unlisted.remove(&upload.hash), "{upload:?} is listed twice or is not merged");
        }
        parent = Some(version);
    }
    assert!(unlisted.is_empty());

    let sites = store.list_sites(None, usize::MAX).unwrap();
    assert_eq!(sites.iter().filter(|site| site.status == SiteStatus::Active).count(), state.active_site_count as usize);
    let resolved_count: u64 =
        sites.iter().map(|site| site.statistics.merged_count + site.statistics.rejected_count).sum();
    assert_eq!(resolved_count as usize + pending.len() + interrupted.len(), uploads.len());
    for round in store.list_rounds(0, usize::MAX).unwrap() {
        let missing_count = round.missing_sites.as_ref().map(|sites| sites.len() as u32);
        assert!(missing_count.is_none_or(|count| count + round.reported_count == round.active_site_count), "{round:?}");
    }
    if let Some(round) = state.active_round.and_then(|round| store.get_round(round).unwrap()) {
        assert_eq!(
            store.list_queued_uploads().unwrap().iter().filter(|receipt| receipt.target_round <= round.round).count(),
            round.reported_count as usize
        );
    }
}

proptest! {
    #![proptest_config(create_config(600))]

    #[test]
    fn commands_are_atomic_and_idempotent_and_keep_the_invariants(
        operations in prop::collection::vec((generate_operation(), prop::bool::weighted(0.1)), 0..300),
        has_version_1: bool,
    ) {
        let mut ledger = if has_version_1 { Harness::with_version_1(SITE_COUNT) } else { Harness::with_sites(SITE_COUNT) };
        ledger.start_run("task", 100);
        ledger.open_round();
        let mut history = vec![ledger.create_seal()];
        for (operation, is_withheld) in operations {
            ledger.now_ms += 1;
            let Some(command) = create_command(&ledger, operation, &history) else { continue };
            prop_assert_eq!(&decode_value::<Command>(&encode_value(&command)).unwrap(), &command);
            history.push(command.clone());
            if is_withheld {
                continue;
            }
            let before = ledger.store.clone();
            let is_refused = ledger.apply_command(command.clone()).is_err();
            prop_assert!(!is_refused || ledger.store == before, "the refused {command:?} changed the store");
            let after = ledger.store.clone();
            ledger.apply_command(command.clone()).ok();
            prop_assert!(ledger.store == after, "the repeated {command:?} changed the store");
            ledger.prepare_run();
            check_invariants(&ledger.store);
        }
    }
}
