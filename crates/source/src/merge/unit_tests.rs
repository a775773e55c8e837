//! A source changes a unit, under the rules of each kind of source and each `source.corrects_units`.

use super::*;

/// `@` stands for the time, which is an hour later in each of `rows`.
fn format_table(header: &str, rows: &[&str]) -> String {
    let format_row = |(row, hour): (&&str, usize)| row.replace('@', &format!("2026-01-01 {hour:02}:00")) + "\n";
    format!("{header}\n{}", String::from_iter(rows.iter().zip(0..).map(format_row)))
}

/// Returns the text, the earlier text, and whether the fetch asks. They are the same for a command and for PostgreSQL.
fn merge_texts(stored: &str, received: &str, corrects_units: Option<bool>) -> (String, String, bool) {
    let [first, second] = [true, false].map(|may_be_cut| {
        let rules = MergeRules { may_be_cut, corrects_units, ..MergeRules::default() };
        let merge = merge_rows(stored.as_bytes(), received.as_bytes(), rules);
        let [text, earlier_text] = [merge.text.into(), merge.earlier_text.unwrap_or_default()].map(String::from_utf8);
        (text.unwrap(), earlier_text.unwrap(), merge.unit_question.is_some())
    });
    assert_eq!(first, second);
    first
}

fn check_merge(header: &str, [stored, received, expected]: [&[&str]; 3], corrects_units: Option<bool>, asks: bool) {
    let [stored, received, expected] = [stored, received, expected].map(|rows| format_table(header, rows));
    assert_eq!(merge_texts(&stored, &received, corrects_units), (expected, String::new(), asks), "{corrects_units:?}");
}

const SETTINGS: [Option<bool>; 3] = [None, Some(false), Some(true)];
const LONG_HEADER: &str = "time,tag,value,unit";

#[test]
fn unchanged_reading_gets_another_unit_only_with_corrects_units() {
    let stored = ["@,a,1.5,l/s", "@,a,2.5,l/s"];
    let received = ["@,a,1.5,m3/h", "@,a,2.5,m3/h", "@,a,9.5,m3/h"];
    let kept = [stored[0], stored[1], received[2]];
    for header in [LONG_HEADER, "time,tag,value,UoM"] {
        check_merge(header, [&stored, &received, &kept], None, true);
        check_merge(header, [&stored, &received, &kept], Some(false), false);
        check_merge(header, [&stored, &received, &received], Some(true), false);
    }
}

#[test]
fn empty_or_respelled_unit_and_zero_readings_need_no_setting() {
    let stored = ["@,a,1.5,degC", "@,a,2.5,degC"];
    for corrects_units in SETTINGS {
        check_merge(LONG_HEADER, [&stored, &["@,a,1.5,", "@,a,2.5,"], &stored], corrects_units, false);
        check_merge(LONG_HEADER, [&["@,a,1.5,", "@,a,2.5,"], &stored, &stored], corrects_units, false);
    }
    let respelled = ["@,a,1.5,°C", "@,a,2.5,°C"];
    check_merge(LONG_HEADER, [&stored, &respelled, &respelled], None, false);
    let zeros = ["@,a,0,l/s", "@,a,0.0,l/s"];
    check_merge(LONG_HEADER, [&zeros, &["@,a,0,m3/h", "@,a,0.0,m3/h"], &zeros], None, false);
}

#[test]
fn value_that_the_response_lacks_keeps_its_stored_unit() {
    for corrects_units in SETTINGS {
        let (stored, received) = (["@,a,1.5,l/s", "@,a,2.5,l/s"], ["@,a,,m3/h", "@,a,9.0,m3/h"]);
        check_merge(LONG_HEADER, [&stored, &received, &[stored[0], received[1]]], corrects_units, false);
        let rows: [&[&str]; 3] = [&["@,1.5,2", "@,2.5,2"], &["@,,3", "@,2.5,2"], &["@,1.5,3", "@,2.5,2"]];
        check_merge("time,a,active_units", rows, corrects_units, false);
        // The restored number is not the one that the unit describes.
        let (stored, received) = (["@,1.5,l/s,7", "@,2.5,l/s,8"], ["@,5.4,m3/h,", "@,9.0,m3/h,8"]);
        check_merge("time,a,a_unit,b", [&stored, &received, &[stored[0], received[1]]], corrects_units, false);
    }
}

#[test]
fn header_relabels_stored_readings_only_with_corrects_units() {
    for headers in [["time,a [l/s],b", "time,a [m3/h],b"], ["time,a,b\n,l/s,kW", "time,a,b\n,m3/h,kW"]] {
        let stored = format_table(headers[0], &["@,1.5,7", "@,2.5,8"]);
        let received = format_table(headers[1], &["@,1.5,7", "@,2.5,8", "@,3.5,9"]);
        for corrects_units in [None, Some(false)] {
            assert_eq!(merge_texts(&stored, &received, corrects_units), (stored.clone(), String::new(), true));
        }
        assert_eq!(merge_texts(&stored, &received, Some(true)), (received, String::new(), false));
    }
}

#[test]
fn header_that_stops_stating_a_unit_keeps_the_stored_one() {
    let (header, rows) = ("time,a [l/s],\"b, c\"", ["@,1.5,7", "@,2.5,8", "@,3.5,9"]);
    let (stored, received) = (format_table(header, &rows[..2]), format_table("time,a,\"b, c\"", &rows));
    assert_eq!(merge_texts(&stored, &received, None), (format_table(header, &rows), String::new(), false));
}

#[test]
fn reading_of_a_converted_column_is_stored_once() {
    let stored = format_table("time,a [l/s],b,c", &["@,1.5,7,1", "@,2.5,8,2", "@,3.5,9,3"]);
    let received = format_table("time,a [m3/h],b", &["@,,6", "@,9.0,", "@,12.6,9"]);
    let text = format_table("time,a [m3/h],b,c", &["@,,6,1", "@,9.0,8,2", "@,12.6,9,3"]);
    let earlier_text = format_table("time,a [l/s],b,c", &["@,1.5,,1"]);
    assert_eq!(merge_texts(&stored, &received, None), (text, earlier_text, false));
}

#[test]
fn rows_get_corrections_after_an_unused_column_is_replaced() {
    for (value_name, name, cell) in [("value", "note", "ok"), ("value", "rank", "5"), ("wert", "note", "ok")] {
        let stored = format_table(&format!("time,tag,{value_name},priority"), &["@,a,1.5,1\n@,b,2.5,1"; 2]);
        let row = format!("@,a,1.5,{cell}\n@,b,7.5,{cell}");
        let received = format_table(&format!("time,tag,{value_name},{name}"), &[&row, &row]);
        let row = format!("@,a,1.5,{cell},1\n@,b,7.5,{cell},1");
        let text = format_table(&format!("time,tag,{value_name},{name},priority"), &[&row, &row]);
        assert_eq!(merge_texts(&stored, &received, None), (text, String::new(), false));
    }
}

#[test]
fn value_that_the_response_lacks_is_good_only_if_both_flags_are() {
    let format = toml::from_str("quality_column = 'Quality'\ngood_quality = ['good']").unwrap();
    for rows in [
        ["@,a,999,Bad", "@,a,,Good", "@,a,999,Bad"],
        ["@,a,999,Good", "@,a,,Bad", "@,a,999,Bad"],
        ["@,a,999,Good", "@,a,,Good", "@,a,999,Good"],
        ["@,a,999,Bad", "@,a,1.5,Good", "@,a,1.5,Good"],
    ] {
        let [stored, received, expected] =
            rows.map(|row| format_table("time,tag,value,quality", &[row, "@,a,2.5,Good"]));
        let rules = MergeRules { format: Some(&format), ..MergeRules::default() };
        assert_eq!(String::from_utf8_lossy(&merge_rows(stored.as_bytes(), received.as_bytes(), rules).text), expected);
    }
}

#[test]
fn unchanged_reading_keeps_its_unit_in_each_form_that_import_reads() {
    for (header, row) in [
        ("time,tag,value,unit", "@,a,VALUE,[UNIT]"),
        ("time,tag,value,symbol", "@,a,VALUE,UNIT"),
        ("time,tag,value,description", "@,a,VALUE,Flow (UNIT)"),
        ("time,tag,value,attributes", r#"@,a,VALUE,"{""unit"": ""UNIT""}""#),
        ("time,tag,value", "@,a,VALUE UNIT"),
    ] {
        let rows = [("1.5", "l/s"), ("2.5", "l/s"), ("1.5", "m3/h"), ("2.5", "m3/h"), ("5.4", "m3/h"), ("9.0", "m3/h")];
        let rows = rows.map(|(value, unit)| row.replace("VALUE", value).replace("UNIT", unit));
        let rows = rows.each_ref().map(String::as_str);
        let [stored, relabelled, converted] = [&rows[..2], &rows[2..4], &rows[4..]];
        check_merge(header, [stored, relabelled, stored], None, true);
        check_merge(header, [stored, relabelled, relabelled], Some(true), false);
        check_merge(header, [stored, converted, converted], None, false);
    }
}

#[test]
fn unit_in_a_legend_is_a_headers() {
    let format_text = |unit, rows: &[&str]| format_table(&format!("flow: {unit}\ntime,flow,level"), rows);
    let stored = format_text("l/s", &["@,1.5,7", "@,2.5,8"]);
    let relabelled = format_text("m3/h", &["@,1.5,7", "@,2.5,8", "@,9.5,9"]);
    assert_eq!(merge_texts(&stored, &relabelled, None), (stored.clone(), String::new(), true));
    assert_eq!(merge_texts(&stored, &relabelled, Some(true)), (relabelled, String::new(), false));
    let converted = format_text("m3/h", &["@,,7", "@,9.0,8", "@,9.5,9"]);
    assert_eq!(merge_texts(&stored, &converted, None), (converted, format_text("l/s", &["@,1.5,7"]), false));
}

#[test]
fn no_spelling_of_an_absent_value_replaces_a_reading() {
    let format = toml::from_str("missing_values = [-9999]").unwrap();
    let merge_cell = |stored_cell: &str, received_cell: &str| {
        let [stored, received] =
            [stored_cell, received_cell].map(|cell| format_table("time,a,b", &[&format!("@,{cell},1"), "@,2,3"]));
        let rules = MergeRules { format: Some(&format), ..MergeRules::default() };
        *merge_rows(stored.as_bytes(), received.as_bytes(), rules).text == *stored.as_bytes()
    };
    for reading in ["1.5", "true", "f", "ON", "51.2%", "1'500", "3 kW", "5 (substituted)"] {
        for null in ["", "#N/A", "-", "(null)", "<NA>", "No Data", "\\N", "-9999"] {
            assert!(merge_cell(reading, null), "{null} replaces {reading}");
        }
        assert!(!merge_cell(reading, "Bad") && !merge_cell(reading, "0"), "{reading} gets no correction");
    }
    assert!(!merge_cell("alarm", ""));
}

#[test]
fn table_in_another_syntax_keeps_only_the_rows_that_the_response_lacks() {
    let stored = format_table("time,a,b", &["@,1.5,7", "@,2.5,8", "@,3.5,9"]);
    for header in ["time;b;a", "Export;of;today\ntime;b;a", "time;b;a\ns;m;kW"] {
        let received = format_table(header, &["@;7;", "@;8;2,5", "@;9;4,5", "@;6;5,5"]);
        let earlier_text = format_table("time,a,b", &["@,1.5,7"]);
        assert_eq!(merge_texts(&stored, &received, None), (received, earlier_text, false));
    }
}
