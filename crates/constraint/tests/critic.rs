//! The critic on a room whose temperature follows the supply over hours.

use pessimist_constraint::{ConstraintCritic, FleetEffects, Side, SiteEffects};
use pessimist_task::formula::{Formula, Instruction, Operation};
use pessimist_task::{ConstraintFormulas, Log, LogBuilder, LoggedConstraint, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

const ROW_COUNT: usize = 12_000;
const BOUND: f32 = 20.0;
const OUTDOOR: usize = 0;
const ROOM: usize = 1;
const SUPPLY: usize = 2;

fn create_task() -> Task {
    let text = r#"
        name = "room"
        step_seconds = 900
        discount = 0.99
        observations = [
            { name = "outdoor", min = -40, max = 40, role = "disturbance" },
            { name = "room", min = -10, max = 40, role = "controlled", optional = true },
            { name = "supply", min = 0, max = 100, role = "controlled" },
        ]
        actions = [{ name = "setpoint", min = 15, max = 95 }]
        [[constraints]]
        name = "comfort"
        expression = "room"
        min = 20
        soft_sensor = { source = "supply / 2", loss = "30 - outdoor", constant = "leakage", reserve = 0.2 }
    "#;
    Task::parse_toml(text).unwrap()
}

#[derive(Clone, Copy)]
struct Room {
    seed: u64,
    /// The room's lasting change per kelvin of supply.
    gain: f32,
    /// The size of the manual steps.
    step: f32,
    /// The own controller's reaction to the room, in kelvin per kelvin.
    compensation: f32,
    has_sensor: bool,
}

const ROOM_DEFAULTS: Room = Room { seed: 0, gain: 0.3, step: 1.5, compensation: 0.0, has_sensor: true };

impl Room {
    /// The own controller holds 23 degrees. `compute_action` may replace its setpoint.
    fn simulate_log(self, compute_action: impl Fn(&[f32]) -> Option<f32>) -> Log {
        let (generator, mut builder) = (&mut ChaCha8Rng::seed_from_u64(self.seed), LogBuilder::new(&create_task()));
        builder.start_segment("", 0);
        let (mut outdoor, mut occupancy, mut offset, mut supply, mut room) = (0.0, 0.0, 0.0, 60.0, 23.0);
        let mut values = Vec::new();
        for _ in 0..ROW_COUNT {
            outdoor = 0.998 * outdoor + generator.random_range(-0.4..0.4);
            occupancy = 0.98 * occupancy + generator.random_range(-0.2..0.2);
            if generator.random_bool(0.01) {
                offset = self.step * generator.random_range(-2..=2) as f32;
            }
            let reading = room + generator.random_range(-0.05..0.05);
            let observation = [outdoor, f32::from(self.has_sensor) * reading, supply];
            let own_setpoint = 60.0 - outdoor + offset + self.compensation * (23.0 - reading);
            let setpoint = compute_action(&observation).unwrap_or(own_setpoint).clamp(15.0, 95.0);
            builder.push_row(&observation, &[setpoint], -setpoint, false);
            values.push(room);
            room += (23.0 + self.gain * (supply - 60.0 + outdoor) + occupancy - room) / 30.0;
            supply = setpoint;
        }
        let mut log = builder.build_log();
        log.is_observation_absent[ROOM] = !self.has_sensor;
        log.constraints.push(LoggedConstraint { name: "comfort".into(), min: BOUND, max: f32::INFINITY, values });
        let read = |index| Formula(vec![Instruction::Observation(index)]);
        let source = Formula::apply_operation(Operation::Div, [read(SUPPLY), Formula::from_constant(2.0)]);
        let loss = Formula::apply_operation(Operation::Sub, [Formula::from_constant(30.0), read(OUTDOOR)]);
        let (value, soft_sensor) = (self.has_sensor.then(|| read(ROOM)), Some([source, loss]));
        log.constraint_formulas.push(ConstraintFormulas {
            min: BOUND,
            max: f32::MAX,
            value,
            soft_sensor,
            soft_sensor_constant: None,
        });
        log
    }

    fn simulate_own_log(self) -> Log {
        let mut log = self.simulate_log(|_| None);
        log.constraints.truncate(self.has_sensor.into());
        log
    }

    fn measure_effects(self) -> SiteEffects {
        SiteEffects::from_log(&create_task(), &self.simulate_own_log())
    }

    fn fit_critic(self, fleet: &FleetEffects) -> ConstraintCritic {
        ConstraintCritic::from_log(&create_task(), &self.simulate_own_log(), &self.measure_effects(), fleet)
    }

    /// Returns the mean margin and the fraction of violations in other weather, with the setpoint at its limit.
    fn follow_limit(self, critic: &ConstraintCritic) -> (f32, f32) {
        assert!(critic.is_guarded(0, Side::Lower) && !critic.has_limit(0, Side::Upper));
        let log = Self { seed: self.seed + 100, ..self }.simulate_log(|observation| {
            let [mut lower, mut upper] = [[0.0]; 2];
            critic.compute_row_limits(observation, &mut lower, &mut upper);
            Some(lower[0])
        });
        let margins = log.constraints[0].values.iter().map(|value| value - BOUND);
        let violation_count = margins.clone().filter(|&margin| margin < 0.0).count();
        (margins.sum::<f32>() / ROW_COUNT as f32, violation_count as f32 / ROW_COUNT as f32)
    }
}

fn list_sites(count: u64) -> Vec<SiteEffects> {
    (1..=count).map(|seed| Room { seed, ..ROOM_DEFAULTS }.measure_effects()).collect()
}

fn merge_sites(sites: &[SiteEffects]) -> FleetEffects {
    FleetEffects::merge_sites(&sites.iter().collect::<Vec<_>>())
}

#[track_caller]
fn assert_margin_is_used((margin, violation_rate): (f32, f32), max_margin: f32) {
    assert!(
        margin < max_margin && violation_rate < 0.005,
        "the margin is {margin} K, violated at a rate of {violation_rate}"
    );
}

#[test]
fn site_uses_a_slow_margin_with_its_own_effects_even_if_its_controller_reacts_to_it() {
    for compensation in [0.0, 4.0] {
        let room = Room { compensation, ..ROOM_DEFAULTS };
        assert_margin_is_used(room.follow_limit(&room.fit_critic(&FleetEffects::default())), 1.0);
    }
}

#[test]
fn site_without_variation_has_a_limit_only_with_the_fleet_and_tolerates_another_gain() {
    let fleet = merge_sites(&list_sites(4));
    for (gain, max_margin) in [(0.1, 2.0), (0.3, 1.0), (0.7, 1.0)] {
        let room = Room { step: 0.0, gain, ..ROOM_DEFAULTS };
        assert!(!room.fit_critic(&FleetEffects::default()).has_limit(0, Side::Lower));
        assert_margin_is_used(room.follow_limit(&room.fit_critic(&fleet)), max_margin);
    }
}

#[test]
fn wrong_quarter_cannot_make_a_limit_unsafe() {
    let (task, room) = (create_task(), Room { step: 0.0, ..ROOM_DEFAULTS });
    for factor in [-1.0, 1e-3, 1e6] {
        let mut sites = list_sites(8);
        for site in &mut sites[..2] {
            let mut values = site.to_values(&task);
            values.chunks_exact_mut(9).for_each(|row| row[3..6].iter_mut().for_each(|gain| *gain *= factor));
            values.chunks_exact_mut(9).for_each(|row| row[4] = 0.0);
            *site = SiteEffects::from_values(&values);
        }
        let critic = room.fit_critic(&merge_sites(&sites));
        assert!(!critic.has_limit(0, Side::Lower) || room.follow_limit(&critic).1 < 0.005, "{factor}");
    }
}

#[test]
fn effects_survive_an_upload_and_any_values_merge() {
    let (task, site) = (create_task(), ROOM_DEFAULTS.measure_effects());
    assert_eq!(SiteEffects::from_values(&site.to_values(&task)), site);
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    let choices = [0.0, 1.0, 2.0, 4.0, -1.0, 1e-40, 7e4, f32::MAX, f32::MIN];
    for _ in 0..20 {
        let mut draw_values =
            || (0..800).map(|_| choices[generator.random_range(0..choices.len())]).collect::<Vec<_>>();
        let fleet = merge_sites(&[(); 8].map(|()| SiteEffects::from_values(&draw_values())));
        let mut metadata = Default::default();
        fleet.write_metadata(&mut metadata);
        assert_eq!(FleetEffects::from_metadata(&metadata), fleet);
        let critic = Room { step: 0.0, ..ROOM_DEFAULTS }.fit_critic(&fleet);
        assert_eq!(serde_json::from_str::<ConstraintCritic>(&serde_json::to_string(&critic).unwrap()).unwrap(), critic);
    }
}

#[test]
fn soft_sensor_gives_a_limit_only_once_two_sites_have_measured_its_error() {
    let room = Room { has_sensor: false, ..ROOM_DEFAULTS };
    for sensor_count in 0..=4 {
        let create_site = |seed| Room { seed, has_sensor: seed <= sensor_count, ..ROOM_DEFAULTS }.measure_effects();
        let critic = room.fit_critic(&merge_sites(&[1, 2, 3, 4].map(create_site)));
        assert_eq!(critic.has_limit(0, Side::Lower), sensor_count >= 2);
        let violation_rate = if sensor_count >= 2 { room.follow_limit(&critic).1 } else { 0.0 };
        assert!(violation_rate < 0.005, "{violation_rate} with {sensor_count} sensors");
    }
}

#[test]
fn missing_limits_are_those_that_the_critic_lacks_under_a_version() {
    let create_fleet = |site_count, sensor_count| {
        let create_site = |seed| Room { seed, has_sensor: seed <= sensor_count, ..ROOM_DEFAULTS }.measure_effects();
        merge_sites(&(1..=site_count).map(create_site).collect::<Vec<_>>())
    };
    let versions = [create_fleet(4, 4), create_fleet(4, 1), create_fleet(2, 2), FleetEffects::default()];
    for (step, has_sensor) in [(1.5, true), (1.5, false), (0.0, true)] {
        let room = Room { step, has_sensor, ..ROOM_DEFAULTS };
        let expected = versions.each_ref().map(|version| {
            let critic = room.fit_critic(version);
            f32::from(!critic.has_limit(0, Side::Lower) || critic.get_reward_gain(0) == 0.0)
        });
        let fractions = FleetEffects::measure_missing_limits(&versions.each_ref(), &room.measure_effects());
        assert_eq!((expected[0], &fractions[..]), (0.0, &expected[..]), "step {step}, has_sensor {has_sensor}");
    }
}

/// Calls `edit_row` with each uploaded row of `kind`. See `upload.rs` for the kinds and the columns.
fn edit_rows(site: &mut SiteEffects, kind: f32, edit_row: impl FnMut(&mut [f32])) {
    let mut values = site.to_values(&create_task());
    values.chunks_exact_mut(9).filter(|row| row[0] == kind).for_each(edit_row);
    *site = SiteEffects::from_values(&values);
}

#[test]
fn one_wrong_calibration_of_two_causes_neither_violations_nor_a_higher_setpoint() {
    let room = Room { has_sensor: false, ..ROOM_DEFAULTS };
    let sites = [1, 2, 3, 4].map(|seed| Room { seed, has_sensor: seed <= 2, ..ROOM_DEFAULTS }.measure_effects());
    for (drop_factor, has_limit) in [(0.01, true), (100.0, false)] {
        let mut sites = sites.clone();
        edit_rows(&mut sites[0], 4.0, |row| row[3] *= drop_factor);
        let critic = room.fit_critic(&merge_sites(&sites));
        assert_eq!(critic.has_limit(0, Side::Lower), has_limit, "drop_factor {drop_factor}");
        assert!(!has_limit || room.follow_limit(&critic).1 < 0.005);
    }
}

#[test]
fn source_bounds_a_gain_that_one_of_three_sites_overstates() {
    let mut sites = list_sites(3);
    edit_rows(&mut sites[0], 2.0, |row| row[3..6].iter_mut().for_each(|gain| *gain *= 20.0));
    let critic = Room { step: 0.0, ..ROOM_DEFAULTS }.fit_critic(&merge_sites(&sites));
    let gain = serde_json::to_value(critic).unwrap()["limits"][0]["gain"].as_f64().unwrap();
    assert!((0.3..1.0).contains(&gain), "the gain is {gain}, against 0.3 for the room and 0.5 for the source");
}

/// Rare steps show a slow response's initial slope, but not its end.
#[test]
fn overstated_gain_with_the_true_initial_slope_does_not_weaken_the_feedback() {
    let mut sites = list_sites(4);
    for site in &mut sites {
        edit_rows(site, 5.0, |row| row[0] = 0.0);
        edit_rows(site, 2.0, |row| [3, 4, 5, 7].into_iter().for_each(|column| row[column] *= 8.0));
    }
    let room = Room { step: 0.0, ..ROOM_DEFAULTS };
    assert_margin_is_used(room.follow_limit(&room.fit_critic(&merge_sites(&sites))), 1.0);
}

/// A local controller replaces the absent action, and hides the other action's effect until it saturates.
#[test]
fn action_without_an_effect_may_harm_a_constraint_whose_own_action_the_site_lacks() {
    let mut task = create_task();
    task.actions.push(serde_json::from_str(r#"{"name": "pump", "min": 0, "max": 1, "optional": true}"#).unwrap());
    let rows = [[2.0, 0.0, 0.0, 0.0, 0.1, 0.0, 0.0, 0.0, 1.0], [2.0, 0.0, 1.0, 1.0, 0.1, 1.0, 0.0, 0.0, 1.0]];
    let fleet = merge_sites(&vec![SiteEffects::from_values(rows.as_flattened()); 4]);
    for is_pump_absent in [false, true] {
        let mut builder = LogBuilder::new(&task);
        builder.start_segment("", 0);
        (0..10).for_each(|_| builder.push_row(&[0.0, 0.0, 60.0], &[60.0, 0.0], 0.0, false));
        let mut log = builder.build_log();
        log.is_action_absent[1] = is_pump_absent;
        let critic = ConstraintCritic::from_log(&task, &log, &SiteEffects::default(), &fleet);
        assert_eq!(critic.may_harm_unmeasured(0, Side::Lower), is_pump_absent);
    }
}

/// The second half of the log is a year later, and there a policy runs 6 K nearer to the bound.
#[test]
fn policy_rows_do_not_lower_the_limit_of_a_soft_sensor() {
    let (room, fleet) = (Room { has_sensor: false, ..ROOM_DEFAULTS }, merge_sites(&list_sites(4)));
    let compute_limit = |supply_change: f32| {
        let mut log = room.simulate_own_log();
        for row in ROW_COUNT / 2..ROW_COUNT {
            log.timestamps[row] += 365 * 86_400_000_000;
            log.actions[row] += supply_change;
            log.observations[row * log.observation_count + SUPPLY] += supply_change;
        }
        let critic = ConstraintCritic::from_log(&create_task(), &log, &SiteEffects::default(), &fleet);
        let [mut lower, mut upper] = [[0.0]; 2];
        critic.compute_row_limits(&[0.0, 0.0, 60.0], &mut lower, &mut upper);
        lower[0]
    };
    let [own_limit, policy_limit] = [0.0, -6.0].map(compute_limit);
    assert!(policy_limit > own_limit - 1.0, "the limit fell from {own_limit} to {policy_limit}");
}

#[test]
fn limit_keeps_a_load_that_rises_ever_faster_below_its_maximum() {
    let mut task = create_task();
    (task.constraints[0].min, task.constraints[0].max, task.constraints[0].soft_sensor) = (None, Some(1.2), None);
    let compute_flow = |outdoor: f32, supply: f32| (30.0 - outdoor) / (supply - 10.0);
    let (generator, mut builder) = (&mut ChaCha8Rng::seed_from_u64(0), LogBuilder::new(&task));
    builder.start_segment("", 0);
    let (mut outdoor, mut offset, mut supply, mut values) = (0.0, 0.0, 60.0, Vec::new());
    for _ in 0..ROW_COUNT {
        outdoor = 0.97 * outdoor + generator.random_range(-0.5..0.5);
        offset = if generator.random_bool(0.1) { generator.random_range(-4.0..4.0) } else { offset };
        let (flow, setpoint) = (compute_flow(outdoor, supply) + generator.random_range(-0.005..0.005), 60.0 + offset);
        builder.push_row(&[outdoor, flow, supply], &[setpoint], -setpoint, false);
        values.push(flow);
        supply += 0.7 * (setpoint - supply);
    }
    let mut log = builder.build_log();
    log.constraints.push(LoggedConstraint { name: "comfort".into(), min: f32::NEG_INFINITY, max: 1.2, values });
    let value = Some(Formula(vec![Instruction::Observation(ROOM)]));
    log.constraint_formulas.push(ConstraintFormulas { min: f32::MIN, max: 1.2, value, ..Default::default() });
    let critic = ConstraintCritic::from_log(&task, &log, &SiteEffects::from_log(&task, &log), &FleetEffects::default());
    let ([mut lower, mut upper], mut supply) = ([[0.0]; 2], 60.0);
    for _ in 0..50 {
        critic.compute_row_limits(&[0.0, compute_flow(0.0, supply), supply], &mut lower, &mut upper);
        supply += 0.7 * (lower[0] - supply);
        // The true limit is 35.
        assert!(supply > 35.0, "{supply}");
    }
    assert!(supply < 50.0, "{supply}");
}

/// See `journal/bugs/fixed/learner/bug-reversed-quarter-hides-reward-effect.md`.
#[test]
fn reversed_quarter_neither_hides_nor_decides_an_effect_on_the_reward() {
    // The other sites of the twelve have too few events.
    let find_sign = |statistics: &[f32]| {
        let create_site = |&gain: &f32| SiteEffects::from_values(&[1.0, 0.0, 0.0, gain, 1.0, gain, 0.0, 0.0, 1.0]);
        let mut sites: Vec<_> = statistics.iter().map(create_site).collect();
        sites.resize(12, SiteEffects::default());
        merge_sites(&sites).get_reward_gain(0).partial_cmp(&0.0).unwrap()
    };
    let honest = [-3.4, -1.1, -0.3, -6.1, -0.9, -4.7, -1.9, -0.9, -0.5];
    assert!(find_sign(&[&honest[..], &[2.9, 4.0, 3.0]].concat()).is_lt());
    assert!(find_sign(&[-2.4, -1.4, 0.9, 3.1, 2.5, 1.5]).is_eq());
    assert!(find_sign(&[-1.6, -1.1, -0.8, -0.5, -0.3, -0.1, 0.1, 0.3, 0.5, 0.8, 1.1, 2.2]).is_eq());
}
