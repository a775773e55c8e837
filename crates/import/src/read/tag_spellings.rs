//! Tells another spelling of a tag from another tag with a similar name.

use super::layout::normalize_name;
use crate::draft::matching::is_setpoint_of_sensor;
use crate::settings::{FieldSettings, Settings};
use crate::units::is_known_unit;

/// The names that have matched one configured tag.
#[derive(Clone, Default)]
pub(crate) struct TagSpellings {
    spellings: Vec<Spelling>,
    /// A stream cannot be read again when periods turn out to overlap, so a certain name excludes the others for good.
    pub(super) is_stream: bool,
}

#[derive(Clone)]
struct Spelling {
    name: String,
    /// False for a name such as `supply (SP)`, which may or may not stand for `supply`.
    is_certain: bool,
    first_microseconds: i64,
    last_microseconds: i64,
    has_read_rows: bool,
}

impl Spelling {
    /// A renamed tag's periods follow each other, and may overlap a little where two exports do.
    fn is_concurrent(&self, other: &Self) -> bool {
        let measure_length = |first: i64, last: i64| last.saturating_sub(first);
        let [length, other_length] =
            [self, other].map(|period| measure_length(period.first_microseconds, period.last_microseconds));
        let overlap = measure_length(
            self.first_microseconds.max(other.first_microseconds),
            self.last_microseconds.min(other.last_microseconds),
        );
        overlap >= (length.min(other_length) / 2).max(0)
    }
}

impl TagSpellings {
    /// Returns the index of `name`.
    pub(super) fn add_name(&mut self, name: &str, is_certain: bool) -> usize {
        self.spellings.iter().position(|spelling| spelling.name == name).unwrap_or_else(|| {
            let (first_microseconds, last_microseconds) = (i64::MAX, i64::MIN);
            self.spellings.push(Spelling {
                name: name.into(),
                is_certain,
                first_microseconds,
                last_microseconds,
                has_read_rows: false,
            });
            self.spellings.len() - 1
        })
    }

    /// Returns false if the name is another tag's, because a certain name has readings in the same period.
    pub(super) fn record_reading(&mut self, index: usize, microseconds: i64) -> bool {
        let spelling = &mut self.spellings[index];
        spelling.first_microseconds = spelling.first_microseconds.min(microseconds);
        spelling.last_microseconds = spelling.last_microseconds.max(microseconds);
        let is_used = !self.is_other_tag(&self.spellings[index]);
        self.spellings[index].has_read_rows |= is_used;
        is_used
    }

    fn is_other_tag(&self, spelling: &Spelling) -> bool {
        let excludes_spelling =
            |other: &Spelling| other.is_certain && (self.is_stream || other.is_concurrent(spelling));
        !spelling.is_certain && self.spellings.iter().any(excludes_spelling)
    }

    /// Returns true if rows were read under a name that later rows have shown to be another tag's.
    pub fn has_read_other_tag(&self) -> bool {
        self.spellings.iter().any(|spelling| spelling.has_read_rows && self.is_other_tag(spelling))
    }

    /// Returns two uncertain names of one period, of which neither is known to be another tag's.
    pub(super) fn find_rival_names(&self) -> Option<[&str; 2]> {
        let candidates =
            || self.spellings.iter().filter(|spelling| !spelling.is_certain && !self.is_other_tag(spelling));
        candidates().enumerate().find_map(|(index, first)| {
            let second = candidates().skip(index + 1).find(|second| second.is_concurrent(first))?;
            Some([first.name.as_str(), second.name.as_str()])
        })
    }
}

/// Returns true if `name`, which matches a sensor's `tag`, is that sensor's setpoint, as `supply (SP)` is for `supply`.
pub(super) fn is_setpoint_of_tag(name: &str, tag: &FieldSettings, settings: &Settings) -> bool {
    let get_field = |tag: &FieldSettings| &settings.schema.fields[tag.field_index];
    // A sensor may be mapped to a setpoint's tag on purpose.
    let mut sharing_tags = settings.tags.iter().filter(|other| other.tag == tag.tag);
    normalize_name(name) != normalize_name(&tag.tag)
        && sharing_tags.all(|tag| {
            settings.is_sensor(get_field(tag)) && is_setpoint_of_sensor(name, get_field(tag), &settings.schema)
        })
}

/// Returns true if `name` differs from its tag only in case, word separators and a known unit. `rank` is that of
/// `ColumnName::rank_match`.
pub(super) fn is_certain_match(name: &str, rank: usize) -> bool {
    let bracketed = name.strip_suffix([']', ')', '}']).and_then(|rest| rest.rsplit_once(['[', '(', '{']));
    rank < 2 || bracketed.is_none_or(|(_, text)| is_known_unit(text.trim()))
}
