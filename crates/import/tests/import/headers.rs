//! Headers and tags that change within a log, and tags with their own time columns.

use pessimist_import::{RECORDED_LOG_PREAMBLE, WarningKind};

use crate::support::*;

/// Returns the header and the given rows of the clean log, with the given columns.
pub fn select_cells(rows: std::ops::Range<usize>, columns: &[usize]) -> String {
    let lines: Vec<Vec<_>> = CLEAN_CSV.lines().map(|line| line.split(',').collect()).collect();
    let format_line =
        |line: usize| columns.iter().map(|&column| lines[line][column]).collect::<Vec<_>>().join(",") + "\n";
    [0].into_iter().chain(rows.map(|row| row + 1)).map(format_line).collect()
}

const ALL_COLUMNS: [usize; 5] = [0, 1, 2, 3, 4];

#[test]
fn a_later_header_maps_the_columns_again() {
    let first = select_cells(0..2, &ALL_COLUMNS);
    assert_clean(first.clone() + &select_cells(2..4, &[0, 1, 3, 2, 4]), "");
    assert_clean(first.clone() + "Export 2\n\u{feff}" + &select_cells(2..4, &[4, 3, 2, 1, 0]).replace(',', ";"), "");
    let renamed = first + &select_cells(1..4, &[0, 1, 3, 2, 4]).replace("timestamp", "time");
    assert_refused(&renamed, "", &["the header on line 4"]);
    assert_clean(&renamed, "columns.timestamp = ['timestamp', 'time']");
}

#[test]
fn a_renamed_tag_is_reported_and_can_be_listed() {
    let files = [select_cells(0..2, &ALL_COLUMNS), select_cells(2..4, &ALL_COLUMNS).replace("load", "QE7")];
    let (_, report) = import_files(TASK, &files, "").unwrap();
    let warning = report.warnings.iter().find(|warning| warning.column.as_deref() == Some("load")).unwrap();
    assert!(warning.kind == WarningKind::AbsentColumn && warning.message.contains("log1.csv"), "{warning:?}");
    for format in ["columns.load = ['load', 'QE7']", "columns.load.tag = ['load', 'QE7']"] {
        assert_eq!(import_files(TASK, &files, format).unwrap().0, build_clean_log());
        assert_clean(files.concat(), format);
    }
    let (log, _) = import_files(TASK, &files, "columns.load = ['load', { tag = 'QE7', unit = 'W' }]").unwrap();
    assert_eq!(list_loads(&log), [1200.5, 1300.25, 0.9, 0.8505]);
    let overlapping = format!("{HEADER},QE7\n0,1,10,80,-1,\n300,1,20,80,-1,21\n600,1,,80,-1,31\n");
    assert_eq!(list_loads(&import_file(overlapping, "columns.load = ['load', 'QE7']").unwrap().0), [10.0, 21.0, 31.0]);
}

#[test]
fn each_tag_may_have_its_own_time_and_quality_column() {
    assert_clean(select_cells(0..4, &[0, 1, 0, 2, 0, 3, 0, 4]), "");
    assert_clean(select_cells(0..4, &[1, 0, 2, 0, 3, 0, 4, 0]), "");
    let names = HEADER.split(',').skip(1);
    let header: Vec<_> = names.map(|tag| format!("{tag} Time,{tag} ValueY,quality")).collect();
    let rows =
        "0,1,ok,300,20,ok,300,80,ok,300,-1,ok\n300,2,ok,600,30,ok,600,80,ok,600,-1,ok\n600,3,ok,900,40,bad\n900,4,ok\n";
    let (log, _) =
        import_file(format!("{}\n{rows}", header.join(",")), "quality_column = 'quality'\ngood_quality = ['ok']")
            .unwrap();
    assert_eq!(log.observations, [2.0, 20.0, 3.0, 30.0]);
}

#[test]
fn a_recorded_log_has_its_own_syntax_and_wins_over_an_export() {
    let export = "Tid;tag;value;q\n1403241000;load;1200,5;1\n1403241000;outdoor_temperature;-1,5;1\n\
                  1403241000;setpoint;80;1\n1403241000;reward;-0,25;1\n1403241005;load;7;1\n";
    let recorded = format!("{RECORDED_LOG_PREAMBLE}\n{}", select_cells(1..4, &ALL_COLUMNS).replace("timestamp", "Tid"));
    let format = "encoding = 'utf-16le'\ndecimal_mark = ','\ntimestamp_format = '%d%m%y%H%M'\n\
                  quality_column = 'q'\ngood_quality = [1]\ncolumns.timestamp = 'Tid'\ntime_zone = 'UTC'";
    let mut files = [export.encode_utf16().flat_map(u16::to_le_bytes).collect(), recorded.into_bytes()];
    assert_eq!(import_files(TASK, &files, format).unwrap().0, build_clean_log());
    files.reverse();
    assert_eq!(import_files(TASK, &files, format).unwrap().0, build_clean_log());
}

#[test]
fn a_name_over_several_statistics_is_refused_unless_its_column_is_no_extreme() {
    let create_csv = |labels: &str| {
        let text = transform_lines(|lines| lines.iter_mut().for_each(|line| line.push_str(",0,0")));
        text.replace("reward\n", &format!("reward,,\n,,,,{labels}\n"))
    };
    assert_refused(create_csv("Min,Avg,Max"), "", &["in line 2, \"reward\" spans several statistics"]);
    for labels in ["Min [h],Avg [h],Max [h]", "Min value,Avg value,Max value", "Min.,Mittel,Max."] {
        assert_refused(create_csv(labels), "", &["in line 2, \"reward\" spans several statistics"]);
    }
    assert_clean(create_csv("Avg,Min,Max"), "");
    let text = CLEAN_CSV.replace(",-0.25", ",0,-0.25,0").replace(",-0.5", ",0,-0.5,0");
    let text = text.replace(",-1\n", ",0,-1,0\n").replace(",-2\n", ",0,-2,0\n");
    assert_clean(text.replace("reward\n", ",reward,\n,,,,Min,Avg,Max\n"), "");
}

#[test]
fn the_unit_min_before_an_unnamed_column_is_no_minimum() {
    for labels in ["min,Status", "min,min"] {
        let text = transform_lines(|lines| lines.iter_mut().for_each(|line| line.push_str(",0")));
        assert_clean(
            text.replace("reward,0\n", "reward\n").replace("reward\n", &format!("reward,\n,,,,{labels}\n")),
            "",
        );
    }
}
