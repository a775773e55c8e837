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
        assert_eq!((check.is_fleet(), check.get_id()), (true, "fleet-1"));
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
    assert!(error.unwrap_err().to_string().contains("did not finish within reference.timeout_seconds = 0.1"));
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
