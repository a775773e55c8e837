//! Units that files state.

use pessimist_import::import_log;

use crate::rows::{create_reader, read_rows};
use crate::support::*;

/// Returns the clean log with its load in MW under `header`, and `suffix` after each load.
fn create_megawatt_log(header: &str, suffix: &str) -> String {
    let convert_row = |text: String, row: &[f32; 4]| {
        text.replace(&format!(",{},", row[1]), &format!(",{}{suffix},", f64::from(row[1]) / 1e3))
    };
    ROWS.iter().fold(CLEAN_CSV.replace("load", header), convert_row)
}

#[test]
fn a_stated_unit_is_converted_whatever_the_site_declares() {
    let headers = [
        "load [MW]",
        "load (mw)",
        "load_MW",
        "load / MW",
        "load in MW",
        "LOAD MW",
        "load [MW] (avg)",
        "\"load\n[MW]\"",
    ];
    let mut texts = headers.map(|header| create_megawatt_log(header, "")).to_vec();
    let plain = create_megawatt_log("load", "");
    texts.extend([
        plain.replacen('\n', "\n,°C,MW,deg C,EUR\n", 1),
        plain.replacen('\n', "\n[UTC],[°C],[MW],[°C],[-]\n", 1),
        format!(",°C,MW,°C,\n{plain}"),
        create_megawatt_log("load", " MW"),
        create_megawatt_log("load,load_unit", ",MW"),
    ]);
    for text in texts {
        assert_clean(&text, "");
        assert_clean(&text, "columns.load.unit = 'MW'");
        assert_clean(&text, "columns.load.unit = 'kW'");
    }
}

#[test]
fn a_unit_in_a_mapped_tag_is_not_ignored() {
    for tag in ["Network demand in MW", "QE7_MW"] {
        assert_clean(create_megawatt_log(tag, ""), &format!("columns.load = '{tag}'"));
    }
    assert_refused(create_megawatt_log("QE7 MW avg", ""), "columns.load = 'QE7 MW avg'", &["load is in MW if"]);
    let text = CLEAN_CSV.replace("setpoint", "Boiler_F");
    assert_refused(&text, "columns.setpoint = 'Boiler_F'", &["setpoint is in F"]);
    assert_clean(&text, "columns.setpoint = { tag = 'Boiler_F', unit = 'degC' }");
    assert_clean(CLEAN_CSV.replace("load", "Line_F"), "columns.load = 'Line_F'");
}

#[test]
fn unknown_and_contradictory_units_are_refused() {
    for (header, unit) in [("load (hp)", "hp"), ("load [kWh]", "kWh"), ("load [mW]", "mW")] {
        assert_refused(CLEAN_CSV.replace("load", header), "", &[unit, "format.columns.load.scale"]);
        assert_clean(CLEAN_CSV.replace("load", header), "columns.load.scale = 1");
    }
    assert_refused(CLEAN_CSV.replacen('\n', "\n,°C,hp,°C,\n", 1), "", &["\"hp\""]);
    assert_refused(
        CLEAN_CSV.replace("load", "load [MW]").replacen('\n', "\n,°C,kW,°C,\n", 1),
        "columns.load.unit = 'kW'",
        &["by its name"],
    );
    let currencies = ["reward [EUR]", "reward [DKK]"].map(|header| CLEAN_CSV.replace("reward", header));
    assert!(import_files(TASK, &currencies, "").unwrap_err().to_string().contains("\"DKK\" here, but in \"EUR\""));
}

#[test]
fn units_may_change_between_files_and_rows() {
    let files = [CLEAN_CSV.into(), create_megawatt_log("load [MW]", "").replace("14T", "15T")];
    let (log, _) = import_files(TASK, &files, "").unwrap();
    assert_eq!(list_loads(&log), ROWS.map(|row| row[1]).repeat(2));
    assert_eq!(import_file(files.concat(), "columns.load.unit = 'kW'").unwrap().0, log);

    let long = "timestamp,tag,value,UOM\n0,load,2,MW\n300,load,900,kW\n0,setpoint,80,°C\n0,reward,-1,\n\
                0,outdoor_temperature [°F],50,\n300,outdoor_temperature,7,\n";
    let (log, _) = import_file(long, "").unwrap();
    assert_eq!(log.observations, [10.0, 2000.0, 7.0, 900.0]);
}

#[test]
fn a_unit_is_required_for_values_and_limits_that_could_be_in_either() {
    let stated = create_megawatt_log("load [MW]", "");
    let error = import_files(TASK, &[&stated, &create_megawatt_log("load", "").replace("14T", "15T")], "").unwrap_err();
    assert!(error.to_string().contains("values that state none is ambiguous"), "{error}");

    let (_directory, paths) =
        write_files(&["timestamp,outdoor_temperature,load,setpoint [℉],reward\n0,1,1,212,0\n300,1,1,212,0"]);
    let import_config = |config: &str| import_log(&parse_task(), &paths, &toml::from_str(config).unwrap());
    assert_eq!(import_config("").unwrap().0.actions, [100.0; 2]);
    assert!(import_config("limits.setpoint.max = 212").unwrap_err().to_string().contains("its [limits] is ambiguous"));
    assert!(create_reader(TASK, "").read_files(&paths).err().unwrap().to_string().contains("the advice for it"));
}

#[test]
fn live_values_without_a_unit_are_refused_if_the_log_is_converted() {
    let (_directory, paths) = write_files(&[create_megawatt_log("load", " MW")]);
    let config = format!("logs = {paths:?}\n");
    let reader = create_reader(TASK, &config);
    assert_eq!(read_rows(&reader, &create_megawatt_log("load [MW]", ""))[0].observation[1], ROWS[0][1]);
    let cause = reader.follow_stream(CLEAN_CSV.as_bytes()).unwrap().next().unwrap().unwrap_err();
    assert!(cause.contains("format.columns.load.unit"), "{cause}");
    assert!(reader.check_log_conventions().unwrap_err().to_string().contains("format.columns.load.unit"));
    create_reader(TASK, &(config + "format.columns.load.unit = 'MW'")).check_log_conventions().unwrap();
}

#[test]
fn a_row_of_units_applies_from_any_line_above_its_header() {
    let plain = create_megawatt_log("load", "");
    let description = "Description,Outdoor air,Heat,Supply target,Margin";
    for units in ["Unit,°C,MW,°C,", "Eng. Units:,,MW", ",,MW,,", "Yksikkö,°C,MW,°C,EUR"] {
        for separator in [description, "", "Minimum,-40,0,50,-9\nExported by SCADA"] {
            assert_clean(format!("Plant 1\n{units}\n{separator}\n{plain}"), "");
        }
    }
    for types in ["Type,F,F,F,F", ",F,F,F,F", "Data-type,F,F,F,F"] {
        assert_clean(format!("Unit,°C,MW,°C,\n{types}\n{plain}"), "");
    }
    let first_export = crate::headers::select_cells(0..1, &[0, 3, 2, 1, 4]);
    assert_clean(format!("{first_export}Unit,°C,MW,°C,\n{description}\n{plain}"), "");
    for other in ["Type,F,F,F,F", "Building,C,F,K,W", "Rating,,MW,,,45", "Energy unit,MWh", "Note,heat,in,MW,only"] {
        assert_clean(format!("{other}\n{description}\n{CLEAN_CSV}"), "");
    }
}

#[test]
fn metadata_above_the_header_is_no_row_of_units() {
    for preamble in [
        "Tag,chiller\nUnit,°F\nTag,load\nUnit,kW\n",
        "Tag,chiller\nUnit,°F\nRange,0,200\nTag,load\nUnit,kW\nRange,0,100",
        "Tag,load,,,\nUnit,kW,,,\n,,,,",
        "Tag,Unit,,,\nload,kW,,,\ngrid,MW,,,\n,,,,",
        "Energy unit,MWh,,,\nExported by,SCADA,,,",
        "Energy unit,,MWh,,\n",
        "Power,kW,Energy,MWh,\n",
        "Units:,kW,°C\n",
        "Units:,kW,°C,,\n",
        "Unit,F,,,\nFrom,March,To,April,",
    ] {
        assert_clean(format!("{preamble}\n{CLEAN_CSV}"), "");
    }
    assert_clean(format!("Unit,°C,W,°C,\nExported as,°C,MW,°C,\n{}", create_megawatt_log("load", "")), "");
}

/// Returns the load that 0.5 in the second column is read as.
fn import_second_column(preamble: &str) -> f64 {
    let rows = [0, 300].map(|seconds| format!("{},0.5,3,70,-1\n", START_SECONDS + seconds)).concat();
    let csv = format!("{preamble}\ntimestamp,load,outdoor_temperature,setpoint,reward\n{rows}");
    list_loads(&import_file(csv, "").unwrap().0)[0].into()
}

#[test]
fn a_single_unit_applies_above_a_row_of_descriptions() {
    assert_eq!(import_second_column("Unit,MW,,,\nDescription,Heat,Outdoor air,Supply target,"), 500.0);
}

#[test]
fn units_next_to_the_header_take_precedence_over_a_row_above() {
    let (header, rows) = CLEAN_CSV.split_once('\n').unwrap();
    for preamble in ["Units,kW,°C,bar,EUR\n", "Units,°C,MW,°C,\n"] {
        assert_clean(format!("{preamble}\n{header}\n,°C,kW,°C,\n{rows}"), "");
        assert_clean(format!("{preamble}\n,°C,kW,°C\n{CLEAN_CSV}"), "");
        assert_refused(format!("{preamble}\n{header}\n,*F,,,\n{rows}"), "", &["\"*F\""]);
    }
    for adjacent in [",W,C,C,", "hh:mm,W,C,C,"] {
        assert_eq!(import_second_column(&format!("Units,kW,°C,°C,EUR\n\n{adjacent}")) as f32, 0.0005, "{adjacent}");
    }
    let partial_units = create_megawatt_log("load", "").replacen('\n', "\n,°C,,°C,\n", 1);
    assert_clean(format!("Units,°C,MW,°C,\n\n{partial_units}"), "");
}

#[test]
fn a_single_unit_applies_above_an_empty_line() {
    assert_eq!(import_second_column("Unit,MW,,,\n"), 500.0, "the unit is ignored");
}

#[test]
fn a_single_unit_in_a_list_of_keys_applies_only_to_the_column_that_the_list_names() {
    for (preamble, expected) in [
        ("Report\nUnit,MW\n", 500.0),
        ("Tag,load\nUnit,MW\n", 500.0),
        ("Tag,reward\nUnit,MW\n", 0.5),
        ("Tag,load\nUnit,-\nTag,grid\nUnit,MW\n", 0.5),
        ("Plant,North\nUnit,kW\n", 0.5),
        ("Plant,North\nUnit,Boiler 1\n", 0.5),
    ] {
        assert_eq!(import_second_column(preamble), expected, "{preamble}");
    }
    let create_log = |header: &str| format!("Rated temperature,200\nUnit,°F\n\n{}", CLEAN_CSV.replace(HEADER, header));
    assert_refused(create_log(HEADER), "", &["may or may not", "format.columns.outdoor_temperature.unit"]);
    assert_clean(create_log(HEADER), "columns.outdoor_temperature.unit = 'degC'");
    assert_clean(create_log(&format!("{HEADER}\n,°C,kW,°C,")), "");
    assert_clean(create_log(&HEADER.replace("temperature", "temperature [°C]")), "");
}

#[test]
fn a_single_unit_is_ambiguous_beside_any_other_key_and_value() {
    for preamble in [
        "Unit,°F\nRated temperature,200\n",
        "Rated temperature,200\n\nUnit,°F\n",
        "Rated temperature,200,max\nUnit,°F\n",
        "Plant,North\nUnit,°F",
    ] {
        let csv = format!("{preamble}\n{CLEAN_CSV}");
        assert_refused(&csv, "", &["may or may not"]);
        assert_clean(&csv, "columns.outdoor_temperature.unit = 'degC'");
    }
    for preamble in ["Unit,MW\nTag,load\n", "Tag,load\nUnit,MW", "Report\nUnit,MW"] {
        assert_eq!(import_second_column(preamble), 500.0, "{preamble}");
    }
}

#[test]
fn an_unambiguous_single_unit_overrides_the_declared_unit() {
    for (unit, declared_unit, expected) in [("MW", "kW", 500.0), ("kW", "MW", 0.5)] {
        let rows = [0, 300].map(|seconds| format!("{},0.5,3,70,-1\n", START_SECONDS + seconds)).concat();
        let csv = format!("Unit,{unit}\n\ntimestamp,load,outdoor_temperature,setpoint,reward\n{rows}");
        let (log, _) = import_file(csv, &format!("columns.load.unit = '{declared_unit}'")).unwrap();
        assert_eq!(list_loads(&log)[0], expected, "{unit}");
    }
}

#[test]
fn concatenated_exports_with_an_ambiguous_and_a_declared_unit_are_converted_alike() {
    let import_loads = |preambles: &[&str], format| {
        let format_export = |(index, preamble): (i64, _)| {
            let rows =
                [0, 300].map(|offset| format!("{},0.5,3,70,-1\n", START_SECONDS + 600 * index + offset)).concat();
            format!("{preamble}\ntimestamp,load,outdoor_temperature,setpoint,reward\n{rows}")
        };
        list_loads(&import_file((0..).zip(preambles).map(format_export).collect::<String>(), format).unwrap().0)
    };
    assert_eq!(import_loads(&["Plant,North\nUnit,MW"; 2], "columns.load.unit = 'kW'"), [0.5; 4]);
    assert_eq!(import_loads(&["Plant,North\nUnit,MW"; 2], "columns.load.unit = 'MW'"), [500.0; 4]);
    assert_eq!(import_loads(&["Plant,North\nUnit,MWh"; 2], ""), [0.5; 4]);
    assert_eq!(import_loads(&["Unit,MW"; 2], ""), [500.0; 4]);
    assert_eq!(import_loads(&["Unit,MW", "Unit,kW", "Unit,MW"], ""), [500.0, 500.0, 0.5, 0.5, 500.0, 500.0]);
}

#[test]
fn a_named_column_with_the_unit_of_another_quantity_is_refused() {
    let rows = [0, 300].map(|seconds| format!("{},0.5,3,70,-1\n", START_SECONDS + seconds)).concat();
    let format_csv = |preamble| format!("{preamble}\ntimestamp,load,outdoor_temperature,setpoint,reward\n{rows}");
    for preamble in ["Tag,load\nUnit,kWh", "Unit,kWh\nTag,load\n", "Plant,North\nTag,load\nUnit,kWh"] {
        assert_refused(format_csv(preamble), "", &["kWh", "load"]);
    }
    for (preamble, format) in [("Tag,meter\nUnit,kWh", ""), ("Tag,load\nUnit,kWh", "columns.load.scale = 12")] {
        import_file(format_csv(preamble), format).unwrap();
    }
}
