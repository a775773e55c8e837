//! Progress: from every reachable state, the running nodes can elect a leader if no further fault occurs.
//!
//! This shows that the rules have no deadlock. That the timers of the replicas take these steps is left to the tests.

use std::collections::HashSet;

use stateright::{Model, Property};

use super::state::{Node, State};
use super::{RecoveryModel, Step};

impl RecoveryModel {
    pub(super) fn list_liveness_properties() -> [Property<Self>; 2] {
        [
            Property::always("all nodes together can elect a leader", |model: &Self, state| model.can_recover(*state)),
            Property::always("every majority of ready nodes can elect a leader", |model: &Self, state| {
                let mut majorities =
                    (0..1u8 << model.node_count).filter(|set| model.is_majority(set.count_ones() as _));
                majorities.all(|set| {
                    let is_member = |node: usize| set & 1 << node != 0;
                    (0..model.node_count as usize).any(|node| is_member(node) && !is_ready(state, node))
                        || model.can_recover(stop_other_nodes(state, is_member))
                })
            }),
        ]
    }

    fn can_recover(&self, mut start: State) -> bool {
        // A poll that cannot complete times out.
        (0..self.node_count as usize).for_each(|node| start.abandon_poll(node));
        let (mut pending, mut visited, mut steps) = (vec![start], HashSet::new(), Vec::new());
        while let Some(state) = pending.pop() {
            if self.has_electable_node(&state) {
                return true;
            }
            for node in self.iterate_running_nodes(&state) {
                self.add_recovery_steps(&state, node, &mut steps);
            }
            // A barrier needs a leader, which is what the search looks for.
            let needs_no_leader = |step: &Step| !matches!(step, Step::ReceiveBarrier { .. });
            let successors = steps.drain(..).filter(needs_no_leader).filter_map(|step| self.next_state(&state, step));
            pending.extend(successors.filter(|successor| visited.insert(*successor)));
        }
        false
    }

    fn iterate_running_nodes(&self, state: &State) -> impl Iterator<Item = usize> {
        (0..self.node_count as usize).filter(|node| !state.nodes[*node].is_stopped)
    }

    fn has_electable_node(&self, state: &State) -> bool {
        self.iterate_running_nodes(state).any(|node| {
            let candidate = &state.nodes[node];
            let grants_vote = |voter: &usize| self.may_vote(state, *voter, candidate.log);
            grants_vote(&node) && self.is_majority(self.iterate_running_nodes(state).filter(grants_vote).count())
        })
    }
}

/// A node stays ready through a crash of its process.
fn is_ready(state: &State, node: usize) -> bool {
    state.nodes[node].recovery.is_none() || state.nodes[node].has_only_crashed
}

fn stop_other_nodes(state: &State, is_running: impl Fn(usize) -> bool) -> State {
    let nodes = std::array::from_fn(|node| Node { is_stopped: !is_running(node), ..state.nodes[node] });
    State { nodes, ..*state }
}
