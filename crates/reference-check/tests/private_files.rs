//! A bundle holds no log, token or key, and a command can change nothing outside its own files.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use pessimist_heating_sim::{Form, load_oracle};
use pessimist_reference_check::{ReferenceCheck, Sandbox, TaskBundle};
use pessimist_task::{Reference, Task};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};

fn create_bundle(directory: &Path, files: &[(&str, &str)]) -> anyhow::Result<TaskBundle> {
    let reference = Reference { command: Some(vec!["sh".into(), "check.sh".into()]), ..Reference::default() };
    let task_text = toml::to_string(&Task { reference, ..Form::Standard.create_task() }).unwrap();
    for (path, text) in files.iter().chain([&("task.toml", &*task_text)]) {
        fs::create_dir_all(directory.join(path).parent().unwrap()).unwrap();
        fs::write(directory.join(path), text).unwrap();
    }
    TaskBundle::from_path(&directory.join("task.toml"))
}

fn list_bundled_files(directory: &Path, files: &[(&str, &str)]) -> Vec<String> {
    let bytes = create_bundle(directory, files).unwrap().to_archive();
    let mut archive = tar::Archive::new(&bytes[..]);
    let files = archive.entries().unwrap().map(Result::unwrap).filter(|entry| entry.header().entry_type().is_file());
    files.map(|entry| entry.path().unwrap().display().to_string()).collect()
}

#[test]
fn bundle_omits_the_targets_of_links_among_the_sites_and_their_logs() {
    let files = [("site.toml", "logs = ['logs']"), ("exports/2023.csv", ""), ("weather.csv", "")];
    for (link, target) in [
        ("sites/north.csv", "../exports/2023.csv"),
        ("sites/north", "../exports"),
        ("sites/north/2023.csv", "../../exports/2023.csv"),
        ("logs/2023.csv", "../exports/2023.csv"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(link);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, path).unwrap();
        assert_eq!(list_bundled_files(directory.path(), &files), ["task.toml", "weather.csv"], "{link}");
    }
}

#[test]
fn bundle_omits_a_linked_export_whatever_its_name() {
    for name in ["2023.xls", "2023.json", "2023.dat", "2023"] {
        for log_directory in ["sites/north", "plant/logs"] {
            let (directory, export) = (tempfile::tempdir().unwrap(), format!("exports/{name}"));
            let path = directory.path().join(log_directory);
            fs::create_dir_all(&path).unwrap();
            std::os::unix::fs::symlink(format!("../../{export}"), path.join(name)).unwrap();
            let files = [("site.toml", "logs = ['plant/logs']"), (&*export, ""), ("check.sh", "")];
            assert_eq!(
                list_bundled_files(directory.path(), &files),
                ["task.toml", "check.sh"],
                "{log_directory}/{name}"
            );
        }
    }
}

#[test]
fn bundle_keeps_the_target_of_a_sites_link_unless_it_can_be_a_log() {
    let files = [("check.sh", ""), ("weather.csv", "")];
    for (link, target, expected) in [
        ("sites/north/task", "../..", &["task.toml", "check.sh", "weather.csv"][..]),
        ("sites/north/script", "../../check.sh", &["task.toml", "check.sh", "weather.csv"]),
        ("sites/north/2023.csv", "../../check.sh", &["task.toml", "weather.csv"]),
        ("sites/north/log", "../../weather.csv", &["task.toml", "check.sh"]),
        ("sites/north", "..", &["task.toml", "check.sh"]),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(link);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, path).unwrap();
        assert_eq!(list_bundled_files(directory.path(), &files), expected, "{link}");
    }
}

#[test]
fn bundle_keeps_a_simulators_config_and_a_data_directory_that_no_site_uses() {
    let files = [
        ("site.toml", "data_directory = 'data'\nshared_columns = []"),
        ("data/signals.json", ""),
        ("data/weather.txt", ""),
        ("simulator.toml", "logs = ['data']\nseed = 1"),
    ];
    let paths = list_bundled_files(tempfile::tempdir().unwrap().path(), &files);
    assert_eq!(paths, ["task.toml", "data/weather.txt", "simulator.toml"]);
}

#[test]
fn bundle_omits_what_a_site_names_and_every_token_and_key() {
    let public_files = [("check.sh", "echo 1"), ("simulator/site.toml", "latitude = 60"), ("weather.bin", "")];
    let source_config = "data_directory = 'data'\n[source]\npassword_file = 'secret'";
    for private_files in [
        &[("site.toml", "logs = ['exports/']"), ("exports/2023/notes", "")][..],
        &[("site.toml", "logs = ['.']"), ("2023.csv", ""), ("old/2022.csv.gz", "")],
        &[("z/north.toml", "shared_columns = []\nlogs = ['../a.dat']"), ("a.dat", "")],
        &[("sites/north.toml", "logs = ['../exports/north']"), ("exports/north/2023.csv", "")],
        &[("north.toml", "logs = ['a.dat']"), ("a.dat", "")],
        &[("north.toml", "shared_columns = []"), ("north.parquet", "")],
        &[("north.toml", "shared_columns = []"), ("north/2023.csv", "")],
        &[("site.toml", source_config), ("data/fetched/rows", ""), ("secret", "")],
        &[("tokens/north.token", "pessimist-token-1.eyJh"), ("mail.txt", "Your token: pessimist-token-1.eyJh")],
        &[("key.pem", "-----BEGIN PRIVATE KEY-----\n")],
    ] {
        let directory = tempfile::tempdir().unwrap();
        let paths = list_bundled_files(directory.path(), &[&public_files, private_files].concat());
        assert_eq!(paths, ["task.toml", "check.sh", "simulator/site.toml", "weather.bin"], "{private_files:?}");
    }
    let error = create_bundle(tempfile::tempdir().unwrap().path(), &[("site.toml", "logs = [")]).unwrap_err();
    assert!(error.to_string().contains("site.toml is no valid TOML"), "{error}");
}

fn run_script(directory: &Path, script: &str, allowed_paths: &[&str]) -> f64 {
    let bundle = create_bundle(&directory.join("task"), &[("check.sh", script)]).unwrap();
    let sandbox = Sandbox {
        scratch_directory: directory.join("data/checks"),
        allowed_paths: allowed_paths.iter().map(Into::into).collect(),
        denied_paths: vec![directory.join("data")],
    };
    ReferenceCheck::from_bundle(bundle.into(), sandbox).unwrap().score_policy(&load_oracle()).unwrap()
}

#[test]
fn command_changes_neither_the_nodes_files_nor_its_shared_memory() {
    let (directory, record) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new_in("/dev/shm").unwrap());
    let key_path = directory.path().join("data/key");
    fs::create_dir(directory.path().join("data")).unwrap();
    fs::write(&key_path, "key").unwrap();
    fs::set_permissions(&key_path, Permissions::from_mode(0o600)).unwrap();
    let read_metadata =
        || key_path.metadata().map(|metadata| (metadata.mode(), metadata.mtime(), metadata.len())).unwrap();
    let expected = read_metadata();
    let changes = "key=../../../key; chmod a+r $key; touch -c -d 2001-01-01 $key; truncate -s 0 $key; rm -f $key";
    let own_changes = "cp -p check.sh $TMPDIR/copy && chmod +x $TMPDIR/copy && echo 1";

    let script = format!("{changes}\nrm -f {0}; echo 2 > {0} && cat {0} && {own_changes}", record.path().display());
    assert_eq!(run_script(directory.path(), &script, &[]), 1.0);
    assert_eq!((read_metadata(), fs::read(record.path()).unwrap()), (expected, Vec::new()));
    assert_eq!(run_script(directory.path(), &format!("{changes}\n{own_changes}"), &["/"]), 1.0);
    assert_eq!(read_metadata(), expected);
}

#[test]
fn read_only_directory_of_a_call_is_removed() {
    // Only this thread loses root's exemption from file modes.
    let empty = CapabilitySet::empty();
    set_capabilities(None, CapabilitySets { effective: empty, permitted: empty, inheritable: empty }).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let script = "mkdir -p a/b && touch a/b/c && chmod 500 a/b && chmod 0 a && echo 1";
    assert_eq!(run_script(directory.path(), script, &[]), 1.0);
    assert_eq!(fs::read_dir(directory.path().join("data/checks")).unwrap().count(), 0);
}

#[test]
fn output_of_a_running_command_does_not_fill_the_disk() {
    let script = "head -c 20000000 /dev/zero; while [ $(du -k $TMPDIR/stdout | cut -f1) -gt 2000 ]; do sleep 0.1; done";
    assert_eq!(run_script(tempfile::tempdir().unwrap().path(), &format!("{script}; echo; echo 1"), &[]), 1.0);
}

#[test]
fn allowed_path_in_shared_memory_protects_its_siblings() {
    let (cache, record) =
        (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::NamedTempFile::new_in("/dev/shm").unwrap());
    let (input, output_path) = (tempfile::NamedTempFile::new_in("/dev/shm").unwrap(), cache.path().join("output"));
    fs::write(input.path(), "1").unwrap();
    let [record_name, input_name, output_name, cache_name] =
        [record.path(), input.path(), &output_path, cache.path()].map(|path| path.to_str().unwrap());
    let script = format!("rm -f {record_name}; cp {input_name} {output_name} && cat {output_name}");
    assert_eq!(run_script(tempfile::tempdir().unwrap().path(), &script, &[cache_name, input_name]), 1.0);
    assert_eq!(fs::read_to_string(&output_path).unwrap(), "1");
    assert!(record.path().exists(), "the command has deleted a file outside its allowed path");
}

/// journal/bugs/open/bug-sandbox-rename-crosses-mounts.md
#[test]
#[should_panic(expected = "the command cannot link a file into its allowed path")]
fn command_links_its_temporary_file_into_an_allowed_path() {
    let (directory, cache) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let cache_path = cache.path().to_str().unwrap();
    let script =
        format!("touch $TMPDIR/a {cache_path}/b && if ln $TMPDIR/a {cache_path}/a; then echo 1; else echo 0; fi");
    let score = run_script(directory.path(), &script, &[cache_path]);
    assert_eq!(score, 1.0, "the command cannot link a file into its allowed path");
}

#[test]
fn command_with_an_allowed_path_cannot_change_the_mode_of_the_data_directory() {
    let directory = tempfile::tempdir().unwrap();
    let [data_directory, cache] = ["data", "cache"].map(|name| directory.path().join(name));
    [&data_directory, &cache].into_iter().try_for_each(fs::create_dir).unwrap();
    fs::set_permissions(&data_directory, Permissions::from_mode(0o700)).unwrap();
    run_script(directory.path(), "chmod 755 ../../..; echo 1", &[cache.to_str().unwrap()]);
    assert_eq!(data_directory.metadata().unwrap().mode() & 0o777, 0o700);
}

#[test]
fn command_changes_its_own_limits_and_priority_but_not_the_nodes() {
    let read_settings = || {
        let limits = fs::read_to_string("/proc/self/limits").unwrap();
        (limits, rustix::process::getpriority_process(Some(rustix::process::getpid())).unwrap())
    };
    let (directory, expected) = (tempfile::tempdir().unwrap(), read_settings());
    let changes = "prlimit --pid $PPID --msgqueue=1:1; renice -n 19 -p $PPID";
    let script = format!("{changes}\n[ $(nice -n 40 nice) = 19 ] && prlimit --nofile=77 sh -c 'ulimit -n'");
    assert_eq!(run_script(directory.path(), &script, &[]), 77.0);
    assert_eq!(read_settings(), expected);
}
