//! One finite, extreme value in the statistics of a site that nobody can outvote.

use pessimist_learn::{
    Contribution, EvaluationStates, MergeInput, RoundPosition, Settings, evaluate_upload, merge_contributions,
};
use pessimist_nn::TensorMap;
use pessimist_task::{Log, LogBuilder, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::fixture::{Fleet, create_settings};

const POSITION: RoundPosition = RoundPosition { index_in_run: 0, round_count: 4 };

/// The sites differ in size and in a constant, and only the first has the optional sensor.
fn start_fleet() -> Fleet {
    let text = r#"
        name = "pump"
        step_seconds = 60
        discount = 0.5
        observations = [
            { name = "load", min = 0, max = 1000, role = "disturbance" },
            { name = "efficiency", min = 0, max = 1 },
            { name = "wind", min = 0, max = 1, role = "disturbance", optional = true },
        ]
        actions = [{ name = "speed", min = 0, max = 1 }]
    "#;
    let task = Task::parse_toml(text).unwrap();
    let generate_log = |site: u8| {
        let (mut builder, mut generator) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(site.into()));
        builder.start_segment("pump", 0);
        for _ in 0..600 {
            let [load, wind, speed]: [f32; 3] = generator.random();
            let state =
                [f32::from(site).exp2() * (1.0 + load), 0.8 + 0.02 * f32::from(site), wind * f32::from(site == 0)];
            builder.push_row(&state, &[speed], -(speed - load).powi(2), false);
        }
        Log { is_observation_absent: vec![false, false, site != 0], ..builder.build_log() }
    };
    let settings = Settings { policy_step_count: 8, probe_count: 64, ..create_settings() };
    let mut fleet = Fleet::new(&task, &(0..5).map(generate_log).collect::<Vec<_>>(), settings);
    fleet.run_rounds(3, |_, _| ());
    fleet
}

/// Merges one round with `first_upload` from the first site, then two with the honest `uploads`.
fn merge_rounds(fleet: &Fleet, uploads: &[TensorMap], first_upload: &TensorMap) -> Result<(), String> {
    let (mut model, mut state) = (fleet.model.clone(), fleet.state.clone());
    for round in 0..3 {
        let states = EvaluationStates::new(&model, &state, None, &fleet.settings, round).unwrap();
        let mut scores = Vec::new();
        for (index, upload) in uploads.iter().enumerate() {
            let (site, is_false) = (format!("site-{index}"), round == 0 && index == 0);
            match evaluate_upload(if is_false { first_upload } else { upload }, &site, &states) {
                Ok(evaluation) => scores.push((site, evaluation)),
                Err(_) if is_false => return Ok(()),
                Err(error) => return Err(format!("round {round} rejects {site}: {error}")),
            }
        }
        let contributions: Vec<_> =
            scores.iter().map(|(site, scores)| Contribution { site, staleness: 0, scores }).collect();
        let position = RoundPosition { index_in_run: round as usize, ..POSITION };
        let candidate = merge_contributions(MergeInput::new(&states, &contributions, position))
            .map_err(|error| format!("round {round}: {error}"))?;
        (model, state) = (candidate.model, candidate.merge_state);
    }
    Ok(())
}

#[test]
fn extreme_statistic_fails_no_merge_and_no_other_upload() {
    let mut fleet = start_fleet();
    let uploads: Vec<_> = fleet
        .learners
        .iter_mut()
        .map(|learner| learner.train_round(&fleet.model, POSITION, &|| false).unwrap())
        .collect();
    let mut cases = Vec::new();
    let magnitudes = [1e-37, 1e-20, 2e-15, 1e-8, 1e8, 9e14, 1e19, 3e38];
    for names in [
        &["coverage"][..],
        &["observation_moments"],
        &["coverage", "observation_moments"],
        &["action_moments"],
        &["statistics"],
    ] {
        let length = uploads[0].get_tensor(names[0]).unwrap().get_values().len();
        // A pair is both bounds of a column, or its mean and its scale.
        let pairs = (0..length / 2).map(|index| vec![index, index + length / 2]);
        for indices in (0..length).map(|index| vec![index]).chain(pairs) {
            let values = magnitudes.into_iter().flat_map(|magnitude: f32| [magnitude, -magnitude]);
            cases.extend(values.map(|value| (names, indices.clone(), value)));
        }
    }
    let run_case = |(names, indices, value): &(&[&str], Vec<usize>, f32)| {
        let mut upload = uploads[0].clone();
        for &name in *names {
            let mut values = upload.get_tensor(name).unwrap().get_values().to_vec();
            indices.iter().for_each(|&index| values[index] = *value);
            upload.insert_vector(name, values);
        }
        merge_rounds(&fleet, &uploads, &upload).err().map(|error| format!("{names:?}{indices:?} = {value:e}: {error}"))
    };
    let failures: Vec<_> = cases.par_iter().filter_map(run_case).collect();
    assert!(failures.is_empty(), "{} cases:\n{}", cases.len(), failures.join("\n"));
}
