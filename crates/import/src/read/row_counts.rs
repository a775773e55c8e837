//! Counts a file's rows without a task, so that the count depends on neither its compression nor its format.

use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use super::container::{Content, visit_decodable_documents};
use super::parquet::ParquetFile;

const BUFFER_BYTES: usize = 1 << 16;

/// Counts the lines after the first, until the text ends or fails to decode.
fn count_text_rows(input: &mut dyn Read) -> u64 {
    let (mut input, mut end_counts) = (BufReader::with_capacity(BUFFER_BYTES, input), [0; 2]);
    while let Ok(bytes @ [_, ..]) = input.fill_buf() {
        for (count, line_end) in end_counts.iter_mut().zip(*b"\r\n") {
            *count += memchr::memchr_iter(line_end, bytes).count() as u64;
        }
        let byte_count = bytes.len();
        input.consume(byte_count);
    }
    end_counts[0].max(end_counts[1]).saturating_sub(1)
}

/// Returns the rows of all tables in the file at `path`. An unreadable table has none, and import reports it.
pub fn count_file_rows(path: &Path) -> u64 {
    let mut row_count = 0_u64;
    visit_decodable_documents(path, &mut |name, content: io::Result<Content>| {
        row_count = row_count.saturating_add(match content {
            Ok(Content::Text(input) | Content::Sheet(input)) => count_text_rows(input),
            Ok(Content::Parquet(file)) => ParquetFile::open_file(file, &name.path).map_or(0, |file| file.count_rows()),
            Err(_) => 0,
        });
    });
    row_count
}
