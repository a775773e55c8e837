//! Tells the two occurrences of a local time apart by the order of the rows in the file.

use std::collections::BTreeMap;

/// A row whose local time occurs twice.
pub(crate) struct RepeatedRow {
    pub row: usize,
    pub line: u64,
    /// The series and, in a long layout, the field. Rows with one key were logged one after another.
    pub key: (u32, Option<usize>),
    pub earlier: i64,
    pub later: i64,
}

/// Returns each row's timestamp, or `None` if the order does not determine it.
///
/// `file_timestamps` are those of the whole file in file order, with `earlier` for the repeated rows.
pub(crate) fn resolve_repeated_rows<'a>(
    rows: &'a [RepeatedRow],
    file_timestamps: &[i64],
) -> Vec<(&'a RepeatedRow, Option<i64>)> {
    const DAY_MICROSECONDS: i64 = 86_400_000_000;
    if rows.is_empty() {
        return Vec::new();
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        groups.entry(row.key).or_default().push(row);
    }
    let increase_count = file_timestamps.windows(2).filter(|pair| pair[0] < pair[1]).count();
    let decrease_count = file_timestamps.windows(2).filter(|pair| pair[0] > pair[1]).count();

    let mut timestamps = Vec::new();
    for group in groups.values_mut() {
        if decrease_count > increase_count {
            group.reverse();
        }
        // A stable sort by year keeps the file order within each change of the clock.
        group
            .sort_by_key(|row| jiff::tz::Offset::UTC.to_datetime(crate::report::convert_timestamp(row.earlier)).year());
        for hour in group.chunk_by(|first, second| (second.earlier - first.earlier).abs() < DAY_MICROSECONDS) {
            let restart_index = find_restart_index(hour);
            timestamps.extend(hour.iter().enumerate().map(|(index, &row)| {
                (row, restart_index.map(|restart_index| if index < restart_index { row.earlier } else { row.later }))
            }));
        }
    }
    timestamps
}

/// Returns the index at which the clock goes back, if it does so exactly once.
fn find_restart_index(rows: &[&RepeatedRow]) -> Option<usize> {
    let mut indexes = (1..rows.len()).filter(|&index| rows[index].earlier < rows[index - 1].earlier);
    match (indexes.next(), indexes.next(), rows) {
        (Some(index), None, _) => Some(index),
        // An hourly log has one row in each occurrence.
        (None, _, [first, second]) if first.earlier == second.earlier => Some(1),
        _ => None,
    }
}
