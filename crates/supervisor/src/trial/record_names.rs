//! Finds the records of a log's series. A historian that renames a loop exports its earlier rows under the new name too.

use std::collections::BTreeMap;
use std::ops::Range;

use pessimist_task::Log;

/// For each of a log's series, the other names under which its rows were recorded.
pub(crate) struct RecordNames(BTreeMap<String, Vec<String>>);

impl RecordNames {
    /// `spans` has the first and the last Unix microsecond of each record. A record whose name the log lacks belongs to
    /// the only series that had rows but no record at its time, unless another such record could too, or
    /// `can_be_renamed` is false for that series.
    pub fn from_spans(
        log: &Log,
        spans: &BTreeMap<&String, Range<i64>>,
        can_be_renamed: impl Fn(&String) -> bool,
    ) -> Self {
        let mut aliases = BTreeMap::<_, Vec<_>>::new();
        let orphans: Vec<_> = spans.iter().filter(|(name, _)| !log.series_names.contains(name)).collect();
        for &(&name, span) in &orphans {
            // The records before and after a rename share a block, so their ends prove nothing.
            let middle = span.start.midpoint(span.end);
            let segments = log.segments.iter().filter(|segment| {
                log.timestamps[segment.start_row] < span.end && span.start <= log.timestamps[segment.end_row - 1]
            });
            let mut candidates = (segments.map(|segment| &log.series_names[segment.series_index]))
                .filter(|series| spans.get(series).is_none_or(|own| !own.contains(&middle)));
            let is_unique = orphans.iter().filter(|(_, other)| other.contains(&middle)).count() == 1;
            let series = match &log.series_names[..] {
                // Live rows without a series belong to a log's only series, whose name may be that of its file.
                [series] if name.is_empty() => Some(series),
                _ => candidates
                    .next()
                    .filter(|&first| is_unique && can_be_renamed(first) && candidates.all(|other| other == first)),
            };
            series.into_iter().for_each(|series| aliases.entry(series.clone()).or_default().push(name.clone()));
        }
        Self(aliases)
    }

    pub fn list_names<'a>(&'a self, series: &'a str) -> impl Iterator<Item = &'a str> {
        self.0.get(series).into_iter().flatten().map(String::as_str).chain([series])
    }
}
