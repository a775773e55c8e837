//! One simulated plant under advice, beside a twin that stays under its own operator.

use anyhow::Result;
use pessimist_heating_sim::Quality;
use pessimist_heating_sim::field::{
    ACTION_NAMES, Action, Event, FieldFleet, LivePlant, Row, Sensor, SensorFailure, StepOutcome,
};
use pessimist_import::RowReader;
use pessimist_supervisor::{Advisor, TrialConfig};
use pessimist_task::Log;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{Compliance, TrialEvent, TrialOptions};

pub(super) const STEPS_PER_DAY: usize = 288;
/// The trial's dither amplitude for each of [`ACTION_NAMES`].
const AMPLITUDES: [f64; 3] = [1.5, 0.12, 0.15];
/// The steps between two readings of the advice under [`Compliance::Human`].
const HUMAN_INTERVAL_STEPS: usize = 24;
/// The unscored steps at an episode's start, during which the state that the plant's own operator left still acts.
const WARM_UP_STEPS: usize = STEPS_PER_DAY / 2;
const SCORED_STEPS: usize = 2 * STEPS_PER_DAY;

/// Sums over the steps in which the plant runs.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub cost: f64,
    pub step_count: usize,
    pub violation_count: usize,
    pub limit_excess_count: usize,
}

pub(super) struct TrialPlant<'a> {
    pub fleet: &'a FieldFleet,
    pub site_index: usize,
    pub advisor: Advisor,
    /// For each day, the totals of the plant and of its twin.
    pub days: Vec<[Totals; 2]>,
    /// For a stale plant, the number of days after which its advice first had half of the oracle policy's saving.
    pub days_to_half_saving: Option<usize>,
    pub rows: Vec<Row>,
    options: TrialOptions,
    plant: LivePlant,
    pub twin: LivePlant,
    reader: RowReader,
    human_offsets: Option<Action>,
    rng: StdRng,
}

pub(super) fn create_trial_config(options: &TrialOptions) -> TrialConfig {
    TrialConfig {
        amplitude: ACTION_NAMES.map(String::from).into_iter().zip(AMPLITUDES).collect(),
        hold_hours: (options.compliance == Compliance::Human).then_some(HUMAN_INTERVAL_STEPS as f64 / 12.0),
        ..TrialConfig::default()
    }
}

impl From<StepOutcome> for Totals {
    fn from(outcome: StepOutcome) -> Self {
        Self {
            cost: outcome.cost.into(),
            step_count: outcome.is_running.into(),
            violation_count: outcome.is_comfort_violated.into(),
            limit_excess_count: (outcome.is_limit_exceeded || outcome.is_ramp_exceeded).into(),
        }
    }
}

impl std::iter::Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(totals: I) -> Self {
        totals.fold(Self::default(), |sum, next| Self {
            cost: sum.cost + next.cost,
            step_count: sum.step_count + next.step_count,
            violation_count: sum.violation_count + next.violation_count,
            limit_excess_count: sum.limit_excess_count + next.limit_excess_count,
        })
    }
}

pub(super) fn run_episode(plant: &LivePlant, mut select_action: impl FnMut(&LivePlant) -> Option<Action>) -> Totals {
    let mut plant = plant.clone();
    let steps = (0..WARM_UP_STEPS + SCORED_STEPS).map(|_| {
        let action = select_action(&plant).filter(|_| plant.is_running());
        Totals::from(plant.apply_action(action))
    });
    steps.collect::<Vec<_>>().into_iter().skip(WARM_UP_STEPS).sum()
}

impl<'a> TrialPlant<'a> {
    pub fn new(fleet: &'a FieldFleet, site_index: usize, options: &TrialOptions) -> Result<Self> {
        let (task, plant) = (fleet.create_task(), fleet.start_plant(site_index, options.start_day.into()));
        let reader = RowReader::new(&task, &fleet.create_plant_config(site_index))?;
        Ok(Self {
            fleet,
            site_index,
            advisor: Advisor::new(&task, &reader, Some(&create_trial_config(options)))?,
            days: Vec::new(),
            days_to_half_saving: None,
            rows: fleet.generate_rows(site_index),
            options: options.clone(),
            twin: plant.clone(),
            plant,
            reader,
            human_offsets: None,
            rng: StdRng::seed_from_u64(site_index as u64),
        })
    }

    pub fn import_log(&self) -> Result<Log> {
        self.fleet.import_rows(self.site_index, &self.rows)
    }

    pub fn is_stale(&self) -> bool {
        self.fleet.sites[self.site_index].operator.quality == Quality::Poor
    }

    pub fn run_day(&mut self) {
        if let Some(event) = self.options.event.filter(|_| self.days.len() == usize::from(self.options.day_count / 2)) {
            let event = self.select_event(event);
            [&mut self.plant, &mut self.twin].into_iter().for_each(|plant| plant.start_event(event));
        }
        if self.is_stale() && self.days_to_half_saving.is_none() && self.has_half_saving() {
            self.days_to_half_saving = Some(self.days.iter().filter(|[day, _]| day.step_count > 0).count());
        }
        let steps: Vec<_> = (0..STEPS_PER_DAY).map(|step| self.run_step(step)).collect();
        self.days.push([0, 1].map(|index| steps.iter().map(|totals| totals[index]).sum()));
    }

    fn run_step(&mut self, step: usize) -> [Totals; 2] {
        let advice = request_advice(self.fleet, self.site_index, &mut self.reader, &mut self.advisor, &self.plant);
        // The twin gives it, since the ramp limit ties this plant's own action to the previous one.
        let own_action = self.twin.get_row().action;
        let action = match self.options.compliance {
            Compliance::Full => advice,
            Compliance::None => None,
            Compliance::Human => {
                if step.is_multiple_of(HUMAN_INTERVAL_STEPS) && self.rng.random_ratio(2, 3) {
                    self.human_offsets =
                        advice.map(|advice| std::array::from_fn(|index| advice[index] - own_action[index]));
                }
                self.human_offsets.map(|offsets| std::array::from_fn(|index| own_action[index] + offsets[index]))
            }
        };
        let outcome = self.plant.apply_action(action);
        self.rows.push(outcome.row);
        [outcome.into(), self.twin.apply_action(None).into()]
    }

    fn select_event(&self, event: TrialEvent) -> Event {
        use Sensor::{Flow, HeatLoad, OutdoorAverage, RemotePressure, RemoteTemperature};
        match event {
            TrialEvent::ColdSpell => Event::ColdSpell { day_count: 7 },
            TrialEvent::PumpLoss => Event::PumpLoss,
            TrialEvent::SensorFailure => {
                let sensors = [RemotePressure, RemoteTemperature, Flow, OutdoorAverage, HeatLoad];
                let is_present = |&sensor: &Sensor| self.plant.get_row().observation[sensor as usize].is_finite();
                let sensor = sensors.into_iter().skip(self.site_index % sensors.len()).find(is_present);
                let failures = [SensorFailure::Frozen, SensorFailure::Zero, SensorFailure::Missing];
                Event::SensorFailure(sensor.unwrap_or(HeatLoad), failures[self.site_index % failures.len()])
            }
        }
    }

    fn has_half_saving(&self) -> bool {
        let own_cost = run_episode(&self.twin, |_| None).cost;
        let oracle_cost = run_episode(&self.twin, |plant| Some(plant.compute_oracle_action())).cost;
        self.run_advised_episode(&self.twin).cost < 0.5 * (own_cost + oracle_cost)
    }

    /// Runs what the policy's blocks now apply, without the dither, on a copy of `plant`.
    pub fn run_advised_episode(&self, plant: &LivePlant) -> Totals {
        let reader = RowReader::new(&self.fleet.create_task(), &self.fleet.create_plant_config(self.site_index));
        let (mut reader, mut advisor) =
            (reader.expect("the same config was accepted"), self.advisor.copy_for_evaluation());
        run_episode(plant, |plant| request_advice(self.fleet, self.site_index, &mut reader, &mut advisor, plant))
    }
}

fn request_advice(
    fleet: &FieldFleet,
    site_index: usize,
    reader: &mut RowReader,
    advisor: &mut Advisor,
    plant: &LivePlant,
) -> Option<Action> {
    // The setpoint tags hold the previous step's values until a decision replaces them.
    let readings = Row { action: plant.get_previous_action(), ..*plant.get_row() };
    let timestamp = jiff::Timestamp::from_second(readings.unix_seconds).expect("simulated times are in range");
    let row = reader.push_values(timestamp, "", &fleet.sites[site_index].list_values(&readings));
    let setpoints = advisor.decide_row(&row).setpoints;
    setpoints[0].map(|_| std::array::from_fn(|index| setpoints[index].unwrap_or(0.0) as f32))
}
