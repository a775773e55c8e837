//! The UTC offset that a time column's name states.
//!
//! An offset overrides `time_zone` if it ends the name after `UTC` or `GMT`, or stands among words such as "date" and
//! "time". Among other words, as in `(UTC+01:00) Berlin`, it labels a zone, and `time_zone` applies. A plain `UTC` or
//! `GMT` overrides `time_zone` among any words, unless they revoke it, as in `(local, not UTC)`, or label a zone.

use std::sync::LazyLock;

use jiff::tz::Offset;
use regex::{Match, Regex};

use super::layout::normalize_name;
use super::time_spelling::parse_zone;

#[derive(Clone, Copy)]
pub(super) enum HeaderZone {
    Fixed(Offset),
    /// Fixed, or the standard offset of a zone with daylight saving, as in Windows' "(UTC+01:00)".
    FixedOrStandard(Offset),
    /// Windows' label of a zone, which has its standard offset, as in "(UTC+01:00) Brussels, Copenhagen".
    Standard(Offset),
    /// Any offset of a zone, such as that of the export's date in "(GMT+02:00) Europe/Berlin".
    Label(Offset),
    /// GMT among other words: the label of a zone that has this offset in winter, and otherwise fixed.
    Greenwich,
    /// UTC with a remark that may or may not revoke it.
    UncertainUtc,
    Unrecognized,
}

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

/// "CET" in a header usually means the local time in summer too, so only UTC and its offsets count.
static UTC_NAME: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(?i)utc|gmt"));
static BARE_OFFSET: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"[(\[ ][+-][0-9]{1,2}:[0-9]{2}|[(\[][+-](?:[0-9]{4}|0[0-9])[)\]]"));
/// Captures the sign and the number.
static LEADING_OFFSET: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern("^[ _]*([+-]|plus|minus)[ _]*([0-9]+(?::[0-9]+)?)"));
static CITY_LIST: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^\) \w+, \p{L}"));
/// Matches normalized text that describes only a time column or its format. Any other word may name a zone.
static NEUTRAL_TEXT: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?x)^(?:\W|time|stamp|ts|date|zeit|stempel|uhr|datum|tid|spunkt|dato|aika|heure|hour|start|begin|beginn|ende?
        |slut|from|to|of|interval|period|sample|iso|8601|format|fixed|no(?:dst|daylightsaving)|yy|mm|dd|h|ss)*$",
    )
});

/// Matches the lower-case text before a UTC that does not apply, as in "local, not UTC".
static NEGATION: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?:^|\P{L})(?:not|non|without|nicht|kein|ikke|inte|ej)[ _-]+(?:in )?$"));
/// Matches the lower-case text before a GMT that is one of a zone's names, as in "BST/GMT" or "Europe/London GMT".
static OTHER_ZONE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?:^|\P{L})(?:(?:bst|ist|west|local) ?(?:/|or|and|&) ?$|europe/)"));
/// Matches the lower-case text after a UTC that was converted to the site's time.
static CONVERSION: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?x)lo[ck]al|ortszeit|offset|convert|adjust|daylight|s[uo]mm[ae]r|[>→]|[+-]\s?[0-9]|(?:europe|america|asia)/
        |(?:^|\P{L})(?:to|dst|[cmw]es?[tz]|ees?t|[bi]st)(?:\P{L}|$)",
    )
});
/// Matches the lower-case text after a UTC whose offset has no ASCII sign, as in the sanitized name "time_gmt_01_00".
/// The number must be possible as hours, as minutes, or as hours with minutes or seconds.
static UNSIGNED_OFFSET: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?x)^[^\p{L}0-9),\]]*[pm]?0*(?:[1-9]|1[0-4]|[69]0|[1-9][0-9]{2}|[1-9][0-9]{1,3}00|1[0-4][34][05])
        (?:[^\p{L}0-9]|$)",
    )
});
/// Matches the lower-case text after a UTC that only confirms it, or that is the log's interval or period, as in
/// "UTC (15 min)" or "UTC 2024-03".
static CONFIRMATION: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?x)(?:not|non|no|without|from)[\ _-]+(?:local|dst|offset)|coordinated|universal|zone|clock|server|based|utc|gmt
        |^[\ _,(\[]+[0-9]+[\ _-]*(?:min(?:ute)?s?|s|sec(?:ond)?s?)(?:\b|_)
        |^[\ _,(\[]+(?:19|20)[0-9]{2}(?:[-./]?[0-9]{2}){0,2}(?:\b|_)",
    )
});

/// Returns false for the letters in "Dutch" or "mgmt".
fn is_utc_word(name: &str, found: &Match) -> bool {
    let (prefix, word, suffix) = (&name[..found.start()], found.as_str(), &name[found.end()..]);
    let is_boundary = |left: &str, right: &str| {
        !(left.ends_with(char::is_alphabetic) && right.starts_with(char::is_alphabetic))
            || left.ends_with(char::is_lowercase) && right.starts_with(char::is_uppercase)
    };
    is_boundary(prefix, word) || is_boundary(word, suffix) && !name[..found.end()].to_lowercase().ends_with("mgmt")
}

fn is_neutral(text: &str) -> bool {
    NEUTRAL_TEXT.is_match(&normalize_name(text))
}

impl HeaderZone {
    /// `word` is "utc" or "gmt" without an offset, in a lower-case name.
    fn parse_plain_utc(prefix: &str, word: &str, suffix: &str) -> Option<Self> {
        let suffix = CONFIRMATION.replace_all(suffix, "");
        let bracketed_text =
            suffix.split_once([')', ']']).map(|(text, _)| text).filter(|text| !text.contains(['(', '[']));
        Some(match () {
            () if NEGATION.is_match(prefix) => return None,
            () if OTHER_ZONE_NAME.is_match(prefix) => Self::Label(Offset::UTC),
            () if is_neutral(&suffix) => Self::Fixed(Offset::UTC),
            () if CONVERSION.is_match(&suffix) || UNSIGNED_OFFSET.is_match(&suffix) => return None,
            () if CITY_LIST.is_match(&suffix) => Self::Standard(Offset::UTC),
            // Windows' name of the British zone.
            () if word == "gmt" && suffix.contains("standard") => Self::Label(Offset::UTC),
            () if word == "gmt" => Self::Greenwich,
            () if bracketed_text.is_none_or(is_neutral) => Self::Fixed(Offset::UTC),
            () => Self::UncertainUtc,
        })
    }

    /// Returns `None` if `name` states no offset. `is_declared` confirms that an offset is fixed.
    pub fn parse_name(name: &str, is_declared: bool) -> Option<Self> {
        let name = name.replace(['−', '–'], "-");
        let word = UTC_NAME.find_iter(&name).find(|found| is_utc_word(&name, found)).map(|found| found.range());
        let find_bare_offset = || BARE_OFFSET.find(&name).map(|found| found.start() + 1..found.start() + 1);
        let word = word.or_else(find_bare_offset)?;
        let name = name.to_ascii_lowercase();
        let (offset, offset_length) = match LEADING_OFFSET.captures(&name[word.end..]).map(|parts| parts.extract()) {
            None => (Some(Offset::UTC), 0),
            Some((whole, [sign, number])) => {
                let sign = if ["+", "plus"].contains(&sign) { '+' } else { '-' };
                (parse_zone(&format!("{sign}{number}")), whole.len())
            }
        };
        let Some(offset) = offset else { return (!word.is_empty()).then_some(Self::Unrecognized) };
        let (prefix, suffix) = (&name[..word.start], &name[word.end + offset_length..]);
        if offset_length == 0 {
            return Self::parse_plain_utc(prefix, &name[word], suffix);
        }
        if prefix.ends_with("etc/") {
            // The IANA names have POSIX's sign.
            return Some(Self::Fixed(-offset));
        }
        let ends_with_utc_offset = !word.is_empty() && !suffix.contains(char::is_alphanumeric);
        Some(match ends_with_utc_offset || is_neutral(prefix) && is_neutral(suffix) {
            true if is_declared => Self::Fixed(offset),
            true => Self::FixedOrStandard(offset),
            false if CITY_LIST.is_match(suffix) => Self::Standard(offset),
            false => Self::Label(offset),
        })
    }
}
