//! CSV as historians and spreadsheets write it.

use pessimist_import::WarningKind;
use proptest::prelude::*;

use crate::support::*;

fn encode_utf_16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn use_decimal_commas() -> String {
    CLEAN_CSV.replace(',', ";").replace('.', ",")
}

#[test]
fn delimiters_line_ends_and_quotes() {
    for delimiter in [",", ";", "\t", "|", ", ", "\", \""] {
        for line_end in ["\n", "\r\n", "\r"] {
            let quote = if delimiter.contains('"') { "\"" } else { "" };
            let lines = CLEAN_CSV.lines().map(|line| format!("{quote}{}{quote}", line.replace(',', delimiter)));
            assert_clean(lines.collect::<Vec<_>>().join(line_end), "");
        }
    }
    assert_clean(CLEAN_CSV.replace('\n', ",\n"), "");
    assert_clean(CLEAN_CSV.replace('\n', ",\"two\nlines\"\n").replacen("\"two\nlines\"", "comment", 1), "");
}

#[test]
fn number_spellings_are_read() {
    assert_clean(use_decimal_commas(), "");
    for spelling in ["1.200,5", "1 200,5", "1\u{a0}200,5", "1'200,5", "1,2005E+03", "+1200,5", "1200,5 kW"] {
        assert_clean(use_decimal_commas().replace("1200,5", spelling), "");
    }
    assert_clean(CLEAN_CSV.replace("1200.5", "\"1,200.5\""), "");
    for spelling in ["\u{2212}1.5", "1.5-", "(1.5)", "-1.5°C"] {
        assert_clean(CLEAN_CSV.replace("-1.5", spelling), "");
    }
}

#[test]
fn ambiguous_numbers_are_refused_or_settled_by_the_file() {
    let ambiguous = format!("{HEADER}\n0,1,2,80,-1\n300,1,\"1,200\",80,-1\n");
    assert_refused(&ambiguous, "", &["log0.csv, line 3", "\"1,200\"", "decimal_mark"]);
    assert_eq!(list_loads(&import_file(&ambiguous, "decimal_mark = ','").unwrap().0), [2.0, 1.2]);
    assert_eq!(list_loads(&import_file(&ambiguous, "decimal_mark = '.'").unwrap().0), [2.0, 1200.0]);
    assert_refused(use_decimal_commas().replace("81,5", "81.5"), "", &["line 3", "setpoint", "another decimal mark"]);

    let points = format!("{HEADER}\n0,1,2,80,-1\n300,1,1.200,80,-1\n");
    assert_eq!(list_loads(&import_file(&points, "").unwrap().0), [2.0, 1.2]);
    assert_refused(points.replace(',', ";"), "", &["line 3", "\"1.200\"", "decimal_mark"]);

    // Only the last row, several batches later, shows that the point separates thousands.
    let lines: String = (0..5000).map(|step| format!("{};1;1.200;80;-1\n", 300 * step)).collect();
    let text = format!("{}\n{lines}1500000;1;2,5;80;-1\n", HEADER.replace(',', ";"));
    assert_eq!(list_loads(&import_file(text, "").unwrap().0)[4999..], [1200.0, 2.5]);
}

#[test]
fn encodings_are_read() {
    let text = CLEAN_CSV.replace("outdoor_temperature", "Außen °C");
    let columns = "columns.outdoor_temperature = 'Außen °C'";
    assert_clean(format!("\u{feff}{text}"), columns);
    assert_clean(encode_utf_16(&format!("\u{feff}{text}")), columns);
    assert_clean(encode_utf_16(&text), &format!("encoding = 'utf-16le'\n{columns}"));
    let latin_1: Vec<_> = text.chars().map(|character| character as u8).collect();
    assert_clean(&latin_1, &format!("encoding = 'latin1'\n{columns}"));
    assert_refused(&latin_1, columns, &["Außen °C", "format.encoding"]);
    assert_clean(&latin_1, &format!("encoding = 'latin-1'\n{columns}"));
    assert_clean(&text, &format!("encoding = 'utf_8_sig'\n{columns}"));
    let dos: Vec<_> =
        text.replace('ß', "\u{e1}").replace('°', "\u{f8}").chars().map(|character| character as u8).collect();
    assert_clean(dos, &format!("encoding = 'cp850'\n{columns}"));
}

#[test]
fn invalid_text_in_a_used_header_or_cell_is_refused() {
    let encode_latin_1 = |text: String| text.chars().map(|character| character as u8).collect::<Vec<_>>();
    let add_column = |name| CLEAN_CSV.replace('\n', ",Häll\n").replacen("Häll", name, 1);
    for text in
        [CLEAN_CSV.replace("setpoint", "setpoint [°F]"), CLEAN_CSV.replace("1200", "1\u{a0}200"), add_column("series")]
    {
        assert_refused(encode_latin_1(text), "", &["log0.csv, line", "format.encoding"]);
    }
    assert_clean(encode_latin_1(add_column("Straße")), "");
}

#[test]
fn header_spellings_are_matched() {
    assert_clean(CLEAN_CSV.to_uppercase(), "");
    assert_clean(CLEAN_CSV.replace(HEADER, "# Timestamp , Outdoor Temperature [°C],Load (kW),setpoint,reward"), "");
    assert_refused(CLEAN_CSV.replace("reward", "load"), "", &["line 1", "columns 3 and 5"]);
}

#[test]
fn rows_that_are_not_data() {
    assert_clean(format!("sep=,\nPlant 7 export\nFrom timestamp,2024-03-14\n\n,Sensors,,Control,\n{CLEAN_CSV}"), "");
    let text = transform_lines(|lines| {
        lines.insert(2, format!("\n   \n,,,,\n{HEADER}\n\0\u{1}junk"));
        lines.insert(0, "UTC,°C,kW,°C,EUR".into());
        lines.extend(["Total,0,4251.25,319,-3.75".into(), "2024-03-14T10:20:00Z,3,85".into()]);
    });
    let report = assert_clean(text, "");
    assert_eq!(report.skipped_rows.not_data, 5);
    assert!(find_warning(&report, WarningKind::SkippedRow).unwrap().contains("log0.csv, line"));
}

#[test]
fn header_after_the_line_limit_is_refused_with_the_limit() {
    for preamble_line in ["title\n", "\n"] {
        assert_clean(preamble_line.repeat(9999) + CLEAN_CSV, "");
        assert_refused(preamble_line.repeat(10_000) + CLEAN_CSV, "", &["first 10000 lines"]);
    }
    assert!(!import_file("title\n", "").unwrap_err().to_string().contains("first 10000 lines"));
}

#[test]
fn damaged_rows_are_skipped_with_their_line() {
    for line_end in ["\n", "\r\n", "\r"] {
        let text = format!("title\n\n{}", CLEAN_CSV.replace("-0.5\n", "-0.5\n\n\n").replace("0.75", "0,75"));
        assert_damaged(text.replace('\n', line_end), &[1200.5, 1300.25], &["log0.csv, line 8", "6 fields"]);
    }
    let later_loads = [900.0, 850.5];
    assert_damaged(CLEAN_CSV.replace("1300", "\"1300"), &later_loads, &["line 3", "quote"]);
    assert_damaged(CLEAN_CSV.replace("1300", &"\0".repeat(2 << 20)), &later_loads, &["line 3", "1 MiB"]);
    assert_damaged(CLEAN_CSV.replace("-0.25\n", "-0.25\n4471"), &later_loads, &["line 3", "not a timestamp"]);
    let quoted = CLEAN_CSV.replace("2024", "\"2024").replace('Z', "Z\"");
    assert_damaged(quoted.replace("5:00Z\",-2.5,1300.25,81.5,-0.5", ""), &later_loads, &["line 3", "quote"]);
}

#[test]
fn damage_to_most_rows_is_an_error() {
    assert_refused(CLEAN_CSV.replace("1300", &"\0".repeat(18 << 20)), "", &["line 3 is longer than 1 MiB"]);
    assert_refused(CLEAN_CSV.replace('.', ","), "", &["4 of 4 rows", "line 2", "line 5", "quote values"]);
    assert_refused(CLEAN_CSV.replace('T', "@"), "", &["4 of 4 rows", "format.timestamp_format"]);
}

#[test]
fn all_problems_are_reported_together() {
    let text = CLEAN_CSV.replace(HEADER, "timestamp,outdoor_temperature [°R],heat,setpoint [kW],cost");
    let expected_parts = ["is in \"°R\"", "is in \"kW\"", "\"load\" is missing", "\"reward\" is missing", "date_order"];
    assert_refused(text.replace("2024-03-14T", "03/04/2024 "), "", &expected_parts);
    assert_refused(CLEAN_CSV, "time_zone = 'x'\nencoding = 'y'\ncolumns.load.unit = 'z'", &["\"x\"", "\"y\"", "\"z\""]);
}

#[test]
fn tags_are_mapped_and_units_converted() {
    let text = "Zeit;TE101;QE7;SP1;Kosten\n\
                2024-03-14T10:00Z;29,3;1,2005;353,15;25\n2024-03-14T10:05Z;27,5;1,30025;354,65;50\n\
                2024-03-14T10:10Z;33,35;0,9;352,15;100\n2024-03-14T10:15Z;37,4;0,8505;351,65;200\n";
    let format = "[columns]\n\
                  timestamp = 'Zeit'\n\
                  outdoor_temperature = { tag = 'TE101', unit = '°F' }\n\
                  load = { tag = 'qe7', unit = 'MW' }\n\
                  setpoint = { tag = 'SP1', unit = 'K' }\n\
                  reward = { tag = 'Kosten', scale = -0.01 }";
    assert_clean(text, format);
    assert_refused(CLEAN_CSV, "columns.load.unit = 'bar'", &["format.columns.load", "cannot convert bar"]);
    assert_refused(CLEAN_CSV, "columns.laod = 'x'", &["\"laod\"", "\"load\""]);
}

#[test]
fn a_missing_column_names_its_setting() {
    assert_refused(CLEAN_CSV.replace("timestamp", "time"), "", &["format.columns.timestamp."]);
    assert_refused(CLEAN_CSV, "date_column = 'day'", &["format.date_column."]);
    assert_refused(format!("name;timestamp;value\n{}", list_long_lines().join("\n")), "", &["format.tag_column."]);
}

/// Returns the clean log as `(tag, time, value)` lines, ordered by time.
fn list_long_lines() -> Vec<String> {
    let lines = CLEAN_CSV.lines().skip(1).flat_map(|line| {
        let (timestamp, values) = line.split_once(',').unwrap();
        HEADER.split(',').skip(1).zip(values.split(',')).map(move |(tag, value)| format!("{tag};{timestamp};{value}"))
    });
    lines.collect()
}

#[test]
fn long_layout_is_read() {
    let mut lines = list_long_lines();
    assert_clean(format!("tag;timestamp;value\n{}", lines.join("\n")), "");
    lines.sort();
    lines.extend([lines[0].clone(), "pump;2024-03-14T10:00:00Z;1".into(), "$RT_COUNT$;17;".into()]);
    let text = format!("VarName;TimeString;VarValue\n{}", lines.join("\n"));
    let format = "tag_column = 'VarName'\nvalue_column = 'VarValue'\ncolumns.timestamp = 'TimeString'";
    let skipped = assert_clean(&text, format).skipped_rows;
    assert_eq!((skipped.other_tag, skipped.duplicate), (2, 1));
    assert_refused(text.replace("load", "heat"), format, &["\"load\" is missing", "\"heat\""]);
    // Tags that are scanned one after another differ by a fraction of a second.
    let skewed = text.lines().map(|line| line.replace('Z', if line.starts_with("load") { ".250Z" } else { "Z" }));
    assert_clean(skewed.collect::<Vec<_>>().join("\n"), format);
}

#[test]
fn bad_quality_invalidates_a_value() {
    let text = format!("tag;timestamp;value;quality\n{};Good", list_long_lines().join(";192\n"));
    let format = "quality_column = 'quality'\ngood_quality = ['good', 192]";
    assert_clean(&text, format);
    let (log, report) = import_file(text.replace("1200.5;192", "1200.5;0"), format).unwrap();
    assert_eq!((list_loads(&log), report.dropped_transitions.invalid_value), (vec![1300.25, 900.0, 850.5], 1));
}

#[test]
fn several_files_form_one_log() {
    let overlapping = [transform_lines(|lines| drop(lines.remove(0))), transform_lines(|lines| lines.truncate(2))];
    assert_eq!(import_files(TASK, &overlapping, "").unwrap().0, build_clean_log());

    let select_columns = |columns: &[usize]| {
        let select_cells = |line: &str| {
            columns.iter().map(|&column| line.split(',').nth(column).unwrap()).collect::<Vec<_>>().join(",")
        };
        CLEAN_CSV.lines().map(select_cells).collect::<Vec<_>>().join("\n")
    };
    let by_column = [select_columns(&[0, 1, 4]), select_columns(&[3, 2, 0])];
    assert_eq!(import_files(TASK, &by_column, "").unwrap().0, build_clean_log());

    let (log, _) = import_files(TASK, &[CLEAN_CSV, CLEAN_CSV], "series_from_file_name = true").unwrap();
    assert_eq!((log.count_transitions(), log.series_names), (6, vec!["log0".into(), "log1".into()]));
}

#[test]
fn series_spellings_are_unified() {
    let names = ["series", "Süd 1", "Su\u{308}d\u{a0}1", "Süd 1\0", ""];
    let lines: Vec<_> = names.iter().zip(CLEAN_CSV.lines()).map(|(name, line)| format!("{name},{line}")).collect();
    let (log, report) = import_file(lines.join("\n"), "").unwrap();
    assert_eq!((list_loads(&log), log.series_names), (vec![1200.5, 1300.25, 900.0], vec!["Süd 1".into()]));
    assert!(find_warning(&report, WarningKind::SkippedRow).unwrap().ends_with("its series is empty"));
}

#[test]
fn missing_columns_and_empty_files() {
    assert_refused(CLEAN_CSV.replace("load", "heat"), "", &["log0.csv", "\"load\" is missing", "\"heat\""]);
    assert_refused(CLEAN_CSV.replace("timestamp", "time"), "", &["line 1", "\"timestamp\" is missing", "\"time\""]);
    assert_refused("", "", &["log0.csv", "empty"]);
    assert_refused("\n\n", "", &["log0.csv", "empty"]);
    assert_refused(HEADER, "", &["log0.csv", "empty"]);
    assert_refused(b"\xd0\xcf\x11\xe0", "", &["save it as .xlsx or CSV"]);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn damaged_text_never_panics(
        edits in prop::collection::vec((0..CLEAN_CSV.len(), prop::sample::select(&b"09,;.\"\n-e:/ \xff"[..])), 1..6),
        format in prop::sample::select(&["", "hold_seconds = 900", "time_zone = 'Europe/Berlin'"][..]),
    ) {
        let mut bytes = CLEAN_CSV.as_bytes().to_vec();
        edits.into_iter().for_each(|(index, byte)| bytes[index] = byte);
        if let Ok((log, _)) = import_file(bytes, format) {
            prop_assert!([log.observations, log.actions, log.rewards].concat().iter().all(|value| value.is_finite()));
        }
    }
}

#[test]
fn header_search_stops_after_one_mebibyte() {
    assert_refused("a,".repeat(1 << 20), "", &["1 MiB is a header"]);
    let title_line = "a".repeat(300 << 10) + "\n";
    assert_clean(title_line.repeat(3) + CLEAN_CSV, "");
    assert_refused(title_line.repeat(4) + CLEAN_CSV, "", &["\"timestamp\" is missing"]);
}

#[test]
fn full_width_digits_give_the_same_values() {
    let text = CLEAN_CSV.replace("1200.5", "１２００．５").replace("-2.5", "－２．５").replace("81.5", "８1.５");
    assert_eq!(text.chars().filter(|character| !character.is_ascii()).count(), 12);
    assert_clean(text, "");
}
