//! Reduces the spellings of a date and time to those that a list of strptime patterns reads.

use std::collections::HashMap;

use jiff::tz::Offset;

use crate::format::DateOrder;

/// Abbreviations with one meaning in practice, and their offsets in hours.
const ZONE_OFFSETS: [(&[&str], i8); 9] = [
    (&["z", "utc", "ut", "gmt", "wet"], 0),
    (&["cet", "mez", "west"], 1),
    (&["cest", "mesz", "eet"], 2),
    (&["eest", "msk"], 3),
    (&["edt"], -4),
    (&["est", "cdt"], -5),
    (&["mdt"], -6),
    (&["mst", "pdt"], -7),
    (&["pst"], -8),
];
/// Abbreviations that only the site's time zone can resolve.
pub(super) const AMBIGUOUS_ZONES: [&str; 4] = ["bst", "cst", "ist", "ast"];
const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
/// Spellings that strptime lacks, such as the German and Scandinavian month abbreviations.
const REPLACEMENTS: [(&str, &str); 9] = [
    ("a.m.", "am"),
    ("p.m.", "pm"),
    ("mär", "mar"),
    ("mrz", "mar"),
    ("mai", "may"),
    ("maj", "may"),
    ("okt", "oct"),
    ("dez", "dec"),
    ("des", "dec"),
];

/// Joins the cells of a date column and a time column.
#[derive(Clone, Default)]
pub(crate) struct DateJoiner {
    /// The latest date of each column. A report may state the date only on each day's first row.
    previous_dates: HashMap<usize, String>,
}

impl DateJoiner {
    pub fn join_cells(&mut self, date_column: usize, date_cell: &str, time_cell: &str) -> String {
        // Either cell may hold a whole timestamp, as "2024-01-31 00:00" and "1899-12-30 14:05" from a database do.
        let find_time = |cell: &str| {
            Some(cell[..cell.find(':')?].trim_end_matches(|character: char| character.is_ascii_digit()).len())
        };
        let date = self.previous_dates.entry(date_column).or_default();
        if date_cell.contains(|character: char| character.is_ascii_digit()) {
            find_time(date_cell)
                .map_or(date_cell, |index| date_cell[..index].trim_end_matches([' ', 'T']))
                .clone_into(date);
        } else if !date_cell.is_empty() || find_time(time_cell) != Some(0) {
            return format!("{date_cell} {time_cell}").trim().into();
        }
        if time_cell.is_empty() {
            return date_cell.into();
        }
        format!("{date} {}", &time_cell[find_time(time_cell).unwrap_or(0)..]).trim().into()
    }
}

pub(super) struct Spelling {
    /// The date and time, without a weekday or a zone.
    pub text: String,
    /// The time zone's abbreviation, in lower case.
    pub zone: Option<String>,
    /// The time was 24:00, and `text` has 00:00 instead.
    pub is_end_of_day: bool,
}

impl Spelling {
    pub fn from_cell(cell: &str) -> Self {
        let mut cell = cell.to_lowercase();
        for (spelling, replacement) in REPLACEMENTS {
            if cell.contains(spelling) {
                cell = cell.replace(spelling, replacement);
            }
        }
        let is_weekday = |word: &str| word.len() >= 3 && WEEKDAYS.iter().any(|weekday| weekday.starts_with(word));
        let (mut words, mut zone, mut follows_time) = (Vec::new(), None::<String>, false);
        for mut word in cell.split_whitespace().map(|word| word.trim_end_matches(',')) {
            if is_weekday(word) || ["uhr", "kl.", "klo", "at", "-"].contains(&word) {
                continue;
            }
            let is_zone =
                !word.starts_with(|character: char| character.is_ascii_digit()) && !["am", "pm"].contains(&word);
            if follows_time && is_zone || !words.is_empty() && parse_zone(word).is_some() {
                // In "+0100 CET" and "GMT +01:00", the number decides.
                if zone.is_none() || word.starts_with(['+', '-']) {
                    zone = Some(word.trim_matches(['(', ')']).into());
                }
                continue;
            }
            if let Some(time_start) = find_time_separator(word).or(word.find(':')) {
                follows_time = true;
                if let Some(length) = word[time_start..].find(['+', '-', 'z']) {
                    zone = Some(word[time_start + length..].into());
                    word = &word[..time_start + length];
                }
            }
            words.push(word);
        }
        let mut text = words.join(" ").replace('w', "W");
        if let Some(index) = find_time_separator(&text) {
            text.replace_range(index..=index, " ");
        }
        // Fractions of a second may follow a comma or a third colon.
        if let Some(index) = text.rfind([',', ':']).filter(|&index| text[..index].matches(':').count() == 2) {
            text.replace_range(index..=index, ".");
        }
        let is_zero = |rest: &str| rest.bytes().all(|byte| b"0:.".contains(&byte));
        let end_of_day = text.find(" 24:00").filter(|&index| is_zero(&text[index + 3..]));
        end_of_day.into_iter().for_each(|index| text.replace_range(index + 1..index + 3, "00"));
        Self { text, zone, is_end_of_day: end_of_day.is_some() }
    }
}

/// Returns the index of ISO 8601's "T", in lower case, between two digits.
fn find_time_separator(text: &str) -> Option<usize> {
    let is_separator = |bytes: &[u8]| bytes[1] == b't' && bytes[0].is_ascii_digit() && bytes[2].is_ascii_digit();
    text.as_bytes().windows(3).position(is_separator).map(|index| index + 1)
}

/// Reads "cet", "+01:00", "+0100" or "utc+1", in lower case.
pub(super) fn parse_zone(zone: &str) -> Option<Offset> {
    if let Some((_, hours)) = ZONE_OFFSETS.iter().find(|(names, _)| names.contains(&zone)) {
        return Offset::from_hours(*hours).ok();
    }
    let zone = zone.trim_start_matches("utc").trim_start_matches("gmt").trim_start();
    let digits = zone.strip_prefix(['+', '-'])?.replace(':', "");
    let number = i32::from(digits.parse::<u16>().ok()?);
    let (hours, minutes) = if digits.len() > 2 { (number / 100, number % 100) } else { (number, 0) };
    let sign = if zone.starts_with('-') { -1 } else { 1 };
    Offset::from_seconds(sign * (3600 * hours + 60 * minutes)).ok().filter(|_| hours <= 14 && minutes < 60)
}

/// Returns true if `cell` has a word that no timestamp has, as "Average 01.01.2024" or "2024-02-01 Page 1" do.
pub(super) fn has_non_time_word(cell: &str) -> bool {
    const MONTHS: &str = "january february march april may june july august september october november december";
    cell.split_whitespace().enumerate().any(|(index, word)| {
        let word = word.trim_end_matches([':', '.']);
        let may_be_zone = index > 0 && (word.len() <= 3 || !word.contains(char::is_lowercase));
        let word = REPLACEMENTS.iter().fold(word.to_lowercase(), |word, (from, to)| word.replace(from, to));
        let is_date_word = MONTHS.split(' ').chain(WEEKDAYS).any(|name| name.starts_with(&word));
        word.chars().all(char::is_alphabetic) && !may_be_zone && !is_date_word
    })
}

/// Returns the strptime patterns for a date. Dates with points are always day-first.
pub(super) fn list_date_patterns(date_order: Option<DateOrder>) -> Vec<&'static str> {
    let mut patterns = vec!["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d.%m.%Y", "%d.%m.%y", "%d. %m. %Y"];
    patterns.extend(["%d %b %Y", "%d %B %Y", "%d. %b %Y", "%d %b %y", "%d-%b-%Y", "%d-%b-%y", "%d/%b/%Y", "%d%b%Y"]);
    patterns.extend(["%b %d %Y", "%B %d %Y", "%Y-%b-%d", "%G-W%V-%u", "%GW%V%u"]);
    patterns.extend(match date_order {
        Some(DateOrder::DayFirst) => &["%d/%m/%Y", "%d/%m/%y", "%d-%m-%Y"][..],
        Some(DateOrder::MonthFirst) => &["%m/%d/%Y", "%m/%d/%y", "%m-%d-%Y"],
        None => &[],
    });
    patterns
}

/// Returns the pattern of a date that strptime would also read with too few digits, if `word` has its exact shape.
pub(super) fn find_fixed_width_pattern(word: &str) -> Option<&'static str> {
    match (word.len(), word.bytes().filter(u8::is_ascii_digit).count()) {
        (8, 8) => Some("%Y%m%d"),
        (7, 7) => Some("%Y%j"),
        (8, 7) => Some("%Y-%j"),
        _ => None,
    }
}

/// Returns the strptime patterns for a time whose last word is `word`.
pub(super) fn list_time_patterns(word: &str) -> &'static [&'static str] {
    match word.bytes().take_while(u8::is_ascii_digit).count() {
        6 => &["%H%M%S%.f"],
        4 => &["%H%M"],
        2 if word.len() == 2 => &["%H"],
        _ => &["%H:%M:%S%.f", "%H:%M", "%I:%M:%S%.f %p", "%I:%M %p", "%H.%M.%S%.f", "%H.%M"],
    }
}
