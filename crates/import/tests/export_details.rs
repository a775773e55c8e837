//! Details of a legend or a JSON cell, the files of a typed source, and the rows of a file.

use std::io::Write;
use std::path::Path;

use flate2::write::GzEncoder;
use pessimist_import::{FETCH_DIRECTORY, PlantConfig, TYPED_SOURCE_EXTENSION, count_file_rows, import_log};
use pessimist_task::Task;

const TASK: &str = "name = 'test'\nstep_seconds = 300\ndiscount = 0.99
observations = [{ name = 'load', min = 0, max = 5000, unit = 'kW' }]
actions = [{ name = 'setpoint', min = 50, max = 120, unit = 'degC' }]";

/// Returns one hour of `row`, in which `TIME` stands for the time and `INDEX` for the row's index.
fn create_table(header: &str, row: &str, hour: usize) -> String {
    let format_row = |index: usize| {
        let time = format!("2024-02-01T{hour:02}:{:02}:00Z", 5 * index);
        row.replace("TIME", &time).replace("INDEX", &index.to_string()) + "\n"
    };
    format!("{header}\n{}", String::from_iter((0..12).map(format_row)))
}

/// Returns the distinct loads, or the error.
fn import_directory(directory: &Path, format: &str) -> Result<Vec<f32>, String> {
    let plant = PlantConfig { format: toml::from_str(format).unwrap(), ..PlantConfig::default() };
    let result = import_log(&Task::parse_toml(TASK).unwrap(), &[directory], &plant);
    let (log, _) = result.map_err(|error| error.to_string())?;
    let mut loads = Vec::from_iter((0..log.count_rows()).map(|row| log.get_observation(row)[0]));
    loads.dedup();
    Ok(loads)
}

/// Adds the setpoint and the reward of two hours.
fn import_loads(texts: &[String], format: &str) -> Result<Vec<f32>, String> {
    let directory = tempfile::tempdir().unwrap();
    let others = [0, 1].map(|hour| create_table("timestamp,setpoint,reward", "TIME,80.INDEX,-1.INDEX", hour));
    std::fs::write(directory.path().join("others.csv"), others.concat()).unwrap();
    for (index, text) in texts.iter().enumerate() {
        std::fs::write(directory.path().join(format!("trend_2024-02-0{}.csv", index + 1)), text).unwrap();
    }
    import_directory(directory.path(), format)
}

fn create_trends(point: &str) -> [String; 2] {
    [(0, "TIME,900"), (1, "TIME,70")].map(|(hour, row)| {
        let point = point.replace('#', &(hour + 1).to_string());
        create_table(&format!("Point name:,\"{point}\"\nTimestamp,Value"), row, hour)
    })
}

#[test]
fn points_that_differ_after_a_parenthesis_or_a_comma_are_never_merged() {
    for point in [
        "Load (boiler #)",
        "Load, boiler #",
        "Load; AI-#",
        "Load (#)",
        "Load (boiler #) (12 samples)",
        "Load (kW), boiler #",
        "Load (kW) (boiler #)",
        "Load (AI-# Present Value)",
        "Load (1.1.1#)",
        "Load (meter # reading)",
        "Load, 2024-02-01, boiler #",
    ] {
        let files = create_trends(point);
        for format in ["", "columns.load = 'trend'"] {
            assert_ne!(import_loads(&files, format), Ok(vec![900.0, 70.0]), "{point} {format}");
        }
        let tag = point.replace('#', "1").replace(" (12 samples)", "");
        assert_eq!(
            import_loads(&files, &format!("columns.load = {{ tag = '{tag}', scale = 1 }}")),
            Ok(vec![900.0]),
            "{point}"
        );
    }
}

#[test]
fn period_or_sample_count_after_a_tag_is_no_part_of_it() {
    for details in [
        " (28# samples)",
        ", from 2024-02-0# to 2024-02-09",
        "; 0#.02.2024",
        " (n=#)",
        " (kW)",
        ", 0#:00",
        " (1,44# samples)",
        " (# Feb 2024)",
        " (Feb #, 2024)",
        ", February 202#",
        " (2024020#)",
        " (week #)",
        " (from 2024-02-0# to 2024-02-09)",
        " (2024-02-0#_0000)",
        " (exported 28# samples)",
        " (5 min average)",
        ", Heat load",
        ", Heat load (kW), 2024-02-0#T00:00:00Z",
    ] {
        for format in ["columns.load = 'B1.LOAD'", "columns.load = 'trend'"] {
            let loads = import_loads(&create_trends(&format!("B1.LOAD{details}")), format);
            assert_eq!(loads, Ok(vec![900.0, 70.0]), "{details} {format}");
        }
    }
}

#[test]
fn nested_json_unit_is_applied_if_it_is_an_attribute_and_otherwise_questioned() {
    let import_cell = |cell: &str| {
        let row = format!("TIME,load,2,\"{}\"", cell.replace('\'', "\"\""));
        import_loads(&[create_table("timestamp,tag,value,event_data", &row, 0)], "")
    };
    for cell in [
        "{'attributes': {'unit_of_measurement': 'MW'}}",
        "{'standby': {'unit': 'W'}, 'new_state': {'attributes': {'unit': 'MW'}}}",
        "{'attributes': {'unit': 'W'}, 'unit': 'MW'}",
        "{'range': '[0, 5)', 'modes': ['a'], 'unit': 'MW'}",
    ] {
        assert_eq!(import_cell(cell), Ok(vec![2000.0]), "{cell}");
    }
    let states = "{'old_state': {'attributes': {'unit': 'W'}}, 'new_state': {'attributes': {'unit': 'kW'}}}";
    assert_eq!(import_cell(states), Ok(vec![2.0]));
    for cell in [
        "{'standby': {'value': 40, 'unit': 'W'}}",
        "{'standby': {'value': 40, 'meta': {'unit': 'W'}}}",
        "{'properties': [{'name': 'standby', 'value': 40, 'unit': 'W'}]}",
    ] {
        assert!(import_cell(cell).unwrap_err().contains("unit"), "{cell}");
    }
    assert_eq!(import_cell("{'room': {'value': 20, 'unit': 'degC'}}"), Ok(vec![2.0]));
}

#[test]
fn typed_source_needs_only_those_settings_of_the_exports_that_fit_its_rows() {
    let long_rows = "TIME,load,900.5\nTIME,setpoint,80.INDEX\nTIME,reward,-1.INDEX";
    let named_rows = "TIME,load,\"900,5\",1\nTIME,load,7,0\nTIME,setpoint,\"80,INDEX\",1\nTIME,reward,-INDEX,1";
    let format = "encoding = 'utf-16le'\ndecimal_mark = ','\ntag_column = 'Name'\nvalue_column = 'Wert'
        date_column = 'Datum'\nquality_column = 'status'\ngood_quality = [1]\ntimestamp_format = '%d.%m.%Y %H:%M'";
    for (header, rows) in [
        ("timestamp,tag,value", long_rows),
        ("timestamp,load,setpoint,reward", "TIME,900.5,80.INDEX,-1.INDEX"),
        ("timestamp,name,wert,status", named_rows),
    ] {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join(FETCH_DIRECTORY).join("source");
        std::fs::create_dir_all(&directory).unwrap();
        std::fs::write(directory.join("2024-02-01_2024-02-02.csv"), create_table(header, rows, 0)).unwrap();
        assert!(import_directory(&directory, format).is_err(), "a command prints the syntax of the exports");
        std::fs::write(directory.with_extension(TYPED_SOURCE_EXTENSION), "wert").unwrap();
        assert_eq!(import_directory(&directory, format), Ok(vec![900.5]), "{header}");
    }
}

fn import_typed_rows(header: &str, row: &str, text_names: &str, format: &str) -> Result<Vec<f32>, String> {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join(FETCH_DIRECTORY).join("source");
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join("2024-02-01_2024-02-02.csv"), create_table(header, row, 0)).unwrap();
    std::fs::write(directory.with_extension(TYPED_SOURCE_EXTENSION), text_names).unwrap();
    import_directory(&directory, format)
}

#[test]
fn decimal_comma_applies_to_the_text_columns_of_a_typed_source() {
    for (cell, text_names, expected) in
        [("4.104", "load", 4104.0), ("4.104", "", 4.104), ("4.104", "setpoint", 4.104), ("410.4", "load", 410.4)]
    {
        let row = format!("TIME,{cell},80,-INDEX");
        let loads = import_typed_rows("timestamp,load,setpoint,reward", &row, text_names, "decimal_mark = ','");
        assert_eq!(loads, Ok(vec![expected]), "{cell} {text_names}");
    }
}

#[test]
fn typed_source_without_the_quality_column_is_refused_if_another_column_may_hold_the_quality() {
    let format = "quality_column = 'Status'\ngood_quality = ['Good']";
    let result = import_typed_rows("timestamp,load,setpoint,reward,flag", "TIME,900,80,-INDEX,Bad", "", format);
    let error = result.unwrap_err();
    assert!(error.contains("format.quality_column") && error.contains("flag"), "{error}");
}

#[test]
fn row_count_depends_on_neither_compression_nor_line_ends() {
    let (file, text) = (tempfile::NamedTempFile::new().unwrap(), create_table("timestamp,load", "TIME,1", 0));
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(text.as_bytes()).unwrap();
    let texts = ["\n", "\r\n", "\r"].map(|line_end| text.replace('\n', line_end).into_bytes());
    for bytes in texts.into_iter().chain([encoder.finish().unwrap()]) {
        std::fs::write(file.path(), bytes).unwrap();
        assert_eq!(count_file_rows(file.path()), 12);
    }
}
