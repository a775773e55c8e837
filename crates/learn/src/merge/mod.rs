//! The merge: turns one round's critic evaluations into a candidate version.
//!
//! The first policy is a weighted median of the sites' behavior cloning policies (`initialization`). Each later merge
//! changes every action at every evaluation state. With the mean `m` and the standard deviation `s` of a site's logged
//! action, and `z = (m - action) / s`:
//!
//! ```text
//! weight      = trust * identifiability * state_weight * exp(-(z^2 + 0.3 * mean of z^2 over the actions) / 2)
//! g, h        = weighted medians of the sites' gradients and curvatures; z is their weighted mean
//! lower_bound = g + pessimism * standard_error * z
//! damping     = 0.2 * (|g| + typical |g|) + spread of g + s * h + pessimism * standard_error
//! change      = support * step_size * s * lower_bound / damping
//! ```
//!
//! `ensemble` computes the weights, `aggregation` the medians, and `update` the change. The step shrinks over a run,
//! after a refusal, with stale uploads, and while the sites that support the policy are absent. Units, roles and ranges
//! come only from the current run's uploads (`fleet`), so a corrected log takes effect in the next run. The constraints'
//! effects also come from absent sites, and an earlier run's policy stays unchanged while it depends on them
//! (`site_history`).

pub(crate) mod aggregation;
pub(crate) mod baselines;
mod conflict;
mod designs;
mod diagnosis;
mod distribution;
pub(crate) mod ensemble;
mod exploration;
mod fleet;
mod identifiability;
mod imitation;
mod initialization;
mod regularization;
mod trust;
pub(crate) mod update;
mod widths;

use pessimist_nn::Policy;

use self::ensemble::Ensemble;
use crate::context::{FleetConstraints, have_unlike_limits};
use crate::model::Phase;
use crate::random::create_generator;
use crate::states::count_diagnosis_rows;
use crate::upload::LogStatistics;
use crate::{
    CriticEvaluation, Diagnosis, Error, EvaluationStates, GlobalModel, MergeMetrics, MergeState, Method, PolicyBasis,
    RoundPosition, SiteDiagnostics,
};

/// The step scale after two refusals.
const REPEATED_REFUSAL_STEP_SCALE: f32 = 0.25;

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
    /// The sites of [`EvaluationStates::iterate_usable_sites`] whose earlier contributions must no longer count.
    pub revoked_sites: &'a [&'a str],
}

impl<'a> MergeInput<'a> {
    /// Returns the input for a full step without a check.
    pub fn new(states: &'a EvaluationStates, contributions: &'a [Contribution<'a>], position: RoundPosition) -> Self {
        Self { states, contributions, step_scale: 1.0, position, check: None, revoked_sites: &[] }
    }

    /// Returns the number of sites in the fleet, including the absent and the flagged ones.
    fn get_active_site_count(&self) -> usize {
        self.states.active_site_count.max(self.contributions.len())
    }

    fn validate_shapes(&self) -> Result<(), Error> {
        let parent = &self.states.parent;
        let state_count = self.states.count_states();
        let expected = [count_diagnosis_rows(state_count), parent.count_observations(), parent.count_actions()];
        for Contribution { site, scores, .. } in self.contributions {
            let moments = &scores.summary.statistics.moments;
            let actual = [scores.diagnosis_distances.len(), moments.observation.mean.len(), moments.action.mean.len()];
            if actual != expected || scores.state_indices.last() >= Some(&state_count) {
                return Err(Error::Malformed(format!(
                    "site {site:?} was evaluated at other states; it has {actual:?} diagnosis states, observations and \
                     actions, expected {expected:?}"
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
    /// The indices of the actions that are restricted to the operators' range in this run, since the sites' gradients
    /// conflict beyond it.
    pub conflicting_actions: Vec<usize>,
    /// With [`PolicyBasis::Missing`], `model` keeps the parent's policy, unless the plants' sizes or limits need another.
    pub basis: PolicyBasis,
    /// The versions of earlier rounds than this one were trained on logs that have since been corrected.
    pub correction_round: u64,
}

/// Builds the next version. Equal inputs give an equal candidate.
pub fn merge_contributions(input: MergeInput) -> Result<Candidate, Error> {
    input.validate_shapes()?;
    let mut converted_states =
        widths::convert_policy_widths(input.states).map(|parent| EvaluationStates { parent, ..input.states.clone() });
    if input.states.count_states() > 0 && !input.states.parent.header.inherited_ranges.is_empty() {
        // The update starts from the limited actions, so it fits the network to them. Refusals shrink that fit's error.
        let states = converted_states.get_or_insert_with(|| input.states.clone());
        states.parent.widen_action_ranges(compute_widening_fraction(input));
    }
    let input = MergeInput { states: converted_states.as_ref().unwrap_or(input.states), ..input };
    let MergeInput { states, contributions, .. } = input;
    let generator = &mut create_generator(states.settings.seed, "merge", states.round);
    let mut model = states.parent.clone();
    let mut state = states.merge_state.clone();

    // 1. Weight each site by its agreement with the majority, and by its data.
    let statistics = contributions.iter().map(|contribution| (contribution.site, &contribution.scores.summary));
    input.revoked_sites.iter().for_each(|site| state.history.remove_site(site));
    state.record_statistics(states.round, input.position.index_in_run, model.is_trained(), statistics);
    let absent_sites = states.merge_state.list_dropped_statistics(&state);
    let find_sizes = |sites: &[&LogStatistics]| fleet::update_size_scaling(sites, &absent_sites, &states.parent);
    let all_site_scaling = find_sizes(&state.list_statistics());
    let (trusts, diagnoses) = diagnosis::assess_sites(input, &all_site_scaling);
    let ensemble = Ensemble::new(input, &trusts);
    let participation_rate = state.record_supports(states.round, ensemble.list_supports());
    for (contribution, _) in contributions.iter().zip(&trusts).filter(|(_, trust)| **trust <= 0.0) {
        state.history.remove_site(contribution.site);
    }
    // A relative policy counts from each site's own log, so no other site's revision concerns it.
    let roles = model.get_roles().filter(|_| !model.is_relative());
    let record_sites = || state.history.record_sites(states.round, ensemble.list_weighted_sites(), roles);
    let (basis, participations) = rayon::join(record_sites, || ensemble.measure_participations());
    // Updates recover only a part of the loss from wrong logs. An external check sees that loss, and refuses a restart.
    let must_restart = basis == PolicyBasis::Corrected && input.check.is_none();

    // 2. Update the policy. That needs a usable site, and states in which unlike plants are comparable.
    // New sizes change a trained policy, which the gate may refuse, so a run proposes them only once, and corrects
    // them at most once: only the flags under new sizes show that a column, such as a price, is no size.
    let can_update = states.count_states() > 0 && !ensemble.is_empty();
    let must_initialize = !model.is_trained() && can_update && !may_defer_first_policy(input, &state);
    let RoundPosition { index_in_run, round_count } = input.position;
    let has_comparable_states = all_site_scaling.observations == model.header.size_scaling.observations;
    let may_correct_sizes = state.run.has_new_sizes
        && index_in_run + 1 < round_count
        && diagnoses.contains(&Some(Diagnosis::ReversedEffect))
        && has_comparable_states;
    let may_resize = if model.is_trained() { index_in_run == 0 || may_correct_sizes } else { !must_initialize };
    let usable_sites = state.list_usable_statistics();
    // A plant that is evaluated without its size can seem reversed. If it still does with the size, the correction follows.
    let is_flag_provisional = model.is_trained() && !has_comparable_states && index_in_run + 2 < round_count;
    let reversed_sites = (contributions.iter().zip(&diagnoses))
        .filter(|(_, diagnosis)| is_flag_provisional && **diagnosis == Some(Diagnosis::ReversedEffect))
        .map(|(contribution, _)| &contribution.scores.summary.statistics);
    let size_scaling = match may_resize && !usable_sites.is_empty() {
        true => find_sizes(&usable_sites.iter().copied().chain(reversed_sites).collect::<Vec<_>>()),
        false => model.header.size_scaling.clone(),
    };
    let is_resized = size_scaling.observations != model.header.size_scaling.observations;
    let is_ready = can_update
        && !must_restart
        && !is_resized
        && (model.is_trained()
            || must_initialize
            || fleet::find_site_constants(&usable_sites) == model.header.site_constants);
    let mut metrics = MergeMetrics::default();
    let mut conflicting_actions = state.run.conflicting_actions.clone();
    let usable_constraints = state.list_usable_constraints();
    let has_unlike_limits = (!usable_constraints.is_empty())
        .then(|| have_unlike_limits(&usable_constraints, &fleet::pool_action_variations(&usable_sites)));
    let must_become_relative = has_unlike_limits == Some(true) && may_become_relative(input);
    model.header.has_unlike_limits = has_unlike_limits.or(model.header.has_unlike_limits);
    // Without the sites that have logged the policy's actions, the others would move it back to their own. Their states
    // and ranges cannot replace the absent sites' either.
    let is_policy_kept = basis == PolicyBasis::Missing && is_ready && !must_become_relative;
    if is_ready && !must_become_relative && !is_policy_kept {
        match (model.header.phase, states.settings.method) {
            (Phase::Initialization, _) => {
                model.network = initialization::initialize_policy(input, &ensemble, generator)
            }
            (Phase::Improvement, Method::Ensemble) => {
                let step_size = update::compute_step_size(&ensemble, participation_rate);
                let estimates = ensemble.aggregate_estimates(participation_rate);
                conflicting_actions =
                    conflict::find_conflicting_actions(&estimates, model.count_actions(), &conflicting_actions);
                metrics = update::improve_policy(
                    &mut model.network,
                    &ensemble,
                    &estimates,
                    &conflicting_actions,
                    step_size,
                    generator,
                );
            }
            (Phase::Improvement, _) => model.network = baselines::merge_policies(input, &ensemble, generator),
        }
        model.header.phase = Phase::Improvement;
    }

    // 3. Recompute the fleet's statistics from this run's records, and pool the next round's state distribution.
    let update_statistics = || {
        if !is_policy_kept {
            fleet::update_statistics(&mut model, &usable_sites, size_scaling, |column, has_reader| {
                is_input_kept(input, column, has_reader)
            });
        }
    };
    let merge_constraints = || {
        (!usable_constraints.is_empty())
            .then(|| FleetConstraints::merge_sites(&usable_constraints, states.parent.count_actions()))
    };
    if let ((), Some(constraints)) = rayon::join(update_statistics, merge_constraints) {
        model.header.constraints = constraints;
    }
    if must_become_relative {
        initialization::start_at_origins(&mut model, generator);
    }
    model.header.settings = states.settings.clone();
    state.run.conflicting_actions.clone_from(&conflicting_actions);
    state.run.has_new_sizes &= !is_resized;
    let refusal_state = state.clone();
    state.run.has_new_sizes |= is_resized && index_in_run == 0 && states.parent.is_trained();
    state.is_relative = model.is_relative();
    if !is_policy_kept {
        state.distribution =
            distribution::pool_distributions(input, &diagnoses, &participations, participation_rate, &model, generator);
    }
    if !is_policy_kept && !imitation::is_context_free_policy_kept(input, &model, &state) {
        let members: Vec<_> = ensemble.members.iter().map(|member| member.contribution).collect();
        imitation::fit_context_free_policy(&mut model, &state, states, &members, generator)?;
    }
    if must_restart {
        // The states are those that the wrong policy leads to.
        (model, state.distribution) = (model.reset_policy(), Default::default());
    }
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
    Ok(Candidate {
        model,
        correction_round: state.history.correction_round,
        merge_state: state,
        refusal_state,
        evidence: evidence.collect(),
        metrics,
        conflicting_actions,
        basis,
    })
}

/// Returns whether this merge may replace an absolute network by a relative one. `step_scale` cannot shorten that
/// change, so a trained policy gets only a run's first two rounds, the second of which has limits from the fleet's
/// effects. An untrained network stays absolute after repeated refusals.
fn may_become_relative(input: MergeInput) -> bool {
    let EvaluationStates { parent, settings, .. } = input.states;
    !parent.is_relative()
        && !settings.method.has_local_policies()
        && (!parent.is_trained() || input.position.index_in_run < 2)
        && input.step_scale > REPEATED_REFUSAL_STEP_SCALE
}

/// Returns whether the policy keeps the input `column` instead of having its weights reset. `step_scale` cannot shorten
/// a reset, and the gate may refuse it in every round. So a retry, or a round that has none, keeps an input on which
/// the policy depends, if a site `has_reader` of its trained range or an external check may score that range. The reset
/// of any other input changes no action, and keeping it would ruin the shared policy.
fn is_input_kept(input: MergeInput, column: usize, has_reader: bool) -> bool {
    let is_last_attempt = input.step_scale < 1.0 || input.position.round_count == 1;
    let may_be_scored = input.check.is_some() && input.step_scale <= REPEATED_REFUSAL_STEP_SCALE;
    (may_be_scored || is_last_attempt && has_reader) && input.states.does_policy_depend_on(column)
}

/// Returns the fraction by which a candidate's inherited action ranges approach the task's.
///
/// The gate may refuse every widening. That must block neither the updates within the inherited ranges, nor the new sizes
/// that only a run's first round proposes.
fn compute_widening_fraction(input: MergeInput) -> f32 {
    if input.position.index_in_run == 0 && input.position.round_count > 1 {
        return 0.0;
    }
    ((input.step_scale - REPEATED_REFUSAL_STEP_SCALE).max(0.0) / (1.0 - REPEATED_REFUSAL_STEP_SCALE)).powi(2)
}

/// Returns whether a change of the sizes or site constants may defer the first policy. `state` has this round's records.
///
/// Both come from the unflagged sites, and the flags depend on both, so they can alternate without end. The first round
/// finds them, and the second corrects them for the flags. Later only a new site does, and never in a run's last round.
fn may_defer_first_policy(input: MergeInput, state: &MergeState) -> bool {
    let RoundPosition { index_in_run, round_count } = input.position;
    let earlier_site_count = input.states.merge_state.list_run_sites(input.states.round, index_in_run).len();
    index_in_run + 1 < round_count && (index_in_run < 2 || state.list_statistics().len() > earlier_site_count)
}
