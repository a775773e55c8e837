//! Pairs each value column with one of a header's repeated time or quality columns.

/// The columns of one role, in order.
pub(crate) struct Neighbors {
    columns: Vec<usize>,
    follows_value: bool,
}

/// Returns `columns` and their copies that pandas has renamed, such as `timestamp.1`.
pub(crate) fn add_renamed_copies(names: &[String], columns: Vec<usize>) -> Vec<usize> {
    let Some(&first) = columns.first() else { return columns };
    let is_copy = |name: &str| {
        name.rsplit_once('.').is_some_and(|(base, number)| base == names[first] && number.parse::<u16>().is_ok())
    };
    (0..names.len()).filter(|column| columns.contains(column) || is_copy(&names[*column])).collect()
}

impl Neighbors {
    /// The first or the last value shows on which side `columns` stand. `value_columns` are known to be values, and
    /// `key_columns` are known not to be. If both ends could be values, the one with more columns decides, or else
    /// `usually_follows`.
    pub fn new(
        names: &[String],
        columns: &[usize],
        (value_columns, key_columns): (&[usize], &[usize]),
        usually_follows: bool,
    ) -> Self {
        // A time column without a name also matches what follows a trailing delimiter.
        let name_count = names.iter().rposition(|name| !name.is_empty()).map_or(0, |column| column + 1);
        let columns: Vec<_> = columns.iter().copied().filter(|&column| column < name_count).collect();
        let find_side = |is_value: &dyn Fn(usize) -> bool| {
            let has_earlier = (0..*columns.first()?).any(is_value);
            (has_earlier != (columns.last()? + 1..name_count).any(is_value)).then_some(has_earlier)
        };
        let may_be_value = |column: usize| {
            !key_columns.contains(&column) && names.iter().filter(|name| **name == names[column]).count() == 1
        };
        let side = find_side(&|column| value_columns.contains(&column)).or_else(|| find_side(&may_be_value));
        let end_counts = columns.first().zip(columns.last()).map(|(&first, last)| (first, name_count - 1 - last));
        let side =
            side.or(end_counts.filter(|(earlier, later)| earlier != later).map(|(earlier, later)| earlier > later));
        Self { columns, follows_value: side.unwrap_or(usually_follows) }
    }

    pub fn find_column(&self, value_column: usize) -> Option<usize> {
        let index = self.columns.partition_point(|&column| column < value_column);
        let index = if self.follows_value { index } else { index.saturating_sub(1) };
        self.columns.get(index).or(self.columns.last()).copied()
    }
}
