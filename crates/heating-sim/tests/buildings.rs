//! A generated fleet of buildings.

use pessimist_heating_sim::buildings::BuildingFleet;
use pessimist_heating_sim::{FleetSettings, Form, PolicyScorer, Quality, Scenario};
use pessimist_import::import_log;
use pessimist_nn::Matrix;
use pessimist_task::Task;

fn create_settings(site_count: usize) -> FleetSettings {
    FleetSettings { form: Form::Buildings, site_count, ..FleetSettings::default() }
}

#[test]
fn a_quarter_is_stale_or_wrongly_metered_and_logs_have_90_to_730_days() {
    let sites = BuildingFleet::new(create_settings(40)).unwrap().sites;
    let stale_count = sites.iter().filter(|site| site.operator.quality == Quality::Poor).count();
    assert_eq!((stale_count, sites.iter().filter(|site| site.fault.is_some()).count()), (5, 5));
    let day_counts = sites.iter().map(|site| site.day_count);
    assert_eq!((day_counts.clone().min(), day_counts.max()), (Some(90), Some(730)));
    let error = BuildingFleet::new(FleetSettings { scenario: Scenario::Drift, ..create_settings(4) }).unwrap_err();
    assert!(error.to_string().contains("only the scenarios"), "{error}");
}

#[test]
fn logs_import_and_only_a_controller_that_watches_the_rooms_saves_without_cold_hours() {
    let (directory, fleet) = (tempfile::tempdir().unwrap(), BuildingFleet::new(create_settings(2)).unwrap());
    fleet.write_directory(directory.path()).unwrap();
    let task = Task::load_file(directory.path().join("task.toml")).unwrap();
    let path = directory.path().join("sites").join(&fleet.sites[0].id);
    let config = toml::from_str(&std::fs::read_to_string(path.with_extension("toml")).unwrap()).unwrap();
    let log = import_log(&task, &[path.with_extension("parquet")], &config).unwrap().0;
    assert!(log.count_transitions() > 60 * fleet.sites[0].day_count, "{}", log.count_transitions());
    assert_eq!(log.constraints[0].min, fleet.sites[0].design.comfort_temperature);

    let scorer = PolicyScorer::load_directory(directory.path()).unwrap();
    let evaluate_constant = |is_valid: bool| {
        let compute_actions = |_, observations: &Matrix| {
            let row_count = observations.get_row_count();
            (Matrix::from_fn(row_count, 1, |_, _| 25.0), vec![is_valid; row_count])
        };
        scorer.evaluate_controller(compute_actions).unwrap()
    };
    let (own, cold) = (evaluate_constant(false), evaluate_constant(true));
    assert_eq!(own.cost_change_percent, 0.0);
    assert!((-25.0..-5.0).contains(&own.ceiling_cost_change_percent), "{own}");
    assert!(own.rates.violation_percent < 5.0 && cold.rates.violation_percent > 50.0, "{own} {cold}");
}
