//! Finds the tables in a file: the file itself, the members of a gzip or zip archive, or the sheets of a workbook.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::path::Path;

use super::workbook::visit_sheets;
use crate::files::strip_log_extensions;

/// Historians' text compresses 5 to 50 times. Deflate reaches 1,032, and nested archives multiply that.
const MAX_EXPANSION_FACTOR: u64 = 200;
/// A small file may expand to this size whatever the factor.
const MIN_EXPANSION_BYTES: u64 = 16 << 20;
/// Allows a workbook in a zip archive that was compressed again by log rotation.
const MAX_NESTING_DEPTH: usize = 3;
/// A workbook's sheets are streamed, but its other parts, such as the shared strings, are held in memory.
const MAX_WORKBOOK_METADATA_BYTES: u64 = 128 << 20;

pub(crate) enum Content<'a> {
    Text(&'a mut dyn Read),
    /// CSV with a byte-order mark, whose rows omit their trailing empty cells.
    Sheet(&'a mut dyn Read),
    Parquet(File),
}

pub(crate) struct DocumentName {
    /// The file's path, followed by the names of the archive member and the sheet.
    pub path: String,
    /// The innermost file's name without extensions.
    pub stem: String,
}

pub(crate) type Visitor<'a> = &'a mut dyn FnMut(&DocumentName, io::Result<Content>);

/// Tells each format by its content, since historians give text exports any extension.
pub(crate) fn visit_documents(path: &Path, visit: Visitor) {
    let name = DocumentName::new(path.display().to_string());
    let result = File::open(path).and_then(|file| {
        let remaining_bytes = Cell::new(MIN_EXPANSION_BYTES.max(file.metadata()?.len() * MAX_EXPANSION_FACTOR));
        Unpacker { remaining_bytes: &remaining_bytes, depth: 0 }.visit_file(file, &name, visit)
    });
    if let Err(cause) = result {
        visit(&name, Err(cause));
    }
}

impl DocumentName {
    fn new(path: String) -> Self {
        let file_name = Path::new(&path).file_name().unwrap_or_default().to_string_lossy();
        let stem = Path::new(&path).file_stem().unwrap_or_default().to_string_lossy();
        Self { stem: strip_log_extensions(&file_name).unwrap_or(&stem).into(), path }
    }
}

#[derive(Clone, Copy)]
struct Unpacker<'a> {
    /// How many more bytes the outermost file may expand to.
    remaining_bytes: &'a Cell<u64>,
    depth: usize,
}

fn read_magic(input: impl Read) -> io::Result<Vec<u8>> {
    let mut magic = Vec::new();
    input.take(4).read_to_end(&mut magic)?;
    Ok(magic)
}

impl<'a> Unpacker<'a> {
    fn enter_archive(self) -> io::Result<Self> {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(io::Error::other(format!("archives are nested more than {MAX_NESTING_DEPTH} deep")));
        }
        Ok(Self { depth: self.depth + 1, ..self })
    }

    fn limit_expansion<R: Read>(self, input: R) -> ExpansionLimit<'a, R> {
        ExpansionLimit { input, remaining_bytes: self.remaining_bytes }
    }

    fn visit_file(self, mut file: File, name: &DocumentName, visit: Visitor) -> io::Result<()> {
        file.rewind()?;
        let magic = read_magic(&file)?;
        file.rewind()?;
        match &magic[..] {
            b"PAR1" => visit(name, Ok(Content::Parquet(file))),
            b"PK\x03\x04" => self.enter_archive()?.visit_zip(file, name, visit)?,
            _ => self.visit_stream(&mut file, name, visit)?,
        }
        Ok(())
    }

    fn visit_stream(self, input: &mut dyn Read, name: &DocumentName, visit: Visitor) -> io::Result<()> {
        let magic = read_magic(&mut *input)?;
        let mut input = magic.chain(input);
        match &magic[..] {
            [] => Err(io::Error::other("the file is empty")),
            [0x1f, 0x8b, ..] => {
                let mut expanded = self.limit_expansion(flate2::read::MultiGzDecoder::new(input));
                self.enter_archive()?.visit_stream(&mut expanded, name, visit)
            }
            // Both formats have their index at the end.
            b"PAR1" | b"PK\x03\x04" => {
                let mut file = tempfile::tempfile()?;
                io::copy(&mut input, &mut file)?;
                self.visit_file(file, name, visit)
            }
            b"\xd0\xcf\x11\xe0" => {
                Err(io::Error::other("it is an .xls or encrypted workbook; save it as .xlsx or CSV"))
            }
            b"\x28\xb5\x2f\xfd" | b"\xfd7zX" | b"7z\xbc\xaf" | b"Rar!" | [b'B', b'Z', b'h', b'1'..=b'9'] => {
                Err(io::Error::other("its compression is not supported; use gzip or zip"))
            }
            _ => {
                visit(name, Ok(Content::Text(&mut input)));
                Ok(())
            }
        }
    }

    fn visit_zip(self, file: File, name: &DocumentName, visit: Visitor) -> io::Result<()> {
        let mut archive = zip::ZipArchive::new(BufReader::new(file))?;
        if archive.index_for_name("[Content_Types].xml").is_some() {
            self.check_workbook_size(&mut archive)?;
            return visit_sheets(archive.into_inner(), name, visit);
        }
        for index in 0..archive.len() {
            let member_name = String::from_utf8_lossy(archive.by_index_raw(index)?.name_raw()).into_owned();
            if member_name.ends_with('/') {
                continue;
            }
            let name = DocumentName::new(format!("{}/{}", name.path, member_name.escape_debug()));
            let result = crate::files::check_file_name(member_name.rsplit('/').next().unwrap_or_default())
                .map_err(io::Error::other)
                .and_then(|()| self.visit_stream(&mut self.limit_expansion(archive.by_index(index)?), &name, visit));
            if let Err(cause) = result {
                visit(&name, Err(cause));
            }
        }
        Ok(())
    }

    /// Expands every part, because the workbook reader has no limits and a declared size can be wrong.
    fn check_workbook_size(self, archive: &mut zip::ZipArchive<BufReader<File>>) -> io::Result<()> {
        let mut metadata_bytes = 0;
        for index in 0..archive.len() {
            let part = archive.by_index(index)?;
            let is_sheet = part.name_raw().starts_with(b"xl/worksheets/");
            let max_bytes = if is_sheet { u64::MAX } else { MAX_WORKBOOK_METADATA_BYTES + 1 };
            let byte_count = io::copy(&mut self.limit_expansion(part).take(max_bytes), &mut io::sink())?;
            metadata_bytes += if is_sheet { 0 } else { byte_count };
            if metadata_bytes > MAX_WORKBOOK_METADATA_BYTES {
                return Err(io::Error::other("the workbook has over 128 MiB of text and styles; save it as CSV"));
            }
        }
        Ok(())
    }
}

struct ExpansionLimit<'a, R> {
    input: R,
    remaining_bytes: &'a Cell<u64>,
}

impl<R: Read> Read for ExpansionLimit<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.input.read(buffer)?;
        self.remaining_bytes.set(self.remaining_bytes.get().saturating_sub(byte_count as u64));
        if self.remaining_bytes.get() == 0 {
            let cause = format!("it expands to over {MAX_EXPANSION_FACTOR} times its size; if it is a log, unpack it");
            return Err(io::Error::other(cause));
        }
        Ok(byte_count)
    }
}
