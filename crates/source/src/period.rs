//! The periods that are requested and stored as a whole.

use jiff::civil::Date;
use jiff::tz::Offset;
use jiff::{Timestamp, ToSpan};

/// The days from `start` up to but excluding `end`, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Period {
    pub start: Date,
    pub end: Date,
}

impl Period {
    pub fn parse_file_name(name: &str) -> Option<Self> {
        let (start, end) = name.strip_suffix(".csv")?.split_once('_')?;
        Some(Self { start: start.parse().ok()?, end: end.parse().ok()? })
    }

    pub fn format_file_name(self) -> String {
        format!("{}_{}.csv", self.start, self.end)
    }

    pub fn to_timestamps(self) -> [Timestamp; 2] {
        [self.start, self.end].map(|date| Offset::UTC.to_timestamp(date.into()).expect("the dates are after 1900"))
    }

    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }

    pub fn split_at(self, date: Date) -> [Self; 2] {
        [Self { end: date, ..self }, Self { start: date, ..self }]
    }

    /// Splits off the last month, or the last day if that can still get rows. A source may delete its old rows, so a
    /// file must be complete soon after its start.
    pub fn split_last_part(self, today: Date) -> [Self; 2] {
        let last_day = self.end - 1.day();
        self.split_at(if self.end >= today { last_day } else { last_day.first_of_month().max(self.start) })
    }

    /// Splits at the start of a month. The second part is not empty, and the first only for a period within one month.
    pub fn split_in_half(self) -> [Self; 2] {
        let middle = (self.start + ((self.end - self.start).get_days() / 2).days()).last_of_month() + 1.day();
        self.split_at(middle.min((self.end - 1.day()).first_of_month()).max(self.start))
    }
}
