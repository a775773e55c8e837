//! Reads what stands outside a file's table: the tags and units in a legend, and the name of a file with one tag.

use std::collections::HashMap;
use std::sync::LazyLock;

use regex::Regex;

use super::layout::{ColumnName, UNIT_COLUMN_NAMES, normalize_name};
use super::number::is_number;
use super::source::trim_cell;
use super::text::DELIMITERS;
use super::unit_rows::{has_unit_label, measure_row_width};
use crate::draft::matching::split_words;
use crate::error::quote_cell;
use crate::settings::Settings;
use crate::units::{Conversion, StatedUnit, find_conversion, find_quantity, is_known_unit, is_unit_cell, strip_unit};

/// These characters separate the phrases of a cell.
const PUNCTUATION: [char; 17] = [',', ';', ':', '=', '|', '\t', '#', '"', '\'', '(', ')', '[', ']', '{', '}', '<', '>'];
/// These characters may end a tag in its line.
const TAG_SEPARATORS: [char; 3] = [',', ';', '('];
/// The longest name that is found within a sentence.
const MAX_NAME_WORD_COUNT: usize = 4;

/// Normalized names of a column or a line that holds a tag, in the order of preference.
const TAG_LABELS: [&str; 12] = [
    "tag",
    "tagname",
    "varname",
    "tagpath",
    "pipoint",
    "point",
    "pointname",
    "name",
    "path",
    "variable",
    "item",
    "signal",
];
/// Above a table, these may be a report's.
const VAGUE_LABELS: [&str; 2] = ["name", "path"];

/// Returns the rank of a normalized name such as `tag` or `pointid`.
pub(crate) fn rank_tag_label(name: &str) -> Option<usize> {
    let find_label = |name: &str| TAG_LABELS.iter().position(|label| *label == name);
    let find_id = || name.strip_suffix("id").and_then(|base| find_label(base).or((base == "entity").then_some(0)));
    find_label(name).or_else(|| Some(TAG_LABELS.len() + find_id()?))
}

/// The tag that a line above the table gives a column.
#[derive(Clone)]
pub(crate) struct LegendTag {
    /// It must be the same in each file of the column.
    pub identity: String,
    /// The column's name, if the legend names one of the configured tags.
    pub column_name: Option<String>,
}

fn rank_configured_tag(name: &str, settings: &Settings) -> Option<usize> {
    let name = ColumnName::new(name);
    settings.tags.iter().filter_map(|tag| name.rank_match(&tag.tag, &normalize_name(&tag.tag))).min()
}

/// Returns for each of `names` the tag that a line above the table gives it, or nothing if none has one.
pub(crate) fn read_legend_tags(rows: &[Vec<String>], names: &[String], settings: &Settings) -> Vec<Option<LegendTag>> {
    let create_tag = |identity: String| LegendTag {
        column_name: rank_configured_tag(&identity, settings).map(|_| identity.clone()),
        identity,
    };
    Some(Vec::from_iter(read_numbered_tags(rows, names).into_iter().map(|tag| tag.map(create_tag))))
        .filter(|tags| !tags.is_empty())
        .or_else(|| read_file_tag(rows, names, settings))
        .unwrap_or_default()
}

/// Returns `text` without what describes the file: times, intervals, numbers of samples and units. All other words stay, since they
/// may tell two points apart, as in `Load (kW), boiler 1`.
fn strip_file_details(text: &str) -> String {
    static PATTERNS: LazyLock<[Regex; 5]> = LazyLock::new(|| {
        let (year, day) = (r"(?:19|20)\d\d", r"\d\d?(?:st|nd|rd|th|\.)?");
        let month = r"(?:jan|feb|m[aä]r|apr|ma[yij]|jun|jul|aug|sep|o[ck]t|nov|de[cz])\w*\.?";
        let clock = r"\d\d?:\d\d(?::\d\d(?:\.\d+)?)?(?: ?[ap]m|z|[+-]\d\d:?\d\d)?";
        let dates = [
            format!(r"{year}[-/.]w?\d\d?(?:[-/.]\d\d?)?|{year}[01]\d[0-3]\d"),
            // `1.1.11` may be a bus address.
            format!(r"\d\d?[-/.]\d\d?[-/.]{year}|\d\d[-.]\d\d[-.]\d\d|\d\d?/\d\d?/\d\d"),
            format!(r"(?:{day}[ -])?{month}(?:[ -]{day},?)?[ -]{year}|week \d\d?"),
        ];
        let (weekday, date) = (r"(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? ", dates.join("|"));
        let noun = r"(?:samples?|values?|rows?|points|records?|readings?|entries|events?|count)";
        let count = r"\d+(?:[,.' ]\d{3})*";
        [
            format!(r"\b(?:(?:{weekday})?(?:{date})(?:[t_](?:{clock}|\d{{4,6}}z?))?|{clock})\b"),
            format!(r"\b{count} (?:samples|rows|records|entries)\b|\b\d+[ -]?(?:s|min|h)\w* (?:average|avg|mean)\b"),
            format!(
                r"(?<start>[,;(])[\s:-]*(?:total |with )?{count}\s*(?:\w+ )?{noun}\b|\b(?:{noun}|n)\s*[:=]\s*{count}"
            ),
            r"\s*\([\s,;-]*\)|[\s,;-]+$".into(),
            r"[\s,;]+(?<start>[,;)])".into(),
        ]
        .map(|pattern| Regex::new(&format!("(?i){pattern}")).expect("it is valid"))
    });
    let start = text.match_indices(TAG_SEPARATORS).map(|(index, _)| index).find(|index| *index > 0);
    let (name, details) = text.split_at(text[..start.unwrap_or(text.len())].trim_end().len());
    let strip_unit_phrase = |part| {
        let phrase = str::trim_end_matches(part, [',', ';', '(', ')']);
        if is_known_unit(phrase.trim()) { &part[phrase.len()..] } else { part }
    };
    let details = String::from_iter(details.split_inclusive([',', ';', '(', ')']).map(strip_unit_phrase));
    name.to_owned() + &PATTERNS.iter().fold(details, |text, pattern| pattern.replace_all(&text, "$start").into())
}

/// Reads a line such as `Point name:,HX1.OUTDOOR` of a file with one tag. The tag keeps the column's unit.
///
/// A configured tag may be the line's text up to a separator. The rest is then part of [`LegendTag::identity`].
fn read_file_tag(rows: &[Vec<String>], names: &[String], settings: &Settings) -> Option<Vec<Option<LegendTag>>> {
    let find_tag = |row: &Vec<String>| {
        let mut cells = row.iter().map(|cell| trim_cell(cell)).filter(|cell| !cell.is_empty());
        let first_cell = cells.next()?;
        let (label, text) = first_cell.split_once([':', '=']).unwrap_or((first_cell, ""));
        let label = normalize_name(label.trim_start_matches('#'));
        let text = Some(text.trim()).filter(|text| !text.is_empty()).or_else(|| cells.next())?;
        Some((rank_tag_label(&label).filter(|_| !VAGUE_LABELS.contains(&label.as_str()))?, text.to_owned()))
    };
    let mut tags = Vec::from_iter(rows.iter().filter_map(find_tag));
    tags.sort();
    let (_, text) = tags.first().filter(|first| tags.get(1).is_none_or(|second| second.0 > first.0))?;
    if names.iter().any(|name| rank_tag_label(&normalize_name(name)).is_some()) {
        return None;
    }
    let rename_column = |tag: &str| {
        let mut names = names.to_vec();
        rename_value_column(&mut names, "value", tag).map(|column| (column, names.swap_remove(column)))
    };
    let stripped_text = strip_file_details(text);
    let (column, identity) = rename_column(&stripped_text)?;
    let is_exact_tag = |text: &&str| rank_configured_tag(text, settings).is_some_and(|rank| rank < 2);
    // A last bracket without details may hold an unknown unit, which import must question.
    let is_tag = |text: &&str| {
        is_exact_tag(text) || rank_configured_tag(text, settings).is_some() && strip_file_details(text) == *text
    };
    let prefixes = text.rmatch_indices(TAG_SEPARATORS).map(|(index, _)| text[..index].trim_end());
    let tag = [text.as_str(), &stripped_text].into_iter().find(is_exact_tag);
    let tag = tag.or_else(|| [text.as_str()].into_iter().chain(prefixes).find(is_tag));
    let column_name = tag.and_then(rename_column).map(|(_, name)| name);
    let mut tags = vec![None; names.len()];
    tags[column] = Some(LegendTag { identity, column_name });
    Some(tags)
}

/// Returns for each of `names` the tag that a line such as `Point_1:,HX1.OUTDOOR` gives it, or nothing if none has one.
pub(crate) fn read_numbered_tags(rows: &[Vec<String>], names: &[String]) -> Vec<Option<String>> {
    let mut tags = vec![None; names.len()];
    for row in rows.iter().filter(|row| row.len() > 1) {
        let (key, tag) = (trim_cell(&row[0]).trim_end_matches(':'), trim_cell(&row[1]));
        // Only a numbered column stands for another tag. Any other may have a description, or a date.
        if key.ends_with(|character: char| character.is_ascii_digit())
            && !(tag.is_empty() || is_unit_cell(tag) || is_number(tag))
            && let Some(column) = names.iter().position(|name| name == key)
        {
            tags[column] = Some(tag.into());
        }
    }
    if tags.iter().any(Option::is_some) { tags } else { Vec::new() }
}

/// Returns true if two legends' `entries` for one column, among the `names` of a header, describe the same tag.
pub(super) fn is_reworded(entries: [&str; 2], names: &[String]) -> bool {
    // A report that numbers its columns from 1 reuses each number, whereas `TE101` is a tag by itself.
    let numbers = names.iter().filter_map(|name| split_words(name).pop()?.parse::<usize>().ok());
    let is_positional = numbers.zip(1..).all(|(number, position)| number == position || number + 1 == position);
    let [first, second] = entries.map(split_words);
    let abbreviates = |words: &[String], others: &[String]| {
        let is_start = |word: &String, other: &String| word == other || !is_number(word) && other.starts_with(word);
        words.iter().all(|word| others.iter().any(|other| is_start(word, other)))
    };
    entries.iter().any(|entry| entry.contains(' '))
        && (!is_positional || abbreviates(&first, &second) || abbreviates(&second, &first))
}

#[derive(Clone, PartialEq)]
pub(crate) struct LegendUnit {
    pub symbol: String,
    /// False if it is in a sentence or is one letter, or if it may belong to another column.
    pub is_certain: bool,
}

/// A column's name or a unit in a line. It is certain if it is a whole phrase.
enum Token<'a> {
    Name(&'a [usize], bool),
    Unit(LegendUnit),
}

fn normalize_phrase(text: &str) -> String {
    normalize_name(&text.replace(PUNCTUATION, ""))
}

/// `columns` has the indexes of each normalized name.
fn list_tokens<'a>(row: &[String], columns: &'a HashMap<String, Vec<usize>>) -> Vec<Token<'a>> {
    let find_name = |text: &str| {
        let name = normalize_phrase(text);
        columns.get(&name).or_else(|| columns.get(name.strip_suffix("unit")?.trim_end_matches('.')))
    };
    // ISO 80000 writes `load/MW`, but a slash is also part of units and tags.
    let split_quotient = |text| match str::split_once(text, '/') {
        Some((name, unit)) if find_name(name).is_some() && is_known_unit(unit.trim()) => vec![name, unit],
        _ => vec![text],
    };
    let split_cell = |cell| {
        let phrases =
            str::split(cell, PUNCTUATION).flat_map(|text| text.split(" - ")).flat_map(|text| text.split(" / "));
        if find_name(cell).is_some() { vec![cell] } else { phrases.flat_map(split_quotient).collect() }
    };
    let (mut tokens, mut follows_number) = (Vec::new(), false);
    let starts_with_name = row.first().is_some_and(|cell| find_name(trim_cell(cell)).is_some());
    // In a numbered entry such as `AI3,load,300,MW`, a number may be an interval or a range instead.
    let is_entry = row.iter().any(|cell| find_name(trim_cell(cell)).is_some())
        && row.iter().filter(|cell| cell.contains(|character: char| character.is_ascii_digit())).count() > 1;
    for phrase in row.iter().map(|cell| trim_cell(cell)).flat_map(split_cell) {
        let words: Vec<_> = phrase.split_whitespace().map(|word| word.trim_end_matches('.')).collect();
        let mut start = 0;
        while start < words.len() {
            let find_token = |end: usize| {
                let (text, is_whole) = (words[start..end].join(" "), end - start == words.len());
                let is_letter = text.len() == 1 && text != "%";
                // In `45 MW` and `Peak load,45,MW`, the unit belongs to the number.
                let is_unit = (is_whole || !is_letter)
                    && !if start > 0 { is_number(words[start - 1]) } else { follows_number && !is_entry };
                let token = match find_name(&text) {
                    Some(columns) => Token::Name(columns, is_whole),
                    None if is_unit && is_known_unit(&text) => {
                        Token::Unit(LegendUnit { symbol: text, is_certain: is_whole && !is_letter && !follows_number })
                    }
                    None => return None,
                };
                Some((token, end))
            };
            let ends =
                [words.len()].into_iter().chain((start + 1..words.len().min(start + MAX_NAME_WORD_COUNT + 1)).rev());
            let (token, end) =
                ends.filter(|&end| start == 0 || end <= start + MAX_NAME_WORD_COUNT).find_map(find_token).unzip();
            tokens.extend(token);
            start = end.unwrap_or(start + 1);
        }
        follows_number = !tokens.is_empty() && !starts_with_name && is_number(phrase.trim());
    }
    // A description may mention other columns.
    if tokens.iter().any(|token| matches!(token, Token::Name(_, true))) {
        tokens.retain(|token| !matches!(token, Token::Name(_, false)));
    } else if matches!(tokens[..], [Token::Name(..), Token::Unit(_)]) && is_labelled_number(row) {
        tokens.clear();
    }
    tokens
}

/// Returns true for a line such as `Peak load [MW],1.2` or `Mean load in MW: 0.9`, whose unit belongs to its number.
fn is_labelled_number(row: &[String]) -> bool {
    let cells: Vec<_> = row.iter().map(|cell| trim_cell(cell)).filter(|cell| !cell.is_empty()).collect();
    let pair = match cells[..] {
        [label, number] => Some((label, number)),
        [cell] => cell.rsplit_once([':', '=']),
        _ => None,
    };
    pair.is_some_and(|(label, number)| {
        let last_word = label.split(PUNCTUATION).flat_map(str::split_whitespace).next_back();
        is_number(number.trim()) && last_word.is_some_and(is_known_unit)
    })
}

/// Returns the index of the line such as `Unit,MW` in the block of lines in which `rows[index]` has the tag.
fn find_block_unit_row(rows: &[Vec<String>], index: usize) -> Option<usize> {
    let is_tag_row = |other: &usize| rows[*other].first() == rows[index].first();
    let is_unit_row = |other: &usize| has_unit_label(&rows[*other]);
    let is_either = |other: &usize| is_tag_row(other) || is_unit_row(other);
    let starts_with_tag = is_tag_row(&(0..rows.len()).find(is_either)?);
    if starts_with_tag { (index + 1..rows.len()).find(is_either) } else { (0..index).rfind(is_either) }
        .filter(is_unit_row)
}

/// Returns the units that `rows` outside the table state for each of `names`, which start with the header's
/// `column_count` names. A unit belongs to the names before it in its line, or else to those after it. If the table
/// `has_one_tag`, a unit without a name may be that tag's.
pub(crate) fn find_legend_units(
    rows: &[Vec<String>],
    names: &[String],
    column_count: usize,
    has_one_tag: bool,
) -> Vec<Vec<LegendUnit>> {
    let (mut columns, mut units) = (HashMap::<_, Vec<_>>::new(), vec![Vec::new(); names.len()]);
    names.iter().zip(0..).for_each(|(name, column)| columns.entry(normalize_phrase(name)).or_default().push(column));
    columns.remove("");
    let has_blocks = rows.iter().any(|row| has_unit_label(row));
    for (index, row) in rows.iter().enumerate() {
        let mut tokens = list_tokens(row, &columns);
        if let [Token::Name(_, true)] = tokens[..]
            && let Some(unit_index) =
                (has_blocks && measure_row_width(row) == 2).then(|| find_block_unit_row(rows, index))
        {
            let unit_row = unit_index.map(|index| &rows[index]).filter(|row| measure_row_width(row) <= 2);
            tokens.extend(unit_row.into_iter().flat_map(|row| list_tokens(row, &columns)));
        }
        let is_name = |token: &Token| matches!(token, Token::Name(..));
        if tokens.first().is_some_and(|token| !is_name(token)) && tokens.last().is_some_and(is_name) {
            tokens.reverse();
        }
        for group in tokens.chunk_by(|first, second| is_name(first) || !is_name(second)) {
            let (name_tokens, unit_tokens) = group.split_at(group.iter().filter(|token| is_name(token)).count());
            for unit in
                unit_tokens.iter().filter_map(|token| if let Token::Unit(unit) = token { Some(unit) } else { None })
            {
                let is_certain = unit.is_certain && matches!(name_tokens, [Token::Name(_, true)]);
                let get_columns =
                    |token: &Token| if let Token::Name(columns, _) = token { columns.to_vec() } else { Vec::new() };
                let owners = match name_tokens {
                    [] if has_one_tag && unit.symbol.len() > 1 || may_apply_to_all(row, &unit.symbol) => {
                        (0..names.len()).collect()
                    }
                    _ => name_tokens.iter().flat_map(get_columns).collect::<Vec<_>>(),
                };
                owners.into_iter().for_each(|owner| units[owner].push(LegendUnit { is_certain, ..unit.clone() }));
            }
        }
        // A row of descriptions, such as `Heat output [MW]`, follows the columns.
        let is_aligned = (column_count.saturating_sub(1)..=column_count).contains(&measure_row_width(row));
        for (cell, units) in row.iter().zip(&mut units).filter(|(cell, _)| is_aligned && cell.ends_with([']', ')'])) {
            let unit = StatedUnit::from_name(cell, None).filter(|unit| is_known_unit(unit.symbol));
            units.extend(unit.map(|unit| LegendUnit { symbol: unit.symbol.into(), is_certain: false }));
        }
    }
    units
}

/// A tag's unit in a sheet or a file without a table, if it is not the task's.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ForeignUnit {
    pub tag_index: usize,
    /// Names the document, the field and the unit.
    pub statement: String,
    pub conversion: Conversion,
}

/// Returns the units that `lines` certainly give the tags without a declared unit. `document_name` may describe any
/// other document, so they are questioned and never applied.
pub(super) fn list_foreign_units(document_name: &str, lines: &[String], settings: &Settings) -> Vec<ForeignUnit> {
    let split_line = |line: &String| line.split(DELIMITERS.map(char::from)).map(String::from).collect();
    let rows: Vec<_> = lines.iter().map(split_line).collect();
    let names: Vec<_> = settings.tags.iter().map(|tag| tag.tag.clone()).collect();
    let find_unit = |(tag_index, units): (usize, Vec<LegendUnit>)| {
        let tag = Some(&settings.tags[tag_index]).filter(|tag| tag.is_unit_undeclared && !tag.is_scaled)?;
        let field = &settings.schema.fields[tag.field_index];
        units.into_iter().filter(|unit| unit.is_certain).find_map(|LegendUnit { symbol, .. }| {
            let conversion = find_conversion(&symbol, field.unit.as_ref()?).ok()?;
            let statement = format!("{document_name}: {} is in {symbol}", field.name);
            (conversion != Conversion::IDENTITY).then_some(ForeignUnit { tag_index, statement, conversion })
        })
    };
    find_legend_units(&rows, &names, 0, false).into_iter().enumerate().filter_map(find_unit).collect()
}

/// Returns the tags without a declared unit to which `text`, such as `load in MW` or `load in 1000 kW`, gives another
/// unit than the task's. Any sentence may have such words, so they are questioned and never applied.
pub(super) fn list_remarked_units(location: &str, text: &str, settings: &Settings) -> Vec<ForeignUnit> {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?<name>[^,;:()#]+?) in (?:1(?<zeros>[,. ]?0+) )?(?<unit>[^\s,;()]+[^\s,;().])")
            .expect("it is valid")
    });
    let find_unit = |captures: &regex::Captures, tag_index: usize| {
        let tag = Some(&settings.tags[tag_index]).filter(|tag| tag.is_unit_undeclared && !tag.is_scaled)?;
        ColumnName::new(captures["name"].trim()).rank_match(&tag.tag, &normalize_name(&tag.tag))?;
        let field = &settings.schema.fields[tag.field_index];
        let mut conversion = find_conversion(&captures["unit"], field.unit.as_ref()?).ok()?;
        conversion.scale *=
            10_f64.powi(captures.name("zeros").map_or(0, |zeros| zeros.as_str().matches('0').count()) as i32);
        let statement = format!("{location} says {}", quote_cell(captures[0].trim()));
        (conversion != Conversion::IDENTITY).then_some(ForeignUnit { tag_index, statement, conversion })
    };
    let list_units =
        |captures| Vec::from_iter((0..settings.tags.len()).filter_map(|index| find_unit(&captures, index)));
    PATTERN.captures_iter(text).flat_map(list_units).collect()
}

/// Returns true for a line such as `Temperatures in °F` or `Units: °F`, whose unit may apply to every column of its quantity.
fn may_apply_to_all(row: &[String], symbol: &str) -> bool {
    let line = row.join(" ").to_lowercase();
    let words = || line.split(PUNCTUATION).flat_map(str::split_whitespace);
    let has_word = |start: &str| words().any(|word| word.starts_with(start));
    let has_label = UNIT_COLUMN_NAMES.into_iter().chain(["column", "value"]).any(has_word);
    let follows_preposition = row.iter().any(|cell| cell.contains(&format!(" in {symbol}")));
    // A labelled row with a cell for each unit follows the columns instead.
    has_label && row[0].contains([':', '=']) && row[0].contains(symbol)
        || (follows_preposition || find_quantity(symbol).and_then(|name| name.rsplit(' ').next()).is_some_and(has_word))
            && !words().any(is_number)
}

/// Returns the unit that the only line such as `Unit: °F` or `Units,kW` among `rows` gives a file with one tag.
pub(crate) fn find_file_unit(rows: &[Vec<String>]) -> Option<String> {
    let find_unit = |row: &Vec<String>| {
        let line = row.iter().map(|cell| trim_cell(cell)).filter(|cell| !cell.is_empty()).collect::<Vec<_>>().join(":");
        let (label, unit) = line.split_once([':', '='])?;
        let is_label = UNIT_COLUMN_NAMES.contains(&normalize_name(label.trim_start_matches('#')).as_str());
        let unit = StatedUnit::from_cell(unit.trim_matches([':', '=', ' ']))?.symbol;
        (is_label && is_known_unit(unit)).then(|| unit.to_string())
    };
    let mut units = rows.iter().filter_map(find_unit);
    units.next().filter(|_| units.next().is_none())
}

/// Returns the tag of a file with one tag: its name without a trailing date, as in `outdoor_2026-01`. Other digits, such
/// as a serial number, are part of the tag.
pub(crate) fn strip_date_suffix(stem: &str) -> &str {
    let is_date_start = |&(index, _): &(usize, &str)| {
        let rest = &stem[index + 1..];
        let digits = rest.replace(['_', '-', '.', ' ', 'T'], "");
        let parse_digits = |range| digits.get(range).and_then(|text: &str| text.parse::<u32>().ok());
        let is_year_first =
            matches!([0..4, 4..6, 6..8].map(parse_digits), [Some(1990..2100), Some(1..=12), None | Some(1..=31)]);
        // Only its own separator tells `_01.02.2024` from a sensor's number and a month, as in `_01_02_2024`.
        let separators = Vec::from_iter(stem[index..].matches(['_', '-', '.', ' ']).take(3));
        let has_own_separator = matches!(separators[..], [before, first, second] if first == second && first != before);
        let numbers = Vec::from_iter(rest.split(['_', '-', '.', ' ', 'T']).map(|part| part.parse::<u32>().ok()));
        let is_year_last = matches!(numbers[..], [Some(first @ 1..=31), Some(second @ 1..=31), Some(1990..2100), ..] if first.min(second) <= 12);
        digits.bytes().all(|byte| byte.is_ascii_digit())
            && (is_year_first && digits.len().is_multiple_of(2) || is_year_last && has_own_separator)
    };
    let starts = Vec::from_iter(stem.match_indices(['_', '-', ' ', '.']).filter(is_date_start).map(|(index, _)| index));
    // In `AI_1_2_2024-01-05`, the first numbers belong to the tag.
    let has_year_first = |&index: &usize| stem[index + 1..].bytes().take_while(u8::is_ascii_digit).count() >= 4;
    starts.iter().copied().find(has_year_first).or(starts.first().copied()).map_or(stem, |index| &stem[..index])
}

/// Renames the only column `value_name` to `tag`, and keeps its unit. Returns that column.
pub(crate) fn rename_value_column(names: &mut [String], value_name: &str, tag: &str) -> Option<usize> {
    let is_value =
        |column: &usize| ColumnName::new(&names[*column]).rank_match(value_name, &normalize_name(value_name)).is_some();
    let mut columns = (0..names.len()).filter(is_value);
    let column = columns.next().filter(|_| columns.next().is_none())?;
    let unit_suffix = strip_unit(&names[column]).map_or("", |base| &names[column][base.len()..]);
    names[column] = format!("{tag}{unit_suffix}");
    Some(column)
}
