//! The files in a gzip stream. Appending to a .gz file adds a file as a member, whereas a block compressor splits one
//! file into members at any byte.

use std::io::{self, BufRead, Cursor, Read};

use flate2::bufread::GzDecoder;

/// A member starts a new file if it has this many first bytes in common with the current one, or a byte-order mark.
const PREFIX_BYTES: u64 = 8;
const BYTE_ORDER_MARKS: [&[u8]; 3] = [b"\xef\xbb\xbf", b"\xff\xfe", b"\xfe\xff"];

/// Reads until the end of the current file.
pub(super) struct GzipFiles<R> {
    /// `None` at the end of the stream.
    member: Option<GzDecoder<R>>,
    member_prefix: Cursor<Vec<u8>>,
    file_prefix: Vec<u8>,
    is_at_file_start: bool,
}

impl<R: BufRead> GzipFiles<R> {
    pub fn new(input: R) -> io::Result<Self> {
        let mut files =
            Self { member: None, member_prefix: Cursor::default(), file_prefix: Vec::new(), is_at_file_start: true };
        files.open_member(input)?;
        Ok(files)
    }

    /// Returns false if there is no further file. The previous one must have been read to its end.
    pub fn start_file(&mut self) -> bool {
        self.file_prefix.clone_from(self.member_prefix.get_ref());
        std::mem::take(&mut self.is_at_file_start)
    }

    fn open_member(&mut self, mut input: R) -> io::Result<()> {
        // Like gzip itself, this ignores the zeros that pad a stream to a block size.
        while input.fill_buf()?.first() == Some(&0) {
            input.consume(1);
        }
        if !input.fill_buf()?.is_empty() {
            let mut prefix = Vec::new();
            self.member.insert(GzDecoder::new(input)).take(PREFIX_BYTES).read_to_end(&mut prefix)?;
            self.is_at_file_start |=
                prefix == self.file_prefix || BYTE_ORDER_MARKS.iter().any(|mark| prefix.starts_with(mark));
            self.member_prefix = Cursor::new(prefix);
        }
        Ok(())
    }
}

impl<R: BufRead> Read for GzipFiles<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(mut member) = self.member.take_if(|_| !self.is_at_file_start && !buffer.is_empty()) {
            let byte_count = (&mut self.member_prefix)
                .chain(&mut member)
                .read(buffer)
                .map_err(|cause| io::Error::other(format!("{cause}; the rest of the gzip stream is lost too")))?;
            if byte_count > 0 {
                self.member = Some(member);
                return Ok(byte_count);
            }
            self.open_member(member.into_inner())?;
        }
        Ok(0)
    }
}
