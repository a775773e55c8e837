//! The fleet check's scores, with honest and with lying sites.

use pessimist_nn::TensorMap;
use pessimist_safety::{Evaluator, FleetCheck, FleetPrior, SiteGains};
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;

use crate::fixture::*;

#[test]
fn score_is_the_negated_cost_as_a_fraction_of_todays() {
    let score = FleetCheck::new(list_evaluators()).unwrap().estimate_gains(|_| create_policy(-2.0)).compute_score();
    // 2 K save 0.2 of a cost of 10.
    assert!((score + 0.98).abs() < 0.003, "{score}");
}

#[test]
fn minority_can_neither_pass_a_bad_candidate_nor_refuse_an_equal_one() {
    let compute_loss = |honest_loss: f32, claimed_loss: f32| {
        let previous = SiteGains(vec![0.05, 0.1, 0.3, 0.0, 0.0]);
        let losses = [honest_loss, honest_loss, honest_loss, claimed_loss, claimed_loss];
        let candidate = SiteGains(previous.0.iter().zip(losses).map(|(gain, loss)| gain - loss).collect());
        previous.compute_paired_score(&candidate) - candidate.compute_score()
    };
    assert!(compute_loss(0.05, -1.0) > 0.04);
    assert!(compute_loss(0.0, 1.0) < 0.01);
}

#[test]
fn arbitrary_evaluators_leave_the_score_and_the_honest_sites_intact() {
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    for choices in [&[1e15][..], &[-1e15, 1e15], &[0.0, 1.0], &[1e-38, -1.0, 1e15, 1.0]] {
        let mut evaluators = list_evaluators();
        let mut values: Vec<f32> =
            (0..Evaluator::count_values(&TASK)).map(|_| *choices.choose(generator).unwrap()).collect();
        values[..2].fill(1.0);
        let mut tensors = TensorMap::default();
        tensors.insert_vector(Evaluator::TENSOR_NAME, values);
        evaluators.extend(vec![Evaluator::from_tensors(&tensors, &TASK).unwrap(); 4]);
        let check = FleetCheck::new(evaluators).unwrap();
        let score = check.estimate_gains(|_| create_policy(-2.0)).compute_score();
        assert!((score + 0.98).abs() < 0.012, "{choices:?} give {score}");

        check.get_prior().insert_tensor(&mut tensors);
        let prior = FleetPrior::from_tensors(&tensors, &TASK).unwrap();
        let policy = MODELS[0].derive_site_policy(&create_policy(-30.0), &prior).unwrap();
        let action = compute_action(&policy, create_state(0.0, 0.0));
        assert!(action.is_some_and(|action| (74.0..80.0).contains(&action)), "{choices:?} give {action:?}");
    }
}

#[test]
fn minority_cannot_hide_a_small_loss_of_the_honest_sites() {
    let best = SiteGains(vec![0.05; 12]);
    let candidate = SiteGains([vec![0.045; 7], vec![1.0; 5]].concat());
    assert!((best.compute_paired_score(&candidate) - candidate.compute_score() - 0.005).abs() < 1e-6);
}
