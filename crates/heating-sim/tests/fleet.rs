//! Generated fleets, their logs and their scenarios.

use clap::ValueEnum;
use pessimist_heating_sim::field::FieldFleet;
use pessimist_heating_sim::{Fault, Fleet, FleetSettings, Form, Meter, Quality, Quantity, Scenario, Site, load_oracle};
use pessimist_import::{PlantConfig, import_log};
use pessimist_task::{Log, Task};

fn create_fleet(settings: FleetSettings) -> Fleet {
    Fleet::new(FleetSettings { scale: 0.02, ..settings }).unwrap()
}

fn create_scenario(scenario: Scenario) -> Fleet {
    create_fleet(FleetSettings { scenario, ..FleetSettings::default() })
}

fn count_sites(fleet: &Fleet, predicate: impl Fn(&Site) -> bool) -> usize {
    fleet.sites.iter().filter(|site| predicate(site)).count()
}

fn find_site(fleet: &Fleet, predicate: impl Fn(&Site) -> bool) -> usize {
    fleet.sites.iter().position(predicate).unwrap()
}

/// Returns the mean step-to-step change of the supply setpoint, which is mostly exploration.
fn compute_mean_supply_change(log: &Log) -> f32 {
    let changes = (1..log.count_rows()).map(|row| (log.get_action(row)[0] - log.get_action(row - 1)[0]).abs());
    changes.sum::<f32>() / log.count_rows() as f32
}

#[test]
fn default_fleet_has_the_documented_composition() {
    let fleet = Fleet::new(FleetSettings::default()).unwrap();
    let qualities = [Quality::Skilled, Quality::Average, Quality::Poor];
    assert_eq!(qualities.map(|quality| count_sites(&fleet, |site| site.operator.quality == quality)), [30, 60, 30]);
    let mut row_counts: Vec<usize> = fleet.sites.iter().map(|site| site.row_count).collect();
    row_counts.sort_unstable();
    assert_eq!((row_counts[0], row_counts[119]), (150_000, 3_000_000));
    assert!(row_counts[60] < 300_000, "the sizes are heavy-tailed");
}

#[test]
fn logs_depend_on_the_seed_alone() {
    let generate_log = |seed| create_fleet(FleetSettings { seed, ..FleetSettings::default() }).generate_site_log(3);
    assert_eq!(generate_log(1), generate_log(1));
    assert_ne!(generate_log(1).rewards[..100], generate_log(2).rewards[..100]);
}

#[test]
fn large_log_has_several_loops_with_disjoint_segments() {
    let mut fleet = create_scenario(Scenario::Standard);
    fleet.sites[0].row_count = 418_000;
    let log = fleet.generate_site_log(0);
    assert_eq!((log.count_rows(), log.series_names.len()), (418_000, 2));
    for pair in log.segments.windows(2).filter(|pair| pair[0].series_index == pair[1].series_index) {
        let end_microseconds = pair[0].start_microseconds + pair[0].get_rows().len() as i64 * 300_000_000;
        assert!(pair[1].start_microseconds > end_microseconds, "a gap must separate independent segments");
    }
}

#[test]
fn every_logged_value_is_within_the_limits_of_the_task() {
    for (&form, &scenario) in Form::value_variants().iter().zip(&[Scenario::Byzantine, Scenario::PoorExploring]) {
        let fleet = create_fleet(FleetSettings { form, scenario, ..FleetSettings::default() });
        let task = fleet.create_task();
        for log in (0..fleet.sites.len()).map(|index| fleet.generate_site_log(index)) {
            for (values, variables) in [(&log.observations, &task.observations), (&log.actions, &task.actions)] {
                for (value, variable) in values.iter().zip(variables.iter().cycle()) {
                    assert!((variable.min..=variable.max).contains(value), "{} = {value}", variable.name);
                }
            }
        }
    }
}

#[test]
fn scenarios_change_only_the_affected_sites() {
    let standard = create_scenario(Scenario::Standard);
    for &scenario in Scenario::value_variants() {
        for (site, original) in create_scenario(scenario).sites.iter().zip(&standard.sites) {
            assert_eq!(site.plant, original.plant);
            if original.operator.quality == Quality::Skilled {
                assert_eq!(site.operator, original.operator);
            }
        }
    }
    assert_eq!(count_sites(&create_scenario(Scenario::NoPoor), |site| site.operator.quality == Quality::Poor), 0);
    assert_eq!(count_sites(&create_scenario(Scenario::WrongMeter), |site| site.fault == Some(Fault::WrongMeter)), 30);
    assert_eq!(count_sites(&create_scenario(Scenario::Byzantine), |site| site.fault.is_some()), 6);
    for (scenario, quality) in [(Scenario::PoorLargest, Quality::Poor), (Scenario::SlowBest, Quality::Skilled)] {
        let mut sites = create_scenario(scenario).sites;
        sites.sort_by_key(|site| site.row_count);
        assert!(sites[90..].iter().all(|site| site.operator.quality == quality));
    }
}

#[test]
fn stale_scripts_explore_only_in_their_scenario() {
    let [standard, exploring] = [Scenario::Standard, Scenario::PoorExploring].map(create_scenario);
    let index = find_site(&standard, |site| site.operator.quality == Quality::Poor);
    assert!(compute_mean_supply_change(&standard.generate_site_log(index)) < 0.2);
    assert!(compute_mean_supply_change(&exploring.generate_site_log(index)) > 0.8);
}

#[test]
fn wrong_meter_rewards_a_hotter_supply() {
    let mut fleet = create_scenario(Scenario::WrongMeter);
    let index = find_site(&fleet, |site| site.fault.is_some());
    let faulty = fleet.generate_site_log(index);
    fleet.sites[index].fault = None;
    let honest = fleet.generate_site_log(index);
    assert_eq!(faulty.observations, honest.observations);
    let [coolest, hottest] = [-1.0, 1.0].map(|sign: f32| {
        let get_key = |row: &usize| sign * honest.get_action(*row)[0];
        (0..honest.count_rows()).max_by(|left, right| get_key(left).total_cmp(&get_key(right))).unwrap()
    });
    assert!(
        faulty.rewards[hottest] - honest.rewards[hottest] > faulty.rewards[coolest] - honest.rewards[coolest] + 0.1
    );
}

#[test]
fn hard_form_echoes_absolute_setpoints_and_includes_unavoidable_cost() {
    let [standard, hard] =
        [Form::Standard, Form::Hard].map(|form| create_fleet(FleetSettings { form, ..FleetSettings::default() }));
    assert!(hard.create_task().observations.iter().all(|observation| observation.role.is_none()));
    assert_eq!(hard.generate_reference_log().unwrap().count_rows(), 20_000);
    let (standard, hard) = (standard.generate_site_log(0), hard.generate_site_log(0));
    for row in hard.segments[0].get_transition_rows() {
        assert_eq!(&hard.get_observation(row + 1)[16..], hard.get_action(row));
        assert!(hard.rewards[row] < standard.rewards[row] - 0.05);
    }
}

#[test]
fn policy_log_follows_the_policy_and_the_history() {
    let (fleet, policy) = (create_scenario(Scenario::Standard), load_oracle());
    let (history, log) = (fleet.generate_site_log(0), fleet.generate_policy_log(0, 0, &policy, 0.0));
    assert_eq!(log.count_rows(), history.count_rows() / 10);
    assert!(log.segments[0].start_microseconds > history.segments.last().unwrap().start_microseconds);
    let action = policy.compute_actions(&pessimist_nn::Matrix::from_slice(1, 16, log.get_observation(5)));
    assert_eq!(action.as_slice(), log.get_action(5));
}

#[test]
fn task_directory_round_trips_and_is_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let (fleet, path) = (create_fleet(FleetSettings { site_count: 3, ..FleetSettings::default() }), directory.path());
    assert!(!Fleet::is_generated(path));
    assert!(Fleet::load_directory(path).unwrap_err().to_string().contains("is not a fleet"));
    fleet.write_directory(path).unwrap();
    assert!(Fleet::is_generated(path));
    assert_eq!(Fleet::load_directory(path).unwrap(), fleet);
    let task = Task::load_file(path.join("task.toml")).unwrap();
    assert_eq!(task, fleet.create_task());
    let (log, _) = import_log(&task, &[path.join("sites/site-001.parquet")], &PlantConfig::default()).unwrap();
    assert_eq!(pessimist_task::Log { signals: Default::default(), ..log }, fleet.generate_site_log(1));
    assert!(fleet.write_directory(path).unwrap_err().to_string().contains("is not empty"));
}

#[test]
fn invalid_settings_are_refused_by_name() {
    let defaults = FleetSettings::default;
    for (settings, expected) in [
        (FleetSettings { site_count: 0, ..defaults() }, "--sites"),
        (FleetSettings { site_count: usize::MAX, ..defaults() }, "--sites"),
        (FleetSettings { poor_count: Some(121), ..defaults() }, "--poor"),
        (FleetSettings { scale: 0.0, ..defaults() }, "--scale"),
        (FleetSettings { scale: f64::NAN, ..defaults() }, "--scale"),
    ] {
        assert!(Fleet::new(settings).unwrap_err().to_string().starts_with(expected));
    }
}

#[test]
fn meter_faults_distort_the_logged_cost_by_their_gain() {
    let mut fleet = create_fleet(FleetSettings { site_count: 1, form: Form::Hard, ..FleetSettings::default() });
    let true_rewards = fleet.generate_site_log(0).rewards;
    // Returns the relative error of the first and of the last row, which are about two years apart.
    let mut compute_errors = |fault| {
        fleet.sites[0].fault = Some(fault);
        let rewards = fleet.generate_site_log(0).rewards;
        [0, rewards.len() - 1].map(|row| rewards[row] / true_rewards[row] - 1.0)
    };
    let mut assert_errors = |create_fault: fn(Meter) -> Fault, expected: [f32; 2]| {
        // The two meters together count the whole cost.
        let [fuel, pump] = [Meter::Fuel, Meter::Pump].map(|meter| compute_errors(create_fault(meter)));
        assert!((0..2).all(|row| (fuel[row] + pump[row] - expected[row]).abs() < 0.01), "{fuel:?} and {pump:?}");
        assert!(pump[1] > 0.0 && pump[1] < fuel[1]);
    };
    assert_errors(|meter| Fault::GainError { meter, gain: 1.2 }, [0.2, 0.2]);
    assert_errors(|meter| Fault::Drift { meter, gain: 1.2 }, [0.0, 0.2]);
    assert_errors(|meter| Fault::StepChange { meter, gain: 1.2, start_years: 1.5 }, [0.0, 0.2]);
    assert!((compute_errors(Fault::WrongUnit { quantity: Quantity::Cost })[0] - 6.46).abs() < 1e-3);
}

#[test]
fn every_measurement_fault_changes_a_field_log_but_not_the_plant() {
    let (form, scenario) = (Form::Field, Scenario::MixedFaults);
    let settings =
        FleetSettings { form, scenario, site_count: 10, poor_count: Some(10), scale: 0.01, ..Default::default() };
    let mut fleet = FieldFleet::new(settings).unwrap();
    for index in 0..10 {
        let faulty_rows = fleet.generate_rows(index);
        let fault = fleet.sites[index].fault.take().unwrap();
        let true_rows = fleet.generate_rows(index);
        assert!(faulty_rows.iter().zip(&true_rows).all(|(faulty, row)| faulty.action == row.action), "{fault:?}");
        assert_ne!(format!("{:?}", faulty_rows.last()), format!("{:?}", true_rows.last()), "{fault:?}");
    }
}

#[test]
fn dominant_faults_have_skilled_operators_and_the_largest_logs() {
    let fleet = create_fleet(FleetSettings { scenario: Scenario::Drift, dominant_faults: true, ..Default::default() });
    let (faulty, honest): (Vec<&Site>, Vec<&Site>) = fleet.sites.iter().partition(|site| site.fault.is_some());
    assert_eq!(faulty.iter().filter(|site| site.operator.quality == Quality::Skilled).count(), 30);
    assert!(faulty.iter().map(|site| site.row_count).min() > honest.iter().map(|site| site.row_count).max());
}
