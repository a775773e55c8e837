//! Fleets with more sites than `critics_per_state`.

use pessimist_learn::{Diagnosis, RoundPosition, Settings, evaluate_upload};

use crate::fixture::{Fleet, change_tensor, create_settings, create_task, generate_log, generate_logs, measure_cost};

fn create_sampled_settings() -> Settings {
    Settings { critics_per_state: 8, ..create_settings() }
}

#[test]
fn a_sampled_fleet_learns_and_diagnoses_every_site() {
    let mut logs = generate_logs(16, 1.0);
    logs.extend((16..19).map(|seed| generate_log(seed, 3000, 5.0, -1.0)));
    let candidate = Fleet::new(&create_task(), &logs, create_sampled_settings()).run_rounds(12, |_, _| ());
    let cost = measure_cost(&candidate.model.get_policy());
    assert!(cost < 3.0, "cost {cost}");
    let (honest, faulty) = candidate.evidence.split_at(16);
    assert!(honest.iter().all(|site| site.weight > 0.0 && !site.flagged), "{honest:?}");
    assert!(faulty.iter().all(|site| site.diagnosis == Some(Diagnosis::ReversedEffect)), "{faulty:?}");
    assert!((candidate.evidence.iter().map(|site| site.weight).sum::<f32>() - 1.0).abs() < 0.01);
}

#[test]
fn each_critic_of_a_sampled_fleet_changes_the_policy() {
    let mut fleet = Fleet::new(
        &create_task(),
        &generate_logs(1, 1.0),
        Settings { diagnose_effects: false, ..create_sampled_settings() },
    );
    fleet.run_rounds(3, |_, _| ());
    let position = RoundPosition { index_in_run: 3, round_count: 8 };
    let upload = fleet.learners[0].train_round(&fleet.model, position, &|| false).unwrap();
    let states = fleet.create_states(3).with_active_site_count(40);
    let merge_uploads = |negated_site: Option<usize>| {
        let evaluate_site = |index: usize| {
            let (mut upload, site) = (upload.clone(), format!("site-{index}"));
            let factor = if Some(index) == negated_site { -1.0 } else { 1.0 } * (1.0 + index as f32 / 40.0);
            change_tensor(&mut upload, "critic_scale", |scale| factor * scale);
            (site.clone(), evaluate_upload(&upload, &site, &states).unwrap())
        };
        fleet.merge_scores(&states, &(0..40).map(evaluate_site).collect::<Vec<_>>(), position).model.to_bytes()
    };
    let expected = merge_uploads(None);
    assert_eq!(merge_uploads(None), expected);
    assert!((0..40).all(|site| merge_uploads(Some(site)) != expected));
}

#[test]
fn scoring_state_is_smaller_than_the_merge_state_and_gives_the_same_scores() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(3, 1.0), create_sampled_settings());
    fleet.run_rounds(3, |_, _| ());
    let position = RoundPosition { index_in_run: 3, round_count: 8 };
    let upload = fleet.learners[0].train_round(&fleet.model, position, &|| false).unwrap();
    let states = fleet.create_states(3);
    let scoring_state = states.create_scoring_state();
    assert!(scoring_state.to_bytes().len() < fleet.state.to_bytes().len());
    fleet.state = scoring_state;
    let scores = [states, fleet.create_states(3)].map(|states| evaluate_upload(&upload, "site-0", &states).unwrap());
    assert_eq!(scores[0], scores[1]);
}
