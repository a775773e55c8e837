//! Runs that lack sites of an earlier run, or have their revised logs.

use pessimist_learn::{
    Contribution, GlobalModel, MergeInput, PolicyBasis, RoundPosition, evaluate_upload, merge_contributions,
};
use pessimist_nn::TensorMap;
use pessimist_task::Log;

use crate::contexts;
use crate::fixture::{Fleet, create_settings, create_task, generate_log, measure_cost};

const BEST_RUN_SITES: [usize; 2] = [0, 1];

/// Only `BEST_RUN_SITES` have logged setpoints near the optimum. Their setpoints and temperatures are off by `error`.
fn generate_logs(error: f32, row_count: usize) -> Vec<Log> {
    generate_logs_with_margin(error, row_count, 40.0)
}

/// `margin` is that of the other sites.
fn generate_logs_with_margin(error: f32, row_count: usize, margin: f32) -> Vec<Log> {
    let generate_site_log = |site: usize| {
        let is_best_run = BEST_RUN_SITES.contains(&site);
        let mut log = generate_log(site as u64, row_count, if is_best_run { 4.0 } else { margin }, 1.0);
        let values = log.observations.iter_mut().skip(1).step_by(2).chain(&mut log.actions);
        values.filter(|_| is_best_run).for_each(|value| *value += error);
        log
    };
    (0..8).map(generate_site_log).collect()
}

/// Returns a fleet after its first run on [`generate_logs`].
fn train_fleet(error: f32) -> Fleet {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(error, 3000), create_settings());
    fleet.run_rounds(8, |_, _| ());
    fleet
}

/// Returns whether the run's last merge kept the policy.
pub fn run_without_sites(fleet: &mut Fleet, round_count: usize, absent_sites: &[usize]) -> bool {
    let remove_upload = |site, upload: &mut TensorMap| {
        if absent_sites.contains(&site) {
            *upload = TensorMap::default();
        }
    };
    fleet.run_rounds(round_count, remove_upload).basis == PolicyBasis::Missing
}

#[test]
fn policy_stays_while_the_sites_that_logged_its_actions_are_absent() {
    let mut fleet = train_fleet(0.0);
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
    let mut fleet = train_fleet(0.0);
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
    assert_eq!(merge_contributions(input).unwrap().basis, PolicyBasis::Present);

    for run_count in 1..=31 {
        let candidate = fleet.merge_scores(&fleet.create_states(0), &scores, position);
        assert_eq!(candidate.basis == PolicyBasis::Missing, run_count <= 30, "run {run_count}");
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

/// At a margin of 40, a fresh start misses the optimum too; see journal/bugs/open/bug-best-quarter-far-from-the-others.md.
#[test]
fn corrected_logs_restart_the_policy_once() {
    for (margin, can_reach_optimum) in [(32.0, true), (40.0, false)] {
        let mut fleet = Fleet::new(&create_task(), &generate_logs_with_margin(-8.0, 3000, margin), create_settings());
        let wrong_cost = measure_cost(&fleet.run_rounds(8, |_, _| ()).model.get_policy());
        fleet.replace_logs(&create_task(), &generate_logs_with_margin(0.0, 3000, margin));
        fleet.models.clear();
        let cost = measure_cost(&fleet.run_rounds(8, |_, _| ()).model.get_policy());
        // The second round finds the evaluation states, as a task's first round does.
        let is_trained: Vec<_> = fleet.models.iter().map(GlobalModel::is_trained).collect();
        assert_eq!(is_trained, [false, false, true, true, true, true, true, true], "margin {margin}");
        assert!(!can_reach_optimum || cost < 0.25 * wrong_cost, "cost {cost} after {wrong_cost}");
        assert_eq!(fleet.run_rounds(1, |_, _| ()).basis, PolicyBasis::Present, "margin {margin}");
    }
}

#[test]
fn policy_stays_while_its_logs_have_moved_away_from_the_others_but_not_when_they_grow() {
    let mut fleet = train_fleet(0.0);
    let policy = fleet.model.get_policy();
    fleet.replace_logs(&create_task(), &generate_logs(-8.0, 3000));
    for _ in 0..2 {
        assert_eq!(fleet.run_rounds(2, |_, _| ()).basis, PolicyBasis::Missing);
        assert!(fleet.model.get_policy() == policy);
    }
    fleet.replace_logs(&create_task(), &generate_logs(0.0, 4000));
    assert_eq!(fleet.run_rounds(1, |_, _| ()).basis, PolicyBasis::Present);
}

#[test]
fn log_of_another_season_is_neither_missing_nor_corrected() {
    for demand_change in [-15.0, 15.0] {
        let (mut fleet, mut logs) = (train_fleet(0.0), generate_logs(0.0, 3000));
        for site in BEST_RUN_SITES {
            let Log { observations, actions, .. } = &mut logs[site];
            observations.iter_mut().chain(actions).for_each(|value| *value += demand_change);
        }
        fleet.replace_logs(&create_task(), &logs);
        assert_eq!(fleet.run_rounds(1, |_, _| ()).basis, PolicyBasis::Present, "demand_change {demand_change}");
    }
}

/// The best-run sites keep the temperature below the demand, and a wrong reward pays for that deficit.
#[test]
fn rewards_that_turn_toward_the_other_sites_restart_the_policy_and_the_opposite_keeps_it() {
    let generate_site_logs = |is_wrong: bool| -> Vec<Log> {
        let generate_site_log = |site: usize| {
            let is_best_run = BEST_RUN_SITES.contains(&site);
            let mut log = generate_log(site as u64, 3000, if is_best_run { -4.0 } else { 20.0 }, 1.0);
            let rows = log.rewards.iter_mut().zip(log.observations.chunks(2)).filter(|_| is_best_run && is_wrong);
            rows.for_each(|(reward, state)| *reward = state[0] - state[1]);
            log
        };
        (0..8).map(generate_site_log).collect()
    };
    for (is_first_wrong, expected) in [(true, PolicyBasis::Corrected), (false, PolicyBasis::Missing)] {
        let mut fleet = Fleet::new(&create_task(), &generate_site_logs(is_first_wrong), create_settings());
        fleet.run_rounds(6, |_, _| ());
        fleet.replace_logs(&create_task(), &generate_site_logs(!is_first_wrong));
        assert_eq!(fleet.run_rounds(1, |_, _| ()).basis, expected, "is_first_wrong {is_first_wrong}");
    }
}
