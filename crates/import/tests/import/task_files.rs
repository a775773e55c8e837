//! Validation and hashes of tasks and logs.

use pessimist_task::{Log, Task};

use crate::expressions::add_observation;
use crate::support::*;

fn compute_hash(text: &str) -> String {
    Task::parse_toml(text).unwrap().compute_hash()
}

#[test]
fn a_logs_hash_covers_its_values_and_segments() {
    let expected = build_clean_log().compute_hash();
    assert_eq!(import_file(CLEAN_CSV, "").unwrap().0.compute_hash(), expected);
    let changes: [fn(&mut Log); 4] = [
        |log| log.observations[7] += 1.0,
        |log| log.actions[0] += 1.0,
        |log| log.rewards[3] += 1.0,
        |log| log.segments[0].is_terminal = true,
    ];
    for change_log in changes {
        let mut log = build_clean_log();
        change_log(&mut log);
        assert_ne!(log.compute_hash(), expected);
    }
}

#[test]
fn the_hash_covers_the_learning_problem_only() {
    let reformatted = toml::to_string(&parse_task()).unwrap().replace('\n', " # comment\r\n");
    for text in
        [reformatted, format!("{TASK}description = 'x'\nreference.builtin = 'log'"), TASK.replace("300", "300.0")]
    {
        assert_eq!(compute_hash(&text), compute_hash(TASK));
    }
    for (old, new) in [("300", "600"), ("0.99", "0.9"), ("5000", "6000"), ("kW", "MW"), ("load", "heat")] {
        assert_ne!(compute_hash(&TASK.replace(old, new)), compute_hash(TASK));
    }
    assert_eq!(compute_hash(&add_observation("load+1")), compute_hash(&add_observation("load + 1")));
    assert_ne!(compute_hash(&add_observation("load+1")), compute_hash(&add_observation("load + 2")));
}

#[test]
fn a_task_keeps_the_hash_that_the_first_release_gave_it() {
    let text = "name = 't'\nstep_seconds = 300\ndiscount = 0.95
        observations = [
            { name = 'outdoor', min = -40, max = 45, unit = 'degC' },
            { name = 'return_temperature', min = 0, max = 100, unit = 'degC' },
            { name = 'load', min = 0, max = 50000, unit = 'kW' },
        ]
        actions = [{ name = 'supply', min = 50, max = 100, unit = 'degC' }]";
    assert_eq!(compute_hash(text), "dc6af8d2e6b3d1834306427377a1bf0408b997289653c9a7fb1d26c8fc7bfbfb");
}

#[test]
fn files_saved_on_windows_are_read() {
    let text = format!("\u{feff}{}", TASK.replace('\n', "\r\n"));
    let (_directory, paths) =
        write_files(&[text.clone().into_bytes(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()]);
    paths.iter().for_each(|path| assert_eq!(Task::load_file(path).unwrap(), parse_task()));
}

#[test]
fn invalid_tasks_are_refused() {
    let cases = [
        ("300", "0", "step_seconds"),
        ("0.99", "1.5", "discount"),
        ("0.99", "nan", "discount"),
        ("5000", "-1", "\"load\" needs finite bounds"),
        ("5000", "inf", "\"load\" needs finite bounds"),
        ("\"load\"", "\"reward\"", "used twice"),
        ("discount", "discont", "discont"),
        ("unit = \"kW\"", "role = \"noise\"", "disturbance"),
        ("name = \"test\"", "name = 'x'\nreference = { command = ['x'], builtin = 'y' }", "not both"),
    ];
    for (old, new, expected) in cases {
        let message = Task::parse_toml(&TASK.replace(old, new)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn oversized_and_binary_task_files_are_refused() {
    let (_directory, paths) = write_files(&[format!("{TASK}{}", "\n".repeat(1 << 20)).into_bytes(), vec![0x80; 8]]);
    for (path, expected) in paths.iter().zip(["larger than 1 MiB", "not UTF-8"]) {
        let message = format!("{:?}", Task::load_file(path).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}
