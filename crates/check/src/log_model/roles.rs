//! Infers the roles that a task does not declare, from a log that mixes several operators.

use pessimist_task::{Log, LogBuilder, Role, Task};
use rayon::prelude::*;

const VOTE_COUNT: usize = 3;

/// The test holds out the end of the log, so each vote rotates the segments.
pub(super) fn vote_on_roles(task: &Task, log: &Log) -> Vec<Role> {
    let declared_roles: Option<Vec<Role>> = task.observations.iter().map(|observation| observation.role).collect();
    declared_roles.unwrap_or_else(|| {
        let infer_roles = |vote| {
            pessimist_learn::infer_roles(task, &difference_actions(task, log, vote * log.segments.len() / VOTE_COUNT))
        };
        let votes: Vec<_> = (0..VOTE_COUNT).into_par_iter().map(infer_roles).collect();
        let count_votes = |index: usize| votes.iter().filter(|roles| roles[index] == Role::Controlled).count();
        (0..log.observation_count)
            .map(|index| if 2 * count_votes(index) > VOTE_COUNT { Role::Controlled } else { Role::Disturbance })
            .collect()
    })
}

/// Replaces each action by its change. An operator's constant margin would otherwise count as an unexpected action,
/// and correlate with the weather at that operator's plant.
fn difference_actions(task: &Task, log: &Log, first_segment_index: usize) -> Log {
    let mut builder = LogBuilder::with_capacity(task, log.count_rows());
    for segment in log.segments.iter().cycle().skip(first_segment_index).take(log.segments.len()) {
        builder.start_segment("", 0);
        for row in segment.get_rows() {
            let pairs = log.get_action(row).iter().zip(log.get_action(row.saturating_sub(1).max(segment.start_row)));
            let changes: Vec<f32> = pairs.map(|(action, previous_action)| action - previous_action).collect();
            builder.push_row(log.get_observation(row), &changes, 0.0, false);
        }
    }
    builder.build_log()
}
