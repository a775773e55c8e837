//! Simulation of the logs that sites hold.

use std::ops::Range;

use pessimist_nn::{Matrix, Policy, Tape};
use pessimist_task::{Log, LogBuilder};
use rand::RngExt;
use rand::rngs::ChaCha8Rng;

use crate::dynamics::{ACTION_COUNT, Snapshot, State, UNMET_DEMAND_PRICE};
use crate::form::{INITIAL_SETPOINTS, OFFSET_LIMITS, PRESSURE_INDICES, clamp_action};
use crate::random::sample_normal;
use crate::scenario::compute_mild_meter_error;
use crate::weather::{STEP_SECONDS, STEPS_PER_DAY, STEPS_PER_YEAR, Weather};
use crate::{Fault, Form, Operator, Plant};

/// The time of a log's first row: 1 January 2025, 00:00 UTC.
const START_UNIX_SECONDS: usize = 1_735_689_600;
/// The most steps in one control loop's series: two years.
const LOOP_STEPS: usize = 2 * STEPS_PER_YEAR;
/// The simulated time between consecutive runs, so that 30 runs cover the seasons.
const STEPS_BETWEEN_RUNS: usize = 12 * STEPS_PER_DAY;
const MAX_SEGMENT_COUNT: usize = 24;
/// Unlogged steps before a segment, so that it does not start with the artificial initial state.
const WARM_UP_STEPS: usize = 48;
/// The standard deviations of an operator's departures from the rule, at `exploration` 1.
const DEPARTURE_DEVIATIONS: [f32; ACTION_COUNT] = [3.0, 0.08, 0.25];
const MEAN_DEPARTURE_STEPS: u32 = 6;

pub(crate) struct LogSimulator {
    form: Form,
    fault: Option<Fault>,
    builder: LogBuilder,
    rng: ChaCha8Rng,
}

impl LogSimulator {
    pub fn new(form: Form, row_count: usize, fault: Option<Fault>, rng: ChaCha8Rng) -> Self {
        Self { form, fault, builder: LogBuilder::with_capacity(&form.create_task(), row_count), rng }
    }

    pub fn build_log(self) -> Log {
        self.builder.build_log()
    }

    /// Appends `row_count` rows, in as few control loops as hold them.
    ///
    /// A loop's segments are spread evenly over two years, so that a small log still covers the seasons.
    pub fn log_operator(&mut self, series_prefix: &str, plant: &Plant, operator: &Operator, row_count: usize) {
        let loop_count = row_count.div_ceil(LOOP_STEPS - MAX_SEGMENT_COUNT * (WARM_UP_STEPS + 1));
        for (loop_index, loop_rows) in split_evenly(row_count, loop_count).enumerate() {
            let segment_count = (loop_rows / (STEPS_PER_DAY / 2)).clamp(1, MAX_SEGMENT_COUNT);
            let period = LOOP_STEPS / segment_count;
            for (segment_index, rows) in split_evenly(loop_rows, segment_count).enumerate() {
                let start = segment_index * period + self.rng.random_range(WARM_UP_STEPS..=period - rows);
                let (series, steps) = (format!("{series_prefix}-{loop_index:02}"), start..start + rows);
                self.log_segment(&series, plant, steps, operator.exploration, |snapshot, _| {
                    (Form::Standard, operator.compute_offsets(snapshot))
                });
            }
        }
    }

    /// Appends `row_count` rows under `policy`, later than the operator's rows and those of earlier runs.
    pub fn log_policy(&mut self, run_index: usize, plant: &Plant, policy: &Policy, exploration: f32, row_count: usize) {
        let (form, start, mut tape) = (self.form, LOOP_STEPS + run_index * STEPS_BETWEEN_RUNS, Tape::default());
        for (loop_index, rows) in split_evenly(row_count, row_count.div_ceil(STEPS_BETWEEN_RUNS)).enumerate() {
            let series = format!("night-{run_index:02}-loop-{loop_index:02}");
            self.log_segment(&series, plant, start..start + rows, exploration, |_, observation| {
                let action =
                    policy.compute_actions_with_tape(&Matrix::from_slice(1, observation.len(), observation), &mut tape);
                (form, std::array::from_fn(|index| action[(0, index)]))
            });
        }
    }

    /// Appends one segment. `compute_action` maps a snapshot and its observation to an action and that action's form.
    fn log_segment(
        &mut self,
        series: &str,
        plant: &Plant,
        steps: Range<usize>,
        exploration: f32,
        mut compute_action: impl FnMut(&Snapshot<f32>, &[f32]) -> (Form, [f32; ACTION_COUNT]),
    ) {
        let Self { form, fault, builder, rng } = self;
        builder.start_segment(series, (START_UNIX_SECONDS + steps.start * STEP_SECONDS) as i64);
        let mut weather = Weather::sample_initial(steps.start - WARM_UP_STEPS, rng);
        let (mut state, mut setpoints) = (State::sample_initial(rng), INITIAL_SETPOINTS);
        let (mut departures, mut observation) = ([0.0; ACTION_COUNT], vec![0.0; form.count_observations()]);
        for step in steps.start - WARM_UP_STEPS..steps.end {
            let conditions = weather.sample_conditions(plant, rng);
            let snapshot = Snapshot::new(plant, &conditions, state);
            form.write_observation(&snapshot, setpoints, &mut observation);
            let (action_form, mut action) = compute_action(&snapshot, &observation);
            for index in 0..ACTION_COUNT {
                if rng.random_range(0..MEAN_DEPARTURE_STEPS) == 0 {
                    departures[index] = exploration * DEPARTURE_DEVIATIONS[index] * sample_normal(rng);
                }
                action[index] += departures[index];
            }
            action = clamp_action(action, action_form.get_action_limits());
            setpoints = action_form.convert_to_setpoints(&snapshot, action);
            let transition = snapshot.apply_setpoints(setpoints);
            state = transition.next_state;
            if step >= steps.start {
                let (logged_action, cost) = match form {
                    Form::Standard => (action, transition.avoidable_cost),
                    _ => (setpoints, transition.avoidable_cost + snapshot.compute_unavoidable_cost()),
                };
                let reward = match *fault {
                    Some(Fault::WrongMeter) => compute_meter_error(&snapshot, setpoints) - cost,
                    Some(Fault::MildMeter) => {
                        let total_cost = transition.avoidable_cost + snapshot.compute_unavoidable_cost();
                        total_cost * compute_mild_meter_error(setpoints[0]) - cost
                    }
                    Some(Fault::UnmeteredShortfall) => UNMET_DEMAND_PRICE * transition.unmet_demand - cost,
                    Some(Fault::Byzantine { reward_factor }) => -cost * reward_factor,
                    Some(fault) => {
                        observation[PRESSURE_INDICES]
                            .iter_mut()
                            .for_each(|value| *value *= fault.get_pressure_factor());
                        let total_cost = transition.avoidable_cost + snapshot.compute_unavoidable_cost();
                        let error = fault.compute_gain_error(total_cost, transition.pump_cost, step as f32);
                        -(cost + error) * fault.get_currency_factor()
                    }
                    None => -cost,
                };
                builder.push_row(&observation, &logged_action, reward, false);
            }
        }
    }
}

/// Returns the cost that a miscalibrated meter fails to count. It is large enough to reverse the sign of the reward's
/// slope in the supply temperature and in the pressure.
fn compute_meter_error(snapshot: &Snapshot<f32>, setpoints: [f32; ACTION_COUNT]) -> f32 {
    let offsets = [setpoints[0] - snapshot.conditions.required_temperature, setpoints[1] - snapshot.required_pressure];
    0.012 * (offsets[0] - 20.0) + 0.2 * (offsets[1].max(OFFSET_LIMITS[1].0) - 0.5)
}

/// Returns `part_count` sizes that sum to `total` and differ by at most 1.
fn split_evenly(total: usize, part_count: usize) -> impl Iterator<Item = usize> {
    (0..part_count).map(move |index| (total + index) / part_count)
}
