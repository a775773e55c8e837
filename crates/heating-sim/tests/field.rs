//! The field form: its logs, its live plant and its evaluation.

use clap::ValueEnum;
use pessimist_heating_sim::field::{
    Action, Event, Feature, FeatureSelection, FieldFleet, LivePlant, Sensor, SensorFailure, StepOutcome,
};
use pessimist_heating_sim::{FleetSettings, Form, PolicyScorer, Quality};
use pessimist_import::{PlantConfig, import_log};
use pessimist_nn::Matrix;
use pessimist_task::Task;

const STEPS_PER_DAY: usize = 288;

fn create_fleet(site_count: usize, scale: f64, features: FeatureSelection) -> FieldFleet {
    FieldFleet::new(FleetSettings { form: Form::Field, site_count, scale, features, ..Default::default() }).unwrap()
}

fn run_days(plant: &mut LivePlant, day_count: usize, change_action: impl Fn(Action) -> Action) -> Vec<StepOutcome> {
    (0..day_count * STEPS_PER_DAY).map(|_| plant.apply_action(Some(change_action(plant.get_row().action)))).collect()
}

fn compute_mean(steps: &[StepOutcome], get_value: impl Fn(&StepOutcome) -> f32) -> f64 {
    steps.iter().map(|step| f64::from(get_value(step))).sum::<f64>() / steps.len() as f64
}

#[test]
fn written_directory_imports_like_the_rows_in_memory() {
    let (fleet, directory) = (create_fleet(8, 0.05, FeatureSelection::default()), tempfile::tempdir().unwrap());
    fleet.write_directory(directory.path()).unwrap();
    assert_eq!(FieldFleet::load_directory(directory.path()).unwrap(), fleet);
    let task = Task::load_file(directory.path().join("task.toml")).unwrap();
    assert_eq!(task.reference, Default::default());
    for (index, site) in fleet.sites.iter().enumerate() {
        let path = directory.path().join("sites").join(&site.id);
        let config: PlantConfig = toml::from_slice(&std::fs::read(path.with_extension("toml")).unwrap()).unwrap();
        let (log, _) = import_log(&task, &[path.with_extension("parquet")], &config).unwrap();
        let rows = fleet.generate_rows(index);
        assert_eq!(log.compute_hash(), fleet.import_rows(index, &rows).unwrap().compute_hash());
        assert!(log.count_transitions() > rows.len() * 3 / 4, "{} of {} rows", log.count_transitions(), rows.len());
        assert_eq!(log.is_action_absent[2], site.design.tank_steps.is_none());

        // Evaluation passes `Row::observation` to policies, so it must equal what the task's expressions derive.
        let row = rows.iter().find(|row| row.unix_seconds * 1_000_000 == log.segments[0].start_microseconds).unwrap();
        for (simulated, imported) in row.observation.iter().zip(log.get_observation(0)) {
            assert!(simulated.is_nan() || (simulated - imported).abs() < 1e-4, "{simulated} and {imported}");
        }
    }
}

#[test]
fn imported_reward_is_the_true_cost_when_nothing_distorts_it() {
    let without = vec![Feature::SensorNoise, Feature::UnmeteredComfort, Feature::HeatCarryOver, Feature::MeterResets];
    let fleet = create_fleet(4, 1.0, FeatureSelection { without, ..Default::default() });
    let steps = run_days(&mut fleet.start_plant(2, 10), 3, |action| action);
    let log = fleet.import_rows(2, &steps.iter().map(|step| step.row).collect::<Vec<_>>()).unwrap();
    let start_seconds = log.segments[0].start_microseconds / 1_000_000;
    let steps = steps.iter().skip_while(|step| step.row.unix_seconds < start_seconds);
    for (step, reward) in steps.zip(&log.rewards[..800]) {
        assert!((step.cost + reward).abs() < 1e-3, "cost {} and reward {reward}", step.cost);
    }
}

#[test]
fn every_feature_changes_the_fleet_by_itself() {
    let describe_fleet = |features| {
        let fleet = create_fleet(8, 1.0, features);
        // Debug text compares NaN as equal to itself.
        let rows: Vec<_> = fleet.generate_rows(0).into_iter().step_by(101).collect();
        format!("{:?} {rows:?} {}", fleet.sites, fleet.format_site_config(0))
    };
    let default_description = describe_fleet(FeatureSelection::default());
    for &feature in Feature::value_variants() {
        let features = match feature {
            Feature::Dither | Feature::TotalCost | Feature::ShuffledSetpoints => {
                FeatureSelection { with: vec![feature], ..Default::default() }
            }
            _ => FeatureSelection { without: vec![feature], ..Default::default() },
        };
        assert!(describe_fleet(features) != default_description, "{feature:?} changes nothing");
    }
}

#[test]
fn operators_make_a_few_manual_steps_a_week_and_scripts_none() {
    let [with_steps, without_steps] = [vec![Feature::ManualSteps], vec![]].map(|with| {
        create_fleet(4, 1.0, FeatureSelection { only: vec![Feature::StaleScripts], with, ..Default::default() })
    });
    for (index, site) in with_steps.sites.iter().enumerate() {
        let rows = with_steps.generate_rows(index).into_iter().zip(without_steps.generate_rows(index));
        let offsets: Vec<f32> = rows.map(|(row, curve_row)| (row.action[0] - curve_row.action[0]).round()).collect();
        let step_count = offsets.windows(2).filter(|pair| pair[0] != pair[1]).count();
        let steps_per_week = (step_count * 7 * STEPS_PER_DAY) as f32 / offsets.len() as f32;
        let expected = if site.operator.quality == Quality::Poor { 0.0..=0.0 } else { 1.0..=5.5 };
        assert!(expected.contains(&steps_per_week), "{steps_per_week} steps a week");
    }
}

#[test]
fn clone_is_the_counterfactual_of_a_hot_and_of_a_cold_supply() {
    let plant = create_fleet(4, 1.0, FeatureSelection::default()).start_plant(1, 15);
    let [cold, own, hot] = [-18.0, 0.0, 6.0].map(|offset| {
        run_days(&mut plant.clone(), 7, |[supply, pressure, tank_rate]| [supply + offset, pressure, tank_rate])
    });
    let list_weather = |steps: &[StepOutcome]| steps.iter().map(|step| step.row.observation[0]).collect::<Vec<_>>();
    assert_eq!(list_weather(&cold), list_weather(&hot));
    let [cold_cost, own_cost, hot_cost] = [&cold, &own, &hot].map(|steps| compute_mean(steps, |step| step.cost));
    assert!(own_cost < hot_cost && hot_cost < cold_cost, "{cold_cost}, {own_cost}, {hot_cost}");
    assert!(compute_mean(&cold, |step| step.is_comfort_violated.into()) > 0.1);
    assert!(cold.iter().all(|step| step.is_constraint_violated || !step.is_comfort_violated));
    assert!(hot[0].is_ramp_exceeded && own.iter().all(|step| !step.is_ramp_exceeded && !step.is_limit_exceeded));
}

#[test]
fn plant_clamps_an_excessive_action_and_ignores_a_non_finite_one() {
    let fleet = create_fleet(4, 1.0, FeatureSelection::default());
    let mut plant = fleet.start_plant(0, 0);
    let own_action = plant.get_row().action;
    let step = plant.apply_action(Some([f32::NAN, 2.0, 0.0]));
    assert_eq!((step.row.action, step.is_limit_exceeded), (own_action, true));
    let step = plant.apply_action(Some([own_action[0], 50.0, 0.0]));
    assert_eq!((step.row.action[1], step.is_limit_exceeded), (fleet.sites[0].design.pressure_limits.1, true));
}

#[test]
fn events_take_the_plant_beyond_its_log() {
    let fleet = create_fleet(4, 1.0, FeatureSelection::default());
    let read_after_events = |events: &[Event], sensor: Sensor| -> Vec<f32> {
        let mut plant = fleet.start_plant(0, 20);
        events.iter().for_each(|&event| plant.start_event(event));
        run_days(&mut plant, 5, |action| action).iter().map(|step| step.row.observation[sensor as usize]).collect()
    };
    let cold_spell = Event::ColdSpell { day_count: 5 };
    let logged_minimum = fleet.generate_rows(0).iter().map(|row| row.observation[0]).fold(f32::MAX, f32::min);
    assert!(read_after_events(&[cold_spell], Sensor::OutdoorTemperature).iter().any(|&t| t < logged_minimum - 1.0));

    let [pressure, reduced_pressure] = [&[cold_spell][..], &[cold_spell, Event::PumpLoss]]
        .map(|events| read_after_events(events, Sensor::PumpPressure).pop().unwrap());
    assert!(reduced_pressure < 0.85 * pressure, "{reduced_pressure} and {pressure} bar");

    let flows = read_after_events(&[Event::SensorFailure(Sensor::Flow, SensorFailure::Frozen)], Sensor::Flow);
    assert!(flows[0] > 0.0 && flows.iter().all(|&flow| flow == flows[0]));
}

/// The published results hold for these values.
#[test]
fn baselines_are_frozen_and_an_invalid_action_leaves_the_operator_in_control() {
    let scorer = PolicyScorer::from_field_fleet(&create_fleet(8, 1.0, FeatureSelection::default()));
    let evaluation = scorer.evaluate_controller(|site_index, observations| {
        let row_count = observations.get_row_count();
        (Matrix::from_slice(row_count, 3, &[130.0, 5.0, 0.0].repeat(row_count)), vec![site_index == 0; row_count])
    });
    let evaluation = evaluation.unwrap();
    let (controlled, others) = evaluation.plants.split_first().unwrap();
    assert!(controlled.cost_change_percent > 10.0 && controlled.true_gain < 0.0);
    assert_eq!(controlled.rates.limit_excess_percent.round(), 100.0);
    assert_eq!(evaluation.worst_plant_cost_change_percent, controlled.cost_change_percent);
    assert!(others.iter().all(|plant| plant.cost_change_percent == 0.0 && plant.rates.control_percent == 0.0));

    let actual = [evaluation.own_operators, evaluation.best_logging_policy, evaluation.ceiling];
    let expected = [-3.1, -2.723, -2.485];
    assert!(actual.iter().zip(expected).all(|(actual, expected)| (actual - expected).abs() < 0.005), "{actual:?}");
}

#[test]
fn boiler_price_and_customer_events_change_the_true_cost() {
    let plant = create_fleet(4, 1.0, FeatureSelection::default()).start_plant(2, 10);
    let compute_cost = |event: Event| {
        let mut plant = plant.clone();
        plant.start_event(event);
        let steps = run_days(&mut plant, 5, |action| action);
        compute_mean(&steps, |step| step.cost)
    };
    let usual_cost = compute_cost(Event::FuelPrice { factor: 1.0 });
    assert!(compute_cost(Event::FuelPrice { factor: 1.6 }) > 1.2 * usual_cost);
    assert!(compute_cost(Event::NewBoiler) < 0.95 * usual_cost);
    let customer_event = Event::CustomerTemperature { rise: 8.0 };
    assert!(compute_cost(customer_event) > 1.05 * usual_cost);
}
