//! Files that are lost, damaged, hidden or restored, in any order with the cluster's and the plant's decisions.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::DECISIONS_FILE;

const SEED_COUNT: u64 = 150;
const STEP_COUNT: usize = 40;
const FILE_NAMES: [&str; 4] = [STATE_FILE, HISTORY_FILE, "released/release.json", "latest/release.json"];

/// A site beside a model of the ledger.
struct Simulation {
    site: TestSite,
    generator: ChaCha8Rng,
    release_count: u8,
    /// Every release up to this one was taken back.
    last_undone_release: u8,
    ledger_hold: SiteHold,
    /// The value of `last_undone_release` at the site's last poll.
    known_undone_release: u8,
    /// The last command that the cluster has confirmed left the plant withdrawn.
    is_withdrawn: bool,
    copy: Option<PathBuf>,
}

impl Simulation {
    /// Like the cluster, the lease covers the three newest releases and those that the poll names.
    fn poll_cluster(&mut self) {
        let store = &self.site.store;
        if let Some(hold) = store.states.select_reported_hold().filter(|hold| hold.sequence > self.ledger_hold.sequence)
        {
            self.ledger_hold = hold;
        }
        let named = store.list_stored_releases().into_iter().map(|release| release.release as u8);
        let covered = named.chain(self.release_count.saturating_sub(2)..=self.release_count);
        let permitted = Vec::from_iter(covered.filter(|release| *release > self.last_undone_release));
        let is_withdrawal = self.last_undone_release == self.release_count;
        let release = Release {
            is_withdrawal,
            ..create_record(u64::from(self.release_count) + u64::from(is_withdrawal)).release
        };
        let lease = Lease { hold: self.ledger_hold, ..create_lease(&permitted, None) };
        record_reply(store, lease, BootTime::read_now(), Some(release), false);
        self.known_undone_release = self.last_undone_release;
    }

    fn run_agent(&mut self) {
        if self.generator.random_bool(0.7) {
            self.poll_cluster();
        }
        self.site.store.enforce_state(false).ok();
    }

    fn run_command(&mut self, command: PolicyCommand) {
        self.poll_cluster();
        self.site.run_command(command).unwrap();
        self.poll_cluster();
        assert_eq!(self.ledger_hold.is_held, command != Resume);
        self.is_withdrawn = command == Withdraw || self.is_withdrawn && command == Hold;
    }

    /// Hides or damages a file or the whole directory while the agent runs, and then puts it back.
    fn interrupt_disk(&mut self) {
        let directory = self.site.config.data_directory.clone();
        let name = FILE_NAMES.choose(&mut self.generator).unwrap();
        let path = if self.generator.random_bool(0.3) { directory.clone() } else { directory.join(name) };
        let hidden_path = self.site.root.path().join("hidden");
        if fs::rename(&path, &hidden_path).is_err() {
            return;
        }
        match self.generator.random_range(0..3) {
            0 => fs::create_dir(&path).unwrap(),
            1 if path != directory => fs::write(&path, "{").unwrap(),
            _ => {}
        }
        self.run_agent();
        self.check_permission();
        if path == directory || *name == STATE_FILE {
            assert_ne!(self.site.find_problem(), "");
        }
        fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).ok();
        fs::rename(hidden_path, path).unwrap();
        self.site.store.enforce_state(false).unwrap();
    }

    /// Returns whether the step may replace the installed policy of a held site.
    fn run_step(&mut self) -> bool {
        match self.generator.random_range(0..20) {
            0..6 => {
                self.release_count += 1;
                self.poll_cluster();
                self.site.store_release(self.release_count.into());
            }
            6 => self.last_undone_release = self.release_count,
            7..10 => self.run_command(Hold),
            10 => {
                let command = *[Withdraw, Resume, Resume].choose(&mut self.generator).unwrap();
                self.run_command(command);
                return true;
            }
            11 | 12 => self.site.reboot_machine(),
            13 => match self.copy.take() {
                None => self.copy = Some(self.site.copy_data()),
                Some(copy) => {
                    self.site.restore_data(&copy);
                    fs::remove_dir_all(copy).unwrap();
                    self.check_permission();
                    // The copy may have another policy, or a withdrawal that only the cluster can end.
                    self.poll_cluster();
                    self.site.store.enforce_state(false).unwrap();
                    return true;
                }
            },
            14 => self.run_agent(),
            _ => self.interrupt_disk(),
        }
        false
    }

    fn check_permission(&self) {
        if let Some(release) = self.site.read_installed_release().filter(|_| self.site.find_problem().is_empty()) {
            assert!(release > self.known_undone_release && !self.is_withdrawn, "release {release} acts");
        }
    }
}

#[test]
fn nothing_withdrawn_acts_and_only_a_withdrawal_removes_a_held_policy() {
    let mut old_policy_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut site = TestSite::new();
        site.config.credentials_directory = site.root.path().join("credentials");
        fs::create_dir(&site.config.credentials_directory).unwrap();
        let certificate = "-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----\n";
        fs::write(site.config.credentials_directory.join("certificate.pem"), certificate).unwrap();
        fs::write(site.config.data_directory.join(DECISIONS_FILE), "frame").unwrap();
        site.store_release(1);
        let mut simulation = Simulation {
            site,
            generator: ChaCha8Rng::seed_from_u64(seed),
            release_count: 1,
            last_undone_release: 0,
            ledger_hold: SiteHold::default(),
            known_undone_release: 0,
            is_withdrawn: false,
            copy: None,
        };
        for _ in 0..STEP_COUNT {
            let held_release = simulation.site.read_installed_release().filter(|_| simulation.ledger_hold.is_held);
            let may_replace = simulation.run_step();
            simulation.check_permission();
            let is_kept = |release: &u8| !may_replace && *release > simulation.last_undone_release;
            if let Some(release) = held_release.filter(is_kept) {
                assert_eq!(simulation.site.read_installed_release(), Some(release));
                old_policy_count += usize::from(release + 3 <= simulation.release_count);
            }
        }
        simulation.poll_cluster();
        simulation.site.store.enforce_state(false).unwrap();
        if let Some(release) = simulation.site.read_installed_release() {
            assert!(release > simulation.last_undone_release && !simulation.is_withdrawn);
            assert_eq!(simulation.site.find_problem(), "");
        }
    }
    assert!(old_policy_count > 100, "only {old_policy_count} steps had a policy that a lease covers only by name");
}

#[test]
fn lost_state_file_grants_no_clearance_and_ends_no_hold() {
    for (has_decisions, verdict) in [(true, Some(Uncleared)), (true, None), (false, Some(Uncleared))] {
        let mut site = TestSite::new();
        site.store_record(PolicyRecord { adopted: false, verdict, ..create_record(1) }).unwrap();
        site.run_command(Hold).unwrap();
        site.store_release(2);
        fs::write(site.config.data_directory.join(DECISIONS_FILE), if has_decisions { "frame" } else { "" }).unwrap();
        fs::remove_file(site.config.data_directory.join(STATE_FILE)).unwrap();
        site.reboot_machine();
        site.store.enforce_state(false).unwrap();
        assert!(site.find_problem().contains("no valid state.json"));
        assert_eq!(site.read_installed_release(), Some(1));
        assert_eq!(site.store.states.create_first_state().judgements, []);

        site.run_command(Hold).unwrap();
        site.receive_lease(create_lease(&[1, 2], None));
        site.store.enforce_state(false).unwrap();
        assert_eq!((site.read_installed_release(), site.find_problem().as_str()), (Some(1), ""));
    }
}

#[test]
fn last_offline_command_wins_although_the_ledger_has_stored_an_earlier_one() {
    for commands in [&[Withdraw, Resume][..], &[Hold, Resume], &[Withdraw, Resume, Hold], &[Hold, Withdraw, Resume]] {
        for stored_index in 0..commands.len() {
            let mut site = TestSite::new();
            site.store_release(1);
            let run_command = |command: &PolicyCommand| {
                site.run_command(*command).unwrap();
                site.store.states.select_reported_hold().unwrap()
            };
            let holds = Vec::from_iter(commands.iter().map(run_command));
            site.reboot_machine();
            site.receive_lease(Lease { hold: holds[stored_index], ..create_lease(&[1], None) });
            site.store.enforce_state(false).unwrap();
            let (actual, expected) = (site.store.states.select_reported_hold().unwrap(), holds[holds.len() - 1]);
            assert_eq!(SiteHold { sequence: expected.sequence, ..actual }, expected, "{commands:?} {stored_index}");
            assert_eq!(actual.sequence > expected.sequence, stored_index < holds.len() - 1);
        }
    }
}

#[test]
fn offline_withdrawal_beside_an_unmounted_disk_applies_when_the_disk_returns() {
    let mut site = TestSite::new();
    site.store_release(1);
    let lease = Lease { hold: SiteHold { sequence: 5, ..SiteHold::default() }, ..create_lease(&[1], None) };
    site.receive_lease(lease.clone());
    site.store.enforce_state(false).unwrap();
    let copy = site.copy_data();
    site.reboot_machine();
    fs::remove_dir_all(&site.config.data_directory).unwrap();
    fs::create_dir(&site.config.data_directory).unwrap();
    site.run_command(Withdraw).unwrap_err();
    site.restore_data(&copy);
    site.receive_lease(lease);
    assert!(site.find_problem().contains("withdrawn at this plant"));
    assert_eq!(site.store.states.select_reported_hold().unwrap().sequence, 6);
}

#[test]
fn held_policy_stops_when_the_plant_retracts_its_meters_verification() {
    for judgements in [Vec::new(), vec![Judgement { round: 1, ..Judgement::default() }]] {
        let mut site = TestSite::new();
        let (record, lease) = (create_record(1), Lease { judgements, ..create_lease(&[1], None) });
        let mut policy = SitePolicy::from_onnx(&create_files(&record).onnx).unwrap();
        policy.metadata.insert(crate::METER_VERIFIED_KEY.into(), "true".into());
        site.store.store_latest(record, Some(PolicyFiles { onnx: policy.to_onnx(), task_text: None })).unwrap();
        site.run_command(Hold).unwrap();
        for is_verified in [true, false, true] {
            site.config.meter_verified = is_verified;
            site.store = site.open_store();
            site.receive_lease(lease.clone());
            let problem = LeaseCheck::new(&SiteConfig::default(), &site.get_policy_path()).find_problem();
            assert_eq!(problem.is_none(), is_verified);
            assert_eq!(site.store.read_status().unwrap().lease_problem, problem);
        }
    }
}

#[test]
fn withdrawal_applies_while_a_paused_agent_holds_the_lock() {
    let site = TestSite::new();
    site.store_release(1);
    let (lock, start) = (site.store.lock_directory().unwrap(), std::time::Instant::now());
    let command_store = site.open_store();
    let command = std::thread::spawn(move || command_store.apply_command(Withdraw));
    while site.find_problem().is_empty() {
        assert!(start.elapsed().as_secs() < 60, "the policy still acts");
        std::thread::yield_now();
    }
    drop(lock);
    command.join().unwrap().unwrap();
    assert_eq!(site.read_installed_release(), None);
}
