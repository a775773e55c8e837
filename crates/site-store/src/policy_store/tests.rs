mod faults;
mod identity;
mod lasting_faults;

use std::fs;
use std::path::Path;

use PolicyCommand::{Approve, Hold, Resume, Withdraw};
use VerdictKind::{Adopted, InsufficientEvidence, Uncleared, Vetoed};
use pessimist_files::copy_directory;
use pessimist_types::{Judgement, Lease};
use tempfile::TempDir;

use super::*;
use crate::clock::BootTime;
use crate::policy_directory::RECORD_FILE;
use crate::{LeaseCheck, PollContext};

/// An enrolled site. Release n has version 10 n, unless a test says otherwise.
struct TestSite {
    root: TempDir,
    identity: HistoryHeader,
    config: SiteConfig,
    /// The agent's store. Each command has its own.
    store: PolicyStore,
}

impl Drop for TestSite {
    fn drop(&mut self) {
        self.store.states.clear_runtime_state().unwrap();
    }
}

fn create_record(release: u64) -> PolicyRecord {
    let release = Release { release, version: 10 * release, hash: Hash([release as u8; 32]), ..Release::default() };
    PolicyRecord { release, adopted: true, verdict: Some(Adopted), checked_at_ms: Some(1), ..PolicyRecord::default() }
}

fn create_files(record: &PolicyRecord) -> PolicyFiles {
    let mut policy = SitePolicy::from_onnx(include_bytes!("../../../site-policy/tests/version-1/policy.onnx")).unwrap();
    policy.verdict.kind = get_verdict(record);
    policy.metadata.insert("version_hash".into(), record.release.hash.to_string());
    PolicyFiles { onnx: policy.to_onnx(), task_text: Some(b"task".into()) }
}

fn create_lease(releases: &[u8], finding: Option<&str>) -> Lease {
    let judgement =
        finding.map(|finding| Judgement { round: 1, finding: Some(finding.into()), ..Judgement::default() });
    let versions = releases.iter().map(|&release| Hash([release; 32])).collect();
    Lease { versions, judgements: judgement.into_iter().collect(), ..Lease::default() }
}

/// A directory at the path of the pending record fails each write of a policy, as a full disk does.
fn block_writes(directory: &PolicyDirectory) -> PathBuf {
    let path = directory.0.join("pending-release.json");
    fs::create_dir(&path).unwrap();
    path
}

fn write_history(config: &SiteConfig, identity: &HistoryHeader) {
    fs::write(config.data_directory.join(HISTORY_FILE), serde_json::to_string(identity).unwrap() + "\n").unwrap();
}

fn record_reply(store: &PolicyStore, lease: Lease, time: BootTime, release: Option<Release>, is_restoring: bool) {
    let stored_releases = &store.list_stored_releases();
    let context = PollContext { requested_at: time, stored_releases, release, is_restricting_only: is_restoring };
    store.states.record_lease(lease, context).unwrap();
}

impl TestSite {
    fn new() -> Self {
        // In tmpfs, the many fsyncs take no time.
        let root = TempDir::new_in("/dev/shm").unwrap();
        let config = SiteConfig { data_directory: root.path().join("data"), ..SiteConfig::default() };
        let identity = HistoryHeader::new(root.path().display().to_string(), "north".into());
        let store = PolicyStore::with_identity(&config, Some(identity.clone()));
        store.initialize_site().unwrap();
        write_history(&config, &identity);
        let site = Self { root, identity, config, store };
        site.receive_lease(create_lease(&[1, 2, 3, 4], None));
        site
    }

    fn receive_lease(&self, lease: Lease) {
        record_reply(&self.store, lease, BootTime::read_now(), None, false);
    }

    fn store_record(&self, record: PolicyRecord) -> Result<()> {
        let files = create_files(&record);
        self.store.store_latest(record, Some(files))
    }

    fn store_release(&self, release: u64) {
        self.store_record(create_record(release)).unwrap();
    }

    fn run_command(&self, command: PolicyCommand) -> Result<()> {
        self.open_store().apply_command(command)
    }

    fn open_store(&self) -> PolicyStore {
        PolicyStore::with_identity(&self.config, Some(self.identity.clone()))
    }

    fn reboot_machine(&mut self) {
        self.store.states.clear_runtime_state().unwrap();
        self.store = self.open_store();
    }

    fn copy_data(&self) -> PathBuf {
        let path = self.root.path().join("copy");
        copy_directory(&self.config.data_directory, &path, &[]).unwrap();
        path
    }

    fn restore_data(&self, copy: &Path) {
        fs::remove_dir_all(&self.config.data_directory).unwrap();
        copy_directory(copy, &self.config.data_directory, &[]).unwrap();
    }

    fn get_policy_path(&self) -> PathBuf {
        self.store.released_directory.0.join(POLICY_FILE)
    }

    fn read_installed_release(&self) -> Option<u8> {
        PolicyOrigin::read_file(&self.get_policy_path()).map(|origin| origin.version_hash.0[0])
    }

    fn read_installed_verdict(&self) -> Option<VerdictKind> {
        PolicyOrigin::read_file(&self.get_policy_path()).map(|origin| origin.verdict)
    }

    /// Returns the empty text if the policy may act.
    fn find_problem(&self) -> String {
        LeaseCheck::new(&self.config, &self.get_policy_path()).find_problem().unwrap_or_default()
    }
}

#[test]
fn held_release_is_installed_only_when_approved() {
    let site = TestSite::new();
    site.store_release(1);
    site.run_command(Hold).unwrap();
    site.store_release(2);
    assert!(site.run_command(Approve(Some(1))).unwrap_err().to_string().contains("is 2, not 1"));
    assert_eq!(site.read_installed_release(), Some(1));
    site.run_command(Approve(Some(2))).unwrap();
    site.store_release(3);
    site.store.enforce_state(false).unwrap();
    assert_eq!(site.read_installed_release(), Some(2));
}

#[test]
fn local_withdrawal_lasts_until_resumed() {
    let mut site = TestSite::new();
    site.store_release(1);
    site.run_command(Withdraw).unwrap();
    site.reboot_machine();
    site.store_release(2);
    assert_eq!(site.read_installed_release(), None);
    site.run_command(Resume).unwrap();
    assert_eq!(site.read_installed_release(), Some(2));
    site.store_release(3);
    assert_eq!(site.read_installed_release(), Some(3));
}

#[test]
fn policy_acts_only_under_a_lease_of_this_boot_that_has_not_expired() {
    let mut site = TestSite::new();
    site.store_release(1);
    site.store.enforce_state(false).unwrap();
    assert_eq!(site.find_problem(), "");
    site.reboot_machine();
    assert!(site.find_problem().contains("has no lease"));
    let link = site.root.path().join("current.onnx");
    std::os::unix::fs::symlink(site.get_policy_path(), &link).unwrap();
    for path in [site.get_policy_path(), link, site.store.latest_directory.0.join(POLICY_FILE)] {
        let without_config = LeaseCheck::new(&SiteConfig::default(), &path);
        assert!(without_config.find_problem().unwrap().contains("has no lease"), "{path:?}");
    }
    record_reply(&site.store, create_lease(&[1], None), BootTime::read_now(), None, true);
    assert!(site.find_problem().contains("has no lease"), "a cluster that is being restored grants none");
    for (time, expected) in [
        (BootTime::read_now().subtract_hours(71), ""),
        (BootTime::read_now().subtract_hours(73), "the site's lease has expired"),
        (BootTime::read_now().with_other_boot(), "the site has no lease"),
    ] {
        record_reply(&site.store, create_lease(&[1], None), time, None, false);
        assert_eq!(site.find_problem().split(':').next(), Some(expected));
    }
    assert_eq!(site.read_installed_release(), Some(1));
}

#[test]
fn earlier_copy_undoes_no_withdrawal_and_no_flag() {
    let withdrawal = SiteHold { sequence: 2, is_held: true, withdrawn_at_ms: Some(1) };
    for (lease, expected_problem, expected_verdict) in [
        (create_lease(&[], None), "withdrawn or rolled back", None),
        (Lease { hold: withdrawal, ..create_lease(&[1], None) }, "withdrawn at this plant", None),
        (create_lease(&[1], Some("wrong_unit")), "wrong_unit", Some(Vetoed)),
        (create_lease(&[1], Some("opposite_effect")), "opposite way", Some(Uncleared)),
    ] {
        for is_rebooted in [false, true] {
            let mut site = TestSite::new();
            site.store_release(1);
            let copy = site.copy_data();
            site.receive_lease(lease.clone());
            site.store.enforce_state(false).unwrap();
            site.restore_data(&copy);
            if is_rebooted {
                site.reboot_machine();
                assert!(site.find_problem().contains("has no lease"));
                site.receive_lease(lease.clone());
            }
            assert!(site.find_problem().contains(expected_problem), "{}", site.find_problem());
            site.store.enforce_state(false).unwrap();
            assert_eq!(site.read_installed_verdict(), expected_verdict);
        }
    }
}

#[test]
fn earlier_copy_does_not_undo_an_unconfirmed_withdrawal_before_the_next_boot() {
    let site = TestSite::new();
    site.store_release(1);
    let copy = site.copy_data();
    site.run_command(Withdraw).unwrap();
    site.restore_data(&copy);
    assert!(site.find_problem().contains("withdrawn at this plant"));
    assert!(site.store.states.select_reported_hold().unwrap().withdrawn_at_ms.is_some());
}

#[test]
fn flag_stops_a_held_policy_until_it_ends_and_leaves_its_file() {
    let site = TestSite::new();
    site.store_release(1);
    site.run_command(Hold).unwrap();
    site.receive_lease(create_lease(&[1], Some("wrong_unit")));
    site.store.enforce_state(false).unwrap();
    assert!(site.find_problem().contains("wrong_unit"));
    assert!(!site.store.read_status().unwrap().installed.unwrap().adopted);
    site.receive_lease(Lease {
        judgements: vec![Judgement { round: 2, ..Judgement::default() }],
        ..create_lease(&[1], None)
    });
    assert_eq!((site.find_problem().as_str(), site.read_installed_verdict()), ("", Some(Adopted)));
}

#[test]
fn no_command_lifts_a_flag_that_arrived_on_a_full_disk() {
    for command in [Hold, Withdraw, Resume, Approve(None)] {
        let site = TestSite::new();
        site.store_release(1);
        let blocker = block_writes(&site.store.latest_directory);
        site.receive_lease(create_lease(&[1], Some("wrong_unit")));
        site.store.enforce_state(false).unwrap_err();
        site.run_command(command).ok();
        fs::remove_dir(blocker).unwrap();
        site.run_command(Resume).unwrap();
        assert!(site.read_installed_verdict().is_none_or(|verdict| verdict == Vetoed), "{command:?}");
    }
}

#[test]
fn hold_keeps_a_fault_while_latest_is_not_writable() {
    let site = TestSite::new();
    site.store_release(1);
    let blocker = block_writes(&site.store.latest_directory);
    site.store_record(PolicyRecord { adopted: false, verdict: Some(Vetoed), ..create_record(1) }).unwrap_err();
    assert_eq!(site.read_installed_verdict(), Some(Vetoed));
    site.run_command(Hold).unwrap();
    fs::remove_dir(blocker).unwrap();
    site.run_command(Resume).unwrap();
    assert!(site.read_installed_verdict().is_none_or(|verdict| verdict == Vetoed));
}

#[test]
fn write_error_removes_the_installed_policy_only_for_a_stricter_verdict() {
    for (installed, derived, expected) in [
        (Adopted, Adopted, Some(1)),
        (Adopted, InsufficientEvidence, None),
        (InsufficientEvidence, InsufficientEvidence, Some(1)),
        (InsufficientEvidence, Vetoed, None),
    ] {
        let site = TestSite::new();
        let create_record = |kind| PolicyRecord { adopted: kind == Adopted, verdict: Some(kind), ..create_record(1) };
        site.store_record(create_record(installed)).unwrap();
        block_writes(&site.store.released_directory);
        site.store_record(create_record(derived)).unwrap_err();
        assert_eq!(site.read_installed_release(), expected, "{installed:?} {derived:?}");
    }
}

#[test]
fn later_verdict_on_a_held_release_is_reported() {
    let site = TestSite::new();
    let vetoed = PolicyRecord { adopted: false, verdict: Some(Vetoed), reason: "vetoed".into(), ..create_record(1) };
    site.store_release(1);
    site.run_command(Hold).unwrap();
    let repeated = PolicyRecord { checked_at_ms: Some(2), ..create_record(1) };
    for (record, expected) in [(&repeated, None), (&vetoed, Some(&vetoed))] {
        site.store_record(record.clone()).unwrap();
        assert_eq!(site.store.read_status().unwrap().get_uninstalled_record(), expected);
    }
}

#[test]
fn lost_directory_gets_no_policy_until_the_engineer_resumes() {
    let site = TestSite::new();
    fs::remove_dir_all(&site.config.data_directory).unwrap();
    fs::create_dir(&site.config.data_directory).unwrap();
    site.store_record(create_record(2)).unwrap_err();
    assert!(site.run_command(Resume).unwrap_err().to_string().contains("unmounted"));
    write_history(&site.config, &site.identity);
    site.store_release(2);
    site.store.enforce_state(false).unwrap();
    assert!(site.store.read_status().unwrap().is_held_after_data_loss && site.read_installed_release().is_none());
    site.run_command(Resume).unwrap();
    assert_eq!((site.read_installed_release(), site.find_problem().as_str()), (Some(2), ""));
}

#[test]
fn held_policy_of_release_0_2_0_reports_its_files_verdict_and_gets_a_calibration() {
    let site = TestSite::new();
    let mut policy = SitePolicy::from_onnx(&create_files(&create_record(1)).onnx).unwrap();
    policy.metadata.insert("task_hash".into(), "task".into());
    let store_file = |policy: &SitePolicy| {
        let files = PolicyFiles { onnx: policy.to_onnx(), task_text: None };
        site.store.store_latest(PolicyRecord { verdict: None, ..create_record(1) }, Some(files)).unwrap();
        site.store.read_status().unwrap().installed.unwrap()
    };
    assert!(store_file(&policy).adopted);
    policy.verdict.kind = InsufficientEvidence;
    let installed = store_file(&policy);
    assert_eq!((installed.adopted, installed.verdict), (false, Some(policy.verdict.kind)));

    site.run_command(Hold).unwrap();
    let held_onnx = policy.to_onnx();
    policy.metadata.insert("pessimist.calibration".into(), "{}".into());
    store_file(&policy);
    assert_eq!(fs::read(site.get_policy_path()).unwrap(), held_onnx);
    assert!(site.store.released_directory.0.join("policy.calibration.json").exists());
}

#[test]
fn undone_release_is_neither_kept_nor_approved_nor_stored_again_after_a_reboot() {
    for is_held in [false, true] {
        let mut site = TestSite::new();
        site.store_release(1);
        is_held.then(|| site.run_command(Hold).unwrap());
        site.store_release(2);
        // The site missed withdrawal 3, and has not derived release 4.
        site.receive_lease(create_lease(&[4], None));
        site.store.enforce_state(false).unwrap();
        assert_eq!(site.read_installed_release(), None);
        site.reboot_machine();
        site.store_release(2);
        assert!(site.run_command(Approve(Some(2))).unwrap_err().to_string().contains(UNDONE_REASON));
        site.run_command(Resume).unwrap();
        assert_eq!(site.read_installed_release(), None);
        site.store_release(4);
        assert_eq!(site.read_installed_release(), Some(4));
    }
}

#[test]
fn rolled_back_policy_stops_acting_at_once_and_its_file_awaits_the_replacement_unless_held() {
    for (is_held, is_rollback, expected) in [(false, true, Some(2)), (false, false, None), (true, true, None)] {
        let site = TestSite::new();
        site.store_release(2);
        is_held.then(|| site.run_command(Hold).unwrap());
        let release = Release { release: 3, restored_release: is_rollback.then_some(1), ..create_record(1).release };
        record_reply(&site.store, create_lease(&[1], None), BootTime::read_now(), Some(release), false);
        assert!(site.find_problem().contains("rolled back"));
        // The agent has restarted, and has no view yet.
        PolicyStore::new(&site.config).enforce_state(true).unwrap();
        assert_eq!(site.read_installed_release(), expected);
        site.run_command(Approve(Some(2))).unwrap_err();
    }
}

#[test]
fn record_describes_its_policy_after_an_interrupted_write() {
    let site = TestSite::new();
    site.run_command(Hold).unwrap();
    site.store_release(2);
    // The write of release.json fails after that of the policy. Restoring the file gives the state after a kill.
    let (directory, record) = (&site.store.latest_directory, create_record(3));
    let record_path = directory.0.join(RECORD_FILE);
    let earlier_record = fs::read(&record_path).unwrap();
    fs::remove_file(&record_path).unwrap();
    fs::create_dir(&record_path).unwrap();
    directory.write_policy(&record, Some(&create_files(&record))).unwrap_err();
    fs::remove_dir(&record_path).unwrap();
    fs::write(&record_path, earlier_record).unwrap();

    assert!(site.run_command(Approve(Some(2))).unwrap_err().to_string().contains("is 3, not 2"));
    site.run_command(Approve(Some(3))).unwrap();
    assert_eq!(site.read_installed_release(), Some(3));
    site.store_release(4);
    assert_eq!(site.store.read_status().unwrap().latest, Some(create_record(4)));
}

#[test]
fn state_beside_the_policy_survives_every_change_of_the_policy() {
    let site = TestSite::new();
    site.store_release(1);
    let paths = ["trial.json", "supervisor.json", "trial.lock"]
        .map(|extension| site.get_policy_path().with_extension(extension));
    paths.iter().for_each(|path| fs::write(path, "state").unwrap());
    let other_task = PolicyFiles { onnx: vec![20], task_text: Some(b"other task".into()) };
    site.store.store_latest(create_record(2), Some(other_task)).unwrap();
    site.receive_lease(create_lease(&[3], None));
    site.store.enforce_state(false).unwrap();
    site.store.store_log_problem(create_record(3)).unwrap();
    site.run_command(Withdraw).unwrap();
    site.run_command(Resume).unwrap();
    assert_eq!(paths.map(|path| fs::read_to_string(path).unwrap()), ["state"; 3]);
}

#[test]
fn resumption_is_recorded_only_after_the_installed_policy_could_not_act() {
    for (verdict, has_trial, is_withdrawn, is_rolled_back, expected) in [
        (Adopted, false, false, false, false),
        (Adopted, true, true, false, true),
        (Adopted, true, false, true, true),
        (Vetoed, true, false, false, true),
        (InsufficientEvidence, true, false, false, false),
        (InsufficientEvidence, false, false, false, true),
    ] {
        for is_held in [false, true] {
            let mut site = TestSite::new();
            site.store.has_trial = has_trial;
            let record = PolicyRecord { adopted: verdict == Adopted, verdict: Some(verdict), ..create_record(1) };
            site.store_record(record).unwrap();
            fs::write(site.get_policy_path().with_extension("supervisor.json"), "").unwrap();
            is_held.then(|| site.store.apply_command(Hold).unwrap());
            is_withdrawn.then(|| site.store.apply_command(Withdraw).unwrap());
            is_rolled_back.then(|| site.receive_lease(create_lease(&[2], None)));
            site.store_release(2);
            site.store.apply_command(if is_held { Approve(None) } else { Resume }).unwrap();
            let is_recorded = site.get_policy_path().with_extension("resumption.json").exists();
            assert_eq!(is_recorded, expected, "{verdict:?} {has_trial} {is_withdrawn} {is_rolled_back} {is_held}");
        }
    }
}

#[test]
fn unusable_log_keeps_only_the_policy_of_the_same_release_and_equipment() {
    for (release, equipment, expected) in [(1, "", Some(1)), (2, "", None), (1, "equipment_changed = 2026-03-01", None)]
    {
        let site = TestSite::new();
        site.store_release(1);
        let data_directory = site.config.data_directory.clone();
        let store = PolicyStore::new(&SiteConfig { data_directory, ..toml::from_str(equipment).unwrap() });
        store.store_log_problem(create_record(release)).unwrap();
        assert_eq!(site.read_installed_release(), expected);
    }
}

#[test]
fn upgrade_imports_the_strictest_copy_and_the_flag_and_removes_the_earlier_files() {
    let mut site = TestSite::new();
    site.store_release(1);
    site.config.credentials_directory = site.root.path().join("credentials");
    fs::create_dir(&site.config.credentials_directory).unwrap();
    fs::remove_file(site.config.data_directory.join(STATE_FILE)).unwrap();
    let entry = serde_json::json!({"task_hash": Hash::default(), "finding": "wrong_unit"});
    let files = [
        ("data/hold.json", r#"{"held_at_ms": 5, "withdrawn_at_ms": null}"#.into()),
        ("credentials/withdrawal-copy.json", r#"{"held_at_ms": 7, "withdrawn_at_ms": 7}"#.into()),
        ("data/task-findings.json", format!(r#"{{"entries": [{entry}], "last_diagnosis": [3, 3, "wrong_unit"]}}"#)),
    ];
    files.iter().for_each(|(name, text)| fs::write(site.root.path().join(name), text).unwrap());
    site.reboot_machine();
    assert_eq!(site.store.read_status().unwrap().withdrawn_at_ms, Some(7));
    site.store.enforce_state(false).unwrap();
    assert!(site.read_installed_release().is_none());
    assert!(files.iter().all(|(name, _)| !site.root.path().join(name).exists()));
    site.run_command(Resume).unwrap();
    assert_eq!(site.read_installed_verdict(), Some(Vetoed));
}
