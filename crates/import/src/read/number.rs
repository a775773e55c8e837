//! Numbers in text cells.

use std::sync::LazyLock;

use regex::Regex;

use crate::format::DecimalMark;

/// A number as people write it, and whatever follows it.
static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x)^
        (?<sign>[-+\u{2212}\u{2013}(]?) \s*
        (?<digits>[.,]?[0-9]+(?:[.,][0-9]*|[\s'’][0-9]{3})*)
        (?<exponent>[eE][-+]?[0-9]+)?
        (?<trailing_sign>[-)]?) \s*
        (?<suffix>.*)$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// The readings of one cell under each decimal mark. A reading is `None` if that mark makes the cell malformed.
pub(crate) struct Readings<'a> {
    pub with_point: Option<f64>,
    pub with_comma: Option<f64>,
    /// Text after the number, which may be a unit.
    pub suffix: &'a str,
}

impl<'a> Readings<'a> {
    /// Returns `None` for text that is not a number under either mark.
    pub fn parse_cell(cell: &'a str) -> Option<Self> {
        let parts = NUMBER.captures(cell)?;
        let sign = match (&parts["sign"], &parts["trailing_sign"]) {
            ("" | "+", "") => "",
            ("-" | "\u{2212}" | "\u{2013}", "") | ("", "-") | ("(", ")") => "-",
            _ => return None,
        };
        let exponent = parts.name("exponent").map_or("", |exponent| exponent.as_str());
        let read_number = |mark: char| {
            let (integer, fraction) = parts["digits"].split_once(mark).unwrap_or((&parts["digits"], ""));
            let groups: Vec<_> = integer.split(|character: char| !character.is_ascii_digit()).collect();
            let is_grouped = (1..=3).contains(&groups[0].len())
                && !groups[0].starts_with('0')
                && groups[1..].iter().all(|group| group.len() == 3);
            let text = format!("{sign}{}.{fraction}{exponent}", groups.concat());
            text.parse().ok().filter(|_| groups.len() == 1 || is_grouped)
        };
        let readings =
            Self { with_point: read_number('.'), with_comma: read_number(','), suffix: parts.name("suffix")?.as_str() };
        readings.with_point.or(readings.with_comma).map(|_| readings)
    }

    /// Returns the decimal mark, if only one fits.
    pub fn find_decimal_mark(&self) -> Option<DecimalMark> {
        match (self.with_point, self.with_comma) {
            (Some(_), None) => Some(DecimalMark::Point),
            (None, Some(_)) => Some(DecimalMark::Comma),
            _ => None,
        }
    }

    /// Without a known `mark`, a cell with two readings is refused, unless it has a point that is known to be decimal.
    pub fn select_value(
        &self,
        cell: &str,
        mark: Option<DecimalMark>,
        is_point_ambiguous: bool,
    ) -> Result<f64, &'static str> {
        match (mark, self.with_point, self.with_comma) {
            (Some(DecimalMark::Point), value, _) | (Some(DecimalMark::Comma), _, value) => {
                value.ok_or("has another decimal mark than the rest of the file; correct it or set format.decimal_mark")
            }
            (None, Some(first), Some(second)) if first != second && (is_point_ambiguous || cell.contains(',')) => {
                Err("is ambiguous, as its mark may be decimal or separate thousands; set format.decimal_mark")
            }
            (None, with_point, with_comma) => Ok(with_point.or(with_comma).expect("parse found a reading")),
        }
    }
}

pub(crate) fn is_number(cell: &str) -> bool {
    cell.parse().is_ok_and(f64::is_finite) || Readings::parse_cell(cell).is_some_and(|number| number.suffix.is_empty())
}

/// The fast path: digits with at most a sign, a decimal mark and an exponent.
#[inline]
pub(crate) fn parse_plain_number(cell: &str, mark: Option<DecimalMark>) -> Option<f64> {
    if mark != Some(DecimalMark::Comma) {
        return cell.parse().ok();
    }
    let mut buffer = [0; 32];
    let bytes = buffer.get_mut(..cell.len())?;
    for (byte, source) in bytes.iter_mut().zip(cell.bytes()) {
        *byte = match source {
            b'.' => return None,
            b',' => b'.',
            other => other,
        };
    }
    std::str::from_utf8(bytes).ok()?.parse().ok()
}

pub(crate) fn parse_boolean(cell: &str) -> Option<f64> {
    const SPELLINGS: [[&str; 2]; 6] =
        [["false", "true"], ["f", "t"], ["no", "yes"], ["n", "y"], ["off", "on"], ["falsch", "wahr"]];
    let find_spelling = |pair: &[&str; 2]| pair.iter().position(|spelling| spelling.eq_ignore_ascii_case(cell));
    SPELLINGS.iter().find_map(find_spelling).map(|index| index as f64)
}
