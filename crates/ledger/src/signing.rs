//! Signatures on the documents that sites return to a restored cluster: manifests and the revocation list.
//!
//! Only the ledger verifies them, so a signature is a keyed BLAKE3 hash whose key is in the ledger and in its backups.
//! It is the last member of the JSON object, and covers all bytes before it.

use serde::{Deserialize, Serialize};

use crate::Hash;

const SUFFIX_LENGTH: usize = r#","signature":""}"#.len() + 64;

/// A secret. No query or export returns it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SigningKey(pub [u8; 32]);

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SigningKey")
    }
}

impl SigningKey {
    /// `object` is a JSON object with at least one member.
    pub(crate) fn sign_json(&self, mut object: Vec<u8>) -> Vec<u8> {
        object.pop();
        object.extend(self.create_suffix(&object).bytes());
        object
    }

    pub(crate) fn verify_json(&self, object: &[u8]) -> bool {
        let (body, suffix) = object.split_at(object.len().saturating_sub(SUFFIX_LENGTH));
        // The time to compare two digests reveals nothing about the expected signature.
        Hash::digest_bytes(suffix) == Hash::digest_bytes(self.create_suffix(body).as_bytes())
    }

    fn create_suffix(&self, body: &[u8]) -> String {
        format!(r#","signature":"{}"}}"#, blake3::keyed_hash(&self.0, body).to_hex())
    }
}
