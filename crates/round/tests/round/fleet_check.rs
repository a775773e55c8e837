//! The fleet check's scores, with honest and with lying sites.

use pessimist_nn::TensorMap;
use pessimist_round::{FleetCheck, FleetScale, SiteGains};
use pessimist_site_policy::{GainModel, SiteModel};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::plant_fixture::{MODELS, Plant, TASK, add_constraint, create_policy};

fn list_gain_models() -> Vec<GainModel> {
    MODELS.iter().map(|model| model.get_gain_model().clone()).collect()
}

fn score_margin(check: &FleetCheck, margin: f32) -> f64 {
    check.create_scale(None).compute_score(&check.estimate_gains(|_| create_policy(margin)))
}

/// Returns the loss that the gate sees, without a release and with `previous` as the release.
fn measure_losses(previous: &SiteGains, candidate: &SiteGains, false_count: usize) -> [f64; 2] {
    [SiteGains(vec![0.0; previous.0.len()]), previous.clone()].map(|release| {
        let scale = FleetScale::new(release, false_count);
        scale.compute_paired_score(previous, candidate) - scale.compute_score(candidate)
    })
}

#[test]
fn score_is_the_negated_cost_as_a_fraction_of_the_controllable_cost() {
    let score = score_margin(&FleetCheck::new(list_gain_models()).unwrap(), -2.0);
    // 2 K save 0.2, and the controllable cost is that of 20 K.
    assert!((score + 0.9).abs() < 0.01, "{score}");
}

#[test]
fn minority_cannot_pass_a_bad_candidate_and_a_quarter_cannot_refuse_an_equal_one() {
    let compute_loss = |losses: [f32; 5]| {
        let previous = SiteGains(vec![0.05, 0.1, 0.3, 0.0, 0.0]);
        let candidate = SiteGains(previous.0.iter().zip(losses).map(|(gain, loss)| gain - loss).collect());
        measure_losses(&previous, &candidate, 1)
    };
    assert!(compute_loss([0.05, 0.05, 0.05, -1.0, -1.0]).iter().all(|&loss| loss > 0.04));
    assert!(compute_loss([0.0, 0.0, 0.0, 0.0, 1.0]).iter().all(|&loss| loss < 0.01));
}

/// The others' changes are nearly equal, so the harmed plants are far from the median. False evaluators are among the
/// others.
#[test]
fn harm_at_over_a_quarter_of_unlike_plants_is_a_loss() {
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    for (site_count, harmed_count) in [(120, 31), (120, 40), (120, 54), (120, 59), (12, 4), (12, 5)] {
        let sample_gains = |site| {
            let changes = if site < harmed_count { -0.2..-0.1 } else { 0.002..0.008 };
            let gain: f32 = generator.random_range(0.2..0.5);
            (gain, gain + generator.random_range(changes))
        };
        let (release, candidate) = (0..site_count).map(sample_gains).unzip();
        let losses = measure_losses(&SiteGains(release), &SiteGains(candidate), site_count / 4);
        assert!(losses.iter().all(|&loss| loss > 0.02), "losses {losses:?} with {harmed_count} of {site_count} harmed");
    }
}

/// A true loss at those plants gives the same gains. See `journal/decisions/learner/minority-loss-at-equal-plants.md`.
#[test]
fn minority_cannot_refuse_a_candidate_on_which_the_other_equal_plants_agree() {
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    let release: Vec<f32> = (0..120).map(|_| generator.random_range(0.2..0.21)).collect();
    let candidate = release.iter().zip(0..).map(|(gain, site)| gain - if site < 45 { 0.15 } else { 0.0 }).collect();
    let losses = measure_losses(&SiteGains(release), &SiteGains(candidate), 30);
    assert!(losses.iter().all(|&loss| loss < 0.02), "the minority refuses the candidate: {losses:?}");
}

fn score_fleet(gain_models: Vec<GainModel>) -> f64 {
    score_margin(&FleetCheck::new(gain_models).unwrap(), -2.0)
}

/// Returns gain models of random values, each with the values that it was sampled from.
fn list_arbitrary_gain_models() -> [(&'static [f32], GainModel); 5] {
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    [&[1e15][..], &[-1e15, 1e15], &[0.0, 1.0], &[f32::MAX, f32::NAN], &[1e-38, -1.0, 1e15, 1.0]].map(|choices| {
        let mut tensors = TensorMap::default();
        for (name, shape) in GainModel::list_shapes(&TASK) {
            let values: Vec<f32> =
                (0..shape.iter().product()).map(|_: usize| *choices.choose(generator).unwrap()).collect();
            tensors.insert_tensor(&name, &shape, values);
        }
        (choices, GainModel::from_tensors(&tensors, &TASK).unwrap())
    })
}

#[test]
fn arbitrary_evaluators_leave_the_score_intact() {
    for (choices, false_gain_model) in list_arbitrary_gain_models() {
        let mut gain_models = list_gain_models();
        let mut honest_scores: Vec<_> = gain_models.iter().map(|site| score_fleet(vec![site.clone()])).collect();
        honest_scores.sort_by(f64::total_cmp);
        gain_models.push(false_gain_model.clone());
        let score = score_fleet(gain_models.clone());
        assert!((score - score_fleet(list_gain_models())).abs() < 0.012, "{choices:?} give {score}");
        gain_models.extend(vec![false_gain_model; 3]);
        let score = score_fleet(gain_models);
        assert!((honest_scores[0] - 0.012..honest_scores[4] + 0.012).contains(&score), "{choices:?} give {score}");
    }
}

/// See `journal/bugs/fixed/learner/bug-false-quarter-blocks-releases.md`.
#[test]
fn four_arbitrary_evaluators_of_nine_leave_the_score_intact() {
    for (choices, false_gain_model) in list_arbitrary_gain_models() {
        let score = score_fleet([list_gain_models(), vec![false_gain_model; 4]].concat());
        let shift = score - score_fleet(list_gain_models());
        assert!(shift.abs() < 0.012, "the score moves by {shift} with {choices:?}");
    }
}

#[test]
fn minority_cannot_hide_a_small_loss_of_the_honest_sites() {
    let best = SiteGains(vec![0.05; 12]);
    let candidate = SiteGains([vec![0.045; 7], vec![1.0; 5]].concat());
    assert!(measure_losses(&best, &candidate, 3).iter().all(|loss| (loss - 0.005).abs() < 1e-6));
}

#[test]
fn score_keeps_rising_beyond_the_logged_offsets() {
    let check = FleetCheck::new(list_gain_models()).unwrap();
    let scores = [4.0, -2.0, -5.0, -8.0].map(|margin| score_margin(&check, margin));
    assert!(scores[0] == -1.0 && scores.is_sorted_by(|lower, higher| lower + 0.01 < *higher), "{scores:?}");
}

#[test]
fn unavoidable_cost_does_not_widen_the_gate() {
    let gains = [100.0, 1000.0].map(|unavoidable_cost| {
        let mut log = Plant::default().simulate_log();
        log.rewards.iter_mut().for_each(|reward| *reward -= unavoidable_cost);
        let gain_model = SiteModel::from_log(&TASK, &log).unwrap().get_gain_model().clone();
        FleetCheck::new(vec![gain_model]).unwrap().estimate_gains(|_| create_policy(-2.0)).0[0]
    });
    assert!(gains[0] > 0.09 && (gains[0] - gains[1]).abs() < 1e-3, "{gains:?}");
}

#[test]
fn policy_beyond_a_constraint_scores_below_one_within_it() {
    let (task, log) = add_constraint(Plant::default().simulate_log(), |row| row[0] + row[1], 74.0);
    let check = FleetCheck::new(vec![SiteModel::from_log(&task, &log).unwrap().get_gain_model().clone()]).unwrap();
    let [within, beyond] = [-3.5, -12.0].map(|margin| score_margin(&check, margin));
    assert!(within > beyond + 0.02, "{within}, {beyond}");
}

#[test]
fn sites_without_evidence_hide_no_loss_and_leave_no_single_site_in_control() {
    for (abstaining_count, expected) in [(8, 0.08..0.11), (40, 0.0..0.01)] {
        let check =
            FleetCheck::new([vec![GainModel::create_zeros(&TASK); abstaining_count], list_gain_models()].concat());
        let [previous, candidate] = [-2.0, 2.0].map(|margin| score_margin(check.as_ref().unwrap(), margin));
        let loss = previous - candidate;
        assert!(expected.contains(&loss), "{loss} with {abstaining_count} abstaining sites");
    }
}

/// See `journal/bugs/fixed/learner/bug-flagged-evaluators-refuse-gains.md`.
#[test]
fn flagged_sites_evaluate_only_if_the_others_are_too_few() {
    let list_gains = |flagged_count: usize| {
        let honest = std::iter::repeat_n((list_gain_models().remove(0), false), 9 - flagged_count);
        let mut tensors = TensorMap::default();
        list_gain_models()[0].insert_tensors(&mut tensors);
        let gradient = tensors.get_tensor("evaluator.gradient").unwrap();
        let values: Vec<f32> = gradient.get_values().iter().map(|value| -value).collect();
        let shape = gradient.get_shape().to_vec();
        tensors.insert_tensor("evaluator.gradient", &shape, values);
        let reversed = std::iter::repeat_n((GainModel::from_tensors(&tensors, &TASK).unwrap(), true), flagged_count);
        let gains =
            FleetCheck::with_flags(reversed.chain(honest).collect()).unwrap().estimate_gains(|_| create_policy(-2.0));
        gains.0.iter().map(|&gain| gain > 0.05).collect::<Vec<_>>()
    };
    assert_eq!(list_gains(3), [true; 6]);
    assert_eq!(list_gains(6), [true, true, true, false, false]);
}

#[test]
fn false_quarter_cannot_hide_a_large_loss_of_most_honest_sites() {
    let compute_loss = |gains: Vec<f32>, false_count| {
        let (previous, candidate) = (SiteGains(vec![0.2; gains.len()]), SiteGains(gains));
        let losses = [0.0, 0.2].map(|released_gain| {
            let scale = FleetScale::new(SiteGains(vec![released_gain; previous.0.len()]), false_count);
            scale.compute_score(&previous) - scale.compute_score(&candidate)
        });
        losses[0].min(losses[1])
    };
    let honest_gains = [vec![0.1; 59], vec![0.2; 31]].concat();
    assert!(compute_loss(honest_gains.clone(), 0) > 0.02);
    let loss = compute_loss([honest_gains, vec![1.0; 30]].concat(), 30);
    assert!(loss > 0.02, "the loss is hidden: {loss}");
}

#[test]
fn false_quarter_cannot_move_the_score_beyond_the_honest_gains() {
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    for site_count in (1..=40).cycle().take(4000) {
        let false_count = site_count / 4;
        let mut sample_gains =
            |count, choices: &[f32]| (0..count).map(|_| *choices.choose(generator).unwrap()).collect();
        let choices: Vec<_> = sample_gains(3, &[0.05, 0.1, 0.11, 0.3, 0.6]);
        let mut honest_gains: Vec<_> = sample_gains(site_count - false_count, &choices);
        let claims: Vec<_> = sample_gains(2, &[0.0, 1.0]);
        honest_gains.sort_by(f32::total_cmp);
        let gains = SiteGains([sample_gains(false_count, &claims), honest_gains.clone()].concat());
        let honest_range = honest_gains[0] - 1e-6..=honest_gains[honest_gains.len() - 1] + 1e-6;
        for release in [vec![0.0; site_count], sample_gains(site_count, &[0.0, 0.05, 0.3, 1.0])] {
            let score = FleetScale::new(SiteGains(release.clone()), false_count).compute_score(&gains);
            assert!(honest_range.contains(&(score as f32 + 1.0)), "{gains:?} after {release:?}");
        }
    }
}

/// The honest evaluators' gains under the release differ by 50 points, and each gains 1 to 2 points more under the
/// candidate.
#[test]
fn false_quarter_cannot_block_a_candidate_that_the_honest_evaluators_agree_on() {
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    for site_count in (1..=40).cycle().take(4000) {
        let false_count = site_count / 4;
        let false_gain: f32 = generator.random();
        let false_loss = generator.random::<f32>().powi(4);
        let sample_gains = |site| match (site < false_count, generator.random_range(0.0..0.5)) {
            (true, _) => (false_gain, false_gain - false_loss),
            (false, gain) => (gain, gain + generator.random_range(0.01..0.02)),
        };
        let (release, candidate) = (0..site_count).map(sample_gains).unzip();
        let [release, candidate] = [release, candidate].map(SiteGains);
        let [_, loss] = measure_losses(&release, &candidate, false_count);
        assert!(loss <= 0.0, "{candidate:?} has a loss of {loss} against {release:?}");
    }
}
