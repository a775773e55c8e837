//! Faulty logs and uploads.

use pessimist_learn::{
    Candidate, Contribution, Diagnosis, MergeInput, RoundPosition, Settings, evaluate_upload, merge_contributions,
};
use pessimist_nn::TensorMap;
use pessimist_task::{Coverage, Log, LogBuilder, Role, Variable};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Fleet, change_tensor, create_settings, create_task, generate_log, generate_logs, measure_cost};

fn list_faults(candidate: &Candidate) -> Vec<(usize, Diagnosis)> {
    let flagged = candidate.evidence.iter().enumerate().filter(|(_, site)| site.flagged);
    flagged.map(|(index, site)| (index, site.diagnosis.unwrap())).collect()
}

fn is_covered(candidate: &Candidate, observation: [f32; 2]) -> bool {
    let coverage = Coverage::from_json(&candidate.model.get_policy().metadata[Coverage::METADATA_KEY], 2).unwrap();
    coverage.find_unseen_value(&observation).is_none()
}

#[test]
fn flipped_and_scaled_critics_are_flagged_and_harmless() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(12, 1.0), create_settings());
    let candidate = fleet.run_rounds(16, |site, upload| {
        change_tensor(upload, "critic_scale", |scale| scale * [-1.0, 100.0].get(site).unwrap_or(&1.0));
    });
    let flagged: Vec<_> = candidate.evidence.iter().filter(|evidence| evidence.flagged).collect();
    assert_eq!(flagged.iter().map(|evidence| &evidence.site).collect::<Vec<_>>(), ["site-0", "site-1"]);
    assert!(flagged.iter().all(|evidence| evidence.weight == 0.0));
    let cost = measure_cost(&candidate.model.get_policy());
    assert!(cost < 2.0, "cost {cost}");
}

#[test]
fn sites_with_false_high_returns_do_not_hide_the_best_starting_policy() {
    // Only the first two sites have good operators, and the last six log their costs as gains.
    let create_log =
        |index| generate_log(index, 3000, if index < 2 { 3.0 } else { 7.0 }, [1.0, -1.0][index as usize / 16]);
    let mut fleet = Fleet::new(&create_task(), &(0..22).map(create_log).collect::<Vec<_>>(), create_settings());
    fleet.has_check = true;
    let cost = measure_cost(&fleet.run_rounds(2, |_, _| ()).model.get_policy());
    assert!(cost < 15.0, "cost {cost}");
}

#[test]
fn the_first_policy_does_not_imitate_one_site() {
    let create_log = |index| generate_log(index, 3000, if index == 0 { 2.0 } else { 7.0 }, 1.0);
    let mut fleet = Fleet::new(&create_task(), &(0..5).map(create_log).collect::<Vec<_>>(), create_settings());
    fleet.has_check = true;
    // The first operator costs about 4, and the others about 49.
    let cost = measure_cost(&fleet.run_rounds(2, |_, _| ()).model.get_policy());
    assert!((36.0..64.0).contains(&cost), "cost {cost}");
}

#[test]
fn finite_garbage_from_a_minority_is_harmless() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(12, 1.0), create_settings());
    let candidate = fleet.run_rounds(16, |site, upload| {
        if let Some(&value) = [0.0, 1e-30, 0.01, 3e38].get(site) {
            let names: Vec<String> = upload.get_tensors().keys().cloned().collect();
            names.iter().for_each(|name| change_tensor(upload, name, |_| value));
        }
    });
    let honest_logs = &generate_logs(12, 1.0)[4..];
    let honest_candidate = Fleet::new(&create_task(), honest_logs, create_settings()).run_rounds(16, |_, _| ());
    let [cost, honest_cost] =
        [&candidate, &honest_candidate].map(|candidate| measure_cost(&candidate.model.get_policy()));
    assert!(cost < 2.0_f32.min(honest_cost + 1.0), "cost {cost}, and {honest_cost} with only the honest sites");
    assert!(candidate.evidence.iter().all(|evidence| evidence.weight.is_finite() && evidence.disagreement.is_finite()));
}

#[test]
fn one_faulty_sensor_does_not_widen_the_coverage() {
    let candidate =
        Fleet::new(&create_task(), &generate_logs(4, 1.0), create_settings()).run_rounds(1, |site, upload| {
            change_tensor(upload, "coverage", |bound| if site == 0 { 100.0 * bound } else { bound });
        });
    assert!(is_covered(&candidate, [80.0, 84.0]) && !is_covered(&candidate, [80.0, 400.0]));
}

#[test]
fn uploads_of_zeros_still_merge() {
    let candidate = Fleet::new(&create_task(), &generate_logs(2, 1.0), create_settings()).run_rounds(4, |_, upload| {
        let names: Vec<String> = upload.get_tensors().keys().cloned().collect();
        names.iter().for_each(|name| change_tensor(upload, name, |_| 0.0));
    });
    assert!(measure_cost(&candidate.model.get_policy()).is_finite());
}

#[test]
fn reversed_meters_with_the_best_support_are_outvoted_and_trusted_again_once_corrected() {
    let mut logs: Vec<_> =
        (0..12).map(|seed| generate_log(seed, 3000, if seed < 3 { 1.0 } else { 7.0 }, 1.0)).collect();
    let corrected_logs = logs.clone();
    for log in &mut logs[..3] {
        log.rewards
            .iter_mut()
            .zip(log.observations.chunks(2))
            .for_each(|(reward, state)| *reward += 40.0 * (state[1] - state[0]));
    }
    let mut fleet = Fleet::new(&create_task(), &logs, create_settings());
    let candidate = fleet.run_rounds(12, |_, _| ());
    assert_eq!(list_faults(&candidate), [0, 1, 2].map(|index| (index, Diagnosis::ReversedEffect)));
    let cost = measure_cost(&candidate.model.get_policy());
    let settings = Settings { diagnose_effects: false, ..create_settings() };
    let undiagnosed = Fleet::new(&create_task(), &logs, settings).run_rounds(12, |_, _| ());
    assert!(list_faults(&undiagnosed).is_empty() && undiagnosed.model.get_policy() == candidate.model.get_policy());
    let honest_model = Fleet::new(&create_task(), &logs[3..], create_settings()).run_rounds(12, |_, _| ()).model;
    let honest_cost = measure_cost(&honest_model.get_policy());
    // The honest operators cost about 49.
    assert!(
        cost < 20.0 && cost < honest_cost + 0.1 * (49.0 - honest_cost),
        "cost {cost}, and {honest_cost} without faults"
    );
    fleet.replace_logs(&create_task(), &corrected_logs);
    assert_eq!(list_faults(&fleet.run_rounds(1, |_, _| ())), []);
}

#[test]
fn each_kind_of_fault_and_a_log_without_variation_are_named() {
    let mut logs = generate_logs(10, 1.0);
    logs[0].observations.iter_mut().for_each(|value| *value = 1.8 * *value + 32.0);
    logs[1].observations.iter_mut().skip(1).step_by(2).for_each(|value| *value *= 0.1);
    logs[2].rewards[1500..].iter_mut().for_each(|reward| *reward *= 1.5);
    logs[3] = generate_log(3, 12_000, 7.0, 1.0);
    logs[3].rewards.iter_mut().enumerate().for_each(|(row, reward)| *reward *= 1.0 + row as f32 / 20_000.0);
    logs[4].actions.fill(85.0);
    let candidate = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(2, |_, _| ());
    let expected = [Diagnosis::WrongUnit, Diagnosis::WrongUnit, Diagnosis::StepChange, Diagnosis::Drift];
    assert_eq!(list_faults(&candidate), expected.into_iter().enumerate().collect::<Vec<_>>());
    assert_eq!(candidate.evidence[4].diagnosis, Some(Diagnosis::LowVariation));
    assert!(is_covered(&candidate, [80.0, 84.0]) && !is_covered(&candidate, [150.0, 84.0]));
}

#[test]
fn a_round_gives_the_same_model_without_its_flagged_uploads() {
    let mut logs = generate_logs(16, 1.0);
    logs[0].observations.iter_mut().for_each(|value| *value = 1.8 * *value + 32.0);
    logs[1].rewards.iter_mut().for_each(|reward| *reward = -*reward);
    logs[2].rewards[1500..].iter_mut().for_each(|reward| *reward *= 1.5);
    logs[3] = generate_log(3, 12_000, 7.0, 1.0);
    logs[3].rewards.iter_mut().enumerate().for_each(|(row, reward)| *reward *= 1.0 + row as f32 / 20_000.0);
    let mut fleet = Fleet::new(&create_task(), &logs, create_settings());
    fleet.run_rounds(2, |_, _| ());

    let (position, states) = (RoundPosition { index_in_run: 2, round_count: 4 }, fleet.create_states(2));
    let evaluations: Vec<_> = (fleet.learners.iter_mut().enumerate())
        .map(|(index, learner)| {
            let (site, upload) = (format!("site-{index}"), learner.train_round(&fleet.model, position, &|| false));
            (evaluate_upload(&upload.unwrap(), &site, &states).unwrap(), site, if index < 4 { 2 } else { 0 })
        })
        .collect();
    let contributions: Vec<_> = evaluations
        .iter()
        .map(|(scores, site, staleness)| Contribution { site, staleness: *staleness, scores })
        .collect();
    let [candidate, honest_candidate] = [&contributions[..], &contributions[4..]]
        .map(|contributions| merge_contributions(MergeInput::new(&states, contributions, position)).unwrap());
    let expected = [Diagnosis::WrongUnit, Diagnosis::ReversedEffect, Diagnosis::StepChange, Diagnosis::Drift];
    assert_eq!(list_faults(&candidate), expected.into_iter().enumerate().collect::<Vec<_>>());
    assert!(candidate.model == honest_candidate.model, "the flagged uploads changed the model");
    assert!(candidate.model != fleet.model);
}

#[test]
fn a_site_stays_flagged_in_a_round_with_too_few_sites_for_a_comparison() {
    for expected in [Diagnosis::WrongUnit, Diagnosis::ReversedEffect, Diagnosis::StepChange] {
        let mut logs: Vec<_> = (0..3).map(|seed| generate_log(seed, 3000, 5.0, 1.0)).collect();
        match expected {
            Diagnosis::WrongUnit => logs[0].observations.iter_mut().for_each(|value| *value = 1.8 * *value + 32.0),
            Diagnosis::ReversedEffect => logs[0].rewards.iter_mut().for_each(|reward| *reward = -*reward),
            _ => logs[0].rewards[1500..].iter_mut().for_each(|reward| *reward *= 1.5),
        }
        let mut fleet = Fleet::new(&create_task(), &logs, create_settings());
        assert_eq!(list_faults(&fleet.run_rounds(3, |_, _| ())), [(0, expected)]);

        for index_in_run in 3..5 {
            let (position, states) =
                (RoundPosition { index_in_run, round_count: 6 }, fleet.create_states(index_in_run));
            let scores: Vec<_> = (fleet.learners[..2].iter_mut().enumerate())
                .map(|(index, learner)| {
                    let (site, upload) =
                        (format!("site-{index}"), learner.train_round(&fleet.model, position, &|| false));
                    let scores = evaluate_upload(&upload.unwrap(), &site, &states).unwrap();
                    (site, scores)
                })
                .collect();
            let candidate = fleet.merge_scores(&states, &scores, position);
            assert_eq!(list_faults(&candidate), [(0, expected)]);
            (fleet.model, fleet.state) = (candidate.model, candidate.merge_state);
        }
    }
}

/// See `journal/bugs/fixed/learner/bug-constant-gain-error-is-not-flagged.md`.
#[test]
fn a_constant_gain_error_changes_neither_the_flags_nor_the_policy() {
    let costs = [1.0, 1.5].map(|gain| {
        let logs = [gain, 1.0, 1.0, 1.0].into_iter().zip(0..).map(|(gain, seed)| generate_log(seed, 3000, 5.0, gain));
        let candidate =
            Fleet::new(&create_task(), &logs.collect::<Vec<_>>(), create_settings()).run_rounds(4, |_, _| ());
        assert_eq!(list_faults(&candidate), []);
        measure_cost(&candidate.model.get_policy())
    });
    // The operators cost about 25.
    assert!((costs[0] - costs[1]).abs() < 1.0, "costs {costs:?}");
}

#[test]
fn the_coverage_and_the_roles_recover_after_a_run_of_wrong_logs() {
    let mut logs: Vec<_> = (0..4).map(|seed| generate_log(seed, 400, 4.0, 1.0)).collect();
    logs.iter_mut().flat_map(|log| &mut log.observations).for_each(|value| *value = 1.8 * *value + 32.0);
    let mut fleet = Fleet::new(&create_task(), &logs, create_settings());
    let read_effect_on_demand = |candidate: &Candidate| {
        let metadata = TensorMap::from_bytes(&candidate.model.to_bytes()).unwrap().metadata;
        serde_json::from_str::<serde_json::Value>(&metadata["description"]).unwrap()[1]["partial_r_squared"][0]
            .as_f64()
            .unwrap()
    };
    let candidate = fleet.run_rounds(3, |_, _| ());
    assert!(is_covered(&candidate, [176.0, 183.0]) && read_effect_on_demand(&candidate) == 1.0);
    fleet.replace_logs(&create_task(), &generate_logs(4, 1.0));
    let candidate = fleet.run_rounds(24, |_, _| ());
    assert!(is_covered(&candidate, [80.0, 84.0]) && !is_covered(&candidate, [150.0, 84.0]));
    assert!(read_effect_on_demand(&candidate) < 0.002);
    let cost = measure_cost(&candidate.model.get_policy());
    assert!(cost < 4.0, "cost {cost}");
}

/// See `journal/bugs/fixed/learner/bug-trial-plant-flagged-wrong-unit.md`.
#[test]
fn a_higher_flow_is_a_wrong_unit_only_if_low_setpoints_cannot_explain_it() {
    let mut task = create_task();
    task.observations[1].role = Some(Role::Controlled);
    let has_wrong_unit = |margin: f32, flow_factor: f32| {
        let mut logs = generate_logs(6, 1.0);
        logs[0] = generate_log(0, 3000, margin, 1.0);
        // The second observation becomes a flow, which rises as the temperature falls.
        for (site, log) in logs.iter_mut().enumerate() {
            let factor = if site == 0 { flow_factor } else { 1.0 };
            log.observations.chunks_mut(2).for_each(|state| state[1] = factor * 30.0 / (state[1] - 35.0));
        }
        let candidate = Fleet::new(&task, &logs, create_settings()).run_rounds(1, |_, _| ());
        list_faults(&candidate).contains(&(0, Diagnosis::WrongUnit))
    };
    let cases = [(-22.0, 1.0), (4.0, 2.2), (-22.0, 3.6), (-22.0, 0.01)];
    assert_eq!(cases.map(|(margin, flow_factor)| has_wrong_unit(margin, flow_factor)), [false, true, true, true]);
}

/// See `journal/bugs/fixed/learner/bug-trial-plant-flagged-wrong-unit.md`.
#[test]
fn a_wide_or_unrelated_action_does_not_explain_a_temperature_in_fahrenheit() {
    let mut task = create_task();
    task.observations[1].role = Some(Role::Controlled);
    task.actions.push(Variable::new("pump", 0.0, 100.0));
    // The temperature follows the setpoint, and not the pump.
    let generate_log = |seed, [setpoint_width, pump_mean, unit_factor]: [f32; 3]| {
        let (mut builder, mut rng, mut temperature) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(seed), 45.0);
        builder.start_segment("loop", 0);
        for _ in 0..3000 {
            let [demand, setpoint, pump, noise] = rng.random::<[f32; 4]>().map(|value| 10.0 * (value - 0.5));
            let actions = [79.0 + setpoint_width * setpoint - setpoint_width, pump_mean + pump];
            builder.push_row(
                &[80.0 + demand, unit_factor * temperature],
                &actions,
                -(demand - setpoint).powi(2),
                false,
            );
            temperature = 45.0 + 0.1 * (actions[0] - 78.0) + noise;
        }
        builder.build_log()
    };
    for parameters in [[5.0, 60.0, 2.5], [1.0, 30.0, 2.5]] {
        let logs =
            [0, 1, 2, 3, 4, 5].map(|site| generate_log(site, if site == 0 { parameters } else { [1.0, 60.0, 1.0] }));
        let candidate = Fleet::new(&task, &logs, create_settings()).run_rounds(1, |_, _| ());
        assert_eq!(
            candidate.evidence[0].diagnosis,
            Some(Diagnosis::WrongUnit),
            "the sensor in Fahrenheit is not flagged with {parameters:?}"
        );
    }
}

/// The first three of 12 sites have operators with `margin`, and rewards that put the optimum `optimum_error` too low.
/// Like the honest sites, they ask for a lower temperature, but also beyond the true optimum.
fn generate_logs_with_wrong_optimum(margin: f32, optimum_error: f32) -> Vec<Log> {
    let mut logs = generate_logs(12, 1.0);
    for (seed, log) in (0..).zip(&mut logs[..3]) {
        *log = generate_log(seed, 3000, margin, 1.0);
        let errors = log.observations.chunks(2).map(|state| state[1] - state[0] + optimum_error);
        log.rewards = errors.map(|error| -error.powi(2) / 3.0).collect();
    }
    logs
}

/// See `journal/bugs/open/bug-quarter-errs-near-the-policy.md`.
#[test]
fn a_quarter_that_errs_only_near_the_policy_leaves_it_above_the_honest_operators() {
    for optimum_error in [0.0, 12.0] {
        let logs = generate_logs_with_wrong_optimum(1.0, optimum_error);
        let candidate = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(16, |_, _| ());
        let cost = measure_cost(&candidate.model.get_policy());
        assert!(cost < 16.0, "the policy loses to the operators with optimum_error {optimum_error}: cost {cost}");
        assert_eq!(candidate.conflicting_actions.is_empty(), optimum_error == 0.0);
    }
}

/// See `journal/bugs/fixed/learner/bug-absent-site-disables-shared-range.md`.
#[test]
fn a_faulty_quarter_causes_a_conflict_while_honest_sites_are_absent() {
    for (absent_sites, optimum_error) in [(&[4][..], 12.0), (&[5, 6, 7, 11], 12.0), (&[5, 6, 7, 11], 0.0)] {
        let logs = generate_logs_with_wrong_optimum(1.0, optimum_error);
        let candidate = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(16, |index, upload| {
            if absent_sites.contains(&index) {
                *upload = TensorMap::default();
            }
        });
        let cost = measure_cost(&candidate.model.get_policy());
        assert!(cost < 16.0, "the policy loses to the operators without sites {absent_sites:?}: cost {cost}");
        assert_eq!(candidate.conflicting_actions.is_empty(), optimum_error == 0.0);
    }
}

#[test]
fn a_gradient_conflict_outlasts_a_refusal_and_ends_with_its_run() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs_with_wrong_optimum(1.0, 12.0), create_settings());
    let candidate = fleet.run_rounds(16, |_, _| ());
    assert_eq!(candidate.conflicting_actions, [0]);

    fleet.state = candidate.refusal_state;
    fleet.replace_logs(&create_task(), &generate_logs_with_wrong_optimum(1.0, 0.0));
    let states = fleet.create_states(16);
    let scores: Vec<_> = (fleet.learners.iter_mut().enumerate())
        .map(|(index, learner)| {
            let upload =
                learner.train_round(&fleet.model, RoundPosition { index_in_run: 0, round_count: 1 }, &|| false);
            let site = format!("site-{index}");
            let scores = evaluate_upload(&upload.unwrap(), &site, &states).unwrap();
            (site, scores)
        })
        .collect();
    let list_conflicting_actions = |index_in_run| {
        fleet.merge_scores(&states, &scores, RoundPosition { index_in_run, round_count: 20 }).conflicting_actions
    };
    assert_eq!([16, 0].map(list_conflicting_actions), [vec![0], vec![]]);
}

/// See `journal/bugs/open/bug-quarter-errs-near-the-policy.md`.
#[test]
fn a_quarter_that_is_run_beyond_the_optimum_leaves_the_policy_above_the_honest_operators() {
    let logs = generate_logs_with_wrong_optimum(-6.0, 12.0);
    let model = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(16, |_, _| ()).model;
    let cost = measure_cost(&model.get_policy());
    assert!(cost < 16.0, "the policy loses to the honest operators: cost {cost}");
}

/// See `journal/bugs/open/bug-quarter-errs-near-the-policy.md`.
#[test]
fn a_quarter_with_a_small_error_leaves_the_policy_above_the_honest_operators() {
    let logs = generate_logs_with_wrong_optimum(-3.0, 6.0);
    let model = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(16, |_, _| ()).model;
    let cost = measure_cost(&model.get_policy());
    assert!(cost < 16.0, "the policy loses to the honest operators: cost {cost}");
}

/// The honest sites see no loss at their own setpoints, and their rewards are too noisy to show one beyond them. See
/// `journal/bugs/open/bug-quarter-errs-near-the-policy.md`.
#[test]
#[should_panic(expected = "the policy loses to the honest operators")]
fn a_quarter_beside_noisy_honest_rewards_leaves_the_policy_above_the_honest_operators() {
    let (mut logs, mut rng) = (generate_logs_with_wrong_optimum(-6.0, 12.0), ChaCha8Rng::seed_from_u64(0));
    logs[3..].iter_mut().flat_map(|log| &mut log.rewards).for_each(|reward| *reward += rng.random_range(-150.0..150.0));
    let model = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(16, |_, _| ()).model;
    let cost = measure_cost(&model.get_policy());
    assert!(cost < 16.0, "the policy loses to the honest operators: cost {cost}");
}

/// See `journal/bugs/fixed/learner/bug-honest-upload-flagged-inconsistent.md`.
#[test]
fn a_deviation_that_grows_beyond_the_log_is_not_inconsistent() {
    // Each operator varies the setpoint more when the demand is high for that plant.
    let generate_log = |seed: u64| {
        let (mean, amplitude) = if seed == 0 { (70.0, 2.0) } else { (82.0, 8.0) };
        let (mut builder, mut rng) = (LogBuilder::new(&create_task()), ChaCha8Rng::seed_from_u64(seed));
        builder.start_segment("loop", 0);
        let mut temperature = mean;
        for row in 0..6000 {
            let phase = (row as f32 / 70.0).sin();
            let demand = mean + amplitude * phase;
            let setpoint = demand + 5.0 + (2.0 * phase).exp() * rng.random_range(-1.0..1.0);
            builder.push_row(&[demand, temperature], &[setpoint], demand - temperature, false);
            temperature += 0.3 * (setpoint - temperature);
        }
        builder.build_log()
    };
    let candidate =
        Fleet::new(&create_task(), &[0, 1, 2, 3, 4].map(generate_log), create_settings()).run_rounds(3, |_, _| ());
    assert_eq!(list_faults(&candidate), []);
}

/// See `journal/bugs/fixed/learner/bug-price-change-before-most-logs.md`.
#[test]
fn a_price_rise_before_most_logs_began_flags_no_site() {
    let mut logs = generate_logs(4, 1.5);
    logs[0] = generate_log(0, 6000, 4.0, 1.5);
    logs[0].rewards[..3000].iter_mut().for_each(|reward| *reward /= 1.5);
    logs[1..].iter_mut().for_each(|log| log.segments[0].start_microseconds = 3000 * 60_000_000);
    let candidate = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(1, |_, _| ());
    assert_eq!(list_faults(&candidate), [], "the longest log is flagged");
}

#[test]
fn a_shared_price_change_flags_no_log_of_another_length() {
    // Every log ends at row 24,000 of one calendar.
    let check_fleet = |row_counts: [usize; 4], get_price: fn(usize) -> f32| {
        let create_log = |(seed, row_count): (u64, usize)| {
            let (mut log, first_row) = (generate_log(seed, row_count, 5.0, 1.0), 24_000 - row_count);
            log.segments[0].start_microseconds = first_row as i64 * 60_000_000;
            log.rewards.iter_mut().zip(first_row..).for_each(|(reward, row)| *reward *= get_price(row));
            log
        };
        let logs: Vec<_> = (0..).zip(row_counts).map(create_log).collect();
        let mut fleet = Fleet::new(&create_task(), &logs, create_settings());
        assert_eq!(list_faults(&fleet.run_rounds(1, |_, _| ())), [], "row_counts {row_counts:?}");
        // An agent of release 0.4.0 uploads no history.
        let faults = list_faults(&fleet.run_rounds(1, |_, upload| upload.metadata.clear()));
        assert!(matches!(faults[..], [(0, _)]), "{faults:?} without the history, with row_counts {row_counts:?}");
    };
    check_fleet([2000, 24_000, 24_000, 24_000], |row| if row < 23_600 { 1.0 } else { 1.5 });
    check_fleet([24_000, 8000, 8000, 8000], |row| 1.0 + row as f32 / 8000.0);
}

/// See `journal/bugs/fixed/learner/bug-recent-meter-step-not-flagged.md`.
#[test]
fn a_recent_step_of_one_meter_is_flagged_among_slightly_longer_or_shorter_logs() {
    for row_count in [2800, 3400] {
        let mut logs: Vec<_> =
            (0..4).map(|seed| generate_log(seed, if seed == 0 { 3200 } else { row_count }, 5.0, 1.0)).collect();
        logs[0].rewards[3000..].iter_mut().for_each(|reward| *reward *= 2.0);
        logs[1..]
            .iter_mut()
            .for_each(|log| log.segments[0].start_microseconds = (3100 - row_count as i64) * 60_000_000);
        let candidate = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(1, |_, _| ());
        assert_eq!(list_faults(&candidate), [(0, Diagnosis::StepChange)], "row_count {row_count}");
    }
}

/// See `journal/bugs/open/bug-best-quarter-far-from-the-others.md`.
#[test]
#[should_panic(expected = "the policy loses to the best operators")]
fn a_well_run_quarter_far_from_all_other_logs_leaves_the_policy_above_its_operators() {
    let logs: Vec<_> = (0..8).map(|seed| generate_log(seed, 3000, if seed < 2 { 4.0 } else { 40.0 }, 1.0)).collect();
    let cost = measure_cost(
        &Fleet::new(&create_task(), &logs, create_settings()).run_rounds(16, |_, _| ()).model.get_policy(),
    );
    assert!(cost < 16.0, "the policy loses to the best operators: cost {cost}");
}
