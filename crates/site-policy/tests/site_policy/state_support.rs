//! A site policy accepts the states of its own log, and declines those to which its fits do not extend.

use pessimist_constraint::Side;
use pessimist_nn::Matrix;
use pessimist_site_policy::SiteModel;
use pessimist_task::formula::{Formula, Instruction};
use pessimist_task::{ConstraintFormulas, LogBuilder, LoggedConstraint};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

const DAY_ROW_COUNT: usize = 288;

/// See `journal/bugs/fixed/site/bug-steady-sensor-declines-every-row.md`.
#[test]
fn logged_rows_are_familiar_with_a_coarse_or_steady_sensor() {
    // Each list holds the sensor's readings, which take turns.
    let cases: [(&[(f32, usize)], f32); 6] = [
        (&[(95.0, 1), (96.0, 998), (97.0, 1)], 0.0),
        (&[(95.0, 3), (96.0, 97)], 0.0),
        (&[(95.0, 40), (96.0, 60)], 0.0),
        (&[(95.0, 30), (96.0, 40), (97.0, 30)], 0.0),
        (&[(95.0, 45), (96.0, 35), (97.0, 20)], 0.0),
        (&[(70.0, 30), (83.0, 1), (96.0, 69)], 0.2),
    ];
    let (mut log, mut generator) = (Plant::default().simulate_log(), ChaCha8Rng::seed_from_u64(0));
    for (counts, noise) in cases {
        let readings = counts.iter().flat_map(|&(reading, count)| std::iter::repeat_n(reading, count)).cycle();
        for (state, reading) in log.observations.chunks_exact_mut(5).zip(readings) {
            state[2] = reading + noise * generator.random_range(-1.0..1.0);
        }
        let policy = derive_policy(&SiteModel::from_log(&TASK, &log).unwrap(), -2.0);
        let assessment = policy.assess_states(&Matrix::from_slice(ROW_COUNT, 5, &log.observations));
        let declined_count = assessment.unfamiliar_observations.iter().flatten().count();
        assert!(declined_count < ROW_COUNT / 100, "{declined_count} rows are unfamiliar with readings {counts:?}");
    }
}

/// See `journal/bugs/fixed/site/bug-unfamiliar-price-is-valid.md`.
#[test]
fn strong_feedback_extends_the_range_of_the_weather_but_not_of_a_tariff() {
    for daytime_surcharge in [0.0, 20.0] {
        let (mut builder, mut generator) = (LogBuilder::new(&TASK), ChaCha8Rng::seed_from_u64(0));
        builder.start_segment("", 0);
        let (mut outdoor, mut offset, mut room, mut values) = (0.0, 0.0, 23.0, Vec::new());
        for row in 0..ROW_COUNT {
            outdoor = 0.998 * outdoor + generator.random_range(-0.3..0.3);
            if generator.random_bool(0.01) {
                offset = 1.5 * generator.random_range(-2..=2) as f32;
            }
            let tariff = [60.0, 61.0, 59.0, 60.5][4 * row / ROW_COUNT]
                + daytime_surcharge * f32::from(row % DAY_ROW_COUNT < DAY_ROW_COUNT / 2);
            let (supply, reading) = (80.0 - outdoor + offset, room + generator.random_range(-0.05..0.05));
            builder.push_row(&[outdoor, reading, 15.0, tariff, 0.0], &[supply], -supply, false);
            values.push(reading);
            room += (23.0 + 0.3 * offset - room) / 30.0;
        }
        let (task, mut log) = add_constraint(builder.build_log(), |_| 0.0, 0.0);
        log.constraints[0] = LoggedConstraint { name: "comfort".into(), min: 20.0, max: f32::INFINITY, values };
        log.constraint_formulas.push(ConstraintFormulas {
            min: 20.0,
            max: f32::MAX,
            value: Some(Formula(vec![Instruction::Observation(1)])),
            soft_sensor: None,
            soft_sensor_constant: None,
        });
        let policy = derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -40.0);
        assert!(policy.has_open_side(0) && policy.get_critic().has_strong_feedback(0, Side::Lower));
        let min_outdoor = log.observations.iter().step_by(5).copied().fold(f32::MAX, f32::min);
        let is_valid = |[outdoor, tariff]: [f32; 2]| {
            compute_action(&policy, [outdoor, 21.0, 15.0, tariff + daytime_surcharge, 0.0]).is_some()
        };
        let results = [[0.0, 61.0], [min_outdoor - 8.0, 61.0], [0.0, 66.0]].map(is_valid);
        assert_eq!(results, [true, true, false], "daytime_surcharge {daytime_surcharge}");
    }
}
