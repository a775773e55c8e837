//! Rewards with several meters, of which one is constant because its boiler is on standby, or because it has failed.

use pessimist_import::WarningKind;

use crate::rows::{create_trained_reader, read_live_rows};
use crate::support::*;

const BOILER_TASK: &str = r#"
name = "test"
step_seconds = 300
discount = 0.99
running = "flow > 0"
inputs = [
    { name = "gas", min = 0, max = 1e9 },
    { name = "oil", min = 0, max = 1e9 },
    { name = "pump", min = 0, max = 1e9, optional = true },
    { name = "oil_volume", min = 0, max = 1e9, expression = "oil - lag(oil, 1)" },
]
observations = [{ name = "flow", min = 0, max = 5000 }]
actions = [{ name = "setpoint", min = 50, max = 120 }]
reward.expression = "40 * (gas - next(gas)) - 0.6 * next(oil_volume) + 100 * (pump - next(pump))"
"#;
const GAS: usize = 0;
const OIL: usize = 1;
const PUMP: usize = 2;

struct Plant<'a> {
    /// The gas boiler's share of the load in a step.
    get_gas_share: &'a dyn Fn(usize) -> f64,
    update_step_count: usize,
    /// A meter, and the step from which it is stuck.
    fault: Option<(usize, usize)>,
}

impl<'a> Plant<'a> {
    fn new(get_gas_share: &'a dyn Fn(usize) -> f64, update_step_count: usize) -> Self {
        Self { get_gas_share, update_step_count, fault: None }
    }

    /// Returns the header, and a line for each step. The load has a daily cycle, a morning peak and noise.
    fn format_lines(&self, step_count: usize) -> Vec<String> {
        let (mut totals, mut readings) = ([1000.0; 3], [1000.0; 3]);
        let mut lines = vec!["timestamp,gas,oil,pump,flow,setpoint\n".to_string()];
        for step in 0..step_count {
            let hour = (step % 288) as f64 / 12.0;
            let cycle = 0.15 * (hour * std::f64::consts::TAU / 24.0).sin() + 0.25 * (-(hour - 7.0).powi(2) / 2.0).exp();
            let load = 1.0 + cycle + 0.03 * (step as f64).powi(2).sin();
            let share = (self.get_gas_share)(step);
            for (meter, increase) in
                [share * load, 100.0 * (1.0 - share) * load, 0.01 * load.powi(3)].into_iter().enumerate()
            {
                let is_stuck = self.fault.is_some_and(|(stuck_meter, start)| stuck_meter == meter && step > start);
                if (step + 5 * meter) % self.update_step_count == 0 && !is_stuck {
                    readings[meter] = totals[meter];
                }
                totals[meter] += increase;
            }
            let [gas, oil, pump] = readings;
            lines.push(format!("{},{gas},{oil},{pump},{},80\n", 300 * step, 300.0 * load));
        }
        lines
    }

    /// Returns a reader whose log has `step_count` steps without the fault.
    fn create_reader(&self, step_count: usize) -> pessimist_import::RowReader {
        create_trained_reader(BOILER_TASK, "", &Self { fault: None, ..*self }.format_lines(step_count).concat())
    }

    /// Returns the steps that are declined live, and the columns of which import drops frozen values.
    fn list_frozen_steps(&self, step_count: usize) -> (Vec<usize>, Vec<String>) {
        let text = self.format_lines(step_count).concat();
        let rows = read_live_rows(&self.create_reader(step_count), &text);
        let steps = rows.iter().filter(|row| row.problem.is_some()).map(|row| row.timestamp.as_second() as usize / 300);
        let warnings = import_files(BOILER_TASK, &[text], "").unwrap().1.warnings.into_iter();
        let warnings =
            warnings.filter(|warning| warning.kind == WarningKind::FrozenSensor && warning.message.contains("dropped"));
        (steps.collect(), warnings.filter_map(|warning| warning.column).collect())
    }
}

fn alternate_boilers(step: usize) -> f64 {
    f64::from(!(250..500).contains(&step))
}

#[test]
fn a_stuck_meter_is_frozen_beside_working_ones_at_any_time_of_day() {
    for (gas_share, meter, name) in [(1.0, GAS, "gas"), (1.0, PUMP, "pump"), (0.5, GAS, "gas"), (0.8, OIL, "oil")] {
        for start in (24..312).step_by(18) {
            let get_gas_share = |_| gas_share;
            let plant = Plant { fault: Some((meter, start)), ..Plant::new(&get_gas_share, 1) };
            let expected = ((start + 4..start + 50).collect(), vec![name.to_string()]);
            assert_eq!(plant.list_frozen_steps(start + 50), expected, "gas_share {gas_share}");
        }
    }
}

#[test]
fn a_feed_that_repeats_earlier_rows_has_the_same_frozen_steps() {
    let (use_gas, use_both) = (|_| 1.0, |_| 0.5);
    let plants = [
        Plant { fault: Some((GAS, 500)), ..Plant::new(&use_gas, 1) },
        Plant::new(&use_both, 12),
        Plant::new(&alternate_boilers, 1),
    ];
    for plant in plants {
        let (lines, expected_steps) = (plant.format_lines(550), plant.list_frozen_steps(550).0);
        for window_row_count in [6, 12] {
            let (mut text, mut newest_indexes) = (lines[0].clone(), Vec::new());
            for line in 1..lines.len() {
                let window = &lines[(line + 1).saturating_sub(window_row_count).max(1)..=line];
                text += &window.concat();
                newest_indexes.push(newest_indexes.last().map_or(0, |index| index + window.len()));
            }
            let rows = read_live_rows(&plant.create_reader(550), &text);
            let steps: Vec<_> = (0..550).filter(|&step| rows[newest_indexes[step]].problem.is_some()).collect();
            assert_eq!(steps, expected_steps, "window_row_count {window_row_count}");
        }
    }
}

/// The gas boiler has the load on even days.
fn alternate_boilers_daily(step: usize) -> f64 {
    f64::from((step / 288).is_multiple_of(2))
}

#[test]
fn a_meter_that_sticks_on_standby_is_frozen_when_its_boiler_resumes() {
    let (steps, columns) =
        Plant { fault: Some((GAS, 300)), ..Plant::new(&alternate_boilers, 1) }.list_frozen_steps(700);
    assert!(steps == (504..700).collect::<Vec<_>>() && columns.contains(&"gas".to_string()), "{steps:?} {columns:?}");
}

/// See `journal/bugs/fixed/import/bug-standby-extends-frozen-timeout.md`.
#[test]
fn a_stuck_meter_is_frozen_within_three_hours_after_daily_changeovers() {
    let fault_step = 16 * 288 + 100;
    let plant = Plant { fault: Some((GAS, fault_step)), ..Plant::new(&alternate_boilers_daily, 1) };
    let (steps, _) = plant.list_frozen_steps(17 * 288);
    assert_eq!(steps, (fault_step + 4..17 * 288).collect::<Vec<_>>());
}

/// See `journal/bugs/fixed/import/bug-standby-boiler-stops-advice.md`.
#[test]
fn boilers_that_alternate_lose_no_step_at_any_update_interval() {
    let alternate_weekly = |step: usize| f64::from((step / 2016).is_multiple_of(2));
    for (plant, step_count) in [
        (Plant::new(&alternate_boilers, 1), 700),
        (Plant::new(&alternate_boilers_daily, 12), 1500),
        (Plant::new(&alternate_weekly, 1), 4500),
    ] {
        assert_eq!(plant.list_frozen_steps(step_count), (vec![], vec![]), "{step_count}");
    }
}
