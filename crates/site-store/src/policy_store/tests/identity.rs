//! A lease and a hold belong to one site of one cluster.

use super::*;

#[test]
fn lease_hold_and_judgements_do_not_reach_another_site_or_cluster_at_the_same_path() {
    for is_same_cluster in [true, false] {
        let site = TestSite::new();
        site.store_release(1);
        let copy = site.copy_data();
        site.receive_lease(create_lease(&[1], Some("wrong_unit")));
        site.run_command(Withdraw).unwrap();

        let cluster = site.root.path().display().to_string();
        let (cluster, name) = if is_same_cluster { (cluster, "south") } else { (cluster + "-new", "north") };
        site.restore_data(&copy);
        write_history(&site.config, &HistoryHeader::new(cluster, name.into()));
        let other = PolicyStore::new(&site.config);
        assert!(site.find_problem().contains("has no lease"));
        record_reply(&other, create_lease(&[1], None), BootTime::read_now(), None, false);
        assert_eq!(site.find_problem(), "");
        other.apply_command(Resume).unwrap();
        other.states.clear_runtime_state().unwrap();

        site.restore_data(&copy);
        assert!(site.find_problem().contains("withdrawn at this plant"));
    }
}

#[test]
fn agent_or_withdrawal_in_a_moved_directory_ends_the_lease_of_the_earlier_one() {
    for is_withdrawal in [false, true] {
        let [site, unrelated_site] = [(); 2].map(|()| TestSite::new());
        [&site, &unrelated_site].iter().for_each(|site| site.store_release(1));
        let moved = PolicyStore::new(&SiteConfig { data_directory: site.copy_data(), ..SiteConfig::default() });
        assert_eq!(site.find_problem(), "");
        if is_withdrawal {
            moved.apply_command(Withdraw).unwrap()
        } else {
            moved.states.end_other_leases()
        }
        moved.states.clear_runtime_state().unwrap();
        assert!(site.find_problem().contains("has no lease"));
        assert_eq!(unrelated_site.find_problem(), "");
    }
}

#[test]
fn unconfirmed_withdrawal_that_release_0_4_0_keeps_in_memory_applies_until_the_next_command() {
    let site = TestSite::new();
    site.store_release(1);
    let directory = crate::lease_directory::LeaseDirectory::new(&site.config.data_directory, None);
    let path = directory.get_directory_path(rustix::process::geteuid().as_raw()).join("hold.json");
    let text = r#"{"format_version": 1, "sequence": 2, "is_held": true, "withdrawn_at_ms": 5, "is_confirmed": false}"#;
    fs::write(&path, text).unwrap();
    let problem = site.find_problem();
    site.run_command(Resume).unwrap();
    let later_problem = site.find_problem();
    fs::remove_file(path).unwrap();
    assert_eq!([problem, later_problem], ["the policy was withdrawn at this plant", ""]);
}
