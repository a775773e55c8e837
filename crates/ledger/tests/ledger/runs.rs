//! The gate, the step scale, task changes and the export.

mod experiments;
mod tasks;

use pessimist_ledger::*;
use pessimist_types::{Hash, RejectionReason, Upload};
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn gate_allows_two_percent_for_either_sign() {
    for (baseline, inside, outside) in [(100.0, 98.0, 97.9999), (-100.0, -102.0, -102.0001), (0.0, 0.0, -1e-12)] {
        let baselines = Baselines {
            check_id: CHECK_ID.into(),
            previous_score: baseline,
            best_score: baseline,
            ..Baselines::default()
        };
        assert_eq!(check_gate(inside, &baselines), Ok(()));
        assert_eq!(check_gate(outside, &baselines), Err(RefusalReason::BelowPrevious));
    }
}

#[test]
fn publication_is_gated_against_the_previous_and_the_best_version() {
    let mut ledger = Harness::with_open_round(1);
    ledger.complete_round([0], 98.5);
    ledger.record_uploads([0]);
    ledger.seal_round();
    for (score, reason) in [
        (96.0, RefusalReason::BelowPrevious),
        (97.5, RefusalReason::BelowBest),
        (f64::NAN, RefusalReason::CheckFailed),
        (f64::INFINITY, RefusalReason::CheckFailed),
    ] {
        assert_eq!(
            ledger.apply_invalid(Command::Publish(ledger.create_publication(score))),
            CommandError::GateFailed(reason)
        );
    }
    ledger.publish_version(98.0);
    let manifest = ledger.store.get_latest_version().unwrap().unwrap().manifest;
    assert_eq!((manifest.parent_score, manifest.best_score), (Some(98.5), Some(100.0)));
}

#[test]
fn step_shrinks_to_a_floor_grows_back_and_resets_each_run() {
    let mut ledger = Harness::with_open_round(1);
    let mut step_scales = Vec::new();
    for _ in 0..5 {
        ledger.record_uploads([0]);
        ledger.seal_round();
        ledger.apply_valid(ledger.create_refusal(RefusalReason::BelowPrevious));
        ledger.open_round();
        step_scales.push(ledger.get_last_round().step_scale);
    }
    ledger.complete_round([0], 100.0);
    step_scales.push(ledger.get_last_round().step_scale);
    ledger.finish_run(RunStatus::Cancelled);
    ledger.start_run("task", 1);
    step_scales.push(ledger.get_last_run().step_scale);
    assert_eq!(step_scales, [0.5, 0.25, 0.125, 0.0625, 0.0625, 0.09375, 1.0]);
}

#[test]
fn each_run_is_gated_by_fresh_scores() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[110.0, 109.0]);
    ledger.apply_valid(ledger.create_start(create_spec("task", 1)));
    ledger.assert_outdated(ledger.create_open());

    let baselines =
        Baselines { check_id: CHECK_ID.into(), previous_score: 50.0, best_score: 40.0, ..Baselines::default() };
    ledger.apply_valid(Command::RecordBaselines { run: 2, version: 2, baselines });
    assert_eq!(ledger.get_state().best_version, Some(2));
    ledger.open_round();
    ledger.complete_round([0], 49.5);
}

#[test]
fn retried_start_returns_the_same_run_even_after_it_finished() {
    let mut ledger = Harness::with_sites(1);
    let start = ledger.create_start(create_spec("task", 1));
    ledger.apply_valid(start.clone());
    assert_eq!(ledger.apply_invalid(ledger.create_start(create_spec("task", 1))), CommandError::RunActive(1));
    ledger.finish_run(RunStatus::Cancelled);
    assert_eq!(ledger.apply_valid(start), Response::Run(ledger.get_last_run()));
    assert_eq!(ledger.get_state().active_run, None);
}

#[test]
fn changed_task_starts_a_new_policy_and_rejects_sites_on_the_old_one() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[500.0]);
    let old = ledger.store.get_latest_version().unwrap().unwrap();
    ledger.start_run("task with a new sensor", 5);
    let initial = ledger.store.get_latest_version().unwrap().unwrap();
    assert_eq!((initial.manifest.version, initial.manifest.kind), (2, VersionKind::Initial));
    assert_eq!(initial.check_parent(Some(&old)), Ok(()));

    ledger.open_round();
    let mut other_ledger = ledger.clone();
    let old_task = UploadHeader { task_hash: old.manifest.task_hash, ..ledger.create_header(0, 2) };
    let old_base = UploadHeader { base_version: 1, base_hash: old.hash, ..ledger.create_header(0, 2) };
    for header in [old_task, old_base] {
        assert_eq!(ledger.clone().record_header(header).reason, Some(RejectionReason::WrongTask));
    }
    // The old policy's score of 500 no longer gates.
    other_ledger.complete_round([0], 101.0);
}

#[test]
fn export_has_the_documented_fields_across_pages() {
    let mut ledger = Harness::with_open_round(700);
    ledger.complete_round(0..700, 101.0);
    ledger.record_uploads(0..700);
    ledger.seal_round();
    ledger.apply_valid(ledger.create_refusal(RefusalReason::BelowPrevious));
    ledger.open_round();
    let mut bytes = Vec::new();
    export_ledger(&ledger.store, &mut bytes).unwrap();
    let export: Value = serde_json::from_slice(&bytes).unwrap();

    let select_fields = |list: &str, index: usize, names: &str| {
        Value::from_iter(names.split(' ').map(|name| export[list][index].get(name).unwrap().clone()))
    };
    let [initial_hash, hash] =
        [0, 1].map(|version| Hash::digest_bytes(&ledger.store.get_manifest_bytes(version).unwrap().unwrap()));
    let names = "version round hash parent_hash score parent_score";
    assert_eq!(select_fields("versions", 0, names), json!([0, null, initial_hash, null, 100.0, null]));
    assert_eq!(select_fields("versions", 1, names), json!([1, 1, hash, initial_hash, 101.0, 100.0]));
    let names = "round roster_size outcome reason candidate_score";
    assert_eq!(select_fields("rounds", 0, names), json!([1, 700, "published", null, 101.0]));
    assert_eq!(select_fields("rounds", 1, names), json!([2, 700, "refused", "below_previous", null]));
    let names = "site round base_version status version reason";
    assert_eq!(select_fields("uploads", 0, names), json!(["site-0000", 1, 0, "merged", 1, null]));
    assert_eq!(select_fields("uploads", 1399, names), json!(["site-0699", 2, 1, "rejected", null, "round_refused"]));
    assert_eq!(export["versions"][1]["uploads"][5]["hash"], export["uploads"][5]["hash"]);
    assert_eq!(["versions", "rounds", "uploads"].map(|list| export[list].as_array().unwrap().len()), [2, 2, 1400]);
}

#[test]
fn uploads_are_paged_by_round_and_by_site() {
    let mut ledger = Harness::with_open_round(5);
    (0..3).for_each(|_| ledger.complete_round(0..5, 100.0));
    let list_keys = |uploads: StoreResult<Vec<Upload>>| -> Vec<_> {
        uploads.unwrap().into_iter().map(|upload| (upload.receipt.round, upload.receipt.site)).collect()
    };
    let [second, third, fourth] = [2, 3, 4].map(get_site_id);
    assert_eq!(list_keys(ledger.store.list_round_uploads(2, Some(&second), 9)), [(2, third), (2, fourth)]);
    assert_eq!(list_keys(ledger.store.list_site_uploads(&second, None, 2)), [(3, second.clone()), (2, second.clone())]);
    assert_eq!(list_keys(ledger.store.list_site_uploads(&second, Some(1), 2)), [(1, second)]);
}
