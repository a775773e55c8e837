//! What a file states about a tag, a unit or a status is applied or questioned, by import and by the draft.

use std::fmt::Write;

use pessimist_import::{DraftOptions, PlantConfig, copy_site_config, draft_files, import_log};
use pessimist_task::Task;
use tempfile::TempDir;

const TASK: &str = r#"
name = "test"
step_seconds = 300
discount = 0.99
observations = [{ name = "load", min = 0, max = 5000, unit = "kW" }]
actions = [{ name = "setpoint", min = 50, max = 120, unit = "degC" }]
"#;
const ROW_COUNT: usize = 12;

/// `row` may have `{time}`, `{unix}` and `{index}`. The rows are those of one hour.
fn create_table(header: &str, row: &str, hour: usize) -> String {
    (0..ROW_COUNT).fold(format!("{header}\n"), |mut text, index| {
        let time = format!("2024-02-01T{hour:02}:{:02}:00Z", 5 * index);
        let unix = (1_706_745_600 + 3600 * hour + 300 * index).to_string();
        writeln!(
            text,
            "{}",
            row.replace("{time}", &time).replace("{unix}", &unix).replace("{index}", &index.to_string())
        )
        .unwrap();
        text
    })
}

/// Adds the setpoint and the reward of two hours.
fn write_files(files: &[(&str, String)]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let others = [0, 1].map(|hour| create_table("timestamp,setpoint,reward", "{time},80.{index},-1.{index}", hour));
    std::fs::write(directory.path().join("others.csv"), others.concat()).unwrap();
    files.iter().for_each(|(name, text)| std::fs::write(directory.path().join(name), text).unwrap());
    directory
}

/// Returns the distinct loads, or the error.
fn import_loads(task: &str, files: &[(&str, String)], format: &str) -> Result<Vec<f32>, String> {
    let plant = PlantConfig { format: toml::from_str(format).unwrap(), ..PlantConfig::default() };
    let result = import_log(&Task::parse_toml(task).unwrap(), &[write_files(files).path()], &plant);
    let (log, _) = result.map_err(|error| error.to_string())?;
    let mut loads = Vec::from_iter((0..log.count_rows()).map(|row| log.get_observation(row)[0]));
    loads.dedup();
    Ok(loads)
}

/// Returns the drafted task and config of only `files`, or the error.
fn draft_text(files: &[(&str, String)]) -> Result<String, String> {
    let directory = write_files(files);
    let exports = files.iter().map(|(name, _)| directory.path().join(name)).collect();
    let options = DraftOptions { exports, logs: Vec::new(), time_zone: None, encoding: None };
    let draft = draft_files(None, &options).map_err(|error| error.to_string())?;
    Ok(draft.task.unwrap().text + &draft.site.text)
}

#[test]
fn tags_whose_numbers_differ_are_never_merged() {
    let tags = ["TT-1-11", "TT-11-1", "TT-111", "TT_1_1_1"];
    for (tag, other) in tags.iter().flat_map(|tag| tags.iter().map(move |other| (tag, other))) {
        for (header, row) in [("timestamp,TAG", "{time},VALUE"), ("timestamp,tag,value", "{time},TAG,VALUE")] {
            let create_file =
                |tag: &str, value, hour| create_table(header, row, hour).replace("TAG", tag).replace("VALUE", value);
            let files = [("a.csv", create_file(tag, "900", 0)), ("b.csv", create_file(&other.to_lowercase(), "70", 1))];
            let expected = if tag == other { vec![900.0, 70.0] } else { vec![900.0] };
            assert_eq!(import_loads(TASK, &files, &format!("columns.load = '{tag}'")), Ok(expected), "{tag} {other}");
        }
    }
}

#[test]
fn file_with_one_tag_is_refused_if_its_legend_names_another_point() {
    for legend in ["Point name:,POINT", "Tag,POINT", "# Tag name: POINT"] {
        for [first, second] in [["B1.OUTDOOR", "B1.ROOM"], ["B1 outdoor", "B1 room"]] {
            let create_file = |point, value: &str, hour| {
                create_table(
                    &(legend.replace("POINT", point) + "\nTimestamp,Value"),
                    &format!("{{time}},{value}"),
                    hour,
                )
            };
            let mut files =
                [("trend2_2024-02-01.csv", create_file(first, "900", 0)), ("trend2.csv", create_file(second, "70", 1))];
            let error = import_loads(TASK, &files, "columns.load = 'trend2'").unwrap_err();
            assert!(error.contains(first) && error.contains(second), "{error}");
            assert_eq!(import_loads(TASK, &files, &format!("columns.load = '{first}'")), Ok(vec![900.0]));
            files[1].1 = create_file(first, "70", 1);
            assert_eq!(import_loads(TASK, &files, "columns.load = 'trend2'"), Ok(vec![900.0, 70.0]));
        }
    }
}

#[test]
fn date_in_a_files_name_may_have_its_year_last() {
    for name in ["load_01.02.2024.csv", "load_2-1-2024.csv", "load 01_02_2024 1200.csv", "load_2024-02-01.csv"] {
        assert_eq!(
            import_loads(TASK, &[(name, create_table("Timestamp,Value", "{time},900", 0))], ""),
            Ok(vec![900.0])
        );
    }
}

#[test]
fn unit_without_its_slash_is_questioned() {
    for (suffix, symbol) in [("mjh", "MJ/h"), ("GJh", "GJ/h"), ("kbtuh", "kBtu/h"), ("btuh_avg", "Btu/h")] {
        let files = [("a.csv", create_table(&format!("timestamp,power_{suffix}"), "{time},3.6", 0))];
        let format = format!("columns.load.tag = 'power_{suffix}'");
        assert!(import_loads(TASK, &files, &format).unwrap_err().contains(symbol));
        assert_eq!(import_loads(TASK, &files, &format!("{format}\ncolumns.load.unit = 'MJ/h'")), Ok(vec![1.0]));
    }
}

#[test]
fn suffix_for_thousands_is_refused() {
    let files = [
        ("a.csv", create_table("timestamp,load", "{time},1.167 K", 0)),
        ("b.csv", create_table("timestamp,load", "{time},950", 1)),
    ];
    let unitless_task = TASK.replace(r#", unit = "kW""#, "");
    for (task, format) in [(&unitless_task[..], ""), (TASK, "columns.load.scale = 1")] {
        assert!(import_loads(task, &files, format).unwrap_err().contains("may mean thousands"));
        assert_eq!(import_loads(task, &files[..1], format), Ok(vec![1.167]));
    }
}

#[test]
fn unit_in_a_json_column_applies() {
    let row = r#"{time},load,0.9,"{""sequence"": {index}, ""unit_of_measurement"": ""MW""}""#;
    assert_eq!(
        import_loads(TASK, &[("a.csv", create_table("timestamp,tag,value,attributes", row, 0))], ""),
        Ok(vec![900.0])
    );
}

#[test]
fn sparse_member_of_a_tar_archive_is_bounded() {
    let mut header = tar::Header::new_gnu();
    header.set_path("rows.parquet").unwrap();
    header.set_entry_type(tar::EntryType::GNUSparse);
    header.set_size(512);
    let gnu = header.as_gnu_mut().unwrap();
    gnu.set_real_size(1 << 30);
    for (block, (offset, length)) in gnu.sparse.iter_mut().zip([(0, 512), (1 << 30, 0)]) {
        block.set_offset(offset);
        block.set_length(length);
    }
    header.set_cksum();
    let mut builder = tar::Builder::new(Vec::new());
    builder.append(&header, &[&b"PAR1"[..], &[0; 508]].concat()[..]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("log.tar"), builder.into_inner().unwrap()).unwrap();
    let error = import_log(&Task::parse_toml(TASK).unwrap(), &[directory.path()], &PlantConfig::default()).unwrap_err();
    assert!(error.to_string().contains("it expands to over"), "{error}");
}

#[test]
fn draft_finds_the_status_the_tag_and_the_time_of_measurement() {
    for (name, header, row, expected) in [
        ("load.csv", "Timestamp,Flags,Status,Value", "{time},{ },{ok},9{index}", "good_quality = [\"{ok}\"]"),
        ("load.csv", "Timestamp,Status,Value", "{time},0,9{index}", "quality_column = \"Status\""),
        ("a.csv", "Timestamp,load,flow,Status", "{time},9{index},1{index},Good", "quality_column = \"Status\""),
        ("a.csv", "ts,tagid,value", "{time},7,9{index}\n{time},8,1{index}", "tag_column = \"tagid\""),
        ("a.csv", "t_stamp,load,created_at", "{unix},9{index},{time}", "\"t_stamp\""),
        ("a.csv", "timestamp_ut,load", "{unix},9{index}", "\"timestamp_ut\""),
        ("a.csv", "Unix timestamp,load", "{unix},9{index}", "\"Unix timestamp\""),
        ("AI_2001_01.csv", "Timestamp,Value", "{time},9{index}", "AI_2001_01"),
    ] {
        let text = draft_text(&[(name, create_table(header, row, 0))]).unwrap();
        assert!(text.contains(expected) && !text.contains("created_at"), "{header}: {text}");
    }
    let error = draft_text(&[("a.csv", create_table("timestamp,load", "{index},{time},9{index}", 0))]).unwrap_err();
    assert!(error.contains("the rows have 3 fields, but the header has 2"), "{error}");
}

#[test]
fn config_is_copied_to_an_export_whose_header_states_units() {
    let directory =
        write_files(&[("a.csv", create_table("timestamp,Heat load [MW],Supply [degC]", "{time},0.9,80", 0))]);
    let (task, path) = (Task::parse_toml(TASK).unwrap(), directory.path().join("a.csv"));
    let config = "[format.columns]\nload = 'Heat load'\nsetpoint = 'Supply [degC]'";
    assert!(copy_site_config(&task, config, &path, "a.csv").unwrap().contains("Heat load"));
}

/// It compares the thread's CPU time for equally many cells, which a busy machine does not change.
#[test]
fn columns_of_a_wide_file_cost_no_more_than_its_cells() {
    let measure_cpu_time = |column_count: usize, file_count: usize| {
        let (names, cells) =
            (String::from_iter((0..column_count).map(|index| format!(",c{index}"))), ",1".repeat(column_count));
        let text = create_table(&format!("timestamp,load{names}"), &format!("{{time}},900{cells}"), 0);
        let names = Vec::from_iter((0..file_count).map(|index| format!("{index}.csv")));
        let files = Vec::from_iter(names.iter().map(|name| (name.as_str(), text.clone())));
        let read_cpu_time = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let start = read_cpu_time();
        assert_eq!(import_loads(TASK, &files, ""), Ok(vec![900.0]));
        std::time::Duration::try_from(read_cpu_time() - start).unwrap()
    };
    assert!(measure_cpu_time(40_000, 1) < 8 * measure_cpu_time(1000, 40));
}
