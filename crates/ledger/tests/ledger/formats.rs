//! Stability of the stored formats, and fuzzing of the parsers.

use pessimist_ledger::*;
use pessimist_types::{Hash, SiteId};
use proptest::prelude::*;

use crate::harness::*;
use crate::properties::create_config;

fn create_sample() -> Harness {
    let mut ledger = Harness::with_version_1(3);
    ledger.start_run("task", 2);
    ledger.open_round();
    ledger.complete_round(0..3, 101.0);
    ledger.complete_round(0..2, 102.0);
    ledger
}

fn hash_export(ledger: &Harness) -> String {
    let mut bytes = Vec::new();
    for Version { hash, .. } in ledger.store.list_versions(0, usize::MAX).unwrap() {
        bytes.extend(hash.0);
    }
    bytes.extend(serde_json::to_vec(&ledger.store.list_releases(None, usize::MAX).unwrap()).unwrap());
    bytes.extend(serde_json::to_vec(&ledger.store.list_uploads(None, usize::MAX).unwrap()).unwrap());
    bytes.extend(serde_json::to_vec(&ledger.store.list_rounds(0, usize::MAX).unwrap()).unwrap());
    format!("{:?}", Hash::digest_bytes(&bytes))
}

/// A killed replica applies the end of its log again after an upgrade, and must get the versions that it had published.
/// The expected hashes are from release 0.3.0. If this test fails, follow the rules in `codec.rs` instead of updating them.
#[test]
fn rules_of_released_versions_are_unchanged() {
    let hashes = [1, 2, 3, 4].map(|version| {
        let mut ledger = create_sample();
        if version > 1 {
            ledger.apply_valid(crate::upgrade::create_upgrade(version));
            ledger.apply_valid(Command::SetSigningKey { key: SigningKey([1; 32]) });
        }
        if version > 2 {
            ledger
                .apply_valid(Command::RotateSigningKey { key: SigningKey([2; 32]), access_hash: hash_text("access") });
        }
        ledger.start_run("task", 3);
        ledger.open_round();
        ledger.record_uploads([0]);
        ledger.set_site_status(2, SiteStatus::Suspended);
        ledger.apply_valid(ledger.create_refusal(RefusalReason::NoQuorum));
        ledger.open_round();
        ledger.complete_round(0..2, 103.0);
        ledger.complete_round(0..2, if version > 1 { 50.0 } else { 104.0 });
        if version > 1 {
            ledger.apply_valid(Command::WithdrawRelease { release: 3, now_ms: 1 });
        }
        hash_export(&ledger)
    });
    assert_eq!(hashes, ["b96d88223781", "76d356595f74", "718728c613da", "718728c613da"]);
}

/// Data directories and backups of ledger versions 3 and 4 hold this record after a rotation, which no fixture has had.
#[test]
fn record_of_the_rotated_keys_is_unchanged() {
    let (mut ledger, key, access_hash) = (create_sample(), SigningKey([2; 32]), hash_text("access"));
    ledger.apply_valid(crate::upgrade::create_upgrade(3));
    ledger.apply_valid(Command::SetSigningKey { key: SigningKey([1; 32]) });
    ledger.apply_valid(Command::RotateSigningKey { key, access_hash });
    assert_eq!(ledger.store.get_value(&[0]).unwrap(), Some(encode_value(&(Some(access_hash), vec![key]))));
}

#[test]
fn newer_format_is_reported_and_not_misread() {
    let mut bytes = encode_value(&Command::SetReleaseHold { held: true });
    bytes[0] = 7;
    assert_eq!(decode_value::<Command>(&bytes), Err(StoreError::NewerFormat { found: 7, supported: 6 }));
}

#[test]
fn oversized_or_deeply_nested_manifest_is_refused() {
    let mut padded = create_sample().store.get_manifest_bytes(1).unwrap().unwrap();
    padded.resize(Manifest::MAX_BYTES + 1, b' ');
    assert!(Manifest::parse_json(&padded).unwrap_err().to_string().contains("limit"));
    assert!(Manifest::parse_json(format!("{{\"extra\":{}", "[".repeat(60_000)).as_bytes()).is_err());
}

fn mutate_bytes(mut bytes: Vec<u8>, edits: &[(prop::sample::Index, u8, u8)]) -> Vec<u8> {
    for &(index, operation, byte) in edits {
        let index = index.index(bytes.len());
        match operation % 4 {
            0 => bytes[index] = byte,
            1 => bytes.insert(index, byte),
            2 if bytes.len() > 1 => drop(bytes.remove(index)),
            _ => bytes[index] = b"0189-e.\"{}[],:"[byte as usize % 14],
        }
    }
    bytes
}

fn generate_edits() -> impl Strategy<Value = Vec<(prop::sample::Index, u8, u8)>> {
    prop::collection::vec(any::<(prop::sample::Index, u8, u8)>(), 1..4)
}

proptest! {
    #![proptest_config(create_config(5000))]

    #[test]
    fn any_change_to_a_manifest_breaks_the_chain(edits in generate_edits()) {
        let store = create_sample().store;
        let original = store.get_manifest_bytes(1).unwrap().unwrap();
        let bytes = mutate_bytes(original.clone(), &edits);
        if let Ok(version) = Version::parse_manifest(&bytes) {
            let child = store.get_version(2).unwrap().unwrap();
            prop_assert_eq!(child.check_parent(Some(&version)).is_ok(), bytes == original);
        }
    }

    #[test]
    fn upload_list_with_a_matching_hash_is_still_validated(edits in generate_edits()) {
        let store = create_sample().store;
        let bytes = mutate_bytes(store.get_upload_list_bytes(2).unwrap().unwrap(), &edits);
        let mut version = store.get_version(2).unwrap().unwrap();
        version.manifest.upload_list_hash = Hash::digest_bytes(&bytes);
        if let Ok(uploads) = version.parse_upload_list(&bytes) {
            prop_assert!(uploads.len() == 2 && uploads[0].site < uploads[1].site);
            prop_assert!(uploads.iter().all(|upload| upload.base_version <= 1));
        }
    }

    #[test]
    fn corrupt_command_is_an_error_or_applies_without_a_panic(edits in generate_edits()) {
        let mut ledger = Harness::with_open_round(3);
        ledger.record_uploads(0..2);
        ledger.seal_round();
        for command in [ledger.create_upload(ledger.create_header(2, 1)), Command::Publish(ledger.create_publication(101.0))] {
            if let Ok(command) = decode_value::<Command>(&mutate_bytes(encode_value(&command), &edits)) {
                // A corrupt tag can name a retired command, at which a replica must stop.
                prop_assert!(matches!(apply_command(&mut ledger.store, command), Ok(_) | Err(StoreError::UnappliedRestore)));
            }
        }
    }
}

#[test]
fn site_id_may_hold_combining_marks() {
    for text in ["A\u{30a}rhus", "दिल्ली"] {
        assert_eq!(text.parse::<SiteId>().unwrap().as_str(), text);
    }
}
