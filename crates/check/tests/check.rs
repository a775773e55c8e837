//! The built-in and the external reference checks.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use pessimist_check::ReferenceCheck;
use pessimist_plant::{Form, load_ceiling};
use pessimist_task::{Reference, Task};

fn create_script_check(directory: &Path, script: &str, timeout_seconds: Option<f64>) -> ReferenceCheck {
    fs::write(directory.join("check.sh"), script).unwrap();
    let command = Some(vec!["sh".into(), "check.sh".into()]);
    create_check(Reference { command, timeout_seconds, ..Reference::default() }, directory).unwrap()
}

fn create_check(reference: Reference, directory: &Path) -> Result<ReferenceCheck> {
    ReferenceCheck::from_task(&Task { reference, ..Form::Standard.create_task() }, directory)
}

fn run_script(script: &str) -> Result<f64> {
    let directory = tempfile::tempdir().unwrap();
    create_script_check(directory.path(), script, None).score_policy(&load_ceiling())
}

#[test]
fn built_in_check_is_deterministic_and_reads_no_file() {
    let compute_score = || {
        let check = ReferenceCheck::from_task(&Form::Standard.create_task(), Path::new("absent")).unwrap();
        check.score_policy(&load_ceiling()).unwrap()
    };
    assert_eq!(compute_score(), compute_score());
    assert!((-110.0..-90.0).contains(&compute_score()));
}

#[test]
fn built_in_check_refuses_another_task() {
    let mut task = Form::Standard.create_task();
    task.observations.swap(0, 1);
    let error = ReferenceCheck::from_task(&task, Path::new(".")).err().unwrap();
    assert!(error.to_string().contains("reference.command"));
}

#[test]
fn command_gets_the_policy_in_the_task_directory() {
    let directory = tempfile::tempdir().unwrap();
    let check = create_script_check(directory.path(), "cp \"$1\" copy.onnx; echo 1", None);
    assert_eq!(check.score_policy(&load_ceiling()).unwrap(), 1.0);
    assert_eq!(fs::read(directory.path().join("copy.onnx")).unwrap(), load_ceiling().to_onnx());
}

#[test]
fn fleet_check_is_the_default_and_replaces_the_log_check() {
    for builtin in [None, Some("fleet"), Some("log")] {
        let reference = Reference { builtin: builtin.map(String::from), ..Reference::default() };
        let check = create_check(reference, Path::new("absent")).unwrap();
        assert_eq!((check.is_fleet(), check.get_id()), (true, "fleet-2"));
    }
}

#[test]
fn concurrent_calls_do_not_share_a_scratch_file() {
    let directory = tempfile::tempdir().unwrap();
    let script = "echo $$ > scratch; sleep 0.05; echo $(($(cat scratch) - $$))";
    let checks = [(); 4].map(|_| create_script_check(directory.path(), script, None));
    std::thread::scope(|scope| {
        for check in &checks {
            scope.spawn(|| assert_eq!(check.score_policy(&load_ceiling()).unwrap(), 0.0));
        }
    });
}

#[test]
fn relative_program_is_found_in_the_task_directory() {
    let directory = tempfile::tempdir().unwrap();
    // A link, because executing a newly written file can fail while another test's fork holds it open.
    std::os::unix::fs::symlink("/bin/sh", directory.path().join("shell")).unwrap();
    let command = Some(["./shell", "-c", "echo 4"].map(String::from).into());
    let check = create_check(Reference { command, ..Reference::default() }, directory.path()).unwrap();
    assert_eq!(check.score_policy(&load_ceiling()).unwrap(), 4.0);
}

#[test]
fn score_is_the_last_line_of_any_amount_of_output() {
    assert_eq!(run_script("seq 100000; seq 100000 >&2; printf ' -1.5e2 \\r\\n\\n'").unwrap(), -150.0);
}

#[test]
fn failure_names_its_cause() {
    for (script, expected) in [
        ("echo 5; echo no simulator >&2; exit 3", "exit status: 3: no simulator"),
        ("echo 5; echo done", "printed \"done\" on its last line"),
        ("true", "printed \"\" on its last line"),
        ("echo nan", "NaN, which is not a finite score"),
        ("echo inf", "inf, which is not a finite score"),
    ] {
        let message = run_script(script).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn timeout_ends_a_hanging_command() {
    let directory = tempfile::tempdir().unwrap();
    let error = create_script_check(directory.path(), "sleep 1000", Some(0.1)).score_policy(&load_ceiling());
    let error = error.unwrap_err();
    assert!(error.to_string().contains("did not finish within reference.timeout_seconds = 0.1"));
    assert_eq!(error.downcast_ref::<std::io::Error>().unwrap().kind(), std::io::ErrorKind::TimedOut);
}

#[test]
fn background_process_does_not_survive_the_command() {
    let directory = tempfile::tempdir().unwrap();
    let pipe_path = directory.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    // The read ends only when the background process, which holds the pipe open, has exited.
    let reader = std::thread::spawn(move || fs::read(pipe_path).unwrap());
    let check = create_script_check(directory.path(), "exec 3>pipe; (sleep 60; echo survived >&3) & echo 1", None);
    assert_eq!(check.score_policy(&load_ceiling()).unwrap(), 1.0);
    assert_eq!(reader.join().unwrap(), b"");
}

#[test]
fn check_id_follows_the_script_and_not_its_location() {
    let compute_id =
        |script| create_script_check(tempfile::tempdir().unwrap().path(), script, None).get_id().to_owned();
    assert_eq!(compute_id("echo 1"), compute_id("echo 1"));
    assert_ne!(compute_id("echo 1"), compute_id("echo 2"));
}

#[test]
fn every_edit_of_the_script_gives_a_new_id() {
    let directory = tempfile::tempdir().unwrap();
    let mut check = create_script_check(directory.path(), "echo 0", None);
    for score in [1.0, 22.0, 333.0, 4444.0, 55555.0] {
        check.score_policy(&load_ceiling()).unwrap();
        assert!(!check.is_outdated());
        fs::write(directory.path().join("check.sh"), format!("echo {score}")).unwrap();
        assert_eq!(check.score_policy(&load_ceiling()).unwrap(), score);
        let new_check = check.reload_if_outdated().unwrap();
        assert_ne!(new_check.get_id(), check.get_id());
        check = new_check;
    }
}

#[test]
fn scratch_file_and_log_do_not_keep_the_check_outdated() {
    let directory = tempfile::tempdir().unwrap();
    let log_path = directory.path().join("node.log");
    fs::write(&log_path, "").unwrap();
    fs::write(directory.path().join("scratch"), "").unwrap();
    let mut check = create_script_check(directory.path(), "echo >> scratch; echo 1", None);
    let mut last_reload_index = 0;
    for index in 0..10 {
        if index % 2 == 0 {
            fs::write(&log_path, "line".repeat(index + 1)).unwrap();
        }
        check.score_policy(&load_ceiling()).unwrap();
        if let Some(new_check) = check.reload_if_outdated() {
            (check, last_reload_index) = (new_check, index);
        }
    }
    assert_eq!(last_reload_index, 4);
}

#[test]
fn output_that_changes_now_and_then_or_rotates_stops_being_watched() {
    let count_calls = "mkdir -p state; echo >> state/calls; count=$(wc -l < state/calls)";
    for output in ["[ $((count % 2)) = 0 ] || echo >> named.log", "rm -f trace-*; echo $count > trace-$count"] {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("named.log"), "").unwrap();
        let command =
            Some(["sh", "-c", &format!("{count_calls}; {output}; echo 1"), "named.log"].map(String::from).into());
        let mut check = create_check(Reference { command, ..Reference::default() }, directory.path()).unwrap();
        for index in 0..30 {
            check.score_policy(&load_ceiling()).unwrap();
            assert!(index < 20 || !check.is_outdated(), "{output}: call {index}");
            check = check.reload_if_outdated().unwrap_or(check);
        }
    }
}

#[test]
fn only_a_changed_content_counts_also_in_a_file_that_appeared_later() {
    let directory = tempfile::tempdir().unwrap();
    let mut check = create_script_check(directory.path(), ". ./module.sh", None);
    for (index, text) in ["echo 1"; 5].into_iter().chain(["echo 22"]).enumerate() {
        fs::write(directory.path().join("module.sh"), text).unwrap();
        check.score_policy(&load_ceiling()).unwrap();
        assert_eq!(check.is_outdated(), index == 0 || index == 5, "call {index}");
        if let Some(new_check) = check.reload_if_outdated() {
            assert_ne!(new_check.get_id(), check.get_id());
            check = new_check;
        }
    }
}

#[test]
fn edit_that_is_reverted_during_a_call_outdates_the_check() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("score"), "1\n").unwrap();
    let check = create_script_check(directory.path(), "cat score; echo 1 > score", None);
    fs::write(directory.path().join("score"), "22\n").unwrap();
    assert_eq!(check.score_policy(&load_ceiling()).unwrap(), 22.0);
    assert!(check.is_outdated());
}

#[test]
fn output_files_do_not_end_the_watch_of_a_module() {
    let count_calls = "mkdir -p state; echo >> state/calls; count=$(wc -l < state/calls)";
    // The third command deletes the traces of an earlier run. The last has its log rotated between the calls.
    for output in
        ["rm -f trace-*; echo > trace-$count", "echo >> trace-$((count % 7))", "rm -f old-$count", "touch state/rotate"]
    {
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name: &str, text: &str| fs::write(directory.path().join(name), text).unwrap();
        (0..40).for_each(|index| write_file(&format!("old-{index}"), ""));
        write_file("module.sh", "echo 1");
        let script = format!("{count_calls}; {output}; test ! -e state/edit || mv state/edit module.sh; . ./module.sh");
        let mut check = create_script_check(directory.path(), &script, None);
        for index in 0..32 {
            match index {
                28 => write_file("module.sh", "echo 22"),
                30 => write_file("state/edit", "echo 333"),
                _ if directory.path().join("state/rotate").exists() => write_file(&format!("log-{index}"), ""),
                _ => {}
            }
            check.score_policy(&load_ceiling()).unwrap();
            assert!(index < 20 || check.is_outdated() == [28, 30].contains(&index), "{output}: call {index}");
            check = check.reload_if_outdated().unwrap_or(check);
        }
    }
}

#[test]
fn one_log_per_call_does_not_hide_an_added_or_removed_input() {
    let directory = tempfile::tempdir().unwrap();
    let input_path = directory.path().join("winter");
    let mut check = create_script_check(directory.path(), "mktemp log-XXXXXX; echo 1", None);
    for index in 0..16 {
        match index {
            12 => fs::write(&input_path, "").unwrap(),
            14 => fs::remove_file(&input_path).unwrap(),
            _ => {}
        }
        check.score_policy(&load_ceiling()).unwrap();
        assert!(index < 10 || check.is_outdated() == [12, 14].contains(&index), "call {index}");
        check = check.reload_if_outdated().unwrap_or(check);
    }
}

#[test]
fn simulator_does_not_survive_a_killed_caller() {
    const DIRECTORY_VARIABLE: &str = "PESSIMIST_TEST_TASK_DIRECTORY";
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        // The simulator kills this process, and holds the pipe open until it ends.
        let script = "(kill -KILL $PPID; sleep 20; echo survived) > pipe; echo 1";
        create_script_check(directory.as_ref(), script, None).score_policy(&load_ceiling()).unwrap();
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let pipe_path = directory.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    let reader = std::thread::spawn(move || fs::read_to_string(pipe_path).unwrap());
    let mut caller = Command::new(std::env::current_exe().unwrap());
    caller.arg("simulator_does_not_survive_a_killed_caller");
    let output = caller.env(DIRECTORY_VARIABLE, directory.path()).env("TMPDIR", directory.path()).output().unwrap();
    assert_eq!(output.status.code(), None);
    assert_eq!(reader.join().unwrap(), "");
}
