//! Lossless deltas between two large files that share long runs of bytes at any offsets, such as consecutive merge
//! states. A delta is a Zstandard frame with the base as its prefix, as `zstd --patch-from` writes it.

use std::io;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, DCtx, DParameter};

/// The size of the largest file, and of the largest base.
pub const MAX_FILE_BYTES: usize = 1 << (MAX_WINDOW_LOG - 1);
const MAX_WINDOW_LOG: u32 = 29;
/// The base's short matches are not worth their time.
const COMPRESSION_LEVEL: i32 = -5;

pub fn create_delta(base: &[u8], file: &[u8]) -> io::Result<Vec<u8>> {
    let mut compressor = Compressor::new(COMPRESSION_LEVEL)?;
    let window_log = (base.len() + file.len()).next_power_of_two().ilog2().clamp(10, MAX_WINDOW_LOG);
    compressor.set_parameter(CParameter::WindowLog(window_log))?;
    compressor.set_parameter(CParameter::EnableLongDistanceMatching(true))?;
    compressor.compress_with_prefix(file, base)
}

/// Another base than the delta's can give wrong bytes, so the caller must check the result's hash.
pub fn apply_delta(base: &[u8], delta: &[u8]) -> io::Result<Vec<u8>> {
    let create_error = || io::Error::new(io::ErrorKind::InvalidData, "the delta is malformed");
    let size_bytes =
        Decompressor::upper_bound(delta).filter(|size| *size <= MAX_FILE_BYTES).ok_or_else(create_error)?;
    let (mut file, mut context) = (Vec::with_capacity(size_bytes), DCtx::create());
    (context.set_parameter(DParameter::WindowLogMax(MAX_WINDOW_LOG)))
        .and_then(|_| context.ref_prefix(base))
        .and_then(|_| context.decompress(&mut file, delta))
        .map_err(|_| create_error())?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record has 400 bytes of its own, and 16 that change with `round`.
    fn create_file(records: impl Iterator<Item = u32>, round: u32) -> Vec<u8> {
        let draw_bytes = |seed: String, count: usize| {
            let mut bytes = vec![0; count];
            blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
            bytes
        };
        let create_record = |index| [draw_bytes(format!("{index}"), 400), draw_bytes(format!("{index}/{round}"), 16)];
        records.flat_map(create_record).flatten().collect()
    }

    #[test]
    fn changed_and_shifted_records_give_a_small_delta() {
        let (base, file) = (create_file((0..15_000).filter(|index| index % 100 > 0), 1), create_file(0..15_000, 2));
        let delta = create_delta(&base, &file).unwrap();
        assert!(delta.len() < file.len() / 5, "{} of {} bytes", delta.len(), file.len());
        assert!(apply_delta(&base, &delta).unwrap() == file);
    }

    #[test]
    fn truncated_delta_or_missing_base_is_an_error() {
        let (base, file) = (create_file(0..10, 1), create_file(0..10, 2));
        let delta = create_delta(&base, &file).unwrap();
        assert!((1..delta.len()).all(|length| apply_delta(&base, &delta[..length]).is_err()));
        apply_delta(&[], &delta).unwrap_err();
    }
}
