//! The content coding of a poll's reply, which a site on a metered link receives several times in each round.

use std::cell::RefCell;
use std::io;

use zstd::bulk::{Compressor, Decompressor};

pub const CONTENT_CODING: &str = "zstd";
/// The size of the largest reply that is compressed, so that no request blocks an async worker.
pub const MAX_REPLY_BYTES: usize = 64 << 10;
const FRAME_MAGIC: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

thread_local! {
    /// Creating one takes longer than compressing a reply.
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress_reply(json: &[u8]) -> io::Result<Vec<u8>> {
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(json))
}

/// Returns a body that is already JSON unchanged.
pub fn decompress_reply(body: Vec<u8>) -> io::Result<Vec<u8>> {
    if !body.starts_with(&FRAME_MAGIC) {
        return Ok(body);
    }
    DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&body, MAX_REPLY_BYTES))
}
