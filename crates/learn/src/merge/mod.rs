//! The merge: turns one round's scores into a candidate version.

mod baselines;
mod ensemble;
mod fleet;
mod margin;
mod presence;
mod start;
mod trust;

use std::collections::BTreeMap;

use pessimist_nn::Policy;
use serde::{Deserialize, Serialize};

use self::ensemble::Ensemble;
use self::margin::MarginTrial;
use self::presence::Presence;
use self::trust::SiteRecord;
use crate::encoding::MERGE_STATE;
use crate::mixture::Mixture;
use crate::random::create_generator;
use crate::step::{StepState, find_least_share};
use crate::{CriticEvaluation, Error, EvaluationStates, GlobalModel, Method, RoundPosition};
use crate::{Diagnosis, MergeMetrics, SiteDiagnostics};

/// What the coordinator remembers beside a version. Sites never download it. Version 0 has the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MergeState {
    /// The distribution of the next probes, in the version's coordinates.
    pub(crate) states: Mixture,
    step: StepState,
    sites: BTreeMap<String, SiteRecord>,
    presence: Presence,
    margin_trial: MarginTrial,
}

impl MergeState {
    /// Returns whether the policy has never followed the critics, so that a local policy may still replace it.
    pub(crate) fn is_starting(&self) -> bool {
        self.step.is_initial()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        MERGE_STATE.encode_value(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        MERGE_STATE.decode_value(bytes)
    }

    /// Returns the default for bytes of another version or damaged ones. One round rebuilds the state.
    pub fn decode_or_reset(bytes: &[u8]) -> Self {
        Self::from_bytes(bytes).unwrap_or_default()
    }
}

/// One site's scored upload.
#[derive(Clone, Copy)]
pub struct Contribution<'a> {
    pub site: &'a str,
    /// The number of versions between the upload's base and the parent.
    pub staleness: u32,
    pub scores: &'a CriticEvaluation,
}

/// CriticEvaluation a whole policy; higher is better, and `None` is a failed check.
pub type ScoreFunction<'a> = &'a (dyn Fn(&Policy) -> Option<f64> + Sync);

#[derive(Clone, Copy)]
pub struct MergeInput<'a> {
    /// The probes that `contributions` were scored on.
    pub probes: &'a EvaluationStates,
    pub contributions: &'a [Contribution<'a>],
    /// Shortens the step after refusals; from 0 to 1.
    pub step_scale: f32,
    pub position: RoundPosition,
    /// Ranks a few starting policies, and a few steps after a refusal. Nothing is trained on it, and the gate is the caller's.
    pub check: Option<ScoreFunction<'a>>,
    /// The parent's score, unless the check was learned from a log and so cannot see a failure that no log shows.
    pub independent_parent_score: Option<f64>,
}

impl<'a> MergeInput<'a> {
    /// Returns the input for a full step without a check.
    pub fn new(probes: &'a EvaluationStates, contributions: &'a [Contribution<'a>], position: RoundPosition) -> Self {
        Self { probes, contributions, step_scale: 1.0, position, check: None, independent_parent_score: None }
    }
}

pub struct Candidate {
    /// The state to continue from if `model` is refused: the parent's, with this round's site records.
    pub refusal_state: MergeState,
    pub metrics: MergeMetrics,
    pub model: GlobalModel,
    pub merge_state: MergeState,
    /// In the order of the contributions.
    pub evidence: Vec<SiteDiagnostics>,
}

/// Builds the next version. Equal inputs give an equal candidate. In warm-up rounds its policy may be the parent's.
pub fn merge_contributions(input: MergeInput) -> Result<Candidate, Error> {
    let MergeInput { probes, contributions, .. } = input;
    if contributions.is_empty() {
        return Err(Error::NoContributions);
    }
    for Contribution { site, scores, .. } in contributions {
        if (scores.estimates.len(), scores.state_distances.len(), scores.summary.influences.len())
            != (
                probes.actions.as_slice().len(),
                probes.actions.get_row_count(),
                probes.parent.count_observations() * probes.parent.count_actions(),
            )
        {
            return Err(Error::Malformed(format!("the scores of site {site:?} are for other probes")));
        }
    }
    let generator = &mut create_generator(probes.settings.seed, "merge", probes.round);
    let (mut model, mut state) = (probes.parent.clone(), probes.state.clone());
    let create_evidence = |contribution: &Contribution| SiteDiagnostics {
        site: contribution.site.into(),
        weight: 1.0 / contributions.len() as f32,
        disagreement: 0.0,
        diagnosis: None,
        metrics: Default::default(),
        flagged: state.sites.get(contribution.site).is_some_and(SiteRecord::is_flagged),
    };
    let mut evidence: Vec<SiteDiagnostics> = contributions.iter().map(create_evidence).collect();

    let mut present_share = 1.0;
    match probes.settings.method {
        _ if probes.observations.get_row_count() == 0 => {}
        Method::SingleSite => baselines::select_local_policy(input, &mut model, &mut evidence),
        _ if !model.header.is_started => start::start_policy(input, &mut model, generator),
        Method::Fedavg | Method::Fedora if input.position.is_warmup() => {}
        Method::Fedavg | Method::Fedora => baselines::average_policies(input, &mut model, &mut evidence),
        Method::Ensemble | Method::EnsembleMin | Method::EnsembleMean => {
            let ensemble = Ensemble::new(input, &mut state.sites, &mut evidence);
            let present_shares = state.presence.update_shares(input, &state.sites);
            present_share = find_least_share(&present_shares);
            if !input.position.is_warmup() {
                ensemble.improve_policy(&mut model, &mut state.step, &present_shares, generator);
            }
        }
    }
    if probes.parent.header.is_started && probes.settings.method != Method::SingleSite {
        if input.position.is_warmup() && state.is_starting() {
            start::rank_remaining_policies(input, &evidence, &mut model);
        }
        if let Some(policy) = state.margin_trial.update_margin(input, &mut model.header) {
            state.step.restart_from(&policy);
            model.network = policy;
        }
    }
    fleet::update_header(contributions, &evidence, &mut model);
    state.states = fleet::pool_states(input, &evidence, present_share, &model, generator);
    model.validate_fields()?;
    evidence.iter_mut().for_each(|site| site.diagnosis = site.flagged.then_some(Diagnosis::ReversedEffect));
    let refusal_state = MergeState { sites: state.sites.clone(), ..probes.state.clone() };
    Ok(Candidate { refusal_state, metrics: MergeMetrics::default(), model, merge_state: state, evidence })
}
