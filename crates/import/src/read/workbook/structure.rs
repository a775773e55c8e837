//! What calamine does not report about a sheet: hidden rows and columns, and formulas without a result. The merged
//! ranges come from the same pass.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufReader};

use quick_xml::events::{BytesStart, Event};

use super::{MAX_COLUMN_COUNT, MAX_ROW_COUNT};

type Archive = zip::ZipArchive<BufReader<File>>;
/// The row and column index of the first and the last cell.
pub(super) type CellRange = [(u32, u32); 2];

#[derive(Default)]
pub(super) struct SheetStructure {
    pub hidden_rows: HashSet<u32>,
    pub hidden_columns: Vec<bool>,
    /// The merged ranges of cells, in descending order.
    pub merged_ranges: Vec<CellRange>,
    formula_columns: HashMap<u32, FormulaColumn>,
}

/// Libraries cannot calculate formulas, so they store no result, or 0 and ask the spreadsheet to recalculate.
#[derive(Default)]
struct FormulaColumn {
    rows_without_result: Vec<u32>,
    placeholder_rows: Vec<u32>,
    /// Whether any formula has a result. The writer then supplied the results, and a 0 is one of them.
    has_result: bool,
}

fn scan_part(archive: &mut Archive, path: &str, mut visit: impl FnMut(&Event)) -> io::Result<()> {
    let mut indexes = 0..archive.len();
    // Part names ignore letter case, and some writers separate them by backslashes.
    let is_part = |index: &usize| {
        archive
            .by_index_raw(*index)
            .is_ok_and(|part| String::from_utf8_lossy(part.name_raw()).replace('\\', "/").eq_ignore_ascii_case(path))
    };
    let index = indexes
        .find(is_part)
        .ok_or_else(|| io::Error::other(format!("the part {path:?} is missing; save it as .xlsx or CSV")))?;
    let (mut reader, mut buffer) =
        (quick_xml::Reader::from_reader(BufReader::new(archive.by_index(index)?)), Vec::new());
    reader.config_mut().expand_empty_elements = true;
    loop {
        match reader.read_event_into(&mut buffer).map_err(io::Error::other)? {
            Event::Eof => return Ok(()),
            event => visit(&event),
        }
        buffer.clear();
    }
}

fn find_attribute(element: &BytesStart, name: &str) -> Option<String> {
    let attribute = element
        .attributes()
        .with_checks(false)
        .flatten()
        .find(|attribute| attribute.key.local_name().as_ref() == name)?;
    Some(quick_xml::escape::unescape(&attribute.value).ok()?.into())
}

fn find_number<T: std::str::FromStr>(element: &BytesStart, name: &str) -> Option<T> {
    find_attribute(element, name)?.parse().ok()
}

fn has_flag(element: &BytesStart, name: &str) -> bool {
    matches!(find_attribute(element, name).as_deref(), Some("1" | "true"))
}

fn is_hidden(element: &BytesStart, size_name: &str) -> bool {
    has_flag(element, "hidden") || find_number(element, size_name) == Some(0.0)
}

/// Returns the row and column index of an address such as `B7`.
fn parse_address(address: &str) -> Option<(u32, u32)> {
    let (letters, digits) =
        address.split_at(address.find(|character: char| !character.is_ascii_alphabetic()).filter(|&count| count <= 3)?);
    let column =
        letters.bytes().fold(0, |column, letter| 26 * column + u32::from(letter.to_ascii_uppercase() - b'A') + 1);
    digits.parse::<u32>().ok()?.checked_sub(1).zip(column.checked_sub(1))
}

/// Returns the structure of each sheet by its name.
pub(super) fn read_sheet_structures(archive: &mut Archive) -> io::Result<HashMap<String, io::Result<SheetStructure>>> {
    let (mut names_by_id, mut paths, mut needs_calculation) = (HashMap::new(), HashMap::new(), false);
    for path in ["xl/workbook.xml", "xl/_rels/workbook.xml.rels"] {
        scan_part(archive, path, |event| {
            let Event::Start(element) = event else { return };
            match element.local_name().as_ref() {
                "sheet" => names_by_id.extend(find_attribute(element, "id").zip(find_attribute(element, "name"))),
                "calcPr" => needs_calculation = has_flag(element, "fullCalcOnLoad"),
                "Relationship" => {
                    let name = find_attribute(element, "Id").and_then(|id| names_by_id.remove(&id));
                    paths.extend(find_attribute(element, "Target").zip(name));
                }
                _ => {}
            }
        })?;
    }
    let read_sheet = |(target, name): (String, String)| {
        let path = format!("xl/{}", target.trim_start_matches('/').trim_start_matches("xl/"));
        (name, SheetStructure::read_part(archive, &path, needs_calculation))
    };
    Ok(paths.into_iter().map(read_sheet).collect())
}

impl SheetStructure {
    fn read_part(archive: &mut Archive, path: &str, needs_calculation: bool) -> io::Result<Self> {
        let mut sheet = Self { hidden_columns: vec![false; MAX_COLUMN_COUNT as usize], ..Self::default() };
        let (mut row, mut column) = (0_u32, 0_u32);
        let (mut is_formula, mut is_text, mut is_in_result, mut result) = (false, false, false, String::new());
        scan_part(archive, path, |event| match event {
            Event::Start(element) => match element.local_name().as_ref() {
                "col" if is_hidden(element, "width") => {
                    let [first, last] = ["min", "max"].map(|name| find_number(element, name).unwrap_or(0_usize));
                    sheet.hidden_columns.get_mut(first.saturating_sub(1)..last).unwrap_or_default().fill(true);
                }
                "row" => {
                    row = find_number(element, "r").map_or(row, |number: u32| number.saturating_sub(1));
                    sheet.hidden_rows.extend((row < MAX_ROW_COUNT && is_hidden(element, "ht")).then_some(row));
                }
                "c" => {
                    (row, column) =
                        find_attribute(element, "r").as_deref().and_then(parse_address).unwrap_or((row, column));
                    (is_formula, is_text) = (false, find_attribute(element, "t").is_some_and(|kind| kind != "n"));
                    result.clear();
                }
                "f" => is_formula = true,
                "v" => is_in_result = is_formula,
                "mergeCell" => {
                    let range = find_attribute(element, "ref").unwrap_or_default();
                    let parse_range = |(first, last)| Some([parse_address(first)?, parse_address(last)?]);
                    sheet.merged_ranges.extend(range.split_once(':').and_then(parse_range));
                }
                _ => {}
            },
            Event::Text(text) if is_in_result => result += text.trim(),
            Event::End(element) => match element.local_name().as_ref() {
                "v" => is_in_result = false,
                "c" => {
                    if is_formula {
                        let formulas = sheet.formula_columns.entry(column).or_default();
                        match result.as_str() {
                            "" if !is_text => formulas.rows_without_result.push(row),
                            "0" if needs_calculation => formulas.placeholder_rows.push(row),
                            _ => formulas.has_result |= !is_text,
                        }
                    }
                    column = column.saturating_add(1);
                }
                "row" => (row, column) = (row.saturating_add(1), 0),
                _ => {}
            },
            _ => {}
        })?;
        sheet.merged_ranges.sort_unstable_by(|first, second| second.cmp(first));
        Ok(sheet)
    }

    pub fn is_uncalculated(&self, row: u32, column: u32) -> bool {
        self.formula_columns.get(&column).is_some_and(|formulas| {
            formulas.rows_without_result.binary_search(&row).is_ok()
                || !formulas.has_result && formulas.placeholder_rows.binary_search(&row).is_ok()
        })
    }
}
