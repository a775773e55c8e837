//! Finds the tables in a file: the file itself, the members of a gzip, zip or tar archive, or the sheets of a workbook.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use super::gzip::GzipFiles;
use super::workbook::visit_sheets;
use crate::files::{check_file_name, strip_log_extensions};

/// The most that a file may expand. Historians' text compresses 5 to 50 times. Deflate reaches 1,032, and nested
/// archives multiply that.
pub(super) const MAX_EXPANSION_FACTOR: u64 = 200;
/// A small file may expand to this size whatever the factor.
const MIN_EXPANSION_BYTES: u64 = 16 << 20;
/// The deepest nesting of archives. It allows a workbook in a day's zip archive, in a month's, in a .tar.gz backup.
const MAX_NESTING_DEPTH: usize = 5;
/// The bytes that are read to detect a format. They cover the signature of a tar archive, which has the largest offset.
const MAGIC_BYTES: u64 = 263;
/// The cap on a workbook's parts other than its sheets, such as the shared strings, since they are held in memory.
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
    unpack_file(path, false, visit);
}

/// Like [`visit_documents`], but a stream ends without an error where it fails to decode, so its text may be wrong,
/// and a workbook has its hidden cells.
pub(super) fn visit_decodable_documents(path: &Path, visit: Visitor) {
    unpack_file(path, true, visit);
}

/// Returns true for a gzip, zip or Parquet file, whose damage can hide any row.
pub(super) fn is_encoded(path: &Path) -> bool {
    let magic = File::open(path).and_then(read_magic).unwrap_or_default();
    [&b"\x1f\x8b"[..], b"PK\x03\x04", b"PAR1"].iter().any(|prefix| magic.starts_with(prefix))
}

fn unpack_file(path: &Path, ignores_errors: bool, visit: Visitor) {
    let name = DocumentName::new(path.display().to_string());
    let result = File::open(path).and_then(|file| {
        let remaining_bytes = Cell::new(MIN_EXPANSION_BYTES.max(file.metadata()?.len() * MAX_EXPANSION_FACTOR));
        Unpacker { remaining_bytes: &remaining_bytes, depth: 0, ignores_errors }.visit_file(file, &name, visit)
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

    pub fn append_part(&self, part: &str) -> Self {
        Self { path: format!("{}, {part}", self.path), stem: self.stem.clone() }
    }
}

#[derive(Clone, Copy)]
struct Unpacker<'a> {
    /// How many more bytes the outermost file may expand to.
    remaining_bytes: &'a Cell<u64>,
    depth: usize,
    /// Whether a read error counts as the end of its stream.
    ignores_errors: bool,
}

struct ErrorFilter<'a> {
    input: &'a mut dyn Read,
    ignores_errors: bool,
}

impl Read for ErrorFilter<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.input.read(buffer).or_else(|error| if self.ignores_errors { Ok(0) } else { Err(error) })
    }
}

fn read_magic(input: impl Read) -> io::Result<Vec<u8>> {
    let mut magic = Vec::new();
    input.take(MAGIC_BYTES).read_to_end(&mut magic)?;
    Ok(magic)
}

fn copy_to_temporary_file(input: &mut dyn Read) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    io::copy(input, &mut file)?;
    file.rewind()?;
    Ok(file)
}

/// Counts the records of the central directory. Each has 46 bytes, followed by a name, an extra field and a comment.
fn count_zip_entries(file: &File, directory_start: u64) -> io::Result<usize> {
    let (mut input, mut record, mut entry_count) = (BufReader::new(file), [0; 46], 0);
    input.seek(SeekFrom::Start(directory_start))?;
    while input.read_exact(&mut record).is_ok() && record.starts_with(b"PK\x01\x02") {
        let lengths = record[28..34].as_chunks().0.iter().map(|&length| i64::from(u16::from_le_bytes(length)));
        input.seek_relative(lengths.sum())?;
        entry_count += 1;
    }
    Ok(entry_count)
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
        let magic = read_magic(&file)?;
        file.rewind()?;
        match &magic[..magic.len().min(4)] {
            b"PAR1" => visit(name, Ok(Content::Parquet(file))),
            b"PK\x03\x04" => self.enter_archive()?.visit_zip(file, name, visit)?,
            _ => self.visit_stream(&mut file, name, visit)?,
        }
        Ok(())
    }

    fn visit_stream(self, input: &mut dyn Read, name: &DocumentName, visit: Visitor) -> io::Result<()> {
        let mut input = ErrorFilter { input, ignores_errors: self.ignores_errors };
        let magic = read_magic(&mut input)?;
        let mut input = magic.chain(input);
        match &magic[..magic.len().min(4)] {
            [] => Err(io::Error::other("the file is empty")),
            [0x1f, 0x8b, ..] => self.enter_archive()?.visit_gzip(&mut input, name, visit),
            // Both formats have their index at the end.
            b"PAR1" | b"PK\x03\x04" => self.visit_file(copy_to_temporary_file(&mut input)?, name, visit),
            b"\xd0\xcf\x11\xe0" => {
                Err(io::Error::other("it is an .xls or encrypted workbook; save it as .xlsx or CSV"))
            }
            b"\x28\xb5\x2f\xfd" | b"\xfd7zX" | b"7z\xbc\xaf" | b"Rar!" | [b'B', b'Z', b'h', b'1'..=b'9'] => {
                Err(io::Error::other("its compression is not supported; use gzip or zip"))
            }
            _ if matches!(magic.get(256..), Some(b"\0ustar\0" | b"\0ustar ")) => {
                self.enter_archive()?.visit_tar(&mut input, name, visit)
            }
            _ => {
                visit(name, Ok(Content::Text(&mut input)));
                Ok(())
            }
        }
    }

    fn visit_zip(self, file: File, name: &DocumentName, visit: Visitor) -> io::Result<()> {
        let mut archive = zip::ZipArchive::new(BufReader::new(file.try_clone()?))?;
        if archive.index_for_name("[Content_Types].xml").is_some() {
            self.check_workbook_size(&mut archive)?;
            return visit_sheets(archive, name, self.ignores_errors, visit);
        }
        if archive.offset() > 0 {
            visit(
                &name.append_part("its start"),
                Err(io::Error::other("several zip archives are concatenated; store each as a file")),
            );
        }
        // The archive's index keeps one entry for each name, but a script that appends may reuse a name.
        let entry_count = count_zip_entries(&file, archive.central_directory_start())?;
        if entry_count > archive.len() {
            let mut input = archive.into_inner();
            input.rewind()?;
            for index in 1..=entry_count {
                let entry = zip::read::read_zipfile_from_stream(&mut input)?.ok_or(io::ErrorKind::UnexpectedEof)?;
                let member_name = entry.name_raw().to_vec();
                self.visit_member(
                    &member_name,
                    Ok(self.limit_expansion(entry)),
                    &name.append_part(&format!("entry {index}")),
                    visit,
                );
            }
            return Ok(());
        }
        for index in 0..archive.len() {
            let member_name = archive.by_index_raw(index)?.name_raw().to_vec();
            let entry = archive.by_index(index).map_err(io::Error::from);
            self.visit_member(&member_name, entry.map(|entry| self.limit_expansion(entry)), name, visit);
        }
        Ok(())
    }

    fn visit_gzip(self, input: &mut dyn Read, name: &DocumentName, visit: Visitor) -> io::Result<()> {
        let (mut files, mut file_count) = (self.limit_expansion(GzipFiles::new(BufReader::new(input))?), 0);
        while files.input.start_file() {
            file_count += 1;
            let later_name = name.append_part(&format!("file {file_count}"));
            self.visit_stream(&mut files, if file_count == 1 { name } else { &later_name }, visit)?;
            io::copy(&mut files, &mut io::sink())?;
        }
        Ok(())
    }

    fn visit_tar(self, input: &mut dyn Read, name: &DocumentName, visit: Visitor) -> io::Result<()> {
        // The checksum of a .tar.gz file is at its end, and must pass before any member is used.
        for entry in tar::Archive::new(BufReader::new(copy_to_temporary_file(input)?)).entries()? {
            let entry = entry?;
            if !entry.header().entry_type().is_dir() {
                let member_name = entry.path_bytes().into_owned();
                match entry.header().entry_type().is_gnu_sparse() {
                    true => self.visit_member(&member_name, Ok(self.limit_expansion(entry)), name, visit),
                    false => self.visit_member(&member_name, Ok(entry), name, visit),
                }
            }
        }
        Ok(())
    }

    fn visit_member(
        self,
        member_name: &[u8],
        input: io::Result<impl Read>,
        archive_name: &DocumentName,
        visit: Visitor,
    ) {
        // PowerShell separates directories by backslashes.
        let member_name = String::from_utf8_lossy(member_name).replace('\\', "/");
        let Some(file_name) = member_name.rsplit('/').next().filter(|name| !name.is_empty()) else { return };
        let name = DocumentName::new(format!("{}/{}", archive_name.path, member_name.escape_debug()));
        let result = check_file_name(file_name).map_err(io::Error::other);
        if let Err(cause) = result.and_then(|()| self.visit_stream(&mut input?, &name, visit)) {
            visit(&name, Err(cause));
        }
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
