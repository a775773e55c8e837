//! Refuses a log in which the readings of two sources, such as two meters, would form one signal.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use pessimist_stats::compute_quantile;

use crate::draft::matching::split_words;
use crate::error::quote_cell;
use crate::format::Duplicates;
use crate::resample::Grid;
use crate::settings::Settings;
use crate::table::{SeriesRows, Table};
use crate::{ImportErrorKind, ImportReport};

/// The last word in the name of a column that says which device or field a row is from.
const IDENTITY_WORDS: &str = "id name serial identification address device meter sensor entity tag point station host \
                              topic field location building site source channel zähler seriennummer måler";
/// The sources of a column, and the steps of a source, that are compared.
const MAX_SOURCE_COUNT: usize = 64;
const MAX_STEP_COUNT: usize = 256;
const MIN_SHARED_STEP_COUNT: usize = 4;
const REMEDY: &str = "Keep one with format.select, such as { name = \"east\" }, or give the task a series column. If \
                      they are one signal, set format.duplicates to \"first\" or \"last\"";

pub(crate) fn is_identity_name(name: &str) -> bool {
    let words = split_words(name);
    let word = words.iter().rfind(|word| !["number", "no", "nr"].contains(&word.as_str()));
    word.is_some_and(|word| IDENTITY_WORDS.split_whitespace().any(|known| known == word))
}

/// A bitmap of step indexes, as its nonzero words by their indexes.
#[derive(Default)]
struct StepSet(BTreeMap<i64, u64>);

impl StepSet {
    fn list_steps(&self, start: i64) -> impl Iterator<Item = i64> {
        let words = self.0.range(start.div_euclid(64)..);
        let steps = words
            .flat_map(|(index, word)| (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| 64 * index + bit));
        steps.filter(move |&step| step >= start).take(MAX_STEP_COUNT)
    }
}

/// A replaced meter follows its predecessor, whereas two sources share most steps from the later one's start.
fn are_concurrent(sources: [&StepSet; 2]) -> bool {
    let start = sources.iter().filter_map(|steps| steps.list_steps(i64::MIN).next()).max().unwrap_or(0);
    let [first, second] = sources.map(|steps| steps.list_steps(start).collect::<BTreeSet<_>>());
    let [first_count, second_count] = sources.map(|steps| steps.list_steps(i64::MIN).count());
    let shared_count = first.intersection(&second).count();
    shared_count >= MIN_SHARED_STEP_COUNT && 2 * shared_count >= first_count.min(second_count)
}

/// A number with a fraction shows that a column such as `dew point` is a measurement, and no identifier.
fn is_fraction(cell: &str) -> bool {
    cell.replace(',', ".").parse::<f64>().is_ok_and(|number| number.is_finite() && number.fract() != 0.0)
        && cell.contains(['.', ','])
}

/// The steps of each source, by the name of the column that identifies it, the series and the tag's index.
#[derive(Default)]
pub(crate) struct SourceSteps(HashMap<(String, u32, usize), BTreeMap<String, StepSet>>);

impl SourceSteps {
    /// `readings` has the source and the time of one tag's readings in one series.
    pub fn record_readings<'a>(
        &mut self,
        key: (String, u32, usize),
        readings: impl Iterator<Item = (&'a str, i64)>,
        settings: &Settings,
    ) {
        let (sources, grid) = (self.0.entry(key).or_default(), Grid::new(settings, None));
        let mut steps = readings.map(|(source, time)| (source, grid.find_index(time))).peekable();
        while let Some((source, step)) = steps.next() {
            let (index, mut word) = (step.div_euclid(64), 1 << step.rem_euclid(64));
            while let Some((_, step)) = steps.next_if(|next| next.0 == source && next.1.div_euclid(64) == index) {
                word |= 1 << step.rem_euclid(64);
            }
            if !source.is_empty() && sources.len() < MAX_SOURCE_COUNT && !sources.contains_key(source) {
                sources.insert(source.into(), StepSet::default());
            }
            if let Some(steps) = sources.get_mut(source) {
                *steps.0.entry(index).or_default() |= word;
            }
        }
    }

    pub fn check_sources(&self, settings: &Settings, report: &mut ImportReport) {
        let mut entries: Vec<_> = self.0.iter().filter(|_| settings.format.duplicates == Duplicates::Error).collect();
        entries.retain(|(_, sources)| !sources.keys().any(|cell| is_fraction(cell)));
        entries.sort_by_key(|(key, _)| *key);
        for ((column, _, tag_index), sources) in entries {
            let pairs = sources.iter().flat_map(|first| sources.iter().map(move |second| (first, second)));
            let mut pairs = pairs.filter(|(first, second)| first.0 < second.0);
            let Some((first, second)) = pairs.find(|(first, second)| are_concurrent([first.1, second.1])) else {
                continue;
            };
            let name = &settings.schema.fields[settings.tags[*tag_index].field_index].name;
            let [column, first, second] = [column, first.0, second.0].map(|text| quote_cell(text));
            report.add_error(ImportErrorKind::ConflictingRows, None, || {
                format!("{name} has readings of two series, {first} and {second} in the column {column}. {REMEDY}")
            });
        }
    }
}

/// Finds two sources that no column names: most steps have two or three readings of a sensor, which come in a burst, or
/// lie at two levels. `is_exported` is false for the rows that `control` recorded.
pub(crate) fn check_interleaved_readings(
    samples: &Table,
    all_series: &[SeriesRows],
    is_exported: &[bool],
    settings: &Settings,
    report: &mut ImportReport,
) {
    let grid = Grid::new(settings, None);
    let Some(series) = all_series.iter().max_by_key(|series| series.rows.len()) else { return };
    let fields = settings.schema.get_logged_fields().filter(|_| settings.format.duplicates == Duplicates::Error);
    // Amounts of a reward, and values that are stored on change, can come in bursts.
    for (_, field) in fields.filter(|&(index, field)| {
        settings.is_sensor(field)
            && field.slot != crate::schema::Slot::Reward
            && settings.fields[index].hold_microseconds <= 2 * grid.step
    }) {
        let rows = series.rows.clone().take(64 * MAX_STEP_COUNT).filter(|&row| is_exported[row]);
        let readings = rows.map(|row| (samples.timestamps[row], samples.get_value(row, field.slot)));
        let readings: Vec<_> = readings.filter(|(_, value)| value.is_finite()).take(3 * MAX_STEP_COUNT).collect();
        let cells: Vec<_> = readings
            .chunk_by(|first, second| grid.find_step_index(first.0) == grid.find_step_index(second.0))
            .collect();
        let summarize_cell = |cell: &&[(i64, f64)]| {
            let [min, max] =
                [f64::min, f64::max].map(|select| cell.iter().map(|reading| reading.1).fold(f64::NAN, select));
            (min, max, (cell[cell.len() - 1].0 - cell[0].0) as f64)
        };
        let ranges: Vec<_> = cells.iter().filter(|cell| (2..=3).contains(&cell.len())).map(summarize_cell).collect();
        let spread = compute_quantile(ranges.iter().map(|(min, max, _)| max - min), 0.5);
        let changes = ranges.windows(2).map(|pair| (pair[1].0 - pair[0].0).abs().max((pair[1].1 - pair[0].1).abs()));
        let is_burst = 10.0 * compute_quantile(ranges.iter().map(|range| range.2), 0.5) < grid.step as f64;
        let has_two_levels = spread > 4.0 * compute_quantile(changes, 0.5);
        if ranges.len() >= 12 && 2 * ranges.len() > cells.len() && spread > 0.0 && (is_burst || has_two_levels) {
            report.add_error(ImportErrorKind::ConflictingRows, None, || {
                format!(
                    "most steps have two readings of {} that differ by about {}, as if the rows were from two series. {REMEDY}",
                    field.name, spread as f32
                )
            });
        }
    }
}
