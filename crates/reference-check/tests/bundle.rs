//! Which files a bundle holds, and its archive.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use pessimist_reference_check::TaskBundle;

const TASK_TEXT: &str = "name = 'toy'\nstep_seconds = 1\ndiscount = 0.9
observations = [{ name = 'position', min = -1, max = 1 }]\nactions = [{ name = 'force', min = -1, max = 1 }]\n";
const COMMAND: &str = "reference.command = ['sh', 'check.sh']";

fn write_files(directory: &Path, files: &[(&str, &str)]) {
    for (path, text) in files {
        fs::create_dir_all(directory.join(path).parent().unwrap()).unwrap();
        fs::write(directory.join(path), text).unwrap();
    }
}

fn list_files(bundle: &TaskBundle) -> Vec<String> {
    let bytes = bundle.to_archive();
    assert_eq!(TaskBundle::from_archive(&bytes).unwrap().to_archive(), bytes);
    let mut archive = tar::Archive::new(&bytes[..]);
    let files = archive.entries().unwrap().map(Result::unwrap).filter(|entry| entry.header().entry_type().is_file());
    files.map(|entry| entry.path().unwrap().display().to_string()).collect()
}

#[test]
fn bundle_holds_what_the_reference_needs_and_no_site_log_or_key() {
    let directory = tempfile::tempdir().unwrap();
    let long_path = format!("inputs/{}", "w".repeat(120));
    let paths = [
        "check.sh",
        &long_path,
        "sites/north.csv",
        "operator/key.pem",
        "cluster/authority/ca-key.pem",
        "cluster/nodes/a/data/ledger",
        "out/state/authority/ca-key.pem",
        "out/policy.onnx",
        "__pycache__/module.pyc",
    ];
    write_files(directory.path(), &paths.map(|path| (path, "text")));
    for (target, name) in [("sites", "linked-sites"), (".", "cycle"), ("absent", ".#task.toml")] {
        symlink(target, directory.path().join(name)).unwrap();
    }
    for (reference, expected) in [("", &["task.toml"][..]), (COMMAND, &["task.toml", "check.sh", &long_path])] {
        write_files(directory.path(), &[("task.toml", &format!("{TASK_TEXT}{reference}"))]);
        assert_eq!(list_files(&TaskBundle::from_path(directory.path()).unwrap()), expected);
    }
}

#[test]
fn reference_log_is_imported_from_the_bundle_wherever_it_was() {
    let rows: String = (0..200).map(|row| format!("{row},0.{},0.{},-1\n", row % 7, row % 5)).collect();
    let log = format!("timestamp,position,force,reward\n{rows}");
    for (path, file) in [("./log.csv", "task/log.csv"), ("../log.csv", "log.csv"), ("logs", "task/logs/a.csv")] {
        let [directory, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let text = format!("{TASK_TEXT}reference.log = '{path}'");
        write_files(directory.path(), &[("task/draft.toml", &text), (file, &log)]);
        let archive = TaskBundle::from_path(&directory.path().join("task/draft.toml")).unwrap().to_archive();
        drop(directory);
        let bundle = TaskBundle::from_archive(&archive).unwrap();
        bundle.write_files(copy.path()).unwrap();
        assert!(bundle.import_log(copy.path()).unwrap().is_some(), "{path}");
    }
}

#[test]
fn missing_and_oversized_files_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let get_error = || format!("{:#}", TaskBundle::from_path(directory.path()).unwrap_err());
    write_files(directory.path(), &[("task.toml", &format!("{TASK_TEXT}{COMMAND}\nreference.log = 'absent.csv'"))]);
    assert!(get_error().contains("absent.csv"));
    symlink("absent", directory.path().join("simulator")).unwrap();
    assert!(get_error().contains("simulator has no target"));
    fs::File::create(directory.path().join("absent")).unwrap().set_len(1 << 40).unwrap();
    assert!(get_error().contains("exceed 256 MiB"));
}

#[test]
fn archive_cannot_name_a_path_outside_the_task() {
    let create_archive = |name: &str, entry_type| {
        let mut header = tar::Header::new_gnu();
        header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
        header.set_entry_type(entry_type);
        header.set_size(2000);
        header.set_cksum();
        header.as_bytes().to_vec().into()
    };
    for (name, entry_type, expected) in [
        ("../key.pem", tar::EntryType::Regular, "outside the task"),
        ("/etc/passwd", tar::EntryType::Regular, "outside the task"),
        ("link", tar::EntryType::Symlink, "neither a file nor a directory"),
        ("task.toml", tar::EntryType::Regular, "ends within task.toml"),
    ] {
        let error = TaskBundle::from_archive(&create_archive(name, entry_type)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
