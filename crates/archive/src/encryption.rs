//! Authenticated encryption of whole objects: a random salt, and then ChaCha20-Poly1305 under a key derived from it.

use std::fmt;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Salt};
use serde::{Deserialize, Serialize};

const SALT_BYTES: usize = 32;
const CONTEXT: &[u8] = b"Pessimist archive 1";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub [u8; 32]);

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Key(..)")
    }
}

impl Key {
    /// A key encrypts one object, so its nonce can be constant. It depends on `path`, so a moved object is refused.
    fn derive_object_key(&self, salt: &[u8], path: &str) -> (LessSafeKey, Nonce) {
        let (secret, context) = (Salt::new(HKDF_SHA256, salt).extract(&self.0), [CONTEXT, path.as_bytes()]);
        let key = secret.expand(&context, &CHACHA20_POLY1305).expect("HKDF can derive one key");
        (LessSafeKey::new(UnboundKey::from(key)), Nonce::assume_unique_for_key([0; 12]))
    }

    pub(crate) fn encrypt_object(&self, path: &str, contents: &[u8]) -> Vec<u8> {
        let salt: [u8; SALT_BYTES] = rand::random();
        let (key, nonce) = self.derive_object_key(&salt, path);
        let mut object = Vec::with_capacity(SALT_BYTES + contents.len() + CHACHA20_POLY1305.tag_len());
        object.extend(salt);
        object.extend(contents);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut object[SALT_BYTES..]);
        object.extend(tag.expect("an object is shorter than 256 GiB").as_ref());
        object
    }

    pub(crate) fn decrypt_object(&self, path: &str, mut object: Vec<u8>) -> Option<Vec<u8>> {
        let (key, nonce) = self.derive_object_key(object.get(..SALT_BYTES)?, path);
        let length = key.open_within(nonce, Aad::empty(), &mut object, SALT_BYTES..).ok()?.len();
        object.truncate(length);
        Some(object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_object_decrypts_and_only_at_its_path_with_its_key() {
        let key = Key([1; 32]);
        let object = key.encrypt_object("a", b"contents");
        assert_eq!(key.decrypt_object("a", object.clone()).unwrap(), b"contents");
        assert_eq!(key.decrypt_object("b", object.clone()), None);
        assert_eq!(Key([2; 32]).decrypt_object("a", object.clone()), None);
        for length in 0..object.len() {
            assert_eq!(key.decrypt_object("a", object[..length].to_vec()), None);
        }
    }
}
