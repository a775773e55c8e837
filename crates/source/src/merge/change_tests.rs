//! Changes of a source's header and flags, beside late rows, corrections and retention.

use std::collections::BTreeMap;

use pessimist_import::{normalize_name, split_column_unit};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const TAG_COUNT: usize = 3;

/// Each value in kW by its step and tag, with the number of its corrections.
type Readings = BTreeMap<(usize, usize), (u32, usize)>;

#[derive(Default)]
struct Layout {
    is_long: bool,
    is_upper_case: bool,
    has_long_names: bool,
    has_row_ids: bool,
    /// An index into the units none, kW and W.
    unit_index: usize,
    /// The step whose first row is printed twice, with another flag.
    resent_step: Option<usize>,
}

fn format_time(step: usize) -> String {
    format!("2026-01-01 {:02}:{:02}:00", step / 12, 5 * (step % 12))
}

fn format_table(readings: &Readings, layout: &Layout) -> String {
    let format_name = |name: &str| if layout.is_upper_case { name.to_uppercase() } else { name.into() };
    let (unit, factor) = [("", 1), (" [kW]", 1), (" [W]", 1000)][layout.unit_index];
    let mut lines = Vec::new();
    if layout.is_long {
        let names = ["time", if layout.has_long_names { "tagname" } else { "tag" }, "flag", "id", "value"];
        lines.push(names.map(format_name).join(",") + unit);
        for (&(step, tag), &(value, count)) in readings {
            let resent_flag = (layout.resent_step == Some(step) && tag == 0).then_some("resent");
            for flag in [["raw", "edited"][count.min(1)]].into_iter().chain(resent_flag) {
                let id = if layout.has_row_ids { format!("x{step}x{tag}x{count}{flag}") } else { "x".into() };
                lines.push(format!("{},{tag},{flag},{id},{}", format_time(step), value * factor));
            }
        }
    } else {
        let prefix = if layout.has_long_names { "boiler" } else { "load" };
        let names = (0..TAG_COUNT).map(|tag| format!(",{}{unit}", format_name(&format!("{prefix}_{tag}"))));
        lines.push(format_name("time") + &String::from_iter(names));
        for row in Vec::from_iter(readings).chunks(TAG_COUNT) {
            let cells = row.iter().map(|(_, (value, _))| format!(",{}", value * factor));
            lines.push(format_time(row[0].0.0) + &String::from_iter(cells));
        }
    }
    lines.join("\n") + "\n"
}

/// Returns each value in kW by its time and tag. Like import, it reads one column for each tag, and refuses a conflict.
fn read_values(files: &[String]) -> BTreeMap<(String, String), u32> {
    let mut values = BTreeMap::new();
    for text in files {
        let mut rows = text.lines().map(|line| Vec::from_iter(line.split(',')));
        let header = Vec::from_iter(rows.next().unwrap().into_iter().map(split_column_unit));
        let is_long = normalize_name(header[1].0).starts_with("tag");
        assert_eq!(header.len(), if is_long { 5 } else { 1 + TAG_COUNT }, "the source never printed {header:?}");
        for row in rows {
            for column in if is_long { 4..5 } else { 1..header.len() } {
                let (name, unit) = header[column];
                let tag = if is_long { row[1] } else { &name[name.len() - 1..] };
                let value = row[column].parse::<u32>().unwrap() / if unit == Some("W") { 1000 } else { 1 };
                let earlier = values.insert((row[0].into(), tag.into()), value);
                assert!(earlier.is_none_or(|earlier| earlier == value), "{row:?} conflicts with {earlier:?}");
            }
        }
    }
    values
}

#[test]
fn files_have_the_last_value_of_each_time_and_tag_under_any_change_of_the_header() {
    for seed in 0..300 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let mut layout = Layout { is_long: seed % 3 > 0, has_row_ids: seed % 3 == 2, ..Layout::default() };
        let (mut source, mut expected, mut files) = (Readings::new(), Readings::new(), Vec::<String>::new());
        for fetch_index in 0..8 {
            let end_step = 40 + 10 * fetch_index;
            for key in (0..end_step).flat_map(|step| (0..TAG_COUNT).map(move |tag| (step, tag))) {
                if !expected.contains_key(&key) {
                    source.insert(key, (generator.random_range(1..1000), 0));
                }
            }
            match generator.random_range(0..6) {
                0 => layout.is_upper_case ^= true,
                1 => layout.has_long_names ^= true,
                2 => layout.unit_index = generator.random_range(0..3),
                3 => layout.resent_step = Some(end_step - 1),
                _ => {}
            }
            if generator.random_bool(0.4) {
                source.retain(|key, _| key.0 + 35 >= end_step);
            }
            let key = (generator.random_range(end_step - 30..end_step), generator.random_range(0..TAG_COUNT));
            if layout.resent_step.is_none() || key.1 > 0 {
                source.entry(key).and_modify(|(value, count)| (*value, *count) = (*value + 1, *count + 1));
            }
            expected.extend(&source);
            let (stored, received) = (files.pop().unwrap_or_default(), format_table(&source, &layout));
            let merge = merge_rows(stored.as_bytes(), received.as_bytes(), MergeRules::default());
            let texts = merge.earlier_text.into_iter().chain([merge.text.into()]);
            files.extend(texts.map(|text| String::from_utf8(text).unwrap()));
            let expected = read_values(&[format_table(&expected, &Layout::default())]);
            assert!(read_values(&files) == expected, "seed {seed}, fetch {fetch_index}");
        }
    }
}

fn merge_texts(stored: &str, received: &str) -> String {
    let merge = merge_rows(stored.as_bytes(), received.as_bytes(), MergeRules::default());
    assert!(merge.earlier_text.is_none(), "the columns are incompatible");
    String::from_utf8(merge.text.into()).unwrap()
}

#[test]
fn flag_that_differs_in_the_repeated_hour_is_no_label() {
    let format_row =
        |(index, step)| format!("{},{},{index}.5\n", format_time(step), if index == 40 { "edited" } else { "raw" });
    let stored = format!("time,flag,a\n{}", String::from_iter((0..36).chain(24..288).enumerate().map(format_row)));
    let received = stored.replace(",raw,100.5", ",edited,7.5");
    assert_eq!(merge_texts(&stored, &received), received);
}

#[test]
fn deleted_row_of_a_rare_tag_stays_beside_a_late_row_of_its_time() {
    let rows = String::from_iter((2..100).map(|step| format!("{},a,{step}.5\n", format_time(step))));
    let start = format!("time,tag,value\n{rows}{},b,1.5\n", format_time(99));
    let [deleted_row, late_row] =
        [("b", 2.5), ("a", 3.5)].map(|(tag, value)| format!("{},{tag},{value}\n", format_time(100)));
    let text = merge_texts(&format!("{start}{deleted_row}"), &format!("{start}{late_row}"));
    assert_eq!(text, format!("{start}{deleted_row}{late_row}"));
}

#[test]
fn another_sensor_with_a_similar_name_or_the_same_constant_gets_its_own_column() {
    for (old, new, cells) in
        [("TT-1-11", "TT-11-1", [5, 6]), ("Load (boiler 1)", "Load (boiler 2)", [5, 6]), ("a", "b", [0, 0])]
    {
        let format_text = |name, [first, second]: [i32; 2]| {
            format!("time,{name},c\n2026-01-01 00:00,{first},1\n2026-01-01 01:00,{second},1\n")
        };
        let (stored, received) = (format_text(old, cells.map(|cell| 2 * cell)), format_text(new, cells));
        assert!(merge_texts(&stored, &received).starts_with(&format!("time,{new},c,{old}\n")));
    }
}

#[test]
fn rows_stay_under_their_header_if_the_response_lacks_their_label_or_value_column() {
    let stored = "time,tag,value\n2026-01-01 00:00,a,1.5\n2026-01-01 00:00,b,2.5\n";
    for name in ["tag", "value"] {
        let received = stored.replace(name, "other").replace(" 00:", " 01:");
        let merge = merge_rows(stored.as_bytes(), received.as_bytes(), MergeRules::default());
        assert_eq!((&merge.earlier_text.unwrap()[..], &merge.text[..]), (stored.as_bytes(), received.as_bytes()));
    }
}

#[test]
fn shortened_last_value_applies_once_a_second_response_confirms_it() {
    let stored = "time,a,b\n2026-01-01 00:00,1,2\n2026-01-01 01:00,3,400\n2026-01-01 02:00,5,900\n";
    let (received, rules) = (stored.replace("900", "90"), MergeRules { may_be_cut: true, ..MergeRules::default() });
    assert_eq!(merge_texts(stored, &received), received);
    let merge = merge_rows(stored.as_bytes(), received.as_bytes(), rules);
    assert_eq!(merge.text, stored.as_bytes());
    let confirming_rules = MergeRules { confirmed_line: merge.unconfirmed_line.unwrap(), ..rules };
    assert_eq!(merge_rows(stored.as_bytes(), received.as_bytes(), confirming_rules).text, received.as_bytes());
    // A line that lacks a cell, or the rows after it, is cut however often it arrives.
    for end in [",900", "0\n2026-01-01 02"] {
        let received = format!("{}\n", &stored[..stored.find(end).unwrap()]);
        let merge = merge_rows(stored.as_bytes(), received.as_bytes(), rules);
        assert_eq!((&merge.text[..], merge.unconfirmed_line), (stored.as_bytes(), None));
    }
}

#[test]
fn new_row_with_the_update_time_of_an_expired_one_does_not_replace_it() {
    let format_row =
        |step: usize, updated_step: usize| format!("{},{step}.5,{}\n", format_time(step), format_time(updated_step));
    let stored_rows = String::from_iter((0..30).map(|step| format_row(step, step + 41)));
    let new_rows = String::from_iter((40..70).map(|step| format_row(step, step + 1)));
    let [stored, received] = [&stored_rows, &new_rows].map(|rows| format!("time,value,updated\n{rows}"));
    assert_eq!(merge_texts(&stored, &received), stored + &new_rows);
}
