//! The merge: turns one round's critic evaluations into a candidate version.

mod diagnosis;
pub(crate) mod ensemble;
pub(crate) mod fleet;
pub(crate) mod initialization;
mod state;
pub(crate) mod update;

use pessimist_nn::Policy;

pub use self::ensemble::AggregateEstimate;
use self::ensemble::Ensemble;
pub use self::state::MergeState;
use crate::model::Phase;
use crate::random::create_generator;
use crate::{
    CriticEvaluation, Diagnosis, Error, EvaluationStates, GlobalModel, MergeMetrics, Method, RoundPosition,
    SiteDiagnostics, baselines,
};

/// One site's evaluated upload.
#[derive(Clone, Copy)]
pub struct Contribution<'a> {
    /// The site's ID.
    pub site: &'a str,
    /// The number of versions between the upload's base and the parent.
    pub staleness: u32,
    /// The result of [`crate::evaluate_upload`].
    pub scores: &'a CriticEvaluation,
}

/// Scores a whole policy; higher is better, and `None` is a failed check.
pub type ScoreFunction<'a> = &'a (dyn Fn(&Policy) -> Option<f64> + Sync);

/// The arguments of [`merge_contributions`].
#[derive(Clone, Copy)]
pub struct MergeInput<'a> {
    /// The states at which `contributions` were evaluated.
    pub states: &'a EvaluationStates,
    /// At most one for each site.
    pub contributions: &'a [Contribution<'a>],
    /// Shortens the step after refusals; from 0 to 1.
    pub step_scale: f32,
    /// The round's position in its run.
    pub position: RoundPosition,
    /// Ranks the candidates for the first policy, one call at a time. The gate is the caller's.
    pub check: Option<ScoreFunction<'a>>,
}

impl<'a> MergeInput<'a> {
    /// Returns the input for a full step without a check.
    pub fn new(states: &'a EvaluationStates, contributions: &'a [Contribution<'a>], position: RoundPosition) -> Self {
        Self { states, contributions, step_scale: 1.0, position, check: None }
    }

    fn validate_shapes(&self) -> Result<(), Error> {
        let parent = &self.states.parent;
        let expected = [self.states.count_states(), parent.count_observations(), parent.count_actions()];
        for Contribution { site, scores, .. } in self.contributions {
            let moments = &scores.summary.statistics.moments;
            let actual = [scores.state_distances.len(), moments.observation.mean.len(), moments.action.mean.len()];
            if actual != expected {
                return Err(Error::Malformed(format!(
                    "site {site:?} was evaluated for {actual:?} states, observations and actions, expected {expected:?}"
                )));
            }
        }
        if self.contributions.is_empty() { Err(Error::NoContributions) } else { Ok(()) }
    }
}

/// The result of a merge, which the caller publishes or refuses.
pub struct Candidate {
    /// The next version.
    pub model: GlobalModel,
    /// The state to continue from if `model` is published.
    pub merge_state: MergeState,
    /// The state to continue from if `model` is refused: the parent's, with this round's site records.
    pub refusal_state: MergeState,
    /// In the order of the contributions.
    pub evidence: Vec<SiteDiagnostics>,
    /// The figures of the policy update.
    pub metrics: MergeMetrics,
}

/// Builds the next version. Equal inputs give an equal candidate.
pub fn merge_contributions(input: MergeInput) -> Result<Candidate, Error> {
    input.validate_shapes()?;
    let MergeInput { states, contributions, .. } = input;
    let generator = &mut create_generator(states.settings.seed, "merge", states.round);
    let mut model = states.parent.clone();
    let mut state = states.merge_state.clone();

    // 1. Find the faulty sites, with one vote per site, and weight the others by their data.
    state.record_statistics(input);
    let size_scaling = fleet::find_size_scaling(&state.list_statistics(), &model);
    let diagnoses = diagnosis::diagnose_sites(input, &size_scaling);
    let ensemble = Ensemble::new(input, &diagnoses);
    let participation_rate = state.record_supports(input, &ensemble);

    // 2. Update the policy. That needs a usable site, and states in which plants of different sizes are comparable.
    // New sizes change a trained policy, which the gate may refuse, so a run proposes them only once.
    let may_resize = !model.is_trained() || input.position.index_in_run == 0;
    let size_scaling = if may_resize { size_scaling } else { model.header.size_scaling.clone() };
    let is_ready = states.count_states() > 0
        && !ensemble.is_empty()
        && size_scaling.observations == model.header.size_scaling.observations;
    let mut metrics = MergeMetrics::default();
    if is_ready {
        match (model.header.phase, states.settings.method) {
            (Phase::Initialization, _) => {
                model.network = initialization::initialize_policy(input, &ensemble, generator)
            }
            (Phase::Improvement, Method::Ensemble) => {
                let step_size = update::compute_step_size(input, participation_rate);
                metrics = update::improve_policy(
                    &mut model.network,
                    states,
                    &ensemble.aggregate_estimates(participation_rate),
                    step_size,
                    generator,
                );
            }
            (Phase::Improvement, _) => model.network = baselines::merge_policies(input, &ensemble, generator),
        }
        model.header.phase = Phase::Improvement;
    }

    // 3. Recompute the fleet's statistics from this run's records, and pool the next round's state distribution.
    fleet::update_statistics(&mut model, &state.list_usable_statistics(), size_scaling);
    let refusal_state = state.clone();
    let participations = ensemble.measure_participations();
    state.distribution = fleet::pool_distributions(input, &participations, participation_rate, &model, generator);
    update::fit_size_independent_policy(&mut model, &state, states, generator)?;
    model.round_parameters();
    model.validate_fields()?;

    let evidence =
        contributions.iter().zip(diagnoses).zip(participations).map(|((contribution, diagnosis), participation)| {
            SiteDiagnostics {
                site: contribution.site.into(),
                weight: participation.weight,
                disagreement: participation.disagreement,
                flagged: diagnosis.is_some_and(Diagnosis::is_fault),
                diagnosis,
                metrics: contribution.scores.summary.metrics,
            }
        });
    Ok(Candidate { model, merge_state: state, refusal_state, evidence: evidence.collect(), metrics })
}

/// Returns the estimates that [`merge_contributions`] would follow, row-major `[states, actions]`, for inspection.
pub fn estimate_action_gradients(input: MergeInput) -> Result<Vec<AggregateEstimate>, Error> {
    input.validate_shapes()?;
    let diagnoses = diagnosis::diagnose_sites(input, &input.states.parent.header.size_scaling);
    Ok(Ensemble::new(input, &diagnoses).aggregate_estimates(1.0))
}
