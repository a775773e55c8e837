//! A source changes its syntax, flags and units beside corrections and retention, under a site's `[format]`.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const TAGS: [&str; 3] = ["a", "b", "c"];

/// Each value by its step and tag. `None` has expired, but the source still prints its row.
type Readings = BTreeMap<(usize, usize), Option<u32>>;

fn parse_format(text: &str) -> LogFormat {
    toml::from_str(text).unwrap()
}

fn format_time(step: usize) -> String {
    format!("2026-01-01T{:02}:{:02}:00", step / 12, 5 * (step % 12))
}

fn format_table(readings: &Readings, is_long: bool, delimiter: &str, null: &str, suffixes: [&str; 3]) -> String {
    let format_value = |value: &Option<u32>| value.map_or(null.into(), |value| format!("{value}.5"));
    let mut lines = vec![String::from(if is_long { "time,tag,value" } else { "time,a,b,c" })];
    for row in Vec::from_iter(readings).chunks(if is_long { 1 } else { TAGS.len() }) {
        let (step, tag) = *row[0].0;
        let label = if is_long { format!(",{}", TAGS[tag]) } else { String::new() };
        let values = Vec::from_iter(row.iter().map(|(_, value)| format_value(value)));
        lines.push(format!("{}{}{label},{}", format_time(step), suffixes[tag], values.join(",")));
    }
    lines.join("\n").replace(',', delimiter) + "\n"
}

/// Like import, it ignores absent values and refuses a conflict.
fn read_values(files: &[String]) -> BTreeMap<(String, String), String> {
    let mut values = BTreeMap::new();
    for row in files.iter().flat_map(|text| text.lines().skip(1)) {
        let cells = Vec::from_iter(row.split([',', ';', '\t']));
        let readings = match cells[..] {
            [_, tag, value] => vec![(tag, value)],
            _ => TAGS.into_iter().zip(cells[1..].iter().copied()).collect(),
        };
        for (tag, value) in readings.into_iter().filter(|(_, value)| value.ends_with(".5")) {
            let earlier = values.insert((cells[0][..19].into(), tag.into()), value.to_owned());
            assert!(earlier.as_ref().is_none_or(|earlier| earlier == value), "{row} conflicts with {earlier:?}");
        }
    }
    values
}

#[test]
fn files_have_the_last_reading_under_any_delimiter_null_and_spelling_of_times() {
    let format = parse_format(
        "missing_values = [-9999]\n\
         columns = { a.missing_values = [-1], b.missing_values = [-1], c.missing_values = [-1] }",
    );
    let rules = MergeRules { format: Some(&format), ..MergeRules::default() };
    for seed in 0..200 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let (is_long, has_two_loggers) = (seed % 3 > 0, seed % 3 == 2);
        let (mut source, mut expected, mut files) = (Readings::new(), Readings::new(), Vec::<String>::new());
        let mut delimiter = ",";
        for end_step in (40..100).step_by(10) {
            for key in (0..end_step).flat_map(|step| (0..TAGS.len()).map(move |tag| (step, tag))) {
                if end_step == 40 || key.0 + 10 >= end_step {
                    source.insert(key, Some(generator.random_range(1..1000)));
                }
            }
            // A file that was set aside gets no later corrections, so none precedes the expiries of this fetch.
            let key = (generator.random_range(end_step - 30..end_step), generator.random_range(0..TAGS.len()));
            source.entry(key).and_modify(|value| *value = value.map(|value| value + 1));
            let expired_tag = generator.random_range(0..TAGS.len());
            match generator.random_range(0..3) {
                0 => source.retain(|key, _| key.0 + 35 >= end_step),
                1 => source.iter_mut().for_each(|(key, value)| {
                    value.take_if(|_| key.1 == expired_tag && key.0 + 20 < end_step);
                }),
                _ => {}
            }
            if generator.random_bool(0.4) {
                delimiter = [",", ";", "\t"][generator.random_range(0..3)];
            }
            let null = ["", "#N/A", "-9999", "-9999.0", "-1"][generator.random_range(0..5)];
            let suffix = ["Z", "+00:00"][generator.random_range(0..2)];
            let suffixes = if has_two_loggers { ["Z", "Z", ".000Z"] } else { [suffix; 3] };
            expected.extend(source.iter().filter(|(_, value)| value.is_some()));
            let received = format_table(&source, is_long, delimiter, null, suffixes);
            let stored = files.pop().unwrap_or_default();
            let stored = adopt_offsets(stored.as_bytes(), received.as_bytes());
            let merge = merge_rows(&stored, received.as_bytes(), rules);
            let texts = merge.earlier_text.into_iter().chain([merge.text.into()]);
            files.extend(texts.map(|text| String::from_utf8(text).unwrap()));
            let expected = read_values(&[format_table(&expected, true, ",", "", suffixes)]);
            assert_eq!(read_values(&files), expected, "seed {seed}, end_step {end_step}");
        }
    }
}

/// `@` stands for the time. A second, unchanged row follows `row`.
fn format_rows(header: &str, row: &str) -> String {
    let second_row = ",1".repeat(header.matches(',').count());
    format!("{header}\n{}\n{}{second_row}\n", row.replace('@', &format_time(0)), format_time(1))
}

#[test]
fn quality_flag_follows_the_numbers_that_it_describes() {
    let format = parse_format("quality_column = 'quality'\ngood_quality = [192, 'Good']\nmissing_values = [0]");
    let blank_format = parse_format("quality_column = 'quality'\ngood_quality = ['']");
    for (format, header, rows) in [
        (&format, "time,a,quality", ["@,9,192", "@,9,0", "@,9,0"]),
        (&format, "time,a,quality", ["@,9,192", "@,9,", "@,9,192"]),
        (&format, "time,a,quality", ["@,9,Good", "@,,", "@,9,Good"]),
        (&blank_format, "time,a,quality", ["@,9,true", "@,9,", "@,9,"]),
        (&blank_format, "time,a,quality", ["@,9,8", "@,,", "@,9,8"]),
        (&format, "time,a,code,quality", ["@,9,17,Bad", "@,9,,Good", "@,9,,Good"]),
        (&format, "time,a,air_quality,quality", ["@,9,7,Good", "@,8,,Good", "@,8,7,Good"]),
        (&format, "time,a,a_quality,b,b_quality", ["@,9,Bad,7,Bad", "@,8,Good,,Good", "@,8,Good,7,Bad"]),
        (&format, "time,a,quality,b,quality", ["@,9,Bad,7,Good", "@,8,Good,,Good", "@,8,Bad,7,Good"]),
    ] {
        let [stored, received, expected] = rows.map(|row| format_rows(header, row));
        let rules = MergeRules { format: Some(format), ..MergeRules::default() };
        assert_eq!(String::from_utf8_lossy(&merge_rows(stored.as_bytes(), received.as_bytes(), rules).text), expected);
    }
}

#[test]
fn new_delimiter_relabels_stored_readings_only_with_corrects_units() {
    for (header, row) in [("time,a,unit", "@,1.5,UNIT"), ("time,a,b", "@,1.5 UNIT,7")] {
        let stored = format_rows(header, &row.replace("UNIT", "l/s"));
        let received = format_rows(header, &row.replace("UNIT", "m3/h")).replace(',', ";").replace('.', ",");
        for corrects_units in [None, Some(false), Some(true)] {
            let rules = MergeRules { corrects_units, ..MergeRules::default() };
            let merge = merge_rows(stored.as_bytes(), received.as_bytes(), rules);
            let is_corrected = corrects_units == Some(true);
            assert_eq!(merge.text, if is_corrected { &received } else { &stored }.as_bytes());
            assert_eq!((merge.unit_question.is_none(), merge.has_corrected_unit), (is_corrected, is_corrected));
            assert_eq!(merge.earlier_text, None);
        }
    }
}

#[test]
fn missing_value_in_a_converted_column_replaces_no_reading() {
    let format = parse_format("missing_values = [-9999]");
    let stored = format_rows("time,a [l/s],b", "@,1.5,7");
    let received = format_rows("time,a [m3/h],b", "@,-9999,7").replace(",1,1", ",3.6,1");
    let merge = merge_rows(
        stored.as_bytes(),
        received.as_bytes(),
        MergeRules { format: Some(&format), ..MergeRules::default() },
    );
    assert_eq!(merge.earlier_text.unwrap(), format!("time,a [l/s],b\n{},1.5,7\n", format_time(0)).as_bytes());
}
