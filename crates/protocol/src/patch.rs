//! Lossless patches between two safetensors files, such as a site's consecutive uploads or two versions' models.
//!
//! Most tensors of an upload stay the same during a run, and the others change little. After [`MAGIC`], a patch has
//! three Zstandard frames, each after its length in 4 little-endian bytes. The first is the file's header, with the
//! base's header as the prefix. The data is read as 16-bit words, from which the base's are subtracted, aligned at the
//! end. The other two frames are the low and the high bytes of the zigzag-encoded differences. See
//! journal/decisions/cluster/site-traffic.md.

use std::io;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::DCtx;

/// The first bytes of a patch. No safetensors file begins with them, since they would be the length of its header.
pub const MAGIC: &[u8] = b"PSMPATCH";
/// The size of the largest file that is sent as a patch. A larger file is sent whole, so that its transfer can be
/// resumed.
pub const MAX_FILE_BYTES: usize = 256 << 10;
const COMPRESSION_LEVEL: i32 = 1;

/// Returns the header, and the data as whole words. Any bytes can be split.
fn split_file(file: &[u8]) -> (&[u8], &[[u8; 2]]) {
    let header_bytes = file.first_chunk().map_or(0, |length| u64::from_le_bytes(*length).saturating_add(8));
    let data_bytes = (file.len() as u64).saturating_sub(header_bytes) as usize / 2 * 2;
    let (header, data) = file.split_at(file.len() - data_bytes);
    (header, data.as_chunks().0)
}

/// Returns the last `word_count` of `base_words`, after zeros if they are fewer.
fn align_words(base_words: &[[u8; 2]], word_count: usize) -> Vec<[u8; 2]> {
    let mut words = vec![[0; 2]; word_count.saturating_sub(base_words.len())];
    words.extend_from_slice(&base_words[base_words.len().saturating_sub(word_count)..]);
    words
}

pub fn create_patch(base: &[u8], file: &[u8]) -> io::Result<Vec<u8>> {
    let ((base_header, base_words), (header, words)) = (split_file(base), split_file(file));
    let encode_difference = |(word, base_word): (&[u8; 2], [u8; 2])| {
        let difference = i16::from_le_bytes(*word).wrapping_sub(i16::from_le_bytes(base_word));
        (difference << 1 ^ difference >> 15).to_le_bytes()
    };
    let differences: Vec<_> = words.iter().zip(align_words(base_words, words.len())).map(encode_difference).collect();
    let mut compressor = Compressor::new(COMPRESSION_LEVEL)?;
    let mut frames = vec![compressor.compress_with_prefix(header, base_header)?];
    for index in 0..2 {
        frames.push(compressor.compress(&Vec::from_iter(differences.iter().map(|bytes| bytes[index])))?);
    }
    let mut patch = MAGIC.to_vec();
    for frame in frames {
        patch.extend((frame.len() as u32).to_le_bytes());
        patch.extend(frame);
    }
    Ok(patch)
}

/// Another base than the patch's gives wrong bytes, so the caller must check the result's hash.
pub fn apply_patch(base: &[u8], patch: &[u8]) -> io::Result<Vec<u8>> {
    let create_error = || io::Error::new(io::ErrorKind::InvalidData, "the patch is malformed");
    let (base_header, base_words) = split_file(base);
    let (mut rest, mut context) = (patch.strip_prefix(MAGIC).ok_or_else(create_error)?, DCtx::create());
    let mut read_frame = |prefix| {
        let length = rest.split_off(..4).and_then(|bytes| bytes.first_chunk().copied()).ok_or_else(create_error)?;
        let frame = rest.split_off(..u32::from_le_bytes(length) as usize).ok_or_else(create_error)?;
        let size_bytes = Decompressor::upper_bound(frame).map_or(MAX_FILE_BYTES, |size| size.min(MAX_FILE_BYTES));
        let mut bytes = Vec::with_capacity(size_bytes);
        let result = context.ref_prefix(prefix).and_then(|_| context.decompress(&mut bytes, frame));
        result.map(|_| bytes).map_err(|_| create_error())
    };
    let (header, low_bytes, high_bytes) = (read_frame(base_header)?, read_frame(&[])?, read_frame(&[])?);
    if low_bytes.len() != high_bytes.len() {
        return Err(create_error());
    }
    let mut words = align_words(base_words, low_bytes.len());
    for ((word, low_byte), high_byte) in words.iter_mut().zip(low_bytes).zip(high_bytes) {
        let code = u16::from_le_bytes([low_byte, high_byte]);
        *word = u16::from_le_bytes(*word).wrapping_add(code >> 1 ^ (code & 1).wrapping_neg()).to_le_bytes();
    }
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
