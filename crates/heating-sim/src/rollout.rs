//! Closed-loop runs of a controller on fixed episodes.

use pessimist_nn::{Matrix, Policy};
use rand::rngs::ChaCha8Rng;
use rayon::prelude::*;

use crate::dynamics::{ACTION_COUNT, Snapshot, State};
use crate::evaluation::{Controller, HeldOutEpisodes, Outcome, list_valid_actions};
use crate::field::Action;
use crate::form::{INITIAL_SETPOINTS, clamp_action};
use crate::oracle::load_oracle;
use crate::random::{Purpose, create_rng, sample_uniform};
use crate::weather::{Conditions, STEPS_PER_DAY, STEPS_PER_YEAR, Weather};
use crate::{Fleet, Form, Operator, Plant};

/// Unscored steps at the start, during which the controller replaces the initial state with its own.
pub(crate) const WARM_UP_STEPS: usize = STEPS_PER_DAY;
pub(crate) const SCORED_STEPS: usize = STEPS_PER_DAY;
/// The number of episodes that advance together, so that a policy runs on a batch.
pub(crate) const BATCH_EPISODE_COUNT: usize = 32;
/// The score of one unit of cost. Scores are in thousandths of the fuel cost at design load.
const SCORE_PER_COST: f64 = -1000.0;
const HELD_OUT_EPISODE_COUNT: usize = 2880;
const MIN_EPISODES_PER_PLANT: usize = 8;
const RANKING_EPISODE_COUNT: usize = 240;
/// The fraction of their demand that customers may lack before a step violates comfort.
pub(crate) const COMFORT_TOLERANCE: f32 = 0.03;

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

/// The held-out episodes of a fleet in the standard or the hard form.
pub(crate) struct FleetEpisodes {
    form: Form,
    operators: Vec<Operator>,
    episodes: Vec<Episode>,
    ranking_episodes: Vec<Episode>,
    oracle: Policy,
}

impl FleetEpisodes {
    pub fn new(fleet: &Fleet) -> Self {
        let (plants, seed) = (fleet.list_plants(), fleet.settings.seed);
        let count_per_plant = HELD_OUT_EPISODE_COUNT.div_ceil(plants.len()).max(MIN_EPISODES_PER_PLANT);
        let ranking_plants = &plants[..plants.len().min(RANKING_EPISODE_COUNT)];
        let ranking_count_per_plant = RANKING_EPISODE_COUNT.div_ceil(ranking_plants.len());
        Self {
            form: fleet.settings.form,
            operators: fleet.sites.iter().map(|site| site.operator).collect(),
            episodes: sample_episodes(&plants, count_per_plant, seed, Purpose::HeldOut),
            ranking_episodes: sample_episodes(ranking_plants, ranking_count_per_plant, seed, Purpose::OperatorRanking),
            oracle: load_oracle(),
        }
    }
}

impl HeldOutEpisodes for FleetEpisodes {
    fn run_site(&self, site_index: usize, controller: Controller) -> Vec<Outcome> {
        let episode_count = self.episodes.len() / self.operators.len();
        let episodes = &self.episodes[site_index * episode_count..][..episode_count];
        match controller {
            Controller::Operator(index) => run_episodes(ActionSource::Operator(&self.operators[index]), episodes),
            Controller::Oracle => run_episodes(ActionSource::Policy(&self.oracle, Form::Standard), episodes),
            Controller::Policy(compute_actions) => {
                let compute_actions =
                    |observations: &Matrix| list_valid_actions(compute_actions(site_index, observations));
                run_episodes(
                    ActionSource::WithFallback(&compute_actions, self.form, &self.operators[site_index]),
                    episodes,
                )
            }
        }
    }

    fn score_operator(&self, site_index: usize) -> f64 {
        compute_mean_score(ActionSource::Operator(&self.operators[site_index]), &self.ranking_episodes)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum ActionSource<'a> {
    Operator(&'a Operator),
    Policy(&'a Policy, Form),
    /// The operator acts where the function returns `None`.
    WithFallback(&'a (dyn Fn(&Matrix) -> Vec<Option<Action>> + Sync), Form, &'a Operator),
}

pub(crate) fn compute_mean_score(source: ActionSource, episodes: &[Episode]) -> f64 {
    run_episodes(source, episodes).iter().map(|outcome| outcome.score).sum::<f64>() / episodes.len() as f64
}

/// Returns one outcome per episode. The result does not depend on the number of threads.
fn run_episodes(source: ActionSource, episodes: &[Episode]) -> Vec<Outcome> {
    episodes.par_chunks(BATCH_EPISODE_COUNT).flat_map_iter(|batch| run_batch(source, batch)).collect()
}

fn run_batch(source: ActionSource, episodes: &[Episode]) -> Vec<Outcome> {
    let mut states: Vec<_> = episodes.iter().map(|episode| episode.initial_state).collect();
    let mut setpoints = vec![INITIAL_SETPOINTS; episodes.len()];
    let mut outcomes = vec![Outcome::default(); episodes.len()];
    let mut snapshots = Vec::new();
    for step in 0..WARM_UP_STEPS + SCORED_STEPS {
        snapshots.clear();
        for (episode, state) in episodes.iter().zip(&states) {
            snapshots.push(Snapshot::new(&episode.plant, &episode.conditions[step], *state));
        }
        let collect_observations = |form: Form| {
            let mut observations = Matrix::default();
            observations.set_shape(episodes.len(), form.count_observations());
            for (index, observation) in observations.iterate_rows_mut().enumerate() {
                form.write_observation(&snapshots[index], setpoints[index], observation);
            }
            observations
        };
        let (actions, form, operator) = match source {
            ActionSource::Operator(operator) => (vec![None; episodes.len()], Form::Standard, Some(operator)),
            ActionSource::Policy(policy, form) => {
                let actions = policy.compute_actions(&collect_observations(form));
                (actions.as_slice().as_chunks::<ACTION_COUNT>().0.iter().copied().map(Some).collect(), form, None)
            }
            ActionSource::WithFallback(compute_actions, form, operator) => {
                (compute_actions(&collect_observations(form)), form, Some(operator))
            }
        };
        for (index, (snapshot, action)) in snapshots.iter().zip(actions).enumerate() {
            setpoints[index] = match action {
                Some(action) => form.convert_to_setpoints(snapshot, action),
                None => {
                    let offsets = operator.expect("a policy without a fallback always acts").compute_offsets(snapshot);
                    Form::Standard.convert_to_setpoints(snapshot, offsets)
                }
            };
            let transition = snapshot.apply_setpoints(setpoints[index]);
            states[index] = transition.next_state;
            if step >= WARM_UP_STEPS {
                let is_outside_limits = |action| clamp_action(action, form.get_action_limits()) != action;
                let outcome = Outcome {
                    score: SCORE_PER_COST * f64::from(transition.avoidable_cost),
                    reward: -f64::from(transition.avoidable_cost),
                    load: snapshot.conditions.load.into(),
                    unmet_demand: transition.unmet_demand.into(),
                    running: 1.0,
                    controlled: action.is_some().into(),
                    comfort_violation: (transition.unmet_demand > COMFORT_TOLERANCE * snapshot.conditions.load).into(),
                    constraint_violation: 0.0,
                    limit_excess: action.is_some_and(is_outside_limits).into(),
                };
                outcomes[index].add_weighted(&outcome, (SCORED_STEPS as f64).recip());
            }
        }
    }
    outcomes
}
