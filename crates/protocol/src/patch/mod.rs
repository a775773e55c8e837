//! Lossless patches between two safetensors files, such as a site's consecutive uploads or two versions' models.
//!
//! Most tensors of an upload stay the same during a run, and the others change little. After its first 8 bytes, a patch
//! has Zstandard frames, each after its length in 4 little-endian bytes. The first is the file's header, with the base's
//! header as the prefix. Data is read as 16-bit words, from which the base's are subtracted. Two frames hold the low and
//! the high bytes of the zigzag-encoded differences.
//!
//! [`create_patch`] treats all data as one such run, aligned at the end, and is the only format that release 0.4.0 knows.
//! [`create_tensor_patch`] gives smaller patches. See journal/decisions/cluster/site-traffic.md.

mod tensors;

use std::cell::RefCell;
use std::io;

pub use tensors::{MAGIC as TENSOR_MAGIC, create_tensor_patch};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::DCtx;

/// The first bytes of a patch of either format. No safetensors file begins with them, since they would be the length of
/// its header.
pub const MAGIC_PREFIX: &[u8] = b"PSMPATC";
const MAGIC: &[u8] = b"PSMPATCH";
/// The size of the largest file that is sent as a patch. A larger file is sent whole, so that its transfer can be
/// resumed.
pub const MAX_FILE_BYTES: usize = 256 << 10;
/// The `base_round` of an upload that is a patch against an empty file, which only compresses it.
pub const EMPTY_BASE_ROUND: u64 = 0;
const COMPRESSION_LEVEL: i32 = 1;

type Word = [u8; 2];

thread_local! {
    /// Creating a context queries the processor, which a virtual machine makes slower than a small frame.
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(COMPRESSION_LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = DCtx::create().into();
}

struct FrameWriter {
    patch: Vec<u8>,
}

struct FrameReader<'a> {
    frames: &'a [u8],
}

fn create_malformed_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the patch is malformed")
}

impl FrameWriter {
    fn new(magic: &[u8]) -> Self {
        Self { patch: magic.to_vec() }
    }

    fn write_frame(&mut self, bytes: &[u8], prefix: &[u8]) -> io::Result<()> {
        let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress_with_prefix(bytes, prefix))?;
        self.patch.extend((frame.len() as u32).to_le_bytes());
        self.patch.extend(frame);
        Ok(())
    }

    fn write_differences(&mut self, words: &[Word], base_words: &[Word]) -> io::Result<()> {
        let encode_difference = |(word, base_word): (&Word, &Word)| {
            let difference = i16::from_le_bytes(*word).wrapping_sub(i16::from_le_bytes(*base_word));
            (difference << 1 ^ difference >> 15).to_le_bytes()
        };
        let differences: Vec<_> = words.iter().zip(base_words).map(encode_difference).collect();
        (0..2).try_for_each(|index| self.write_frame(&Vec::from_iter(differences.iter().map(|word| word[index])), &[]))
    }
}

impl<'a> FrameReader<'a> {
    fn new(frames: &'a [u8]) -> Self {
        Self { frames }
    }

    fn read_frame(&mut self, prefix: &[u8]) -> io::Result<Vec<u8>> {
        let length = self.frames.split_off(..4).and_then(|bytes| bytes.first_chunk().copied());
        let frame = length.and_then(|length| self.frames.split_off(..u32::from_le_bytes(length) as usize));
        let frame = frame.ok_or_else(create_malformed_error)?;
        let size_bytes = Decompressor::upper_bound(frame).map_or(MAX_FILE_BYTES, |size| size.min(MAX_FILE_BYTES));
        let mut bytes = Vec::with_capacity(size_bytes);
        // No safetensors header begins like a structured dictionary, so this reads `prefix` as plain bytes.
        let result = DECOMPRESSOR.with_borrow_mut(|context| context.decompress_using_dict(&mut bytes, frame, prefix));
        result.map(|_| bytes).map_err(|_| create_malformed_error())
    }

    /// Returns the sums of the differences and of the words that `get_base_words` returns for their number.
    fn read_differences(&mut self, get_base_words: impl FnOnce(usize) -> Option<Vec<Word>>) -> io::Result<Vec<Word>> {
        let (low_bytes, high_bytes) = (self.read_frame(&[])?, self.read_frame(&[])?);
        let words = get_base_words(low_bytes.len()).filter(|words| words.len() == high_bytes.len());
        let mut words = words.ok_or_else(create_malformed_error)?;
        for ((word, low_byte), high_byte) in words.iter_mut().zip(low_bytes).zip(high_bytes) {
            let code = u16::from_le_bytes([low_byte, high_byte]);
            *word = u16::from_le_bytes(*word).wrapping_add(code >> 1 ^ (code & 1).wrapping_neg()).to_le_bytes();
        }
        Ok(words)
    }
}

/// Returns the header, and the data, which has whole words. Any bytes can be split.
fn split_file(file: &[u8]) -> (&[u8], &[u8]) {
    let header_bytes = file.first_chunk().map_or(0, |length| u64::from_le_bytes(*length).saturating_add(8));
    let data_bytes = (file.len() as u64).saturating_sub(header_bytes) as usize / 2 * 2;
    file.split_at(file.len() - data_bytes)
}

/// Returns the last `word_count` words of `base_data`, after zeros if it has fewer.
fn align_words(base_data: &[u8], word_count: usize) -> Vec<Word> {
    let base_words = base_data.as_chunks().0;
    let mut words = vec![[0; 2]; word_count.saturating_sub(base_words.len())];
    words.extend_from_slice(&base_words[base_words.len().saturating_sub(word_count)..]);
    words
}

pub fn create_patch(base: &[u8], file: &[u8]) -> io::Result<Vec<u8>> {
    let ((base_header, base_data), (header, data)) = (split_file(base), split_file(file));
    let mut writer = FrameWriter::new(MAGIC);
    writer.write_frame(header, base_header)?;
    writer.write_differences(data.as_chunks().0, &align_words(base_data, data.len() / 2))?;
    Ok(writer.patch)
}

/// Reads either format. Another base than the patch's gives wrong bytes, so the caller must check the result's hash.
pub fn apply_patch(base: &[u8], patch: &[u8]) -> io::Result<Vec<u8>> {
    if let Some(frames) = patch.strip_prefix(TENSOR_MAGIC) {
        return tensors::apply_tensor_patch(base, frames);
    }
    let (base_header, base_data) = split_file(base);
    let mut reader = FrameReader::new(patch.strip_prefix(MAGIC).ok_or_else(create_malformed_error)?);
    let header = reader.read_frame(base_header)?;
    let words = reader.read_differences(|word_count| Some(align_words(base_data, word_count)))?;
    Ok([&header, words.as_flattened()].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_file(header: &str, word_count: u16, step: u16) -> Vec<u8> {
        let words = (0..word_count).flat_map(|index| {
            let hash = blake3::hash(&index.to_le_bytes());
            u16::from_le_bytes(*hash.as_bytes().first_chunk().unwrap()).wrapping_add(index % 3 * step).to_le_bytes()
        });
        (header.len() as u64).to_le_bytes().into_iter().chain(header.bytes()).chain(words).collect()
    }

    #[test]
    fn any_file_is_restored_from_any_base() {
        let files = [
            create_file("{}", 1000, 0),
            create_file("{\"odd\": 1}", 1000, 30_000),
            create_file("{}", 10, 1),
            vec![0xff; 101],
            vec![0; 9],
            vec![1],
            Vec::new(),
        ];
        for (base, file) in files.iter().flat_map(|base| files.iter().map(move |file| (base, file))) {
            assert_eq!(apply_patch(base, &create_patch(base, file).unwrap()).unwrap(), *file);
        }
    }

    #[test]
    fn small_changes_give_a_small_patch_although_the_header_grows() {
        let (base, file) = (create_file("{\"round\": 9}", 10_000, 0), create_file("{\"round\": 10}", 10_000, 1));
        assert!(create_patch(&base, &file).unwrap().len() < file.len() / 100);
    }

    #[test]
    fn truncated_or_oversized_patch_is_an_error() {
        let patch = create_patch(&[], &create_file("{}", 100, 0)).unwrap();
        assert!((0..patch.len()).all(|length| apply_patch(&[], &patch[..length]).is_err()));
        apply_patch(&[], &create_patch(&[], &vec![0; 4 * MAX_FILE_BYTES]).unwrap()).unwrap_err();
    }
}
