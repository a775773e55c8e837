//! Units that files state.

use crate::support::*;

/// Returns the clean log with its load in MW under `header`, and `suffix` after each load.
fn create_megawatt_log(header: &str, suffix: &str) -> String {
    let convert_row = |text: String, row: &[f32; 4]| {
        text.replace(&format!(",{},", row[1]), &format!(",{}{suffix},", f64::from(row[1]) / 1e3))
    };
    ROWS.iter().fold(CLEAN_CSV.replace("load", header), convert_row)
}

#[test]
fn a_stated_unit_is_refused_until_the_site_declares_one_and_is_then_converted() {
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
        assert_refused(&text, "", &["load is in", "format.columns.load.unit"]);
        assert_clean(&text, "columns.load.unit = 'MW'");
        assert_clean(&text, "columns.load.unit = 'kW'");
    }
}

#[test]
fn a_unit_in_a_mapped_tag_is_not_ignored() {
    for tag in ["Network demand in MW", "QE7_MW", "QE7 MW avg"] {
        assert_refused(create_megawatt_log(tag, ""), &format!("columns.load = '{tag}'"), &["load is in MW"]);
    }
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
    let (log, _) = import_files(TASK, &files, "columns.load.unit = 'kW'").unwrap();
    assert_eq!(list_loads(&log), ROWS.map(|row| row[1]).repeat(2));
    assert_eq!(import_file(files.concat(), "columns.load.unit = 'kW'").unwrap().0, log);

    let long = "timestamp,tag,value,UOM\n0,load,2,MW\n300,load,900,kW\n0,setpoint,80,°C\n0,reward,-1,\n\
                0,outdoor_temperature [°F],50,\n300,outdoor_temperature,7,\n";
    assert_refused(long, "", &["load is in MW", "outdoor_temperature is in °F"]);
    let (log, _) = import_file(long, "columns = { load.unit = 'kW', outdoor_temperature.unit = 'degC' }").unwrap();
    assert_eq!(log.observations, [10.0, 2000.0, 7.0, 900.0]);
}
