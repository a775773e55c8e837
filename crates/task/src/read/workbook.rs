//! Presents each sheet of an .xlsx workbook as CSV, one row at a time, so that the text reader's rules apply to it.

use std::fmt::Write;
use std::fs::File;
use std::io::{self, BufReader, Read};

use calamine::{DataRef, Reader, Style, Xlsx};

use super::container::{Content, DocumentName, Visitor};
use super::text::ChunkReader;
use crate::units::is_known_unit;

/// The limits of the file format. They bound the padding that one cell's address can cause.
const MAX_ROW_COUNT: u32 = 1 << 20;
const MAX_COLUMN_COUNT: u32 = 1 << 14;

pub(super) fn visit_sheets(file: BufReader<File>, name: &DocumentName, visit: Visitor) -> io::Result<()> {
    let mut workbook = Xlsx::new(file).map_err(io::Error::other)?;
    for sheet in workbook.sheet_names() {
        let name = DocumentName { path: format!("{}, sheet {sheet:?}", name.path), stem: name.stem.clone() };
        let mut cells = match workbook.worksheet_cells_reader(&sheet) {
            Ok(cells) => cells,
            Err(cause) => {
                visit(&name, Err(io::Error::other(cause)));
                continue;
            }
        };
        let units: Vec<_> = cells.styles().iter().map(DisplayedUnit::from_style).collect();
        let (mut row, mut column) = (0, 0);
        let text = ChunkReader::new(|text: &mut String| {
            let Some((cell, style_index)) = cells.next_cell_with_style_id().map_err(io::Error::other)? else {
                return Ok(false);
            };
            let (cell_row, cell_column) = cell.get_position();
            if (cell_row, cell_column) < (row, column) || cell_row >= MAX_ROW_COUNT || cell_column >= MAX_COLUMN_COUNT {
                return Err(io::Error::other(format!("a cell after row {} has an invalid address", row + 1)));
            }
            if cell_row > row {
                text.extend(std::iter::repeat_n('\n', (cell_row - row) as usize));
                column = 0;
            }
            text.extend(std::iter::repeat_n(',', (cell_column - column) as usize));
            (row, column) = (cell_row, cell_column);
            write_cell(cell.get_value(), units.get(style_index).and_then(Option::as_ref), text)
                .map_err(io::Error::other)?;
            Ok(true)
        });
        visit(&name, Ok(Content::Sheet(&mut "\u{feff}".as_bytes().chain(text))));
    }
    Ok(())
}

/// The unit that a number format such as `0.0 "MW"` or `0%` displays beside a cell's number.
struct DisplayedUnit {
    symbol: String,
    /// The power of ten from the stored to the displayed number.
    exponent: i32,
}

impl DisplayedUnit {
    fn from_style(style: &Style) -> Option<Self> {
        let mut characters = style.number_format.as_ref()?.format_code.chars().peekable();
        let (mut symbol, mut exponent) = (String::new(), 0);
        while let Some(character) = characters.next().filter(|&character| character != ';') {
            match character {
                '"' => symbol.extend(characters.by_ref().take_while(|&character| character != '"')),
                '\\' => symbol.extend(characters.next()),
                // Padding, and a color or locale.
                '_' | '*' => _ = characters.next(),
                '[' => _ = characters.find(|&character| character == ']'),
                '%' => (symbol, exponent) = (symbol + "%", exponent + 2),
                ',' if !matches!(characters.peek(), Some('0' | '#' | '?')) => exponent -= 3,
                '0' | '#' | '?' | '.' | ',' => {}
                _ => symbol.push(character),
            }
        }
        let symbol = symbol.trim_start_matches("General").trim();
        is_known_unit(symbol).then(|| Self { symbol: symbol.into(), exponent })
    }
}

/// 1.25 becomes 125e-2, which has one reading whatever decimal mark the site's text cells use.
fn write_number(number: &str, unit: Option<&DisplayedUnit>, text: &mut String) -> std::fmt::Result {
    let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
    match unit.map_or(0, |unit| unit.exponent) - fraction.len() as i32 {
        0 => write!(text, "{integer}{fraction}")?,
        exponent => write!(text, "{integer}{fraction}e{exponent}")?,
    }
    unit.map_or(Ok(()), |unit| write!(text, " {}", unit.symbol))
}

fn write_cell(value: &DataRef, unit: Option<&DisplayedUnit>, text: &mut String) -> std::fmt::Result {
    let mut write_text = |cell: &str| write!(text, "\"{}\"", cell.replace('"', "\"\"").replace(['\r', '\n'], " "));
    match value {
        DataRef::Empty => Ok(()),
        DataRef::SharedString(cell) => write_text(cell),
        DataRef::String(cell) | DataRef::DateTimeIso(cell) | DataRef::DurationIso(cell) => write_text(cell),
        DataRef::Error(error) => write!(text, "{error}"),
        DataRef::Bool(flag) => write!(text, "{flag}"),
        DataRef::Int(number) => write_number(&number.to_string(), unit, text),
        DataRef::Float(number) => write_number(&number.to_string(), unit, text),
        DataRef::DateTime(time) => {
            let (year, month, day, hour, minute, second, millisecond) = time.to_ymd_hms_milli();
            let has_date = time.as_f64() >= 1.0;
            if has_date {
                write!(text, "{year:04}-{month:02}-{day:02} ")?;
            }
            if !has_date || time.as_f64().fract() != 0.0 {
                write!(text, "{hour:02}:{minute:02}:{second:02}.{millisecond:03}")?;
            }
            Ok(())
        }
    }
}
