//! The keyed hashes that ledger versions 2 to 4 append to each manifest, and to the list of revocations.
//!
//! A replica that applies the end of such a log again must compute the same bytes, and a recovery verifies them.

use pessimist_types::Hash;
use serde::{Deserialize, Serialize};

use crate::tables::{ROTATED_KEYS, SIGNING_KEY};
use crate::{ReadStore, StoreResult};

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

/// All keys, oldest first.
pub(crate) struct Keyring(Vec<SigningKey>);

impl Keyring {
    /// Returns `None` if the ledger has no key.
    pub(crate) fn load_keys(store: &(impl ReadStore + ?Sized)) -> StoreResult<Option<Self>> {
        let rotated = ROTATED_KEYS.get_record(store, &())?.unwrap_or_default();
        Ok(SIGNING_KEY.get_record(store, &())?.map(|first| Self([vec![first], rotated.keys].concat())))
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

    /// Tells whether every key has signed `object`. The hashes of later keys precede theirs.
    pub(crate) fn verify_json(&self, object: &[u8]) -> bool {
        let mut bytes = object.strip_suffix(MEMBER_SUFFIX).unwrap_or_default();
        self.0.iter().all(|key| {
            let hash;
            (bytes, hash) = bytes.split_at(bytes.len().saturating_sub(2 * blake3::OUT_LEN));
            // The comparison of `blake3::Hash` takes constant time.
            blake3::Hash::from_hex(hash).is_ok_and(|hash| hash == key.compute_hash(bytes))
        })
    }
}
