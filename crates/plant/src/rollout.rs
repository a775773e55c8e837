//! Closed-loop runs of a controller on fixed episodes.

use pessimist_nn::{Matrix, Policy, Tape};
use rand::rngs::ChaCha8Rng;
use rayon::prelude::*;

use crate::dynamics::{ACTION_COUNT, Snapshot, State};
use crate::form::INITIAL_SETPOINTS;
use crate::random::{Purpose, create_rng, sample_uniform};
use crate::weather::{Conditions, STEPS_PER_DAY, STEPS_PER_YEAR, Weather};
use crate::{Form, Operator, Plant};

/// Unscored steps at the start, during which the controller replaces the initial state with its own.
pub(crate) const WARM_UP_STEPS: usize = STEPS_PER_DAY;
pub(crate) const SCORED_STEPS: usize = STEPS_PER_DAY;
/// Episodes that advance together, so that a policy runs on a batch.
pub(crate) const BATCH_EPISODE_COUNT: usize = 32;
/// Scores are in thousandths of the fuel cost at design load.
const SCORE_PER_COST: f64 = -1000.0;

/// A plant with a fixed initial state and weather, so that different controllers can be compared in pairs.
pub(crate) struct Episode {
    pub plant: Plant,
    pub initial_state: State<f32>,
    pub conditions: Vec<Conditions>,
}

impl Episode {
    pub fn sample_for_plant(plant: Plant, start_step: usize, rng: &mut ChaCha8Rng) -> Self {
        let mut weather = Weather::sample_initial(start_step, rng);
        let conditions = (0..WARM_UP_STEPS + SCORED_STEPS).map(|_| weather.sample_conditions(&plant, rng)).collect();
        Self { plant, initial_state: State::sample_initial(rng), conditions }
    }
}

/// Returns `count_per_plant` episodes for each plant in turn, each from its own part of the year.
pub(crate) fn sample_episodes(plants: &[Plant], count_per_plant: usize, seed: u64, purpose: Purpose) -> Vec<Episode> {
    let sample_episode = |index: usize| {
        let mut rng = create_rng(seed, purpose, index);
        let season = ((index % count_per_plant) as f32 + sample_uniform(&mut rng, (0.0, 1.0))) / count_per_plant as f32;
        let start_step = (season * STEPS_PER_YEAR as f32) as usize;
        Episode::sample_for_plant(plants[index / count_per_plant], start_step, &mut rng)
    };
    (0..plants.len() * count_per_plant).into_par_iter().map(sample_episode).collect()
}

#[derive(Clone, Copy)]
pub(crate) enum Controller<'a> {
    Operator(&'a Operator),
    Policy(&'a Policy, Form),
}

/// Means over the scored steps of one episode.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outcome {
    pub score: f64,
    pub load: f64,
    pub unmet_demand: f64,
}

/// Returns one outcome per episode. The result does not depend on the number of threads.
pub(crate) fn run_episodes(controller: Controller, episodes: &[Episode]) -> Vec<Outcome> {
    episodes.par_chunks(BATCH_EPISODE_COUNT).flat_map_iter(|batch| run_batch(controller, batch)).collect()
}

pub(crate) fn compute_mean_score(outcomes: &[Outcome]) -> f64 {
    outcomes.iter().map(|outcome| outcome.score).sum::<f64>() / outcomes.len() as f64
}

fn run_batch(controller: Controller, episodes: &[Episode]) -> Vec<Outcome> {
    let mut states: Vec<_> = episodes.iter().map(|episode| episode.initial_state).collect();
    let mut setpoints = vec![INITIAL_SETPOINTS; episodes.len()];
    let mut outcomes = vec![Outcome::default(); episodes.len()];
    let (mut snapshots, mut observations, mut tape) = (Vec::new(), Matrix::default(), Tape::default());
    for step in 0..WARM_UP_STEPS + SCORED_STEPS {
        snapshots.clear();
        for (episode, state) in episodes.iter().zip(&states) {
            snapshots.push(Snapshot::new(&episode.plant, &episode.conditions[step], *state));
        }
        match controller {
            Controller::Operator(operator) => {
                for (snapshot, setpoints) in snapshots.iter().zip(&mut setpoints) {
                    *setpoints = Form::Standard.convert_to_setpoints(snapshot, operator.compute_offsets(snapshot));
                }
            }
            Controller::Policy(policy, form) => {
                observations.set_shape(episodes.len(), form.count_observations());
                for (index, observation) in observations.iterate_rows_mut().enumerate() {
                    form.write_observation(&snapshots[index], setpoints[index], observation);
                }
                let actions = policy.compute_actions_with_tape(&observations, &mut tape);
                for (index, action) in actions.as_slice().as_chunks::<ACTION_COUNT>().0.iter().enumerate() {
                    setpoints[index] = form.convert_to_setpoints(&snapshots[index], *action);
                }
            }
        }
        for (index, snapshot) in snapshots.iter().enumerate() {
            let transition = snapshot.apply_setpoints(setpoints[index]);
            states[index] = transition.next_state;
            if step >= WARM_UP_STEPS {
                let weight = (SCORED_STEPS as f64).recip();
                outcomes[index].score += weight * SCORE_PER_COST * f64::from(transition.avoidable_cost);
                outcomes[index].load += weight * f64::from(snapshot.conditions.load);
                outcomes[index].unmet_demand += weight * f64::from(transition.unmet_demand);
            }
        }
    }
    outcomes
}
