//! Public-key encryption of backups, so that a replica can write one but not read it.
//!
//! A file is an HPKE (RFC 9180) encapsulated key, followed by sealed chunks. Only the last chunk is shorter than
//! `CHUNK_BYTES`, so a truncated file is refused.

use std::io::{self, Read, Write};
use std::path::Path;

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use pessimist_files::{PRIVATE_MODE, write_atomically};
use pessimist_types::Hash;

use super::{PkiError, read_text};

const FILE_NAME: &str = "backup-key.txt";
const CONTEXT: &[u8] = b"Pessimist backup 1";
const CHUNK_BYTES: usize = 1 << 20;
const TAG_BYTES: usize = 16;
const ENCAPSULATED_KEY_BYTES: usize = 32;

/// Decrypts backups, and can sign nothing.
pub struct BackupKey {
    seed: Hash,
}

/// The X25519 public key of a [`BackupKey`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BackupRecipient(pub(super) Hash);

fn read_chunk(reader: &mut impl Read, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut chunk = Vec::new();
    reader.take(max_bytes as u64).read_to_end(&mut chunk)?;
    Ok(chunk)
}

impl BackupKey {
    pub(super) fn generate_key() -> Self {
        Self { seed: Hash(rand::random()) }
    }

    /// `directory` is that of the root.
    pub fn load_directory(directory: &Path) -> Result<Self, PkiError> {
        let path = directory.join(FILE_NAME);
        let seed =
            read_text(path.clone())?.trim().parse().map_err(|error| PkiError::from_cause(path.display(), error))?;
        Ok(Self { seed })
    }

    pub(super) fn save_file(&self, directory: &Path) -> io::Result<()> {
        write_atomically(&directory.join(FILE_NAME), format!("{}\n", self.seed).as_bytes(), PRIVATE_MODE)
    }

    pub fn get_recipient(&self) -> BackupRecipient {
        BackupRecipient(Hash(X25519HkdfSha256::derive_keypair(&self.seed.0).1.to_bytes().into()))
    }

    /// After an error, discard what `writer` has received.
    pub fn decrypt_stream(&self, mut reader: impl Read, mut writer: impl Write) -> io::Result<()> {
        let describe_error =
            |_| io::Error::new(io::ErrorKind::InvalidData, "it is damaged, or was encrypted for another key");
        let key = X25519HkdfSha256::derive_keypair(&self.seed.0).0;
        let mut context = Deserializable::from_bytes(&read_chunk(&mut reader, ENCAPSULATED_KEY_BYTES)?)
            .and_then(|encapsulated| {
                hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                    &OpModeR::Base,
                    &key,
                    &encapsulated,
                    CONTEXT,
                )
            })
            .map_err(describe_error)?;
        loop {
            let chunk =
                context.open(&read_chunk(&mut reader, CHUNK_BYTES + TAG_BYTES)?, &[]).map_err(describe_error)?;
            writer.write_all(&chunk)?;
            if chunk.len() < CHUNK_BYTES {
                return Ok(());
            }
        }
    }
}

impl BackupRecipient {
    pub fn encrypt_stream(&self, mut reader: impl Read, mut writer: impl Write) -> io::Result<()> {
        let (encapsulated, mut context) = Deserializable::from_bytes(&self.0.0)
            .and_then(|key| {
                hpke::setup_sender::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(&OpModeS::Base, &key, CONTEXT)
            })
            .map_err(io::Error::other)?;
        writer.write_all(&encapsulated.to_bytes())?;
        loop {
            let chunk = read_chunk(&mut reader, CHUNK_BYTES)?;
            writer.write_all(&context.seal(&chunk, &[]).map_err(io::Error::other)?)?;
            if chunk.len() < CHUNK_BYTES {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_file_decrypts_and_only_with_its_key() {
        let key = BackupKey::generate_key();
        for length in [0, 5, CHUNK_BYTES, CHUNK_BYTES + 5] {
            let (expected, mut file, mut actual) = (vec![7; length], Vec::new(), Vec::new());
            key.get_recipient().encrypt_stream(&expected[..], &mut file).unwrap();
            key.decrypt_stream(&file[..], &mut actual).unwrap();
            assert!(actual == expected);
            BackupKey::generate_key().decrypt_stream(&file[..], io::sink()).unwrap_err();
            let last_chunk_bytes = length % CHUNK_BYTES + TAG_BYTES;
            for missing_bytes in [1, last_chunk_bytes, file.len()] {
                key.decrypt_stream(&file[..file.len() - missing_bytes], io::sink()).unwrap_err();
            }
        }
    }
}
