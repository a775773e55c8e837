//! Runs that lack sites of an earlier run.

use pessimist_learn::{Contribution, GlobalModel, MergeInput, RoundPosition, evaluate_upload, merge_contributions};
use pessimist_nn::TensorMap;

use crate::contexts;
use crate::fixture::{Fleet, create_settings, create_task, generate_log, measure_cost};

const BEST_RUN_SITES: [usize; 2] = [0, 1];

/// Returns a fleet after its first run. Only `BEST_RUN_SITES` have logged setpoints near the optimum.
fn train_fleet() -> Fleet {
    let get_margin = |site| if BEST_RUN_SITES.contains(&site) { 4.0 } else { 40.0 };
    let logs: Vec<_> = (0..8).map(|site| generate_log(site as u64, 3000, get_margin(site), 1.0)).collect();
    let mut fleet = Fleet::new(&create_task(), &logs, create_settings());
    fleet.run_rounds(8, |_, _| ());
    fleet
}

/// Returns whether the run's last merge kept the policy.
fn run_without_sites(fleet: &mut Fleet, round_count: usize, absent_sites: &[usize]) -> bool {
    let remove_upload = |site, upload: &mut TensorMap| {
        if absent_sites.contains(&site) {
            *upload = TensorMap::default();
        }
    };
    fleet.run_rounds(round_count, remove_upload).is_policy_kept
}

#[test]
fn policy_stays_while_the_sites_that_logged_its_actions_are_absent() {
    let mut fleet = train_fleet();
    let policy = fleet.model.get_policy();
    for _ in 0..3 {
        run_without_sites(&mut fleet, 3, &BEST_RUN_SITES);
        let [expected, cost] = [&policy, &fleet.model.get_policy()].map(measure_cost);
        assert!(fleet.model.get_policy() == policy, "the cost has changed from {expected} to {cost}");
    }
    assert!(!run_without_sites(&mut fleet, 2, &[]), "training does not resume with the returned sites");
    assert!(!run_without_sites(&mut fleet, 2, &[5, 6, 7]), "the absence of badly run sites stops the training");
}

#[test]
fn absent_sites_keep_the_policy_for_30_runs_unless_they_are_revoked() {
    let mut fleet = train_fleet();
    let (position, states) = (RoundPosition { index_in_run: 0, round_count: 1 }, fleet.create_states(0));
    let evaluate_site = |index: usize| {
        let (site, upload) =
            (format!("site-{index}"), fleet.learners[index].train_round(&fleet.model, position, &|| false));
        (site.clone(), evaluate_upload(&upload.unwrap(), &site, &states).unwrap())
    };
    let scores: Vec<_> = (2..8).map(evaluate_site).collect();
    let contributions: Vec<_> =
        scores.iter().map(|(site, scores)| Contribution { site, staleness: 0, scores }).collect();
    let input =
        MergeInput { revoked_sites: &["site-0", "site-1"], ..MergeInput::new(&states, &contributions, position) };
    assert!(!merge_contributions(input).unwrap().is_policy_kept);

    for run_count in 1..=31 {
        let candidate = fleet.merge_scores(&fleet.create_states(0), &scores, position);
        assert_eq!(candidate.is_policy_kept, run_count <= 30, "run {run_count}");
        fleet.state = candidate.merge_state;
    }
}

#[test]
fn fleet_effects_stay_while_too_few_sites_that_measured_them_are_present() {
    let mut fleet =
        Fleet::new(&contexts::create_task(), &contexts::generate_logs(contexts::DESIGNS)[..5], create_settings());
    fleet.run_rounds(4, |_, _| ());
    let get_effects = |model: &GlobalModel| model.get_policy().metadata.get("pessimist.fleet_effects").cloned();
    let expected = get_effects(&fleet.model);
    assert!(expected.is_some());
    for absent_site in [4, 4, 3] {
        run_without_sites(&mut fleet, 2, &[absent_site]);
        assert_eq!(get_effects(&fleet.model), expected, "without site {absent_site}");
    }
}
