//! Finds the series that live and recorded rows continue, where a log's series are named by its files, or by a
//! column that an earlier task did not read.

use super::RawRows;
use crate::settings::Settings;
use crate::{ImportError, ImportErrorKind};

/// Returns the one of the log's `series_names` that rows without a series belong to: `control.series`, or the only one.
/// Without `format.series_from_file_name` there is none, since such rows have the same series in every file.
pub(crate) fn find_live_series(series_names: &[String], settings: &Settings) -> Result<Option<String>, ImportError> {
    if !settings.format.series_from_file_name {
        return Ok(None);
    }
    select_series(series_names, settings)
}

fn select_series(series_names: &[String], settings: &Settings) -> Result<Option<String>, ImportError> {
    let mut names = series_names.iter().filter(|name| !name.is_empty());
    match (&settings.live_series, names.next(), names.next()) {
        (Some(name), ..) => Ok(Some(name.clone())),
        (None, Some(first), Some(second)) => Err(ImportError::new(
            ImportErrorKind::InvalidSettings,
            format!(
                "with format.series_from_file_name, the logs have several series, such as {first:?} and {second:?}; \
                 set control.series to the one that the live rows continue"
            ),
        )),
        (None, name, _) => Ok(name.cloned()),
    }
}

impl RawRows {
    /// Moves the recorded rows without a series to the series that they continue.
    pub(super) fn join_live_series(&mut self, settings: &Settings) {
        let is_recorded_without_series = |(row, &index): (u32, &u32)| {
            self.series_names.get(index as usize).is_some_and(String::is_empty) && self.origins.is_recorded(row)
        };
        // With a series column, only `control.series` tells a row of an earlier task from one of the unnamed series.
        let has_earlier_rows = !settings.series_tags.is_empty()
            && settings.live_series.is_some()
            && (0..).zip(&self.series_indexes).any(is_recorded_without_series);
        let find_series = if has_earlier_rows { select_series } else { find_live_series };
        // An ambiguous series is an error where live rows start. The files can still be trained on.
        let Ok(Some(name)) = find_series(&self.series_names, settings) else { return };
        let [unnamed_index, live_index] = ["", &name].map(|name| self.intern_series(name));
        self.series_indexes.iter_mut().filter(|index| **index == unnamed_index).for_each(|index| *index = live_index);
        for (index, _) in self.policy_times.iter_mut().filter(|(index, _)| *index == unnamed_index as usize) {
            *index = live_index as usize;
        }
        self.live_series_index = Some(live_index as usize);
    }
}
