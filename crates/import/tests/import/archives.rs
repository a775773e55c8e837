//! Directories and archives. `tests/test_exports.py` reads workbooks, and archives from other writers.

use std::io::{Cursor, Write};
use std::os::unix::fs::symlink;

use pessimist_import::{PlantConfig, WarningKind, import_log, write_parquet};

use crate::headers::select_cells;
use crate::support::*;

fn compress_gzip(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(bytes.as_ref()).unwrap();
    encoder.finish().unwrap()
}

fn compress_zip(members: &[(&str, &[u8])]) -> Vec<u8> {
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in members {
        writer.start_file(*name, zip::write::SimpleFileOptions::default()).unwrap();
        writer.write_all(bytes).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

fn select_row(row: usize) -> Vec<u8> {
    select_cells(row..row + 1, &[0, 1, 2, 3, 4]).into_bytes()
}

#[test]
fn archives_are_read() {
    assert_clean((0..4).flat_map(|row| compress_gzip(select_row(row))).collect::<Vec<_>>(), "");
    let (_directory, paths) = write_files(&[""]);
    write_parquet(&pessimist_task::Task { columns: Default::default(), ..parse_task() }, &build_clean_log(), &paths[0])
        .unwrap();
    let parquet = compress_gzip(std::fs::read(&paths[0]).unwrap());
    let report = assert_clean(compress_zip(&[("2024/log.parquet.gz", &parquet), ("manual.pdf", b"%PDF")]), "");
    assert!(matches!(&report.skipped_files[..], [message] if message.contains("log0.csv/manual.pdf")));
}

#[test]
fn every_entry_of_a_directory_is_read_or_reported() {
    let (directory, _) = write_files(&[select_row(0), Vec::new(), b"notes".to_vec()]);
    let (linked_directory, _) = write_files(&[select_row(1)]);
    let get_path = |name| directory.path().join(name);
    symlink(linked_directory.path(), get_path("archive")).unwrap();
    symlink(directory.path(), get_path("cycle")).unwrap();
    symlink(get_path("deleted"), get_path("dangling.csv")).unwrap();
    // Its rows would conflict with the others, but its checksum is wrong.
    let mut corrupt = compress_gzip(CLEAN_CSV.replace("1200.5", "7").repeat(2000));
    let checksum_index = corrupt.len() - 8;
    corrupt[checksum_index] ^= 1;
    let files = [
        ("a.csv.1", select_row(2)),
        ("a.csv.2.gz", compress_gzip(select_row(3))),
        ("corrupt.gz", corrupt),
        ("a.pdf", vec![1]),
        ("~$a.xlsx", vec![1]),
    ];
    files.iter().for_each(|(name, bytes)| std::fs::write(get_path(name), bytes).unwrap());

    let (log, report) = import_log(&parse_task(), &[directory.path()], &PlantConfig::default()).unwrap();
    assert_eq!((log, report.skipped_files.len()), (build_clean_log(), 7));
    let warning = find_warning(&report, WarningKind::SkippedFile).unwrap();
    for name in ["log1.csv: the file is empty", "log2.csv", "cycle", "dangling.csv", "corrupt.gz", "a.pdf", "~$a.xlsx"]
    {
        assert!(warning.contains(name), "{warning} lacks {name}");
    }
}

#[test]
fn expansion_is_bounded() {
    let padding = format!("{:1023}\n", "").repeat(17 << 10);
    assert_refused(compress_gzip(format!("{CLEAN_CSV}{padding}")), "", &["over 200 times"]);
    let workbook = compress_zip(&[("[Content_Types].xml", b""), ("xl/sharedStrings.xml", padding.as_bytes())]);
    assert_refused(workbook, "", &["over 200 times"]);
    assert_refused((0..6).fold(CLEAN_CSV.as_bytes().to_vec(), |bytes, _| compress_gzip(bytes)), "", &["nested"]);
}
