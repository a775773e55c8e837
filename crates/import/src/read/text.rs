//! Decodes bytes to text, and splits the text into records one line at a time, so that damage stays in its line.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use csv_core::ReadRecordResult;
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use oem_cp::code_table::DECODING_TABLE_CP_MAP;
use oem_cp::code_table_type::TableType;

use super::source::trim_cell;

pub(crate) const DELIMITERS: [u8; 4] = *b",;\t|";
/// Bounds the memory that a file without line ends can take.
pub(crate) const MAX_LINE_BYTES: usize = 1 << 20;
/// The longest damaged line that is skipped, as a power loss can leave a block of zeros. A longer one ends the file, so
/// that it is refused quickly.
const MAX_DAMAGE_BYTES: usize = 16 << 20;
/// A quoted cell may span this many lines. It bounds the work that each stray quote causes.
const MAX_RECORD_LINE_COUNT: usize = 100;
const BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
pub(crate) enum TextEncoding {
    Web(&'static Encoding),
    /// A DOS code page, which the WHATWG standard lacks.
    Dos(&'static TableType),
}

impl TextEncoding {
    pub const UTF_8: Self = Self::Web(encoding_rs::UTF_8);

    /// Accepts WHATWG labels and the spellings of Python and Windows.
    pub fn from_label(label: &str) -> Result<Self, String> {
        let name = label.trim().to_lowercase().replace(['_', ' '], "-").replace("16-", "16");
        let name = name.trim_end_matches("-sig").trim_end_matches("-bom");
        let compact_name = name.replace('-', "");
        let code_page = compact_name.trim_start_matches("cp").trim_start_matches("ibm").parse::<u16>().ok();
        let web =
            [name, &compact_name].into_iter().find_map(|name| Encoding::for_label_no_replacement(name.as_bytes()));
        web.map(Self::Web).or_else(|| DECODING_TABLE_CP_MAP.get(&code_page?).map(Self::Dos)).ok_or(format!(
            "format.encoding {label:?} is unknown; use a label such as \"utf-8\", \"utf-16le\", \"windows-1252\" or \"cp850\""
        ))
    }

    /// Returns `input` as UTF-8, with U+FFFD for invalid bytes. A byte-order mark overrides the encoding.
    fn decode_bytes<'a>(self, mut input: impl BufRead + 'a) -> io::Result<Box<dyn Read + 'a>> {
        let encoding = match self {
            Self::Web(encoding) => encoding,
            Self::Dos(_) if Encoding::for_bom(input.fill_buf()?).is_some() => encoding_rs::UTF_8,
            Self::Dos(table) => {
                return Ok(Box::new(ChunkReader::new(move |text: &mut String| {
                    let bytes = input.fill_buf()?;
                    let byte_count = bytes.len();
                    *text = table.decode_string_lossy(bytes);
                    input.consume(byte_count);
                    Ok(byte_count > 0)
                })));
            }
        };
        Ok(Box::new(DecodeReaderBytesBuilder::new().encoding(Some(encoding)).bom_override(true).build(input)))
    }
}

/// Returns true if decoding replaced bytes of `text`.
pub(crate) fn has_invalid_bytes(text: &str) -> bool {
    text.contains(char::REPLACEMENT_CHARACTER)
}

/// The cells of one line, or of several if a quoted cell spans them.
pub(crate) struct Record {
    pub delimiter: u8,
    parser: csv_core::Reader,
    text: String,
    cells: Vec<Range<usize>>,
}

impl Record {
    pub fn new(delimiter: u8) -> Self {
        let parser = csv_core::ReaderBuilder::new().delimiter(delimiter).build();
        Self { delimiter, parser, text: String::new(), cells: Vec::new() }
    }

    /// Replaces the cells by those of `text`, which lacks its last line end. Returns false if a quote is not closed.
    pub fn split_text(&mut self, text: &str) -> bool {
        self.cells.clear();
        self.text.clear();
        let mut start = 0;
        if !text.contains('"') {
            self.text.push_str(text);
            for end in memchr::memchr_iter(self.delimiter, text.as_bytes()).chain([text.len()]) {
                self.cells.push(std::mem::replace(&mut start, end + 1)..end);
            }
            return true;
        }
        self.parser.reset();
        let mut bytes = std::mem::take(&mut self.text).into_bytes();
        bytes.resize(text.len() + 2, 0);
        let (mut byte_count, mut ends, mut is_closed) = (0, [0; 32], false);
        for mut input in [text.as_bytes(), b"\n"] {
            while !input.is_empty() && !is_closed {
                let (result, read_count, written_count, end_count) =
                    self.parser.read_record(input, &mut bytes[byte_count..], &mut ends);
                self.cells.extend(ends[..end_count].iter().map(|&end| std::mem::replace(&mut start, end)..end));
                (input, byte_count) = (&input[read_count..], byte_count + written_count);
                is_closed = result == ReadRecordResult::Record;
            }
        }
        bytes.truncate(byte_count);
        self.text = String::from_utf8(bytes).expect("the parser removes only ASCII bytes");
        is_closed
    }

    pub fn count_cells(&self) -> usize {
        self.cells.len()
    }

    /// Returns an empty string for a column after the last.
    #[inline]
    pub fn get_cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", |range| &self.text[range.clone()])
    }

    /// Returns the cells without surrounding spaces.
    pub fn list_cells(&self) -> impl Iterator<Item = &str> {
        (0..self.cells.len()).map(|column| trim_cell(self.get_cell(column)))
    }

    /// Returns the cells as column names. Some exports write the header as a comment.
    pub fn list_names(&self) -> Vec<String> {
        self.list_cells().map(|name| trim_cell(name.trim_start_matches('#')).to_string()).collect()
    }
}

pub(crate) struct LineReader<'a> {
    input: BufReader<LineEndNormalizer<Box<dyn Read + 'a>>>,
    /// Lines that were read by [`Self::peek_line`].
    lookahead: VecDeque<String>,
    /// The current line without its end. A longer line than [`MAX_LINE_BYTES`] is cut one byte after that.
    pub text: String,
    /// The number of the current line, from 1.
    pub line: u64,
    /// Whether the input so far ends with a line terminator.
    pub is_terminated: bool,
}

impl<'a> LineReader<'a> {
    pub fn new(input: impl BufRead + 'a, encoding: TextEncoding) -> io::Result<Self> {
        let input = LineEndNormalizer { input: encoding.decode_bytes(input)?, follows_return: false };
        let input = BufReader::with_capacity(BUFFER_BYTES, input);
        Ok(Self { input, lookahead: VecDeque::new(), text: String::new(), line: 0, is_terminated: false })
    }

    fn read_input_line(&mut self, buffer: String) -> io::Result<Option<String>> {
        let mut bytes = buffer.into_bytes();
        bytes.clear();
        if (&mut self.input).take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', &mut bytes)? == 0 {
            return Ok(None);
        }
        self.is_terminated = bytes.pop_if(|byte| *byte == b'\n').is_some() || bytes == [0x1a];
        if !self.is_terminated && bytes.len() > MAX_LINE_BYTES {
            if (&mut self.input).take(MAX_DAMAGE_BYTES as u64).skip_until(b'\n')? == MAX_DAMAGE_BYTES {
                let line = self.line + self.lookahead.len() as u64 + 1;
                return Err(io::Error::other(format!(
                    "line {line} is longer than 1 MiB, and does not end within 16 MiB more"
                )));
            }
        } else if bytes.starts_with("\u{feff}".as_bytes()) {
            // Concatenated exports keep their byte-order marks.
            bytes.drain(..3);
        }
        Ok(Some(String::from_utf8(bytes).unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into())))
    }

    /// Moves to the next line. Returns false at the end of the input.
    pub fn read_line(&mut self) -> io::Result<bool> {
        let buffer = std::mem::take(&mut self.text);
        let text = match self.lookahead.pop_front() {
            None => self.read_input_line(buffer)?,
            text => text,
        };
        self.line += 1;
        Ok(text.map(|text| self.text = text).is_some())
    }

    /// Makes the next [`Self::read_line`] return the current line again.
    pub fn unread_line(&mut self) {
        self.lookahead.push_front(std::mem::take(&mut self.text));
        self.line -= 1;
    }

    /// Returns the line that follows the current one after `index` others, without consuming it.
    pub fn peek_line(&mut self, index: usize) -> io::Result<Option<&str>> {
        while self.lookahead.len() <= index {
            let Some(line) = self.read_input_line(String::new())? else { return Ok(None) };
            self.lookahead.push_back(line);
        }
        Ok(Some(&self.lookahead[index]))
    }

    /// Extends the current line, which has an open quote, to a whole record. Returns false, and consumes nothing, if
    /// the quote is a stray one that would swallow rows of `column_count` cells.
    pub fn join_quoted_lines(&mut self, record: &mut Record, column_count: usize) -> io::Result<bool> {
        let mut text = self.text.clone();
        for index in 0..MAX_RECORD_LINE_COUNT {
            let Some(line) = self.peek_line(index)? else { break };
            let quoted_part = line.split('"').next().unwrap_or_default();
            let is_row = quoted_part.matches(char::from(record.delimiter)).count() + 1 >= column_count;
            // A closing quote precedes a delimiter or the line end. Any other one opens the first cell of a row.
            let opens_cell = line
                .as_bytes()
                .get(quoted_part.len() + 1)
                .is_some_and(|&byte| byte != record.delimiter && byte != b'"');
            if is_row || opens_cell || text.len() + line.len() > MAX_LINE_BYTES {
                break;
            }
            text.extend(["\n", line]);
            if line.contains('"') && record.split_text(&text) {
                self.lookahead.drain(..=index);
                (self.text, self.line) = (text, self.line + index as u64 + 1);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Reads the text that successive calls of `append_chunk` produce, until one returns false.
pub(super) struct ChunkReader<F> {
    append_chunk: F,
    chunk: String,
    position: usize,
    has_ended: bool,
}

impl<F: FnMut(&mut String) -> io::Result<bool>> ChunkReader<F> {
    pub fn new(append_chunk: F) -> Self {
        Self { append_chunk, chunk: String::new(), position: 0, has_ended: false }
    }
}

impl<F: FnMut(&mut String) -> io::Result<bool>> Read for ChunkReader<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.position == self.chunk.len() && !self.has_ended {
            self.chunk.clear();
            self.position = 0;
            self.has_ended = !(self.append_chunk)(&mut self.chunk)?;
        }
        let byte_count = (&self.chunk.as_bytes()[self.position..]).read(buffer)?;
        self.position += byte_count;
        Ok(byte_count)
    }
}

/// Turns CRLF and CR into LF.
struct LineEndNormalizer<R> {
    input: R,
    follows_return: bool,
}

impl<R: Read> Read for LineEndNormalizer<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        loop {
            let read_count = self.input.read(buffer)?;
            if !self.follows_return && !buffer[..read_count].contains(&b'\r') {
                return Ok(read_count);
            }
            let mut kept_count = 0;
            for index in 0..read_count {
                let byte = buffer[index];
                buffer[kept_count] = if byte == b'\r' { b'\n' } else { byte };
                kept_count += usize::from(!(self.follows_return && byte == b'\n'));
                self.follows_return = byte == b'\r';
            }
            if kept_count > 0 || read_count == 0 {
                return Ok(kept_count);
            }
        }
    }
}
