//! Signatures on the documents that sites return to a restored cluster: manifests and the revocation list.
//!
//! Only the ledger verifies them, so a signature is a keyed BLAKE3 hash whose key is in the ledger and in its backups.
//! It is the last member of the JSON object, and covers all bytes before it.
//!
//! A rotation adds a key, whose hash precedes the others in that member. So an older backup still verifies newer
//! documents, while a newer backup refuses what a holder of the older keys has signed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::tables::{ROTATED_KEYS, SIGNING_KEY};
use crate::{Hash, ReadStore, SiteId, StoreResult};

/// A secret. No query or export returns it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SigningKey(pub [u8; 32]);

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SigningKey")
    }
}

const MEMBER_PREFIX: &[u8] = br#","signature":""#;
const MEMBER_SUFFIX: &[u8] = br#""}"#;

impl SigningKey {
    /// The first hash of the member covers the bytes before the member, and any other all bytes before itself.
    fn compute_hash(&self, preceding_bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.0, preceding_bytes.strip_suffix(MEMBER_PREFIX).unwrap_or(preceding_bytes))
    }
}

/// The keys that followed the first one, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RotatedKeys {
    /// See `Command::RotateSigningKey`.
    pub(crate) access_hash: Option<Hash>,
    pub(crate) keys: Vec<SigningKey>,
}

/// What the sites have returned of one epoch whose cluster lacked some of the keys.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Attestations {
    /// The number of valid signatures on each site's document.
    pub(crate) key_counts: BTreeMap<SiteId, usize>,
    /// The signed lists that wait for `confirmed_key_count`, by site and `SignedDecisions::is_restoring`.
    pub(crate) pending_lists: BTreeMap<(SiteId, bool), String>,
    /// The value of `key_counts` that a majority of the sites had.
    pub(crate) confirmed_key_count: Option<usize>,
}

/// All keys, oldest first.
pub(crate) struct Keyring(Vec<SigningKey>);

impl Keyring {
    /// Returns `None` if the ledger has no key.
    pub(crate) fn load_keys(store: &(impl ReadStore + ?Sized)) -> StoreResult<Option<Self>> {
        let rotated = ROTATED_KEYS.get_record(store, &())?.unwrap_or_default();
        Ok(SIGNING_KEY.get_record(store, &())?.map(|first| Self([vec![first], rotated.keys].concat())))
    }

    pub(crate) fn count_keys(&self) -> usize {
        self.0.len()
    }

    /// Keeps the oldest `key_count` keys.
    pub(crate) fn truncate_keys(mut self, key_count: usize) -> Self {
        self.0.truncate(key_count);
        self
    }

    /// `object` is a JSON object with at least one member.
    pub(crate) fn sign_json(&self, mut object: Vec<u8>) -> Vec<u8> {
        object.pop();
        object.extend(MEMBER_PREFIX);
        for key in self.0.iter().rev() {
            object.extend(key.compute_hash(&object).to_hex().bytes());
        }
        object.extend(MEMBER_SUFFIX);
        object
    }

    /// Returns whether every key has signed `object`.
    pub(crate) fn verify_json(&self, object: &[u8]) -> bool {
        self.count_valid_signatures(object) == self.0.len()
    }

    /// Counts from the oldest key to the first that has not signed `object`.
    pub(crate) fn count_valid_signatures(&self, object: &[u8]) -> usize {
        let mut bytes = object.strip_suffix(MEMBER_SUFFIX).unwrap_or_default();
        let remove_hash = |key: &&SigningKey| {
            let hash;
            (bytes, hash) = bytes.split_at(bytes.len().saturating_sub(2 * blake3::OUT_LEN));
            // The time to compare two digests reveals nothing about the expected signature.
            Hash::digest_bytes(hash) == Hash::digest_bytes(key.compute_hash(bytes).to_hex().as_bytes())
        };
        self.0.iter().take_while(remove_hash).count()
    }
}
