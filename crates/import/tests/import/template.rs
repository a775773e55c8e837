//! The district heating template's reward, on plants whose avoidable cost can be computed by hand.

use pessimist_import::{ImportError, ImportReport, WarningKind, import_columns, insert_constants};
use pessimist_task::{Log, Task};

use crate::support::find_warning;

/// 1 MW of pipe loss at 50 EUR per MWh of heat, and 0.1 MW of pumping at 100 EUR per MWh, cost 60 EUR an hour.
const CONFIG: &str = "format.time_zone = 'UTC'
format.keep_suspect_values = true
limits.network_flow.max = 400
[constants]
fuel_price = 40
electricity_price = 100
annual_heat_loss = 8760
";

#[derive(Clone, Copy)]
struct Step {
    outdoor: f64,
    heat: f64,
    supply: f64,
    efficiency: f64,
    /// NaN without a pump meter.
    pump_power: f64,
}

const USUAL: Step = Step { outdoor: 0.0, heat: 10.0, supply: 76.0, efficiency: 0.8, pump_power: 0.1 };

fn import_steps(config: &str, steps: &[Step]) -> Result<(Log, ImportReport), ImportError> {
    let task = Task::parse_toml(include_str!("../../../../examples/district-heating/task.toml")).unwrap();
    let list_values = |get_value: fn(&Step) -> f64| steps.iter().map(get_value).collect::<Vec<_>>();
    let list_readings = |get_power: fn(&Step) -> f64| {
        (0..steps.len()).map(|count| 5e4 + steps[..count].iter().map(get_power).sum::<f64>() / 12.0).collect()
    };
    let columns = [
        ("outdoor_temperature", list_values(|step| step.outdoor)),
        ("heat_load", list_values(|step| step.heat)),
        ("supply_temperature", list_values(|step| step.supply)),
        ("supply_setpoint", list_values(|step| step.supply)),
        ("return_temperature", list_values(|_| 40.0)),
        ("flow", list_values(|_| 252.0)),
        ("tariff", list_values(|_| 20.0)),
        ("fuel_meter", list_readings(|step| step.heat / step.efficiency)),
        ("pump_meter", list_readings(|step| step.pump_power)),
    ];
    let seconds: Vec<_> = (0..steps.len() as i64).map(|step| 300 * step).collect();
    let columns = columns.each_ref().map(|(name, values)| (*name, &values[1..]));
    import_columns(&task, &toml::from_str(config).unwrap(), &seconds[1..], &[], &columns)
}

/// Returns [`CONFIG`] with the constants that a log of `steps` gives.
fn complete_config(steps: &[Step]) -> String {
    let error = import_steps(CONFIG, steps).unwrap_err();
    assert!(error.to_string().contains("constants.usual_efficiency is missing"), "{error}");
    insert_constants(CONFIG, &error.report.unwrap().estimated_constants).unwrap()
}

#[track_caller]
fn assert_hourly_cost(config: &str, step: Step, expected: f32, tolerance: f32) {
    let cost = -12.0 * import_steps(config, &[step; 30]).unwrap().0.rewards[0];
    assert!((cost - expected).abs() <= tolerance, "the cost is {cost}, not {expected}");
}

#[test]
fn the_cost_is_pipe_loss_conversion_loss_and_pumping() {
    let config = complete_config(&[USUAL; 30]);
    assert_hourly_cost(&config, USUAL, 60.0, 1e-3);
    // The pipes are 45 K above the ground instead of 50 K.
    assert_hourly_cost(&config, Step { supply: 66.0, ..USUAL }, 55.0, 1e-3);
    // The boiler burns 13 MW instead of 12.5 MW.
    assert_hourly_cost(&config, Step { efficiency: 10.0 / 13.0, ..USUAL }, 80.0, 1e-3);
    assert_hourly_cost(&config, Step { pump_power: 0.3, ..USUAL }, 80.0, 1e-3);
}

#[test]
fn undelivered_or_stored_heat_does_not_change_the_cost() {
    // A boiler, a heat pump, and a plant with only a heat meter, whose pumps need 252 m3/h * 5 bar / 0.7 = 0.05 MW.
    for (efficiency, pump_power, expected) in [(0.8, 0.1, 60.0), (4.0, 0.1, 20.0), (1.0, f64::NAN, 45.0)] {
        let usual = Step { efficiency, pump_power, ..USUAL };
        let config = complete_config(&[usual; 30]);
        for heat in [0.5, 7.7, 10.0, 14.0] {
            assert_hourly_cost(&config, Step { heat, ..usual }, expected, 1e-3);
        }
    }
}

#[test]
fn a_new_fuel_price_scales_the_fuel_cost() {
    let config = complete_config(&[USUAL; 30]);
    let logged_price = format!("format.columns.fuel_price = 'tariff'\n{}", config.replace("fuel_price = 40", ""));
    for heat in [7.7, 10.0] {
        assert_hourly_cost(&config.replace("fuel_price = 40", "fuel_price = 80"), Step { heat, ..USUAL }, 110.0, 1e-3);
        assert_hourly_cost(&logged_price, Step { heat, ..USUAL }, 35.0, 1e-3);
    }
}

#[test]
fn a_heat_pump_is_credited_at_the_efficiency_of_the_season() {
    let create_step = |outdoor: f64| Step { outdoor, efficiency: 1.0 / (0.4 - 0.005 * outdoor), ..USUAL };
    let config = complete_config(&[[create_step(-12.0); 500], [create_step(12.0); 500]].concat());
    // With one efficiency for the year, these costs would be 50, 44.5, 2 and 7.5.
    for (outdoor, expected) in [(-12.0, 28.4), (12.0, 23.6)] {
        for heat in [10.0, 7.7] {
            assert_hourly_cost(&config, Step { heat, ..create_step(outdoor) }, expected, 0.7);
        }
    }
}

#[test]
fn a_constant_that_contradicts_the_log_is_reported() {
    let config = complete_config(&[USUAL; 30]);
    let import_efficiency = |efficiency| import_steps(&config, &[Step { efficiency, ..USUAL }; 30]);
    assert_eq!(find_warning(&import_efficiency(0.82).unwrap().1, WarningKind::OutdatedConstant), None);
    let report = import_efficiency(0.9).unwrap().1;
    let warning = find_warning(&report, WarningKind::OutdatedConstant).unwrap();
    assert!(warning.starts_with("constants.usual_efficiency is 0.8, but the log gives 0.9."), "{warning}");
    assert!(import_efficiency(3.0).unwrap_err().to_string().contains("but the log gives 3."));
    assert!(import_efficiency(f64::INFINITY).is_err(), "the fuel meter never counts");
    assert!(import_efficiency(800.0).unwrap_err().to_string().contains("usual_efficiency = 800, outside"));
}
