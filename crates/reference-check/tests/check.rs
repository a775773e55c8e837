//! The built-in and the external reference checks, and the sandbox.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use pessimist_heating_sim::{Form, load_oracle};
use pessimist_reference_check::{ReferenceCheck, Sandbox, TaskBundle};
use pessimist_task::{Reference, Task};

fn create_script_check(directory: &Path, script: &str, timeout_seconds: Option<f64>) -> ReferenceCheck {
    create_confined_check(directory, script, timeout_seconds, Sandbox::allow_everything())
}

fn create_confined_check(
    directory: &Path,
    script: &str,
    timeout_seconds: Option<f64>,
    sandbox: Sandbox,
) -> ReferenceCheck {
    fs::create_dir_all(directory.join("task")).unwrap();
    fs::write(directory.join("task/check.sh"), format!("directory={}\n{script}", directory.display())).unwrap();
    let command = Some(vec!["sh".into(), "check.sh".into()]);
    let task = Task {
        reference: Reference { command, timeout_seconds, ..Reference::default() },
        ..Form::Standard.create_task()
    };
    load_check(&task, &directory.join("task"), sandbox).unwrap()
}

fn load_check(task: &Task, directory: &Path, sandbox: Sandbox) -> Result<ReferenceCheck> {
    fs::write(directory.join("task.toml"), toml::to_string(task)?).unwrap();
    ReferenceCheck::from_bundle(TaskBundle::from_path(directory)?.into(), sandbox)
}

fn create_check(reference: Reference, directory: &Path) -> Result<ReferenceCheck> {
    load_check(&Task { reference, ..Form::Standard.create_task() }, directory, Sandbox::allow_everything())
}

fn create_built_in_check(task: &Task) -> Result<ReferenceCheck> {
    ReferenceCheck::from_bundle(TaskBundle::from_text(toml::to_string(task)?)?.into(), Sandbox::allow_everything())
}

fn run_script(script: &str) -> Result<f64> {
    let directory = tempfile::tempdir().unwrap();
    create_script_check(directory.path(), script, None).score_policy(&load_oracle())
}

#[test]
fn built_in_check_is_deterministic_and_reads_no_file() {
    let compute_score = || {
        let check = create_built_in_check(&Form::Standard.create_task()).unwrap();
        check.score_policy(&load_oracle()).unwrap()
    };
    assert_eq!(compute_score(), compute_score());
    assert!((-110.0..-90.0).contains(&compute_score()));
}

#[test]
fn built_in_check_refuses_another_task() {
    let mut task = Form::Standard.create_task();
    task.observations.swap(0, 1);
    let error = create_built_in_check(&task).err().unwrap();
    assert!(error.to_string().contains("reference.command"));
}

#[test]
fn command_gets_the_policy() {
    let directory = tempfile::tempdir().unwrap();
    let check = create_script_check(directory.path(), "cp \"$1\" $directory/copy.onnx; echo 1", None);
    assert_eq!(check.score_policy(&load_oracle()).unwrap(), 1.0);
    assert_eq!(fs::read(directory.path().join("copy.onnx")).unwrap(), load_oracle().to_onnx());
}

#[test]
fn fleet_check_is_the_default_and_replaces_the_log_check() {
    for builtin in [None, Some("fleet"), Some("log")] {
        let reference = Reference { builtin: builtin.map(String::from), ..Reference::default() };
        let check = create_built_in_check(&Task { reference, ..Form::Standard.create_task() }).unwrap();
        assert_eq!((check.is_fleet(), check.get_id()), (true, "fleet-3"));
    }
}

#[test]
fn concurrent_calls_do_not_share_a_scratch_file() {
    let directory = tempfile::tempdir().unwrap();
    let script = "echo $$ > scratch; sleep 0.05; echo $(($(cat scratch) - $$))";
    let checks = [(); 4].map(|_| create_script_check(directory.path(), script, None));
    std::thread::scope(|scope| {
        for check in &checks {
            scope.spawn(|| assert_eq!(check.score_policy(&load_oracle()).unwrap(), 0.0));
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
    assert_eq!(check.score_policy(&load_oracle()).unwrap(), 4.0);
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
    let error = create_script_check(directory.path(), "sleep 1000", Some(0.1)).score_policy(&load_oracle());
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
    let check =
        create_script_check(directory.path(), "exec 3>$directory/pipe; (sleep 60; echo survived >&3) & echo 1", None);
    assert_eq!(check.score_policy(&load_oracle()).unwrap(), 1.0);
    assert_eq!(reader.join().unwrap(), b"");
}

#[test]
fn check_id_follows_the_reference_files_and_not_their_location_or_the_tasks_text() {
    let compute_id = |path: &str, text, timeout_seconds| {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("inputs")).unwrap();
        fs::write(directory.path().join(path), text).unwrap();
        let reference = Reference { command: Some(vec!["true".into()]), timeout_seconds, ..Reference::default() };
        create_check(reference, directory.path()).unwrap().get_id().to_owned()
    };
    let id = compute_id("inputs/winter", "1", None);
    assert_eq!(id, compute_id("inputs/winter", "1", Some(9.0)));
    assert_ne!(id, compute_id("inputs/winter", "2", None));
    assert_ne!(id, compute_id("inputs/summer", "1", None));
}

#[test]
fn no_call_sees_an_edit_of_the_directory_or_the_output_of_an_earlier_call() {
    let directory = tempfile::tempdir().unwrap();
    let check =
        create_script_check(directory.path(), "echo >> calls; wc -l < calls; echo 'echo 7' >> check.sh; exit", None);
    for _ in 0..3 {
        assert_eq!(check.score_policy(&load_oracle()).unwrap(), 1.0);
        fs::write(directory.path().join("task/check.sh"), "echo 2").unwrap();
    }
}

#[test]
fn dropped_scope_ends_its_command_and_no_other() {
    let directory = tempfile::tempdir().unwrap();
    let check = create_script_check(directory.path(), "test -e $directory/ready || sleep 1000; echo 1", None);
    let scope = check.create_scope();
    let scoped_check = scope.clone();
    let call = std::thread::spawn(move || scoped_check.score_policy(&load_oracle()));
    drop(scope);
    assert!(call.join().unwrap().unwrap_err().to_string().contains("was cancelled"));
    fs::write(directory.path().join("ready"), "").unwrap();
    assert_eq!(check.score_policy(&load_oracle()).unwrap(), 1.0);
}

#[test]
fn command_reads_only_allowed_paths_and_never_a_denied_one() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    for name in ["node/credentials", "simulator"] {
        fs::create_dir_all(get_path(name)).unwrap();
        fs::write(get_path(name).join("file"), "1").unwrap();
    }
    std::os::unix::fs::symlink(get_path("node/credentials"), get_path("node/link")).unwrap();
    let key = "$directory/node/credentials/file";
    for (allowed_paths, script, expected) in [
        (vec![], "echo 1 > scratch; cp scratch $(mktemp) && cat scratch".into(), true),
        (vec![], "cat $directory/simulator/file".into(), false),
        (vec![], "touch $directory/new && echo 1".into(), false),
        (vec![get_path("simulator")], "cat $directory/simulator/file".into(), true),
        (vec!["/".into()], "cat $directory/simulator/file".into(), true),
        (vec![get_path("node/credentials")], format!("cat {key}"), false),
        (vec!["/".into()], format!("cat {key}"), false),
        (vec!["/".into()], "cat $directory/node/link/file".into(), false),
        (vec!["/".into()], format!("ln {key} copy && cat copy"), false),
        (vec!["/".into()], format!("cat /proc/$PPID/root{key}"), false),
        (vec!["/".into()], format!("ln -sf {key} ../stdout"), false),
    ] {
        let denied_paths = vec![get_path("node/credentials")];
        let sandbox = Sandbox { scratch_directory: get_path("node/checks"), allowed_paths, denied_paths };
        let result = create_confined_check(directory.path(), &script, None, sandbox).score_policy(&load_oracle());
        assert_eq!(result.is_ok(), expected, "{script}: {result:?}");
    }
    assert_eq!(fs::read_dir(get_path("node/checks")).unwrap().count(), 0);
}

#[test]
fn simulator_does_not_survive_a_killed_caller() {
    const DIRECTORY_VARIABLE: &str = "PESSIMIST_TEST_TASK_DIRECTORY";
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        // The simulator holds the pipe open until it ends.
        let script = "(echo started; sleep 20; echo survived) > $directory/pipe; echo 1";
        create_script_check(directory.as_ref(), script, None).score_policy(&load_oracle()).unwrap();
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let pipe_path = directory.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    let mut caller = Command::new(std::env::current_exe().unwrap());
    caller.arg("simulator_does_not_survive_a_killed_caller").stdout(std::process::Stdio::null());
    let mut caller = caller.env(DIRECTORY_VARIABLE, directory.path()).env("TMPDIR", directory.path()).spawn().unwrap();
    let mut lines = BufReader::new(fs::File::open(pipe_path).unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "started");
    caller.kill().unwrap();
    caller.wait().unwrap();
    assert!(lines.next().is_none());
}
