//! A trial's outcome, by the simulator's ground truth.

use std::fmt;

use anyhow::Result;
use pessimist_heating_sim::field::LivePlant;
use pessimist_supervisor::{Interval, MeasuredSavings};
use pessimist_task::{Log, Segment};
use rayon::prelude::*;
use serde::Serialize;

use super::plant::{STEPS_PER_DAY, Totals, TrialPlant, run_episode};

/// The number of episodes, spread over a year, on which the final advice is scored.
const EPISODE_COUNT: usize = 24;
/// The length of the windows over which the worst and the last cost change are reported.
const WINDOW_DAY_COUNT: usize = 14;
const STEP_MICROSECONDS: i64 = 86_400_000_000 / STEPS_PER_DAY as i64;

/// Changes are against the plants' own operators, and the fleet's are means over plants.
#[derive(Serialize)]
pub struct TrialReport {
    /// The final advice of the policy's blocks, without the dither, on episodes from all seasons of another year.
    pub cost_change_percent: f64,
    pub worst_plant_cost_change_percent: f64,
    pub best_operator_cost_change_percent: f64,
    pub ceiling_cost_change_percent: f64,
    /// The worst 14 days of any plant during the trial, with the dither.
    pub worst_fortnight_cost_change_percent: f64,
    /// The worst plant's, over the whole trial.
    pub worst_plant_violation_change_points: f64,
    pub plants: Vec<PlantReport>,
}

#[derive(Serialize)]
pub struct PlantReport {
    pub id: String,
    pub is_stale: bool,
    pub cost_change_percent: f64,
    pub best_operator_cost_change_percent: f64,
    pub ceiling_cost_change_percent: f64,
    /// The trial's last 14 days as they ran, with the dither and the baseline blocks.
    pub last_fortnight_cost_change_percent: Option<f64>,
    pub worst_fortnight_cost_change_percent: f64,
    pub violation_change_points: f64,
    pub limit_excess_count: usize,
    pub days_to_half_saving: Option<usize>,
    /// Over the whole trial, in EUR.
    pub true_saving: f64,
    pub measured_savings: Option<MeasuredSavings>,
    /// For each day with a measured interval, the true saving until then and that interval.
    pub daily_savings: Vec<(f64, Interval)>,
}

fn compute_change_percent([totals, baseline]: [Totals; 2]) -> f64 {
    100.0 * (totals.cost / baseline.cost - 1.0)
}

fn sum_days(days: &[[Totals; 2]]) -> [Totals; 2] {
    [0, 1].map(|index| days.iter().map(|day| day[index]).sum())
}

fn compute_saving(days: &[[Totals; 2]]) -> f64 {
    days.iter().map(|[totals, baseline]| baseline.cost - totals.cost).sum()
}

fn truncate_log(log: &Log, end_microseconds: i64) -> Log {
    let truncate_segment = |segment: &Segment| {
        let row_count = usize::try_from((end_microseconds - segment.start_microseconds) / STEP_MICROSECONDS).ok()?;
        (row_count > 1).then_some(Segment { end_row: segment.end_row.min(segment.start_row + row_count), ..*segment })
    };
    log.copy_segments(&log.segments.iter().filter_map(truncate_segment).collect::<Vec<_>>())
}

impl PlantReport {
    fn new(trial: &TrialPlant, best_site_index: usize) -> Result<Self> {
        let TrialPlant { fleet, site_index, days, .. } = trial;
        let start_episode = |index| fleet.start_plant(*site_index, 3 * 365 + index * 365 / EPISODE_COUNT);
        let episodes: Vec<_> = (0..EPISODE_COUNT).map(start_episode).collect();
        let own_totals = episodes.iter().map(|plant| run_episode(plant, |_| None)).sum();
        let compare_controller =
            |run: &dyn Fn(&LivePlant) -> Totals| compute_change_percent([episodes.iter().map(run).sum(), own_totals]);
        let run_best_operator = |plant: &LivePlant| {
            let mut plant = plant.clone();
            plant.operator = fleet.sites[best_site_index].operator;
            run_episode(&plant, |_| None)
        };

        let running_days: Vec<_> = days.iter().copied().filter(|[day, _]| day.step_count > 0).collect();
        let windows = running_days.windows(WINDOW_DAY_COUNT.min(running_days.len()).max(1));
        let fortnights: Vec<_> = windows.map(|days| compute_change_percent(sum_days(days))).collect();
        let [totals, baseline] = sum_days(days);
        let log = trial.import_log()?;
        let measure_until = |day_count: usize| {
            let last_row = &trial.rows[trial.rows.len() - 1 - (days.len() - day_count) * STEPS_PER_DAY];
            let log = truncate_log(&log, 1_000_000 * last_row.unix_seconds);
            MeasuredSavings::from_log(&log, trial.advisor.get_trial_state()?)
        };
        let compare_savings = |day_count| Some((compute_saving(&days[..day_count]), measure_until(day_count)?.total));
        Ok(Self {
            id: fleet.sites[*site_index].id.clone(),
            is_stale: trial.is_stale(),
            cost_change_percent: compare_controller(&|plant| trial.run_advised_episode(plant)),
            best_operator_cost_change_percent: compare_controller(&run_best_operator),
            ceiling_cost_change_percent: compare_controller(&|plant| {
                run_episode(plant, |plant| Some(plant.compute_oracle_action()))
            }),
            last_fortnight_cost_change_percent: fortnights.last().copied(),
            worst_fortnight_cost_change_percent: fortnights.into_iter().reduce(f64::max).unwrap_or(0.0),
            violation_change_points: 100.0 * (totals.violation_count as f64 - baseline.violation_count as f64)
                / totals.step_count.max(1) as f64,
            limit_excess_count: totals.limit_excess_count,
            days_to_half_saving: trial.days_to_half_saving,
            true_saving: compute_saving(days),
            measured_savings: measure_until(days.len()),
            daily_savings: (1..=days.len()).filter_map(compare_savings).collect(),
        })
    }
}

impl TrialReport {
    pub(super) fn new(plants: &[TrialPlant], best_site_index: usize) -> Result<Self> {
        let reports = plants.par_iter().with_max_len(1).map(|plant| PlantReport::new(plant, best_site_index));
        Ok(Self::from_plants(reports.collect::<Result<_>>()?))
    }

    pub(crate) fn from_plants(plants: Vec<PlantReport>) -> Self {
        let compute_mean = |get: fn(&PlantReport) -> f64| plants.iter().map(get).sum::<f64>() / plants.len() as f64;
        let find_max = |get: fn(&PlantReport) -> f64| plants.iter().map(get).fold(f64::MIN, f64::max);
        Self {
            cost_change_percent: compute_mean(|plant| plant.cost_change_percent),
            worst_plant_cost_change_percent: find_max(|plant| plant.cost_change_percent),
            best_operator_cost_change_percent: compute_mean(|plant| plant.best_operator_cost_change_percent),
            ceiling_cost_change_percent: compute_mean(|plant| plant.ceiling_cost_change_percent),
            worst_fortnight_cost_change_percent: find_max(|plant| plant.worst_fortnight_cost_change_percent),
            worst_plant_violation_change_points: find_max(|plant| plant.violation_change_points),
            plants,
        }
    }
}

impl fmt::Display for TrialReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "after the trial {:+.1}% (worst plant {:+.1}%, worst 14 days on the way {:+.1}%)",
            self.cost_change_percent, self.worst_plant_cost_change_percent, self.worst_fortnight_cost_change_percent
        )
    }
}
