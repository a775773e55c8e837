//! Rows from before a change of equipment, and rows in which a policy acted.

use pessimist_import::{PlantConfig, RECORDED_LOG_PREAMBLE, RowReader, import_log};
use pessimist_task::Segment;

use crate::support::*;

#[test]
fn rows_before_equipment_changed_are_not_trained_on() {
    let (_directory, paths) = write_files(&[create_indexed_csv((0..4).map(|step| 82_200 + 300 * step))]);
    let parse_plant =
        |date| toml::from_str::<PlantConfig>(&format!("equipment_changed = {date}\nformat.time_zone = 'Etc/GMT-1'"));
    for date in ["1970-01-02", "'1970-01-02'", "1970-01-02T00:00:00", "1970-01-01T23:00:00Z"] {
        let plant = parse_plant(date).unwrap();
        assert_eq!(toml::from_str(&toml::to_string(&plant).unwrap()).as_ref(), Ok(&plant));
        let (log, report) = import_log(&parse_task(), &paths, &plant).unwrap();
        assert_eq!((list_loads(&log), report.skipped_rows.before_equipment_change), (vec![2.0, 3.0], 2));
        let reader = RowReader::new(&parse_task(), &plant).unwrap();
        assert_eq!(reader.get_equipment_change_time().unwrap().as_second(), 82_800);
        assert_eq!(reader.read_files(&paths).unwrap().count_rows(), 4);
    }
    let error = import_log(&parse_task(), &paths, &parse_plant("1970-01-03").unwrap()).unwrap_err();
    assert!(error.to_string().contains("older than equipment_changed"), "{error}");
    assert!(parse_plant("'March'").unwrap_err().to_string().contains("expected a date"));
}

#[test]
fn a_recorded_log_says_in_which_rows_the_policy_acted() {
    let added_columns = [
        ["pessimist_status,pessimist_active", "ok,0", "ok,1", "limited,1", "baseline,0"],
        ["pessimist_advice_setpoint,pessimist_status", "77,ok", "81.46,ok", "79,limited", "78.5,baseline"],
    ];
    for cells in added_columns {
        let lines = CLEAN_CSV.lines().zip(cells).map(|(line, cells)| format!("\n{line},{cells}"));
        let recorded = RECORDED_LOG_PREAMBLE.to_string() + &lines.collect::<String>();
        let (log, _) = import_files(TASK, &[CLEAN_CSV, &recorded], "").unwrap();
        assert_eq!(log.is_policy_action, [false, true, true, false]);
        let mut joined = build_clean_log();
        joined.append_log(&log.copy_segments(&[Segment { start_row: 2, ..log.segments[0] }]));
        assert_eq!((0..6).filter(|&row| joined.has_policy_action(row)).collect::<Vec<_>>(), [4]);
    }
}
