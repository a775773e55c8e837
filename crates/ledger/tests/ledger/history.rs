//! Old rounds in history files.

use std::collections::HashMap;

use pessimist_ledger::*;
use pessimist_types::{Hash, RejectionReason};

use crate::harness::*;
use crate::upgrade::create_upgrade;

/// A ledger beside its history files.
#[derive(Default)]
struct StoreWithFiles {
    rows: MemoryStore,
    files: HashMap<Hash, Vec<u8>>,
}

impl ReadStore for StoreWithFiles {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.rows.get_value(key)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        self.rows.scan_range(start, end, order, limit)
    }

    fn read_history(&self, hash: Hash, range: &FileRange) -> StoreResult<Vec<u8>> {
        self.files.get(&hash).and_then(|file| range.extract_bytes(file)).ok_or(StoreError::MissingHistory(hash))
    }
}

fn create_move(store: &impl ReadStore, holders: &[NodeId]) -> Option<(Command, Vec<u8>)> {
    let (file, bytes) = store.create_history_file(&store.find_round_to_move(0).unwrap()?).unwrap()?;
    let blob = Blob { hash: file.hash, size_bytes: bytes.len() as u64, holders: holders.into() };
    Some((Command::MoveRound { file, blob }, bytes))
}

/// Moves every round that can move, and returns a copy of the ledger that can read the files.
fn move_rounds(ledger: &mut Harness) -> StoreWithFiles {
    let mut files = HashMap::new();
    while let Some((command, bytes)) = create_move(&ledger.store, &[1, 2, 3]) {
        ledger.apply_valid(command.clone());
        ledger.apply_valid(command);
        files.insert(Hash::digest_bytes(&bytes), bytes);
    }
    StoreWithFiles { rows: ledger.store.clone(), files }
}

/// Runs five rounds, in which some sites are late and some are missing. The last site stops after the second.
fn complete_uneven_run(ledger: &mut Harness, site_count: usize) {
    ledger.start_run("task", 5);
    ledger.open_round();
    ledger.complete_round(1..site_count, 101.0);
    ledger.record_upload(0, ledger.get_state().last_round - 1);
    ledger.complete_round(2..site_count, 102.0);
    ledger.record_uploads([0]);
    ledger.apply_valid(ledger.create_refusal(RefusalReason::NoQuorum));
    ledger.open_round();
    ledger.complete_round(0..site_count * 3 / 4, 103.0);
    ledger.complete_round(0..site_count - 1, 104.0);
}

/// Returns the answers of all queries that can read a history file.
fn read_answers(store: &impl ReadStore) -> String {
    let mut export = Vec::new();
    export_ledger(store, &mut export).unwrap();
    let mut answers = String::from_utf8(export).unwrap();
    for site in store.list_sites(None, usize::MAX).unwrap().iter().step_by(97).map(|site| &site.id) {
        answers += &format!("{:?}", store.list_site_uploads(site, None, usize::MAX).unwrap());
        for round in 0..12 {
            answers += &format!("{:?}", store.get_upload(site, round).unwrap());
            answers += &format!("{:?}", store.list_round_uploads(round, Some(site), 3).unwrap());
        }
    }
    for version in 0..12 {
        answers +=
            &format!("{:?}", store.get_compressed_upload_list(version).unwrap().map(|list| Hash::digest_bytes(&list)));
        answers += &format!("{:?}", store.has_evidence_in_upload_list(version).unwrap());
    }
    answers
}

fn count_bytes(store: &MemoryStore) -> usize {
    let rows = store.scan_range(&[], &[u8::MAX], Order::Ascending, usize::MAX).unwrap();
    rows.iter().map(|(key, value)| key.len() + value.len()).sum()
}

#[test]
fn queries_give_the_same_answers_after_the_move() {
    // A round's uploads take several blocks, and more than one page of the export.
    const SITE_COUNT: usize = 1100;
    let mut ledger = Harness::with_sites(SITE_COUNT);
    complete_uneven_run(&mut ledger, SITE_COUNT);
    let expected = read_answers(&ledger.store);
    let store = move_rounds(&mut ledger);
    assert_eq!(store.files.len(), 4);
    assert!(read_answers(&store) == expected);
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
    for file in store.list_history_files().unwrap() {
        assert_eq!(store.find_history_violation(&file, &store.files[&file.hash]).unwrap(), None);
    }
}

#[test]
fn rounds_of_earlier_formats_move_after_the_upgrade() {
    for version in 1..=4 {
        let mut ledger = Harness::with_version_1(8);
        if version > 1 {
            ledger.apply_valid(create_upgrade(version));
        }
        complete_uneven_run(&mut ledger, 8);
        assert!(move_rounds(&mut ledger).files.is_empty());
        let (previous, now_ms) = (ledger.get_state().version, ledger.now_ms);
        let version = ClusterVersion { ledger: FORMAT_VERSION, ..previous };
        ledger.apply_valid(Command::Upgrade { previous, version, schedule_spec: None, now_ms });
        let expected = read_answers(&ledger.store);
        let store = move_rounds(&mut ledger);
        assert_eq!((store.files.len(), read_answers(&store)), (4, expected));
    }
}

#[test]
fn moved_run_takes_no_more_of_the_ledger_with_more_sites() {
    let measure_growth = |site_count| {
        let mut ledger = Harness::with_sites(site_count);
        let sizes = [(); 3].map(|()| {
            complete_uneven_run(&mut ledger, site_count);
            move_rounds(&mut ledger);
            count_bytes(&ledger.store)
        });
        sizes[2] - sizes[1]
    };
    let (small, large) = (measure_growth(8), measure_growth(400));
    assert!(large < small + 400, "{small} bytes with 8 sites, and {large} with 400");
}

#[test]
fn missing_or_damaged_file_is_an_error_and_no_other_answer() {
    let mut ledger = Harness::with_sites(8);
    complete_uneven_run(&mut ledger, 8);
    let expected = read_answers(&ledger.store);
    let mut store = move_rounds(&mut ledger);
    let (site, file) = (get_site_id(7), store.list_history_files().unwrap()[0]);
    let error = StoreError::MissingHistory(file.hash);
    assert_eq!(ledger.store.get_upload(&site, 1), Err(error.clone()));
    assert_eq!(ledger.store.get_upload_list(1), Err(error.clone()));
    assert_eq!(ledger.store.list_complete_rounds(1, 1), Err(error.clone()));
    // A poll needs no file.
    assert_eq!(ledger.store.list_site_uploads(&site, None, 1).unwrap()[0].receipt.round, 2);
    assert_eq!(ledger.store.list_recent_site_uploads(&site, 9).unwrap().len(), 1);

    for index in HISTORY_MAGIC.len()..store.files[&file.hash].len() {
        store.files.get_mut(&file.hash).unwrap()[index] ^= 1;
        assert_eq!(store.get_upload(&site, 1), Err(error.clone()));
        store.files.get_mut(&file.hash).unwrap()[index] ^= 1;
    }
    assert_eq!(read_answers(&store), expected);
}

#[test]
fn round_stays_while_it_can_change_or_a_voter_lacks_its_file() {
    let mut ledger = Harness::with_open_round(5);
    for score in [101.0, 102.0] {
        ledger.complete_round(0..3, score);
        assert!(create_move(&ledger.store, &[1, 2, 3]).is_none(), "a late upload can still be merged");
    }
    ledger.complete_round(0..3, 103.0);
    let error = ledger.apply_invalid(create_move(&ledger.store, &[1, 2]).unwrap().0);
    assert_eq!(error, CommandError::TooFewCopies { actual: 2, required: 3 });

    let (outdated_move, _) = create_move(&ledger.store, &[1, 2, 3]).unwrap();
    assert_eq!(ledger.record_upload(4, 1).reason, Some(RejectionReason::Stale));
    ledger.assert_outdated(outdated_move);
    let store = move_rounds(&mut ledger);
    assert_eq!(store.list_round_uploads(1, None, 9).unwrap().len(), 4);
    // The ledger would otherwise reject the repetition of an upload that was merged.
    assert_eq!(ledger.apply_invalid(ledger.create_upload(ledger.create_header(0, 1))), CommandError::ConcurrentUpdate);

    let (header, blob) = (ledger.create_header(3, 1), create_blob("late"));
    let uploads = vec![ReceivedUpload { header, blob, defect: None, is_absent_from_file: true }];
    assert_eq!(ledger.apply_valid(Command::RecordUploads { uploads, now_ms: 0 }), Response::RefusedUploads(Vec::new()));
    let store = StoreWithFiles { rows: ledger.store, ..store };
    let uploads = store.list_round_uploads(1, None, 9).unwrap();
    assert!(uploads.iter().map(|upload| upload.receipt.site.clone()).eq((0..5).map(get_site_id)));
    assert_eq!((uploads[3].reason, store.list_uploads(None, 5).unwrap()), (Some(RejectionReason::Stale), uploads));
}

#[test]
fn uncommitted_file_is_superseded_only_by_a_readable_file_with_all_of_its_rows() {
    let mut ledger = Harness::with_open_round(5);
    for score in [101.0, 102.0, 103.0] {
        ledger.complete_round(0..3, score);
    }
    let (early_move, early_bytes) = create_move(&ledger.store, &[1, 2, 3]).unwrap();
    let mut recovered_rows = ledger.store.clone();
    ledger.record_upload(4, 1);
    let (_, late_bytes) = create_move(&ledger.store, &[1, 2, 3]).unwrap();
    assert_eq!(ledger.store.is_history_file_superseded(&early_bytes), Ok(false));
    let store = move_rounds(&mut ledger);
    assert_eq!(store.is_history_file_superseded(&early_bytes), Ok(true));
    assert_eq!(store.is_history_file_superseded(&late_bytes), Ok(false));
    assert!(ledger.store.is_history_file_superseded(&early_bytes).is_err(), "the committed file is missing");
    assert!((0..early_bytes.len()).all(|length| store.is_history_file_superseded(&early_bytes[..length]).is_err()));

    // A recovery has lost the late upload, so only the uncommitted file has it.
    apply_command(&mut recovered_rows, early_move).unwrap();
    let store =
        StoreWithFiles { rows: recovered_rows, files: [(Hash::digest_bytes(&early_bytes), early_bytes)].into() };
    assert_eq!((store.is_round_moved(1), store.is_history_file_superseded(&late_bytes)), (Ok(true), Ok(false)));
}

/// See `journal/bugs/open/bug-history-grows-without-bound.md`.
#[test]
#[should_panic(expected = "the round stays in the ledger")]
fn round_moves_while_one_of_three_voters_is_down() {
    let mut ledger = Harness::with_open_round(5);
    for score in [101.0, 102.0, 103.0] {
        ledger.complete_round(0..3, score);
    }
    let (command, _) = create_move(&ledger.store, &[1, 2]).unwrap();
    apply_command(&mut ledger.store, command).unwrap();
    assert!(ledger.store.is_round_moved(1).unwrap(), "the round stays in the ledger");
}
