//! The format of a history file: [`MAGIC`], an index, and blocks of sorted rows that are compressed with DEFLATE.
//!
//! The ledger has the hash of the index, and the index has that of each block. A lookup thus reads and verifies only
//! the index and one block.

use pessimist_types::Hash;
use serde::{Deserialize, Serialize};

use crate::codec::decode_record_prefix;
use crate::{Entry, StoreError, StoreResult, decode_value, encode_value};

/// The first bytes of a history file. Those of no other blob are equal to them.
pub const MAGIC: [u8; 8] = *b"PESSHIS1";
/// The size limit of a block, unless it has only one row.
const BLOCK_BYTES: usize = 32 << 10;
const COMPRESSION_LEVEL: u8 = 1;

/// A range of a file's bytes, and their hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRange {
    pub offset: u64,
    pub size_bytes: u64,
    pub hash: Hash,
}

impl FileRange {
    fn from_bytes(offset: usize, bytes: &[u8]) -> Self {
        Self { offset: offset as u64, size_bytes: bytes.len() as u64, hash: Hash::digest_bytes(bytes) }
    }

    /// Returns this range of `file`, unless it differs from `hash`.
    pub fn extract_bytes(&self, file: &[u8]) -> Option<Vec<u8>> {
        let bytes = file.get(self.offset as usize..)?.get(..self.size_bytes as usize)?;
        (Hash::digest_bytes(bytes) == self.hash).then(|| bytes.to_vec())
    }
}

/// Each block's first key and its range, whose offset counts from the end of the index.
type Index = Vec<(Vec<u8>, FileRange)>;

/// What the ledger keeps of the rows that it has moved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryFile {
    pub round: u64,
    /// The hash of the whole file, which names its blob.
    pub hash: Hash,
    index: FileRange,
    /// Independent of the compression, so that every replica can compare it with its own rows.
    pub(crate) rows_hash: Hash,
}

pub(crate) fn digest_rows(rows: &[Entry]) -> Hash {
    Hash::digest_bytes(&encode_rows(rows))
}

fn encode_rows(rows: &[Entry]) -> Vec<u8> {
    let fields: Vec<_> = rows.iter().map(|(key, value)| (Slice(key), Slice(value))).collect();
    postcard::to_stdvec(&fields).expect("a row has a known length")
}

/// Serializes with one copy instead of a call for each byte.
struct Slice<'a>(&'a [u8]);

impl Serialize for Slice<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl HistoryFile {
    /// `rows` are sorted by key. Returns the file's bytes too, after it has read the rows back from them.
    pub(crate) fn encode_file(round: u64, rows: &[Entry]) -> StoreResult<(Self, Vec<u8>)> {
        let (mut index, mut blocks, mut remaining_rows) = (Index::new(), Vec::new(), rows);
        while let Some((first_key, _)) = remaining_rows.first() {
            let mut byte_count = 0;
            let fits_block = |(key, value): &&Entry| {
                byte_count += key.len() + value.len();
                byte_count <= BLOCK_BYTES
            };
            let block_rows;
            (block_rows, remaining_rows) =
                remaining_rows.split_at(remaining_rows.iter().take_while(fits_block).count().max(1));
            let block = miniz_oxide::deflate::compress_to_vec(&encode_rows(block_rows), COMPRESSION_LEVEL);
            index.push((first_key.clone(), FileRange::from_bytes(blocks.len(), &block)));
            blocks.extend(block);
        }
        let index = encode_value(&index);
        let bytes = [&MAGIC[..], &index, &blocks].concat();
        let (hash, index) = (Hash::digest_bytes(&bytes), FileRange::from_bytes(MAGIC.len(), &index));
        let file = Self { round, hash, index, rows_hash: digest_rows(rows) };
        file.decode_rows(&bytes).map(|_| (file, bytes))
    }

    /// Like [`Self::scan_rows`], for the `bytes` of a file that the ledger does not name.
    pub(crate) fn scan_unlisted_rows(bytes: &[u8], start: &[u8], end: &[u8]) -> StoreResult<Vec<Entry>> {
        let (hash, body) = (Hash::digest_bytes(bytes), bytes.strip_prefix(&MAGIC).unwrap_or_default());
        let index_length = encode_value(&decode_record_prefix::<Index>(body)?).len();
        let index = FileRange::from_bytes(MAGIC.len(), body.get(..index_length).unwrap_or_default());
        // A scan uses neither `round` nor `rows_hash`.
        let file = Self { round: 0, hash, index, rows_hash: hash };
        file.scan_rows(
            |range| range.extract_bytes(bytes).ok_or(StoreError::MissingHistory(hash)),
            start,
            end,
            usize::MAX,
        )
    }

    /// Returns all rows in `bytes`, which are the whole file.
    pub(crate) fn decode_rows(&self, bytes: &[u8]) -> StoreResult<Vec<Entry>> {
        let read_range = |range: &FileRange| range.extract_bytes(bytes).ok_or(StoreError::MissingHistory(self.hash));
        let rows = self.scan_rows(read_range, &[], &[u8::MAX], usize::MAX)?;
        if digest_rows(&rows) != self.rows_hash {
            return Err(StoreError::Corrupt(format!("the history file {} has other rows than were moved", self.hash)));
        }
        Ok(rows)
    }

    /// Returns the first `limit` rows with `start <= key < end`. `read_range` must verify what it returns.
    pub(crate) fn scan_rows(
        &self,
        read_range: impl Fn(&FileRange) -> StoreResult<Vec<u8>>,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> StoreResult<Vec<Entry>> {
        let index: Index = decode_value(&read_range(&self.index)?)?;
        let first_block = index.partition_point(|(first_key, _)| first_key[..] <= *start).saturating_sub(1);
        let create_error = || StoreError::Corrupt(format!("the history file {} has an invalid block", self.hash));
        let mut rows = Vec::new();
        for (first_key, range) in &index[first_block..] {
            if first_key[..] >= *end || rows.len() >= limit {
                break;
            }
            let offset = self.index.offset + self.index.size_bytes + range.offset;
            let compressed = read_range(&FileRange { offset, ..*range })?;
            let block = miniz_oxide::inflate::decompress_to_vec(&compressed).map_err(|_| create_error())?;
            let block_rows: Vec<(&[u8], &[u8])> = postcard::from_bytes(&block).map_err(|_| create_error())?;
            let matches = block_rows.into_iter().filter(|(key, _)| (start..end).contains(key)).take(limit - rows.len());
            rows.extend(matches.map(|(key, value)| (key.to_vec(), value.to_vec())));
        }
        Ok(rows)
    }
}
