//! The fleet check's comparison of trained versions with a release.

use pessimist_learn::{GlobalModel, PolicyBasis};
use pessimist_ledger::{Queries, SealedRound};
use pessimist_round::{Check, FleetCheck, MergeFindings};
use pessimist_site_policy::{GainModel, SiteModel};

use crate::harness::Harness;
use crate::learner_fixture::{Fleet, create_settings, create_task, generate_log, measure_cost};

/// Returns the first policy of operators who keep the setpoint `margin` above the demand.
fn train_model(margin: f32) -> GlobalModel {
    let logs: Vec<_> = (0..3).map(|seed| generate_log(seed, 3000, margin, 1.0)).collect();
    Fleet::new(&create_task(), &logs, create_settings()).run_rounds(2, |_, _| ()).model
}

#[test]
fn versions_beyond_the_reach_of_every_evaluator_are_ranked_against_the_release() {
    let create_gain_model = |seed| {
        SiteModel::from_log(&create_task(), &generate_log(seed, 12_000, 50.0, 1.0)).unwrap().get_gain_model().clone()
    };
    let check = FleetCheck::new((0..4).map(create_gain_model).collect()).unwrap();
    let [better, worse] = [4.0, 20.0].map(train_model);
    assert!(measure_cost(&worse.get_policy()) > 10.0 * measure_cost(&better.get_policy()));
    let measure_lead = |release, candidate| {
        let gains = check.estimate_compared_gains(&[Some(release), Some(candidate)], Some(release));
        let scale = check.create_scale(Some(gains[0].clone()));
        scale.compute_score(&gains[1]) - scale.compute_score(&gains[0])
    };
    let [loss, gain] = [measure_lead(&better, &worse), measure_lead(&worse, &better)];
    assert!(gain > 0.02 && loss < -gain, "the leads are {loss} and {gain}");
    assert_eq!(measure_lead(&better, &better), 0.0);
}

/// See `journal/bugs/fixed/learner/bug-absence-worsens-shared-file.md`.
#[test]
fn evaluators_without_evidence_do_not_replace_the_release_while_the_basis_is_missing() {
    let mut ledger = Harness::with_open_round(3);
    ledger.record_uploads(0..3);
    ledger.seal_round();
    let sealed = SealedRound { released_version: Some(1), ..ledger.store.get_sealed_round().unwrap().unwrap() };
    let check = FleetCheck::new(vec![GainModel::create_zeros(&create_task()); 3]).unwrap();
    let (compared, candidate) = ([(1, train_model(4.0))], train_model(20.0));
    let reaches_release_score = |basis| {
        let findings = MergeFindings { basis, correction_round: 0 };
        let scores = Check::Fleet.score_models(Some(&check), &candidate, &compared, &sealed, findings).unwrap();
        scores.candidate >= scores.compared[0].score
    };
    assert_eq!([PolicyBasis::Present, PolicyBasis::Missing].map(reaches_release_score), [true, false]);
}
