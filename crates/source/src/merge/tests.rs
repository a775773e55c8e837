use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const TAG_COUNT: usize = 3;
const STEP_COUNT: usize = 60;

/// Each value by its step and tag, with the number of its corrections.
type Readings = BTreeMap<(usize, usize), (u32, u32)>;

fn format_time(step: usize) -> String {
    format!("2026-01-01 {:02}:{:02}:00", step / 12, 5 * (step % 12))
}

/// Returns the text in one of the forms in which sources print their rows.
fn format_table(readings: &Readings, form: usize) -> Vec<u8> {
    let format_long = |header: &str, format_row: &dyn Fn(String, usize, u32, u32) -> String| {
        let rows =
            readings.iter().map(|(&(step, tag), &(value, count))| format_row(format_time(step), tag, value, count));
        Vec::from_iter([header.into()].into_iter().chain(rows)).join("\n") + "\n"
    };
    let format_wide = |header: &str, format_start: &dyn Fn(usize) -> String, delimiter: &str, fraction: &str| {
        let format_row = |step| {
            let format_cell =
                |tag| readings.get(&(step, tag)).map_or(String::new(), |(value, _)| format!("{value}{fraction}"));
            let cells = Vec::from_iter((0..TAG_COUNT).map(format_cell));
            (!cells.concat().is_empty())
                .then(|| format!("{}{delimiter}{}\r\n", format_start(step), cells.join(delimiter)))
        };
        format!("{header}\r\n{}", String::from_iter((0..STEP_COUNT).filter_map(format_row)))
    };
    let text = match form {
        0 | 7 => format_wide("time,a,b,c", &format_time, ",", ".5"),
        1 => format_wide("Plant north\r\nTid;a;b;c\r\n;°C;kW;kr", &format_time, ";", ",5") + "(end)\r\n",
        2 => format_wide("day,a,b,c", &|step| format!("46023.{step:03}"), ",", ""),
        3 => format_long("time,tag,value", &|time, tag, value, _| format!("{time},TE{tag},{value}.5")),
        4 => format_long("value,id,time", &|time, tag, value, _| format!("{value},{tag},\"{time}\"")),
        5 => format_long("changed,time,quality,tag,value", &|time, tag, value, count| {
            format!(
                "{},{time},{},TE{tag},{value}.5",
                format_time(100 + count as usize),
                ["Good", "Edited"][count.min(1) as usize]
            )
        }),
        8 => format_long("time,series,tag,value", &|time, tag, value, _| {
            format!("{time},s{},TE{},{}.5", tag / 2, tag % 2, value % 7)
        }),
        9 => format_long("updated,time,tag,value", &|time, tag, value, count| {
            format!("{}.{tag}{count},{time},TE{tag},{value}", time.replace("-01 ", "-02 "))
        }),
        10 => format_long("date,clock,tag,value", &|time, tag, value, _| {
            format!("2026-01-1{},00:{},TE{tag},{value}.5", &time[12..13], &time[14..])
        }),
        11 => format_long("time,B1-AHU01-TT101,tag,note", &|time, tag, value, _| {
            format!("{time},{value}.5,TE{tag},\"a\nb\"")
        }),
        12 => format_wide("time,a,b,c", &format_time, ",", ".5") + "End of report\r\nExported,2026-01-02 00:00:00\r\n",
        _ => format_long("date,clock,tag,value", &|time, tag, value, _| {
            format!("{},TE{tag},{value}.5", time.replace(' ', ","))
        }),
    };
    if form == 7 { format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect() } else { text.into() }
}

fn list_sorted_lines(text: &[u8]) -> Vec<String> {
    let text = String::from_utf8_lossy(text).replace('\0', "");
    let mut lines = Vec::from_iter(text.lines().map(String::from));
    lines.sort();
    lines
}

/// The rules of a command.
fn merge_texts(stored: &[u8], received: &[u8]) -> Vec<u8> {
    let merge = merge_rows(stored, received, MergeRules { may_be_cut: true, ..MergeRules::default() });
    assert!(merge.earlier_text.is_none(), "the columns are incompatible");
    assert_eq!(merge.unit_question, None);
    merge.text.into()
}

#[test]
fn stored_file_has_the_last_value_that_the_source_gave_for_each_time_and_tag() {
    for (form, seed) in (0..13).flat_map(|form| (0..40).map(move |seed| (form, seed))) {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let (mut source, mut expected, mut stored) = (Readings::new(), Readings::new(), Vec::new());
        if form == 8 {
            // A second label that no time of either table needs looks exactly like a quality flag.
            source.extend((0..TAG_COUNT).map(|tag| ((STEP_COUNT - 1, tag), (0, 0))));
        }
        for fetch_index in 0..8 {
            let start = generator.random_range(0..STEP_COUNT - 10);
            let (steps, tag) = (start..start + 10, generator.random_range(0..TAG_COUNT));
            // Late rows, then a correction, the end of a tag's retention, or a deletion.
            let late_start = generator.random_range(0..STEP_COUNT - 10);
            for key in (late_start..late_start + 10).flat_map(|step| (0..TAG_COUNT).map(move |tag| (step, tag))) {
                source.entry(key).or_insert((generator.random_range(0..1000), 0));
            }
            match generator.random_range(0..4) {
                0 => source.iter_mut().filter(|(key, _)| steps.contains(&key.0)).for_each(|(_, (value, count))| {
                    (*value, *count) = (*value + 1, *count + 1);
                }),
                1 => source.retain(|key, _| key.1 != tag || key.0 > start),
                2 => source.retain(|key, _| !steps.contains(&key.0)),
                _ => {}
            }
            expected.extend(&source);
            if !expected.is_empty() {
                stored = merge_texts(&stored, &format_table(&source, form));
                let expected = format_table(&expected, form);
                assert_eq!(stored.len(), expected.len(), "form {form}, seed {seed}, fetch {fetch_index}");
                assert_eq!(list_sorted_lines(&stored), list_sorted_lines(&expected), "form {form}, seed {seed}");
            }
        }
    }
}

#[test]
fn rows_keep_their_order_and_a_new_column_is_empty_in_earlier_ones() {
    let stored = b"time,a\n2026-10-25 02:30,1\n2026-10-25 02:00,2\n2026-10-25 02:45,3\n";
    let received = b"b,time,a\n7,2026-10-25 02:45,4\n8,2026-10-25 03:00,5\n";
    let expected = "b,time,a\n,2026-10-25 02:30,1\n,2026-10-25 02:00,2\n7,2026-10-25 02:45,4\n8,2026-10-25 03:00,5\n";
    assert_eq!(String::from_utf8(merge_texts(stored, received)).unwrap(), expected);
    let expected = "time,a,b\n2026-10-25 02:30,1,\n2026-10-25 02:00,2,\n2026-10-25 02:45,3,7\n2026-10-25 03:00,5,8\n";
    assert_eq!(String::from_utf8(merge_texts(received, stored)).unwrap(), expected);
    let merge = merge_rows(stored, b"ts,a\n2026-10-25 02:45,4\n2026-10-25 03:00,5\n", MergeRules::default());
    assert_eq!(merge.earlier_text.unwrap(), stored);
}

#[test]
fn error_pages_have_no_rows() {
    for text in [
        "503 Service Unavailable",
        r#"{"timestamp":"2026-01-01T00:00:00Z","status":503,"error":"Service Unavailable"}"#,
        "{\n  \"timestamp\": \"2026-01-01T00:00:00Z\",\n  \"status\": 503,\n  \"path\": \"/rows\"\n}",
        "<html>\n<style>\np { margin: 0; color: rgb(1, 2, 3); }\n</style>\n<p>Sorry, back at 2026-01-01 10:00</p>",
        "time,a,b\n(0 rows)\n",
    ] {
        assert!(!Outline::from_text(text.as_bytes()).has_rows, "{text}");
    }
}

#[test]
fn copy_has_lost_rows_unless_each_is_corrected_or_in_another_file() {
    let directory = tempfile::tempdir().unwrap();
    let [path, other_path] = ["first.csv", "second.csv"].map(|name| directory.path().join(name));
    let copy = b"time,a\n2026-01-01 00:00,1\n2026-01-01 01:00,2\n";
    assert!(has_lost_rows(&path, copy, &LogFormat::default()).unwrap());
    std::fs::write(&path, "time,a\n2026-01-01 01:00,7\n2026-01-01 02:00,3\n2026-01-01 03:00,4\n").unwrap();
    assert!(has_lost_rows(&path, copy, &LogFormat::default()).unwrap());
    std::fs::write(other_path, "time,a\n2026-01-01 00:00,1\n").unwrap();
    assert!(!has_lost_rows(&path, copy, &LogFormat::default()).unwrap());
}

#[test]
fn row_that_is_cut_at_any_byte_changes_no_stored_value() {
    let stored = "time,a,b\n2026-01-01 00:00,1,2\n2026-01-01 01:00,3,4\n2026-01-01 02:00,501.5,601.5\n";
    for length in stored.find("2026-01-01 02").unwrap()..stored.len() {
        assert_eq!(merge_texts(stored.as_bytes(), format!("{}\n", &stored[..length]).as_bytes()), stored.as_bytes());
    }
}

#[test]
fn unchanged_reading_keeps_its_stored_unit() {
    let stored = "time,tag,value,unit\n2026-01-01 00:00,a,1.5,m3/h\n2026-01-01 01:00,a,2.5,\n";
    let received = stored.replace(",m3/h", ",").replace(",\n", ",l/min\n");
    // The rules of a command, of PostgreSQL and of OPC UA.
    for (may_be_cut, corrects_units) in [(true, None), (false, None), (false, Some(false))] {
        let rules = MergeRules { may_be_cut, corrects_units, ..MergeRules::default() };
        let merge = merge_rows(stored.as_bytes(), received.as_bytes(), rules);
        assert_eq!(merge.text, stored.replace(",\n", ",l/min\n").as_bytes());
        assert_eq!(merge.unit_question.is_some(), corrects_units.is_none());
    }
}

#[test]
fn rows_between_two_inch_marks_stay() {
    let format_row = |step| format!("{},{},{step}.5\n", format_time(step), if step % 9 == 1 { "2\" pipe" } else { "" });
    let format_rows =
        |steps: &[usize]| format!("time,note,a\n{}", String::from_iter(steps.iter().copied().map(format_row)));
    let stored = format_rows(&Vec::from_iter(0..12));
    assert_eq!(merge_texts(stored.as_bytes(), format_rows(&[0, 1, 2, 9, 10, 11]).as_bytes()), stored.as_bytes());
}
