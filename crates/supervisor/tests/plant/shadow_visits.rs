//! Real advice, a few rows in shadow mode, and real advice again.

use pessimist_supervisor::{AdvisorOptions, JournaledAdvisor, Status};

use crate::files::install_adopted_policy;
use crate::support::*;

#[test]
fn a_sensor_that_froze_in_real_advice_stays_frozen_after_shadow_mode() {
    for (earlier_step_count, shadow_step_count) in [(0, 1), (0, 3), (50, 1), (50, 3)] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let run_process = |plant: &mut Plant, is_shadow, step_count| {
            plant.use_task(&TASK);
            let options = AdvisorOptions { is_shadow, ..AdvisorOptions::default() };
            let mut process = JournaledAdvisor::open_files(&TASK, &plant.reader, &options, &path).unwrap();
            let decisions = plant.run_steps(step_count, |row| process.decide_row(row));
            process.save_state().unwrap();
            decisions
        };
        plant.is_following = false;
        run_process(&mut plant, true, earlier_step_count);
        run_process(&mut plant, false, 100);
        plant.stuck_reading = Some((2, 12.05));
        assert_eq!(run_process(&mut plant, false, STEPS_PER_DAY).last().unwrap().status, Status::Declined);
        run_process(&mut plant, true, shadow_step_count);
        assert_eq!(count_status(&run_process(&mut plant, false, 50), Status::Declined), 50);

        // A repair during shadow mode still ends the fault.
        plant.stuck_reading = None;
        run_process(&mut plant, true, 50);
        assert_eq!(count_status(&run_process(&mut plant, false, 100)[50..], Status::Declined), 0);
    }
}
