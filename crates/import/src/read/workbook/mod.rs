//! Presents the visible part of each sheet of an .xlsx workbook as CSV, so that the text reader's rules apply to it.

mod cell_text;
mod number_format;
mod structure;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read};

use calamine::{DataRef, Reader, SheetVisible, Xlsx};
use cell_text::{RowWriter, SheetCell};
use number_format::NumberFormat;
use structure::{CellRange, SheetStructure, read_sheet_structures};

use super::container::{Content, DocumentName, Visitor};
use super::text::ChunkReader;

/// The limits of the file format. They bound the padding that one cell's address can cause.
const MAX_ROW_COUNT: u32 = 1 << 20;
const MAX_COLUMN_COUNT: u32 = 1 << 14;
/// Replaces a formula's placeholder. Import quotes it, like any status text.
const UNCALCULATED_FORMULA: &str = "formula never calculated; recalculate and save the workbook";

/// One row's cells by column index.
type SheetRow<'a> = BTreeMap<u32, SheetCell<'a>>;

/// With `shows_hidden_cells`, each sheet has another name, and also has what a spreadsheet does not display.
pub(super) fn visit_sheets(
    mut archive: zip::ZipArchive<BufReader<File>>,
    name: &DocumentName,
    shows_hidden_cells: bool,
    visit: Visitor,
) -> io::Result<()> {
    let mut structures = read_sheet_structures(&mut archive)?;
    let mut workbook = Xlsx::new(archive.into_inner()).map_err(io::Error::other)?;
    for sheet in workbook.sheets_metadata().to_vec() {
        let name = name.append_part(&format!("sheet {:?}", sheet.name));
        let result = match structures.remove(&sheet.name) {
            Some(Ok(mut structure)) if shows_hidden_cells => {
                (structure.hidden_rows, structure.hidden_columns) = Default::default();
                visit_sheet(&mut workbook, &sheet.name, structure, &name.append_part("with its hidden cells"), visit)
            }
            _ if sheet.visible != SheetVisible::Visible => Err(io::Error::other("it is hidden")),
            Some(structure) => {
                structure.and_then(|structure| visit_sheet(&mut workbook, &sheet.name, structure, &name, visit))
            }
            None => Err(io::Error::other("the workbook lacks its part")),
        };
        if let Err(cause) = result {
            visit(&name, Err(cause));
        }
    }
    Ok(())
}

fn visit_sheet(
    workbook: &mut Xlsx<BufReader<File>>,
    sheet_name: &str,
    structure: SheetStructure,
    name: &DocumentName,
    visit: Visitor,
) -> io::Result<()> {
    let mut writer = RowWriter::new(workbook.has_1904_epoch());
    let mut cells = workbook.worksheet_cells_reader(sheet_name).map_err(io::Error::other)?;
    let format_codes =
        cells.styles().iter().map(|style| style.number_format.as_ref().map_or("", |format| &format.format_code));
    let (formats, default_format): (Vec<_>, _) =
        (format_codes.map(NumberFormat::parse_code).collect(), NumberFormat::default());
    let mut filter = VisibilityFilter { structure, ..VisibilityFilter::default() };
    let (mut row_index, mut row) = (0, SheetRow::new());
    let text = ChunkReader::new(|text: &mut String| {
        let next = cells.next_cell_with_style_id().map_err(io::Error::other)?;
        let (next_row_index, column) = next.as_ref().map_or((row_index + 1, 0), |(cell, _)| cell.get_position());
        if !(row_index..=MAX_ROW_COUNT).contains(&next_row_index) || column >= MAX_COLUMN_COUNT {
            return Err(io::Error::other(format!("a cell after row {} has an invalid address", row_index + 1)));
        }
        if next_row_index > row_index {
            filter.filter_row(row_index, &mut row);
            writer.write_row(&std::mem::take(&mut row), text).map_err(io::Error::other)?;
            text.extend(std::iter::repeat_n('\n', (next_row_index - row_index) as usize));
            row_index = next_row_index;
        }
        let Some((cell, style_index)) = next else { return Ok(false) };
        row.insert(
            column,
            SheetCell { value: cell.get_value().clone(), format: formats.get(style_index).unwrap_or(&default_format) },
        );
        Ok(true)
    });
    let mut input = "\u{feff}".as_bytes().chain(text);
    visit(name, Ok(Content::Sheet(&mut input)));
    for (kind, (cell_count, first_address)) in filter.hidden_cells {
        let cause = format!("{cell_count} cells from {first_address} on are not visible; to import them, unhide them");
        visit(&name.append_part(kind), Err(io::Error::other(cause)));
    }
    Ok(())
}

/// Reduces each row to what a spreadsheet displays.
#[derive(Default)]
struct VisibilityFilter<'a> {
    structure: SheetStructure,
    /// By first column, each merged range that covers the current row, with its first cell.
    open_merges: BTreeMap<u32, (CellRange, Option<SheetCell<'a>>)>,
    /// For each way of hiding, the number of non-empty cells and the first one's address.
    hidden_cells: BTreeMap<&'static str, (usize, String)>,
}

impl<'a> VisibilityFilter<'a> {
    /// Must be called for the rows in order.
    fn filter_row(&mut self, row_index: u32, row: &mut SheetRow<'a>) {
        for (_, cell) in row.iter_mut().filter(|(column, _)| self.structure.is_uncalculated(row_index, **column)) {
            cell.value = DataRef::SharedString(UNCALCULATED_FORMULA);
        }
        row.retain(|_, cell| cell.value != DataRef::Empty);
        self.apply_merges(row_index, row);
        row.retain(|&column, cell| {
            let kind = match () {
                () if self.structure.hidden_rows.contains(&row_index) => "hidden or filtered rows",
                () if self.structure.hidden_columns.get(column as usize) == Some(&true) => "hidden columns",
                () if cell.format.hides_numbers && cell.is_numeric() => "cells with an empty number format",
                () => return true,
            };
            self.hidden_cells.entry(kind).or_insert_with(|| (0, format_address(row_index, column))).0 += 1;
            false
        });
    }

    /// Removes the cells that a merge covers. Its value applies to each row of data, but not to a header's other rows.
    fn apply_merges(&mut self, row_index: u32, row: &mut SheetRow<'a>) {
        self.open_merges.retain(|_, ([_, last], _)| last.0 >= row_index);
        while let Some([first, last]) = self.structure.merged_ranges.pop_if(|[first, _]| first.0 <= row_index) {
            if last.0 >= row_index {
                self.open_merges
                    .insert(first.1, ([first, last], row.get(&first.1).filter(|_| first.0 == row_index).cloned()));
            }
        }
        row.retain(|&column, _| {
            let merge = self.open_merges.range(..=column).next_back();
            merge.is_none_or(|(_, &([first, last], _))| column > last.1 || first == (row_index, column))
        });
        if !self.open_merges.is_empty() && row.values().any(SheetCell::is_data) {
            row.extend(self.open_merges.iter().filter_map(|(&column, (_, cell))| Some((column, cell.clone()?))));
        }
    }
}

fn format_address(row_index: u32, column: u32) -> String {
    let digits = std::iter::successors(Some(column), |column| (column / 26).checked_sub(1));
    digits.fold((row_index + 1).to_string(), |address, digit| {
        format!("{}{address}", char::from(b'A' + (digit % 26) as u8))
    })
}
