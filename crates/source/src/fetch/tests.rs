use std::collections::BTreeSet;
use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const FIRST_DAY: Date = Date::constant(2026, 1, 1);

/// Its rows are hours since `FIRST_DAY`, each with a serial number.
#[derive(Default)]
struct Historian {
    rows: Vec<(i64, usize)>,
    /// The request with this index fails after half of its rows.
    failing_request: Option<usize>,
    request_count: usize,
}

impl Historian {
    fn add_rows(&mut self, hours: Range<i64>) {
        let first_number = self.rows.last().map_or(0, |row| row.1 + 1);
        self.rows.extend(hours.zip(first_number..));
    }

    fn list_lines(&self, period: Period) -> Vec<String> {
        let [start, end] = [period.start, period.end].map(|date| 24 * i64::from((date - FIRST_DAY).get_days()));
        let rows = self.rows.iter().filter(|row| (start..end).contains(&row.0));
        rows.map(|(hour, number)| format!("{hour},{number}")).collect()
    }
}

impl Source for Historian {
    async fn write_rows(&mut self, period: Period, output: &mut impl Write) -> Result<()> {
        let (lines, is_failing) = (self.list_lines(period), self.failing_request == Some(self.request_count));
        self.request_count += 1;
        writeln!(output, "hour,number")?;
        lines.iter().take(lines.len() >> u8::from(is_failing)).try_for_each(|line| writeln!(output, "{line}"))?;
        ensure!(!is_failing, "the connection was lost");
        Ok(())
    }

    async fn has_rows(&mut self, period: Period) -> Result<bool> {
        Ok(!self.list_lines(period).is_empty())
    }
}

struct Site(tempfile::TempDir);

impl Site {
    fn new() -> Self {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        fs::create_dir(directory.path().join("rows")).unwrap();
        Self(directory)
    }

    fn fetch_on_day(&self, historian: &mut Historian, day: i64) -> Result<FetchSummary> {
        let config = &toml::from_str("command = ['unused']")?;
        let (directory, today) = (&self.0.path().join("rows"), FIRST_DAY + day.days());
        let mut fetch = Fetch::new(config, directory, today);
        run_to_completion(fetch.update_periods(historian)).map(|()| fetch.summary)
    }

    /// Returns the rows in the order of their serial numbers.
    fn read_rows(&self) -> Vec<(i64, usize)> {
        let mut rows = Vec::new();
        for entry in fs::read_dir(self.0.path().join("rows")).unwrap() {
            let text = fs::read_to_string(entry.unwrap().path()).unwrap();
            let cells = text.lines().skip(1).map(|line| line.split_once(',').unwrap());
            rows.extend(cells.map(|(hour, number)| (hour.parse().unwrap(), number.parse::<usize>().unwrap())));
        }
        rows.sort_by_key(|row| row.1);
        rows
    }
}

#[test]
fn fetch_that_fails_at_any_request_resumes_with_each_row_once() {
    let mut historian = Historian::default();
    // Equal timestamps, a gap of years, and rows of a clock that was reset.
    [-490_000..-489_990, -20_000..-19_000, 0..2403, 1000..1500].into_iter().for_each(|hours| historian.add_rows(hours));
    Site::new().fetch_on_day(&mut historian, 100).unwrap();
    for failing_request in 0..std::mem::take(&mut historian.request_count) {
        let site = Site::new();
        (historian.failing_request, historian.request_count) = (Some(failing_request), 0);
        site.fetch_on_day(&mut historian, 100).unwrap_err();
        site.fetch_on_day(&mut historian, 101 + failing_request as i64).unwrap();
        assert!(site.read_rows() == historian.rows, "failing_request is {failing_request}");
    }
}

#[test]
fn late_rows_arrive_at_once_within_late_days_and_otherwise_within_the_refresh_interval() {
    let (site, mut historian) = (Site::new(), Historian::default());
    historian.add_rows(-9000..0);
    for day in 0..60 {
        historian.add_rows(24 * day..24 * day + 24);
        historian.add_rows(24 * (day - 7)..24 * (day - 7) + 1);
        if day == 30 {
            [-5000..-4990, 30..40].into_iter().for_each(|hours| historian.add_rows(hours));
        }
        let summary = site.fetch_on_day(&mut historian, day).unwrap();
        assert!(day == 0 || summary.request_count <= 15 && summary.received_row_count < 2000, "{summary:?}");
        assert!((30..59).contains(&day) || site.read_rows() == historian.rows, "day is {day}");
    }
}

#[test]
fn historian_that_stalled_for_months_is_caught_up_by_one_fetch() {
    let (site, mut historian) = (Site::new(), Historian::default());
    historian.add_rows(0..1000);
    site.fetch_on_day(&mut historian, 300).unwrap();
    historian.add_rows(1000..7000);
    assert_eq!(site.fetch_on_day(&mut historian, 301).unwrap().new_row_count, 6000);
    assert!(site.read_rows() == historian.rows);
}

#[test]
fn rows_that_the_source_deletes_after_two_days_stay() {
    let (site, mut historian, mut expected) = (Site::new(), Historian::default(), Vec::new());
    for day in 0..40 {
        let hour = 24 * day + 3;
        historian.add_rows(hour - 24..hour);
        expected.extend_from_slice(&historian.rows[historian.rows.len() - 24..]);
        historian.rows.retain(|row| row.0 >= hour - 48);
        assert!(site.fetch_on_day(&mut historian, day).unwrap().outdated_files.is_empty(), "day is {day}");
    }
    assert!(site.read_rows() == expected);
}

#[test]
fn file_with_rows_that_no_retention_period_deleted_is_named_until_it_is_deleted() {
    for deleted_hours in [219..220, 216..240] {
        let (site, mut historian) = (Site::new(), Historian::default());
        historian.add_rows(0..240);
        site.fetch_on_day(&mut historian, 9).unwrap();
        historian.rows.retain(|row| !deleted_hours.contains(&row.0));
        let paths = site.fetch_on_day(&mut historian, 10).unwrap().outdated_files;
        assert_eq!((site.read_rows().len(), paths.len()), (240, 1));
        fs::remove_file(&paths[0]).unwrap();
        assert!(site.fetch_on_day(&mut historian, 10).unwrap().outdated_files.is_empty());
        assert!(site.read_rows() == historian.rows);
    }
}

#[test]
fn every_row_that_a_fetch_received_stays_under_retention_late_rows_failures_and_a_wrong_clock() {
    for seed in 0..20 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let (site, mut historian, mut delayed_hours) = (Site::new(), Historian::default(), Vec::new());
        let mut expected = BTreeSet::new();
        for day in 3..30 {
            delayed_hours.extend(24 * day - 21..24 * day + 3);
            if generator.random_bool(0.7) {
                historian.rows.extend(delayed_hours.drain(..).map(|hour| (hour, hour as usize)));
            }
            historian.rows.retain(|row| row.0 >= 24 * (day - 5));
            expected.extend(site.read_rows());
            let failing_request = generator.random_bool(0.3).then(|| generator.random_range(0..8));
            (historian.failing_request, historian.request_count) = (failing_request, 0);
            let clock_error = if day == 3 || generator.random_bool(0.1) { generator.random_range(0..50) } else { 0 };
            if site.fetch_on_day(&mut historian, day + clock_error).is_ok() {
                expected.extend(&historian.rows);
            }
            let rows = site.read_rows();
            assert!(rows.is_sorted_by(|first, second| first < second), "seed {seed} repeats a row on day {day}");
            assert!(expected.is_subset(&rows.into_iter().collect()), "seed {seed} lacks a row on day {day}");
        }
    }
}

#[test]
fn fetch_that_fails_after_a_long_outage_does_not_settle_the_last_stored_day() {
    for failing_request in 0..15 {
        let (site, mut historian) = (Site::new(), Historian::default());
        historian.add_rows(0..24 * 5 + 3);
        site.fetch_on_day(&mut historian, 5).unwrap();
        historian.add_rows(24 * 5 + 3..24 * 16);
        (historian.failing_request, historian.request_count) = (Some(failing_request), 0);
        site.fetch_on_day(&mut historian, 15).ok();
        historian.failing_request = None;
        site.fetch_on_day(&mut historian, 15).unwrap();
        assert!(site.read_rows() == historian.rows, "failing_request is {failing_request}");
    }
}
