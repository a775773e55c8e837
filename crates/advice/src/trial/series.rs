//! The trial of one control loop, step by step.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use pessimist_task::Row;
use serde::{Deserialize, Serialize};

use super::barrier::Barriers;
use super::cliffs::Cliffs;
use super::monitor::ReferenceThreshold;
use super::response::{Response, list_store_actions};
use super::search::Search;
use super::{Design, Sample};
use crate::HOLD_OFF_STEP_COUNT;
use crate::policy::Proposal;
use crate::regression::{compute_mean, compute_quantile};

const WINDOW_BLOCK_COUNT: usize = 36;
const FALLBACKS_PER_BLOCK: i64 = 5;
/// A sensor is frozen once its repeated readings would be this improbable for a working one.
const FROZEN_PROBABILITY: f64 = 1e-6;
const YEAR_MICROSECONDS: i64 = 365 * 86_400_000_000;
const MIN_FROZEN_STEP_COUNT: usize = 3;
/// The fraction of its range or size by which a controlled observation may leave the window's values in one step.
const OBSERVATION_STEP_FRACTION: f32 = 0.25;

/// Why the plant's own controller acts.
#[derive(Clone)]
pub(crate) enum Fallback {
    Baseline(String),
    Declined(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SeriesTrial {
    /// For the index of each block that began, the policy's blocks per group at that time.
    pub blocks: BTreeMap<i64, i64>,
    pub fallback_count: usize,
    /// The period and the cause of the latest fallback.
    fallback: Option<(Range<i64>, String)>,
    pub(super) search: Search,
    barriers: Barriers,
    pub(super) cliffs: Cliffs,
    samples: Vec<Sample>,
    /// For each observation, its latest value and the number of steps for which it has repeated.
    repeats: Vec<(f32, usize)>,
    #[serde(default)]
    reference_threshold: ReferenceThreshold,
    #[serde(skip)]
    response: Option<Response>,
}

impl SeriesTrial {
    pub fn new(design: &Design) -> Self {
        Self {
            blocks: BTreeMap::new(),
            fallback_count: 0,
            fallback: None,
            search: Search::new(design),
            samples: Vec::new(),
            repeats: vec![(0.0, 0); design.observations.len()],
            reference_threshold: ReferenceThreshold::default(),
            response: None,
            barriers: Barriers::default(),
            cliffs: Cliffs::default(),
        }
    }

    /// Forgets all that depends on the task, and keeps the record of blocks.
    pub fn reset_search(&mut self, design: &Design) {
        *self =
            Self { blocks: std::mem::take(&mut self.blocks), fallback_count: self.fallback_count, ..Self::new(design) };
    }

    /// Frees the samples of a series that has ended, as an episode does.
    pub fn drop_idle_samples(&mut self, design: &Design, microseconds: i64) {
        let is_old = |last: &Sample| {
            design.schedule.find_block_index(microseconds - last.microseconds) > WINDOW_BLOCK_COUNT as i64
        };
        if self.samples.last().is_some_and(is_old) {
            (self.samples, self.response) = (Vec::new(), None);
        }
    }

    /// Returns the central range of each disturbance in the recent controlled steps, unless those cover most of its range.
    pub fn list_visited_ranges(&self, scales: &[super::ObservationScale]) -> Vec<(usize, RangeInclusive<f32>)> {
        let find_range = |index: usize| {
            let values = self
                .samples
                .iter()
                .filter(|sample| sample.is_controlled)
                .map(|sample| sample.observation[index].into());
            let [low, high] = [0.02, 0.98].map(|level| compute_quantile(values.clone(), level) as f32);
            let is_covered = high - low > 0.8 * (scales[index].max - scales[index].min);
            (!is_covered).then_some((index, low..=high))
        };
        super::partition_observations(scales).0.into_iter().filter_map(find_range).collect()
    }

    /// Continues under another site policy, or after the state was loaded.
    pub fn change_policy(&mut self, design: &Design, propose_actions: impl Fn(&[&[f32]]) -> Vec<Proposal>) {
        let observations: Vec<_> = self.samples.iter().map(|sample| &sample.observation[..]).collect();
        let proposals = propose_actions(&observations);
        let deviations: Vec<_> =
            proposals.iter().map(|proposal| proposal.subtract_baseline(&proposal.action)).collect();
        self.search.rebase_offsets(design, &self.samples, &deviations);
        for ((sample, deviations), proposal) in self.samples.iter_mut().zip(deviations).zip(proposals) {
            sample.policy_deviations = deviations;
            sample.guidance = proposal.guidance;
        }
        self.fit_response(design);
    }

    fn fit_response(&mut self, design: &Design) {
        self.response = Response::from_samples(design, &self.samples, self.search.evidence_start_microseconds);
        // A barrier outlasts a window that has too few of the policy's blocks to show it again.
        let known = &mut self.search.margin_responses;
        known.truncate(2 * design.constraint_bounds.len());
        for (index, response) in self.response.iter().flat_map(|response| &response.margins).enumerate() {
            match known.get_mut(index) {
                None => known.push(response.clone()),
                Some(earlier) if response.has_barrier() => *earlier = response.clone(),
                Some(_) => {}
            }
        }
        self.search.detect_manual_operation(design, &self.samples);
        list_store_actions(design, &self.samples).into_iter().for_each(|action| self.search.is_store[action] = true);
    }

    /// Records a row whose observations are usable, and returns its action. `limit_action` applies the plant's limits.
    pub fn decide_action(
        &mut self,
        design: &Design,
        row: &Row,
        proposal: &Proposal,
        limit_action: impl FnOnce(&[f32]) -> Result<Vec<f32>, String>,
    ) -> Result<Vec<f32>, Fallback> {
        let mut sample = create_sample(design, row, proposal);
        if let Err(reason) = self.check_clock(&sample).and_then(|()| self.check_sensors(design, &sample)) {
            if let Some(violation) = &row.violation {
                self.start_fallback(design, &sample, violation, true);
            }
            return Err(Fallback::Declined(reason));
        }
        let is_loss = self.complete_previous_sample(design, row, proposal, &sample);
        let has_expired = !design.is_frozen && self.cliffs.remove_expired(design, sample.microseconds);
        if has_expired {
            self.search.bound_to_applied(design, &self.samples);
        }
        if has_expired || is_loss && row.violation.is_none() && self.cliffs.record_loss(design, &self.samples, &sample)
        {
            self.samples.iter_mut().for_each(|earlier| self.cliffs.update_margins(design, earlier));
            self.fit_response(design);
        }
        self.cliffs.update_margins(design, &mut sample);
        let unfamiliar_reason = self.find_unfamiliar_reason(design, &sample, proposal);
        sample.is_familiar = unfamiliar_reason.is_none();
        let is_disturbance =
            proposal.unfamiliar.as_ref().is_some_and(|(index, _)| design.observations[*index].is_disturbance);
        let loss = is_loss.then_some("the reward fell far below its prediction");
        if let Some(cause) = row.violation.as_deref().or(loss).or(unfamiliar_reason.filter(|_| !is_disturbance)) {
            self.start_fallback(design, &sample, cause, row.violation.is_some());
        }
        sample.is_policy_block = self.enter_block(design, row);
        let previous = self.samples.last().filter(|last| design.is_next_step(last.microseconds, sample.microseconds));
        self.barriers.observe_step(design, previous, &sample);
        let result =
            self.check_control(&sample, unfamiliar_reason.filter(|_| row.violation.is_none())).and_then(|()| {
                let dither = self.draw_dither(design, row);
                let mut planned = self.search.plan_deviations(design, &sample);
                planned.iter_mut().zip(&dither).for_each(|(deviation, dither)| *deviation += dither);
                let mut deviations = planned.clone();
                sample.dither = dither.into_iter().map(|value| value as f32).collect();
                if let Some(response) = &self.response {
                    self.search.bound_to_headroom(design, response, &self.samples, &sample, &mut deviations);
                }
                self.barriers.correct_deviations(
                    design,
                    &self.search.list_dither_amplitudes(design),
                    &self.search.margin_responses,
                    [previous.unwrap_or(&sample), &sample],
                    &mut deviations,
                );
                let add_baseline = |(deviation, baseline): (&f64, &f32)| baseline + *deviation as f32;
                let action: Vec<_> = deviations.iter().zip(&proposal.baseline).map(add_baseline).collect();
                let action = limit_action(&action).map_err(Fallback::Declined)?;
                sample.deviations = proposal.subtract_baseline(&action);
                sample.corrections =
                    sample.deviations.iter().zip(planned).map(|(value, plan)| value - plan as f32).collect();
                sample.action = action.clone();
                sample.is_controlled = true;
                Ok(action)
            });
        self.samples.push(sample);
        result
    }

    /// Starts a fallback for a violation in a row whose observations are unusable.
    pub fn report_violation(&mut self, design: &Design, microseconds: i64, violation: &str) {
        if let Some(last) = self.samples.last() {
            self.start_fallback(design, &Sample { microseconds, ..last.clone() }, violation, true);
        }
    }

    /// A row from before the window replaces it, which a clock that was reset must not cause.
    fn check_clock(&self, sample: &Sample) -> Result<(), String> {
        let is_reset =
            self.samples.first().is_some_and(|first| first.microseconds - sample.microseconds > YEAR_MICROSECONDS);
        if is_reset { Err("the timestamp is over a year before the trial's recent rows".into()) } else { Ok(()) }
    }

    /// Detects a frozen sensor sooner than import does, since the constraints depend on it.
    fn check_sensors(&mut self, design: &Design, sample: &Sample) -> Result<(), String> {
        for (repeat, &value) in self.repeats.iter_mut().zip(&sample.observation) {
            *repeat = (value, if repeat.0 == value { repeat.1 + 1 } else { 0 });
        }
        for (index, &(value, count)) in self.repeats.iter().enumerate() {
            // Equipment that is off reads 0, but a signed disturbance, such as a temperature, does not stay there.
            let scale = &design.observations[index];
            let is_signed_disturbance = scale.is_disturbance && scale.min < 0.0 && scale.max > 0.0;
            if count < MIN_FROZEN_STEP_COUNT || value == 0.0 && !is_signed_disturbance {
                continue;
            }
            let triples = self.samples.windows(3).rev().take(2 * design.count_block_steps());
            let changes = triples
                .map(|triple| [0, 1].map(|step| triple[step + 1].observation[index] - triple[step].observation[index]));
            // A smooth signal can rest, as a full tank's level does, but noise cannot.
            let is_noisy = compute_mean(changes.clone().map(|[first, second]| (first * second < 0.0).into())) > 0.3;
            let repeat_rate = compute_mean(changes.map(|[change, _]| (change == 0.0).into()));
            if is_noisy && repeat_rate.powf(count as f64) < FROZEN_PROBABILITY {
                return Err(format!("{} is frozen at {value}", design.observations[index].name));
            }
        }
        Ok(())
    }

    /// Adds the outcome that `row` reports to the previous step's sample, and returns whether it is a loss.
    fn complete_previous_sample(&mut self, design: &Design, row: &Row, proposal: &Proposal, sample: &Sample) -> bool {
        // A restarted feed may repeat rows.
        self.samples.truncate(self.samples.partition_point(|earlier| earlier.microseconds < sample.microseconds));
        let is_previous = |previous: &&mut Sample| design.is_next_step(previous.microseconds, sample.microseconds);
        let Some(previous) = self.samples.last_mut().filter(is_previous) else { return false };
        for (index, logged) in row.previous_action.iter().enumerate().filter(|(_, logged)| logged.is_finite()) {
            previous.execution_errors[index] = logged - std::mem::replace(&mut previous.action[index], *logged);
        }
        // The advice counts as followed if the logged action is nearer to it than to the baseline, or is unknown.
        let compare_distances = |action: usize| {
            let logged = f64::from(previous.action[action] - proposal.baseline[action]);
            ((logged - f64::from(previous.deviations[action])).abs() - logged.abs()) / design.amplitudes[action]
        };
        let differences = (0..design.amplitudes.len()).map(compare_distances);
        previous.is_followed = differences.filter(|difference| difference.is_finite()).sum::<f64>() <= 0.0;

        previous.reward = Some(row.previous_reward).filter(|reward| reward.is_finite());
        let monitor = self.response.as_mut().and_then(|response| response.monitor.as_mut());
        previous.reward.is_some()
            && monitor.is_some_and(|monitor| monitor.detect_loss(design, [previous, sample]))
            && previous.is_controlled
    }

    fn start_fallback(&mut self, design: &Design, sample: &Sample, cause: &str, is_violation: bool) {
        let now = sample.microseconds;
        let is_recent = |earlier: &&Sample| now - earlier.microseconds <= design.hold_microseconds;
        let mut recent = self.samples.iter().rev().take_while(is_recent);
        let applied = recent
            .find(|earlier| earlier.is_controlled && earlier.is_followed)
            .filter(|_| self.find_fallback_cause(now).is_none());
        let is_caused = applied.is_some();
        if let Some(applied) = applied {
            self.barriers.widen_buffers(sample);
            let responses = self.search.margin_responses.iter().zip(&sample.margins);
            let violated: Vec<_> =
                responses.filter(|(_, margin)| **margin < 0.0).map(|(response, _)| response.clone()).collect();
            self.search.shrink_locally(design, sample, violated.iter().find(|response| response.has_barrier()));
            self.search.shrink_globally(design, applied, &violated);
            self.fallback_count += 1;
        }
        if is_caused || is_violation {
            let duration = if is_caused {
                design.schedule.block_microseconds / FALLBACKS_PER_BLOCK
            } else {
                HOLD_OFF_STEP_COUNT as i64 * design.step_microseconds
            };
            let earlier_end =
                self.fallback.as_ref().filter(|(period, _)| period.contains(&now)).map(|(period, _)| period.end);
            self.fallback = Some((now..earlier_end.unwrap_or(now).max(now + duration), cause.into()));
        }
    }

    fn find_fallback_cause(&self, microseconds: i64) -> Option<&str> {
        self.fallback.as_ref().filter(|(period, _)| period.contains(&microseconds)).map(|(_, cause)| cause.as_str())
    }

    /// Returns whether `row` is in one of the policy's blocks. A block's first row updates the search.
    fn enter_block(&mut self, design: &Design, row: &Row) -> bool {
        if design.is_frozen {
            return true;
        }
        let index = design.schedule.find_block_index(row.timestamp.as_microsecond());
        if !self.blocks.contains_key(&index) {
            let window_length = WINDOW_BLOCK_COUNT * design.count_block_steps();
            self.samples.drain(..self.samples.len().saturating_sub(window_length));
            self.fit_response(design);
            let is_blind = row.constraints.iter().any(|value| value.is_nan());
            let monitor = self.response.as_ref().and_then(|response| response.monitor.as_ref());
            let is_degraded = monitor.is_some_and(|monitor| self.reference_threshold.detect_degradation(monitor));
            // Without a measured constraint, only the monitor protects the plant.
            if is_degraded && (is_blind || row.constraints.is_empty()) {
                let now = row.timestamp.as_microsecond();
                let cause = "the reward's prediction error is too large to detect a loss; check the equipment";
                self.fallback = Some((now..now + design.schedule.block_microseconds, cause.into()));
            }
            let is_in_last_block =
                |sample: &&Sample| design.schedule.find_block_index(sample.microseconds) == index - 1;
            let has_evidence =
                self.samples.iter().rev().take_while(is_in_last_block).any(|sample| sample.is_controlled);
            if let Some(response) = self.response.as_ref().filter(|_| has_evidence) {
                self.search.update_region(design, &self.samples, response, &self.barriers.buffer_scales, is_blind);
            }
            self.blocks.insert(index, self.search.policy_block_count);
        }
        design.schedule.rank_block(&row.series, index) < self.blocks[&index]
    }

    fn check_control(&self, sample: &Sample, unfamiliar_reason: Option<&str>) -> Result<(), Fallback> {
        if let Some(reason) = unfamiliar_reason {
            return Err(Fallback::Declined(reason.into()));
        }
        if let Some(cause) = self.find_fallback_cause(sample.microseconds) {
            return Err(Fallback::Baseline(format!("fallback: {cause}")));
        }
        if !sample.is_policy_block {
            return Err(Fallback::Baseline("the trial assigns this block to the plant's own controller".into()));
        }
        Ok(())
    }

    /// The trial itself takes controlled observations beyond the log, so those may also be near the window's values.
    fn find_unfamiliar_reason<'a>(&self, design: &Design, sample: &Sample, proposal: &'a Proposal) -> Option<&'a str> {
        let (unfamiliar_index, reason) = proposal.unfamiliar.as_ref()?;
        let is_near_window = |(index, scale): (usize, &super::ObservationScale)| {
            let value = sample.observation[index];
            let tolerance = OBSERVATION_STEP_FRACTION * (scale.max.max(value) - scale.min.min(value)).max(value.abs());
            let is_near =
                |earlier: &Sample| earlier.is_familiar && (earlier.observation[index] - value).abs() <= tolerance;
            scale.is_disturbance || self.samples.iter().rev().any(is_near)
        };
        let is_explained = !design.observations[*unfamiliar_index].is_disturbance
            && design.observations.iter().enumerate().all(is_near_window);
        (!is_explained).then_some(reason)
    }

    fn draw_dither(&self, design: &Design, row: &Row) -> Vec<f64> {
        let hold_index = row.timestamp.as_microsecond().div_euclid(design.hold_microseconds);
        let draw_action = |(action, amplitude): (usize, f64)| {
            {
                // A store would integrate the dither into a random walk that outlasts the block, so each hold undoes its own.
                let is_reversed = self.search.is_store[action]
                    && 2 * row.timestamp.as_microsecond().rem_euclid(design.hold_microseconds)
                        >= design.hold_microseconds;
                design.schedule.draw_dither_level(&row.series, action, hold_index)
                    * if is_reversed { -amplitude } else { amplitude }
            }
        };
        self.search.list_dither_amplitudes(design).into_iter().enumerate().map(draw_action).collect()
    }
}

fn create_sample(design: &Design, row: &Row, proposal: &Proposal) -> Sample {
    let replace_unknown = |value: f32| if value.is_finite() { value } else { 0.0 };
    let list_margins = |(&value, &(min, max)): (&f32, &(f32, f32))| [value - min, max - value];
    let margins = row.constraints.iter().zip(&design.constraint_bounds).flat_map(list_margins);
    let zeros = vec![0.0; design.amplitudes.len()];
    Sample {
        microseconds: row.timestamp.as_microsecond(),
        observation: row.observation.iter().copied().map(replace_unknown).collect(),
        margins: margins.map(replace_unknown).collect(),
        policy_deviations: proposal.subtract_baseline(&proposal.action),
        action: proposal.baseline.clone(),
        guidance: proposal.guidance.clone(),
        deviations: zeros.clone(),
        dither: zeros.clone(),
        execution_errors: zeros.clone(),
        corrections: zeros,
        is_policy_block: false,
        is_controlled: false,
        is_followed: true,
        is_familiar: true,
        reward: None,
    }
}
