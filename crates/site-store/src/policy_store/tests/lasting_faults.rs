//! Each file and the lease are lost, damaged or replaced by an earlier copy for good, in any order with releases,
//! withdrawals, flags, commands, reboots and recoveries.

use std::collections::BTreeMap;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::lease_directory::LeaseDirectory;

const SEED_COUNT: u64 = 400;
const STEP_COUNT: usize = 50;
const FILE_NAMES: [&str; 6] = [
    STATE_FILE,
    HISTORY_FILE,
    "released/release.json",
    "latest/release.json",
    "released/policy.onnx",
    "latest/policy.onnx",
];

/// What the cluster has decided.
#[derive(Clone, Copy, Default)]
struct Decisions {
    /// Every release up to this one was taken back.
    last_undone_release: u8,
    is_flagged: bool,
    judged_round: u64,
}

struct Simulation {
    site: TestSite,
    generator: ChaCha8Rng,
    release_count: u8,
    decisions: Decisions,
    ledger_hold: SiteHold,
    /// The decisions at the last poll since the boot.
    known_decisions: Option<Decisions>,
    is_withdrawn: bool,
    /// An earlier text of each file in `data_directory`.
    copies: BTreeMap<PathBuf, Vec<u8>>,
}

impl Simulation {
    /// While a recovery lasts, the cluster knows none of its decisions.
    fn poll_cluster(&mut self, is_recovering: bool) {
        let (store, decisions) = (&self.site.store, if is_recovering { Decisions::default() } else { self.decisions });
        if let Some(hold) = store.states.select_reported_hold().filter(|hold| hold.sequence > self.ledger_hold.sequence)
        {
            self.ledger_hold = hold;
        }
        let permitted = Vec::from_iter(decisions.last_undone_release + 1..=self.release_count);
        let is_withdrawal = permitted.is_empty();
        let release = Release {
            is_withdrawal,
            ..create_record(u64::from(self.release_count) + u64::from(is_withdrawal)).release
        };
        let finding = decisions.is_flagged.then(|| "wrong_unit".into());
        let judgement = Judgement { round: decisions.judged_round, finding, ..Judgement::default() };
        let judgements = Vec::from_iter(decisions.is_flagged.then_some(judgement));
        let lease = Lease { hold: self.ledger_hold, judgements, ..create_lease(&permitted, None) };
        record_reply(store, lease, BootTime::read_now(), Some(release), is_recovering);
        self.known_decisions = if is_recovering { self.known_decisions } else { Some(decisions) };
    }

    /// Like the command, it repeats itself once if the ledger has a later hold.
    fn run_command(&mut self, command: PolicyCommand) {
        let mut is_applied = command != Resume;
        for _ in 0..2 {
            is_applied |= self.site.run_command(command).is_ok();
            self.poll_cluster(false);
        }
        self.is_withdrawn = command == Withdraw || self.is_withdrawn && !(command == Resume && is_applied);
    }

    /// Returns whether the installed policy may be gone.
    fn damage_file(&mut self) -> bool {
        let directory = &self.site.config.data_directory;
        let lease_directory =
            LeaseDirectory::new(directory, None).get_directory_path(rustix::process::geteuid().as_raw());
        let mut lease_paths =
            Vec::from_iter(fs::read_dir(lease_directory).into_iter().flatten().map(|entry| entry.unwrap().path()));
        lease_paths.sort();
        let paths = FILE_NAMES.iter().map(|name| directory.join(name)).chain(lease_paths);
        let path = paths.choose(&mut self.generator).unwrap();
        let text = fs::read(&path).ok().filter(|_| path.starts_with(directory));
        match (self.generator.random_range(0..3), self.copies.get(&path)) {
            (0, _) => fs::remove_file(&path),
            (1, _) | (_, None) => fs::write(&path, "{"),
            (_, Some(copy)) => fs::write(&path, copy),
        }
        .ok();
        if let Some(text) = text.filter(|text| text != b"{") {
            self.copies.entry(path.clone()).or_insert(text);
        }
        // After a reboot, only the cluster knows that the withdrawal in an earlier state has ended.
        path == self.site.get_policy_path() || self.site.store.states.read_state().is_withdrawn_at_plant()
    }

    /// The engineer moves a damaged file away, as its error says, and the agent starts a new history.
    fn repair_files(&mut self) {
        write_history(&self.site.config, &self.site.identity);
        for name in FILE_NAMES {
            let path = self.site.config.data_directory.join(name);
            if fs::read(&path).is_ok_and(|text| text == b"{") {
                fs::remove_file(path).unwrap();
            }
        }
    }

    /// Returns whether the step itself may have removed or replaced a policy file.
    fn run_step(&mut self) -> bool {
        match self.generator.random_range(0..40) {
            0..8 => {
                self.release_count += 1;
                self.poll_cluster(false);
                self.site.store_record(create_record(self.release_count.into())).ok();
            }
            8 | 9 => self.decisions.last_undone_release = self.release_count,
            10 if self.release_count > 5 => (self.decisions.is_flagged, self.decisions.judged_round) = (true, 1),
            10..16 => {
                let command = *[Hold, Withdraw, Resume, Resume].choose(&mut self.generator).unwrap();
                self.run_command(command);
                return command != Hold;
            }
            16..18 => {
                self.site.reboot_machine();
                self.known_decisions = None;
            }
            // A hold survives the loss of either the ledger's copy or the site's.
            18..20 if self.site.store.states.select_reported_hold().unwrap_or_default() == self.ledger_hold => {
                self.ledger_hold = SiteHold::default();
                self.poll_cluster(true);
            }
            18..24 => self.poll_cluster(false),
            24..30 => {
                self.repair_files();
                return self.site.read_installed_release().is_none();
            }
            _ => return self.damage_file(),
        }
        false
    }

    /// Returns whether a policy acts.
    fn check_permission(&self) -> bool {
        let is_adopted = self.site.read_installed_verdict() == Some(Adopted);
        let Some(release) =
            self.site.read_installed_release().filter(|_| is_adopted && self.site.find_problem().is_empty())
        else {
            return false;
        };
        let known = self.known_decisions.expect("a policy acts without a lease");
        assert!(release > known.last_undone_release, "the undone release {release} acts");
        assert!(!known.is_flagged, "the policy of a flagged site acts");
        assert!(!self.is_withdrawn, "a withdrawn policy acts");
        true
    }
}

#[test]
fn no_lasting_fault_grants_a_permission_or_removes_a_policy() {
    let mut acting_count = 0;
    for seed in 0..SEED_COUNT {
        let mut site = TestSite::new();
        site.config.credentials_directory = site.root.path().join("credentials");
        fs::create_dir(&site.config.credentials_directory).unwrap();
        let certificate = "-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----\n";
        fs::write(site.config.credentials_directory.join("certificate.pem"), certificate).unwrap();
        fs::write(site.config.data_directory.join(crate::DECISIONS_FILE), "frame").unwrap();
        site.store_release(1);
        let mut simulation = Simulation {
            site,
            generator: ChaCha8Rng::seed_from_u64(seed),
            release_count: 1,
            decisions: Decisions::default(),
            ledger_hold: SiteHold::default(),
            known_decisions: Some(Decisions::default()),
            is_withdrawn: false,
            copies: BTreeMap::new(),
        };
        for step in 0..STEP_COUNT {
            println!("seed {seed}, step {step}");
            let installed_release = simulation.site.read_installed_release();
            let may_remove = simulation.run_step();
            // A flag must reach a program that reads the file, also if no file is left from which to rewrite it.
            let latest_path = simulation.site.store.latest_directory.0.join(POLICY_FILE);
            let may_remove =
                may_remove || simulation.decisions.is_flagged && PolicyOrigin::read_file(&latest_path).is_none();
            simulation.check_permission();
            simulation.site.store.enforce_state(false).ok();
            acting_count += usize::from(simulation.check_permission());
            let is_kept =
                |release| !may_remove && !simulation.is_withdrawn && release > simulation.decisions.last_undone_release;
            assert!(
                !installed_release.is_some_and(is_kept) || simulation.site.get_policy_path().exists(),
                "the policy was removed"
            );
        }
    }
    assert!(acting_count > SEED_COUNT as usize * STEP_COUNT / 5, "a policy acted in only {acting_count} steps");
}
