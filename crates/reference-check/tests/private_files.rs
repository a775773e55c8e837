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

#[test]
fn bundle_omits_what_a_site_names_and_every_token_and_key() {
    let public_files = [("check.sh", "echo 1"), ("simulator/site.toml", "latitude = 60"), ("weather.bin", "")];
    let source_config = "data_directory = 'data'\n[source]\npassword_file = 'secret'";
    for private_files in [
        &[("site.toml", "logs = ['exports/']"), ("exports/2023/notes", "")][..],
        &[("site.toml", "logs = ['.']"), ("2023.csv", ""), ("old/2022.csv.gz", "")],
        &[("z/north.toml", "shared_columns = []\nlogs = ['../a.dat']"), ("a.dat", "")],
        &[("north.toml", "shared_columns = []"), ("north.parquet", "")],
        &[("site.toml", source_config), ("data/fetched/rows", ""), ("secret", "")],
        &[("tokens/north.token", "pessimist-token-1.eyJh"), ("mail.txt", "Your token: pessimist-token-1.eyJh")],
        &[("key.pem", "-----BEGIN PRIVATE KEY-----\n")],
    ] {
        let directory = tempfile::tempdir().unwrap();
        let bytes = create_bundle(directory.path(), &[&public_files, private_files].concat()).unwrap().to_archive();
        let mut archive = tar::Archive::new(&bytes[..]);
        let files =
            archive.entries().unwrap().map(Result::unwrap).filter(|entry| entry.header().entry_type().is_file());
        let paths: Vec<_> = files.map(|entry| entry.path().unwrap().display().to_string()).collect();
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
